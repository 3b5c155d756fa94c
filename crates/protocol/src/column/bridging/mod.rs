//! Rule 11: nodes that reach each other only through a third. `bridge` finds such go-betweens, and `linking` uses them.
//! Builders that are cut off together are each other's `fellows`.

pub(super) mod bridge;
pub(super) mod detours;
pub(super) mod fellows;
pub(super) mod linking;
pub(super) mod links;
