//! Scenarios: one TOML file describes a run, for real processes and for the simulator alike.
//!
//! A [`Scenario`] is what the file says. A [`Plan`] is everything that its seed then decides. Both
//! launchers work from the plan, so one seed is one workload in either. The format is described in
//! `scenarios/README.md`.

mod chain;
mod draw;
mod format;
mod hosts;
mod load;
mod node_set;
mod open;
mod operators;
mod plan;
mod scale;
mod schedule;
mod settings;
mod trouble;
mod validate;
mod votes;
mod windows;

pub use draw::stream;
pub use format::{Chain, Homes, Late, Network, Operators, Phase, Scenario, Signers, Sizes, Votes};
pub use load::{Overrides, ScenarioError};
pub use node_set::NodeSet;
pub use operators::{Operator, SignerPlan};
pub use plan::{NodePlan, Plan};
pub use settings::Settings;
pub use trouble::{Attack, AttackKind, Fault, FaultKind, Variant};
pub use votes::Ask;
pub use windows::{AttackWindow, Condition, FaultWindow};

#[cfg(test)]
mod tests;
