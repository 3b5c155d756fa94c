//! Rules 5 and 7: whom a node follows in one duty, and whose sums are counted when.
//!
//! No other sum is counted until the merger that was last asked has answered. So an honest merger's answer always fits,
//! and a hostile one can waste only its own turn. Where it matters, repair says how many `steps` it has taken.

use types::{NodeId, Seats};

use crate::column::egress::{Io, Turn};
use crate::column::handover::{Route, Waiting};
use crate::column::policy::{FLOOD, Gatherer, MUCH, NEVER, SLACK, Scene, TICK, Times};
use crate::column::tally::Duty;
use crate::wire::WantKind;
use crate::{Form, Peer, Point, Source, Time};

/// The share of the expected votes under which a first total is thin, if so many are expected that chance cannot explain it.
pub(super) const THIN: f64 = 0.55;
const LARGE: f64 = 32.0;
/// A sum that adds fewer votes than this is a dose.
const DOSE: usize = 4;
/// Sums that wait for a turn to end: a few pieces from a few peers.
pub(super) const MOST_HELD: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Following {
    supplier: Option<NodeId>,
    /// Whose answer is awaited, and until when.
    turn: Option<(NodeId, Time)>,
    held: Vec<Waiting>,
    /// Thin sums that another total has overtaken. They may hold owed votes, so they are tried at the last call.
    thin: Vec<Waiting>,
    has_total: bool,
    /// The supplier that has sent a thin total before any was due. It is stopping, or hostile.
    hasty: Option<Source>,
    /// How many answers have cut across what we hold, and whether any of owed votes has.
    crossings: usize,
    was_crossed: bool,
    /// Whether the supplier no longer knows what we hold, and when it may next be told.
    is_out_of_step: bool,
    told_until: Time,
    pouring_until: Time,
    /// How often this supplier has added a dose of owed votes, in a slot in which an attack is expected.
    doses: usize,
}

impl Following {
    pub(crate) fn supplier(&self) -> Option<NodeId> {
        self.supplier
    }

    pub(crate) fn lacks_total<P>(&self, duty: &Duty<P>) -> bool {
        !duty.i_merge && !self.has_total
    }

    /// Whether our first total has yet to be counted, and is not overdue.
    pub(crate) fn awaits_total<P: Point>(&self, duty: &Duty<P>, scene: &Scene, now: Time) -> bool {
        let is_counted = self.has_total && 2 * duty.pool.seen().len() >= duty.holding.coming().len();
        !duty.i_merge && !is_counted && now < scene.times.first_round
    }

    pub(crate) fn was_crossed(&self) -> bool {
        self.was_crossed
    }

    /// Whether the supplier doses its sums, as a censor does so that all seems to be on its way.
    pub(crate) fn is_dosed(&self) -> bool {
        self.doses >= 2
    }

    pub(crate) fn is_out_of_step(&self) -> bool {
        self.is_out_of_step
    }

    /// The supplier has been told what we hold.
    pub(crate) fn fall_in_step(&mut self) {
        self.is_out_of_step = false;
    }

    /// Until when the next wave is expected.
    pub(crate) fn pouring_until(&self) -> Time {
        self.pouring_until
    }

