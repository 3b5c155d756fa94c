//! Watching for a signer's keys elsewhere before they sign: doppelganger protection.
//!
//! Only whole epochs count that began after the key came, so a signer never takes its own earlier votes for
//! another's. That moment is worked out at each look, from the latest that the signer's time can be, since its clock may
//! have been wrong when the key came. An epoch that the node could not see does not count either. A quiet watch proves nothing of a signer
//! that is down or cut off, or that is watching at the same time.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};
use types::{Epoch, PublicKeyBytes, Slot, Spec};

use super::held::HeldKeys;
use crate::lookout::{Blind, Lookout};
use crate::service::Mailbox;
use crate::watched::User;
use crate::{CLOCK_MARGIN, Clock};

/// A node may have had a sign of the keys. Were that only skipped, a key that votes could pass on the epochs that it missed.
#[derive(Debug, thiserror::Error)]
#[error("the keys may have voted, so their watch begins again")]
struct Doubt;

#[derive(Clone)]
pub(super) struct Watch {
    pub(super) spec: Spec,
    pub(super) clock: Clock,
    /// How many quiet epochs a key needs. With 0 there is no watch.
    pub(super) epochs: u64,
}

impl Watch {
    /// The moment from which to watch for a key that comes now, if there is a watch.
    pub(super) fn begin(&self) -> Option<Instant> {
        (self.epochs > 0).then(Instant::now)
    }

    /// The epoch to look at. By our clock it has ended, and by the node's too if that is not far behind.
    fn last_ended(&self) -> Option<Epoch> {
        let margin = CLOCK_MARGIN.min(self.spec.slot_duration() / 4);
        self.spec
            .epoch_of(self.spec.slot_at((self.clock)().saturating_sub(margin)).unwrap_or(Slot(0)))
            .checked_sub(1)
    }

    /// Looks at each epoch as it ends. It returns only if there is no watch.
    pub(super) async fn keep(&self, keys: &Arc<Mutex<HeldKeys>>, signer: &Mailbox, lookout: &impl Lookout) {
        if self.epochs == 0 {
            return;
        }
        info!(epochs = self.epochs, "watching for the keys elsewhere before they sign");
        let mut looked_at = None;
        loop {
            sleep(self.spec.slot_duration() / 16).await;
            let Some(epoch) = self.last_ended().filter(|epoch| looked_at.replace(*epoch) != Some(*epoch))
            else {
                continue;
            };
            let look = async || {
                let again = look_again(epoch, keys, signer, lookout).await;
                self.look(epoch, keys, signer, lookout).await.and(again)
            };
            let mut looked = look().await;
            // A doubt may pass: a node's clock may be behind, or a beacon chain's next blocks may yet hold the votes.
            while looked.is_err() {
                sleep(self.spec.slot_duration() / 2).await;
                if self.last_ended() != Some(epoch) {
                    break;
                }
                looked = look().await;
            }
            if let Err(error) = looked {
                if error.is::<Doubt>() {
                    keys.lock().await.forget_quiet();
                }
                warn!(
                    epoch,
                    error = format!("{error:#}"),
                    "could not watch this epoch, so the keys wait longer"
                );
            }
        }
    }

