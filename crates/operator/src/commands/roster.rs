//! `sealcast network add-node`, `remove-node` and `show`: the roster of a network file.
//!
//! An edit is checked as a whole and written atomically, so one that is refused leaves the file as it was.
//! Comments and layout stay.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use chain::disk::write_atomically;
use chain::{
    Deposit, Multiaddr, Network, NumberedNode, PeerId, Roster, RosterChange, RosterNode, Validators,
};
use types::{Epoch, FeedKind, Homes, NodeId, Slot, Spec, ValidatorIndex};

use super::toml_text;

const FURTHEST_CHANGE: Duration = Duration::from_hours(365 * 24);

#[derive(clap::Args)]
pub(super) struct AddNode {
    #[command(flatten)]
    target: Target,
    /// The node's identity
    #[arg(long, value_parser = peer_id)]
    peer_id: PeerId,
    /// Where it listens, such as /ip4/192.0.2.7/udp/9000 or /dns4/node7/udp/9000 [default: as it was]
    #[arg(long)]
    #[arg(value_parser = address)]
    address: Option<Multiaddr>,
    /// Nodes of one region are put in rows together; "" for none [default: as it was]
    #[arg(long)]
    region: Option<String>,
    /// Whether it has an inbound port; one that has none merges nothing [default: as it was, or true]
    #[arg(long, value_name = "BOOL")]
    reachable: Option<bool>,
    /// Its weight in the draw of mergers, beside the stake of its --validators [default: as it was, or 0]
    #[arg(long, value_parser = clap::value_parser!(u64).range(..1 << 63))]
    stake: Option<u64>,
    /// The validators that it runs, by index, such as 0-99,250
    #[arg(long, value_delimiter = ',', value_parser = index_range)]
    validators: Vec<RangeInclusive<u32>>,
    /// The validators that it runs, by their deposits file
    #[arg(long, value_name = "FILE")]
    deposits: Vec<PathBuf>,
    /// Take these validators even if another node runs them
    // Off by default. It moves validators in one edit; there is nothing to measure. It is off so that a mistyped
    // range takes nobody's validators. Give it when a move is meant. No journal entry names it;
    // `journal/roster-edits.md` is about such mistakes.
    #[arg(long)]
    take_over: bool,
}

#[derive(clap::Args)]
pub(super) struct RemoveNode {
    #[command(flatten)]
    target: Target,
    /// The node's id or peer id, as `sealcast network show` lists them
    node: String,
    /// The node that runs its validators from then on
    #[arg(long, value_name = "NODE")]
    move_to: Option<String>,
    /// Leave its validators with no operator, so that their homes go by index
    // Off by default. A node can then go before its validators have another; no gain was measured. It is off because
    // homes by index cost time and bytes (`journal/trade-offs.md`). Give it if they have stopped, or their next node
    // is not known. No journal entry names it; `journal/roster-edits.md` is about these commands.
    #[arg(long, conflicts_with = "move_to")]
    leave_validators: bool,
}

#[derive(clap::Args)]
pub(super) struct Target {
    /// The network file
    file: PathBuf,
    /// For a network that is running: the first epoch with this change, or +N for N epochs from now
    #[arg(long, value_name = "EPOCH")]
    from_epoch: Option<String>,
    /// No node has started on this file yet, so edit its genesis although the genesis time has passed
    // Off by default. It lets a roster be made after its genesis time, as beside a beacon chain; there is nothing to
    // measure. It is off because nodes that run on the old genesis would disagree with those on the new. Give it only
    // while no node has started. See `journal/roster-edits.md`.
    #[arg(long, conflicts_with = "from_epoch")]
    before_start: bool,
}

