//! How votes reach a beacon chain by themselves, as singles.
//!
//! [Some go at once](at_once). Any other confirmed vote is [left over](left_over) if no aggregate that was published here
//! holds it, and nor does the next block. It then goes too, and again until a beacon node takes it or no block could.
//! The node does that for the singles that it has confirmed, and a signer for its own votes, which may be in batches.

mod at_once;
mod dues;
mod left_over;
mod reached;

pub(crate) use self::at_once::{Seats, note_outcome};
pub(crate) use self::dues::Dues;
pub(crate) use self::left_over::{all_that_wait, outstanding, restore, run};
pub(crate) use self::reached::{note_block, note_published};
