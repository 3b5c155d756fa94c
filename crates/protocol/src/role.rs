//! What a node is to the grid.

use types::NodeId;

/// What a node is to the grid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is on the roster under this number.
    Member(NodeId),
    /// It is not, and follows a row of this region.
    Builder {
        /// Where it is, if it says.
        region: Option<String>,
    },
}
