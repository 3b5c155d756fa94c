//! One node's supervisor: starts it, does the plan's faults to it with real signals, and records what became
//! of it. What others do to the process is recorded too, and never undone.
//!
//! A machine that loses power does not close its connections, and a killed process does. So for a power
//! loss the node is frozen while the power is off, and killed when it comes back.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use check::record::{self, Entry, Micros, Process};
use rustix::process::Signal;
use scenario::FaultKind;
use tokio::sync::watch;

use super::observed::Observed;
use super::process::{Birth, Life, State};
use super::{clock, disks};
use crate::observed::Status;

/// How often a process is looked at, to notice what others do to it.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A slow CPU runs for this long at a time.
const SLICE: Duration = Duration::from_millis(3);
/// How long a process may take to obey a signal.
const TIMEOUT: Duration = Duration::from_secs(10);

/// A step of one of the plan's faults, by the fault's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    CopyDisk(usize),
    Begin(usize),
    End,
}

pub(super) struct Supervisor {
    node: Arc<Observed>,
    status: watch::Sender<Status>,
    life: Option<Life>,
    /// Whether the plan took it down, or it has yet to start, so that it is ours to start.
    to_start: bool,
    /// Whether we hold it stopped.
    stopped: bool,
    /// The fault that decides which disk it comes back on.
    disk_fault: Option<usize>,
    /// What others did to it and then undid.
    outside_faults: Vec<record::Fault>,
    /// Since when others have held it down.
    held_since: Option<Micros>,
    /// Births up to this time are known.
    looked_until: Micros,
}

impl Supervisor {
    pub(super) fn new(node: Arc<Observed>, status: watch::Sender<Status>) -> Self {
        let looked_until = clock::now();
        Self {
            node,
            status,
            life: None,
            to_start: true,
            stopped: false,
            disk_fault: None,
            outside_faults: Vec::new(),
            held_since: None,
            looked_until,
        }
    }

    /// Keeps the node until `over` turns true, and then stops it. Returns the faults that others did.
    pub(super) async fn run(mut self, over: watch::Receiver<bool>) -> anyhow::Result<Vec<record::Fault>> {
        let clock = self.node.setup.clock;
        let mut steps = self.steps().into_iter().peekable();
        while !*over.borrow() {
            self.look();
            let now = clock.elapsed();
            while let Some((_, step)) = steps.next_if(|(at, _)| Some(*at) <= now) {
                self.take(step).await?;
            }
            let slowdown = self.obey(now.unwrap_or(Duration::MAX)).await?;
            let rest = steps.peek().map_or(LOOK_EVERY, |(at, _)| clock.until(*at).min(LOOK_EVERY));
            if slowdown > 1.0 && !self.status.borrow().paused {
                self.throttle(slowdown).await;
            } else {
                tokio::time::sleep(rest).await;
            }
        }
        self.stop().await;
        Ok(self.outside_faults)
    }

    /// The steps that are still to come.
    fn steps(&self) -> Vec<(Duration, Step)> {
        let setup = &self.node.setup;
        let mut steps = Vec::new();
        for &index in &setup.plan.nodes[self.node.id as usize].faults {
            let fault = &setup.plan.faults[index];
            if fault.kind == FaultKind::OldDisk {
                steps.push((fault.from.saturating_sub(fault.age), Step::CopyDisk(index)));
            }
            steps.extend([(fault.from, Step::Begin(index)), (fault.to, Step::End)]);
        }
        steps.retain(|(at, _)| Some(*at) >= setup.clock.elapsed());
        steps.sort_unstable();
        steps
    }

    async fn take(&mut self, step: Step) -> anyhow::Result<()> {
        let setup = self.node.setup.clone();
        match step {
            Step::CopyDisk(index) => {
                // It stands still for the copy, which is then as a sudden stop would have left the disk.
                if let Some(life) = &mut self.life {
                    life.signal(Signal::STOP);
                    life.wait_for(SLICE * 10, |state| state != State::Running).await;
                }
                let folder = setup.folders.node(self.node.id);
                disks::replace(&folder.old_disk(index), &folder.disk()).context("cannot copy a disk")?;
                if !self.stopped && !self.status.borrow().paused {
                    self.signal(Signal::CONT);
                }
            }
            Step::Begin(index) if setup.plan.faults[index].kind.kills() => {
                let kind = setup.plan.faults[index].kind;
                if !self.to_start {
                    self.signal(if kind == FaultKind::PowerLoss { Signal::STOP } else { Signal::KILL });
                    self.note_end(clock::now(), Process::Killed);
                }
                self.to_start = true;
                if matches!(kind, FaultKind::WipeDisk | FaultKind::OldDisk) {
                    self.disk_fault = Some(index);
                }
            }
            Step::Begin(_) | Step::End => {}
        }
        Ok(())
    }

    /// Brings the process into the state that the plan gives it at `time`, and returns its slowdown.
    async fn obey(&mut self, time: Duration) -> anyhow::Result<f64> {
        let wanted = self.node.setup.plan.condition(self.node.id, time);
        if self.to_start && !wanted.powerless {
            self.end_life().await;
        }
        if wanted.down {
            return Ok(1.0);
        }
        if self.to_start {
            self.start()?;
        }
        if wanted.paused != self.stopped && self.is_tied() {
            self.stopped = wanted.paused;
            self.signal(if wanted.paused { Signal::STOP } else { Signal::CONT });
            self.note_pause(wanted.paused);
        }
        Ok(wanted.slowdown)
    }

