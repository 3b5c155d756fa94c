//! The proofs by which a committee's members are chosen to aggregate.

use std::collections::VecDeque;

use bls::Message;
use rustc_hash::FxHashMap;
use types::{AggregateAndProof, Hash256, SignatureBytes, Slot, Spec, ValidatorIndex};

use crate::Bls;
use crate::keyring::Keyring;

/// The selection proofs made so far, by what they sign, oldest first. Each costs a signature and is needed several times.
#[derive(Default)]
pub(crate) struct SelectionProofs(VecDeque<(Hash256, FxHashMap<ValidatorIndex, SignatureBytes>)>);

impl SelectionProofs {
    /// Those of a committee's `members` whose keys we hold and who are chosen. Proofs are made only as far as it is read.
    pub(crate) fn chosen<'a>(
        &'a mut self,
        (spec, keyring): (&Spec, &'a Keyring<Bls>),
        slot: Slot,
        members: impl Iterator<Item = (ValidatorIndex, u32)> + 'a,
    ) -> impl Iterator<Item = (ValidatorIndex, SignatureBytes)> + 'a {
        let root = spec.selection_root(slot);
        let at = self.0.iter().position(|(held, _)| *held == root).unwrap_or_else(|| {
            // A slot is first drawn an epoch ahead.
            if self.0.len() as u64 > 2 * spec.slots_per_epoch + 8 {
                self.0.pop_front();
            }
            self.0.push_back((root, FxHashMap::default()));
            self.0.len() - 1
        });
        let (proofs, message) = (&mut self.0[at].1, std::cell::LazyCell::new(move || Message::hash(root)));
        members.filter_map(move |(validator, committee_size)| {
            keyring.any_id(validator)?;
            let proof = *proofs.entry(validator).or_insert_with(|| keyring.sign(validator, &message).into());
            AggregateAndProof::is_chosen(&proof, committee_size).then_some((validator, proof))
        })
    }
}
