//! Rules 16 and 18: the most votes that roster peers have said that they hold. A node with fewer has not caught up.

use types::Seats;

use super::digests::is_mark_of;
use super::io::Scene;
use crate::Time;
use crate::wire::Mark;

/// The last late wave leaves at this share of the slot, and need not reach every node.
const LAST_WAVE: f64 = 0.9;

#[derive(Debug, Default)]
pub(super) struct Richest {
    /// For each committee: before the last wave, and so far.
    counts: Vec<[u16; 2]>,
    /// For each committee, the latest mark with the first of those counts, and its salt.
    marks: Vec<(u16, Mark)>,
    has_compared: bool,
}

impl Richest {
    /// Takes the reply to a digest of ours.
    pub(super) fn note(&mut self, salt: u16, marks: &[Mark], scene: &Scene, now: Time) {
        self.has_compared |= now >= scene.view.third();
        self.counts.resize(marks.len().max(self.counts.len()), [0; 2]);
        let first = usize::from(now > scene.view.at(LAST_WAVE));
        self.marks.resize(self.counts.len(), Default::default());
        for ((counts, kept), mark) in self.counts.iter_mut().zip(&mut self.marks).zip(marks) {
            if first == 0 && mark.count >= counts[0] {
                *kept = (salt, *mark);
            }
            counts[first..].iter_mut().for_each(|most| *most = mark.count.max(*most));
        }
    }

    /// Whether any peer has replied since the votes were due.
    pub(super) fn has_compared(&self) -> bool {
        self.has_compared
    }

    /// Whether the most that was shown in a committee before the last wave were just these seats.
    pub(super) fn has_shown(&self, committee: usize, seats: &Seats) -> bool {
        self.marks.get(committee).is_some_and(|(salt, mark)| is_mark_of(seats, *salt, *mark))
    }

    /// Whether it is more than we know of in some committee.
    pub(super) fn is_above(&self, known: impl Iterator<Item = usize>, with_latest: bool) -> bool {
        self.counts.iter().zip(known).any(|(counts, known)| known < counts[usize::from(with_latest)].into())
    }
}
