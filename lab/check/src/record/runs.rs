//! Sets of small numbers, kept as sorted runs.
//!
//! A total has about a thousand runs and is named in dozens of records, so copies share their runs, and the
//! operations copy whole stretches that the other set does not touch.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

type Pair = (u32, u32);

/// A set of seats or of validator indices. In JSON, `[[start, end], ...]` with each end left out.
///
/// The runs are always sorted, non-empty and apart, so equal sets compare and hash alike.
#[derive(Clone, Default)]
pub struct Runs(Store);

#[derive(Clone, Default)]
enum Store {
    #[default]
    None,
    One(Pair),
    Many(Arc<[Pair]>),
}

/// Makes a set of ranges that come in order of their starts.
#[derive(Default)]
struct Builder {
    done: Vec<Pair>,
    /// The last run, which may still grow. Empty only at first.
    open: Pair,
}

impl Runs {
    /// The set of one number.
    pub fn one(number: u32) -> Self {
        Self::from(number..number.saturating_add(1))
    }

    /// The set of these ranges, each of which starts no earlier than the one before.
    ///
    /// # Panics
    /// If one does.
    pub fn in_order(ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        let mut set = Builder::default();
        ranges.into_iter().for_each(|range| set.push((range.start, range.end)));
        set.finish()
    }

    /// The runs, in order.
    pub fn ranges(&self) -> impl ExactSizeIterator<Item = Range<u32>> + '_ {
        self.pairs().iter().map(|&(start, end)| start..end)
    }

    /// The members, in order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.ranges().flatten()
    }

    /// How many members it has.
    pub fn len(&self) -> usize {
        self.ranges().map(|range| range.len()).sum()
    }

    /// Whether it has no member.
    pub fn is_empty(&self) -> bool {
        self.pairs().is_empty()
    }

    /// From the first member to just past the last.
    pub fn span(&self) -> Range<u32> {
        self.pairs().first().map_or(0, |run| run.0)..self.pairs().last().map_or(0, |run| run.1)
    }

    /// Whether `number` is a member.
    pub fn contains(&self, number: u32) -> bool {
        self.tail(number).first().is_some_and(|run| run.0 <= number)
    }

    /// Whether every member is also in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        let mut others = other.tail(self.span().start);
        self.is_copy_of(other)
            || self.pairs().iter().all(|&(start, end)| {
                take_while(&mut others, |run| run.1 <= start);
                others.first().is_some_and(|run| run.0 <= start && end <= run.1)
            })
    }

    /// Whether the two share a member.
    pub fn intersects(&self, other: &Self) -> bool {
        let mut others = other.tail(self.span().start);
        self.tail(other.span().start).iter().any(|&(start, end)| {
            take_while(&mut others, |run| run.1 <= start);
            others.first().is_some_and(|run| run.0 < end)
        })
    }

    /// The members of either.
    pub fn union(&self, other: &Self) -> Self {
        if let Some((_, whole)) = [(self, other), (other, self)].into_iter().find(|(a, b)| a.is_subset(b)) {
            return whole.clone();
        }
        let (few, many) =
            if self.pairs().len() < other.pairs().len() { (self, other) } else { (other, self) };
        let (mut union, mut rest) = (Builder::default(), many.pairs());
        union.done.reserve(few.pairs().len() + rest.len());
        for &run in few.pairs() {
            union.extend(take_while(&mut rest, |other| other.0 <= run.0));
            union.push(run);
        }
        union.extend(rest);
        union.finish()
    }

    /// Adds the members of `other`.
    pub fn add(&mut self, other: &Self) {
        *self = other.union(self);
    }

    /// The members that are not in `other`.
    pub fn minus(&self, other: &Self) -> Self {
        if self.is_copy_of(other) {
            return Self::default();
        }
        if !self.intersects(other) {
            return self.clone();
        }
        let (mut rest, mut cuts) = (Builder::default(), other.tail(self.span().start));
        for &(mut start, end) in self.pairs() {
            take_while(&mut cuts, |cut| cut.1 <= start);
            for cut in cuts.iter().take_while(|cut| cut.0 < end) {
                rest.push((start, cut.0));
                start = cut.1;
            }
            rest.push((start, end));
        }
        rest.finish()
    }

    /// The members of both.
    pub fn intersection(&self, other: &Self) -> Self {
        self.minus(&self.minus(other))
    }

    fn pairs(&self) -> &[Pair] {
        match &self.0 {
            Store::None => &[],
            Store::One(run) => std::slice::from_ref(run),
            Store::Many(runs) => runs,
        }
    }

    fn is_copy_of(&self, other: &Self) -> bool {
        std::ptr::eq(self.pairs(), other.pairs())
    }

    /// The runs that end after `number`.
    fn tail(&self, number: u32) -> &[Pair] {
        &self.pairs()[self.pairs().partition_point(|run| run.1 <= number)..]
    }
}

