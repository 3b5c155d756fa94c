//! What strangers, or a hostile roster node, can take of a node's uplink, memory and CPU, and whether its own votes still leave.
//!
//! `cargo bench -p sealcast-operator --bench strangers [ATTACK]`. Real nodes on loopback, fresh for each attack. The
//! victim is node 0, on the slowest uplink that the promises allow.
#![expect(clippy::unwrap_used, reason = "a benchmark that cannot be set up should stop")]

#[path = "../tests/it/crowd.rs"]
mod crowd;
#[path = "../tests/it/support.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod support;
#[path = "../tests/it/testnet.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod testnet;

use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crowd::{Attack, Crowd, Plan};
use support::wait_for;
use testnet::{Shape, Testnet};

const BINARY: &str = env!("CARGO_BIN_EXE_sealcast-operator");
const SHAPE: Shape = Shape { nodes: 4, builders: 0, validators: 2560, committees: 8, slot_ms: 2000 };
/// The last node's validators never vote, so a forgery in their name always claims an unseen vote.
const SILENT: usize = SHAPE.nodes as usize - 1;
const VOTERS: u32 = SHAPE.validators / SHAPE.nodes * (SHAPE.nodes - 1);
const SLOTS_UNDER_ATTACK: u64 = 10;
const SLOTS_AFTER: u64 = 2;
const MOST_GROWTH_MB: f64 = 16.0;

/// Prints a row of the table, and says whether the node bore the attack.
fn measure(name: &str, plan: Plan) -> bool {
    let mut net = Testnet::new(SHAPE);
    net.configs[0].uplink_mbit_s = 10.0;
    net.configs[SILENT].signer = Default::default();
    net.begin_in(2);
    (0..net.configs.len()).filter(|node| Some(*node) != plan.as_node).for_each(|node| net.start(node));
    let first = net.wait_for_votes(1, 1, VOTERS) + 2;
    let (calm, end) = (first + SLOTS_UNDER_ATTACK, first + SLOTS_UNDER_ATTACK + SLOTS_AFTER);
    let memory = || net.metric(0, "sealcast_own_memory_bytes").unwrap() / 1e6;
    let cpu = || net.metric(0, "sealcast_cpu_seconds_total").unwrap();

    net.wait_for_slot(first);
    let (mb_before, cpu_before, crowd) = (memory(), cpu(), Crowd::attack(&net, plan));
    let memory_at = |slot| {
        net.wait_for_slot(slot);
        memory()
    };
    let most_mb = (first + 1..=calm).map(memory_at).fold(mb_before, f64::max);
    let (seconds, tally) = ((SLOTS_UNDER_ATTACK * SHAPE.slot_ms) as f64 / 1e3, crowd.tally.clone());
    let cpu_share = (cpu() - cpu_before) / seconds;
    drop(crowd);

    let is_miss = |slot: &u64| {
        let ended = || net.logged(1, "slot ended").into_iter().find(|line| line["slot"] == *slot);
        let line = wait_for("the slot's end", ended);
        line["votes"] != VOTERS || line["last_vote_ms"].as_u64() > Some(SHAPE.slot_ms * 2 / 3)
    };
    let [during, after] = [first..calm, calm..end].map(|slots| slots.filter(is_miss).count());
    let [sent, received] =
        [&tally.bytes_sent, &tally.bytes_received].map(|it| it.load(Relaxed) as f64 * 8e-6 / seconds);
    let [identities, admitted] = [&tally.identities, &tally.admitted].map(|it| it.load(Relaxed));
    println!(
        "| {name} | {identities} | {admitted} | {sent:.1} | {received:.2} | {mb_before:.0} to {most_mb:.0} | {:.1}% | \
         {during} of {SLOTS_UNDER_ATTACK} | {after} of {SLOTS_AFTER} |",
        100.0 * cpu_share
    );
    during + after == 0 && most_mb - mb_before < MOST_GROWTH_MB
}

fn main() -> ExitCode {
    node::process::raise_file_limit();
    let few = |attack, frames_per_second| Plan {
        attack,
        strangers: 32,
        frames_per_second,
        stay: Duration::MAX,
        as_node: None,
    };
    let many = |attack, rate| Plan { strangers: 3000, stay: Duration::from_secs(4), ..few(attack, rate) };
    let member = |attack, rate| Plan { strangers: 1, as_node: Some(SILENT), ..few(attack, rate) };
    let plans = [
        ("none", Plan { strangers: 0, ..few(Attack::Probes, 0) }),
        ("probes", few(Attack::Probes, 1400)),
        ("probes by thousands", many(Attack::Probes, 1400)),
        ("wide sets", few(Attack::WideSets, 400)),
        ("requests", few(Attack::Requests, 400)),
        ("forgeries by thousands", many(Attack::Forgeries, 400)),
        ("probes by a roster node", member(Attack::Probes, 10_000)),
        ("requests by a roster node", member(Attack::Requests, 2000)),
    ];
    let only = std::env::args().skip(1).find(|word| !word.starts_with('-')).unwrap_or_default();
    println!(
        "| attack | identities | admitted | Mbit/s sent | got back | memory, MB | CPU | slots missed | and after |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- | --- |");
    let chosen = plans.into_iter().filter(|(name, _)| name.contains(&only));
    let failures = chosen.filter(|(name, plan)| !measure(name, *plan)).count();
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
