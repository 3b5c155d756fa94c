//! The blocks that keys have signed, and the rule for the next: one a slot, in rising slots.
//!
//! That is EIP-3076's "minimal" strategy, so a key's highest slot is all that pruning and an export must keep.

use types::{Hash256, Slot};

use super::{KeyId, Record, Row};
use crate::Refusal;

impl Record {
    /// Claims the block with this signing root, if the key may sign it. `barred` refuses only a new one.
    pub(crate) fn claim_block(
        &mut self,
        key: KeyId,
        slot: Slot,
        root: Hash256,
        barred: Option<Refusal>,
    ) -> Result<(), Refusal> {
        let barred = self.may_sign(key).err().or(barred);
        let history = &mut self.history;
        if let Some(signed) = history.blocks.get(&slot).and_then(|blocks| blocks.get(&key)) {
            return if *signed == root.0 { Ok(()) } else { Err(Refusal::DoubleBlock) };
        }
        if let Some(highest) = history.highest_block(key).filter(|highest| slot <= *highest) {
            return Err(Refusal::BelowLastBlock { highest });
        }
        if slot < history.marks.first_slot {
            return Err(Refusal::TooOld);
        }
        barred.map_or(Ok(()), Err)?;
        history.blocks.entry(slot).or_default().insert(key, root.0);
        self.unsynced.insert(Row::Blocks(slot));
        Ok(())
    }
}
