//! Beside a beacon chain, finds out which of our own votes have reached its blocks, and enters that in the ledger.
//!
//! It reads each block once, and none while the node has no votes of its own.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use beacon::{Blocks, NewBlocks, attesters};
use tracing::warn;
use types::Slot;

use crate::Handle;
use crate::beacon_chain::BeaconChain;
use crate::ledger::Fate;

/// The share of a slot at which it reads: its block has come, and no vote or aggregate waits for the beacon node.
const READ_AT: f64 = 0.9;
/// A vote that this many later blocks have left out is called missing, although a block may yet take it.
pub(crate) const BLOCKS_TO_WAIT: usize = 3;

/// Never returns.
pub(crate) async fn run(node: Handle, chain: BeaconChain) {
    let (spec, mut blocks) = (node.chain().spec(), Blocks::default());
    loop {
        let (now, slot) = (node.clock().unix_time(), node.current_slot().unwrap_or_default());
        let due = [slot, slot + 1].map(|slot| spec.slot_start(slot) + spec.slot_duration().mul_f64(READ_AT));
        tokio::time::sleep(due[usize::from(due[0] <= now)].saturating_sub(now)).await;
        chain.pool.any_usable().await;
        let outcome = beacon::contained(read(&node, &chain, &mut blocks)).await;
        if let (false, Err(error)) = (chain.cannot_read_blocks.swap(outcome.is_err(), Relaxed), outcome) {
            warn!(
                error = format!("{error:#}"),
                "cannot read blocks, so cannot tell whether our votes reach them"
            );
        }
    }
}

async fn read(node: &Handle, chain: &BeaconChain, blocks: &mut Blocks) -> Result<()> {
    let (ledger, spec) = (&node.0.ledger, node.chain().spec());
    let Some(oldest) = ledger.oldest_with_votes() else { return Ok(()) };
    let epoch = spec.epoch_of(node.current_slot().unwrap_or_default());
    let new = chain.pool.ask(|beacon_node| blocks.read(beacon_node, oldest)).await?;
    // A block's bits mean nothing by the committees of another fork.
    if (epoch.saturating_sub(1)..=epoch).any(|epoch| chain.feed.awaits_committees(spec.first_slot(epoch))) {
        return Ok(());
    }
    blocks.take(&new, oldest);
    enter(node, chain, &new);

    // No block may hold a vote from before the previous epoch.
    let is_overdue = |slot| blocks.count_after(slot) >= BLOCKS_TO_WAIT || spec.epoch_of(slot) + 1 < epoch;
    let is_known = |slot| !chain.feed.is_outdated(spec.epoch_of(slot));
    for (slot, record) in ledger.blocks_read(|slot| is_overdue(slot) && is_known(slot)) {
        let delays = record.votes.values().filter_map(|vote| vote.block?.since(slot));
        delays.for_each(|delay| node.metrics().inclusion_delay.observe(delay as f64));
        if let Some((why, votes)) = record.commonest(Fate::is_missing_from_blocks) {
            warn!(slot = slot.0, votes, "own votes have not reached a block: {why}");
        }
        let missing = record.votes.values().filter(|vote| vote.is_counted() && vote.block.is_none());
        node.metrics().own_votes_not_in_blocks.inc_by(missing.count() as u64);
    }
    Ok(())
}

fn enter(node: &Handle, chain: &BeaconChain, new: &NewBlocks) {
    node.0.ledger.forget_blocks_after(new.common);
    for block in new.blocks.iter().rev() {
        let mut voters = BTreeMap::<Slot, Vec<_>>::new();
        for attestation in &block.attestations {
            let slot = attestation.data.slot;
            let epoch = node.chain().spec().epoch_of(slot);
            let prepared = || chain.prepared_with(slot).filter(|_| !chain.feed.is_outdated(epoch));
            let committees = node.chain().committees(epoch).or_else(prepared);
            voters
                .entry(slot)
                .or_default()
                .extend(committees.and_then(|it| attesters(attestation, &it)).into_iter().flatten());
        }
        voters.into_iter().for_each(|(slot, voters)| node.0.ledger.included(slot, &voters, block.slot));
    }
}
