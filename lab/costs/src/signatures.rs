//! What signatures and preparing a slot cost. Claims go through the node's own verifier, against a mapped key table
//! of full size.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bls::{Message, Multiples, SecretKey, Signature};
use chain::{Chain, Committees, DevChain, DevFeed, KeyTable, Registry, Validators};
use node::verify::{Layout, Verifier};
use protocol::{
    BatchProof, Claim, CommitteeIndex, Form, Homes, Membership, Outcome, Peer, Shape, SlotView, Source, Time,
    Topology, Value, VoteClaim,
};
use sim::Costs;
use types::{Bitlist, Hash256, NodeId, Seat, Seats, Slot, Spec};

use crate::clock::{cost_of, on_every_core};

const SLOT: u64 = 1;
const VALIDATORS: u32 = 400_000;
const VALIDATORS_PER_NODE: u32 = 160;
/// Shares of the nodes, and of the validators that they run.
const TIERS: [(f64, f64); 3] = [(0.02, 0.30), (0.28, 0.65), (0.70, 0.05)];

/// Returns lines that hold the prices against whole jobs.
pub(crate) fn measure(costs: &mut Costs) -> anyhow::Result<Vec<String>> {
    let folder = tempfile::tempdir()?;
    let bench = Bench::new(KeyTable::interop_at(&folder.path().join("keys"), VALIDATORS)?)?;
    primitives(costs);
    let steps = bench.preparation();
    costs.prepare = steps.iter().sum::<f64>() / f64::from(VALIDATORS);
    let mut notes = bench.checks(costs);
    let [shuffling, seating, summing] = steps;
    costs.summing_share = summing / steps.iter().sum::<f64>();
    notes
        .push(format!("a slot took {shuffling:.0} to shuffle, {seating:.0} to seat and {summing:.0} to sum"));
    Ok(notes)
}

fn primitives(costs: &mut Costs) {
    let (secrets, message) = (Vec::from_iter((0..64).map(SecretKey::interop)), Message::hash("a value"));
    let signature = secrets[0].sign(&message);
    let (bytes, sum) = (signature.to_bytes(), signature.plus(&signature));
    costs.hash_alone = cost_of(|| Message::hash("a value"));
    costs.hash = cost_of(|| Message::hash_each(&["a value"; 8])) / 8.0;
    costs.sign = cost_of(|| secrets[0].sign(&message));
    costs.table = cost_of(|| Multiples::of(&message));
    let multiples = Multiples::of(&message);
    costs.sign_by_table = cost_of(|| multiples.sign(&secrets[0]));
    costs.sign_key = cost_of(|| SecretKey::sum(&secrets)) / 64.0;
    costs.decode = cost_of(|| Signature::from_bytes_each(&[&bytes; 8])) / 8.0;
    costs.compress = cost_of(|| sum.to_bytes());
    costs.add = cost_of(|| signature.plus(&sum));
}

struct Bench {
    chain: Arc<Chain>,
    validators: Validators,
    committees: Arc<Committees>,
    view: Arc<SlotView>,
    value: Arc<Value>,
}

/// Operators have Larchmont's sizes, and those of one size are spread over the rows.
fn operator(validator: u32, validators: u32, nodes: u32) -> NodeId {
    let (mut share, mut before) = (f64::from(validator) / f64::from(validators), 0.0);
    for (of_nodes, of_validators) in TIERS {
        before += of_nodes * (share / of_validators).clamp(0.0, 1.0);
        share -= of_validators;
    }
    NodeId((before * f64::from(nodes)) as u32 * 7919 % nodes)
}

impl Bench {
    fn new(table: KeyTable) -> anyhow::Result<Self> {
        let count = table.keys().len() as u32;
        let nodes = count / VALIDATORS_PER_NODE;
        let operators = Vec::from_iter((0..count).map(|index| Some(operator(index, count, nodes))));
        let validators = Validators::new(operators.clone());
        let registry = Arc::new(Registry::new(Arc::new(table), validators.clone()));
        let feed =
            DevFeed { spec: Spec::larchmont(), chain: DevChain::default(), registry, roster: Arc::default() };
        let value = Value::new(feed.chain.value(&feed.spec, Slot(SLOT), 0));
        let chain = Arc::new(Chain::new(feed.spec.clone(), Arc::new(feed)));
        let committees =
            chain.committees(SLOT).ok_or(anyhow::anyhow!("the development chain knows every epoch"))?;
        let topology =
            Topology::new(NodeId::all(nodes).map(|node| (node, None)), Shape { row_size: 64, mergers: 2 });
        let homes = Arc::new(Homes::new(Arc::new(topology), operators));
        let view = Arc::new(SlotView::new(
            Slot(SLOT),
            Time(0),
            Duration::ZERO,
            homes,
            committees.of_slot(Slot(SLOT)),
        ));
        Ok(Self { chain, validators, committees, view, value })
    }

    fn prepared(&self) -> Verifier {
        let verifier = Verifier::new(self.chain.clone());
        verifier.prepare(&self.view);
        verifier
    }

    /// Shuffling, seating and summing keys.
    fn preparation(&self) -> [f64; 3] {
        let (slot, homes) = (Slot(SLOT), &self.view.homes);
        [
            cost_of(|| Committees::draw(self.chain.spec(), SLOT, &Hash256::ZERO, &self.validators)),
            cost_of(|| {
                SlotView::new(slot, Time(0), Duration::ZERO, homes.clone(), self.committees.of_slot(slot))
            }),
            cost_of(|| self.prepared()),
        ]
    }

