//! Takes a client's requests to the signer's thread, each at the right moment.
//!
//! A client posts the vote that it is given as a single. If that reached the node first it would overlap the sealed
//! batch and break it up. So a client's vote waits until the signer has voted and the node has the batch, and is then
//! a repeat that travels no further. Only if the signer has no value well after votes are due is the client's signed anew.
//!
//! The chain takes one aggregate from each aggregator. So a client's that lacks the signer's votes waits for the
//! signer's own to have left.

use std::time::Duration;

use bls::Signature;
use futures::future::BoxFuture;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use types::{AttestationData, Hash256, PublicKeyBytes, Slot, Spec};

use super::request::{Kind, Request, Subject};
use crate::service::{Busy, Mailbox};
use crate::{CLOCK_MARGIN, Clock, Refusal, Signer};

/// Brings the signer's bounds on the time up to date for a request that arrived then, or gives false.
/// One inside a node reads them itself.
pub(super) type AskTime = Box<dyn Fn(Instant) -> BoxFuture<'static, bool> + Send + Sync>;

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Requests of one lane in the signer's queue. Each takes about a millisecond, which a block may have to wait.
const LANE_WIDTH: usize = 4;
/// The part of a slot after aggregates are due for which a client's may wait. It must still publish before the slot ends.
const AGGREGATES_DIVISOR: u32 = 5;

type Answer = Result<Signature, Refusal>;

pub(super) struct Dispatcher {
    signer: Mailbox,
    spec: Spec,
    clock: Clock,
    is_sending: Box<dyn Fn() -> bool + Send + Sync>,
    ask_time: Option<AskTime>,
    /// Apart, so that a block waits neither for votes nor for an epoch's selection proofs.
    blocks: Semaphore,
    /// What is due at once and needs no word on the time, so it must not queue behind requests that wait for one.
    urgent: Semaphore,
    votes: Semaphore,
    repeats: Semaphore,
    aggregates: Semaphore,
    others: Semaphore,
}

impl Dispatcher {
    pub(super) fn new(
        signer: Mailbox,
        spec: Spec,
        clock: Clock,
        is_sending: Box<dyn Fn() -> bool + Send + Sync>,
        ask_time: Option<AskTime>,
    ) -> Self {
        let [blocks, urgent, votes, repeats, aggregates, others] = [LANE_WIDTH; 6].map(Semaphore::new);
        Dispatcher {
            signer,
            spec,
            clock,
            is_sending,
            ask_time,
            blocks,
            urgent,
            votes,
            repeats,
            aggregates,
            others,
        }
    }

    pub(super) async fn keys(&self) -> Result<Vec<PublicKeyBytes>, Busy> {
        let _place = self.others.acquire().await;
        self.signer.ask(|signer| signer.offered_keys()).await
    }

