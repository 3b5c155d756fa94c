//! The first round's model of the signer, kept only for the fault tests that were written against it.
//!
//! Some of their seeds pass with the first grid only on exactly this timing, and a fault test's timing may not be
//! changed. When a core passes them with the shipped signer, this folder goes. See `journal/simulator-rework.md`.

mod signer;
mod state;

use ::signer::CLOCK_MARGIN;
use ::signer::worker::SEAL_AT;
use check::record::{Entry, Signable, Signing, SigningStep};
use protocol::{Input, Source, Time};
use scenario::FaultKind;
use types::Slot;

use self::signer::{Group, Job, Task};
pub(crate) use self::state::{Model, News};
use crate::Micros;
use crate::agenda::{ModelTimer, Timer};
use crate::cpu::Thread;
use crate::node::Node;
use crate::usage::Work;
use crate::world::{World, from_plan};

/// All of a node's signers share one thread here.
const THREAD: Thread = Thread::Signer(0);
/// A signer with much to sign hands over what it has this often.
const TRAY_MICROS: f64 = 40_000.0;

impl Node {
    /// Does nothing where the shipped signer runs.
    pub(crate) fn tell_model(&mut self, world: &World, news: News<'_>) {
        if !world.options.model_signer {
            return;
        }
        match news {
            News::Booted => {
                self.model.disk.bar_up_to(world.slot_at(self.now.max((self.clock() + CLOCK_MARGIN).0)))
            }
            News::Prepared(slot) => {
                let ahead = (world.slot_length() as f64 * (1.0 - SEAL_AT)) as Micros;
                // No slot comes before the first, so that one is sealed as it begins.
                let at = self.when(Time(world.slot_start(slot))).saturating_sub(ahead);
                self.set_timer(at.max(world.slot_start(Slot(0))), Timer::Model(ModelTimer::Seal(slot)));
            }
            News::SlotBegan(slot) => self.plan_slot(world, slot),
            News::Rang(timer) => self.ring_model(world, timer),
            News::Worked => self.release(world),
            News::FaultEdge => self.suffer_faults(world),
            News::Split(slot, committee, seats) => {
                for signer in self.planned_signers(world) {
                    self.ask_signer(
                        world,
                        slot,
                        *signer,
                        Task::Split(Group { committee, seats: seats.clone() }),
                    );
                }
            }
            News::Shared(validators) => self.model.disk.shared.extend(validators),
            News::Settled => self.begin_signing(world),
        }
    }

    fn plan_slot(&mut self, world: &World, slot: Slot) {
        let (Some(table), start) = (world.timetable.slot(slot), world.slot_start(slot)) else { return };
        // A signer waits until its own clock, too, says that the slot has come.
        let earliest = self.when(Time(start));
        self.set_timer(earliest, Timer::Model(ModelTimer::Announce(slot)));
        for ask in self.planned_signers(world).iter().filter_map(|signer| table.asks[*signer].as_ref()) {
            let at = earliest.max(start + ask.after.as_micros() as Micros);
            self.set_timer(at, Timer::Model(ModelTimer::Vote(slot, ask.signer)));
        }
    }

    fn ring_model(&mut self, world: &World, timer: ModelTimer) {
        match timer {
            // The clock has been stepped back since this was set, and the signer reads it again.
            ModelTimer::Announce(slot) | ModelTimer::Vote(slot, _)
                if self.clock().0 < world.slot_start(slot) =>
            {
                self.set_timer(self.when(Time(world.slot_start(slot))), Timer::Model(timer));
            }
            ModelTimer::Seal(slot) => self.ask_sealing_signers(world, slot, || Task::Seal),
            ModelTimer::Announce(slot) => self.ask_sealing_signers(world, slot, || Task::Announce),
            ModelTimer::Vote(slot, signer) => self.ask_to_vote(world, slot, signer),
            ModelTimer::Synced => self.finish_sync(world),
        }
    }

    fn suffer_faults(&mut self, world: &World) {
        if self.condition.down {
            self.model = Model { disk: std::mem::take(&mut self.model.disk), ..Model::default() };
        }
        let faults = world.plan.faults_of(world.host(self.address));
        for fault in faults.filter(|fault| from_plan(fault.to) == self.now) {
            match fault.kind {
                FaultKind::WipeDisk => self.model.disk.roll_back(0),
                FaultKind::OldDisk => {
                    self.model.disk.roll_back(from_plan(fault.from.saturating_sub(fault.age)))
                }
                _ => {}
            }
        }
        self.model.disk.full = self.condition.disk_full;
    }

