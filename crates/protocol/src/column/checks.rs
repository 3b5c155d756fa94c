//! What is worth a signature check, and what follows one.

use rustc_hash::FxHashMap;
use types::Seats;

use super::answer::SMALL_NEWS;
use super::duty::Duty;
use super::evidence::Witness;
use super::io::Io;
use super::outbox::Turn;
use super::pool::Fit;
use super::queue::{Entry, Lane, SEAL_COST, Taken, Waiting};
use super::state::SlotState;
use crate::wire::{Delivery, Item, Subject};
use crate::{
    Claim, CommitteeIndex, Event, Form, Known, Outcome, Output, Peer, Point, Purpose, Receipt, ReceiptKind,
    Refusal, Source, Verdict, VoteClaim,
};

/// Why a message is worth a check, or else what it is.
fn purpose<P: Point>(
    waiting: &Waiting,
    duty: &Duty<P>,
    witness: &Witness,
    size: usize,
) -> Result<Purpose, Fit> {
    let message = &waiting.message;
    match duty.pool.fit(message) {
        Fit::Adds => Ok(Purpose::New),
        Fit::Cuts if duty.cut_checks < size && !message.seats.is_disjoint(duty.cuts.sought()) => {
            match waiting.delivery {
                Delivery::Answer => Ok(Purpose::Asked),
                _ if message.form != Form::Merge && !message.seats.is_disjoint(duty.cuts.for_peers()) => {
                    Ok(Purpose::Serve)
                }
                _ => Err(Fit::Cuts),
            }
        }
        _ if witness.wants(waiting.from, message, duty.pool.seen()) => Ok(Purpose::Evidence),
        fit => Err(fit),
    }
}

impl<P: Point> SlotState<P> {
    /// Queues a message for a check, if it is worth one.
    pub(super) fn enqueue(&mut self, waiting: Waiting, io: &mut Io<P>) -> Result<(), Refusal> {
        let (scene, committee) = (&self.scene, waiting.message.committee);
        let duty = &mut self.duties[usize::from(committee)];
        // A thin sum shows nothing while it waits, since it may be made for us alone.
        if let Source::Peer(Peer::Node(by)) = waiting.from
            && waiting.delivery != Delivery::Urgent
            && !duty.carrier.loose().is_disjoint(&waiting.message.seats)
        {
            duty.carrier.shown(&waiting.message.seats);
            if let Some(seats) = duty.carrier.confirmed(&waiting.message.seats) {
                io.emit(Output::Receipt(Receipt {
                    by,
                    slot: scene.slot(),
                    committee,
                    seats,
                    kind: ReceiptKind::Shown,
                }));
            }
        }
        // A sum for a home that speaks for itself is likely to be padded. What the home leaves out comes with seals.
        if let (Source::Peer(peer), Delivery::Wave, Form::Merge) =
            (waiting.from, waiting.delivery, &waiting.message.form)
            && let Some(home) = scene.committee(committee).common_home(&waiting.message.seats)
            && scene.place.row_of(peer) != Some(home)
            && duty.hears_from(home, scene, &io.peers)
            && !duty.has_lost_mates(scene, &io.peers)
        {
            let mergers =
                scene.place.topology.mergers(home, committee).filter(|node| !scene.place.is_me(*node));
            for node in mergers.filter(|node| io.peers.is_unknown(*node)).collect::<Vec<_>>() {
                io.probe(node, scene.slot(), Turn::Repair);
            }
            return Err(Refusal::OutOfTurn);
        }
        if let Err(fit) = purpose(&waiting, duty, &self.witness, scene.committee(committee).size()) {
            self.turn_away(waiting, fit, io);
            return Ok(());
        }
        let lane = match (waiting.from, waiting.delivery) {
            (Source::Signer | Source::Api, _) => Lane::Gather,
            (Source::Peer(Peer::Node(_)), Delivery::Urgent) if duty.i_merge => Lane::Gather,
            (Source::Peer(Peer::Guest(_)), _) | (_, Delivery::Urgent) => Lane::Unexpected,
            _ if duty.i_merge => Lane::Column,
            _ => Lane::Totals,
        };
        let mut due = io.now + scene.times.linger(io.now);
        if waiting.ticket.is_some() {
            due = io.now;
        }
        if lane == Lane::Gather && waiting.ticket.is_none() {
            // Each job costs a pairing, so originals wait for each other until shortly before their cell can leave.
            self.cell_clock.arrived(io.now);
            let leaves_at = self.cell_clock.due(true, &scene.times);
            due = due.max(if leaves_at < scene.times.third {
                leaves_at
            } else {
                leaves_at - scene.times.tick()
            });
        }
        self.queue.push(lane, Entry::Votes(waiting), due)
    }

