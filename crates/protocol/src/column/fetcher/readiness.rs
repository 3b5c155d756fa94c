//! Rule 6: whether the node has caught up with its peers. It may lose that again.

use std::time::Duration;

use crate::column::policy::{LONGEST_TRIP, SKEW, SLACK};
use crate::{Peer, Time};

/// With no answer from a roster peer for this many slots, a node no longer knows what it lacks.
const LONELY_SLOTS: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct Readiness {
    is_ready: bool,
    has_been_ready: bool,
    /// When a roster peer first answered, since the node started or last lost touch, and when one last did.
    heard: Option<(Time, Time)>,
    /// When it asked many peers at once what they hold, since then.
    polled_at: Option<Time>,
    /// The first that has agreed with a digest of ours since then, and whether enough have.
    agreed: Option<Peer>,
    is_vouched_for: bool,
    /// When the core asked to be run again.
    due: Option<Time>,
}

impl Readiness {
    pub(crate) fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub(crate) fn expect_run(&mut self, due: Option<Time>) {
        self.due = due;
    }

    pub(crate) fn caught_up(&mut self) {
        (self.is_ready, self.has_been_ready) = (true, true);
    }

    /// The only node of a roster has nobody to ask. If it starts after the votes, builders may hold sums of its last life.
    pub(crate) fn run_alone(&mut self, are_votes_to_come: bool) {
        if are_votes_to_come || self.has_been_ready {
            self.caught_up();
        }
    }

    /// Whether the digest that is sent now should go to many peers. That is so once for each catching up.
    pub(crate) fn take_poll(&mut self, now: Time) -> bool {
        let is_due = !self.is_ready && self.heard.is_some() && self.polled_at.is_none();
        self.polled_at = self.polled_at.or(is_due.then_some(now));
        is_due
    }

    /// A peer holds just what we do. One alone may be lying.
    pub(crate) fn agreed(&mut self, peer: Peer, is_only_peer: bool) {
        self.is_vouched_for |= *self.agreed.get_or_insert(peer) != peer || is_only_peer;
    }

    /// Liars agree at once, so all who were asked get the time for a handshake and a reply.
    pub(crate) fn is_vouched_for(&self, now: Time, have_all_replied: bool) -> bool {
        self.is_vouched_for
            && self.polled_at.is_some_and(|at| have_all_replied || now >= at + 2 * LONGEST_TRIP)
    }

    pub(crate) fn heard(&mut self, now: Time) {
        self.heard = Some((self.heard_since().unwrap_or(now), now));
    }

    pub(crate) fn heard_since(&self) -> Option<Time> {
        self.heard.map(|(first, _)| first)
    }

    /// Whether it has been in touch with a peer ever since a slot with this start began.
    pub(crate) fn has_seen_start(&self, start: Time) -> bool {
        self.heard_since().is_some_and(|first| first <= start + SLACK)
    }

    /// Begins again after a stall, which a leap of the clock looks like too, and after too long with no peer.
    pub(crate) fn advance(&mut self, now: Time, slot: Duration) {
        self.heard = self.heard.map(|(first, last)| (first.min(now), last.min(now)));
        let has_stalled = self.due.take_if(|due| now.since(*due) > (slot / 8).max(2 * SKEW)).is_some();
        if has_stalled || self.heard.is_some_and(|(_, last)| now.since(last) > slot * LONELY_SLOTS) {
            *self = Self { has_been_ready: self.has_been_ready, due: self.due, ..Self::default() };
        }
    }
}
