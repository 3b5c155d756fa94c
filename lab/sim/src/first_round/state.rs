//! What a node keeps for its model signers, and what it tells them.

use std::collections::VecDeque;
use std::sync::Arc;

use protocol::{CommitteeIndex, Message};
use types::{Seats, Slot, ValidatorIndex};

use super::signer::{Disk, Job, Made};
use crate::StandIn;
use crate::agenda::ModelTimer;

/// One node's signers.
#[derive(Default)]
pub(crate) struct Model {
    pub(super) disk: Disk,
    pub(super) jobs: VecDeque<Job>,
    pub(super) signing: Option<(Job, Made)>,
    /// The votes that it is now signing.
    pub(super) tray: Vec<(Arc<Message>, StandIn)>,
}

/// What the node tells its model signers.
pub(crate) enum News<'a> {
    Booted,
    Prepared(Slot),
    SlotBegan(Slot),
    Rang(ModelTimer),
    /// Their thread has done its work.
    Worked,
    FaultEdge,
    Split(Slot, CommitteeIndex, &'a Seats),
    Shared(&'a [ValidatorIndex]),
    /// Whatever has happened is over, so the next job may begin.
    Settled,
}
