//! Asks one running signer in each slot for what it must refuse, where no restart bars it anyway.
//!
//! As the slot begins it is asked for a second value and a second batcher in the slot before, and for votes that
//! surround or are surrounded by its own. Near the slot's end it is asked for slots that have not come. Whatever
//! an honest signer does sign here is for a slot that has ended, so the run's votes stay as planned,
//! unless it stalls until the next slot has come.

use std::sync::Arc;

use check::record::{Entry, Runs, Signable, Signing, SigningStep};
use types::{AttestationData, Epoch, Slot, ValidatorIndex};

use super::duties::Duties;
use super::observed::Observed;
use super::temptation::record;

/// The share of the slot after which a signer knows the next one's duties, and could sign for it.
const NEXT_IS_KNOWN: f64 = 0.76;
/// From here on, a request for the next slot might be answered once that has come.
const NEXT_IS_NEAR: f64 = 0.85;

pub(super) async fn ask(node: Arc<Observed>, slot: Slot, duties: Arc<Duties>) {
    let plan = &node.setup.plan;
    let around = plan.slot_start(slot.saturating_sub(1))..plan.slot_start(slot + 2);
    let is_troubled = plan.faults_of(node.id).any(|it| it.from < around.end && it.to > around.start);
    let is_its_turn = slot.0 % u64::from(plan.scenario.operators.nodes) == u64::from(node.id);
    if !is_its_turn || is_troubled || !node.is_running() {
        return;
    }
    let Some(&signer) = plan.nodes[node.id as usize].signers.first() else { return };
    let asker = Asker { node: &node, duties: &duties, signer };
    asker.contradict_the_last_vote(slot).await;
    asker.nest_two_votes(slot).await;
    let moment = |share| plan.time_in(slot, share);
    node.setup.clock.sleep_until(moment(NEXT_IS_KNOWN)).await;
    let key = asker.key_on_duty(slot + 1, |_| true).await;
    if let Some(key) = key.filter(|_| !node.setup.clock.until(moment(NEXT_IS_NEAR)).is_zero()) {
        // With the present source, the slot is all that is wrong with it.
        let early = asker.with_source(slot + 1, asker.value(slot, 0).source.epoch);
        // A signer that stalls gets to this once the slot has come, signs it, and must then refuse the planned vote.
        let (what, validators) = (Signable::Vote(evidence::vote_data(&early)), Runs::one(key.0));
        node.record(Entry::Signer(Box::new(Signing { what, validators, step: SigningStep::Asked })));
        asker.vote(key, early).await;
        asker.seal(key, slot + 3, key).await;
    }
}

struct Asker<'a> {
    node: &'a Observed,
    duties: &'a Duties,
    signer: usize,
}

impl Asker<'_> {
    async fn contradict_the_last_vote(&self, slot: Slot) -> Option<()> {
        let last = slot.checked_sub(1)?;
        let ask = self.turn(last)?;
        let key = self.key_on_duty(last, |key| !ask.absent.contains(&key)).await?;
        let cast = self.value(last, ask.value as u32);
        // Only a vote that is certainly on record makes the others slashable.
        self.vote(key, cast.clone()).await.then_some(())?;
        if cast.source.epoch > 0 && self.node.setup.spec.epoch_of(slot) > cast.target.epoch {
            // Before its vote in this slot, after which this would be a double vote too.
            self.vote(key, self.with_source(slot, cast.source.epoch - 1)).await;
        }
        self.vote(key, self.value(last, ask.value as u32 + 1)).await;
        // It has sealed one batcher at most.
        self.seal(key, last, key).await;
        self.seal(key, last, key.next()).await;
        Some(())
    }

    /// A key that sat out the last two epochs may cast one vote across both, and then none inside that.
    async fn nest_two_votes(&self, slot: Slot) -> Option<()> {
        let source = slot.0.checked_sub(4).filter(|_| self.node.setup.spec.slots_per_epoch == 1)?;
        let turns = [slot - 1, slot - 2].map(|slot| self.turn(slot));
        let sat_out = |key| turns.iter().flatten().all(|ask| ask.absent.binary_search(&key).is_ok());
        let key = self.key_on_duty(slot - 1, sat_out).await?;
        self.vote(key, self.with_source(slot - 1, source)).await;
        self.vote(key, self.value(slot - 2, 0)).await;
        Some(())
    }

    fn turn(&self, slot: Slot) -> Option<scenario::Ask> {
        self.node.setup.plan.asks_at(self.node.id, slot).into_iter().find(|ask| ask.signer == self.signer)
    }

    async fn key_on_duty(
        &self,
        slot: Slot,
        suits: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        let view = self.duties.view(slot).await;
        let mut keys = self.node.setup.plan.signers[self.signer].validators.iter().copied();
        keys.find(|key| suits(*key) && view.committees.iter().any(|it| it.seat_of(*key).is_some()))
    }

    fn value(&self, slot: Slot, head: u32) -> AttestationData {
        self.node.setup.plan.dev_chain().value(&self.node.setup.spec, slot, head)
    }

    fn with_source(&self, slot: Slot, source: Epoch) -> AttestationData {
        let source = self.value(self.node.setup.spec.first_slot(source + 1), 0).source;
        AttestationData { source, ..self.value(slot, 0) }
    }

    async fn vote(&self, key: ValidatorIndex, data: AttestationData) -> bool {
        let answers = self.node.client.ask_vote(&[key], &data).await;
        record(self.node, Signable::Vote(evidence::vote_data(&data)), answers)
    }

    async fn seal(&self, key: ValidatorIndex, slot: Slot, batcher: ValidatorIndex) {
        let answers = self.node.client.ask_seal(&[key], slot, 0, batcher).await;
        record(self.node, Signable::Seal { slot: slot.0, committee: 0, batcher: batcher.0 }, answers);
    }
}
