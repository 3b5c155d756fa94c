//! Rule 9: finding out who can be reached.
//!
//! A fault must not go unnoticed until something is missed, and probes are what a network under load needs least. So
//! each node probes only a few of its row. One that misses many of them, or many cells, is *alert*: it calls its whole
//! row and says why, and a few such calls alert the others.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rustc_hash::FxHashSet;
use types::NodeId;

use crate::column::egress::{Io, Turn};
use crate::column::policy::{LONGEST_TRIP, NEVER, SLACK, Scene, TICK, spend};
use crate::wire::Item;
use crate::{CommitteeIndex, Peer, Time};

/// Enough to tell a half of the network from a tenth, and all of a small one.
const SAMPLE: usize = 32;
/// How many silent peers are tried again in each round, to notice when a partition heals.
const RETRIES: usize = 4;
/// So many frames from silent peers are followed up in a slot.
const REVENANTS: usize = 4;
/// A node with no inbound port also says a few hellos to each that answers. So that they fit its ceiling, it calls so
/// many at a time, and more only if few have answered.
const LOT: usize = 2560;
/// How many peers a pulse probes.
const PULSE: usize = 8;
/// So many missing acks of a pulse alert a node, and so many alert nodes of its row.
const MANY: usize = 3;

/// One slot's probes: pulses, our row once we are alert, a sample at the first trouble, and everyone if few answer.
#[derive(Debug, Default)]
pub(crate) struct RollCall {
    pulse_at: Time,
    /// From when to when those of the last pulse should answer, and who they are.
    pulse: Option<(Range<Time>, Vec<NodeId>)>,
    alerted_by: FxHashSet<NodeId>,
    /// Whether all but one at most answered the last pulse in time.
    was_all_well: bool,
    was_uneasy: bool,
    has_sampled: bool,
    is_rearmed: bool,
    /// The change of the network after which everyone was last called. An answer from before one says nothing.
    called_for: Option<Time>,
    /// When the next lot of them is due, if any is left.
    lot_at: Option<Time>,
    has_tried_few: bool,
    retry_at: Time,
    revenants: usize,
}

impl RollCall {
    /// Many near cells are overdue. A row that waits for its sources is late too, so after a good pulse another decides.
    /// So it does in a long column, whose rows together notice what each node's pulse may miss.
    pub(crate) fn miss_cells<P>(&mut self, scene: &Scene, io: &mut Io<P>) {
        if (std::mem::take(&mut self.was_all_well) && !scene.times.is_lagging()) || io.peers.has_long_columns
        {
            self.pulse_at = io.now;
        } else {
            alert(scene, io);
        }
    }

    /// A node says that it is alert.
    pub(crate) fn alerted<P>(&mut self, by: NodeId, scene: &Scene, io: &mut Io<P>) {
        if io.now >= scene.times.third
            && scene.place.topology.row_of(by) == Some(scene.place.row)
            && self.alerted_by.insert(by)
            && self.alerted_by.len() >= MANY
            && (!io.peers.has_been_troubled() || !(scene.effort.has_few_rows || io.peers.was_troubled()))
        {
            alert(scene, io);
        }
    }

