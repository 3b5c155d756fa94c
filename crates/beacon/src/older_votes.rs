//! Reads from the chain's blocks who voted in an epoch that the feed no longer follows.
//!
//! A beacon node may have to replay an old state for the committees. So one epoch is read at a time, in the order in which
//! they were asked for, and each only once for all who ask.
//!
//! It gives the same 404 for an empty slot and for a block that it has pruned or never had. So a slot counts as empty only if
//! the next block's parent is earlier. A head that is earlier shows nothing, since the node may be stuck.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::timeout;
use types::{Epoch, Slot, Spec, ValidatorIndex};

use crate::client::{Header, SLOW};
use crate::epochs::assemble;
use crate::refusal::is_not_found;
use crate::{BeaconNode, Pool, attesters};

/// A reorg can bring more of an old epoch's votes.
const KEPT_FOR: Duration = Duration::from_secs(60);
const BLOCKS_AT_ONCE: usize = 4;
/// For showing that an epoch's slots were empty. The votes that were found wait for that, and so do other epochs.
const LINK_WITHIN: Duration = Duration::from_secs(3);
/// The next block is looked for in so many slots.
const LONGEST_GAP: u64 = 64;

/// See the [module](self).
#[derive(Default)]
pub struct OlderVotes(Mutex<BTreeMap<Epoch, Read>>);

struct Read {
    at: Instant,
    /// By validator.
    has_voted: Vec<bool>,
    /// Whether each slot's block was read, or shown not to exist.
    is_whole: bool,
}

impl Read {
    fn among(&self, asked: &[ValidatorIndex]) -> Vec<ValidatorIndex> {
        asked.iter().copied().filter(|it| self.has_voted.get(it.index()) == Some(&true)).collect()
    }
}

impl OlderVotes {
    /// Those of the `asked` of whom a block that could be read holds a vote, and whether all could. It fails if no beacon node
    /// shows such a vote or has all blocks. The epoch after this one must have ended.
    pub async fn among(
        &self,
        pool: &Pool,
        spec: &Spec,
        epoch: Epoch,
        asked: &[ValidatorIndex],
    ) -> Result<(Vec<ValidatorIndex>, bool)> {
        let mut kept = self.0.lock().await;
        kept.retain(|_, it| it.is_whole && it.at.elapsed() < KEPT_FOR);
        let read_enough = |node| async move {
            let read = read(node, spec, epoch).await?;
            ensure!(read.is_whole || !read.among(asked).is_empty(), "it may lack some of those blocks");
            Ok(read)
        };
        let read = match kept.entry(epoch) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(pool.ask_again_after(SLOW, read_enough).await?),
        };
        Ok((read.among(asked), read.is_whole))
    }
}

async fn read(node: &BeaconNode, spec: &Spec, epoch: Epoch) -> Result<Read> {
    let first = spec.first_slot(epoch);
    let listed = match node.committees(&first.to_string(), epoch).await {
        Ok(listed) => listed,
        // One that has no such old state may still work them out from its head's.
        Err(_) => node.committees("head", epoch).await?,
    };
    let (committees, count) = assemble(spec, epoch, listed)?;
    let (mut has_voted, mut is_whole) = (vec![false; count as usize], true);
    let slots = stream::iter(Slot::range(first + 1..spec.first_slot(epoch + 2)));
    let reads = slots.map(|slot| async move { (slot, node.attestations(slot).await) });
    let (mut blocks, mut not_found) = (reads.buffer_unordered(BLOCKS_AT_ONCE), BTreeSet::new());
    while let Some((slot, block)) = blocks.next().await {
        match &block {
            Err(error) if is_not_found(error) => _ = not_found.insert(slot),
            read => is_whole &= read.is_ok(),
        }
        for attestation in block.iter().flatten().filter(|it| spec.epoch_of(it.data.slot) == epoch) {
            let voters = attesters(attestation, &committees).context("a block's votes fit no committees")?;
            voters.into_iter().for_each(|voter| has_voted[voter.index()] = true);
        }
    }
    let linking = timeout(LINK_WITHIN, are_empty(node, not_found));
    let is_whole = is_whole && matches!(linking.await, Ok(Ok(true)));
    Ok(Read { at: Instant::now(), has_voted, is_whole })
}

/// Whether the node's chain passes over all these slots.
async fn are_empty(node: &BeaconNode, mut slots: BTreeSet<Slot>) -> Result<bool> {
    while let Some(last) = slots.pop_last() {
        let before = last_block_up_to(node, last).await?.slot;
        if before >= last || slots.contains(&before) {
            return Ok(false);
        }
        slots.retain(|slot| *slot < before);
    }
    Ok(true)
}

/// By the parent of the next block.
async fn last_block_up_to(node: &BeaconNode, slot: Slot) -> Result<Header> {
    let head = node.header("head").await?;
    for later in (slot + 1).through(head.slot.min(slot + LONGEST_GAP)) {
        match node.header(&later.to_string()).await {
            Err(error) if is_not_found(&error) => {}
            next => {
                let next = next?;
                let parent = node.header(&next.parent.to_string()).await?;
                ensure!(
                    next.slot == later && parent.root == next.parent,
                    "it has answered with another block"
                );
                return Ok(parent);
            }
        }
    }
    bail!("it has no block in the {LONGEST_GAP} slots after slot {slot}")
}
