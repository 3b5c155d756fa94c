//! A sparse Merkle tree with a leaf for every validator index: SSZ's `Vector[Root, MAX_VALIDATORS]`.
//!
//! Building it, making a proof and checking one are all the same climb. They differ in where a missing sibling comes from.

use ethereum_hashing::{ZERO_HASHES, hash32_concat};
use types::{Hash256, MAX_VALIDATORS};

pub(crate) const DEPTH: usize = MAX_VALIDATORS.ilog2() as usize;

/// Some nodes of one height, each with its place, from left to right.
pub(crate) type Level = Vec<(usize, Hash256)>;

/// The parents of these nodes. `sibling` gives the node at a place that is not among them.
pub(crate) fn parents(level: &[(usize, Hash256)], mut sibling: impl FnMut(usize) -> Hash256) -> Level {
    let parent = |children: &[(usize, Hash256)]| {
        let (at, first) = children[0];
        let second = children.get(1).map_or_else(|| sibling(at ^ 1), |(_, hash)| *hash);
        (at / 2, if at % 2 == 0 { hash_pair(&first, &second) } else { hash_pair(&second, &first) })
    };
    level.chunk_by(|left, right| left.0 / 2 == right.0 / 2).map(parent).collect()
}

/// Consecutive levels, with every node that has a leaf other than zero beneath it.
#[derive(Debug)]
pub(crate) struct Levels {
    lowest: usize,
    levels: Vec<Level>,
}

impl Levels {
    /// Climbs from `level`, which is at height `lowest`, to height `highest`.
    pub(crate) fn above(level: Level, lowest: usize, highest: usize) -> Self {
        let mut levels = vec![level];
        for height in lowest..highest {
            levels.push(parents(&levels[height - lowest], |_| empty(height)));
        }
        Self { lowest, levels }
    }

    pub(crate) fn node(&self, height: usize, at: usize) -> Hash256 {
        let level = &self.levels[height - self.lowest];
        level.binary_search_by_key(&at, |(at, _)| *at).map_or(empty(height), |found| level[found].1)
    }
}

/// The heights and places of the nodes that a climb from these leaves asks for, in its order. With no leaf, it is the root.
pub(crate) fn lacked_by(mut places: Vec<usize>) -> Vec<(usize, usize)> {
    if places.is_empty() {
        return vec![(DEPTH, 0)];
    }
    let mut lacked = Vec::new();
    for height in 0..DEPTH {
        let only_children = places.chunk_by(|left, right| left / 2 == right / 2).filter(|it| it.len() == 1);
        lacked.extend(only_children.map(|child| (height, child[0] ^ 1)));
        places.iter_mut().for_each(|at| *at /= 2);
        places.dedup();
    }
    lacked
}

/// The root above these leaves, which are in order and distinct. None unless they lack exactly that many hashes.
pub(crate) fn root_from(mut level: Level, hashes: &[Hash256]) -> Option<Hash256> {
    let mut taken = 0;
    let mut next = |_| {
        taken += 1;
        hashes.get(taken - 1).copied().unwrap_or_default()
    };
    for _ in 0..DEPTH {
        level = parents(&level, &mut next);
    }
    let root = level.first().map_or_else(|| next(0), |(_, root)| *root);
    (taken == hashes.len()).then_some(root)
}

pub(crate) fn hash_pair(left: &Hash256, right: &Hash256) -> Hash256 {
    hash32_concat(&left.0, &right.0).into()
}

fn empty(height: usize) -> Hash256 {
    ZERO_HASHES[height].into()
}
