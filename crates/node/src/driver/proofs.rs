//! Proofs that keys are voting where the network cannot count it: through a stranger on a fork of its own, or with
//! another network file. Nobody takes a stranger's word, and a frame names only seats and a value's root, which hides
//! the slot. So a proof has the whole value and the validators' indices, and means the same to every node.
//!
//! Nothing in a proof is ever counted or served. It only keeps those keys from being called idle.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bls::{KeySum, Signature};
use chain::Registry;
use futures::FutureExt;
use net::{MAX_SPLIT_PAYLOAD, Quota, Rate};
use protocol::{Aggregate, FairQueue, Peer, SignatureBytes, SlotView, Time};
use rand::seq::SliceRandom;
use rustc_hash::{FxHashMap, FxHashSet};
use ssz::{Decode, Encode};
use tokio::task::JoinHandle;
use tokio::time::{Sleep, sleep};
use types::{AttestationData, ForkVersion, NodeId, Seat, Slot, Spec, ValidatorIndex};

use super::last_votes::LastVotes;
use super::proof_pieces::{Begun, cut};
use super::proof_places::{self, Packing};
use super::refused::Refused;
use super::unproved::Unproved;
use crate::inquiry::Signed;

/// A proof costs one pairing, and is lost if one of its datagrams is. Only a single batch makes one longer than this.
const USUAL_BYTES: usize = 4 * 1198;
/// No more are begun for one recipient once so much is made. A doubt lasts long, so what is left out has other turns.
const BYTES_AT_ONCE: usize = 32 << 10;
/// How many roster nodes are sent each proof. One that checks it tells all who ask.
pub(super) const RECIPIENTS: usize = 3;
/// To how many such groups at one time.
const LOTS: usize = 8;
/// A false proof costs a pairing for each.
const FORKS_TRIED: usize = 4;
pub(super) const QUEUED_PER_SENDER: usize = 16;
/// Microseconds of CPU for all senders' proofs together: 2% of a core.
const CHECKS: Rate = Rate { per_second: 20_000, burst: 40_000 };

/// A slot, and what was counted in it.
pub(super) type Counted = (Arc<SlotView>, Vec<Aggregate<Signature>>);

/// What a job off the network thread gives.
pub(super) enum Step {
    /// The members of batches that were given by their places, if any fit, and what it took to find them.
    Read(Option<Proof>, Duration),
    Checked(Slot, Outcome),
}

pub(super) struct Outcome {
    /// None if the proof is false.
    pub(super) proven: Option<Vec<ValidatorIndex>>,
    /// Whether it puts them in doubt beyond its own epoch.
    pub(super) is_lasting: bool,
    pub(super) work: Duration,
}

pub(super) struct Proofs {
    /// When the running slot's owed votes should all have been confirmed, until then.
    pub(super) due: Option<Time>,
    pub(super) refused: Refused,
    /// The running slot's last counted votes. They have a line of their own, so that no refused one waits for them.
    pub(super) unproved_last: Unproved,
    /// When more of those may leave.
    pub(super) unproved_due: Option<Time>,
    pub(super) waiting: FairQueue<Vec<u8>>,
    pub(super) begun: Begun,
    pub(super) checking: Option<(Peer, JoinHandle<Step>)>,
    spent: Quota,
    pub(super) began: Instant,
    rest: Option<Pin<Box<Sleep>>>,
    pub(super) last_ended: Option<Counted>,
    /// Who has a proven vote and no counted one since, and that vote's slot.
    pub(super) proven: FxHashMap<ValidatorIndex, Slot>,
    pub(super) last_votes: LastVotes,
}

impl Proofs {
    pub(super) fn new() -> Self {
        let (due, refused, waiting, begun, checking, spent, rest, last_ended, proven) = Default::default();
        Self {
            due,
            refused,
            unproved_last: Unproved::default(),
            unproved_due: None,
            waiting,
            begun,
            checking,
            spent,
            began: Instant::now(),
            rest,
            last_ended,
            proven,
            last_votes: LastVotes::default(),
        }
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.due.into_iter().chain(self.unproved_due).min()
    }

