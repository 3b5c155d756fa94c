//! Sets of committee members, kept as runs.
//!
//! Seats are ordered by home and operator, so a batch is one run, a cell a few, and a near-complete
//! aggregate has one gap for each operator that is missing. Every operation costs time in runs, not members.

use std::fmt;
use std::ops::Range;

use smallvec::SmallVec;

use crate::Seat;

/// A set of seats of one committee.
#[derive(Clone, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Seats {
    /// Strictly rising: the start and the end of each run in turn.
    edges: SmallVec<[u16; 8]>,
}

impl Seats {
    /// No seats.
    pub fn new() -> Self {
        Self::default()
    }

    /// Just this seat.
    pub fn one(seat: Seat) -> Self {
        Self::from(seat..seat.next())
    }

    /// Appends a run that starts no earlier than the last one ends.
    pub fn push_run(&mut self, run: Range<Seat>) {
        let run = run.start.0..run.end.0;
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
        self.edges.chunks_exact(2).map(|run| Seat(run[0])..Seat(run[1]))
    }

    /// The seats, in order.
    pub fn iter(&self) -> impl Iterator<Item = Seat> + Clone + '_ {
        self.runs().flat_map(Seat::range)
    }

    /// How many seats there are.
    pub fn len(&self) -> usize {
        // No overflow checks, so that it is vectorised; the runs are apart, so their sum is a seat at most.
        let runs = self.edges.as_chunks().0.iter();
        runs.fold(0, |sum: u16, [start, end]| sum.wrapping_add(end.wrapping_sub(*start))).into()
    }

    /// How many of the seats lie in `range`.
    pub fn count_in(&self, range: Range<Seat>) -> usize {
        let range = range.start.0..range.end.0;
        let from_first_met = self.edges[self.edges_up_to(range.start) / 2 * 2..].chunks_exact(2);
        let met = from_first_met.take_while(|run| run[0] < range.end);
        met.map(|run| (run[0].max(range.start)..run[1].min(range.end)).len()).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.edges.is_empty()
    }

    /// The lowest seat.
    pub fn first(&self) -> Option<Seat> {
        self.edges.first().copied().map(Seat)
    }

    /// One past the highest seat, or 0.
    pub fn end(&self) -> Seat {
        Seat(self.edges.last().copied().unwrap_or(0))
    }

    /// Whether `seat` is in the set.
    pub fn contains(&self, seat: Seat) -> bool {
        self.edges_up_to(seat.0) % 2 == 1
    }

    /// Whether every seat is in `other`.
    #[inline]
    pub fn is_subset(&self, other: &Seats) -> bool {
        let (ours, theirs) = (self.span(), other.span());
        self.is_empty() || theirs.start <= ours.start && ours.end <= theirs.end && !self.any(other, false)
    }

    /// Whether no seat is in both.
    #[inline]
    pub fn is_disjoint(&self, other: &Seats) -> bool {
        let (ours, theirs) = (self.span(), other.span());
        ours.end <= theirs.start || theirs.end <= ours.start || !self.any(other, true)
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

    /// From the first seat to just past the last. Most pieces of a tally are told apart by this alone.
    #[inline]
    fn span(&self) -> Range<u16> {
        match *self.edges {
            [start, .., end] => start..end,
            _ => 0..0,
        }
    }

    fn edges_up_to(&self, seat: u16) -> usize {
        self.edges.partition_point(|edge| *edge <= seat)
    }

    fn sweep<'a>(&'a self, other: &'a Seats) -> Stretches<'a> {
        Stretches { ours: &self.edges, theirs: &other.edges, i: 0, j: 0 }
    }

    /// Whether one of our seats is in `other`, or is not, as `inside` says.
    fn any(&self, other: &Seats, inside: bool) -> bool {
        if let [start, end] = *self.edges {
            let next = other.edges_up_to(start);
            return (next % 2 == 1) == inside || other.edges.get(next).is_some_and(|edge| *edge < end);
        }
        self.sweep(other).any(|stretch| stretch.before == (true, inside) || stretch.after == (true, inside))
    }

    fn combine(&self, other: &Seats, keep: impl Fn(bool, bool) -> bool) -> Seats {
        // A union is rarely much shorter than its longer part.
        let mut edges = SmallVec::with_capacity(if keep(false, true) {
            self.edges.len().max(other.edges.len())
        } else {
            0
        });
        for Stretch { edges: stretch, before, after } in self.sweep(other) {
            if keep(before.0, before.1) != keep(after.0, after.1) {
                match stretch {
                    [edge] => edges.push(*edge),
                    _ => edges.extend_from_slice(stretch),
                }
            }
        }
        Seats { edges }
    }
}

/// Edges that follow each other in one set, or in both alike, with no other edge between them.
struct Stretch<'a> {
    edges: &'a [u16],
    /// Whether we are inside each set, before and after the first edge. Further edges swing between the two.
    before: (bool, bool),
    after: (bool, bool),
}

