//! Reads what earlier lives have left in the files.

use std::cmp::Reverse;

use roaring::RoaringBitmap;
use types::{Fork, SingleAttestation, Slot};

use super::files::Files;
use super::records::{KeptForward, KeptQuorum, KeptSlot, KeptVote};
use crate::best::holds_all;
use crate::history::Ended;

/// What earlier lives have left.
#[derive(Default)]
pub(crate) struct Left {
    pub(crate) votes: Vec<KeptVote>,
    pub(crate) forwards: Vec<(Slot, Vec<KeptForward>)>,
    /// Oldest first.
    pub(crate) slots: Vec<(Slot, Ended)>,
    /// What they had of slots with no final result, and what readers were given while the last few ran.
    pub(crate) served: Vec<(Slot, Ended)>,
    /// Oldest first.
    pub(crate) quorums: Vec<KeptQuorum>,
    /// Whose votes entered through them, by each epoch's first slot.
    pub(crate) names: Vec<(Slot, RoaringBitmap)>,
    /// Those that each slot was [run under](crate::slot_forks), oldest first. Earlier releases wrote none.
    pub(crate) forks: Vec<(Slot, Vec<Fork>)>,
    /// Confirmed singles that a beacon chain [was not known to have](crate::hand_over) two slots later.
    pub(crate) left_over: Vec<SingleAttestation>,
    /// The latest record of witnessed slots and each validator's last vote. Earlier releases wrote none.
    pub(crate) last_votes: Option<Vec<u8>>,
}

impl Left {
    /// Also gives what readers got of running slots, which is yet to be [added](Self::add_served).
    pub(super) fn read(
        [votes, forwards, slots, partial, served, quorums, names, forks, left_over, last_votes]: [&mut Files;
            10],
    ) -> (Self, Vec<(Slot, Ended)>) {
        let votes = votes.read::<Vec<KeptVote>>().into_iter().flat_map(|(_, votes)| votes).collect();
        let decode =
            |(slot, bytes): (_, Vec<u8>)| Some((slot, RoaringBitmap::deserialize_from(&*bytes).ok()?));
        let names = names.read().into_iter().filter_map(decode).collect();
        let quorums = quorums.read().into_iter().map(|(_, quorum)| quorum).collect();
        let decode = |(slot, json): (_, Vec<u8>)| Some((slot, serde_json::from_slice(&json).ok()?));
        let forks = forks.read().into_iter().filter_map(decode).collect();
        (
            Self {
                votes,
                forwards: forwards.read(),
                slots: read_slots(slots),
                served: read_slots(partial),
                quorums,
                names,
                forks,
                left_over: left_over.read::<Vec<_>>().into_iter().flat_map(|(_, singles)| singles).collect(),
                last_votes: last_votes.read().pop().map(|(_, bytes)| bytes),
            },
            read_slots(served),
        )
    }

    /// Tells whether that has a vote which no other record of the slot has.
    pub(super) fn add_served(&mut self, slot: Slot, served: &Ended) -> bool {
        let holds_it = |(of, it): &(Slot, Ended)| {
            (*of, it.committees) == (slot, served.committees) && holds_all(&it.aggregates, &served.aggregates)
        };
        let is_new = !self.slots.iter().chain(&self.served).any(holds_it);
        add_line(&mut self.served, slot, served.clone());
        is_new
    }

    /// Takes in another builder's folder. Of two records of one slot, that with more votes comes first.
    pub(super) fn add(&mut self, other: Left) {
        self.votes.extend(other.votes);
        self.names.extend(other.names);
        self.forks.extend(other.forks);
        self.left_over.extend(other.left_over);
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
    let mut slots = Vec::new();
    files.read::<KeptSlot>().into_iter().for_each(|(slot, line)| add_line(&mut slots, slot, line.into()));
    slots
}

fn add_line(slots: &mut Vec<(Slot, Ended)>, slot: Slot, line: Ended) {
    let older = slots.extract_if(.., |(of, _)| *of == slot).map(|(_, older)| older);
    let all = older.fold(line, Ended::and);
    slots.push((slot, all));
}
