//! The last votes of keys that have left. To hand a vote over, the signer signs it again, which it cannot do without the key.
//! So the votes that the chain may still lack are signed again as their keys leave, and only the signatures are kept.

use std::collections::BTreeSet;

use types::{AttestationData, FeedKind, SingleAttestation, Slot, ValidatorIndex};

use super::owed::first_open;
use crate::record::KeySet;
use crate::{Duty, Scheme, Signer};

impl<S: Scheme> Signer<S> {
    /// Call it before these keys leave. It signs only what the record holds, and what it cannot sign is lost.
    pub(crate) fn keep_last_votes(&mut self, leaving: &KeySet) {
        if self.spec.feed != FeedKind::Beacon {
            return;
        }
        let present = self.spec.slot_at((self.clock)()).unwrap_or_default();
        let open = first_open(&self.spec, present);
        self.parting.forget_before(open);
        for slot in Vec::from_iter(open.through(present + 1).filter(|it| !self.parting.settled.contains(it)))
        {
            for (data, keys) in self.recorded(slot).unwrap_or_default() {
                let mut voters = self.keyring.validators_of(&(keys & leaving));
                voters.retain(|it| self.parting.signature(&data, *it).is_none());
                if !voters.is_empty() {
                    let signed = voters.iter().zip(self.vote(&voters, &data));
                    self.parting.of(&data).extend(signed.filter_map(|(voter, it)| Some((*voter, it.ok()?))));
                }
            }
        }
    }
}

impl Signer {
    /// As [`recorded_voters`](Self::recorded_voters), with those that have left.
    pub(crate) fn all_voters(&mut self, slot: Slot) -> Option<Vec<(AttestationData, Vec<ValidatorIndex>)>> {
        let held = self.recorded_voters(slot);
        let Some(left) = self.parting.votes.get(&slot) else { return held };
        let mut all = held.unwrap_or_default();
        for (data, signed) in left {
            let mut voters = BTreeSet::from_iter(signed.keys().copied());
            voters.extend(all.extract_if(.., |(value, _)| value == data).flat_map(|(_, voters)| voters));
            all.push((data.clone(), Vec::from_iter(voters)));
        }
        Some(all)
    }

    /// As [`recorded_singles`](Self::recorded_singles), with those that have left.
    pub(crate) fn singles_to_hand_over(
        &mut self,
        data: &AttestationData,
        mut duties: Vec<Duty>,
        with_batched: bool,
    ) -> Vec<SingleAttestation> {
        let mut singles = Vec::new();
        duties.retain(|duty| {
            let Some(signature) = self.parting.signature(data, duty.validator) else { return true };
            singles.push(SingleAttestation {
                committee_index: duty.committee.into(),
                attester_index: duty.validator.into(),
                data: data.clone(),
                signature: signature.into(),
            });
            false
        });
        singles.extend(self.recorded_singles(data, duties, with_batched));
        singles
    }
}
