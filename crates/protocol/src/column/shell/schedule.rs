//! Does what is due in one slot, in order of urgency: originals, cells, answers, and then repair.
//!
//! Each step returns when it is next due.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IndexedRandom;
use types::{NodeId, Seats};

use super::duty::{Duty, Pace};
use super::state::{Phase, SlotState, Timers};
use super::unheard::Unheard;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{NEVER, SLACK, TICK};
use crate::column::server::Served;
use crate::column::verify::Route;
use crate::column::watch::{PULSE, sample};
use crate::wire::Item;
use crate::{Aggregate, Output, Peer, Point, Refusal, Source, Time, Verdict};

/// So many stuck votes cost less than half a job, even if each is a piece.
const FEW_STUCK: usize = 64;
/// To fetch all pieces of a larger committee costs more time than an alarm can save.
const FEW_SEATS: usize = 1024;
/// The gatherers of so many duties are a sample that shows a large fault, and all those of a small network.
const RECHECKED: usize = 8;
/// Stragglers are fewer than one vote in so many.
const MANY_LATE: usize = 10;

impl<P: Point> SlotState<P> {
    pub(crate) fn tend(&mut self, peers_changed: bool, io: &mut Io<P>) {
        if self.phase >= Phase::Begun && io.now < self.scene.view.start {
            self.rewind();
        }
        self.scene.measure(io);
        // A small network can afford to mend both at once.
        let times = &self.scene.times;
        self.scene.minds_late |=
            io.now >= times.deadline || (io.peers.is_troubled() && self.scene.effort.is_small);
        if self.timers.parked.is_some_and(|at| at <= io.now) {
            self.give_up_parked(io.now, io);
        }
        let due = [
            self.advance_phase(io),
            self.mind_peers(peers_changed, io),
            self.carry(io),
            self.send_cells(io),
            self.send_totals(io),
            self.referrals.tend(&self.server, &self.scene, io),
            self.searches.tend(&mut self.duties, &self.scene, io),
            self.audit(io),
            self.round(io),
            self.catch_up(io),
            self.tend_bridge(io),
            self.detours.tend(peers_changed, self.bridge.is_any(), &self.duties, &self.scene, io),
            self.serve(io),
            self.repair(io),
            // The steps before may have given these more to do.
            self.carry(io),
            self.serve(io),
            self.ask(io),
            self.fellows.tend(&mut self.duties, &self.scene, io),
            self.timers.parked.unwrap_or(NEVER),
            if io.peers.has_news() { io.now + 2 * TICK } else { NEVER },
        ];
        self.timers.next = due.into_iter().fold(self.scene.view.end(), Time::min);
    }

    /// The clock leapt into this slot and came back. Peers refused all that we sent then, so it begins again.
    fn rewind(&mut self) {
        (self.phase, self.scene.is_joined_late, self.scene.minds_late) = (Phase::Measured, false, false);
        self.scene.is_after_gap = false;
        self.timers = Timers { parked: self.timers.parked, ..Timers::default() };
        (self.cells, self.totals, self.digests, self.roll_call, self.bridge, self.fellows) =
            Default::default();
        for duty in &mut self.duties {
            duty.begin_again(self.scene.view.start);
            if duty.cells.is_fresh() {
                self.cells.grew(false, self.scene.view.start);
            }
        }
    }

    /// Goes on with a duty of this slot, which a wrong clock had ended.
    pub(crate) fn resume(&mut self, mut duty: Duty<P>) {
        duty.i_merge = self.scene.place.i_merge(duty.committee);
        duty.begin_again(self.scene.view.start);
        self.own_votes += duty.pool.seen().len();
        let at = usize::from(duty.committee);
        self.duties[at] = duty;
    }

