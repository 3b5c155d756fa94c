//! The second step: what can be judged only with every node's summary at hand.

mod connected;
mod delivery;
mod overlap;
mod readiness;

use std::sync::Arc;

use connected::Overlay;
pub(crate) use connected::{Cut, reachable_groups};
use delivery::{Delivery, Referee, Scene};
use rayon::prelude::*;

use crate::clause::{Clause, Finding, Verdicts};
use crate::record::{Fault, Micros, NodeId, Run, Transport};
use crate::report::{Figures, Misses, SlotFigures};
use crate::timeline::{RESTART_GRACE, Span};
use crate::{Duties, Report, SlotReport, Summary, outside};

/// Findings kept for each clause and slot.
const EXAMPLES: usize = 8;

/// Judges a whole run from its nodes' summaries, slot by slot.
pub struct Judge {
    run: Arc<Run>,
    /// The run's faults, then those done from outside.
    faults: Vec<Fault>,
    overlay: Overlay,
    figures: Figures,
    is_any_owed: bool,
}

impl Judge {
    /// A judge that has seen no slot yet.
    pub fn new(run: Arc<Run>) -> Self {
        Self {
            faults: run.faults.clone(),
            overlay: Overlay::new(run.nodes.len()),
            figures: Figures::new(&run),
            is_any_owed: false,
            run,
        }
    }

    /// Tells it of faults that the run's hosts knew nothing about.
    pub(crate) fn add_outside_faults(&mut self, faults: Vec<Fault>) {
        self.faults.extend(faults);
    }

    /// Adds a line to the report's notes.
    pub fn note(&mut self, note: String) {
        self.figures.notes.push(note);
    }

    /// Judges the next slot, warm-up included. A node without a summary fails the run.
    pub fn add_slot(&mut self, duties: &Duties, summaries: Vec<Summary>) -> &SlotReport {
        let summaries = self.one_for_each_node(duties, summaries);
        let mut slot = SlotFigures::new(duties);
        summaries.iter().for_each(|summary| slot.verdicts.absorb(&summary.verdicts, EXAMPLES));
        let open = self.overlay.advance(&self.faults, &duties.moments, &summaries);
        let open = open.filter(|_| self.run.transport == Transport::Connections);
        if duties.slot() >= self.run.first_scored_slot() {
            let scene = self.scene(duties, &summaries, open.as_ref());
            let committees = (0..duties.committees.len() as u32).into_par_iter();
            let deliveries: Vec<_> = committees.map(|committee| Referee::judge(&scene, committee)).collect();
            self.is_any_owed |= deliveries.iter().any(|delivery| delivery.is_any_owed);
            self.gather(&mut slot, &scene, &deliveries);
            if self.run.grid.is_some() {
                readiness::judge(&self.run, &self.faults, duties, &summaries, &mut slot.verdicts);
            }
        }
        self.figures.add(&self.run, slot, &summaries)
    }

    /// The verdict on all slots. A slot that was never added fails the run, and so does owing no vote at all.
    pub fn finish(mut self) -> Report {
        let mut verdicts = std::mem::take(&mut self.figures.verdicts);
        let mut require = |clause, holds, slot, detail: &str| {
            let finding =
                || Finding { clause, node: 0, slot, committee: None, at_ms: 0, detail: detail.to_owned() };
            verdicts.judge(clause, holds, finding);
        };
        for slot in self.run.first_slot..=self.run.last_slot() {
            require(Clause::Complete, self.figures.has_slot(slot), slot, "this slot was not judged");
        }
        require(
            Clause::SomethingOwed,
            self.is_any_owed,
            self.run.last_slot(),
            "no node was owed a vote in any slot",
        );
        self.figures.verdicts = verdicts;
        Report::new(&self.run, &self.faults, self.figures)
    }

    fn one_for_each_node(&mut self, duties: &Duties, given: Vec<Summary>) -> Vec<Summary> {
        let mut found = vec![None; self.run.nodes.len()];
        for summary in given.into_iter().filter(|summary| summary.slot == duties.slot()) {
            if let Some(place) = found.get_mut(summary.node as usize) {
                *place = Some(summary);
            }
        }
        let outside = &self.faults[self.run.faults.len()..];
        let complete = |(node, found): (NodeId, Option<Summary>)| {
            let mut summary = found.unwrap_or_else(|| absent(node, duties));
            self.figures.unjudged += u64::from(outside::apply(outside, &self.run, &mut summary));
            summary
        };
        (0..).zip(found).map(complete).collect()
    }

