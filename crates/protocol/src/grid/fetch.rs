//! Asking for votes that a peer says it holds and we lack.
//!
//! Each such claim is a lead. One lead at a time is followed for any seat, and the next when that one is
//! overdue. A peer that came to us unasked cannot delay a lead from one that we chose or whose job it is.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use super::context::Context;
use super::limits::ASKS_PER_DUTY;
use super::queue::Waiting;
use super::round::Round;
use super::serve::STANDS_FOR;
use crate::wire::{Delivery, Grain, Item, Subject};
use crate::{CommitteeIndex, Event, Form, Peer, Point, Seats, Source, Time, Value};

/// Two mergers' totals cut across each other while votes are in flight, and agree once they have landed. So a
/// pushed total is asked about only after this much quiet, and not before this long past one-third slot.
const SETTLING_MS: f64 = 80.0;
const LATE_SETTLING_MS: f64 = 250.0;
const IN_FLIGHT_MS: f64 = 150.0;
/// A subscription covers this many of the slot's values. Offers cover the rest.
const SUBSCRIBED_VALUES: usize = 4;
/// Votes from more sources than this are not stuck, but slow.
pub(super) const MOST_SOURCES: usize = 16;
/// The peer may have to ask in turn.
const RELAYING: Duration = Duration::from_millis(40);

