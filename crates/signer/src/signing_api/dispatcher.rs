//! Takes a client's requests to the signer's thread, each at the right moment.
//!
//! A client posts the vote that it is given as a single. If that reached the node first it would overlap the sealed
//! batch and break it up. So a client's vote waits until the signer has voted and the node has the batch, and is then
//! a repeat that travels no further. Only if the signer has no value by half the slot is the client's signed anew.
//!
//! The chain takes one aggregate from each aggregator. So a client's that lacks the signer's batched votes waits for the
//! signer's own to have left.

use std::time::Duration;

use bls::Signature;
use futures::future::BoxFuture;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use types::{AttestationData, PublicKeyBytes, Slot, Spec};

use super::request::{Kind, Request, Subject};
use crate::service::{Busy, Mailbox};
use crate::{CLOCK_MARGIN, Clock, Refusal, Signer};

/// Brings the signer's bounds on the time up to date, or gives false. One inside a node reads them itself.
pub(super) type AskTime = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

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
    proposals: Semaphore,
    votes: Semaphore,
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
        let [proposals, votes, aggregates, others] = [LANE_WIDTH; 4].map(Semaphore::new);
        Dispatcher { signer, spec, clock, is_sending, ask_time, proposals, votes, aggregates, others }
    }

    pub(super) async fn keys(&self) -> Result<Vec<PublicKeyBytes>, Busy> {
        let _place = self.others.acquire().await;
        self.signer.ask(|signer| signer.public_keys().map(PublicKeyBytes::from).collect()).await
    }

    pub(super) async fn sign(&self, key: PublicKeyBytes, request: Request) -> Result<Answer, Busy> {
        let lane = match request.kind {
            Kind::BlockV2
            | Kind::RandaoReveal
            | Kind::ExecutionPayloadEnvelope
            | Kind::BuilderRequestAuth => &self.proposals,
            Kind::Attestation | Kind::PayloadAttestationMessage => &self.votes,
            Kind::AggregateAndProofV2 => &self.aggregates,
            _ => &self.others,
        };
        let _place = lane.acquire().await;
        let root = request.signing_root;
        match request.subject {
            Subject::Unslashable => self.signer.ask(move |signer| signer.sign_unslashable(&key, root)).await,
            Subject::Aggregate(aggregate) => loop {
                let (slot, aggregate) = (aggregate.data.slot, aggregate.clone());
                let start = self.spec.slot_start(slot);
                let wait = self.spec.slot_duration() / AGGREGATES_DIVISOR;
                let now = (self.clock)();
                let may_wait = start <= now && now < self.spec.aggregates_due(slot) + wait;
                let attempt = move |signer: &mut Signer| {
                    (!(may_wait && signer.would_displace_batch(&aggregate)))
                        .then(|| signer.sign_unslashable(&key, root))
                };
                match self.signer.ask(attempt).await? {
                    Some(answer) => return Ok(answer),
                    None => sleep(LOOK_EVERY).await,
                }
            },
            // A client's clock may begin the slot a moment before the signer's chain feed does.
            Subject::Block(slot) => {
                self.in_turn(slot, move |signer, may_wait| {
                    let answer = signer.sign_block(&key, slot, root);
                    (!may_wait || answer != Err(Refusal::NotYet)).then_some(answer)
                })
                .await
            }
            Subject::Vote(data) => {
                let slot = data.slot;
                let answer = match self.repeat(key, data.clone()).await? {
                    Some(answer) => answer,
                    None => {
                        self.in_turn(slot, move |signer, may_wait| {
                            (!(may_wait && signer.is_yet_to_vote(slot)))
                                .then(|| signer.sign_vote(&key, &data))
                        })
                        .await?
                    }
                };
                while answer.is_ok() && (self.is_sending)() && self.may_wait_for(slot) {
                    sleep(LOOK_EVERY).await;
                }
                Ok(answer)
            }
        }
    }

    /// A vote that the record has does not wait for nodes to tell the time, since they may hang.
    async fn repeat(&self, key: PublicKeyBytes, data: AttestationData) -> Result<Option<Answer>, Busy> {
        if self.ask_time.is_none() {
            return Ok(None);
        }
        self.signer.ask(move |signer| signer.repeat_vote(&key, &data)).await
    }

    /// Repeats `attempt` until it answers, which it must once it is told that it may not wait.
    async fn in_turn(
        &self,
        slot: Slot,
        attempt: impl FnOnce(&mut Signer, bool) -> Option<Answer> + Clone + Send + 'static,
    ) -> Result<Answer, Busy> {
        loop {
            let has_answered = match &self.ask_time {
                Some(ask_time) => ask_time().await,
                None => true,
            };
            let (attempt, may_wait) = (attempt.clone(), self.may_wait_for(slot));
            let attempt = move |signer: &mut Signer| attempt(signer, may_wait);
            match self.signer.ask(move |signer| signer.if_told_the_time(has_answered, attempt)).await? {
                Some(answer) => return Ok(answer),
                None => sleep(LOOK_EVERY).await,
            }
        }
    }

    /// From just before the slot until its half, when the signer's own deadline for a vote has passed.
    fn may_wait_for(&self, slot: Slot) -> bool {
        let start = self.spec.slot_start(slot);
        let half = start.saturating_add(self.spec.slot_duration() / 2);
        (start.saturating_sub(CLOCK_MARGIN)..half).contains(&(self.clock)())
    }
}
