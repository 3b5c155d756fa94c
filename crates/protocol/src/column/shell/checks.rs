//! From a screened message to its check, and from that to the tally and the next hop.

use types::Seats;

use super::state::{Phase, SlotState};
use crate::column::bridge::Bridging;
use crate::column::egress::{Io, Turn};
use crate::column::fetcher::{Ask, Fetcher};
use crate::column::handover::{Counted, Lane, Route, Urgency, Waiting};
use crate::column::merger::{Expected, guarded_turn, is_gathered_here, is_out_of_turn, urgency_of_sum};
use crate::column::policy::{NEVER, SLACK, TICK};
use crate::column::source::{Carriers, urgency_of_own};
use crate::column::spread::urgency_of_total;
use crate::column::tally::{Duty, Fit, Witness};
use crate::column::verify::{Entry, Job, is_orphan, make_job, urgency_of_spare};
use crate::wire::{Item, Subject};
use crate::{
    Claim, Event, Form, Membership, Outcome, Output, Peer, Point, Purpose, Refusal, Source, Time, Verdict,
};

/// Rule 3: why a message is worth a check, or else what it is.
fn purpose<P: Point>(
    waiting: &Waiting,
    duties: &[Duty<P>],
    witness: &Witness,
    (source, fetcher, bridge): (&Carriers, &Fetcher, &Bridging),
) -> Result<Purpose, Fit> {
    let (message, at) = (&waiting.message, usize::from(waiting.message.committee));
    let (duty, carrying, links) = (&duties[at], &source.duties[at], &bridge.duties[at]);
    // Only a builder answers with a batch and its dear seals.
    let is_piece = |peer| !matches!((peer, &message.form), (Peer::Node(_), Form::Batch(_)));
    match (duty.pool.fit(message), waiting.from, waiting.route) {
        (Fit::Adds, ..) => Ok(Purpose::New),
        (Fit::Crosses, Source::Peer(Peer::Node(_)), _)
            if carrying.is_crossed_by(&message.seats) || duty.shelf.needs_proof_of(message) =>
        {
            Ok(Purpose::New)
        }
        (Fit::Cuts, Source::Peer(peer), Route::Answer)
            if is_piece(peer)
                && fetcher.seeks(at, &message.seats)
                && fetcher.requests(at).covers_piece(peer, &message.seats) =>
        {
            Ok(Purpose::Asked)
        }
        (Fit::Cuts | Fit::Nothing, from, Route::Answer)
            if links.would_carry(from, message) && duty.pool.holds(message) =>
        {
            Ok(Purpose::Asked)
        }
        (Fit::Cuts, Source::Api, Route::Own(_)) if carrying.has_asked_apart(&message.seats) => {
            Ok(Purpose::Asked)
        }
        (Fit::Cuts, _, Route::Shelf) if !message.seats.is_disjoint(&duty.asked_of_us) => Ok(Purpose::Serve),
        _ if witness.wants(waiting.from, message, duty.pool.seen()) => Ok(Purpose::Evidence),
        (fit, ..) => Err(fit),
    }
}

impl<P: Point> SlotState<P> {
    pub(super) fn enqueue_or_refuse(&mut self, waiting: Waiting, io: &mut Io<P>) {
        let from = waiting.from;
        if let Err(reason) = self.enqueue(waiting, io) {
            io.refuse(from, Some(self.scene.slot()), reason);
        }
    }

    /// Singles go ahead of batches, since they cut across nothing.
    pub(super) fn enqueue_fullest_first(&mut self, mut all: Vec<Waiting>, io: &mut Io<P>) {
        all.sort_by_key(|it| (it.message.membership().is_some(), std::cmp::Reverse(it.message.seats.len())));
        all.into_iter().for_each(|waiting| self.enqueue_or_refuse(waiting, io));
    }

