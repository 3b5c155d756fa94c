//! Faults that were done to whole hosts from outside, of which their own records say nothing.

use std::path::Path;

use serde::Deserialize;

use crate::clause::{Clause, Promise};
use crate::record::{Fault, FaultKind, Micros, NodeId, Run};
use crate::timeline::Span;
use crate::{Error, Summary};

/// Records are synced once a slot, so a loss of power takes fewer slots of them than this.
const UNSYNCED_SLOTS: u64 = 2;
/// The clauses that the lack of a record can break.
const ARGUED_FROM_SILENCE: [Clause; 7] = [
    Clause::InvalidRefused,
    Clause::VerifiedFirst,
    Clause::ServedIsAccepted,
    Clause::ChecksAreTraced,
    Clause::WireIsTraced,
    Clause::LateAccepted,
    Clause::VotesWhenAsked,
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    #[serde(alias = "faults")]
    fault: Vec<Done>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Done {
    kind: Kind,
    hosts: Vec<Host>,
    /// Unix seconds.
    #[serde(alias = "at", alias = "start")]
    from: f64,
    /// Unix seconds; if left out, the fault outlasts the run.
    #[serde(alias = "end")]
    until: Option<f64>,
    others: Option<Vec<Host>>,
    #[serde(default)]
    one_way: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Kind {
    Crash,
    #[serde(alias = "power_loss")]
    PowerLoss,
    Pause,
    Partition,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Host {
    Index(usize),
    Name(String),
}

/// Reads a list of faults, as JSON or as TOML.
pub(crate) fn read(path: &Path, run: &Run) -> Result<Vec<Fault>, Error> {
    let text = std::fs::read_to_string(path).map_err(Error::io(path))?;
    let bad = |problem: String| Error::Malformed { path: path.to_owned(), problem };
    let start: String = text.chars().filter(|c| !c.is_whitespace()).take(2).collect();
    let list = match start.as_str() {
        "[{" | "[]" => serde_json::from_str(&text).map_err(|error| error.to_string()),
        "{\"" => serde_json::from_str(&text).map(|list: List| list.fault).map_err(|error| error.to_string()),
        _ => toml::from_str(&text).map(|list: List| list.fault).map_err(|error| error.to_string()),
    };
    list.and_then(|list: Vec<Done>| list.iter().map(|done| done.resolve(run)).collect()).map_err(bad)
}

impl Done {
    fn resolve(&self, run: &Run) -> Result<Fault, String> {
        let micros = |seconds: f64| (seconds * 1e6) as Micros;
        let (from, until) = (micros(self.from), self.until.map_or(Micros::MAX, micros));
        if until <= from {
            return Err(format!(
                "the fault from {} ends before it begins; give `until` in Unix seconds",
                self.from
            ));
        }
        let kind = match self.kind {
            Kind::Crash => FaultKind::Crash,
            Kind::PowerLoss => FaultKind::PowerLoss,
            Kind::Pause => FaultKind::Pause,
            Kind::Partition => {
                let others = self.others.as_ref().map(|hosts| nodes_on(hosts, run)).transpose()?;
                FaultKind::Partition { others, one_way: self.one_way }
            }
        };
        Ok(Fault { kind, nodes: nodes_on(&self.hosts, run)?, from, until, from_outside: true })
    }
}

fn nodes_on(hosts: &[Host], run: &Run) -> Result<Vec<NodeId>, String> {
    let index = |host: &Host| match host {
        Host::Index(index) if *index < run.hosts.len().max(1) => Ok(*index),
        Host::Index(index) => {
            Err(format!("there is no host {index}: the run has {}", run.hosts.len().max(1)))
        }
        Host::Name(name) => (run.hosts.iter().position(|known| known == name)).ok_or_else(|| {
            format!("there is no host {name:?}: use a name from the run's hosts file, or an index")
        }),
    };
    let hosts = hosts.iter().map(index).collect::<Result<Vec<_>, _>>()?;
    Ok((0..)
        .zip(&run.nodes)
        .filter(|(_, node)| hosts.contains(&(node.host as usize)))
        .map(|(id, _)| id)
        .collect())
}

/// Lets outside faults explain what they can of one summary. Says whether that leaves the node unjudged for a
/// slot in which it was running.
pub(crate) fn apply(faults: &[Fault], run: &Run, summary: &mut Summary) -> bool {
    let (moments, length, node) = (run.moments(summary.slot), run.slot_length(), summary.node);
    let mut unjudged = false;
    for fault in faults.iter().filter(|fault| fault.kind.holds_down() && fault.nodes.contains(&node)) {
        summary.down.push(fault.span());
        if fault.kind.kills() && fault.until <= moments.third {
            summary.restarted = summary.restarted.max(Some(fault.until));
        }
        if fault.span().overlaps(Span::new(moments.third, moments.end)) {
            summary.verdicts.withdraw(Clause::LateAccepted);
        }
        // The host's own records do not show that its signer was stopped.
        if fault.span().overlaps(moments.whole()) {
            summary.verdicts.withdraw(Clause::VotesWhenAsked);
        }
        // The launcher suffered the same fault, so it missed its readings, which come up to a slot after the end.
        let tail = if fault.kind == FaultKind::PowerLoss { UNSYNCED_SLOTS * length } else { 0 };
        let blind = fault.span().widened(length + tail, length).overlaps(moments.whole());
        if !blind || !summary.verdicts.breaks(Promise::Records) {
            continue;
        }
        summary.verdicts.withdraw(Clause::Complete);
        summary.verdicts.withdraw(Clause::DownByFault);
        if fault.kind.kills() && fault.from < moments.deadline + length + tail && fault.until > moments.third
        {
            // What is left of the trace may end anywhere, so nothing that follows from its silence stands.
            for clause in ARGUED_FROM_SILENCE {
                summary.verdicts.withdraw(clause);
            }
            unjudged |= !fault.span().overlaps(Span::new(moments.start, moments.deadline));
            summary.down.push(moments.whole());
        }
    }
    unjudged
}
