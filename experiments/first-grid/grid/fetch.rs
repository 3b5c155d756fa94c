//! Asking for votes that a peer says it holds and we lack.
//!
//! Each such claim is a lead. One lead at a time is followed for any seat, and the next when that one is
//! overdue. A peer that came to us unasked cannot delay a lead from one that we chose or whose job it is.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use types::Seats;

use super::context::Context;
use super::limits::OVERLAPS_PER_DUTY;
use super::round::Round;
use super::state::{Lead, State, Waiting};
use crate::wire::{Delivery, Grain};
use crate::{CommitteeIndex, Form, Peer, Point, Source, Time, Value};

/// Two mergers' totals cut across each other while votes are in flight, and agree once they have landed. So a
/// pushed total is asked about only after this much quiet, and not before this long past one-third slot.
const SETTLING_MS: f64 = 80.0;
const LATE_SETTLING_MS: f64 = 250.0;
const IN_FLIGHT_MS: f64 = 150.0;
/// Votes from more sources than this are not stuck, but slow.
pub(super) const MOST_SOURCES: usize = 16;
/// The peer may have to ask in turn.
const RELAYING: Duration = Duration::from_millis(40);

/// The seats that we hold or have asked for.
struct Coming {
    from_the_preferred: Seats,
    from_anyone: Seats,
}

impl Lead {
    fn is_overdue(&self, now: Time) -> bool {
        self.first_overdue_at.is_some_and(|at| at <= now)
    }

    fn is_relied_on<P>(&self, cx: &Context<P>) -> bool {
        self.is_preferred && !cx.links.standing(self.peer).0
    }
}

impl Coming {
    fn expect<P>(&mut self, lead: &Lead, cx: &Context<P>) {
        self.from_anyone.add(&lead.seats);
        if lead.is_relied_on(cx) {
            self.from_the_preferred.add(&lead.seats);
        }
    }
}

impl<P: Point> Round<P> {
    pub(super) fn take_offer(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        value: &Arc<Value>,
        seats: &Seats,
        ask_at: Time,
        cx: &Context<P>,
    ) {
        self.duty_mut(committee).with(peer).claims.add(value, seats);
        // A guest would answer with sums, which we may not take from it.
        if matches!(peer, Peer::Node(_)) {
            self.add_lead(peer, committee, value, (seats, false), ask_at, cx);
        }
        // It may be a stand-in's, showing votes that we carry.
        self.duty_mut(committee).wake_at(cx.now);
    }

    /// A request for a total says what its sender holds. What we lack of that is most likely on its way to us.
    pub(super) fn note_holdings(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        value: &Arc<Value>,
        want: &Seats,
        cx: &Context<P>,
    ) {
        let held = self.committee(committee).all().difference(want);
        if !held.is_empty() {
            self.take_offer(peer, committee, value, &held, cx.now + cx.wait(SETTLING_MS), cx);
        }
    }

    /// Seeks the unseen votes of a message that could not be counted as it came.
    pub(super) fn follow_up(&mut self, waiting: &Waiting, cx: &Context<P>) {
        let (Source::Peer(peer), message) = (waiting.from, &waiting.message) else { return };
        let ask_at = match (&message.form, waiting.delivery) {
            (Form::Merge, Delivery::Urgent) => (cx.now + cx.wait(SETTLING_MS) + cx.lag / 4)
                .max(self.view.third() + cx.wait(IN_FLIGHT_MS) + cx.lag),
            (Form::Merge, Delivery::Late) => cx.now + cx.wait(LATE_SETTLING_MS) + cx.lag,
            _ => cx.now,
        };
        if self.duty(message.committee).count.screen(message).is_err() && !cx.links.is_stranger(peer, cx.now)
        {
            self.keep_overlapping(waiting);
        }
        let is_original = message.form != Form::Merge;
        self.duty_mut(message.committee).with(peer).claims.add(&message.value, &message.seats);
        self.add_lead(peer, message.committee, &message.value, (&message.seats, is_original), ask_at, cx);
    }

