//! One slot's repair, and the small questions that the shell puts to it.

use types::Seats;

use super::allowance::Allowance;
use super::audit::Audit;
use super::digests::Digests;
use super::neighbours::Neighbours;
use super::referrals::Referrals;
use super::repair::{Lacking, Repair};
use super::requests::{Ask, Requests};
use super::richest::Richest;
use super::walk::Walk;
use crate::column::handover::Standing;
use crate::column::policy::{NEVER, TICK, Times};
use crate::column::spread::Following;
use crate::column::tally::Duty;
use crate::{Peer, Point, Time};

#[derive(Debug, Default)]
pub(super) struct Timers {
    /// Since when a round has been due, and has waited only for checks.
    pub(super) round: Option<Time>,
    /// When the last round of repair was, how many have found nothing amiss since one did, and when a pool last grew.
    pub(super) last_round: Option<Time>,
    pub(super) calm_rounds: u32,
    /// When a round last sent digests.
    pub(super) compared_at: Time,
    /// Until when a reply that differed, even by less, shows that repair may still be under way elsewhere.
    pub(super) unsettled_until: Time,
    /// When the next is due at the latest, because a reply has shown that much is amiss.
    pub(super) hurried: Option<Time>,
    /// How many digests have been sent ahead of the rounds in order to catch up, and the earliest for another.
    pub(super) catching_up: (u32, Time),
    pub(super) grew_at: Time,
    /// The earliest for more cuts to be sought.
    rested_at: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    pub(super) duties: Vec<Lacking>,
    pub(super) allowance: Allowance,
    pub(super) digests: Digests,
    pub(super) richest: Richest,
    pub(super) timers: Timers,
    pub(crate) audit: Audit,
    pub(crate) neighbours: Neighbours,
    pub(crate) referrals: Referrals,
}

/// One duty's repair, out of a slot that may be run again.
pub(crate) struct Unfinished(Lacking);

impl Fetcher {
    pub(crate) fn new(duties: usize) -> Self {
        Fetcher { duties: (0..duties).map(|_| Lacking::default()).collect(), ..Fetcher::default() }
    }

    /// The slot begins again.
    pub(crate) fn rewind(&mut self) {
        (self.digests, self.timers, self.audit, self.neighbours) = Default::default();
        self.duties.iter_mut().for_each(Lacking::begin_again);
    }

    pub(crate) fn suspend(&mut self, at: usize) -> Unfinished {
        self.duties[at].begin_again();
        Unfinished(std::mem::take(&mut self.duties[at]))
    }

    pub(crate) fn resume(&mut self, at: usize, Unfinished(lacking): Unfinished) {
        self.duties[at] = lacking;
    }

    pub(crate) fn repair<'a, P>(
        &'a mut self,
        duty: &'a Duty<P>,
        following: &'a mut Following,
        links: Standing,
    ) -> Repair<'a, P> {
        self.duties[usize::from(duty.committee)].repair(&mut self.allowance, duty, following, links)
    }

    /// What has been asked of whom.
    pub(crate) fn requests(&self, at: usize) -> &Requests {
        &self.duties[at].requests
    }

    /// Whether a sum of these seats answers what a peer was asked, and is within its quota. If so, it uses that.
    pub(crate) fn take_answer(&mut self, at: usize, peer: Peer, seats: &Seats) -> bool {
        self.duties[at].requests.take_answer(peer, seats)
    }

    /// A peer is to be asked by this time.
    pub(crate) fn plan(&mut self, at: usize, ask: Ask, peer: Peer, seats: &Seats, due: Time) {
        self.duties[at].requests.plan(ask, peer, seats, due);
    }

    pub(crate) fn walk(&self, at: usize) -> &Walk {
        &self.duties[at].walk
    }

    /// Whether a cut along these seats is of use to us.
    pub(crate) fn seeks(&self, at: usize, seats: &Seats) -> bool {
        self.duties[at].cuts.seeks(seats)
    }

    /// Rule 12: the seats that we have been referred to their holders for.
    pub(crate) fn referred(&self, at: usize) -> &Seats {
        &self.duties[at].referred.seats
    }

    /// Whether a digest with this salt is the reply to one of ours.
    pub(crate) fn awaits(&self, from: Peer, salt: u16) -> bool {
        self.digests.awaits(from, salt)
    }

    /// Whether owed votes are being repaired: the last round found something amiss, or a neighbour is ahead.
    pub(crate) fn is_busy<P: Point>(&self, duties: &[Duty<P>]) -> bool {
        (self.timers.calm_rounds == 0 && self.timers.last_round.is_some())
            || self.neighbours.are_ahead(duties)
    }

    /// Rule 13: what digests have shown so far was of a total that may not be the one that is counted.
    pub(crate) fn forget_doubt(&mut self, at: usize) {
        self.duties[at].doubt = Default::default();
    }

    /// A pool has grown.
    pub(crate) fn grew(&mut self, now: Time) {
        self.timers.grew_at = now;
    }

    /// Has a duty's cuts sought by this time.
    pub(crate) fn wake(&mut self, at: usize, due: Time) {
        self.duties[at].due = due.min(self.duties[at].due);
    }

    pub(crate) fn cuts_due(&self) -> Time {
        self.duties.iter().map(|it| it.due).min().unwrap_or(NEVER).max(self.timers.rested_at)
    }

    /// Whether cuts may be sought now. While checks `are_behind`, what we would ask for may be among them.
    pub(crate) fn is_rested(&mut self, are_behind: bool, now: Time) -> bool {
        if are_behind {
            self.timers.rested_at = now + TICK;
        }
        self.timers.rested_at <= now
    }

    /// Whether this duty's are due. If so, the next after these wait for company.
    pub(crate) fn take_turn(&mut self, at: usize, times: &Times, now: Time) -> bool {
        let is_due = self.duties[at].due <= now;
        self.timers.rested_at = if is_due { now + times.company } else { self.timers.rested_at };
        is_due
    }

    /// The duties whose planned requests are due, a merger's first.
    pub(crate) fn due_to_ask<P>(&mut self, duties: &[Duty<P>], times: &Times, now: Time) -> Vec<usize> {
        if self.allowance.renews_at() <= now {
            self.allowance.renew(now + times.round());
        }
        let mut due = Vec::from_iter((0..duties.len()).filter(|at| self.requests(*at).next_due() <= now));
        due.sort_by_key(|at| !duties[*at].i_merge);
        due
    }

    /// When more are. Those that are due at about one time share frames.
    pub(crate) fn requests_due(&self, now: Time) -> Time {
        self.duties.iter().map(|it| it.requests.next_due()).min().unwrap_or(NEVER).max(now + TICK)
    }
}
