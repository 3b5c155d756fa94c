//! Reads the chain's new blocks, for whose votes they hold.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use anyhow::Result;
use chain::Committees;
use parking_lot::Mutex;
use types::{Attestation, Hash256, Slot, ValidatorIndex};

use crate::client::Header;
use crate::pool::Precedence;
use crate::{BeaconFeed, BeaconNode, Pool};

/// One reader's blocks may begin two of mainnet's epochs before another's.
const KEPT_BEFORE: u64 = 64;

/// The chain's recent blocks, and which of them have been read.
#[derive(Default)]
pub struct Blocks {
    roots: BTreeMap<Slot, Hash256>,
    /// Those whose votes are still to be read, with how often that has been tried.
    unread: BTreeMap<Slot, u32>,
    /// The blocks whose parent's header could not be read, each with that parent. Any earlier slot may have a block unknown to us.
    gaps: BTreeMap<Slot, Hash256>,
}

/// A block's votes.
#[derive(Clone)]
pub struct Block {
    /// Its slot.
    pub slot: Slot,
    /// Its root.
    pub root: Hash256,
    /// What it holds.
    pub attestations: Vec<Attestation>,
    parent: Hash256,
}

impl Blocks {
    /// Learns of the blocks after the slot `after`. Returns the last slot up to which the chain is as it was: later blocks
    /// are to be read, and any others that were known there are orphans. With it comes why a gap is left, if one is.
    pub async fn follow(
        &mut self,
        pool: &Pool,
        feed: &BeaconFeed,
        after: Slot,
    ) -> Result<(Slot, Option<anyhow::Error>)> {
        let precedence = &Precedence::new(pool, feed);
        let head = pool
            .ask(|node| async move { precedence.admit(node, node.header("head").await, true).await })
            .await?;
        // No block is to be read by the committees from before a reorg that no event has told of.
        if feed.last_told() != Some(head.root) && !self.roots.values().any(|it| *it == head.root) {
            let epoch = feed.spec().epoch_of(feed.spec().slot_at(feed.now()).unwrap_or_default());
            feed.hear_dependent_root(
                epoch,
                pool.ask_followed(|node| pool.dependent_root(node, epoch)).await?,
            );
        }
        let mut common = self.link(&head, Slot(u64::MAX), after).unwrap_or(head.slot);
        self.roots.retain(|slot, _| after < *slot);
        self.gaps.retain(|slot, _| after < *slot);
        let (mut before, mut failure) = (Slot(u64::MAX), None);
        while let Some((&child, parent)) = self.gaps.range(..before).next_back() {
            let parent = &parent.to_string();
            let asking = pool.ask(|node| async move {
                let header = node.header(parent).await?;
                anyhow::ensure!(header.slot < child, "it has a block that is not later than its parent");
                Ok(header)
            });
            match asking.await {
                Ok(header) => common = self.link(&header, child, after).map_or(common, |it| it.min(common)),
                Err(error) => _ = failure.get_or_insert(error),
            }
            before = child;
        }
        self.unread.retain(|slot, _| self.roots.contains_key(slot));
        self.unread.extend(self.roots.keys().filter(|slot| **slot > common).map(|slot| (*slot, 0)));
        Ok((common, failure))
    }

    /// Notes that this is the last block before the slot `child`. If that is news, gives the last slot that it leaves as it was.
    fn link(&mut self, header: &Header, child: Slot, after: Slot) -> Option<Slot> {
        let is_new = header.slot > after && self.roots.get(&header.slot) != Some(&header.root);
        let parent = self.roots.range(..header.slot).find(|(_, root)| **root == header.parent);
        let parent = parent.map(|(slot, _)| *slot);
        let kept = if is_new { parent.unwrap_or(header.slot.saturating_sub(1)) } else { header.slot };
        let count = self.roots.len();
        self.roots.retain(|slot, _| *slot <= kept || child <= *slot);
        self.gaps.retain(|slot, _| *slot <= kept || child < *slot);
        let is_news = is_new || self.roots.len() < count;
        if is_new {
            self.roots.insert(header.slot, header.root);
            self.gaps.extend(parent.is_none().then_some((header.slot, header.parent)));
        }
        is_news.then_some(kept)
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

    /// The first slot after `slot` that may have a block which has not been read.
    pub fn first_unread_after(&self, slot: Slot) -> Option<Slot> {
        let in_gap = self.gaps.range(slot + 2..).next().map(|_| slot + 1);
        in_gap.or_else(|| self.unread.range(slot + 1..).next().map(|(slot, _)| *slot))
    }

    /// How many are in these slots.
    pub fn count_in(&self, slots: Range<Slot>) -> usize {
        self.roots.range(slots).count()
    }
}

/// Blocks by their roots, for a reader that wants the same ones again, and may be cut short.
#[derive(Default)]
pub struct KeptBlocks(Mutex<HashMap<Hash256, Block>>);

impl KeptBlocks {
    /// All of the node's chain after the slot `after`, the latest first. Only those that are not kept are asked for.
    pub async fn read(&self, node: &BeaconNode, after: Slot) -> Result<Vec<Block>> {
        self.0.lock().retain(|_, block| block.slot.saturating_add(KEPT_BEFORE) > after);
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
        let block = Block { slot: header.slot, root, attestations, parent: header.parent };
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