pub(super) fn add_node(args: AddNode) -> Result<()> {
    let mut edit = Edit::open(&args.target)?;
    let known = edit.roster.id_of(&args.peer_id).and_then(|id| edit.roster.get(id));
    let address = args.address.clone().or(known.map(|it| it.address.clone()));
    let address =
        address.with_context(|| format!("{} is new to the roster; give its --address", args.peer_id))?;
    let region = args.region.clone().or(known.and_then(|it| it.region.clone())).filter(|it| !it.is_empty());
    let known = known.cloned().unwrap_or_else(|| RosterNode::new(args.peer_id, address.clone()));
    let (reachable, stake) = (args.reachable.unwrap_or(known.reachable), args.stake.unwrap_or(known.stake));
    let node = edit.roster.upsert(RosterNode { address, region, active: true, reachable, stake, ..known });
    for validator in args.named_validators(&edit.network)? {
        let is_active = |other: &NodeId| edit.roster.get(*other).is_some_and(|entry| entry.active);
        match edit.validators.operator(validator).filter(is_active) {
            Some(other) if other != node && !args.take_over => {
                bail!(
                    "validator {validator} is run by node {other}; leave it out, or add --take-over to move it"
                )
            }
            _ => edit.moves.insert(validator, node),
        };
    }
    edit.save(format!("{} is node {node}", args.peer_id))
}

impl AddNode {
    fn named_validators(&self, network: &Network) -> Result<Vec<ValidatorIndex>> {
        let flag = if self.validators.is_empty() { "--deposits" } else { "--validators" };
        ensure!(
            network.spec.homes == Homes::Operator || (self.validators.is_empty() && self.deposits.is_empty()),
            "{} records no operators: its homes go by validator index, as under --preset ethereum. Leave out \
             {flag}, since any node may run any validator, or make the network with --homes operator",
            self.target.file.display()
        );
        let count = match self.target.from_epoch {
            Some(_) => network.validators_in_changes(),
            None => network.registry.validators,
        };
        let mut named = Vec::new();
        for run in &self.validators {
            let (end, last) = (*run.end(), count - 1);
            ensure!(end <= last, "--validators names {end}, but this network's validators are 0 to {last}");
            named.extend(run.clone().map(ValidatorIndex));
        }
        let registry = network.open_registry()?;
        for path in &self.deposits {
            for Deposit { pubkey, .. } in read_deposits(path)? {
                let validator = pubkey.decode().ok().and_then(|key| registry.index_of(&key));
                named.push(validator.with_context(|| {
                    let what = match network.spec.feed { FeedKind::Development => "a validator of this network; leave it out", FeedKind::Beacon => {
                        "in the network file's key table; if it joined the chain later, give its index with \
                         --validators, and --from-epoch" } FeedKind::External => {
                        "in the network file's key table; if it joined later, its chain names its operator" } };
                    format!("{}: {pubkey} is not {what}", path.display())
                })?);
            }
        }
        Ok(named)
    }
}

pub(super) fn remove_node(args: RemoveNode) -> Result<()> {
    let mut edit = Edit::open(&args.target)?;
    let (node, entry) = edit.find(&args.node)?;
    edit.roster.upsert(RosterNode { active: false, ..entry });
    let all = ValidatorIndex::all(edit.validators.count());
    let own: Vec<_> = all.filter(|validator| edit.validators.operator(*validator) == Some(node)).collect();
    match &args.move_to {
        Some(heir) => {
            let (heir, _) = edit.find(heir).context("--move-to needs a node that stays")?;
            edit.moves.extend(own.into_iter().map(|validator| (validator, heir)));
        }
        None => ensure!(
            own.is_empty() || args.leave_validators,
            "node {node} runs {} validators; name their next node with --move-to, or add --leave-validators",
            own.len()
        ),
    }
    edit.save(format!("node {node} is off the roster"))
}

/// A network file that is being changed, and its roster and operators after all its changes.
pub(super) struct Edit<'a> {
    file: &'a Path,
    pub(super) network: Network,
    /// None for an edit of genesis.
    pub(super) epoch: Option<Epoch>,
    /// Whether nodes could be running on the file as it was.
    may_be_running: bool,
    pub(super) roster: Roster,
    validators: Validators,
    moves: BTreeMap<ValidatorIndex, NodeId>,
    /// Of two commands at once, one would undo the other's edit.
    _lock: Option<File>,
}

