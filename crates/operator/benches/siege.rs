//! Honest votes must get through a node that thousands of strangers dial, and whose every joint check holds a forgery.
//!
//! `cargo bench -p sealcast-operator --bench siege`. Real nodes on loopback, each slot judged at two-thirds. The victim is
//! node 0. Strangers' forgeries get joint checks of their own and a roster peer is banned for its first, so the one
//! way to put a forgery beside honest signatures again and again is the API, which is open here.
#![expect(clippy::unwrap_used, reason = "a benchmark that cannot be set up should stop")]

#[path = "../tests/it/support.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod support;
#[path = "../tests/it/testnet.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod testnet;

use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bls::{Message, SecretKey, Signature};
use chain::{Chain, Network};
use node::datagrams::{Datagrams, Setup};
use node::{Contact, Transport};
use protocol::wire::{Delivery, Frame, Item, Subject, Want, WantKind};
use protocol::{Form, Input, Value};
use support::wait_for;
use testnet::{Shape, Testnet};
use tokio::runtime::Builder;
use types::{NodeId, Seat, Seats, SingleAttestation, Slot, ValidatorIndex};

const BINARY: &str = env!("CARGO_BIN_EXE_sealcast-operator");
const SHAPE: Shape = Shape { nodes: 5, builders: 1, validators: 2560, committees: 8, slot_ms: 2000 };
/// The last node's validators never vote, so a forgery in their name always claims an unseen vote.
const VOTERS: u32 = SHAPE.validators / SHAPE.nodes * (SHAPE.nodes - 1);
const SLOTS: u64 = 10;
/// Each makes a new identity and dials again this long after its last try.
const STRANGERS: u32 = 2000;
const STRANGERS_PATIENCE: Duration = Duration::from_secs(2);
/// Requests under way at once, so that one always waits when a check is put together.
const FORGERS: usize = 4;

struct Siege {
    network: Network,
    chain: Chain,
    victim: Contact,
    submit_url: String,
    /// A point of the subgroup, which only a pairing shows to be false.
    forgery: Signature,
    identities: AtomicU64,
    linked: AtomicU64,
    forged: AtomicU64,
}

impl Siege {
    fn slot(&self) -> u64 {
        self.network.spec.slot_at(support::unix_time()).unwrap().0
    }

    async fn stranger(self: Arc<Self>, number: u32) {
        tokio::time::sleep(STRANGERS_PATIENCE * number / STRANGERS).await;
        loop {
            let _ = tokio::time::timeout(STRANGERS_PATIENCE, self.one_identity()).await;
        }
    }

    /// If it gets in, it asks for all that a builder gets, and forges a vote for every seat of a committee.
    async fn one_identity(&self) {
        let setup = Setup::guest(&node::identity::Identity::generate(), &self.network).unwrap();
        let mut links: Box<dyn Transport> = Box::new(Datagrams::new(setup).unwrap());
        links.set_roster(vec![self.victim.clone()]);
        links.dial(self.victim.node);
        self.identities.fetch_add(1, Relaxed);
        // The dial's own `LinkUp` comes at once. The next is the victim's welcome.
        links.next_input().await;
        loop {
            let Input::LinkUp(peer) = links.next_input().await else { continue };
            self.linked.fetch_add(1, Relaxed);
            let slot = self.slot();
            let value = Value::new(self.network.development.value(&self.network.spec, Slot(slot), 0)).name();
            let single = |seat| {
                let subject = Subject { committee: 0, value, seats: Seats::one(seat) };
                Item::Votes(subject, self.forgery.to_bytes(), Form::Single, Delivery::Urgent)
            };
            let size = (SHAPE.validators / SHAPE.committees) as u16;
            let follow = |committee| {
                let (wanted, loose) = (Seats::from(Seat(0)..Seat(size)), Seats::new());
                Item::Want(Want { committee, kind: WantKind::Follow, wanted, loose })
            };
            let items = (0..SHAPE.committees as u16).map(follow).chain(Seat::all(size).map(single));
            links.send(peer, &Frame { slot: Slot(slot), items: items.collect() }.encode());
        }
    }

