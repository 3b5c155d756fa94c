//! When a simulated node is read, and what it answers.
//!
//! A real node answers for a slot from its core until the core has ended it, and then from its history. A client
//! reads it by the clock, however far behind the core is.

use protocol::Aggregate;
use types::Slot;

use super::agenda::{Happening, Timer};
use super::cpu::Thread;
use super::node::Node;
use super::usage::Work;
use super::world::World;
use super::{Micros, StandIn};

/// How long after a slot's end, by its own clock, a node is read.
const READ_AFTER_END: Micros = 300_000;
/// The same for one whose core has yet to end the slot. That is before the slot is judged.
const OVERDUE_AFTER_END: Micros = 500_000;

impl Node {
    pub(super) fn plan_readings(&mut self, world: &World, slot: Slot) {
        self.expect(deadline(world, slot), Happening::Read(slot));
        self.expect(self.end_of(world, slot) + OVERDUE_AFTER_END, Happening::ReadOverdue(slot));
    }

    pub(super) fn slot_over(&mut self, world: &World, slot: Slot, best: Vec<Aggregate<StandIn>>) {
        self.process.last_ended = Some(slot);
        if world.options.costs.upkeep > 0.0 {
            let work = self.observer.usage.worked(Work::Upkeep, 1, world.options.costs.upkeep);
            self.process.cpu.start(Thread::Main, work);
        }
        if self.now <= deadline(world, slot) {
            self.process.ended_early.insert(slot, best.clone());
        }
        self.set_timer(self.end_of(world, slot) + READ_AFTER_END, Timer::ReadAfterEnd(slot, best));
    }

    pub(super) fn read_at_deadline(&mut self, world: &World, slot: Slot) {
        let ended = self.process.ended_early.remove(&slot);
        if self.answers() {
            let running = self.best(world, slot);
            let best = ended.filter(|_| running.is_empty()).unwrap_or(running);
            self.observer.read(world, self.now, slot, &best);
        }
    }

    /// The core takes nothing for the slot any more, so what it holds is what its history will. Only a thread that is
    /// still at work has this excuse: a core that is idle, and has not ended the slot, goes unread and fails the run.
    pub(super) fn read_if_overdue(&mut self, world: &World, slot: Slot) {
        let is_over = self.clock().0 >= world.slot_start(slot + 1);
        let is_busy = !self.process.cpu.is_idle(Thread::Network) || self.next_turn() <= self.now;
        if self.answers() && is_over && is_busy && self.process.last_ended < Some(slot) {
            let best = self.best(world, slot);
            (0..2).for_each(|_| self.observer.read(world, self.now, slot, &best));
        }
    }

    fn answers(&self) -> bool {
        self.process.listening && !self.condition.paused
    }

    fn best(&self, world: &World, slot: Slot) -> Vec<Aggregate<StandIn>> {
        let committees = 0..world.spec.committees_per_slot as u16;
        committees.flat_map(|committee| self.process.core.best(slot, committee)).collect()
    }

    /// The true time by which its clock has ended the slot.
    fn end_of(&self, world: &World, slot: Slot) -> Micros {
        world.slot_start(slot + 1) + world.lag(self.address, slot)
    }
}

fn deadline(world: &World, slot: Slot) -> Micros {
    world.slot_start(slot) + world.slot_length() * 2 / 3
}
