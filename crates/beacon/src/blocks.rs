//! Reads the chain's new blocks, for whose votes they hold.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use chain::Committees;
use parking_lot::Mutex;
use types::{Attestation, Hash256, Slot, ValidatorIndex};

use crate::{BeaconNode, Pool};

/// The chain's recent blocks, and which of them have been read.
#[derive(Default)]
pub struct Blocks {
    roots: BTreeMap<Slot, Hash256>,
    /// Those whose votes are still to be read, with how often that has been tried.
    unread: BTreeMap<Slot, u32>,
}

/// A block's votes.
#[derive(Clone)]
pub struct Block {
    /// Its slot.
    pub slot: Slot,
    /// What it holds.
    pub attestations: Vec<Attestation>,
    parent: Hash256,
}

impl Blocks {
    /// Learns of the blocks after the slot `after`. Returns the last slot up to which the chain is as it was. Any later
    /// blocks that were known are orphans.
    pub async fn follow(&mut self, pool: &Pool, after: Slot) -> Result<Slot> {
        let (common, new) = pool.ask(|node| self.walk_back(node, after)).await?;
        self.roots.retain(|slot, _| after < *slot && *slot <= common);
        self.unread.retain(|slot, _| self.roots.contains_key(slot));
        self.unread.extend(new.iter().map(|(slot, _)| (*slot, 0)));
        self.roots.extend(new);
        Ok(common)
    }

    /// Goes from the node's head to a block that is known or not after `after`. Gives that one's slot, and those on the way.
    async fn walk_back(&self, node: &BeaconNode, after: Slot) -> Result<(Slot, Vec<(Slot, Hash256)>)> {
        let (mut header, mut new) = (node.header("head").await?, Vec::new());
        while header.slot > after && self.roots.get(&header.slot) != Some(&header.root) {
            let is_earlier = new.last().is_none_or(|(child, _)| header.slot < *child);
            anyhow::ensure!(is_earlier, "it has a block that is not later than its parent");
            new.push((header.slot, header.root));
            header = node.header(&header.parent.to_string()).await?;
        }
        Ok((header.slot, new))
    }

    /// Those whose votes are still to be read. The least tried come first, so one that cannot be read holds up no other.
    pub fn unread(&self) -> Vec<(Slot, Hash256)> {
        let mut unread = Vec::from_iter(self.unread.keys().map(|slot| (*slot, self.roots[slot])));
        unread.sort_by_key(|(slot, _)| self.unread[slot]);
        unread
    }

    /// The votes in the block of `slot` have been read.
    pub fn note_read(&mut self, slot: Slot) {
        self.unread.remove(&slot);
    }

    /// They could not be read.
    pub fn note_failure(&mut self, slot: Slot) {
        self.unread.entry(slot).and_modify(|tries| *tries += 1);
    }

    /// The first after `slot` that has not been read.
    pub fn first_unread_after(&self, slot: Slot) -> Option<Slot> {
        self.unread.range(slot + 1..).next().map(|(slot, _)| *slot)
    }

    /// How many come after `slot`.
    pub fn count_after(&self, slot: Slot) -> usize {
        self.roots.range(slot + 1..).count()
    }
}

/// Blocks by their roots, for a reader that wants the same ones again, and may be cut short.
#[derive(Default)]
pub struct KeptBlocks(Mutex<HashMap<Hash256, Block>>);

impl KeptBlocks {
    /// All of the node's chain after the slot `after`, the latest first. Only those that are not kept are asked for.
    pub async fn read(&self, node: &BeaconNode, after: Slot) -> Result<Vec<Block>> {
        self.0.lock().retain(|_, block| block.slot > after);
        let (mut root, mut blocks) = (node.header("head").await?.root, Vec::<Block>::new());
        while let Some(block) = self.block(node, root, after).await? {
            let is_earlier = blocks.last().is_none_or(|child| block.slot < child.slot);
            anyhow::ensure!(is_earlier, "it has a block that is not later than its parent");
            root = block.parent;
            blocks.push(block);
        }
        Ok(blocks)
    }

    async fn block(&self, node: &BeaconNode, root: Hash256, after: Slot) -> Result<Option<Block>> {
        if let Some(kept) = self.0.lock().get(&root) {
            return Ok((kept.slot > after).then(|| kept.clone()));
        }
        let header = node.header(&root.to_string()).await?;
        if header.slot <= after {
            return Ok(None);
        }
        let attestations = node.attestations(root).await?;
        let block = Block { slot: header.slot, attestations, parent: header.parent };
        self.0.lock().insert(root, block.clone());
        Ok(Some(block))
    }
}

/// Whose votes an attestation holds, given the committees of its epoch. None if it does not fit them.
pub fn attesters(attestation: &Attestation, committees: &Committees) -> Option<Vec<ValidatorIndex>> {
    let is_named = |index: &u32| {
        attestation.committee_bits.get(*index as usize / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    };
    let named = (0..committees.per_slot()).filter(is_named);
    let members: Vec<_> =
        named.flat_map(|index| committees.committee(attestation.data.slot, index)).collect();
    let bits = &attestation.aggregation_bits;
    (bits.len() == members.len()).then(|| bits.positions().map(|at| *members[at]).collect())
}
