//! The two strategies that run over gossipsub.

mod port;

pub use port::{GossipInput, GossipOutput, Judgement, MessageId, SUBNETS, Topic};
