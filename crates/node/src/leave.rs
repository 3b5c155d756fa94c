//! An orderly stop. Votes that the node has taken may be waiting for their wave, and a client never sends them again.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use tracing::warn;

use crate::Handle;
use crate::ledger::OwnVote;

/// Longer than from one wave of late votes to the next in a slot of 12 s, and shorter than supervisors wait.
/// In a longer slot the wait is up to a third of it and a second, which is more than lies between two waves.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A timely vote leaves by one-third slot, even if this node is its only merger. If no peer has it so long after that,
/// none is in reach.
const TIMELY_WAIT: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Confirms no more votes, and waits until a roster peer has those of the running slot, or it ends.
pub(crate) async fn hand_on_votes(node: &Handle) {
    node.0.is_leaving.store(true, Ordering::SeqCst);
    let Some(view) = node.current_slot().and_then(|slot| node.view(slot)) else { return };
    if view.topology().rows().iter().flatten().all(|it| Some(*it) == node.node_id()) {
        return;
    }
    let is_only_here = |vote: &&OwnVote| is_only_here(vote, node.beacon_chain().is_some());
    let longest_wait = LONGEST_WAIT.max(node.chain().spec().slot_duration() / 3 + TIMELY_WAIT);
    let began = Instant::now();
    loop {
        let (now, record) = (node.now(), node.0.ledger.slot(view.slot).unwrap_or_default());
        let may_yet_leave = |vote: &OwnVote| {
            let at = view.start + Duration::from_millis(vote.submitted_ms.unwrap_or(0).into());
            at >= view.third() || now < view.third() + TIMELY_WAIT
        };
        let left = Vec::from_iter(record.votes.values().filter(is_only_here));
        let is_in_touch = node.pulse().is_none_or(|pulse| pulse.is_in_touch);
        if !(is_in_touch && left.iter().copied().any(may_yet_leave))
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

/// Whether a stop could lose the vote.
fn is_only_here(vote: &OwnVote, has_beacon_chain: bool) -> bool {
    // A beacon chain has ways of its own for these, and a signer there must be back within the slot.
    let is_chains = has_beacon_chain && (vote.is_signers || vote.handed_over == Some(true));
    // What a guest brought first entered the network there, and no peer gives us a receipt for it.
    vote.is_counted() && vote.confirmation.is_none() && !is_chains && !vote.came_by_a_guest
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Stage;

    #[test]
    fn a_stop_does_not_wait_for_a_vote_that_a_guest_brought_first() {
        let vote = OwnVote { stage: Stage::Counted, ..OwnVote::default() };
        assert!(is_only_here(&vote, false));
        assert!(!is_only_here(&OwnVote { came_by_a_guest: true, ..vote }, false));
    }
}
