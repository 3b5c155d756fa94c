//! How to get a message looked at on the grid.
//!
//! Any node takes an original. A merger takes a cell from another merger. Any other merge must be asked for, so it
//! goes to a follower, or is offered and kept for the request.

use std::collections::{BTreeMap, BTreeSet};

use protocol::wire::{Delivery, Item};
use protocol::{CommitteeIndex, Form, Known, Message, Peer, Point, Row};
use rand::seq::IndexedRandom;
use types::{NodeId, Seats};

use crate::hand::Hand;

pub(crate) type Frames = BTreeMap<Peer, Vec<Item>>;

/// What a delayed acknowledgement adds to a round trip: the longest that the promises cover.
const FEIGNED_MS: u16 = 400;

impl<P: Point> Hand<'_, P> {
    /// The targets among a committee's mergers.
    pub(crate) fn column(&self, committee: CommitteeIndex) -> Vec<Peer> {
        let rows = 0..self.view().topology().rows().len() as Row;
        rows.flat_map(|row| self.mergers(row, committee)).collect()
    }

    /// Those of one row.
    pub(crate) fn mergers(&self, row: Row, committee: CommitteeIndex) -> Vec<Peer> {
        self.view()
            .topology()
            .mergers(row, committee)
            .map(Peer::Node)
            .filter(|it| self.is_target(*it))
            .collect()
    }

    /// The targets that have asked this node for a committee's total until the slot ends.
    pub(crate) fn followers(&self, committee: CommitteeIndex) -> Vec<Peer> {
        let all = (committee, Peer::Node(NodeId(0)))..=(committee, Peer::Guest(u32::MAX));
        self.slot.followers.range(all).map(|(_, peer)| *peer).filter(|it| self.is_target(*it)).collect()
    }

    /// The targets that will look at its merges of a committee: its followers, and whoever has asked it since.
    pub(crate) fn listeners(&self, committee: CommitteeIndex) -> BTreeSet<Peer> {
        let all = (committee, Peer::Node(NodeId(0)))..=(committee, Peer::Guest(u32::MAX));
        let askers = self.memory.askers.range(all).map(|(_, peer)| *peer).filter(|it| self.is_target(*it));
        askers.chain(self.followers(committee)).collect()
    }

    /// The committees that this node merges.
    pub(crate) fn merged(&self) -> Vec<CommitteeIndex> {
        (0..self.view().committees.len() as CommitteeIndex).filter(|it| self.merges(*it)).collect()
    }

    /// This node's place among the attackers.
    pub(crate) fn rank(&self) -> usize {
        self.window.nodes.partition_point(|other| NodeId(*other) < self.agent.node)
    }

    /// The colluders of one subtree.
    pub(crate) fn colluders_in(&mut self, committee: CommitteeIndex, row: Row) -> Seats {
        let subtree = self.committee(committee).subtree(row);
        self.colluders(committee).iter().copied().filter(|seat| subtree.contains(seat)).collect()
    }

    /// Valid votes of these colluders.
    pub(crate) fn signed(&mut self, committee: CommitteeIndex, seats: Seats, form: Form) -> Message {
        let point = self.votes(committee, &seats);
        self.message(committee, seats, point, form)
    }

    /// A claim to anyone's votes under the identity point, for which its receiver bans the sender.
    pub(crate) fn unsigned(&self, committee: CommitteeIndex, seats: Seats, form: Form) -> Message {
        self.message(committee, seats, Known::<P>::sum([]).point, form)
    }

    /// Sends each peer its items in one frame.
    pub(crate) fn send_all(&mut self, frames: Frames) {
        frames.into_iter().for_each(|(to, items)| self.send(to, self.view().slot, items));
    }

    /// A victim with a part in this duty: mostly a merger or a follower. A made-up identity has only its one victim.
    pub(crate) fn victim_in(&mut self, committee: CommitteeIndex) -> Option<Peer> {
        let candidates = match self.draw(4) {
            _ if !self.reaches_anyone() => Vec::new(),
            0 => Vec::new(),
            1 => self.followers(committee),
            _ => {
                let row = self.draw(self.view().topology().rows().len());
                self.mergers(row as Row, committee)
            }
        };
        candidates.choose(self.rng()).copied().or_else(|| self.victim())
    }

    /// How this victim takes a merge without an offer first, if it does.
    pub(crate) fn way_in(&self, victim: Peer, merge: &Message) -> Option<Delivery> {
        let (committee, key) = (merge.committee, (merge.committee, victim));
        let is_merger = matches!(victim, Peer::Node(node) if self.view().topology().merges(node, committee));
        let is_cell = self.committee(committee).common_home(&merge.seats).is_some();
        if is_cell && is_merger && self.merges(committee) {
            return Some(Delivery::Wave);
        }
        (self.slot.followers.contains(&key) || self.memory.askers.contains(&key)).then_some(Delivery::Answer)
    }

    /// Sends merges by a way that is open, offers them if none is, and now and then tries one that is not.
    pub(crate) fn send_merges(&mut self, merges: &[Message]) -> Option<()> {
        let (committee, way) = (merges[0].committee, self.draw(8));
        let asker = if way == 2 { self.asker(committee) } else { None };
        let to = asker.or_else(|| self.victim_in(committee))?;
        match (way, self.way_in(to, &merges[0])) {
            (0, _) => self.push(to, merges, Delivery::Wave),
            (1, _) => self.push(to, merges, Delivery::Answer),
            (_, Some(delivery)) => self.push(to, merges, delivery),
            (_, None) => self.offer(to, &merges[0]),
        }
        Some(())
    }

    /// Answers a probe at once, so as never to be given up, but as if from far away, so that the victim waits longer.
    pub(crate) fn feign_distance(&mut self, from: Peer, item: &Item) {
        if let Item::Probe(sent_at) = item {
            self.send(from, self.view().slot, vec![Item::Ack(sent_at.wrapping_sub(FEIGNED_MS))]);
            self.count("round trips overstated");
        }
    }
}
