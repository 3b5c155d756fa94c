//! A node with 1,000 scrypt keystores must be ready within 5 s of a restart.
//!
//! `cargo bench -p sealcast-operator --bench keystores`. Making them, and the first start, each take minutes.
#![expect(clippy::unwrap_used, reason = "a benchmark that cannot be set up should stop")]

#[path = "../tests/it/support.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod support;
#[path = "../tests/it/testnet.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod testnet;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use bls::SecretKey;
use rustix::process::Signal;
use signer::Settings;
use signer::keystore::{Keystore, Password, Stretch};
use testnet::{Shape, Testnet};

const BINARY: &str = env!("CARGO_BIN_EXE_sealcast-operator");
const KEYS: u32 = 1000;
const PASSWORD: &str = "benchmark";
const READY_WITHIN: Duration = Duration::from_secs(5);
const RESTARTS: u32 = 5;

/// They are kept for the next run.
fn keystores() -> PathBuf {
    const THREADS: u32 = 4;
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("scrypt-keystores");
    fs::create_dir_all(&dir).unwrap();
    let make = |index: u32| {
        let file = dir.join(format!("{index}.json"));
        if !file.exists() {
            let keystore =
                Keystore::encrypt(&SecretKey::interop(index), &Password::new(PASSWORD), Stretch::Scrypt);
            fs::write(file, serde_json::to_vec(&keystore).unwrap()).unwrap();
        }
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || (first..KEYS).step_by(THREADS as usize).for_each(make));
        }
    });
    dir
}

fn main() -> ExitCode {
    let keystores = Some(keystores());
    let mut net = Testnet::new(Shape { nodes: 1, validators: KEYS, slot_ms: 4000, ..Shape::default() });
    fs::write(net.path("password"), PASSWORD).unwrap();
    net.configs[0].signer =
        Settings { keystores, password_file: Some(net.path("password")), ..Settings::default() };

    let mut slowest = Duration::ZERO;
    for start in 0..=RESTARTS {
        let began = Instant::now();
        net.start(0);
        while net.logged(0, "node started").len() <= start as usize {
            std::thread::sleep(Duration::from_millis(20));
        }
        net.wait_until_ready(0);
        let ready = began.elapsed();
        net.wait_for_votes(0, net.slot(), KEYS);
        net.stop(0, Signal::KILL);
        println!(
            "{}: ready in {} ms, and all keys voted",
            if start == 0 { "first start" } else { "restart" },
            ready.as_millis()
        );
        slowest = if start == 0 { slowest } else { slowest.max(ready) };
    }
    if slowest <= READY_WITHIN { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
