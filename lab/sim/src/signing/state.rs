//! A node's signers, and what can be asked of them.

use std::collections::VecDeque;

use signer::worker::Worker;
use types::{Slot, ValidatorIndex};

use super::desk::Desk;
use crate::Micros;

/// What a signer is asked between its steps.
#[derive(Clone)]
pub(crate) enum Request {
    Split(Slot, Vec<ValidatorIndex>),
    Shared(Vec<ValidatorIndex>),
    /// To contradict a life that ended in this slot.
    Tempt(Slot),
}

/// One running signer.
pub(crate) struct Signing {
    pub(super) worker: Worker<Desk, Desk>,
    pub(super) desk: Desk,
    pub(super) requests: VecDeque<Request>,
    /// Whether its thread is at work or waits for the disk, rather than asleep.
    pub(super) is_busy: bool,
    /// When its sleep or its wait ends. Any other timer of its own is stale.
    pub(super) alarm: Micros,
}
