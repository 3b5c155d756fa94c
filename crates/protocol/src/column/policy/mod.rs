//! The numbers that the parts go by: the slot's `times`, the `effort` that the network's size allows, each peer's `quotas`,
//! the `turnout` that repair expects, and our `place` in the grid. A `scene` has them all for one slot.
//!
//! They follow from the slot, the roster and what `watch` has measured. Parts only read them, and they send nothing.

mod effort;
mod guard;
mod patrons;
mod place;
mod plan;
mod planning;
mod quotas;
mod scene;
mod tide;
mod times;
mod turnout;
mod waves;

pub(crate) use self::effort::{Effort, FLOOD, LONGEST_STANDING, MUCH};
pub(crate) use self::patrons::{Crowding, PATRONS};
pub(crate) use self::place::{ENOUGH_MERGERS, Place, WITNESSES};
pub(crate) use self::planning::Gatherer;
pub(crate) use self::quotas::{
    BAN_SLOTS, COMMITTEES_OF_SEATS, COMPLAINTS_PER_PEER, COMPLAINTS_PER_SLOT, COUNTS_PER_SLOT,
    CROSSING_PER_DUTY, CROSSING_PER_SENDER, DIGESTS_PER_SLOT, EARLY, EARLY_PER_NODE, ECHOES_PER_DUTY,
    EVIDENCE_PER_SENDER, EVIDENCE_PER_SLOT, FOLLOWING_STRANGERS, GUESTS, HELD_PER_SENDER, HELD_PER_SLOT,
    HOLDERS_PER_DUTY, JOINS_PER_DUTY, NOTES_PER_DUTY, OVERLAPS_PER_DUTY, QUEUED_FROM_API, QUEUED_PER_GUEST,
    QUEUED_PER_NODE, REMNANTS_PER_SENDER, RIVALS_PER_BATCH, RIVALS_PER_SLOT, SHELVED_PER_DUTY,
    SHELVED_PER_SENDER, SPLITS_PER_BATCH, STRANGERS_ANSWERS, STRAY_DUTIES, TINY_COMMITTEE,
    UNKNOWN_VALUES_PER_DUTY, WANTS_PER_DUTY, payer, quota, spend,
};
pub use self::quotas::{MERGES_PER_DUTY, answers_for};
pub(crate) use self::scene::Scene;
pub(crate) use self::tide::{Row as RowTide, Tide};
#[cfg(test)]
pub(crate) use self::times::Trips;
pub(crate) use self::times::{Fault, LONGEST_TRIP, NEVER, SKEW, SLACK, TICK, Times};
pub(crate) use self::turnout::{Seen, Turnout};
pub(crate) use self::waves::Waves;
