//! The grid's proportions and pace.

use serde::{Deserialize, Serialize};

use crate::Shape;

/// What can be set. The shape must be the same on every node of a network; the pace need not be.
///
/// Waits are for a slot of four seconds or more, and shrink with a shorter one if round trips are short too.
/// `journal/pacing.md` has the measurements behind the defaults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Which core runs. The second takes only the shape from these settings.
    pub core: Core,
    /// The least number of nodes in a full row.
    pub row_size: usize,
    /// How many nodes of each row merge each committee.
    pub mergers: usize,
    /// A merger sends its cell after a quiet of this long for each gap that is left in it, or more if they are many.
    pub cell_quiet_ms_per_gap: f64,
    /// A merger sends its root after a quiet of this long for each percent of the votes that it lacks.
    pub root_quiet_ms_per_percent: f64,
    /// The longest that a near-complete root waits for quiet.
    pub root_wait_ms: f64,
    /// Also send a root as soon as it holds a quorum, which costs a wave.
    pub quorum_wave: bool,
    /// How long a root waits for others to be checked with.
    pub check_linger_ms: f64,
    /// The most signatures in one joint check. Larger ones are cheaper, and keep urgent work waiting.
    pub check_size: usize,
    /// How long after one-third slot digests are first swapped.
    pub digest_after_ms: f64,
    /// Whether a thin merge waits for a better one, instead of being counted at once.
    pub hold_back: bool,
    /// Repair is put off by at least this long, for machines that are known to be crowded.
    pub least_lag_ms: f64,
    /// A node whose checks are slow puts repair off by at most this long.
    pub most_lag_ms: f64,
    /// The share of that lag by which a merger spaces its waves further.
    pub wave_lag_share: f64,
    /// From this lag on, a row's mergers split their peers between them, which halves the frames. 0 is always.
    pub split_waves_from_lag_ms: f64,
    /// Send waves on a clock in place of after a quiet, and start no repair while checks or the uplink are behind.
    pub clocked: bool,
}

/// The two cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Core {
    /// This one, over connections.
    First,
    /// [`crate::column`], over datagrams.
    Second,
}

impl Default for Settings {
    fn default() -> Self {
        Settings {
            core: Core::First,
            row_size: 64,
            mergers: 2,
            cell_quiet_ms_per_gap: 9.0,
            root_quiet_ms_per_percent: 6.0,
            root_wait_ms: 120.0,
            quorum_wave: false,
            check_linger_ms: 4.0,
            check_size: 64,
            digest_after_ms: 300.0,
            hold_back: true,
            least_lag_ms: 0.0,
            most_lag_ms: 600.0,
            wave_lag_share: 0.2,
            split_waves_from_lag_ms: 200.0,
            clocked: false,
        }
    }
}

impl Settings {
    /// The proportions that a `Topology` is built with.
    pub fn shape(&self) -> Shape {
        Shape { row_size: self.row_size, mergers: self.mergers }
    }
}
