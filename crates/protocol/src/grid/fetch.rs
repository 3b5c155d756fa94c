//! Asking for votes that a peer says it holds and we lack.
//!
//! Each such claim is a lead. One lead at a time is followed for any seat, and the next when that one is
//! overdue. A peer that came to us unasked cannot delay a lead from one that we chose or whose job it is.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::context::Context;
use super::duty::spend;
use super::limits::ASKS_PER_DUTY;
use super::queue::Waiting;
use super::round::Round;
use crate::wire::{Delivery, Grain, Item, Subject};
use crate::{CommitteeIndex, Event, Form, Message, Peer, Point, Row, Seats, Source, Time, Value};

/// Two mergers' totals cut across each other while votes are in flight, and agree once they have landed. So a
/// pushed total is asked about only after this much quiet, and not before this long past one-third slot.
const SETTLING_MS: f64 = 80.0;
const LATE_SETTLING_MS: f64 = 250.0;
const IN_FLIGHT_MS: f64 = 150.0;
/// The longest gap between the waves of a busy merger, and how long past one-third slot waves are waited for.
const WAVE_GAP_MS: f64 = 140.0;
const LAST_CALL_MS: f64 = 520.0;
/// How long past one-third slot an offer waits if we did not invite it: one of a subtree, and one of more.
const UNINVITED_MS: f64 = 200.0;
const UNINVITED_TOTAL_MS: f64 = 750.0;
const SUBSCRIBED_VALUES: usize = 4;
const RETRIES: usize = 4;
const RETRY_PACE_MS: f64 = 120.0;
/// Votes from more sources than this are not stuck, but slow.
pub(super) const MOST_SOURCES: usize = 16;
/// The peer may have to ask in turn.
const RELAYING: Duration = Duration::from_millis(40);

/// Votes that a peer claims and we lack.
pub(super) struct Lead {
    pub(super) peer: Peer,
    value: Arc<Value>,
    seats: Seats,
    ask_at: Time,
    state: State,
    /// When it was first due to bring some of these seats.
    first_overdue_at: Option<Time>,
    is_preferred: bool,
    /// It is a batch that overlaps, so that only its unseen members are of use.
    is_original: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    New,
    Asked { overdue_at: Time, answers_before: usize },
    Overdue,
}

/// The seats that we hold or have asked for.
struct Coming {
    from_the_preferred: Seats,
    from_anyone: Seats,
}

