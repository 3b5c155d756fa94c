//! `sealcast node`: runs a node.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use chain::PeerId;
use node::{BootAddress, Config, Failure, Hooks};
use types::Hash256;

/// Flags override the settings file.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    files: super::files::Files,
    /// Run under this genesis, although the data folder has run under another. The refusal to start gives the digest
    // None by default: `node::Config::accept_genesis` says why, and when to give it.
    #[arg(long, value_name = "DIGEST")]
    accept_genesis: Option<String>,
    /// A roster node to fetch the network's files from, as /ip4/192.0.2.7/udp/9000/p2p/ID; may be given again
    #[arg(long, value_name = "ADDRESS")]
    boot: Vec<BootAddress>,
    /// The hash that those files must have [default: the one that the chain posts]
    #[arg(long, value_name = "HASH", value_parser = boot_hash)]
    boot_hash: Option<Hash256>,
    /// Open no TCP port for newcomers to fetch those files from
    // Off by default. It saves up to a quarter of the uplink while newcomers download. It is off because a network
    // needs boot nodes. Turn it on where traffic is dear, or the roster is a secret. See `journal/boot.md`.
    #[arg(long)]
    no_boot_service: bool,
    /// The identity file, from `sealcast identity new`. A node that is not on the roster follows as a builder
    #[arg(long, value_name = "FILE")]
    identity: Option<PathBuf>,
    /// Where peers dial this node [default: its port on the roster, on every interface]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Nothing can reach this node unless it calls first, as behind a NAT
    // Off by default. Behind a NAT, a roster node had every vote in 8 slots of 8 with it, and in none without
    // (measured). It is off because a node with an open port need not call its peers first. Turn it on if no port can
    // be opened. See `journal/transport.md`.
    #[arg(long)]
    no_inbound_port: bool,
    /// What this node may send, in Mbit/s. Delivery is promised from 10 on [default: 25]
    #[arg(long, value_name = "N")]
    uplink_mbit_s: Option<f64>,
    /// A builder or voter off the roster that strangers must not keep out; may be given again
    // None by default: `node::Guests::named` says why, and whom to name.
    #[arg(long, value_name = "PEER_ID")]
    guest: Vec<PeerId>,
    /// Let roster nodes give this builder's address to other builders, as whom anyone can pose
    // Off by default: `node::Guests::meet_others` says why, and when to turn it on.
    #[arg(long)]
    meet_others: bool,
    /// A builder's region, so that it follows nodes nearby
    #[arg(long)]
    region: Option<String>,
    /// The most threads that check signatures, while cores are idle [default: one for each core, up to 4]
    #[arg(long, value_name = "N")]
    checker_threads: Option<NonZeroUsize>,
    /// Where the HTTP API, the metrics and the live page are served [default: 127.0.0.1:5052]
    #[arg(long, value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// A file with the bearer token that writes to the API need; off loopback, there are no writes without one
    // Off by default: `node::ApiConfig::token_file` says why, and when to turn it on.
    #[arg(long, value_name = "FILE")]
    api_token_file: Option<PathBuf>,
    /// Serve the API over HTTPS only, with this certificate and its chain, in PEM
    // Off by default: `node::ApiConfig::certificate_file` says why, and when to turn it on.
    #[arg(long, value_name = "FILE")]
    api_certificate_file: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE")]
    api_key_file: Option<PathBuf>,
    /// A file with the bearer token that the chain sends, on a network whose feed is external
    #[arg(long, value_name = "FILE")]
    chain_token_file: Option<PathBuf>,
    /// A beacon node's API, on a network that follows a beacon chain. Give several, the preferred one first
    #[arg(long = "beacon-node", value_name = "URL")]
    beacon_nodes: Vec<String>,
    /// Give the beacon nodes only aggregates, and votes that those left out. A vote then misses the next block unless one of its committee's aggregators is on Sealcast
    // Off by default. The beacon nodes get no singles, and votes are cast 250 ms sooner, within the delivery promise;
    // the load that it saves was not measured. It is off because with 3% of validators on Sealcast only 151 of 256
    // votes then reached blocks (measured). Turn it on once most validators are on Sealcast. See
    // `journal/beside-a-chain.md`.
    #[arg(long)]
    no_hand_over: bool,
    /// A roster node that you know to be stopped, so that a watch for its keys does not wait for it; may be given again
    // None by default: `node::Config::stopped_nodes` says why, and when to name one.
    #[arg(long, value_name = "ID")]
    stopped_node: Vec<u32>,
    /// Let API clients ask the embedded signer to sign
    // Off by default: `node::ApiConfig::signer_endpoints` says why, and when to turn it on.
    #[arg(long)]
    signer_endpoints: bool,
    #[command(flatten)]
    keys: super::keys::Source,
}

