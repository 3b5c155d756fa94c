//! Rule 9: who can be reached, how far away they are, and who is banned.
//!
//! A frame that wants a reply holds a probe. A peer whose probe goes unanswered is *silent*, until a later one is
//! answered, the next slot begins, or the network is seen to have healed. A peer is *live* if it has answered since the
//! network last changed. Only an ack proves anything, since a path can fail one way.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use types::NodeId;

use super::clock::stamp;
use super::lag::Lag;
use crate::column::policy::{LONGEST_TRIP, SLACK, TICK};
use crate::{Peer, PeerHealth, PeerState, Row, Time};

/// Lost packets and a few dead nodes silence fewer peers than this, and a smaller share.
const FEW: usize = 6;
const TROUBLE_ONE_IN: usize = 8;
/// Under load, more answer too late.
const LOADED_TROUBLE_ONE_IN: usize = 3;
/// But the loss of a fifth must be noticed once there is other evidence.
const ALERT_TROUBLE_ONE_IN: usize = 6;
/// The count of a whole row is no sample.
const CALLED_TROUBLE_ONE_IN: usize = 16;
/// With a smaller share in reach, to ask everyone once costs less than to keep guessing.
const SCARCE_ONE_IN: usize = 16;
/// With this small a share of the most that have been live, guesses fill the uplink.
const SMALL_SIDE_ONE_IN: usize = 5;
/// When this many live peers fall silent at once, or silent ones answer in a row, the network has changed.
const CHANGE: usize = 4;

#[derive(Debug, Default)]
struct Contact {
    region: Row,
    trip: Option<Duration>,
    heard_at: Option<Time>,
    /// When the oldest unanswered probe left.
    probed_at: Option<Time>,
    is_silent: bool,
    /// Whether that probe has been given more time.
    is_excused: bool,
    /// How many probes in a row it has left unanswered, while nothing came from it.
    unanswered: u8,
    /// The same, whatever came from it.
    in_vain: u8,
    /// When the first probe left of those that it has not answered.
    silent_since: Time,
    /// How long it has taken in this slot to answer after it was given up. It is busy, and is given longer.
    slowest: Duration,
    /// Whether its frames also go through a guest, which makes two round trips of one.
    has_detour: bool,
    /// Whether its column is taken to be gone, so that its silence says nothing of the network.
    is_aside: bool,
}

/// The last round trips to one region, and their median. A few who lie cannot move that.
#[derive(Debug, Default)]
struct Distance {
    samples: VecDeque<Duration>,
    usual: Duration,
    /// Three in four took at least this long.
    quick: Duration,
}

impl Distance {
    const SAMPLES: usize = 16;

    fn add(&mut self, trip: Duration) {
        self.samples.truncate(Self::SAMPLES - 1);
        self.samples.push_front(trip);
        let mut sorted = Vec::from(self.samples.clone());
        self.usual = *sorted.select_nth_unstable((self.samples.len() - 1) / 2).1;
        self.quick = *sorted.select_nth_unstable((self.samples.len() - 1) / 4).1;
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    roster_size: usize,
    contacts: FxHashMap<NodeId, Contact>,
    regions: FxHashMap<Row, Distance>,
    /// Probes by when their patience ends, with when they left.
    timeouts: BTreeSet<(Time, NodeId, Time)>,
    /// When the network last changed, and how many are live and silent.
    changed_at: Time,
    live: usize,
    silent: usize,
    /// How many have answered in this slot after they were given up.
    slow: usize,
    /// When the probes left that live peers have lately failed to answer.
    surprises: Vec<Time>,
    /// How many silent peers in a row have answered a new probe.
    returns: usize,
    /// By how much the last acks were slower than their distance explains.
    delays: Distance,
    pub(crate) lag: Lag,
    /// Whether we are off the roster, so that our first frame to a peer waits a round trip for its cookie.
    pub(crate) is_guest: bool,
    has_news: bool,
    /// When each peer's last frame came, and whether one has lately come from a silent peer.
    frames_at: FxHashMap<NodeId, Time>,
    has_revenant: bool,
    /// Whether an alert has our whole row called, and that shows a fault in time for the plan.
    pub(crate) has_long_columns: bool,
    was_troubled: bool,
    /// Until then all are busy with the slot's start, and there is time to wait for them. A false alarm would have a large
    /// network probe itself to a standstill.
    pub(crate) leisure_until: Time,
    /// When the network was last seen to heal.
    pub(crate) healed_at: Option<Time>,
    /// Whether the waves have shown that many peers may be gone, so that the lag excuses no silence.
    pub(crate) is_alert: bool,
    has_changed: bool,
    has_been_troubled: bool,
    /// Trouble ends only with a heal. A few late acks must not end it.
    stays_troubled: bool,
    /// The most that have been live since the slot's first change. A busy node sees further changes that are none.
    most_live: usize,
    banned: FxHashMap<Peer, Time>,
}

impl Peers {
    /// Gives everyone another chance, so that no slot depends on how the last one went.
    pub(crate) fn begin_slot(&mut self, roster_size: usize, now: Time) {
        self.was_troubled = self.has_been_troubled;
        self.frames_at.clear();
        (self.roster_size, self.has_been_troubled, self.has_changed) = (roster_size, false, false);
        (self.slow, self.is_alert) = (0, false);
        self.contacts.values_mut().for_each(|it| (it.heard_at, it.slowest) = (None, Duration::ZERO));
        self.contacts.values_mut().for_each(|it| it.is_aside = false);
        self.forget_silence();
        self.changed(now);
        self.banned.retain(|_, until| *until > now);
    }

