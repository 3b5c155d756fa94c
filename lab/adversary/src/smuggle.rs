//! A stranger that behaves until it is no longer new, offers one vote, and answers with an unsealed bundle.
//!
//! The bundle is valid, and holds all of the conspiracy's votes in one duty a slot, which its nodes keep back.

use std::time::Duration;

use protocol::wire::{Delivery, Item, Want, WantKind};
use protocol::{CommitteeIndex, Form, Message, Peer, Point, Time};
use types::Seats;

use super::Hand;
use crate::attack::Attack;

/// How long before the attack it links up, if the run has begun by then.
pub(super) const PATIENCE: Duration = Duration::from_secs(8);
const OFFER_EVERY: Duration = Duration::from_millis(500);
/// The share of the slot after which it no longer waits to be asked.
const PUSH_AFTER: f64 = 0.8;

/// The smuggler's node.
pub(super) struct Hoard;

impl<P: Point> Attack<P> for Hoard {
    fn tick(&mut self, _: &mut Hand<'_, P>) {}

    fn hoards_votes(&self, hand: &Hand<'_, P>, committee: CommitteeIndex) -> bool {
        hand.committees_in_turn().next() == Some(committee)
    }
}

#[derive(Default)]
pub(super) struct Smuggle {
    offered_at: Option<Time>,
}

impl<P: Point> Attack<P> for Smuggle {
    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        if let Item::Probe(number) = item {
            hand.send(from, hand.view().slot, vec![Item::Ack(*number)]);
        }
    }

    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        hand.seek_victims();
        let is_waiting = hand.now < hand.agent.conspiracy.genesis() + hand.window.from;
        if is_waiting || self.offered_at.is_some_and(|at| hand.now.since(at) < OFFER_EVERY) {
            return;
        }
        let Some((to, committee)) = hand.victim().zip(hand.committees_in_turn().next()) else { return };
        let seats: Seats = hand.colluders(committee).iter().copied().collect();
        let Some(one) = seats.first().map(Seats::one) else { return };
        let sum = hand.votes(committee, &seats);
        let bundle = hand.message(committee, seats, sum, Form::Merge);
        self.offered_at = Some(hand.now);
        if hand.now > hand.view().at(PUSH_AFTER) {
            hand.push(to, std::slice::from_ref(&bundle), Delivery::Urgent);
            hand.push(to, &[bundle], Delivery::Answer);
            return hand.count("bundles pushed");
        }
        if !hand.gossips() {
            // On the grid a stranger is asked only for what it claims as its own originals.
            let (wanted, loose) = (hand.committee(committee).all().difference(&one), one.clone());
            hand.send(
                to,
                bundle.slot(),
                vec![Item::Want(Want { committee, kind: WantKind::Rest, wanted, loose })],
            );
        }
        hand.offer(to, &Message { seats: one, ..bundle.clone() });
        hand.memory.bait.insert((to, committee), bundle);
        hand.count("single seats offered");
    }
}
