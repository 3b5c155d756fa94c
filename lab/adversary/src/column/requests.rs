//! Well-formed items that ask a node for work, or mislead it.

use protocol::wire::{Item, Mark, Subject, Want, WantKind};
use protocol::{CommitteeIndex, Peer, Point};
use rand::Rng;
use rand::seq::IteratorRandom;
use types::{Seat, Seats};

use crate::hand::Hand;

/// Quotas go by duty, so a flood names every committee, and mostly those that its victim merges.
pub(crate) fn any<P: Point>(hand: &mut Hand<'_, P>, victim: Peer, fallback: CommitteeIndex) -> Item {
    let (view, aims) = (hand.view(), hand.draw(2) == 0);
    let suits = |committee: &CommitteeIndex| {
        let merges = matches!(victim, Peer::Node(node) if !aims || view.topology().merges(node, *committee));
        merges && view.committees[usize::from(*committee)].size() > 0
    };
    let committee =
        (0..view.committees.len() as CommitteeIndex).filter(suits).choose(hand.rng()).unwrap_or(fallback);
    let seats = some_seats(hand, committee);
    match hand.draw(16) {
        0 => Item::Digest(hand.rng().random(), vec![Mark::default(); view.committees.len()]),
        1 => Item::Probe(hand.rng().random()),
        2 => Item::Ack(hand.rng().random()),
        3 => Item::Got(committee, seats.first().unwrap_or(Seat(0))),
        4..7 => Item::Offer(Subject { committee, value: hand.value().name(), seats }),
        other => {
            // To say that it has originals makes it a source worth asking.
            let loose = if hand.draw(2) == 0 { some_seats(hand, committee) } else { Seats::new() };
            let kind = [WantKind::Follow, WantKind::Rest, WantKind::Only][other % 3];
            Item::Want(Want { committee, kind, wanted: seats, loose })
        }
    }
}

/// A request for a committee's total, until the slot ends.
pub(crate) fn follow<P: Point>(hand: &Hand<'_, P>, committee: CommitteeIndex) -> Item {
    let wanted = hand.committee(committee).all();
    Item::Want(Want { committee, kind: WantKind::Follow, wanted, loose: Seats::new() })
}

/// All seats, or scattered ones that cut across a few batches or across every subtree.
pub(super) fn some_seats<P: Point>(hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> Seats {
    const SCATTERED: usize = 16;
    let size = hand.committee(committee).size();
    let (start, step) = match hand.draw(3) {
        0 => return hand.committee(committee).all(),
        1 => (hand.draw(size), 1 + hand.draw(3)),
        _ => (hand.draw(size.div_ceil(SCATTERED)), size.div_ceil(SCATTERED)),
    };
    (start..size).step_by(step).map(Seat::from_index).take(SCATTERED).collect()
}
