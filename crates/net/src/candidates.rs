//! The choice among the addresses of a roster node whose name has several, as when one IP family is broken.
//!
//! One address is in use. It is *proved* when a question on the time that was sent there is answered, since hearing
//! from an address does not show that it can be sent to. While it is in doubt, each packet goes to all of them, and
//! the first to answer takes over. Nothing is asked of a node that is not being sent to.

use std::net::SocketAddr;
use std::time::Duration;

use strum::EnumCount;

use crate::Rate;

/// The first so many of a name's addresses are used.
pub(crate) const MOST_CANDIDATES: usize = 8;
/// More than the longest round trip for which delivery is promised.
const PATIENCE: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How old a proof may be if the node is silent, and if it is not.
const RENEW_AFTER: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(8)];

/// Why a node is asked. Each reason has its own quota, so that dead nodes do not use up that of the living.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount)]
pub(crate) enum Reason {
    Routine,
    Silence,
    /// All of its addresses are asked.
    Doubt,
}

impl Reason {
    /// In questions to all nodes.
    pub(crate) fn rate(self) -> Rate {
        let per_second = if self == Self::Routine { 4 } else { 32 };
        Rate { per_second, burst: 4 * per_second }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Candidates {
    pub(crate) all: Vec<SocketAddr>,
    proved_at: Option<Duration>,
    /// The first packet since the node was last heard.
    unanswered_from: Option<Duration>,
    /// The first question since the last proof.
    asked_at: Option<Duration>,
    ask_from: Duration,
    is_in_doubt: bool,
}

impl Candidates {
    /// Those to which a packet goes besides the one in use.
    pub(crate) fn copies(&self, in_use: Option<SocketAddr>) -> impl Iterator<Item = SocketAddr> + Clone {
        self.all.iter().copied().filter(move |it| self.is_in_doubt && Some(*it) != in_use)
    }

    /// A packet is about to leave. `family_works` if another address of the family in use has lately been proved.
    pub(crate) fn sending(&mut self, now: Duration, family_works: bool) -> Option<Reason> {
        let is_silent = *self.unanswered_from.get_or_insert(now) + PATIENCE <= now;
        let is_overdue = self.asked_at.is_some_and(|at| at + PATIENCE <= now);
        let is_untried = self.proved_at.is_none() && !family_works;
        self.is_in_doubt = is_overdue || is_untried;
        let is_fresh = self.proved_at.is_some_and(|at| now < at + RENEW_AFTER[usize::from(!is_silent)]);
        match () {
            () if is_overdue && self.ask_from <= now => Some(Reason::Doubt),
            () if is_fresh || self.asked_at.is_some() => None,
            () if is_silent || is_untried => Some(Reason::Silence),
            () => Some(Reason::Routine),
        }
    }

    pub(crate) fn asked(&mut self, now: Duration, why: Reason) {
        self.asked_at.get_or_insert(now);
        if why == Reason::Doubt {
            self.ask_from = now + ASK_EVERY;
        }
    }

    /// A packet has come `from` there. Says whether to use that address, for want of a proved one.
    pub(crate) fn heard(&mut self, from: SocketAddr) -> bool {
        self.unanswered_from = None;
        self.proved_at.is_none() && self.all.contains(&from)
    }

    /// Says whether this answer is the first that was awaited.
    pub(crate) fn answered(&mut self, now: Duration) -> bool {
        let is_awaited = self.asked_at.take().is_some();
        if is_awaited {
            (self.proved_at, self.unanswered_from, self.is_in_doubt) = (Some(now), None, false);
        }
        is_awaited
    }
}
