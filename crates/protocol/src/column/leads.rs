//! Rules 8 and 10: votes that a node outside the column has shown, and when it is asked for them.
//!
//! It may be their last holder. But its sums are coarse, and would be in the way of whatever the column still has to
//! send. So it is asked only once the column has run dry.

use std::collections::BTreeMap;

use types::Seats;

use super::times::{NEVER, SLACK, Times};
use crate::{Peer, Time};

/// One duty's leads.
#[derive(Debug, Default)]
pub(super) struct Leads {
    /// What each asker last held that we lacked, and the earliest for asking it.
    held: BTreeMap<Peer, (Seats, Time)>,
    grew_at: Time,
}

impl Leads {
    pub(super) fn grew(&mut self, now: Time) {
        self.grew_at = now;
    }

    /// When no vote will have come for two rounds, or for one once time is short.
    pub(super) fn dry_at(&self, times: &Times) -> Time {
        let round = times.round();
        (self.grew_at + 2 * round).min((self.grew_at + round).max(times.last_call + 2 * SLACK))
    }

    /// An asker that asks again does not put its turn off.
    pub(super) fn note(&mut self, peer: Peer, seats: Seats, due: Time) {
        self.held.entry(peer).or_insert((Seats::new(), due)).0 = seats;
    }

    /// Who is to be asked now, and for what. Drops what has been `seen` meanwhile.
    pub(super) fn take_due(&mut self, seen: &Seats, times: &Times, now: Time) -> Vec<(Peer, Seats)> {
        let is_dry = self.dry_at(times) <= now;
        self.held.retain(|_, (seats, _)| !seats.is_subset(seen));
        let due = self.held.extract_if(.., |_, (_, due)| is_dry && *due <= now);
        due.map(|(peer, (seats, _))| (peer, seats)).collect()
    }

    pub(super) fn next_due(&self, times: &Times) -> Time {
        self.held.values().map(|(_, due)| self.dry_at(times).max(*due)).min().unwrap_or(NEVER)
    }
}
