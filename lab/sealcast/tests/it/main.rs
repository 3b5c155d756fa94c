//! Tests of the laboratory's commands. Those that start a network take [`support::exclusive`] first.
#![cfg(test)]
#![allow(clippy::unwrap_used, reason = "a test that cannot be set up should stop")]

mod devnet;
mod scorecard;
mod sim;
#[path = "../../../../crates/operator/tests/it/support.rs"]
#[allow(dead_code, reason = "the operator's tests use the rest")]
mod support;
mod warnings;

const BINARY: &str = env!("CARGO_BIN_EXE_sealcast");