    /// Deals with a message that cannot be counted now.
    fn turn_away(&mut self, waiting: Waiting, fit: Fit, io: &mut Io<P>) {
        let (scene, from, message) = (&self.scene, waiting.from, waiting.message.clone());
        let duty = &mut self.duties[usize::from(message.committee)];
        let reason = if fit == Fit::Crosses { Refusal::Overlap } else { Refusal::NothingNew };
        io.refuse(from, Some(scene.slot()), reason);
        if self.witness.overlaps(&message) {
            duty.overlapped.add(&message.seats);
        }
        if let Some(ticket) = waiting.ticket {
            let verdict = match fit {
                Fit::Crosses => Verdict::Overlap(message.seats.difference(duty.pool.seen())),
                _ if duty.pool.holds(&message) => Verdict::Counted,
                _ => Verdict::Refused(reason),
            };
            io.emit(Output::Verdict(ticket, verdict));
        }
        match fit {
            // Our signer sends singles in its place.
            Fit::Crosses if from == Source::Signer => {}
            Fit::Crosses => duty.set_aside(waiting, scene, io),
            Fit::Cuts if message.form != Form::Merge => duty.shelf.put(waiting),
            // The last part of a sum is what is left when the others have been cut out.
            Fit::Nothing
                if waiting.delivery == Delivery::Answer && !message.seats.is_disjoint(duty.cuts.sought()) =>
            {
                duty.cuts.done(&message.seats);
                duty.changed();
                self.server.wake(message.committee, io.now);
            }
            _ => {}
        }
        if let Some(membership) = message.membership() {
            if duty.rivals.holds(&membership) {
                duty.rivals.compare(from, &membership, scene, io);
            } else if duty.rivals.has_rival_of(&membership) {
                duty.rivals.send_rivals(from, &membership, scene, io);
                // A client cannot answer as a peer does.
                if from == Source::Api && duty.rivals.spend_check(from) {
                    self.rivals.push((from, membership));
                }
            }
        }
    }

