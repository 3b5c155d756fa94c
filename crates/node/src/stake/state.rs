//! What all readers of quorums and certificates share, so that many cost little more than one.

use std::collections::BTreeMap;
use std::sync::Arc;

use certificate::ValidatorSet;
use protocol::CommitteeIndex;
use tokio::runtime;
use tokio::sync::{Mutex, broadcast};
use types::Slot;

use super::tally::Tally;

pub(crate) struct Weighing {
    /// The node's. Work that holds a lock runs there, since a reader may stop polling, or have no runtime.
    pub(super) runtime: Option<runtime::Handle>,
    pub(super) tallies: Mutex<Tallies>,
    /// The last that was asked for.
    pub(super) validator_set: parking_lot::Mutex<Arc<ValidatorSet>>,
}

#[derive(Default)]
pub(super) struct Tallies {
    /// What has grown since the last reader looked.
    pub(super) growth: Option<broadcast::Receiver<(Slot, CommitteeIndex)>>,
    pub(super) slots: BTreeMap<Slot, Tally>,
}

impl Weighing {
    pub(crate) fn new() -> Self {
        let runtime = runtime::Handle::try_current().ok();
        Self { runtime, tallies: Mutex::default(), validator_set: Default::default() }
    }
}
