//! An orderly stop. Votes that the node has taken may be waiting for their wave, and a client never sends them again.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use protocol::SlotView;
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::ledger::OwnVote;
use crate::{Handle, hand_over};

/// Longer than from one wave of late votes to the next in a slot of 12 s, and shorter than supervisors wait.
/// In a longer slot the wait is up to a third of it and a second, which is more than lies between two waves.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A timely vote leaves by one-third slot, even if this node is its only merger. If no peer has it so long after that,
/// none is in reach.
const TIMELY_WAIT: Duration = Duration::from_secs(1);
/// For the check of what a merger has acknowledged, its cells and its totals, and for a source's last copies.
const HANDING_ON: Duration = Duration::from_millis(150);
/// Guests are given sums only from a quarter of a second after one-third slot, and must ask for them.
const GUESTS_WAIT: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Confirms no more votes, and waits for a while until others have those that it holds.
pub(crate) async fn hand_on_votes(node: &Handle) {
    node.0.is_leaving.store(true, Ordering::SeqCst);
    let longest_wait = LONGEST_WAIT.max(node.chain().spec().slot_duration() / 3 + TIMELY_WAIT);
    tokio::join!(to_peers(node, longest_wait), to_beacon_nodes(node, longest_wait));
}

/// Hands over the votes that were waiting for an aggregator or a block, and waits for all that no beacon node has taken yet.
async fn to_beacon_nodes(node: &Handle, longest_wait: Duration) {
    let Some(chain) = node.beacon_chain() else { return };
    let handed_over = async {
        // The signer's last votes may be with a task that has not begun.
        sleep(LOOK_EVERY).await;
        hand_over::all_that_wait(node, chain).await;
        chain.pool.offer_backlogs().await;
        while chain.pool.is_handing_over() {
            sleep(LOOK_EVERY).await;
        }
        // Those may have been left to the backlogs meanwhile.
        chain.pool.offer_backlogs().await;
    };
    if timeout(longest_wait, handed_over).await.is_err() {
        warn!("stopping with votes that no beacon node has taken");
    }
}

/// Hands on what it has gathered for others, and waits until a roster peer has the votes of the running slot, or that ends.
async fn to_peers(node: &Handle, longest_wait: Duration) {
    let Some(view) = node.current_slot().and_then(|slot| node.view(slot)) else { return };
    if view.topology().rows().iter().flatten().all(|it| Some(*it) == node.node_id()) {
        _ = timeout(longest_wait, to_guests(node, &view)).await;
        return;
    }
    if node.pulse().is_none_or(|pulse| pulse.is_in_touch) && timeout(TIMELY_WAIT, node.leave()).await.is_ok()
    {
        sleep(HANDING_ON.min(view.end().since(node.now()))).await;
    }
    let hands_over = node.beacon_chain().is_some_and(|chain| chain.hands_over);
    let is_only_here = |vote: &OwnVote| is_only_here(vote, hands_over);
    let began = Instant::now();
    loop {
        let (now, record) = (node.now(), node.0.ledger.slot(view.slot).unwrap_or_default());
        let may_yet_leave = |vote: &OwnVote| {
            let at = view.start + Duration::from_millis(vote.submitted_ms.unwrap_or(0).into());
            at >= view.third() || now < view.third() + TIMELY_WAIT
        };
        let left = Vec::from_iter(record.votes.values().filter(is_only_here));
        let is_in_touch = node.pulse().is_none_or(|pulse| pulse.is_in_touch);
        if !(is_in_touch && left.iter().any(may_yet_leave))
            || now >= view.end()
            || began.elapsed() >= longest_wait
        {
            if !left.is_empty() {
                warn!(
                    slot = view.slot.0,
                    votes = left.len(),
                    "stopping with votes that no peer has confirmed"
                );
            }
            return;
        }
        drop(record);
        sleep(LOOK_EVERY).await;
    }
}

/// The only roster node has nobody but its guests to leave the running slot's votes with, and they give no receipts.
async fn to_guests(node: &Handle, view: &SlotView) {
    let has_guests = node.peers().await.is_ok_and(|peers| !peers.is_empty());
    if has_guests && node.held(view.slot).await.ok().flatten().is_some_and(|held| !held.aggregates.is_empty())
    {
        node.leave().await;
        let until = (view.third() + GUESTS_WAIT).max(node.now()) + HANDING_ON;
        sleep(until.min(view.end()).since(node.now())).await;
    }
}

/// Whether a stop could lose the vote.
fn is_only_here(vote: &OwnVote, hands_over: bool) -> bool {
    // The stop waits for the signer's own until a beacon node has answered about them.
    let is_chains = hands_over && !vote.in_batch && vote.handed_over.unwrap_or(vote.is_signers);
    // What a guest brought first entered the network there, and no peer gives us a receipt for it.
    vote.is_counted() && vote.confirmation.is_none() && !is_chains && !vote.came_by_a_guest
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Stage;

    #[test]
    fn a_stop_waits_for_a_signers_vote_that_no_beacon_node_is_given() {
        let vote = OwnVote { stage: Stage::Counted, is_signers: true, ..OwnVote::default() };
        assert!(!is_only_here(&vote, true));
        assert!(is_only_here(&vote, false));
        assert!(is_only_here(&OwnVote { handed_over: Some(false), ..vote.clone() }, true));
        assert!(is_only_here(&OwnVote { in_batch: true, ..vote }, true));
    }

    #[test]
    fn a_stop_does_not_wait_for_a_vote_that_a_guest_brought_first() {
        let vote = OwnVote { stage: Stage::Counted, ..OwnVote::default() };
        assert!(is_only_here(&vote, false));
        assert!(!is_only_here(&OwnVote { came_by_a_guest: true, ..vote }, false));
    }
}
