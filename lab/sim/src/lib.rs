//! The simulator: the protocol's own cores, in virtual time.
//!
//! Only what surrounds a core is modelled: CPU, links, the signer and the signatures. The checker that
//! judges real processes judges these runs too. One seed gives one result, on any number of threads.
//! `journal/simulator.md` says how close it comes to real processes, and what it leaves out.

mod agenda;
mod checker;
mod cores;
mod costs;
mod cpu;
mod diary;
mod engine;
#[cfg(test)]
mod harvest_tests;
mod links;
mod node;
mod observer;
mod post;
#[cfg(test)]
mod rival_tests;
mod signer;
mod stand_in;
pub mod suites;
#[cfg(test)]
mod tests;
mod timetable;
mod turn;
mod usage;
#[cfg(test)]
mod variant_tests;
mod voting;
mod world;

pub use costs::Costs;
pub use engine::{Finished, Options, simulate};
pub use stand_in::StandIn;
pub use usage::Usage;

/// True time, from the moment when the nodes are first started.
type Micros = u64;

/// A simulated node's number: its id in the plan. Made-up identities follow those.
type Address = u32;
