//! Against rules 8 and 9: has honest batches split into singles, with no key in two signers.
//!
//! A fifth that answers no probe makes every node troubled. After that a mere request for part of a batch splits it. A
//! subtle attacker is silent only early in the slot, since a node remembers its trouble until the slot ends.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::wire::{Item, Want, WantKind};
use protocol::{CommitteeIndex, Peer, Point};
use types::{Seat, Seats};

use super::routes::Frames;
use crate::attack::Attack;
use crate::hand::Hand;

/// The share of the slot for which a subtle one is silent.
const SILENT_UNTIL: f64 = 0.2;
/// When it asks, after one-third slot: at the first round, and again for those whose round is later.
const ASK_AT: [Duration; 2] = [Duration::from_millis(300), Duration::from_millis(450)];

pub(crate) struct Split {
    is_subtle: bool,
    asked: usize,
}

impl Split {
    pub(crate) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, asked: 0 }
    }
}

impl<P: Point> Attack<P> for Split {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        if ASK_AT.get(self.asked).is_none_or(|after| hand.now < hand.view().third() + *after) {
            return;
        }
        self.asked += 1;
        // The attackers share the committees out, so that each stays within what a peer may ask for.
        let committees = (hand.rank()..hand.view().committees.len()).step_by(hand.window.nodes.len());
        let mut frames = Frames::new();
        for committee in committees.map(|it| it as CommitteeIndex) {
            let (members, mut sources) = (hand.committee(committee), BTreeMap::<_, Vec<Seat>>::new());
            for seat in members.all().iter() {
                let holder = hand.agent.conspiracy.holder(members.validator(seat));
                holder.into_iter().for_each(|node| sources.entry(Peer::Node(node)).or_default().push(seat));
            }
            for (to, seats) in
                sources.into_iter().filter(|(to, seats)| seats.len() > 1 && hand.is_target(*to))
            {
                let wanted = seats[1..].iter().copied().collect();
                let want = Want { committee, kind: WantKind::Only, wanted, loose: Seats::new() };
                frames.entry(to).or_default().push(Item::Want(want));
                hand.count("requests for part of a batch");
            }
        }
        hand.send_all(frames);
    }

    fn lets_in(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        let is_silent = !self.is_subtle || hand.now < hand.view().at(SILENT_UNTIL);
        let is_ignored = is_silent && matches!(item, Item::Probe(_));
        if is_ignored {
            hand.count("probes ignored");
        }
        !is_ignored
    }
}
