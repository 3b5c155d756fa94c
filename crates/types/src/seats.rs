//! Sets of committee members.
//!
//! Seats are ordered by home and operator, so a single or a batch is as a rule one run, which takes no memory of
//! its own. Any other set is a bitset, shared between its copies. So no pattern of seats that a peer can choose
//! makes an operation cost more than one pass over the committee's bits.
//!
//! A set that a peer has named takes memory in proportion to its bytes on the wire. Its [`end`](Seats::end), first
//! seat and length are known without its bitset, so it can be held against its committee before that is made.

mod bits;

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::{Block, FixedBitSet};

use self::bits::{Bits, Packed};
use crate::{Seat, meter};

const WORD: usize = Block::BITS as usize;

/// A set of seats of one committee.
#[derive(Clone, Default)]
pub struct Seats {
    /// From the first seat to just past the last. Most sets are told apart by this alone.
    start: u16,
    end: u16,
    len: u16,
    /// None exactly if there is no gap.
    bits: Option<Arc<Bits>>,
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

    /// The seats of a bitmap that begins at `first`, lowest bit first. None if one of them is out of range.
    pub fn from_bitmap(first: Seat, bitmap: &[u8]) -> Option<Self> {
        // Left on, zeros would make every later operation dearer.
        let bitmap = &bitmap[..bitmap.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)];
        meter::words(bitmap.len());
        let packed = Packed::Bitmap(first.index(), bitmap.into());
        meter::bitset(packed.room() / WORD);
        let (Some(lowest), Some(last)) = (bitmap.iter().position(|byte| *byte != 0), bitmap.last()) else {
            return Some(Self::new());
        };
        let start = first.index() + 8 * lowest + bitmap[lowest].trailing_zeros() as usize;
        let end = first.index() + 8 * bitmap.len() - last.leading_zeros() as usize;
        let len = bitmap.iter().map(|byte| byte.count_ones() as usize).sum();
        (end <= u16::MAX.into()).then(|| Self::of_packed(start..end, len, packed))
    }

    /// The seats of runs that each start no earlier than the one before ends.
    pub fn from_runs(runs: impl IntoIterator<Item = Range<Seat>>) -> Self {
        let runs = runs.into_iter().inspect(|_| meter::operation());
        let runs: Box<[_]> = runs.filter(|run| !run.is_empty()).collect();
        assert!(runs.is_sorted_by(|one, next| one.end <= next.start), "runs must be in order");
        let (Some(first), Some(last)) = (runs.first(), runs.last()) else { return Self::new() };
        let len = runs.iter().map(|run| run.end.index() - run.start.index()).sum();
        Self::of_packed(first.start.index()..last.end.index(), len, Packed::Runs(runs))
    }

    /// The bitmap from the first seat to the last, lowest bit first.
    pub fn bitmap(&self) -> impl ExactSizeIterator<Item = u8> {
        let bits = self.clone().into_bits(0);
        meter::words(self.span().len() / 8);
        self.span().step_by(8).map(move |at| {
            let word = |index| bits.as_slice().get(index).map_or(0, |word| *word as u128);
            ((word(at / WORD) | word(at / WORD + 1) << WORD) >> (at % WORD)) as u8
        })
    }

    /// Appends a run that starts no earlier than the last one ends.
    pub fn push_run(&mut self, run: Range<Seat>) {
        let run = Seats::from(run);
        assert!(run.is_empty() || self.end <= run.start, "runs must be pushed in order");
        meter::operation();
        if self.is_empty() {
            *self = run;
        } else if !run.is_empty() {
            if self.bits.is_some() || self.end < run.start {
                let mut bits = self.take_bits(run.end);
                Bits::make_mut(&mut bits).insert_range(run.span());
                self.bits = Some(bits);
            }
            (self.end, self.len) = (run.end, self.len + run.len);
        }
    }

    /// The runs, in order.
    pub fn runs(&self) -> impl Iterator<Item = Range<Seat>> + Clone + '_ {
        let mut only_run = (self.bits.is_none() && !self.is_empty()).then(|| Seat(self.start)..self.end());
        let mut edges = self.edges();
        std::iter::from_fn(move || {
            meter::operation();
            only_run.take().or_else(|| Some(edges.next()?..edges.next().unwrap_or(self.end())))
        })
    }

    /// How many runs there are.
    pub fn run_count(&self) -> usize {
        let Some(words) = self.words() else { return usize::from(!self.is_empty()) };
        let before = [0].iter().chain(words);
        words
            .iter()
            .zip(before)
            .map(|(word, before)| (word & !(word << 1 | before >> (WORD - 1))).count_ones() as usize)
            .sum()
    }

    /// The seats, in order.
    pub fn iter(&self) -> impl Iterator<Item = Seat> + Clone + '_ {
        self.runs().map(Seat::range).inspect(|run| meter::words(run.len())).flatten()
    }

    /// How many seats there are.
    pub fn len(&self) -> usize {
        self.len.into()
    }

    /// How many of the seats lie in `range`.
    pub fn count_in(&self, range: Range<Seat>) -> usize {
        let common = self.common_span(&range.into());
        self.bits_over(&common).map_or(common.len(), |bits| bits.count_ones(common))
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The lowest seat.
    pub fn first(&self) -> Option<Seat> {
        (!self.is_empty()).then_some(Seat(self.start))
    }

    /// One past the highest seat, or 0.
    pub fn end(&self) -> Seat {
        Seat(self.end)
    }

    /// Whether `seat` is in the set.
    pub fn contains(&self, seat: Seat) -> bool {
        meter::operation();
        self.span().contains(&seat.index())
            && self.bits.as_ref().is_none_or(|bits| bits.contains(seat.index()))
    }

    /// Whether every seat is in `other`.
    #[inline]
    pub fn is_subset(&self, other: &Seats) -> bool {
        meter::operation();
        if self.is_empty() || self.len > other.len || self.start < other.start || other.end < self.end {
            return self.is_empty();
        }
        match (&self.bits, other.bits_over(&self.span())) {
            (_, None) => true,
            (None, Some(theirs)) => theirs.contains_all_in_range(self.span()),
            (Some(ours), Some(theirs)) => ours.is_subset(theirs),
        }
    }

    /// Whether no seat is in both.
    #[inline]
    pub fn is_disjoint(&self, other: &Seats) -> bool {
        meter::operation();
        let common = self.common_span(other);
        common.is_empty()
            || match (self.bits_over(&common), other.bits_over(&common)) {
                (None, None) => false,
                (Some(bits), None) | (None, Some(bits)) => !bits.contains_any_in_range(common),
                (Some(ours), Some(theirs)) => ours.is_disjoint(theirs),
            }
    }

    /// The seats in either.
    pub fn union(&self, other: &Seats) -> Seats {
        let mut union = self.clone();
        union.add(other);
        union
    }

    /// The seats in both.
    pub fn intersection(&self, other: &Seats) -> Seats {
        let common = self.common_span(other);
        if common.is_empty() || (self.bits.is_none() && other.bits.is_none()) {
            return Seats::of_run(common);
        }
        if let Some((part, _)) = [(self, other), (other, self)].into_iter().find(|(a, b)| a.is_subset(b)) {
            return part.clone();
        }
        self.clone().changed(0, |bits| bits.intersect_with(&other.clone().into_bits(0)))
    }

    /// The seats that are not in `other`.
    pub fn difference(&self, other: &Seats) -> Seats {
        let mut difference = self.clone();
        difference.remove(other);
        difference
    }

    /// Adds the seats of `other`.
    pub fn add(&mut self, other: &Seats) {
        let touches = self.start <= other.end && other.start <= self.end;
        if self.is_subset(other) {
            *self = other.clone();
        } else if self.bits.is_none() && other.bits.is_none() && touches && !other.is_empty() {
            *self = Seats::of_run(self.start.min(other.start).into()..self.end.max(other.end).into());
        } else if !other.is_subset(self) {
            *self = std::mem::take(self).changed(other.end, |bits| match &other.bits {
                Some(theirs) => bits.union_with(theirs),
                None => bits.insert_range(other.span()),
            });
        }
    }

    /// Removes the seats of `other`.
    pub fn remove(&mut self, other: &Seats) {
        let common = self.common_span(other);
        if self.is_subset(other) {
            *self = Seats::new();
        } else if !self.is_disjoint(other) {
            *self = std::mem::take(self).changed(0, |bits| match &other.bits {
                Some(theirs) => bits.difference_with(theirs),
                None => bits.remove_range(common),
            });
        }
    }

    fn of_run(run: Range<usize>) -> Self {
        let run = if run.is_empty() { 0..0 } else { run };
        Seats { start: run.start as u16, end: run.end as u16, len: run.len() as u16, bits: None }
    }

    fn of_packed(span: Range<usize>, len: usize, packed: Packed) -> Self {
        Seats {
            len: len as u16,
            bits: (len < span.len()).then(|| Arc::new(packed.into())),
            ..Seats::of_run(span)
        }
    }

    fn of_bits(bits: Arc<Bits>) -> Self {
        meter::bitset(bits.len() / WORD);
        let span = bits.minimum().unwrap_or(0)..bits.maximum().map_or(0, |last| last + 1);
        let len = bits.count_ones(span.clone());
        Seats { len: len as u16, bits: (len < span.len()).then_some(bits), ..Seats::of_run(span) }
    }

    /// The set that `change` makes of this one's bits, which are at least `room` long.
    fn changed(self, room: u16, change: impl FnOnce(&mut FixedBitSet)) -> Self {
        let mut bits = self.into_bits(room);
        change(Bits::make_mut(&mut bits));
        Seats::of_bits(bits)
    }

    fn into_bits(mut self, room: u16) -> Arc<Bits> {
        self.take_bits(room)
    }

    fn take_bits(&mut self, room: u16) -> Arc<Bits> {
        let room = usize::from(room.max(self.end));
        let mut bits = self.bits.take().unwrap_or_else(|| {
            let mut bits = FixedBitSet::with_capacity(room);
            bits.insert_range(self.span());
            Arc::new(bits.into())
        });
        if bits.len() < room {
            Bits::make_mut(&mut bits).grow(room);
        }
        bits
    }

    fn span(&self) -> Range<usize> {
        self.start.into()..self.end.into()
    }

    fn common_span(&self, other: &Seats) -> Range<usize> {
        let start = self.start.max(other.start);
        start.into()..self.end.min(other.end).max(start).into()
    }

    /// The bits, for a pass over `span`; none if there is no gap or nothing to pass over.
    fn bits_over(&self, span: &Range<usize>) -> Option<&FixedBitSet> {
        let bits = self.bits.as_deref().filter(|_| !span.is_empty())?;
        meter::words(span.len() / WORD + 1);
        Some(bits)
    }

    /// The words that hold the span, if there is a gap.
    fn words(&self) -> Option<&[Block]> {
        let span = self.span();
        Some(&self.bits_over(&span)?.as_slice()[span.start / WORD..span.end.div_ceil(WORD)])
    }

    /// Each seat whose bit differs from the one before, up to the end of the last word. None if there is no gap.
    fn edges(&self) -> impl Iterator<Item = Seat> + Clone + '_ {
        let (start, end) = (usize::from(self.start) / WORD, usize::from(self.end).div_ceil(WORD));
        let mut words =
            (start..).zip(self.bits.as_ref().map_or(&[][..], |bits| &bits.as_slice()[start..end]));
        let (mut first, mut before, mut left): (usize, Block, Block) = (0, 0, 0);
        std::iter::from_fn(move || {
            while left == 0 {
                let (index, &word) = words.next()?;
                (first, before, left) = (index * WORD, word, word ^ (word << 1 | before >> (WORD - 1)));
            }
            let edge = Seat(first as u16 | left.trailing_zeros() as u16);
            left &= left - 1;
            Some(edge)
        })
    }

    fn key(&self) -> (u16, u16, Option<&[Block]>) {
        meter::operation();
        (self.start, self.end, self.words())
    }
}

impl PartialEq for Seats {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.key() == other.key()
    }
}

impl Eq for Seats {}

impl Hash for Seats {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.key().hash(state);
    }
}

impl Ord for Seats {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key().cmp(&other.key())
    }
}

impl PartialOrd for Seats {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<Range<Seat>> for Seats {
    fn from(run: Range<Seat>) -> Self {
        Seats::of_run(run.start.index()..run.end.index())
    }
}

impl FromIterator<Seat> for Seats {
    /// In any order; repeats count once.
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        let mut sorted: Vec<Seat> = seats.into_iter().collect();
        sorted.sort_unstable();
        sorted.dedup();
        let mut set = Seats::new();
        for run in sorted.chunk_by(|a, b| a.next() == *b) {
            set.push_run(run[0]..run[run.len() - 1].next());
        }
        set
    }
}

impl fmt::Debug for Seats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.runs()).finish()
    }
}

#[cfg(test)]
mod tests;
