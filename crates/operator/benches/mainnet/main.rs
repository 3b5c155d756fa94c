//! A node follows a chain of a million active validators: from nothing to ready in 60 s, in 500 MB, and with no
//! validator read from its beacon node twice.
//!
//! `cargo bench -p sealcast-operator --bench mainnet`. The node's own signer has 10,000 keys. All other validators vote
//! too, in sealed batches that a second node is handed. Slots last 2 s, or `SLOT_MS`; the cost of an epoch is the same.
#![expect(clippy::unwrap_used, reason = "a benchmark that cannot be set up should stop")]

mod beacon_node;
mod made_up;
#[path = "../../tests/it/support.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod support;
#[path = "../../tests/it/testnet.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod testnet;

use std::ops::Range;
use std::process::{ExitCode, Stdio};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use beacon_node::{BeaconNode, Load};
use bls::{Message, SecretKey};
use chain::Network;
use made_up::{MadeUp, REGISTERED};
use support::{http, sealcast, unix_time, wait_for};
use testnet::{Shape, Testnet};
use types::{BatchAttestation, Bitlist, NodeId, Slot, ValidatorIndex};

const BINARY: &str = env!("CARGO_BIN_EXE_sealcast-operator");
const START_WITHIN: Duration = Duration::from_secs(60);
const MOST_MB: u64 = 500;
const OWN: Range<u32> = 2_000_000..2_010_000;
/// More than enough to fill all that a node keeps: three epochs' committees, and 64 slots' aggregates.
const EPOCHS: u64 = 5;

