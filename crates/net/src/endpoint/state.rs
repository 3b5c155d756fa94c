//! The parts that an endpoint is made of, and all that it does besides sending and receiving.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use strum::EnumCount;
use types::{Credential, NodeId};

use super::outgoing::Outgoing;
use crate::admission::Admission;
use crate::calls::Calls;
use crate::candidates::Reason;
use crate::constants::InForce;
use crate::cookie::Cookies;
use crate::fellows::{Askers, Fellows};
use crate::packet::Nonce;
use crate::parts::Reassembly;
use crate::peers::Peers;
use crate::quota::Quota;
use crate::replay::Stamper;
use crate::share::{Share, Shares};
use crate::strays::Strays;
use crate::time::micros;
use crate::trials::Trials;
use crate::{
    Config, Constants, Counters, DetourShare, Difference, Dropped, Listed, Now, Pacer, Peer, Priority,
    PublicKey, Refusal, Size,
};

const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// For a caller that never takes them. Every kind of event is rate-limited where it arises.
const MAX_EVENTS: usize = 16 * 1024;
/// What a microsecond of work for a stranger counts as. The default share is then 2% of a core.
const BYTES_PER_MICROSECOND: u64 = 13;

/// Where a payload came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// Who sealed it.
    pub peer: Peer,
    /// When, in Unix microseconds by that peer's clock.
    pub stamp: u64,
    /// The guest that passed it on, if it did not come directly.
    pub through: Option<Peer>,
}

/// The asking of whose votes have entered the network through a node. The transport does not read these bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Inquiry {
    /// It fits one datagram.
    Question(Vec<u8>),
    /// It may need several.
    Answer(Vec<u8>),
}

/// What happens besides payloads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A guest, or a node with no inbound port, has opened a return path, and can be sent to.
    Arrived(Peer),
    /// Its return path has closed. It may never have arrived, if its hello had other constants.
    Left(Peer),
    /// This node can now send to us. If that is said again, it had forgotten us meanwhile, as by restarting.
    Welcomed(NodeId),
    /// This node has not taken our last hello, or has not taken us as a member. We go on calling it.
    Refused(NodeId, Refusal),
    /// This peer's constants differ from ours, so neither takes the other's payloads. Nobody is banned.
    ConstantsDiffer(Peer, Vec<Difference>),
    /// A [proof](Endpoint::send_proof) from this peer, whose constants may be others.
    Proof(Peer, Vec<u8>),
    /// A [question or an answer](Endpoint::send_inquiry) from this peer.
    Inquiry(Peer, Inquiry),
    /// A packet's stamp was too far from our clock. One that is behind may be a replay or have waited out a pause,
    /// so this is no evidence against the peer. If many peers are off by the same, our own clock is wrong.
    ClocksDiffer {
        /// Whose packet it was.
        peer: Peer,
        /// How far its stamp was ahead of our clock.
        ahead_micros: i64,
    },
    /// The answer to a [question on the time](Endpoint::ask_time).
    Time {
        /// Who was asked.
        node: NodeId,
        /// Its clock, at some moment between the question and now.
        unix_micros: u64,
        /// How long ago it was asked.
        round_trip: Duration,
        /// Whether it [stands for](Endpoint::confirm_clock) that clock. The previous release does not say.
        is_confirmed: Option<bool>,
    },
    /// How long this node's answer to a [timed question](Endpoint::time_round_trip) took.
    RoundTrip(NodeId, Duration),
}

/// One of our questions on the time that has had no answer yet.
pub(super) struct Question {
    pub(super) to: NodeId,
    pub(super) nonce: Nonce,
    pub(super) asked_at: Duration,
    pub(super) wants_time: bool,
}

/// Quotas that belong to no one peer.
#[derive(Default)]
pub(super) struct SharedQuotas {
    pub(super) challenges: Quota,
    pub(super) agreements: Quota,
    pub(super) earnings: Quota,
    pub(super) hearings: Quota,
    pub(super) clock_checks: Quota,
    pub(super) constants_sent: Quota,
    pub(super) time_questions: Quota,
    /// For the roster and named guests, for members, and for other strangers.
    pub(super) echoes: [Quota; 3],
    pub(super) address_checks: [Quota; Reason::COUNT],
}

