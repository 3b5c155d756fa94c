//! Tests of the real binary. Those that start a network take [`support::exclusive`] first.
#![cfg(test)]

mod api;
mod cli;
mod devnet;
mod keys;
mod network_file;
mod node;
mod own_chain;
mod signer;
mod support;
mod testnet;
