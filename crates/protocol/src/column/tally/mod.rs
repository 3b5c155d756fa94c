//! Rule 3: what is known of each committee's votes. All parts read it, and only the shell changes it, but for
//! the sets that the source keeps and the checks that are spent on `evidence`.
//!
//! A `duty` has the verified votes as disjoint pieces (`pool`), how late each is (`holding`), how far our own have come
//! (`own`), and what could not be counted (`shelf`, `remnants`). The pool only grows or gets finer, and counts no vote twice.
//! The only frames that it causes tell signers that they share keys (`rivals`).

mod duty;
mod evidence;
mod holding;
mod marks;
mod own;
mod pool;
mod remnants;
mod rivals;
mod shelf;

pub(crate) use self::duty::Duty;
pub(crate) use self::evidence::Witness;
pub(crate) use self::holding::Holding;
pub use self::marks::is_mark_of;
pub(crate) use self::marks::{History, REPLY, WITH_LATE, covers_late, mark_of_all};
pub(crate) use self::own::Own;
pub(crate) use self::pool::{Fit, Piece, Pool, Tally};
#[cfg(test)]
pub(crate) use self::shelf::Shelf;
