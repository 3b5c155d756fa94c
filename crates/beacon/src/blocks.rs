//! Reads the chain's new blocks, for whose votes they hold.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use chain::Committees;
use parking_lot::Mutex;
use types::{Attestation, Hash256, Slot, ValidatorIndex};

use crate::BeaconNode;

/// The blocks of the chain that have been read.
#[derive(Default)]
pub struct Blocks(BTreeMap<Slot, Hash256>);

/// How a beacon node's chain differs from those.
pub struct NewBlocks {
    /// The last block that both have, or the slot that the reading stopped at. Any that were read after it are orphans.
    pub common: Slot,
    /// Those that follow it, the latest first.
    pub blocks: Vec<Block>,
}

/// A block's votes.
#[derive(Clone)]
pub struct Block {
    /// Its slot.
    pub slot: Slot,
    /// What it holds.
    pub attestations: Vec<Attestation>,
    root: Hash256,
    parent: Hash256,
}

impl Blocks {
    /// Goes back from the node's head, to a block that has been read or to the slot `after`.
    pub async fn read(&self, node: &BeaconNode, after: Slot) -> Result<NewBlocks> {
        let (mut header, mut blocks) = (node.header("head").await?, Vec::<Block>::new());
        while header.slot > after && self.0.get(&header.slot) != Some(&header.root) {
            let is_earlier = blocks.last().is_none_or(|child| header.slot < child.slot);
            anyhow::ensure!(is_earlier, "it has a block that is not later than its parent");
            let attestations = node.attestations(header.root).await?;
            blocks.push(Block { slot: header.slot, attestations, root: header.root, parent: header.parent });
            header = node.header(&header.parent.to_string()).await?;
        }
        Ok(NewBlocks { common: header.slot, blocks })
    }

    /// Takes what [`Self::read`] gave for the same `after`.
    pub fn take(&mut self, new: &NewBlocks, after: Slot) {
        self.0.retain(|slot, _| after < *slot && *slot <= new.common);
        self.0.extend(new.blocks.iter().map(|block| (block.slot, block.root)));
    }

    /// How many come after `slot`.
    pub fn count_after(&self, slot: Slot) -> usize {
        self.0.range(slot + 1..).count()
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
        let block = Block { slot: header.slot, attestations, root, parent: header.parent };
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
