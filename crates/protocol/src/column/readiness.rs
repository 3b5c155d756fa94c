//! Rule 16: whether the node has caught up with its peers. It may lose that again.

use std::time::Duration;

use super::times::{SKEW, SLACK};
use crate::{Peer, Time};

/// With no answer from a roster peer for this many slots, a node no longer knows what it lacks.
const LONELY_SLOTS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Readiness {
    is_ready: bool,
    /// When a roster peer first answered, since the node started or last lost touch, and when one last did.
    heard: Option<(Time, Time)>,
    /// The first that has agreed with a digest of ours since then.
    agreed: Option<Peer>,
    /// When the core asked to be run again.
    pub(super) due: Option<Time>,
}

impl Readiness {
    pub(super) fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub(super) fn caught_up(&mut self) {
        self.is_ready = true;
    }

    /// Whether another has agreed before this one. One alone may be lying.
    pub(super) fn is_second_to_agree(&mut self, peer: Peer) -> bool {
        *self.agreed.get_or_insert(peer) != peer
    }

    pub(super) fn heard(&mut self, now: Time) {
        self.heard = Some((self.heard_since().unwrap_or(now), now));
    }

    pub(super) fn heard_since(&self) -> Option<Time> {
        self.heard.map(|(first, _)| first)
    }

    /// Whether it has been in touch with a peer ever since a slot with this start began.
    pub(super) fn has_seen_start(&self, start: Time) -> bool {
        self.heard_since().is_some_and(|first| first <= start + SLACK)
    }

    /// Begins again after a stall, which a leap of the clock looks like too, and after too long with no peer.
    pub(super) fn advance(&mut self, now: Time, slot: Duration) {
        self.heard = self.heard.map(|(first, last)| (first.min(now), last.min(now)));
        let has_stalled = self.due.take_if(|due| now.since(*due) > (slot / 8).max(2 * SKEW)).is_some();
        if has_stalled || self.heard.is_some_and(|(_, last)| now.since(last) > slot * LONELY_SLOTS) {
            (self.is_ready, self.heard, self.agreed) = (false, None, None);
        }
    }
}
