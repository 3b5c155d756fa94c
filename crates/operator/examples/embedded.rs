//! A toy chain with a Sealcast node inside it. A block is justified once two thirds of the stake has voted for it, and final
//! once the next is justified too. It stops at the first block that its votes have made final.
//!
//! Run it as `embedded node.toml`; docs/guides/embedding.md makes the files.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use chain::{EpochInfo, Feed, Network};
use futures::executor::block_on;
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
    ensure!(spec.slots_per_epoch == 1, "this chain needs every validator to vote in every slot");
    let genesis = EpochInfo { seed: Hash256::ZERO, committees: None, registry, roster };
    let chain = Arc::new(ToyChain { genesis, head: RwLock::default() });
    let node = Node::start(config, chain.clone())?;

    let next_slot = || node.handle().current_slot().map_or(Slot(0), |slot| slot + 1);
    let block =
        |slot: Slot| Checkpoint { epoch: slot.0, root: Hash256::left_padding_from(&slot.0.to_be_bytes()) };
    // It keeps nothing on disk, so each run is a new chain, whose first block needs no votes.
    let first = block(next_slot());
    let mut justified = first;
    loop {
        let slot = next_slot();
        sleep(spec.slot_start(slot).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?));
        let (source, target) = (justified, block(slot));
        *chain.head.write() =
            Some(AttestationData { slot, index: 0, beacon_block_root: target.root, source, target });
        node.handle().feed_changed()?;

        sleep(spec.slot_duration() * 2 / 3);
        let Some(quorum) = block_on(node.handle().quorum(slot))? else {
            println!("slot {slot}: no quorum");
            continue;
        };
        println!("slot {slot}: justified by {} of {} stake", quorum.stake, quorum.total_stake);
        justified = quorum.data.target;
        if source != first && source.epoch + 1 == justified.epoch {
            println!("slot {} is final", source.epoch);
            node.stop()?;
            return Ok(Slot(source.epoch));
        }
    }
}