    /// Queues a message for a check, if it is worth one.
    pub(super) fn enqueue(&mut self, waiting: Waiting, io: &mut Io<P>) -> Result<(), Refusal> {
        let (at, from, message) =
            (usize::from(waiting.message.committee), waiting.from, waiting.message.clone());
        let purpose =
            match purpose(&waiting, &self.duties, &self.witness, (&self.source, &self.fetcher, &self.bridge))
            {
                Ok(purpose) => purpose,
                Err(fit) => {
                    self.turn_away(waiting, fit, io);
                    return Ok(());
                }
            };
        let turn = self.turn_of(at, &waiting, io);
        if turn > io.now && (self.queue.can_hold(from) || is_out_of_turn(&waiting, &self.scene, io.now)) {
            self.queue.hold(waiting, turn);
            return Ok(());
        }
        let (lane, due) = self.urgency(at, &waiting, purpose, io);
        self.queue.push(lane, Entry::Votes(waiting), due)?;
        let (duty, following) = (&mut self.duties[at], &mut self.spread.duties[at]);
        if let Some(old) = self.queue.take_overtaken() {
            duty.remnants.keep(&old, &duty.pool);
        }
        if !duty.i_merge && matches!(lane, Lane::Totals | Lane::Late) {
            let gained = duty.holding.expect(&message.seats, duty.pool.seen(), &duty.own);
            if gained > 0 {
                self.fetcher.neighbours.grew(lane == Lane::Late, io.now);
            }
            if following.is_supplier(from) && (lane == Lane::Totals || self.scene.minds_late) {
                following.poured(gained, duty, &self.scene, io.now);
            }
        }
        Ok(())
    }

    /// Until when a message is kept out of the queue: for the sake of a total, or else of a cell.
    fn turn_of(&self, at: usize, waiting: &Waiting, io: &mut Io<P>) -> Time {
        let (scene, duty, following) = (&self.scene, &self.duties[at], &self.spread.duties[at]);
        let is_busy = waiting.is_late && self.fetcher.is_busy(&self.duties);
        let guarded = guarded_turn(waiting, duty, scene, &io.peers, io.now);
        guarded.or_else(|| following.turn_of(waiting, is_busy, duty, scene, io.now)).unwrap_or_else(|| {
            let expected = Expected {
                has_total: following.has_total(),
                is_asked_of: &|peer| self.fetcher.requests(at).covers_rest(peer, &waiting.message.seats),
                referred: self.fetcher.referred(at),
                are_few_held: self.queue.holds_few(),
            };
            self.merger.turn_of(waiting, &expected, duty, scene, io)
        })
    }

    /// Asks the part that expects a message how soon it needs it.
    fn urgency(&self, at: usize, waiting: &Waiting, purpose: Purpose, io: &Io<P>) -> Urgency {
        let (scene, times, duty, now) = (&self.scene, &self.scene.times, &self.duties[at], io.now);
        let home = scene.committee(duty.committee).common_home(&waiting.message.seats);
        match (waiting.from, waiting.route) {
            (_, Route::Own(_)) => urgency_of_own(waiting, duty, times, now),
            _ if purpose == Purpose::Evidence => (Lane::Ahead, now + SLACK),
            // A builder's own totals go first.
            (from, Route::Answer) if self.bridge.duties[at].would_carry(from, &waiting.message) => {
                (Lane::Spare, now + TICK)
            }
            _ if purpose != Purpose::New => urgency_of_spare(times, now),
            (Source::Peer(peer), Route::Carried(_)) if duty.i_merge && io.is_usual_source(peer) => {
                self.merger.urgency_of_original(waiting, home, self.queue.is_behind(), duty, scene, io)
            }
            (Source::Peer(Peer::Guest(_)), _) | (_, Route::Carried(_)) => {
                (Lane::Unexpected, now + times.linger(now).max(TICK))
            }
            _ => {
                let totals = (self.spread.has_sent(), self.spread.duties[at].supplier().is_some());
                urgency_of_sum(waiting, home, totals, duty, scene, now)
                    .unwrap_or_else(|| urgency_of_total(waiting, times, now))
            }
        }
    }

