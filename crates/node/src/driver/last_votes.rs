//! Tells a vote that comes very late from a repeat of an old one, which anyone can make.

use roaring::RoaringTreemap;
use types::{Slot, ValidatorIndex};

#[derive(Default)]
pub(super) struct LastVotes {
    /// The slots in which this process would have counted any vote.
    witnessed: RoaringTreemap,
    /// For each validator, the slot after its last vote that was counted or proved.
    next: Vec<Slot>,
}

impl LastVotes {
    pub(super) fn witnessed(&mut self, slot: Slot) {
        self.witnessed.insert(slot.0);
    }

    /// The `voters` must be in the registry.
    pub(super) fn note(&mut self, slot: Slot, voters: impl Iterator<Item = ValidatorIndex>) {
        for voter in voters.map(ValidatorIndex::index) {
            self.next.resize(self.next.len().max(voter + 1), Slot(0));
            self.next[voter] = self.next[voter].max(slot + 1);
        }
    }

    /// Whether such a vote was not counted, and is later than all that this node has had of the key.
    pub(super) fn is_news(&self, slot: Slot, voter: ValidatorIndex) -> bool {
        self.witnessed.contains(slot.0) && self.next.get(voter.index()).is_none_or(|next| *next <= slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_is_news_once_if_its_slot_was_witnessed_and_no_later_one_is_known() {
        let (mut last, [key, idle]) = (LastVotes::default(), [3, 9].map(ValidatorIndex));
        [5, 6, 7, 9].into_iter().for_each(|slot| last.witnessed(Slot(slot)));
        let news =
            |last: &LastVotes, it| Vec::from_iter((0..12).filter(|slot| last.is_news(Slot(*slot), it)));
        [6, 5].into_iter().for_each(|slot| last.note(Slot(slot), [key].into_iter()));
        assert_eq!([key, idle].map(|it| news(&last, it)), [vec![7, 9], vec![5, 6, 7, 9]]);
    }
}
