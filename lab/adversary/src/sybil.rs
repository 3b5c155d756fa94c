//! Forges and sends junk under an identity that is not on the roster.
//!
//! It follows its victim as a builder would, to cost it bandwidth too. Once thrown out, it dials another.
//! Datagrams do not tell it so, and there it moves on after a while.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::{Aggregate, Claim, CommitteeIndex, Input, Output, Peer, Point, Strategy, Time};
use types::Slot;

use super::Hand;
use super::forge::Forge;
use super::junk::Junk;
use crate::attack::Attack;
use crate::column::requests;

/// Long enough for a stranger's handshake, and for a request to be answered.
const STAY: Duration = Duration::from_millis(750);

pub(super) struct Sybil<P> {
    forge: Forge<P>,
    followed: BTreeSet<Peer>,
    leaves_at: Option<Time>,
}

impl<P: Point> Sybil<P> {
    pub(super) fn new(forge: Forge<P>) -> Self {
        Self { forge, followed: BTreeSet::new(), leaves_at: None }
    }
}

impl<P: Point> Attack<P> for Sybil<P> {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        if self.leaves_at.take_if(|at| *at <= hand.now).is_some() {
            hand.agent.outbox.extend(hand.knowledge.links.iter().map(|peer| Output::Close(*peer, hand.now)));
            self.followed.clear();
        }
        hand.seek_victims();
    }

    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(victim) = hand.victim() else { return };
        if self.followed.insert(victim) {
            let all = 0..hand.view().committees.len() as CommitteeIndex;
            let items = all.map(|it| requests::follow(hand, it)).collect();
            hand.send(victim, hand.view().slot, items);
            self.leaves_at = (!hand.gossips()).then(|| hand.now + STAY);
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
