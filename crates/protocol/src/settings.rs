//! The `[protocol]` table of a network file: the grid's proportions.

use serde::{Deserialize, Serialize};

/// The grid's proportions. Every node of a network must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Rows have this many nodes, or up to twice as many where a region does not divide evenly.
    pub row_size: usize,
    /// How many nodes of each row merge each committee.
    pub mergers: usize,
}

/// What can be set. It must be the same on every node of a network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The least number of nodes in a full row.
    pub row_size: usize,
    /// How many nodes of each row merge each committee.
    pub mergers: usize,
    /// A roster with more nodes than fill so many rows gets longer rows, and each epoch draws who merges in them.
    pub max_rows: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Settings { row_size: 64, mergers: 2, max_rows: 40 }
    }
}

impl Settings {
    /// The proportions that a `Topology` is built with.
    pub fn shape(&self) -> Shape {
        Shape { row_size: self.row_size, mergers: self.mergers }
    }
}