    fn forget_silence(&mut self) {
        self.contacts
            .values_mut()
            .for_each(|it| (it.probed_at, it.is_silent, it.unanswered) = (None, false, 0));
        self.timeouts.clear();
        self.stays_troubled = false;
        (self.silent, self.returns, self.has_news) = (0, 0, true);
    }

    fn changed(&mut self, at: Time) {
        self.changed_at = at;
        self.surprises.clear();
        self.live = self.contacts.keys().filter(|node| self.is_live(**node)).count();
        if !self.has_changed {
            self.most_live = self.live;
        }
    }

    pub(crate) fn probed(&mut self, node: NodeId, region: Row, now: Time) {
        // Far regions are measured by such first frames, so their distance includes the wait.
        let is_first = self.is_guest && !self.has_answered_since(node, Time(0));
        let cookie = if is_first { self.distance(region).min(SLACK) } else { Duration::ZERO };
        let leisure = if self.has_been_troubled { Duration::ZERO } else { self.leisure_until.since(now) };
        let patience = (self.patience(region) + cookie).max(leisure);
        let contact = self.contacts.entry(node).or_default();
        contact.region = region;
        let far = || self.regions.values().map(|it| it.usual).max().unwrap_or(LONGEST_TRIP);
        let patience = patience + if contact.has_detour { 2 * far() } else { Duration::ZERO };
        let patience = patience.max(contact.slowest * 3 / 2);
        if contact.probed_at.is_none() {
            (contact.probed_at, contact.is_excused) = (Some(now), false);
            self.timeouts.insert((now + patience, node, now));
        }
    }

    /// A node that has answered in an earlier slot counts as live without a probe, until one goes unanswered.
    pub(crate) fn presume_live(&mut self, node: NodeId, now: Time) {
        let is_news = !self.is_live(node) && !self.is_silent(node);
        if let Some(contact) = self.contacts.get_mut(&node).filter(|_| is_news) {
            contact.heard_at = Some(now.max(self.changed_at));
            self.live += 1;
            self.most_live = self.most_live.max(self.live);
        }
    }

    pub(crate) fn set_aside(&mut self, node: NodeId, is_aside: bool) {
        let contact = self.contacts.entry(node).or_default();
        if std::mem::replace(&mut contact.is_aside, is_aside) != is_aside && contact.is_silent {
            self.silent = if is_aside { self.silent - 1 } else { self.silent + 1 };
        }
    }

    pub(crate) fn set_detour(&mut self, node: NodeId, has_detour: bool) {
        self.contacts.entry(node).or_default().has_detour = has_detour;
    }

    /// There is a new way to it, so its silence says nothing, and its answer will show no heal.
    pub(crate) fn give_another_chance(&mut self, node: NodeId) {
        if let Some(contact) = self.contacts.get_mut(&node).filter(|it| it.is_silent) {
            (contact.probed_at, contact.is_silent, contact.unanswered) = (None, false, 0);
            // An answer from before its silence must not make it live.
            contact.heard_at = None;
            (self.silent, self.has_news) = (self.silent - usize::from(!contact.is_aside), true);
        }
    }

