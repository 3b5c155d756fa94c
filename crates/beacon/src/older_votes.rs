//! Reads from the chain's blocks who voted in an epoch that the feed no longer follows.
//!
//! A beacon node may have to replay an old state for the committees. So one epoch is read at a time, in the order in which
//! they were asked for, and each only once for all who ask.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tokio::sync::Mutex;
use types::{Epoch, Slot, Spec, ValidatorIndex};

use crate::client::SLOW;
use crate::epochs::assemble;
use crate::refusal::is_not_found;
use crate::{BeaconNode, Pool, attesters};

/// A reorg can bring more of an old epoch's votes.
const KEPT_FOR: Duration = Duration::from_secs(60);
const BLOCKS_AT_ONCE: usize = 4;

/// See the [module](self).
#[derive(Default)]
pub struct OlderVotes(Mutex<BTreeMap<Epoch, Read>>);

struct Read {
    at: Instant,
    /// By validator.
    has_voted: Vec<bool>,
    /// Whether no block failed to be read.
    is_whole: bool,
}

impl OlderVotes {
    /// Those of the `asked` of whom a block that could be read holds a vote, and whether all could. The epoch after this
    /// one must have ended.
    pub async fn among(
        &self,
        pool: &Pool,
        spec: &Spec,
        epoch: Epoch,
        asked: &[ValidatorIndex],
    ) -> Result<(Vec<ValidatorIndex>, bool)> {
        let mut kept = self.0.lock().await;
        kept.retain(|_, it| it.is_whole && it.at.elapsed() < KEPT_FOR);
        let Read { has_voted, is_whole, .. } = match kept.entry(epoch) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert(pool.ask_again_after(SLOW, |node| read(node, spec, epoch)).await?)
            }
        };
        Ok((asked.iter().copied().filter(|it| has_voted.get(it.index()) == Some(&true)).collect(), *is_whole))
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
    let mut blocks = slots.map(|slot| node.attestations(slot)).buffer_unordered(BLOCKS_AT_ONCE);
    while let Some(block) = blocks.next().await {
        is_whole &= block.as_ref().err().is_none_or(is_not_found);
        for attestation in block.iter().flatten().filter(|it| spec.epoch_of(it.data.slot) == epoch) {
            let voters = attesters(attestation, &committees).context("a block's votes fit no committees")?;
            voters.into_iter().for_each(|voter| has_voted[voter.index()] = true);
        }
    }
    Ok(Read { at: Instant::now(), has_voted, is_whole })
}
