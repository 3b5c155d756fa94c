//! A node's calendar thread: it draws a slot's committees, hands them to the core, and then sums their keys.

use protocol::{Claim, Input};
use types::Slot;

use super::StandIn;
use super::agenda::Timer;
use super::cpu::Thread;
use super::node::{Node, Preparation};
use super::timetable::SlotTable;
use super::usage::Work;
use super::world::World;

impl Node {
    /// Starts preparing `slot`, or the current one if that is later.
    pub(super) fn prepare(&mut self, world: &World, slot: Slot) {
        let Some(table) = world.timetable.slot(slot.max(world.slot_at(self.now).unwrap_or(Slot(0)))) else {
            return;
        };
        self.start_preparer(world, table, 1.0 - world.options.costs.summing_share, 1);
        self.process.preparation = Preparation::Drawing(table.clone());
    }

    /// The preparer has finished a step.
    pub(super) fn go_on_preparing(&mut self, world: &World) {
        let done = std::mem::replace(&mut self.process.preparation, Preparation::Idle);
        let Preparation::Drawing(table) = done else { return };
        self.set_timer(world.slot_start(table.view.slot), Timer::Slot(table.view.slot));
        self.give(Input::Slot(table.view.clone()));
        self.forwards.retain(|slot, _| *slot + 1 >= table.view.slot);
        if let Some(forwards) = self.forwards.get(&table.view.slot) {
            self.give(Input::Forwarded(table.view.slot, forwards.clone()));
        }
        self.show_signers(world, &table);
        self.call_mergers(world, &table);
        if world.options.costs.summing_share > 0.0 {
            self.start_preparer(world, &table, world.options.costs.summing_share, 0);
            self.process.preparation = Preparation::Summing(table.view.slot);
        }
    }

    /// A checker that meets a total before the keys are summed sums them itself. Returns that work.
    pub(super) fn take_over_summing(&mut self, claims: &[Claim<StandIn>]) -> f64 {
        let Preparation::Summing(slot) = self.process.preparation else { return 0.0 };
        let is_total = |claim: &Claim<StandIn>| {
            let size = claim.view.committees[usize::from(claim.committee)].size();
            claim.view.slot == slot && claim.vote.iter().any(|vote| 2 * vote.message.seats.len() > size)
        };
        if !claims.iter().any(is_total) {
            return 0.0;
        }
        self.process.preparation = Preparation::Idle;
        self.process.cpu.relieve(Thread::Preparer)
    }

    fn start_preparer(&mut self, world: &World, table: &SlotTable, share: f64, count: usize) {
        let members: usize = table.view.committees.iter().map(|committee| committee.size()).sum();
        let micros = share * members as f64 * world.options.costs.prepare;
        let work = self.observer.usage.worked(Work::Preparation, count, micros);
        self.process.cpu.start(Thread::Preparer, work);
    }
}