/// Takes the runs of which something holds off the front.
fn take_while<'a>(runs: &mut &'a [Pair], holds: impl Fn(&Pair) -> bool) -> &'a [Pair] {
    let (front, rest) = runs.split_at(runs.iter().position(|run| !holds(run)).unwrap_or(runs.len()));
    *runs = rest;
    front
}

impl Builder {
    #[inline]
    fn push(&mut self, (start, end): Pair) {
        if start >= end {
            return;
        }
        assert!(self.open.0 <= start, "ranges must come in order");
        if start <= self.open.1 {
            self.open.1 = self.open.1.max(end);
            return;
        }
        if self.open.0 < self.open.1 {
            self.done.push(self.open);
        }
        self.open = (start, end);
    }

    /// Pushes consecutive runs of one set.
    fn extend(&mut self, mut runs: &[Pair]) {
        let open = self.open;
        take_while(&mut runs, |run| run.1 <= open.1);
        // Only the first can touch the open run.
        let (front, rest) = runs.split_at(runs.len().min(2));
        front.iter().for_each(|run| self.push(*run));
        if let Some((last, between)) = rest.split_last() {
            self.done.push(std::mem::replace(&mut self.open, *last));
            self.done.extend_from_slice(between);
        }
    }

    fn finish(mut self) -> Runs {
        if self.done.is_empty() {
            return Runs(if self.open.0 < self.open.1 { Store::One(self.open) } else { Store::None });
        }
        self.done.push(self.open);
        Runs(Store::Many(self.done.into()))
    }
}

impl PartialEq for Runs {
    fn eq(&self, other: &Self) -> bool {
        self.is_copy_of(other) || self.pairs() == other.pairs()
    }
}

impl Eq for Runs {}

impl Hash for Runs {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_usize(self.pairs().len());
        self.pairs()
            .iter()
            .for_each(|&(start, end)| state.write_u64(u64::from(start) << 32 | u64::from(end)));
    }
}

/// In a binary format each run is its distance from the one before and its length, which mostly take a byte each.
impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return self.pairs().serialize(serializer);
        }
        let mut last = 0;
        let step = |&(start, end): &Pair| (start - std::mem::replace(&mut last, end), end - start);
        serializer.collect_seq(self.pairs().iter().map(step))
    }
}

impl<'de> Deserialize<'de> for Runs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Vec::<Pair>::deserialize(deserializer).map(Self::from);
        }
        let mut last = 0_u32;
        let run = |(gap, length): Pair| {
            let start = last.saturating_add(gap);
            last = start.saturating_add(length);
            start..last
        };
        Ok(Self::in_order(Vec::deserialize(deserializer)?.into_iter().map(run)))
    }
}

impl From<Vec<Pair>> for Runs {
    fn from(mut pairs: Vec<Pair>) -> Self {
        pairs.sort_unstable();
        Self::in_order(pairs.into_iter().map(|(start, end)| start..end))
    }
}

impl From<Range<u32>> for Runs {
    fn from(range: Range<u32>) -> Self {
        Self::in_order([range])
    }
}

impl FromIterator<Range<u32>> for Runs {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(ranges: I) -> Self {
        ranges.into_iter().map(|range| (range.start, range.end)).collect::<Vec<_>>().into()
    }
}

impl FromIterator<u32> for Runs {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        numbers.into_iter().map(|number| number..number.saturating_add(1)).collect()
    }
}

/// For people: `{3, 7-9}`, cut short if long. `{:#?}` shows all.
impl fmt::Debug for Runs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = if f.alternate() { usize::MAX } else { 8 };
        let show = |run: Range<u32>| match run.len() {
            1 => run.start.to_string(),
            _ => format!("{}-{}", run.start, run.end - 1),
        };
        let mut parts: Vec<_> = self.ranges().take(shown).map(show).collect();
        if self.pairs().len() > shown {
            parts.push(format!("... {} in all", self.len()));
        }
        write!(f, "{{{}}}", parts.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::btree_set;
    use proptest::{prop_assert_eq, proptest};

    use super::*;

    proptest! {
        #[test]
        fn runs_behave_as_plain_sets(a in btree_set(0..40_u32, 0..30), b in btree_set(0..40_u32, 0..30)) {
            let runs = |set: &BTreeSet<u32>| set.iter().copied().collect::<Runs>();
            let (x, y) = (runs(&a), runs(&b));
            prop_assert_eq!(x.iter().collect::<BTreeSet<_>>(), a.clone());
            prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&x).unwrap()), Ok(x.clone()));
            prop_assert_eq!(x.union(&y), runs(&(&a | &b)));
            prop_assert_eq!(x.minus(&y), runs(&(&a - &b)));
            prop_assert_eq!(x.intersection(&y), runs(&(&a & &b)));
            for part in [&a & &b, &a - &b, a] {
                prop_assert_eq!(runs(&part).is_subset(&y), part.is_subset(&b));
                prop_assert_eq!(runs(&part).intersects(&y), !part.is_disjoint(&b));
            }
            prop_assert_eq!((0..40).filter(|&n| y.contains(n)).collect::<BTreeSet<_>>(), b);
        }
    }
}
