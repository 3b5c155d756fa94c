//! Who can be reached, how far away they are, and who is banned.
//!
//! Every frame that wants a reply holds a probe. A peer whose probe goes unanswered is *silent*, until any later one is
//! answered, the slot ends, or the network is seen to have healed. Only an ack proves anything, since a path can fail one way.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use types::NodeId;

use super::times::{LONGEST_TRIP, SLACK};
use crate::{Peer, PeerHealth, PeerState, Row, Time};

/// The most peers that are tried at once for one purpose.
const MOST_TRIED: usize = 8;
/// With a smaller share of the peers in reach, to ask everyone once costs less than to keep guessing.
const SCARCE: f64 = 0.125;
/// When this many silent peers answer in a row, the others probably would too.
const HEALED: u8 = 3;

#[derive(Debug, Default)]
struct Contact {
    region: Row,
    trip: Option<Duration>,
    heard_at: Option<Time>,
    /// When the oldest unanswered probe left.
    probed_at: Option<Time>,
    is_silent: bool,
    /// Whether it has stayed silent for longer than a busy node would.
    is_lost: bool,
}

/// The last round trips to one region, and their median. A few who lie cannot move that.
#[derive(Debug, Default)]
struct Distance {
    samples: VecDeque<Duration>,
    usual: Duration,
}

impl Distance {
    const SAMPLES: usize = 16;

    fn add(&mut self, trip: Duration) {
        self.samples.truncate(Self::SAMPLES - 1);
        self.samples.push_front(trip);
        let mut sorted = Vec::from(self.samples.clone());
        self.usual = *sorted.select_nth_unstable((self.samples.len() - 1) / 2).1;
    }
}

#[derive(Debug)]
pub(super) struct Peers {
    contacts: FxHashMap<NodeId, Contact>,
    regions: FxHashMap<Row, Distance>,
    /// Probes by when their patience ends, with when they left and whether their outcome was a guess.
    timeouts: BTreeSet<(Time, NodeId, Time, bool)>,
    /// When each silent peer will count as lost.
    silences: VecDeque<(Time, NodeId)>,
    /// How the last 64 guesses went, a bit each.
    guesses: u64,
    /// How many silent peers in a row have answered a new probe.
    returns: u8,
    /// When a peer that had answered last fell silent. What was heard before that proves little.
    surprised_at: Time,
    has_changed: bool,
    was_split: bool,
    banned: FxHashMap<Peer, Time>,
}

impl Default for Peers {
    fn default() -> Self {
        Peers {
            contacts: FxHashMap::default(),
            regions: FxHashMap::default(),
            timeouts: BTreeSet::new(),
            silences: VecDeque::new(),
            guesses: u64::MAX,
            returns: 0,
            surprised_at: Time(0),
            has_changed: false,
            was_split: false,
            banned: FxHashMap::default(),
        }
    }
}

/// A probe's number is the time at which it left, so an ack needs no state to be timed.
pub(super) fn stamp(now: Time) -> u16 {
    (now.0 / 1000) as u16
}

impl Peers {
    /// Gives everyone another chance, so that no slot depends on how the last one went.
    pub(super) fn begin_slot(&mut self, now: Time) {
        self.contacts.values_mut().for_each(|it| it.heard_at = None);
        self.forget_silence();
        (self.surprised_at, self.was_split) = (now, false);
        self.banned.retain(|_, until| *until > now);
    }

    fn forget_silence(&mut self) {
        self.contacts
            .values_mut()
            .for_each(|it| (it.probed_at, it.is_silent, it.is_lost) = (None, false, false));
        self.timeouts.clear();
        self.silences.clear();
        (self.guesses, self.returns, self.has_changed) = (u64::MAX, 0, true);
    }

    pub(super) fn probed(&mut self, node: NodeId, region: Row, now: Time) {
        let is_guess = !self.is_heard(node) && !self.is_silent(node);
        let contact = self.contacts.entry(node).or_default();
        contact.region = region;
        if contact.probed_at.is_none() {
            contact.probed_at = Some(now);
            self.timeouts.insert((now + self.patience(node, region), node, now, is_guess));
        }
    }

    pub(super) fn acked(&mut self, node: NodeId, number: u16, now: Time) {
        let is_news = self.is_silent(node) || (self.reach() < 1.0 && !self.is_heard(node));
        let Some(contact) = self.contacts.get_mut(&node) else { return };
        let sample = Duration::from_millis(stamp(now).wrapping_sub(number).into()).min(LONGEST_TRIP);
        self.returns += u8::from(contact.is_silent && contact.probed_at.is_some());
        let trip = contact.trip.map_or(sample, |trip| sample.min((trip * 3 + sample) / 4));
        // Each peer has one say a slot.
        if contact.heard_at.is_none() {
            self.regions.entry(contact.region).or_default().add(trip);
        }
        (contact.trip, contact.heard_at, contact.probed_at, contact.is_silent) =
            (Some(trip), Some(now), None, false);
        contact.is_lost = false;
        self.has_changed |= is_news;
        if self.returns >= HEALED {
            self.forget_silence();
        }
    }

