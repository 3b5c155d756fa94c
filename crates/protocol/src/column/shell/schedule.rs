//! Does what is due in one slot, in order of urgency: originals, cells, answers, and then repair.
//!
//! Each step returns when it is next due.

use types::{NodeId, Seats};

use super::state::{Lasting, Phase, SlotState};
use crate::column::bridge::LinkAnswers;
use crate::column::egress::Io;
use crate::column::fetcher::Ask;
use crate::column::handover::Route;
use crate::column::merger::{Merger, Sent};
use crate::column::policy::{Fault, NEVER, SLACK, TICK};
use crate::column::server::{Served, Stock, push_in_place_of};
use crate::column::source::{Carrying, Pace};
use crate::column::tally::Duty;
use crate::column::watch::{Shown, measure, remember_censors, take_pulse_ahead};
use crate::wire::WantKind;
use crate::{Event, Output, Peer, Point, Source, Time};

/// To fetch all pieces of a larger committee costs more time than an alarm can save.
const FEW_SEATS: usize = 1024;

impl<P: Point> SlotState<P> {
    pub(super) fn tend(&mut self, peers_changed: bool, lasting: &mut Lasting, io: &mut Io<P>) {
        if self.phase >= Phase::Begun && io.now < self.scene.view.start {
            self.rewind();
            let held = self.queue.take_held_until(NEVER);
            self.enqueue_fullest_first(held, io);
        }
        self.scene.measure(io);
        self.weigh(io);
        if self.values.due() <= io.now {
            self.values.give_up(io.now, self.scene.slot(), io);
        }
        let due = [
            self.advance_phase(lasting, io),
            self.stand_by(peers_changed, io),
            self.follow_plan(io),
            self.mind_peers(peers_changed, io),
            self.tend_guard(io),
            self.carry(lasting, io),
            self.tend_tide(io),
            self.send_cells(io),
            self.send_totals(io),
            self.fetcher.referrals.tend(|it| self.server.followers(it).collect(), &self.scene, io),
            self.source.search(&self.duties, &mut self.forwards, &self.scene, io),
            self.audit(io),
            self.keep_up(io),
            self.round(lasting, io),
            self.fetcher.catch_up(&mut lasting.readiness, &self.duties, &self.spread.duties, &self.scene, io),
            self.tend_bridge(io),
            self.tend_detours(peers_changed, lasting, io),
            self.serve(io),
            self.seek_cuts(io),
            // The steps before may have given these more to do.
            self.carry(lasting, io),
            self.tend_tide(io),
            self.serve(io),
            self.ask(io),
            self.source.give_to_fellows(&mut self.forwards, &self.scene, io),
            self.values.due(),
            if io.peers.has_news() { io.now + 2 * TICK } else { NEVER },
        ];
        self.next = due.into_iter().fold(self.scene.view.end(), Time::min);
    }

