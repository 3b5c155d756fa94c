//! What a node knows of its links: which are open, which have gone silent, and who has let it down.
//!
//! There is no heartbeat. Pings ride with digests and requests, and a link is silent from when one is overdue until
//! its pong comes. Other frames prove nothing, since a link can fail one way. A silent peer is passed over, and
//! after a while gets no pushes. A distrusted one is served and asked last. Nothing but proof gets a peer banned.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::limits::FOLLOWERS;
use crate::{Peer, PeerHealth, PeerState, Time};

/// Assumed until a ping has come back.
const UNMEASURED_ROUND_TRIP: Duration = Duration::from_millis(220);
/// What a busy peer may add to a round trip.
const REPLY_MARGIN: Duration = Duration::from_millis(110);
/// How long a pong vouches for its link.
const FRESH: Duration = Duration::from_millis(100);
/// How long after it fell silent a link is no longer pushed to.
const GIVEN_UP_AFTER: Duration = Duration::from_millis(400);
const MOST_LET_DOWNS: u8 = 4;
/// How long a guest must behave before it shares the checker with the roster.
const PROBATION: Duration = Duration::from_secs(6);

#[derive(Debug)]
struct Link {
    opened: Time,
    heard: Time,
    ponged: Time,
    pinged: Option<Time>,
    round_trip: Option<Duration>,
    /// Requests for what it claimed that it has let go overdue, less those that it has answered since.
    let_downs: u8,
}

#[derive(Debug, Default)]
pub(super) struct Links {
    open: FxHashMap<Peer, Link>,
    followers: Vec<Peer>,
    /// What overload adds to every reply.
    allowance: Duration,
    banned_until: BTreeMap<Peer, Time>,
    distrusted_until: BTreeMap<Peer, Time>,
}

impl Links {
    pub(super) fn opened(&mut self, peer: Peer, now: Time) {
        let link =
            Link { opened: now, heard: now, ponged: Time(0), pinged: None, round_trip: None, let_downs: 0 };
        self.open.insert(peer, link);
    }

    pub(super) fn closed(&mut self, peer: Peer) {
        self.open.remove(&peer);
        self.followers.retain(|follower| *follower != peer);
    }

    pub(super) fn heard(&mut self, peer: Peer, now: Time) {
        self.open.entry(peer).and_modify(|link| link.heard = now);
    }

    /// Whether a ping is called for: none is under way, and the last has not just come back. Notes it if so.
    pub(super) fn ping(&mut self, peer: Peer, now: Time) -> bool {
        let link =
            self.open.get_mut(&peer).filter(|link| link.pinged.is_none() && now.since(link.ponged) > FRESH);
        link.map(|link| link.pinged = Some(now)).is_some()
    }

    /// Keeps the shortest round trip: the longer ones measured a queue, or a fault.
    pub(super) fn ponged(&mut self, peer: Peer, now: Time) {
        if let Some(link) = self.open.get_mut(&peer)
            && let Some(pinged) = link.pinged.take()
        {
            let ceiling = link.round_trip.unwrap_or(2 * UNMEASURED_ROUND_TRIP);
            (link.ponged, link.round_trip) = (now, Some(now.since(pinged).min(ceiling)));
        }
    }

    pub(super) fn let_us_down(&mut self, peer: Peer) {
        self.open.entry(peer).and_modify(|link| link.let_downs = (link.let_downs + 1).min(MOST_LET_DOWNS));
    }

    pub(super) fn answered(&mut self, peer: Peer) {
        self.open.entry(peer).and_modify(|link| link.let_downs /= 2);
    }

    /// An honest peer lets us down whenever it holds a sum that cannot be cut, so this must wear off.
    pub(super) fn forget_a_let_down(&mut self) {
        self.open.values_mut().for_each(|link| link.let_downs /= 2);
    }

    /// Sorts peers by how likely they are to help, the best first.
    pub(super) fn standing(&self, peer: Peer) -> (bool, bool) {
        (
            self.is_distrusted(peer) || self.open.get(&peer).is_none_or(|link| link.let_downs > 0),
            self.is_awaited(peer),
        )
    }

    pub(super) fn follow(&mut self, peer: Peer) {
        if self.followers.len() < FOLLOWERS && !self.followers.contains(&peer) {
            self.followers.push(peer);
        }
    }

