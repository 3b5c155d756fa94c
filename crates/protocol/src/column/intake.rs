//! What arrives is screened here, at no cost in signature checks, and handed to the part that it is for.

use std::sync::Arc;
use std::time::Duration;

use types::Seats;

use super::digests::{Comparison, is_mark_of};
use super::duty::Duty;
use super::first_sum::{FirstSum, THIN};
use super::io::Io;
use super::leads::Ground;
use super::outbox::Turn;
use super::queue::{Entry, Lane, Waiting, room_for};
use super::quotas::{MERGES_PER_DUTY, NOTES_PER_DUTY, spend};
use super::state::{Parked, SlotState};
use super::times::{SKEW, SLACK};
use crate::wire::{Delivery, Item, Subject, Want, WantKind};
use crate::{
    CommitteeIndex, Event, Form, Membership, Message, Origin, Output, Peer, Point, Receipt, ReceiptKind,
    Refusal, Row, Source, Ticket, Time, Value, Verdict,
};

/// How long a submission waits for the chain to tell us of its value.
const VALUE_PATIENCE: Duration = Duration::from_millis(750);

impl<P: Point> SlotState<P> {
    pub(super) fn take_item(&mut self, peer: Peer, item: Item, io: &mut Io<P>) {
        if let Err(reason) = self.sort_item(peer, item, io) {
            io.refuse(Source::Peer(peer), Some(self.scene.slot()), reason);
        }
    }

