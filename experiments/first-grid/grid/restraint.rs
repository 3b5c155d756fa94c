//! When a lead is followed.
//!
//! Asking too soon does harm twice: it fetches what is on its way, with the processor that would have counted
//! it, and it lets in a sum that the mergers' own then cut across. So a lead waits while the mergers deliver,
//! the longer the less we have reason to trust it, but never past the time that the deadline allows.

use std::ops::Range;
use std::time::Duration;

use types::{Seat, Seats};

use super::context::Context;
use super::duty::spend;
use super::round::Round;
use super::state::Lead;
use crate::{CommitteeIndex, Message, Peer, Point, Row, Time};

/// The longest gap between the waves of a busy merger, and how long past one-third slot waves are waited for.
pub(super) const WAVE_GAP_MS: f64 = 140.0;
const LAST_CALL_MS: f64 = 520.0;
/// How long past one-third slot an offer waits if we did not invite it: one of a subtree, and one of more.
const UNINVITED_MS: f64 = 200.0;
pub(super) const UNINVITED_TOTAL_MS: f64 = 750.0;
/// With votes being sought for more duties than this, the trouble is general, and a node must spare its strength.
pub(super) const FEW_DUTIES: usize = 8;
/// What is done for a duty costs less where there are few rows, so then it may be more, up to this many subtrees.
const FEW_SUBTREES: usize = 100;
/// A merger with this many leads takes the cells to be still growing.
const MANY_LEADS: usize = 8;
/// Sums that cut across each other mostly come to contain each other. For each kind: the quiet after which we stop
/// hoping for that, and the latest time past one-third slot.
const STAND_INS_AGREE_MS: (f64, f64) = (150.0, 750.0);
const CELLS_AGREE_MS: (f64, f64) = (200.0, 600.0);
const ROOTS_AGREE_MS: (f64, f64) = (200.0, 700.0);
const TOTALS_AGREE_MS: (f64, f64) = (200.0, 750.0);
/// Each counted message takes this long to drain from a bucket. While it holds the second figure, votes are pouring in,
/// and nothing is cut until the third past one-third slot.
pub(super) const DROP: Duration = Duration::from_millis(12);
pub(super) const POURING: Duration = Duration::from_millis(100);
const POURING_UNTIL_MS: f64 = 1050.0;
/// A wave with this many new votes of a row, or a quarter of them, shows that more are coming; for this long.
const FLOWING_SEATS: usize = 16;
const FLOWS_MS: (f64, f64) = (200.0, 900.0);
/// How often part of a total is asked for in vain, while the trouble is general.
const CUTS_SOUGHT: usize = 3;
/// How often doubtful leads may ask for what others failed to bring, and the pace of good ones.
const RETRIES: usize = 4;
const RETRY_PACE_MS: f64 = 120.0;

impl<P: Point> Round<P> {
    /// While our mergers are still sending, what we lack is most likely on its way, and to fetch it too would
    /// load a network that is behind already.
    pub(super) fn is_settled(&self, committee: CommitteeIndex, cx: &Context<P>) -> bool {
        cx.now >= self.duty(committee).pushed_at + cx.wait(WAVE_GAP_MS) + cx.lag / 2
    }

    pub(super) fn note_inflow(&mut self, merger: Peer, message: &Message, cx: &Context<P>) {
        let duty = self.duty_mut(message.committee);
        let news = message.seats.difference(&duty.claimed_by(merger));
        duty.inflow.retain(|(_, at)| cx.now < *at + cx.wait(WAVE_GAP_MS) + cx.lag);
        if !news.is_subset(duty.count.seen()) && !cx.links.is_distrusted(merger) {
            duty.stirred_at = cx.now;
        }
        duty.inflow.push((news, cx.now));
    }

