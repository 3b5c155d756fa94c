//! Takes a merger's steps of the plan: it says for which rows it stands in, and asks a near one before its totals leave.

use std::collections::BTreeMap;
use std::mem::replace;

use super::state::SlotState;
use crate::column::egress::{Io, Turn};
use crate::column::fetcher::Ask;
use crate::column::merger::rows_to_stand_in_for;
use crate::column::policy::{Fault, NEVER, SLACK};
use crate::wire::{Item, WantKind};
use crate::{CommitteeIndex, Peer, Point, Refusal, Time};

impl<P: Point> SlotState<P> {
    pub(super) fn take_stand_in(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        io: &mut Io<P>,
    ) -> Result<(), Refusal> {
        let Peer::Node(node) = peer else { return Err(Refusal::OutOfTurn) };
        self.scene.view.committee(committee).ok_or(Refusal::Malformed)?;
        if self.scene.take_stand_in(node, committee) {
            io.peers.expect_news();
        }
        Ok(())
    }

    /// Returns when the next step is due.
    pub(super) fn follow_plan(&mut self, io: &mut Io<P>) -> Time {
        let (times, fault, is_old) = (self.scene.times, self.scene.plan.fault(), self.scene.plan.is_old());
        let has_signs = io.peers.is_alert || io.peers.has_been_troubled();
        if !has_signs || self.scene.effort.has_few_rows || io.now >= times.deadline {
            return NEVER;
        }
        let has_healed = matches!(fault, Some(Fault::Healed(_)));
        if has_healed && !replace(&mut self.steps.has_reunited, true) {
            self.steps.has_surveyed = false;
            self.merger.push_to_homes(&self.duties, &mut self.forwards, &self.scene, io);
        }
        let notices = times.notices();
        if io.now < notices.start {
            return notices.start;
        }
        if !replace(&mut self.steps.has_looked, true) && !is_old && io.now < times.first_round {
            self.stand_in(io);
        }
        if io.now < notices.end {
            return notices.end;
        }
        // Whoever has waited for a stand-in looks for another gatherer.
        if !replace(&mut self.steps.has_waited, true) {
            io.peers.expect_news();
        }
        let survey_at = if has_healed { times.mended_totals } else { times.mended_totals - SLACK };
        if io.now < survey_at {
            return survey_at;
        }
        if fault.is_some() && !replace(&mut self.steps.has_surveyed, true) {
            let mut near = BTreeMap::new();
            for (at, duty) in self.duties.iter().enumerate().filter(|(_, it)| it.i_merge) {
                let choose = || self.scene.heard_merger(duty.committee, true, io);
                if let Some(node) = *near.entry(self.scene.column_of(duty.committee)).or_insert_with(choose) {
                    self.fetcher.plan(
                        at,
                        Ask::Rest(WantKind::Rest),
                        Peer::Node(node),
                        &Default::default(),
                        Time(0),
                    );
                }
            }
        }
        NEVER
    }

    fn stand_in(&mut self, io: &mut Io<P>) {
        for duty in self.duties.iter().take(self.scene.place.topology.columns()) {
            for row in rows_to_stand_in_for(duty, &self.scene) {
                self.scene.stand_in_for(row, duty.committee);
                for node in self.scene.place.topology.members(row) {
                    io.outbox.put(
                        Peer::Node(*node),
                        self.scene.slot(),
                        &Item::StandsIn(duty.committee),
                        Turn::Wave,
                    );
                }
            }
        }
    }
}
