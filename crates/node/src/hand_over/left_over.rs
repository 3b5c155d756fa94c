//! Hands over the confirmed singles that have not reached the chain by other ways, and tells signers which of their votes have not.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::join_all;
use signer::{Outstanding, hand_over_due};
use tokio::time::{sleep, timeout};
use types::{AttestationData, Hash256, SingleAttestation, Slot, ValidatorIndex};

use super::at_once::note_outcome;
use super::reached::note_block;
use crate::Handle;
use crate::beacon_chain::BeaconChain;

/// With no block to go by, a vote is left over in the slot that comes so many after its own.
const LONGEST_WAIT: u64 = 2;

/// Never returns.
pub(crate) async fn run(node: Handle, chain: BeaconChain) {
    let (spec, mut done) = (node.chain().spec(), None);
    loop {
        sleep(spec.slot_duration() / 16).await;
        let is_due =
            |slot: &Slot| done != Some(*slot) && hand_over_due(spec, *slot) <= node.clock().unix_time();
        let Some(now) = node.current_slot().filter(is_due) else { continue };
        done = Some(now);
        chain.dues.forget_all_but(spec.epoch_of(now));
        // The files of all confirmed votes hold three slots, so the next slot takes that of the one before the last.
        save(&node, &chain, now.saturating_sub(1));
        // What has been read by then is kept for the next try.
        _ = timeout(spec.slot_duration() * 3 / 4, hand_over(&node, &chain, now)).await;
    }
}

/// Takes up what earlier lives have `saved` as left over, and the singles that they `confirmed` in their last slots.
pub(crate) fn restore(
    node: &Handle,
    saved: Vec<SingleAttestation>,
    confirmed: impl Iterator<Item = SingleAttestation>,
) {
    let Some(chain) = node.beacon_chain() else { return };
    chain.dues.keep(saved, true);
    chain.dues.keep(confirmed, false);
    save(node, chain, Slot(u64::MAX));
}

fn save(node: &Handle, chain: &BeaconChain, end: Slot) {
    for (slot, singles) in by_slot(chain.dues.take_unsaved(end)) {
        node.recent().keep_left_over(slot, singles);
    }
}

fn by_slot(singles: Vec<SingleAttestation>) -> BTreeMap<Slot, Vec<SingleAttestation>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    singles.into_iter().for_each(|it| all.entry(it.data.slot).or_default().push(it));
    all
}

async fn hand_over(node: &Handle, chain: &BeaconChain, now: Slot) {
    chain.pool.any_usable().await;
    let waiting = by_slot(chain.dues.waiting(now));
    let Some(oldest) = waiting.keys().next() else { return };
    let last_left_over = read_blocks(chain, *oldest, now).await;
    for (slot, mut rest) in waiting.into_iter().rev().filter(|(slot, _)| Some(*slot) <= last_left_over) {
        rest.retain(|it| it.attester_index.try_into().is_ok_and(|voter| !chain.dues.has(slot, voter)));
        for singles in by_value(rest) {
            if chain.fits(&singles[0].data).await.is_ok_and(|fits| fits) {
                offer(node, chain, singles);
            }
        }
    }
}

/// For a node that is about to stop, and cannot wait to see which of them the next block holds.
pub(crate) async fn all_that_wait(node: &Handle, chain: &BeaconChain) {
    let each = by_value(chain.dues.waiting(Slot(u64::MAX))).into_iter().map(async |singles| {
        if chain.fits_in_time(&singles[0].data).await {
            offer(node, chain, singles);
        }
    });
    join_all(each).await;
}

fn by_value(mut singles: Vec<SingleAttestation>) -> Vec<Vec<SingleAttestation>> {
    let mut lots = Vec::new();
    while let Some(value) = singles.first().map(|it| it.data.clone()) {
        lots.push(Vec::from_iter(singles.extract_if(.., |it| it.data == value)));
    }
    lots
}

fn offer(node: &Handle, chain: &BeaconChain, singles: Vec<SingleAttestation>) {
    let (node, sending) = (node.clone(), chain.hand_over(&singles));
    tokio::spawn(async move { note_outcome(node, sending, &singles).await });
}

/// Notes the votes from the slot `oldest` on that blocks hold. Gives the last slot whose others are left over.
async fn read_blocks(chain: &BeaconChain, oldest: Slot, now: Slot) -> Option<Slot> {
    let spec = chain.feed.spec();
    let reading = async {
        let blocks = chain.pool.ask_followed(|node| chain.watched_blocks.read(node, oldest)).await.ok()?;
        for epoch in spec.epoch_of(oldest)..=spec.epoch_of(now) {
            for block in &blocks {
                note_block(chain, epoch, block.root, &block.attestations).await;
            }
        }
        blocks.first()?.slot.checked_sub(1)
    };
    let before_last_block = timeout(spec.slot_duration() / 2, reading).await.ok().flatten();
    before_last_block.max(now.checked_sub(LONGEST_WAIT))
}

/// What a signer has yet to do about these validators' votes for `value`, if it seats them by the block `seated_by`.
pub(crate) async fn outstanding(
    node: &Handle,
    chain: &BeaconChain,
    value: &AttestationData,
    mut voters: Vec<ValidatorIndex>,
    seated_by: Option<Hash256>,
) -> Result<Outstanding> {
    let (slot, dues) = (value.slot, &chain.dues);
    let fits = beacon::fits_chain(&chain.pool, &chain.feed, value, seated_by).await?;
    let now = node.current_slot().unwrap_or_default();
    let is_lacking = |voter: &ValidatorIndex| !dues.has(slot, *voter) && !dues.is_on_offer(slot, *voter);
    let spec = node.chain().spec();
    let is_open = fits && spec.epoch_of(now) <= spec.epoch_of(slot).saturating_add(1);
    let is_due =
        is_open && voters.iter().any(is_lacking) && Some(slot) <= read_blocks(chain, slot, now).await;
    let is_settled = voters.iter().all(|voter| dues.has(slot, *voter));
    voters.retain(is_lacking);
    Ok(Outstanding { fits, lacking: voters, is_due, is_settled })
}
