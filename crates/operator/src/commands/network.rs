//! `sealcast network`: making and changing a network file.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use chain::{
    Deposit, DevChain, KeyTable, Multiaddr, Network, PeerId, Registry, RegistrySection, Roster, RosterNode,
};
use sha2::{Digest, Sha256};
use types::{FeedKind, Hash256, Homes, NodeId, Spec, ValidatorIndex};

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
    /// The network's name
    #[arg(long, default_value = "sealcast")]
    name: String,
    /// The constants to start from
    #[arg(long, value_enum, default_value = "larchmont")]
    preset: Preset,
    /// When slot 0 begins [default: now]
    #[arg(long, value_name = "UNIX_SECONDS")]
    genesis_time: Option<u64>,
    /// The length of a slot [default: the preset's]
    #[arg(long)]
    slot_ms: Option<u64>,
    /// Every validator votes once in this many slots [default: the preset's]
    #[arg(long)]
    slots_per_epoch: Option<u64>,
    /// Committees in each slot [default: the preset's]
    #[arg(long)]
    committees: Option<u32>,
    /// Whether the registry records who runs each validator [default: the preset's]
    #[arg(long, value_enum)]
    homes: Option<HomesArg>,
    /// Take heads, seeds and changes from your own chain, not from the built-in development one
    #[arg(long)]
    external_feed: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Keys {
    /// JSON lists of {"pubkey", "proof_of_possession"}. Validators are numbered in this order
    #[arg(long, value_name = "FILE", num_args = 1..)]
    deposits: Vec<PathBuf>,
    /// This many development keys, whose secrets everyone knows
    #[arg(long, value_name = "COUNT")]
    interop: Option<u32>,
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

#[derive(clap::Args)]
struct AddNode {
    /// The network file
    file: PathBuf,
    /// The node's identity
    #[arg(long)]
    peer_id: PeerId,
    /// Where it listens, such as /ip4/192.0.2.7/tcp/9000 or /dns4/node7/tcp/9000
    #[arg(long)]
    address: Multiaddr,
    /// Nodes of one region are put in rows together
    #[arg(long)]
    region: Option<String>,
    /// The validators that it runs, by index, such as 0-99,250
    #[arg(long, value_delimiter = ',', value_parser = index_range)]
    validators: Vec<RangeInclusive<ValidatorIndex>>,
    /// The validators that it runs, by their deposits file
    #[arg(long, value_name = "FILE")]
    deposits: Vec<PathBuf>,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::New(args) => new(args)?,
        Action::AddNode(args) => add_node(args)?,
        Action::Show { file } => show(&file)?,
        Action::Table { file, keys } => {
            refuse_to_replace(&file)?;
            let table = keys.table()?;
            table.save(&file)?;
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
    let table = args.keys.table()?;
    let network = Network {
        spec: args.spec(&table)?,
        name: args.name,
        development: DevChain::default(),
        protocol: Default::default(),
        registry: RegistrySection::new(&table_path, &table, Vec::new()),
        roster: Roster::default(),
    };
    network.check().map_err(anyhow::Error::msg)?;
    table.save(&table_path)?;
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
            genesis_validators_root: Hash256::new(root.chain_update(&self.name).finalize().into()),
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
    fn table(&self) -> Result<KeyTable> {
        if let Some(count) = self.interop {
            return Ok(KeyTable::interop(count)?);
        }
        let mut keys = Vec::new();
        for path in &self.deposits {
            keys.extend(Deposit::check_all(&read_deposits(path)?).map_err(|(at, error)| {
                anyhow!("{}: deposit {at}: {error}; have its owner make it again", path.display())
            })?);
        }
        Ok(KeyTable::build(&keys)?)
    }
}

fn add_node(args: AddNode) -> Result<()> {
    let mut network = Network::load(&args.file)?;
    let mut registry = network.open_registry()?;
    let entry =
        RosterNode { peer_id: args.peer_id, address: args.address, region: args.region, active: true };
    let node = network.roster.upsert(entry);
    for validator in
        args.validators.into_iter().flat_map(|run| run.start().0..=run.end().0).map(ValidatorIndex)
    {
        assign(&mut registry, validator, node)?;
    }
    for path in &args.deposits {
        for deposit in read_deposits(path)? {
            let validator = deposit.pubkey.decode().ok().and_then(|key| registry.index_of(&key));
            let unknown =
                || anyhow!("{}: {} is not a validator of this network", path.display(), deposit.pubkey);
            assign(&mut registry, validator.ok_or_else(unknown)?, node)?;
        }
    }
    network.registry.operators = registry.validators().runs();
    network.save(&args.file)?;
    println!("{} is node {node}", args.peer_id);
    Ok(())
}

fn assign(registry: &mut Registry, validator: ValidatorIndex, node: NodeId) -> Result<()> {
    if let Some(other) = registry.validators().operator(validator).filter(|other| *other != node) {
        bail!("validator {validator} is run by node {other}; take it out of registry.operators first");
    }
    Ok(registry.set_operator(validator, Some(node))?)
}

fn show(file: &Path) -> Result<()> {
    let network = Network::load(file)?;
    let (spec, validators) = (&network.spec, network.open_registry()?.count());
    println!("{}: genesis at {}, root {}", network.name, spec.genesis_time, spec.genesis_validators_root);
    println!(
        "{validators} validators; {} committees in each slot of {} ms; {} slots an epoch",
        spec.committees_per_slot, spec.slot_ms, spec.slots_per_epoch
    );
    for (id, node) in network.roster.active() {
        let runs = network.registry.operators.iter().filter(|run| run.node == id);
        let (region, count) = (node.region.as_deref().unwrap_or("-"), runs.map(|run| run.count).sum::<u32>());
        println!("node {id}: {} at {}, region {region}, {count} validators", node.peer_id, node.address);
    }
    Ok(())
}

fn read_deposits(path: &Path) -> Result<Vec<Deposit>> {
    let bytes =
        std::fs::read(path).with_context(|| format!("cannot read deposits file {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| {
        format!(r#"{} should be a JSON list of {{"pubkey", "proof_of_possession"}}"#, path.display())
    })
}

fn refuse_to_replace(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} exists already; move it away, or choose another name", path.display());
    Ok(())
}

fn index_range(text: &str) -> Result<RangeInclusive<ValidatorIndex>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("write an index such as 7, or a range such as 0-99"),
    }
}
