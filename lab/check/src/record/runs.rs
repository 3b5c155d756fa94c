//! Sets of small numbers, kept as sorted runs.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

type Pairs = SmallVec<[(u32, u32); 2]>;

/// A set of seats or of validator indices. In JSON, `[[start, end], ...]` with each end left out.
///
/// The runs are always sorted, non-empty and apart, so equal sets compare and hash alike.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Pairs")]
pub struct Runs(Pairs);

impl Runs {
    /// The set of one number.
    pub fn one(number: u32) -> Self {
        Self::from(number..number.saturating_add(1))
    }

    /// The runs, in order.
    pub fn ranges(&self) -> impl ExactSizeIterator<Item = Range<u32>> + '_ {
        self.0.iter().map(|&(start, end)| start..end)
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
        self.0.is_empty()
    }

    /// From the first member to just past the last.
    pub fn span(&self) -> Range<u32> {
        self.0.first().map_or(0, |run| run.0)..self.0.last().map_or(0, |run| run.1)
    }

    /// Whether `number` is a member.
    pub fn contains(&self, number: u32) -> bool {
        self.tail(number).first().is_some_and(|run| run.0 <= number)
    }

    /// Whether every member is also in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        let mut others = other.tail(self.span().start).iter().peekable();
        self.0.iter().all(|&(start, end)| {
            while others.next_if(|run| run.1 <= start).is_some() {}
            others.peek().is_some_and(|run| run.0 <= start && end <= run.1)
        })
    }

    /// Whether the two share a member.
    pub fn intersects(&self, other: &Self) -> bool {
        let mut others = other.tail(self.span().start).iter().peekable();
        self.0.iter().any(|&(start, end)| {
            while others.next_if(|run| run.1 <= start).is_some() {}
            others.peek().is_some_and(|run| run.0 < end)
        })
    }

    /// The members of either.
    pub fn union(&self, other: &Self) -> Self {
        let mut union = Self(Pairs::with_capacity(self.0.len() + other.0.len()));
        let mut others = other.0.iter().peekable();
        for &(start, end) in &self.0 {
            while let Some(run) = others.next_if(|run| run.0 <= start) {
                union.push(run.0..run.1);
            }
            union.push(start..end);
        }
        others.for_each(|run| union.push(run.0..run.1));
        union
    }

    /// Adds the members of `other`.
    pub fn add(&mut self, other: &Self) {
        if !other.is_subset(self) {
            *self = self.union(other);
        }
    }

    /// The members that are not in `other`.
    pub fn minus(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        let mut others = other.tail(self.span().start).iter().peekable();
        for &(mut start, end) in &self.0 {
            while let Some(&&(cut_start, cut_end)) = others.peek().filter(|run| run.0 < end) {
                rest.push(start..cut_start);
                start = start.max(cut_end);
                if cut_end > end {
                    break;
                }
                others.next();
            }
            rest.push(start..end);
        }
        rest
    }

    /// The members of both.
    pub fn intersection(&self, other: &Self) -> Self {
        self.minus(&self.minus(other))
    }

    /// Appends a range that starts no earlier than the last one.
    pub(crate) fn push(&mut self, range: Range<u32>) {
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start <= last.1 => last.1 = last.1.max(range.end),
            _ => self.0.push((range.start, range.end)),
        }
    }

    /// The runs that end after `number`.
    fn tail(&self, number: u32) -> &[(u32, u32)] {
        &self.0[self.0.partition_point(|run| run.1 <= number)..]
    }
}

impl From<Pairs> for Runs {
    fn from(mut pairs: Pairs) -> Self {
        if pairs.iter().all(|run| run.0 < run.1) && pairs.windows(2).all(|two| two[0].1 < two[1].0) {
            return Self(pairs);
        }
        pairs.sort_unstable();
        let mut runs = Self::default();
        pairs.into_iter().for_each(|(start, end)| runs.push(start..end));
        runs
    }
}

impl From<Range<u32>> for Runs {
    fn from(range: Range<u32>) -> Self {
        Self::from_iter([range])
    }
}

impl FromIterator<Range<u32>> for Runs {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(ranges: I) -> Self {
        ranges.into_iter().map(|range| (range.start, range.end)).collect::<Pairs>().into()
    }
}

impl FromIterator<u32> for Runs {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        numbers.into_iter().map(|number| number..number.saturating_add(1)).collect()
    }
}

/// For people: `{3, 7-9}`, cut short if long.
impl fmt::Debug for Runs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 8;
        let show = |run: Range<u32>| match run.len() {
            1 => run.start.to_string(),
            _ => format!("{}-{}", run.start, run.end - 1),
        };
        let mut parts: Vec<_> = self.ranges().take(SHOWN).map(show).collect();
        if self.0.len() > SHOWN {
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
