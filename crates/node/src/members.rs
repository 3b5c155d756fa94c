//! What makes a credential good, and when this node needs a new one.

use std::sync::Arc;

use anyhow::Context;
use bls::Message;
use chain::{Chain, EpochInfo};
use net::Refusal;
use serde_utils::quoted_u32::Quoted;
use signer::credentials::{Holder, Need};
use types::{Credential, Epoch, Hash256, PublicKeyBytes, Spec, ValidatorIndex};

use crate::{Handle, identity};

/// The validators of one epoch.
#[derive(Clone)]
pub(crate) struct ValidatorSet {
    epoch: Epoch,
    info: EpochInfo,
    /// For the next epoch, which may be given later.
    chain: Arc<Chain>,
}

impl ValidatorSet {
    /// None until the chain has given that epoch.
    pub(crate) fn of(node: &Handle, epoch: Epoch) -> Option<Self> {
        Some(Self { epoch, info: node.chain().feed().epoch(epoch)?, chain: node.chain().clone() })
    }

    /// Whether it votes in this epoch or one beside it. Slots are prepared ahead, and clocks differ.
    pub(crate) fn is_active(&self, validator: ValidatorIndex) -> bool {
        let lifetime = self.info.registry.validators().lifetime(validator);
        match &self.info.committees {
            // A beacon chain's registry has no lifetimes.
            Some(committees) => {
                committees.assignment(validator).is_some() || self.votes_next(validator) == Some(true)
            }
            None => (self.epoch.saturating_sub(1)..=self.epoch + 1).any(|epoch| lifetime.contains(&epoch)),
        }
    }

    /// Whether it votes in the next epoch, if that is known.
    fn votes_next(&self, validator: ValidatorIndex) -> Option<bool> {
        let next = self.chain.feed().epoch(self.epoch + 1)?;
        Some(match &next.committees {
            Some(committees) => committees.assignment(validator).is_some(),
            None => next.registry.validators().lifetime(validator).contains(&(self.epoch + 1)),
        })
    }

    /// Whether it is active, and not known to have exited by the next epoch.
    fn stays(&self, validator: ValidatorIndex) -> bool {
        let has_no_exit = || {
            self.info.committees.is_some()
                || self.info.registry.validators().lifetime(validator).contains(&(self.epoch + 1))
        };
        self.is_active(validator) && self.votes_next(validator).unwrap_or_else(has_no_exit)
    }

    /// Takes about a millisecond.
    pub(crate) fn check(
        &self,
        spec: &Spec,
        identity: &Hash256,
        credential: &Credential,
    ) -> Result<(), Refusal> {
        let validator = credential.validator().filter(|validator| self.is_active(*validator));
        let key =
            validator.and_then(|validator| self.info.registry.key(validator)).ok_or(Refusal::NotActive)?;
        let signature = credential.signature.decode().map_err(|_| Refusal::BadSignature)?;
        let message = Message::hash(spec.credential_root(identity, credential.issued_ms));
        if signature.verify(&message, key) { Ok(()) } else { Err(Refusal::BadSignature) }
    }
}

impl Handle {
    fn public_key(&self) -> Hash256 {
        identity::public_key(&self.peer_id()).unwrap_or_default().into()
    }

    /// Those of the next slot if they are known, so that a validator is a member before its first vote.
    fn validator_set(&self) -> Option<ValidatorSet> {
        let slot = self.current_slot().unwrap_or_default();
        [slot + 1, slot]
            .into_iter()
            .find_map(|slot| ValidatorSet::of(self, self.chain().spec().epoch_of(slot)))
    }

    /// Of the one that it shows, or else of that of a validator whose signer renews it unasked.
    pub(crate) fn need_of_credential(&self, held: Option<ValidatorIndex>) -> Need {
        let (now, validators, admission) =
            (self.clock().unix_time(), self.validator_set(), &self.0.admission);
        if let Some(all) = &validators {
            admission.review(|validator| all.is_active(validator).then(|| all.stays(validator)));
        }
        let (credential, until) = match held {
            Some(validator) => (admission.hear_from(validator), now),
            None => (admission.credential(now), now + Credential::LIFETIME / 2),
        };
        let will_last = |credential: Credential| {
            [now, until].into_iter().all(|time| credential.is_current(time))
                && validators.zip(credential.validator()).is_none_or(|(all, own)| all.stays(own))
        };
        let is_displaced =
            credential == admission.credential(now) && admission.is_refused_for(Refusal::KeyInUse);
        let displaced = credential.filter(|_| is_displaced).and_then(|it| it.validator());
        Need {
            identity: self.public_key(),
            wanted: !credential.is_some_and(will_last),
            key_in_use: displaced.map(|value| Quoted { value }),
            issued_ms: credential.map(|it| serde_utils::quoted_u64::Quoted { value: it.issued_ms }),
            listed: self.node_id().is_some(),
        }
    }
}

