//! Rule 6: the seats of the votes that peers have sent or offered for a value that we do not know.
//!
//! They are only noted, and nothing of them is passed on. A peer's digest may count them, which then shows no lack of ours.

use std::collections::BTreeMap;

use types::Seats;

use crate::column::egress::Io;
use crate::column::policy::Scene;
use crate::wire::Subject;
use crate::{CommitteeIndex, Output, Peer};

#[derive(Debug, Default)]
pub(crate) struct Unchecked(BTreeMap<CommitteeIndex, Seats>);

impl Unchecked {
    /// Anyone can make such votes up, so a stranger's word is not taken.
    pub(crate) fn note<P>(&mut self, from: Peer, subject: &Subject, scene: &Scene, io: &mut Io<P>) {
        if scene.place.row_of(from).is_some() || from.is_named_guest() {
            self.0.entry(subject.committee).or_default().add(&subject.seats);
            io.emit(Output::Unchecked(scene.slot(), subject.committee, subject.seats.clone()));
        }
    }

    /// How many seats of a committee are `seen`, or known to be unchecked.
    pub(crate) fn count_with(&self, committee: CommitteeIndex, seen: &Seats) -> usize {
        self.of(committee).map_or(seen.len(), |all| all.union(seen).len())
    }

    pub(crate) fn of(&self, committee: CommitteeIndex) -> Option<&Seats> {
        self.0.get(&committee)
    }
}