    /// Deals with a message that cannot be counted now.
    fn turn_away(&mut self, waiting: Waiting, fit: Fit, io: &mut Io<P>) {
        let (at, from, message) =
            (usize::from(waiting.message.committee), waiting.from, waiting.message.clone());
        let duty = &mut self.duties[at];
        duty.turn_away(&waiting, fit, &self.scene, io);
        if duty.i_merge && fit != Fit::Nothing && message.membership().is_some() {
            self.merger.duties[at].contest(&message.seats);
        }
        // What we asked for in order to complete a sum may hold parts of several pieces.
        let is_part = waiting.route == Route::Answer
            && message.form == Form::Merge
            && self.spread.duties[at].is_supplier(from)
            && self.fetcher.seeks(at, &message.seats);
        let fit = if fit == Fit::Nothing && is_part { Fit::Cuts } else { fit };
        let may_join = fit != Fit::Nothing || duty.shelf.has_proof_of(&message);
        let shelved = (matches!(from, Source::Peer(_)) && may_join).then(|| waiting.clone());
        match (fit, from, waiting.route) {
            // Our signer sends singles in its place.
            (Fit::Crosses, Source::Signer, _) => {}
            // Others are asked to make room for only a few. Its source, which is sent the rivals, can give the rest apart.
            (Fit::Crosses, Source::Peer(peer), Route::Carried(_)) if !duty.spend_overlap(peer) => {
                self.fetcher.plan(at, Ask::Shown, peer, &message.seats, io.now + SLACK)
            }
            (Fit::Crosses, ..) => self.set_aside(at, &waiting, io),
            (Fit::Cuts, ..) => {
                let is_needed = duty.shelve(waiting, &self.scene, io.now);
                self.fetcher.wake(at, if is_needed { io.now } else { NEVER });
            }
            _ => {}
        }
        let (scene, duty) = (&self.scene, &mut self.duties[at]);
        if let Some(rival) = message.membership().filter(|it| duty.rivals.turn_away(from, it, scene, io)) {
            self.memberships.keep(from, rival);
        }
        let members = scene.committee(message.committee);
        if let Some(joined) = shelved.and_then(|new| duty.shelf.join(&new, &duty.pool, members)) {
            self.enqueue_or_refuse(joined, io);
        }
    }

    /// Keeps a message that cuts across our pieces. A standing request may mend that, and else repair does.
    fn set_aside(&mut self, at: usize, waiting: &Waiting, io: &mut Io<P>) {
        if !self.duties[at].shelf.put_crossing(waiting.clone()) {
            return;
        }
        let (seats, links) = (&waiting.message.seats, &mut self.bridge.duties[at]);
        let home = self.scene.committee(waiting.message.committee).common_home(seats);
        if let (Source::Peer(peer @ Peer::Node(_)), Route::Answer) = (waiting.from, waiting.route)
            && links.crossed(peer, seats, home.is_some() || self.scene.effort.has_heads, io.now)
        {
            return;
        }
        let (mut repair, scene) = self.repair(at);
        repair.make_room(waiting, home, scene, io);
    }

    /// The next joint check, if one is due.
    pub(super) fn next_job(&mut self, io: &mut Io<P>) -> Option<(Vec<Entry>, Vec<Claim<P>>)> {
        let held = self.queue.take_held(io.now);
        self.enqueue_fullest_first(held, io);
        let (duties, parts) = (&self.duties, (&self.source, &self.fetcher, &self.bridge));
        let purpose = |waiting: &Waiting, witness: &Witness| purpose(waiting, duties, witness, parts);
        let are_heavy = self.merger.arrivals().are_heavy();
        let Job { entries, claims, unfit, dropped, refused } =
            make_job(&mut self.queue, &mut self.witness, purpose, are_heavy, duties, &self.scene, io);
        dropped.iter().for_each(|it| self.duties[usize::from(it.committee)].expect_no_more(&it.seats));
        refused.into_iter().for_each(|(entry, reason)| self.refuse(&entry, reason, io));
        unfit.into_iter().for_each(|(waiting, fit)| self.turn_away(waiting, fit, io));
        (!entries.is_empty()).then_some((entries, claims))
    }

