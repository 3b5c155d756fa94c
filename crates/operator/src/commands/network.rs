//! `sealcast network`: making and changing a network file.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow, ensure};
use chain::{Deposit, DevChain, KeyTable, Network, RegistrySection, Roster, Stakes};
use sha2::{Digest, Sha256};
use types::{FeedKind, Hash256, Homes, Spec, ValidatorIndex};

use super::beacon_network;
use super::files::refuse_to_replace;
use super::records;
use super::roster::{self, AddNode, RemoveNode, read_deposits};

const DEFAULT_NAME: &str = "sealcast";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a network file, and its table of validator keys beside it
    New(New),
    /// Put a node on the roster, or change its entry, and record the validators that it runs
    AddNode(AddNode),
    /// Take a node off the roster. No other node's id changes
    RemoveNode(RemoveNode),
    /// Print a node's own signed roster entry (an ENR), for the file's keeper or the chain
    Record(records::Record),
    /// Put signed records and stated homes on the roster. A bad one refuses only itself
    Admit(records::Admit),
    /// Check a network file and its key table, and describe them
    Show {
        /// The network file
        file: PathBuf,
    },
    /// Write only a key table. The same keys in the same order always give the same table
    Table {
        /// Where to write it
        file: PathBuf,
        #[command(flatten)]
        keys: Keys,
    },
}

