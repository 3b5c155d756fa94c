//! A node of a 400,000-validator network must be ready within 2 s of a restart, and take under 120 MB with its key table and program.
//!
//! `cargo bench -p sealcast-operator --bench restart`. The roster has 2,500 nodes, of which a few run.
#![expect(clippy::unwrap_used, reason = "a benchmark that cannot be set up should stop")]

#[path = "../tests/it/support.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod support;
#[path = "../tests/it/testnet.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod testnet;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use protocol::Settings;
use protocol::Topology;
use rustix::process::Signal;
use support::wait_for;
use testnet::{Shape, Testnet};
use types::NodeId;

const BINARY: &str = env!("CARGO_BIN_EXE_sealcast-operator");
const READY_WITHIN: Duration = Duration::from_secs(2);
const MOST_MB: f64 = 120.0;
const RESTARTS: u32 = 5;

fn main() -> ExitCode {
    let shape = Shape { nodes: 2500, validators: 400_000, committees: 64, slot_ms: 4000, ..Shape::default() };
    let mut net = Testnet::new(shape);
    let grid = Topology::new(NodeId::all(shape.nodes).map(|node| (node, None)), Settings::default().shape());
    let row: Vec<usize> = grid.members(0).iter().take(4).map(|node| node.index()).collect();
    row.iter().for_each(|node| net.start(*node));
    let node = row[0];
    wait_for("two slots", || net.logged(node, "slot ended").get(1).map(drop));

    let (mut slowest, mut most_mb) = (Duration::ZERO, 0.0);
    for _ in 0..RESTARTS {
        net.stop(node, Signal::KILL);
        let began = Instant::now();
        net.start(node);
        net.wait_until_ready(node);
        let ready = began.elapsed();
        // Long enough for every cache to fill, and such that each restart falls elsewhere in its slot.
        let mut mb = 0.0;
        while began.elapsed() < Duration::from_millis(20_800) {
            mb = f64::max(mb, net.resident_mb(node));
            std::thread::sleep(Duration::from_millis(100));
        }
        println!("ready in {} ms, resident at most {mb:.0} MB", ready.as_millis());
        (slowest, most_mb) = (slowest.max(ready), f64::max(most_mb, mb));
    }
    if slowest <= READY_WITHIN && most_mb < MOST_MB { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
