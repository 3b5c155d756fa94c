//! Measures what the simulator charges for signatures and for preparing a slot, on one core.
//!
//! `cargo run --release -p sealcast-node --example costs [VALIDATORS]`
//!
//! Each line is the median of several rounds, in microseconds of the thread's CPU time. Claims go through the
//! node's own verifier, against a mapped key table of full size.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bls::{KeySum, Message, SecretKey, Signature};
use chain::{Chain, Committees, DevChain, DevFeed, KeyTable, Registry, Validators};
use protocol::{
    BatchProof, Claim, CommitteeIndex, Form, Homes, Membership, Outcome, Peer, Shape, SlotView, Source, Time,
    Topology, Value, VoteClaim,
};
use rustix::time::{ClockId, clock_gettime};
use sealcast_node::verify::Verifier;
use types::{Bitlist, Hash256, NodeId, Seat, Seats, Slot, Spec};

const SLOT: u64 = 1;
const VALIDATORS_PER_NODE: u32 = 160;

fn main() -> anyhow::Result<()> {
    let validators = std::env::args().nth(1).map_or(Ok(400_000), |count| count.parse())?;
    anyhow::ensure!(validators >= 64 * 1024, "measure with at least 65536 validators");
    let folder = tempfile::tempdir()?;
    let path = folder.path().join("keys");
    let table = KeyTable::interop_at(&path, validators)?;
    measure("open the key table", 1, || KeyTable::open(&path));
    primitives(&table);
    let bench = Bench::new(table)?;
    bench.preparation();
    bench.checks();
    Ok(())
}

/// Prints the cost of `work`, divided by the `items` that it handles.
fn measure<T>(name: &str, items: usize, mut work: impl FnMut() -> T) {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let mut time = |repeats: u32| {
        let start = cpu_time();
        (0..repeats).for_each(|_| drop(black_box(work())));
        (cpu_time() - start).as_secs_f64() / f64::from(repeats)
    };
    let repeats = (0.01 / time(1)).clamp(1.0, 10_000.0) as u32;
    let mut rounds = [(); 9].map(|()| time(repeats));
    rounds.sort_by(f64::total_cmp);
    println!("{:>12.3}  {name}", rounds[4] * 1e6 / items as f64);
}

fn primitives(table: &KeyTable) {
    let (secret, message) = (SecretKey::interop(0), Message::hash("a value"));
    let (signature, key) = (secret.sign(&message), secret.public_key());
    let (bytes, other) = (signature.to_bytes(), signature.plus(&signature));
    measure("hash a message to the curve", 1, || Message::hash("a value"));
    measure("sign a hashed message", 1, || secret.sign(&message));
    measure("decompress a signature", 1, || Signature::from_bytes(&bytes));
    measure("hash a message to the curve, of 8", 8, || Message::hash_each(&["a value"; 8]));
    measure("decompress a signature, of 8", 8, || Signature::from_bytes_each(&[&bytes; 8]));
    measure("compress a signature", 1, || other.to_bytes());
    measure("add two signatures", 1, || signature.plus(&other));
    measure("subgroup check", 1, || signature.is_in_subgroup());
    measure("verify a hashed message", 1, || signature.verify(&message, &key));
    let mut first = 0;
    for count in [8, 64, 100, 256, 1024] {
        measure(&format!("add a key, of {count} that are not in the cache"), count, || {
            let keys = table.keys();
            first += count;
            KeySum::of((first..first + count).map(|at| &keys[at * 7919 % keys.len()]))
        });
    }
}

struct Bench {
    chain: Arc<Chain>,
    validators: Validators,
    committees: Arc<Committees>,
    view: Arc<SlotView>,
    value: Arc<Value>,
}

impl Bench {
    fn new(table: KeyTable) -> anyhow::Result<Self> {
        let count = table.keys().len() as u32;
        let nodes = count / VALIDATORS_PER_NODE;
        let operators: Vec<_> = (0..count)
            .map(|index| Some(index / VALIDATORS_PER_NODE * 7919 % nodes))
            .map(|node| node.map(NodeId))
            .collect();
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
        (0..64).for_each(|committee| verifier.prepare(&self.view, committee));
        verifier
    }

    fn preparation(&self) {
        let (count, spec) = (self.validators.count() as usize, self.chain.spec());
        measure("shuffle, for each validator", count, || {
            Committees::draw(spec, SLOT, &Hash256::ZERO, &self.validators)
        });
        measure("seat the committees, for each validator", count, || {
            SlotView::new(
                Slot(SLOT),
                Time(0),
                Duration::ZERO,
                self.view.homes.clone(),
                self.committees.of_slot(Slot(SLOT)),
            )
        });
        measure("sum the committees' keys, for each validator", count, || self.prepared());
    }

    fn checks(&self) {
        let verifier = self.prepared();
        let job = |name: &str, claims: &[Claim<Signature>], forged: usize| {
            let valid =
                verifier.check(claims).into_iter().filter(|outcome| matches!(outcome, Outcome::Valid(_)));
            assert_eq!(valid.count(), claims.len() - forged);
            measure(&format!("a job of {} {name}", claims.len()), 1, || verifier.check(claims));
        };
        let singles: Vec<_> = (0..512).map(|seat| self.votes(0, Seats::one(Seat(seat)))).collect();
        for count in [1, 2, 4, 8, 16, 32, 64, 128, 512] {
            job("singles", &singles[..count], 0);
        }
        let memberships: Vec<_> =
            (0..64).map(|batch| self.membership(Seat(3 * batch)..Seat(3 * batch + 3))).collect();
        for count in [1, 8, 64] {
            job("memberships", &memberships[..count], 0);
        }
        let root = |committee| {
            let all = self.view.committees[usize::from(committee)].all();
            self.votes(committee, all.iter().filter(|seat| seat.0 % 100 != 7).collect())
        };
        job("roots that each lack 1%", &(0..64).map(root).collect::<Vec<_>>(), 0);
        let mut spoilt = singles[..64].to_vec();
        spoilt[20].committee = 1;
        job("singles with one forgery", &spoilt, 1);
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
