//! Other ways to spread votes, to measure Sealcast against. No operator's node runs them.
//!
//! `flat` and `subnets` run on real nodes, as a [`BaselineStack`]: a core from [`gossip`] over [`gossipsub`] and [`links`].
//! [`Naive`] runs only in the simulator.

pub mod aggregators;
mod count;
pub mod gossip;
pub mod gossipsub;
pub mod links;
mod naive;
mod stack;
mod tally;

pub use count::Count;
pub use naive::Naive;
pub use stack::BaselineStack;
pub use tally::Tally;