/// Locks the file and not its folder, which a signer may hold. An edit replaces it, so one that had to wait locks anew.
fn lock(path: &Path) -> std::io::Result<File> {
    loop {
        let file = File::open(path)?;
        file.lock()?;
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
    }
}

impl<'a> Edit<'a> {
    pub(super) fn open(target: &'a Target) -> Result<Self> {
        let _lock = lock(&target.file).ok();
        let network = node::load_network(&target.file)?;
        let epoch = target.from_epoch.as_deref().map(|text| first_epoch(text, &network)).transpose()?;
        ensure!(
            epoch.is_some() || network.changes.is_empty(),
            "{} has roster changes, so its genesis can no longer be edited; give --from-epoch",
            target.file.display()
        );
        // The file cannot tell whether nodes have started, and its keeper may be far from all of them.
        let has_begun = network.spec.slot_at(SystemTime::UNIX_EPOCH.elapsed()?).is_some();
        let may_be_running = has_begun && !network.roster.is_empty();
        ensure!(
            epoch.is_some() || target.before_start || !may_be_running,
            "{} is past its genesis time, so nodes may be running on it. If they are, {}. If none has started \
             yet, give --before-start",
            target.file.display(),
            match network.spec.feed {
                FeedKind::External => "its chain changes the roster: send `nodes` with the epoch",
                _ => "give --from-epoch, such as --from-epoch +10",
            }
        );
        let (roster, validators) = (network.roster_at(Epoch::MAX), network.validators_at(Epoch::MAX));
        let (file, moves) = (&target.file, BTreeMap::new());
        Ok(Self { file, network, epoch, may_be_running, roster, validators, moves, _lock })
    }

    /// The active node with this id or peer id.
    fn find(&self, name: &str) -> Result<(NodeId, RosterNode)> {
        let mut active = self.roster.active();
        let found = active.find(|(id, node)| id.to_string() == name || node.peer_id.to_string() == name);
        found.map(|(id, node)| (id, node.clone())).with_context(|| {
            format!(
                "node {name} is not on the roster; `sealcast network show {}` lists it",
                self.file.display()
            )
        })
    }

    pub(super) fn save(self, done: String) -> Result<()> {
        let operator = |it| self.moves.get(&it).copied().or(self.validators.operator(it));
        let count = self.moves.keys().map(|it| it.0 + 1).fold(self.validators.count(), u32::max);
        let validators = Validators::new(ValidatorIndex::all(count).map(operator));
        match self.epoch {
            None => self.save_genesis(&validators, &done),
            Some(epoch) => self.save_change(epoch, &validators, &done),
        }
    }

    /// Where the file is kept as it was before its edits of genesis: `.previous`, `.previous.2` and so on.
    fn previous(&self, number: u32) -> PathBuf {
        let first = self.file.with_added_extension("previous");
        if number == 1 { first } else { first.with_added_extension(number.to_string()) }
    }

    /// No copy is ever replaced, since any of them may be the one that nodes run on.
    fn keep_copy(&self) -> Result<()> {
        let mut names = (1..).map(|number| self.previous(number));
        let copy = names.find(|name| name.symlink_metadata().is_err()).context("too many copies")?;
        std::fs::read(self.file)
            .and_then(|text| write_atomically(&copy, &text))
            .with_context(|| format!("cannot keep the file as it was in {}", copy.display()))?;
        eprintln!("The file as it was is kept in {}.", copy.display());
        Ok(())
    }

