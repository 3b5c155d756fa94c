//! One log line a slot, and warnings for what an operator can mend.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::Peer;
use strum::VariantNames;
use tokio::sync::mpsc;
use tracing::{info, warn};
use types::{Slot, ValidatorIndex};

use crate::Handle;
use crate::admission::Refused;
use crate::ledger::{Delay, Fate};
use crate::metrics::NetworkFault;

/// Votes are promised only to a node whose clock is this close.
pub(crate) const TOLERATED_SKEW: Duration = Duration::from_millis(250);
/// With fewer peers than this, one or two faults cut a node off.
const FEW_PEERS: usize = 3;
/// For how many slots `sealcast doctor` can still learn of a peer with another network file.
const DISAGREEMENT_SLOTS: u64 = 8;
/// How many validators a warning names.
const NAMED: usize = 16;

/// How a slot went.
pub(crate) struct SlotSummary {
    pub(crate) slot: Slot,
    pub(crate) votes: usize,
    pub(crate) voters: usize,
    /// From the slot's start.
    pub(crate) last_growth: Option<Duration>,
    /// The commonest reason, and how many for all reasons.
    pub(crate) own_votes_left_out: Option<(Fate, usize)>,
    /// The same for the duties of validators that sign elsewhere, and sent no vote.
    pub(crate) missed: Option<(Fate, usize)>,
    /// Validators of our signer or API clients that were found to be in another signer too.
    pub(crate) shared_keys: BTreeSet<ValidatorIndex>,
    /// The other nodes on the roster.
    pub(crate) possible_peers: usize,
    /// Whether the node ran for all of it.
    pub(crate) whole: bool,
}

/// Writes the log away from the network thread, which must not wait for a slow reader.
pub(crate) async fn run(handle: Handle, mut summaries: mpsc::Receiver<SlotSummary>) {
    let metrics = handle.metrics();
    let mut before = metrics.totals();
    Delay::VARIANTS.iter().for_each(|reason| drop(metrics.late(reason)));
    while let Some(summary) = summaries.recv().await {
        let totals = metrics.totals();
        let peers = metrics.traffic.peers.get() as usize;
        metrics.slot.set(summary.slot.0 as i64);
        metrics.coverage.set(if summary.voters == 0 {
            1.0
        } else {
            summary.votes as f64 / summary.voters as f64
        });
        summary.last_growth.inspect(|after| metrics.last_growth.observe(after.as_secs_f64()));
        info!(
            slot = summary.slot.0,
            votes = summary.votes,
            of = summary.voters,
            last_vote_ms = summary.last_growth.map(|after| after.as_millis() as u64),
            peers,
            sent_kb = (totals.bytes_sent - before.bytes_sent) / 1000,
            frames = totals.frames_sent - before.frames_sent,
            checks = totals.signatures_checked - before.signatures_checked,
            cpu_ms = totals.cpu.saturating_sub(before.cpu).as_millis() as u64,
            "slot ended"
        );
        before = totals;

        let refusals = handle.0.admission.refusals();
        for Refused { reason, message, nodes } in &refusals {
            warn!(nodes, reason, "roster nodes refuse this node: {message}");
        }
        let faults = metrics.traffic.faults.lock().clone();
        for NetworkFault { reason, message, .. } in &faults {
            warn!(reason, "{message}");
        }
        if summary.whole && refusals.is_empty() && peers < FEW_PEERS.min(summary.possible_peers) {
            let fix = match faults.iter().any(|fault| fault.costs_votes) {
                true => "mend the fault above",
                false => {
                    "check the firewall, this node's address on the roster, and that all use one network file"
                }
            };
            warn!(peers, "too few peers; {fix}");
        }
        let disagreements = std::mem::take(&mut *metrics.traffic.disagreements.lock());
        handle
            .0
            .disagreements
            .lock()
            .retain(|_, (slot, _)| summary.slot.0.abs_diff(slot.0) < DISAGREEMENT_SLOTS);
        for (peer, differences) in disagreements {
            if let Peer::Node(node) = peer {
                handle.0.disagreements.lock().insert(node, (summary.slot, differences.clone()));
            }
            if differences.starts_with("its chain ") {
                warn!(
                    ?peer,
                    differences,
                    "a peer's chain differs from ours; compare each node's `boot_hash` with the chain's"
                );
                continue;
            }
            warn!(
                ?peer,
                differences,
                "a peer's network file differs from ours, so neither hears the other; get both from the same source, or if `version` differs, run the same release"
            );
        }
        if let Some((why, votes)) = &summary.own_votes_left_out {
            own_votes_left_out(summary.slot, *votes as u64, why);
        }
        time_own_votes(&handle, summary.slot);
        if let Some((why, duties)) = &summary.missed {
            warn!(slot = summary.slot.0, duties, reason = why.reason(), "duties were missed: {why}");
        }
        if !summary.shared_keys.is_empty() {
            warn!(
                slot = summary.slot.0,
                validators = summary.shared_keys.len(),
                among_them = ?Vec::from_iter(summary.shared_keys.iter().take(NAMED)),
                "RISK OF SLASHING: validators that vote through this node are in two signers; remove their keys from one"
            );
        }
        let skew = metrics.traffic.clock_skew.get();
        if skew.abs() > TOLERATED_SKEW.as_secs_f64() {
            warn!(
                ahead_ms = (skew * 1000.0) as i64,
                "the clock is skewed against the peers'; check time synchronisation"
            );
        }
    }
}

/// Shows where the time of an ended slot's own votes went, and warns if they were late.
fn time_own_votes(handle: &Handle, slot: Slot) {
    let (Some(record), metrics) = (handle.0.ledger.slot(slot), handle.metrics()) else { return };
    let counted = record.votes.values().filter(|vote| vote.is_counted());
    if let Some((submitted_ms, head_ms)) =
        counted.filter_map(|vote| vote.submitted_ms.zip(vote.head_ms)).max()
    {
        metrics.own_head_time.observe(f64::from(head_ms) / 1000.0);
        metrics.own_signing_time.observe(f64::from(submitted_ms.saturating_sub(head_ms)) / 1000.0);
    }
    if let Some((why, votes)) = record.commonest(Fate::has_arrived_late) {
        metrics.late(why.reason()).inc_by(votes as u64);
        warn!(slot = slot.0, votes, reason = why.reason(), "own votes were late: {why}");
    }
}

/// Warns of our validators' votes that did not get out.
pub(crate) fn own_votes_left_out(slot: Slot, votes: u64, why: &Fate) {
    warn!(slot = slot.0, votes, reason = why.reason(), "own votes may be left out: {why}");
}