    fn ask_sealing_signers(&mut self, world: &World, slot: Slot, task: impl Fn() -> Task) {
        let seals =
            |signer: &&usize| !world.plan.operators[world.plan.signers[**signer].operator as usize].unsealed;
        self.planned_signers(world)
            .iter()
            .filter(seals)
            .for_each(|signer| self.ask_signer(world, slot, *signer, task()));
    }

    fn ask_to_vote(&mut self, world: &World, slot: Slot, signer: usize) {
        let Some(table) = world.timetable.slot(slot) else { return };
        // After a restart it only sends again what it had signed.
        if let Some(ask) = table.asks[signer].as_ref().filter(|_| !self.model.disk.has_voted(slot, signer)) {
            self.record(Entry::Signer(Box::new(signer::request(table, ask, SigningStep::Asked))));
        }
        self.ask_signer(world, slot, signer, Task::Vote);
    }

    fn ask_signer(&mut self, world: &World, slot: Slot, signer: usize, task: Task) {
        if let Some(table) = world.timetable.slot(slot).cloned() {
            self.model.jobs.push_back(Job { table, signer, task, asked_at: self.clock().0 });
        }
    }

    fn begin_signing(&mut self, world: &World) {
        if self.model.signing.is_some() || self.condition.paused {
            return;
        }
        let Some(job) = self.model.jobs.pop_front() else { return };
        let made = self.model.disk.sign(&job, self.now, &world.settings);
        // These may be recorded by one life and first released by the next.
        for signing in
            made.evidence.iter().filter(|it| made.needs_sync() && !matches!(it.what, Signable::Vote(_)))
        {
            self.record(Entry::Signer(Box::new(Signing { step: SigningStep::Asked, ..signing.clone() })));
        }
        let sync = world.options.costs.sync as Micros + self.condition.sync_delay.as_micros() as Micros;
        self.set_timer(self.now + if made.needs_sync() { sync } else { 0 }, Timer::Model(ModelTimer::Synced));
        self.model.signing = Some((job, made));
    }

    fn finish_sync(&mut self, world: &World) {
        if let Some((job, made)) = &mut self.model.signing {
            self.model.disk.finish_sync(job, made, self.now, &world.settings);
            if made.needs_sync() {
                self.record(Entry::Synced);
            }
        }
        self.sign(world);
    }

    /// Signs the next tray of the job in hand.
    fn sign(&mut self, world: &World) {
        let (costs, process) = (&world.options.costs, &mut self.process);
        let Some((_, made)) = &mut self.model.signing else { return };
        process.cpu.start(THREAD, 0.0);
        let room = (TRAY_MICROS * process.cpu.rate_if_busy(THREAD) / costs.sign).ceil() as usize;
        let others = std::mem::take(&mut made.signatures).saturating_sub(made.votes.len());
        let hashes = std::mem::take(&mut made.hashes);
        self.model.tray = made.votes.drain(..made.votes.len().min(room.max(1))).collect();
        let signatures = others + self.model.tray.len();
        let keys = std::mem::take(&mut made.keys);
        let work = signatures as f64 * costs.sign + hashes as f64 * costs.hash + keys as f64 * costs.sign_key;
        process.cpu.start(THREAD, self.observer.usage.worked(Work::Signing, signatures, work));
    }

    fn release(&mut self, world: &World) {
        let (job, mut made) = self.model.signing.take().expect("the signer's thread had a job");
        let view = &job.table.view;
        made.evidence.drain(..).for_each(|signing| self.record(Entry::Signer(Box::new(signing))));
        made.memberships.drain(..).for_each(|it| self.give(Input::Announce(view.slot, it, Source::Signer)));
        let votes = std::mem::take(&mut self.model.tray);
        self.take_votes(world, job.signer, votes, Time(job.asked_at));
        if let Some(made) = if made.votes.is_empty() { made.then.map(|then| *then) } else { Some(made) } {
            self.model.signing = Some((job, made));
            self.sign(world);
        }
    }
}