    pub(super) fn followers(&self) -> &[Peer] {
        &self.followers
    }

    /// Every open link, in a fixed order.
    pub(super) fn peers(&self) -> Vec<Peer> {
        let mut peers: Vec<_> = self.open.keys().copied().collect();
        peers.sort_unstable();
        peers
    }

    pub(super) fn is_open(&self, peer: Peer) -> bool {
        self.open.contains_key(&peer)
    }

    pub(super) fn is_live(&self, peer: Peer, now: Time) -> bool {
        let in_time = |since| now.since(since) < self.patience(peer);
        self.open.get(&peer).is_some_and(|link| link.pinged.is_none_or(in_time))
    }

    pub(super) fn health(&self, peer: Peer, now: Time) -> PeerHealth {
        let state = match self.banned_until(peer) {
            Some(_) => PeerState::Banned,
            None if self.is_live(peer, now) => PeerState::Answering,
            None => PeerState::Silent,
        };
        PeerHealth { peer, round_trip: self.open.get(&peer).and_then(|link| link.round_trip), state }
    }

    /// Whether the link is open and has not been silent for long. What is written to a silent one piles up, and
    /// would all arrive at once when it heals.
    pub(super) fn takes_pushes(&self, peer: Peer, now: Time) -> bool {
        self.is_live(peer, now - GIVEN_UP_AFTER)
    }

    /// Whether so many links are lost that the network must be split.
    pub(super) fn is_split(&self, now: Time) -> bool {
        self.open.keys().filter(|peer| !self.is_live(**peer, now)).count() * 4 > self.open.len()
    }

    pub(super) fn is_awaited(&self, peer: Peer) -> bool {
        self.open.get(&peer).is_some_and(|link| link.pinged.is_some())
    }

    /// Whether a pong has come that vouches for the link at `time` or later.
    pub(super) fn has_replied_since(&self, peer: Peer, time: Time) -> bool {
        self.open.get(&peer).is_some_and(|link| link.ponged + FRESH >= time)
    }

    pub(super) fn heard_since(&self, peer: Peer, time: Time) -> bool {
        self.open.get(&peer).is_some_and(|link| link.heard >= time)
    }

    /// Whether this is a guest of which nothing good is known yet. Identities cost nothing to make.
    pub(super) fn is_stranger(&self, peer: Peer, now: Time) -> bool {
        matches!(peer, Peer::Guest(_))
            && self.open.get(&peer).is_none_or(|link| now.since(link.opened) < PROBATION)
    }

    pub(super) fn round_trip(&self, peer: Peer) -> Duration {
        self.open.get(&peer).and_then(|link| link.round_trip).unwrap_or(UNMEASURED_ROUND_TRIP)
    }

    /// The round trip that all but one in twenty measured links stay within.
    pub(super) fn long_round_trip(&self) -> Duration {
        let mut all: Vec<_> = self.open.values().filter_map(|link| link.round_trip).collect();
        all.sort_unstable();
        all.get(all.len() * 19 / 20).copied().unwrap_or_default()
    }

    /// How long to wait for a reply before turning to someone else.
    pub(super) fn patience(&self, peer: Peer) -> Duration {
        self.round_trip(peer) + REPLY_MARGIN + self.allowance
    }

    pub(super) fn allow(&mut self, allowance: Duration) {
        self.allowance = allowance;
    }

    pub(super) fn ban(&mut self, peer: Peer, until: Time) {
        self.closed(peer);
        self.banned_until.insert(peer, until);
    }

    pub(super) fn banned_until(&self, peer: Peer) -> Option<Time> {
        self.banned_until.get(&peer).copied()
    }

    pub(super) fn distrust(&mut self, peer: Peer, until: Time) {
        self.distrusted_until.insert(peer, until);
    }

    pub(super) fn is_distrusted(&self, peer: Peer) -> bool {
        self.distrusted_until.contains_key(&peer)
    }

    /// Ends the bans and the distrust whose time is up.
    pub(super) fn forgive(&mut self, now: Time) {
        self.banned_until.retain(|_, until| *until > now);
        self.distrusted_until.retain(|_, until| *until > now);
    }
}
