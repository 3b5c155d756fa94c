//! How [floors](super::floors) bind a record, and what in a record must become one.

use roaring::MultiOps;
use types::{Epoch, Slot, Spec};

use super::history::History;
use super::{Floor, Floors, KeyId, KeySet, Record};

impl Record {
    /// Makes it refuse and export as if it held these too, for as long as it is open.
    pub fn hold_to(&mut self, floors: Floors) {
        for (name, Floor { vote, block, seal }) in floors.iter() {
            let key = self.enrol(&name);
            let kept = &mut self.history.kept;
            vote.inspect(|span| _ = kept.votes.entry(*span).or_default().insert(key));
            kept.blocks.extend(block.map(|slot| (key, slot)));
            seal.inspect(|slot| _ = kept.seals.entry(*slot).or_default().insert(key));
        }
        self.floors = floors;
    }

    /// The keys whose imported history has a vote for this target or a later one.
    pub(crate) fn imported_from(&self, spec: &Spec, target: Epoch) -> KeySet {
        let History { marks, kept, .. } = &self.history;
        // Lower marks may be of its own votes.
        let imported = marks.votes.iter().filter(|(span, _)| span.target > spec.epoch_of(marks.first_slot));
        imported.chain(&kept.votes).filter(|(span, _)| span.target >= target).map(|(_, keys)| keys).union()
    }

    /// The marks beyond the slot `now`. The restart horizon would not make up for their loss.
    pub(crate) fn marks_ahead(&self, spec: &Spec, now: Option<Slot>) -> Floors {
        let (marks, epoch) = (&self.history.marks, now.map(|slot| spec.epoch_of(slot)));
        let votes = marks.votes.iter().filter(|(span, _)| Some(span.target) > epoch);
        let votes = votes.flat_map(|(span, keys)| keys.iter().map(|key| (key, Some(*span), None)));
        let blocks = marks.blocks.iter().filter(|(_, slot)| Some(**slot) > now);
        let named =
            |(key, vote, block): (KeyId, _, _)| Some((self.name_of(key)?, Floor { vote, block, seal: None }));
        votes.chain(blocks.map(|(key, slot)| (*key, None, Some(*slot)))).filter_map(named).collect()
    }
}
