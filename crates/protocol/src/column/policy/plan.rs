//! Rule 9, in a long column: a fault that hits every row is mended by a plan, so that nobody has to guess who is left.
//!
//! The first cells show each merger which rows of its region have lost both mergers. The next in the public order tells
//! such a row that it *stands in*. The row gives it its originals and follows it. It pushes them as one sum, and totals wait
//! for those sums. A frame that left after the fault shows that its sender is in reach, so nothing waits for a probe.

use std::collections::BTreeSet;

use types::NodeId;

use super::times::Fault;
use crate::Row;

#[derive(Debug, Default)]
pub(crate) struct Plan {
    pub(super) fault: Option<Fault>,
    pub(super) is_row_hit: bool,
    pub(super) is_old: bool,
    /// The columns and rows for which we stand in, and the columns and nodes that have said that they do for our row.
    pub(super) ours: BTreeSet<(usize, Row)>,
    pub(super) theirs: BTreeSet<(usize, NodeId)>,
}

impl Plan {
    pub(crate) fn fault(&self) -> Option<Fault> {
        self.fault
    }

    pub(crate) fn is_on(&self) -> bool {
        self.fault.is_some()
    }

    /// Whether it is on, and its fault still lasts.
    pub(crate) fn is_split(&self) -> bool {
        matches!(self.fault, Some(Fault::New | Fault::Lasting))
    }

    /// Whether the slot was troubled before one-third of it.
    pub(crate) fn is_old(&self) -> bool {
        self.is_old
    }
}