    /// Each price is the difference between two jobs that differ in only that.
    fn checks(&self, costs: &mut Costs) -> Vec<String> {
        let verifier = self.prepared();
        let job = |claims: &[Claim<Signature>]| {
            assert!(verifier.check(claims).iter().all(|outcome| matches!(outcome, Outcome::Valid(_))));
            cost_of(|| verifier.check(claims))
        };
        let singles: Vec<_> = Seat::all(512).map(|seat| self.votes(0, Seats::one(seat))).collect();
        let memberships: Vec<_> = (0..64).map(|at| self.membership(Seat(3 * at)..Seat(3 * at + 3))).collect();
        let root = |committee| {
            let all = self.view.committees[usize::from(committee)].all();
            self.votes(committee, all.iter().filter(|seat| seat.0 % 25 != 7).collect())
        };
        let [four, few, many, all] = [4, Costs::FEW, 64, 512].map(|count| job(&singles[..count]));
        let signature = (all - many) / (512.0 - 64.0);
        costs.weight = signature - costs.decode;
        costs.weight_few = ((few - four) / (Costs::FEW - 4) as f64 - signature).max(0.0);
        costs.pairing = (job(&memberships) - job(&memberships[..8])) / 56.0 / 2.0 - signature - costs.hash;
        costs.check = four - 4.0 * (signature + costs.weight_few) - costs.pairing;
        costs.key = (job(&Vec::from_iter((0..64).map(root))) - many) / (f64::from(VALIDATORS) / 25.0);
        costs.crowding = (on_every_core(|| job(&singles[..Costs::FEW])) / few - 1.0).max(0.0);

        let note = |count: usize| {
            let on_top = count.min(Costs::FEW) as f64 * costs.weight_few;
            let charged = costs.check + costs.pairing + count as f64 * signature + on_top;
            format!(
                "a job of {count} singles took {:.0}, and is charged {charged:.0}",
                job(&singles[..count])
            )
        };
        let mut notes = Vec::from([1, 2, 8, 32, 256].map(note));
        let totals = Vec::from_iter((0..64).map(|committee| self.total_of_three_quarters(committee)));
        let charged = totals.iter().map(|claim| self.additions(claim)).sum::<usize>() as f64 * costs.key;
        let took = job(&totals) - many;
        notes.push(format!(
            "keys of 64 totals that lack one operator in four took {took:.0}, and are charged {charged:.0}"
        ));
        notes
    }

    /// As a day's first total is, when some operators wait for their timers.
    fn total_of_three_quarters(&self, committee: CommitteeIndex) -> Claim<Signature> {
        let members = &self.view.committees[usize::from(committee)];
        let has_voted = |seat: &Seat| members.operator(*seat).is_some_and(|node| node.0 * 7919 % 101 >= 25);
        self.votes(committee, members.all().iter().filter(has_voted).collect())
    }

    fn additions(&self, claim: &Claim<Signature>) -> usize {
        let members = &self.view.committees[usize::from(claim.committee)];
        let layout = Layout::new(members, self.view.topology().rows().len());
        claim.vote.iter().map(|vote| layout.recipe(&vote.message.seats).cost()).sum()
    }

    fn sign(&self, committee: CommitteeIndex, seats: &Seats, root: Hash256) -> [u8; 96] {
        let members = &self.view.committees[usize::from(committee)];
        let secrets: Vec<_> =
            seats.iter().map(|seat| SecretKey::interop(members.validator(seat).0)).collect();
        SecretKey::sum(&secrets)
            .map_or(Signature::identity(), |sum| sum.sign(&Message::hash(root)))
            .to_bytes()
    }

    fn claim(&self, committee: CommitteeIndex, seats: &Seats) -> Claim<Signature> {
        let sender = Source::Peer(Peer::Node(NodeId(u32::from(committee + seats.end().0))));
        Claim { view: self.view.clone(), committee, sender, vote: None, seal: None }
    }

    fn votes(&self, committee: CommitteeIndex, seats: Seats) -> Claim<Signature> {
        let (claim, value) = (self.claim(committee, &seats), self.value.clone());
        let signature = self.sign(committee, &seats, self.chain.spec().vote_root(&value.data));
        let message = Arc::new(protocol::Message { committee, value, seats, signature, form: Form::Merge });
        Claim { vote: Some(VoteClaim { message, known: None }), ..claim }
    }

    fn membership(&self, run: Range<Seat>) -> Claim<Signature> {
        let (spec, members, batcher) = (self.chain.spec(), &self.view.committees[0], run.start);
        let bits = Bitlist::from_positions(
            members.size(),
            Seat::range(run.clone()).map(|seat| members.position(seat)),
        );
        let seats = Seats::from(run);
        let seal = self.sign(0, &seats, spec.seal_root(Slot(SLOT), 0, members.validator(batcher)));
        let batcher_signature =
            self.sign(0, &Seats::one(batcher), spec.membership_root(Slot(SLOT), 0, &bits));
        let (claim, proof) =
            (self.claim(0, &seats), Arc::new(BatchProof { batcher, seal, batcher_signature }));
        Claim { seal: Some(Membership { committee: 0, seats, proof }), ..claim }
    }
}
