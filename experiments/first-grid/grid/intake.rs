//! The door: what arrives is screened here, at no cost in signature checks, and queued or refused.

use std::sync::Arc;
use std::time::Duration;

use types::Seats;

use super::context::Context;
use super::duty::spend;
use super::gather::MAY_BE_OWED;
use super::limits::{
    ANSWERS_PER_DUTY, ASKS_PER_DUTY, DISTRUST_SLOTS, MEMBERSHIPS_PER_DUTY, MERGES_PER_DUTY, OFFERS_PER_DUTY,
    PARKED_IN_ALL, PARKED_PER_SENDER, QUEUED_FROM_API,
};
use super::round::Round;
use super::state::{Parked, Waiting};
use crate::wire::{Delivery, Grain, Item, Subject};
use crate::{
    CommitteeIndex, Event, Form, Membership, Message, Origin, Output, Peer, Point, Purpose, Refusal, Source,
    Ticket, Time, Value, Verdict,
};

/// Two honest clocks can be this far apart.
const CLOCK_ALLOWANCE: Duration = Duration::from_millis(500);
/// Stock validator clients vote a moment after one-third slot, and should not wait for a late wave.
const URGENT_GRACE: Duration = Duration::from_millis(40);

impl<P: Point> Round<P> {
    pub(super) fn take_item(&mut self, peer: Peer, item: Item, cx: &mut Context<P>) {
        if let Err(reason) = self.sort_item(peer, item, cx) {
            cx.refuse(Source::Peer(peer), Some(self.slot()), reason);
        }
    }

    fn sort_item(&mut self, peer: Peer, item: Item, cx: &mut Context<P>) -> Result<(), Refusal> {
        self.has_begun(cx)?;
        let value = match &item {
            Item::Votes(subject, ..) | Item::Offer(subject) | Item::Ask(subject, _) => {
                self.screen(subject.committee, &subject.seats, &Form::Merge)?;
                if !matches!(item, Item::Ask(..)) {
                    self.note_shown(peer, subject.committee, &subject.seats, cx);
                }
                match self.values.iter().find(|value| value.name() == subject.value) {
                    Some(value) => Some(value.clone()),
                    None => return self.park(Source::Peer(peer), Parked::Item(peer, item)),
                }
            }
            _ => None,
        };
        match (item, value) {
            (Item::Votes(Subject { committee, seats, .. }, signature, form, delivery), Some(value)) => {
                let message = Arc::new(Message { committee, value, seats, signature, form });
                self.take_votes(peer, message, delivery, cx)
            }
            (Item::Offer(Subject { committee, seats, .. }), Some(value)) => {
                let dealings = self.duty_mut(committee).with(peer);
                ration(&mut dealings.offers_taken, OFFERS_PER_DUTY)?;
                self.take_offer(peer, committee, &value, &seats, cx.now, cx);
                Ok(())
            }
            (Item::Ask(Subject { committee, seats, .. }, grain), Some(value)) => {
                let asks = &mut self.duty_mut(committee).with(peer).asks_taken;
                ration(asks, ASKS_PER_DUTY)?;
                let (slot, want) = (value.data.slot, seats.clone());
                cx.trace(Event::AskedBy { from: peer, slot, committee, value: Some(value.clone()), want });
                if grain == Grain::Total {
                    self.note_holdings(peer, committee, &value, &seats, cx);
                } else if grain == Grain::Exact {
                    self.relay(peer, committee, &value, &seats, cx);
                }
                self.take_request(peer, committee, value, seats, grain, cx);
                Ok(())
            }
            (Item::Membership(membership), _) => self.take_membership(Source::Peer(peer), membership, cx),
            (Item::Digest(salt, marks), _) => self.take_digest(peer, salt, &marks, cx),
            _ => Ok(()),
        }
    }