    /// Changes only those lines of the file whose meaning has changed.
    fn write(&self) -> Result<()> {
        let write = || {
            let text = text::read(self.file)?;
            let (old, mut new) = (Network::parse(&text).map_err(anyhow::Error::msg)?, self.network.clone());
            new.registry.keys.clone_from(&old.registry.keys);
            new.check().map_err(anyhow::Error::msg)?;
            let text = toml_text::edited(&text, &old, &new)?;
            ensure!(Network::parse(&text) == Ok(new), "its layout is one that this command cannot edit");
            Ok(write_atomically(self.file, text.as_bytes())?)
        };
        write().with_context(|| format!("network file {}", self.file.display()))
    }

    fn save_genesis(mut self, validators: &Validators, done: &str) -> Result<()> {
        let before = self.network.clone();
        self.network.registry.operators = validators.runs();
        self.network.roster = std::mem::take(&mut self.roster);
        self.network.check().map_err(anyhow::Error::msg)?;
        if self.may_be_running && self.network != before {
            self.keep_copy()?;
        }
        self.write()?;
        println!("{done}");
        Ok(())
    }

    /// Each edit is a change of its own. So a later file only adds to an earlier one, and a node can take it however late.
    fn save_change(mut self, epoch: Epoch, validators: &Validators, done: &str) -> Result<()> {
        let may_be_repeat = self.network.changes.last().is_some_and(|change| change.epoch == epoch);
        let (old_roster, old_validators) = (self.network.roster_at(epoch), self.network.validators_at(epoch));
        let moved = |it| validators.operator(it).filter(|node| Some(*node) != old_validators.operator(it));
        let entries = (0..).map(NodeId).zip(self.roster.nodes());
        let changed = entries.filter(|(id, node)| old_roster.get(*id) != Some(node));
        let change = RosterChange {
            epoch,
            operators: Validators::new(ValidatorIndex::all(validators.count()).map(moved)).runs(),
            nodes: changed.map(|(id, node)| NumberedNode::new(id, node.clone())).collect(),
            homes: self.roster.statements()[old_roster.statements().len()..].to_vec(),
            ..RosterChange::default()
        };
        let is_empty = change.operators.is_empty() && change.nodes.is_empty() && change.homes.is_empty();
        ensure!(
            !is_empty || may_be_repeat,
            "--from-epoch changes nothing: by {}, {done} already. If its genesis was edited by mistake, first put \
             back the file that the nodes run on; each edit with --before-start left a copy, from {} on",
            self.file.display(),
            self.previous(1).display()
        );
        self.network.changes.extend((!is_empty).then_some(change));
        self.write()?;
        let spec = &self.network.spec;
        let left = spec.slot_start(spec.first_slot(epoch)).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?);
        println!(
            "{done} from epoch {epoch}, which begins in {} s; every node needs the new {} a slot before that",
            left.as_secs(),
            self.file.display()
        );
        Ok(())
    }
}

/// The epoch that `--from-epoch` names, if nodes can still take a change for it.
fn first_epoch(text: &str, network: &Network) -> Result<Epoch> {
    let spec = &network.spec;
    ensure!(
        spec.feed != FeedKind::External,
        "--from-epoch: this network's feed is external, so its chain changes the roster; send `nodes` with the epoch"
    );
    let slot = current_slot(spec)?;
    let number: Epoch = text.parse::<u32>().map(Into::into).map_err(|_| {
        anyhow!("--from-epoch {text}: write an epoch such as 1200, or +10 for ten epochs from now")
    })?;
    let epoch = if text.starts_with('+') { spec.epoch_of(slot) + number } else { number };
    // The next slot may be prepared already.
    let earliest = spec.epoch_of(slot + 1) + 1;
    ensure!(
        epoch >= earliest,
        "--from-epoch {text} is too soon; give {earliest} or later, with time to share the file"
    );
    // No later edit could come before it.
    ensure!(
        spec.slot_start(spec.first_slot(epoch)) <= spec.slot_start(slot) + FURTHEST_CHANGE,
        "--from-epoch {text} is over a year away; give an epoch, not a slot or a time, such as {earliest} or +10"
    );
    if let Some(last) = network.changes.last().map(|change| change.epoch).filter(|last| *last > epoch) {
        bail!(
            "--from-epoch {text} is before the file's last change; give {last} or later, or delete that [[change]]"
        );
    }
    Ok(epoch)
}

