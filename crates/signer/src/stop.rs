//! The note by which a life that begins in the slot in which the last one ended need not sit out the epoch.
//!
//! A signer writes it in slot `S` with that slot's vote, and again if it stops in good order. It names keys that could
//! vote in `S + 1`, and that from then on cast nothing new up to `S`. So any disk that has the note has all the votes that
//! this life cast with them until `S` ended. A life that finds the note and also began in `S` knows that nothing is
//! missing since, even on an old disk: no life had come to `S + 1`, and any in between began and ended in `S`, and so
//! signed nothing new. Once `S + 1` has begun that no longer follows, and the note is worth nothing.

use types::Slot;

use crate::record::{KeySet, Row, Stop};
use crate::{RecordError, Scheme, Signer};

impl<S: Scheme> Signer<S> {
    /// Ends this life. To drop the signer is as safe, and may cost the next life more votes.
    pub fn stop(mut self) {
        let has_note = self.horizon.current().is_some_and(|slot| self.note(slot, &KeySet::new()));
        // A record that is found to be gone is made anew only by the next write.
        if (has_note || self.record.has_failed)
            && let Err(error) = self.record.sync()
            && has_note
        {
            tracing::warn!(%error, "could not note the stop, so a start in this epoch will sit it out");
        }
        self.note_last_signed();
    }

    /// Claims the note with a slot's own vote, in case of a crash. It leaves out the keys with a duty in this epoch that
    /// is neither done nor barred, since a client may still ask for that. One of the last epoch is given up, for the sake of
    /// that key's next. Returns whether there is a note to sync.
    pub(crate) fn note_voted(&mut self, slot: Slot) -> bool {
        let mut yet_to_vote = KeySet::new();
        let first = self.horizon.first_vote().max(self.spec.first_slot(self.spec.epoch_of(slot)));
        for (at, plan) in self.plans.range(..=slot).filter(|(at, _)| **at >= first) {
            let barred = self.arrivals.lots().filter(|(_, it)| *at < it.first_vote()).map(|(lot, _)| lot);
            let settled = self.record.votes(*at).map(|(_, voted)| voted).chain(barred);
            yet_to_vote |= settled.fold(plan.on_duty.clone(), |open, keys| open - keys);
        }
        self.horizon.current() == Some(slot) && self.note(slot, &yet_to_vote)
    }

    /// Returns whether a note would save anything, and has been claimed.
    fn note(&mut self, slot: Slot, left_out: &KeySet) -> bool {
        let next_slot = slot.saturating_add(1);
        // Another signer of a shared record may yet vote in this slot.
        if self.record.is_shared()
            || !self.horizon.saves_by_resuming(next_slot)
            || next_slot < self.noted.next_slot
        {
            return false;
        }
        let (held, mut lowest_source) = (self.keyring.ids(), 0);
        let mut keys = &held - left_out;
        for (lot, horizon) in self.arrivals.lots().chain([(&held, &mut self.horizon)]) {
            horizon.read_clock();
            if horizon.first_vote() > next_slot {
                keys -= lot;
            } else if !lot.is_disjoint(&keys) {
                lowest_source = lowest_source.max(horizon.lowest_source());
            }
        }
        // With no keys, the record may not even have been read.
        if keys.is_empty() {
            return false;
        }
        if self.noted.next_slot < next_slot {
            self.noted = Stop { next_slot, ..Stop::default() };
        }
        // An earlier note of this slot may be the one on the disk that the next life finds.
        self.noted.keys |= &keys;
        self.record.note(Stop { next_slot, keys, lowest_source: Some(lowest_source) });
        true
    }

    /// Takes keys that leave, or have been away, out of the note, which knows nothing of what they sign elsewhere.
    pub(crate) fn strike_from_note(&mut self, keys: &KeySet) -> Result<(), RecordError> {
        if let Some(stop) = self.record.last_stop.clone().filter(|stop| !stop.keys.is_disjoint(keys)) {
            self.record.note(Stop { keys: &stop.keys - keys, ..stop });
        }
        // An earlier try may have got no further than memory.
        if keys.is_empty() { Ok(()) } else { self.record.sync_row(Row::Stop) }
    }

    /// Takes up the note of the record that has just been read. The keys that it does not name have just arrived.
    pub(crate) fn resume(&mut self) {
        let Some(Stop { next_slot, keys, lowest_source }) = &self.record.last_stop else { return };
        let others = self.keyring.ids() - keys;
        if !others.is_empty() {
            self.arrivals.add(others, self.horizon.clone());
        }
        self.horizon.resume(*next_slot, *lowest_source);
    }
}