    /// Returns when it is next due.
    pub(crate) fn tend<P>(
        &mut self,
        is_supplier: impl Fn(NodeId) -> bool,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        // Trouble that has passed, as after a stall, must not have used up the calls that a true fault needs.
        if self.has_sampled && !self.is_rearmed && !io.peers.is_troubled() && !io.peers.is_uneasy() {
            (self.was_uneasy, self.has_sampled, self.is_rearmed) = (false, false, true);
        }
        // A node that deals with few peers would else not notice that many are gone.
        if io.peers.is_uneasy() && !std::mem::replace(&mut self.was_uneasy, true) {
            call_row(if io.peers.is_alert { 0 } else { 2 * SAMPLE }, scene, io);
            // After a stall, few of our row are known to be live.
            call(if self.is_rearmed { SAMPLE } else { SAMPLE / 4 }, scene, io);
        }
        if !io.peers.is_troubled() {
            return if io.peers.has_been_troubled() { NEVER } else { self.beat(is_supplier, scene, io) };
        }
        if !std::mem::replace(&mut self.has_sampled, true) {
            // With many rows the search for suppliers tries many too, and a network that lags can afford no more.
            let count = if io.peers.is_loaded() && !scene.effort.has_few_rows { SAMPLE / 4 } else { SAMPLE };
            call(count.saturating_sub(io.peers.probes_under_way()), scene, io);
        }
        let change = io.peers.changed_at();
        if io.peers.is_scarce() && self.called_for.replace(change) != Some(change) {
            self.lot_at.get_or_insert(io.now);
            self.has_tried_few = false;
        }
        if self.lot_at.take_if(|at| *at <= io.now && io.peers.is_scarce()).is_some() {
            let is_reachable = scene.place.me.is_some_and(|me| scene.place.topology.is_reachable(me));
            // Our own machine may have stood still. The acks that wait are then read before thousands are called.
            let is_first = io.peers.has_long_columns && !std::mem::replace(&mut self.has_tried_few, true);
            let (lot, rest) = match () {
                () if is_first => (2 * SAMPLE, 2 * TICK + io.peers.slowness()),
                () if is_reachable => (usize::MAX, LONGEST_TRIP),
                () => (LOT, LONGEST_TRIP),
            };
            self.lot_at = (call(lot, scene, io) == lot).then_some(io.now + rest);
        }
        // A heal just after one-third slot must be noticed at once. One sign of it is worth a few probes.
        let (times, is_watched) = (&scene.times, scene.plan.is_old());
        if is_watched && io.peers.take_revenant() && spend(&mut self.revenants, REVENANTS) {
            let peers = &io.peers;
            let lost = peers
                .tried()
                .filter(|it| peers.is_lost(*it) && !peers.is_probed(*it) && !scene.is_far(*it, peers));
            for node in lost.choose_multiple(&mut io.rng, RETRIES * 3 / 2) {
                io.probe(node, scene.slot(), Turn::Request);
            }
        }
        if self.retry_at <= io.now {
            let is_urgent =
                is_watched && (times.third - 2 * SLACK..times.third + 4 * SLACK).contains(&io.now);
            self.retry_at = io.now + if is_urgent { SLACK } else { times.round() };
            let peers = &io.peers;
            let given_up = peers.tried().filter(|node| peers.is_silent(*node) && !peers.is_probed(*node));
            for node in given_up.choose_multiple(
                &mut io.rng,
                if is_watched || scene.plan.is_on() { RETRIES / 2 } else { RETRIES },
            ) {
                io.probe(node, scene.slot(), Turn::Repair);
            }
        }
        self.lot_at
            .filter(|at| *at > io.now && io.peers.has_long_columns)
            .map_or(self.retry_at, |at| at.min(self.retry_at))
    }

    /// The pulses, from one-third slot until the digests do their work. Returns when the next step is due.
    fn beat<P>(&mut self, is_supplier: impl Fn(NodeId) -> bool, scene: &Scene, io: &mut Io<P>) -> Time {
        if let Some((time, _)) = &mut self.pulse {
            let near = io.peers.distance(scene.place.region(scene.place.row));
            time.end = time.end.max(time.start + near + SLACK + io.peers.slowness());
        }
        if let Some((time, called)) = self.pulse.take_if(|(time, _)| time.end <= io.now) {
            let missed =
                called.iter().filter(|node| !io.peers.has_answered_since(**node, time.start)).count();
            self.was_all_well = called.len() - missed >= PULSE - 1;
            if missed >= MANY {
                alert(scene, io);
            }
        }
        let (times, far) = (&scene.times, scene.effort.far_probes);
        let pulses = times.pulses(io.now);
        // From then on the waves show as much as a pulse would.
        if self.was_all_well && self.pulse_at > pulses.start {
            self.pulse_at = self.pulse_at.max(pulses.end);
        }
        if self.pulse_at <= io.now && pulses.contains(&io.now) {
            let due = io.now + io.peers.least_patience(scene.place.region(scene.place.row));
            (self.pulse_at, self.was_all_well) = (times.next_pulse(io.now).max(due).min(pulses.end), false);
            self.pulse.get_or_insert((io.now..due, call_row(PULSE - far, scene, io)));
            sample(far, scene, io);
            if io.now >= times.deadline {
                call_suppliers(is_supplier, scene, io);
            }
        }
        let from = self.pulse_at.max(io.now);
        let pulses = times.pulses(from);
        let next = if from < pulses.end { from.max(pulses.start) } else { NEVER };
        self.pulse.as_ref().map_or(next, |(time, _)| next.min(time.end))
    }
}

