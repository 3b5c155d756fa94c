//! Aggregates as they leave the node, by HTTP, event stream or [`Handle`]: always with a mark of what they are worth.
//!
//! A node owes its readers the votes on its own side of a cut, and must not pass them off as all that there are.

use std::ops::Deref;
use std::sync::Arc;

use protocol::CommitteeIndex;
use types::Slot;

use crate::history::Held;
use crate::{Best, Busy, Handle};

/// A slot's best aggregates, by committee. It dereferences to them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Aggregates {
    /// One for each committee and value.
    pub best: Arc<[Best]>,
    /// Those from before a restart that overlap one of `best` in part, and so could not be added to it.
    pub overlapping: Arc<[Best]>,
    /// If false, more may have voted than this node could learn, as when it is cut off. Ask another node too.
    pub witnessed: bool,
}

impl Deref for Aggregates {
    type Target = [Best];

    fn deref(&self) -> &[Best] {
        &self.best
    }
}

impl Handle {
    /// A slot's best aggregates, by committee. None if the slot is too old or has not been prepared, if the node is
    /// still catching up with it, if it has ended and the node was not there for it, or if its votes are overdue and the
    /// node has none and has not witnessed that. Just after its end this waits for the peers, for a second at most.
    pub async fn aggregates(&self, slot: Slot) -> Result<Option<Aggregates>, Busy> {
        Ok(self
            .compared(slot)
            .await?
            .or_else(|| self.restored(slot))
            .and_then(|held| self.served(slot, held)))
    }

    /// The same, for some committees only.
    pub async fn aggregates_of(
        &self,
        slot: Slot,
        committees: Vec<CommitteeIndex>,
    ) -> Result<Option<Aggregates>, Busy> {
        let restored = || Some(self.restored(slot)?.only(&committees));
        let held = self.compared_of(slot, committees.clone()).await?.or_else(restored);
        Ok(held.and_then(|held| self.served(slot, held)))
    }

    /// What is held of `slot` with its mark, if that may be given out as the slot's.
    pub(crate) fn served(&self, slot: Slot, held: Held) -> Option<Aggregates> {
        let (witnessed, overlapping) = (self.is_witnessed(slot, &held), held.overlapping.clone());
        let best = held.served().filter(|best| !best.is_empty() || self.may_say_none(slot, witnessed))?;
        Some(Aggregates { best, overlapping, witnessed })
    }
}
