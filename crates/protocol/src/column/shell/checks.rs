//! What is worth a signature check, and what follows one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use types::Seats;

use super::duty::Duty;
use super::state::SlotState;
use crate::column::egress::{Favour, Io, Need, Turn};
use crate::column::fetcher::Ask;
use crate::column::merger::{is_stranded, is_witness};
use crate::column::policy::{OVERLAPS_PER_DUTY, SLACK, Scene, TICK, spend};
use crate::column::tally::{Fit, Witness};
use crate::column::verify::{Entry, Haste, Lane, Route, SEAL_COST, Taken, Waiting};
use crate::wire::{Item, Subject, WantKind};
use crate::{
    Claim, CommitteeIndex, Event, Form, Outcome, Output, Peer, Point, Purpose, Refusal, Source, Verdict,
    VoteClaim,
};

/// Rule 3: why a message is worth a check, or else what it is.
fn purpose<P: Point>(waiting: &Waiting, duty: &Duty<P>, witness: &Witness) -> Result<Purpose, Fit> {
    let message = &waiting.message;
    // Only a builder answers with a batch and its dear seals.
    let is_piece = |peer| !matches!((peer, &message.form), (Peer::Node(_), Form::Batch(_)));
    match (duty.pool.fit(message), waiting.from, waiting.route) {
        (Fit::Adds, ..) => Ok(Purpose::New),
        (Fit::Crosses, Source::Peer(Peer::Node(_)), _)
            if duty.splits.is_crossed_by(&message.seats) || duty.shelf.needs_proof_of(message) =>
        {
            Ok(Purpose::New)
        }
        (Fit::Cuts, Source::Peer(peer), Route::Answer)
            if is_piece(peer)
                && duty.cuts.seeks(&message.seats)
                && duty.requests.covers_piece(peer, &message.seats) =>
        {
            Ok(Purpose::Asked)
        }
        (Fit::Cuts | Fit::Nothing, from, Route::Answer)
            if duty.links.would_carry(from, message) && duty.pool.holds(message) =>
        {
            Ok(Purpose::Asked)
        }
        (Fit::Cuts, Source::Api, Route::Own(_)) if duty.splits.has_asked_for(&message.seats) => {
            Ok(Purpose::Asked)
        }
        (Fit::Cuts, _, Route::Shelf) if !message.seats.is_disjoint(&duty.asked_of_us) => Ok(Purpose::Serve),
        _ if witness.wants(waiting.from, message, duty.pool.seen()) => Ok(Purpose::Evidence),
        (fit, ..) => Err(fit),
    }
}

/// The ceiling keeps room for our own votes, for those that we merge, and for answers. Any other check is a favour.
fn favour<P>(entry: &Entry, duties: &[Duty<P>], scene: &Scene, io: &Io<P>) -> Option<Favour> {
    let message = match entry {
        Entry::Membership(from, _) => return matches!(from, Source::Peer(_)).then_some(Favour::Plain),
        Entry::Votes(waiting) if matches!(waiting.route, Route::Carried(_)) => &waiting.message,
        Entry::Votes(_) => return None,
    };
    let is_orphan = || {
        let home = scene.committee(message.committee).common_home(&message.seats);
        home.is_some_and(|home| scene.place.mergers(home, message.committee).all(|it| io.peers.is_silent(it)))
    };
    let kind = || if io.peers.is_troubled() || is_orphan() { Favour::InNeed } else { Favour::Plain };
    (!duties[usize::from(message.committee)].i_merge).then(kind)
}

impl<P: Point> SlotState<P> {
    pub(crate) fn enqueue_or_refuse(&mut self, waiting: Waiting, io: &mut Io<P>) {
        let from = waiting.from;
        if let Err(reason) = self.enqueue(waiting, io) {
            io.refuse(from, Some(self.scene.slot()), reason);
        }
    }

    /// Singles go ahead of batches, since they cut across nothing.
    pub(crate) fn enqueue_fullest_first(&mut self, mut all: Vec<Waiting>, io: &mut Io<P>) {
        all.sort_by_key(|it| (it.message.membership().is_some(), std::cmp::Reverse(it.message.seats.len())));
        all.into_iter().for_each(|waiting| self.enqueue_or_refuse(waiting, io));
    }

