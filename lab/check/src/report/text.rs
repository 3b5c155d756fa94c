//! The report as a few lines for the terminal.

use std::fmt::{self, Display, Formatter};

use super::figures::{MeanMax, SlotReport};
use super::promises::{BESIDE_THEM, THE_FOUR};
use super::settle::time;
use super::{Part, Quorum, Report};
use crate::clause::{Finding, Promise};
use crate::record::Strategy;

/// Findings shown for each clause.
const SHOWN: usize = 3;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.title())?;
        for (sentence, promises) in THE_FOUR.into_iter().chain([BESIDE_THEM]) {
            writeln!(f, "{sentence}")?;
            for promise in promises {
                let (_, word, checks) = self.verdict_on(*promise);
                writeln!(f, "  {promise:<11} {word}{checks}")?;
            }
        }
        writeln!(f, "Times and costs:")?;
        let bounds = &self.bounds;
        let [p50, p99, max, builders] = bounds.show_settle(&self.settle_ms);
        if self.settle_ms.tried {
            writeln!(f, "  settle      p50 {p50}, p99 {p99}, max {max}, builders {builders}")?;
        } else {
            writeln!(f, "  settle      not tried")?;
        }
        let [p50, p99] = self.wait_ms.show(bounds);
        writeln!(f, "  wait        p50 {p50}, p99 {p99}")?;
        writeln!(f, "  quorum      p50 {}, p99 {}", time(self.quorum_ms.p50), time(self.quorum_ms.p99))?;
        let (coverage, turnout) = (&self.slot_end_coverage, &self.slot_end_turnout);
        let [usual, least] = [turnout.mean, turnout.min].map(share);
        writeln!(f, "  at the end  {usual} of all validators' votes on average, {least} at worst")?;
        writeln!(
            f,
            "              {} of the votes cast by three-quarters slot, {} at worst",
            bounds.show("slot_end_coverage", share(coverage.mean)),
            bounds.show("slot_end_coverage", share(coverage.min))
        )?;
        let mean = |name: &str, unit: f64| mean(self.per_node_slot.get(name).copied().flatten(), unit);
        let [kb, frames, cpu] = [mean("bytes_sent", 1e3), mean("frames_sent", 1.0), mean("cpu_ms", 1.0)];
        let checked = mean("signatures_checked", 1.0);
        writeln!(f, "  a node-slot {kb} kB, {frames} frames, {cpu} ms of CPU, {checked} signatures checked")?;
        if let Some(votes) = self.checks_by_gossip() {
            writeln!(
                f,
                "  by gossip   {votes:.0} signatures checked, if votes were gossiped singly (calculated)"
            )?;
        }
        if self.per_node_slot.get("shaper_cpu_ms").is_some_and(Option::is_some) {
            writeln!(f, "  shaping     {} ms of CPU more", mean("shaper_cpu_ms", 1.0))?;
        }
        for (name, peaks) in [("worst slot", &self.worst_slot), ("busiest", &self.busiest_node)] {
            let peak = |name: &str, unit: f64, symbol: &str| {
                peaks.get(name).map(|it| format!("{:.0} {symbol} (#{})", it.mean / unit, it.which))
            };
            let peaks = [
                peak("bytes_sent", 1e3, "kB"),
                peak("frames_sent", 1.0, "frames"),
                peak("cpu_ms", 1.0, "ms of CPU"),
            ];
            writeln!(f, "  {name:<11} {}", peaks.into_iter().flatten().collect::<Vec<_>>().join(", "))?;
        }
        if !self.ceiling_used.is_empty() {
            let used =
                self.ceiling_used.iter().map(|(name, share)| format!("{:.0}% for {name}", share * 100.0));
            writeln!(f, "  of ceilings {}", used.collect::<Vec<_>>().join(", "))?;
        }
        if let [all @ Some(_), late] =
            [self.held_by_builders.all, self.held_by_builders.after_third].map(Part::share)
        {
            let (all, late) = (share(all), share(late));
            writeln!(
                f,
                "  builders    {all} of the votes released by 250 ms after one-third slot, {late} of those after it"
            )?;
        }
        let excused = self.not_owed.iter().filter(|(_, votes)| **votes > 0);
        for (reason, votes) in excused {
            writeln!(f, "  not owed    {} votes: {reason}", bounds.show("not_owed", votes))?;
        }
        for expectation in &self.expect {
            let found = expectation.found.map_or("never, or no such figure".to_owned(), |found| {
                bounds.show(&expectation.figure, found)
            });
            let verdict = if expectation.held { "within" } else { "OVER" };
            writeln!(f, "  expect      {} is {found}: {verdict} {}", expectation.figure, expectation.limit)?;
        }
        for clause in self.broken() {
            writeln!(
                f,
                "\n{clause}, broken {} times: {}",
                self.show_broken(clause.promise(), self.clauses[&clause].count.broken),
                clause.rule()
            )?;
            let findings = self.findings.iter().filter(|finding| finding.clause == clause);
            findings.take(SHOWN).try_for_each(|finding| writeln!(f, "  {finding}"))?;
        }
        for slot in self.by_slot.iter().filter(|slot| slot.misses.total > 0).take(12) {
            writeln!(f, "  misses in {}: {}", slot.name(), slot.misses)?;
        }
        match (self.passed, self.passed_but_for_known_issues) {
            (true, _) => write!(f, "PASSED{}", self.but()),
            (false, true) => f.write_str("FAILED, in clauses that docs/known-issues.md lists"),
            (false, false) => f.write_str("FAILED"),
        }
    }
}

