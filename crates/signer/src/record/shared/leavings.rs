//! Whether a key has left a shared record. Whatever signs, exports, imports or reports asks [`Record::left`].
//!
//! It goes by the store and by the signer's [own notes](crate::keys::moves), and either stops a key. A leaving's time is its
//! floor: only a history that reaches that far, or a request that names that very leaving, brings the key back.

use std::time::Duration;

use rustc_hash::FxHashSet;
use types::{Epoch, PublicKeyBytes, Slot, Spec};

use super::moves::KnownMoves;
use super::replica::{MOVES, damaged};
use super::snapshot::Snapshot;
use crate::interchange::{Ending, Interchange, SealInterchange};
use crate::keys::moves::{MOVES_FILE, MoveNotes, RETURNS_FILE, Word, Words, now};
use crate::keys::{Returns, Shown};
use crate::record::{KeyId, KeySet, Record, RecordError};
use crate::{CLOCK_MARGIN, Refusal};

impl Record {
    /// The keys that sign nothing new of any kind, whoever holds them. A record of one signer's own has none.
    pub(crate) fn left(&self) -> &KeySet {
        &self.history.left
    }

    /// The same for one key.
    pub(crate) fn may_sign(&self, key: KeyId) -> Result<(), Refusal> {
        if self.left().contains(key) { Err(Refusal::Left) } else { Ok(()) }
    }

    /// Whether the key with this name is one of those.
    pub fn has_left(&self, key: &PublicKeyBytes) -> bool {
        self.id_of(key).is_some_and(|key| self.left().contains(key))
    }

    fn moves(&self) -> Option<&KnownMoves> {
        self.replica.as_ref().map(|it| &it.moves)
    }

    /// If the key has left, the Unix time of that in milliseconds.
    pub fn left_at(&self, key: &PublicKeyBytes) -> Option<u64> {
        self.moves().filter(|_| self.has_left(key))?.left_at(self.id_of(key)?)
    }

    /// If the key has left, the slot that an export of that moment would have reached.
    pub fn left_in(&self, key: &PublicKeyBytes, spec: &Spec) -> Option<Option<Slot>> {
        self.left_at(key).map(|at| spec.slot_at(Duration::from_millis(at) + CLOCK_MARGIN))
    }

    /// Whether the key has been posted or imported at some signer, and has not left since.
    pub fn has_come(&self, key: &PublicKeyBytes) -> bool {
        !self.has_left(key) && self.last_move(key) > 0
    }

    /// Whether it has ever been told of one of these keys.
    pub fn knows_any(&self, keys: &[PublicKeyBytes]) -> bool {
        keys.iter().any(|key| self.id_of(key).is_some())
    }

    fn last_move(&self, key: &PublicKeyBytes) -> u64 {
        self.moves().zip(self.id_of(key)).map_or(0, |(moves, key)| moves.last_at(key))
    }

    /// The Unix time `now` in milliseconds, or else a time after these keys' last moves.
    pub fn next_move_at(&self, keys: &[PublicKeyBytes], now: Duration) -> u64 {
        keys.iter().map(|key| self.last_move(key).saturating_add(1)).fold(now.as_millis() as u64, Ord::max)
    }

    /// Stops every signer of a shared record from signing anything new with these keys, so that their history is final.
    /// With `has_left` false, lets them again. A record of one signer's own needs neither.
    pub fn set_left(&mut self, keys: &[PublicKeyBytes], has_left: bool) -> Result<(), RecordError> {
        self.set_left_after(keys, has_left, Duration::ZERO)
    }

    /// The same, where this Unix time is known to have `passed`. A slow clock would date a leaving before older histories.
    pub(crate) fn set_left_after(
        &mut self,
        keys: &[PublicKeyBytes],
        has_left: bool,
        passed: Duration,
    ) -> Result<(), RecordError> {
        let at = now().max(passed.as_millis() as u64);
        // Even if the store says so already. Our copy may be old, and another signer may remember otherwise.
        self.write_moves(has_left, at, |record| keys.iter().filter_map(|key| record.id_of(key)).collect())
    }

