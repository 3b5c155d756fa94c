//! The values that a chain has given for its last slots.

use std::collections::BTreeMap;
use std::time::Duration;

use types::{AttestationData, Slot, Spec};

use super::error::{FeedError, invalid};
use super::update::SlotUpdate;

/// As long as a node keeps a slot's aggregates.
pub(super) const SLOTS_KEPT: usize = 64;
/// Rival heads in one slot. Each costs every node a tally for each committee.
const MAX_VALUES: usize = 16;
/// The chain's clock may be 250 ms fast, and ours 250 ms slow.
const CLOCK_MARGIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Values(BTreeMap<Slot, OfSlot>);

struct OfSlot {
    /// The latest head is first.
    all: Vec<AttestationData>,
    first_head: Option<AttestationData>,
}

impl Values {
    /// `now` is the node's clock.
    pub(super) fn take(&mut self, spec: &Spec, update: SlotUpdate, now: Duration) -> Result<(), FeedError> {
        let SlotUpdate { slot, values: given } = update;
        if spec.slot_at(now + CLOCK_MARGIN) < Some(slot) {
            return Err(invalid(
                "slot",
                format!("{slot} has not begun by this node's clock; check both clocks"),
            ));
        }
        let epoch = spec.epoch_of(slot);
        let fits = |it: &AttestationData| {
            it.slot == slot
                && spec.check_index(it).is_ok()
                && spec.target_of(it) == epoch
                && it.source.epoch <= epoch
        };
        if let Some(at) = given.iter().position(|value| !fits(value)) {
            let problem = format!(
                "it needs slot {slot}, index 0 (or 1 from Gloas on), target epoch {epoch} and no later source; or give just 32 bytes of the chain's own"
            );
            return Err(invalid(&format!("values[{at}]"), problem));
        }
        let mut all = Vec::new();
        for value in given.into_iter().chain(self.of(slot)) {
            if !all.contains(&value) {
                all.push(value);
            }
            if all.len() > MAX_VALUES {
                return Err(invalid("values", format!("a slot can have {MAX_VALUES} in all")));
            }
        }
        let first_head = self.first_head(slot).or_else(|| all.first().cloned());
        self.0.insert(slot, OfSlot { all, first_head });
        if self.0.len() > SLOTS_KEPT {
            self.0.pop_first();
        }
        Ok(())
    }

    pub(super) fn of(&self, slot: Slot) -> Vec<AttestationData> {
        self.0.get(&slot).map(|it| it.all.clone()).unwrap_or_default()
    }

    pub(super) fn first_head(&self, slot: Slot) -> Option<AttestationData> {
        self.0.get(&slot)?.first_head.clone()
    }

    /// The updates that give the latest slot again.
    pub(super) fn latest(&self) -> Vec<SlotUpdate> {
        let Some((&slot, OfSlot { all, first_head })) = self.0.last_key_value() else { return Vec::new() };
        [first_head.as_slice(), all].map(|values| SlotUpdate { slot, values: values.into() }).into()
    }
}
