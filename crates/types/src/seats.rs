//! Sets of committee members.
//!
//! Seats are ordered by home and operator, so a single or a batch is as a rule one run, which takes no memory of
//! its own. Any other set is a bitset, shared between its copies. So no pattern of seats that a peer can choose
//! makes an operation cost more than one pass over the committee's bits.
//!
//! A set that a peer has named takes memory in proportion to its bytes on the wire. Its [`end`](Seats::end), first
//! seat and length are known without its bitset, so it can be held against its committee before that is made.

mod bits;
#[cfg(feature = "share")]
pub(crate) mod shared;

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use self::bits::{Bits, WORD, Words, span_of};
use crate::{Seat, meter};

/// A set of seats of one committee.
#[derive(Clone, Default)]
pub struct Seats {
    /// From the first seat to just past the last. Most sets are told apart by this alone.
    start: u16,
    end: u16,
    len: u16,
    /// The words that a change to its bitset is metered as: all from seat 0 to the furthest that it has reached. The
    /// simulator's prices were fitted to that count.
    reach: u16,
    /// None exactly if there is no gap.
    bits: Option<Arc<Bits>>,
}

impl Seats {
    /// No seats.
    #[inline]
    pub fn new() -> Self {
        Self::default()
    }

    /// Just this seat.
    #[inline]
    pub fn one(seat: Seat) -> Self {
        Self::from(seat..seat.next())
    }

