//! A toy chain with a Sealcast node inside it. It stops at the first block for which every validator has voted.
//!
//! Run it as `embedded node.toml`; docs/guides/embedding.md makes the files.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use chain::{EpochInfo, Feed, Network};
use node::{Config, Node};
use parking_lot::RwLock;
use types::{AttestationData, Checkpoint, Epoch, Hash256, Slot};

struct ToyChain {
    genesis: EpochInfo,
    /// What validators vote for in the latest slot.
    head: RwLock<Option<AttestationData>>,
}

impl Feed for ToyChain {
    fn current_slot(&self, _clock: Duration) -> Option<Slot> {
        self.head.read().as_ref().map(|head| head.slot)
    }

    fn epoch(&self, epoch: Epoch) -> Option<EpochInfo> {
        Some(EpochInfo { seed: Hash256::left_padding_from(&epoch.to_be_bytes()), ..self.genesis.clone() })
    }

    fn values(&self, slot: Slot) -> Vec<AttestationData> {
        self.head.read().iter().filter(|head| head.slot == slot).cloned().collect()
    }
}

fn main() -> Result<()> {
    let file = std::env::args().nth(1).context("name a node's settings file, as in `embedded node.toml`")?;
    run(Config::load(file.as_ref())?).map(drop)
}

/// Returns the slot of that block.
pub(crate) fn run(config: Config) -> Result<Slot> {
    let network = Network::load(&config.network)?;
    let (spec, registry, roster) =
        (&network.spec, network.open_registry()?.into(), network.roster.clone().into());
    let genesis = EpochInfo { seed: Hash256::ZERO, committees: None, registry, roster };
    let chain = Arc::new(ToyChain { genesis, head: RwLock::default() });
    let node = Node::start(config, chain.clone())?;

    loop {
        let slot = node.handle().current_slot().map_or(Slot(0), |slot| slot + 1);
        let start = spec.slot_start(slot);
        sleep(start.saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?));
        let block = Hash256::left_padding_from(&slot.0.to_be_bytes());
        let target = Checkpoint { epoch: spec.epoch_of(slot), root: block };
        // It justifies every epoch. A signer that starts on a chain that does not would wait for that.
        let source = Checkpoint { epoch: target.epoch.saturating_sub(1), root: Hash256::ZERO };
        *chain.head.write() =
            Some(AttestationData { slot, beacon_block_root: block, source, target, ..Default::default() });
        node.handle().feed_changed()?;

        sleep(spec.slot_duration() * 2 / 3);
        let aggregates = futures::executor::block_on(node.handle().aggregates(slot))?.unwrap_or_default();
        let votes: usize = aggregates.iter().map(|best| best.bits.count()).sum();
        let on_duty: usize =
            node.handle().view(slot).iter().flat_map(|view| &view.committees).map(|it| it.size()).sum();
        println!("slot {slot}: {votes} of {on_duty} votes, in {} aggregates", aggregates.len());
        if votes > 0 && votes == on_duty {
            node.stop()?;
            return Ok(slot);
        }
    }
}