    fn advance_phase(&mut self, io: &mut Io<P>) -> Time {
        loop {
            let view = &self.scene.view;
            let (due, next) = match self.phase {
                Phase::Prepared => (Time(0), Phase::Measured),
                Phase::Measured => (view.start, Phase::Begun),
                // By then the signer has announced its batches.
                Phase::Begun => (view.start + TICK, Phase::Following),
                Phase::Following => (self.scene.times.recheck, Phase::Rechecked),
                Phase::Rechecked => (view.third().max(self.scene.times.third), Phase::Owing),
                Phase::Owing => (self.scene.times.near_cells, Phase::Gathered),
                Phase::Gathered => (self.scene.times.deadline, Phase::Judged),
                Phase::Judged => return NEVER,
            };
            if due > io.now {
                return due;
            }
            self.phase = next;
            match next {
                Phase::Prepared | Phase::Measured => self.measure(io),
                Phase::Begun => {
                    io.peers.begin_slot(self.scene.place.roster.len(), io.now);
                    io.peers.is_guest = self.scene.place.me.is_none();
                    io.memory.begin_slot(self.scene.slot());
                    for node in io.ways.begin_slot(self.scene.slot()) {
                        io.emit(Output::Detour(node, None));
                        io.peers.set_detour(node, false);
                    }
                    io.repeats = Default::default();
                    io.limiter.begin_slot();
                    io.peers.lag.begin_slot();
                    io.clock.begin_anew();
                    self.scene.is_alarmed = io.memory.is_alarmed(self.scene.slot());
                    self.scene.is_forearmed =
                        self.scene.is_alarmed && self.seats <= FEW_SEATS * self.duties.len();
                }
                Phase::Following => self.follow(io),
                Phase::Rechecked => {
                    io.clock.begin_anew();
                    self.recheck(io);
                    sample(PULSE, &self.scene, io);
                }
                Phase::Owing => self.server.wake_all(),
                Phase::Gathered => {
                    self.server.wake_all();
                    self.miss_near_mergers(io)
                }
                Phase::Judged => self.remember_censors(io),
            }
        }
    }

    /// Measures the way to each region, before the slot if there is time.
    fn measure(&self, io: &mut Io<P>) {
        let place = &self.scene.place;
        for region in place.regions() {
            let count = if io.peers.measured(region).is_some() { 1 } else { 5 };
            let members = place.topology.members(region).choose_multiple(&mut io.rng, count);
            for node in members.copied().filter(|node| !place.is_me(*node)).collect::<Vec<_>>() {
                io.probe(node, self.scene.slot(), Turn::Repair);
            }
        }
    }

    /// Rule 1: asks a supplier for each committee, which also shows who is there.
    fn follow(&mut self, io: &mut Io<P>) {
        self.scene.sort_rows(&io.peers);
        self.meet_mates(io);
        self.duties.iter_mut().for_each(|duty| duty.follow(&self.scene, io));
        self.announce(io);
        if self.scene.is_forearmed {
            self.duties.iter_mut().for_each(|duty| duty.wake(io.now));
        }
    }

    /// Sees to it that the nodes of our row and columns can send to us.
    pub(crate) fn meet_mates(&self, io: &mut Io<P>) {
        let place = &self.scene.place;
        let column = self.merged().flat_map(|duty| place.column(duty.committee));
        let mut mates: Vec<NodeId> =
            place.topology.members(place.row).iter().copied().chain(column).collect();
        mates.sort_unstable();
        mates.dedup();
        io.outputs.extend(mates.iter().copied().filter(|node| !place.is_me(*node)).map(Output::Dial));
        (io.limiter.mates, io.limiter.roster_size) = (mates, place.roster.len());
    }

    /// Rule 2: until a sum shows a vote, only we and its gatherers have it. A few originals show whether those have been lost.
    fn recheck(&mut self, io: &mut Io<P>) {
        let (mut left, first) = (RECHECKED, io.rng.random_range(0..self.duties.len().max(1)));
        let (before, after) = self.duties.split_at_mut(first);
        for duty in after.iter_mut().chain(before) {
            if left > 0 && duty.carrier.recheck(io.now) {
                (left, duty.carry_at) = (left - 1, duty.carrier.next_due());
            }
        }
    }

    /// Our own memberships go ahead to their mergers, which check them while the network is idle.
    pub(crate) fn announce(&mut self, io: &mut Io<P>) {
        let (scene, place) = (&self.scene, &self.scene.place);
        for membership in self.announced.drain(..) {
            let home =
                scene.committee(membership.committee).common_home(&membership.seats).unwrap_or(place.row);
            for node in place.mergers(home, membership.committee).filter(|node| !place.is_me(*node)) {
                io.outbox.put(
                    Peer::Node(node),
                    scene.slot(),
                    &Item::Membership(membership.clone()),
                    Turn::Bulk,
                );
            }
        }
    }