    /// As [`Self::set_left`] for keys that are back, but one that has left stays so until this signer holds it: after its watch.
    pub(crate) fn ask_back(&mut self, keys: &[PublicKeyBytes]) -> Result<(), RecordError> {
        let (away, others): (Vec<_>, Vec<_>) = keys.iter().partition(|key| self.has_left(key));
        let (away, ids) =
            (Vec::from_iter(away.into_iter().map(|key| (key, self.last_move(&key)))), &self.ids);
        if let Some(replica) = self.replica.as_mut().filter(|_| !away.is_empty()) {
            away.iter().for_each(|(key, at)| replica.moves.ask_back(ids[key], *at));
            if let Some(notes) = &replica.notes {
                let asked =
                    away.iter().map(|&(key, at)| (notes.genesis, key, Word { at, has_left: true })).collect();
                let written = notes.write(&asked, RETURNS_FILE);
                written.map_err(|error| RecordError::Disk(notes.places[0].clone(), error.to_string()))?;
            }
        }
        self.set_left(&others, false)
    }

    /// Stops those of these keys that have not left yet, `at` a [time](Self::next_move_at) that tells them from those that had.
    pub fn stop(&mut self, keys: &[PublicKeyBytes], at: u64) -> Result<(), RecordError> {
        let staying = |record: &Self| {
            KeySet::from_iter(keys.iter().filter_map(|key| record.id_of(key))) - record.left()
        };
        // A write even with none, since only that shows that they are still away.
        self.agreed(|record| record.try_moves(true, at, &staying(record)))
    }

    fn write_moves(
        &mut self,
        has_left: bool,
        at: u64,
        keys: impl Fn(&Self) -> KeySet,
    ) -> Result<(), RecordError> {
        self.agreed(|record| match keys(record) {
            keys if keys.is_empty() => Ok(()),
            keys => record.try_moves(has_left, at, &keys),
        })
    }

    fn try_moves(&mut self, has_left: bool, at: u64, keys: &KeySet) -> Result<(), RecordError> {
        let Some(replica) = &mut self.replica else { return Ok(()) };
        replica.new_moves = Some(replica.moves.with(keys, has_left, at));
        self.sync()
    }

    /// Brings back the keys that have left, if this history shows that they may, by the [rule](Returns) of a local record.
    ///
    /// It is for the keys that are `ours`. The signer's folders have had their say first: they have taken `local.back`, and still
    /// have the `retired`. Returns what has come of both.
    pub fn take_back(
        &mut self,
        (history, seals): (&Interchange, Option<&SealInterchange>),
        (spec, epoch): (&Spec, Epoch),
        ours: impl Fn(&PublicKeyBytes) -> bool,
        (mut local, retired): (Returns, &FxHashSet<PublicKeyBytes>),
    ) -> Result<Returns, RecordError> {
        let (taken, mut shown, mut back) = (FxHashSet::from_iter(local.back.clone()), Vec::new(), Vec::new());
        for (key, floor, ending) in history.endings(seals, spec, epoch).into_iter().filter(|it| ours(&it.0)) {
            let Some(slot) = self.left_in(&key, spec).filter(|_| !retired.contains(&key)) else {
                shown.extend(match (retired.contains(&key), ending) {
                    (true, Ending::Former) => None,
                    (true, _) => Some((key, Shown::Older)),
                    (false, Ending::Former) => Some((key, Shown::InUseAndLeft)),
                    (false, _) => Some((key, Shown::InUse)),
                });
                continue;
            };
            let is_later = floor.target() > slot.map(|it| spec.epoch_of(it));
            let is_as_late = floor.block >= slot || is_later && ending != Ending::Stopped;
            let shows = match ending {
                _ if !is_as_late => Shown::Older,
                _ if taken.contains(&key) => {
                    back.push(key);
                    continue;
                }
                Ending::Former => Shown::Left,
                Ending::Stopped => Shown::Stopped,
                Ending::Voted if is_later => Shown::Stopped,
                Ending::Early => Shown::Early,
                Ending::Voted | Ending::Raised => Shown::Unclear,
            };
            shown.push((key, shows));
        }
        let shared = Returns::of(&shown);
        back.extend(shared.back);
        let judged = Vec::from_iter(back.iter().map(|key| (*key, self.last_move(key))));
        // One that has moved since it was judged may have left for yet another signer.
        self.write_moves(false, now(), |record| {
            let unmoved = judged.iter().filter(|(key, at)| record.last_move(key) == *at);
            unmoved.filter_map(|(key, _)| record.id_of(key)).collect()
        })?;
        let all = |keys: Vec<_>| {
            let mut keys: Vec<PublicKeyBytes> = keys;
            keys.sort_by_key(|it| it.0);
            keys.dedup();
            keys
        };
        local.back.extend(back);
        let (away, back): (Vec<_>, _) = all(local.back).into_iter().partition(|key| self.has_left(key));
        let away = Vec::from_iter(away.into_iter().filter(|key| ours(key)));
        let is_in_doubt = local.is_in_doubt || shared.is_in_doubt || !away.is_empty();
        Ok(Returns { back, retired: all([local.retired, shared.retired, away].concat()), is_in_doubt })
    }

