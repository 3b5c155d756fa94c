//! What each kept slot was prepared under.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::mpsc::Sender;

use chain::EpochInfo;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use types::Slot;

pub(super) struct Prepared {
    pub(super) slot: Slot,
    pub(super) under: EpochInfo,
    /// The count of replacements at which its committees were last found to be the chain's.
    pub(super) fitted_at: u64,
    /// The count at which the calendar last drew it.
    pub(super) drawn_at: u64,
}

#[derive(Default)]
pub(crate) struct Replaced {
    /// Oldest first.
    pub(super) prepared: Mutex<VecDeque<Prepared>>,
    /// How often a slot has been drawn again.
    pub(super) redrawn: Mutex<u64>,
    /// Has the calendar look at the prepared slots. It drops the sender when it has.
    pub(crate) calendar: OnceLock<Sender<oneshot::Sender<()>>>,
}
