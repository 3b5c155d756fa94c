//! Nearly right singles and batches, posted to one node's API as each slot begins.
//!
//! A node looks only at what claims an unseen vote, and at that moment every vote is. None of these is valid, and
//! none has a valid proof of membership, so an honest node refuses them all and its slot goes on as planned.

use std::sync::Arc;

use bls::{Message, SecretKey, Signature};
use protocol::{Committee, SlotView};
use types::{
    AttestationData, BatchAttestation, Bitlist, Hash256, Seat, SingleAttestation, Slot, Spec, WireAttestation,
};

use super::duties::Duties;
use super::observed::Observed;

/// A check with no subgroup test lets a stray point through about once in 13 equations, and makes one for each.
const STRAYS: usize = 24;

/// A point of order 13 that vanishes under one weight in 13, plain or sparse. A sparse weight is `a + bω`, and `ω` takes
/// this point to a multiple of itself. Most others, such as `Signature::of_order_13`, vanish under only one in 169.
fn stray() -> Signature {
    const ENCODED: &str = "0x94d1785672e08c0c6e0f0b7501a368a1342c9c83b30d83e66d6e5843244477ca\
                           da68d698b5ebfafe0881211fdc49c7aa0a454b3c77915893e1587bbe574093ed\
                           37e920de160153b2f2a42316522f35e5e0429452c155b46547de7652a7fc45a8";
    let bytes: types::SignatureBytes = serde_json::from_value(ENCODED.into()).expect("it is 96 bytes of hex");
    Signature::from_bytes(&bytes.0).expect("it is on the curve")
}

pub(super) async fn post(node: Arc<Observed>, slot: Slot, duties: Arc<Duties>) {
    let setup = node.setup.clone();
    // From the last node down, so that it is seldom the one whose signer is being tried.
    let nodes = setup.plan.nodes.len() as u64;
    if nodes - 1 - slot.0 % nodes != u64::from(node.id) || !node.is_running() {
        return;
    }
    let view = duties.view(slot).await;
    let shared = view.clone();
    let forge = move || {
        let forger = Forger::new(&setup.spec, &shared, setup.plan.dev_chain().value(&setup.spec, slot, 0));
        (forger.singles(), forger.batches().unwrap_or_default())
    };
    let (singles, batches) = tokio::task::spawn_blocking(forge).await.expect("signing does not panic");
    // A node must no more trust a proof for having been shown it before.
    if let Some(first) = batches.first() {
        node.client.announce(first).await;
    }
    let singles = singles.into_iter().map(WireAttestation::Single);
    let messages: Vec<_> = singles.chain(batches.into_iter().map(WireAttestation::Batch)).collect();
    node.record_all(node.client.submit(&view, &messages).await);
}

/// Signs for one duty's members with the public development keys.
struct Forger<'a> {
    spec: &'a Spec,
    index: u32,
    committee: &'a Committee,
    data: AttestationData,
}

impl<'a> Forger<'a> {
    fn new(spec: &'a Spec, view: &'a SlotView, data: AttestationData) -> Self {
        let index = (view.slot.0 % view.committees.len() as u64) as u32;
        Forger { spec, index, committee: &view.committees[index as usize], data }
    }

    /// From the last seat down: the identity, two whose errors cancel, and points outside the subgroup.
    fn singles(&self) -> Vec<SingleAttestation> {
        let (error, stray) = (self.sign(&[Seat(0)], Hash256::ZERO), stray());
        let single = |(nth, seat): (usize, Seat)| {
            let vote = self.sign(&[seat], self.spec.vote_root(&self.data));
            let signature = match nth {
                0 => Signature::identity(),
                1 => vote.plus(&error),
                2 => vote.minus(&error),
                _ => vote.plus(&stray),
            };
            SingleAttestation {
                committee_index: self.index.into(),
                attester_index: self.committee.validator(seat).into(),
                data: self.data.clone(),
                signature: signature.into(),
            }
        };
        self.seats().rev().take(3 + STRAYS).enumerate().map(single).collect()
    }

    /// Two members' real votes under each kind of false proof. None if no two share a home.
    fn batches(&self) -> Option<Vec<BatchAttestation>> {
        let committee = self.committee;
        let mut pairs = self.seats().zip(self.seats().skip(1));
        let both @ [a, b] = pairs.find(|(a, b)| committee.home(*a) == committee.home(*b))?.into();
        let bits = |seats: &[Seat]| {
            Bitlist::from_positions(committee.size(), seats.iter().map(|it| committee.position(*it)))
        };
        let seals = |seats: &[Seat], batcher| {
            self.sign(seats, self.spec.seal_root(self.data.slot, self.index, committee.validator(batcher)))
        };
        let word = |batcher, seats: &[Seat]| {
            self.sign(&[batcher], self.spec.membership_root(self.data.slot, self.index, &bits(seats)))
        };
        let votes = self.sign(&both, self.spec.vote_root(&self.data));
        let batch = |batcher, seals: Signature, word: Signature| BatchAttestation {
            committee_index: self.index.into(),
            aggregation_bits: bits(&both),
            data: self.data.clone(),
            signature: votes.into(),
            batcher: committee.validator(batcher).into(),
            batch_seal: seals.into(),
            batcher_signature: word.into(),
        };
        let mut batches = vec![
            // One member did not seal; nobody did; they sealed another batcher; the batcher signed other members.
            batch(a, seals(&[a], a), word(a, &both)),
            batch(a, Signature::identity(), Signature::identity()),
            batch(a, seals(&both, b), word(a, &both)),
            batch(a, seals(&both, a), word(a, &[a])),
        ];
        let outsider = self.seats().find(|seat| !both.contains(seat));
        batches
            .extend(outsider.map(|outsider| batch(outsider, seals(&both, outsider), word(outsider, &both))));
        Some(batches)
    }

    fn seats(&self) -> impl DoubleEndedIterator<Item = Seat> {
        Seat::all(self.committee.size() as u16)
    }

    fn sign(&self, seats: &[Seat], root: Hash256) -> Signature {
        let members = seats.iter().filter_map(|seat| self.committee.validators().get(seat.index()));
        let keys: Vec<_> = members.map(|member| SecretKey::interop(member.0)).collect();
        SecretKey::sum(&keys).map_or(Signature::identity(), |sum| sum.sign(&Message::hash(root)))
    }
}
