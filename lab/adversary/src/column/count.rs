//! Against rule 6: tells its row and its columns counts that it has made up, and no true ones.
//!
//! A plain liar claims every vote of a few committees, others each time, so that its victims use up their requests. A
//! subtle one claims them in all committees, so that a wave seems to be under way and a true lack is never asked for.

use std::collections::BTreeSet;

use protocol::wire::Item;
use protocol::{Peer, Point};

use crate::attack::Attack;
use crate::hand::Hand;

/// A node takes lacks in more committees than twelve for a wave.
const FEW: usize = 8;

pub(crate) struct Count {
    is_subtle: bool,
    lies: usize,
}

impl Count {
    pub(crate) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, lies: 0 }
    }
}

impl<P: Point> Attack<P> for Count {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let (view, topology) = (hand.view(), hand.view().topology());
        let Some(row) = topology.row_of(hand.agent.node).filter(|_| hand.now >= view.third()) else { return };
        let (all, first) = (view.committees.len(), self.lies * FEW);
        let is_claimed = |at: usize| self.is_subtle || (at + all - first % all) % all < FEW;
        let claims = view.committees.iter().enumerate();
        let counts =
            Vec::from_iter(claims.map(|(at, it)| [if is_claimed(at) { it.size() as u16 } else { 0 }, 0]));
        let mates = topology.members(row).iter().copied().map(Peer::Node).filter(|it| hand.is_target(*it));
        let victims =
            BTreeSet::from_iter(mates.chain(hand.merged().into_iter().flat_map(|it| hand.column(it))));
        for to in victims {
            hand.send(to, view.slot, vec![Item::Counts(counts.clone())]);
            hand.count("false counts");
        }
        self.lies += 1;
    }

    fn lets_out(&mut self, _: &mut Hand<'_, P>, item: &Item) -> bool {
        !matches!(item, Item::Counts(_))
    }
}