    /// Until when a row's votes count as still coming in our mergers' waves. Its mergers are then only slow, and a
    /// stand-in's sum would cut across theirs.
    fn flows_until(&self, committee: CommitteeIndex, home: Row, cx: &Context<P>) -> Option<Time> {
        let subtree = self.committee(committee).subtree(home);
        let least = (Seat::range(subtree.clone()).len() / 4).clamp(1, FLOWING_SEATS);
        let inflow =
            self.duty(committee).inflow.iter().filter(|(news, _)| news.count_in(subtree.clone()) >= least);
        let last = inflow.map(|(_, at)| *at).max()?;
        Some(self.after_quiet(last, FLOWS_MS, cx))
    }

    /// When a trickle of pushes may put repair off no longer, if the deadline is to be kept.
    pub(super) fn last_call(&self, cx: &Context<P>) -> Range<Time> {
        self.view.third() + cx.wait(LAST_CALL_MS) + cx.lag * 2 / 5..self.view.at(2.0 / 3.0)
    }

    pub(super) fn time_to_ask(&self, committee: CommitteeIndex, lead: &Lead, cx: &Context<P>) -> Time {
        if cx.links.is_distrusted(lead.peer) {
            let last_call = self.last_call(cx);
            return lead.ask_at.max(if self.is_crowded() { last_call.end } else { last_call.start });
        }
        if lead.is_original {
            return lead.ask_at;
        }
        // A sum from just anyone, counted ahead of the mergers' own, could cut across them all.
        let is_early = !lead.is_preferred && self.has_mergers(committee, cx);
        let mut ask_at = if is_early {
            lead.ask_at.max(self.view.third() + cx.wait(UNINVITED_MS) + cx.lag)
        } else {
            lead.ask_at
        };
        if self.place.i_merge(committee) {
            return ask_at.max(self.time_to_mend(committee, lead, cx));
        }
        let duty = self.duty(committee);
        if let Some(home) = self.committee(committee).common_home(&lead.seats) {
            let is_crossed =
                duty.count.tally(&lead.value).is_some_and(|tally| tally.shared(&lead.seats).is_none());
            if is_crossed && self.is_crowded() {
                return ask_at.max(self.after_quiet(lead.renewed_at, STAND_INS_AGREE_MS, cx));
            }
            return self
                .flows_until(committee, home, cx)
                .filter(|_| {
                    self.place.merger_for(lead.peer, committee).is_none() && self.has_mergers(committee, cx)
                })
                .map_or(ask_at, |until| until.max(ask_at));
        }
        let (settled_at, last_call) =
            (duty.pushed_at + cx.wait(WAVE_GAP_MS) + cx.lag / 2, self.last_call(cx));
        if self.is_crowded() && self.is_owed(cx) {
            ask_at = ask_at.max(self.after_quiet(duty.stirred_at, ROOTS_AGREE_MS, cx));
        }
        if is_early && !self.digests.has_few_peers() {
            // The peers that we chose ourselves can offer the same total.
            return ask_at.max(self.view.third() + cx.wait(UNINVITED_TOTAL_MS));
        }
        if cx.settings.hold_back
            && self.has_mergers(committee, cx)
            && cx.now < last_call.start
            && self.is_thin_claim(lead.peer, committee)
        {
            return ask_at.max(last_call.start);
        }
        ask_at.max(if cx.now < last_call.end { settled_at.min(last_call.start) } else { settled_at })
    }

    /// When a merger may ask for cells that cut across its own. While many do, they are still growing, and their
    /// mergers' next ones will contain ours. Only a cell that is much fuller cannot wait for that.
    fn time_to_mend(&self, committee: CommitteeIndex, lead: &Lead, cx: &Context<P>) -> Time {
        let duty = self.duty(committee);
        if duty.leads_open < MANY_LEADS || !self.is_owed(cx) {
            return Time(0);
        }
        let (seen, news) = (duty.count.seen(), lead.seats.difference(duty.count.seen()));
        let is_much_fuller = |subtree: &Seats| {
            let (theirs, ours) = (lead.seats.intersection(subtree), seen.intersection(subtree));
            theirs.len() * 7 > ours.len() * 8 || theirs.is_disjoint(&ours)
        };
        if self.subtrees_of(committee, &news).iter().any(is_much_fuller) {
            return Time(0);
        }
        self.after_quiet(lead.renewed_at, CELLS_AGREE_MS, cx)
    }

