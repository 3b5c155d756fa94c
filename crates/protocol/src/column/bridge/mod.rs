//! Rule 11: nodes that reach each other only through a third. `bridge` finds such go-betweens, and `linking` uses them.
//! Builders that are cut off together are each other's `fellows`.

mod detours;
mod finding;
mod linking;
mod links;
mod ways;

pub(crate) use self::detours::Detours;
pub(crate) use self::finding::Bridge;
pub(crate) use self::links::Links;
pub(crate) use self::ways::Ways;
