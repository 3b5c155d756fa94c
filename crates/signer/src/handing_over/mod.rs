//! Sees to it that each recorded vote reaches a beacon chain, for as long as blocks take it.
//!
//! In every slot the signer asks its node which of its votes the chain lacks, and gives it those as singles, batched or not.
//! After a start, or a turn of the schedule of forks, it does not wait for that. It *repeats* the last epoch at once: the
//! aggregates, and the votes that were singles. Nothing new is signed either way.
//! Nor does it wait when it stops, and keys that leave [leave their votes behind](parting).

pub(crate) mod owed;
mod parting;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::timeout;
use tracing::{debug, warn};
use types::{AttestationData, Slot, Spec, ValidatorIndex};

use self::owed::first_open;
use crate::Duty;
use crate::aggregator::{Aggregator, Gateway, Seats, Since};

/// Votes that are signed again in one turn of the signer's thread, which takes about 50 ms.
const AT_ONCE: usize = 256;

/// A stop waits this long for its last votes to be handed over, or for half a slot if that is less.
const LONGEST_STOP: Duration = Duration::from_secs(3);

/// When earlier slots' votes are looked for. The slot's block has come, and neither its votes nor its aggregates wait.
pub fn hand_over_due(spec: &Spec, slot: Slot) -> Duration {
    spec.votes_due(slot) + spec.aggregates_due(slot).saturating_sub(spec.votes_due(slot)) / 2
}

/// What is next for a slot's votes.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    Repeat,
    /// To ask about them in this later slot.
    AskIn(Slot),
    Nothing,
}

