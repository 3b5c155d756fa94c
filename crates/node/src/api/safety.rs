//! A counted vote is confirmed to its client only once it would outlive this node: it is synced, or a roster peer has it.
//! A late one may wait for a wave, and the disk saves it only if the node is back within the slot. So its reply waits for a
//! peer in any case, while there is one to wait for.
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
/// The longest round trip that the promises cover, and a little more.
const RECEIPT_TAKES: Duration = Duration::from_millis(500);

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
    if is_safe {
        late_ones_leave(node, &votes).await;
    }
    let message = "it is counted here, but neither this node's disk nor a peer has taken it; send it to another node too";
    let failure = |index| Failure { index, reason: "not_saved", message: message.into(), resend: Vec::new() };
    let unsafe_ones =
        places.into_iter().zip(&votes).filter(|(_, vote)| !is_safe && !is_at_a_peer(node, vote));
    unsafe_ones.map(|(index, _)| failure(index)).collect()
}

/// Waits until peers have those that came after one-third slot. They have left by the deadline, or at once after that.
/// A client that sends one after another waits in vain only once in a slot.
async fn late_ones_leave(node: &Handle, votes: &[Counted]) {
    let (began, mut pause) = (node.now(), FIRST_PAUSE);
    for (view, message) in votes.iter().filter(|(view, _)| view.third() <= began) {
        let Some(committee) = view.committee(message.committee) else { continue };
        let until = view.end().min(began.max(view.two_thirds()) + RECEIPT_TAKES);
        while node
            .0
            .ledger
            .is_any_only_here(view.slot, message.seats.iter().map(|seat| committee.validator(seat)))
        {
            let is_expected = node.pulse().is_some_and(|pulse| pulse.expects_receipts);
            if !is_expected || *node.0.unanswered_in.lock() == Some(view.slot) {
                return;
            }
            if !(began..until).contains(&node.now()) {
                *node.0.unanswered_in.lock() = Some(view.slot);
                return;
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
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
