//! How guests come to know each other, so that they can still exchange votes when they are cut off from the roster.
//!
//! A guest that asks a roster node for its *fellows* is told the others that have asked, and they are told of it. It
//! says hello to each. Nothing else is done on a node's word: payloads take the return paths that those hellos open.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use types::NodeId;

use crate::keys::PairKeys;
use crate::packet::{Cookie, Tag};
use crate::{Identity, LEASE, PublicKey};

/// How many others a guest is told of by one node, and how many it calls in all.
pub(crate) const FELLOWS: usize = 16;
/// A key, an IPv6 address and a port.
const ENTRY_BYTES: usize = 32 + 16 + 2;
const ASK_EVERY: Duration = Duration::from_secs(4);
/// A guest that is cut off first is still made known to one that follows within this time.
const REMEMBER_FOR: Duration = Duration::from_secs(600);
const HELLO_EVERY: Duration = Duration::from_secs(1);

pub(crate) type Introduction = (PublicKey, SocketAddr);

/// From how far an address can be reached.
#[derive(PartialEq, PartialOrd)]
enum Scope {
    Nowhere,
    Host,
    Link,
    Private,
    Public,
}

impl Scope {
    fn of(address: SocketAddr) -> Self {
        match address.ip().to_canonical() {
            ip if ip.is_unspecified() || ip.is_multicast() || address.port() == 0 => Self::Nowhere,
            ip if ip.is_loopback() => Self::Host,
            IpAddr::V4(ip) => match ip.octets() {
                [0 | 240.., ..] => Self::Nowhere,
                _ if ip.is_link_local() => Self::Link,
                // Carriers' NATs, and RFC 2544's range.
                [100, 64..128, ..] | [198, 18 | 19, ..] => Self::Private,
                _ if ip.is_private() => Self::Private,
                _ => Self::Public,
            },
            IpAddr::V6(ip) if ip.is_unicast_link_local() => Self::Link,
            // Only 2000::/3 is routed on the internet.
            IpAddr::V6(ip) if ip.segments()[0] >> 13 != 1 => Self::Private,
            IpAddr::V6(_) => Self::Public,
        }
    }
}

/// Whether a guest and a node may name `address` to each other, when the other is at `other`. So a public node cannot aim
/// a guest's hellos into the guest's own network, and a public guest learns nothing of the node's.
pub(crate) fn may_name(address: SocketAddr, other: SocketAddr) -> bool {
    Scope::of(address) > Scope::Nowhere && Scope::of(address) >= Scope::of(other)
}

pub(crate) fn encode((key, address): Introduction) -> Vec<u8> {
    let ip = match address {
        SocketAddr::V4(it) => it.ip().to_ipv6_mapped(),
        SocketAddr::V6(it) => *it.ip(),
    };
    [&key.0[..], &ip.octets(), &address.port().to_be_bytes()].concat()
}

/// Sorted, and with each key once.
pub(crate) fn decode(bytes: &[u8]) -> Option<Vec<Introduction>> {
    let entry = |bytes: &[u8]| {
        let (&key, bytes) = bytes.split_first_chunk()?;
        let (&ip, port) = bytes.split_first_chunk::<16>()?;
        let port = u16::from_be_bytes(port.try_into().ok()?);
        Some((PublicKey(key), SocketAddr::new(Ipv6Addr::from(ip).to_canonical(), port)))
    };
    let all: BTreeMap<_, _> = bytes.chunks(ENTRY_BYTES).map(entry).collect::<Option<_>>()?;
    (all.len() <= FELLOWS).then(|| all.into_iter().collect())
}

/// A roster node's side: the guests of one class that have asked, with their proved addresses and when they last did.
#[derive(Default)]
pub(crate) struct Askers(BTreeMap<PublicKey, (SocketAddr, Duration)>);

impl Askers {
    /// The reply, if one is due. No newcomer turns out one who still asks.
    pub(crate) fn ask(&mut self, now: Duration, (key, address): Introduction) -> Option<Vec<u8>> {
        self.0.retain(|_, (_, at)| now < *at + REMEMBER_FOR);
        if self.0.len() > FELLOWS
            && !self.0.contains_key(&key)
            && let Some((&stalest, &(_, at))) = self.0.iter().min_by_key(|(_, (_, at))| *at)
            && at + LEASE + ASK_EVERY <= now
        {
            self.0.remove(&stalest);
        }
        if self.0.get(&key).map_or(self.0.len() > FELLOWS, |(_, at)| now < *at + ASK_EVERY / 2) {
            return None;
        }
        self.0.insert(key, (address, now));
        let others = self.0.iter().filter(|(other, (at, _))| **other != key && may_name(*at, address));
        (self.0.len() > 1).then(|| others.flat_map(|(key, (address, _))| encode((*key, *address))).collect())
    }
}

#[derive(Default)]
struct Informant {
    next_ask: Duration,
    is_asked: bool,
    told_at: Duration,
    told: Vec<Introduction>,
}

#[derive(Default)]
struct Call {
    keys: OnceCell<Option<PairKeys>>,
    cookie: Cookie,
    hello: Option<Tag>,
    due: Duration,
    /// A challenge brings one hello forward, and the next only after a second.
    may_hurry_from: Duration,
    /// If no node has named it, it is called only for as long as it calls us.
    until: Option<Duration>,
}

/// A guest's side: what each node has told it, and whom it calls.
#[derive(Default)]
pub(crate) struct Fellows {
    /// `None` is an earlier life of our own.
    informants: BTreeMap<Option<NodeId>, Informant>,
    calls: BTreeMap<Introduction, Call>,
}