    async fn forger(self: Arc<Self>) {
        let client = https::plain_client().build().unwrap();
        loop {
            let (slot, validator) = (self.slot(), rand::random_range(VOTERS..SHAPE.validators));
            let duty = self.chain.committees(slot).unwrap().assignment(ValidatorIndex(validator)).unwrap();
            let single = SingleAttestation {
                committee_index: duty.committee.into(),
                attester_index: validator.into(),
                data: self.network.development.value(&self.network.spec, Slot(slot), 0),
                signature: self.forgery.into(),
            };
            let reply = client.post(&self.submit_url).json(&[single]).send().await.unwrap();
            self.forged.fetch_add(reply.text().await.unwrap().contains("bad_signature").into(), Relaxed);
        }
    }
}

/// Prints a row of the table, and says whether every node held every vote by two-thirds of every slot.
fn measure(net: &Testnet, siege: &Siege, name: &str) -> bool {
    let slots = net.slot() + 2..net.slot() + 2 + SLOTS;
    let counts = |slot| {
        net.wait_for_slot(slot);
        let checks = net.metric(0, "sealcast_check_seconds_count").unwrap() as u64;
        [siege.identities.load(Relaxed), siege.linked.load(Relaxed), siege.forged.load(Relaxed), checks]
    };
    let (before, after) = (counts(slots.start), counts(slots.end));
    let [identities, linked, forged, checks] = std::array::from_fn(|at| after[at] - before[at]);

    let ended = |node: usize, slot: u64| {
        wait_for("the slot's end", || {
            net.logged(node, "slot ended").into_iter().find(|line| line["slot"] == slot)
        })
    };
    let is_miss = |line: &serde_json::Value| {
        line["votes"] != VOTERS || line["last_vote_ms"].as_u64() > Some(SHAPE.slot_ms * 2 / 3)
    };
    let everywhere = (0..net.configs.len()).flat_map(|node| slots.clone().map(move |slot| ended(node, slot)));
    let misses = everywhere.filter(is_miss).count();
    let [last_vote, cpu] = ["last_vote_ms", "cpu_ms"].map(|figure| {
        let mut figures: Vec<_> =
            slots.clone().map(|slot| ended(0, slot)[figure].as_u64().unwrap_or(u64::MAX)).collect();
        figures.sort_unstable();
        format!("{} / {}", figures[figures.len() / 2], figures[figures.len() - 1])
    });
    println!("| {name} | {identities} | {linked} | {forged} | {checks} | {last_vote} | {cpu} | {misses} |");
    misses == 0
}

fn main() -> ExitCode {
    node::process::raise_file_limit();
    let mut net = Testnet::new(SHAPE);
    net.configs[SHAPE.nodes as usize - 1].signer = Default::default();
    (0..net.configs.len()).for_each(|node| net.start(node));
    net.wait_for_votes(0, 0, VOTERS);

    let network = Network::load(&net.configs[0].network).unwrap();
    let (identity, address) = (network.roster.nodes()[0].peer_id, net.configs[0].listen.unwrap().to_string());
    let siege = Arc::new(Siege {
        chain: Chain::development(&network).unwrap(),
        network,
        victim: Contact { node: NodeId(0), identity, address, family: None },
        submit_url: net.url(0, "/eth/v2/beacon/pool/attestations"),
        forgery: SecretKey::interop(0).sign(&Message::hash(types::Hash256::ZERO)),
        identities: 0.into(),
        linked: 0.into(),
        forged: 0.into(),
    });
    println!(
        "| siege | identities | linked | forgeries found by API | joint checks | last vote, ms | CPU, ms | misses |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    let run = |(name, strangers, forgers)| {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        (0..strangers).for_each(|number| drop(runtime.spawn(siege.clone().stranger(number))));
        (0..forgers).for_each(|_| drop(runtime.spawn(siege.clone().forger())));
        measure(&net, &siege, name)
    };
    let sieges = [
        ("none", 0, 0),
        ("strangers", STRANGERS, 0),
        ("forgeries", 0, FORGERS),
        ("both", STRANGERS, FORGERS),
    ];
    if sieges.map(run).contains(&false) { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