    /// Whom to follow: the first merger that can be reached. None if we need no other supplier.
    pub(crate) fn choose<P>(
        &self,
        asked: &[NodeId],
        duty: &Duty<P>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Option<Vec<NodeId>> {
        let (place, committee) = (&scene.place, duty.committee);
        if duty.i_merge || scene.committee(committee).size() == 0 || self.has_supplier(scene, io) {
            return None;
        }
        match scene.gatherer(committee, io) {
            Gatherer::Known(node) if !io.memory.shuns(node) => return Some(vec![node]),
            Gatherer::Awaited => return Some(Vec::new()),
            _ => {}
        }
        let ranking = place.suppliers(&scene.rows, committee);
        let is_fit = |it: &NodeId| !io.memory.shuns(*it) && io.peers.may_answer(*it);
        // Once the totals are due, a merger's is a hop nearer.
        let patron =
            scene.patrons.of(committee, |it| is_fit(&it)).filter(|_| io.now < scene.times.first_round);
        if let Some(node) = patron.filter(|it| !io.peers.is_troubled() || io.peers.is_live(*it)) {
            return Some(vec![node]);
        }
        let first = ranking.clone().take_while(|it| place.merges(*it, committee)).find(is_fit);
        let ranking = first.into_iter().chain(ranking.filter(|it| Some(*it) != first));
        // The last is live, if any is.
        let mut nodes = io.pick(ranking, committee, (1, 2), scene);
        nodes.retain(|node| io.peers.is_live(*node) || !(io.peers.is_probed(*node) && asked.contains(node)));
        Some(nodes)
    }

    /// Whether we have one that may be in reach. One of which that is no longer known is probed.
    fn has_supplier<P>(&self, scene: &Scene, io: &mut Io<P>) -> bool {
        let Some(node) = self.supplier.filter(|node| !io.peers.is_silent(*node)) else { return false };
        let is_sure = !io.peers.is_troubled() || io.peers.is_live(node);
        if !is_sure && io.peers.is_unknown(node) {
            io.probe(node, scene.slot(), Turn::Request);
        }
        // Each further supplier sends all its sums for the rest of the slot, so a near one's ack is awaited.
        is_sure || self.has_total() || !scene.is_far(node, &io.peers)
    }

    /// This node is being asked for the rest.
    pub(crate) fn ask<P>(&mut self, node: NodeId, kind: WantKind, scene: &Scene, io: &Io<P>) {
        if kind == WantKind::Follow && self.supplier.replace(node) != Some(node) {
            self.doses = 0;
        }
        // While a fault is mended there is no time for turns, unless sums keep cutting across each other.
        if self.has_total && (!scene.times.is_mending || self.crossings >= 2) {
            let until = io.now + io.outbox.backlog() + scene.patience(Peer::Node(node), &io.peers);
            // What waits must still be counted in time.
            self.turn = Some((node, until.min(scene.times.due_after(io.now) - 2 * SLACK)));
        }
    }

    /// Until when a message waits for the totals' sake, if it does. It matters whether repair `is_busy`.
    pub(crate) fn turn_of<P: Point>(
        &self,
        waiting: &Waiting,
        is_busy: bool,
        duty: &Duty<P>,
        scene: &Scene,
        now: Time,
    ) -> Option<Time> {
        let (times, message) = (&scene.times, &waiting.message);
        // A late wave's sums can keep a slow follower busy until the deadline, and its repair would wait for them.
        // But they may hold owed votes, if a source's clock is ahead.
        let is_repairing = is_busy && !scene.minds_late && !scene.effort.is_small;
        let is_followed = waiting.route == Route::Answer && !duty.i_merge && scene.place.me.is_some();
        if waiting.is_late && is_followed && is_repairing {
            return Some((now + times.round()).min(times.deadline - 3 * SLACK));
        }
        // Counted first, a stray batch or another's sum could keep out the total that waits for its check.
        let is_stray = match waiting.route {
            Route::Carried(_) => message.membership().is_some() && !duty.shelf.needs_proof_of(message),
            _ => is_followed && message.form == Form::Merge && !self.is_supplier(waiting.from),
        };
        let is_in_the_way = || !message.seats.intersection(duty.holding.coming()).is_subset(duty.pool.seen());
        (is_stray && now + 3 * SLACK < times.deadline && is_in_the_way()).then(|| now + SLACK / 2)
    }

    /// A wave has brought so many votes. If those are many and it is not the first, or a fault is being mended, the next
    /// will bring more than repair could.
    pub(crate) fn poured<P: Point>(&mut self, gained: usize, duty: &Duty<P>, scene: &Scene, now: Time) {
        let (times, size) = (&scene.times, scene.committee(duty.committee).size());
        let is_dose = !duty.i_merge && (1..DOSE).contains(&gained) && now < times.deadline;
        self.doses += usize::from(is_dose && scene.is_alarmed);
        let is_much = gained >= MUCH.max(size / MUCH) && now >= times.first_total + SLACK;
        let is_slow = gained >= FLOOD && 2 * duty.held() < size && now > times.first_round;
        if times.is_mending || (is_much && (is_slow || duty.held() >= 2 * gained)) {
            self.pouring_until = times.next_wave(duty.i_merge, gained >= FLOOD.max(size / 12), now);
        }
    }

    /// Gives the column up, and returns the sums that waited.
    pub(crate) fn into_waiting(self) -> Vec<Waiting> {
        self.held.into_iter().chain(self.thin).collect()
    }

    /// Rule 13: hands over the sums that wait, to be vetted.
    pub(crate) fn take_held(&mut self) -> Vec<Waiting> {
        self.hasty = None;
        self.thin.drain(..).chain(self.held.drain(..)).collect()
    }

    /// Rule 13: this node's total has been vouched for. Returns whether it was our supplier already.
    pub(crate) fn adopt(&mut self, node: NodeId) -> bool {
        self.has_total = true;
        self.supplier.replace(node) == Some(node)
    }

    pub(crate) fn has_total(&self) -> bool {
        self.has_total
    }

    /// Whether a total has come, however thin.
    pub(crate) fn has_any_sum(&self) -> bool {
        self.has_total || !self.held.is_empty()
    }

    pub(crate) fn is_supplier(&self, from: Source) -> bool {
        self.supplier.is_some_and(|node| from == Source::Peer(Peer::Node(node)))
    }

    /// A node that has answered is our supplier from now on.
    pub(crate) fn prefer(&mut self, node: NodeId) {
        (self.supplier, self.told_until) = (Some(node), Time(0));
    }

    /// An answer cut across what we hold. Returns whether it is the supplier's, and that is to be told now what we hold.
    pub(crate) fn crossed(&mut self, from: Source, is_late: bool, times: &Times, now: Time) -> bool {
        self.crossings += 1;
        // Two suppliers' sums of a stream of late votes cross without malice.
        self.was_crossed |= !is_late;
        if !self.is_supplier(from) {
            return false;
        }
        self.is_out_of_step = now < self.told_until;
        if !self.is_out_of_step {
            self.told_until = now + times.round();
        }
        !self.is_out_of_step
    }

    pub(crate) fn holds_back(&self) -> bool {
        !self.held.is_empty()
    }

    pub(crate) fn has_turn_at(&self, time: Time) -> bool {
        self.turn.is_some_and(|(_, until)| until > time)
    }

    /// Takes an answer, and returns the sums that may be checked now. One waits for another peer's answer. So does a first
    /// total with far fewer than the `expected` votes, which would be in the way of an honest one.
    pub(crate) fn admit(&mut self, answer: Waiting, expected: f64, steps: usize, now: Time) -> Vec<Waiting> {
        let from = answer.from;
        if self.hasty == Some(from) {
            self.thin.retain(|it| it.from != from || !it.message.seats.is_subset(&answer.message.seats));
            self.thin.extend((self.thin.len() < MOST_HELD).then_some(answer));
            return Vec::new();
        }
        if let Some((node, until)) = &mut self.turn
            && from == Source::Peer(Peer::Node(*node))
        {
            // The rest of this answer may be in the next frame.
            *until = (now + TICK).min(*until);
            return vec![answer];
        }
        if self.has_total && self.turn.is_none_or(|(_, until)| until <= now) {
            return vec![answer];
        }
        if self.held.len() >= MOST_HELD {
            let count = |from| self.held.iter().filter(|it| it.from == from).count();
            let busiest = (0..self.held.len()).rev().max_by_key(|at| count(self.held[*at].from));
            self.held.remove(busiest.unwrap_or(0));
        }
        self.held.push(answer);
        self.take_total(expected, steps)
    }

    /// Returns the first total, if the last sender's sums that wait are enough for one, with so many votes `expected`.
    pub(crate) fn take_total(&mut self, expected: f64, steps: usize) -> Vec<Waiting> {
        let Some(from) = self.held.last().map(|it| it.from) else { return Vec::new() };
        let size_of = |from: &Source| {
            let theirs = self.held.iter().filter(|it| it.from == *from);
            theirs.fold(Seats::new(), |all, it| all.union(&it.message.seats)).len()
        };
        if self.has_total || (expected >= LARGE && (size_of(&from) as f64) < THIN * expected && steps < 2) {
            return Vec::new();
        }
        let from = self.held.iter().map(|it| it.from).max_by_key(size_of).unwrap_or(from);
        self.has_total = true;
        if let Source::Peer(Peer::Node(node)) = from {
            self.supplier = Some(node);
        }
        self.thin.extend(self.held.extract_if(.., |it| it.from != from));
        std::mem::take(&mut self.held)
    }

    /// Gives up the first supplier if it has sent so few of the `expected` votes. Returns whether it did.
    pub(crate) fn drop_hasty(&mut self, expected: f64) -> bool {
        let theirs = self.held.iter().filter(|it| self.is_supplier(it.from));
        let sent: usize = theirs.map(|it| it.message.seats.len()).sum();
        if self.has_total || self.hasty.is_some() || sent == 0 || sent as f64 >= THIN * expected {
            return false;
        }
        self.hasty = self.supplier.map(|node| Source::Peer(Peer::Node(node)));
        self.thin.extend(self.held.extract_if(.., |it| Some(it.from) == self.hasty));
        true
    }

    /// When the sums that wait are next due.
    pub(crate) fn next_due(&self, times: &Times) -> Time {
        let thin = if self.thin.is_empty() { NEVER } else { times.last_call };
        self.turn.filter(|_| !self.held.is_empty()).map_or(NEVER, |(_, until)| until).min(thin)
    }

    /// Ends a turn that is over, and returns what waited for it.
    pub(crate) fn end_turn(&mut self, now: Time, steps: usize, times: &Times) -> Vec<Waiting> {
        // Nobody has had more, so the total was rightly thin.
        let is_all = !self.has_total && (steps >= 2 || now >= times.last_call) && !self.held.is_empty();
        self.has_total |= is_all;
        let is_over = is_all || self.turn.take_if(|(_, until)| *until <= now).is_some();
        let mut sums = if is_over { std::mem::take(&mut self.held) } else { Vec::new() };
        sums.extend(self.thin.extract_if(.., |_| now >= times.last_call));
        sums
    }
}
