//! How attackers sign: with no record and no checks.

use baselines::aggregators;
use bls::{Message, SecretKey, Signature};
use protocol::{CommitteeIndex, Point, SlotView, Value};
use types::{Bitlist, Hash256, Seats, Slot, Spec, ValidatorIndex};

/// What an attacker can have signed.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the variants say what their fields are")]
pub enum Signable<'a> {
    /// A vote.
    Vote(&'a Value),
    /// A seal that names this batcher.
    Seal { slot: Slot, committee: CommitteeIndex, batcher: ValidatorIndex },
    /// A batcher's word for these members.
    Membership { view: &'a SlotView, committee: CommitteeIndex, seats: &'a Seats },
    /// A ticket in the aggregators' lottery of a slot.
    Selection(Slot),
    /// An aggregator's word for the `AggregateAndProof` with this root.
    Aggregate(Hash256),
}

impl Signable<'_> {
    /// What a signature of it signs.
    pub fn root(self, spec: &Spec) -> Hash256 {
        match self {
            Signable::Vote(value) => spec.vote_root(&value.data),
            Signable::Seal { slot, committee, batcher } => spec.seal_root(slot, committee.into(), batcher),
            Signable::Membership { view, committee, seats } => {
                let members = &view.committees[usize::from(committee)];
                let bits =
                    Bitlist::from_positions(members.size(), seats.iter().map(|seat| members.position(seat)));
                spec.membership_root(view.slot, committee.into(), &bits)
            }
            Signable::Selection(slot) => spec.selection_root(slot),
            Signable::Aggregate(root) => aggregators::aggregate_root(spec, root),
        }
    }
}

/// Signs for any validator. Attacks ask only for those that they own.
pub trait Keys<P: Point>: Send {
    /// The sum of these validators' signatures.
    fn sign(&mut self, validators: &[ValidatorIndex], what: Signable<'_>) -> P;

    /// A point of small order: it decodes, but is not in the subgroup.
    fn outside_subgroup(&self) -> P;
}

/// Real signatures by the development validators.
#[derive(Clone, Debug)]
pub struct InteropKeys {
    spec: Spec,
    /// Attacks sign one thing many times in a row.
    last: Option<(Hash256, Message)>,
}

impl InteropKeys {
    /// Keys that sign for this chain.
    pub fn new(spec: Spec) -> Self {
        Self { spec, last: None }
    }
}

impl Keys<Signature> for InteropKeys {
    fn sign(&mut self, validators: &[ValidatorIndex], what: Signable<'_>) -> Signature {
        let root = what.root(&self.spec);
        self.last.take_if(|(last, _)| *last != root);
        let (_, message) = self.last.get_or_insert_with(|| (root, Message::hash(root)));
        let secrets: Vec<_> = validators.iter().map(|validator| SecretKey::interop(validator.0)).collect();
        SecretKey::sum(&secrets).map_or(Signature::identity(), |sum| sum.sign(message))
    }

    fn outside_subgroup(&self) -> Signature {
        Signature::of_order_13()
    }
}