    pub(super) fn finish_job(&mut self, entries: Vec<Entry>, outcomes: Vec<Outcome<P>>, io: &mut Io<P>) {
        assert_eq!(entries.len(), outcomes.len(), "every claim has one outcome");
        self.queue.job_done(outcomes.iter().any(|outcome| matches!(outcome, Outcome::Invalid)), io.now);
        let false_post = entries.iter().zip(&outcomes).rev().find_map(|it| match it {
            (Entry::Votes(Waiting { from: Source::Api, route, .. }), Outcome::Invalid) => Some(*route),
            _ => None,
        });
        false_post.into_iter().for_each(|route| self.queue.put_back_post(route));
        let sizes: Vec<_> = self.duties.iter().map(|duty| duty.pool.seen().len()).collect();
        for (entry, outcome) in entries.into_iter().zip(outcomes) {
            let reason = match (&entry, outcome) {
                (Entry::Membership(from, membership), Outcome::Valid(_)) => {
                    self.take_good_membership(*from, membership, io);
                    continue;
                }
                (Entry::Votes(waiting), Outcome::Valid(_))
                    if is_out_of_turn(waiting, &self.scene, io.now) =>
                {
                    self.enqueue_or_refuse(waiting.clone(), io);
                    continue;
                }
                (Entry::Votes(waiting), Outcome::Valid(point)) => {
                    self.count(waiting, point, io);
                    continue;
                }
                (_, Outcome::Invalid) => Refusal::BadSignature,
                (_, Outcome::Skipped) => Refusal::Identity,
            };
            self.refuse(&entry, reason, io);
        }
        // A merger's holding changes all the time, so it notes only what it gives its followers.
        let grown = self.duties.iter_mut().zip(sizes).filter(|(duty, size)| duty.pool.seen().len() > *size);
        grown.filter(|(duty, _)| !duty.i_merge).for_each(|(duty, _)| duty.note_holding());
    }

    fn refuse(&mut self, entry: &Entry, reason: Refusal, io: &mut Io<P>) {
        if let Entry::Votes(Waiting { message, .. }) = entry {
            self.duties[usize::from(message.committee)].expect_no_more(&message.seats);
        }
        if let (Source::Peer(peer), Refusal::BadSignature) = (entry.sender(), reason) {
            self.merger.disbelieve(peer, &self.duties);
        }
        io.refuse(entry.sender(), Some(self.scene.slot()), reason);
        if let Entry::Votes(Waiting { ticket: Some(ticket), .. }) = entry {
            io.emit(Output::Verdict(*ticket, Verdict::Refused(reason)));
        }
    }

    /// Counts a message whose signatures hold, or keeps it as a cut. It is screened again, since the pool may have changed.
    pub(super) fn count(&mut self, waiting: &Waiting, point: P, io: &mut Io<P>) {
        let (at, from, message) = (usize::from(waiting.message.committee), waiting.from, &waiting.message);
        io.outputs.extend(self.witness.evidence(message).map(Output::Evidence));
        if let Some(membership) = message.membership() {
            self.duties[at].rivals.compare(from, &membership, &self.scene, io);
        }
        self.source.duties[at].splits().split_along(&message.seats, io);
        if message.form == Form::Merge && io.has_lost(from) {
            self.repair(at).0.show_supplier(io.now);
        }
        let (duty, forwards) = (&mut self.duties[at], &mut self.forwards[at]);
        let is_from_column = matches!((from, waiting.route), (Source::Peer(peer), Route::Column | Route::Answer)
            if self.scene.place.merger_for(peer, message.committee).is_some());
        let is_carried = waiting.route == Route::Answer && self.bridge.duties[at].would_carry(from, message);
        match duty.pool.fit(message) {
            Fit::Adds => match duty.pool.add(message, point, (from, !is_from_column)) {
                Ok(gained) => self.pass_on(at, waiting, gained, is_from_column, io),
                Err(misfit) => return self.refuse(&Entry::Votes(waiting.clone()), misfit.into(), io),
            },
            Fit::Cuts if message.form != Form::Merge || waiting.route == Route::Answer => {
                duty.pool.cut(message, point, (from, !is_from_column));
                forwards.bar(message);
                io.trace(Event::Kept { from, message: message.clone() });
            }
            Fit::Nothing if is_carried && duty.pool.holds(message) => {
                forwards.bar(message);
                io.trace(Event::Kept { from, message: message.clone() });
            }
            fit => {
                duty.shelf.prove(message);
                return self.turn_away(waiting.clone(), fit, io);
            }
        }
        self.bridge.duties[at].note(message, is_carried, !is_from_column, &self.duties[at], &self.scene);
        io.outputs.extend(waiting.ticket.map(|ticket| Output::Verdict(ticket, Verdict::Counted)));
        self.fetcher.wake(at, io.now);
    }