    pub(super) async fn sign(&self, key: PublicKeyBytes, request: Request) -> Result<Answer, Busy> {
        let lane = match request.kind {
            Kind::BlockV2 => &self.blocks,
            Kind::Attestation => &self.votes,
            Kind::RandaoReveal
            | Kind::ExecutionPayloadEnvelope
            | Kind::BuilderRequestAuth
            | Kind::PayloadAttestationMessage => &self.urgent,
            Kind::AggregateAndProofV2 => &self.aggregates,
            _ => &self.others,
        };
        let (arrived, root) = (Instant::now(), request.signing_root);
        if let Subject::Vote(data) = &request.subject
            && let Some(answer) = self.repeat(key, data.clone(), root).await?
        {
            return Ok(self.after_own_votes(data.slot, answer).await);
        }
        let _place = lane.acquire().await;
        match request.subject {
            Subject::Unslashable if request.kind == Kind::VoluntaryExit => {
                self.signer.ask(move |signer| signer.sign_exit(&key, root)).await
            }
            Subject::Unslashable => self.signer.ask(move |signer| signer.sign_unslashable(&key, root)).await,
            Subject::PayloadVote(slot) => {
                self.signer.ask(move |signer| signer.sign_noted(&key, slot, root)).await
            }
            Subject::Aggregate(aggregate) => loop {
                let (slot, aggregate) = (aggregate.data.slot, aggregate.clone());
                let start = self.spec.slot_start(slot);
                let wait = self.spec.slot_duration() / AGGREGATES_DIVISOR;
                let now = (self.clock)();
                let may_wait = start <= now && now < self.spec.aggregates_due(slot) + wait;
                let attempt = move |signer: &mut Signer| {
                    (!(may_wait && signer.would_displace_own_votes(&aggregate)))
                        .then(|| signer.sign_noted(&key, slot, root))
                };
                match self.signer.ask(attempt).await? {
                    Some(answer) => return Ok(answer),
                    None => sleep(LOOK_EVERY).await,
                }
            },
            // A client's clock may begin the slot a moment before the signer's chain feed does.
            Subject::Block(slot) => {
                self.in_turn(slot, arrived, move |signer, may_wait| {
                    let answer = signer.sign_block(&key, slot, root);
                    (!may_wait || !matches!(answer, Err(Refusal::NotYet | Refusal::Watching)))
                        .then_some(answer)
                })
                .await
            }
            Subject::Vote(data) => {
                let slot = data.slot;
                let value = data.clone();
                let anew = self.in_turn(slot, arrived, move |signer, may_wait| {
                    (!(may_wait && signer.is_yet_to_vote(slot)))
                        .then(|| signer.sign_vote(&key, &data, root))
                        .filter(|answer| !may_wait || *answer != Err(Refusal::Watching))
                });
                // The signer may cast this very vote while the request waits for a node.
                let once_cast = async {
                    loop {
                        match self.repeat(key, value.clone(), root).await.transpose() {
                            Some(answer) => return answer,
                            None => sleep(10 * LOOK_EVERY).await,
                        }
                    }
                };
                let answer = tokio::select! {
                    answer = once_cast => answer?,
                    answer = anew => answer?,
                };
                Ok(self.after_own_votes(slot, answer).await)
            }
        }
    }

    async fn after_own_votes(&self, slot: Slot, answer: Answer) -> Answer {
        while answer.is_ok() && (self.is_sending)() && self.may_wait_for(slot) {
            sleep(LOOK_EVERY).await;
        }
        answer
    }

    /// A vote that the record has does not wait for nodes to tell the time, since they may hang.
    async fn repeat(
        &self,
        key: PublicKeyBytes,
        data: AttestationData,
        root: Hash256,
    ) -> Result<Option<Answer>, Busy> {
        if self.ask_time.is_none() {
            return Ok(None);
        }
        let _place = self.repeats.acquire().await;
        self.signer.ask(move |signer| signer.repeat_vote(&key, &data, root)).await
    }

    /// Repeats `attempt` until it answers, which it must once it is told that it may not wait.
    async fn in_turn(
        &self,
        slot: Slot,
        mut arrived: Instant,
        attempt: impl FnOnce(&mut Signer, bool) -> Option<Answer> + Clone + Send + 'static,
    ) -> Result<Answer, Busy> {
        loop {
            let has_answered = match &self.ask_time {
                Some(ask_time) => ask_time(arrived).await,
                None => true,
            };
            // If it may wait, its next try is as a new request.
            if !has_answered {
                arrived = Instant::now();
            }
            let (attempt, may_wait) = (attempt.clone(), self.may_wait_for(slot));
            let attempt = move |signer: &mut Signer| attempt(signer, may_wait);
            match self.signer.ask(move |signer| signer.if_told_the_time(has_answered, attempt)).await? {
                Some(answer) => return Ok(answer),
                None => sleep(LOOK_EVERY).await,
            }
        }
    }

    /// From just before the slot until its half, when the signer's own deadline for a vote has passed. Where aggregates are
    /// due that soon, the wait ends in time for them.
    fn may_wait_for(&self, slot: Slot) -> bool {
        let (start, length) = (self.spec.slot_start(slot), self.spec.slot_duration());
        let end =
            start.saturating_add(length / 2).min(self.spec.aggregates_due(slot).saturating_sub(length / 12));
        (start.saturating_sub(CLOCK_MARGIN)..end).contains(&(self.clock)())
    }
}
