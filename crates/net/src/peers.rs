//! Everyone whose packets we can open: the roster, the named guests, and a bounded number of members and
//! other strangers.
//!
//! State belongs to a key. It stays when the key joins the roster, leaves it or moves within it.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use strum::EnumCount;
use types::{Credential, NodeId, ValidatorIndex};

use crate::candidates::Candidates;
use crate::earnings::Earnings;
use crate::keys::PairKeys;
use crate::packet::Hint;
use crate::quota::Quota;
use crate::replay::Window;
use crate::share::STRANGERS_PARTS;
use crate::{CLOCK_TOLERANCE, Identity, PathFault, PublicKey, Refusal};

/// A return path closes this long after the last hello that proved it.
pub const LEASE: Duration = Duration::from_secs(8);
/// A caller that has not renewed its path for this long has missed two hellos, and may listen at its roster address by
/// now. It is less than the 2 s after which a restarted node is owed votes.
const DOUBT_AFTER: Duration = Duration::from_millis(1500);
/// Once a peer has been refused for this long, all that we took from it is too old to be replayed.
const FORGET_AFTER: Duration = CLOCK_TOLERANCE.saturating_mul(2);
/// Strangers that keep their numbers and their bans while they are away: two minutes of the worst flood.
const MAX_ABSENT: usize = 4096;
/// Members that are remembered, so that each credential is checked once. None is refused for want of a place: of the next
/// few in turn, the one that has not called for longest is forgotten.
pub(crate) const MAX_MEMBERS: usize = 16_384;
const EVICTION_SAMPLE: usize = 32;
/// Keys with one hint. A forged packet is tried against each.
const MOST_HINTED: usize = 8;

/// Who is at the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Peer {
    /// A roster node, by its index.
    Node(NodeId),
    /// Anyone else. A guest that returns has the same number again. Only a member's is ever given to another key.
    Guest(u32),
}

/// The named guests are numbered from 0, and strangers from here.
pub const FIRST_STRANGER: u32 = 1 << 20;
/// A member's number is this plus its validator's index.
pub const FIRST_MEMBER: u32 = 1 << 31;

impl Peer {
    /// Whether it is neither on the roster nor named by the operator. That is true of a member too.
    pub fn is_stranger(self) -> bool {
        matches!(self, Peer::Guest(FIRST_STRANGER..))
    }

    /// Whether it has proved an active validator key.
    pub fn is_member(self) -> bool {
        self.validator().is_some()
    }

    /// Its index, if it is on the roster.
    pub fn node(self) -> Option<NodeId> {
        if let Peer::Node(node) = self { Some(node) } else { None }
    }

    pub(crate) fn member(validator: ValidatorIndex) -> Self {
        Peer::Guest(FIRST_MEMBER + validator.0)
    }

    pub(crate) fn validator(self) -> Option<ValidatorIndex> {
        let Peer::Guest(number) = self else { return None };
        number.checked_sub(FIRST_MEMBER).map(ValidatorIndex)
    }
}

/// One active node of the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its index.
    pub node: NodeId,
    /// Its identity.
    pub key: PublicKey,
    /// Where it listens, if it does and that is known yet.
    pub address: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// On the roster.
    Node,
    /// Named by the operator.
    Named,
    /// Holds its validator's place, whether it has a return path or not.
    Member,
    /// Holds one of the strangers' places, for as long as it has a return path.
    Stranger,
    /// Has found no place, and is sent nothing. Until this moment its votes are taken all the same.
    Placeless(Duration),
    /// Refused, and remembered until this moment only so that nothing of its can be replayed.
    Gone(Duration),
}

/// An address that the peer has proved, which is used in place of the roster's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReturnPath {
    pub(crate) address: SocketAddr,
    pub(crate) until: Duration,
    /// From then on, the roster's address is used as well.
    doubted_from: Duration,
    /// Tells the peer this path from one that we have forgotten. None until the peer has been welcomed.
    pub(crate) name: Option<u64>,
}

