//! Against rule 11: makes go-betweens where there is no split, claims to be one, and floods both standing requests.

use protocol::wire::{Item, Want, WantKind};
use protocol::{Peer, Point};
use rand::seq::IndexedRandom;
use types::{NodeId, Seats};

use super::requests::some_seats;
use super::routes::Frames;
use crate::attack::Attack;
use crate::hand::Hand;

/// As many as are probed of one item.
const NAMED: usize = 4;

#[derive(Default)]
pub(crate) struct Bridge {
    has_spoken: bool,
}

impl<P: Point> Attack<P> for Bridge {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        if std::mem::replace(&mut self.has_spoken, true) {
            return;
        }
        let (roster, mut frames) = (hand.view().topology().rows().concat(), Frames::new());
        for to in roster.iter().map(|node| Peer::Node(*node)) {
            if hand.is_target(to) {
                let mut some =
                    || Vec::<NodeId>::from_iter(roster.choose_multiple(hand.rng(), NAMED).copied());
                frames.insert(to, vec![Item::Unreached(some()), Item::Between(some())]);
                hand.count("false complaints and claims");
            }
        }
        hand.send_all(frames);
    }

    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(to) = hand.victim() else { return };
        let mut items = Vec::new();
        for committee in hand.committees_in_turn() {
            if hand.committee(committee).size() > 0 {
                let kind = [WantKind::Gather, WantKind::Cover][hand.draw(2)];
                items.push(Item::Want(Want {
                    committee,
                    kind,
                    wanted: some_seats(hand, committee),
                    loose: Seats::new(),
                }));
            }
        }
        hand.send(to, hand.view().slot, items);
        hand.count("frames of standing requests");
    }
}
