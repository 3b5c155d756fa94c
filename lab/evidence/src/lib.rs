//! Puts a run into the checker's terms, for real processes and for the simulator alike.
//!
//! The checker shares no types with the node, so that it cannot share its mistakes. This is the one place
//! where the two meet, and it only translates.

mod run;
mod trace;

pub use run::{describe_run, slot_plan};
pub use trace::{aggregate, entry, message, peer_id, runs, vote_data};
