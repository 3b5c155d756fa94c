//! The signer's thread: it takes requests in turn, waits for the disk, signs, and hands its work to the node.

use check::record::{Entry, Signable, Signing, SigningStep};
use protocol::{Input, Origin, Source, Time};
use types::Slot;

use super::Micros;
use super::agenda::Timer;
use super::cpu::Thread;
use super::node::Node;
use super::post::Letter;
use super::signer::{self, Job, Task};
use super::usage::Work;
use super::world::World;

/// A signer with much to sign hands over what it has this often.
const TRAY_MICROS: f64 = 40_000.0;

impl Node {
    pub(super) fn signers<'w>(&self, world: &'w World) -> &'w [usize] {
        world.plan.nodes.get(self.address as usize).map_or(&[], |node| &node.signers)
    }

    pub(super) fn ask_sealing_signers(&mut self, world: &World, slot: Slot, task: impl Fn() -> Task) {
        let seals =
            |signer: &&usize| !world.plan.operators[world.plan.signers[**signer].operator as usize].unsealed;
        self.signers(world)
            .iter()
            .filter(seals)
            .for_each(|signer| self.ask_signer(world, slot, *signer, task()));
    }

    pub(super) fn ask_to_vote(&mut self, world: &World, slot: Slot, signer: usize) {
        let Some(table) = world.timetable.slot(slot) else { return };
        // After a restart it only sends again what it had signed.
        if let Some(ask) = table.asks[signer].as_ref().filter(|_| !self.disk.has_voted(slot, signer)) {
            self.record(Entry::Signer(Box::new(signer::request(table, ask, SigningStep::Asked))));
        }
        self.ask_signer(world, slot, signer, Task::Vote);
    }

    pub(super) fn ask_signer(&mut self, world: &World, slot: Slot, signer: usize, task: Task) {
        if let Some(table) = world.timetable.slot(slot).cloned() {
            self.process.jobs.push_back(Job { table, signer, task, asked_at: self.clock().0 });
        }
    }

    pub(super) fn begin_signing(&mut self, world: &World) {
        if self.process.signing.is_some() || self.condition.paused {
            return;
        }
        let Some(job) = self.process.jobs.pop_front() else { return };
        let made = self.disk.sign(&job, self.now, &world.settings);
        // These may be recorded by one life and first released by the next.
        for signing in
            made.evidence.iter().filter(|it| made.needs_sync() && !matches!(it.what, Signable::Vote(_)))
        {
            self.record(Entry::Signer(Box::new(Signing { step: SigningStep::Asked, ..signing.clone() })));
        }
        let sync = world.options.costs.sync as Micros + self.condition.sync_delay.as_micros() as Micros;
        self.set_timer(self.now + if made.needs_sync() { sync } else { 0 }, Timer::Synced);
        self.process.signing = Some((job, made));
    }

    pub(super) fn finish_sync(&mut self, world: &World) {
        if let Some((job, made)) = &mut self.process.signing {
            self.disk.finish_sync(job, made, self.now, &world.settings);
            if made.needs_sync() {
                self.record(Entry::Synced);
            }
        }
        self.sign(world);
    }

    /// Signs the next tray of the job in hand.
    fn sign(&mut self, world: &World) {
        let (costs, process) = (&world.options.costs, &mut self.process);
        let Some((_, made)) = &mut process.signing else { return };
        process.cpu.start(Thread::Signer, 0.0);
        let room = (TRAY_MICROS * process.cpu.rate(Thread::Signer) / costs.sign).ceil() as usize;
        let others = std::mem::take(&mut made.signatures).saturating_sub(made.votes.len());
        let hashes = std::mem::take(&mut made.hashes);
        process.tray = made.votes.drain(..made.votes.len().min(room.max(1))).collect();
        let signatures = others + process.tray.len();
        let keys = std::mem::take(&mut made.keys);
        let work = signatures as f64 * costs.sign + hashes as f64 * costs.hash + keys as f64 * costs.sign_key;
        process.cpu.start(Thread::Signer, self.observer.usage.worked(Work::Signing, signatures, work));
    }

    pub(super) fn release(&mut self, world: &World) {
        let (job, mut made) = self.process.signing.take().expect("the signer's thread had a job");
        let (view, signer) = (&job.table.view, &world.plan.signers[job.signer]);
        made.evidence.drain(..).for_each(|signing| self.record(Entry::Signer(Box::new(signing))));
        made.memberships.drain(..).for_each(|it| self.give(Input::Announce(view.slot, it, Source::Signer)));
        let second_node = world.plan.operators[signer.operator as usize].doubled_to;
        for (message, point) in std::mem::take(&mut self.process.tray) {
            if let Some(to) = second_node.filter(|to| *to != self.address && signer.node == signer.operator) {
                let at = world.open_from(self.address, to, self.now) + world.latency(self.address, to);
                self.post(world, to, at, Letter::Vote(message.clone()));
            }
            // Through the API, a vote that comes too late gets a reply that the checker can judge.
            let origin = if self.clock() < view.end() {
                Origin::Signer { asked_at: Time(job.asked_at), point }
            } else {
                Origin::Api
            };
            self.submit(message, origin);
        }
        if let Some(made) = if made.votes.is_empty() { made.then.map(|then| *then) } else { Some(made) } {
            self.process.signing = Some((job, made));
            self.sign(world);
        }
    }
}