    fn take_votes(
        &mut self,
        peer: Peer,
        message: Arc<Message>,
        delivery: Delivery,
        cx: &mut Context<P>,
    ) -> Result<(), Refusal> {
        let (committee, from) = (message.committee, Source::Peer(peer));
        self.screen(committee, &message.seats, &message.form)?;
        let is_new = !message.seats.is_subset(self.duty(committee).count.seen());
        if is_new {
            cx.trace(Event::Arrived { from, message: message.clone() });
        }
        let is_merge = message.form == Form::Merge;
        // Identities cost nothing, so a merge from off the roster would be an unsealed bundle from anyone.
        if is_merge && delivery == Delivery::Answer && matches!(peer, Peer::Guest(_)) {
            return Err(Refusal::OutOfTurn);
        }
        if is_merge && delivery != Delivery::Answer && !self.is_due_from(peer, &message) {
            cx.links.distrust(peer, cx.now + self.view.length * DISTRUST_SLOTS);
            return Err(Refusal::OutOfTurn);
        }
        let is_from_merger = self.place.merger_for(peer, committee).is_some();
        let is_in_ration = self.duty_mut(committee).with(peer).merges_taken < MERGES_PER_DUTY;
        if is_merge && is_in_ration && delivery == Delivery::Urgent && !self.place.i_merge(committee) {
            self.note_inflow(peer, &message, cx);
        }
        let dealings = self.duty_mut(committee).with(peer);
        let delivery = match delivery {
            Delivery::Answer
                if dealings
                    .asked
                    .get(&message.value)
                    .is_some_and(|asked| !asked.is_disjoint(&message.seats)) =>
            {
                ration(&mut dealings.answers_taken, ANSWERS_PER_DUTY)?;
                dealings.is_deaf = false;
                Delivery::Answer
            }
            Delivery::Answer if is_merge => return Err(Refusal::OutOfTurn),
            // A single or a batch needs no request.
            Delivery::Answer => Delivery::Urgent,
            unasked if is_merge => ration(&mut dealings.merges_taken, MERGES_PER_DUTY).map(|()| unasked)?,
            unasked => unasked,
        };
        if is_merge || is_from_merger {
            dealings.claims.add(&message.value, &message.seats);
        }
        if is_new || delivery == Delivery::Answer {
            self.duty_mut(committee).supply.heard_from(peer);
        }
        self.note_unchecked_batch(from, &message, cx);
        let waiting = Waiting::new(from, message, delivery, cx.now);
        self.enqueue(waiting, cx)
    }

    /// The counting promise's limit on merges: only from a merger, and only in the shape of its job.
    pub(super) fn is_due_from(&self, peer: Peer, message: &Message) -> bool {
        let committee = message.committee;
        match self.place.merger_for(peer, committee) {
            Some(row) if row == self.place.row => {
                let home = self.home(committee);
                message.seats.is_subset(&home) || message.seats.is_disjoint(&home)
            }
            Some(_) => {
                self.place.i_merge(committee)
                    && self.committee(committee).common_home(&message.seats).is_some()
            }
            None => false,
        }
    }

    /// Takes a single or batch from the signer or the API. `arrived` is earlier than now if it was parked.
    pub(super) fn submit(
        &mut self,
        arrived: Time,
        ticket: Ticket,
        message: Arc<Message>,
        origin: Origin<P>,
        cx: &mut Context<P>,
    ) {
        let (from, asked_at) = match origin {
            Origin::Signer { asked_at, .. } => (Source::Signer, asked_at),
            Origin::Api => (Source::Api, arrived),
        };
        let grace = if cx.settings.clocked { MAY_BE_OWED } else { URGENT_GRACE };
        let delivery = if asked_at <= self.view.third() + grace { Delivery::Urgent } else { Delivery::Late };
        let waiting =
            Waiting { ticket: Some(ticket), ..Waiting::new(from, message.clone(), delivery, cx.now) };
        let mut attempt = || {
            self.has_begun(cx)?;
            self.screen(message.committee, &message.seats, &message.form)?;
            if message.form == Form::Merge {
                return Err(Refusal::Malformed);
            }
            if !self.values.contains(&message.value) {
                return self.park(from, Parked::Submission(arrived, ticket, message.clone(), origin));
            }
            if !message.seats.is_subset(self.duty(message.committee).count.seen()) {
                cx.trace(Event::Arrived { from, message: message.clone() });
            }
            match origin {
                Origin::Signer { point, .. } => self.count_verified(&waiting, point, cx),
                Origin::Api => self.enqueue(waiting.clone(), cx),
            }
        };
        if let Err(reason) = attempt() {
            self.turn_away(&waiting, reason, cx);
        }
    }

