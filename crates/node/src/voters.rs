//! Which keys voted in an epoch, for a signer that watches for its own elsewhere.
//!
//! "None of them" is said only by a node that could have seen them.

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use signer::manager::Lookout;
use types::{Epoch, PublicKeyBytes, Slot};

use crate::Handle;

impl Lookout for Handle {
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        let (node, keys) = (self.clone(), keys.to_vec());
        tokio::task::spawn_blocking(move || voters(&node, epoch, &keys)).await?
    }
}

/// Those of `keys` that are in an aggregate of an epoch that has ended. It may shuffle.
pub(crate) fn voters(node: &Handle, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
    let (chain, spec) = (node.chain(), node.chain().spec());
    let has_ended = node.current_slot().is_some_and(|slot| epoch < spec.epoch_of(slot));
    ensure!(has_ended, "epoch {epoch} has not ended by this node's clock");
    let slots = Slot::range(spec.first_slot(epoch)..spec.first_slot(epoch + 1));
    let ran = |slot| Some((slot, node.0.history.lock().get(slot)?));
    let aggregates: FxHashMap<_, _> = slots.clone().filter_map(ran).collect();
    let decided = chain.feed().epoch(epoch).zip(chain.committees(epoch));
    let (info, committees) = decided.with_context(|| format!("the chain has not given epoch {epoch}"))?;

    let has_voted = |key: &PublicKeyBytes| {
        let place = committees.assignment(info.registry.index_of(&key.decode().ok()?)?)?;
        let mut of_duty =
            aggregates.get(&place.slot)?.iter().filter(|best| u32::from(best.committee) == place.committee);
        of_duty.any(|best| best.bits.get(place.position as usize)).then_some(*key)
    };
    let voters: Vec<_> = keys.iter().filter_map(has_voted).collect();
    if voters.is_empty() {
        for slot in slots {
            ensure!(aggregates.contains_key(&slot), "this node did not run slot {slot}, or has forgotten it");
            ensure!(!chain.feed().values(slot).is_empty(), "the chain gave no head for slot {slot}");
        }
        let is_alone = info.roster.active().all(|(id, _)| Some(id) == node.node_id());
        ensure!(
            is_alone || (node.is_ready() && node.metrics().traffic.peers.get() > 0),
            "this node has no peers"
        );
    }
    Ok(voters)
}
