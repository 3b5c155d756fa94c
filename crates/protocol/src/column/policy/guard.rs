//! Rule 13: whether this slot's cells show censors at work, so that the node goes *on guard*.
//!
//! A merger is a *suspect* once it has pushed what no honest one does while all is well. Each node judges its own
//! columns, and warns its row. It reads only the sizes of unchecked messages, since a false alarm costs nothing but time.

use std::collections::{BTreeMap, BTreeSet};

use types::NodeId;

use super::place::Place;
use super::times::{SLACK, Times};
use crate::{CommitteeIndex, Message, Row, Time, ValueName};

/// One in so many of a column or a row put a node on guard, and no fewer than this.
const MANY: usize = 16;
const FEW: usize = 2;
/// With fewer expected votes, the size of a row's cell says little.
const TELLING: f64 = 16.0;

/// What one merger has pushed of its own row's owed votes.
#[derive(Debug, Default)]
struct Pushed {
    sizes: BTreeMap<ValueName, usize>,
    at: Time,
    /// Whether it has pushed them as they trickled in, well before any were due.
    was_early: bool,
    /// Whether it has done so with under half of them. An honest one waits for most.
    is_hasty: bool,
}

impl Pushed {
    fn size(&self) -> usize {
        self.sizes.values().sum()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Guard {
    pushed: BTreeMap<(CommitteeIndex, NodeId), Pushed>,
    suspects: BTreeSet<NodeId>,
    warners: BTreeSet<NodeId>,
    is_up: bool,
}

impl Guard {
    /// Whether the node is on guard.
    pub(crate) fn is_up(&self) -> bool {
        self.is_up
    }

    /// Returns whether that changes anything.
    pub(crate) fn set(&mut self, is_up: bool) -> bool {
        std::mem::replace(&mut self.is_up, is_up) != is_up
    }

    /// How many of its own row's owed votes a merger has pushed.
    pub(crate) fn size_of(&self, node: NodeId, committee: CommitteeIndex) -> usize {
        self.pushed.get(&(committee, node)).map_or(0, Pushed::size)
    }

    pub(crate) fn was_early(&self, node: NodeId, committee: CommitteeIndex) -> bool {
        self.pushed.get(&(committee, node)).is_some_and(|it| it.was_early)
    }

    pub(crate) fn is_hasty(&self, node: NodeId, committee: CommitteeIndex) -> bool {
        self.pushed.get(&(committee, node)).is_some_and(|it| it.is_hasty)
    }

    /// Whether a row's merger has pushed few of so many `expected` votes.
    pub(crate) fn is_thin(&self, node: NodeId, committee: CommitteeIndex, expected: f64) -> bool {
        expected >= TELLING && 2.0 * (self.size_of(node, committee) as f64) < expected
    }

    /// A merger has pushed a sum of owed votes of this `home`, which should have so many.
    pub(crate) fn note_sum(
        &mut self,
        from: NodeId,
        sum: &Message,
        (home, expected): (Row, f64),
        (place, times): (&Place, &Times),
        now: Time,
    ) {
        let committee = sum.committee;
        let has_spoken =
            place.mergers(home, committee).any(|it| it != from && self.size_of(it, committee) > 0);
        let is_suspect = if place.topology.row_of(from) == Some(home) {
            // It pushes its row's votes as they trickle in, to be counted before a twin that waits for them all.
            let pushed = self.pushed.entry((committee, from)).or_default();
            let (before, since) = (pushed.size(), now.since(std::mem::replace(&mut pushed.at, now)));
            let size = pushed.sizes.entry(sum.value.name()).or_default();
            *size = sum.seats.len().max(*size);
            let was_early = before > 0 && since >= 2 * SLACK && now + 2 * SLACK < times.third;
            let is_hasty = was_early && 2.0 * (before as f64) < expected;
            (pushed.was_early, pushed.is_hasty) =
                (pushed.was_early || was_early, pushed.is_hasty || is_hasty);
            is_hasty && !has_spoken
        } else {
            // It speaks for a row that has spoken for itself, and is none of its witnesses.
            has_spoken
                && 2.0 * sum.seats.len() as f64 >= expected
                && place.witness_rank(from, home, committee).is_none()
        };
        self.suspects.extend((is_suspect && expected >= TELLING).then_some(from));
    }

    /// A node of our row, or a guest's supplier, says that it has many suspects.
    pub(crate) fn warned_by(&mut self, node: NodeId) {
        self.warners.insert(node);
    }

    pub(crate) fn has_many_suspects(&self, place: &Place) -> bool {
        self.suspects.len() >= (place.rows().len() * place.topology.mergers_per_row() / MANY).max(FEW)
    }

    pub(crate) fn has_evidence(&self, place: &Place) -> bool {
        self.has_many_suspects(place)
            || self.warners.len() >= (place.topology.members(place.row).len() / MANY).max(FEW)
    }
}