/// The transport's state.
pub struct Endpoint {
    pub(super) config: Config,
    pub(super) network: InForce,
    pub(super) started: Duration,
    pub(super) peers: Peers,
    pub(super) calls: Calls,
    pub(super) strays: Strays,
    pub(super) fellows: Fellows,
    /// Named guests, and strangers. Neither are told of the others.
    pub(super) askers: [Askers; 2],
    /// Oldest first.
    pub(super) questions: VecDeque<Question>,
    pub(super) confirmed_clock: Option<Now>,
    pub(super) cookies: Cookies,
    pub(super) stamper: Stamper,
    pub(super) pacer: Pacer<Outgoing>,
    /// What waits for its turn on a policed path, with its priority and its expiry.
    pub(super) spaced: BTreeMap<(Duration, Peer), (Outgoing, Priority, Duration)>,
    pub(super) trials: Option<Trials>,
    pub(super) notices_due: Duration,
    pub(super) last_noticed: Option<Peer>,
    /// From then on no peer's path has a fault to allow for, so none need be looked up.
    pub(super) allows_until: Duration,
    /// Whether any node has had several addresses, and until when IPv4 and IPv6 are known to work.
    pub(super) has_candidates: bool,
    pub(super) family_works_until: [Duration; 2],
    /// For the roster and named guests, and for strangers, who could otherwise fill it.
    pub(super) reassembly: [Reassembly; 2],
    pub(super) quotas: SharedQuotas,
    pub(super) from_roster: Share,
    pub(super) relayed: Share,
    /// The guest through which each node's packets also go.
    pub(super) detours: FxHashMap<NodeId, Peer>,
    pub(super) detour_share: DetourShare,
    pub(super) passed_on: Size,
    pub(super) strangers: Shares,
    pub(super) members: Shares,
    pub(super) admission: Admission,
    /// Our own.
    pub(super) credential: Option<Credential>,
    next_sweep: Duration,
    events: VecDeque<Event>,
    pub(super) estranged: BTreeSet<NodeId>,
    pub(super) counters: Counters,
    /// The last packet that was opened.
    pub(super) plain: Vec<u8>,
}

impl Endpoint {
    /// Starts with an empty roster. `cookie_secret` must be random.
    pub fn new(now: Now, config: Config, cookie_secret: &[u8; 32]) -> Self {
        Self {
            network: InForce::new(config.constants.clone()),
            started: now.steady,
            peers: Peers::new(config.named_guests.clone()),
            calls: Calls::default(),
            strays: Strays::default(),
            fellows: Fellows::remembering(now.steady, if config.meets_any() { &config.fellows } else { &[] }),
            askers: Default::default(),
            questions: VecDeque::new(),
            confirmed_clock: None,
            cookies: Cookies::new(cookie_secret),
            stamper: Stamper::default(),
            pacer: Pacer::new(config.uplink),
            spaced: BTreeMap::new(),
            trials: config.tries_paths.then(|| Trials::new(now.steady, config.identity.public().0[0])),
            notices_due: Duration::ZERO,
            last_noticed: None,
            allows_until: Duration::ZERO,
            has_candidates: false,
            family_works_until: Default::default(),
            reassembly: Default::default(),
            quotas: SharedQuotas::default(),
            from_roster: Share::from_roster(&config.limits, 0),
            relayed: Share::relayed(config.uplink, 0),
            detours: FxHashMap::default(),
            detour_share: DetourShare::new(config.uplink, config.slot),
            passed_on: Size::default(),
            strangers: Shares::of_strangers(&config.limits, config.uplink),
            members: Shares::of_members(config.uplink, 0),
            admission: Admission::new(cookie_secret, config.uplink),
            credential: None,
            next_sweep: now.steady,
            events: VecDeque::new(),
            estranged: BTreeSet::new(),
            counters: Counters::default(),
            plain: Vec::new(),
            config,
        }
    }

    /// Replaces the roster. Nodes that stay lose nothing, and one that has left is from now on a stranger.
    pub fn set_roster(&mut self, now: Now, roster: &[Listed]) {
        self.from_roster =
            Share::from_roster(&self.config.limits, roster.len()).continuing(&self.from_roster);
        self.relayed = Share::relayed(self.config.uplink, roster.len()).continuing(&self.relayed);
        let was_on_roster = self.is_on_roster();
        for peer in self.peers.set_roster(now.steady, roster) {
            self.report(Event::Left(peer));
        }
        if self.is_on_roster() {
            self.fellows = Fellows::default();
        } else if was_on_roster {
            // The nodes that we were calling close their paths now, and the next hello could be a second away.
            self.calls = Calls::default();
        }
    }

    pub(super) fn is_on_roster(&self) -> bool {
        matches!(self.peers.find(&self.config.identity.public()), Some(Peer::Node(_)))
    }

    /// Replaces the constants for packets that are stamped from this moment on, as at a fork. Call it ahead of that.
    pub fn change_constants(&mut self, from_unix_micros: u64, constants: Constants) {
        self.network.change(from_unix_micros, constants);
    }

    /// Replaces [`Config::inbound_port`], as when we begin to listen where the roster says.
    pub fn set_inbound_port(&mut self, inbound_port: bool) {
        self.config.inbound_port = inbound_port;
    }

    /// What our hellos show while we are off the roster.
    pub fn set_credential(&mut self, credential: Option<Credential>) {
        self.credential = credential;
    }

    /// Keeps a return path from this node open for at least this long, so that it can send to us unasked. A
    /// [reachable](Self::is_reachable) node needs none.
    pub fn keep_open(&mut self, now: Now, node: NodeId, span: Duration) {
        self.calls.keep_open(now.steady, node, span);
    }