    pub(super) fn spend(&mut self, work: Duration) {
        self.spent.charge(CHECKS, work.as_micros() as u64, self.began.elapsed());
    }

    /// Ready once the share of CPU allows another check.
    pub(super) fn poll_rested(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let wait = self.spent.wait(CHECKS, 0, self.began.elapsed());
        if !wait.is_zero() {
            std::task::ready!(self.rest.get_or_insert_with(|| Box::pin(sleep(wait))).poll_unpin(cx));
            self.rest = None;
            return self.poll_rested(cx);
        }
        self.rest = None;
        Poll::Ready(())
    }
}

pub(super) fn voters<'a>(
    view: &'a SlotView,
    counted: &'a [Aggregate<Signature>],
) -> impl Iterator<Item = ValidatorIndex> + 'a {
    let known = counted.iter().filter_map(|it| Some((view.committee(it.committee)?, &it.seats)));
    known.flat_map(|(members, seats)| {
        let seated = |seat: Seat| seat.index().min(members.size());
        seats.runs().flat_map(move |run| &members.validators()[seated(run.start)..seated(run.end)]).copied()
    })
}

/// It takes as many as one recipient is sent at a time.
fn encode(votes: impl IntoIterator<Item = Signed>, packing: Packing) -> Vec<Vec<u8>> {
    let (mut by_indices, mut by_places, mut whole) = (Vec::<Vec<u8>>::new(), Vec::new(), Vec::new());
    let mut votes = votes.into_iter();
    while by_indices.iter().chain(&by_places).chain(&whole).map(Vec::len).sum::<usize>() < BYTES_AT_ONCE
        && let Some(vote) = votes.next()
    {
        let value = vote.data.as_ssz_bytes();
        let (proofs, entry) = match (&vote.places, packing) {
            (Some(places), Packing::Apart) => {
                whole.push([value, proof_places::alone(&vote.signature, places)].concat());
                continue;
            }
            (Some(places), Packing::Together) => {
                (&mut by_places, proof_places::entry(&vote.signature, places))
            }
            (None, _) => {
                let indices = Vec::from_iter(vote.validators.iter().flat_map(|it| it.0.to_be_bytes()));
                let count = (vote.validators.len() as u16).to_be_bytes();
                (&mut by_indices, [&vote.signature[..], &count, &indices].concat())
            }
        };
        match proofs.iter_mut().find(|it| it.starts_with(&value) && it.len() + entry.len() <= USUAL_BYTES) {
            Some(proof) => proof.extend(entry),
            None if value.len() + entry.len() > MAX_SPLIT_PAYLOAD => {
                whole.extend(cut(&vote));
                break;
            }
            None => proofs.push([value, entry].concat()),
        }
    }
    [by_indices, by_places, whole].concat()
}

/// Gives `send` proofs for the first few of these nodes, and of what those have no room for, for the next few.
pub(super) fn deal(
    mut originals: Vec<Signed>,
    packing: Packing,
    nodes: &[NodeId],
    mut send: impl FnMut(NodeId, &[u8]),
) {
    originals.shuffle(&mut rand::rng());
    let mut originals = originals.into_iter();
    for recipients in nodes.chunks(RECIPIENTS).take(LOTS) {
        for proof in encode(&mut originals, packing) {
            recipients.iter().for_each(|node| send(*node, &proof));
        }
    }
}

pub(super) struct Proof {
    pub(super) data: AttestationData,
    /// Each with the number of `validators` that it stands for.
    signatures: Vec<(SignatureBytes, usize)>,
    validators: Vec<ValidatorIndex>,
    /// Those of whom it may tell us something.
    pub(super) new: Vec<ValidatorIndex>,
}

impl Proof {
    /// The one that these bytes are, or complete.
    pub(super) fn read(from: Peer, bytes: &[u8], begun: &mut Begun) -> Option<Self> {
        begun.add(from, bytes).and_then(|batch| Self::of(vec![batch])).or_else(|| Self::decode(bytes))
    }

