//! Beside a beacon chain, finds out which of our own votes have reached its blocks, and enters that in the ledger.
//!
//! It reads each block once, and none while the node has no votes of its own. One that cannot be read is tried again, and
//! meanwhile no vote that it may hold is called missing.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use beacon::{Blocks, attesters};
use tracing::warn;
use types::{Attestation, Slot};

use crate::beacon_chain::BeaconChain;
use crate::ledger::{Fate, Overdue};
use crate::{Handle, hand_over};

/// The share of a slot at which it reads: its block has come, and no vote or aggregate waits for the beacon node.
const READ_AT: f64 = 0.9;
/// A vote that this many later blocks have left out is called missing, although a block may yet take it.
pub(crate) const BLOCKS_TO_WAIT: usize = 3;
/// Once this many blocks could not be read, the rest wait for the next slot.
const FAILURES_PER_SLOT: usize = 2;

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
    let (unchanged, gap) = blocks.follow(&chain.pool, &chain.feed, oldest).await?;
    let is_decided = |blocks: &Blocks, slot| {
        // No block may hold a vote from before the previous epoch. Only a block shows that the chain has come so far.
        let too_late = spec.first_slot(spec.epoch_of(slot) + 2);
        let unread = blocks.first_unread_after(slot).filter(|it| *it < too_late);
        blocks.count_in(slot + 1..unread.unwrap_or(too_late)) >= BLOCKS_TO_WAIT
            || (unread.is_none() && blocks.count_in(too_late..Slot(u64::MAX)) > 0)
    };
    ledger.forget_blocks_after(unchanged, |slot| is_decided(blocks, slot));
    // A block's bits mean nothing by the committees of another fork.
    let is_in_doubt = || {
        (chain.feed.oldest_epoch()..=epoch).any(|epoch| chain.feed.awaits_committees(spec.first_slot(epoch)))
    };
    let mut failures = Vec::new();
    for (slot, root) in blocks.unread() {
        match chain.pool.ask(|beacon_node| beacon_node.attestations(root)).await {
            Ok(_) if is_in_doubt() => return Ok(()),
            Ok(attestations) => {
                enter(node, chain, slot, &attestations);
                blocks.note_read(slot);
                for of in epoch.saturating_sub(1)..=epoch {
                    hand_over::note_block(chain, of, root, &attestations).await;
                }
            }
            Err(error) => {
                blocks.note_failure(slot);
                failures.push(error);
            }
        }
        if failures.len() == FAILURES_PER_SLOT {
            break;
        }
    }
    if is_in_doubt() {
        return Ok(());
    }

    let is_known = |slot| {
        let is_too_late = |block| spec.epoch_of(slot) + 1 < spec.epoch_of(block);
        !chain.feed.is_outdated(spec.epoch_of(slot))
            && blocks.first_unread_after(slot).is_none_or(is_too_late)
    };
    let overdue = ledger.blocks_read(|slot| is_decided(blocks, slot) && is_known(slot));
    for Overdue { slot, record, is_first, newly_missing } in overdue {
        let delays = record.votes.values().filter(|_| is_first).filter_map(|vote| vote.block?.since(slot));
        delays.for_each(|delay| node.metrics().inclusion_delay.observe(delay as f64));
        if let Some((why, votes)) = record.commonest(Fate::is_missing_from_blocks)
            && (is_first || newly_missing > 0)
        {
            warn!(slot = slot.0, votes, "own votes have not reached a block: {why}");
        }
        node.metrics().own_votes_not_in_blocks.inc_by(newly_missing as u64);
    }
    failures.into_iter().next().or(gap).map_or(Ok(()), Err)
}

fn enter(node: &Handle, chain: &BeaconChain, block: Slot, attestations: &[Attestation]) {
    let mut voters = BTreeMap::<Slot, Vec<_>>::new();
    for attestation in attestations {
        let slot = attestation.data.slot;
        let epoch = node.chain().spec().epoch_of(slot);
        let prepared = || chain.prepared_with(slot).filter(|_| !chain.feed.is_outdated(epoch));
        let committees = node.chain().committees(epoch).or_else(prepared);
        voters
            .entry(slot)
            .or_default()
            .extend(committees.and_then(|it| attesters(attestation, &it)).into_iter().flatten());
    }
    voters.into_iter().for_each(|(slot, voters)| node.0.ledger.included(slot, &voters, block));
}
