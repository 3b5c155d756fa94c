//! Rule 1: tells guests that we are crowded, and as a guest takes that word.

use std::collections::BTreeSet;

use super::state::{Lasting, SlotState};
use crate::column::egress::{Io, Turn};
use crate::wire::Item;
use crate::{Peer, Point};

impl<P: Point> SlotState<P> {
    /// Strangers follow as many committees here as one guest needs in all, so there is one for each node of the roster.
    /// That is so whether they follow mergers or patrons. Only members are told: any other stranger has so small a part
    /// of each node's uplink that it needs those of all its mergers.
    pub(super) fn tell_of_crowd(&self, io: &mut Io<P>) {
        let followers = self.duties.iter().flat_map(|it| self.server.followers(it.committee));
        let strangers = Vec::from_iter(followers.filter(|it| it.is_stranger()));
        if strangers.len() >= self.duties.len() {
            for guest in BTreeSet::from_iter(strangers.into_iter().filter(|it| it.is_member())) {
                io.outbox.put(guest, self.scene.slot(), &Item::Crowded, Turn::Bulk);
            }
        }
    }

    pub(super) fn take_crowded(&self, from: Peer, lasting: &mut Lasting) {
        let mut suppliers = self.spread.duties.iter().filter_map(|it| it.supplier());
        if let Some(node) = suppliers.find(|it| Peer::Node(*it) == from) {
            lasting.crowding.hear(node);
        }
    }

    pub(super) fn weigh_crowding(&self, lasting: &mut Lasting) {
        let suppliers = BTreeSet::from_iter(self.spread.duties.iter().filter_map(|it| it.supplier()));
        lasting.crowding.end_slot(suppliers.len());
    }
}
