//! Whether a vote was cast under the committees that the chain has now.
//!
//! A beacon node reads a vote's committee and bits by the branch that the vote names. So after a reorg that has replaced the
//! block which decides the committees, the vote is invalid under the new seats, and fits no block under the old. That
//! block is an ancestor of the vote's target, so nothing has to be stored with the vote.

use anyhow::{Context, Result, ensure};
use types::{AttestationData, Hash256};

use crate::client::Header;
use crate::refusal::{is_not_found, is_unserved};
use crate::{BeaconFeed, Pool};

/// A beacon node has answered with another block than was asked for.
#[derive(Debug, thiserror::Error)]
#[error("it lacks that block")]
struct OtherBlock;

/// False if another block decides the committees of the value's branch, or the beacon nodes lack its target. It fails while
/// they cannot tell. If they never will, or the next block is the last that could hold the vote, it is true, since a vote that is refused
/// costs less than one that is kept back.
///
/// `seated_by` is the block that decided the seats which the asker will use. Those may be newer than the feed's, or older.
pub async fn fits_chain(
    pool: &Pool,
    feed: &BeaconFeed,
    value: &AttestationData,
    seated_by: Option<Hash256>,
) -> Result<bool> {
    let (spec, epoch) = (feed.spec(), value.target.epoch);
    // A doubt may name no block.
    let feeds = || feed.dependent_root(epoch).filter(|it| !it.is_zero());
    let ours = || seated_by.filter(|it| !it.is_zero()).or_else(feeds);
    // This goes first: after a reorg the followed value may be the old branch's still, and the new one's headers unread.
    if let Some((its, ours)) = feed.named_decider(value.target).zip(ours()) {
        return Ok(its == ours);
    }
    if feed.is_followed_target(value.target) && ours() == feeds() {
        return Ok(true);
    }
    let traced = match header(pool, feed, value.target.root).await {
        Ok(target) => has_our_committees(pool, feed, value, target, ours).await,
        // One that serves no headers gives a 404 too.
        Err(error) if error.is::<OtherBlock>() || is_not_found(&error) => {
            pool.ask(|node| node.header("head")).await.map(|_| false)
        }
        Err(error) => Err(error),
    };
    let next_block = spec.slot_at(feed.now()).unwrap_or_default().saturating_add(1);
    let is_last_chance = next_block.saturating_add(1) == spec.first_slot(epoch.saturating_add(2));
    match traced {
        Err(error) if is_last_chance || error.is::<OtherBlock>() || is_unserved(&error) => Ok(true),
        traced => traced.context("cannot trace the vote's branch yet"),
    }
}

async fn has_our_committees(
    pool: &Pool,
    feed: &BeaconFeed,
    value: &AttestationData,
    mut block: Header,
    ours: impl Fn() -> Option<Hash256>,
) -> Result<bool> {
    let epoch = value.target.epoch;
    let last_to_decide = feed.spec().first_slot(epoch.saturating_sub(1)).saturating_sub(1);
    let Some(decider) = ours() else { return Ok(true) };
    // Only if it is such a block do the beacon nodes go by the same rule.
    if header(pool, feed, decider).await?.slot > last_to_decide {
        return Ok(true);
    }
    while block.slot > last_to_decide {
        let parent = header(pool, feed, block.parent).await?;
        ensure!(parent.slot < block.slot, OtherBlock);
        block = parent;
    }
    Ok(Some(block.root) == ours())
}

async fn header(pool: &Pool, feed: &BeaconFeed, root: Hash256) -> Result<Header> {
    if let Some(known) = feed.recalled(root) {
        return Ok(known);
    }
    let asking = pool.ask(|node| async move {
        let header = node.header(&root.to_string()).await?;
        ensure!(header.root == root, OtherBlock);
        Ok(header)
    });
    asking.await.inspect(|header| feed.recall(*header))
}