impl Report {
    pub(super) fn title(&self) -> String {
        let Self { scenario, strategy, mode, nodes, builders, validators, slots, slot_ms, seed, .. } = self;
        format!(
            "{scenario}, {strategy}, {mode}: {nodes} nodes, {builders} builders, {validators} validators, \
             {slots} slots of {slot_ms} ms, seed {seed}"
        )
    }

    pub(super) fn find_caveats(&self) -> Vec<String> {
        let Quorum { samples, never, .. } = self.quorum_ms;
        let held = share(self.slot_end_turnout.mean);
        let quorum = match never {
            0 => None,
            _ if never == samples => {
                Some(format!("no quorum formed, as nodes held the votes of {held} of the validators"))
            }
            _ => Some(format!("a node ended a slot with no quorum {never} times in {samples}")),
        };
        let is_untried = self.promise(Promise::Delivery).checked == 0;
        let deadline =
            is_untried.then(|| "delivery was not tried, as no vote was owed by two-thirds slot".to_owned());
        quorum.into_iter().chain(deadline).collect()
    }

    /// What follows the word "passed".
    pub(super) fn but(&self) -> String {
        if self.caveats.is_empty() { String::new() } else { format!(", but {}", self.caveats.join("; and ")) }
    }

    /// The signatures that a node would check in a slot, if every vote were gossiped to it by itself.
    pub(super) fn checks_by_gossip(&self) -> Option<f64> {
        let with_duty = f64::from(self.validators) / self.slots_per_epoch as f64;
        self.slot_end_turnout.mean.filter(|_| self.strategy == Strategy::Grid).map(|held| held * with_duty)
    }
}

impl SlotReport {
    /// Whether no clause was broken in it.
    pub fn passed(&self) -> bool {
        self.broken.is_empty()
    }

    /// If it was scored and no group of connected nodes all held a quorum, what they had.
    pub fn lack_of_quorum(&self) -> Option<String> {
        let held = share(self.slot_end_turnout.mean);
        (self.scored.is_some() && !self.has_quorum).then(|| match self.groups.len() {
            _ if self.nodes_owed == 0 => "no quorum, as no node was owed votes".to_owned(),
            1 => format!("no quorum at some or all nodes, which held {held} of the votes on average"),
            groups => format!("no quorum, as nodes were in {groups} groups and held {held} of the votes"),
        })
    }

    /// Its number, and that among the scored slots.
    pub fn name(&self) -> String {
        match self.scored {
            Some(scored) => format!("slot {} (#{scored})", self.slot),
            None => format!("slot {} (warm-up)", self.slot),
        }
    }
}

impl Display for SlotReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{:<17}", self.name())?;
        if self.scored.is_some() {
            let [p50, p99, max, _] = self.bounds.show_settle(&self.settle_ms);
            let [usual, long] = self.wait_ms.show(&self.bounds);
            write!(
                f,
                " settle {p50} / {p99} / {max}, wait {usual} / {long}, {} misses,",
                self.bounds.show("misses", self.misses.total)
            )?;
            write!(
                f,
                " at the end {} of those due and {} of all,",
                self.bounds.show("slot_end_coverage", share(self.slot_end_coverage.mean)),
                share(self.slot_end_turnout.mean)
            )?;
        }
        let [kb, frames, cpu] =
            [mean(self.bytes_sent, 1e3), mean(self.frames_sent, 1.0), mean(self.cpu_ms, 1.0)];
        write!(f, " {kb} kB, {frames} frames, {cpu} ms of CPU")?;
        self.broken.iter().try_for_each(|(clause, times)| {
            let path = if clause.promise() == Promise::Delivery { "misses" } else { "" };
            write!(f, "; BROKEN {clause} {}", self.bounds.show(path, format_args!("x{times}")))
        })
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "node {}, slot {}", self.node, self.slot)?;
        self.committee.iter().try_for_each(|committee| write!(f, ", committee {committee}"))?;
        write!(f, ", at {} ms: {}", self.at_ms, self.detail)
    }
}

/// Rounded down, so that only everything is 100%.
pub(super) fn share(share: Option<f64>) -> String {
    share.map_or("-".to_owned(), |share| format!("{}%", (share * 1e5).floor() / 1e3))
}

pub(super) fn mean(figure: Option<MeanMax>, unit: f64) -> String {
    figure.map_or("-".to_owned(), |figure| format!("{:.0}", figure.mean / unit))
}
