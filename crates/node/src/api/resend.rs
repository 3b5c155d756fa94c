//! The groups in which to send a batch's members again. A group of one goes as a single.
//!
//! They are kept as a set of seats, since a list of them is dozens of times the size of the batch.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use protocol::{CommitteeIndex, SlotView};
use serde::{Serialize, Serializer};
use types::{Seat, Seats, Slot, ValidatorIndex};

use super::quoted::quoted;

/// Each seat's validator and home.
type Members = Arc<[(ValidatorIndex, u32)]>;

#[derive(Clone, Debug)]
pub(super) struct Resend {
    members: Members,
    seats: Seats,
    /// Or else each by itself.
    is_by_home: bool,
}

/// Makes those of one reply, which share their committees' members.
#[derive(Default)]
pub(super) struct Resends(HashMap<(Slot, CommitteeIndex), Members>);

impl Resends {
    pub(super) fn by_home(
        &mut self,
        view: &SlotView,
        committee: CommitteeIndex,
        seats: Seats,
    ) -> Box<Resend> {
        Resend { members: self.members(view, committee), seats, is_by_home: true }.into()
    }

    pub(super) fn as_singles(
        &mut self,
        view: &SlotView,
        committee: CommitteeIndex,
        seats: Seats,
    ) -> Box<Resend> {
        Resend { members: self.members(view, committee), seats, is_by_home: false }.into()
    }

    fn members(&mut self, view: &SlotView, index: CommitteeIndex) -> Members {
        let committee = &view.committees[usize::from(index)];
        let member = |seat| (committee.validator(seat), u64::from(committee.home(seat)) as u32);
        let all = || (0..committee.size() as u16).map(Seat).map(member).collect();
        self.0.entry((view.slot, index)).or_insert_with(all).clone()
    }
}

impl Resend {
    pub(super) fn groups(&self) -> Vec<Vec<ValidatorIndex>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for seat in self.seats.iter() {
            let (validator, home) = self.members[seat.index()];
            groups
                .entry(if self.is_by_home { home } else { seat.index() as u32 })
                .or_default()
                .push(validator);
        }
        groups.into_values().collect()
    }

    /// What these hold together, at most.
    pub(super) fn heap_of<'a>(all: impl Iterator<Item = &'a Self>) -> usize {
        let mut counted = HashSet::new();
        let heap = |it: &Self| {
            let members = if counted.insert(it.members.as_ptr()) { size_of_val(&*it.members) } else { 0 };
            2 * size_of::<Self>() + it.members.len() / 8 + members
        };
        all.map(heap).sum()
    }
}

impl Serialize for Resend {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.groups().into_iter().map(|group| Vec::from_iter(group.into_iter().map(quoted))))
    }
}