    /// The next joint check, if one is due.
    pub(super) fn next_job(&mut self, io: &mut Io<P>) -> Option<(Vec<Entry>, Vec<Claim<P>>)> {
        for waiting in self.queue.take_held(io.now) {
            let from = waiting.from;
            if let Err(reason) = self.enqueue(waiting, io) {
                io.refuse(from, Some(self.scene.slot()), reason);
            }
        }
        let (mut entries, mut claims, mut unfit) = (Vec::new(), Vec::new(), Vec::new());
        // The seats that this job will settle. Another message with any of them waits for the outcome.
        let mut taking: FxHashMap<CommitteeIndex, Seats> = FxHashMap::default();
        let (scene, duties, witness) = (&self.scene, &mut self.duties, &mut self.witness);
        self.queue.fill_job(io.now, |entry| {
            let (view, sender) = (scene.view.clone(), entry.sender());
            if matches!(sender, Source::Peer(peer) if io.peers.is_banned(peer)) {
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
                    let duty = &mut duties[usize::from(committee)];
                    let purpose = match purpose(waiting, duty, witness, scene.committee(committee).size()) {
                        Ok(purpose) => purpose,
                        Err(fit) => {
                            unfit.push((waiting.clone(), fit));
                            return Taken::Costs(0);
                        }
                    };
                    let is_new = purpose == Purpose::New;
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
                    match purpose {
                        Purpose::Evidence => witness.spend(sender),
                        Purpose::Asked | Purpose::Serve => duty.cut_checks += 1,
                        Purpose::New => {}
                    }
                    let known =
                        is_new.then(|| duty.pool.known(&message)).filter(|known| !known.seats.is_empty());
                    let seal = message.membership().filter(|membership| !duty.rivals.holds(membership));
                    io.trace(Event::Checking { from: sender, message: message.clone(), purpose });
                    Claim { view, committee, sender, vote: Some(VoteClaim { message, known }), seal }
                }
            };
            let cost = usize::from(claim.vote.is_some()) + SEAL_COST * usize::from(claim.seal.is_some());
            claims.push(claim);
            entries.push(entry);
            Taken::Costs(cost)
        });
        unfit.into_iter().for_each(|(waiting, fit)| self.turn_away(waiting, fit, io));
        (!entries.is_empty()).then_some((entries, claims))
    }

    pub(super) fn finish_job(&mut self, entries: Vec<Entry>, outcomes: Vec<Outcome<P>>, io: &mut Io<P>) {
        assert_eq!(entries.len(), outcomes.len(), "every claim has one outcome");
        self.queue.job_done(outcomes.iter().any(|outcome| matches!(outcome, Outcome::Invalid)), io.now);
        for (entry, outcome) in entries.into_iter().zip(outcomes) {
            let reason = match (&entry, outcome) {
                (Entry::Membership(from, membership), Outcome::Valid(_)) => {
                    self.take_good_membership(*from, membership, io);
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
    }

    fn refuse(&self, entry: &Entry, reason: Refusal, io: &mut Io<P>) {
        io.refuse(entry.sender(), Some(self.scene.slot()), reason);
        if let Entry::Votes(Waiting { ticket: Some(ticket), .. }) = entry {
            io.emit(Output::Verdict(*ticket, Verdict::Refused(reason)));
        }
    }

    /// Counts a message whose signatures hold, or keeps it as a cut. It is screened again, since the pool may have changed.
    pub(super) fn count(&mut self, waiting: &Waiting, point: P, io: &mut Io<P>) {
        let (scene, from, message) = (&self.scene, waiting.from, &waiting.message);
        let duty = &mut self.duties[usize::from(message.committee)];
        io.outputs.extend(self.witness.evidence(message).map(Output::Evidence));
        if let Some(membership) = message.membership() {
            duty.rivals.compare(from, &membership, scene, io);
        }
        duty.changed();
        if self.witness.overlaps(message) {
            duty.overlapped.add(&message.seats);
        }
        match duty.pool.fit(message) {
            Fit::Adds => match duty.pool.add(message, point, from) {
                Ok(gained) => self.pass_on(waiting, gained, io),
                Err(misfit) => return self.refuse(&Entry::Votes(waiting.clone()), misfit.into(), io),
            },
            Fit::Cuts if message.form != Form::Merge || waiting.delivery == Delivery::Answer => {
                duty.pool.cut(message, point, from);
                duty.cuts.done(&message.seats);
                duty.ledger.bar(message);
                io.trace(Event::Kept { from, message: message.clone() });
            }
            fit => return self.turn_away(waiting.clone(), fit, io),
        }
        io.outputs.extend(waiting.ticket.map(|ticket| Output::Verdict(ticket, Verdict::Counted)));
        self.duties[usize::from(message.committee)].wake(io.now);
        self.server.wake(message.committee, io.now + self.scene.times.gathering(io.now));
    }

    /// Decides where newly counted votes go next.
    fn pass_on(&mut self, waiting: &Waiting, gained: Known<P>, io: &mut Io<P>) {
        let (scene, Waiting { from, message, delivery, .. }) = (&self.scene, waiting);
        let (committee, place, answer) = (message.committee, &scene.place, *delivery == Delivery::Answer);
        let duty = &mut self.duties[usize::from(committee)];
        io.trace(Event::Accepted { from: *from, message: message.clone(), answer });
        io.emit(Output::Grew(scene.slot(), committee));
        let home =
            scene.committee(committee).common_home(&message.seats).filter(|_| message.form != Form::Merge);
        if home.is_some() {
            self.witness.note(message);
        }
        if let Source::Peer(peer) = from
            && answer
            && duty.asks.is_exact(*peer, &message.seats)
        {
            duty.cuts.done(&message.seats);
        }
        let is_from_merger =
            matches!(from, Source::Peer(peer) if place.merger_for(*peer, committee).is_some());
        if let Source::Peer(peer) = from {
            let is_much = gained.seats.len() as f64 >= SMALL_NEWS * scene.committee(committee).size() as f64;
            duty.supply.grew(answer && !duty.supply.follows(*peer), is_much, io.now, &scene.times);
        }
        match (from, home) {
            (Source::Signer | Source::Api, Some(home)) => {
                let leaves_at =
                    if *delivery == Delivery::Late { scene.times.late_wave(io.now) } else { io.now };
                duty.carrier.carry(message.clone(), home, leaves_at, true);
                duty.carry_at = Some(io.now);
            }
            (_, Some(home))
                if duty.i_merge
                    && (*delivery == Delivery::Urgent
                        || (answer && (home == place.row || !is_from_merger))) =>
            {
                // Where the home's own mergers are there and have left it out, a sum from us would be in doubt.
                if home != place.row && duty.hears_from(home, scene, &io.peers) {
                    duty.cells.relay(home, message);
                } else {
                    duty.cells.add(home, message, &gained);
                }
            }
            (_, Some(home)) if !duty.i_merge && !answer => {
                duty.carrier.carry(message.clone(), home, io.now, false);
                duty.carry_at = Some(io.now);
            }
            // The column has no other way to learn of what one of us got from outside it.
            _ if duty.i_merge && !is_from_merger => {
                let offer =
                    Item::Offer(Subject { committee, value: message.value.name(), seats: gained.seats });
                place
                    .column(committee)
                    .for_each(|node| io.outbox.put(Peer::Node(node), scene.slot(), &offer, Turn::Repair));
            }
            _ => {}
        }
    }
}
