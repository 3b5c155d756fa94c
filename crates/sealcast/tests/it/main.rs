//! Tests of the real binary. Those that start a network take [`support::exclusive`] first.

mod api;
mod cli;
<<<<<<< HEAD
mod keys;
=======
mod devnet;
>>>>>>> 39bb885 (Test the devnet: orphans, scripts, several hosts, and every fault and attack)
mod network_file;
mod node;
mod own_chain;
mod signer;
mod support;
mod testnet;
