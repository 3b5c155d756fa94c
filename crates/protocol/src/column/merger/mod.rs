//! Rule 4: the second hop.

mod cells;
mod merging;
mod turns;
mod waves;

pub(crate) use self::cells::Cells;
pub(crate) use self::turns::{is_stranded, is_witness};
pub(crate) use self::waves::{Arrivals, Waves};
#[cfg(test)]
pub(crate) use self::{cells::Wave, waves::Progress};
