//! Keeps a node under its ceiling of frames, bytes and checks, whatever peers do.
//!
//! One rule holds for all three. What can wait stops first, so that there is always room for the waves. And the more a
//! peer has had, the sooner it gets no more, so that none can spend what others are owed.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use types::NodeId;

use crate::column::policy::{GUESTS, payer};
use crate::{Ceiling, Peer, Source, Time};

/// The last slot's length of time is remembered in this many parts.
const PARTS: u32 = 16;
/// Enough frames to stay in touch with a peer for a slot, and the checks of a batch with its proof and of a single.
const LEAST_FRAMES: u64 = 2;
const LEAST_CHECKS: u64 = 4;
/// A peer that has had this many times its share is flooding us, or is in the middle of a flood.
const MANY_SHARES: u64 = 8;

/// What something is spent on, in eighths of the ceiling that may be used for it. The last is the transport's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// For a peer that has had many times its share, and for one that has had its share.
    Extras = 4,
    More = 5,
    /// Our own requests, and a stranger's share.
    Others = 6,
    Waves = 7,
}

/// A check that a peer asks of us, and for which the ceiling keeps no room. It can ask for as many as it has valid votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Favour {
    /// A membership ahead of its votes, or an original that other nodes are there to gather.
    Plain,
    /// An original that we do not merge, and may have to gather because of a fault.
    InNeed,
}

/// How much of one thing has been spent, and on whom: in the last slot's length of time, or since it was last renewed.
#[derive(Debug)]
pub(crate) struct Fund {
    ceiling: u64,
    /// When each part began, the latest last.
    parts: VecDeque<(Time, Spent)>,
    spent: Spent,
}

#[derive(Debug, Default)]
struct Spent {
    total: u64,
    on: FxHashMap<Source, u64>,
}

impl Default for Fund {
    fn default() -> Self {
        Fund { ceiling: u64::MAX, parts: VecDeque::new(), spent: Spent::default() }
    }
}

impl Fund {
    /// Forgets what was spent more than a slot ago.
    fn advance(&mut self, now: Time, slot: Duration) {
        // A clock that was put back must not make it remember for longer.
        self.parts.iter_mut().rev().take_while(|it| it.0 > now).for_each(|it| it.0 = now);
        if self.parts.back().is_none_or(|(began, _)| *began + slot / PARTS <= now) {
            self.parts.push_back((now, Spent::default()));
        }
        while let Some((_, old)) = self.parts.pop_front_if(|(began, _)| *began + slot + slot / PARTS < now) {
            self.spent.total -= old.total;
            self.spent.on.retain(|peer, had| {
                *had -= old.on.get(peer).unwrap_or(&0);
                *had > 0
            });
        }
    }

    pub(crate) fn allows(&self, need: Need) -> bool {
        self.spent.total < self.ceiling / 8 * need as u64
    }

    fn had(&self, peer: Source) -> u64 {
        self.spent.on.get(&peer).copied().unwrap_or(0)
    }

    fn spend(&mut self, amount: usize, on: Option<Source>) {
        for spent in self.parts.back_mut().map(|it| &mut it.1).into_iter().chain([&mut self.spent]) {
            spent.total += amount as u64;
            on.into_iter().for_each(|peer| *spent.on.entry(peer).or_default() += amount as u64);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Limiter {
    frames: Fund,
    bytes: Fund,
    pub(crate) checks: Fund,
    favours: Fund,
    /// The favours that have been promised, whether or not they were then needed.
    promises: Fund,
    /// The nodes of our row and columns, in order.
    pub(crate) mates: Vec<NodeId>,
    pub(crate) roster_size: usize,
}

impl Limiter {
    pub(crate) fn set_ceiling(&mut self, Ceiling { frames, bytes, signatures }: Ceiling) {
        (self.frames.ceiling, self.bytes.ceiling) = (frames, bytes);
        (self.checks.ceiling, self.favours.ceiling) = (signatures, Ceiling::SPARE_SIGNATURES);
    }

    pub(crate) fn advance(&mut self, now: Time, slot: Duration) {
        self.frames.advance(now, slot);
        self.bytes.advance(now, slot);
    }

    /// The ceiling has room to check one slot's votes, and a slot's length of time can hold those of two. So checks are
    /// counted by the slot.
    pub(crate) fn begin_slot(&mut self) {
        (self.checks.spent, self.favours.spent, self.promises.spent) = Default::default();
    }

    pub(crate) fn is_mate(&self, node: NodeId) -> bool {
        self.mates.binary_search(&node).is_ok()
    }

    /// Whether a frame may leave whose content has at least this `need`.
    pub(crate) fn may_send(&self, need: Need, to: Peer) -> bool {
        // A quarter of the ceiling is shared among mates and builders, who get most frames, and a quarter among all.
        let sharers = match to {
            Peer::Node(node) if !self.is_mate(node) => self.roster_size,
            _ => (self.mates.len() + GUESTS).min(self.roster_size),
        };
        let share = (self.frames.ceiling / 4 / sharers.max(GUESTS) as u64).max(LEAST_FRAMES);
        let need = need.max(match (self.frames.had(Source::Peer(to)) / share, to.is_stranger()) {
            (0, false) => Need::Waves,
            (0, true) => Need::Others,
            (..MANY_SHARES, false) => Need::More,
            _ => Need::Extras,
        });
        self.frames.allows(need) && self.bytes.allows(need)
    }

    /// It has left, in so many datagrams and bytes. A wave is no part of its receiver's share.
    pub(crate) fn sent(&mut self, need: Need, to: Peer, datagrams: usize, bytes: usize) {
        self.frames.spend(datagrams, (need != Need::Waves).then_some(Source::Peer(to)));
        self.bytes.spend(bytes, None);
    }

    /// The node has sent these outside the core.
    pub(crate) fn sent_beside(&mut self, datagrams: usize, bytes: usize) {
        self.frames.spend(datagrams, None);
        self.bytes.spend(bytes, None);
    }

    /// Anyone may have favours until half of the spare checks are used, or in need until the lanes are about to close.
    /// After that, only those who have had few.
    pub(crate) fn may_do(&self, favour: Favour, sender: Source) -> bool {
        let has_room = match favour {
            Favour::Plain => self.favours.allows(Need::Extras),
            Favour::InNeed => self.checks.allows(Need::More),
        };
        has_room || self.checks.had(payer(sender)) < self.share_of_favours()
    }

    /// Whether such a favour can be promised. Promises are kept whatever is spent meanwhile, so there are half as many.
    pub(crate) fn promise(&mut self, favour: Favour, sender: Source, signatures: usize) -> bool {
        let most = if favour == Favour::Plain { self.favours.ceiling } else { self.checks.ceiling } / 4;
        let has_room = self.promises.spent.total < most
            || self.promises.had(payer(sender)) < self.share_of_favours() / 2;
        let is_promised = has_room && self.may_do(favour, sender);
        self.promises.spend(if is_promised { signatures } else { 0 }, Some(payer(sender)));
        is_promised
    }

    fn share_of_favours(&self) -> u64 {
        (Ceiling::SPARE_SIGNATURES / 2 / (self.roster_size as u64 + 1)).max(LEAST_CHECKS)
    }

    /// So many of a sender's signatures are being checked.
    pub(crate) fn checked(&mut self, favour: Option<Favour>, sender: Source, signatures: usize) {
        self.checks.spend(signatures, favour.map(|_| payer(sender)));
        if favour == Some(Favour::Plain) {
            self.favours.spend(signatures, None);
        }
    }
}
