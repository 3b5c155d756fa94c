//! Rule 1: a request to follow stands for a few slots, so that a healthy network need not repeat it in each.

use std::collections::BTreeMap;

use types::{NodeId, Slot};

use crate::column::egress::{Io, Turn};
use crate::column::policy::{LONGEST_STANDING, Scene};
use crate::wire::Item;
use crate::{CommitteeIndex, Peer};

/// The requests that stand, each with the last slot for which it does.
#[derive(Debug, Default)]
pub(crate) struct StandingFollows {
    ours: BTreeMap<CommitteeIndex, (NodeId, Slot)>,
    theirs: BTreeMap<(NodeId, CommitteeIndex), Slot>,
    /// Whether our row knows that none stands which it made before we started.
    has_told_row: bool,
}

impl StandingFollows {
    /// A follower has asked that its request stand for so many slots at `most`. If it is of our row, that stands until
    /// their turn to renew it, and it is told so.
    pub(crate) fn grant<P>(
        &mut self,
        to: NodeId,
        (committee, most): (CommitteeIndex, u8),
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (place, slot) = (&scene.place, scene.slot());
        let Some(me) = place.me.filter(|_| place.i_merge_first(committee)) else { return };
        let position = place.topology.members(place.row).iter().position(|it| *it == me).unwrap_or(0);
        let turn = slot.0 + u64::from(to.0) + (position / place.topology.mergers_per_row()) as u64;
        let slots = (scene.effort.standing - 1 - turn % scene.effort.standing).min(most.into());
        if slots > 0 && place.topology.row_of(to) == Some(place.row) && io.now < scene.times.third {
            self.theirs.insert((to, committee), slot + slots);
            io.outbox.put(Peer::Node(to), slot, &Item::Stands(committee, slots as u8), Turn::Reply);
        }
    }

    /// Our `supplier` says for how many more slots our request stands.
    pub(crate) fn granted(&mut self, supplier: NodeId, committee: CommitteeIndex, slots: u8, slot: Slot) {
        self.ours.insert(committee, (supplier, slot + u64::from(slots).min(LONGEST_STANDING)));
    }

    /// Forgets those of our requests that are no longer `kept`, and returns their committees.
    pub(crate) fn keep_ours(&mut self, kept: impl Fn(CommitteeIndex, NodeId) -> bool) -> Vec<CommitteeIndex> {
        self.ours.extract_if(.., |committee, (node, _)| !kept(*committee, *node)).map(|it| it.0).collect()
    }

    /// Forgets the requests of those who are no longer `kept`.
    pub(crate) fn keep_theirs(&mut self, kept: impl Fn(NodeId) -> bool) {
        self.theirs.retain(|(node, _), _| kept(*node));
    }

    /// The supplier with which our request stands in this slot.
    pub(crate) fn supplier<P>(&self, committee: CommitteeIndex, scene: &Scene, io: &Io<P>) -> Option<NodeId> {
        let (place, &(node, until)) = (&scene.place, self.ours.get(&committee)?);
        let is_usual = place.merger_for(Peer::Node(node), committee) == Some(place.row) && place.me.is_some();
        (is_usual && scene.slot() <= until && !place.i_merge(committee) && !io.memory.shuns(node))
            .then_some(node)
    }

    /// The requests that stand with us in this slot. Once after a start, tells our row that there are none.
    pub(crate) fn followers<P>(&mut self, scene: &Scene, io: &mut Io<P>) -> Vec<(NodeId, CommitteeIndex)> {
        let (place, committees) = (&scene.place, scene.view.committees.len() as CommitteeIndex);
        if !std::mem::replace(&mut self.has_told_row, true)
            && scene.effort.standing > 1
            && (0..committees).any(|it| place.i_merge(it))
        {
            for node in place.topology.members(place.row).iter().filter(|it| !place.is_me(**it)) {
                io.outbox.put(Peer::Node(*node), scene.slot(), &Item::Stands(0, 0), Turn::Request);
            }
        }
        self.theirs.retain(|(node, committee), _| {
            *committee < committees
                && place.i_merge(*committee)
                && place.topology.row_of(*node) == Some(place.row)
                && !io.peers.is_banned(Peer::Node(*node))
        });
        self.theirs.iter().filter(|(_, until)| scene.slot() <= **until).map(|it| *it.0).collect()
    }
}
