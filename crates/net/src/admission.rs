//! Bounds on what callers can cost before their credentials are known to be good, and the queue for those checks.
//!
//! A false credential costs as much to check as a true one, and its sender has nothing to lose but an address. So
//! checks are rationed by subnet, and those that have sent no false credential go first. An address or a subnet that has
//! sent many gets only a trickle that all such share.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use types::Credential;

use crate::failures::{Failed, Failures, subnet_of};
use crate::packet::{Header, Tag};
use crate::quota::{Quota, Rate};
use crate::{PublicKey, Uplink};

/// Credentials that wait for a check: all the members of a node that has just restarted.
const MOST_WAITING: usize = 1024;
const CHECKS: Rate = Rate { per_second: 100, burst: MOST_WAITING as u64 };
/// So many of those are left for subnets that have had no failure.
const RESERVED: u64 = 256;
/// For callers that are over their ration.
const TRICKLE: Rate = Rate::per_second(16);
/// One subnet's checks.
const OF_SUBNET: Rate = Rate { per_second: 1, burst: MOST_WAITING as u64 };
/// One subnet's checks that may be waiting, since failures are known only afterwards.
const WAITING_OF_SUBNET: usize = 128;
/// One address and port's turns in the trickle, of which a failure takes [`FAILURE`].
const OF_SOCKET: Rate = Rate::per_second(2);
const FAILURE: u64 = 32;
/// Replies to one address and port. An honest caller's hellos need eight a second at most.
const REPLIES_TO_SOCKET: Rate = Rate::per_second(10);
/// Replies to all take an eighth of the uplink, at about this many bits each.
const REPLY_BITS: u64 = 800;
/// What is kept of the datagrams that follow waiting callers' hellos: of one caller's, and of all.
const KEPT_OF_ONE: usize = 32;
const KEPT_OF_ALL: usize = 2048;
const BUCKETS: usize = 4096;

/// A credential to check, and the identity that has shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Application {
    /// Its sender has proved that it holds this key.
    pub identity: PublicKey,
    /// It is current, and nothing else is known of it.
    pub credential: Credential,
}

/// All of a hello that a reply to it needs.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) key: PublicKey,
    pub(crate) address: SocketAddr,
    pub(crate) header: Header,
    pub(crate) tag: Tag,
    pub(crate) has_credential: bool,
}

pub(crate) struct Waiting {
    pub(crate) caller: Caller,
    pub(crate) since: Duration,
    /// A caller sends its votes right behind its hello.
    pub(crate) datagrams: Vec<Vec<u8>>,
}

/// State for any number of keys in fixed memory. Nobody without the secret can tell which keys share a place.
struct Buckets<T> {
    secret: [u8; 32],
    all: Vec<T>,
}

impl<T: Default> Buckets<T> {
    fn new(secret: &[u8; 32]) -> Self {
        Self { secret: *secret, all: Vec::new() }
    }

    fn of(&mut self, key: impl Hash) -> &mut T {
        let mut hasher = DefaultHasher::new();
        (self.secret, key).hash(&mut hasher);
        self.all.resize_with(BUCKETS, T::default);
        &mut self.all[hasher.finish() as usize % BUCKETS]
    }
}

#[derive(Default)]
struct Subnet {
    checks: Quota,
    waiting: usize,
}

#[derive(Default)]
struct Source {
    checks: Quota,
    replies: Quota,
}

pub(crate) struct Admission {
    subnets: Buckets<Subnet>,
    sources: Buckets<Source>,
    failures: Failures,
    checks: Quota,
    trickle: Quota,
    replies: Quota,
    reply_rate: Rate,
    waiting: FxHashMap<PublicKey, Waiting>,
    /// Those of them that have not been handed out.
    unchecked: VecDeque<Application>,
    kept: usize,
}

impl Admission {
    pub(crate) fn new(secret: &[u8; 32], uplink: Uplink) -> Self {
        let (failures, checks, trickle, replies, waiting, unchecked, kept) = Default::default();
        let (subnets, sources) = (Buckets::new(secret), Buckets::new(secret));
        let reply_rate = Rate::per_second(uplink.bits_per_second / 8 / REPLY_BITS);
        Self { subnets, sources, failures, checks, trickle, replies, reply_rate, waiting, unchecked, kept }
    }

    /// Pays for a challenge or a refusal to one that claims to have a credential.
    #[must_use]
    pub(crate) fn may_reply(&mut self, now: Duration, to: SocketAddr) -> bool {
        self.sources.of(to).replies.spend(REPLIES_TO_SOCKET, 1, now)
            && self.replies.spend(self.reply_rate, 1, now)
    }

    /// Pays for a key agreement and a check.
    #[must_use]
    pub(crate) fn may_check(&mut self, now: Duration, from: SocketAddr) -> bool {
        let subnet = self.subnets.of(subnet_of(from));
        if self.waiting.len() >= MOST_WAITING || subnet.waiting >= WAITING_OF_SUBNET {
            return false;
        }
        let failed = self.failures.of(now, from);
        if failed == Failed::TooOften || !subnet.checks.wait(OF_SUBNET, 0, now).is_zero() {
            let own = &mut self.sources.of(from).checks;
            return own.spend(OF_SOCKET, 1, now) && self.trickle.spend(TRICKLE, 1, now);
        }
        let has_turn =
            self.checks.wait(CHECKS, if failed == Failed::Never { 0 } else { RESERVED }, now).is_zero();
        if has_turn {
            self.checks.charge(CHECKS, 1, now);
            subnet.checks.charge(OF_SUBNET, 1, now);
        }
        has_turn
    }

    /// What was paid for has turned out false.
    pub(crate) fn failed(&mut self, now: Duration, from: SocketAddr) {
        self.failures.note(now, from);
        self.sources.of(from).checks.charge(OF_SOCKET, FAILURE, now);
        self.sources.of(from).checks.forgive(OF_SOCKET, OF_SOCKET.time_for(FAILURE), now);
    }

    pub(crate) fn waiting(&self, key: &PublicKey) -> Option<&Waiting> {
        self.waiting.get(key)
    }

    /// The caller must not be waiting already.
    pub(crate) fn push(&mut self, now: Duration, caller: Caller, credential: Credential) {
        self.subnets.of(subnet_of(caller.address)).waiting += 1;
        self.waiting.insert(caller.key, Waiting { caller, since: now, datagrams: Vec::new() });
        self.unchecked.push_back(Application { identity: caller.key, credential });
    }

    pub(crate) fn pop(&mut self) -> Option<Application> {
        self.unchecked.pop_front()
    }

    /// Keeps a datagram that may be a waiting caller's, if there is room.
    #[must_use]
    pub(crate) fn keep(&mut self, key: &PublicKey, from: SocketAddr, datagram: &[u8]) -> bool {
        let has_room = |it: &&mut Waiting| it.datagrams.len() < KEPT_OF_ONE && self.kept < KEPT_OF_ALL;
        let waiting = self.waiting.get_mut(key).filter(|it| it.caller.address == from).filter(has_room);
        let is_kept = waiting.map(|it| it.datagrams.push(datagram.to_vec())).is_some();
        self.kept += usize::from(is_kept);
        is_kept
    }

    pub(crate) fn finish(&mut self, key: &PublicKey) -> Option<Waiting> {
        let waiting = self.waiting.remove(key)?;
        self.subnets.of(subnet_of(waiting.caller.address)).waiting -= 1;
        self.kept -= waiting.datagrams.len();
        Some(waiting)
    }
}
