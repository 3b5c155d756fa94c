//! Which of the attackers' validators are dishonest in one duty.
//!
//! That an attacker holds a key does not make it so. It is dishonest once honest nodes have had its valid votes for two
//! values, its seals for two batchers, or two memberships that it signed. A conflict that no honest node met cannot have
//! kept a vote from any, so it excuses nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::record::Runs;
use crate::tickets::Tickets;

/// What some honest nodes have had of the seats whose keys an attacker holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Conflicts {
    /// For each value, the seats that voted for it.
    voted: BTreeMap<usize, Arc<Runs>>,
    /// For each batcher's seat, the members of all its batches.
    sealed: BTreeMap<u32, Arc<Runs>>,
    with_two_memberships: Runs,
}

impl Conflicts {
    pub(crate) fn note_votes(&mut self, value: usize, seats: &Runs) {
        Arc::make_mut(self.voted.entry(value).or_default()).add(seats);
    }

    pub(crate) fn note_batch(&mut self, batcher: u32, members: &Runs) {
        let known = self.sealed.entry(batcher).or_insert_with(|| Arc::new(members.clone()));
        if **known != *members {
            self.with_two_memberships.add(&Runs::one(batcher));
            Arc::make_mut(known).add(members);
        }
    }

    /// Adds what another node has had.
    pub(crate) fn absorb(&mut self, other: &Self) {
        other.voted.iter().for_each(|(value, seats)| self.note_votes(*value, seats));
        other.sealed.iter().for_each(|(batcher, members)| self.note_batch(*batcher, members));
        self.with_two_memberships.add(&other.with_two_memberships);
    }

    /// The same, with one copy of each set for all nodes.
    pub(crate) fn shared(mut self, tickets: &Tickets) -> Self {
        let sets = self.voted.values_mut().chain(self.sealed.values_mut());
        sets.for_each(|set| *set = tickets.share(Runs::clone(set)));
        self
    }

    /// The seats that are in conflict. One that no attacker holds may be among them, if it is in two signers.
    pub(crate) fn seats(&self) -> Runs {
        in_two(self.voted.values()).union(&in_two(self.sealed.values())).union(&self.with_two_memberships)
    }
}

fn in_two<'a>(sets: impl Iterator<Item = &'a Arc<Runs>>) -> Runs {
    let (mut once, mut twice) = (Runs::default(), Runs::default());
    for seats in sets {
        twice.add(&once.intersection(seats));
        once.add(seats);
    }
    twice
}
