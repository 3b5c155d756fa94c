//! How long `keys state-home` takes, and what thousands of statements add to `network admit` and to a node's start.
//!
//! `cargo bench -p sealcast-operator --bench homes`.
#![expect(clippy::unwrap_used, reason = "a benchmark that cannot be set up should stop")]

#[path = "../tests/it/support.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod support;
#[path = "../tests/it/testnet.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod testnet;

use std::fs;
use std::process::Command;
use std::time::Instant;

use bls::SecretKey;
use chain::stated::{Home, Unsigned};
use rustix::process::Signal;
use support::{sealcast, wait_for};
use testnet::{Shape, Testnet};
use types::ValidatorIndex;

const BINARY: &str = env!("CARGO_BIN_EXE_sealcast-operator");
const VALIDATORS: u32 = 400_000;

fn by_index(validators: u32) -> Testnet {
    let mut net = Testnet::new(Shape { nodes: 1, validators, committees: 64, slot_ms: 4000, builders: 0 });
    net.network.registry.operators.clear();
    net.begin_in(0);
    net
}

/// Its milliseconds, and how many bytes it has printed.
fn timed(command: &mut Command) -> (u128, usize) {
    let (began, output) = (Instant::now(), command.output().unwrap());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    (began.elapsed().as_millis(), output.stdout.len())
}

fn state(keys: u32) {
    let mut net = by_index(2 * keys + 64);
    // No two are neighbours, which makes the longest line.
    net.configs[0].signer.interop_keys = (0..keys).map(|it| ValidatorIndex(2 * it)).collect();
    net.start(0);
    net.wait_for_votes(0, 0, keys);
    let mut command = sealcast();
    command.args(["keys", "state-home", "--data-dir"]).arg(&net.configs[0].data_dir);
    command.arg("--identity").arg(net.path("0.key"));
    let runs = [0, 70, 140, 210, 280].map(|pause| {
        std::thread::sleep(std::time::Duration::from_millis(pause));
        timed(&mut command)
    });
    println!("{keys} keys: {:?} ms, for a line of {} bytes", runs.map(|it| it.0), runs[0].1);
}

fn start(net: &mut Testnet) -> u128 {
    let began = Instant::now();
    net.start(0);
    wait_for("a slot", || net.get(0, "/sealcast/v1/homes?id=0").filter(|(status, _)| *status == 200));
    began.elapsed().as_millis()
}

fn publish(statements: u32) {
    let mut net = by_index(VALIDATORS);
    net.configs[0].signer = signer::Settings::default();
    let plain = start(&mut net);
    net.stop(0, Signal::KILL);
    let secrets = Vec::from_iter(ValidatorIndex::all(VALIDATORS).map(|it| (it, SecretKey::interop(it.0))));
    let keys = Vec::from_iter(secrets.iter().map(|(validator, secret)| (*validator, secret)));
    let unsigned = Unsigned { seq: 1, home: Some(Home::default()) };
    let line = |keys| format!("{}\n", unsigned.sign(&net.network.spec, keys).unwrap());
    let lines = String::from_iter(keys.chunks((VALIDATORS / statements) as usize).map(line));
    fs::write(net.path("homes.txt"), &lines).unwrap();
    let (mut admit, epoch) = (sealcast(), net.slot() + 3);
    admit.args(["network", "admit"]).arg(&net.configs[0].network).arg(net.path("homes.txt"));
    let (admitted, _) = timed(admit.args(["--from-epoch", &epoch.to_string()]));
    net.wait_for_slot(epoch);
    let starts = [(); 4].map(|()| {
        let ready = start(&mut net);
        wait_for("the verdicts", || net.configs[0].data_dir.join("checked-homes").exists().then_some(()));
        net.stop(0, Signal::KILL);
        ready
    });
    println!(
        "{statements} statements of {} kB: admitted in {admitted} ms; the first slot is prepared {plain} ms after a start \
         without them, {} ms after the first with them, and {:?} ms after later ones",
        lines.len() / 1000,
        starts[0],
        &starts[1..]
    );
}

fn main() {
    [10, 5000].into_iter().for_each(state);
    [2500, 10_000].into_iter().for_each(publish);
}