    /// When to ask for part of a total, if ever. Totals mostly come to contain each other by themselves, and a cut
    /// costs a chain of requests, so it waits until the duty is quiet or time is short.
    pub(super) fn time_to_cut(&self, committee: CommitteeIndex, cx: &Context<P>) -> Option<Time> {
        let duty = self.duty(committee);
        if !self.is_crowded() {
            let quiet_at = duty.grew_at + cx.wait(TOTALS_AGREE_MS.0) + cx.lag / 2;
            return Some(if self.is_owed(cx) { quiet_at.min(self.last_call(cx).start) } else { quiet_at });
        }
        let in_vain = duty.cuts_sought.iter().filter(|held| **held == duty.count.seen().len()).count();
        (self.is_owed(cx) && in_vain < CUTS_SOUGHT)
            .then(|| self.after_quiet(duty.grew_at, TOTALS_AGREE_MS, cx))
    }

    /// When a quiet that began at `since` has lasted long enough, or can be waited for no longer.
    pub(super) fn after_quiet(&self, since: Time, (quiet, latest): (f64, f64), cx: &Context<P>) -> Time {
        let quiet_at = since + cx.wait(quiet) + cx.lag / 2;
        if self.is_owed(cx) {
            quiet_at.min(self.view.third() + cx.wait(latest) + cx.lag / 4)
        } else {
            quiet_at
        }
    }

    /// Until when votes pour in. Any cut would be out of date before it was made, and takes the checker from them.
    pub(super) fn pours_until(&self, committee: CommitteeIndex, cx: &Context<P>) -> Option<Time> {
        let until =
            (self.duty(committee).drained_at - POURING).min(self.view.third() + cx.wait(POURING_UNTIL_MS));
        (self.view.third()..until).contains(&cx.now).then_some(until)
    }

    /// Whether the deadline is still to come.
    pub(super) fn is_owed(&self, cx: &Context<P>) -> bool {
        cx.now < self.view.at(2.0 / 3.0)
    }

    /// Whether stuck votes may be sought far and wide. That costs dozens of requests, each of which may cause more.
    /// Mergers do it for everyone; others only while they have few duties to do it for.
    pub(super) fn may_cast_about(&self, committee: CommitteeIndex, cx: &Context<P>) -> bool {
        self.digests.has_few_peers()
            || (self.is_owed(cx) && (self.place.i_merge(committee) || !self.is_crowded()))
    }

    /// Whether votes are being sought for so many duties that what is done for each must be cheap.
    pub(super) fn is_crowded(&self) -> bool {
        self.duties_sought > FEW_DUTIES.max(FEW_SUBTREES / self.place.topology.rows().len())
    }

    /// Some votes are never to be had, such as those that pad a hostile sum, and must not keep us asking. But while
    /// votes are owed, good leads are only paced: a ration could be used up by bad ones.
    pub(super) fn may_retry(&mut self, committee: CommitteeIndex, lead: &Lead, cx: &Context<P>) -> bool {
        let is_good = lead.is_preferred && !cx.links.is_distrusted(lead.peer) && self.is_owed(cx);
        // A late batch that overlaps has only its sender to split it, and is asked for once.
        if lead.is_original && !self.is_owed(cx) && !cx.links.is_distrusted(lead.peer) {
            return true;
        }
        if !self.is_owed(cx) && self.is_crowded() {
            return false;
        }
        let duty = self.duty_mut(committee);
        if !is_good {
            return spend(&mut duty.retries, RETRIES);
        }
        let turn = duty.retried_at + cx.wait(RETRY_PACE_MS) + cx.lag / 2;
        if cx.now != duty.retried_at && cx.now < turn {
            duty.wake_at(turn);
            return false;
        }
        duty.retried_at = cx.now;
        true
    }
}
