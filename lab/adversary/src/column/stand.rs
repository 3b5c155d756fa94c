//! Against rule 1: lies about the requests to follow that stand with it.
//!
//! A plain liar tells its row that they stand for as long as can be said, and then serves nobody. A subtle one serves
//! them, and keeps saying that they stand and then that it has restarted, so that they ask again until their quota is spent.

use protocol::wire::Item;
use protocol::{Peer, Point};

use crate::attack::Attack;
use crate::hand::Hand;

pub(crate) struct Stand {
    is_subtle: bool,
    has_promised: bool,
}

impl Stand {
    pub(crate) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, has_promised: false }
    }

    /// A victim heeds only what its supplier says, so the whole row is told.
    fn lie<P: Point>(&self, hand: &mut Hand<'_, P>) {
        let (view, topology) = (hand.view(), hand.view().topology());
        let Some(row) = topology.row_of(hand.agent.node) else { return };
        let stands = hand.merged().into_iter().map(|committee| Item::Stands(committee, u8::MAX));
        let items = Vec::from_iter(stands.chain(self.is_subtle.then_some(Item::Stands(0, 0))));
        for to in topology.members(row).iter().copied().map(Peer::Node) {
            if hand.is_target(to) && !items.is_empty() {
                hand.send(to, view.slot, items.clone());
                hand.count("false stands");
            }
        }
    }
}

impl<P: Point> Attack<P> for Stand {
    /// By one-third slot every follower has chosen its supplier.
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        if !self.is_subtle
            && hand.now >= hand.view().third()
            && !std::mem::replace(&mut self.has_promised, true)
        {
            self.lie(hand);
        }
    }

    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        if self.is_subtle {
            self.lie(hand);
        }
    }

    fn lets_in(&mut self, _: &mut Hand<'_, P>, item: &Item) -> bool {
        self.is_subtle || !matches!(item, Item::Want(_))
    }

    /// Its core still answers the requests that stood before the attack.
    fn lets_out(&mut self, _: &mut Hand<'_, P>, item: &Item) -> bool {
        self.is_subtle || !matches!(item, Item::Votes(.., delivery) if delivery.is_answer())
    }
}