/// Votes that a peer claims and we lack.
pub(super) struct Lead {
    pub(super) peer: Peer,
    pub(super) value: Arc<Value>,
    pub(super) seats: Seats,
    pub(super) ask_at: Time,
    pub(super) renewed_at: Time,
    state: State,
    /// When it was first due to bring some of these seats.
    first_overdue_at: Option<Time>,
    pub(super) is_preferred: bool,
    /// It is a batch that overlaps, so that only its unseen members are of use.
    pub(super) is_original: bool,
    /// The peer has answered us before, and would have sent these too if they fitted.
    has_answered: bool,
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
        ask_at: Time,
        cx: &Context<P>,
    ) {
        // On an island, a builder that has only just found us may be all the company that we have.
        let is_alone = || !self.place.mates().any(|mate| cx.is_live(Peer::Node(mate)));
        if !cx.links.is_stranger(peer, cx.now) || self.digests.has_few_peers() || is_alone() {
            self.add_lead(peer, committee, value, None, ask_at, cx);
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
            self.duty_mut(committee).with(peer).claims.add(value, &held);
            self.take_offer(peer, committee, value, cx.now + cx.wait(SETTLING_MS), cx);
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
        let (is_original, has_answered) = (seats.is_some(), dealings.answers_taken > 0);
        seats.inspect(|seats| dealings.claims.add(value, seats));
        let Some(seats) = seats.or(dealings.claims.get(value)).cloned() else { return };
        let unseen = seats.difference(duty.count.seen());
        let is_open_original = |lead: &&Lead| lead.peer == peer && lead.is_original;
        if unseen.is_empty() || is_original && duty.leads.iter().filter(is_open_original).count() >= 32 {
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
            match lead.state {
                State::Asked { overdue_at, .. } if overdue_at > cx.now => {
                    coming.expect(lead, cx);
                    self.duty_mut(committee).wake_at(overdue_at);
                }
                State::Asked { answers_before, .. } => {
                    lead.state = State::Overdue;
                    let dealings = self.duty_mut(committee).with(lead.peer);
                    dealings.is_deaf = dealings.answers_taken == 0 && !lead.is_original;
                    if dealings.answers_taken == answers_before {
                        cx.links.let_us_down(lead.peer);
                    }
                    if self.duty_mut(committee).with(lead.peer).answers_taken == answers_before
                        || self.place.i_merge(committee)
                        || self.has_few_stuck()
                    {
                        self.cast_about(committee, lead, &lead.seats.difference(&at_hand), cx);
                    }
                }
                State::Overdue | State::New => {}
            }
            if lead.state == State::New && lead.first_overdue_at.is_some_and(|at| at <= cx.now) {
                let dealings = self.duty_mut(committee).with(lead.peer);
                dealings.is_deaf = dealings.answers_taken == 0 && !lead.is_original;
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
                let (want, grain) = if self.needs_cut(committee, lead) {
                    let (all, duty) = (self.committee(committee).all(), self.duty_mut(committee));
                    duty.cuts_sought.push(duty.count.seen().len());
                    (
                        all.difference(
                            duty.count.tally(&lead.value).map_or(&Seats::new(), |tally| &tally.total().seats),
                        ),
                        Grain::Rest,
                    )
                } else {
                    self.request_for(committee, lead, &news)
                };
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

    /// A good lead did not bring these votes in time. They may be stuck in sums, which their sources can always cut;
    /// or the peer withholds them, and any other may have them by now.
    fn cast_about(&mut self, committee: CommitteeIndex, lead: &Lead, seats: &Seats, cx: &mut Context<P>) {
        let unsought = seats.difference(&self.duty(committee).sought_at_source);
        // A peer that is there and says nothing is hostile, and most likely claims votes that only it holds.
        let is_bluff =
            self.duty(committee).is_deaf(lead.peer) && cx.is_live(lead.peer) && !self.has_few_stuck();
        if is_bluff || unsought.is_empty() || !lead.is_preferred || !self.may_cast_about(committee, cx) {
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

    /// Whether a lead is on a total that we have had, and that did not fit.
    fn needs_cut(&self, committee: CommitteeIndex, lead: &Lead) -> bool {
        let tally = self.duty(committee).count.tally(&lead.value);
        lead.has_answered
            && !self.is_by_subtree(committee, lead)
            && !self.digests.has_few_peers()
            && tally.is_some_and(|tally| tally.shared(&lead.seats).is_none())
    }

    fn is_by_subtree(&self, committee: CommitteeIndex, lead: &Lead) -> bool {
        self.place.i_merge(committee) || self.committee(committee).common_home(&lead.seats).is_some()
    }

    /// A merger asks by subtree, to keep its pieces fine. Anyone else takes a whole total if that fits.
    fn request_for(&self, committee: CommitteeIndex, lead: &Lead, news: &Seats) -> (Seats, Grain) {
        if lead.is_original {
            return (news.clone(), Grain::Exact);
        }
        let by_subtree = self.is_by_subtree(committee, lead);
        let (scopes, grain) = match by_subtree {
            true => (self.subtrees_of(committee, news), Grain::Cells),
            false if self.digests.has_few_peers() => (vec![self.committee(committee).all()], Grain::Rest),
            false => (vec![self.committee(committee).all()], Grain::Total),
        };
        let mut want = Seats::new();
        for scope in scopes {
            // What the peer lacks is no obstacle, so long as it lies in pieces of its own.
            let held = self.duty(committee).count.tally(&lead.value).map(|tally| {
                let shared = tally.shared(&lead.seats.intersection(&scope)).filter(|_| {
                    !by_subtree || scope != self.home(committee) || !self.place.i_merge(committee)
                });
                shared.map_or_else(|| tally.total().seats.clone(), |shared| shared.seats)
            });
            want.add(&scope.difference(&held.unwrap_or_default()));
        }
        (want, grain)
    }

    /// Asks a peer for all that we lack, so that it sends each vote on as it comes.
    pub(super) fn subscribe(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        grain: Grain,
        cx: &mut Context<P>,
    ) {
        {
            for value in self.values.clone().into_iter().take(SUBSCRIBED_VALUES) {
                let held = self.duty(committee).count.tally(&value).map(|tally| &tally.total().seats);
                let want = self.committee(committee).all().difference(held.unwrap_or(&Seats::new()));
                self.ask(peer, committee, &value, want, grain, cx);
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
        let subject = Subject { committee, value: value.name(), seats: want.clone() };
        let stands = |(earlier, at): &(Subject, Time)| *earlier == subject && cx.now < *at + STANDS_FOR / 2;
        let is_repeat = grain != Grain::Exact && dealings.standing.as_ref().is_some_and(stands);
        if !want.is_empty() && !is_repeat && dealings.asks_sent < ration {
            dealings.asks_sent += 1;
            dealings.asked.add(value, &want);
            if grain != Grain::Exact && dealings.claims.get(value).is_some() || dealings.standing.is_none() {
                dealings.standing = Some((subject.clone(), cx.now));
            }
            cx.send(peer, self.slot(), &Item::Ask(subject, grain));
            // A request may have no answer, so it takes a ping to tell whether the peer is there at all.
            cx.ping(peer);
            cx.trace(Event::Asked { to: peer, committee, value: value.clone(), want });
        }
    }

    pub(super) fn has_let_down(&self, committee: CommitteeIndex, peer: Peer, cx: &Context<P>) -> bool {
        let is_overdue = |lead: &Lead| lead.first_overdue_at.is_some_and(|at| at <= cx.now);
        !cx.links.is_distrusted(peer)
            && self.duty(committee).leads.iter().any(|lead| lead.peer == peer && is_overdue(lead))
    }

    /// Whether any votes that a peer claims are still being sought.
    pub(super) fn is_fetching(&self) -> bool {
        self.duties
            .iter()
            .any(|duty| !duty.leads.is_empty() || !duty.waiting.is_empty() || duty.supply.has_hints())
    }
}
