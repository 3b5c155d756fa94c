//! Admission for one duty: the unseen-vote rule, and a tally for each value.
//!
//! "Seen" spans all values, so that an equivocator cannot multiply what a node accepts. Overlap is judged
//! within one value, so that an equivocator cannot block a sum that holds it.

use std::sync::Arc;

use protocol::{Aggregate, CommitteeIndex, Known, Message, Misfit, Point, Source, Value};
use types::Seats;

use crate::Tally;

/// Everything that a node has counted for one duty.
#[derive(Clone, Debug)]
pub struct Count<P> {
    seen: Seats,
    tallies: Vec<Tally<P>>,
}

impl<P> Default for Count<P> {
    fn default() -> Self {
        Count { seen: Seats::new(), tallies: Vec::new() }
    }
}

impl<P: Point> Count<P> {
    /// The seats that are counted under any value.
    pub fn seen(&self) -> &Seats {
        &self.seen
    }

    /// A tally for each value that has a vote.
    pub fn tallies(&self) -> &[Tally<P>] {
        &self.tallies
    }

    /// The tally for one value.
    pub fn tally(&self, value: &Value) -> Option<&Tally<P>> {
        self.tallies.iter().find(|tally| tally.value().root == value.root)
    }

    /// Whether all of a message's votes are counted under its own value.
    pub fn holds(&self, message: &Message) -> bool {
        self.tally(&message.value).is_some_and(|tally| message.seats.is_subset(&tally.total().seats))
    }

    /// Whether a message is worth a signature check, and if so which part of it is verified already.
    pub fn screen(&self, message: &Message) -> Result<Known<P>, Misfit> {
        if message.seats.is_subset(&self.seen) {
            return Err(Misfit::NothingNew);
        }
        let tally = self.tally(&message.value);
        tally.map_or(Some(Known::nothing()), |tally| tally.shared(&message.seats)).ok_or(Misfit::Overlap)
    }

    /// Counts a verified message and returns the seats that its tally gained. It is screened again, since
    /// a rival may have landed while it was being checked.
    pub fn admit(&mut self, message: &Arc<Message>, point: P, from: Source) -> Result<Seats, Misfit> {
        let shared = self.screen(message)?;
        let before = self.tally(&message.value).map_or(P::identity(), |tally| tally.total().point);
        if point.is_identity() || before.plus(&point).minus(&shared.point).is_identity() {
            return Err(Misfit::Identity);
        }
        self.seen.add(&message.seats);
        Ok(self.tally_mut(&message.value).add(message, point, from, &shared))
    }

    /// Keeps a verified message whose votes are all in its value's tally, to cut that finer.
    /// Returns whether they are.
    pub fn refine(&mut self, message: &Arc<Message>, point: P, from: Source) -> bool {
        let counted = self.holds(message);
        if counted {
            self.tally_mut(&message.value).refine(message, point, from);
        }
        counted
    }

    /// The best aggregate for each value.
    pub fn best(&self, committee: CommitteeIndex) -> impl Iterator<Item = Aggregate<P>> + '_ {
        self.tallies.iter().map(move |tally| {
            let Known { seats, point } = tally.total().clone();
            Aggregate { committee, value: tally.value().clone(), seats, point }
        })
    }

    fn tally_mut(&mut self, value: &Arc<Value>) -> &mut Tally<P> {
        let index =
            self.tallies.iter().position(|tally| tally.value().root == value.root).unwrap_or_else(|| {
                self.tallies.push(Tally::new(value.clone()));
                self.tallies.len() - 1
            });
        &mut self.tallies[index]
    }
}