    fn scene<'a>(&self, duties: &'a Duties, summaries: &'a [Summary], open: Option<&Overlay>) -> Scene<'a> {
        let moments = duties.moments;
        let mut asks = vec![None; duties.plan.ballots.len()];
        for ask in summaries.iter().flat_map(|summary| &summary.asks) {
            if let Some(place) = asks.get_mut(ask.ballot as usize) {
                *place = Some(ask);
            }
        }
        let timely =
            asks.iter().flatten().map(|ask| ask.at).filter(|&at| at <= moments.offset(moments.third));
        let settled_in = |born: Micros| born + RESTART_GRACE <= moments.start;
        let before_third = Span::new(moments.start, moments.third + 1);
        let wipes = self.faults.iter().filter(|it| it.kind.loses_disk() && before_third.contains(it.from));
        let to_end = Span::new(moments.third, moments.end);
        Scene {
            lost_disk: wipes.flat_map(|fault| fault.nodes.iter().copied()).collect(),
            in_window: connected::groups(&self.faults, summaries, moments.window(), open),
            to_end: connected::groups(&self.faults, summaries, to_end, open),
            fit_to_end: connected::groups_of(
                |it| !it.below_minimum_by_end,
                &self.faults,
                summaries,
                to_end,
                open,
            ),
            is_owed: summaries.iter().map(|summary| summary.restarted.is_none_or(settled_in)).collect(),
            last_ask: timely.max().unwrap_or(0),
            run: self.run.clone(),
            duties,
            summaries,
            asks,
        }
    }

    fn gather(&self, slot: &mut SlotFigures, scene: &Scene<'_>, deliveries: &[Delivery]) {
        let mut at_end = vec![(0, 0); self.run.nodes.len()];
        let mut misses = Misses::default();
        for (committee, delivery) in (0..).zip(deliveries) {
            // One finding from each committee says more than several from the first.
            let mut verdicts = Verdicts::default();
            verdicts.absorb(&delivery.verdicts, 1);
            slot.verdicts.absorb(&verdicts, EXAMPLES);
            slot.settled.extend(&delivery.settled);
            slot.is_end_in_doubt |= delivery.is_end_in_doubt;
            slot.are_excuses_in_doubt |= delivery.are_excuses_in_doubt;
            slot.lacks.extend(&delivery.lacks);
            slot.waits.never += delivery.never_counted;
            slot.was_any_asked |= delivery.was_any_asked;
            slot.at_builders += delivery.at_builders;
            delivery
                .not_owed
                .iter()
                .for_each(|(reason, votes)| *slot.not_owed.entry(reason).or_default() += votes);
            for &(node, due, lacks) in &delivery.at_end {
                at_end[node as usize] = (at_end[node as usize].0 + due, at_end[node as usize].1 + lacks);
            }
            for miss in &delivery.misses {
                let region = &self.run.nodes[miss.node as usize].region;
                misses.add(committee, miss, scene.duties.row_of(miss.node), region);
            }
            misses.add_causes(&delivery.causes);
        }
        let unknown = scene.summaries.iter().map(|summary| summary.unknown_votes).max();
        slot.not_owed.insert("unknown_value", unknown.unwrap_or(0));
        let with_votes = at_end.iter().filter(|(due, _)| *due > 0);
        slot.coverage = with_votes.map(|&(due, lacks)| 1.0 - lacks.min(due) as f64 / due as f64).collect();
        slot.owed =
            scene.in_window.iter().flatten().copied().filter(|&node| scene.is_owed[node as usize]).collect();
        let waiting = scene.to_end.iter().flatten().filter(|&&node| scene.is_owed[node as usize]);
        waiting.for_each(|&node| slot.waits += &scene.summaries[node as usize].waits);
        slot.groups = scene.in_window.iter().map(Vec::len).collect();
        slot.has_quorum = scene.fit_to_end.iter().any(|group| {
            let owed = group.iter().map(|&node| node as usize).filter(|&node| scene.is_owed[node]);
            owed.map(|node| scene.summaries[node].quorum.is_some()).min() == Some(true)
        });
        slot.last_ask = scene.last_ask;
        slot.misses = misses;
    }
}

/// Stands in for a node whose records are missing.
fn absent(node: NodeId, duties: &Duties) -> Summary {
    let mut summary = Summary::default();
    (summary.node, summary.slot) = (node, duties.slot());
    summary.down.push(duties.moments.whole());
    let (slot, detail) = (duties.slot(), "there is no record of this node".to_owned());
    let finding = || Finding { clause: Clause::Complete, node, slot, committee: None, at_ms: 0, detail };
    summary.verdicts.judge(Clause::Complete, false, finding);
    summary
}