impl<G: Gateway> Aggregator<'_, G> {
    pub(crate) async fn keep_handing_over(&self, unchecked: &mut Since) -> Infallible {
        let (spec, forks) = (self.spec, &self.spec.forks);
        let repeats = || {
            let present = spec.slot_at((self.clock)()).into_iter();
            present
                .flat_map(|it| it.saturating_sub(spec.slots_per_epoch).through(it))
                .map(|it| (it, Next::Repeat))
        };
        // The edition under which the repeats began, while any are left.
        let (mut repeating, mut agenda) = (Some(forks.edition()), BTreeMap::from_iter(repeats()));
        loop {
            tokio::time::sleep(spec.slot_duration() / 8).await;
            let (present, edition) = (self.present(), forks.edition());
            let epoch = spec.epoch_of(present);
            let open = first_open(spec, present).through(present);
            let next = |slot: Slot| match agenda.get(&slot) {
                Some(Next::Repeat) if !self.is_recent(slot) => Next::AskIn(present),
                next => next.copied().unwrap_or(Next::AskIn(slot + 1)),
            };
            agenda = open.map(|slot| (slot, next(slot))).collect();
            if !agenda.values().any(|it| *it == Next::Repeat) {
                if let Some(repeated) = repeating.take() {
                    unchecked.edition = repeated;
                    _ = self.signer.run(|signer| signer.has_repeated = true);
                }
                // A value that is signed under two forks is still one vote. A fork that is scheduled ahead voids none.
                if (epoch.saturating_sub(1)..=epoch).any(|it| forks.has_turned_since(unchecked.edition, it)) {
                    repeating = Some(edition);
                    agenda.extend(repeats());
                    _ = self.signer.run(|signer| signer.parting.unsettle());
                } else {
                    unchecked.edition = edition;
                }
            }
            for (slot, next) in agenda.iter_mut().rev() {
                if self.has_ended(*slot) && self.gateway.is_preferred() {
                    *next = self.take_step(*slot, *next, *unchecked).await;
                }
            }
        }
    }

    async fn take_step(&self, slot: Slot, next: Next, unchecked: Since) -> Next {
        let (outcome, after_failure) = match next {
            Next::Repeat => {
                let is_void = unchecked.slot <= slot
                    && self.spec.forks.has_turned_since(unchecked.edition, self.spec.epoch_of(slot));
                (self.repeat(slot, is_void).await, next)
            }
            Next::AskIn(later) if hand_over_due(self.spec, later) <= (self.clock)() => {
                (self.hand_over_lacking(slot, false).await, Next::AskIn(self.present() + 1))
            }
            _ => return next,
        };
        match outcome {
            Ok(true) => {
                let open = first_open(self.spec, self.present());
                _ = self.signer.run(move |signer| signer.parting.settle(slot, open));
                Next::Nothing
            }
            Ok(false) => Next::AskIn(self.present() + 1),
            Err(_) => after_failure,
        }
    }

    pub(crate) async fn recorded(&self, slot: Slot) -> Result<Vec<(AttestationData, Vec<ValidatorIndex>)>> {
        let votes = self.signer.ask(move |signer| signer.recorded_voters(slot)).await?;
        votes.context("the signer does not know its validators yet")
    }

    /// The same, with the votes of keys that have left.
    async fn owed(&self, slot: Slot) -> Result<Vec<(AttestationData, Vec<ValidatorIndex>)>> {
        let votes = self.signer.ask(move |signer| signer.all_voters(slot)).await?;
        votes.context("the signer does not know its validators yet")
    }

    /// For a signer that is about to stop: hands over every vote that the chain may lack, the running slot's too.
    pub async fn hand_over_last_votes(&self) {
        let present = self.present();
        let each =
            first_open(self.spec, present).through(present).map(|slot| self.hand_over_lacking(slot, true));
        let newest_first = join_all(Vec::from_iter(each).into_iter().rev());
        if timeout(LONGEST_STOP.min(self.spec.slot_duration() / 2), newest_first).await.is_err() {
            warn!(
                "stopping with votes that the chain may lack; a start before the next epoch ends sends them"
            );
        }
    }

    /// Returns whether the chain had them all. Unless it `is_last`, they first have their chance of the next block.
    async fn hand_over_lacking(&self, slot: Slot, is_last: bool) -> Result<bool> {
        let mut is_settled = true;
        for (data, voters) in self.owed(slot).await? {
            let votes = self.gateway.outstanding(&data, &voters, None).await?;
            is_settled &= votes.is_settled;
            if (votes.is_due || is_last && votes.fits) && !votes.lacking.is_empty() {
                let Seats { duties, decided_by } = self.gateway.duties(slot, &votes.lacking).await?;
                if self.gateway.outstanding(&data, &[], decided_by).await?.fits {
                    self.hand_over(&data, &duties, true).await?;
                }
            }
        }
        Ok(is_settled)
    }

    /// Returns the same. The slot `is_void` if what left in it may be under a fork that has lost.
    async fn repeat(&self, slot: Slot, is_void: bool) -> Result<bool> {
        let mut is_settled = true;
        let (mut seats, mut singles) = (Vec::new(), Vec::new());
        for (data, voters) in self.owed(slot).await? {
            let Seats { mut duties, decided_by } = self.gateway.duties(slot, &voters).await?;
            let mut votes = self.gateway.outstanding(&data, &voters, decided_by).await?;
            is_settled &= votes.is_settled;
            if votes.fits && (is_void || !votes.is_settled || !votes.lacking.is_empty()) {
                seats.extend(&duties);
                votes.lacking.sort_unstable();
                duties.retain(|it| is_void || votes.lacking.binary_search(&it.validator).is_ok());
                singles.push((data, duties));
            }
        }
        // They are done sooner, and go further than singles that no aggregator waits for.
        self.repeat_aggregates(slot, seats, is_void).await?;
        for (data, duties) in singles {
            self.hand_over(&data, &duties, is_void).await?;
        }
        Ok(is_settled)
    }

    async fn hand_over(&self, data: &AttestationData, duties: &[Duty], with_batched: bool) -> Result<()> {
        for duties in duties.chunks(AT_ONCE) {
            let (duties, data) = (duties.to_vec(), data.clone());
            let singles =
                self.signer.ask(move |it| it.singles_to_hand_over(&data, duties, with_batched)).await?;
            if !singles.is_empty() {
                self.gateway.hand_over(&singles).await?;
            }
        }
        Ok(())
    }

    /// Each committee has a turn of the signer's thread, since the running slot's votes must not wait for all.
    async fn repeat_aggregates(&self, slot: Slot, mut seats: Vec<Duty>, is_void: bool) -> Result<()> {
        seats.sort_by_key(|it| it.committee);
        let mut signed = Vec::new();
        for seats in seats.chunk_by(|a, b| a.committee == b.committee) {
            let seats = seats.to_vec();
            signed.extend(self.signer.ask(move |it| it.aggregates_left_behind(slot, &seats, is_void)).await?);
        }
        // The chain refuses them if it has had the first ones.
        if !signed.is_empty()
            && let Err(error) = self.gateway.publish(slot, &signed).await
        {
            debug!(
                slot = slot.0,
                error = format!("{error:#}"),
                "the chain has not taken these aggregates again"
            );
        }
        Ok(())
    }
}