    /// Lets patience run out.
    pub(super) fn advance(&mut self, now: Time) {
        while let Some((_, node, left, is_guess)) = self.timeouts.first().copied().filter(|it| it.0 <= now) {
            self.timeouts.pop_first();
            let is_scarce = self.is_scarce();
            let Some(contact) = self.contacts.get_mut(&node) else { continue };
            let is_lost = contact.probed_at.take_if(|at| *at == left).is_some();
            let is_news = is_lost && !std::mem::replace(&mut contact.is_silent, true);
            if is_news && contact.heard_at >= Some(self.surprised_at) && !is_scarce {
                self.surprised_at = left;
            }
            if is_guess || is_news {
                self.guesses = self.guesses << 1 | u64::from(!is_lost);
            }
            self.was_split |= self.has_lost_many();
            self.returns *= u8::from(!is_lost || is_news);
            self.has_changed |= is_news;
            if is_news {
                self.silences.push_back((now + 2 * SLACK, node));
            }
        }
        while let Some((_, node)) = self.silences.pop_front_if(|(at, _)| *at <= now) {
            if let Some(contact) = self.contacts.get_mut(&node).filter(|it| it.is_silent) {
                (contact.is_lost, self.has_changed) = (true, true);
            }
        }
    }

    /// When the next unanswered probe runs out of patience.
    pub(super) fn next_timeout(&self) -> Option<Time> {
        let is_open = |node, left| self.contacts.get(node).is_some_and(|it| it.probed_at == Some(left));
        let timeout = self.timeouts.iter().find(|(_, node, left, _)| is_open(node, *left)).map(|it| it.0);
        timeout.into_iter().chain(self.silences.front().map(|it| it.0)).min()
    }

    /// Whether anyone has fallen silent or turned up since the last call.
    pub(super) fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|it| it.is_silent) || self.banned.contains_key(&Peer::Node(node))
    }

    pub(super) fn is_lost(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|it| it.is_lost)
    }

    /// Whether it has answered since anything last went wrong.
    pub(super) fn is_heard(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|it| !it.is_silent && it.heard_at >= Some(self.surprised_at))
    }

    /// Whether a probe would tell something new.
    pub(super) fn is_unknown(&self, node: NodeId) -> bool {
        !self.is_heard(node)
            && self.contacts.get(&node).is_none_or(|it| it.probed_at.is_none() && !it.is_silent)
    }

    /// Whether it is silent, and no probe is on its way to it.
    pub(super) fn is_given_up(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|it| it.is_silent && it.probed_at.is_none())
    }

    /// What the operator is shown of a peer.
    pub(super) fn health(&self, node: NodeId) -> PeerHealth {
        let (peer, round_trip) = (Peer::Node(node), self.contacts.get(&node).and_then(|it| it.trip));
        let state = match () {
            () if self.is_banned(peer) => PeerState::Banned,
            () if self.is_silent(node) || round_trip.is_none() => PeerState::Silent,
            () => PeerState::Answering,
        };
        PeerHealth { peer, round_trip, state }
    }

    /// Those who have answered in this slot, or have failed to.
    pub(super) fn tried(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.contacts
            .iter()
            .filter(|(node, it)| it.heard_at.is_some() || self.is_silent(**node))
            .map(|it| *it.0)
    }

    pub(super) fn has_heard_anyone(&self) -> bool {
        !self.regions.is_empty()
    }

    /// The chance that a peer of which nothing is known will answer.
    pub(super) fn reach(&self) -> f64 {
        f64::from(self.guesses.count_ones().max(1)) / 64.0
    }

    /// Whether more are silent than lost packets and a few dead nodes explain.
    pub(super) fn has_lost_many(&self) -> bool {
        self.reach() < 1.0 - SCARCE
    }

    /// Whether that has been so at any time in this slot. What each side gathered then may still be apart.
    pub(super) fn was_split(&self) -> bool {
        self.was_split
    }

    pub(super) fn is_scarce(&self) -> bool {
        self.reach() < SCARCE
    }

    /// The first in this order that are not silent, so that about `count` of them will answer. `me` always does.
    pub(super) fn choose(
        &self,
        order: impl Iterator<Item = NodeId>,
        count: usize,
        me: Option<NodeId>,
    ) -> Vec<NodeId> {
        let (mut chosen, mut lacking) = (Vec::new(), count as f64 - 0.25);
        for node in order.filter(|node| !self.is_silent(*node)) {
            let is_sure = me == Some(node) || self.is_heard(node);
            if is_sure || !self.is_scarce() {
                chosen.push(node);
                lacking -= if is_sure { 1.0 } else { self.reach() };
            }
            if lacking <= 0.0 || chosen.len() >= MOST_TRIED {
                break;
            }
        }
        chosen
    }

    /// The same for one who is running out of time: the first that is sure to answer is among them.
    pub(super) fn choose_safely(
        &self,
        mut order: impl Iterator<Item = NodeId> + Clone,
        count: usize,
        me: Option<NodeId>,
    ) -> Vec<NodeId> {
        let mut chosen = self.choose(order.clone(), count, me);
        let sure =
            order.find(|node| me == Some(*node) || self.is_heard(*node)).filter(|_| self.has_lost_many());
        chosen.extend(sure.filter(|node| !chosen.contains(node)));
        chosen
    }

    /// The round trip to a region. Until it is measured, it is taken to be the longest.
    pub(super) fn distance(&self, region: Row) -> Duration {
        self.measured(region).unwrap_or(LONGEST_TRIP)
    }

    pub(super) fn measured(&self, region: Row) -> Option<Duration> {
        self.regions.get(&region).map(|it| it.usual)
    }

    /// How long a reply may take.
    pub(super) fn patience(&self, node: NodeId, region: Row) -> Duration {
        self.contacts.get(&node).and_then(|it| it.trip).unwrap_or_else(|| self.distance(region)) + SLACK
    }

    /// Returns whether the ban is new.
    pub(super) fn ban(&mut self, peer: Peer, until: Time) -> bool {
        self.has_changed = true;
        self.banned.insert(peer, until).is_none()
    }

    pub(super) fn is_banned(&self, peer: Peer) -> bool {
        self.banned.contains_key(&peer)
    }
}
