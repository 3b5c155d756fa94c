//! The two strategies that run over gossipsub: [`Flat`], and Ethereum's [`Subnets`].
//!
//! Gossipsub itself runs in the transport, and holds each message back until the core has judged it. So nothing is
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
mod settings;
mod subnets;
#[cfg(test)]
mod tests;

pub use flat::Flat;
pub use port::{
    AggregatorClaim, GossipInput, GossipOutput, Judgement, LOCAL, MessageId, Received, SUBNETS, Signing,
    Topic,
};
pub use settings::{Baseline, Settings, one_row};
pub use subnets::Subnets;
