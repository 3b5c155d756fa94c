//! What strangers may send beyond their share, because their votes were counted.
//!
//! A vote is counted once and cannot be made up, so junk and copies earn nothing. What a stranger has earned is its own,
//! and is spent before the share.

use std::time::Duration;

use crate::quota::{Quota, Rate};

/// What a stranger earns with each single or batch that is counted. It pays for that message, and for the one or two
/// beside it that had already come another way. As work it is less than the check of one signature.
const EARNED_PER_VOTE: u64 = 512;
const MOST_SAVED: u64 = 256 << 10;
/// For all strangers together: as much as the members' share.
const SPENDING: Rate = Rate::per_second(2 << 20);

/// One stranger's, in bytes.
#[derive(Default)]
pub(crate) struct Earnings(u64);

impl Earnings {
    pub(crate) fn add_vote(&mut self) {
        self.0 = MOST_SAVED.min(self.0 + EARNED_PER_VOTE);
    }

    /// Pays all of `cost`, or nothing.
    #[must_use]
    pub(crate) fn spend(&mut self, of_all: &mut Quota, cost: u64, now: Duration) -> bool {
        let pays = cost <= self.0 && of_all.spend(SPENDING, cost, now);
        self.0 -= if pays { cost } else { 0 };
        pays
    }
}
