//! Whose votes have entered the network through this node, by epoch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use net::CLOCK_TOLERANCE;
use roaring::RoaringBitmap;
use signer::{CLOCK_MARGIN, PeersTime};
use types::{Epoch, NodeId, Slot, Spec, ValidatorIndex};

use super::wire::{Answer, MOST_SLOTS_RUN, Question, RUNS_PER_PAGE};

/// The part of `uptime` for which no earlier life can have been taking votes, counted back from `now` by our clock.
///
/// A clock that is behind dates the start too early. With no word from the `peers`, all that bounds its error is that an
/// asker's packets are being taken.
pub(crate) fn sure_uptime(now: Duration, uptime: Duration, peers: PeersTime) -> Duration {
    let behind = peers.told().map_or(CLOCK_TOLERANCE, |time| time.saturating_sub(now));
    uptime.saturating_sub(behind.saturating_add(CLOCK_MARGIN))
}

/// In how many slots at a time an answer counts those that its sender has run. It is 1 unless epochs are very long.
pub(crate) fn slots_per_step(spec: &Spec) -> u64 {
    spec.slots_per_epoch.div_ceil(u64::from(MOST_SLOTS_RUN) + 1)
}

pub(crate) struct Witness {
    spec: Spec,
    /// How many epochs are kept.
    room: usize,
    /// In the order in which they were run. Their numbers do not give that once the clock has been wrong.
    epochs: VecDeque<(Epoch, RoaringBitmap)>,
    /// The names that have yet to be given to the disk.
    unwritten: BTreeMap<Epoch, RoaringBitmap>,
    /// Whom earlier lives wrote down, and those of epochs that this one slept through. These say nothing of which epochs are kept whole.
    earlier: BTreeMap<Epoch, RoaringBitmap>,
}

impl Witness {
    pub(crate) fn new(spec: &Spec, kept_slots: usize) -> Self {
        let (epochs, unwritten, earlier) = Default::default();
        Self { spec: spec.clone(), room: Self::room(spec, kept_slots), epochs, unwritten, earlier }
    }

    /// How many epochs it keeps.
    pub(crate) fn room(spec: &Spec, kept_slots: usize) -> usize {
        kept_slots.div_ceil(spec.slots_per_epoch as usize) + 2
    }

    /// Takes the votes that earlier lives have left on the disk. Nobody waits for a node that has restarted, unless it
    /// is the key's operator, so only a name keeps such a vote from being denied.
    pub(crate) fn restore(&mut self, votes: impl IntoIterator<Item = (Slot, ValidatorIndex)>) {
        for (slot, validator) in votes {
            self.earlier.entry(self.spec.epoch_of(slot)).or_default().insert(validator.0);
        }
    }

    /// The same for what they have [written](Self::take_unwritten).
    pub(crate) fn restore_names(&mut self, names: Vec<(Slot, RoaringBitmap)>) {
        for (slot, names) in names {
            *self.earlier.entry(self.spec.epoch_of(slot)).or_default() |= names;
        }
    }

    /// These have voted in this slot, or may have.
    pub(crate) fn note(&mut self, slot: Slot, validators: impl IntoIterator<Item = ValidatorIndex>) {
        let epoch = self.spec.epoch_of(slot);
        let at = self.epochs.iter().rposition(|(kept, _)| *kept == epoch).unwrap_or_else(|| {
            self.epochs.push_back((epoch, RoaringBitmap::new()));
            self.epochs.len() - 1
        });
        let new = validators.into_iter().map(|it| it.0).filter(|it| self.epochs[at].1.insert(*it));
        self.unwritten.entry(epoch).or_default().extend(new);
        if self.epochs.len() > self.room
            && let Some((oldest, _)) = self.epochs.pop_front()
        {
            self.unwritten.remove(&oldest);
        }
    }

    /// Those who have been noted since the last call, by their epoch's first slot. Each comes once in an epoch.
    pub(crate) fn take_unwritten(&mut self) -> Vec<(Slot, RoaringBitmap)> {
        let new = std::mem::take(&mut self.unwritten).into_iter().filter(|(_, names)| !names.is_empty());
        new.map(|(epoch, names)| (self.spec.first_slot(epoch), names)).collect()
    }