pub(crate) struct Entry {
    pub(crate) key: PublicKey,
    pub(crate) standing: Standing,
    pub(crate) address: Option<SocketAddr>,
    /// If its name has several addresses.
    pub(crate) candidates: Option<Box<Candidates>>,
    pub(crate) path: Option<Box<ReturnPath>>,
    pub(crate) heard_at: Option<Duration>,
    /// Until when we allow for each fault of its path, and when it may next be sent to if that is policed.
    pub(crate) allowed_until: [Duration; PathFault::COUNT],
    pub(crate) next_turn: Duration,
    pub(crate) echoes: Quota,
    /// Until then its probes belong to a train that is being echoed.
    pub(crate) echoes_until: Duration,
    pub(crate) window: Window,
    pub(crate) banned_until: Duration,
    pub(crate) bytes: Quota,
    pub(crate) hellos: Quota,
    pub(crate) time_questions: Quota,
    /// Its own parts of its class's [shares](crate::share).
    pub(crate) taken: Quota,
    pub(crate) sent: Quota,
    pub(crate) earnings: Earnings,
    /// We tell the peer our constants, and the operator the peer's, only now and then.
    pub(crate) tell_from: Duration,
    pub(crate) report_from: Duration,
    /// The credential that made it a member.
    pub(crate) credential: Option<Box<Credential>>,
    /// The last that failed its check, why, and until when that stands.
    pub(crate) failure: Option<Box<(Credential, Refusal, Duration)>>,
    /// Whether it is one of the strangers whose parts are their own.
    has_part: bool,
    called_at: Duration,
    keys: OnceCell<Option<PairKeys>>,
}

impl Entry {
    fn new(key: PublicKey, standing: Standing) -> Box<Self> {
        let (window, bytes, hellos, time_questions, taken, sent, keys) = Default::default();
        let [banned_until, tell_from, report_from] = [Duration::ZERO; 3];
        let (address, path) = (None, None);
        Box::new(Self {
            key,
            standing,
            address,
            candidates: None,
            path,
            heard_at: None,
            allowed_until: Default::default(),
            next_turn: Duration::ZERO,
            echoes: Quota::default(),
            echoes_until: Duration::ZERO,
            window,
            banned_until,
            bytes,
            hellos,
            time_questions,
            taken,
            sent,
            earnings: Earnings::default(),
            tell_from,
            report_from,
            credential: None,
            failure: None,
            has_part: false,
            called_at: Duration::ZERO,
            keys,
        })
    }

    /// Derived at first use, once.
    pub(crate) fn keys(&self, own: &Identity) -> Option<&PairKeys> {
        self.keys.get_or_init(|| own.agree(&self.key)).as_ref()
    }

    pub(crate) fn route(&self) -> Option<SocketAddr> {
        self.path.as_ref().map(|path| path.address).or(self.address)
    }

    /// Its route, and its roster address too while it may have moved there, or its other addresses while that is in doubt.
    pub(crate) fn routes(&self, now: Duration) -> impl Iterator<Item = SocketAddr> + Clone {
        let doubted = self.path.as_ref().filter(|path| path.doubted_from <= now);
        let listed = doubted.and_then(|path| self.address.filter(|it| *it != path.address));
        let others =
            self.candidates.iter().filter(|_| self.path.is_none()).flat_map(|it| it.copies(self.address));
        self.route().into_iter().chain(listed).chain(others)
    }

    /// A packet that is known to be its own has come `from` there.
    pub(crate) fn heard(&mut self, now: Duration, from: SocketAddr) {
        self.heard_at = Some(now);
        if self.candidates.as_mut().is_some_and(|it| it.heard(from)) {
            self.address = Some(from);
        }
    }

    /// Whether the roster has it there.
    pub(crate) fn is_listed_at(&self, address: SocketAddr) -> bool {
        self.address == Some(address) || self.candidates.as_ref().is_some_and(|it| it.all.contains(&address))
    }

    pub(crate) fn set_address(&mut self, address: Option<SocketAddr>) {
        if let Some(path) = self.path.as_mut().filter(|_| address != self.address) {
            path.doubted_from = Duration::ZERO;
        }
        if !address.is_some_and(|it| self.is_listed_at(it)) {
            self.candidates = None;
        }
        self.address = address;
    }