fn current_slot(spec: &Spec) -> Result<Slot> {
    Ok(spec.slot_at(SystemTime::UNIX_EPOCH.elapsed()?).unwrap_or_default())
}

pub(super) fn show(file: &Path) -> Result<()> {
    let network = node::load_network(file)?;
    let (spec, validators) = (&network.spec, network.open_registry()?.count());
    let now = spec.epoch_of(current_slot(spec)?);
    println!("{}: genesis at {}, root {}", network.name, spec.genesis_time, spec.genesis_validators_root);
    println!(
        "{validators} validators; {} committees in each slot of {} ms; {} slots an epoch",
        spec.committees_per_slot, spec.slot_ms, spec.slots_per_epoch
    );
    println!("now in epoch {now}; the file's digest is {}", network.digest());
    for change in network.changes.iter().filter(|it| !it.homes.is_empty()) {
        let validators: u64 = change.homes.iter().map(|it| it.validators().len()).sum();
        println!(
            "from epoch {}, {} statements of a home, by {validators} validators",
            change.epoch,
            change.homes.len()
        );
    }
    let mut before = describe_nodes(&network, now);
    before.values().for_each(|line| println!("{line}"));
    for epoch in network.changes.iter().map(|change| change.epoch).filter(|epoch| *epoch > now) {
        let after = describe_nodes(&network, epoch);
        let changed = after.iter().filter(|(id, line)| before.get(id) != Some(line));
        changed.for_each(|(_, line)| println!("from epoch {epoch}, {line}"));
        let gone = before.keys().filter(|id| !after.contains_key(id));
        gone.for_each(|id| println!("from epoch {epoch}, node {id} is off the roster"));
        before = after;
    }
    Ok(())
}

/// A line for each active node.
fn describe_nodes(network: &Network, epoch: Epoch) -> BTreeMap<NodeId, String> {
    let mut counts = BTreeMap::<NodeId, u32>::new();
    for run in network.validators_at(epoch).runs() {
        *counts.entry(run.node).or_default() += run.count;
    }
    let line = |(id, node): (NodeId, &RosterNode)| {
        let (region, count) = (node.region.as_deref().unwrap_or("-"), counts.get(&id).unwrap_or(&0));
        let stake = if node.stake > 0 { format!(", stake {}", node.stake) } else { String::new() };
        let port = if node.reachable { "" } else { ", no inbound port" };
        let runs = format!("{count} validators{stake}{port}");
        (id, format!("node {id}: {} at {}, region {region}, {runs}", node.peer_id, node.address))
    };
    network.roster_at(epoch).active().map(line).collect()
}

pub(super) fn read_deposits(path: &Path) -> Result<Vec<Deposit>> {
    let json = text::read(path).with_context(|| format!("cannot read deposits file {}", path.display()))?;
    serde_json::from_str(&json).with_context(|| {
        format!(r#"{} should be a JSON list of {{"pubkey", "proof_of_possession"}}"#, path.display())
    })
}

fn peer_id(text: &str) -> Result<PeerId, &'static str> {
    let with_key = text.parse().ok().filter(|peer_id| node::identity::public_key(peer_id).is_some());
    with_key.ok_or("write the peer id that `sealcast identity show FILE` prints, which begins 12D3KooW")
}

pub(super) fn address(text: &str) -> Result<Multiaddr, &'static str> {
    let host_and_port = text.parse().ok().filter(|address: &Multiaddr| address.iter().count() == 2);
    host_and_port.ok_or("write a host and a port, as in /ip4/192.0.2.7/udp/9000 or /dns4/node7/udp/9000")
}

fn index_range(text: &str) -> Result<RangeInclusive<u32>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("write an index such as 7, or a range such as 0-99"),
    }
}
