//! What arrives is screened here, at no cost in signature checks, and handed to the part that it is for.

use std::sync::Arc;
use std::time::Duration;

use types::Seats;

use super::duty::Duty;
use super::state::{Parked, SlotState};
use crate::column::egress::{Io, Turn};
use crate::column::fetcher::{Ask, Learnt, Likeness};
use crate::column::policy::{COMMITTEES_OF_SEATS, MERGES_PER_DUTY, NOTES_PER_DUTY, SKEW, SLACK, TICK, quota};
use crate::column::verify::{Route, Waiting, room_for};
use crate::wire::{Delivery, Item, Mark, Subject, Want, WantKind};
use crate::{
    CommitteeIndex, Event, Form, Message, Origin, Output, Peer, Point, Receipt, ReceiptKind, Refusal, Source,
    Ticket, Time, Value, Verdict,
};

/// How long a submission waits for the chain to tell us of its value.
const VALUE_PATIENCE: Duration = Duration::from_millis(750);

impl<P: Point> SlotState<P> {
    pub(crate) fn take_item(&mut self, peer: Peer, item: Item, io: &mut Io<P>) {
        if let Err(reason) = self.sort_item(peer, item, io) {
            io.refuse(Source::Peer(peer), Some(self.scene.slot()), reason);
        }
    }

