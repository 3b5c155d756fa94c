//! A question and its answer, as bytes.

use std::ops::RangeInclusive;

use types::{NodeId, Slot};
use unsigned_varint::{decode, encode};

/// An answer with this many runs is a page, and more may follow. That is four to six datagrams for scattered keys.
pub(super) const RUNS_PER_PAGE: usize = 2048;
/// What the upper six bits of a byte hold.
pub(super) const MOST_SLOTS_RUN: u8 = 63;
const NO_NODE: u32 = u32::MAX;
/// Added to the id of a node that is only [lost](Answer::lost). Earlier releases then take it for none of the roster.
const LOST: u32 = 1 << 31;
/// Comes before a list of those that were [heard](Answer::heard), where earlier releases have a node's id.
const HEARD: [u8; 4] = [0xff, 0xff, 0xff, 0xfe];
/// In a byte after a question. Earlier releases cannot read an answer with that list, so it must be asked for.
const WITH_HEARD: u8 = 1;

/// The two ends of a question or an answer that goes by way of a third node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) asker: NodeId,
    pub(crate) witness: NodeId,
}

impl Route {
    /// The asker, if it is off the roster. Its relay knows which guest that is.
    pub(crate) const GUEST: NodeId = NodeId(NO_NODE);

    /// Puts a route before a message, or the byte that says that it has none.
    pub(crate) fn join(route: Option<Self>, message: &[u8]) -> Vec<u8> {
        match route {
            Some(Self { asker, witness }) => {
                [&[1][..], &asker.0.to_be_bytes(), &witness.0.to_be_bytes(), message].concat()
            }
            None => [&[0], message].concat(),
        }
    }

    pub(crate) fn split(bytes: &[u8]) -> Option<(Option<Self>, &[u8])> {
        match bytes.split_first()? {
            (0, message) => Some((None, message)),
            (1, bytes) => {
                let (asker, bytes) = bytes.split_first_chunk()?;
                let (witness, message) = bytes.split_first_chunk()?;
                let [asker, witness] = [asker, witness].map(|id| NodeId(u32::from_be_bytes(*id)));
                Some((Some(Self { asker, witness }), message))
            }
            _ => None,
        }
    }
}

/// "Once this slot has ended: whose votes have entered through you in its epoch, from this validator on?"
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Question {
    pub(crate) slot: Slot,
    pub(crate) from: u32,
}

impl Question {
    pub(crate) fn encode(self) -> Vec<u8> {
        [&self.slot.0.to_be_bytes()[..], &self.from.to_be_bytes()].concat()
    }

    /// The same, asking for the nodes that were lately [heard](Answer::heard) too.
    pub(crate) fn encode_for_heard(self) -> Vec<u8> {
        [self.encode(), vec![WITH_HEARD]].concat()
    }

    pub(crate) fn asks_for_heard(bytes: &[u8]) -> bool {
        Self::split(bytes).and_then(|(_, rest)| rest.first()).is_some_and(|flags| flags & WITH_HEARD != 0)
    }

    /// What follows it may be a later release's.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        Self::split(bytes).map(|(question, _)| question)
    }

    pub(super) fn split(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (slot, bytes) = bytes.split_first_chunk()?;
        let (from, bytes) = bytes.split_first_chunk()?;
        Some((Self { slot: Slot(u64::from_be_bytes(*slot)), from: u32::from_be_bytes(*from) }, bytes))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Answer {
    pub(crate) question: Question,
    /// Whether its sender has run since the epoch began. If not, an earlier process may have taken other votes.
    pub(crate) is_whole: bool,
    /// If not, how many slots it has run through, up to the question's, in [steps](super::slots_per_step). It is [`MOST_SLOTS_RUN`] at most.
    pub(crate) slots_run: u8,
    /// A roster node that its sender knows to run with another network file, release or committees.
    pub(crate) estranged: Option<NodeId>,
    /// Or else one that it has lately heard, and that no longer answers it.
    pub(crate) lost: Option<NodeId>,
    /// The ids of all that it has [lately heard](super::Lately), in order and disjoint. Earlier releases give none.
    pub(crate) heard: Option<Vec<RangeInclusive<u32>>>,
    /// In order, disjoint, and none below the question's `from`.
    pub(crate) validators: Vec<RangeInclusive<u32>>,
}

impl Answer {
    /// Where the next page begins, if there may be one.
    pub(super) fn next_page(&self) -> Option<u32> {
        self.validators.get(RUNS_PER_PAGE - 1)?.end().checked_add(1)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = self.question.encode();
        bytes.push(u8::from(self.is_whole) | self.slots_run << 2);
        if let Some(heard) = self.heard.as_ref().map(|it| encode_runs(0, it)) {
            bytes.extend([&HEARD, encode::usize(heard.len(), &mut encode::usize_buffer()), &heard].concat());
        }
        let other = self.estranged.map(|node| node.0).or(self.lost.map(|node| LOST | node.0));
        bytes.extend(other.unwrap_or(NO_NODE).to_be_bytes());
        bytes.extend(encode_runs(self.question.from, &self.validators));
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (question, bytes) = Question::split(bytes)?;
        // The second lowest is a later release's.
        let (&flags, mut bytes) = bytes.split_first()?;
        let mut heard = None;
        if let Some(rest) = bytes.strip_prefix(&HEARD) {
            let (length, rest) = decode::usize(rest).ok()?;
            let (runs, rest) = rest.split_at_checked(length)?;
            (heard, bytes) = (Some(decode_runs(0, runs)?), rest);
        }
        let (other, bytes) = bytes.split_first_chunk()?;
        let other = Some(u32::from_be_bytes(*other)).filter(|it| *it < u32::from_be_bytes(HEARD));
        Some(Self {
            question,
            is_whole: flags & 1 == 1,
            slots_run: flags >> 2,
            estranged: other.filter(|it| *it < LOST).map(NodeId),
            lost: other.and_then(|it| it.checked_sub(LOST)).map(NodeId),
            heard,
            validators: decode_runs(question.from, bytes)?,
        })
    }
}

fn encode_runs(mut next: u32, runs: &[RangeInclusive<u32>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for run in runs {
        for number in [run.start() - next, run.end() - run.start()] {
            bytes.extend(encode::u32(number, &mut encode::u32_buffer()));
        }
        next = run.end().saturating_add(1);
    }
    bytes
}

fn decode_runs(from: u32, mut bytes: &[u8]) -> Option<Vec<RangeInclusive<u32>>> {
    let (mut runs, mut next) = (Vec::new(), Some(from));
    while !bytes.is_empty() && runs.len() < RUNS_PER_PAGE {
        let (gap, rest) = decode::u32(bytes).ok()?;
        let (more, rest) = decode::u32(rest).ok()?;
        let first = next?.checked_add(gap)?;
        let last = first.checked_add(more)?;
        runs.push(first..=last);
        (next, bytes) = (last.checked_add(1), rest);
    }
    bytes.is_empty().then_some(runs)
}