    /// Whether it needs a stranger's place, and has none.
    pub(crate) fn is_gone(&self) -> bool {
        matches!(self.standing, Standing::Placeless(_) | Standing::Gone(_))
    }

    pub(crate) fn is_placeless(&self) -> bool {
        matches!(self.standing, Standing::Placeless(_))
    }

    /// Whether its payloads are taken.
    pub(crate) fn is_heard(&self) -> bool {
        matches!(self.standing, Standing::Node | Standing::Named) || self.path.is_some()
    }

    pub(crate) fn is_calling(&self, now: Duration) -> bool {
        self.path.as_ref().is_some_and(|path| now < path.doubted_from)
    }

    /// Closes the return path, and says whether there was one. Even unwelcomed, the peer may have been heard on it.
    fn close_path(&mut self) -> bool {
        self.path.take().is_some()
    }
}

/// All that is kept of a stranger that has left.
struct Absent {
    key: PublicKey,
    peer: Peer,
    banned_until: Duration,
}

pub(crate) struct Peers {
    entries: FxHashMap<Peer, Box<Entry>>,
    /// In the order in which they are tried: roster nodes first, and of those the oldest.
    by_hint: FxHashMap<Hint, SmallVec<[Peer; 2]>>,
    named: Vec<PublicKey>,
    next_guest: u32,
    strangers: usize,
    /// How many of them have parts of their own.
    parts: usize,
    members: VecDeque<Peer>,
    /// Those with a return path, and those that are gone: all that a sweep must look at.
    transient: Vec<Peer>,
    /// Those whose keys may not be derived yet.
    unprepared: Vec<Peer>,
    /// Oldest first.
    absent: VecDeque<Absent>,
}

impl Peers {
    pub(crate) fn new(named: Vec<PublicKey>) -> Self {
        let (entries, by_hint, strangers, parts, members, transient, unprepared, absent) = Default::default();
        let next_guest = FIRST_STRANGER;
        let mut peers = Self {
            entries,
            by_hint,
            named,
            next_guest,
            strangers,
            parts,
            members,
            transient,
            unprepared,
            absent,
        };
        peers.set_roster(Duration::ZERO, &[]);
        peers
    }

    /// Of two nodes with one key or one index, the first counts. Returns the peers whose return paths closed,
    /// because they now go by another name or by none.
    pub(crate) fn set_roster(&mut self, now: Duration, roster: &[Listed]) -> Vec<Peer> {
        let mut old: FxHashMap<_, _> =
            self.entries.drain().map(|(peer, entry)| (entry.key, (peer, entry))).collect();
        (self.by_hint, self.transient, self.unprepared, self.strangers) = Default::default();
        (self.parts, self.members) = Default::default();
        let nodes = roster.iter().map(|it| (Peer::Node(it.node), it.key, Standing::Node, it.address));
        let named =
            (0..).zip(self.named.clone()).map(|(at, key)| (Peer::Guest(at), key, Standing::Named, None));
        let mut closed = Vec::new();
        for (peer, key, standing, address) in nodes.chain(named) {
            if self.find(&key).is_none() && !self.entries.contains_key(&peer) {
                let (was, mut entry) = old.remove(&key).unwrap_or_else(|| (peer, Entry::new(key, standing)));
                closed.extend((was != peer && entry.close_path()).then_some(was));
                (entry.standing, entry.credential) = (standing, None);
                entry.set_address(address);
                self.insert(peer, entry);
                self.unprepared.push(peer);
            }
        }
        for (mut peer, mut entry) in old.into_values() {
            if entry.standing == Standing::Node {
                closed.extend(entry.close_path().then_some(peer));
                entry.standing = Standing::Gone(now + FORGET_AFTER);
                entry.set_address(None);
                peer = self.new_guest();
            }
            self.insert(peer, entry);
        }
        closed
    }

    pub(crate) fn get(&self, peer: Peer) -> Option<&Entry> {
        self.entries.get(&peer).map(Box::as_ref)
    }

    pub(crate) fn get_mut(&mut self, peer: Peer) -> Option<&mut Entry> {
        self.entries.get_mut(&peer).map(Box::as_mut)
    }

