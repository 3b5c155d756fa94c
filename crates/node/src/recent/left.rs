//! Reads what earlier lives have left in the files.

use std::cmp::Reverse;

use roaring::RoaringBitmap;
use types::Slot;

use super::files::Files;
use super::records::{KeptSlot, KeptVote};
use crate::history::Ended;

/// What earlier lives have left.
#[derive(Default)]
pub(crate) struct Left {
    pub(crate) votes: Vec<KeptVote>,
    /// Oldest first.
    pub(crate) slots: Vec<(Slot, Ended)>,
    /// What readers were given while the last few ran.
    pub(crate) served: Vec<(Slot, Ended)>,
    /// Whose votes entered through them, by each epoch's first slot.
    pub(crate) names: Vec<(Slot, RoaringBitmap)>,
}

impl Left {
    pub(super) fn read([votes, slots, served, names]: [&mut Files; 4]) -> Self {
        let votes = votes.read::<Vec<KeptVote>>().into_iter().flat_map(|(_, votes)| votes).collect();
        let decode =
            |(slot, bytes): (_, Vec<u8>)| Some((slot, RoaringBitmap::deserialize_from(&*bytes).ok()?));
        let names = names.read().into_iter().filter_map(decode).collect();
        Self { votes, slots: read_slots(slots), served: read_slots(served), names }
    }

    /// Takes in another builder's folder. Of two records of one slot, that with more votes comes first.
    pub(super) fn add(&mut self, other: Left) {
        self.votes.extend(other.votes);
        self.names.extend(other.names);
        for (ours, others) in [(&mut self.slots, other.slots), (&mut self.served, other.served)] {
            ours.extend(others);
            ours.sort_by_cached_key(|(slot, ended)| {
                (*slot, Reverse(ended.aggregates.iter().map(|best| best.bits.count()).sum::<usize>()))
            });
            let together =
                |all: &[(Slot, Ended)]| all.iter().cloned().reduce(|(slot, a), (_, b)| (slot, a.and(b)));
            *ours = ours.chunk_by(|a, b| a.0 == b.0).filter_map(together).collect();
        }
    }
}

/// Each slot once, with the votes of all its lines, in the order in which they were last written.
fn read_slots(files: &mut Files) -> Vec<(Slot, Ended)> {
    let mut slots = Vec::<(Slot, Ended)>::new();
    for (slot, line) in files.read::<KeptSlot>() {
        let older = slots.extract_if(.., |(of, _)| *of == slot).map(|(_, older)| older);
        let all = older.fold(Ended::from(line), Ended::and);
        slots.push((slot, all));
    }
    slots
}