    /// Tells each part of newly counted votes, and hands them to the hop that takes them further.
    fn pass_on(&mut self, at: usize, waiting: &Waiting, gained: Seats, is_from_column: bool, io: &mut Io<P>) {
        let (scene, now, &Waiting { from, ref message, route, .. }) = (&self.scene, io.now, waiting);
        let (duty, carrying) = (&mut self.duties[at], &mut self.source.duties[at]);
        let counted = duty.note_gain(waiting, gained, scene, io);
        let Counted { home, is_late, is_due_by_end, is_straggler, .. } = counted;
        self.fetcher.grew(now);
        if is_due_by_end {
            self.spread.owe_to_all();
        }
        if message.form != Form::Merge {
            self.witness.note(message);
            if matches!(route, Route::Answer | Route::Column) {
                carrying.watch(message, &scene.times, now);
            }
        }
        if route == Route::Column && (!is_late || scene.minds_late) {
            self.spread.duties[at].poured(counted.gained.len(), duty, scene, now);
        }
        if !matches!(route, Route::Own(_)) && (duty.i_merge || self.server.has_askers(duty.committee)) {
            let late_due = is_late.then(|| scene.tide.totals_after(matches!(route, Route::Carried(_)), now));
            self.spread.grew(late_due, is_straggler && now >= scene.times.stragglers, now);
            // No total will show it to its source, so this is its receipt.
            if let (true, Route::Carried(_), Source::Peer(source)) = (is_straggler, route, from) {
                let subject = Subject {
                    committee: duty.committee,
                    value: message.value.name(),
                    seats: message.seats.clone(),
                };
                io.outbox.put(source, scene.slot(), &Item::Offer(subject), Turn::Repair);
            }
        }
        if home.is_some_and(|home| is_orphan(waiting, home, scene, io)) {
            self.own_votes += counted.gained.len();
        }
        match (route, home) {
            (Route::Own(_), Some(_)) => {
                self.own_votes += counted.gained.len();
                if from == Source::Api {
                    io.limiter.checked(None, from, if message.form == Form::Single { 1 } else { 3 });
                }
                carrying.take(waiting, &counted, &mut duty.own, scene, now);
                if message.form != Form::Merge && message.seats.len() > 1 {
                    carrying.splits().note(message);
                    duty.rivals.sharing(&message.seats).for_each(|it| carrying.splits().split_along(it, io));
                    self.hurry_proofs(now);
                }
            }
            (Route::Carried(_), Some(home)) if !is_gathered_here(from, home, duty, scene, io) => {
                carrying.take(waiting, &counted, &mut duty.own, scene, now)
            }
            // A hostile twin may have sent its cell to us alone.
            _ if !is_from_column || home == Some(scene.place.row) => {
                self.merger.gather(message, counted.gained, is_late, duty, now)
            }
            _ => {}
        }
    }

    pub(super) fn hurry_proofs(&mut self, now: Time) {
        let is_proof =
            |it: &Membership| self.source.duties[usize::from(it.committee)].is_crossed_by(&it.seats);
        self.memberships.hurry_proofs(is_proof, &mut self.queue, now);
    }

    pub(super) fn take_good_membership(&mut self, from: Source, membership: &Membership, io: &mut Io<P>) {
        let at = usize::from(membership.committee);
        self.duties[at].rivals.compare(from, membership, &self.scene, io);
        self.source.duties[at].splits().split_along(&membership.seats, io);
        if !matches!(from, Source::Peer(_)) && !membership.seats.is_subset(self.duties[at].pool.seen()) {
            self.source.add_membership(membership.clone());
            if self.phase >= Phase::Following {
                self.source.announce(&self.scene, io);
            }
        }
    }
}