    /// Has a shared record go by these notes too, and keep them.
    pub fn remember(&mut self, notes: MoveNotes) -> Result<(), RecordError> {
        let Some(mut replica) = self.replica.take() else { return Ok(()) };
        for (key, word) in Words::latest(&notes.places, MOVES_FILE).on(notes.genesis) {
            replica.moves.recall(self.enrol(&key), word);
        }
        for (key, word) in Words::latest(&notes.places, RETURNS_FILE).on(notes.genesis) {
            replica.moves.ask_back(self.enrol(&key), word.at);
        }
        replica.notes = Some(notes);
        let taken = replica.applied.clone().map(|it| replica.take_moves(&it, &mut self.history));
        self.replica = Some(replica);
        self.note_moves();
        taken.unwrap_or(Some(())).ok_or_else(damaged)
    }

    /// Writes those notes if they lack anything. After a failure, the next call tries again.
    pub(super) fn note_moves(&mut self) {
        let Some(replica) = &mut self.replica else { return };
        let Some((notes, unnoted)) = replica.notes.as_ref().zip(replica.moves.unnoted()) else { return };
        let words = unnoted.map(|(key, word)| (notes.genesis, self.keys[key as usize], word)).collect();
        match notes.write(&words, MOVES_FILE) {
            Ok(()) => (replica.moves.has_news, replica.is_note_failing) = (false, false),
            Err(_) if std::mem::replace(&mut replica.is_note_failing, true) => {}
            Err(error) => tracing::warn!(
                %error,
                "cannot note in the data folder which keys have left, so a restore of the store may undo that; check the disk"
            ),
        }
    }

    /// Those that have left, and that no request to this signer would bring back. They are free to sign elsewhere.
    pub(crate) fn away(&self) -> KeySet {
        self.left() - self.moves().map(KnownMoves::asked_back).unwrap_or_default()
    }

    /// Whether there is a move to take in or to [write](Self::write_due_moves). A signer that signs nothing would do neither.
    pub(crate) fn has_moves_due(&self, held: impl FnOnce() -> KeySet) -> bool {
        let Some(replica) = self.replica.as_ref().filter(|it| it.store.link.trouble().is_none()) else {
            return false;
        };
        let moves_in = |it: &Snapshot| (it.contact, it.rows.get(MOVES).cloned());
        let is_stale = |(ours, newest): (&Snapshot, _)| moves_in(ours) != moves_in(newest);
        let asked = replica.moves.asked_back();
        replica.applied.as_deref().zip(replica.store.link.newest().as_deref()).is_some_and(is_stale)
            || replica.moves.is_store_lacking
            || !asked.is_empty() && !asked.is_disjoint(&held())
    }

    /// Gives the store the leavings that it has lost, and brings back the `held` keys that were asked for.
    pub(crate) fn write_due_moves(&mut self, held: &KeySet) -> Result<(), RecordError> {
        let Some(moves) = self.moves() else { return Ok(()) };
        let back = moves.asked_back() & held;
        if !back.is_empty() || moves.is_store_lacking {
            self.try_moves(false, now(), &back)?;
        }
        if !back.is_empty() {
            tracing::info!(keys = back.len(), "these keys were imported again, and may sign in every signer");
        }
        Ok(())
    }
}