    /// The seats of a bitmap that begins at `first`, lowest bit first. None if one of them is out of range.
    pub fn from_bitmap(first: Seat, bitmap: &[u8]) -> Option<Self> {
        // Left on, zeros would make every later operation dearer.
        let bitmap = &bitmap[..bitmap.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)];
        meter::words(bitmap.len());
        let reach = (first.index() + 8 * bitmap.len()) / WORD + 1;
        meter::bitset(reach);
        let (Some(lowest), Some(last)) = (bitmap.iter().position(|byte| *byte != 0), bitmap.last()) else {
            return Some(Self::new());
        };
        let start = first.index() + 8 * lowest + bitmap[lowest].trailing_zeros() as usize;
        let end = first.index() + 8 * bitmap.len() - last.leading_zeros() as usize;
        (end <= u16::MAX.into()).then(|| {
            let words = Words::of_bitmap(first.index() + 8 * lowest, &bitmap[lowest..]);
            Self::of_bits(start..end, words.count(&(start..end)), reach as u16, || Bits::Made(words)).shared()
        })
    }

    /// The seats of runs that each start no earlier than the one before ends.
    pub fn from_runs(runs: impl IntoIterator<Item = Range<Seat>>) -> Self {
        let runs = runs.into_iter().inspect(|_| meter::operation());
        let runs: SmallVec<[_; 16]> = runs.filter(|run| !run.is_empty()).collect();
        assert!(runs.is_sorted_by(|one, next| one.end <= next.start), "runs must be in order");
        let span = span_of(&runs);
        let len = runs.iter().map(|run| run.end.index() - run.start.index()).sum();
        Self::of_bits(span.clone(), len, (span.end / WORD) as u16, || Bits::of_runs(&runs)).shared()
    }

    /// The bitmap from the first seat to the last, lowest bit first.
    pub fn bitmap(&self) -> impl ExactSizeIterator<Item = u8> {
        let span = self.span();
        let (words, shift) = (self.bits().map(|bits| bits.over(&span)), span.start % WORD);
        meter::words(span.len() / 8);
        (0..span.len()).step_by(8).map(move |done| {
            let Some(words) = words else { return u8::MAX >> (done + 8).saturating_sub(span.len()) };
            let (at, word) = (shift + done, |index| words.get(index).copied().map_or(0, u128::from));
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
        } else if self.bits.is_none() && self.end == run.start {
            (self.end, self.len) = (run.end, self.len + run.len);
        } else if !run.is_empty() {
            if let Some(Bits::Made(words)) = self.bits.as_mut().and_then(Arc::get_mut) {
                words.grow(run.end.into());
                words.insert(&run.span());
                (self.end, self.len, self.reach) = (run.end, self.len + run.len, self.reach.max(run.reach()));
            } else {
                self.join(&run);
            }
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
        let span = self.span();
        self.bits_over(&span).map_or(usize::from(!self.is_empty()), |bits| bits.run_count(&span))
    }

    /// The seats, in order.
    pub fn iter(&self) -> impl Iterator<Item = Seat> + Clone + '_ {
        self.runs().map(Seat::range).inspect(|run| meter::words(run.len())).flatten()
    }

    /// How many seats there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.len.into()
    }

    /// How many of the seats lie in `range`.
    #[inline]
    pub fn count_in(&self, range: Range<Seat>) -> usize {
        let common = self.common_span(&range.into());
        self.bits_over(&common).map_or(common.len(), |bits| bits.count(&common))
    }

    /// Whether there are none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The lowest seat.
    #[inline]
    pub fn first(&self) -> Option<Seat> {
        (!self.is_empty()).then_some(Seat(self.start))
    }

    /// One past the highest seat, or 0.
    #[inline]
    pub fn end(&self) -> Seat {
        Seat(self.end)
    }

    /// Whether `seat` is in the set.
    #[inline]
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
        let span = self.span();
        other.bits_over(&span).is_none_or(|theirs| match &self.bits {
            None => theirs.is_all(&span, true),
            // Our first seat often settles it, and is known without fetching our bits.
            Some(_) if !theirs.contains(span.start) => false,
            Some(ours) => ours.cancels(theirs, &span, |ours, theirs| ours & !theirs),
        })
    }

    /// Whether no seat is in both.
    #[inline]
    pub fn is_disjoint(&self, other: &Seats) -> bool {
        meter::operation();
        let common = self.common_span(other);
        common.is_empty()
            || match (self.bits_over(&common), other.bits_over(&common)) {
                (None, None) => false,
                (Some(bits), None) | (None, Some(bits)) => bits.is_all(&common, false),
                (Some(ours), Some(theirs)) => ours.cancels(theirs, &common, |ours, theirs| ours & theirs),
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
        let mut words = Words::new(&common);
        words.insert(&common);
        [self, other].iter().for_each(|set| words.combine(set.bits(), &common, |ours, theirs| ours & theirs));
        meter::bitset(self.reach().into());
        Seats::of_words(words.count(&common), self.reach(), words).shared()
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
            meter::bitset(self.join(other).into());
            self.share();
        }
    }

    /// Removes the seats of `other`.
    pub fn remove(&mut self, other: &Seats) {
        let common = self.common_span(other);
        if self.is_subset(other) {
            *self = Seats::new();
        } else if !self.is_disjoint(other) {
            meter::bitset(self.reach().into());
            self.change(&self.span(), self.reach(), other, &common, |ours, theirs| ours & !theirs);
            self.share();
        }
    }

    /// In the simulator, equal sets of different nodes have one bitset. In a node, this does nothing.
    #[inline]
    fn share(&mut self) {
        #[cfg(feature = "share")]
        self.bits.iter_mut().for_each(shared::share);
    }

    #[inline]
    fn shared(mut self) -> Self {
        self.share();
        self
    }

    #[inline]
    fn of_run(run: Range<usize>) -> Self {
        let run = if run.is_empty() { 0..0 } else { run };
        Seats { start: run.start as u16, end: run.end as u16, len: run.len() as u16, reach: 0, bits: None }
    }

    fn of_bits(span: Range<usize>, len: usize, reach: u16, bits: impl FnOnce() -> Bits) -> Self {
        let bits = (len < span.len()).then(|| Arc::new(bits()));
        Seats { len: len as u16, reach, bits, ..Seats::of_run(span) }
    }

    fn of_words(len: usize, reach: u16, words: Words) -> Self {
        let span = words.span();
        Seats::of_bits(span.clone(), len, reach, || {
            Bits::Made(if words.suits(&span) { words } else { copy(Some(&words), &span, &span) })
        })
    }

    /// Adds a set by way of bitsets, and returns the reach of that. Neither may be empty.
    fn join(&mut self, other: &Seats) -> u16 {
        let room = self.start.min(other.start).into()..self.end.max(other.end).into();
        let reach = self.reach().max(other.reach());
        self.change(&room, reach, other, &other.span(), |ours, theirs| ours | theirs);
        reach
    }

    /// Combines our bits with those of `other` over `part`, in place if they are ours alone and suit `room`.
    fn change(
        &mut self,
        room: &Range<usize>,
        reach: u16,
        other: &Seats,
        part: &Range<usize>,
        how: impl Fn(u64, u64) -> u64,
    ) {
        let len = self.len();
        let apply = |words: &mut Words| {
            let outside = len - words.count(part);
            words.combine(other.bits(), part, how);
            outside + words.count(part)
        };
        *self = match self.bits.as_mut().and_then(Arc::get_mut) {
            Some(Bits::Made(words)) if words.suits(room) => {
                let (len, span) = (apply(words), words.span());
                let bits = self.bits.take().filter(|_| len < span.len());
                Seats { len: len as u16, reach, bits, ..Seats::of_run(span) }
            }
            _ => {
                let mut words = copy(self.bits(), &self.span(), room);
                Seats::of_words(apply(&mut words), reach, words)
            }
        };
    }

    fn reach(&self) -> u16 {
        if self.bits.is_some() { self.reach } else { self.end / WORD as u16 }
    }

    #[inline]
    fn bits(&self) -> Option<&Words> {
        self.bits.as_deref().map(|bits| &**bits)
    }

    #[inline]
    fn span(&self) -> Range<usize> {
        self.start.into()..self.end.into()
    }

    #[inline]
    fn common_span(&self, other: &Seats) -> Range<usize> {
        let start = self.start.max(other.start);
        start.into()..self.end.min(other.end).max(start).into()
    }

    /// The bits, for a pass over `span`; none if there is no gap or nothing to pass over.
    #[inline]
    fn bits_over(&self, span: &Range<usize>) -> Option<&Words> {
        let bits = self.bits.as_deref().filter(|_| !span.is_empty())?;
        meter::words(span.len() / WORD + 1);
        Some(bits)
    }

    /// The words that hold the span, if there is a gap.
    #[inline]
    fn words(&self) -> Option<&[u64]> {
        let span = self.span();
        Some(self.bits_over(&span)?.over(&span))
    }

    /// Each seat whose bit differs from the one before, up to the end of the last word. None if there is no gap.
    fn edges(&self) -> impl Iterator<Item = Seat> + Clone + '_ {
        let span = self.span();
        let mut words = (span.start / WORD..).zip(self.bits().map_or(&[][..], |bits| bits.over(&span)));
        let (mut first, mut before, mut left): (usize, u64, u64) = (0, 0, 0);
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

    #[inline]
    fn key(&self) -> (u16, u16, Option<&[u64]>) {
        meter::operation();
        (self.start, self.end, self.words())
    }
}

/// A copy of the bits of a set with this `span`, or without any of the run itself, with words for all of `room`.
fn copy(bits: Option<&Words>, span: &Range<usize>, room: &Range<usize>) -> Words {
    let mut words = Words::new(room);
    words.combine(bits, span, |_, theirs| theirs);
    words
}

impl PartialEq for Seats {
    #[inline]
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
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.key().cmp(&other.key())
    }
}

impl PartialOrd for Seats {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<Range<Seat>> for Seats {
    #[inline]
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