    /// In no order.
    pub(crate) fn all(&self) -> impl Iterator<Item = (Peer, &Entry)> {
        self.entries.iter().map(|(peer, entry)| (*peer, entry.as_ref()))
    }

    /// Who may have sent a packet with this hint.
    pub(crate) fn hinted(&self, hint: Hint) -> SmallVec<[Peer; 2]> {
        self.by_hint.get(&hint).cloned().unwrap_or_default()
    }

    pub(crate) fn find(&self, key: &PublicKey) -> Option<Peer> {
        self.hinted(key.hint()).into_iter().find(|peer| self.has_key(*peer, key))
    }

    fn has_key(&self, peer: Peer, key: &PublicKey) -> bool {
        self.get(peer).is_some_and(|entry| entry.key == *key)
    }

    /// A stranger may not share a hint, or strangers could multiply what a forgery costs us.
    pub(crate) fn has_room_for(&self, key: &PublicKey, max_strangers: usize) -> bool {
        self.strangers < max_strangers && self.hinted(key.hint()).iter().all(|peer| self.has_key(*peer, key))
    }

    /// One that shows a credential may share a hint with a few, so that a stranger cannot keep it out by taking its hint.
    pub(crate) fn may_apply(&self, key: &PublicKey) -> bool {
        self.hinted(key.hint()).len() < MOST_HINTED
    }