    /// Their votes for `slot` have come in slot `now`, which may be any other. Askers may have had their answer about
    /// that epoch, and the keys are running now, so the running epoch names them too.
    pub(crate) fn note_untimely(&mut self, slot: Slot, now: Slot, validators: &[ValidatorIndex]) {
        self.note(now, validators.iter().copied());
        self.note_for_its_epoch(slot, now, validators.iter().copied());
    }

    /// The same without the running epoch. One that is not kept, running or next must not push out one that was run, nor
    /// pass for one that is kept whole.
    pub(crate) fn note_for_its_epoch(
        &mut self,
        slot: Slot,
        now: Slot,
        validators: impl Iterator<Item = ValidatorIndex>,
    ) {
        if self.has_place_for(slot, now) {
            self.note(slot, validators);
        } else if self.may_note(slot, now) {
            let epoch = self.spec.epoch_of(slot);
            let named = self.earlier.entry(epoch).or_default();
            self.unwritten
                .entry(epoch)
                .or_default()
                .extend(validators.map(|it| it.0).filter(|it| named.insert(*it)));
            if self.earlier.len() > 2 * self.room {
                self.earlier.pop_first();
            }
        }
    }

    /// In any epoch that it keeps.
    pub(crate) fn all_named(&self) -> RoaringBitmap {
        self.epochs
            .iter()
            .map(|(_, named)| named)
            .chain(self.earlier.values())
            .fold(RoaringBitmap::new(), |all, it| all | it)
    }

    /// Whether anybody may still ask about the slot's epoch.
    pub(crate) fn may_note(&self, slot: Slot, now: Slot) -> bool {
        let kept_slots = self.room as u64 * self.spec.slots_per_epoch;
        self.has_place_for(slot, now) || now.since(slot).is_some_and(|age| age < kept_slots)
    }

    fn has_place_for(&self, slot: Slot, now: Slot) -> bool {
        let [epoch, running] = [slot, now].map(|it| self.spec.epoch_of(it));
        [running, running + 1].contains(&epoch) || self.epochs.iter().any(|(kept, _)| *kept == epoch)
    }

    /// None until the slot has ended. `now` is the Unix time, and the process has [surely](sure_uptime) run for `uptime`.
    pub(crate) fn answer(
        &self,
        question: Question,
        (now, uptime): (Duration, Duration),
        estranged: Option<NodeId>,
    ) -> Option<Answer> {
        self.spec.slot_at(now).filter(|running| question.slot < *running)?;
        let epoch = self.spec.epoch_of(question.slot);
        let has_run = |slot: &Slot| now.saturating_sub(uptime) <= self.spec.slot_start(*slot);
        let named = self.epochs.iter().rfind(|(kept, _)| *kept == epoch);
        // With no entry it has stood still for the whole epoch, unless that entry has been dropped.
        let is_kept = named.is_some()
            || self.epochs.len() < self.room
            || self.epochs.front().is_some_and(|(oldest, _)| *oldest < epoch);
        let is_whole = has_run(&self.spec.first_slot(epoch)) && is_kept;
        let last_slots = (1..=u64::from(MOST_SLOTS_RUN))
            .filter_map(|steps| question.slot.checked_sub(steps * slots_per_step(&self.spec) - 1));
        let named = named.map(|(_, named)| named);
        let with_earlier =
            self.earlier.get(&epoch).map(|it| named.map_or_else(|| it.clone(), |named| named | it));
        let mut named = with_earlier.as_ref().or(named).map(|named| named.range(question.from..));
        Some(Answer {
            question,
            is_whole,
            slots_run: last_slots.take_while(|slot| is_kept && !is_whole && has_run(slot)).count() as u8,
            estranged,
            lost: None,
            heard: None,
            validators: std::iter::from_fn(|| named.as_mut()?.next_range()).take(RUNS_PER_PAGE).collect(),
        })
    }
}
