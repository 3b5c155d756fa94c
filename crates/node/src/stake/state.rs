//! What all readers of quorums and certificates share, so that many cost little more than one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use certificate::ValidatorSet;
use protocol::CommitteeIndex;
use tokio::runtime;
use tokio::sync::{Mutex, broadcast};
use types::{ForkVersion, Slot};

use super::tally::Tally;
use crate::recent::KeptQuorum;

pub(crate) struct Weighing {
    /// The node's. Work that holds a lock runs there, since a reader may stop polling, or have no runtime.
    pub(super) runtime: Option<runtime::Handle>,
    pub(super) tallies: Mutex<Tallies>,
    pub(super) found: parking_lot::Mutex<Found>,
    /// Until which slot it looks for quorums with no reader, if it does.
    pub(super) follows_until: parking_lot::Mutex<Option<Slot>>,
    /// The slots with stored aggregates, each with the fork and the count of replaced epochs under which those were last
    /// checked, and the turn to do so.
    pub(crate) checked_under: parking_lot::Mutex<BTreeMap<Slot, Option<(ForkVersion, u64)>>>,
    pub(super) verifying: Mutex<()>,
    /// The last that was asked for.
    pub(super) validator_set: parking_lot::Mutex<Arc<ValidatorSet>>,
}

#[derive(Default)]
pub(super) struct Tallies {
    /// What has grown since the last reader looked.
    pub(super) growth: Option<broadcast::Receiver<(Slot, CommitteeIndex)>>,
    pub(super) slots: BTreeMap<Slot, Tally>,
}

/// The quorums of the kept slots, as this life and earlier ones found them.
#[derive(Default)]
pub(super) struct Found {
    /// In the order of their finding.
    pub(super) quorums: VecDeque<KeptQuorum>,
    /// The slots that have had a quorum, or were found after their end to have none.
    pub(super) weighed: BTreeSet<Slot>,
    /// Whether what earlier lives have left is back.
    pub(super) is_restored: bool,
    /// Whether readers go on without that.
    pub(super) is_given_up: bool,
}

impl Found {
    /// It keeps the `room` latest.
    pub(super) fn note_weighed(&mut self, slot: Slot, room: usize) {
        self.weighed.insert(slot);
        while self.weighed.len() > room {
            self.weighed.pop_first();
        }
    }
}

impl Weighing {
    pub(crate) fn new() -> Self {
        let runtime = runtime::Handle::try_current().ok();
        let (tallies, found, follows_until, checked_under, verifying, validator_set) = Default::default();
        Self { runtime, tallies, found, follows_until, checked_under, verifying, validator_set }
    }

    /// The disk hangs, and must not keep new quorums from readers.
    pub(crate) fn give_up_restoring(&self) {
        self.found.lock().is_given_up = true;
    }

    /// Takes the quorums of earlier lives, once their aggregates are in the history.
    pub(crate) fn restore(&self, quorums: Vec<KeptQuorum>) {
        let mut found = self.found.lock();
        let mut slots = BTreeSet::new();
        let latest = quorums.into_iter().rev().filter(|it| slots.insert(it.data.slot));
        latest.filter(|it| it.stake > 0).for_each(|quorum| found.quorums.push_front(quorum));
        found.weighed.append(&mut slots);
        found.is_restored = true;
    }
}
