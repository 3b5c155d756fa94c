//! A broken case of delivery, in words.

use super::{Referee, Scene};
use crate::clause::{Clause, Finding};
use crate::record::{NodeId, Runs};
use crate::summary::Holding;

impl Referee<'_> {
    pub(super) fn describe_miss(&self, group: &[NodeId], holding: &Holding, lacks: &Runs) -> String {
        let (scene, tickets) = (self.scene, &self.committee.tickets);
        let ballots: Runs = lacks.iter().flat_map(|ticket| tickets.ballots_of(ticket)).collect();
        let sources = ballots.iter().take(4).map(|ballot| {
            let (source, value) = (scene.source(ballot), scene.duties.plan.ballots[ballot as usize].value);
            let asked = scene.asks[ballot as usize]
                .map_or("never".to_owned(), |ask| format!("at {} ms", ask.at / 1_000));
            let gone = if group.binary_search(&source).is_ok() { "" } else { ", not connected" };
            format!("{} (value {value}, asked {asked}{gone})", scene.name(source))
        });
        let had = |holding: &Holding| {
            holding.by_third.direct.intersects(lacks)
                || holding.in_ended_life.intersects(lacks)
                || holding.by_third.relayed.intersects(lacks)
        };
        let reached: Runs =
            group.iter().copied().filter(|&node| self.holding(node).is_some_and(had)).collect();
        let is_pooled = reached.iter().any(|node| scene.summaries[node as usize].is_pooled);
        let or_mates = if is_pooled { ", or others of their hosts" } else { "" };
        let lacking = group
            .iter()
            .filter_map(|&node| self.holding(node))
            .filter(|other| other.lacks_at_deadline.intersects(lacks));
        let came = match holding.steps.iter().rfind(|step| step.votes.intersects(lacks)) {
            _ if lacks.intersects(&holding.lacks_at_end) => "never had them all".to_owned(),
            Some(step) if !holding.lacks_steps => format!("had them at {} ms", step.at / 1_000),
            _ => "had them by the slot's end".to_owned(),
        };
        let seats: Runs = lacks.iter().map(|ticket| tickets.seat(ticket)).collect();
        format!(
            "lacks {} votes, seats {seats:?}, validators {:?}, and {came}. From {} signers: {}. By one-third slot they had \
             reached nodes {reached:?}{or_mates}; {} of {} connected nodes lack some",
            lacks.len(),
            self.validators(lacks),
            ballots.len(),
            sources.collect::<Vec<_>>().join(", "),
            lacking.count(),
            group.len(),
        )
    }

    pub(super) fn finding(&self, clause: Clause, node: NodeId, at: u64, detail: String) -> Finding {
        let duties = self.scene.duties;
        let detail = format!("{}: {detail}", self.scene.name(node));
        Finding {
            clause,
            node,
            slot: duties.slot(),
            committee: Some(self.index),
            at_ms: duties.moments.ms_into(at),
            detail,
        }
    }

    pub(super) fn validators(&self, votes: &Runs) -> Runs {
        votes
            .iter()
            .map(|ticket| self.committee.validators()[self.committee.tickets.seat(ticket) as usize])
            .collect()
    }
}

impl Scene<'_> {
    fn name(&self, node: NodeId) -> String {
        self.duties.row_of(node).map_or(format!("node {node}"), |row| format!("node {node} in row {row}"))
    }
}
