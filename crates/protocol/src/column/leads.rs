//! Peers that claim votes which we lack, and when each is asked for them.

use std::cmp::Reverse;

use types::Seats;

use super::io::{Io, Scene};
use super::quotas::spend;
use crate::{Peer, Time};

/// How many leads are followed in a round, of those that cost their maker nothing: of originals, and of sums.
const PER_ROUND: [usize; 2] = [8, 1];
/// The leads of one kind that are kept.
const KEPT: usize = 128;

/// What a lead rests on, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Ground {
    /// Its original did not fit.
    Source,
    /// Its cell did not fit.
    Cell,
    /// It says that it has the originals.
    Loose,
    /// Its answer did not fit.
    Answer,
    /// It says that it holds them.
    Hint,
}

#[derive(Clone, Debug)]
pub(super) struct Lead {
    pub(super) peer: Peer,
    pub(super) seats: Seats,
    pub(super) ground: Ground,
    due: Time,
    tries: u8,
}

impl Lead {
    fn has_tries_left(&self) -> bool {
        self.tries < if self.ground <= Ground::Cell { 3 } else { 1 }
    }
}

/// One duty's leads, one for each peer and ground.
#[derive(Debug, Default)]
pub(super) struct Leads {
    leads: Vec<Lead>,
    /// When the present round ends, and how many of each of those it has had.
    round: (Time, [usize; 2]),
}

impl Leads {
    pub(super) fn note(&mut self, peer: Peer, seats: Seats, ground: Ground, due: Time) {
        if let Some(old) = self.leads.iter_mut().find(|old| (old.peer, old.ground) == (peer, ground)) {
            // More of the same from a peer that has given nothing yet earns it no more tries.
            if ground != Ground::Cell && !seats.is_subset(&old.seats) {
                old.tries = old.tries.saturating_sub(1);
            }
            old.seats.add(&seats);
        } else if self.leads.iter().filter(|lead| lead.ground == ground).count() < KEPT {
            self.leads.push(Lead { peer, seats, ground, due, tries: 0 });
        }
    }

    /// How often a peer has been asked for what it still claims.
    pub(super) fn tries(&self, peer: Peer) -> u8 {
        self.leads.iter().filter(|lead| lead.peer == peer).map(|lead| lead.tries).max().unwrap_or(0)
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.leads.iter().filter(|lead| lead.has_tries_left()).map(|lead| lead.due).min()
    }

    /// The leads to follow now, each with the seats that are still unseen.
    pub(super) fn take_due<P>(&mut self, seen: &Seats, scene: &Scene, io: &Io<P>) -> Vec<Lead> {
        let now = io.now;
        if self.next_due().is_none_or(|due| due > now) {
            return Vec::new();
        }
        self.leads.iter_mut().for_each(|lead| lead.seats.remove(seen));
        self.leads.retain(|lead| !lead.seats.is_empty());
        if self.round.0 <= now {
            self.round = (now + scene.times.round(now), [0; 2]);
        }
        self.leads.sort_by_key(|lead| (lead.ground, Reverse(lead.seats.len())));
        let mut due = Vec::new();
        for lead in self.leads.iter_mut().filter(|lead| lead.due <= now && lead.has_tries_left()) {
            let kind = usize::from(lead.ground != Ground::Loose);
            if lead.ground > Ground::Cell && !spend(&mut self.round.1[kind], PER_ROUND[kind]) {
                lead.due = self.round.0;
                continue;
            }
            due.push(lead.clone());
            (lead.tries, lead.due) =
                (lead.tries + 1, now + scene.patience(lead.peer, &io.peers).max(scene.times.round(now)));
        }
        due
    }
}
