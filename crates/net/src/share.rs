//! What a whole class of peers gets, however many they are.
//!
//! Each peer has a small part of its own, which no other can use up. Beyond it, all draw on one pool. So a flood loses
//! its own packets, and those of peers that need more than their part, and no others.

use std::time::Duration;

use crate::quota::{Quota, Rate};
use crate::{Limits, Uplink};

/// Strangers are sent at most this part of the uplink.
const STRANGERS_UPLINK_DIVISOR: u64 = 8;
/// A roster node's own part: in a slot, about what an honest node sends to all its peers together.
const LEAST_NODE_PART: u64 = 32 << 10;
/// The pool is usable again this soon after a flood has ended.
const LONGEST_DEBT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Share {
    part_rate: Rate,
    pool_rate: Rate,
    pool: Quota,
}

impl Share {
    /// What is taken from the roster's nodes.
    pub(crate) fn from_roster(limits: &Limits, nodes: usize) -> Self {
        let pool = u64::from(limits.node_bytes_per_second);
        let part = (pool / nodes.max(1) as u64).max(LEAST_NODE_PART);
        Self::new(Rate { per_second: part, burst: 4 * part }, Rate::per_second(pool))
    }

    /// The same share, with its pool as full as that of `earlier`.
    pub(crate) fn continuing(self, earlier: &Self) -> Self {
        Self { pool: earlier.pool, ..self }
    }

    /// What is taken from strangers.
    pub(crate) fn from_strangers(limits: &Limits) -> Self {
        Self::halved(limits.stranger_bytes_per_second.into(), limits.max_strangers)
    }

    /// What is sent to them.
    pub(crate) fn to_strangers(limits: &Limits, uplink: Uplink) -> Self {
        Self::halved(uplink.bits_per_second / 8 / STRANGERS_UPLINK_DIVISOR, limits.max_strangers)
    }

    /// Half in equal parts, and half in the pool.
    fn halved(per_second: u64, places: usize) -> Self {
        let part = per_second / 2 / places.max(1) as u64;
        Self::new(Rate { per_second: part, burst: 2 * part }, Rate::per_second(per_second / 2))
    }

    fn new(part_rate: Rate, pool_rate: Rate) -> Self {
        Self { part_rate, pool_rate, pool: Quota::default() }
    }

    /// Pays from a peer's own part if that holds all of `cost`, and else from the pool if anything is left there.
    #[must_use]
    pub(crate) fn spend(&mut self, part: &mut Quota, cost: u64, now: Duration) -> bool {
        let fits =
            cost <= self.part_rate.burst && part.wait(self.part_rate, cost.saturating_sub(1), now).is_zero();
        (fits && part.spend(self.part_rate, cost, now)) || self.pool.spend(self.pool_rate, cost, now)
    }

    /// Charges a cost that has been borne already. Either may have paid for what caused it, so both bear it.
    pub(crate) fn charge(&mut self, part: &mut Quota, cost: u64, now: Duration) {
        part.charge(self.part_rate, cost, now);
        self.pool.charge(self.pool_rate, cost, now);
        self.pool.forgive(self.pool_rate, LONGEST_DEBT, now);
    }
}