    /// Whether a peer's part of its class's share is its own, or will be once it is let in.
    pub(crate) fn has_part(&self, peer: Peer) -> bool {
        !peer.is_stranger()
            || peer.is_member()
            || self.parts < STRANGERS_PARTS
            || self.get(peer).is_some_and(|entry| entry.has_part)
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = Peer> {
        self.members.iter().copied()
    }

    /// Where the roster's nodes, the named guests and the members are.
    pub(crate) fn addresses_but_strangers(&self) -> impl Iterator<Item = SocketAddr> {
        let entries = self.entries.values().filter(|entry| entry.standing != Standing::Stranger);
        entries.flat_map(|entry| entry.route().into_iter().chain(entry.address))
    }

    /// How many members have a return path.
    pub(crate) fn present_members(&self) -> usize {
        self.transient.iter().filter(|peer| peer.is_member()).count()
    }

    /// Gives `peer` a validator's `place`, with what is left of its quotas. Returns those whose return paths closed.
    pub(crate) fn seat(
        &mut self,
        now: Duration,
        peer: Peer,
        place: Peer,
        credential: Credential,
    ) -> Vec<Peer> {
        let mut closed = Vec::new();
        if peer != place {
            let quotas = self.get(place).map(|holder| (holder.taken, holder.sent));
            let leaving = match quotas {
                Some(_) => Some(place),
                None => self.member_to_forget().filter(|_| !peer.is_member()),
            };
            let has_path = |peer: &Peer| self.get(*peer).is_some_and(|entry| entry.path.is_some());
            closed.extend(leaving.into_iter().chain([peer]).filter(has_path));
            if let Some(leaving) = leaving {
                self.unseat(now, leaving);
            }
            if let Some(mut entry) = self.take(peer) {
                (entry.standing, (entry.taken, entry.sent)) = (Standing::Member, quotas.unwrap_or_default());
                self.insert(place, entry);
            }
        }
        if let Some(entry) = self.get_mut(place) {
            entry.credential = Some(Box::new(credential));
        }
        closed
    }

    /// Takes a member's place and its return path from it, and returns its new number.
    pub(crate) fn unseat(&mut self, now: Duration, member: Peer) -> Peer {
        let peer = self.new_guest();
        if let Some(mut entry) = self.take(member) {
            (entry.standing, entry.credential) = (Standing::Gone(now + FORGET_AFTER), None);
            self.insert(peer, entry);
        }
        peer
    }

    fn member_to_forget(&mut self) -> Option<Peer> {
        if self.members.len() < MAX_MEMBERS {
            return None;
        }
        self.members.rotate_left(EVICTION_SAMPLE);
        self.members().take(EVICTION_SAMPLE).min_by_key(|member| self.get(*member).map(|it| it.called_at))
    }

    /// Remembers a new key as gone. Only [`open_path`](Self::open_path) gives it a place.
    pub(crate) fn meet(&mut self, now: Duration, key: PublicKey, keys: PairKeys) -> Peer {
        let mut entry = Entry::new(key, Standing::Gone(now + FORGET_AFTER));
        entry.keys = Some(keys).into();
        let before = self.absent.iter().position(|it| it.key == key).and_then(|at| self.absent.remove(at));
        entry.banned_until = before.as_ref().map_or(Duration::ZERO, |before| before.banned_until);
        let peer = before.map_or_else(|| self.new_guest(), |before| before.peer);
        self.insert(peer, entry);
        peer
    }

    pub(crate) fn ban(&mut self, peer: Peer, until: Duration) {
        if let Some(entry) = self.entries.get_mut(&peer) {
            entry.banned_until = until;
        } else if let Some(absent) = self.absent.iter_mut().find(|absent| absent.peer == peer) {
            absent.banned_until = until;
        }
    }

    /// Opens, moves or renews a return path.
    pub(crate) fn open_path(
        &mut self,
        now: Duration,
        peer: Peer,
        address: SocketAddr,
    ) -> Option<&mut ReturnPath> {
        let entry = self.entries.get_mut(&peer)?;
        if entry.is_gone() {
            entry.standing = Standing::Stranger;
            self.strangers += 1;
        } else if entry.path.is_none() {
            self.transient.push(peer);
        }
        if entry.standing == Standing::Stranger && !entry.has_part && self.parts < STRANGERS_PARTS {
            (entry.has_part, self.parts) = (true, self.parts + 1);
        }
        entry.called_at = now;
        let name = entry.path.as_ref().and_then(|path| path.name);
        let (until, doubted_from) = (now + LEASE, now + DOUBT_AFTER);
        Some(entry.path.insert(Box::new(ReturnPath { address, until, doubted_from, name })))
    }

    pub(crate) fn needs_sweeping(&self) -> bool {
        !self.transient.is_empty()
    }

    /// Forgets those that have been gone long enough. Returns the peers whose return paths have lapsed.
    pub(crate) fn sweep(&mut self, now: Duration) -> Vec<Peer> {
        let mut closed = Vec::new();
        for peer in std::mem::take(&mut self.transient) {
            let Some(entry) = self.entries.get_mut(&peer) else { continue };
            if entry.path.as_ref().is_some_and(|path| path.until <= now) {
                closed.extend(entry.close_path().then_some(peer));
                if entry.standing == Standing::Stranger {
                    entry.standing = Standing::Gone(now + FORGET_AFTER);
                    self.strangers -= 1;
                    self.parts -= usize::from(std::mem::take(&mut entry.has_part));
                }
            }
            match entry.standing {
                Standing::Gone(forget) if forget <= now => self.remove(peer),
                Standing::Placeless(until) if until <= now => {
                    entry.standing = Standing::Gone(now + FORGET_AFTER);
                    self.transient.push(peer);
                }
                _ if entry.is_gone() || entry.path.is_some() => self.transient.push(peer),
                _ => {}
            }
        }
        closed
    }

    /// Derives up to `count` peers' keys, and says whether more are left.
    pub(crate) fn prepare_keys(&mut self, own: &Identity, count: usize) -> bool {
        for peer in self.unprepared.drain(self.unprepared.len().saturating_sub(count)..) {
            self.entries.get(&peer).and_then(|entry| entry.keys(own));
        }
        !self.unprepared.is_empty()
    }

    fn new_guest(&mut self) -> Peer {
        let peer = Peer::Guest(self.next_guest);
        // Wraps after two years of strangers at the highest rate.
        self.next_guest =
            Some(self.next_guest + 1).filter(|next| *next < FIRST_MEMBER).unwrap_or(FIRST_STRANGER);
        if self.entries.contains_key(&peer) { self.new_guest() } else { peer }
    }

    fn insert(&mut self, peer: Peer, mut entry: Box<Entry>) {
        let hinted = self.by_hint.entry(entry.key.hint()).or_default();
        hinted.insert(hinted.partition_point(|other| *other < peer), peer);
        self.strangers += usize::from(entry.standing == Standing::Stranger);
        entry.has_part &= entry.standing == Standing::Stranger;
        self.parts += usize::from(entry.has_part);
        self.members.extend(peer.is_member().then_some(peer));
        self.transient.extend((entry.is_gone() || entry.path.is_some()).then_some(peer));
        self.entries.insert(peer, entry);
    }

    /// Undoes [`insert`](Self::insert), and closes its return path.
    fn take(&mut self, peer: Peer) -> Option<Box<Entry>> {
        let mut entry = self.entries.remove(&peer)?;
        self.forget_hint(peer, entry.key.hint());
        self.strangers -= usize::from(entry.standing == Standing::Stranger);
        self.parts -= usize::from(entry.has_part);
        self.members.retain(|other| *other != peer);
        self.transient.retain(|other| *other != peer);
        entry.close_path();
        Some(entry)
    }

    fn remove(&mut self, peer: Peer) {
        let Some(entry) = self.entries.remove(&peer) else { return };
        if self.absent.len() == MAX_ABSENT {
            self.absent.pop_front();
        }
        self.absent.push_back(Absent { key: entry.key, peer, banned_until: entry.banned_until });
        self.forget_hint(peer, entry.key.hint());
    }

    fn forget_hint(&mut self, peer: Peer, hint: Hint) {
        self.by_hint.entry(hint).or_default().retain(|other| *other != peer);
        if self.hinted(hint).is_empty() {
            self.by_hint.remove(&hint);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const START: Duration = Duration::ZERO;
    const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 9);

    fn key(hint: u8, rest: u8) -> PublicKey {
        PublicKey(std::array::from_fn(|index| if index < 4 { hint } else { rest }))
    }

    fn member(node: u32, key: PublicKey) -> Listed {
        Listed { node: NodeId(node), key, address: None }
    }

    fn admit(peers: &mut Peers, key: PublicKey) -> Peer {
        let [own, other] = [1, 2].map(|byte| Identity::from_secret(&[byte; 32]));
        let peer = peers.meet(START, key, own.agree(&other.public()).unwrap());
        peers.open_path(START, peer, ADDRESS).unwrap().name = Some(1);
        peer
    }

    #[test]
    fn roster_nodes_may_share_a_hint_and_strangers_may_not() {
        let mut peers = Peers::new(vec![key(1, 3)]);
        peers.set_roster(START, &[member(9, key(1, 1)), member(4, key(1, 2))]);
        assert_eq!(peers.hinted([1; 4])[..], [Peer::Node(NodeId(4)), Peer::Node(NodeId(9)), Peer::Guest(0)]);
        assert!(!peers.has_room_for(&key(1, 4), 9) && peers.has_room_for(&key(2, 4), 9));
    }

    #[test]
    fn a_silent_stranger_gives_up_its_place_and_then_leaves_nothing() {
        let mut peers = Peers::new(Vec::new());
        let stranger = admit(&mut peers, key(1, 1));
        assert!(peers.sweep(LEASE / 2).is_empty() && !peers.has_room_for(&key(2, 2), 1));
        assert_eq!(peers.sweep(LEASE), [stranger]);
        assert!(peers.has_room_for(&key(2, 2), 1));
        peers.sweep(LEASE + FORGET_AFTER);
        assert!(peers.entries.is_empty() && peers.by_hint.is_empty() && !peers.needs_sweeping());
    }

    #[test]
    fn a_guest_that_joins_the_roster_frees_its_place_and_a_named_one_gets_its_number_back() {
        let mut peers = Peers::new(vec![key(2, 2)]);
        let stranger = admit(&mut peers, key(1, 1));
        assert_eq!(peers.set_roster(START, &[member(0, key(1, 1)), member(1, key(2, 2))]), [stranger]);
        assert_eq!((peers.find(&key(2, 2)), peers.strangers), (Some(Peer::Node(NodeId(1))), 0));
        peers.set_roster(START, &[]);
        assert_eq!(peers.find(&key(2, 2)), Some(Peer::Guest(0)));
        assert!(peers.get(peers.find(&key(1, 1)).unwrap()).unwrap().is_gone());
    }
}
