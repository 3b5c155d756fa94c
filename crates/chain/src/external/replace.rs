//! How a chain takes back what it has given, as when its client was cut off and missed a change.
//!
//! An update that contradicts the held epochs replaces its own and drops all later ones, if those have no changes.
//! Changes are dropped only [on request](ExternalFeed::forget_from), so a delayed post from before a correction cannot undo it.

use std::io;
use std::sync::PoisonError;

use tracing::warn;
use types::Epoch;

use super::files::Files;
use super::log::Position;
use super::{EpochUpdate, ExternalFeed, State};

impl State {
    /// Drops the epochs that an update contradicts. None of them has changes.
    pub(super) fn make_way_for(&mut self, update: &EpochUpdate) {
        if self.epochs.are_contradicted_by(update) {
            let dropped = self.epochs.held.split_off(&update.epoch).len();
            warn!(
                epoch = update.epoch,
                dropped, "the chain replaces an epoch, and must send the later ones again"
            );
            self.unsaved_epochs.retain(|it| *it < update.epoch);
            self.replacements.count += 1;
        }
    }
}

impl ExternalFeed {
    /// How often epochs have been replaced or dropped since it was opened. Read it before the epoch that it is to date.
    pub fn replacements(&self) -> u64 {
        self.read().replacements.count
    }

    /// Drops an epoch and all later ones, changes too, and syncs that. It replays the log up to there.
    pub fn forget_from(&self, epoch: Epoch) -> io::Result<()> {
        let _one_at_a_time = self.saving.lock().unwrap_or_else(PoisonError::into_inner);
        // Updates are refused meanwhile. If they waited, a disk that hangs would take a thread for each.
        let set_forgetting = |is_forgetting| {
            let _no_update_runs = self.updating.lock().unwrap_or_else(PoisonError::into_inner);
            self.write().replacements.is_forgetting = is_forgetting;
        };
        set_forgetting(true);
        let outcome = self.cut_files_and_reload(epoch);
        set_forgetting(false);
        outcome
    }

    /// The log is cut last, so that no crash leaves a later epoch on the disk without a change that it was built on.
    fn cut_files_and_reload(&self, epoch: Epoch) -> io::Result<()> {
        self.write_log()?;
        let kept = self.log.read().take_while(|(change, _)| change.epoch < epoch);
        let (count, end) = kept.fold((0, Position::default()), |(count, _), (_, end)| (count + 1, end));
        if count != self.place(epoch)?.changes_before {
            return Err(io::Error::other(format!(
                "{} is damaged; restart the node",
                self.log.path().display()
            )));
        }
        let (plain, digest) = {
            let epochs = &self.read().epochs;
            (epochs.plain_before(epoch), epochs.network_digest)
        };
        let left =
            Self::at_genesis(self.spec.clone(), digest, self.first.clone(), Files::new(self.files.folder())?);
        self.files.remove_changes_from(count)?;
        self.files.save_plain_epochs(&plain)?;
        let log = self.log.cut_at(&end)?;
        left.restore(&plain);
        let left = left.state.into_inner().unwrap_or_else(PoisonError::into_inner);

        let mut state = self.write();
        let dropped = std::mem::replace(&mut state.epochs, left.epochs);
        (state.saved, state.in_snapshot) = (left.saved, left.in_snapshot);
        state.unsaved_epochs.clear();
        state.replacements.note_dropped(dropped.latest.clone());
        drop(state);
        warn!(epoch, changes = dropped.change_count() - count, "the chain drops an epoch and all later ones");
        log.sync_all()
    }
}