    /// The lead is on one single's or batch's seats, or else on all that the peer claims. But if it speaks of one subtree,
    /// and is not our merger, the lead is on that alone: it may be rescuing votes, which must not wait as a total does.
    fn add_lead(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        value: &Arc<Value>,
        (seats, is_original): (&Seats, bool),
        ask_at: Time,
        cx: &Context<P>,
    ) {
        let is_rightful = self.place.merger_for(peer, committee).is_some();
        let is_preferred = (is_rightful || self.digests.chose(peer)) && !cx.links.is_distrusted(peer);
        let (members, is_apart) = (self.committee(committee), !is_rightful && !self.place.i_merge(committee));
        let subtree =
            members.common_home(seats).filter(|_| is_apart).map(|home| members.subtree(home).into());
        let scope = if is_original { seats.clone() } else { subtree.unwrap_or_else(|| members.all()) };
        let view = self.view.clone();
        let is_of_one_subtree =
            |seats: &Seats| view.committees[usize::from(committee)].common_home(seats).is_some();
        let duty = self.duty_mut(committee);
        let dealings = duty.with(peer);
        let has_answered = dealings.answers_taken > 0;
        let Some(seats) = dealings.claims.get(value).map(|claim| claim.intersection(&scope)) else { return };
        let unseen = seats.difference(duty.count.seen());
        let is_open_original = |lead: &&Lead| lead.peer == peer && lead.is_original;
        if unseen.is_empty()
            || is_original && duty.leads.iter().filter(is_open_original).count() >= OVERLAPS_PER_DUTY
        {
            return;
        }
        // Votes that have been missing since an older lead have waited long enough. Nor may a peer that sends
        // anew get more time for what it was asked before.
        let is_older = |lead: &Lead| {
            lead.peer == peer
                && lead.value == *value
                && lead.seats.is_subset(&seats)
                && (!is_apart || is_of_one_subtree(&lead.seats) == is_of_one_subtree(&seats))
        };
        let older = duty.leads.iter().position(is_older).map(|index| duty.leads.remove(index));
        let older = older.filter(|older| !older.seats.is_disjoint(&unseen));
        let ask_at = older
            .as_ref()
            .filter(|older| older.state == State::New)
            .map_or(ask_at, |older| older.ask_at.min(ask_at));
        let first_overdue_at = older.and_then(|older| older.first_overdue_at);
        let (value, state) = (value.clone(), State::New);
        duty.leads.push(Lead {
            peer,
            value,
            seats,
            ask_at,
            renewed_at: cx.now,
            state,
            first_overdue_at,
            is_preferred,
            is_original,
            has_answered,
        });
        duty.wake_at(ask_at.min(first_overdue_at.unwrap_or(ask_at).max(cx.now)));
    }

    pub(super) fn fetch(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        let duty = self.duty_mut(committee);
        let mut leads = std::mem::take(&mut duty.leads);
        leads.retain(|lead| !lead.seats.is_subset(duty.count.seen()) && cx.links.is_open(lead.peer));
        duty.leads_open = leads.len();
        if leads.is_empty() {
            return;
        }
        let at_hand = self.duty(committee).count.seen().union(&self.unchecked(committee, cx));
        let mut coming = Coming { from_the_preferred: at_hand.clone(), from_anyone: at_hand.clone() };
        let mut let_down = Seats::new();
        for lead in &mut leads {
            if let State::Asked { overdue_at, .. } = lead.state
                && overdue_at > cx.now
            {
                coming.expect(lead, cx);
                self.duty_mut(committee).wake_at(overdue_at);
            } else if lead.is_overdue(cx.now) {
                self.give_up_on(committee, lead, &at_hand, cx);
                let_down.add(&lead.seats);
            }
        }
        leads.sort_by_cached_key(|lead| {
            let is_rightful = self.place.merger_for(lead.peer, committee).is_some();
            let news = lead.seats.difference(&at_hand).len();
            (
                cx.links.standing(lead.peer).0,
                !lead.is_preferred,
                !is_rightful,
                Reverse(news),
                cx.links.round_trip(lead.peer),
            )
        });
        // Once someone has let us down, two are asked at a time.
        let mut has_spare = true;
        for lead in leads.iter_mut().filter(|lead| lead.state == State::New) {
            let news = lead.seats.difference(if lead.is_relied_on(cx) {
                &coming.from_the_preferred
            } else {
                &coming.from_anyone
            });
            if news.is_empty() || !cx.is_live(lead.peer) || self.duty(committee).is_deaf(lead.peer) {
                continue;
            }
            let mut ask_at = self.time_to_ask(committee, lead, cx);
            if self.needs_cut(committee, lead) {
                let Some(turn) = self.time_to_cut(committee, cx) else { continue };
                ask_at = ask_at.max(turn);
            }
            if ask_at > cx.now {
                self.duty_mut(committee).wake_at(ask_at);
            } else if !news.is_subset(&let_down) || self.may_retry(committee, lead, cx) {
                let (want, grain) = self.request_for(committee, lead, &news);
                if self.needs_cut(committee, lead) {
                    let duty = self.duty_mut(committee);
                    duty.cuts_sought.push(duty.count.seen().len());
                }
                self.ask(lead.peer, committee, &lead.value, want, grain, cx);
                let overdue_at =
                    *lead.first_overdue_at.get_or_insert(cx.now + cx.links.patience(lead.peer) + RELAYING);
                let duty = self.duty_mut(committee);
                lead.state = State::Asked { overdue_at, answers_before: duty.with(lead.peer).answers_taken };
                if overdue_at <= cx.now {
                    lead.state = State::Overdue;
                    continue;
                }
                duty.wake_at(overdue_at);
                if news.is_disjoint(&let_down) || !std::mem::take(&mut has_spare) {
                    coming.expect(lead, cx);
                }
            }
        }
        self.duty_mut(committee).leads = leads;
    }