    /// Looks for the keys that have yet to pass.
    async fn look(
        &self,
        epoch: Epoch,
        keys: &Arc<Mutex<HeldKeys>>,
        signer: &Mailbox,
        lookout: &impl Lookout,
    ) -> Result<()> {
        if keys.lock().await.watched(|_| true).is_empty() {
            return Ok(());
        }
        // In this order, a pause in between can only make the keys seem younger.
        let (now, time, first_slot, has_asked_all) = signer
            .ask(|it| {
                (Instant::now(), it.horizon.time(), it.horizon.first_slot(), it.horizon.has_asked_all())
            })
            .await?;
        let spec = self.spec.clone();
        let first_epoch = move |came: Instant| {
            let came_in = spec.slot_at(time.latest.saturating_sub(now.duration_since(came)));
            came_in.max(first_slot.checked_sub(1)).map_or(0, |slot| spec.epoch_of(slot) + 1)
        };
        let watched = keys.lock().await.watched(|came| first_epoch(came) <= epoch);
        if watched.is_empty() {
            return Ok(());
        }
        // The other signers of a shared record are no doppelgangers. A local one has nothing of keys that wait.
        let is_shared = signer.look(|it| it.record.is_shared()).await?;
        let seen = if is_shared {
            used_by_another(epoch, watched, signer, lookout).await?
        } else {
            voters(epoch, &watched, lookout).await?
        };
        ensure!(has_asked_all, "the chain or the node's peers have not told the time yet");
        let (mut keys, signer, enough) = (keys.clone().lock_owned().await, signer.clone(), self.epochs);
        if !seen.is_empty() {
            keys.note_seen(epoch, &seen, Vec::new());
            return Ok(());
        }
        // Only now, since the operator should learn of a second signer before confirming anything.
        let earliest = time.earliest.context("check the clock, and run `sealcast keys confirm-time`")?;
        let has_ended = self.spec.slot_at(earliest) >= Some(self.spec.first_slot(epoch + 1));
        ensure!(has_ended, "it has not ended by the time that the chain and the node's peers tell");
        Ok(spawn_blocking(move || keys.note_quiet(&signer, epoch, enough, first_epoch)).await??)
    }
}

/// A node's answer. Its failure is a [`Doubt`], unless it plainly cannot know.
async fn voters(
    epoch: Epoch,
    keys: &[PublicKeyBytes],
    lookout: &impl Lookout,
) -> Result<Vec<PublicKeyBytes>> {
    lookout.voters(epoch, keys).await.map_err(|error| {
        if error.is::<Blind>() || https::is_not_listening(&error) { error } else { error.context(Doubt) }
    })
}

/// Some of the `asked` keys that were seen in the epoch, though no signer of this record has used them, if there are any. It
/// is a [`Doubt`] if the record cannot tell.
///
/// A node stops looking at its first signs. If those are ours, it has said nothing of the other keys, and is asked again.
async fn used_by_another(
    epoch: Epoch,
    mut asked: Vec<PublicKeyBytes>,
    signer: &Mailbox,
    lookout: &impl Lookout,
) -> Result<Vec<PublicKeyBytes>> {
    while !asked.is_empty() {
        let (seen, before) = (voters(epoch, &asked, lookout).await?, asked.len());
        if seen.is_empty() {
            break;
        }
        let judged = signer.ask(move |it| (it.user_of(epoch, &seen), it.unused_in(epoch, &asked)));
        let (user, rest) = judged.await.context(Doubt)?;
        match user.context(Doubt)? {
            User::Ours if rest.len() < before => asked = rest,
            User::Ours => {
                return Err(anyhow!("a node has named keys that it was not asked about")).context(Doubt);
            }
            User::Unknown => {
                return Err(anyhow!("the signing record cannot show that it was with that record"))
                    .context(Doubt);
            }
            User::Another(keys) => return Ok(keys),
        }
    }
    Ok(Vec::new())
}

/// Looks for the keys that have passed and still wait, as for the next epoch or a vouch. They sign only after an answer.
async fn look_again(
    epoch: Epoch,
    keys: &Arc<Mutex<HeldKeys>>,
    signer: &Mailbox,
    lookout: &impl Lookout,
) -> Result<()> {
    let waiting = signer.ask(move |signer| signer.yet_to_vote(epoch)).await?;
    if waiting.is_empty() {
        return Ok(());
    }
    let seen = used_by_another(epoch, waiting.clone(), signer, lookout).await?;
    if seen.is_empty() {
        return Ok(signer.ask(move |signer| signer.note_quiet(epoch)).await?);
    }
    let mut keys = keys.lock().await;
    let stopped = signer.ask(move |signer| signer.drop_keys(&waiting)).await?;
    keys.note_seen(epoch, &seen, stopped);
    Ok(())
}
