//! Tests of the real binary. Those that start a network take [`support::exclusive`] first.

mod cli;
mod network_file;
mod node;
mod support;
mod testnet;
