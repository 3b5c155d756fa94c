//! Sends [forgeries](super::forgery).
//!
//! One forgery convicts a link for many slots, so a run has about one try for each link. The plain forger draws each
//! forgery and its victim. The aimed one keeps a link for one forgery, and the conspiracy deals them round.

use protocol::{CommitteeIndex, Peer, Point};
use strum::VariantArray;
use types::{NodeId, Seat};

use super::Hand;
use super::forgery::{Forger, Forgery};
use crate::attack::Attack;

/// The plain forger knows the first so many forgeries, of which the first two need no colluders.
const PLAIN: usize = 8;
const CRUDE: usize = 2;

pub(super) struct Forge<P> {
    is_aimed: bool,
    forger: Forger<P>,
}

impl<P: Point> Forge<P> {
    pub(super) fn new(is_aimed: bool) -> Self {
        Self { is_aimed, forger: Forger::new() }
    }

    fn strike_at_random(&mut self, hand: &mut Hand<'_, P>, committee: CommitteeIndex, anyone: Seat) {
        let choices = if self.forger.has_kit(hand, committee) { PLAIN } else { CRUDE };
        let forgery = Forgery::VARIANTS[hand.draw(choices)];
        if let Some(messages) = self.forger.make(hand, forgery, committee, anyone) {
            hand.deliver(forgery.into(), &messages);
        }
    }

    fn strike_one_link(&mut self, hand: &mut Hand<'_, P>, committee: CommitteeIndex, anyone: Seat) {
        let victim = if hand.gossips() { hand.victim() } else { hand.victim_in(committee) };
        let Some(victim) = victim else { return };
        let forgery = if self.forger.has_kit(hand, committee) {
            dealt_to(hand, victim)
        } else {
            Forgery::VARIANTS[hand.draw(CRUDE)]
        };
        // A colluder's vote stays unseen, so a claim on it is still looked at late in the slot.
        let unseen = hand.colluders(committee).first().copied().unwrap_or(anyone);
        if let Some(messages) = self.forger.make(hand, forgery, committee, unseen) {
            hand.deliver_to(victim, forgery.into(), &messages);
        }
    }
}

/// The forgery for the link from this attacker to this victim.
fn dealt_to<P: Point>(hand: &mut Hand<'_, P>, victim: Peer) -> Forgery {
    let (all, hostile) = (Forgery::VARIANTS, &hand.window.nodes);
    match victim {
        Peer::Node(victim) if !hand.agent.is_sybil && !hand.gossips() => {
            let rank = |node| hostile.partition_point(|other| NodeId(*other) < node);
            let link = (victim.index() - rank(victim)) * hostile.len() + rank(hand.agent.node);
            all[link % all.len()]
        }
        // Made-up identities have links to spare, and gossip cannot be aimed.
        _ => all[hand.draw(all.len())],
    }
}

impl<P: Point> Attack<P> for Forge<P> {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(committee) = hand.duty() else { return };
        let anyone = Seat::from_index(hand.draw(hand.committee(committee).size()));
        if self.is_aimed {
            self.strike_one_link(hand, committee, anyone);
        } else {
            self.strike_at_random(hand, committee, anyone);
        }
    }

    fn hoards_votes(&self, _: &Hand<'_, P>, _: CommitteeIndex) -> bool {
        true
    }
}
