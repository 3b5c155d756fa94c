//! What a merger has gathered, and its waves of cells.

use std::cmp::Reverse;
use std::sync::Arc;

use types::{NodeId, Seats};

use super::cells::{Cells, Wave};
use super::waves::{Arrivals, Progress, cells_due};
use crate::column::egress::{Forwards, Io, Turn};
use crate::column::handover::{Lane, Wait};
use crate::column::policy::{NEVER, RowTide, SKEW, SLACK, Scene, Times, Waves};
use crate::column::tally::Duty;
use crate::wire::Delivery;
use crate::{Form, Message, Peer, Point, Row, Source, Time};

/// Lost frames and slow mergers explain fewer than one in this many of the missing cells.
const MANY_MISSING: usize = 6;

/// One slot's second hop.
#[derive(Debug, Default)]
pub(crate) struct Merger {
    pub(crate) duties: Vec<Cells>,
    pub(super) arrivals: Arrivals,
    waves: Waves,
    /// Since when cells have been due, and have waited only for checks.
    since: Option<Time>,
    /// When the column last pushed something.
    pushed_at: Option<Time>,
    was_short: bool,
    /// How many of our row's votes have come late, checked or not.
    late_votes: usize,
}

/// A wave has left.
pub(crate) struct Sent {
    /// Whether answers were waiting for it.
    pub(crate) was_awaited: bool,
    /// Rule 10: the merges that go only to those who ask for them.
    pub(crate) for_askers: Vec<Arc<Message>>,
    pub(crate) next: Time,
}

fn merged<P>(duties: &[Duty<P>]) -> impl Iterator<Item = &Duty<P>> + Clone {
    duties.iter().filter(|duty| duty.i_merge)
}

/// Whether a twin that may be in reach ranks before us in all the committees that we merge.
fn is_second<P>(duties: &[Duty<P>], scene: &Scene, io: &Io<P>) -> bool {
    let place = &scene.place;
    let mut firsts = merged(duties).map(|duty| place.mergers(place.row, duty.committee).next());
    firsts.all(|first| first.is_some_and(|first| !place.is_me(first) && !io.peers.is_silent(first)))
}

/// Rule 9: in trouble, a merger whose cell is overdue is taken to be out of reach until it answers. In a long column
/// that halves each wave, at once and for no probe.
fn seems_cut_off<P: Point>(node: NodeId, duty: &Duty<P>, scene: &Scene, io: &Io<P>) -> bool {
    let (place, peers) = (&scene.place, &io.peers);
    peers.is_troubled()
        && !scene.effort.has_few_rows
        && place.takeovers(duty.committee) == 0
        && io.now >= scene.times.close + peers.distance(place.region_of(node)) / 2 + SLACK
        && !(scene.hears(node, peers) || duty.has_pushed(node))
        && duty.expects_cell_of(node, scene)
}

impl Merger {
    pub(crate) fn new(duties: usize) -> Self {
        Merger { duties: (0..duties).map(|_| Cells::default()).collect(), ..Merger::default() }
    }

    /// The slot begins again at this time.
    pub(crate) fn rewind(&mut self, start: Time) {
        (self.waves, self.since, self.pushed_at, self.was_short, self.late_votes) = Default::default();
        if self.duties.iter().any(Cells::is_fresh) {
            self.waves.grew(false, start);
        }
    }

    /// The share of our row's seats, in the committees that we merge, whose votes have come late.
    pub(crate) fn late_share<P>(&self, duties: &[Duty<P>], scene: &Scene) -> f64 {
        let subtrees = merged(duties).map(|duty| scene.committee(duty.committee).subtree(scene.place.row));
        self.late_votes as f64
            / subtrees.map(|it| it.end.index() - it.start.index()).sum::<usize>().max(1) as f64
    }

