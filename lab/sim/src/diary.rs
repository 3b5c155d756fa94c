//! A node's records, kept small until their slot is judged.
//!
//! The checker's records spell out each message in full. Thousands of nodes that each note tens of thousands of steps
//! would not fit in memory that way, nor if the steps kept the cores' own messages alive. So a step waits here as about
//! 20 bytes, which point into the [`Library`].

use check::NodeJudge;
use check::record::{self, Entry, NodeId, Reading, Record};
use protocol::{Aggregate, Event, Message, Peer, Point};
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use types::Slot;

use super::library::{Library, Place};
use super::world::World;
use super::{Micros, StandIn};

const PAGE_BYTES: usize = 16 << 10;
/// Nearly every note is shorter.
const NOTE_BYTES: usize = 512;

#[derive(Serialize, Deserialize)]
pub(super) enum Note {
    Step { slot: u64, committee: u32, event: record::Event<Place, Place> },
    Heard { listener: NodeId, slot: u64, committee: u32, message: Place, answer: bool },
    Read { slot: u64, aggregates: Vec<Place> },
    Other(Entry),
}

impl Note {
    pub(super) fn step(world: &World, event: &Event) -> Self {
        let write =
            |message: &Message| {
                let (view, Message { committee, value, seats, signature, form }) =
                    (world.view(message.slot())?, message);
                Some(world.library.put((committee, value.root, seats, signature, form), || {
                    evidence::message(message, view)
                }))
            };
        match evidence::step(event, guest_id, write, |seats| {
            world.library.put(seats, || evidence::runs(seats))
        }) {
            Ok((slot, committee, event)) => Note::Step { slot, committee, event },
            Err(other) => Note::Other(other),
        }
    }

    /// What a tap on the wire saw.
    pub(super) fn tapped(world: &World, entry: Entry) -> Self {
        let Entry::Heard { listener, slot, committee, message, answer } = entry else {
            return Note::Other(entry);
        };
        let record::Message { value, members, signature, form } = &*message;
        let message = world.library.put((value, members, signature, form), || &message);
        Note::Heard { listener, slot, committee, message, answer }
    }

    pub(super) fn reading(world: &World, slot: Slot, best: &[Aggregate<StandIn>]) -> Self {
        let put = |it: &Aggregate<StandIn>| {
            world.library.put((it.committee, it.value.root, &it.seats, it.point.to_bytes()), || {
                evidence::aggregate(it)
            })
        };
        Note::Read { slot: slot.0, aggregates: best.iter().map(put).collect() }
    }
}

pub(super) struct Diary {
    judge: NodeJudge,
    /// Pages, since one list that doubles would leave half its room unused.
    pages: Pages,
}

pub(super) type Pages = Vec<Vec<u8>>;

fn notes(mut page: &[u8]) -> impl Iterator<Item = (Micros, Note)> {
    std::iter::from_fn(move || {
        let note;
        (note, page) =
            (!page.is_empty()).then(|| postcard::take_from_bytes(page).expect("the diary wrote it"))?;
        Some(note)
    })
}

/// The steps of one slot's chosen committees in these pages, each with its time and committee.
pub(super) fn steps(
    pages: &Pages,
    library: &Library,
    of: Slot,
    is_chosen: impl Fn(u32) -> bool,
) -> Vec<(Micros, u32, record::Event)> {
    let (mut messages, mut sets) = (Loans::of(library), Loans::of(library));
    let step = |(at, note)| match note {
        Note::Step { slot, committee, event } if slot == of.0 && is_chosen(committee) => {
            Some((at, committee, event.map(|it| messages.get(it), |it| sets.get(it))))
        }
        _ => None,
    };
    pages.iter().flat_map(|page| notes(page)).filter_map(step).collect()
}

impl Diary {
    pub(super) fn new(judge: NodeJudge) -> Self {
        Diary { judge, pages: Vec::new() }
    }

    pub(super) fn note(&mut self, at: Micros, note: &Note) {
        let page = self.pages.pop_if(|page| page.len() + NOTE_BYTES <= PAGE_BYTES);
        let page = page.unwrap_or_else(|| Vec::with_capacity(PAGE_BYTES));
        self.pages.push(postcard::to_extend(&(at, note), page).expect("records are plain data"));
    }

    /// A copy of what has not been handed over.
    pub(super) fn pages(&self) -> Pages {
        self.pages.clone()
    }

    /// The node's judge, once it has been told everything. The diary no longer needs the library then.
    pub(super) fn hand_over(&mut self, library: &Library) -> &mut NodeJudge {
        let (mut messages, mut sets, mut aggregates) =
            (Loans::of(library), Loans::of(library), Loans::of(library));
        for page in std::mem::take(&mut self.pages) {
            for (at, note) in notes(&page) {
                let entry = match note {
                    Note::Step { slot, committee, event } => Entry::Duty {
                        slot,
                        committee,
                        event: event.map(|it| messages.get(it), |it| sets.get(it)),
                    },
                    Note::Heard { listener, slot, committee, message, answer } => Entry::Heard {
                        listener,
                        slot,
                        committee,
                        message: Box::new(messages.get(message)),
                        answer,
                    },
                    Note::Read { slot, aggregates: places } => {
                        let aggregates = places.into_iter().map(|it| aggregates.get(it)).collect();
                        Entry::Read(Box::new(Reading {
                            slot,
                            replied: at,
                            aggregates,
                            overlapping: Vec::new(),
                        }))
                    }
                    Note::Other(entry) => entry,
                };
                self.judge.push(Record { at, entry });
            }
        }
        &mut self.judge
    }
}

/// What one diary has unpacked. Copies share their runs, which the checker then compares at no cost.
struct Loans<'a, T> {
    library: &'a Library,
    unpacked: FxHashMap<Place, T>,
}

impl<'a, T: Clone + DeserializeOwned> Loans<'a, T> {
    fn of(library: &'a Library) -> Self {
        Loans { library, unpacked: FxHashMap::default() }
    }

    fn get(&mut self, place: Place) -> T {
        self.unpacked.entry(place).or_insert_with(|| self.library.get(place)).clone()
    }
}

/// The checker's id for a guest.
pub(super) fn guest_id(guest: u32) -> u32 {
    guest % Peer::NAMED_GUESTS
}