    fn sort_item(&mut self, peer: Peer, item: Item, io: &mut Io<P>) -> Result<(), Refusal> {
        self.has_begun(io.now)?;
        match item {
            Item::Votes(ref subject, signature, ref form, delivery) => {
                self.screen(subject.committee, &subject.seats, form)?;
                let Some(value) = self.values.iter().find(|value| value.name() == subject.value).cloned()
                else {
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
            Item::Offer(Subject { committee, seats, .. }) => {
                self.screen(committee, &seats, &Form::Merge)?;
                let duty = &mut self.duties[usize::from(committee)];
                quota(&mut duty.used.entry(peer).or_default().notes, NOTES_PER_DUTY)?;
                if duty.i_merge && self.scene.place.merger_for(peer, committee).is_some() {
                    duty.note_lead(peer, &seats, Ground::Hint, io.now.max(self.scene.times.first_total));
                }
                self.confirm(peer, committee, &seats, io);
                Ok(())
            }
            Item::Membership(membership) => self.take_membership(Source::Peer(peer), membership, io),
            Item::Digest(salt, marks) => {
                for (committee, theirs) in (0..self.duties.len() as CommitteeIndex).zip(&marks) {
                    let duty = &self.duties[usize::from(committee)];
                    let held = duty.carrier.lacks_receipt().then(|| duty.held());
                    if let Some(held) = held.filter(|held| is_mark_of(*theirs, held, salt)) {
                        self.confirm(peer, committee, &held, io);
                    }
                }
                let held = || self.duties.iter().map(Duty::held).collect();
                let comparisons = self.digests.take(peer, (salt, &marks), held, &self.scene, io)?;
                self.duties.iter_mut().zip(comparisons).for_each(|(duty, it)| duty.supply.compared(it));
                Ok(())
            }
            Item::Got(committee, seat) => {
                let duty = self.duties.get_mut(usize::from(committee)).ok_or(Refusal::Malformed)?;
                if let Peer::Node(by) = peer
                    && let Some(seats) = duty.carrier.acknowledged(by, seat)
                {
                    let (slot, kind) = (self.scene.slot(), ReceiptKind::Acknowledged);
                    io.emit(Output::Receipt(Receipt { by, slot, committee, seats, kind }));
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Takes note of a frame that held an ack, after its other items.
    pub(super) fn take_ack(&mut self, peer: Peer) {
        if self.digests.acked(peer) {
            self.duties.iter_mut().for_each(|duty| duty.supply.compared(Comparison::Same));
        }
    }

    fn take_votes(
        &mut self,
        peer: Peer,
        message: Message,
        delivery: Delivery,
        io: &mut Io<P>,
    ) -> Result<(), Refusal> {
        let (committee, from, message) = (message.committee, Source::Peer(peer), Arc::new(message));
        let (scene, duty) = (&self.scene, &mut self.duties[usize::from(committee)]);
        if !message.seats.is_subset(duty.pool.seen()) {
            io.trace(Event::Arrived { from, message: message.clone() });
        }
        let (is_merge, home) =
            (message.form == Form::Merge, scene.committee(committee).common_home(&message.seats));
        let senders_row = scene.place.merger_for(peer, committee);
        let delivery = match delivery {
            // Identities cost nothing, so a merge from off the roster would be an unsealed bundle from anyone.
            _ if is_merge && scene.place.row_of(peer).is_none() => return Err(Refusal::OutOfTurn),
            Delivery::Answer if duty.asks.covers(peer, &message.seats) => Delivery::Answer,
            Delivery::Answer if is_merge => return Err(Refusal::OutOfTurn),
            // The only merge that comes unasked is a cell, from one merger to another.
            _ if is_merge && !(duty.i_merge && senders_row.is_some() && home.is_some()) => {
                return Err(Refusal::OutOfTurn);
            }
            _ if is_merge => quota(&mut duty.used.entry(peer).or_default().merges, MERGES_PER_DUTY)
                .map(|()| Delivery::Wave)?,
            Delivery::Wave if duty.i_merge && senders_row.is_some() => Delivery::Wave,
            _ => Delivery::Urgent,
        };
        if let (Delivery::Urgent, Some(first)) = (delivery, message.seats.first()) {
            io.outbox.put(peer, scene.slot(), &Item::Got(committee, first), Turn::Reply);
        }
        if delivery != Delivery::Answer {
            duty.cuts.note_holder(peer, &message.seats);
        }
        let waiting = Waiting { from, message, delivery, ticket: None };
        match (is_merge, delivery, home) {
            (true, Delivery::Wave, Some(home)) => self.take_cell(peer, home, waiting, io),
            (true, ..)
                if !duty.i_merge
                    && !duty.first_total.has_come()
                    && !duty.asks.is_exact(peer, &waiting.message.seats) =>
            {
                duty.first_total.offer(waiting);
                let enough = THIN * io.turnout * scene.committee(committee).size() as f64;
                duty.first_total.release(enough as usize).into_iter().try_for_each(|it| self.enqueue(it, io))
            }
            _ => self.enqueue(waiting, io),
        }
    }

    /// A cell may have to wait for a better one.
    fn take_cell(&mut self, peer: Peer, home: Row, cell: Waiting, io: &mut Io<P>) -> Result<(), Refusal> {
        let (scene, committee) = (&self.scene, cell.message.committee);
        let duty = &mut self.duties[usize::from(committee)];
        let due = scene.times.third + io.peers.distance(scene.place.region(home)) / 2 + SLACK / 2;
        let turn = match scene.place.row_of(peer) {
            // Another row's merger stands in for the home's only once their cells should have come.
            row if row != Some(home) => due,
            // Our twin's cell is coarser than the originals, which are on their way to us too.
            _ if home == scene.place.row => io.now + scene.times.wave(io.now),
            _ => {
                let (first, later) =
                    duty.first_cells.entry(home).or_insert_with(|| (FirstSum::default(), due));
                first.offer(cell);
                let subtree = scene.committee(committee).subtree(home);
                let enough = THIN * io.turnout * (subtree.end.index() - subtree.start.index()) as f64;
                let will_do = first.has_come()
                    || first.is_agreed()
                    || (io.now >= due && !first.is_contested() && io.now >= *later);
                let released = first.release(if will_do { 0 } else { enough as usize });
                if released.is_empty() {
                    duty.wake(due.max(io.now));
                }
                return released.into_iter().try_for_each(|it| self.enqueue(it, io));
            }
        };
        if turn > io.now && !cell.message.seats.is_subset(duty.pool.seen()) {
            self.queue.hold(cell, turn);
            return Ok(());
        }
        self.enqueue(cell, io)
    }

    fn take_want(&mut self, peer: Peer, want: Want, io: &mut Io<P>) -> Result<(), Refusal> {
        let (slot, committee) = (self.scene.slot(), want.committee);
        let members = self.scene.view.committee(committee).ok_or(Refusal::Malformed)?;
        if want.wanted.end().max(want.loose.end()).index() > members.size() {
            return Err(Refusal::Malformed);
        }
        let (scene, duty) = (&self.scene, &mut self.duties[usize::from(committee)]);
        let is_from_merger = scene.place.merger_for(peer, committee).is_some();
        let serves = duty.serves(scene, io);
        // A spare cannot tell at once that it is one, so it takes a request to follow anyway.
        if !(serves
            || is_from_merger
            || want.kind == WantKind::Follow
            || !want.wanted.is_disjoint(duty.carrier.loose()))
        {
            return Err(Refusal::OutOfTurn);
        }
        let held = members.all().difference(&want.wanted);
        self.server.take(peer, want.clone(), scene, io.now)?;
        io.trace(Event::AskedBy { from: peer, slot, committee, value: None, want: want.wanted });
        if want.kind != WantKind::Only && (serves || is_from_merger) {
            duty.cuts.note_holder(peer, &want.loose);
            // Until then these votes may be on their way.
            let due = io.now.max(scene.times.first_total);
            duty.note_lead(peer, &want.loose, Ground::Loose, due);
            // What a leaf holds, its merger does too. So it is worth asking only where many mergers cannot be.
            if matches!(peer, Peer::Node(_)) && (!duty.i_merge || duty.has_lost_mates(scene, &io.peers)) {
                duty.note_lead(peer, &held, Ground::Hint, due);
            }
        }
        Ok(())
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
    pub(super) fn submit(
        &mut self,
        arrived: Time,
        ticket: Ticket,
        message: Arc<Message>,
        origin: Origin<P>,
        io: &mut Io<P>,
    ) {
        let (from, asked_at) = match origin {
            Origin::Signer { asked_at, .. } => (Source::Signer, asked_at),
            Origin::Api => (Source::Api, arrived),
        };
        let delivery =
            if asked_at <= self.scene.times.owed_until { Delivery::Urgent } else { Delivery::Late };
        let waiting = Waiting { from, message: message.clone(), delivery, ticket: Some(ticket) };
        let mut attempt = || {
            self.has_begun(io.now)?;
            self.screen(message.committee, &message.seats, &message.form)?;
            if message.form == Form::Merge {
                return Err(Refusal::Malformed);
            }
            if !self.values.contains(&message.value) {
                self.timers.parked.get_or_insert(arrived + VALUE_PATIENCE);
                return self.park(from, Parked::Submission(arrived, ticket, message.clone(), origin));
            }
            if !message.seats.is_subset(self.duties[usize::from(message.committee)].pool.seen()) {
                io.trace(Event::Arrived { from, message: message.clone() });
            }
            match origin {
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

    /// Takes a batch's membership: ahead of its votes, or as the rival of one that we hold.
    pub(super) fn take_membership(
        &mut self,
        from: Source,
        membership: Membership,
        io: &mut Io<P>,
    ) -> Result<(), Refusal> {
        self.screen(membership.committee, &membership.seats, &Form::Batch(membership.proof.clone()))?;
        let duty = &mut self.duties[usize::from(membership.committee)];
        if let Source::Peer(peer) = from {
            quota(&mut duty.used.entry(peer).or_default().notes, NOTES_PER_DUTY)?;
        }
        if from == Source::Signer || duty.rivals.holds(&membership) {
            self.take_good_membership(from, &membership, io);
        } else if duty.rivals.has_rival_of(&membership) {
            if duty.rivals.spend_check(from) {
                self.rivals.push((from, membership));
            }
        } else if from == Source::Api || (duty.i_merge && matches!(from, Source::Peer(Peer::Node(_)))) {
            // It waits for others, as they all come at the slot's start.
            let due = io.now + self.scene.times.wave(io.now);
            self.queue.push(Lane::Ahead, Entry::Membership(from, membership), due)?;
        } else {
            return Err(Refusal::OutOfTurn);
        }
        Ok(())
    }

    /// Our own go ahead to their mergers, which check them while the network is idle.
    pub(super) fn take_good_membership(&mut self, from: Source, membership: &Membership, io: &mut Io<P>) {
        let (scene, committee) = (&self.scene, membership.committee);
        let duty = &mut self.duties[usize::from(committee)];
        duty.rivals.compare(from, membership, scene, io);
        if !matches!(from, Source::Peer(_)) && !membership.seats.is_subset(duty.pool.seen()) {
            let home = scene.committee(committee).common_home(&membership.seats).unwrap_or(scene.place.row);
            for node in scene.place.topology.mergers(home, committee).filter(|node| !scene.place.is_me(*node))
            {
                io.outbox.put(
                    Peer::Node(node),
                    scene.slot(),
                    &Item::Membership(membership.clone()),
                    Turn::Bulk,
                );
            }
        }
    }

    pub(super) fn learn_value(&mut self, value: Arc<Value>, io: &mut Io<P>) {
        if self.values.iter().any(|known| known.name() == value.name()) {
            return;
        }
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
    pub(super) fn give_up_parked(&mut self, now: Time, io: &mut Io<P>) {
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

    fn screen(&self, committee: CommitteeIndex, seats: &Seats, form: &Form) -> Result<(), Refusal> {
        form.screen(seats, self.scene.view.committee(committee).ok_or(Refusal::Malformed)?)
    }
}

fn quota(used: &mut usize, quota: usize) -> Result<(), Refusal> {
    if spend(used, quota) { Ok(()) } else { Err(Refusal::OverQuota) }
}
