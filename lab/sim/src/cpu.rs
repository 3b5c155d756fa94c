//! A node's CPU, shared among its threads.
//!
//! Busy threads share the node's cores by weight, and none gets more than one core.

use super::Micros;

/// A thread of the node. The heaviest come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Thread {
    Network,
    Checker,
    /// The node's signer of this number.
    Signer(usize),
    /// The laboratory's, in a devnet's node.
    Recorder,
    /// Not the node's: the part of its machine's own work that the node causes.
    Outside,
    /// Serves the API, and saves each slot.
    Main,
    /// Prepares the next slot, at low priority.
    Preparer,
}

impl Thread {
    fn weight(self) -> f64 {
        if self == Thread::Preparer { 0.33 } else { 1.0 }
    }
}

/// What a node may use.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Allowance {
    /// So many cores of its own.
    Cores(f64),
    /// On a machine with other nodes: this much of a core for each busy thread of full weight.
    PerThread(f64),
}

/// How much slower than usual a processor is, and how that changes as its faults end.
#[derive(Clone, Debug)]
pub(super) struct Pace {
    pub(super) slowdown: f64,
    /// In order of time.
    pub(super) later: Vec<(Micros, f64)>,
}

impl Pace {
    /// When work that begins `at` will be done, which would last `until` then if the processor stayed as it is now.
    pub(super) fn finish(&self, at: Micros, mut until: Micros) -> Micros {
        let mut slowdown = self.slowdown;
        for &(change, after) in &self.later {
            if until <= change {
                break;
            }
            let from = change.max(at);
            until = from + ((until - from) as f64 * after / slowdown) as Micros;
            slowdown = after;
        }
        until
    }
}

#[derive(Debug)]
struct Job {
    thread: Thread,
    /// Microseconds of one core that it still needs.
    left: f64,
    rate: f64,
}

#[derive(Debug)]
pub(super) struct Cpu {
    allowance: Allowance,
    /// 1 when healthy, less when slowed, 0 when paused.
    speed: f64,
    /// Whether the hypervisor has the machine's cores just now. No thread can foresee that.
    is_stalled: bool,
    /// One for each busy thread, the heaviest first.
    jobs: Vec<Job>,
    as_of: Micros,
}

impl Cpu {
    pub(super) fn new(cores: f64) -> Self {
        Cpu { allowance: Allowance::Cores(cores), speed: 1.0, is_stalled: false, jobs: Vec::new(), as_of: 0 }
    }

    /// Lets time pass. The other methods act at the time last given here.
    pub(super) fn advance(&mut self, now: Micros) {
        let passed = (now - self.as_of) as f64;
        self.jobs.iter_mut().for_each(|job| job.left = (job.left - passed * job.rate).max(0.0));
        self.as_of = now;
    }

    pub(super) fn set_speed(&mut self, speed: f64) {
        self.speed = speed;
        self.share_out();
    }

    pub(super) fn allow(&mut self, allowance: Allowance, is_stalled: bool) {
        (self.allowance, self.is_stalled) = (allowance, is_stalled);
        self.share_out();
    }

    /// The weight of the threads that want a core now.
    pub(super) fn load(&self) -> f64 {
        self.speed * self.jobs.iter().map(|job| job.thread.weight()).sum::<f64>()
    }

    pub(super) fn is_idle(&self, thread: Thread) -> bool {
        self.jobs.iter().all(|job| job.thread != thread)
    }

    /// Gives a thread `work` more to do.
    pub(super) fn start(&mut self, thread: Thread, work: f64) {
        match self.jobs.iter_mut().find(|job| job.thread == thread) {
            Some(job) => job.left += work,
            None => {
                let place = self.jobs.partition_point(|job| job.thread < thread);
                self.jobs.insert(place, Job { thread, left: work, rate: 0.0 });
                self.share_out();
            }
        }
    }

    /// How long a thread will take for the work that it has, if nothing else changes.
    pub(super) fn backlog(&self, thread: Thread) -> Micros {
        let left: f64 = self.jobs.iter().filter(|job| job.thread == thread).map(|job| job.left).sum();
        (left / self.rate_if_busy(thread)) as Micros
    }

    /// The share of one core that a thread of full weight has, or would have if it were busy and nothing else changed.
    pub(super) fn rate_if_busy(&self, thread: Thread) -> f64 {
        let others = self.jobs.iter().filter(|job| job.thread != thread).map(|job| job.thread.weight());
        self.speed * share(self.allowance, 1.0, 1.0 + others.sum::<f64>())
    }

    /// Which job ends next, and when, if nothing changes.
    pub(super) fn next_done(&self) -> Option<(Micros, Thread)> {
        let running = self.jobs.iter().filter(|job| job.rate > 0.0);
        running
            .map(|job| (self.as_of + (job.left / job.rate).round() as Micros, job.thread))
            .min_by_key(|it| it.0)
    }

    pub(super) fn finish(&mut self, thread: Thread) {
        self.jobs.retain(|job| job.thread != thread);
        self.share_out();
    }

    /// Stops a thread, and returns the work that it had left.
    pub(super) fn relieve(&mut self, thread: Thread) -> f64 {
        let left = self.jobs.iter().find(|job| job.thread == thread).map_or(0.0, |job| job.left);
        self.finish(thread);
        left
    }

    /// The heaviest threads are served first, so that what they cannot use falls to the lighter.
    fn share_out(&mut self) {
        let (mut left, mut weights) =
            (self.allowance, self.jobs.iter().map(|job| job.thread.weight()).sum::<f64>());
        for job in &mut self.jobs {
            let share = share(left, job.thread.weight(), weights);
            job.rate = if self.is_stalled { 0.0 } else { share * self.speed };
            weights -= job.thread.weight();
            if let Allowance::Cores(cores) = &mut left {
                *cores -= share;
            }
        }
    }
}

/// What a thread of this `weight` gets, among threads of `weights` in all.
fn share(allowance: Allowance, weight: f64, weights: f64) -> f64 {
    match allowance {
        Allowance::Cores(cores) => (cores * weight / weights).min(1.0),
        Allowance::PerThread(share) => (share * weight).min(1.0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_busy_threads_halve_each_others_speed() {
        let mut cpu = Cpu::new(0.5);
        cpu.start(Thread::Checker, 1000.0);
        assert_eq!(cpu.next_done(), Some((2000, Thread::Checker)));
        cpu.advance(1000);
        cpu.start(Thread::Network, 100.0);
        assert_eq!(cpu.next_done(), Some((1400, Thread::Network)));
        cpu.advance(1400);
        cpu.finish(Thread::Network);
        assert_eq!(cpu.next_done(), Some((2200, Thread::Checker)));
    }

    #[test]
    fn a_thread_gets_one_core_at_most_and_none_while_paused() {
        let mut cpu = Cpu::new(8.0);
        cpu.start(Thread::Preparer, 1000.0);
        assert_eq!(cpu.next_done(), Some((1000, Thread::Preparer)));
        cpu.set_speed(0.0);
        assert_eq!(cpu.next_done(), None);
    }
}
