//! The two strategies that run over gossipsub: [`Flat`], and [`Subnets`] as the yardstick.
//!
//! Gossipsub itself runs in the driver, and holds each message back until the core has judged it. So nothing is
//! forwarded before it is verified, and a vote only if it was unseen.
//!
//! | file | job |
//! | --- | --- |
//! | `port`, `codec` | the boundary with gossipsub, and the bytes on its topics |
//! | `calendar`, `duty`, `pool` | placing a message in its slot, deciding whether to check it, and counting it |
//! | `peers`, `outbox` | whom to dial, and how to reply |
//! | `flat`, `fetch`, `digest` | one topic, with repair over the links beside it |
//! | `subnets` | subnets and aggregators |

mod calendar;
pub mod codec;
mod digest;
mod duty;
mod fetch;
mod flat;
mod outbox;
mod peers;
mod pool;
mod port;
mod subnets;
#[cfg(test)]
mod tests;

pub use flat::Flat;
pub use port::{GossipInput, GossipOutput, Judgement, MessageId, SUBNETS, Topic};
use serde::{Deserialize, Serialize};
pub use subnets::Subnets;

/// What can be tuned: the `[protocol.gossip]` table of a network file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// `subnets`: the share of the slot at which aggregators publish, unless they hold every vote sooner.
    /// Ethereum's is two thirds; half measured best (`journal/yardsticks.md`).
    #[serde(deserialize_with = "share")]
    pub aggregate_at: f64,
}

impl Default for Settings {
    fn default() -> Self {
        Settings { aggregate_at: 0.5 }
    }
}

fn share<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    let share = f64::deserialize(deserializer)?;
    let wrong = || serde::de::Error::custom(format!("{share} is no share of a slot; give one from 0 to 1"));
    (0.0..=1.0).contains(&share).then_some(share).ok_or_else(wrong)
}
