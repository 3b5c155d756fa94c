//! When a lead is followed.
//!
//! Asking too soon does harm twice: it fetches what is on its way, with the processor that would have counted
//! it, and it lets in a sum that the mergers' own then cut across. So a lead waits while the mergers deliver,
//! the longer the less we have reason to trust it, but never past the time that the deadline allows.

use std::ops::Range;

use super::context::Context;
use super::duty::spend;
use super::fetch::Lead;
use super::round::Round;
use crate::{CommitteeIndex, Message, Peer, Point, Row, Seats, Time};

/// The longest gap between the waves of a busy merger, and how long past one-third slot waves are waited for.
pub(super) const WAVE_GAP_MS: f64 = 140.0;
const LAST_CALL_MS: f64 = 520.0;
/// How long past one-third slot an offer waits if we did not invite it: one of a subtree, and one of more.
const UNINVITED_MS: f64 = 200.0;
pub(super) const UNINVITED_TOTAL_MS: f64 = 750.0;
/// How often doubtful leads may ask for what others failed to bring, and the pace of good ones.
const CUT_QUIET_MS: f64 = 200.0;
const LAST_CUT_MS: f64 = 750.0;
const CUTS_SOUGHT: usize = 3;
pub(super) const FEW_DUTIES: usize = 8;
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

    /// Until when another row's votes count as still coming in our roots. Its mergers are then only slow, and a
    /// stand-in's sum would cut across theirs.
    fn flows_until(&self, committee: CommitteeIndex, home: Row, cx: &Context<P>) -> Option<Time> {
        let subtree = self.committee(committee).subtree(home);
        let inflow =
            self.duty(committee).inflow.iter().filter(|(news, _)| news.count_in(subtree.clone()) > 0);
        let last = inflow.map(|(_, at)| *at).max().filter(|_| home != self.place.row)?;
        Some((last + cx.wait(WAVE_GAP_MS) + cx.lag / 2).min(self.view.third() + cx.wait(UNINVITED_TOTAL_MS)))
    }

    /// When a trickle of pushes may put repair off no longer, if the deadline is to be kept.
    pub(super) fn last_call(&self, cx: &Context<P>) -> Range<Time> {
        self.view.third() + cx.wait(LAST_CALL_MS) + cx.lag * 3 / 4..self.view.at(2.0 / 3.0)
    }

    pub(super) fn time_to_ask(&self, committee: CommitteeIndex, lead: &Lead, cx: &Context<P>) -> Time {
        if cx.links.is_distrusted(lead.peer) {
            return lead.ask_at.max(self.last_call(cx).start);
        }
        if lead.is_original {
            return lead.ask_at;
        }
        // A sum from just anyone, counted ahead of the mergers' own, could cut across them all.
        let is_early = !lead.is_preferred && self.has_mergers(committee, cx);
        let ask_at = if is_early {
            lead.ask_at.max(self.view.third() + cx.wait(UNINVITED_MS) + cx.lag)
        } else {
            lead.ask_at
        };
        if self.place.i_merge(committee) {
            return ask_at.max(self.time_to_mend(committee, lead, cx));
        }
        if let Some(home) = self.committee(committee).common_home(&lead.seats) {
            let duty = self.duty(committee);
            let is_crossed =
                duty.count.tally(&lead.value).is_some_and(|tally| tally.shared(&lead.seats).is_none());
            if is_crossed && !self.has_few_stuck() {
                // Stand-ins send what they have checked so far, and will end with the same.
                let quiet_at = lead.renewed_at + cx.wait(super::hold::knob(11, 150.0));
                return ask_at.max(quiet_at.min(self.view.third() + cx.wait(UNINVITED_TOTAL_MS)));
            }
            return self
                .flows_until(committee, home, cx)
                .filter(|_| is_early)
                .map_or(ask_at, |until| until.max(ask_at));
        }
        let (settled_at, last_call) =
            (self.duty(committee).pushed_at + cx.wait(WAVE_GAP_MS) + cx.lag / 2, self.last_call(cx));
        let mut ask_at = ask_at;
        if !self.has_few_stuck() && cx.now < last_call.end {
            let calm_at = self.duty(committee).stirred_at + cx.wait(super::hold::knob(3, 200.0));
            ask_at = ask_at.max(calm_at.min(self.view.third() + cx.wait(super::hold::knob(4, 700.0))));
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
        if duty.leads_open < FEW_DUTIES || cx.now >= self.view.at(2.0 / 3.0) {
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
        (lead.renewed_at + cx.wait(super::hold::knob(6, 200.0)))
            .min(self.view.third() + cx.wait(super::hold::knob(7, 600.0)))
    }

    /// When to ask for part of a total, if ever. Totals mostly come to contain each other by themselves, and a cut
    /// costs a chain of requests, so it waits until the duty is quiet or time is short.
    pub(super) fn time_to_cut(&self, committee: CommitteeIndex, cx: &Context<P>) -> Option<Time> {
        let duty = self.duty(committee);
        let (quiet_at, is_owed) =
            (duty.grew_at + cx.wait(CUT_QUIET_MS) + cx.lag / 2, cx.now < self.view.at(2.0 / 3.0));
        if self.has_few_stuck() {
            return Some(if is_owed { quiet_at.min(self.last_call(cx).start) } else { quiet_at });
        }
        let last = self.view.third() + cx.wait(LAST_CUT_MS);
        let fruitless = duty.cuts_sought.iter().filter(|held| **held == duty.count.seen().len()).count();
        (is_owed && fruitless < CUTS_SOUGHT).then_some(quiet_at.min(last).max(duty.retried_at))
    }

    /// Whether stuck votes may be sought far and wide. That costs dozens of requests, each of which may cause more.
    /// Mergers do it for everyone; others only while they have few duties to do it for.
    pub(super) fn may_cast_about(&self, committee: CommitteeIndex, cx: &Context<P>) -> bool {
        self.digests.has_few_peers()
            || cx.now < self.view.at(2.0 / 3.0) && (self.place.i_merge(committee) || self.has_few_stuck())
    }

    pub(super) fn has_few_stuck(&self) -> bool {
        self.stuck <= FEW_DUTIES
    }

    /// Some votes are never to be had, such as those that pad a hostile sum, and must not keep us asking. But while
    /// votes are owed, good leads are only paced: a ration could be used up by bad ones.
    pub(super) fn may_retry(&mut self, committee: CommitteeIndex, lead: &Lead, cx: &Context<P>) -> bool {
        let is_good =
            lead.is_preferred && !cx.links.is_distrusted(lead.peer) && cx.now < self.view.at(2.0 / 3.0);
        if cx.now >= self.view.at(2.0 / 3.0) && !self.has_few_stuck() {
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
