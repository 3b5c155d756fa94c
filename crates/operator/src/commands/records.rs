//! `sealcast network record` and `admit`: a node signs its own roster entry, and the file's keeper takes it in.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use chain::{Multiaddr, NodeRecord, RosterNode};
use node::identity;
use serde_json::json;
use types::Epoch;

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
    /// A file with one record on each line, which the node's stake may follow
    records: PathBuf,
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
    let (numbers, lines): (Vec<u32>, Vec<_>) = lines.filter(|(_, line)| !line.is_empty()).unzip();
    ensure!(!lines.is_empty(), "{path} has no record; `sealcast network record` makes one");
    let records = lines.into_iter().map(parse).collect::<Result<Vec<_>>>()?;

    let mut edit = Edit::open(&args.target)?;
    let (taken, refused) = NodeRecord::sift(&records, &edit.roster, &edit.network.spec);
    refused.iter().for_each(|(at, why)| eprintln!("{path}, line {}: {why}", numbers[*at]));
    if !taken.is_empty() {
        let done = format!("{} of {} records are admitted", taken.len(), records.len());
        taken.into_iter().for_each(|node| _ = edit.roster.upsert(node));
        edit.save(done)?;
    }
    ensure!(
        refused.is_empty(),
        "{path}: {} refused; have their nodes sign new records, each with a copy of this network file",
        refused.len()
    );
    Ok(())
}

/// A line is read as the same record from a chain would be.
fn parse(line: &str) -> Result<NodeRecord> {
    Ok(serde_json::from_value(match line.split_once(char::is_whitespace) {
        Some((enr, stake)) => json!({"enr": enr, "stake": stake.trim()}),
        None => json!({"enr": line}),
    })?)
}
