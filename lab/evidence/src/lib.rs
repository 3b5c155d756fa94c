//! Puts a run into the checker's terms, for real processes and for the simulator alike.
//!
//! The checker shares no types with the node, so that it cannot share its mistakes. This is the one place
//! where the two meet, and it only translates.

mod run;
mod signing;
mod trace;
mod wire;

pub use run::{describe_run, slot_plan};
pub use signing::signing;
pub use trace::{aggregate, entry, equivocation, form, message, peer_id, runs, step, verified, vote_data};
pub use wire::Wiretap;
