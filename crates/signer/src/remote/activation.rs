//! Asking a node which keys cannot have voted yet.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustc_hash::FxHashSet;
use serde::Deserialize;
use tokio::time::sleep;
use types::{Epoch, PublicKeyBytes, Spec};

use super::client::Client;
use crate::CLOCK_MARGIN;

const TIMEOUT: Duration = Duration::from_secs(10);
/// Enough to get past the end of an epoch, or a node's start.
const TRIES: u32 = 30;
const TRY_EVERY: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
struct Listed {
    validator: Validator,
}

#[derive(Deserialize)]
struct Validator {
    pubkey: PublicKeyBytes,
    #[serde(with = "serde_utils::quoted_u64")]
    activation_epoch: Epoch,
}

/// Those of `keys` that the chain has not activated. Fails unless the node is in the latest epoch that any clock shows:
/// ours, its feed's or its peers'.
pub async fn not_yet_active(
    url: &str,
    token: Option<String>,
    ca_file: Option<&Path>,
    spec: &Spec,
    keys: &[PublicKeyBytes],
    clock: impl Fn() -> Duration,
) -> Result<Vec<PublicKeyBytes>> {
    let node = Client::new(url, token, ca_file, TIMEOUT)?;
    node.check_network(spec).await?;
    for _ in 0..TRIES {
        let status = node.status().await?.context("it is busy")?;
        // A beacon chain's head state lists an activation four epochs ahead, but may itself be old.
        let has_head = node.sync_distance().await?.is_some_and(|slots| slots <= spec.slots_per_epoch);
        let listed = node.validators::<Listed>(keys).await?.filter(|_| has_head);
        let peers = (!status.peers.holds_up(true))
            .then(|| status.peers.told().map(|it| it.latest).unwrap_or_default());
        let latest = status.bounds.zip(peers).map(|(bounds, peers)| clock().max(bounds.end).max(peers));
        let latest = latest.and_then(|time| spec.slot_at(time.saturating_add(CLOCK_MARGIN)));
        let epoch = spec.epoch_of(status.slot);
        if let Some(listed) = listed
            && latest.is_some_and(|slot| spec.epoch_of(slot) <= epoch)
        {
            let active = listed.iter().map(|it| &it.validator).filter(|it| it.activation_epoch <= epoch);
            let active = FxHashSet::from_iter(active.map(|it| it.pubkey));
            return Ok(keys.iter().copied().filter(|key| !active.contains(key)).collect());
        }
        sleep(TRY_EVERY).await;
    }
    bail!(
        "it has not come to the present epoch; check its chain's feed, its peers, and both machines' clocks"
    )
}
