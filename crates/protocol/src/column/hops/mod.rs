//! Rules 2 and 4: the first two hops. `carrier` takes originals to their gatherers, and `merging` and `cells` push what those
//! gather to the column, in `waves`. Every push passes `forwards`.

pub(super) mod carrier;
pub(super) mod cells;
pub(super) mod forwards;
pub(super) mod lone;
pub(super) mod merging;
pub(super) mod repeats;
pub(super) mod waves;
