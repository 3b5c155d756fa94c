//! Aggregates as they leave the node, by HTTP, event stream or [`Handle`]: always with a mark of what they are worth.
//!
//! A node owes its readers the votes on its own side of a cut, and must not pass them off as all that there are.

use std::ops::Deref;
use std::sync::Arc;

use protocol::CommitteeIndex;
use types::Slot;

use crate::history::{Held, Standing};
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
    /// still catching up with it, or if it has ended and the node was not there for it.
    pub async fn aggregates(&self, slot: Slot) -> Result<Option<Aggregates>, Busy> {
        Ok(self.held(slot).await?.or_else(|| self.restored(slot)).and_then(|held| self.served(slot, held)))
    }

    /// The same, for some committees only.
    pub async fn aggregates_of(
        &self,
        slot: Slot,
        committees: Vec<CommitteeIndex>,
    ) -> Result<Option<Aggregates>, Busy> {
        let restored = || Some(self.restored(slot)?.only(&committees));
        let held = self.held_of(slot, committees.clone()).await?.or_else(restored);
        Ok(held.and_then(|held| self.served(slot, held)))
    }

    /// What is held of `slot` with its mark, if that may be given out as the slot's.
    pub(crate) fn served(&self, slot: Slot, held: Held) -> Option<Aggregates> {
        let (witnessed, overlapping) = (self.is_witnessed(slot, &held), held.overlapping.clone());
        held.served().map(|best| Aggregates { best, overlapping, witnessed })
    }

    /// Whether it is ready, and nothing so far says that votes of the running slot pass it by.
    pub(crate) fn is_witnessing(&self) -> bool {
        self.pulse().is_some_and(|it| it.is_ready && it.is_witnessing)
    }

    pub(crate) fn is_witnessed(&self, slot: Slot, held: &Held) -> bool {
        let has_seen_it = match held.standing {
            Standing::Running => {
                self.is_witnessing()
                    && !self.beacon_chain().is_some_and(|chain| chain.may_be_reshuffled(slot))
            }
            standing => standing == Standing::Witnessed,
        };
        has_seen_it && held.estranged.is_none() && held.overlapping.is_empty()
    }
}