    fn give_up_on(
        &mut self,
        committee: CommitteeIndex,
        lead: &mut Lead,
        at_hand: &Seats,
        cx: &mut Context<P>,
    ) {
        let dealings = self.duty_mut(committee).with(lead.peer);
        let is_answering = match lead.state {
            State::Overdue => return,
            State::New => false,
            State::Asked { answers_before, .. } => {
                lead.state = State::Overdue;
                if dealings.answers_taken == answers_before {
                    cx.links.let_us_down(lead.peer);
                }
                dealings.answers_taken > answers_before
            }
        };
        dealings.is_deaf = dealings.answers_taken == 0 && !lead.is_original;
        // One that is there and says nothing is hostile, and most likely claims votes that only it holds.
        let is_bluffing = dealings.is_deaf && cx.is_live(lead.peer);
        if !self.is_crowded() || !(is_bluffing || (is_answering && !self.place.i_merge(committee))) {
            self.cast_about(committee, lead, &lead.seats.difference(at_hand), cx);
        }
    }

    /// A good lead did not bring these votes in time. They may be stuck in sums, which their sources can always cut;
    /// or the peer withholds them, and any other may have them by now.
    fn cast_about(&mut self, committee: CommitteeIndex, lead: &Lead, seats: &Seats, cx: &mut Context<P>) {
        let unsought = seats.difference(&self.duty(committee).sought_at_source);
        if unsought.is_empty()
            || !lead.is_preferred
            || !self.may_cast_about(committee, cx)
            || self.pours_until(committee, cx).is_some()
        {
            return;
        }
        self.duty_mut(committee).sought_at_source.add(&unsought);
        let sources = self.towards_sources(committee, &unsought, cx);
        if sources.len() <= MOST_SOURCES || self.place.i_merge(committee) {
            sources
                .into_iter()
                .for_each(|(peer, seats)| self.ask(peer, committee, &lead.value, seats, Grain::Exact, cx));
        }
        if !lead.is_original {
            let (want, grain) = self.request_for(committee, lead, seats);
            for peer in self.likely_peers(2, cx).into_iter().filter(|peer| *peer != lead.peer) {
                self.ask(peer, committee, &lead.value, want.clone(), grain, cx);
            }
        }
    }

    /// The seats of the merges that the checker has or will soon have.
    pub(super) fn unchecked(&self, committee: CommitteeIndex, cx: &Context<P>) -> Seats {
        let duty = self.duty(committee);
        let soon = duty.waiting.iter().filter(|waiting| self.held_until(waiting, cx).is_none());
        soon.fold(duty.checking.clone(), |all, waiting| all.union(&waiting.message.seats))
    }

    pub(super) fn has_let_down(&self, committee: CommitteeIndex, peer: Peer, cx: &Context<P>) -> bool {
        self.duty(committee).leads.iter().any(|lead| lead.peer == peer && lead.is_overdue(cx.now))
    }

    /// Whether any votes that a peer claims are still being sought.
    pub(super) fn is_fetching(&self) -> bool {
        self.duties
            .iter()
            .any(|duty| !duty.leads.is_empty() || !duty.waiting.is_empty() || duty.supply.has_hints())
    }
}
