//! Which keys voted in an epoch, for a signer that watches for its own elsewhere.
//!
//! "None of them" is said only by a node that could have seen them. One that follows a beacon chain asks that too,
//! since other clients send their votes there.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use chain::Registry;
use rustc_hash::FxHashMap;
use signer::manager::Lookout;
use types::{Epoch, PublicKeyBytes, Slot, Spec, ValidatorIndex};

use crate::Handle;
use crate::history::Standing;
use crate::ledger::Place;

type Validators = FxHashMap<ValidatorIndex, PublicKeyBytes>;

impl Lookout for Handle {
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        let has_ended = self.current_slot().is_some_and(|slot| epoch < self.chain().spec().epoch_of(slot));
        ensure!(has_ended, "epoch {epoch} has not ended by this node's clock");
        let info = self
            .chain()
            .feed()
            .epoch(epoch)
            .with_context(|| format!("the chain has not given epoch {epoch}"))?;

        let (node, keys, registry) = (self.clone(), keys.to_vec(), info.registry.clone());
        let (validators, mut voters) = tokio::task::spawn_blocking(move || {
            let identify = |key: PublicKeyBytes| Some((registry.index_of(&key.decode().ok()?)?, key));
            let validators: Validators = keys.into_iter().filter_map(identify).collect();
            let voters = in_our_aggregates(&node, epoch, &validators);
            (validators, voters)
        })
        .await?;
        if let Some(pool) = self.beacon_nodes().filter(|_| voters.is_empty() && !validators.is_empty()) {
            let asked: Vec<_> = validators.keys().copied().collect();
            voters = pool.ask(|beacon_node| beacon_node.live(epoch, &asked)).await?;
        }
        if voters.is_empty() {
            let node = self.clone();
            tokio::task::spawn_blocking(move || could_see(&node, epoch, &validators, &info.registry))
                .await??;
            return Ok(Vec::new());
        }
        Ok(voters.iter().filter_map(|voter| validators.get(voter)).copied().collect())
    }
}

fn slots(spec: &Spec, epoch: Epoch) -> impl Iterator<Item = Slot> {
    Slot::range(spec.first_slot(epoch)..spec.first_slot(epoch + 1))
}

/// It may shuffle.
fn in_our_aggregates(node: &Handle, epoch: Epoch, validators: &Validators) -> Vec<ValidatorIndex> {
    let Some(chains) = node.chain().committees(epoch) else { return Vec::new() };
    let mut voters = BTreeSet::new();
    for slot in slots(node.chain().spec(), epoch) {
        let Some(held) = node.0.history.lock().get(slot) else { continue };
        let committees = node.committees_in(slot, &chains);
        let has_voted = |validator: &&ValidatorIndex| {
            let duty = committees.assignment(**validator).filter(|duty| duty.slot == slot);
            duty.is_some_and(|duty| Place::from(duty).is_in(&held.aggregates))
        };
        voters.extend(validators.keys().filter(has_voted));
    }
    voters.into_iter().collect()
}

/// It may shuffle too.
fn could_see(node: &Handle, epoch: Epoch, validators: &Validators, registry: &Registry) -> Result<()> {
    let committees =
        node.chain().committees(epoch).with_context(|| format!("the chain has not given epoch {epoch}"))?;
    for slot in slots(node.chain().spec(), epoch) {
        let held = node.0.history.lock().get(slot);
        let held = held.with_context(|| format!("this node did not run slot {slot}, or has forgotten it"))?;
        ensure!(
            held.standing == Standing::Witnessed,
            "this node did not see all of slot {slot}: it started in it, stood still, had no head or not the voters', or could \
             not reach over two thirds of the roster"
        );
        for &validator in validators.keys() {
            ensure!(
                !held.is_beyond_reach(registry.validators().operator(validator)),
                "in slot {slot} this node could not reach the part of the network where the keys may be running"
            );
            let duty = committees.assignment(validator).filter(|duty| duty.slot == slot);
            ensure!(
                !duty.is_some_and(|duty| held.unchecked.contains(duty)),
                "in slot {slot} a peer sent a vote of validator {validator} for a head that this node's chain did not know"
            );
            ensure!(
                duty.is_none() || !node.0.history.lock().doubts.contains(validator, slot),
                "a peer lately sent a vote of validator {validator} for a head that this node's chain did not know, so it \
                 may still be voting on that fork"
            );
        }
        ensure!(
            !node
                .beacon_chain()
                .is_some_and(|chain| chain.feed.awaits_committees(slot) || chain.is_reshuffled(slot)),
            "this node ran slot {slot} with committees that a reorg has replaced"
        );
    }
    Ok(())
}
