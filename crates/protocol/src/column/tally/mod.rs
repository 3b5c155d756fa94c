//! Rule 3: the votes that have been counted, and those that could not be.

mod evidence;
mod holding;
mod marks;
mod pool;
mod remnants;
mod rivals;
mod shelf;
mod unchecked;

pub(crate) use self::evidence::Witness;
pub(crate) use self::holding::Holding;
pub use self::marks::is_mark_of;
pub(crate) use self::marks::{History, REPLY, WITH_LATE, covers_late, mark_of_all};
pub(crate) use self::pool::{Fit, Piece, Pool, Tally};
pub(crate) use self::remnants::Remnants;
pub(crate) use self::rivals::Rivals;
pub(crate) use self::shelf::Shelf;
pub(crate) use self::unchecked::Unchecked;
