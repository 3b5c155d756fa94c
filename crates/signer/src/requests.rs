//! Signatures asked for validator by validator, as the signer's HTTP endpoints do.

use types::{AttestationData, Hash256, Slot, ValidatorIndex};

use crate::horizon::Basis;
use crate::record::{KeySet, Row, Sealed, Verdict};
use crate::{Refusal, Scheme, Signer, Statement, Step};

impl<S: Scheme> Signer<S> {
    /// Each validator's own vote for `data`, or the reason why not, in the order asked.
    pub fn vote(
        &mut self,
        validators: &[ValidatorIndex],
        data: &AttestationData,
    ) -> Vec<Result<S::Signature, Refusal>> {
        self.vote_on(Basis::OwnFeed, validators, data, self.spec.vote_root(data))
    }

    /// The caller must have made `root` itself, from `data`.
    pub(crate) fn vote_on(
        &mut self,
        basis: Basis,
        validators: &[ValidatorIndex],
        data: &AttestationData,
        root: Hash256,
    ) -> Vec<Result<S::Signature, Refusal>> {
        let claim = |signer: &mut Self, keys: &KeySet| signer.claim_vote(data, keys, basis);
        self.sign_each(validators, Statement::Vote(data), root, Row::Votes(data.slot), claim)
    }

    /// Each validator's own seal of `batcher`, or the reason why not, in the order asked.
    pub fn seal(
        &mut self,
        validators: &[ValidatorIndex],
        slot: Slot,
        committee: u32,
        batcher: ValidatorIndex,
    ) -> Vec<Result<S::Signature, Refusal>> {
        let root = self.spec.seal_root(slot, committee, batcher);
        let claim = |signer: &mut Self, keys: &KeySet| {
            let restrict = signer.seal_restriction(slot);
            signer.record.claim_seal(slot, Sealed { committee, batcher }, keys, restrict)
        };
        self.sign_each(
            validators,
            Statement::Seal { slot, committee, batcher },
            root,
            Row::Seals(slot),
            claim,
        )
    }

    fn sign_each(
        &mut self,
        validators: &[ValidatorIndex],
        statement: Statement<'_>,
        root: Hash256,
        row: Row,
        claim: impl Fn(&mut Self, &KeySet) -> Verdict,
    ) -> Vec<Result<S::Signature, Refusal>> {
        self.witness.see(statement, validators.iter().copied(), Step::Asked);
        let mut answers = Vec::with_capacity(validators.len());
        let outcome = self.agreed(|signer| {
            signer.load()?;
            let repeats = if let Row::Votes(slot) = row { signer.repeats_in(slot) } else { KeySet::new() };
            let keys = validators.iter().filter_map(|&it| signer.keyring.id_or_among(it, &repeats)).collect();
            let verdict = claim(signer, &keys);
            let message = signer.keyring.scheme.hash(root);
            let sign = |&validator: &ValidatorIndex| {
                verdict.of(signer
                    .keyring
                    .id_or_among(validator, &repeats)
                    .ok_or(Refusal::UnknownValidator)?)?;
                Ok(signer.keyring.sign(validator, &message))
            };
            signer.record.release(&[row], validators.iter().map(sign), |answer| answers.push(answer))
        });
        if let Err(error) = outcome {
            answers = vec![Err(error.into()); validators.len()];
        }
        let mut rest = validators;
        for run in answers.chunk_by(|a, b| a.is_err() && a.as_ref().err() == b.as_ref().err()) {
            let alike = rest.split_off(..run.len()).unwrap_or_default().iter().copied();
            self.witness.see(statement, alike, run[0].as_ref().map_or_else(Step::Refused, Step::Released));
        }
        answers
    }
}