    /// Rule 9: turns from peers that have fallen silent to those that have turned up.
    fn mind_peers(&mut self, have_changed: bool, io: &mut Io<P>) -> Time {
        if self.phase < Phase::Following {
            return NEVER;
        }
        if have_changed {
            self.timers.peers = Some(self.timers.peers_rested);
        }
        if self.timers.peers.take_if(|at| *at <= io.now).is_some() {
            self.timers.peers_rested = io.now + 2 * TICK;
            self.bridge.reconsider();
            for duty in &mut self.duties {
                duty.follow(&self.scene, io);
                duty.resume(&self.scene, io);
                duty.carrier.reconsider();
                duty.carry_at = duty.carrier.next_due();
            }
            let held = self.queue.take_held_if(|it| it.route != Route::Column || !it.is_late);
            self.enqueue_fullest_first(held, io);
            if io.peers.has_been_troubled() {
                self.server.wake_all();
            }
        }
        self.roll_call.is_supplied = self.timers.supplied_at.is_some();
        self.roll_call.tend(&self.scene, io).min(self.timers.peers.unwrap_or(NEVER))
    }

    /// Rule 9: shuns whoever kept votes from us, unless a fault or a heavy load explains that.
    fn remember_censors(&mut self, io: &mut Io<P>) {
        if io.peers.has_been_troubled() || self.scene.is_joined_late || self.arrivals.have_streamed() {
            return;
        }
        let (scene, mut censors, mut all) = (&self.scene, BTreeSet::new(), BTreeSet::new());
        let mut mute = BTreeSet::new();
        for duty in &self.duties {
            let (owed, column) = (
                duty.pool.seen().intersection(duty.holding.owed()),
                duty.i_merge.then_some(&*scene.place.topology),
            );
            censors.extend(duty.shown.censors(&owed, scene.committee(duty.committee), column));
            all.extend(duty.shown.senders());
            mute.extend(duty.shown.mute());
        }
        censors.retain(|node| !io.peers.is_silent(*node));
        // An alarm helps only against sums that are in the way.
        censors
            .extract_if(.., |node| mute.contains(node))
            .for_each(|node| io.memory.shun(node, scene.slot()));
        io.memory.blame(&censors, all.len(), scene.slot());
        // A censor who leaves out little is blamed by nobody, but its padding is in the way all the same.
        let crossed = self.duties.iter().filter(|duty| duty.walk.crossings > 0).count();
        io.memory.count_crossings(crossed, self.duties.len(), scene.slot());
    }

    fn pace(&self, io: &Io<P>) -> Pace {
        let expected = |duty: &Duty<P>| io.turnout * self.scene.committee(duty.committee).size() as f64;
        let thin = || self.duties.iter().filter(|duty| 2.0 * (duty.held() as f64) < expected(duty)).count();
        let carried = self.duties.iter().filter(|duty| !duty.carrier.loose().is_empty());
        let unshown = carried.clone().filter(|duty| !duty.carrier.unshown().is_empty());
        // With no lag, thin totals are no sign of load: whole rows may be keeping their votes back.
        if io.now < self.scene.times.first_total
            || self.arrivals.have_streamed()
            || (self.scene.times.is_lagging() && 2 * thin() >= self.duties.len())
        {
            Pace::Slow
        } else if 2 * unshown.count() > carried.count() {
            Pace::WithoutOurs
        } else {
            Pace::Usual
        }
    }

    pub(crate) fn carry(&mut self, io: &mut Io<P>) -> Time {
        let mut pace = None;
        for at in 0..self.duties.len() {
            if self.duties[at].carry_at > io.now {
                continue;
            }
            let pace = *pace.get_or_insert_with(|| self.pace(io));
            let held_back = self.duties[at].carrier.held_back().len();
            for (original, is_late) in self.duties[at].carry(pace, &self.scene, io) {
                self.note_arrival(Source::Signer, &original, is_late, io.now);
                self.gather(&original, original.seats.clone(), is_late, io.now);
            }
            let duty = &self.duties[at];
            if duty.carrier.held_back().len() < held_back
                && (duty.i_merge || self.server.has_askers(duty.committee))
            {
                self.totals.grew(io.now > self.scene.times.close, io.now);
                self.has_only_stragglers &= io.now >= self.scene.times.stragglers;
            }
        }
        self.duties.iter().map(|duty| duty.carry_at).min().unwrap_or(NEVER)
    }