    /// Drops a peer's packets unopened for this long. A stranger can of course return with a new key.
    pub fn ban(&mut self, now: Now, peer: Peer, span: Duration) {
        self.peers.ban(peer, now.steady.saturating_add(span));
    }

    /// Takes work that a stranger's payloads have caused out of the strangers' or the members' share, so that dear
    /// payloads leave room for fewer. Work for any other peer is not counted.
    pub fn charge(&mut self, now: Now, peer: Peer, work: Duration) {
        if let Some(entry) = self.peers.get_mut(peer).filter(|_| peer.is_stranger()) {
            let cost = micros(work).saturating_mul(BYTES_PER_MICROSECOND);
            let shares = if peer.is_member() { &mut self.members } else { &mut self.strangers };
            if !entry.earnings.spend(&mut self.quotas.earnings, cost, now.steady) {
                shares.taken.charge(&mut entry.taken, cost, now.steady);
            }
        }
    }

    /// A single or a batch of this peer's has been counted. A stranger that is no member may send some more for that.
    pub fn reward(&mut self, peer: Peer) {
        if let Some(entry) = self.peers.get_mut(peer).filter(|_| peer.is_stranger() && !peer.is_member()) {
            entry.earnings.add_vote();
        }
    }

    /// Whether a peer that could otherwise be heard is banned now.
    pub fn is_banned(&self, now: Now, peer: Peer) -> bool {
        self.peers.get(peer).is_some_and(|entry| now.steady < entry.banned_until)
    }

    /// Derives the keys for up to `count` more peers, and says whether any are left. Call it when idle: else a peer's
    /// first packet pays for that, about as much as for a signature.
    pub fn prepare_keys(&mut self, count: usize) -> bool {
        self.peers.prepare_keys(&self.config.identity, count)
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The roster nodes that have sent a packet with other constants since the last call. What differs takes up to
    /// 4 s longer to learn.
    pub fn take_estranged(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.estranged)
    }

    /// When, by the steady clock, to call [`transmit`](Self::transmit) if nothing else happens.
    pub fn next_due(&self, now: Now) -> Option<Duration> {
        let sweep = self.peers.needs_sweeping().then_some(self.next_sweep);
        let (turn, probe) =
            (self.spaced.first_key_value().map(|((turn, _), _)| *turn), self.next_probe_due());
        [self.pacer.next_due(now.steady), self.calls.next_due(), self.fellows.next_due(), sweep, turn, probe]
            .into_iter()
            .flatten()
            .min()
    }

    /// How long a payload of this priority would wait for the uplink.
    pub fn backlog(&self, now: Now, priority: Priority) -> Duration {
        self.pacer.backlog(now.steady, priority)
    }

    /// A peer's identity, while it is remembered.
    pub fn key_of(&self, peer: Peer) -> Option<PublicKey> {
        self.peers.get(peer).map(|entry| entry.key)
    }

    /// Where packets for a peer go now.
    pub fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.peers.get(peer)?.route()
    }

    /// Where the roster has us, if we listen there.
    pub fn own_address(&self) -> Option<SocketAddr> {
        self.listed_address(&self.config.identity.public()).filter(|_| self.is_reachable())
    }

    /// The one of a roster node's addresses that is in use.
    pub(crate) fn listed_address(&self, key: &PublicKey) -> Option<SocketAddr> {
        self.peers.get(self.peers.find(key)?)?.address
    }

    /// The other roster nodes that have an address.
    pub(crate) fn other_nodes(&self) -> impl Iterator<Item = (NodeId, SocketAddr)> {
        let own = self.config.identity.public();
        self.peers
            .all()
            .filter(move |(_, it)| it.key != own)
            .filter_map(|(peer, it)| peer.node().zip(it.address))
    }

    /// The roster node whose packets go there.
    pub(crate) fn node_at(&self, address: SocketAddr) -> Option<NodeId> {
        self.peers.all().filter(|(_, entry)| entry.route() == Some(address)).find_map(|(peer, _)| peer.node())
    }

    /// The other guests that nodes have made known to us, and where they are.
    pub fn fellows(&self) -> impl Iterator<Item = (PublicKey, SocketAddr)> {
        self.fellows.named()
    }

    /// What has been sent, received and dropped.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    pub(crate) fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub(crate) fn count(&mut self, why: Dropped, count: u64) {
        self.counters.count(why, count);
    }

    pub(super) fn report(&mut self, event: Event) {
        if self.events.len() == MAX_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back(event);
    }

    pub(super) fn sweep(&mut self, now: Now) {
        if now.steady < self.next_sweep {
            return;
        }
        self.next_sweep = now.steady + SWEEP_EVERY;
        self.strays.sweep(now.steady);
        self.counters
            .count(Dropped::Incomplete, self.reassembly.iter_mut().map(|it| it.sweep(now.steady)).sum());
        for peer in self.peers.sweep(now.steady) {
            self.report(Event::Left(peer));
        }
        self.members =
            Shares::of_members(self.config.uplink, self.peers.present_members()).continuing(&self.members);
    }
}
