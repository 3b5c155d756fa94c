//! Peers that claim votes which we lack, and when each is asked for them.

use std::cmp::Reverse;

use rand::Rng;
use types::Seats;

use super::io::{Io, Scene};
use crate::{Peer, Time};

/// How often a peer is asked for one claim.
const TRIES: u8 = 3;
/// A claim that anyone may make costs nothing, so only so many are kept, and so many followed in a round.
const CHEAP_KEPT: usize = 16;
const CHEAP_PER_ROUND: usize = 3;
const KEPT: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct Lead {
    pub(super) peer: Peer,
    pub(super) seats: Seats,
    /// Whether it is only the peer's word, and no message of these votes came.
    pub(super) is_cheap: bool,
    /// Whether the peer says that it has the originals.
    pub(super) is_source: bool,
    pub(super) due: Time,
    pub(super) tries: u8,
}

/// One duty's leads, one for each peer.
#[derive(Debug, Default)]
pub(super) struct Leads {
    leads: Vec<Lead>,
    /// When the present round of cheap ones ends, and how many it has had.
    round: (Time, usize),
}

impl Leads {
    pub(super) fn note(&mut self, lead: Lead, rng: &mut impl Rng) {
        if let Some(old) = self.leads.iter_mut().find(|old| old.peer == lead.peer) {
            if !lead.seats.is_subset(&old.seats) {
                old.seats.add(&lead.seats);
                old.tries = old.tries.min(TRIES - 1);
            }
            old.is_cheap &= lead.is_cheap;
            old.is_source &= lead.is_source;
            if !lead.is_cheap && !lead.is_source {
                // It has answered, and the answer did not fit.
                old.due = old.due.min(lead.due);
            }
            return;
        }
        let cheap: Vec<_> = (0..self.leads.len()).filter(|at| self.leads[*at].is_cheap).collect();
        if lead.is_cheap && cheap.len() >= CHEAP_KEPT {
            self.leads[cheap[rng.random_range(0..cheap.len())]] = lead;
        } else if self.leads.len() < KEPT {
            self.leads.push(lead);
        }
    }

    /// Whether a peer was asked for its claim, and has had its time.
    pub(super) fn has_failed(&self, peer: Peer) -> bool {
        self.leads.iter().any(|lead| lead.peer == peer && lead.tries >= 2)
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.leads.iter().filter(|lead| lead.tries < TRIES).map(|lead| lead.due).min()
    }

    /// The leads to follow now, each with the seats that are still unseen.
    pub(super) fn take_due<P>(&mut self, seen: &Seats, scene: &Scene, io: &mut Io<P>) -> Vec<Lead> {
        let now = io.now;
        self.leads.iter_mut().for_each(|lead| lead.seats.remove(seen));
        self.leads.retain(|lead| !lead.seats.is_empty());
        if self.round.0 <= now {
            self.round = (now + scene.times.round(now), 0);
        }
        self.leads.sort_by_key(|lead| (lead.tries, !lead.is_source, Reverse(lead.seats.len())));
        let mut due = Vec::new();
        for lead in self.leads.iter_mut().filter(|lead| lead.due <= now && lead.tries < TRIES) {
            if lead.is_cheap && self.round.1 >= CHEAP_PER_ROUND {
                lead.due = self.round.0;
                continue;
            }
            self.round.1 += usize::from(lead.is_cheap);
            due.push(lead.clone());
            let patience = if let Peer::Node(node) = lead.peer {
                scene.patience(node, &io.peers)
            } else {
                scene.times.far
            };
            (lead.tries, lead.due) = (lead.tries + 1, now + patience.max(scene.times.round(now)));
        }
        due
    }
}
