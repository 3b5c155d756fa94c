//! What a whole class of peers gets, however many they are.
//!
//! Each peer has a small part of its own, which no other can use up. Beyond it, all draw on one pool. So a flood loses
//! its own packets, and those of peers that need more than their part, and no others.
//! Where there are more peers than parts, the rest also get what the parts' owners leave unused.

use std::time::Duration;

use crate::quota::{Quota, Rate};
use crate::{Limits, Uplink};

/// Strangers are sent at most this part of the uplink.
const STRANGERS_UPLINK_DIVISOR: u64 = 8;
/// So many strangers have a part of their own.
pub(crate) const STRANGERS_PARTS: usize = 32;
const MEMBERS_UPLINK_DIVISOR: u64 = 2;
pub(crate) const RELAYED_UPLINK_DIVISOR: u64 = 4;
/// What is taken from all members in a second: 20,000 singles, or a sixth of a core.
const MEMBER_BYTES_PER_SECOND: u64 = 2 << 20;
/// Members' parts are worked out now and then, for those that are calling and so many more.
const MEMBERS_TO_COME: usize = 64;
/// A roster node's own part: in a slot, about what an honest node sends to all its peers together.
const LEAST_NODE_PART: u64 = 32 << 10;
/// The pool is usable again this soon after a flood has ended.
const LONGEST_DEBT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Share {
    part_rate: Rate,
    pool_rate: Rate,
    pool: Quota,
    /// What all parts together have left.
    parts: Quota,
}

/// What a class of guests gets, each way.
#[derive(Debug)]
pub(crate) struct Shares {
    pub(crate) taken: Share,
    pub(crate) sent: Share,
}

impl Shares {
    pub(crate) fn of_strangers(limits: &Limits, uplink: Uplink) -> Self {
        let sent = uplink.bits_per_second / 8 / STRANGERS_UPLINK_DIVISOR;
        Self::new(limits.stranger_bytes_per_second.into(), sent, limits.max_strangers.min(STRANGERS_PARTS))
    }

    /// While so many members are calling.
    pub(crate) fn of_members(uplink: Uplink, present: usize) -> Self {
        let sent = uplink.bits_per_second / 8 / MEMBERS_UPLINK_DIVISOR;
        Self::new(MEMBER_BYTES_PER_SECOND, sent, present + MEMBERS_TO_COME)
    }

    /// The same shares, with their pools as full as those of `earlier`.
    pub(crate) fn continuing(self, earlier: &Self) -> Self {
        Self { taken: self.taken.continuing(&earlier.taken), sent: self.sent.continuing(&earlier.sent) }
    }

    fn new(taken: u64, sent: u64, parts: usize) -> Self {
        Self { taken: Share::halved(taken, parts), sent: Share::halved(sent, parts) }
    }
}

impl Share {
    /// What is taken from the roster's nodes.
    pub(crate) fn from_roster(limits: &Limits, nodes: usize) -> Self {
        let pool = u64::from(limits.node_bytes_per_second);
        let part = (pool / nodes.max(1) as u64).max(LEAST_NODE_PART);
        Self::new(Rate { per_second: part, burst: 4 * part }, Rate::per_second(pool))
    }

    /// What is passed on from one of them to another.
    pub(crate) fn relayed(uplink: Uplink, nodes: usize) -> Self {
        Self::halved(uplink.bits_per_second / 8 / RELAYED_UPLINK_DIVISOR, nodes)
    }

    /// The same share, with its pool as full as that of `earlier`.
    pub(crate) fn continuing(self, earlier: &Self) -> Self {
        Self { pool: earlier.pool, parts: earlier.parts, ..self }
    }

    /// Half in equal parts, and half in the pool.
    fn halved(per_second: u64, places: usize) -> Self {
        let part = per_second / 2 / places.max(1) as u64;
        Self::new(Rate { per_second: part, burst: 2 * part }, Rate::per_second(per_second / 2))
    }

    fn new(part_rate: Rate, pool_rate: Rate) -> Self {
        Self { part_rate, pool_rate, pool: Quota::default(), parts: Quota::default() }
    }

    /// Of a [halved](Self::halved) share, the only kind that may have more peers than parts.
    fn rate_of_all_parts(&self) -> Rate {
        Rate { burst: 2 * self.pool_rate.burst, ..self.pool_rate }
    }

    /// Pays from a peer's part if that holds all of `cost`, and else from the pool if anything is left there. A part
    /// that is not `its_own` holds only what the others have left.
    #[must_use]
    pub(crate) fn spend(&mut self, part: &mut Quota, its_own: bool, cost: u64, now: Duration) -> bool {
        let holds = |quota: &Quota, rate: Rate| {
            cost <= rate.burst && quota.wait(rate, cost.saturating_sub(1), now).is_zero()
        };
        if holds(part, self.part_rate) && (its_own || holds(&self.parts, self.rate_of_all_parts())) {
            self.charge_part(part, cost, now);
            return true;
        }
        self.spend_from_pool(cost, now)
    }

    pub(crate) fn pool_holds(&self, cost: u64, now: Duration) -> bool {
        self.pool.wait(self.pool_rate, cost, now).is_zero()
    }

    #[must_use]
    pub(crate) fn spend_from_pool(&mut self, cost: u64, now: Duration) -> bool {
        self.pool.spend(self.pool_rate, cost, now)
    }

    fn charge_part(&mut self, part: &mut Quota, cost: u64, now: Duration) {
        part.charge(self.part_rate, cost, now);
        self.parts.charge(self.rate_of_all_parts(), cost, now);
        self.parts.forgive(self.rate_of_all_parts(), LONGEST_DEBT, now);
    }

    /// Charges a cost that has been borne already. Either may have paid for what caused it, so both bear it.
    pub(crate) fn charge(&mut self, part: &mut Quota, cost: u64, now: Duration) {
        self.charge_part(part, cost, now);
        self.pool.charge(self.pool_rate, cost, now);
        self.pool.forgive(self.pool_rate, LONGEST_DEBT, now);
    }
}