    /// Queues a message for a check, if it is worth one.
    pub(crate) fn enqueue(&mut self, waiting: Waiting, io: &mut Io<P>) -> Result<(), Refusal> {
        let (times, duty) = (self.scene.times, &self.duties[usize::from(waiting.message.committee)]);
        let purpose = match purpose(&waiting, duty, &self.witness) {
            Ok(purpose) => purpose,
            Err(fit) => {
                self.turn_away(waiting, fit, io);
                return Ok(());
            }
        };
        let turn = self.turn_of(&waiting, io);
        if turn > io.now && (self.queue.can_hold(waiting.from) || self.is_out_of_turn(&waiting, io.now)) {
            self.queue.hold(waiting, turn);
            return Ok(());
        }
        let home = self.scene.committee(duty.committee).common_home(&waiting.message.seats);
        let is_home = home == Some(self.scene.place.row);
        let has_seals = || waiting.message.membership().is_some_and(|it| !duty.rivals.holds(&it));
        // Each job costs a pairing, so what a wave will need waits for company until that wave hurries it.
        let is_thin = || {
            let members = self.scene.committee(waiting.message.committee);
            home.is_some_and(|row| 2 * waiting.message.seats.len() < Seats::from(members.subtree(row)).len())
        };
        let (lane, due) = match (waiting.from, waiting.route) {
            (_, Route::Own(_))
                if waiting.is_late
                    && io.now < times.deadline
                    && waiting.message.seats.is_disjoint(duty.holding.owed()) =>
            {
                (Lane::Late, io.now)
            }
            (_, Route::Own(_)) => (Lane::Gather, io.now),
            _ if purpose == Purpose::Evidence => (Lane::Ahead, io.now + SLACK),
            // A builder's own totals go first.
            (from, Route::Answer) if duty.links.would_carry(from, &waiting.message) => {
                (Lane::Spare, io.now + TICK)
            }
            _ if purpose != Purpose::New => (
                Lane::Spare,
                io.now
                    + if io.now < times.third {
                        2 * SLACK
                    } else if times.linger(io.now).is_zero() {
                        Duration::ZERO
                    } else {
                        2 * TICK
                    },
            ),
            (Source::Peer(peer), Route::Carried(_)) if duty.i_merge && io.is_usual_source(peer) => match () {
                () if waiting.is_late => (Lane::Late, io.now + SLACK),
                // The whole network may be waiting for it.
                () if !is_home && self.is_first_gatherer(&waiting.message, io) => {
                    (Lane::Gather, io.now + TICK)
                }
                () if !is_home => (Lane::Spare, io.now + times.linger(io.now).max(TICK)),
                () if self.is_for_twin(&waiting.message, io) => (Lane::Spare, io.now + TICK),
                () if has_seals() => (Lane::Gather, io.now + SLACK),
                () => (Lane::Gather, (times.third - 2 * TICK).max(io.now + times.linger(io.now).max(TICK))),
            },
            (Source::Peer(Peer::Guest(_)), _) | (_, Route::Carried(_)) => {
                (Lane::Unexpected, io.now + times.linger(io.now).max(TICK))
            }
            (_, Route::Column) if waiting.is_late => (Lane::Late, io.now),
            (_, Route::Answer) if io.now + 2 * SLACK < times.third && duty.i_merge => {
                (Lane::Column, io.now + 2 * SLACK)
            }
            // A cell that leaves early is whole, as a rule. A thin one would be in the way of its twin's.
            (_, Route::Column) if io.now + 4 * SLACK < times.third && is_thin() => {
                (Lane::Column, times.first_total - 2 * TICK)
            }
            (_, Route::Column) if !self.totals.has_sent() => {
                (Lane::Column, io.now.max(times.third + TICK) + TICK / 2)
            }
            // The sum that a merger leans on spares it the pieces that wait.
            (_, Route::Answer) if duty.i_merge && duty.walk.supplier.is_some() && home.is_none() => {
                (Lane::Totals, io.now)
            }
            _ if duty.i_merge => (Lane::Column, io.now + times.linger(io.now).max(TICK)),
            _ => (if waiting.is_late { Lane::Late } else { Lane::Totals }, io.now + times.linger(io.now)),
        };
        let (message, from) = (waiting.message.clone(), waiting.from);
        let is_sum = !duty.i_merge && matches!(lane, Lane::Totals | Lane::Late);
        self.queue.push(lane, Entry::Votes(waiting), due)?;
        let duty = &mut self.duties[usize::from(message.committee)];
        if let Some(old) = self.queue.overtaken.take() {
            duty.remnants.keep(&old, &duty.pool);
        }
        if is_sum {
            let gained = duty.holding.expect(&message.seats, duty.pool.seen(), &duty.carrier);
            if duty.walk.is_supplier(from) && (lane == Lane::Totals || self.scene.minds_late) {
                duty.poured(gained, &self.scene, io.now);
            }
        }
        Ok(())
    }

