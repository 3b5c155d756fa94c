//! The verdict on a run: `report.json`, `report.html`, and a few lines for the terminal.

mod bounds;
mod builders;
mod chart;
mod figures;
mod html;
mod lacks;
mod misses;
mod peaks;
mod plots;
mod promises;
mod settle;
mod text;
mod wait;
mod write;

use std::collections::BTreeMap;

pub(crate) use builders::{AtBuilders, Part};
pub use figures::SlotReport;
pub(crate) use figures::{Figures, SlotFigures};
pub use lacks::Lack;
pub(crate) use misses::{Cause, Miss, Misses, Role};
use serde::Serialize;
pub(crate) use settle::{NEVER, Settled};

use self::bounds::Bounds;
use self::figures::{Coverage, MeanMax};
use self::peaks::Peaks;
use self::plots::Plots;
use self::settle::{Settle, percentile};
use self::wait::Wait;
use crate::clause::{Clause, Count, Finding, Promise, Verdict};
use crate::record::{Fault, Mode, NodeId, Run, Strategy};

/// The verdict on a run. As JSON, it is `report.json`; `Display` gives a short version for the terminal.
#[derive(Debug, Serialize)]
pub struct Report {
    scenario: String,
    strategy: Strategy,
    mode: Mode,
    nodes: usize,
    builders: usize,
    validators: u32,
    slots: u64,
    slot_ms: u64,
    #[serde(skip)]
    slots_per_epoch: u64,
    seed: u64,
    passed: bool,
    passed_but_for_known_issues: bool,
    /// What a reader of the verdict must know too. None of it breaks a promise.
    caveats: Vec<String>,
    promises: BTreeMap<Promise, Judged>,
    /// Honest nodes banned by honest nodes.
    blame: Judged,
    /// The ceiling on work, and readiness.
    conduct: Judged,
    records: Judged,
    expect: Vec<Expectation>,
    bounds: Bounds,
    not_owed: BTreeMap<&'static str, u64>,
    settle_ms: Settle,
    wait_ms: Wait,
    quorum_ms: Quorum,
    /// Of the votes that were cast by three-quarters slot, and of all validators that had a duty.
    slot_end_coverage: Coverage,
    slot_end_turnout: Coverage,
    held_by_builders: AtBuilders,
    per_node_slot: BTreeMap<&'static str, Option<MeanMax>>,
    busiest_node: Peaks,
    worst_slot: Peaks,
    rss_mb: Option<MeanMax>,
    ceiling_used: BTreeMap<String, f64>,
    clauses: BTreeMap<Clause, Judged>,
    findings: Vec<Finding>,
    /// What attackers sent, what came of it, and what honest nodes refused.
    counters: BTreeMap<String, u64>,
    notes: Vec<String>,
    timeline: Vec<Episode>,
    by_slot: Vec<SlotReport>,
    #[serde(skip)]
    plots: Plots,
}

/// A count with its verdict, so that nobody takes no checks for no fault.
#[derive(Clone, Copy, Debug, Serialize)]
struct Judged {
    #[serde(flatten)]
    count: Count,
    verdict: Verdict,
}

#[derive(Debug, Serialize)]
struct Quorum {
    p50: Option<f64>,
    p99: Option<f64>,
    /// One for each node that was owed votes, and slot.
    #[serde(skip)]
    samples: usize,
    #[serde(skip)]
    never: usize,
}

#[derive(Debug, Serialize)]
struct Expectation {
    figure: String,
    limit: f64,
    /// `None`, which never holds, if the figure is "never" or does not exist.
    found: Option<f64>,
    held: bool,
}

/// A fault or an attack. Times are in slots from the first scored one.
#[derive(Debug, Serialize)]
struct Episode {
    kind: String,
    attack: bool,
    nodes: usize,
    from: f64,
    until: f64,
}