/// Sweeps two edge lists. An odd number of edges passed means "inside".
///
/// Sets that meet are mostly a subtree and a whole, or two totals that differ in a few places. Either way
/// they fall into a few long stretches.
struct Stretches<'a> {
    ours: &'a [u16],
    theirs: &'a [u16],
    i: usize,
    j: usize,
}

impl<'a> Iterator for Stretches<'a> {
    type Item = Stretch<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Stretch<'a>> {
        let (ours, theirs) = (&self.ours[self.i..], &self.theirs[self.j..]);
        let (in_ours, in_theirs) = match (ours.first(), theirs.first()) {
            (None, None) => return None,
            (Some(a), Some(b)) if a == b => {
                let same = leading_equal(ours, theirs);
                (same, same)
            }
            (Some(a), Some(b)) if a < b => (leading_below(ours, *b), 0),
            (Some(a), Some(_)) => (0, leading_below(theirs, *a)),
            _ => (ours.len(), theirs.len()),
        };
        let before = (self.i % 2 == 1, self.j % 2 == 1);
        let after = (before.0 ^ (in_ours > 0), before.1 ^ (in_theirs > 0));
        (self.i, self.j) = (self.i + in_ours, self.j + in_theirs);
        Some(Stretch {
            edges: if in_ours > 0 { &ours[..in_ours] } else { &theirs[..in_theirs] },
            before,
            after,
        })
    }
}

/// Edges are compared this many at a time, which is one vector instruction.
const LANES: usize = 8;

#[inline]
fn leading_equal(ours: &[u16], theirs: &[u16]) -> usize {
    let chunks = ours.as_chunks::<LANES>().0.iter().zip(theirs.as_chunks::<LANES>().0);
    let skip = LANES * chunks.take_while(|(a, b)| a == b).count();
    skip + ours[skip..].iter().zip(&theirs[skip..]).take_while(|(a, b)| a == b).count()
}

#[inline]
fn leading_below(edges: &[u16], limit: u16) -> usize {
    let skip =
        LANES * edges.as_chunks::<LANES>().0.iter().take_while(|chunk| chunk[LANES - 1] < limit).count();
    skip + edges[skip..].iter().take_while(|edge| **edge < limit).count()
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
        sorted.into_iter().for_each(|seat| set.push_run(seat..seat.next()));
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

    fn seats<'a>(set: impl IntoIterator<Item = &'a u16>) -> Seats {
        set.into_iter().copied().map(Seat).collect()
    }

    proptest! {
        #[test]
        fn long_sets_that_nearly_agree_do_too(
            a in btree_set(0..300u16, 0..200),
            flips in btree_set(0..300u16, 0..4),
            from in 0..300u16,
        ) {
            let b: BTreeSet<_> = a.symmetric_difference(&flips).copied().filter(|seat| *seat >= from).collect();
            let (x, y) = (seats(&a), seats(&b));
            prop_assert_eq!(x.union(&y), seats(a.union(&b)));
            prop_assert_eq!(y.intersection(&x), seats(a.intersection(&b)));
            prop_assert_eq!(x.difference(&y), seats(a.difference(&b)));
            prop_assert_eq!(y.is_subset(&x), b.is_subset(&a));
        }

        #[test]
        fn runs_behave_as_plain_sets(a in btree_set(0..24u16, 0..20), b in btree_set(0..24u16, 0..20)) {
            let (x, y) = (seats(&a), seats(&b));
            prop_assert_eq!(x.iter().map(|seat| seat.0).collect::<BTreeSet<_>>(), a.clone());
            prop_assert_eq!(x.len(), a.len());
            for run in x.runs() {
                let numbers = run.start.0..run.end.0;
                prop_assert_eq!(Seats::from(run.clone()).is_subset(&y), b.range(numbers.clone()).count() == numbers.len());
                prop_assert_eq!(Seats::from(run).is_disjoint(&y), b.range(numbers).count() == 0);
            }
            prop_assert_eq!(x.count_in(Seat(5)..Seat(17)), a.range(5..17).count());
            prop_assert_eq!(x.union(&y), seats(a.union(&b)));
            prop_assert_eq!(x.intersection(&y), seats(a.intersection(&b)));
            prop_assert_eq!(x.difference(&y), seats(a.difference(&b)));
            prop_assert_eq!(x.is_subset(&y), a.is_subset(&b));
            prop_assert_eq!(x.is_disjoint(&y), a.is_disjoint(&b));
            prop_assert!(x.intersection(&y).is_subset(&y) && x.difference(&y).is_disjoint(&y));
            prop_assert!((0..25).all(|seat| x.contains(Seat(seat)) == a.contains(&seat)));
        }
    }
}
