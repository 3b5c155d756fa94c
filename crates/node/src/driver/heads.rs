//! Notices, while a slot runs, that most of the roster does not know our head, and so can count no vote for it.
//!
//! Such peers agree with a node that lacks those votes. So from one-third slot on, a roster node lists the values that
//! it knows in its first frame to each peer, and again whenever that list changes. Those that its chain has given come first.

use std::collections::VecDeque;

use protocol::Peer;
use rustc_hash::{FxHashMap, FxHashSet};
use types::{NodeId, Slot};

use crate::inquiry::closing::ValueTag;

/// The extension's first byte and its number.
const HEAD: [u8; 2] = [0x10, 65];
/// Earlier releases cut a list of this length, in the order in which they learnt the values, so it may lack their head.
const CUT_ANYWHERE: usize = 42;
/// Their length then takes one byte.
const MOST_TAGS: usize = CUT_ANYWHERE - 1;
/// It goes by so many peers, those that were heard last, since an older word may no longer hold.
const PEERS: usize = 16;

pub(super) fn extension(known: impl Iterator<Item = ValueTag>) -> Vec<u8> {
    let tags = Vec::from_iter(known.take(MOST_TAGS).flatten());
    [&HEAD[..], &[tags.len() as u8], &tags].concat()
}

/// The lists of one slot.
#[derive(Default)]
pub(super) struct Heads {
    slot: Slot,
    /// Each roster peer's last.
    lists: FxHashMap<NodeId, Vec<ValueTag>>,
    /// Newest first.
    heard: VecDeque<NodeId>,
    /// The edition of ours, and who has been sent it.
    told: (usize, FxHashSet<Peer>),
}

impl Heads {
    fn turn_to(&mut self, slot: Slot) {
        if self.slot != slot {
            *self = Self { slot, ..Self::default() };
        }
    }

    /// Those who have been sent this `edition` of our list.
    pub(super) fn told(&mut self, slot: Slot, edition: usize) -> &mut FxHashSet<Peer> {
        self.turn_to(slot);
        if std::mem::replace(&mut self.told.0, edition) != edition {
            self.told.1.clear();
        }
        &mut self.told.1
    }

    /// Takes the `items` of a frame, from where the extension would be.
    pub(super) fn note(&mut self, from: NodeId, slot: Slot, items: &[u8]) {
        self.turn_to(slot);
        self.heard.retain(|node| *node != from);
        self.heard.truncate(PEERS - 1);
        self.heard.push_front(from);
        let rest = items.strip_prefix(&HEAD).and_then(<[u8]>::split_first);
        let tags = rest.and_then(|(length, rest)| rest.get(..usize::from(*length)));
        self.lists.extend(tags.map(|it| (from, it.as_chunks().0.to_vec())));
    }

    /// Whether most do not know this `head`. A roster node counts itself.
    pub(super) fn is_rare(&self, slot: Slot, head: ValueTag, us: Option<NodeId>) -> bool {
        let lists = self.heard.iter().filter_map(|node| self.lists.get(node));
        let without_it = lists.filter(|list| list.len() != CUT_ANYWHERE && !list.contains(&head)).count();
        slot == self.slot && 2 * without_it > self.heard.len() + usize::from(us.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_is_rare_while_most_of_the_peers_that_were_heard_last_list_only_other_values() {
        let (mut heads, [ours, other]) = (Heads::default(), [[1; 3], [2; 3]]);
        let mut hear = |node, slot, items: &[u8]| {
            heads.note(NodeId(node), Slot(slot), items);
            heads.is_rare(Slot(slot), ours, Some(NodeId(0)))
        };
        let list = |tags: &[ValueTag]| extension(tags.iter().copied());
        assert!(!hear(1, 7, &list(&[])) && !hear(1, 7, &list(&[])));
        assert!(hear(2, 7, &list(&[other])) && hear(2, 7, &[]));
        assert!(!hear(2, 7, &list(&[other, ours])) && !hear(2, 7, &[]));
        assert!(hear(2, 7, &list(&[])) && !hear(2, 8, &list(&[])));
        assert!(!hear(1, 8, &list(&[other])[..5]));
    }

    #[test]
    fn a_full_list_shows_that_a_head_is_unknown_unless_an_earlier_release_has_cut_it() {
        let cut_anywhere = [&HEAD[..], &[126], &[2; 126]].concat();
        for (list, is_rare) in [(extension([[2; 3]; 70].into_iter()), true), (cut_anywhere, false)] {
            let mut heads = Heads::default();
            heads.note(NodeId(1), Slot(7), &list);
            assert_eq!(heads.is_rare(Slot(7), [1; 3], None), is_rare);
        }
    }
}