impl Holder for Handle {
    async fn need_of(&self, held: Option<ValidatorIndex>) -> anyhow::Result<Need> {
        Ok(self.need_of_credential(held))
    }

    async fn validator(&self, key: PublicKeyBytes) -> Option<ValidatorIndex> {
        self.validator_set()?.info.registry.index_of(&key.decode().ok()?)
    }

    /// The error is a [`Refusal`] if the credential is at fault.
    async fn take_with(&self, credential: Credential, idle: Option<Credential>) -> anyhow::Result<()> {
        anyhow::ensure!(credential.is_current(self.clock().unix_time()), Refusal::Untimely);
        let validators =
            self.validator_set().context("the chain has not given this epoch's validators yet")?;
        for credential in [credential].iter().chain(&idle) {
            validators.check(self.chain().spec(), &self.public_key(), credential)?;
        }
        self.0.admission.take(
            credential,
            idle,
            credential.validator().is_some_and(|it| validators.stays(it)),
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bls::SecretKey;

    use super::*;

    fn signed(node: &Handle, validator: u32, identity: &Hash256, age: Duration) -> Credential {
        let issued_ms = (node.clock().unix_time() - age).as_millis() as u64;
        let message = Message::hash(node.chain().spec().credential_root(identity, issued_ms));
        let signature = SecretKey::interop(validator).sign(&message).into();
        Credential { validator_index: validator.into(), issued_ms, signature }
    }

    #[tokio::test]
    async fn a_credential_is_good_for_one_identity_validator_and_day() {
        let (_folder, node) = Handle::idle();
        let (own, fresh) = (node.public_key(), Duration::ZERO);
        let good = signed(&node, 3, &own, fresh);
        for (bad, why) in [
            (signed(&node, 3, &Hash256::ZERO, fresh), Refusal::BadSignature),
            (Credential { validator_index: 4, ..good }, Refusal::BadSignature),
            (Credential { issued_ms: good.issued_ms + 1, ..good }, Refusal::BadSignature),
            (Credential { validator_index: 3 + (1 << 32), ..good }, Refusal::NotActive),
            (signed(&node, 64, &own, fresh), Refusal::NotActive),
            (signed(&node, 3, &own, Credential::LIFETIME), Refusal::Untimely),
            (Credential { issued_ms: u64::MAX, ..good }, Refusal::Untimely),
        ] {
            assert_eq!(node.take(bad).await.unwrap_err().downcast_ref(), Some(&why));
        }
        node.take(signed(&node, 3, &own, Credential::LIFETIME * 2 / 3)).await.unwrap();
        assert!(node.need_of_credential(None).wanted);
        node.take(good).await.unwrap();
        assert!(!node.need_of_credential(None).wanted);
    }

    #[tokio::test]
    async fn a_node_that_is_unseated_turns_to_its_other_signers_key_and_late_refusals_do_not_turn_it_back() {
        let (_folder, node) = Handle::idle();
        for (validator, hours) in [(3, 0), (4, 0), (5, 16)] {
            let [live, idle] = [hours, 19]
                .map(|it| signed(&node, validator, &node.public_key(), Duration::from_secs(it * 3600)));
            node.take_with(live, Some(idle)).await.unwrap();
        }
        for shown in [4, 3, 3] {
            assert!((3..6).all(|it| !node.need_of_credential(Some(ValidatorIndex(it))).wanted));
            assert_eq!(node.0.admission.credential(node.clock().unix_time()).unwrap().validator_index, shown);
            node.0.admission.refused(types::NodeId(0), Refusal::KeyInUse);
        }
    }

    #[test]
    fn a_validator_is_active_in_the_epoch_before_a_chain_first_lists_it() {
        let (_folder, node) = Handle::idle();
        let mut set = node.validator_set().unwrap();
        let listed = chain::Committees::cut(node.chain().spec(), set.epoch, 1, vec![ValidatorIndex(0)]);
        set.info.committees = Some(listed.into());
        assert_eq!([0, 3, 64].map(|it| set.is_active(ValidatorIndex(it))), [true, true, false]);
    }

    #[test]
    fn a_credential_is_of_no_use_on_another_chain() {
        let (_folder, node) = Handle::idle();
        let credential = signed(&node, 3, &Hash256::ZERO, Duration::ZERO);
        let other = Spec { genesis_validators_root: Hash256::repeat_byte(9), ..node.chain().spec().clone() };
        let verdict = node.validator_set().unwrap().check(&other, &Hash256::ZERO, &credential);
        assert_eq!(verdict, Err(Refusal::BadSignature));
    }
}
