//! Rule 1: where guests outnumber the roster, each member follows a few nodes of its row, its *patrons*, and not every column.
//!
//! A patron passes on the totals that it has counted. That is one hop more, so a member turns to patrons only while its
//! suppliers say that they are crowded. It checks what a patron sends like any total, and turns to the mergers for the rest.

use std::collections::BTreeSet;

use types::NodeId;

use super::place::Place;
use crate::CommitteeIndex;
use crate::mix::mix;

/// So many share a guest's committees. Each of them also tells it of a column that is gone, so that one may be down.
pub(crate) const PATRONS: usize = 4;
/// So many of its row, the patrons among them, are all that it calls while nothing is amiss. They make one pulse.
const CIRCLE: usize = 8;

/// What a guest's suppliers have said.
#[derive(Debug, Default)]
pub(crate) struct Crowding {
    crowded: BTreeSet<NodeId>,
    needs_patrons: bool,
}

impl Crowding {
    /// One of them says that it is crowded.
    pub(crate) fn hear(&mut self, supplier: NodeId) {
        self.crowded.insert(supplier);
    }

    /// A slot has ended, in which we had so many suppliers. By chance some patrons have few guests, so one word keeps us.
    pub(crate) fn end_slot(&mut self, suppliers: usize) {
        let crowded = std::mem::take(&mut self.crowded).len();
        self.needs_patrons = if self.needs_patrons {
            crowded > 0
        } else {
            suppliers >= 2 * PATRONS && 2 * crowded > suppliers
        };
    }

    /// Ours for a slot. Our luck orders the row, so that neither a draw nor a new node moves us to other patrons.
    pub(crate) fn patrons(&self, place: &Place) -> Patrons {
        let row = place.topology.members(place.row).iter().copied();
        let row = row.take_while(|_| self.needs_patrons && place.me.is_none());
        let mut order = Vec::from_iter(row.filter(|node| place.topology.is_reachable(*node)));
        order.sort_by_key(|node| mix(mix(1, place.turn as u64), node.0.into()));
        order.truncate(CIRCLE);
        Patrons(order)
    }
}

/// A guest's circle, its patrons first. There are none for one that follows the mergers.
#[derive(Debug, Default)]
pub(crate) struct Patrons(Vec<NodeId>);

impl Patrons {
    pub(crate) fn are_any(&self) -> bool {
        !self.0.is_empty()
    }

    pub(crate) fn circle(&self) -> &[NodeId] {
        &self.0
    }

    /// The one for a committee. The place of each that is not fit goes to another of the circle, while there is one.
    pub(crate) fn of(&self, committee: CommitteeIndex, is_fit: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let (first, spares) = self.circle().split_at_checked(PATRONS)?;
        let nth = usize::from(committee) % PATRONS;
        let unfit = first[..nth].iter().filter(|node| !is_fit(**node)).count();
        Some(first[nth])
            .filter(|node| is_fit(*node))
            .or_else(|| spares.iter().copied().filter(|node| is_fit(*node)).nth(unfit))
    }
}
