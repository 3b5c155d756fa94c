//! How many members and how much stake each committee of a slot has, by which a builder can tell how full an aggregate is.

use std::sync::Arc;

use certificate::Stake;
use chain::{EpochInfo, Stakes};
use types::{Hash256, Slot};

use super::source::committees_of;
use crate::handle::Handle;
use crate::replaced::{Dated, SlotState, as_root};

/// By committee: its members, and their stake if that is known.
pub(crate) type Sizes = Arc<[(usize, Option<Stake>)]>;
/// All that they depend on: the slot, its seed, and what decides its stakes.
pub(crate) type SizesKey = (Slot, Hash256, Option<Hash256>);

/// What they are worked out from.
pub(crate) struct Sizing {
    pub(crate) key: SizesKey,
    info: EpochInfo,
    stakes: Option<Stakes>,
}

impl Handle {
    /// None unless the node is sure that its aggregates are of the chain's committees. It asks a beacon node for no balances,
    /// since remote signers read aggregates in every slot.
    pub(crate) fn sizing(&self, slot: Slot) -> Option<Sizing> {
        let Dated { info, replacements } = self
            .dated_epoch(slot)
            .filter(|it| self.slot_state(slot) == SlotState::Current && self.was_run_by(slot, &it.info))?;
        let (stakes, decider) = match self.beacon_chain() {
            None => Some((info.registry.validators().stakes().clone(), as_root(replacements))),
            Some(chain) => chain.balances.held(&chain.feed, slot),
        }
        .unzip();
        Some(Sizing { key: (slot, info.seed, decider), info, stakes })
    }
}

impl Sizing {
    /// This shuffles if the slot's epoch is older than the last.
    pub(crate) fn sizes(&self, node: &Handle) -> Sizes {
        let slot = self.key.0;
        let size = |members: &[_]| {
            (members.len(), self.stakes.as_ref().map(|stakes| members.iter().map(|it| stakes.of(*it)).sum()))
        };
        committees_of(node, slot, &self.info).of_slot(slot).map(size).collect()
    }
}