impl Report {
    pub(crate) fn new(run: &Run, faults: &[Fault], mut figures: Figures) -> Self {
        let mut promises = BTreeMap::<_, Count>::new();
        figures
            .verdicts
            .counts()
            .for_each(|(clause, count)| *promises.entry(clause.promise()).or_default() += count);
        let builders = run.nodes.iter().filter(|node| node.builder).count();
        let (costs, notes) = (figures.costs, notes(run, &figures));
        figures.quorums.sort_unstable();
        let was_any_asked = figures.slots.iter().any(|slot| slot.settle_ms.tried);
        let settle_ms = Settle::of(&mut figures.settled, figures.slowest_builder, was_any_asked);
        let mut report = Self {
            scenario: run.scenario.clone(),
            strategy: run.strategy,
            mode: run.mode,
            nodes: run.nodes.len() - builders,
            builders,
            validators: run.chain.validators,
            slots: run.slots,
            slot_ms: run.chain.slot_ms,
            slots_per_epoch: run.chain.slots_per_epoch,
            seed: run.seed,
            passed: promises.values().all(|count| count.broken == 0),
            passed_but_for_known_issues: false,
            caveats: Vec::new(),
            blame: promises.remove(&Promise::Blame).unwrap_or_default().into(),
            conduct: promises.remove(&Promise::Conduct).unwrap_or_default().into(),
            records: promises.remove(&Promise::Records).unwrap_or_default().into(),
            promises: promises.into_iter().map(|(promise, count)| (promise, count.into())).collect(),
            expect: Vec::new(),
            bounds: std::mem::take(&mut figures.doubts).bounds(
                &settle_ms,
                &figures.waits,
                "promises.delivery.broken",
            ),
            settle_ms,
            wait_ms: Wait::of(&figures.waits),
            quorum_ms: Quorum {
                p50: percentile(&figures.quorums, 50),
                p99: percentile(&figures.quorums, 99),
                samples: figures.quorums.len(),
                never: figures.quorums.iter().filter(|&&at| at == NEVER).count(),
            },
            slot_end_coverage: Coverage::of(&figures.coverage),
            slot_end_turnout: Coverage::of(&figures.turnout),
            held_by_builders: figures.at_builders,
            per_node_slot: BTreeMap::from([
                ("bytes_sent", costs.bytes_sent.figure()),
                ("frames_sent", costs.frames_sent.figure()),
                ("cpu_ms", costs.cpu_ms.figure()),
                ("shaper_cpu_ms", costs.shaper_cpu_ms.figure()),
                ("signatures_checked", costs.signatures_checked.figure()),
                ("forwards", costs.forwards.figure()),
                ("answers", costs.answers.figure()),
            ]),
            busiest_node: peaks::busiest_node(&figures.costs_by_node),
            worst_slot: peaks::worst_slot(&figures.slots),
            rss_mb: costs.rss_mb.figure(),
            plots: Plots::new(&figures),
            clauses: figures.verdicts.counts().map(|(clause, count)| (clause, count.into())).collect(),
            findings: figures.verdicts.findings,
            not_owed: figures.not_owed,
            ceiling_used: figures.ceiling_used,
            counters: figures.counters,
            notes,
            timeline: timeline(run, faults),
            by_slot: figures.slots,
        };
        report.caveats = report.find_caveats();
        let json = report.to_json();
        report.expect =
            run.expect.iter().map(|(figure, &limit)| Expectation::new(&json, figure, limit)).collect();
        report.passed &= report.expect.iter().all(|expectation| expectation.held);
        report.passed_but_for_known_issues = report.passed_but_for(&Clause::KNOWN_ISSUES);
        report
    }

    /// Whether no clause was broken and every expectation held.
    pub fn passed(&self) -> bool {
        self.passed
    }

    /// Whether it broke no clause but the [known issues](Clause::KNOWN_ISSUES), and every expectation held.
    pub fn passed_but_for_known_issues(&self) -> bool {
        self.passed_but_for_known_issues
    }

    /// Whether it would have passed, but for these clauses.
    pub fn passed_but_for(&self, clauses: &[Clause]) -> bool {
        self.broken().iter().all(|clause| clauses.contains(clause)) && self.expect.iter().all(|it| it.held)
    }

