//! Rule 15: keeps a node under its ceiling. What can wait stops first, so that there is always room for the waves.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Peer, Time};

/// The last slot's length of time is remembered in this many parts.
const PARTS: u32 = 16;

/// What something is spent on, in eighths of the ceiling that may be used for it. The last is the transport's.
#[derive(Clone, Copy, Debug)]
pub(super) enum Need {
    Waves = 7,
    Others = 6,
    /// For a peer that has had its share, and for one that has had many times that.
    More = 5,
    Extras = 4,
}

/// How much of one thing has been spent: in the last slot's length of time, or since it was last renewed.
#[derive(Debug)]
pub(super) struct Spending {
    pub(super) ceiling: u64,
    /// When each part began, the latest last.
    parts: VecDeque<(Time, u64)>,
    total: u64,
}

impl Default for Spending {
    fn default() -> Self {
        Spending { ceiling: u64::MAX, parts: VecDeque::new(), total: 0 }
    }
}

impl Spending {
    /// Forgets what was spent more than a slot ago.
    pub(super) fn advance(&mut self, now: Time, slot: Duration) {
        // A clock that was put back must not make it remember for longer.
        self.parts.iter_mut().rev().take_while(|it| it.0 > now).for_each(|it| it.0 = now);
        if self.parts.back().is_none_or(|(began, _)| *began + slot / PARTS <= now) {
            self.parts.push_back((now, 0));
        }
        while let Some((_, spent)) = self.parts.pop_front_if(|(began, _)| *began + slot + slot / PARTS < now)
        {
            self.total -= spent;
        }
    }

    /// Forgets all that was spent.
    pub(super) fn renew(&mut self, now: Time) {
        (self.parts, self.total) = ([(now, 0)].into(), 0);
    }

    pub(super) fn allows(&self, need: Need) -> bool {
        self.total < self.ceiling / 8 * need as u64
    }

    pub(super) fn spend(&mut self, amount: usize) {
        if let Some((_, spent)) = self.parts.back_mut() {
            *spent += amount as u64;
            self.total += amount as u64;
        }
    }
}

/// How much each peer has had lately. It remembers as long as [`Spending`] does, or a peer could have its share twice.
#[derive(Debug, Default)]
pub(super) struct Shares {
    given: VecDeque<(Time, Peer)>,
    counts: FxHashMap<Peer, u64>,
}

impl Shares {
    /// Forgets what was given more than a slot ago, or by a clock that has since been put back.
    pub(super) fn advance(&mut self, now: Time, slot: Duration) {
        while let Some((_, peer)) =
            self.given.pop_front_if(|(at, _)| *at + slot + slot / PARTS < now || *at > now)
        {
            match self.of(peer) {
                1 => self.counts.remove(&peer),
                count => self.counts.insert(peer, count - 1),
            };
        }
    }

    pub(super) fn of(&self, peer: Peer) -> u64 {
        self.counts.get(&peer).copied().unwrap_or(0)
    }

    pub(super) fn note(&mut self, peer: Peer, now: Time) {
        self.given.push_back((now, peer));
        *self.counts.entry(peer).or_default() += 1;
    }
}
