//! A counted vote is confirmed to its client only once it would outlive this node: it is synced, or a roster peer has it.
//!
//! Only the reply waits. The vote is counted and spread at once, whatever the disk does.

use std::time::Duration;

use tokio::time::sleep;

use super::error::Failure;
use crate::Handle;
use crate::recent::Counted;

/// The pauses between looks at what peers have confirmed double from the one to the other.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(16);

/// Takes each vote with its place in the client's list, and gives a failure for each that could not be made safe.
pub(super) async fn make_safe(node: &Handle, counted: Vec<(usize, Counted)>) -> Vec<Failure> {
    let (places, votes): (Vec<_>, Vec<_>) = counted.into_iter().unzip();
    let has_peers =
        |(view, _): &Counted| view.topology().rows().iter().flatten().any(|it| Some(*it) != node.node_id());
    let is_safe = if votes.last().is_some_and(has_peers) {
        node.recent().keep_votes_or(votes.clone(), peers_get(node, &votes)).await
    } else {
        node.recent().keep_votes(votes.clone()).await
    };
    let message = "it is counted here, but neither this node's disk nor a peer has taken it; send it to another node too";
    let failure = |index| Failure { index, reason: "not_saved", message: message.into(), resend: Vec::new() };
    let unsafe_ones =
        places.into_iter().zip(&votes).filter(|(_, vote)| !is_safe && !is_at_a_peer(node, vote));
    unsafe_ones.map(|(index, _)| failure(index)).collect()
}

/// Whether that happens to all of them before their slot ends.
async fn peers_get(node: &Handle, mut votes: &[Counted]) -> bool {
    let mut pause = FIRST_PAUSE;
    while let Some((view, _)) = votes.first() {
        if view.end() <= node.now() {
            return false;
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        votes = &votes[votes.iter().take_while(|vote| is_at_a_peer(node, vote)).count()..];
    }
    true
}

fn is_at_a_peer(node: &Handle, (view, message): &Counted) -> bool {
    view.committee(message.committee).is_some_and(|committee| {
        node.0.ledger.are_confirmed(view.slot, message.seats.iter().map(|seat| committee.validator(seat)))
    })
}