    fn advance_phase(&mut self, lasting: &mut Lasting, io: &mut Io<P>) -> Time {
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
                Phase::Prepared | Phase::Measured => measure(&self.scene, io),
                Phase::Begun => {
                    io.peers.begin_slot(self.scene.place.roster.len(), io.now);
                    self.scene.plan = Default::default();
                    io.peers.is_guest = self.scene.place.me.is_none();
                    io.peers.has_long_columns = !self.scene.effort.has_few_rows;
                    if io.peers.has_long_columns {
                        io.peers.leisure_until =
                            (self.scene.view.start + 8 * SLACK).min(self.scene.times.recheck);
                    }
                    io.memory.begin_slot(self.scene.slot());
                    for node in lasting.ways.begin_slot(self.scene.slot()) {
                        io.set_detour(node, None);
                    }
                    lasting.repeats = Default::default();
                    self.scene.patrons = lasting.crowding.patrons(&self.scene.place);
                    io.limiter.begin_slot();
                    io.peers.lag.begin_slot();
                    io.clock.begin_anew();
                    self.scene.is_alarmed = io.memory.is_alarmed(self.scene.slot());
                    self.scene.is_long_swamped = io.memory.is_long_swamped();
                    self.scene.is_forearmed =
                        self.scene.is_alarmed && self.seats <= FEW_SEATS * self.duties.len();
                }
                Phase::Following => self.follow_all(lasting, io),
                Phase::Rechecked => {
                    io.clock.begin_anew();
                    self.source.recheck(&self.duties, io);
                    take_pulse_ahead(&self.scene, io);
                    self.tell_of_crowd(io);
                }
                Phase::Owing => self.server.wake_all(),
                Phase::Gathered => {
                    self.server.wake_all();
                    if Merger::misses_near_mergers(&self.duties, &self.scene) {
                        self.roll_call.miss_cells(&self.scene, io);
                    }
                }
                Phase::Judged => {
                    for (carrying, duty) in self
                        .source
                        .duties
                        .iter_mut()
                        .zip(&self.duties)
                        .take_while(|_| self.scene.plan.is_on())
                    {
                        carrying.tell(|it| it.recheck_late(&duty.own, &self.scene, &io.peers, io.now));
                    }
                    io.memory.note_load(self.fetcher.neighbours.are_swamped(&self.scene));
                    // A heavy load leaves votes out too.
                    if !self.merger.arrivals().have_streamed() {
                        let crossed = self.spread.duties.iter().filter(|it| it.was_crossed()).count();
                        remember_censors(&self.duties, crossed, &self.scene, io)
                    }
                }
            }
        }
    }

    /// Rule 1: asks a supplier for each committee, which also shows who is there.
    fn follow_all(&mut self, lasting: &mut Lasting, io: &mut Io<P>) {
        self.scene.sort_rows(&io.peers);
        self.meet_mates(io);
        for (node, committee) in lasting.follows.followers(&self.scene, io) {
            if let Some(want) = self.server.take_standing(node, committee, &self.scene, io.now) {
                self.duties[usize::from(committee)].asked_of_us.add(&want);
                let (from, slot) = (Peer::Node(node), self.scene.slot());
                io.trace(Event::AskedBy { from, slot, committee, value: None, want });
            }
        }
        for at in 0..self.duties.len() {
            let standing = lasting.follows.supplier(self.duties[at].committee, &self.scene, io);
            let Some(node) = standing.filter(|_| !self.scene.is_joined_late) else {
                self.follow(at, io);
                continue;
            };
            let (mut repair, scene) = self.repair(at);
            repair.rely_on(node, scene, io);
            self.duties[at].shown = Shown::by(Some(node));
        }
        self.source.announce(&self.scene, io);
        if self.scene.is_forearmed {
            (0..self.duties.len()).for_each(|at| self.fetcher.wake(at, io.now));
        }
    }

    pub(super) fn follow(&mut self, at: usize, io: &mut Io<P>) {
        let (following, asked) = (&self.spread.duties[at], &self.fetcher.walk(at).visited);
        let Some(nodes) = following.choose(asked, &self.duties[at], &self.scene, io) else { return };
        let (mut repair, scene) = self.repair(at);
        nodes.into_iter().for_each(|node| repair.visit(node, WantKind::Follow, scene, io));
        let (following, steps) = (&self.spread.duties[at], self.fetcher.walk(at).steps);
        self.duties[at].shown =
            Shown::by(following.supplier().filter(|_| !following.has_total() && steps == 0));
    }

    /// Sees to it that the nodes of our row and columns can send to us.
    pub(super) fn meet_mates(&self, io: &mut Io<P>) {
        let place = &self.scene.place;
        let merged = self.duties.iter().filter(|duty| duty.i_merge);
        let column = merged.flat_map(|duty| place.column(duty.committee));
        let patrons = &self.scene.patrons;
        let row = if patrons.are_any() { patrons.circle() } else { place.topology.members(place.row) };
        let mut mates: Vec<NodeId> = row.iter().copied().chain(column).collect();
        mates.sort_unstable();
        mates.dedup();
        io.outputs.extend(mates.iter().copied().filter(|node| !place.is_me(*node)).map(Output::Dial));
        (io.limiter.mates, io.limiter.roster_size) = (mates, place.roster.len());
    }

    /// Rule 9: turns from peers that have fallen silent to those that have turned up.
    fn mind_peers(&mut self, have_changed: bool, io: &mut Io<P>) -> Time {
        if self.phase < Phase::Following {
            return NEVER;
        }
        if have_changed {
            self.peers_due = Some(self.peers_rested);
        }
        if self.peers_due.take_if(|at| *at <= io.now).is_some() {
            self.peers_rested = io.now + 2 * TICK;
            self.bridge.go_betweens.reconsider();
            for at in 0..self.duties.len() {
                self.follow(at, io);
                let (mut repair, scene) = self.repair(at);
                repair.resume(scene, io);
                self.source.duties[at].tell(|it| it.reconsider());
            }
            let held = self.queue.take_held_if(|it| it.route != Route::Column || !it.is_late);
            self.enqueue_fullest_first(held, io);
            if io.peers.has_been_troubled() {
                self.server.wake_all();
            }
        }
        let is_supplier = |node| self.spread.duties.iter().any(|it| it.supplier() == Some(node));
        self.roll_call.tend(is_supplier, &self.scene, io).min(self.peers_due.unwrap_or(NEVER))
    }

    /// The first hop. What we are to gather ourselves goes straight to the second.
    pub(super) fn carry(&mut self, lasting: &mut Lasting, io: &mut Io<P>) -> Time {
        let (scene, have_streamed, mut pace) = (&self.scene, self.merger.arrivals().have_streamed(), None);
        let own_late = self.own_late.len();
        for (at, carrying) in self.source.duties.iter_mut().enumerate() {
            if carrying.due() > io.now {
                continue;
            }
            let pace = *pace.get_or_insert_with(|| Pace::of(&self.duties, have_streamed, scene, io));
            let (duty, forwards) = (&mut self.duties[at], &mut self.forwards[at]);
            let held_back = duty.own.held_back.clone();
            carrying.postpone(pace, self.spread.duties[at].lacks_total(duty), duty, scene, io);
            let ours = carrying.send(duty.i_merge, &mut duty.own, forwards, &mut lasting.repeats, scene, io);
            for (original, is_late) in ours {
                self.merger.note_arrival(Source::Signer, &original, is_late, duty, scene, io.now);
                if is_late && duty.i_merge {
                    duty.own.held_back.add(&original.seats);
                    self.own_late.push(original);
                } else {
                    self.merger.gather(&original, original.seats.clone(), is_late, duty, io.now);
                }
            }
            let left = held_back.difference(&duty.own.held_back);
            if !left.is_empty() && (duty.i_merge || self.server.has_askers(duty.committee)) {
                // As a rule they come back in their own row's cell, and go with the totals of that.
                let (times, is_late) = (&scene.times, left.is_disjoint(duty.holding.owed()));
                let cell_at = if is_late { times.late_cell(io.now) } else { io.now };
                let late_due = (is_late || io.now > times.close).then(|| times.late_total(cell_at) + SLACK);
                self.spread.grew(late_due, io.now >= times.stragglers, io.now);
            }
        }
        if self.own_late.len() > own_late {
            self.note_late_original(io);
        }
        self.source.duties.iter().map(Carrying::due).min().unwrap_or(NEVER)
    }

    /// The second hop.
    fn send_cells(&mut self, io: &mut Io<P>) -> Time {
        let (queue, now) = (&mut self.queue, io.now);
        match self.merger.send_cells(
            |it| queue.wait_for(it, now),
            &self.duties,
            &mut self.forwards,
            &self.scene,
            io,
        ) {
            Ok(Sent { was_awaited, for_askers, next }) => {
                if was_awaited {
                    self.server.wake_all();
                }
                for_askers.into_iter().for_each(|cell| self.fetcher.keep_cell(cell));
                next
            }
            Err(later) => later,
        }
    }

    /// The third hop.
    fn send_totals(&mut self, io: &mut Io<P>) -> Time {
        let times = &self.scene.times;
        if self.merger.has_unsent_cell(times, io.now) {
            return times.third;
        }
        let is_owed = self.spread.has_owed_news();
        let first_due = || self.merger.first_totals_due(&self.duties, &self.scene, io);
        // Under the plan they wait for the stand-ins of the rows that have not spoken.
        let is_new = self.scene.plan.fault() == Some(Fault::New) && !self.spread.has_sent();
        let waits = |it: &Duty<P>| it.i_merge && (!is_new || it.silent_rows(&self.scene).next().is_some());
        let is_held = self.scene.plan.is_on() && self.duties.iter().any(waits) && !io.is_leaving;
        if is_held && io.now < times.mended_totals {
            return times.mended_totals;
        }
        match self.spread.send_totals(first_due, |it| self.queue.wait_for(it, io.now), &self.scene, io) {
            Ok(is_for_all) => {
                self.duties.iter_mut().filter(|duty| duty.i_merge && is_for_all).for_each(Duty::note_holding);
                self.scene.keeps_late = self.spread.keeps_late();
                self.server.wave(is_for_all, io.now);
                self.fetcher.neighbours.grew(!is_owed, io.now);
                NEVER
            }
            Err(later) => later,
        }
    }

    /// Answers the requests that are due. Those for the rest wait for the first totals.
    fn serve(&mut self, io: &mut Io<P>) -> Time {
        let (scene, duties, times) = (&self.scene, &self.duties, &self.scene.times);
        self.fetcher.answer_with_cells(duties, scene, |peer, cell, duty| {
            self.server.answer(peer, cell, false, duty.holding.owed(), scene, io);
        });
        if self.server.take_turn(scene, io.now) {
            let (links, is_troubled, io_now) = (&self.bridge.duties, io.peers.is_troubled(), io.now);
            let stock = |committee| {
                let at = usize::from(committee);
                let is_awaited = self.spread.duties[at].awaits_total(&duties[at], scene, io_now);
                Stock { is_awaited, ..Stock::of(&duties[at], links[at].standing(), scene, is_troubled) }
            };
            // A merger that is behind has little to give, and needs its time.
            let is_shedding = times.is_mending && times.is_after_last_call(io.now) && self.queue.is_behind();
            let has_totals =
                self.spread.has_sent() && !self.merger.has_unsent_cell(times, io.now) && !is_shedding;
            let is_swamped = self.merger.arrivals().are_heavy() && self.queue.is_behind();
            let Served { stuck, unsent } = self.server.serve(has_totals, is_swamped, stock, scene, io);
            stuck.into_iter().for_each(|committee| self.fetcher.wake(committee.into(), io.now));
            for (to, answer) in unsent {
                let at = usize::from(answer.committee);
                push_in_place_of(&answer, to, &duties[at], &mut self.forwards[at], io);
            }
        }
        self.server.next_due(scene, io.now).min(self.fetcher.cuts_due())
    }

    fn tend_bridge(&mut self, io: &mut Io<P>) -> Time {
        let scene = &self.scene;
        if self.phase < Phase::Following || !scene.may_go_between(scene.place.me.is_none()) {
            return NEVER;
        }
        // By then the go-betweens of a lasting split know of each other.
        let may_link = self.phase >= Phase::Rechecked;
        let mut due =
            self.bridge.tend(self.merger.arrivals().have_streamed(), may_link, &self.duties, scene, io);
        for (at, (kind, peer)) in self.bridge.take_asks() {
            self.fetcher.plan(at, Ask::Rest(kind), peer, &Seats::new(), Time(0));
        }
        let wave = self.bridge.wave(scene, io);
        for (at, duty) in self.duties.iter().enumerate() {
            let (answers, later) =
                self.bridge.answer(wave, |it| self.server.may_have_cuts(it), duty, scene, io);
            due = due.min(later);
            let Some(LinkAnswers { answers, stuck }) = answers else { continue };
            for (to, answer, is_charged) in answers {
                if !self.server.answer(to, &answer, is_charged, duty.holding.owed(), scene, io) {
                    push_in_place_of(&answer, to, duty, &mut self.forwards[at], io);
                }
            }
            if !stuck.is_empty() {
                self.server.need(duty.committee, &stuck);
                self.fetcher.wake(at, io.now);
            }
        }
        due
    }

    fn tend_detours(&mut self, peers_changed: bool, lasting: &mut Lasting, io: &mut Io<P>) -> Time {
        let (is_any, ways) = (self.bridge.go_betweens.is_any(), &mut lasting.ways);
        self.bridge.detours.tend(peers_changed, is_any, ways, &self.duties, &self.scene, io)
    }
}
