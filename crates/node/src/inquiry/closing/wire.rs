//! A comparison's question and answer, as bytes.
//!
//! They begin as an inquiry's about no validator at all, so a node that does not compare still shows that it is in reach.

use std::collections::BTreeMap;

use protocol::CommitteeIndex;
use sha2::{Digest, Sha256};
use types::{Hash256, Seat, Seats, Slot};

use crate::inquiry::wire::{Answer, Question};

/// Some of a slot's seats, by committee.
pub type Voters = BTreeMap<CommitteeIndex, Seats>;

const NO_VALIDATOR: u32 = u32::MAX;
/// With so many, a question is one datagram, and so is an answer.
const MARKS_PER_QUESTION: usize = 256;
const RUNS_PER_ANSWER: usize = 192;

/// How many seats of a committee have voted, and a hash of which.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Mark {
    pub(super) count: u16,
    hash: [u8; 2],
}

impl Mark {
    pub(super) fn of(slot: Slot, seats: &Seats) -> Self {
        let ends = seats.runs().flat_map(|run| [run.start.0, run.end.0]).flat_map(u16::to_be_bytes);
        let hash = Sha256::digest(Vec::from_iter(slot.0.to_be_bytes().into_iter().chain(ends)));
        Self { count: seats.len() as u16, hash: [hash[0], hash[1]] }
    }
}

/// The slot of a question or an answer, if it is a comparison's.
pub fn compared_slot(bytes: &[u8]) -> Option<Slot> {
    Question::decode(bytes).filter(|it| it.from == NO_VALIDATOR).map(|it| it.slot)
}

/// The start of a value's root. It is shorter than a mark, so a node that does not know it passes over it.
pub(crate) type ValueTag = [u8; 3];

pub(crate) fn tag_of(root: &Hash256) -> ValueTag {
    [root[0], root[1], root[2]]
}

pub(super) fn encode_question(slot: Slot, marks: &[Mark], head: Option<ValueTag>) -> Vec<u8> {
    let marks = marks
        .iter()
        .take(MARKS_PER_QUESTION)
        .flat_map(|mark| [mark.count.to_be_bytes(), mark.hash])
        .flatten();
    Question { slot, from: NO_VALIDATOR }
        .encode()
        .into_iter()
        .chain(marks)
        .chain(head.into_iter().flatten())
        .collect()
}

pub(super) fn head_in(question: &[u8]) -> Option<ValueTag> {
    Question::split(question)?.1.as_chunks::<4>().1.try_into().ok()
}

/// Ends an answer whose sender did not know the asker's head.
pub(super) const HEAD_UNKNOWN: u8 = 1;

pub(super) fn says_head_unknown(slot: Slot, answer: &[u8]) -> bool {
    answer.get(empty_answer(slot).len() + 1..).is_some_and(|runs| runs.as_chunks::<6>().1 == [HEAD_UNKNOWN])
}

/// The earliest releases answer as if they had been asked about no validator.
pub(super) fn is_blank(slot: Slot, answer: &[u8]) -> bool {
    answer.len() <= empty_answer(slot).len()
}

pub(super) fn marks_in(question: &[u8]) -> impl Iterator<Item = Mark> {
    let marks = Question::split(question).map_or(&[][..], |(_, rest)| rest.as_chunks().0);
    marks.iter().map(|&[a, b, c, d]| Mark { count: u16::from_be_bytes([a, b]), hash: [c, d] })
}

fn empty_answer(slot: Slot) -> Vec<u8> {
    let question = Question { slot, from: NO_VALIDATOR };
    Answer {
        question,
        is_whole: false,
        slots_run: 0,
        estranged: None,
        lost: None,
        heard: None,
        validators: Vec::new(),
    }
    .encode()
}

/// Lists these `committees` as far as they fit. `has_more` if the marks alone show a vote that the asker lacks.
pub(super) fn encode_answer<'a>(
    slot: Slot,
    has_more: bool,
    committees: impl Iterator<Item = (CommitteeIndex, &'a Seats)>,
) -> Vec<u8> {
    let runs =
        committees.flat_map(|(index, seats)| seats.runs().map(move |it| [index, it.start.0, it.end.0]));
    let runs = runs.take(RUNS_PER_ANSWER).flatten().flat_map(u16::to_be_bytes);
    empty_answer(slot).into_iter().chain([has_more.into()]).chain(runs).collect()
}

/// Gives `has_more`, and the listed seats that lie within committees of these `sizes`.
pub(super) fn decode_answer(slot: Slot, answer: &[u8], sizes: &[usize]) -> (bool, Voters) {
    let rest = answer.get(empty_answer(slot).len()..).and_then(<[u8]>::split_first);
    let ((&has_more, runs), mut voters) = (rest.unwrap_or((&0, &[])), Voters::new());
    for &[a, b, c, d, e, f] in runs.as_chunks().0.iter().take(RUNS_PER_ANSWER) {
        let [index, start, end] = [[a, b], [c, d], [e, f]].map(u16::from_be_bytes);
        if start < end && sizes.get(usize::from(index)).is_some_and(|size| usize::from(end) <= *size) {
            let (seats, run): (&mut Seats, _) = (voters.entry(index).or_default(), Seat(start)..Seat(end));
            // An honest peer's come in order, and then no set is copied.
            if seats.end() <= run.start { seats.push_run(run) } else { seats.add(&run.into()) }
        }
    }
    (has_more == 1, voters)
}