    fn sort_item(&mut self, peer: Peer, item: Item, io: &mut Io<P>) -> Result<(), Refusal> {
        self.has_begun(io.now)?;
        match item {
            Item::Votes(ref subject, signature, ref form, delivery) => {
                self.screen(subject.committee, &subject.seats, form)?;
                io.screen_signatures(Source::Peer(peer), Some(&signature), form)?;
                let Some(value) = self.values.iter().find(|value| value.name() == subject.value).cloned()
                else {
                    self.unchecked.note(peer, subject, &self.scene, io);
                    let learnt = if delivery.is_wave() { Learnt::FromTheColumn } else { Learnt::AtFirstHand };
                    self.referrals.note(peer, subject, learnt, &self.scene, io.now);
                    self.referrals.note_sender(peer, subject, &self.scene);
                    return self.park(Source::Peer(peer), Parked::Item(peer, item));
                };
                let Subject { committee, seats, .. } = subject.clone();
                self.take_votes(
                    peer,
                    Message { committee, value, seats, signature, form: form.clone() },
                    delivery,
                    io,
                )
            }
            Item::Want(want) => self.take_want(peer, want, io),
            Item::Offer(ref subject @ Subject { committee, value, ref seats }) => {
                self.screen(committee, seats, &Form::Merge)?;
                let duty = &mut self.duties[usize::from(committee)];
                quota(&mut duty.used.entry(peer).or_default().notes, NOTES_PER_DUTY)?;
                if self.values.iter().all(|known| known.name() != value) {
                    self.unchecked.note(peer, subject, &self.scene, io);
                }
                duty.offered(peer, seats, &self.scene, io);
                duty.echo(peer, subject, &self.scene, io);
                self.confirm(peer, committee, seats, io);
                Ok(())
            }
            Item::Referral(ref subject @ Subject { committee, value, ref seats }, node) => {
                self.screen(committee, seats, &Form::Merge)?;
                self.scene.place.merger_for(peer, committee).ok_or(Refusal::OutOfTurn)?;
                if self.values.iter().all(|known| known.name() != value) {
                    self.referrals.note(
                        Peer::Node(node),
                        subject,
                        Learnt::FromTheColumn,
                        &self.scene,
                        io.now,
                    );
                    return self.park(Source::Peer(peer), Parked::Item(peer, item));
                }
                self.duties[usize::from(committee)].refer(peer, node, seats, &self.scene, io);
                Ok(())
            }
            Item::Membership(membership) => self.take_membership(Source::Peer(peer), membership, io),
            Item::Digest(salt, marks) => self.take_digest(peer, salt, marks, io),
            Item::Got(committee, seat) => {
                let duty = self.duties.get_mut(usize::from(committee)).ok_or(Refusal::Malformed)?;
                self.fellows.acknowledged(peer, committee, seat);
                let (Peer::Node(by), Some(value)) = (peer, duty.carrier.value_at(seat)) else {
                    return Ok(());
                };
                let seats = duty.carrier.acknowledged(by, seat);
                self.searches.acknowledged(by, value, seats.is_some());
                if let Some(seats) = seats {
                    io.repeats.acknowledged(by);
                    let (slot, kind) = (self.scene.slot(), ReceiptKind::Acknowledged);
                    io.emit(Output::Receipt(Receipt { by, slot, committee, seats, kind }));
                }
                Ok(())
            }
            Item::Detour(nodes) => {
                self.detours.take(peer, &nodes, &self.scene, io);
                Ok(())
            }
            Item::Unreached(ref nodes) | Item::Between(ref nodes) => {
                let is_member = self.scene.place.row_of(peer).is_some();
                match (&item, peer) {
                    (Item::Between(_), Peer::Guest(_)) if self.scene.may_go_between(true) => {
                        self.bridge.take_go_between(peer, nodes, &self.scene, io)
                    }
                    (Item::Between(_), _) if is_member => {
                        self.bridge.take_go_between(peer, nodes, &self.scene, io)
                    }
                    (_, Peer::Node(node)) if is_member && nodes.is_empty() => {
                        self.roll_call.alerted(node, &self.scene, io)
                    }
                    (_, Peer::Node(node)) if is_member => {
                        self.bridge.take_complaint(node, nodes, &self.scene, io)
                    }
                    _ => return Err(Refusal::OutOfTurn),
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn take_digest(
        &mut self,
        peer: Peer,
        salt: u16,
        marks: Vec<Mark>,
        io: &mut Io<P>,
    ) -> Result<(), Refusal> {
        if marks.len() > self.duties.len().max(1) {
            return Err(Refusal::Malformed);
        }
        if self.digests.take_polled(peer, salt) {
            self.compare_suspicions(&marks, io);
            return Ok(());
        }
        if self.digests.awaits(peer, salt) {
            for (at, duty) in self.duties.iter_mut().enumerate() {
                duty.compare_lones(salt, marks.get(at), &self.scene, io);
            }
            let ours = self.duties.iter().map(|duty| duty.holding.history(true).now());
            self.richest.note(salt, &marks, ours, &self.scene, io.now);
            let is_other = |(duty, mark): (&Duty<P>, &Mark)| {
                usize::from(mark.count) != duty.holding.history_for(salt).now().len()
            };
            if !io.readiness.is_ready()
                && marks.iter().any(|it| it.count > 0)
                && self.duties.iter().zip(&marks).any(is_other)
            {
                self.timers.unsettled_until = io.now + 2 * self.scene.times.round();
            }
        }
        let is_by_committee = marks.len() == self.duties.len();
        for (committee, mark) in (0..).zip(&marks).filter(|_| is_by_committee) {
            let duty = &self.duties[usize::from(committee)];
            if let Some(held) = duty
                .carrier
                .lacks_receipt()
                .then(|| duty.holding.history_for(salt).find(*mark, salt).cloned())
                .flatten()
            {
                self.confirm(peer, committee, &held, io);
            }
        }
        let differ = self
            .duties
            .iter()
            .zip(&marks)
            .filter(|(duty, mark)| duty.holding.history_for(salt).find(**mark, salt).is_none());
        if self.digests.awaits(peer, salt)
            && self.timers.calm_rounds > 0
            && 4 * differ.count() > self.duties.len()
        {
            self.timers.hurried.get_or_insert(io.now + 2 * TICK);
        }
        // So near the deadline or the slot's end, a reply that shows more votes cannot wait for the next round.
        let times = &self.scene.times;
        let is_richer = |(duty, mark): (&Duty<P>, &Mark)| {
            usize::from(mark.count) > duty.holding.history_for(salt).now().len()
        };
        if io.now + 6 * SLACK >= times.due_after(io.now)
            && self.digests.awaits(peer, salt)
            && self.duties.iter().zip(&marks).any(is_richer)
        {
            let rested = self.timers.last_round.unwrap_or_default() + SLACK + TICK;
            self.timers.hurried.get_or_insert(rested.max(io.now));
        }
        let held = self.duties.iter().map(|duty| duty.holding.history_for(salt));
        // One whose chain gives it no value holds nothing, whatever it is sent.
        let is_ready = io.readiness.is_ready();
        let is_informed = is_ready && (!self.values.is_empty() || self.parked.is_empty());
        let may_agree = || is_informed && self.duties.iter().all(|duty| duty.is_all_in_digest(salt));
        let likeness = self.digests.take((peer, salt, marks), held, may_agree, &self.scene, io)?;
        if likeness != Likeness::Unknown {
            self.confirm_all(peer, salt, io);
        }
        if likeness == Likeness::Agreed && !is_ready && self.lacks_nothing_shown() {
            io.readiness.agreed(peer, self.scene.place.anyone(0).nth(1).is_none());
        }
        Ok(())
    }

    /// Rule 3: who may send what.
    fn route(
        &mut self,
        peer: Peer,
        message: &Message,
        delivery: Delivery,
        now: Time,
    ) -> Result<Route, Refusal> {
        let (scene, committee) = (&self.scene, message.committee);
        let duty = &mut self.duties[usize::from(committee)];
        // A link that has had all its answers pushes the rest of what a builder gathers.
        let is_answer = delivery.is_answer() || duty.links.would_carry(Source::Peer(peer), message);
        let is_asked_for = is_answer && duty.requests.take_answer(peer, &message.seats);
        let is_in_column = duty.i_merge && scene.place.merger_for(peer, committee).is_some();
        if message.form != Form::Merge {
            return Ok(match delivery {
                _ if is_asked_for => Route::Answer,
                _ if delivery.is_wave() && is_in_column => Route::Column,
                _ => Route::Carried(now),
            });
        }
        // Identities cost nothing, so a merge from off the roster would be an unsealed bundle from anyone.
        if is_asked_for && scene.place.row_of(peer).is_some() {
            return Ok(Route::Answer);
        }
        if delivery.is_answer()
            || !is_in_column
            || scene.place.takeovers(committee) > 0
            || scene.committee(committee).common_home(&message.seats).is_none()
        {
            return Err(Refusal::OutOfTurn);
        }
        quota(&mut duty.used.entry(peer).or_default().merges, MERGES_PER_DUTY).map(|()| Route::Column)
    }

    fn take_votes(
        &mut self,
        peer: Peer,
        message: Message,
        delivery: Delivery,
        io: &mut Io<P>,
    ) -> Result<(), Refusal> {
        let (committee, from, message) = (message.committee, Source::Peer(peer), Arc::new(message));
        if !message.seats.is_subset(self.duties[usize::from(committee)].pool.seen()) {
            io.trace(Event::Arrived { from, message: message.clone() });
        }
        // To find a sum's pieces takes time for each of its seats, and a sum that is of no use is never found false.
        if message.form != Form::Single {
            let used = self.duties[usize::from(committee)].used.entry(peer).or_default();
            used.seats += message.seats.len();
            if used.seats > COMMITTEES_OF_SEATS * self.scene.committee(committee).size() {
                return Err(Refusal::OverQuota);
            }
        }
        let route = self.route(peer, &message, delivery, io.now)?;
        // Whatever its sender says, what comes by one-third slot is owed, and by three quarters is due by the end.
        let is_late = delivery.is_late() && io.now > self.scene.times.third + TICK;
        let is_last = delivery.is_last() && io.now > self.scene.times.due_until;
        if !is_last && (is_late || io.now >= self.scene.times.stragglers) {
            self.owe_by_end(&message, io.now);
        }
        if !is_late && matches!(peer, Peer::Node(_)) {
            let duty = &mut self.duties[usize::from(committee)];
            duty.holding.owe_ahead(&message.seats, &duty.pool);
        }
        let carried = message.seats.first().filter(|_| matches!(route, Route::Carried(_)));
        if carried.is_none() {
            self.confirm(peer, committee, &message.seats, io);
        }
        if route != Route::Answer && matches!(peer, Peer::Node(_)) {
            self.note_arrival(from, &message, is_late, io.now);
        }
        let duty = &mut self.duties[usize::from(committee)];
        if let Peer::Node(node) = peer {
            duty.shown.note(node, &message.seats, route == Route::Column);
            if duty.carrier.release(&message.seats, is_late) {
                duty.carry_at = io.now;
            }
        }
        // Rule 10: a new merger's cell comes as an answer.
        if let Some(row) = self.scene.place.merger_for(peer, committee)
            && duty.i_merge
            && self.scene.place.takeovers(committee) > 0
            && self.scene.committee(committee).common_home(&message.seats) == Some(row)
        {
            duty.cells.hear_from(row);
        }
        duty.links.peer_holds(peer, &message.seats);
        self.fellows.heard(peer, &message);
        // What a peer has at first hand need not take turns. With one row, its total looks the same.
        let is_gathered = duty.links.gathers_from(peer)
            && self.scene.place.rows().len() > 1
            && (self.scene.committee(committee).common_home(&message.seats).is_some()
                || self.scene.effort.has_heads);
        // Nor need the originals that pass through a builder.
        let is_carried = matches!(peer, Peer::Guest(_)) || duty.links.would_carry(from, &message);
        let is_sum = route == Route::Answer
            && !duty.i_merge
            && !is_gathered
            && !is_carried
            && !duty.requests.covers_piece(peer, &message.seats);
        // A thin sum that comes early may have been made for us alone, so it shows nothing.
        if carried.is_none() && !(is_sum && io.now < self.scene.times.third) {
            duty.shown(&message.seats, io.now);
        }
        let waiting = Waiting { from, message, route, is_late, ticket: None };
        match route {
            Route::Column => self.take_push(peer, waiting, io),
            _ if is_sum => self.take_sum(waiting, io),
            _ => self.enqueue(waiting, io),
        }?;
        // What found no room, or may not leave us any more, is not acknowledged, so that it is sent again.
        if let Some(first) = carried.filter(|_| !io.is_leaving) {
            io.outbox.put(peer, self.scene.slot(), &Item::Got(committee, first), Turn::Reply);
        }
        Ok(())
    }

    /// Takes what another merger has pushed. Once a row has spoken, what waited for it follows, the fullest first.
    fn take_push(&mut self, peer: Peer, push: Waiting, io: &mut Io<P>) -> Result<(), Refusal> {
        let (committee, members) = (push.message.committee, self.scene.committee(push.message.committee));
        let Some(home) = members.common_home(&push.message.seats) else { return Err(Refusal::Malformed) };
        let (cells, subtree) = (&mut self.duties[usize::from(committee)].cells, members.subtree(home));
        self.timers.pushed_at = Some(io.now);
        if self.scene.place.row_of(peer) == Some(self.scene.place.row) {
            self.arrivals.twin_at = io.now;
        }
        // No honest clock is so far ahead.
        if let Peer::Node(node) = peer
            && push.message.form == Form::Merge
            && self.scene.place.row_of(peer) != Some(home)
            && io.now + 2 * SKEW < self.scene.view.third()
        {
            io.memory.shun(node, self.scene.slot());
        }
        let expected = io.turnout * (subtree.end.index() - subtree.start.index()) as f64;
        // A foreign piece speaks for its row only if the row cannot.
        let speaks = io.peers.is_troubled()
            || (self.scene.place.row_of(peer) == Some(home)
                && !io.memory.shuns_peer(peer)
                && cells.is_last_word(home, peer, &push.message, expected));
        if !(speaks && cells.hear_from(home)) {
            return self.enqueue(push, io);
        }
        let is_of_row = |it: &Waiting| {
            it.message.committee == committee
                && it.message.seats.first().is_some_and(|seat| subtree.contains(&seat))
        };
        let mut all = self.queue.take_held_if(is_of_row);
        all.push(push);
        self.enqueue_fullest_first(all, io);
        Ok(())
    }

    /// Takes an answer to a request for the rest.
    fn take_sum(&mut self, sum: Waiting, io: &mut Io<P>) -> Result<(), Refusal> {
        let (duty, members) = (
            &mut self.duties[usize::from(sum.message.committee)],
            self.scene.committee(sum.message.committee),
        );
        let expected = if io.peers.is_troubled() { 0.0 } else { io.turnout * members.size() as f64 };
        let (committee, had_total) = (duty.committee, duty.walk.has_total());
        if let Source::Peer(Peer::Node(node)) = sum.from {
            duty.answered_by(node);
        }
        let mut admitted = duty.walk.admit(sum, expected, io.now);
        duty.wake(duty.walk.next_due(&self.scene.times));
        if io.now < self.scene.times.third {
            admitted.iter().for_each(|it| duty.shown(&it.message.seats, io.now));
            if duty.walk.holds_back() {
                duty.wake(io.now + TICK);
            }
        }
        if !had_total && duty.walk.has_total() && self.timers.supplied_at.is_none() {
            let followed = || self.duties.iter().filter(|duty| !duty.i_merge);
            let is_most =
                4 * followed().filter(|duty| duty.walk.has_total()).count() >= 3 * followed().count();
            self.timers.supplied_at = is_most.then_some(io.now);
        }
        if !had_total && self.duties[usize::from(committee)].walk.has_total() {
            admitted.extend(self.queue.take_held_if(|it| it.message.committee == committee));
        }
        self.enqueue_fullest_first(admitted, io);
        Ok(())
    }

    fn take_want(&mut self, peer: Peer, want: Want, io: &mut Io<P>) -> Result<(), Refusal> {
        let (scene, slot, committee) = (&self.scene, self.scene.slot(), want.committee);
        let members = scene.view.committee(committee).ok_or(Refusal::Malformed)?;
        if want.wanted.end().max(want.loose.end()).index() > members.size() {
            return Err(Refusal::Malformed);
        }
        let is_guest = scene.place.row_of(peer).is_none();
        if (want.kind.is_link() && !self.may_link(peer, &want)) || (want.kind == WantKind::Cells && is_guest)
        {
            return Err(Refusal::OutOfTurn);
        }
        self.server.take(peer, want.clone(), scene, io.now)?;
        let duty = &mut self.duties[usize::from(committee)];
        duty.asked_of_us.add(&want.wanted);
        if want.kind.is_link() {
            self.take_link(peer, &want, io);
        } else if want.kind == WantKind::Cells {
            duty.takeover.add_asker(peer);
        } else if want.kind == WantKind::Only {
            if let Peer::Node(asker) = peer {
                self.referrals.name_asker(asker, &want, scene, io);
            }
            // The proof that our keys are shared may be on the other side of a split.
            let earliest = if duty.links.is_any() || scene.times.is_mending {
                scene.times.third
            } else {
                scene.times.first_round
            };
            if matches!(peer, Peer::Node(_)) && io.peers.has_been_troubled() && io.now >= earliest {
                duty.splits.split_out(&want.wanted, io);
            }
            // Only its source can give part of a batch, and it has reason to after a fault, or if the batch has a rival.
            let may_be_split = io.peers.has_been_troubled() || duty.links.is_any() || duty.rivals.is_any;
            if may_be_split
                && duty.serves(scene, io.peers.is_troubled())
                && io.now >= scene.times.third
                && self.server.may_have_cuts(peer)
            {
                duty.ask_givers(&want.wanted, duty.is_bridged(scene), scene, io);
                duty.requests.call_off(Ask::Cut, peer);
                if self.server.followers(committee).any(|it| it == peer) {
                    self.server.need(committee, &duty.across(&want.wanted));
                }
            }
            duty.wake(io.now);
        } else if matches!(peer, Peer::Node(_)) && (io.peers.is_troubled() || duty.i_merge) {
            // The asker may be the only one left who holds something, and we may not know of the loss.
            let due = io.now.max(scene.times.first_total) + scene.times.round();
            let held = members.all().difference(&want.wanted);
            if !held.is_subset(duty.pool.seen()) {
                duty.requests.plan(
                    if io.peers.is_troubled() { Ask::Shown } else { Ask::Lead },
                    peer,
                    &held,
                    due,
                );
            }
        }
        io.trace(Event::AskedBy { from: peer, slot, committee, value: None, want: want.wanted });
        Ok(())
    }

    /// A peer holds just what we do.
    fn confirm_all(&mut self, peer: Peer, salt: u16, io: &mut Io<P>) {
        for at in 0..self.duties.len() {
            let duty = &self.duties[at];
            if duty.carrier.lacks_receipt() {
                self.confirm(peer, duty.committee, &duty.holding.history_for(salt).now().clone(), io);
            }
        }
    }

    /// A merger whose twin is lost is sent no sum of its own votes. So for the operator, a peer's word will do.
    fn confirm(&mut self, peer: Peer, committee: CommitteeIndex, held: &Seats, io: &mut Io<P>) {
        if let Peer::Node(by) = peer
            && let Some(seats) = self.duties[usize::from(committee)].carrier.confirmed(held)
        {
            let slot = self.scene.slot();
            io.emit(Output::Receipt(Receipt { by, slot, committee, seats, kind: ReceiptKind::Shown }));
        }
    }

    /// Takes a single or batch from the signer or the API. `arrived` is earlier than now if it was parked.
    pub(crate) fn submit(
        &mut self,
        arrived: Time,
        ticket: Ticket,
        message: Arc<Message>,
        origin: Origin<P>,
        io: &mut Io<P>,
    ) {
        let (from, asked_at) = match origin {
            Origin::Signer { asked_at, .. } => (Source::Signer, asked_at),
            // A client's vote has been signed and sent since it was asked for.
            Origin::Api => (Source::Api, arrived - SLACK / 2),
        };
        let (route, times) = (Route::Own(asked_at), &self.scene.times);
        // What our signer releases again after a restart may have been owed in an earlier life.
        let is_late =
            times.late_wave(asked_at).is_some() && (!self.scene.is_after_gap || io.now >= times.deadline);
        let waiting = Waiting { from, message: message.clone(), route, is_late, ticket: Some(ticket) };
        let mut attempt = || {
            self.has_begun(io.now)?;
            self.screen(message.committee, &message.seats, &message.form)?;
            if message.form == Form::Merge {
                return Err(Refusal::Malformed);
            }
            io.screen_signatures(from, Some(&message.signature), &message.form)?;
            if !self.values.contains(&message.value) {
                self.timers.parked.get_or_insert(arrived + VALUE_PATIENCE);
                return self.park(from, Parked::Submission(arrived, ticket, message.clone(), origin));
            }
            if !message.seats.is_subset(self.duties[usize::from(message.committee)].pool.seen()) {
                io.trace(Event::Arrived { from, message: message.clone() });
            }
            match origin {
                // Rule 8: singles cross nothing, and a split may leave nobody who could ask for them.
                Origin::Signer { .. } if self.has_known_rival(&message) => {
                    io.emit(Output::Verdict(ticket, Verdict::Overlap(message.seats.clone())))
                }
                Origin::Signer { point, .. } => self.count(&waiting, point, io),
                Origin::Api => return self.enqueue(waiting.clone(), io),
            }
            Ok(())
        };
        if let Err(reason) = attempt() {
            io.refuse(from, Some(self.scene.slot()), reason);
            io.emit(Output::Verdict(ticket, Verdict::Refused(reason)));
        }
    }

    pub(crate) fn learn_value(&mut self, value: Arc<Value>, io: &mut Io<P>) {
        if self.values.iter().any(|known| known.name() == value.name()) {
            return;
        }
        self.referrals.forget(&value.name());
        self.values.push(value);
        let mut parked = std::mem::take(&mut self.parked);
        while let Some((_, entry)) = parked.pop() {
            match entry {
                Parked::Item(peer, item) => self.take_item(peer, item, io),
                Parked::Submission(at, ticket, message, origin) => {
                    self.submit(at, ticket, message, origin, io)
                }
            }
        }
    }

    /// Refuses the submissions that have waited too long for their value by this time. A client is waiting for each.
    pub(crate) fn give_up_parked(&mut self, now: Time, io: &mut Io<P>) {
        self.timers.parked = None;
        for from in [Source::Signer, Source::Api] {
            for entry in self.parked.remove(from) {
                let Parked::Submission(at, ticket, ..) = entry else { continue };
                if at + VALUE_PATIENCE <= now {
                    io.refuse(from, Some(self.scene.slot()), Refusal::UnknownValue);
                    io.emit(Output::Verdict(ticket, Verdict::Refused(Refusal::UnknownValue)));
                } else {
                    self.timers.parked =
                        Some(self.timers.parked.unwrap_or(Time(u64::MAX)).min(at + VALUE_PATIENCE));
                    drop(self.parked.push(from, entry, usize::MAX));
                }
            }
        }
    }

    fn park(&mut self, from: Source, entry: Parked<P>) -> Result<(), Refusal> {
        let room = room_for(from, self.parked.len()) / if matches!(from, Source::Peer(_)) { 8 } else { 1 };
        self.parked.push(from, entry, room).map_err(|_| Refusal::UnknownValue)
    }

    /// Two honest clocks can be twice the skew apart.
    fn has_begun(&self, now: Time) -> Result<(), Refusal> {
        if now + 2 * SKEW < self.scene.view.start { Err(Refusal::TooEarly) } else { Ok(()) }
    }

    pub(crate) fn screen(
        &self,
        committee: CommitteeIndex,
        seats: &Seats,
        form: &Form,
    ) -> Result<(), Refusal> {
        form.screen(seats, self.scene.view.committee(committee).ok_or(Refusal::Malformed)?)
    }
}