    /// Returns whether the ack was awaited. Only a peer's first of the slot has a say in the distances.
    pub(crate) fn acked(&mut self, node: NodeId, number: u16, now: Time) -> bool {
        let (was_live, is_troubled) = (self.is_live(node), self.is_troubled());
        let Some(contact) = self.contacts.get_mut(&node) else { return false };
        let waited = contact.probed_at.map_or(LONGEST_TRIP, |at| now.since(at).min(LONGEST_TRIP));
        let age = Duration::from_millis(stamp(now).wrapping_sub(number).into());
        // The ack of an older probe would be timed from the newer one's start, or else by the peer's word alone.
        let is_of_older = waited < LONGEST_TRIP && age > waited + Duration::from_millis(1);
        let sample =
            if is_of_older { contact.trip.unwrap_or(age.min(LONGEST_TRIP)) } else { age.min(waited) };
        let trip = contact.trip.map_or(sample, |trip| sample.min((trip * 3 + sample) / 4));
        // Else whoever spoke last would own the medians.
        let is_awaited = contact.probed_at.is_some();
        if is_awaited && contact.heard_at.is_none() {
            self.regions.entry(contact.region).or_default().add(trip);
        }
        if let Some(region) =
            self.regions.get(&contact.region).filter(|_| contact.probed_at.is_some() || contact.is_silent)
        {
            self.delays.add(sample.saturating_sub(region.usual));
        }
        if contact.is_silent && contact.probed_at.is_none() {
            self.slow += usize::from(contact.slowest.is_zero());
            contact.slowest = contact.slowest.max(sample);
        }
        self.has_news |= contact.is_silent || (is_troubled && !was_live);
        // A late ack of an older probe shows a busy peer, and no heal.
        let is_of_retry = |at: Time| age <= now.since(at) + Duration::from_millis(1);
        let is_back = contact.is_silent && !(contact.has_detour && self.has_long_columns);
        self.returns += usize::from(is_back && contact.probed_at.is_some_and(is_of_retry));
        self.silent -= usize::from(contact.is_silent && !contact.is_aside);
        self.live += usize::from(!was_live);
        self.most_live = self.most_live.max(self.live);
        (contact.trip, contact.heard_at) = (Some(trip), Some(now.max(self.changed_at)));
        (contact.probed_at, contact.is_silent) = (None, false);
        if self.returns >= CHANGE {
            self.healed_at = Some(now);
            self.forget_silence();
            self.changed(self.changed_at);
        }
        is_awaited
    }

    /// Lets patience run out.
    pub(crate) fn advance(&mut self, now: Time) {
        while let Some((due, node, left)) = self.timeouts.first().copied().filter(|it| it.0 <= now) {
            self.timeouts.pop_first();
            let (was_live, slowness) = (self.is_live(node), self.slowness());
            let Some(contact) = self.contacts.get_mut(&node).filter(|it| it.probed_at == Some(left)) else {
                continue;
            };
            // We have been held up ourselves, and our machine may have held the probe or its ack as long.
            if now.since(due) > SLACK && !contact.is_excused {
                contact.is_excused = true;
                let region = contact.region;
                self.timeouts.insert((now + self.least_patience(region), node, left));
                continue;
            }
            // Others' acks have been slow since it left.
            let distance = self.regions.get(&contact.region).map_or(LONGEST_TRIP, |it| it.usual);
            let overdue = left + distance + SLACK + slowness;
            if overdue > now {
                self.timeouts.insert((overdue, node, left));
                continue;
            }
            (contact.probed_at, contact.unanswered) = (None, contact.unanswered.saturating_add(1));
            contact.in_vain = if contact.is_silent { contact.in_vain.saturating_add(1) } else { 1 };
            if std::mem::replace(&mut contact.is_silent, true) {
                self.returns = 0;
                continue;
            }
            contact.silent_since = left;
            if contact.is_aside {
                (self.live, self.has_news) = (self.live - usize::from(was_live), true);
                continue;
            }
            (self.silent, self.has_news) = (self.silent + 1, true);
            if was_live {
                self.live -= 1;
                self.surprises.retain(|at| left.since(*at) <= LONGEST_TRIP);
                self.surprises.push(left);
                // Under the load of repair, some that are live answer too late.
                if self.surprises.len()
                    >= CHANGE.min(self.few()).max(if self.is_troubled() && self.has_changed {
                        self.live / 4
                    } else {
                        0
                    })
                {
                    self.changed(self.surprises.iter().copied().fold(left, Time::min));
                    self.has_changed = true;
                }
            }
            self.has_been_troubled |= self.is_troubled();
            self.stays_troubled = self.is_troubled();
        }
    }

    /// When the next unanswered probe runs out of patience.
    pub(crate) fn next_timeout(&self) -> Option<Time> {
        let is_open = |node, left| self.contacts.get(node).is_some_and(|it| it.probed_at == Some(left));
        self.timeouts.iter().find(|(_, node, left)| is_open(node, *left)).map(|it| it.0)
    }

