//! Asks all beacon nodes which validators they have seen.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, anyhow, ensure};
use chain::ranking::Standing::{Slow, Unknown};
use futures::future::join_all;
use reqwest::StatusCode;
use tokio::time::{timeout, timeout_at};
use tracing::warn;
use types::{Epoch, Slot, ValidatorIndex};

use super::{NONE_USABLE, Pool};
use crate::BeaconFeed;
use crate::client::PartlyListed;
use crate::constants::check_same_chain;
use crate::refusal::{Refused, is_unserved};

/// What the beacon nodes say of some validators in an epoch.
pub struct Live {
    /// Those that any has seen.
    pub seen: BTreeSet<ValidatorIndex>,
    /// Why there may be more.
    pub doubt: Option<anyhow::Error>,
    /// Why "none" would mean nothing: no synced node has answered.
    pub unheard: Option<anyhow::Error>,
    /// Whether one that is not syncing has replied, usable or not. It may have heard others, and its blocks may hold votes.
    is_any_up: bool,
}

impl Live {
    /// Whether none of them knows anything, or could.
    pub fn is_blank(&self) -> bool {
        self.seen.is_empty() && self.doubt.is_none() && self.unheard.is_some() && !self.is_any_up
    }

    /// The status with which a node has refused the question, if none has answered it.
    pub fn refusal(&self) -> Option<StatusCode> {
        Some(self.unheard.as_ref()?.downcast_ref::<Refused>()?.status)
    }
}

impl Pool {
    /// Those of the validators that any node has seen in the epoch, usable or not. Each knows only what it has heard
    /// itself, so every failure is a doubt, unless the node plainly cannot know: it is on another chain, is not running,
    /// is syncing, or does not serve the question. Only what it says now shows that.
    pub async fn live(&self, epoch: Epoch, validators: &[ValidatorIndex]) -> Live {
        let asking = self.onward().map(|rank| async move {
            let is_synced = self.standing(rank) >= Slow;
            self.live_at(rank, epoch, validators)
                .await
                .map(|(answer, is_syncing)| (rank, is_synced, answer, is_syncing))
        });
        let answers = Vec::from_iter(join_all(asking).await.into_iter().flatten());
        let is_any_heard = answers.iter().any(|(_, is_synced, answer, _)| *is_synced && answer.is_ok());
        let unheard = (!is_any_heard).then(|| anyhow!(NONE_USABLE));
        let mut live = Live { seen: BTreeSet::new(), doubt: None, unheard, is_any_up: false };
        for (rank, _, answer, is_syncing) in answers {
            let node = &self.nodes[rank];
            let unanswered = || format!("{node} has not answered about liveness");
            live.is_any_up |= !is_syncing && answer.as_ref().err().is_none_or(is_unserved);
            let part = answer.as_ref().err().and_then(|it| it.downcast_ref::<PartlyListed>());
            live.seen.extend(part.into_iter().flat_map(|it| &it.0));
            match answer {
                Ok(seen) => live.seen.extend(seen),
                Err(error) if is_syncing || https::is_not_listening(&error) => {}
                Err(error) if !is_unserved(&error) => live.doubt = Some(error.context(unanswered())),
                Err(error) if !is_any_heard => live.unheard = Some(error.context(unanswered())),
                Err(error) => {
                    let error = format!("{error:#}");
                    warn!(beacon_node = %node, error, "this beacon node does not serve liveness; the watch goes without it");
                }
            }
        }
        live
    }

    /// Fails if the nodes may all be cut off from the chain, though they call themselves synced. Their "not live" in `epoch`
    /// then means nothing. A new chain gets its first block only once some client has been told that.
    pub fn check_in_touch(&self, feed: &BeaconFeed, epoch: Epoch) -> Result<()> {
        ensure!(!feed.doubts_fork(), "the beacon nodes lack a fork that the chain may be on; upgrade them");
        let synced = self.onward().filter(|rank| self.standing(*rank) >= Slow);
        let head = synced.map(|rank| self.last_block(rank)).max().unwrap_or_default();
        let last_ended =
            self.spec.epoch_of(self.spec.slot_at(feed.now()).unwrap_or_default()).saturating_sub(1);
        ensure!(
            !self.has_had_block.load(Relaxed) || self.spec.epoch_of(head) >= epoch.min(last_ended),
            "no beacon node has got a block since slot {head}, so they may have missed votes too; check their peers"
        );
        Ok(())
    }

    /// The last slot whose votes every synced node may have missed in an outage, or forgotten. None on a chain that has had
    /// no block, for the same reason.
    pub fn last_forgettable(&self, feed: &BeaconFeed) -> Option<Slot> {
        let synced = self.onward().filter(|rank| self.standing(*rank) >= Slow);
        let ended_at = synced.map(|rank| self.outages.lock()[rank]).min()?;
        self.spec
            .slot_at(feed.now().saturating_sub(ended_at.elapsed()))
            .filter(|_| self.has_had_block.load(Relaxed))
    }

    /// One node's answer, and whether it is syncing. None if it is on another chain, or is no beacon node.
    async fn live_at(
        &self,
        rank: usize,
        epoch: Epoch,
        validators: &[ValidatorIndex],
    ) -> Option<(Result<Vec<ValidatorIndex>>, bool)> {
        let node = &self.nodes[rank];
        if self.standing(rank) == Unknown && self.foreign.lock()[rank] {
            match node.genesis(3 * node.timeout).await {
                Ok(genesis) if genesis.is_of(&self.spec) => {
                    if let Ok(Ok((theirs, _))) = timeout(node.timeout, node.spec()).await {
                        check_same_chain(&self.spec, &theirs).ok()?;
                    }
                }
                Err(error) if !https::is_not_listening(&error) => {
                    return Some((
                        Err(anyhow!("it does not say which chain it is on now: {error:#}")),
                        false,
                    ));
                }
                _ => return None,
            }
        }
        // A signer apart waits only a slot.
        let until = tokio::time::Instant::now() + node.timeout * 7 / 2;
        let answer = node.live(epoch, validators).await;
        let refused = answer.as_ref().err().and_then(|it| it.downcast_ref::<Refused>());
        if node.upstream().contains(&self.id)
            && refused.is_some_and(|it| it.status == StatusCode::LOOP_DETECTED)
        {
            return None;
        }
        if answer.is_ok() && !self.progress.lock()[rank].is_some_and(|it| it.is_syncing) {
            return Some((answer, false));
        }
        Some(match timeout_at(until, node.syncing()).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(now) => (answer, now.is_syncing),
            // A refusal means that the question is not served only if another is. A proxy may refuse all for a while.
            Err(error) if answer.as_ref().is_err_and(is_unserved) => {
                (Err(anyhow!("it refuses other questions too: {error:#}")), false)
            }
            Err(_) => (answer, false),
        })
    }
}
