//! A slot's own votes, in little memory. A node may run a million validators, and nearly all of them fare alike.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::ValidatorIndex;

use super::vote::{OwnVote, Place};

#[derive(Clone, Default)]
pub(crate) struct Votes {
    /// Each one's place, and all else, which votes that were entered in a row share.
    entries: FxHashMap<ValidatorIndex, Entry>,
    last: Arc<OwnVote>,
}

type Entry = (Place, Arc<OwnVote>);

fn unpack((place, rest): &Entry) -> OwnVote {
    OwnVote { place: *place, ..OwnVote::clone(rest) }
}

fn pack(mut vote: OwnVote, last: &mut Arc<OwnVote>) -> Entry {
    let place = std::mem::take(&mut vote.place);
    if **last != vote {
        *last = Arc::new(vote);
    }
    (place, last.clone())
}

impl Votes {
    pub(crate) fn get(&self, validator: &ValidatorIndex) -> Option<OwnVote> {
        self.entries.get(validator).map(unpack)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&ValidatorIndex, OwnVote)> {
        self.entries.iter().map(|(validator, entry)| (validator, unpack(entry)))
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = OwnVote> {
        self.entries.values().map(unpack)
    }

    pub(super) fn count(&self) -> usize {
        self.entries.len()
    }

    /// Changes a validator's vote. One that is new is entered only if its `place` is given.
    pub(super) fn change(
        &mut self,
        validator: ValidatorIndex,
        place: Option<Place>,
        change: impl FnOnce(&mut OwnVote),
    ) {
        let new = || place.map(|place| OwnVote { place, ..OwnVote::default() });
        if let Some(mut vote) = self.get(&validator).or_else(new) {
            change(&mut vote);
            self.entries.insert(validator, pack(vote, &mut self.last));
        }
    }

    /// Changes every vote, and keeps those for which `change` gives true.
    pub(super) fn retain(&mut self, mut change: impl FnMut(&ValidatorIndex, &mut OwnVote) -> bool) {
        self.entries.retain(|validator, entry| {
            let mut vote = unpack(entry);
            let stays = change(validator, &mut vote);
            if vote != unpack(entry) {
                *entry = pack(vote, &mut self.last);
            }
            stays
        });
    }
}

#[cfg(test)]
mod tests {
    use rustc_hash::FxHashSet;

    use super::*;

    /// The ledger keeps four such slots, and the node's ceiling has 320 bytes for each validator.
    #[test]
    fn a_million_votes_that_come_in_batches_take_under_60_bytes_each() {
        let mut votes = Votes::default();
        for validator in ValidatorIndex::all(1_000_000) {
            let place = Place { committee: validator.0 / 15_625, position: validator.0 % 15_625 };
            votes.change(validator, Some(place), |vote| vote.submitted_ms = Some(place.committee));
        }
        let shared = FxHashSet::from_iter(votes.entries.values().map(|(_, rest)| Arc::as_ptr(rest)));
        let bytes = votes.entries.capacity() * size_of::<(ValidatorIndex, Entry)>()
            + shared.len() * size_of::<OwnVote>();
        assert!(bytes < 60_000_000, "{bytes}");
        let vote = votes.get(&ValidatorIndex(31_251)).unwrap();
        assert_eq!((vote.place, vote.submitted_ms), (Place { committee: 2, position: 1 }, Some(2)));
    }
}