impl Args {
    fn into_config(self) -> anyhow::Result<Config> {
        let mut config = self.files.config.as_deref().map(Config::load).transpose()?.unwrap_or_default();
        config.network = self.files.network.unwrap_or(config.network);
        override_list(&mut config.boot, self.boot);
        config.boot_hash = self.boot_hash.or(config.boot_hash);
        config.boot_service &= !self.no_boot_service;
        config.identity = self.identity.or(config.identity);
        config.data_dir = self.files.data_dir.unwrap_or(config.data_dir);
        config.listen = self.listen.or(config.listen);
        config.inbound_port &= !self.no_inbound_port;
        config.uplink_mbit_s = self.uplink_mbit_s.unwrap_or(config.uplink_mbit_s);
        override_list(&mut config.guests.named, self.guest);
        config.guests.meet_others |= self.meet_others;
        config.region = self.region.or(config.region);
        config.checker_threads = self.checker_threads.unwrap_or(config.checker_threads);
        if !self.beacon_nodes.is_empty() {
            config.beacon_nodes = self.beacon_nodes.iter().flat_map(|list| addresses(list)).collect();
        }
        config.accept_genesis = self.accept_genesis.or(config.accept_genesis);
        config.hand_over_votes &= !self.no_hand_over;
        override_list(&mut config.stopped_nodes, self.stopped_node.into_iter().map(types::NodeId).collect());
        config.api.listen = self.api.unwrap_or(config.api.listen);
        config.api.token_file = self.api_token_file.or(config.api.token_file);
        config.api.certificate_file = self.api_certificate_file.or(config.api.certificate_file);
        config.api.key_file = self.api_key_file.or(config.api.key_file);
        config.api.chain_token_file = self.chain_token_file.or(config.api.chain_token_file);
        config.api.signer_endpoints |= self.signer_endpoints;
        self.keys.apply_to(&mut config.signer)?;
        Ok(config)
    }
}

fn override_list<T>(setting: &mut Vec<T>, flags: Vec<T>) {
    if !flags.is_empty() {
        *setting = flags;
    }
}

fn boot_hash(text: &str) -> Result<Hash256, &'static str> {
    text.trim().parse().map_err(|_| "write 0x and 64 hex digits, as the network's keepers publish it")
}

/// Splits a list at its commas, but not at those in a user or a password: one before an `@`, with no `://` between them.
fn addresses(list: &str) -> Vec<String> {
    let mut addresses = vec![String::new()];
    for (at, letter) in list.char_indices() {
        match addresses.last_mut() {
            Some(last)
                if letter != ',' || list[at..].split("://").next().is_some_and(|it| it.contains('@')) =>
            {
                last.push(letter)
            }
            _ => addresses.push(String::new()),
        }
    }
    addresses
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (print_only, file) = (args.files.print_config, args.files.config.clone());
    let mut config = args.into_config()?;
    if print_only {
        super::files::anchor(file.as_deref(), config.paths())?;
        print!("{}", config.to_toml()?);
        return Ok(ExitCode::SUCCESS);
    }
    crate::allocator::keep_heap_small();
    let hooks = Hooks { shutdown: Some(Box::pin(crate::signals::told_to_stop()?)), ..Hooks::default() };
    let _in_use = super::data_dir::note_node(&config.data_dir);
    exit_code(node::run(&config, hooks))
}

/// The exit code of a process whose node has stopped.
pub fn exit_code(outcome: Result<(), Failure>) -> anyhow::Result<ExitCode> {
    match outcome {
        Ok(()) => Ok(ExitCode::SUCCESS),
        Err(Failure::Start(error)) => Err(error),
        Err(crash) => {
            tracing::error!("{crash}");
            Ok(ExitCode::FAILURE)
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_comma_between_addresses_splits_them() {
        let all = ["http://a:1", "https://me:x,y@b", "http://c/d", "http://m,e:z@e"];
        assert_eq!(super::addresses(&all.join(",")), all);
    }
}