    /// They must have one value.
    pub(super) fn of(votes: Vec<Signed>) -> Option<Self> {
        let signatures = votes.iter().map(|it| (it.signature, it.validators.len())).collect();
        let validators = Vec::from_iter(votes.iter().flat_map(|it| it.validators.iter().copied()));
        Some(Self { data: votes.into_iter().next()?.data, signatures, new: validators.clone(), validators })
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (data, mut rest) = bytes.split_at_checked(<AttestationData as Decode>::ssz_fixed_len())?;
        let (mut signatures, mut validators) = (Vec::new(), Vec::new());
        while !rest.is_empty() {
            let (signature, after) = rest.split_first_chunk()?;
            let (count, after) = after.split_first_chunk()?;
            let (indices, after) = after.split_at_checked(4 * usize::from(u16::from_be_bytes(*count)))?;
            signatures.push((*signature, indices.len() / 4));
            validators.extend(indices.as_chunks().0.iter().map(|it| ValidatorIndex(u32::from_be_bytes(*it))));
            rest = after;
        }
        Some(Self {
            data: AttestationData::from_ssz_bytes(data).ok()?,
            signatures,
            new: validators.clone(),
            validators,
        })
    }

    /// Those who are new and not counted, if all have signed. With none, it costs no signature check.
    pub(super) fn check(
        self,
        counted: Option<&Counted>,
        (spec, senders_fork): (&Spec, Option<ForkVersion>),
        registry: &Registry,
    ) -> Option<Vec<ValidatorIndex>> {
        let mut new = FxHashSet::from_iter(self.new);
        if let Some((view, counted)) = counted.filter(|_| !new.is_empty()) {
            voters(view, counted).for_each(|validator| _ = new.remove(&validator));
        }
        if new.is_empty() {
            return Some(Vec::new());
        }
        // Another fork may have other deposits. An original with a key that we lack says nothing, and spoils no other.
        let (mut keys, mut signatures, mut signers) = (Vec::new(), Vec::new(), FxHashSet::default());
        let mut rest = &self.validators[..];
        for (signature, count) in &self.signatures {
            let validators = rest.split_off(..*count)?;
            if let Some(known) = validators.iter().map(|it| registry.key(*it)).collect::<Option<Vec<_>>>() {
                keys.extend(known);
                signatures.push(signature);
                signers.extend(validators.iter().copied());
            }
        }
        new.retain(|validator| signers.contains(validator));
        if new.is_empty() {
            return None;
        }
        let mut sum = Signature::identity();
        for signature in Signature::from_bytes_each(&signatures) {
            sum = sum.plus(&signature.ok()?);
        }
        let (mut roots, key) = (
            spec.vote_roots_of_near_forks(&self.data, senders_fork).into_iter().take(FORKS_TRIED),
            KeySum::of(keys),
        );
        roots.any(|root| sum.verify(&bls::Message::hash(root), key)).then(|| new.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use bls::SecretKey;
    use chain::{KeyTable, Validators};
    use protocol::{Form, Homes, Message, Shape, Topology, Value};
    use types::{Seat, Seats};

    use super::*;

    const MEMBERS: u32 = 1500;

    /// One committee, in which each validator has the seat of its index.
    fn view() -> Arc<SlotView> {
        let topology = Topology::new([(NodeId(0), None)], Shape { row_size: 1, mergers: 1 });
        let homes = Arc::new(Homes::new(topology.into(), vec![None; MEMBERS as usize]));
        let members = Vec::from_iter(ValidatorIndex::all(MEMBERS));
        Arc::new(SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes, [members]))
    }

    fn encode(view: &SlotView, originals: &[Arc<Message>]) -> Vec<Vec<u8>> {
        super::encode(originals.iter().filter_map(|it| Signed::of(view, it)), Packing::Apart)
    }

    #[test]
    fn the_largest_batch_is_proved_in_pieces_that_may_come_in_any_order() {
        for count in [9_527, 9_528, 10_000, types::MAX_COMMITTEE_SIZE] {
            let validators = Vec::from_iter((0..count).map(|it| ValidatorIndex(64 * it)));
            let batch = Signed {
                data: Default::default(),
                signature: [0; 96],
                validators: validators.clone(),
                places: None,
            };
            let (pieces, mut begun) = (super::encode([batch], Packing::Apart), Begun::default());
            assert!(
                pieces.len() <= QUEUED_PER_SENDER && pieces.iter().all(|it| it.len() <= MAX_SPLIT_PAYLOAD)
            );
            let read = pieces.iter().rev().filter_map(|it| Proof::read(Peer::Guest(0), it, &mut begun));
            assert!(read.map(|it| it.validators).eq([validators]), "{count}");
        }
    }

    #[test]
    fn singles_that_one_node_has_no_room_for_are_proved_to_others() {
        let single =
            |it| Signed { data: Default::default(), signature: [0; 96], validators: vec![it], places: None };
        let (nodes, mut proved) = (Vec::from_iter((0..30).map(NodeId)), FxHashSet::default());
        deal(ValidatorIndex::all(2000).map(single).collect(), Packing::Apart, &nodes, |_, it| {
            proved.extend(Proof::decode(it).unwrap().new)
        });
        assert_eq!(proved.len(), 2000);
    }

    fn original(index: u64, seats: std::ops::Range<u16>, signature: Signature) -> Arc<Message> {
        let value = Value::new(AttestationData { index, ..Default::default() });
        let seats = Seats::from(Seat(seats.start)..Seat(seats.end));
        Arc::new(Message { committee: 0, value, seats, signature: signature.to_bytes(), form: Form::Single })
    }

    #[test]
    fn a_proof_holds_only_if_all_whom_it_names_have_signed_and_is_not_checked_if_all_are_counted() {
        let (view, spec) = (view(), Spec::larchmont());
        let table = KeyTable::build(&bls::interop_keys(0..4)).unwrap();
        let registry = Registry::new(Arc::new(table), Validators::new(vec![None; 4]));
        let message = bls::Message::hash(spec.vote_root(&AttestationData::default()));
        let [a, b, c] = [0, 1, 2].map(|key| SecretKey::interop(key).sign(&message));
        let check = |originals: &[Arc<Message>], counted: u16| {
            let Message { value, seats, .. } = (*original(0, 0..counted, a)).clone();
            let counted = (view.clone(), vec![Aggregate { committee: 0, value, seats, point: a }]);
            let proof = Proof::decode(&encode(&view, originals)[0]).unwrap();
            proof.check(Some(&counted), (&spec, None), &registry).map(|proven| proven.len())
        };
        let honest = [original(0, 0..1, a), original(0, 1..3, b.plus(&c))];
        assert_eq!([0, 1].map(|counted| check(&honest, counted)), [Some(3), Some(2)]);
        assert_eq!(check(&[original(0, 3..5, c), original(0, 0..1, a)], 0), Some(1));
        for false_one in [
            original(0, 0..2, a),
            original(1, 0..1, a),
            original(0, 4..5, a),
            original(0, 0..1, Signature::identity()),
        ] {
            let false_one = [false_one];
            assert_eq!((check(&false_one, 0), check(&false_one, 5)), (None, Some(0)));
        }
    }

    #[test]
    fn proofs_are_short_and_few_and_each_has_one_value_and_none_that_is_cut_short_panics() {
        let singles =
            |count| (0..count).map(|seat| original((seat % 2).into(), seat..seat + 1, Signature::identity()));
        let proofs = encode(
            &view(),
            &Vec::from_iter(singles(200).chain([original(0, 200..1500, Signature::identity())])),
        );
        let decoded = Vec::from_iter(proofs.iter().map(|it| Proof::decode(it).unwrap()));
        assert_eq!(decoded.iter().map(|it| it.validators.len()).sum::<usize>(), MEMBERS as usize);
        let (batch, others) = decoded.split_last().unwrap();
        assert_eq!(batch.validators.len(), 1300);
        assert!(
            others.iter().all(|it| it.validators.iter().all(|one| u64::from(one.0) % 2 == it.data.index))
        );
        (0..proofs[0].len()).for_each(|len| drop(Proof::decode(&proofs[0][..len])));

        let many = encode(&view(), &Vec::from_iter(singles(1500)));
        assert!(many.iter().all(|it| it.len() <= USUAL_BYTES) && many.len() <= QUEUED_PER_SENDER);
    }
}
