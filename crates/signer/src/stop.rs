//! A stop in good order, after which a start in the same slot need not sit out the epoch.
//!
//! A signer that stops in slot `S` notes that in its record, with the keys that could have voted in `S + 1`. The record
//! then holds all their votes of that epoch. A life that finds the note and also began in `S` knows that it still does,
//! even on an old disk: any life in between began and ended in `S`, and so signed nothing new. Once `S + 1` has begun
//! that no longer follows, and the note is worth nothing.

use crate::record::Stop;
use crate::{Scheme, Signer};

impl<S: Scheme> Signer<S> {
    /// Ends this life. To drop the signer is as safe, and may cost the next life more votes.
    pub fn stop(mut self) {
        let Some(next_slot) = self.horizon.current().map(|slot| slot.saturating_add(1)) else { return };
        let mut keys = self.keyring.ids();
        for (lot, horizon) in self.arrivals.lots().chain([(&self.keyring.ids(), &mut self.horizon)]) {
            horizon.read_clock();
            if horizon.first_vote() > next_slot {
                keys -= lot;
            }
        }
        // With no keys, the record may not even have been read.
        if !keys.is_empty()
            && self.horizon.saves_by_resuming(next_slot)
            && let Err(error) = self.record.close(Stop { next_slot, keys })
        {
            tracing::warn!(%error, "could not note the stop, so a start in this epoch will sit it out");
        }
    }

    /// Takes up the note of the record that has just been read. The keys that it does not name have just arrived.
    pub(crate) fn resume(&mut self) {
        let Some(Stop { next_slot, keys }) = self.record.last_stop.take() else { return };
        let others = self.keyring.ids() - keys;
        if !others.is_empty() {
            self.arrivals.add(others, self.horizon.clone());
        }
        self.horizon.resume(next_slot);
    }
}