    /// Refuses a message. If it only overlaps, its missing votes are sought another way.
    pub(super) fn turn_away(&mut self, waiting: &Waiting, reason: Refusal, cx: &mut Context<P>) {
        cx.refuse(waiting.from, Some(self.slot()), reason);
        let message = &waiting.message;
        if matches!(reason, Refusal::Overlap | Refusal::NothingNew) {
            self.note_unchecked_batch(waiting.from, message, cx);
        }
        if let Some(ticket) = waiting.ticket {
            let verdict = match reason {
                Refusal::NothingNew if self.duty(message.committee).count.holds(message) => Verdict::Counted,
                Refusal::Overlap => {
                    Verdict::Overlap(message.seats.difference(self.duty(message.committee).count.seen()))
                }
                _ => Verdict::Refused(reason),
            };
            cx.emit(Output::Verdict(ticket, verdict));
        } else if reason == Refusal::Overlap {
            self.follow_up(waiting, cx);
        }
    }

    pub(super) fn take_membership(
        &mut self,
        from: Source,
        membership: Membership,
        cx: &mut Context<P>,
    ) -> Result<(), Refusal> {
        let committee = membership.committee;
        self.screen(committee, &membership.seats, &Form::Batch(membership.proof.clone()))?;
        if let Source::Peer(peer) = from {
            ration(&mut self.duty_mut(committee).with(peer).memberships_taken, MEMBERSHIPS_PER_DUTY)?;
            let is_ours = membership.seats.is_subset(&self.home(committee))
                || self.duty(committee).rivals.has_rival_of(&membership);
            if cx.links.is_stranger(peer, cx.now) || !is_ours {
                return Err(Refusal::OutOfTurn);
            }
        }
        if from == Source::Signer {
            self.take_good_membership(from, membership, cx);
            return Ok(());
        }
        self.queues.push_membership(from, membership, cx)
    }

    pub(super) fn learn_value(&mut self, value: Arc<Value>, cx: &mut Context<P>) {
        if self.values.iter().any(|known| known.name() == value.name()) {
            return;
        }
        self.values.push(value);
        let mut parked = std::mem::take(&mut self.parked);
        while let Some((_, entry)) = parked.pop() {
            match entry {
                Parked::Item(peer, item) if cx.links.is_open(peer) => self.take_item(peer, item, cx),
                Parked::Item(..) => {}
                Parked::Submission(at, ticket, message, origin) => {
                    self.submit(at, ticket, message, origin, cx)
                }
            }
        }
    }

    /// Refuses the submissions that have been parked since before `since`. A client is waiting for each.
    pub(super) fn give_up_parked(&mut self, since: Time, cx: &mut Context<P>) {
        for from in [Source::Signer, Source::Api] {
            for entry in self.parked.remove(from) {
                match entry {
                    Parked::Submission(at, ticket, ..) if at < since => {
                        cx.refuse(from, Some(self.slot()), Refusal::UnknownValue);
                        cx.emit(Output::Verdict(ticket, Verdict::Refused(Refusal::UnknownValue)));
                    }
                    _ => drop(self.parked.push(from, entry, usize::MAX)),
                }
            }
        }
    }

    fn park(&mut self, from: Source, entry: Parked<P>) -> Result<(), Refusal> {
        let limit = match from {
            Source::Peer(Peer::Node(_)) if self.parked.len() < PARKED_IN_ALL => PARKED_PER_SENDER,
            Source::Peer(_) => PARKED_PER_SENDER / 32,
            Source::Signer | Source::Api => QUEUED_FROM_API,
        };
        self.parked.push(from, entry, limit).map_err(|_| Refusal::UnknownValue)
    }

    fn has_begun(&self, cx: &Context<P>) -> Result<(), Refusal> {
        if cx.now + CLOCK_ALLOWANCE < self.view.start { Err(Refusal::TooEarly) } else { Ok(()) }
    }

    fn screen(&self, committee: CommitteeIndex, seats: &Seats, form: &Form) -> Result<(), Refusal> {
        form.screen(seats, self.view.committee(committee).ok_or(Refusal::Malformed)?)
    }

    /// Why a message is worth a check, or why not.
    pub(super) fn purpose(&self, waiting: &Waiting) -> Result<Purpose, Refusal> {
        match self.duty(waiting.message.committee).count.screen(&waiting.message) {
            Ok(_) => Ok(Purpose::New),
            Err(_) if self.is_wanted_cut(waiting) => Ok(Purpose::Asked),
            Err(_) if self.may_be_evidence(waiting) => Ok(Purpose::Evidence),
            Err(misfit) => Err(misfit.into()),
        }
    }
}

fn ration(used: &mut usize, ration: usize) -> Result<(), Refusal> {
    if spend(used, ration) { Ok(()) } else { Err(Refusal::OverQuota) }
}
