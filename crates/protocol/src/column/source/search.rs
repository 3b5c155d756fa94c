//! Rule 12: a guest whose gatherers do not know a value looks for a node that does, which then carries its votes.
//!
//! Nobody is referred to a stranger, since anyone can be one. So the search is at the guest's own cost.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use types::NodeId;

use super::carrying::Carrying;
use crate::column::egress::{Forwards, Io, Turn};
use crate::column::policy::{NEVER, SLACK, Scene, WITNESSES};
use crate::column::tally::Duty;
use crate::{Point, Time, ValueName};

/// How many more nodes are tried at each step.
const STEPS: [usize; 3] = [8, 32, 216];

/// The search for one value.
#[derive(Debug, Default)]
struct Search {
    /// Who has acknowledged a vote for it.
    knowers: Vec<NodeId>,
    tried: Vec<NodeId>,
    steps: usize,
    step_at: Time,
}

/// One slot's searches.
#[derive(Debug, Default)]
pub(crate) struct Searches {
    by_value: BTreeMap<ValueName, Search>,
    due: Time,
}

impl Searches {
    /// A node's word counts only if it was sent such a vote: as a gatherer, or in the search.
    pub(crate) fn acknowledged(&mut self, by: NodeId, value: ValueName, is_gatherer: bool) {
        let search = self.by_value.entry(value).or_default();
        if (is_gatherer || search.tried.contains(&by)) && !search.knowers.contains(&by) {
            search.knowers.push(by);
            self.due = if search.steps > 0 { Time(0) } else { self.due };
        }
    }

    /// Returns when it is next due.
    pub(crate) fn tend<P: Point>(
        &mut self,
        all: &mut [Carrying],
        duties: &[Duty<P>],
        forwards: &mut [Forwards],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        if scene.place.me.is_some() || duties.iter().all(|duty| duty.own.unshown.is_empty()) {
            return NEVER;
        }
        // Votes often outrun their block by a little.
        let due = self.due.max(scene.times.recheck);
        if io.now < due {
            return due;
        }
        for ((carrying, duty), forwards) in all.iter_mut().zip(duties).zip(forwards) {
            let knows =
                |node, value: &_| self.by_value.get(value).is_some_and(|it| it.knowers.contains(&node));
            for (original, delivery) in carrying.carrier.ignored(knows, &duty.own, &io.peers) {
                let search = self.by_value.entry(original.value.name()).or_default();
                let knowers = search.knowers.iter().filter(|it| !io.peers.is_silent(**it));
                for node in knowers.take(WITNESSES / 4) {
                    carrying.carrier.give_to(*node, &original.seats, &duty.own, io.now);
                    carrying.due = io.now;
                }
                if search.knowers.is_empty() && search.step_at <= io.now && search.steps < STEPS.len() {
                    let fresh = scene.place.anyone(0).filter(|it| !search.tried.contains(it));
                    let nodes = fresh.choose_multiple(&mut io.rng, STEPS[search.steps]);
                    search.tried.extend(&nodes);
                    forwards.push(&original, &nodes, (delivery, Turn::Repair), io);
                    (search.steps, search.step_at) = (search.steps + 1, io.now + scene.times.round());
                }
            }
        }
        self.due = io.now + SLACK / 2;
        self.due
    }
}
