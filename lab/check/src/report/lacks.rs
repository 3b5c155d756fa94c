//! Examples of votes that a node lacked, for whoever can trace them.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::record::NodeId;

/// How many of each kind are kept of a slot.
const EXAMPLES: usize = 100;

/// One vote that one node lacked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lack {
    /// Whether that was a late vote at the slot's end, and not an owed one at two-thirds slot.
    pub is_late: bool,
    /// The node.
    pub node: NodeId,
    /// The vote's committee.
    pub committee: u32,
    /// Its seat there.
    pub seat: u32,
}

/// In an order that is as good as drawn, so that a common cause tends to come first. No two of a kind have the same node
/// or the same vote.
pub(super) fn examples(mut all: Vec<Lack>) -> Vec<Lack> {
    all.sort_by_cached_key(|lack| FxBuildHasher.hash_one(lack));
    let of_kind = |is_late| {
        let (mut nodes, mut votes) = (FxHashSet::default(), FxHashSet::default());
        let is_new = move |it: &&Lack| {
            !nodes.contains(&it.node) && votes.insert((it.committee, it.seat)) && nodes.insert(it.node)
        };
        all.iter().filter(move |it| it.is_late == is_late).filter(is_new).take(EXAMPLES).copied()
    };
    of_kind(false).chain(of_kind(true)).collect()
}
