//! Rule 6: the most votes that roster peers have said that they hold. A node with fewer has not caught up.

use types::Seats;

use crate::Time;
use crate::column::policy::Scene;
use crate::column::tally::{History, is_mark_of};
use crate::wire::Mark;

/// The last late wave leaves at this share of the slot, and need not reach every node.
const LAST_WAVE: f64 = 0.9;

#[derive(Debug, Default)]
pub(crate) struct Richest {
    /// For each committee: before the last wave, and so far.
    counts: Vec<[u16; 2]>,
    /// For each committee, the latest mark with the first of those counts, and its salt.
    marks: Vec<(u16, Mark)>,
    /// And what our own digests held when it came.
    held: Vec<Seats>,
    has_compared: bool,
}

impl Richest {
    /// Takes the reply to a digest of ours. `ours` is what we hold of each committee.
    pub(crate) fn note<'a>(
        &mut self,
        salt: u16,
        marks: &[Mark],
        ours: impl Iterator<Item = &'a Seats>,
        scene: &Scene,
        now: Time,
    ) {
        self.has_compared |= now >= scene.view.third();
        self.counts.resize(marks.len().max(self.counts.len()), [0; 2]);
        let first = usize::from(now > scene.view.at(LAST_WAVE));
        self.marks.resize(self.counts.len(), Default::default());
        self.held.resize(self.counts.len(), Seats::new());
        for (at, (mark, ours)) in marks.iter().zip(ours).enumerate() {
            let counts = &mut self.counts[at];
            if first == 0 && mark.count >= counts[0] {
                (self.marks[at], self.held[at]) = ((salt, *mark), ours.clone());
            }
            counts[first..].iter_mut().for_each(|most| *most = mark.count.max(*most));
        }
    }

    /// Whether any peer has replied since the votes were due.
    pub(crate) fn has_compared(&self) -> bool {
        self.has_compared
    }

    /// Whether the most that was shown in a committee before the last wave may hold a vote that we cannot name.
    ///
    /// A count proves little. So the votes that `entered` the network here are left out of ours, unless they were known to
    /// have spread by then, and as many as all that are `seen` must be the same. Its hash may show that it is a set that we
    /// have held, or ours with the `unchecked` seats.
    pub(crate) fn may_hold_more(
        &self,
        committee: usize,
        (seen, entered): (&Seats, &Seats),
        history: &History,
        unchecked: Option<&Seats>,
    ) -> bool {
        let Some(&(salt, mark)) = self.marks.get(committee).filter(|it| it.1.count > 0) else { return false };
        let (spread, count) =
            (seen.difference(&entered.difference(&self.held[committee])), mark.count.into());
        let is_it = |more: &Seats| [seen, &spread].iter().any(|it| is_mark_of(&it.union(more), salt, mark));
        (spread.len() < count || seen.len() == count)
            && !history.find(mark, salt).is_some_and(|it| it.is_subset(seen))
            && !is_it(&Seats::new())
            && !unchecked.is_some_and(is_it)
    }

    /// Whether it is more than we know of in some committee.
    pub(crate) fn is_above(&self, known: impl Iterator<Item = usize>) -> bool {
        self.counts.iter().zip(known).any(|(counts, known)| known < counts[1].into())
    }
}