    fn progress<P>(&self, duties: &[Duty<P>], scene: &Scene, io: &Io<P>) -> Progress {
        let has_most_sources = io.sources > 0 && 5 * self.sources() >= 4 * io.sources;
        let (turnout, has_timed_sources) = (io.turnout, io.has_timed_sources);
        let mut progress = Progress { turnout, has_timed_sources, has_most_sources, ..Progress::default() };
        for duty in merged(duties) {
            let subtree = Seats::from(scene.committee(duty.committee).subtree(scene.place.row));
            progress.add(&subtree, self.duties[usize::from(duty.committee)].arrived());
        }
        progress
    }

    /// How our row stands, for the next late wave.
    pub(crate) fn row<P>(&self, duties: &[Duty<P>], scene: &Scene, io: &Io<P>) -> RowTide {
        let progress = self.progress(duties, scene, io);
        let share = |votes: usize| votes as f64 / (io.turnout * progress.seats as f64).max(1.0);
        let timely = share(progress.present.saturating_sub(self.late_votes));
        let (is_mostly_in, is_second) = (progress.is_mostly_in(), is_second(duties, scene, io));
        RowTide { late: share(self.late_votes), timely, is_mostly_in, is_second }
    }

    /// How many have sent us votes of our row, counted once for each committee.
    pub(crate) fn sources(&self) -> usize {
        self.duties.iter().map(Cells::sources).sum()
    }

    /// How our row's originals have come.
    pub(crate) fn arrivals(&self) -> &Arrivals {
        &self.arrivals
    }

    /// Whether many of our row's sources had yet to vote at one-third slot.
    pub(crate) fn was_short(&self) -> bool {
        self.was_short
    }

    /// Times the next cell by what comes for our subtree, before that is checked.
    pub(crate) fn note_arrival<P>(
        &mut self,
        from: Source,
        message: &Message,
        is_late: bool,
        duty: &Duty<P>,
        scene: &Scene,
        now: Time,
    ) {
        if !duty.i_merge
            || scene.committee(duty.committee).common_home(&message.seats) != Some(scene.place.row)
        {
            return;
        }
        let cells = &mut self.duties[usize::from(duty.committee)];
        let is_shared = matches!(message.form, Form::Batch(_)) && !message.seats.is_disjoint(cells.arrived());
        let before = cells.arrived().len();
        if cells.arrive(from, &message.seats) {
            self.late_votes += if is_late { cells.arrived().len() - before } else { 0 };
            // The cell may leave before the second of two batches that overlap has had its turn to be checked.
            if is_shared {
                cells.contest(&message.seats);
            }
            if message.form != Form::Merge {
                self.arrivals.note(now);
            }
            if !is_late {
                self.waves.grew(false, now);
            }
        }
    }