fn main() -> ExitCode {
    let chain = Arc::new(MadeUp::new(std::env::var("SLOT_MS").map_or(2000, |ms| ms.parse().unwrap())));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let beacon_nodes = [(); 2].map(|()| runtime.block_on(BeaconNode::start(chain.clone())));
    let take_load = || std::mem::take(&mut *beacon_nodes[0].load.lock());
    let mut net = Testnet::new(Shape { nodes: 2, ..Shape::default() });

    let (making, making_mb) = make_network_file(&mut net, &beacon_nodes[0].url);
    println!("`network new` on two threads: {making:.1?}, {making_mb} MB at its peak");
    let first_read = print_load(take_load(), 1);

    for (config, beacon_node) in net.configs.iter_mut().zip(&beacon_nodes) {
        config.beacon_nodes = vec![beacon_node.url.clone()];
    }
    net.configs[0].signer.interop_keys = OWN.map(ValidatorIndex).collect();
    net.configs[1].signer.interop_keys = Default::default();
    net.start(1);
    wait_for("its peer", || net.logged(1, "slot ended").pop());
    let began = Instant::now();
    net.start(0);
    net.wait_until_ready(0);
    let starting = began.elapsed();
    println!("the node is ready after {starting:.1?}");

    // Its signer sits out the epoch in which it starts.
    let spec = &chain.spec;
    let first = spec.first_slot(spec.epoch_of(chain.slot() + 2) + 1);
    net.wait_for_slot(first.0);
    println!("from its start until the next epoch:");
    let mut read = print_load(take_load(), 1);
    let slots = first.0..first.0 + EPOCHS * spec.slots_per_epoch;
    slots.clone().for_each(|slot| others_vote(&net, &chain, Slot(slot)));
    net.wait_for_slot(slots.end);
    println!("in each of {EPOCHS} epochs:");
    read += print_load(take_load(), EPOCHS);
    let joined = u64::from(MadeUp::count(spec.epoch_of(Slot(slots.end)) + 1) - REGISTERED);

    net.wait_for_slot(slots.end + 1);
    let mut ends = net.logged(0, "slot ended");
    ends.retain(|line| slots.contains(&line["slot"].as_u64().unwrap()));
    let whole = ends.iter().filter(|line| line["votes"] == line["of"]).count();
    let cpu_ms = ends.iter().map(|line| line["cpu_ms"].as_u64().unwrap()).sum::<u64>() / ends.len() as u64;
    let peak_mb = peak_mb(net.pid(0).as_raw_pid()).unwrap();
    println!(
        "it held all of {} votes in {whole} of {} slots, for {cpu_ms} ms of CPU a slot",
        ends[0]["of"],
        slots.clone().count()
    );
    println!(
        "{peak_mb} MB at its peak, with the key table; it read {read} validators, and {joined} had joined"
    );

    let aims = [
        ("time", making + starting <= START_WITHIN),
        ("memory", making_mb.max(peak_mb) <= MOST_MB),
        ("each validator read once", first_read + read <= u64::from(REGISTERED) + joined),
        ("every vote", whole == slots.count()),
    ];
    let missed: Vec<_> = aims.iter().filter(|(_, is_met)| !is_met).map(|(aim, _)| aim).collect();
    println!("aims missed: {missed:?}");
    if missed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Puts the beacon node's chain under the test network's roster. Gives the time and peak memory of reading it.
fn make_network_file(net: &mut Testnet, url: &str) -> (Duration, u64) {
    let (file, began) = (net.path("mainnet.toml"), Instant::now());
    let mut command = sealcast();
    command.args(["network", "new", "--beacon-node", url]).arg(&file).env("RAYON_NUM_THREADS", "2");
    let (mut process, mut mb) = (command.stdout(Stdio::null()).spawn().unwrap(), 0);
    while process.try_wait().unwrap().is_none() {
        mb = peak_mb(process.id() as i32).unwrap_or(mb);
        sleep(Duration::from_millis(5));
    }
    let took = began.elapsed();
    net.network = Network { roster: net.network.roster.clone(), ..Network::load(&file).unwrap() };
    net.network.registry.operators = vec![(ValidatorIndex(OWN.start), OWN.len() as u32, NodeId(0)).into()];
    net.network.save(&net.configs[0].network).unwrap();
    (took, mb)
}

/// A quarter into the slot, hands node 1 a batch for each committee, of all its members but node 0's.
fn others_vote(net: &Testnet, chain: &MadeUp, slot: Slot) {
    let (spec, data) = (&chain.spec, chain.value(slot, slot));
    let batch = |(committee, members): (u32, &[ValidatorIndex])| {
        let others = (0..members.len()).filter(|at| !OWN.contains(&members[*at].0));
        let bits = Bitlist::from_positions(members.len(), others);
        let secrets: Vec<_> = bits.positions().map(|at| SecretKey::interop(members[at].0)).collect();
        let (batcher, sum) = (members[bits.positions().next().unwrap()], SecretKey::sum(&secrets).unwrap());
        let sign = |key: &SecretKey, root| key.sign(&Message::hash(root)).into();
        BatchAttestation {
            committee_index: committee.into(),
            data: data.clone(),
            signature: sign(&sum, spec.vote_root(&data)),
            batcher: batcher.into(),
            batch_seal: sign(&sum, spec.seal_root(slot, committee, batcher)),
            batcher_signature: sign(&secrets[0], spec.membership_root(slot, committee, &bits)),
            aggregation_bits: bits,
        }
    };
    let batches: Vec<_> = (0..).zip(chain.committees(spec.epoch_of(slot)).of_slot(slot)).map(batch).collect();
    sleep((spec.slot_start(slot) + spec.slot_duration() / 4).saturating_sub(unix_time()));
    let reply = http().post(net.url(1, "/sealcast/v1/batches")).json(&batches).send().unwrap();
    if !reply.status().is_success() {
        println!("slot {slot}: {:.300}", reply.text().unwrap());
    }
}

/// The most that the process has had resident, mapped files included.
fn peak_mb(pid: i32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? * 1024 / 1_000_000)
}

/// Prints it for one of `periods`, and gives the number of validators that were read in all.
fn print_load(load: Load, periods: u64) -> u64 {
    for (path, (requests, bytes)) in &load.paths {
        println!("  {:>5} requests {:>9} kB  {path}", requests.div_ceil(periods), bytes / periods / 1000);
    }
    assert_eq!(load.unanswered, 0, "teach the made-up beacon node what the node now asks");
    load.validators
}