    /// Deals with a message that cannot be counted now.
    fn turn_away(&mut self, waiting: Waiting, fit: Fit, io: &mut Io<P>) {
        let (scene, from, message) = (&self.scene, waiting.from, waiting.message.clone());
        let duty = &mut self.duties[usize::from(message.committee)];
        duty.expect_no_more(&message.seats);
        duty.remnants.keep(&waiting, &duty.pool);
        let reason = if fit == Fit::Crosses { Refusal::Overlap } else { Refusal::NothingNew };
        io.refuse(from, Some(scene.slot()), reason);
        if fit == Fit::Crosses && matches!(from, Source::Peer(Peer::Node(_))) {
            io.emit(Output::Crossed(scene.slot(), message.committee, message.seats.clone()));
        }
        if let Some(ticket) = waiting.ticket {
            // Its votes have reached us, however long their singles take.
            if fit == Fit::Crosses && !waiting.is_late {
                duty.holding.owe_ahead(&message.seats, &duty.pool);
            }
            let verdict = match fit {
                Fit::Crosses => Verdict::Overlap(message.seats.difference(duty.pool.seen())),
                _ if duty.pool.holds(&message) => Verdict::Counted,
                _ => Verdict::Refused(reason),
            };
            io.emit(Output::Verdict(ticket, verdict));
        }
        if duty.i_merge && fit != Fit::Nothing && message.membership().is_some() {
            duty.cells.contest(&message.seats);
        }
        // What we asked for in order to complete a sum may hold parts of several pieces.
        let is_part = waiting.route == Route::Answer
            && message.form == Form::Merge
            && duty.walk.is_supplier(from)
            && duty.cuts.seeks(&message.seats);
        let fit = if fit == Fit::Nothing && is_part { Fit::Cuts } else { fit };
        let may_join = fit != Fit::Nothing || duty.shelf.has_proof_of(&message);
        let shelved = (matches!(from, Source::Peer(_)) && may_join).then(|| waiting.clone());
        match (fit, from, waiting.route) {
            // Our signer sends singles in its place.
            (Fit::Crosses, Source::Signer, _) => {}
            // Others are asked to make room for only a few. Its source, which is sent the rivals, can give the rest apart.
            (Fit::Crosses, Source::Peer(peer), Route::Carried(_))
                if !spend(&mut duty.used.entry(peer).or_default().overlaps, OVERLAPS_PER_DUTY) =>
            {
                duty.requests.plan(Ask::Shown, peer, &message.seats, io.now + SLACK)
            }
            (Fit::Crosses, ..) => duty.set_aside(waiting, scene, io),
            (Fit::Cuts, Source::Api, _) if duty.shelf.may_need_apart(&message, &duty.pool) => {
                duty.shelf.put_needed(waiting, scene.committee(message.committee).size());
                duty.wake(io.now);
            }
            // A client's other repeats are worth no check for the sake of late votes.
            (Fit::Cuts, Source::Api, _) if io.now >= scene.times.deadline => duty.shelf.put_repeat(waiting),
            (Fit::Cuts, ..) if message.form != Form::Merge => {
                duty.shelf.put_finer(waiting);
                duty.wake(io.now);
            }
            (Fit::Cuts, ..) => duty.shelf.put_part(waiting),
            _ => {}
        }
        if let Some(membership) = message.membership() {
            if duty.rivals.holds(&membership) {
                duty.rivals.compare(from, &membership, scene, io);
                duty.rivals.send_rivals(from, &membership, scene, io);
            } else if duty.rivals.has_rival_of(&membership) {
                duty.rivals.send_rivals(from, &membership, scene, io);
                // A client cannot answer as a peer does.
                if from == Source::Api && duty.rivals.spend_check(from) {
                    self.rivals.push((from, membership));
                }
            }
        }
        let members = scene.committee(message.committee);
        if let Some(joined) = shelved.and_then(|new| duty.shelf.join(&new, &duty.pool, members)) {
            self.enqueue_or_refuse(joined, io);
        }
    }

