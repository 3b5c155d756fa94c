//! Rule 4, the second hop: a merger adds up its row's votes, and pushes that cell to its column.
//!
//! It owns what has arrived for our subtrees, what no wave has taken yet, and the twins' turns. It pushes only counted
//! votes, each through the duty's [`Forwards`], and asks for nothing. It also says when the originals and cells that it
//! expects are checked (`turns`). `merging` sends the waves, `waves` times them, and `cells` makes their sums.
//!
//! A cell leaves once the row's votes are in or have stopped coming, or else at one-third slot. If many are missing then, it
//! waits until close. It is pushed again as it grows, at growing intervals.

mod cells;
mod guarding;
mod merging;
mod standing_in;
mod turns;
mod waves;

pub(crate) use self::cells::Cells;
pub(crate) use self::guarding::guarded_turn;
pub(crate) use self::merging::{Merger, Sent};
pub(crate) use self::standing_in::rows_to_stand_in_for;
pub(crate) use self::turns::{Expected, is_gathered_here, is_out_of_turn, urgency_of_sum};
#[cfg(test)]
pub(crate) use self::{
    cells::Wave,
    waves::{Arrivals, Progress, cells_due},
};
