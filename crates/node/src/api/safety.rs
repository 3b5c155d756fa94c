//! A counted vote is confirmed to its client only once it would outlive this node: it is synced, or a roster peer has it.
//! A late one may wait for a wave, and the disk saves it only if the node is back within the slot. So its reply waits for a
//! peer in any case, while there is one to wait for.
//!
//! Beside a beacon chain, a client's single that is not handed over needs an aggregator. If no peer has it, none elsewhere can
//! get it, and it would die with this disk. So it is handed over after all.
//!
//! Only the reply waits. The vote is counted and spread at once, whatever the disk does.

use std::time::Duration;

use protocol::SlotView;
use tokio::time::{sleep, timeout};
use types::SingleAttestation;

use super::error::Failure;
use crate::recent::Counted;
use crate::{Handle, hand_over};

/// The pauses between looks at what peers have confirmed double from the one to the other.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(16);
/// The longest round trip that the promises cover, and a little more.
const RECEIPT_TAKES: Duration = Duration::from_millis(500);

/// Takes each vote with its place in the client's list, and gives a failure for each that could not be made safe.
pub(super) async fn make_safe(node: &Handle, counted: Vec<(usize, Counted)>) -> Vec<Failure> {
    let (places, votes): (Vec<_>, Vec<_>) = counted.into_iter().unzip();
    let is_safe = if votes.last().is_some_and(|(view, _)| has_peers(node, view)) {
        node.recent().keep_votes_or(votes.clone(), peers_get(node, &votes)).await
    } else {
        node.recent().keep_votes(votes.clone()).await
    };
    if is_safe {
        late_ones_leave(node, &votes).await;
    }
    let message = "it is counted here, but neither this node's disk nor a peer has taken it; send it to another node too";
    let failure = |index| Failure::new(index, "not_saved", message);
    let unsafe_ones =
        places.into_iter().zip(&votes).filter(|(_, vote)| !is_safe && !is_at_a_peer(node, vote));
    unsafe_ones.map(|(index, _)| failure(index)).collect()
}

fn has_peers(node: &Handle, view: &SlotView) -> bool {
    view.topology().rows().iter().flatten().any(|it| Some(*it) != node.node_id())
}

/// Takes counted singles that were not handed over, each with its place in the client's list. Gives a failure for each that
/// neither a peer nor a beacon node has taken.
pub(super) async fn hand_over_stranded(
    node: &Handle,
    mut singles: Vec<(usize, SingleAttestation)>,
) -> Vec<Failure> {
    let is_stranded = |(_, single): &(usize, SingleAttestation)| {
        let (ledger, slot) = (&node.0.ledger, single.data.slot);
        node.view(slot).is_some_and(|view| has_peers(node, &view))
            && single.attester_index.try_into().is_ok_and(|voter| {
                ledger.is_any_only_here(slot, [voter].into_iter()) && !ledger.is_batched(slot, voter)
            })
    };
    let receipts = async {
        let mut pause = FIRST_PAUSE;
        while singles.iter().any(is_stranded) && node.pulse().is_some_and(|it| it.expects_receipts) {
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    };
    _ = timeout(RECEIPT_TAKES, receipts).await;
    singles.retain(is_stranded);
    let Some(chain) = node.beacon_chain().filter(|_| !singles.is_empty()) else { return Vec::new() };
    let (places, singles): (Vec<_>, Vec<_>) = singles.into_iter().unzip();
    let (node, sending) = (node.clone(), chain.hand_over(&singles));
    let answer = sending.clone().answer();
    tokio::spawn(async move { hand_over::note_outcome(node, sending, &singles).await });
    let Err(error) = answer.await else { return Vec::new() };
    let message = format!("it is counted here, but neither a peer nor a beacon node has taken it: {error}");
    let failure = |(_, index)| Failure::new(index, "not_handed_over", &*message);
    places.into_iter().enumerate().filter(|(at, _)| error.includes(*at)).map(failure).collect()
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
