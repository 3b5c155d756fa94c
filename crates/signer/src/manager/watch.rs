//! Watching for a signer's keys elsewhere before they sign: doppelganger protection.
//!
//! Only whole epochs count that began after the key came, so a signer never takes its own earlier votes for
//! another's. An epoch that the node could not see does not count either. A quiet watch proves nothing of a signer
//! that is down or cut off, or that is watching at the same time.

use std::sync::Arc;

use anyhow::Result;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};
use types::{Epoch, PublicKeyBytes, Slot, Spec};

use super::held::HeldKeys;
use crate::service::Mailbox;
use crate::{CLOCK_MARGIN, Clock};

/// Why a node cannot tell, if it has no sign of the keys and only has not seen enough. Then another's "none" will do.
/// Any other failure is a doubt, which no other node can lift.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Blind(pub String);

/// The node, as the watch sees it.
pub trait Lookout: Send + Sync {
    /// Those of `keys` that voted in an epoch that has just ended, or why the node cannot tell.
    fn voters(
        &self,
        epoch: Epoch,
        keys: &[PublicKeyBytes],
    ) -> impl Future<Output = Result<Vec<PublicKeyBytes>>> + Send;
}

#[derive(Clone)]
pub(super) struct Watch {
    pub(super) spec: Spec,
    pub(super) clock: Clock,
    /// How many quiet epochs a key needs. With 0 there is no watch.
    pub(super) epochs: u64,
}

impl Watch {
    /// The first epoch in which to watch for a key that comes now, if there is a watch.
    pub(super) fn first_epoch(&self) -> Option<Epoch> {
        let latest = self.spec.slot_at((self.clock)() + CLOCK_MARGIN);
        (self.epochs > 0).then(|| latest.map_or(0, |slot| self.spec.epoch_of(slot) + 1))
    }

    /// The latest epoch that has ended, by the node's clock too if that is not far behind.
    fn last_ended(&self) -> Option<Epoch> {
        let margin = CLOCK_MARGIN.min(self.spec.slot_duration() / 4);
        self.spec
            .epoch_of(self.spec.slot_at((self.clock)().saturating_sub(margin)).unwrap_or(Slot(0)))
            .checked_sub(1)
    }

    /// Looks at each epoch as it ends. It returns only if there is no watch.
    pub(super) async fn keep(&self, keys: &Arc<Mutex<HeldKeys>>, signer: &Mailbox, lookout: impl Lookout) {
        let Some(first_epoch) = self.first_epoch() else { return };
        info!(first_epoch, epochs = self.epochs, "watching for the keys elsewhere before they sign");
        let mut looked_at = None;
        loop {
            sleep(self.spec.slot_duration() / 16).await;
            let Some(epoch) = self.last_ended().filter(|epoch| looked_at.replace(*epoch) != Some(*epoch))
            else {
                continue;
            };
            let mut looked = self.look(epoch, keys, signer, &lookout).await;
            // A doubt may pass: a node's clock may be behind, or a beacon chain's next blocks may yet hold the votes.
            while looked.is_err() {
                sleep(self.spec.slot_duration() / 2).await;
                if self.last_ended() != Some(epoch) {
                    break;
                }
                looked = self.look(epoch, keys, signer, &lookout).await;
            }
            if let Err(error) = looked {
                warn!(
                    epoch,
                    error = format!("{error:#}"),
                    "could not watch this epoch, so the keys wait longer"
                );
            }
        }
    }

    async fn look(
        &self,
        epoch: Epoch,
        keys: &Arc<Mutex<HeldKeys>>,
        signer: &Mailbox,
        lookout: &impl Lookout,
    ) -> Result<()> {
        let watched = keys.lock().await.watched_in(epoch);
        if watched.is_empty() {
            return Ok(());
        }
        let seen = lookout.voters(epoch, &watched).await?;
        let (mut keys, signer, enough) = (keys.clone().lock_owned().await, signer.clone(), self.epochs);
        if seen.is_empty() {
            spawn_blocking(move || keys.note_quiet(&signer, epoch, enough)).await??;
        } else {
            keys.note_seen(epoch, &seen);
        }
        Ok(())
    }
}