    /// Another merger has pushed votes of this `home`. Returns whether that row has thereby spoken.
    pub(crate) fn note_push<P: Point>(
        &mut self,
        peer: Peer,
        push: &Message,
        home: Row,
        duty: &Duty<P>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> bool {
        let (row, subtree) = (scene.place.row_of(peer), scene.committee(duty.committee).subtree(home));
        self.pushed_at = Some(io.now);
        if row == Some(scene.place.row) {
            self.arrivals.twin_at = io.now;
        }
        // No honest clock is so far ahead.
        if let Peer::Node(node) = peer
            && push.form == Form::Merge
            && row != Some(home)
            && io.now + 2 * SKEW < scene.view.third()
        {
            io.memory.shun(node, scene.slot());
        }
        let expected = scene.turnout.expected(subtree.end.index() - subtree.start.index());
        let cells = &mut self.duties[usize::from(duty.committee)];
        // Rule 13: in a long column, some row's two mergers are both censors, and push alike before any guard is up.
        let is_too_soon = || {
            scene.effort.guards
                && io.now + 4 * SLACK < scene.times.third
                && matches!(peer, Peer::Node(node) if scene.guard.is_thin(node, duty.committee, expected))
        };
        // A foreign piece speaks for its row only if the row cannot.
        io.peers.is_troubled()
            || (row == Some(home)
                && !io.memory.shuns_peer(peer)
                && (duty.has_heard_from(home)
                    || (cells.is_last_word(home, peer, push, expected) && !is_too_soon())))
    }

    /// Takes back what a forger's unchecked messages have done to the cells and their timing.
    pub(crate) fn disbelieve<P>(&mut self, peer: Peer, duties: &[Duty<P>]) {
        for duty in merged(duties) {
            if self.duties[usize::from(duty.committee)].disbelieve(peer) {
                self.since = None;
            }
        }
    }

    /// Has the column told of these counted votes in the next wave.
    pub(crate) fn gather<P>(
        &mut self,
        message: &Arc<Message>,
        gained: Seats,
        is_late: bool,
        duty: &Duty<P>,
        now: Time,
    ) {
        if duty.i_merge {
            self.duties[usize::from(duty.committee)].gather(message, gained);
            self.waves.grew(is_late, now);
        }
    }

    /// Sends a wave if one is due, and `wait_for` the checks has nothing against it. If not, returns when to look again.
    pub(crate) fn send_cells<P: Point>(
        &mut self,
        wait_for: impl FnOnce(Wait<'_>) -> Option<Time>,
        duties: &[Duty<P>],
        forwards: &mut [Forwards],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Result<Sent, Time> {
        if !self.waves.has_grown() {
            return Err(NEVER);
        }
        let place = &scene.place;
        let progress = self.progress(duties, scene, io);
        let due = (self.since)
            .unwrap_or_else(|| cells_due(&self.waves, &progress, &self.arrivals, &scene.times, &scene.tide));
        // A stand-in pushes once.
        let is_planned = scene.plan.is_on() && self.waves.sent_at.is_some_and(|at| at >= scene.times.third);
        let due = if is_planned && self.waves.is_urgent() { due.max(scene.times.mended_cells) } else { due };
        // A node that stops holds nothing back.
        let due = if io.is_leaving && self.waves.has_news() { io.now } else { due };
        let quiet_until = if is_second(duties, scene, io) && !io.is_leaving {
            self.arrivals.streaming_until(&scene.times)
        } else {
            Time(0)
        };
        let lane = if self.waves.is_urgent() { Lane::Gather } else { Lane::Late };
        if let Some(later) = wait_for(Wait { lane, due, since: &mut self.since, patience: 3 * SLACK }) {
            return Err(later);
        }
        self.was_short |= io.now < scene.times.first_total && progress.is_short(&self.arrivals);
        let (was_awaited, mut for_askers) = (self.has_unsent_cell(&scene.times, io.now), Vec::new());
        self.waves.sent(io.now);
        let all = self.duties.iter_mut().zip(duties).zip(forwards);
        for ((cells, duty), forwards) in all.filter(|((cells, _), _)| cells.is_fresh()) {
            // The farthest first. Twins go opposite ways, so that between them they reach everyone in half the time.
            let is_for_twin = io.now < quiet_until;
            let is_told = |node: &_| !is_for_twin || place.topology.row_of(*node) == Some(place.row);
            let mut to: Vec<_> = place.column(duty.committee).filter(is_told).collect();
            // Pushes to the lost would fill the uplink. A probe goes with each to a silent one, which shows whether it is.
            to.retain(|node| !io.peers.is_gone(*node));
            for node in Vec::from_iter(to.extract_if(.., |node| seems_cut_off(*node, duty, scene, io))) {
                if io.peers.is_unknown(node) && !scene.plan.is_on() {
                    io.probe(node, scene.slot(), Turn::Bulk);
                }
            }
            for node in &to {
                if io.peers.is_silent(*node) {
                    io.probe(*node, scene.slot(), Turn::Wave);
                }
            }
            if place.me.and_then(|me| place.rank(me, duty.committee)) == Some(1) {
                to.reverse();
            }
            to.sort_by_cached_key(|node| Reverse(io.peers.distance(place.region_of(*node))));
            let (committee, pool, held_back) = (duty.committee, &duty.pool, &duty.own.held_back);
            let (owed, may_push_merges) = (duty.holding.owed(), place.i_merge_first(committee));
            let stragglers = &duty.stragglers(pool.seen(), scene);
            let wave =
                Wave { stragglers, committee, pool, held_back, to: &to, owed, is_for_twin, may_push_merges };
            cells.send(&wave, forwards, scene, io);
            for_askers.extend(cells.take_for_askers());
            // Other rows' pieces wait for one-third slot.
            if cells.is_fresh() {
                self.waves.hold_until(scene.times.third.max(quiet_until));
            }
        }
        let next = if self.waves.has_grown() { scene.times.third.max(quiet_until) } else { NEVER };
        Ok(Sent { was_awaited, for_askers, next })
    }

    /// After a heal, each home's mergers get again what we have pushed of that home. They join the two sides' votes.
    pub(crate) fn push_to_homes<P>(
        &self,
        duties: &[Duty<P>],
        forwards: &mut [Forwards],
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        for ((cells, duty), forwards) in self.duties.iter().zip(duties).zip(forwards) {
            for sum in cells.pushed() {
                let Some(home) = scene.committee(duty.committee).common_home(&sum.seats) else { continue };
                let to = Vec::from_iter(
                    scene.place.mergers(home, duty.committee).filter(|it| !scene.place.is_me(*it)),
                );
                let is_late = sum.seats.is_disjoint(duty.holding.owed());
                forwards.push(
                    sum,
                    &to,
                    (if is_late { Delivery::LateWave } else { Delivery::Wave }, Turn::Wave),
                    io,
                );
            }
        }
    }

    /// When the column will have been quiet for so long that its waves seem to be over.
    pub(crate) fn lull(&self) -> Time {
        self.pushed_at.map_or(Time(0), |at| at + 4 * SLACK)
    }

    /// Before one-third slot, followers get nothing ahead of the column. If we were then lost, only they would hold it.
    pub(crate) fn has_unsent_cell(&self, times: &Times, now: Time) -> bool {
        now < times.third && self.waves.is_urgent()
    }

    /// When the first totals are due: as soon as every row has spoken. Failing that, when the farthest should have.
    pub(crate) fn first_totals_due<P: Point>(&self, duties: &[Duty<P>], scene: &Scene, io: &Io<P>) -> Time {
        let times = &scene.times;
        if merged(duties).next().is_none() {
            return times.close;
        }
        if scene.guard.is_up() {
            return times.first_total;
        }
        let is_gathering = self.waves.has_grown() && !self.waves.has_sent();
        if self.waves.has_sent() && merged(duties).all(|duty| duty.silent_rows(scene).next().is_none()) {
            return io.now;
        }
        let mut progress = Progress { turnout: io.turnout, ..Progress::default() };
        for duty in merged(duties) {
            progress.seats += scene.committee(duty.committee).size();
            progress.present += duty.pool.seen().len();
        }
        let quiet_at = self.pushed_at.max(self.waves.sent_at).map(|at| at + times.trips.far / 2 + SLACK);
        quiet_at
            .filter(|at| *at < times.third && !is_gathering && progress.is_mostly_in())
            .unwrap_or(times.first_total)
    }

    /// Rule 9: whether many near mergers have not spoken, so that a fault has likely begun.
    pub(crate) fn misses_near_mergers<P: Point>(duties: &[Duty<P>], scene: &Scene) -> bool {
        let (place, Some(duty)) = (&scene.place, merged(duties).next()) else { return false };
        // Rule 10 has explained that, and new mergers push nothing.
        if merged(duties).any(|it| place.takeovers(it.committee) > 0) {
            return false;
        }
        let is_expected = |node: &_| {
            place.region_of(*node) == place.region(place.row) && duty.expects_cell_of(*node, scene)
        };
        let near: Vec<_> = place.column(duty.committee).filter(is_expected).collect();
        let missed = near.iter().filter(|node| !duty.has_pushed(**node)).count();
        // Under load more cells are late.
        let enough =
            if scene.times.is_lagging() { 2 + near.len() / 5 } else { near.len().div_ceil(MANY_MISSING) };
        missed >= enough.max(2)
    }
}