    /// Whether anyone has fallen silent or turned up since the last call.
    pub(crate) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub(crate) fn has_news(&self) -> bool {
        self.has_news
    }

    pub(crate) fn changed_at(&self) -> Time {
        self.changed_at
    }

    pub(crate) fn is_silent(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|it| it.is_silent) || self.is_banned(Peer::Node(node))
    }

    /// A frame has come from it.
    pub(crate) fn heard(&mut self, node: NodeId, now: Time) {
        self.frames_at.insert(node, now);
        if let Some(contact) = self.contacts.get_mut(&node) {
            contact.unanswered = 0;
            self.has_revenant |= contact.is_silent;
        }
    }

    pub(crate) fn has_sent_since(&self, node: NodeId, time: Time) -> bool {
        self.frames_at.get(&node).is_some_and(|at| *at > time)
    }

    /// All from whom a frame has come in this slot.
    pub(crate) fn senders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.frames_at.keys().copied()
    }

    /// Whether a frame has come from a silent peer since the last call.
    pub(crate) fn take_revenant(&mut self) -> bool {
        std::mem::take(&mut self.has_revenant)
    }

    /// Whether the last slot was troubled.
    pub(crate) fn was_troubled(&self) -> bool {
        self.was_troubled
    }

    /// Whether no lost frame explains its silence, so that waves are wasted on it.
    pub(crate) fn is_gone(&self, node: NodeId) -> bool {
        let enough = if self.is_scarce() { 1 } else { 2 };
        self.is_troubled() && self.contacts.get(&node).is_some_and(|it| it.unanswered >= enough)
    }

    /// Whether a probe to it has left so lately that its ack is not yet to be expected.
    pub(crate) fn is_awaited(&self, node: NodeId, now: Time) -> bool {
        let is_young = |it: &Contact| {
            it.probed_at.is_some_and(|at| now < at + self.distance(it.region) + 2 * TICK + self.delays.usual)
        };
        self.contacts.get(&node).is_some_and(is_young)
    }

    /// How many probes in a row a silent node has left unanswered.
    pub(crate) fn probes_in_vain(&self, node: NodeId) -> u8 {
        self.contacts.get(&node).map_or(0, |it| it.in_vain)
    }

    pub(crate) fn probes_under_way(&self) -> usize {
        self.contacts.values().filter(|it| it.probed_at.is_some()).count()
    }

    pub(crate) fn is_live(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|it| !it.is_silent && it.heard_at >= Some(self.changed_at))
    }

    /// Whether it is silent, and not because we have banned it.
    pub(crate) fn is_lost(&self, node: NodeId) -> bool {
        self.is_silent(node) && !self.is_banned(Peer::Node(node))
    }

    /// Whether it is lost, and has been for longer than any round trip that the promises cover.
    pub(crate) fn is_long_lost(&self, node: NodeId, now: Time) -> bool {
        self.is_lost(node)
            && self.contacts.get(&node).is_some_and(|it| it.silent_since + LONGEST_TRIP + SLACK <= now)
    }

    pub(crate) fn has_answered_since(&self, node: NodeId, time: Time) -> bool {
        self.contacts.get(&node).is_some_and(|it| it.heard_at >= Some(time))
    }

    /// Whether a probe to it is on its way.
    pub(crate) fn is_probed(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|it| it.probed_at.is_some())
    }

    /// Whether a probe would tell something new.
    pub(crate) fn is_unknown(&self, node: NodeId) -> bool {
        !self.is_live(node) && !self.is_silent(node) && !self.is_probed(node)
    }

    /// Whether it is worth a place in a ranking.
    pub(crate) fn may_answer(&self, node: NodeId) -> bool {
        !self.is_silent(node) && (!self.is_scarce() || self.is_live(node))
    }

    /// Whether more are silent than lost packets and a few dead nodes explain.
    pub(crate) fn is_troubled(&self) -> bool {
        self.silent >= self.few() && ((self.stays_troubled && !self.are_busy()) || self.is_much_silent())
    }

    /// The same, or after an alert half as many. Those may be all that we know of a split, beside a column that is set aside.
    pub(crate) fn may_be_split(&self) -> bool {
        self.is_troubled() || (self.has_long_columns && self.is_alert && 2 * self.silent >= self.few())
    }

    /// Whether so many have answered too late that the silent are likely to be busy too, and not out of reach.
    pub(crate) fn are_busy(&self) -> bool {
        self.slow >= 2 && 2 * self.slow >= self.silent
    }

    /// Whether a larger sample might show that.
    pub(crate) fn is_uneasy(&self) -> bool {
        let least = if self.is_loaded() { CHANGE } else { 2 };
        self.surprises.len() >= least || (self.silent >= least && self.is_much_silent())
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.lag.agreed() >= 3 * TICK
    }

    fn is_much_silent(&self) -> bool {
        let one_in = match (self.is_loaded(), self.is_alert) {
            (_, true) if self.has_long_columns => CALLED_TROUBLE_ONE_IN,
            (false, _) => TROUBLE_ONE_IN,
            (true, true) => ALERT_TROUBLE_ONE_IN,
            (true, false) => LOADED_TROUBLE_ONE_IN,
        };
        self.silent * one_in >= self.silent + self.live
    }

    /// Whether that has been so at any time in this slot.
    pub(crate) fn has_been_troubled(&self) -> bool {
        self.has_been_troubled
    }

    /// Whether hardly anyone answers. One that does may be hostile, so it need not be nobody.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.is_troubled() && 4 * self.live < self.silent
    }

    pub(crate) fn is_scarce(&self) -> bool {
        let is_small_side = self.most_live * SMALL_SIDE_ONE_IN < self.silent;
        self.silent >= 4 * FEW && (self.live * SCARCE_ONE_IN < self.silent || is_small_side)
    }

    /// The share of those that we have tried who answer. A few that are silent are no fault, and do not count.
    pub(crate) fn share_in_reach(&self) -> f64 {
        if self.is_troubled() { self.live as f64 / (self.live + self.silent) as f64 } else { 1.0 }
    }

    /// How likely an unknown peer is to answer, in trouble.
    pub(crate) fn reach(&self) -> f64 {
        1.0 / ((self.live + self.silent + 2) as f64 / (self.live + 1) as f64)
            .round()
            .clamp(2.0, SCARCE_ONE_IN as f64)
    }

    /// Somebody waits for an ack, and must look again even if none comes.
    pub(crate) fn expect_news(&mut self) {
        self.has_news = true;
    }

    pub(crate) fn few(&self) -> usize {
        (self.roster_size / 4).clamp(1, FEW)
    }

    /// Those who have answered in this slot, or have failed to.
    pub(crate) fn tried(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.contacts
            .iter()
            .filter(|(node, it)| it.heard_at.is_some() || self.is_silent(**node))
            .map(|it| *it.0)
    }

    /// What the operator is shown of a peer.
    pub(crate) fn health(&self, node: NodeId) -> PeerHealth {
        let (peer, round_trip) = (Peer::Node(node), self.contacts.get(&node).and_then(|it| it.trip));
        let state = match () {
            () if self.is_banned(peer) => PeerState::Banned,
            () if self.is_silent(node) || round_trip.is_none() => PeerState::Silent,
            () => PeerState::Answering,
        };
        PeerHealth { peer, round_trip, state }
    }

    /// The round trip to a region. Until it is measured, it is taken to be the longest.
    pub(crate) fn distance(&self, region: Row) -> Duration {
        self.measured(region).unwrap_or(LONGEST_TRIP)
    }

    pub(crate) fn measured(&self, region: Row) -> Option<Duration> {
        self.regions.get(&region).map(|it| it.usual)
    }

    /// How long a reply from a region may take. No peer can lengthen that by feigning distance.
    pub(crate) fn patience(&self, region: Row) -> Duration {
        let is_pressed = self.is_alert && !self.has_been_troubled;
        self.least_patience(region) + if is_pressed { Duration::ZERO } else { self.lag.agreed() }
    }

    /// How much longer an ack may take because half of the last ones were slow. Slow is not gone, and in a large network a
    /// false alarm costs more than a late one.
    pub(crate) fn slowness(&self) -> Duration {
        if self.has_long_columns { (3 * self.delays.usual).min(5 * SLACK) } else { Duration::ZERO }
    }

    /// The same, with nothing allowed for the lag.
    pub(crate) fn least_patience(&self, region: Row) -> Duration {
        self.distance(region) + SLACK + (2 * self.delays.quick).min(3 * SLACK)
    }

    /// Returns whether the ban is new.
    pub(crate) fn ban(&mut self, peer: Peer, until: Time) -> bool {
        self.has_news |= matches!(peer, Peer::Node(_));
        self.banned.insert(peer, until).is_none()
    }

    /// Whether several roster nodes have lately been caught, so that others may be which we have not caught.
    pub(crate) fn are_forgers_about(&self) -> bool {
        self.banned.keys().filter(|it| matches!(it, Peer::Node(_))).nth(FEW / 2 - 1).is_some()
    }

    pub(crate) fn is_banned(&self, peer: Peer) -> bool {
        self.banned.contains_key(&peer)
    }
}
