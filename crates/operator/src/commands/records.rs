//! `sealcast network record` and `admit`: a node signs its own roster entry, and the file's keeper takes it in, as it does
//! a stated home.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use chain::stated::{self, Checked, Home, Statement};
use chain::{Multiaddr, NodeRecord, Roster, RosterNode};
use node::identity;
use serde_json::json;
use types::{Epoch, FeedKind};

use super::beacon_network;
use super::roster::{Edit, Target, address};

#[derive(clap::Args)]
pub(super) struct Record {
    /// The network file
    file: PathBuf,
    /// The node's identity file
    #[arg(long, value_name = "FILE")]
    identity: PathBuf,
    /// The IP address and port at which other nodes reach it, such as /ip4/192.0.2.7/udp/9000
    #[arg(long, value_parser = address)]
    address: Multiaddr,
    /// Nodes of one region are put in rows together
    #[arg(long)]
    region: Option<String>,
    /// Whether it has an inbound port; one that has none merges nothing
    #[arg(long, value_name = "BOOL", default_value_t = true, action = clap::ArgAction::Set)]
    reachable: bool,
    /// Whether it is to be on the roster; false leaves it
    #[arg(long, value_name = "BOOL", default_value_t = true, action = clap::ArgAction::Set)]
    active: bool,
    /// The sequence number that it must exceed, if a chain has refused a record as no newer
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(..i64::MAX as u64))]
    after: Option<u64>,
}

#[derive(clap::Args)]
pub(super) struct Admit {
    #[command(flatten)]
    target: Target,
    /// A file with one record on each line, which the node's stake may follow, or a stated home
    records: PathBuf,
    /// Beside a beacon chain: where to read the keys of validators that joined after the network was made
    #[arg(long, value_name = "URL")]
    beacon_node: Option<String>,
}

pub(super) fn record(args: Record) -> Result<()> {
    let (network, identity) = (node::load_network(&args.file)?, identity::load(&args.identity)?);
    let peer_id = identity::peer_id(&identity);
    // By the clock, so that no counter has to be kept. The clock of the last record may have been ahead of this one.
    let last = network.entry_of(&peer_id, Epoch::MAX).map(|it| it.seq).max(args.after);
    let next = last.map_or(0, |last| last.saturating_add(1));
    let entry = RosterNode {
        region: args.region.filter(|it| !it.is_empty()),
        active: args.active,
        reachable: args.reachable,
        seq: next.max(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64),
        ..RosterNode::new(peer_id, args.address)
    };
    println!("{}", entry.to_record(&identity, &network.spec).map_err(anyhow::Error::msg)?);
    Ok(())
}

pub(super) fn admit(args: Admit) -> Result<()> {
    let path = args.records.display();
    let text = text::read(&args.records).with_context(|| format!("cannot read the records in {path}"))?;
    // Files that are joined with `cat` keep their byte order marks, and may lack their last line end.
    let text = text.replace("\n\u{feff}", "\n").replace('\u{feff}', "\n");
    let lines = (1..).zip(text.lines().map(|line| line.split('#').next().unwrap_or_default().trim()));
    let lines: Vec<(u32, _)> = lines.filter(|(_, line)| !line.is_empty()).collect();
    ensure!(!lines.is_empty(), "{path} has no record; `sealcast network record` makes one");
    let (homes, nodes): (Vec<_>, Vec<_>) =
        lines.iter().partition(|(_, line)| line.starts_with(Statement::PREFIX));
    let records = nodes.iter().map(|(_, line)| parse(line)).collect::<Result<Vec<_>>>()?;

    let mut edit = Edit::open(&args.target)?;
    let (taken, refused) = NodeRecord::sift(&records, &edit.roster, &edit.network.spec);
    let mut refused = BTreeMap::from_iter(refused.into_iter().map(|(at, why)| (nodes[at].0, why)));
    taken.into_iter().for_each(|node| _ = edit.roster.upsert(node));
    let bad_homes =
        admit_homes(&mut edit, &Vec::from_iter(homes.iter().map(|it| it.1)), args.beacon_node.as_deref())?;
    refused.extend(bad_homes.into_iter().map(|(at, why)| (homes[at].0, why)));
    refused.iter().for_each(|(number, why)| eprintln!("{path}, line {number}: {why}"));
    if refused.len() < lines.len() {
        edit.save(format!("{} of {} records are admitted", lines.len() - refused.len(), lines.len()))?;
    }
    ensure!(
        refused.is_empty(),
        "{path}: {} refused; have their nodes sign new records, each with a copy of this network file",
        refused.len()
    );
    Ok(())
}