impl Lead {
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
        cx: &Context<P>,
    ) {
        if !cx.links.is_stranger(peer, cx.now) {
            self.add_lead(peer, committee, value, None, cx.now, cx);
        }
        // It may be a stand-in's, showing votes that we carry.
        self.duty_mut(committee).wake_at(cx.now);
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
        if self.duty(message.committee).count.screen(message).is_err() {
            self.keep_overlapping(waiting);
        }
        let original = (message.form != Form::Merge).then_some(&message.seats);
        self.add_lead(peer, message.committee, &message.value, original, ask_at, cx);
    }

    /// The lead is on one single's or batch's `seats`, or else on all that the peer claims.
    fn add_lead(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        value: &Arc<Value>,
        seats: Option<&Seats>,
        ask_at: Time,
        cx: &Context<P>,
    ) {
        let is_rightful = self.place.merger_for(peer, committee).is_some();
        let is_preferred = (is_rightful || self.digests.chose(peer)) && !cx.links.is_distrusted(peer);
        let duty = self.duty_mut(committee);
        let dealings = duty.with(peer);
        let is_original = seats.is_some();
        seats.inspect(|seats| dealings.claims.add(value, seats));
        let Some(seats) = seats.or(dealings.claims.get(value)).cloned() else { return };
        let unseen = seats.difference(duty.count.seen());
        if unseen.is_empty() {
            return;
        }
        // Votes that have been missing since an older lead have waited long enough. Nor may a peer that sends
        // anew get more time for what it was asked before.
        let is_older =
            |lead: &Lead| lead.peer == peer && lead.value == *value && lead.seats.is_subset(&seats);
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
            state,
            first_overdue_at,
            is_preferred,
            is_original,
        });
        duty.wake_at(ask_at.min(first_overdue_at.unwrap_or(ask_at).max(cx.now)));
    }

    pub(super) fn fetch(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        let duty = self.duty_mut(committee);
        let mut leads = std::mem::take(&mut duty.leads);
        leads.retain(|lead| !lead.seats.is_subset(duty.count.seen()) && cx.links.is_open(lead.peer));
        if leads.is_empty() {
            return;
        }
        let at_hand = self.duty(committee).count.seen().union(&self.unchecked(committee, cx));
        let mut coming = Coming { from_the_preferred: at_hand.clone(), from_anyone: at_hand.clone() };
        let mut let_down = Seats::new();
        for lead in &mut leads {
            match lead.state {
                State::Asked { overdue_at, .. } if overdue_at > cx.now => {
                    coming.expect(lead, cx);
                    self.duty_mut(committee).wake_at(overdue_at);
                }
                State::Asked { answers_before, .. } => {
                    lead.state = State::Overdue;
                    if self.duty_mut(committee).with(lead.peer).answers_taken == answers_before {
                        cx.links.let_us_down(lead.peer);
                    }
                    self.cast_about(committee, lead, &lead.seats.difference(&at_hand), cx);
                }
                State::Overdue | State::New => {}
            }
            if lead.state == State::New && lead.first_overdue_at.is_some_and(|at| at <= cx.now) {
                self.cast_about(committee, lead, &lead.seats.difference(&at_hand), cx);
            }
            if lead.state == State::Overdue || lead.first_overdue_at.is_some_and(|at| at <= cx.now) {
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
            if news.is_empty() || !cx.is_live(lead.peer) {
                continue;
            }
            let ask_at = self.time_to_ask(committee, lead, cx);
            if ask_at > cx.now {
                self.duty_mut(committee).wake_at(ask_at);
            } else if !news.is_subset(&let_down) || self.may_retry(committee, lead, cx) {
                let (want, grain) = self.request_for(committee, lead, &news);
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

    /// Some votes are never to be had, such as those that pad a hostile sum, and must not keep us asking. But while
    /// votes are owed, good leads are only paced: a ration could be used up by bad ones.
    fn may_retry(&mut self, committee: CommitteeIndex, lead: &Lead, cx: &Context<P>) -> bool {
        let is_good =
            lead.is_preferred && !cx.links.is_distrusted(lead.peer) && cx.now < self.view.at(2.0 / 3.0);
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

    /// A good lead did not bring these votes in time. They may be stuck in sums, which their sources can always cut;
    /// or the peer withholds them, and any other may have them by now.
    fn cast_about(&mut self, committee: CommitteeIndex, lead: &Lead, seats: &Seats, cx: &mut Context<P>) {
        let unsought = seats.difference(&self.duty(committee).sought_at_source);
        if unsought.is_empty() || !lead.is_preferred {
            return;
        }
        self.duty_mut(committee).sought_at_source.add(&unsought);
        let sources = self.towards_sources(committee, &unsought, cx);
        if sources.len() <= MOST_SOURCES {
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

    /// While our mergers are still sending, what we lack is most likely on its way, and to fetch it too would
    /// load a network that is behind already.
    pub(super) fn is_settled(&self, committee: CommitteeIndex, cx: &Context<P>) -> bool {
        cx.now >= self.duty(committee).pushed_at + cx.wait(WAVE_GAP_MS) + cx.lag / 2
    }

    pub(super) fn note_inflow(&mut self, merger: Peer, message: &Message, cx: &Context<P>) {
        let duty = self.duty_mut(message.committee);
        let news = message.seats.difference(&duty.claimed_by(merger));
        duty.inflow.retain(|(_, at)| cx.now < *at + cx.wait(WAVE_GAP_MS) + cx.lag);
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

    fn time_to_ask(&self, committee: CommitteeIndex, lead: &Lead, cx: &Context<P>) -> Time {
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
            return ask_at;
        }
        if let Some(home) = self.committee(committee).common_home(&lead.seats) {
            return self
                .flows_until(committee, home, cx)
                .filter(|_| is_early)
                .map_or(ask_at, |until| until.max(ask_at));
        }
        let (settled_at, last_call) =
            (self.duty(committee).pushed_at + cx.wait(WAVE_GAP_MS) + cx.lag / 2, self.last_call(cx));
        if is_early && !self.digests.has_few_peers() {
            // The peers that we chose ourselves can offer the same total.
            return ask_at.max(self.view.third() + cx.wait(UNINVITED_TOTAL_MS));
        }
        if cx.settings.hold_back && cx.now < last_call.start && self.is_thin_claim(lead.peer, committee) {
            return ask_at.max(last_call.start);
        }
        ask_at.max(if cx.now < last_call.end { settled_at.min(last_call.start) } else { settled_at })
    }

    /// The seats of the merges that the checker has or will soon have.
    fn unchecked(&self, committee: CommitteeIndex, cx: &Context<P>) -> Seats {
        let duty = self.duty(committee);
        let soon = duty.waiting.iter().filter(|waiting| self.held_until(waiting, cx).is_none());
        soon.fold(duty.checking.clone(), |all, waiting| all.union(&waiting.message.seats))
    }

    /// A merger asks by subtree, to keep its pieces fine. Anyone else takes a whole total if that fits.
    fn request_for(&self, committee: CommitteeIndex, lead: &Lead, news: &Seats) -> (Seats, Grain) {
        if lead.is_original {
            return (news.clone(), Grain::Exact);
        }
        let by_subtree =
            self.place.i_merge(committee) || self.committee(committee).common_home(&lead.seats).is_some();
        let (scopes, grain) = match by_subtree {
            true => (self.subtrees_of(committee, news), Grain::Cells),
            false => (vec![self.committee(committee).all()], Grain::Total),
        };
        let mut want = Seats::new();
        for scope in scopes {
            // What the peer lacks is no obstacle, so long as it lies in pieces of its own.
            let held = self.duty(committee).count.tally(&lead.value).map(|tally| {
                let shared = tally.shared(&lead.seats.intersection(&scope)).filter(|_| !by_subtree);
                shared.map_or_else(|| tally.total().seats.clone(), |shared| shared.seats)
            });
            want.add(&scope.difference(&held.unwrap_or_default()));
        }
        (want, grain)
    }

    /// Asks a peer for all that we lack, so that it sends each vote on as it comes.
    pub(super) fn subscribe(&mut self, peer: Peer, cx: &mut Context<P>) {
        for committee in self.committees() {
            for value in self.values.clone().into_iter().take(SUBSCRIBED_VALUES) {
                let held = self.duty(committee).count.tally(&value).map(|tally| &tally.total().seats);
                let want = self.committee(committee).all().difference(held.unwrap_or(&Seats::new()));
                self.ask(peer, committee, &value, want, Grain::Total, cx);
            }
        }
    }

    pub(super) fn ask(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        value: &Arc<Value>,
        want: Seats,
        grain: Grain,
        cx: &mut Context<P>,
    ) {
        let dealings = self.duty_mut(committee).with(peer);
        let ration = if grain == Grain::Exact { ASKS_PER_DUTY / 2 } else { ASKS_PER_DUTY };
        if !want.is_empty() && dealings.asks_sent < ration {
            dealings.asks_sent += 1;
            dealings.asked.add(value, &want);

            cx.send(
                peer,
                self.slot(),
                &Item::Ask(Subject { committee, value: value.name(), seats: want.clone() }, grain),
            );
            // A request may have no answer, so it takes a ping to tell whether the peer is there at all.
            cx.ping(peer);
            cx.trace(Event::Asked { to: peer, committee, value: value.clone(), want });
        }
    }

    /// Whether any votes that a peer claims are still being sought.
    pub(super) fn is_fetching(&self) -> bool {
        self.duties.iter().any(|duty| !duty.leads.is_empty() || !duty.waiting.is_empty())
    }
}