    /// Whether the process has tied its life to ours. Stopped any sooner, it could outlive us.
    fn is_tied(&self) -> bool {
        let born = || Birth::read(&self.node.setup.folders.node(self.node.id).birth());
        self.life.as_ref().is_some_and(|life| born().is_some_and(|born| born.pid == life.birth.pid))
    }

    fn start(&mut self) -> anyhow::Result<()> {
        let (setup, id) = (&self.node.setup, self.node.id);
        let folder = setup.folders.node(id);
        if let Some(index) = self.disk_fault.take() {
            // A wiped disk has no copy, and so comes back empty.
            disks::replace(&folder.disk(), &folder.old_disk(index)).context("cannot replace a disk")?;
        }
        let life = Life::spawn(&setup.command(id), &folder.log());
        self.held_since = None;
        self.begin(life.with_context(|| format!("cannot start node {id}"))?);
        Ok(())
    }

    fn begin(&mut self, life: Life) {
        self.node.record_at(life.birth.at, Entry::Process(Process::Started));
        self.status.send_modify(|status| (status.birth, status.paused) = (Some(life.birth), false));
        (self.life, self.to_start, self.stopped) = (Some(life), false, false);
    }

    /// Notices what others have done to it.
    fn look(&mut self) {
        if self.to_start {
            return;
        }
        let id = self.node.id;
        if let Some(life) = &mut self.life {
            let (state, birth) = (life.look(), life.birth);
            match state {
                State::Running | State::Stopped if self.stopped => return,
                State::Running => {
                    self.note_pause(false);
                    return self.note_outside_fault(record::FaultKind::Pause);
                }
                State::Stopped => {
                    self.held_since.get_or_insert(clock::now());
                    return self.note_pause(true);
                }
                State::Ended => println!("node {id} was ended from outside"),
                State::Failed => {
                    println!("node {id} failed; see {}", self.node.setup.folders.node(id).log().display());
                    self.status.send_modify(|status| status.failed = true);
                }
            }
            // Its next life may have begun since the last look, and what that does must not be dated in this one.
            let now = clock::now();
            let next = Birth::read(&self.node.setup.folders.node(id).birth())
                .filter(|next| next.pid != birth.pid && next.alone_at > birth.at);
            let ended = next.map_or(now, |next| next.alone_at.min(now));
            self.held_since.get_or_insert(ended);
            self.note_end(ended, if state == State::Failed { Process::Died } else { Process::Killed });
            (self.life, self.looked_until) = (None, birth.at);
            self.ignore(birth.pid);
        }
        let birth = Birth::read(&self.node.setup.folders.node(id).birth());
        if let Some(birth) = birth.filter(|birth| birth.at > self.looked_until) {
            println!("node {id} was started again from outside");
            let killed = self.status.borrow().last_killed.unwrap_or(0);
            self.begin(Life::adopt(Birth { at: birth.at.max(killed + 1), ..birth }));
            self.note_outside_fault(record::FaultKind::Crash);
        }
    }

    /// Makes sure that a life which has ended is not taken for a new one.
    fn ignore(&mut self, pid: u32) {
        let birth = Birth::read(&self.node.setup.folders.node(self.node.id).birth());
        match birth {
            Some(birth) if birth.pid == pid => self.looked_until = birth.at,
            Some(birth) => self.looked_until = self.looked_until.min(birth.at - 1),
            None => {}
        }
    }

    /// Lets it run for one slice, and holds it for as long as a slower CPU would have needed besides.
    async fn throttle(&mut self, slowdown: f64) {
        let began = std::time::Instant::now();
        tokio::time::sleep(SLICE).await;
        self.signal(Signal::STOP);
        tokio::time::sleep(began.elapsed().min(SLICE * 2).mul_f64(slowdown - 1.0)).await;
        self.signal(Signal::CONT);
    }

    async fn stop(&mut self) {
        self.look();
        if let Some(life) = self.life.as_mut().filter(|_| !self.to_start) {
            life.signal(Signal::TERM);
            life.signal(Signal::CONT);
            life.wait_for(TIMEOUT, |state| matches!(state, State::Ended | State::Failed)).await;
            let ending = if life.look() == State::Failed { Process::Died } else { Process::Stopped };
            self.note_end(clock::now(), ending);
        }
        self.end_life().await;
    }

    async fn end_life(&mut self) {
        if let Some(mut life) = self.life.take() {
            life.signal(Signal::KILL);
            life.wait_for(TIMEOUT, |state| matches!(state, State::Ended | State::Failed)).await;
        }
    }

    fn signal(&self, signal: Signal) {
        self.life.iter().for_each(|life| life.signal(signal));
    }

    fn note_pause(&self, paused: bool) {
        if self.status.send_if_modified(|status| std::mem::replace(&mut status.paused, paused) != paused) {
            self.node.record(Entry::Process(if paused { Process::Paused } else { Process::Resumed }));
        }
    }

    fn note_outside_fault(&mut self, kind: record::FaultKind) {
        if let Some(from) = self.held_since.take() {
            self.outside_faults.push(record::Fault {
                kind,
                nodes: vec![self.node.id],
                from,
                until: clock::now(),
                from_outside: true,
            });
        }
    }

    fn note_end(&self, at: Micros, how: Process) {
        if self.status.borrow().birth.is_some() {
            self.node.record_at(at, Entry::Process(how));
            self.status.send_modify(|status| (status.birth, status.last_killed) = (None, Some(at)));
        }
    }
}