#[derive(clap::Args)]
struct New {
    /// Where to write it, such as network.toml
    file: PathBuf,
    #[command(flatten)]
    keys: Keys,
    /// The network's name [default: sealcast, or the beacon chain's]
    #[arg(long)]
    name: Option<String>,
    /// The constants to start from
    #[arg(long, value_enum, default_value = "larchmont", conflicts_with = "beacon_node")]
    preset: Preset,
    /// When slot 0 begins [default: now]
    #[arg(long, value_name = "UNIX_SECONDS", conflicts_with = "beacon_node")]
    genesis_time: Option<u64>,
    /// The length of a slot [default: the preset's]
    #[arg(long, conflicts_with = "beacon_node")]
    slot_ms: Option<u64>,
    /// Every validator votes once in this many slots [default: the preset's]
    #[arg(long, conflicts_with = "beacon_node")]
    slots_per_epoch: Option<u64>,
    /// Committees in each slot [default: the preset's]
    #[arg(long, conflicts_with = "beacon_node")]
    committees: Option<u32>,
    /// Whether the registry records who runs each validator [default: the preset's]
    #[arg(long, value_enum, conflicts_with = "beacon_node")]
    homes: Option<HomesArg>,
    /// Take heads, seeds and changes from your own chain, not from the built-in development one
    // Off by default. Validators then vote for a real chain's heads; there is nothing to measure. It is off because
    // nodes then do nothing until a chain feeds them. Turn it on for any chain of your own. See
    // `journal/chain-feed.md`.
    #[arg(long, conflicts_with = "beacon_node")]
    external_feed: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Keys {
    /// JSON lists of {"pubkey", "proof_of_possession"}, each with a "stake" unless that is 1. Validators are numbered in this order
    #[arg(long, value_name = "FILE", num_args = 1..)]
    deposits: Vec<PathBuf>,
    /// This many development keys, whose secrets everyone knows
    #[arg(long, value_name = "COUNT")]
    interop: Option<u32>,
    /// The validators of this beacon node's chain. A new network also takes its genesis, constants and forks
    #[arg(long, value_name = "URL")]
    beacon_node: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Preset {
    /// 4-second slots, and every validator votes in each
    Larchmont,
    /// 12-second slots, 32 to an epoch
    Ethereum,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum HomesArg {
    /// It does: a validator's home is its operator's row
    Operator,
    /// It does not: homes are ranges of validator indices
    Index,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::New(args) => new(args)?,
        Action::AddNode(args) => roster::add_node(args)?,
        Action::RemoveNode(args) => roster::remove_node(args)?,
        Action::Record(args) => records::record(args)?,
        Action::Admit(args) => records::admit(args)?,
        Action::Show { file } => roster::show(&file)?,
        Action::Table { file, keys } => {
            refuse_to_replace(&file)?;
            let (table, _) = keys.read()?;
            table.save_new(&file)?;
            println!("wrote {} keys to {}, digest {}", table.keys().len(), file.display(), table.digest());
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn new(args: New) -> Result<()> {
    let table_path = args.file.with_extension("keys");
    ensure!(table_path != args.file, "{} is the key table's name; end it in .toml", args.file.display());
    refuse_to_replace(&args.file)?;
    refuse_to_replace(&table_path)?;
    // Before the keys, which take minutes from a large chain.
    let followed = args.keys.beacon_node.as_deref().map(beacon_network::spec).transpose()?;
    let (table, stakes) = args.keys.read()?;
    let (spec, name) = match followed {
        Some(its_own) => its_own,
        None => (args.spec(&table)?, DEFAULT_NAME.into()),
    };
    let network = Network {
        spec,
        name: args.name.unwrap_or(name),
        development: DevChain::default(),
        protocol: Default::default(),
        changes: Vec::new(),
        upgrades: Vec::new(),
        registry: RegistrySection {
            stake: stakes.runs(),
            ..RegistrySection::new(&table_path, &table, Vec::new())
        },
        roster: Roster::default(),
    };
    network.check().map_err(anyhow::Error::msg)?;
    // Of two commands at once, only one gets past this.
    table.save_new(&table_path)?;
    network.save(&args.file)?;
    println!("wrote {} and {}; every node needs both", args.file.display(), table_path.display());
    Ok(())
}

impl New {
    fn spec(&self, table: &KeyTable) -> Result<Spec> {
        let preset = match self.preset {
            Preset::Larchmont => Spec::larchmont(),
            Preset::Ethereum => Spec::ethereum(table.keys().len() as u32),
        };
        let genesis_time =
            self.genesis_time.unwrap_or(SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs());
        // Two networks with the same keys must not accept each other's signatures.
        let root = Sha256::new().chain_update(table.digest()).chain_update(genesis_time.to_le_bytes());
        Ok(Spec {
            genesis_time,
            genesis_validators_root: Hash256::new(
                root.chain_update(self.name.as_deref().unwrap_or(DEFAULT_NAME)).finalize().into(),
            ),
            slot_ms: self.slot_ms.unwrap_or(preset.slot_ms),
            slots_per_epoch: self.slots_per_epoch.unwrap_or(preset.slots_per_epoch),
            committees_per_slot: self.committees.unwrap_or(preset.committees_per_slot),
            homes: match self.homes {
                Some(HomesArg::Operator) => Homes::Operator,
                Some(HomesArg::Index) => Homes::Index,
                None => preset.homes,
            },
            feed: if self.external_feed { FeedKind::External } else { FeedKind::Development },
            ..preset
        })
    }
}

impl Keys {
    fn read(&self) -> Result<(KeyTable, Stakes)> {
        let mut stakes = Stakes::default();
        if let Some(count) = self.interop {
            return Ok((KeyTable::interop(count)?, stakes));
        }
        if let Some(url) = &self.beacon_node {
            return Ok((beacon_network::key_table(url)?, stakes));
        }
        let mut keys = Vec::new();
        for path in &self.deposits {
            let deposits = read_deposits(path)?;
            for (at, stake) in (keys.len()..).zip(&deposits).filter_map(|(at, it)| Some((at, it.stake?))) {
                stakes.set(ValidatorIndex::from_index(at), stake.value);
            }
            keys.extend(Deposit::check_all(&deposits).map_err(|(at, error)| {
                anyhow!("{}: deposit {at}: {error}; have its owner make it again", path.display())
            })?);
        }
        Ok((KeyTable::build(&keys)?, stakes))
    }
}
