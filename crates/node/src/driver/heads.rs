//! Notices, while a slot runs, that most of the roster does not know our head, and so can count no vote for it.
//!
//! Such peers agree with a node that has no vote. So from one-third slot on, a roster node that has counted none lists in
//! each frame the values that it knows. One that has counted some shows their values by sending them.

use std::collections::VecDeque;

use types::{NodeId, Slot};

use crate::inquiry::closing::ValueTag;

/// The extension's first byte and its number.
const HEAD: [u8; 2] = [0x10, 65];
/// Their length then takes one byte.
const MOST_TAGS: usize = 42;
/// It goes by so many peers, those that were heard last, since an older word may no longer hold.
const PEERS: usize = 16;

pub(super) fn extension(known: impl Iterator<Item = ValueTag>) -> Vec<u8> {
    let tags = Vec::from_iter(known.take(MOST_TAGS).flatten());
    [&HEAD[..], &[tags.len() as u8], &tags].concat()
}

/// What roster peers have last listed in one slot, if anything.
#[derive(Default)]
pub(super) struct Heads {
    slot: Slot,
    /// Newest first.
    lists: VecDeque<(NodeId, Option<Vec<ValueTag>>)>,
}

impl Heads {
    /// Takes the `items` of a frame, from where the extension would be.
    pub(super) fn note(&mut self, from: NodeId, slot: Slot, items: &[u8]) {
        let is_same_slot = std::mem::replace(&mut self.slot, slot) == slot;
        self.lists.retain(|(node, _)| is_same_slot && *node != from);
        self.lists.truncate(PEERS - 1);
        let rest = items.strip_prefix(&HEAD).and_then(<[u8]>::split_first);
        let tags = rest.and_then(|(length, rest)| rest.get(..usize::from(*length)));
        self.lists.push_front((from, tags.map(|it| it.as_chunks().0.to_vec())));
    }

    /// Whether most do not know this `head`. A roster node counts itself.
    pub(super) fn is_rare(
        &self,
        slot: Slot,
        head: impl FnOnce() -> Option<ValueTag>,
        us: Option<NodeId>,
    ) -> bool {
        let lists = || self.lists.iter().filter_map(|(_, list)| list.as_ref()).filter(|_| slot == self.slot);
        let are_most = |peers: usize| 2 * peers > self.lists.len() + usize::from(us.is_some());
        are_most(lists().count())
            && head().is_some_and(|head| are_most(lists().filter(|it| !it.contains(&head)).count()))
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
            heads.is_rare(Slot(slot), || Some(ours), Some(NodeId(0)))
        };
        let list = |tags: &[ValueTag]| extension(tags.iter().copied());
        assert!(!hear(1, 7, &list(&[])) && !hear(1, 7, &list(&[])));
        assert!(hear(2, 7, &list(&[other])));
        assert!(!hear(2, 7, &list(&[other, ours])) && !hear(2, 7, &[]));
        assert!(hear(2, 7, &list(&[])) && !hear(2, 8, &list(&[])));
        assert!(!hear(1, 8, &list(&[other])[..5]));
    }
}
