//! How a feed takes up its saved changes at a start, and keeps that start short and its memory small.

use std::collections::VecDeque;
use std::io;

use tracing::warn;
use types::Epoch;

use super::change::Change;
use super::epochs::{Epochs, Held};
use super::error::{FeedError, invalid};
use super::index::Index;
use super::log::Position;
use super::snapshot::Snapshot;
use super::{EPOCHS_AHEAD, EpochUpdate, ExternalFeed};

/// So many changes whose epochs are no longer held are moved to the index together.
pub(super) const INDEXED_AT_ONCE: usize = 4096;
const MISFIT: &str = "a saved change does not fit the network file; the chain must send it again";

impl ExternalFeed {
    /// Takes up the saved changes that fit the network file, and the `plain` epochs among them.
    pub(super) fn restore(&self, plain: &[EpochUpdate]) {
        let (folder, digest) = (self.files.folder(), self.read().epochs.network_digest);
        let genesis = || Epochs::new(digest, self.first.clone(), Index::empty(folder));
        if let Some(epochs) = self.files.snapshot().and_then(|it| it.resume(&genesis(), &self.log, folder)) {
            let mut state = self.write();
            (state.in_snapshot, state.epochs) = (epochs.change_count(), epochs);
        }
        let mut fitting = usize::MAX;
        while let Err(error) = self.restore_first(fitting, plain) {
            let mut state = self.write();
            (fitting, state.in_snapshot) =
                (std::mem::replace(&mut state.epochs, genesis()).change_count(), 0);
            warn!(number = fitting, %error, "{MISFIT}");
        }
    }

    /// Takes up the log's first changes, then any that only an earlier release's files have, and the `plain` epochs among them.
    fn restore_first(&self, most: usize, plain: &[EpochUpdate]) -> Result<(), FeedError> {
        let mut plain = plain.iter().cloned().peekable();
        let mut take_plain_before = |epoch| {
            std::iter::from_fn(|| plain.next_if(|it| it.epoch < epoch)).for_each(|it| self.take_up(it));
        };
        let start = self.read().epochs.end.clone();
        let (mut count, mut can_index) = (self.read().epochs.change_count(), true);
        // Reading ahead shows whether an epoch will be held. The others need no registry of their own.
        let (mut log, mut ahead) = (self.log.read_from(start).take(most - count), VecDeque::new());
        while let Some((change, end)) = ahead.pop_front().or_else(|| log.next()) {
            let outdates = |(later, _): &(Change, Position)| {
                later.epoch.saturating_sub(EPOCHS_AHEAD + self.epochs_behind()) > change.epoch
            };
            while !ahead.back().is_some_and(outdates)
                && let Some(later) = log.next()
            {
                ahead.push_back(later);
            }
            take_plain_before(change.epoch);
            let is_held = !ahead.back().is_some_and(outdates);
            self.replay(&change, end, is_held)?;
            count += 1;
            if !is_held && count.is_multiple_of(INDEXED_AT_ONCE) && can_index {
                can_index = self.index_first(count).is_ok();
            }
        }
        for update in self.files.changes_from(count) {
            take_plain_before(update.epoch);
            self.take_up(update);
        }
        take_plain_before(Epoch::MAX);
        let mut state = self.write();
        state.saved = state.epochs.change_count();
        Ok(())
    }

    fn replay(&self, change: &Change, end: Position, is_held: bool) -> Result<(), FeedError> {
        if change.left_out_a_node()
            && self
                .files
                .last_node_premise(change.epoch)
                .is_some_and(|active| active != self.genesis.active())
        {
            return Err(invalid("nodes", "the last one was kept from leaving under other [[node]] entries"));
        }
        let epochs = &mut self.write().epochs;
        if is_held {
            epochs.before_change.insert(change.epoch, epochs.latest.clone());
        }
        let moved = change.replay(&self.spec, &self.genesis, &mut epochs.latest)?;
        epochs.note(change, end, moved);
        if is_held {
            let held = Held { info: epochs.latest.clone(), digest: change.digest, plain: None };
            self.hold(epochs, change.epoch, held, change.epoch);
        }
        Ok(())
    }

    /// What was acknowledged stands, even if the clock is now behind: it was within reach of that epoch once.
    fn take_up(&self, update: EpochUpdate) {
        let (epoch, has_changes) = (update.epoch, update.has_changes());
        if let Err(error) = self.add_epoch(&update, epoch)
            && has_changes
        {
            warn!(epoch, %error, "{MISFIT}");
        }
    }

    /// Once there are enough old changes, puts them in the index and the snapshot. The log has them all the same.
    pub(super) fn put_away_old_changes(&self) {
        if let Err(error) = self.save_snapshot() {
            warn!(%error, "cannot write the index or snapshot of the chain's changes; check the disk");
        }
    }

    fn save_snapshot(&self) -> io::Result<()> {
        let state = self.read();
        let (count, base) = state.epochs.outdated();
        if count < state.in_snapshot + INDEXED_AT_ONCE || !state.unlogged.is_empty() {
            return Ok(());
        }
        drop(state);
        self.index_first(count)?;
        // One that fails is not tried again in every slot.
        self.write().in_snapshot = count;
        let snapshot = Snapshot::new(&self.read().epochs, &base);
        self.files.save_snapshot(&snapshot)
    }

    fn index_first(&self, count: usize) -> io::Result<()> {
        let (index, marks) = self.read().epochs.to_index(count);
        let index = index.with(&marks)?;
        self.write().epochs.take_index(index);
        Ok(())
    }
}
