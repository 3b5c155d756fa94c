//! Sets of committee members, kept as runs.
//!
//! Seats are ordered by home and operator, so a batch is one run, a cell a few, and a near-complete
//! aggregate has one gap for each operator that is missing. Every operation costs time in runs, not members.

use std::fmt;
use std::ops::Range;

use smallvec::SmallVec;

/// A member's place in its committee, counted by home row, then operator, then validator index.
pub type Seat = u16;

/// A set of seats of one committee.
#[derive(Clone, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Seats {
    /// Strictly rising: the start and the end of each run in turn.
    edges: SmallVec<[Seat; 8]>,
}

impl Seats {
    /// No seats.
    pub fn new() -> Self {
        Self::default()
    }

    /// Just this seat.
    pub fn one(seat: Seat) -> Self {
        Self::from(seat..seat + 1)
    }

    /// Appends a run that starts no earlier than the last one ends.
    pub fn push_run(&mut self, run: Range<Seat>) {
        if run.is_empty() {
            return;
        }
        match self.edges.last_mut() {
            Some(end) if *end == run.start => *end = run.end,
            last => {
                assert!(last.is_none_or(|end| *end < run.start), "runs must be pushed in order");
                self.edges.extend_from_slice(&[run.start, run.end]);
            }
        }
    }

    /// The runs, in order.
    pub fn runs(&self) -> impl ExactSizeIterator<Item = Range<Seat>> + Clone + '_ {
        self.edges.chunks_exact(2).map(|run| run[0]..run[1])
    }

    /// The seats, in order.
    pub fn iter(&self) -> impl Iterator<Item = Seat> + Clone + '_ {
        self.runs().flatten()
    }

    /// How many seats there are.
    pub fn len(&self) -> usize {
        self.runs().map(|run| run.len()).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.edges.is_empty()
    }

    /// The lowest seat.
    pub fn first(&self) -> Option<Seat> {
        self.edges.first().copied()
    }

    /// One past the highest seat, or 0.
    pub fn end(&self) -> Seat {
        self.edges.last().copied().unwrap_or(0)
    }

    /// Whether `seat` is in the set.
    pub fn contains(&self, seat: Seat) -> bool {
        self.edges_up_to(seat) % 2 == 1
    }

    /// Whether every seat is in `other`.
    pub fn is_subset(&self, other: &Seats) -> bool {
        self.runs().all(|run| {
            let next = other.edges_up_to(run.start);
            next % 2 == 1 && other.edges[next] >= run.end
        })
    }

    /// Whether no seat is in both.
    pub fn is_disjoint(&self, other: &Seats) -> bool {
        let (few, many) = if self.edges.len() <= other.edges.len() { (self, other) } else { (other, self) };
        few.runs().all(|run| {
            let next = many.edges_up_to(run.start);
            next % 2 == 0 && many.edges.get(next).is_none_or(|start| *start >= run.end)
        })
    }

    /// The seats in either.
    pub fn union(&self, other: &Seats) -> Seats {
        self.combine(other, |ours, theirs| ours | theirs)
    }

    /// The seats in both.
    pub fn intersection(&self, other: &Seats) -> Seats {
        self.combine(other, |ours, theirs| ours & theirs)
    }

    /// The seats that are not in `other`.
    pub fn difference(&self, other: &Seats) -> Seats {
        self.combine(other, |ours, theirs| ours & !theirs)
    }

    /// Adds the seats of `other`.
    pub fn add(&mut self, other: &Seats) {
        *self = self.union(other);
    }

    /// Removes the seats of `other`.
    pub fn remove(&mut self, other: &Seats) {
        *self = self.difference(other);
    }

    fn edges_up_to(&self, seat: Seat) -> usize {
        self.edges.partition_point(|edge| *edge <= seat)
    }

    /// Sweeps both edge lists. An odd number of edges passed means "inside".
    fn combine(&self, other: &Seats, keep: impl Fn(bool, bool) -> bool) -> Seats {
        let (ours, theirs) = (self.edges.as_slice(), other.edges.as_slice());
        let (mut i, mut j) = (0, 0);
        let mut edges = SmallVec::new();
        while i < ours.len() && j < theirs.len() {
            let edge = ours[i].min(theirs[j]);
            i += usize::from(ours[i] == edge);
            j += usize::from(theirs[j] == edge);
            if keep(i % 2 == 1, j % 2 == 1) != (edges.len() % 2 == 1) {
                edges.push(edge);
            }
        }
        if keep(true, false) {
            edges.extend_from_slice(&ours[i..]);
        }
        if keep(false, true) {
            edges.extend_from_slice(&theirs[j..]);
        }
        Seats { edges }
    }
}

impl From<Range<Seat>> for Seats {
    fn from(run: Range<Seat>) -> Self {
        let mut seats = Seats::new();
        seats.push_run(run);
        seats
    }
}

impl FromIterator<Seat> for Seats {
    /// In any order; repeats count once.
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        let mut sorted: Vec<Seat> = seats.into_iter().collect();
        sorted.sort_unstable();
        sorted.dedup();
        let mut set = Seats::new();
        sorted.into_iter().for_each(|seat| set.push_run(seat..seat + 1));
        set
    }
}

impl fmt::Debug for Seats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.runs()).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::btree_set;
    use proptest::prelude::*;

    use super::*;

    fn seats<'a>(set: impl IntoIterator<Item = &'a Seat>) -> Seats {
        set.into_iter().copied().collect()
    }

    proptest! {
        #[test]
        fn runs_behave_as_plain_sets(a in btree_set(0..24u16, 0..20), b in btree_set(0..24u16, 0..20)) {
            let (x, y) = (seats(&a), seats(&b));
            prop_assert_eq!(x.iter().collect::<BTreeSet<_>>(), a.clone());
            prop_assert_eq!(x.len(), a.len());
            prop_assert_eq!(x.union(&y), seats(a.union(&b)));
            prop_assert_eq!(x.intersection(&y), seats(a.intersection(&b)));
            prop_assert_eq!(x.difference(&y), seats(a.difference(&b)));
            prop_assert_eq!(x.is_subset(&y), a.is_subset(&b));
            prop_assert_eq!(x.is_disjoint(&y), a.is_disjoint(&b));
            prop_assert!(x.intersection(&y).is_subset(&y) && x.difference(&y).is_disjoint(&y));
            prop_assert!((0..25).all(|seat| x.contains(seat) == a.contains(&seat)));
        }
    }
}