    /// Answers the requests that are due. Those for the rest wait for the first totals.
    fn serve(&mut self, io: &mut Io<P>) -> Time {
        self.answer_with_cells(io);
        self.server.admit_guests(&self.scene, io.now);
        if self.server.is_due() && self.timers.serve_rested <= io.now {
            let (scene, duties, is_troubled) = (&self.scene, &self.duties, io.peers.is_troubled());
            let stock = |committee| duties[usize::from(committee)].stock(scene, is_troubled);
            // A merger that is behind has little to give, and needs its time.
            let is_shedding =
                scene.times.is_mending && scene.times.is_after_last_call(io.now) && self.queue.is_behind();
            let has_totals = self.totals.has_sent() && !self.has_unsent_cell(io.now) && !is_shedding;
            let is_swamped = self.arrivals.are_heavy() && self.queue.is_behind();
            let Served { stuck, unsent } = self.server.serve(has_totals, is_swamped, stock, scene, io);
            stuck.into_iter().for_each(|committee| self.duties[usize::from(committee)].wake(io.now));
            for (to, answer) in unsent {
                self.duties[usize::from(answer.committee)].push_in_place_of(&answer, to, io);
            }
            self.timers.serve_rested = io.now + TICK / 2;
        }
        let repair_at = self.duties.iter().map(|duty| duty.repair_at).min().unwrap_or(NEVER);
        let guests_at = self.server.admit_guests(&self.scene, io.now);
        let serve_at = if self.server.is_due() { self.timers.serve_rested } else { guests_at };
        serve_at.min(repair_at.max(self.timers.repair_rested))
    }

    /// Claims, cuts and the shelf, for all duties at once so that their requests share frames.
    fn repair(&mut self, io: &mut Io<P>) -> Time {
        // What we would ask for may be waiting for its check.
        if self.queue.is_behind() {
            self.timers.repair_rested = io.now + TICK;
        }
        // Rule 8: pieces that are many would hold up the waves, whose totals will make them needless.
        let cuts_from = if self.arrivals.are_heavy() { self.lull() } else { Time(0) };
        let is_rested = self.timers.repair_rested <= io.now;
        for at in 0..self.duties.len() {
            let duty = &mut self.duties[at];
            if is_rested && duty.repair_at <= io.now {
                self.timers.repair_rested = io.now + self.scene.times.company;
                // Pieces come in many frames, and each answer that they allow costs its asker a check.
                if self.server.wake(duty.committee, duty.pool.next_serial()) {
                    let (last, third) = (self.timers.unstuck_at, self.scene.times.third);
                    self.timers.unstick.get_or_insert(if last < third {
                        (last + 5 * SLACK).min(third)
                    } else {
                        last + self.scene.times.hastened(2 * SLACK, last)
                    });
                }
                let mut needs = self.server.needs(duty.committee);
                let must_wait = io.now < cuts_from && needs.stuck.len() > FEW_STUCK;
                if must_wait {
                    needs.stuck = Seats::new();
                }
                let useful = duty.seek_cuts(needs, &self.scene, io);
                duty.wake(if must_wait { cuts_from } else { NEVER });
                for waiting in useful {
                    self.enqueue_or_refuse(waiting, io);
                }
            }
        }
        if self.timers.unstick.take_if(|at| *at <= io.now).is_some() {
            self.timers.unstuck_at = io.now;
            self.server.unstick(io.now);
        }
        self.timers.unstick.unwrap_or(NEVER)
    }

    pub(crate) fn best(&self, committee: u16) -> Vec<Aggregate<P>> {
        self.duties.get(usize::from(committee)).into_iter().flat_map(|duty| duty.pool.best()).collect()
    }

    /// Ends the slot: nothing is counted from here on.
    pub(crate) fn close(mut self, unheard: &mut Unheard<P>, io: &mut Io<P>) {
        for ticket in self.queue.tickets() {
            io.emit(Output::Verdict(ticket, Verdict::Refused(Refusal::SlotOver)));
        }
        self.give_up_parked(NEVER, io);
        io.own_votes = self.own_votes;
        let present: usize = self.duties.iter().map(|duty| duty.pool.seen()).map(Seats::len).sum();
        if present > 0 {
            io.turnout = present as f64 / self.seats as f64;
            let late = self.duties.iter().map(|duty| duty.pool.seen().difference(duty.holding.owed()).len());
            io.has_timed_sources = MANY_LATE * late.sum::<usize>() > present;
        }
        let has_peers = self.scene.place.anyone(0).next().is_some();
        if self.may_lack_votes() || (has_peers && !self.richest.has_compared()) {
            io.emit(Output::Behind(self.scene.slot()));
        }
        let best = self.duties.iter().flat_map(|duty| duty.pool.best()).collect();
        unheard.offer(&self.scene, self.duties);
        io.emit(Output::SlotOver(self.scene.view, best));
    }
}
