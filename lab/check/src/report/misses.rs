//! One slot's misses, grouped in the ways that tell what went wrong.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::record::{NodeId, Runs};

/// How many of the largest are listed in `report.json`, and in the terminal.
const LISTED: usize = 20;
const SHOWN: usize = 5;

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Misses {
    pub(crate) total: u64,
    /// Fewer only where summaries gave up detail.
    pub(crate) at_least: u64,
    /// Those whose votes came before the slot's end after all, and the others.
    came_later: u64,
    lost: u64,
    /// Those whose first vote was signed at a node that was dead or cut off.
    source_not_connected: u64,
    by_role: BTreeMap<Role, u64>,
    by_region: BTreeMap<String, u64>,
    by_node: Ranking,
    by_row: Ranking,
    by_committee: Ranking,
    by_source: Ranking,
    causes: Causes,
}

/// One node that lacked an owed vote of one duty.
pub(crate) struct Miss {
    pub(crate) node: NodeId,
    pub(crate) role: Role,
    /// The tickets that it lacked, and those of them that it still lacked at the slot's end.
    pub(crate) lacks: Runs,
    pub(crate) lost: Runs,
    /// The node whose signer made the first of those votes.
    pub(crate) source: NodeId,
    pub(crate) source_connected: bool,
    /// Whether it is one whatever detail the summaries gave up.
    pub(crate) is_certain: bool,
}

/// What a node is to one committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Role {
    Builder,
    Merger,
    Other,
}

/// Votes of one committee that exactly the same nodes lacked. One miss may have several causes.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Cause {
    pub(crate) committee: u32,
    pub(crate) seats: Runs,
    /// How many nodes lacked them, how many of those are the committee's mergers, and how many never got the first.
    pub(crate) nodes: u64,
    pub(crate) mergers: u64,
    pub(crate) lost: u64,
    /// The node whose signer made the first, and its row.
    pub(crate) source: NodeId,
    pub(crate) source_row: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize)]
struct Causes {
    distinct: usize,
    /// How many causes hit 1 to 9 nodes, 10 to 99, and so on, by the least number.
    by_nodes_hit: BTreeMap<u64, u64>,
    top: Vec<Cause>,
}

/// Counts by number, shown as how many numbers there are and which count most.
#[derive(Clone, Debug, Default)]
struct Ranking(BTreeMap<u32, u64>);

impl Misses {
    pub(crate) fn add(&mut self, committee: u32, miss: &Miss, row: Option<u32>, region: &str) {
        self.total += 1;
        self.at_least += u64::from(miss.is_certain);
        *(if miss.lost.is_empty() { &mut self.came_later } else { &mut self.lost }) += 1;
        self.source_not_connected += u64::from(!miss.source_connected);
        *self.by_role.entry(miss.role).or_default() += 1;
        if !region.is_empty() {
            *self.by_region.entry(region.to_owned()).or_default() += 1;
        }
        let keys = [Some(miss.node), row, Some(committee), Some(miss.source)];
        let rankings = [&mut self.by_node, &mut self.by_row, &mut self.by_committee, &mut self.by_source];
        for (ranking, key) in rankings.into_iter().zip(keys) {
            key.into_iter().for_each(|key| *ranking.0.entry(key).or_default() += 1);
        }
    }

    pub(crate) fn add_causes(&mut self, more: &[Cause]) {
        let Causes { distinct, by_nodes_hit, top } = &mut self.causes;
        *distinct += more.len();
        more.iter().for_each(|cause| *by_nodes_hit.entry(10_u64.pow(cause.nodes.ilog10())).or_default() += 1);
        top.extend_from_slice(more);
        top.sort_by_key(|cause| Reverse(cause.nodes));
        top.truncate(LISTED);
    }
}

impl Ranking {
    fn top(&self, most: usize) -> Vec<(u32, u64)> {
        let mut top: Vec<_> = self.0.iter().map(|(key, count)| (*key, *count)).collect();
        top.sort_by_key(|&(key, count)| (Reverse(count), key));
        top.truncate(most);
        top
    }
}

impl Serialize for Ranking {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::json!({"distinct": self.0.len(), "top": self.top(10)}).serialize(serializer)
    }
}

/// Several lines, all but the first indented.
impl Display for Misses {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { total, at_least, came_later, lost, source_not_connected, by_role, by_region, .. } = self;
        if at_least < total {
            write!(f, "at least {at_least} and at most ")?;
        }
        writeln!(
            f,
            "{total}, of which {came_later} came later and {lost} never; {source_not_connected} had lost their source;"
        )?;
        let regions = if by_region.is_empty() { String::new() } else { format!("; {}", counts(by_region)) };
        writeln!(f, "    {}{regions};", counts(by_role))?;
        let Self { by_node, by_row, by_committee, by_source, causes, .. } = self;
        writeln!(f, "    nodes {by_node}; rows {by_row}; committees {by_committee}; sources {by_source};")?;
        let sizes = causes.by_nodes_hit.iter().rev().map(|(least, count)| (format!("{least}+"), count));
        write!(f, "    {} causes, by nodes hit: {};", causes.distinct, counts(sizes))?;
        causes.top.iter().take(SHOWN).try_for_each(|cause| write!(f, "\n      {cause};"))
    }
}

impl Display for Cause {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { committee, seats, nodes, mergers, lost, source, source_row } = self;
        write!(
            f,
            "{nodes} nodes ({mergers} mergers, {lost} for good) lacked committee {committee}, seats {seats:?}, from node {source}"
        )?;
        source_row.iter().try_for_each(|row| write!(f, " in row {row}"))
    }
}

impl Display for Ranking {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.0.len(), counts(self.top(3)))
    }
}

fn counts(counts: impl IntoIterator<Item = (impl Display, impl Display)>) -> String {
    counts.into_iter().map(|(key, count)| format!("{key} x{count}")).collect::<Vec<_>>().join(", ")
}