impl Fellows {
    /// They are called only if no node has welcomed us after a second, since it may no longer vouch for them.
    pub(crate) fn remembering(now: Duration, fellows: &[Introduction]) -> Self {
        let earlier = Informant { told_at: now, told: fellows.to_vec(), ..Informant::default() };
        let mut fellows = Self { informants: [(None, earlier)].into(), calls: BTreeMap::new() };
        fellows.choose(now);
        fellows.calls.values_mut().for_each(|call| call.due = now + HELLO_EVERY);
        fellows
    }

    /// A node has welcomed us directly, and can name them again.
    pub(crate) fn forget_earlier_life(&mut self, now: Duration) {
        if self.informants.remove(&None).is_some() {
            self.choose(now);
        }
    }

    /// Those that a node has named.
    pub(crate) fn named(&self) -> impl Iterator<Item = Introduction> {
        self.calls.iter().filter(|(_, call)| call.until.is_none()).map(|(fellow, _)| *fellow)
    }

    /// Whether to ask a node that has just welcomed us.
    pub(crate) fn should_ask(&mut self, now: Duration, node: NodeId) -> bool {
        let informant = self.informants.entry(Some(node)).or_default();
        let is_due = informant.next_ask <= now;
        if is_due {
            (informant.next_ask, informant.is_asked) = (now + ASK_EVERY, true);
        }
        is_due
    }

    /// Takes a node's reply, if it was asked. What nodes have said is forgotten only here, so never during a cut.
    pub(crate) fn take(&mut self, now: Duration, node: NodeId, told: Vec<Introduction>) -> bool {
        let Some(informant) = self.informants.get_mut(&Some(node)).filter(|it| it.is_asked) else {
            return false;
        };
        let mut has_changed = informant.told != told;
        (informant.is_asked, informant.told_at, informant.told) = (false, now, told);
        for old in self.informants.values_mut().filter(|it| it.told_at + REMEMBER_FOR <= now) {
            has_changed |= !std::mem::take(&mut old.told).is_empty();
        }
        if has_changed {
            self.choose(now);
        }
        true
    }

    /// Calls those whom most nodes name. A false address for a key is called beside the true one, and not in its place.
    /// One that is no longer named is still called back if there is room, since we may be its only way to the roster.
    fn choose(&mut self, now: Duration) {
        let mut named = BTreeMap::<Introduction, usize>::new();
        for fellow in self.informants.values().flat_map(|it| &it.told) {
            *named.entry(*fellow).or_default() += 1;
        }
        let mut ranked = Vec::from_iter(named);
        ranked.sort_by_key(|(fellow, count)| (Reverse(*count), !self.calls.contains_key(fellow)));
        let call =
            |(fellow, _)| (fellow, Call { until: None, ..self.calls.remove(&fellow).unwrap_or_default() });
        let chosen: BTreeMap<_, _> = ranked.into_iter().take(FELLOWS).map(call).collect();
        let room = FELLOWS - chosen.len();
        let former = std::mem::replace(&mut self.calls, chosen).into_iter();
        for (fellow, call) in former.filter(|(_, call)| call.cookie != Cookie::default()).take(room) {
            self.calls.insert(fellow, Call { until: call.until.or(Some(now + LEASE)), ..call });
        }
    }

    /// A guest has called from an address that it has proved. A cut may come before any node has told us of it.
    pub(crate) fn call_back(&mut self, now: Duration, caller: Introduction, is_named: bool) {
        if let Some(call) = self.calls.get_mut(&caller) {
            call.until = call.until.map(|_| now + LEASE);
        } else if self.calls.len() < FELLOWS || (is_named && !self.has(&caller.0)) {
            self.calls.insert(caller, Call { due: now, until: Some(now + LEASE), ..Call::default() });
        }
    }

    pub(crate) fn has(&self, key: &PublicKey) -> bool {
        self.calls.keys().any(|(fellow, _)| fellow == key)
    }

    pub(crate) fn next_due(&self) -> Option<Duration> {
        self.calls.values().map(|call| call.due).min()
    }

    /// Those to say hello to now.
    pub(crate) fn take_due(&mut self, now: Duration) -> Vec<Introduction> {
        self.calls.retain(|_, call| call.until.is_none_or(|until| now < until));
        let due = self.calls.iter_mut().filter(|(_, call)| call.due <= now).map(|(fellow, call)| {
            call.due = now + HELLO_EVERY;
            *fellow
        });
        due.collect()
    }

    /// Has `seal` make a hello with the fellow's last cookie, and remembers its tag.
    pub(crate) fn say_hello(
        &mut self,
        to: &Introduction,
        own: &Identity,
        seal: impl FnOnce(&PairKeys, &Cookie) -> Tag,
    ) -> Option<()> {
        let call = self.calls.get_mut(to)?;
        call.hello = Some(seal(call.keys.get_or_init(|| own.agree(&to.0)).as_ref()?, &call.cookie));
        Some(())
    }

    /// Takes the cookie if the challenge echoes our last hello to a fellow.
    pub(crate) fn challenged(&mut self, now: Duration, echo: Tag, cookie: Cookie) -> bool {
        let Some(call) = self.calls.values_mut().find(|call| call.hello == Some(echo)) else { return false };
        (call.cookie, call.hello) = (cookie, None);
        if call.may_hurry_from <= now {
            (call.due, call.may_hurry_from) = (now, now + HELLO_EVERY);
        }
        true
    }
}