    /// The next joint check, if one is due.
    pub(crate) fn next_job(&mut self, io: &mut Io<P>) -> Option<(Vec<Entry>, Vec<Claim<P>>)> {
        let held = self.queue.take_held(io.now);
        self.enqueue_fullest_first(held, io);
        let (mut entries, mut claims, mut unfit, mut dropped, mut refused) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new(), Vec::new());
        // The seats that this job will settle. Another message with any of them waits for the outcome.
        let mut taking: FxHashMap<CommitteeIndex, Seats> = FxHashMap::default();
        let (scene, duties, witness) = (&self.scene, &self.duties, &mut self.witness);

        let most = [(Need::Others, Lane::Ahead), (Need::Waves, Lane::Late)]
            .into_iter()
            .find(|it| io.limiter.checks.allows(it.0));
        self.queue.limit(most.map(|it| it.1), io.now);
        self.queue.press(match () {
            () if io.now >= scene.times.deadline => Haste::None,
            () if io.now >= scene.times.last_call && !self.arrivals.are_heavy() => Haste::Totals,
            () => Haste::Owed,
        });
        self.queue.fill_job(io.now, self.arrivals.are_heavy(), |entry| {
            let (view, sender) = (scene.view.clone(), entry.sender());
            if matches!(sender, Source::Peer(peer) if io.peers.is_banned(peer)) {
                if let Entry::Votes(waiting) = entry {
                    dropped.push(waiting.message);
                }
                return Taken::Costs(0);
            }
            let favour = favour(&entry, duties, scene, io);
            if favour.is_some_and(|favour| !io.limiter.may_do(favour, sender)) {
                refused.push((entry, Refusal::OverQuota));
                return Taken::Costs(0);
            }
            let claim = match &entry {
                Entry::Membership(_, membership) => {
                    let (committee, duty) =
                        (membership.committee, &duties[usize::from(membership.committee)]);
                    let is_ahead = !membership.seats.is_subset(duty.pool.seen());
                    if duty.rivals.holds(membership) || !(is_ahead || duty.rivals.has_rival_of(membership)) {
                        return Taken::Costs(0);
                    }
                    Claim { view, committee, sender, vote: None, seal: Some(membership.clone()) }
                }
                Entry::Votes(waiting) => {
                    let (message, committee) = (waiting.message.clone(), waiting.message.committee);
                    let duty = &duties[usize::from(committee)];
                    let purpose = match purpose(waiting, duty, witness) {
                        Ok(purpose) => purpose,
                        Err(fit) => {
                            unfit.push((waiting.clone(), fit));
                            return Taken::Costs(0);
                        }
                    };
                    let is_new = purpose == Purpose::New;
                    if is_new && duty.pool.is_cancelled_by(&message) {
                        refused.push((entry, Refusal::Identity));
                        return Taken::Costs(0);
                    }
                    let settled = if is_new {
                        message.seats.difference(duty.pool.seen())
                    } else {
                        message.seats.clone()
                    };
                    let taking = taking.entry(committee).or_default();
                    if !settled.is_disjoint(taking) {
                        return Taken::Waits(entry);
                    }
                    taking.add(&settled);
                    if purpose == Purpose::Evidence {
                        witness.spend(sender);
                    }
                    let known =
                        is_new.then(|| duty.pool.known(&message)).filter(|known| !known.seats.is_empty());
                    let seal = message.membership().filter(|membership| !duty.rivals.holds(membership));
                    io.trace(Event::Checking { from: sender, message: message.clone(), purpose });
                    Claim { view, committee, sender, vote: Some(VoteClaim { message, known }), seal }
                }
            };
            let cost = usize::from(claim.vote.is_some()) + SEAL_COST * usize::from(claim.seal.is_some());
            let signatures = usize::from(claim.vote.is_some()) + 2 * usize::from(claim.seal.is_some());
            io.limiter.checked(favour, sender, signatures);
            claims.push(claim);
            entries.push(entry);
            Taken::Costs(cost)
        });
        dropped.iter().for_each(|it| self.duties[usize::from(it.committee)].expect_no_more(&it.seats));
        refused.into_iter().for_each(|(entry, reason)| self.refuse(&entry, reason, io));
        unfit.into_iter().for_each(|(waiting, fit)| self.turn_away(waiting, fit, io));
        (!entries.is_empty()).then_some((entries, claims))
    }

    pub(crate) fn finish_job(&mut self, entries: Vec<Entry>, outcomes: Vec<Outcome<P>>, io: &mut Io<P>) {
        assert_eq!(entries.len(), outcomes.len(), "every claim has one outcome");
        self.queue.job_done(outcomes.iter().any(|outcome| matches!(outcome, Outcome::Invalid)), io.now);
        let sizes: Vec<_> = self.duties.iter().map(|duty| duty.pool.seen().len()).collect();
        for (entry, outcome) in entries.into_iter().zip(outcomes) {
            let reason = match (&entry, outcome) {
                (Entry::Membership(from, membership), Outcome::Valid(_)) => {
                    self.take_good_membership(*from, membership, io);
                    continue;
                }
                (Entry::Votes(waiting), Outcome::Valid(_)) if self.is_out_of_turn(waiting, io.now) => {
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
            self.disbelieve(peer);
        }
        io.refuse(entry.sender(), Some(self.scene.slot()), reason);
        if let Entry::Votes(Waiting { ticket: Some(ticket), .. }) = entry {
            io.emit(Output::Verdict(*ticket, Verdict::Refused(reason)));
        }
    }

    /// Counts a message whose signatures hold, or keeps it as a cut. It is screened again, since the pool may have changed.
    pub(crate) fn count(&mut self, waiting: &Waiting, point: P, io: &mut Io<P>) {
        let (scene, from, message) = (&self.scene, waiting.from, &waiting.message);
        let duty = &mut self.duties[usize::from(message.committee)];
        io.outputs.extend(self.witness.evidence(message).map(Output::Evidence));
        if let Some(membership) = message.membership() {
            duty.rivals.compare(from, &membership, scene, io);
        }
        duty.splits.split_along(&message.seats, io);
        // Rule 7: we may be the last who has these votes, and a request shows our supplier that.
        if let Some(supplier) =
            duty.walk.supplier.filter(|_| io.has_lost(from) && message.form == Form::Merge)
        {
            duty.requests.plan(
                Ask::Rest(WantKind::Follow),
                Peer::Node(supplier),
                &Seats::new(),
                io.now + SLACK + TICK,
            );
        }
        let is_from_column = matches!((from, waiting.route), (Source::Peer(peer), Route::Column | Route::Answer)
            if scene.place.merger_for(peer, message.committee).is_some());
        let is_carried = waiting.route == Route::Answer && duty.links.would_carry(from, message);
        match duty.pool.fit(message) {
            Fit::Adds => match duty.pool.add(message, point, (from, !is_from_column)) {
                Ok(gained) => self.pass_on(waiting, gained, is_from_column, io),
                Err(misfit) => return self.refuse(&Entry::Votes(waiting.clone()), misfit.into(), io),
            },
            Fit::Cuts if message.form != Form::Merge || waiting.route == Route::Answer => {
                duty.pool.cut(message, point, (from, !is_from_column));
                duty.forwards.bar(message);
                io.trace(Event::Kept { from, message: message.clone() });
            }
            Fit::Nothing if is_carried && duty.pool.holds(message) => {
                duty.forwards.bar(message);
                io.trace(Event::Kept { from, message: message.clone() });
            }
            fit => {
                duty.shelf.prove(message);
                return self.turn_away(waiting.clone(), fit, io);
            }
        }
        let links = &mut self.duties[usize::from(message.committee)].links;
        if is_carried {
            links.carry(message);
        } else if message.form != Form::Merge && !is_from_column && self.scene.may_go_between(true) {
            links.originals.push(message.clone());
        }
        self.duties[usize::from(message.committee)].carry_singles();
        io.outputs.extend(waiting.ticket.map(|ticket| Output::Verdict(ticket, Verdict::Counted)));
        self.duties[usize::from(message.committee)].wake(io.now);
    }

    /// Decides where newly counted votes go next.
    fn pass_on(&mut self, waiting: &Waiting, gained: Seats, is_from_column: bool, io: &mut Io<P>) {
        let (scene, &Waiting { from, ref message, route, is_late, .. }) = (&self.scene, waiting);
        let (committee, place, times) = (message.committee, &scene.place, &scene.times);
        let duty = &mut self.duties[usize::from(committee)];
        if !is_late || !gained.is_disjoint(duty.holding.owed()) {
            duty.holding.owe(&gained, &duty.pool);
        }
        let is_late = gained.is_disjoint(duty.holding.owed());
        // An earlier life may have released it in time.
        if is_late
            && times.spares_last_wave()
            && matches!(route, Route::Own(at) if at <= times.due_until || scene.is_joined_late)
        {
            duty.holding.owe_by_end(&gained);
            self.has_only_stragglers = false;
        }
        let is_straggler = is_late && duty.stragglers(&message.seats, scene).len() == message.seats.len();
        io.trace(Event::Accepted { from, message: message.clone(), answer: route == Route::Answer });
        io.emit(Output::Grew(scene.slot(), committee));
        self.timers.grew_at = io.now;
        duty.walk.grew_at = io.now;
        let home = scene.committee(committee).common_home(&message.seats);
        if message.form != Form::Merge {
            self.witness.note(message);
            if matches!(route, Route::Answer | Route::Column) {
                duty.lones.watch(message, (io.now + times.round()).max(times.first_round));
            }
        }
        if route == Route::Column && (!is_late || scene.minds_late) {
            duty.poured(gained.len(), scene, io.now);
        }
        if !matches!(route, Route::Own(_)) && (duty.i_merge || self.server.has_askers(committee)) {
            self.totals.grew(is_late, io.now);
            self.has_only_stragglers &= is_straggler && io.now >= times.stragglers;
            // No total will show it to its source, so this is its receipt.
            if let (true, Route::Carried(_), Source::Peer(source)) = (is_straggler, route, from) {
                let subject =
                    Subject { committee, value: message.value.name(), seats: message.seats.clone() };
                io.outbox.put(source, scene.slot(), &Item::Offer(subject), Turn::Repair);
            }
        }
        match (route, home) {
            (Route::Own(asked_at), Some(home)) => {
                self.own_votes += gained.len();
                let wave = times.late_wave(asked_at).filter(|_| is_late);
                // A client waits until a peer has its vote. Only a large network's owed votes are worth that wait.
                let is_held = from != Source::Api || (!scene.effort.has_few_rows && io.now < times.deadline);
                duty.carrier.carry(message.clone(), home, wave, true);
                if from == Source::Api {
                    duty.carrier.answer_for_last();
                }
                if is_straggler {
                    duty.carrier.spare_last();
                }
                if !is_held {
                    duty.carrier.hasten_last();
                }
                duty.carry_at = io.now;
                if message.form != Form::Merge && message.seats.len() > 1 {
                    duty.splits.note(message);
                    duty.rivals.sharing(&message.seats).for_each(|rival| duty.splits.split_along(rival, io));
                    self.hurry_proofs(io.now);
                }
            }
            (Route::Carried(came_at), Some(home))
                if !duty.i_merge
                    || !(is_witness(committee, home, scene, io) || is_stranded(from, home, scene)) =>
            {
                // Rule 2: what is sent unmarked is owed, however late it comes.
                duty.carrier.carry(
                    message.clone(),
                    home,
                    times
                        .late_wave(came_at - SLACK)
                        .filter(|_| came_at < times.deadline && is_late)
                        .or(is_late.then_some(io.now)),
                    false,
                );
                duty.carry_at = io.now;
            }
            // A hostile twin may have sent its cell to us alone.
            _ if !is_from_column || home == Some(place.row) => self.gather(message, gained, is_late, io.now),
            _ => {}
        }
    }
}
