//! The `[protocol]` table of a network file: the grid's proportions.

use std::collections::BTreeMap;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::Shape;

/// Keys that earlier versions read. A file that has one is told so, since its author expects it to have an effect.
const RETIRED: [&str; 14] = [
    "core",
    "cell_quiet_ms_per_gap",
    "root_quiet_ms_per_percent",
    "root_wait_ms",
    "quorum_wave",
    "check_linger_ms",
    "check_size",
    "digest_after_ms",
    "hold_back",
    "least_lag_ms",
    "most_lag_ms",
    "wave_lag_share",
    "split_waves_from_lag_ms",
    "clocked",
];

/// What can be set. It must be the same on every node of a network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Table")]
pub struct Settings {
    /// The least number of nodes in a full row.
    pub row_size: usize,
    /// How many nodes of each row merge each committee.
    pub mergers: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Settings { row_size: 64, mergers: 2 }
    }
}

impl Settings {
    /// The proportions that a `Topology` is built with.
    pub fn shape(&self) -> Shape {
        Shape { row_size: self.row_size, mergers: self.mergers }
    }
}

/// The table as it is written.
#[derive(Deserialize)]
struct Table {
    row_size: Option<usize>,
    mergers: Option<usize>,
    #[serde(flatten)]
    others: BTreeMap<String, IgnoredAny>,
}

impl TryFrom<Table> for Settings {
    type Error = String;

    fn try_from(Table { row_size, mergers, others }: Table) -> Result<Self, String> {
        let default = Settings::default();
        match others.keys().next() {
            Some(key) if RETIRED.contains(&key.as_str()) => Err(format!(
                "`{key}` is no longer a setting: there is one core, over UDP, and it paces itself. Delete that line"
            )),
            Some(key) => Err(format!("unknown field `{key}`, expected `row_size` or `mergers`")),
            None => Ok(Settings {
                row_size: row_size.unwrap_or(default.row_size),
                mergers: mergers.unwrap_or(default.mergers),
            }),
        }
    }
}
