//! Tests of the operator's binary. Those that start a network take [`support::exclusive`] first.
#![cfg(test)]
#![allow(clippy::unwrap_used, reason = "a test that cannot be set up should stop")]

mod answers;
mod api;
mod beacon_lives;
mod boot;
mod cli;
mod clock_leap;
#[allow(dead_code, reason = "shared with a benchmark, which uses more of it")]
mod crowd;
mod datagrams;
mod detours;
mod doctor;
mod drawn;
mod embedding;
mod floods;
mod forwards;
mod homes;
mod hosts;
mod https;
mod keymanager;
mod keys;
mod launch;
mod members;
mod memory;
mod network_file;
mod node;
mod outlets;
mod own_chain;
mod own_votes;
mod pools;
mod ports;
mod posts;
mod process;
mod released;
mod restarts;
mod restored;
mod roster;
mod signer;
mod splits;
mod spoilt;
mod stake;
mod strain;
mod strangers;
mod strangers_votes;
mod support;
mod testnet;
mod upgrade;
mod users_files;
mod wrong_clock;

const BINARY: &str = env!("CARGO_BIN_EXE_sealcast-operator");
