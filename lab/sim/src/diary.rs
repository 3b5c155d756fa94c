//! A node's records, kept small until their slot is judged.
//!
//! The checker's records spell out each message in full. Thousands of nodes that each note thousands of
//! steps would not fit in memory that way, so steps wait here and point at messages that all nodes share.

use std::sync::Arc;

use check::NodeJudge;
use check::record::{Entry, Reading, Record};
use evidence::Sets;
use protocol::{Aggregate, Event, Peer};
use types::Slot;

use super::world::World;
use super::{Micros, StandIn};

const NOTES_PER_PAGE: usize = 128;

pub(super) enum Note {
    Step(Event),
    Read(Slot, Arc<[Aggregate<StandIn>]>),
    Other(Box<Entry>),
}

pub(super) struct Diary {
    judge: NodeJudge,
    /// Pages, since one list that doubles would leave half its room unused.
    pages: Vec<Vec<(Micros, Note)>>,
}

impl Diary {
    pub(super) fn new(judge: NodeJudge) -> Self {
        Diary { judge, pages: Vec::new() }
    }

    pub(super) fn note(&mut self, at: Micros, note: Note) {
        if self.pages.last().is_none_or(|page| page.len() == NOTES_PER_PAGE) {
            self.pages.push(Vec::with_capacity(NOTES_PER_PAGE));
        }
        self.pages.last_mut().expect("there is a page").push((at, note));
    }

    /// The node's judge, once it has been told everything.
    pub(super) fn hand_over(&mut self, world: &World) -> &mut NodeJudge {
        let sets = Sets::default();
        for (at, note) in self.pages.drain(..).flatten() {
            let entry = match note {
                Note::Step(event) => entry(world, &event, &sets),
                Note::Read(slot, best) => {
                    let aggregates = best.iter().map(|it| evidence::aggregate(it, &sets)).collect();
                    Entry::Read(Box::new(Reading { slot: slot.0, replied: at, aggregates }))
                }
                Note::Other(entry) => *entry,
            };
            self.judge.push(Record { at, entry });
        }
        &mut self.judge
    }
}

/// A step in the checker's terms.
pub(super) fn entry(world: &World, event: &Event, sets: &Sets) -> Entry {
    evidence::entry(
        event,
        |guest| guest % Peer::NAMED_GUESTS,
        |slot| Some(&world.timetable.slot(slot)?.view),
        sets,
    )
}