/// Many peers may be gone. Our own row answers soonest, and has our suppliers and as a rule our gatherers.
pub(crate) fn alert<P>(scene: &Scene, io: &mut Io<P>) {
    if !std::mem::replace(&mut io.peers.is_alert, true) {
        // A guest is in nobody's roll call, and its own pulse may show nothing.
        for guest in io
            .memory
            .guests()
            .to_vec()
            .into_iter()
            .take_while(|_| !scene.effort.has_few_rows && scene.place.me.is_some())
        {
            io.outbox.put(guest, scene.slot(), &Item::Unreached(Vec::new()), Turn::Request);
        }
        // Nobody deals with a node that merges nothing, so it would never be told.
        let (place, committees) = (&scene.place, 0..scene.view.committees.len() as CommitteeIndex);
        let is_idle = |node: NodeId| {
            !committees.clone().take(place.topology.columns()).any(|it| place.merges(node, it))
        };
        let row = place.topology.members(place.row).iter().copied().filter(|it| !place.is_me(*it));
        for node in Vec::from_iter(
            row.filter(|it| io.peers.is_live(*it) || (is_idle(*it) && !io.peers.is_silent(*it))),
        ) {
            io.probe(node, scene.slot(), Turn::Request);
            io.outbox.put(Peer::Node(node), scene.slot(), &Item::Unreached(Vec::new()), Turn::Request);
        }
    }
}

/// Probes so many of our row that we have heard from, and returns them.
fn call_row<P>(count: usize, scene: &Scene, io: &mut Io<P>) -> Vec<NodeId> {
    let row = scene.place.topology.members(scene.place.row).iter().copied();
    let live = row.filter(|node| io.peers.is_live(*node) && !io.peers.is_probed(*node));
    let called = live.choose_multiple(&mut io.rng, count);
    called.iter().for_each(|node| io.probe(*node, scene.slot(), Turn::Request));
    called
}

/// After the deadline no missing total shows that a supplier has died. Probes those in our row, if they are so few that
/// a pulse would miss them. They are no part of its sample, which must be fair.
fn call_suppliers<P>(is_supplier: impl Fn(NodeId) -> bool, scene: &Scene, io: &mut Io<P>) {
    let row = scene.place.topology.members(scene.place.row);
    let suppliers = Vec::from_iter(row.iter().copied().filter(|node| is_supplier(*node)));
    for node in suppliers.iter().take_while(|_| 2 * PULSE * suppliers.len() < row.len()) {
        if io.peers.is_live(*node) && !io.peers.is_probed(*node) {
            io.probe(*node, scene.slot(), Turn::Request);
        }
    }
}

/// Shortly before one-third slot. A guest with patrons leaves the rest of the network to them, and would have to call it.
pub(crate) fn take_pulse_ahead<P>(scene: &Scene, io: &mut Io<P>) {
    let circle = scene.patrons.circle();
    circle.iter().for_each(|node| io.probe(*node, scene.slot(), Turn::Request));
    sample(PULSE.saturating_sub(circle.len()), scene, io);
}

/// Probes peers at random. A split may leave each row whole, and a go-between takes several round trips to find.
fn sample<P>(count: usize, scene: &Scene, io: &mut Io<P>) {
    let peers = &io.peers;
    let nodes = scene.place.anyone(0).filter(|node| !peers.is_silent(*node) && !peers.is_probed(*node));
    for node in if count == 0 { Vec::new() } else { nodes.choose_multiple(&mut io.rng, count) } {
        io.probe(node, scene.slot(), Turn::Request);
    }
}

/// Returns how many there were.
fn call<P>(count: usize, scene: &Scene, io: &mut Io<P>) -> usize {
    let unknown =
        scene.place.anyone(io.rng.random::<u32>() as usize).filter(|node| io.peers.is_unknown(*node));
    let called = Vec::from_iter(unknown.take(count));
    called.iter().for_each(|node| io.probe(*node, scene.slot(), Turn::Bulk));
    called.len()
}

/// Measures the way to each region, before the slot if there is time.
pub(crate) fn measure<P>(scene: &Scene, io: &mut Io<P>) {
    let place = &scene.place;
    for region in place.regions() {
        // Digests and samples measure it too.
        let is_due = io.rng.random_ratio(1, 4);
        let count = if io.peers.measured(region).is_some() { usize::from(is_due) } else { 5 };
        let members = place.topology.members(region).choose_multiple(&mut io.rng, count);
        for node in members.copied().filter(|node| !place.is_me(*node)).collect::<Vec<_>>() {
            io.probe(node, scene.slot(), Turn::Repair);
        }
    }
}
