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

/// One stranger's.
#[derive(Default)]
pub(crate) struct Earnings {
    bytes: u64,
    pub(crate) has_brought_a_vote: bool,
}

impl Earnings {
    pub(crate) fn add_vote(&mut self) {
        self.bytes = MOST_SAVED.min(self.bytes + EARNED_PER_VOTE);
        self.has_brought_a_vote = true;
    }

    /// Pays all of `cost`, or nothing.
    #[must_use]
    pub(crate) fn spend(&mut self, of_all: &mut Quota, cost: u64, now: Duration) -> bool {
        let pays = cost <= self.bytes && of_all.spend(SPENDING, cost, now);
        self.bytes -= if pays { cost } else { 0 };
        pays
    }
}
