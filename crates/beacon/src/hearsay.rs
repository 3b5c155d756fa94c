//! The slot that another Sealcast node is told. Each keeps the highest that it has heard, so a wrong one that came back to
//! its source would outlive restarts.

use futures::future::join_all;
use types::Slot;

use crate::{BeaconFeed, Pool};

/// The [slot](chain::Feed::rough_slot) without the word of those that the request in hand has come through.
pub async fn slot_for_node(pool: &Pool, feed: &BeaconFeed) -> Option<(Slot, u64)> {
    let slot_by = |sources: &[usize]| feed.rough_slot_from(sources).map(|(slot, _)| slot);
    let ahead = pool.onward().filter(|rank| slot_by(&[*rank]) > slot_by(&[]));
    // The asker may be one of these, restarted under a new id. Any reply has that, even a refusal.
    let nodes = ahead.map(|rank| &pool.nodes()[rank]);
    join_all(nodes.map(|node| node.genesis(node.timeout / 2))).await;
    feed.rough_slot_from(&Vec::from_iter(pool.onward()))
}