    /// How often the clauses of a promise were checked and broken.
    pub fn promise(&self, promise: Promise) -> Count {
        match promise {
            Promise::Blame => self.blame.count,
            Promise::Conduct => self.conduct.count,
            Promise::Records => self.records.count,
            _ => self.promises.get(&promise).map(|judged| judged.count).unwrap_or_default(),
        }
    }

    /// The clauses that were broken.
    pub fn broken(&self) -> Vec<Clause> {
        self.clauses_with(Verdict::Broken)
    }

    /// The clauses that nothing in the run put to the test.
    pub fn not_tried(&self) -> Vec<Clause> {
        self.clauses_with(Verdict::NotTried)
    }

    fn clauses_with(&self, verdict: Verdict) -> Vec<Clause> {
        self.clauses.iter().filter(|(_, it)| it.verdict == verdict).map(|(clause, _)| *clause).collect()
    }

    /// The first cases of each broken clause in each slot.
    pub fn findings(&self) -> &[Finding] {
        &self.findings
    }

    /// The verdict on each slot, warm-up included.
    pub fn slots(&self) -> &[SlotReport] {
        &self.by_slot
    }

    /// The contents of `report.json`.
    pub fn to_json(&self) -> serde_json::Value {
        serde_json::to_value(self).expect("a report is plain data")
    }
}

impl From<Count> for Judged {
    fn from(count: Count) -> Self {
        Self { count, verdict: count.verdict() }
    }
}

impl Expectation {
    fn new(report: &serde_json::Value, figure: &str, limit: f64) -> Self {
        let found =
            figure.split('.').try_fold(report, |part, key| part.get(key)).and_then(serde_json::Value::as_f64);
        Self { figure: figure.to_owned(), limit, found, held: found.is_some_and(|found| found <= limit) }
    }
}

fn timeline(run: &Run, faults: &[Fault]) -> Vec<Episode> {
    let zero = run.moments(run.first_scored_slot()).start as f64;
    let slots = |at: u64| ((at as f64 - zero) / run.slot_length() as f64).min(run.slots as f64);
    let episode = |kind: &str, attack, nodes: &[NodeId], from, until| Episode {
        kind: kind.to_owned(),
        attack,
        nodes: nodes.len(),
        from: slots(from),
        until: slots(until),
    };
    let faults = faults
        .iter()
        .map(|fault| episode((&fault.kind).into(), false, &fault.nodes, fault.from, fault.until));
    let attacks = run
        .attacks
        .iter()
        .map(|attack| episode(&attack.kind, true, &attack.nodes, attack.from, attack.until));
    faults.chain(attacks).collect()
}

fn notes(run: &Run, figures: &Figures) -> Vec<String> {
    let mut notes = figures.notes.clone();
    if let Some(count) = figures.counters.get("readings/second") {
        notes.push(format!(
            "{count} readings at the deadline were tried again, at nodes that were owed no vote."
        ));
    }
    if figures.bounded > 0 {
        notes.push(format!("{} of the settle times are upper bounds, for want of detail.", figures.bounded));
    }
    if figures.unjudged > 0 {
        notes.push(format!(
            "{} node-slots went unjudged: their records were lost with their host.",
            figures.unjudged
        ));
    }
    if run.strategy == Strategy::Subnets {
        let note = "By design, `subnets` takes merges from peers that no public ranking names (merge_turn), and repeats \
                    in aggregates the votes that it forwarded on a subnet (forward_adds_vote).";
        notes.push(note.to_owned());
    }
    let sent = |kind: &str| {
        figures.counters.iter().any(|(name, &n)| n > 0 && name.starts_with(&format!("attacks/{kind}/")))
    };
    let idle: std::collections::BTreeSet<_> =
        run.attacks.iter().map(|it| &it.kind).filter(|kind| !sent(kind)).collect();
    notes.extend(idle.iter().map(|kind| format!("The `{kind}` attackers recorded nothing that they did.")));
    notes
}
