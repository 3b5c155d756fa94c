//! How the HTTP API reaches the embedded signer.

use bls::Signature;
use signer::service::{Busy, Mailbox};
use signer::{Refusal, Signer};
use types::{AttestationData, Slot, ValidatorIndex};

/// A client's request is signed in pieces of about 50 ms, so that a large one cannot hold up the slot's votes.
const SIGNED_AT_ONCE: usize = 256;

/// For each validator asked for, in order: its signature, or the reason why not.
pub type Answers = Vec<Result<Signature, Refusal>>;

/// Asks the embedded signer to sign, through its usual checks.
#[derive(Clone)]
pub struct SignerHandle(pub(super) Mailbox);

impl SignerHandle {
    /// Asks for votes.
    pub async fn vote(&self, validators: &[ValidatorIndex], data: AttestationData) -> Result<Answers, Busy> {
        self.ask(validators, move |signer, some| signer.vote(some, &data)).await
    }

    /// Has these validators' recorded votes given to the node, as singles.
    pub fn submit(&self, slot: Slot, validators: Vec<ValidatorIndex>) -> Result<(), Busy> {
        self.0.split(slot, validators)
    }

    /// Asks for seals.
    pub async fn seal(
        &self,
        validators: &[ValidatorIndex],
        slot: Slot,
        committee: u32,
        batcher: ValidatorIndex,
    ) -> Result<Answers, Busy> {
        self.ask(validators, move |signer, some| signer.seal(some, slot, committee, batcher)).await
    }

    async fn ask(
        &self,
        validators: &[ValidatorIndex],
        sign: impl FnOnce(&mut Signer, &[ValidatorIndex]) -> Answers + Clone + Send + 'static,
    ) -> Result<Answers, Busy> {
        let mut answers = Vec::with_capacity(validators.len());
        for some in validators.chunks(SIGNED_AT_ONCE) {
            let (some, sign) = (some.to_vec(), sign.clone());
            answers.extend(self.0.ask(move |signer| sign(signer, &some)).await?);
        }
        Ok(answers)
    }
}
