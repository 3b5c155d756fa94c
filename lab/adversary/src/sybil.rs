//! Forges and sends junk under an identity that is not on the roster.
//!
//! It follows its victim as a builder would, to cost it bandwidth too. Once thrown out, it dials another.

use std::collections::BTreeSet;

use protocol::wire::Item;
use protocol::{Aggregate, Claim, CommitteeIndex, Input, Output, Peer, Point, Strategy, Time};
use types::Slot;

use super::Hand;
use super::forge::Forge;
use super::junk::Junk;
use crate::attack::Attack;

pub(super) struct Sybil<P> {
    forge: Forge<P>,
    followed: BTreeSet<Peer>,
}

impl<P: Point> Sybil<P> {
    pub(super) fn new(forge: Forge<P>) -> Self {
        Self { forge, followed: BTreeSet::new() }
    }
}

impl<P: Point> Attack<P> for Sybil<P> {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(victim) = hand.victim() else { return };
        if self.followed.insert(victim) {
            hand.send(victim, hand.view().slot, vec![Item::Follow]);
            hand.count("victims followed");
        }
        if hand.draw(2) == 0 { self.forge.strike(hand) } else { Junk.strike(hand) }
    }
}

/// What a sybil has in place of an honest core.
pub(super) struct Idle;

impl<P: Point> Strategy<P> for Idle {
    fn handle(&mut self, _: Time, _: Input<P>) {}

    fn next_check(&mut self, _: Time) -> Option<Vec<Claim<P>>> {
        None
    }

    fn poll(&mut self, _: Time) -> Option<Output<P>> {
        None
    }

    fn next_wakeup(&self) -> Option<Time> {
        None
    }

    fn best(&self, _: Slot, _: CommitteeIndex) -> Vec<Aggregate<P>> {
        Vec::new()
    }

    fn is_ready(&self) -> bool {
        true
    }
}
