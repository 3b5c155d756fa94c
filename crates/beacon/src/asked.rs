//! The head for a validator's client, which hears of a block just as the feed does, and may ask a moment too soon.

use std::time::Duration;

use chain::Feed;
use tokio::time::{Instant, sleep};
use types::{AttestationData, Slot};

use crate::{BeaconFeed, Pool};

/// Under the 500 ms after which Vero gives up.
const PATIENCE: Duration = Duration::from_millis(400);
/// The part of a slot that a beacon node has for its first value, once a turn of the schedule has made it usable.
const AFTER_A_TURN_DIVISOR: u32 = 8;
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// The feed's head for `slot`, once it has one and is as new as the followed beacon node's; or what there is by then.
///
/// A stock client may ask only once, and its clock may be ahead, so it is kept waiting until a head is due. A caller that
/// `asks_again` is not.
pub async fn latest_head(
    pool: &Pool,
    feed: &BeaconFeed,
    slot: Slot,
    asks_again: bool,
) -> Option<AttestationData> {
    let is_running = || feed.spec().slot_at(feed.now()) == Some(slot);
    // The client may have heard of a block that our own stream has missed.
    if is_running() && !feed.has_block(slot) {
        feed.clients_questions.send_replace(());
    }
    let caught_up = async {
        while feed.head(slot).is_none() || feed.awaits_committees(slot) {
            sleep(LOOK_EVERY).await;
        }
        // Past the deadline the head is the old block's, and the client may be asking because the new one has come.
        if !feed.has_block(slot)
            && is_running()
            && let Ok(latest) = pool.ask(|node| node.value(slot)).await
        {
            // Under Gloas both statuses of a block's payload are among the values, whichever the head has.
            let has_other_status = |head: AttestationData| {
                head.beacon_block_root == latest.beacon_block_root && head.index != latest.index
            };
            while !feed.values(slot).contains(&latest) || feed.head(slot).is_some_and(has_other_status) {
                sleep(LOOK_EVERY).await;
            }
        }
    };
    let is_due = feed.now() + PATIENCE >= feed.spec().votes_due(slot);
    // Before genesis, or under a clock that is put back, that could take any time.
    let until = Instant::now() + feed.spec().slot_duration();
    // As the schedule of forks turns, there is a moment between one beacon node and the next.
    let had_one = pool.preferred().is_some();
    let is_worth_waiting = || {
        let is_coming = (had_one || pool.preferred().is_some()) && feed.head(slot).is_none();
        Instant::now() < until && (is_due || feed.holds_back_block(slot) || is_coming && !asks_again)
    };
    // The turn can come as the head is due, and the next beacon node has then yet to be asked.
    let edition = feed.spec().forks.edition();
    let is_turning = || {
        feed.spec().forks.has_turned_since(edition, feed.spec().epoch_of(slot))
            && feed.head(slot).is_none()
            && Instant::now() < until
            && feed.now()
                < feed.head_due(slot) + PATIENCE + feed.spec().slot_duration() / AFTER_A_TURN_DIVISOR
    };
    let given_up = async {
        sleep(PATIENCE).await;
        // So is a beacon node that is slow, as the client would wait for it.
        while (is_worth_waiting() && feed.now() < feed.head_due(slot) + 2 * LOOK_EVERY)
            || is_turning()
            || pool.preferred().is_some_and(|rank| feed.awaits_answer(rank, slot))
        {
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        () = caught_up => {}
        () = given_up => {}
    }
    feed.head(slot)
}
