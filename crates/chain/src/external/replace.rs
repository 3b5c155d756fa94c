//! How a chain takes back what it has given, as when its client was cut off and missed a change.
//!
//! An update that contradicts the held epochs replaces its own and drops all later ones, if those have no changes.
//! Changes are dropped only [on request](ExternalFeed::forget_from), so a delayed post from before a correction cannot undo it.
//!
//! An epoch that the feed never had, or has forgotten, cannot be compared, and may be where a correction begins. The epochs
//! that have ended since are then dropped too: at once if nobody asked for it, and else if [one of them](super::doubts) is contradicted.

use std::io;
use std::ops::Range;
use std::sync::PoisonError;

use sha2::{Digest, Sha256};
use tracing::warn;
use tree_hash::Hash256;
use types::Epoch;

use super::doubts::Doubts;
use super::files::Files;
use super::log::Position;
use super::replacements::Replacements;
use super::{EPOCHS_AHEAD, EpochUpdate, ExternalFeed, State};

impl State {
    /// Call it before the epochs from this one on are dropped.
    fn note_correction(&mut self, epoch: Epoch, may_be_delayed: bool) {
        let Replacements { corrected, doubts, .. } = &mut self.replacements;
        if doubts.first_wrong(epoch).is_some() {
            doubts.disputed.append(&mut doubts.overtaken);
        }
        doubts.retain(|it| *it < epoch && self.epochs.held.contains_key(it));
        doubts.disputed.extend(Some(epoch).filter(|it| may_be_delayed && corrected.contains(it)));
        *corrected = epoch..self.epochs.last().unwrap_or(epoch).saturating_add(EPOCHS_AHEAD + 1);
    }

    /// Drops the epochs without changes among these, so that the chain is asked for them again.
    fn drop_plain(&mut self, epochs: Range<Epoch>, because_of: Epoch) -> bool {
        let Self { epochs: all, unsaved_epochs, .. } = self;
        all.aged.retain(|it, _| !epochs.contains(it));
        let dropped = all.held.extract_if(.., |it, held| epochs.contains(it) && held.plain.is_some()).count();
        unsaved_epochs.retain(|it| all.held.contains_key(it));
        if dropped > 0 {
            warn!(
                epoch = because_of,
                dropped, "the chain replaces an epoch, and must send the later ones again"
            );
        }
        dropped > 0
    }
}

impl ExternalFeed {
    /// Drops the epochs that an update which is no repeat shows to be wrong, or puts in doubt. None of them has changes.
    pub(super) fn make_way(&self, state: &mut State, update: &EpochUpdate, digest: Hash256, current: Epoch) {
        let epoch = update.epoch;
        state.replacements.doubts.retain(|it| state.epochs.held.contains_key(it));
        if state.epochs.are_contradicted_by(update, digest) {
            if let Some(first) = state.replacements.doubts.first_wrong(epoch) {
                state.drop_plain(first..current.min(epoch), epoch);
            }
            state.note_correction(epoch, !update.has_changes());
            state.drop_plain(epoch..Epoch::MAX, epoch);
            state.replacements.count += 1;
        } else if let Some(last) = state.epochs.last().filter(|last| *last > epoch)
            && !state.epochs.aged.contains_key(&epoch)
        {
            // With some slack, since a client takes time to send what was listed as missing.
            let oldest_asked_for = current.min(last).saturating_sub(self.epochs_behind() + 2 * EPOCHS_AHEAD);
            let is_unasked = epoch < oldest_asked_for;
            if is_unasked && state.drop_plain(epoch + 1..current.min(last), epoch) {
                state.replacements.count += 1;
            }
            let later = state.epochs.held.range(epoch + 1..).filter(|(_, held)| held.plain.is_some());
            let (later, doubts) = (later.map(|(it, _)| *it), &mut state.replacements.doubts);
            doubts.overtaken.extend(later.clone());
            // They may have ended by the time that the client sends the running ones.
            doubts.disputed.extend(later.filter(|_| is_unasked));
        }
    }

    /// Syncs the epochs without changes, if they or the doubts about them have changed. The caller holds `saving`.
    pub(super) fn save_plain_epochs(&self) -> io::Result<()> {
        let state = self.read();
        let Replacements { count, doubts, saved_doubts, .. } = &state.replacements;
        if state.unsaved_epochs.is_empty() && doubts == saved_doubts {
            return Ok(());
        }
        let (count, doubts, all_doubts) = (*count, doubts.clone(), doubts.with(saved_doubts));
        let (unsaved, epochs) = (state.unsaved_epochs.clone(), state.epochs.plain_before(Epoch::MAX));
        drop(state);
        // No crash may leave an epoch on the disk without its doubt.
        self.save_doubts(all_doubts)?;
        self.files.save_plain_epochs(&epochs)?;
        self.save_doubts(doubts)?;
        let mut state = self.write();
        // One that was replaced meanwhile is still to be saved.
        if state.replacements.count == count {
            state.unsaved_epochs.retain(|it| !unsaved.contains(it));
        }
        Ok(())
    }

    fn save_doubts(&self, doubts: Doubts) -> io::Result<()> {
        if self.read().replacements.saved_doubts != doubts {
            self.files.save_doubts(&doubts)?;
            self.write().replacements.saved_doubts = doubts;
        }
        Ok(())
    }

    /// A hash of all that decides a held epoch's duties and their keys. Before the first change, that is its seed.
    pub fn duties_root(&self, epoch: Epoch) -> Option<Hash256> {
        let epochs = &self.read().epochs;
        let seed = epochs.held.get(&epoch)?.info.seed;
        let changes = epochs.place(epoch.saturating_add(1)).ok()?.changes_before;
        let hash = || Sha256::new().chain_update(seed).chain_update(epochs.boot_hash(changes)).finalize();
        Some(if changes == 0 { seed } else { Hash256::new(hash().into()) })
    }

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
        state.note_correction(epoch, false);
        let mut dropped = std::mem::replace(&mut state.epochs, left.epochs);
        state.epochs.aged.extend(dropped.aged.extract_if(..epoch, |_, _| true));
        (state.saved, state.in_snapshot) = (left.saved, left.in_snapshot);
        state.unsaved_epochs.clear();
        state.replacements.note_dropped(dropped.latest.clone());
        drop(state);
        warn!(epoch, changes = dropped.change_count() - count, "the chain drops an epoch and all later ones");
        log.sync_all()
    }
}