/// Gives why each of the others is refused, by its place.
fn admit_homes(
    edit: &mut Edit,
    lines: &[&str],
    beacon_node: Option<&str>,
) -> Result<BTreeMap<usize, String>> {
    if lines.is_empty() {
        return Ok(BTreeMap::new());
    }
    ensure!(edit.epoch.is_some(), "a stated home needs --from-epoch, such as --from-epoch +10");
    let (mut registry, spec) = (edit.network.open_registry()?, &edit.network.spec);
    let parsed = Vec::from_iter(lines.iter().map(|line| line.parse::<Statement>().ok()));
    let all = || parsed.iter().flatten().chain(edit.roster.statements());
    if let Some(url) = beacon_node {
        ensure!(
            spec.feed == FeedKind::Beacon,
            "this network follows no beacon chain; leave out --beacon-node"
        );
        let last = all().filter_map(|it| it.validators().max()).max();
        beacon_network::extend(&mut registry, url, last.map_or(0, |last| last + 1))?;
    }
    let recorded = edit.network.validators_at(Epoch::MAX);
    let obstacle = |statement: &Statement| {
        if spec.feed == FeedKind::Beacon && beacon_node.is_none() && !statement.is_within(&registry) {
            return Some("it names validators that the key table lacks; give --beacon-node".into());
        }
        let home = statement.home()?;
        let is_listed = |node| edit.roster.get(node).is_some_and(|it| it.active);
        if statement.validators().iter().all(|it| recorded.operator(it.into()).is_some_and(is_listed)) {
            return Some("the file records its validators' operator, and that decides their home".into());
        }
        check_place(home, &edit.roster).err()
    };
    // Only those that a new one could lose to, or follow, are worth checking.
    let oldest = parsed.iter().flatten().map(|it| it.seq().saturating_sub(stated::LONGEST_STEP)).min();
    let rivals = edit.roster.statements().iter().filter(|it| Some(it.seq()) >= oldest);
    let held = Checked::new(&edit.network).true_among(rivals, &registry);
    let obstacle = |it: &Statement| obstacle(it).or_else(|| stated::check_step(it, &held).err());
    let mut refused = BTreeMap::from_iter(
        parsed.iter().enumerate().filter_map(|(at, it)| Some((at, obstacle(it.as_ref()?)?))),
    );
    let (places, lines): (Vec<_>, Vec<&str>) =
        lines.iter().enumerate().filter(|it| !refused.contains_key(&it.0)).unzip();
    let (taken, bad) = stated::sift(&lines, &held, &registry, spec);
    refused.extend(bad.into_iter().map(|(at, why)| (places[at], why)));
    edit.roster.add_statements(&Vec::from_iter(taken.into_iter().map(|(_, statement)| statement)));
    Ok(refused)
}

/// Nodes would give such a home some row, but hardly the one that was meant.
fn check_place(home: &Home, roster: &Roster) -> Result<(), String> {
    let regions = BTreeSet::from_iter(roster.active().filter_map(|(_, node)| node.region.as_deref()));
    match (&home.region, home.peer_id()) {
        (Some(region), _) if !regions.contains(region.as_str()) => {
            Err(format!("no roster node is in the region {region:?}; state the nearest of {regions:?}"))
        }
        (None, Some(node)) if roster.id_of(&node).is_none() => {
            Err(format!("{node} is not on the roster; admit it first, or state a --region"))
        }
        _ => Ok(()),
    }
}

/// A line is read as the same record from a chain would be.
fn parse(line: &str) -> Result<NodeRecord> {
    Ok(serde_json::from_value(match line.split_once(char::is_whitespace) {
        Some((enr, stake)) => json!({"enr": enr, "stake": stake.trim()}),
        None => json!({"enr": line}),
    })?)
}
