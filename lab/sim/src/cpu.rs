//! A node's CPU, shared among its threads.
//!
//! Busy threads share the node's cores by weight, and none gets more than one core.

use super::Micros;

/// A thread of the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Thread {
    Network,
    Checker,
    Signer,
    /// Prepares the next slot, at low priority.
    Preparer,
}

const THREADS: [Thread; 4] = [Thread::Network, Thread::Checker, Thread::Signer, Thread::Preparer];
const WEIGHTS: [f64; 4] = [1.0, 1.0, 1.0, 0.33];

#[derive(Debug)]
pub(super) struct Cpu {
    cores: f64,
    /// 1 when healthy, less when slowed, 0 when paused.
    speed: f64,
    /// Microseconds of one core that each thread's job still needs.
    left: [Option<f64>; 4],
    rates: [f64; 4],
    as_of: Micros,
}

impl Cpu {
    pub(super) fn new(cores: f64) -> Self {
        Cpu { cores, speed: 1.0, left: [None; 4], rates: [0.0; 4], as_of: 0 }
    }

    /// Lets time pass. The other methods act at the time last given here.
    pub(super) fn advance(&mut self, now: Micros) {
        let passed = (now - self.as_of) as f64;
        for (left, rate) in self.left.iter_mut().zip(self.rates) {
            *left = left.map(|left| (left - passed * rate).max(0.0));
        }
        self.as_of = now;
    }

    pub(super) fn set_speed(&mut self, speed: f64) {
        self.speed = speed;
        self.share_out();
    }

    pub(super) fn is_idle(&self, thread: Thread) -> bool {
        self.left[thread as usize].is_none()
    }

    /// Gives a thread `work` more to do.
    pub(super) fn start(&mut self, thread: Thread, work: f64) {
        *self.left[thread as usize].get_or_insert(0.0) += work;
        self.share_out();
    }

    /// The share of one core that a busy thread now gets.
    pub(super) fn rate(&self, thread: Thread) -> f64 {
        self.rates[thread as usize]
    }

    /// Which job ends next, and when, if nothing changes.
    pub(super) fn next_done(&self) -> Option<(Micros, Thread)> {
        let running = (0..THREADS.len()).filter(|index| self.rates[*index] > 0.0);
        let end = |index: usize| {
            Some((self.as_of + (self.left[index]? / self.rates[index]).round() as Micros, THREADS[index]))
        };
        running.filter_map(end).min_by_key(|(at, _)| *at)
    }

    pub(super) fn finish(&mut self, thread: Thread) {
        self.left[thread as usize] = None;
        self.share_out();
    }

    /// The heaviest threads are served first, so that what they cannot use falls to the lighter.
    fn share_out(&mut self) {
        let weights: [f64; 4] = std::array::from_fn(|index| self.left[index].map_or(0.0, |_| WEIGHTS[index]));
        let mut cores = self.cores;
        for (index, weight) in weights.iter().enumerate() {
            let share = if *weight > 0.0 {
                (cores * weight / weights[index..].iter().sum::<f64>()).min(1.0)
            } else {
                0.0
            };
            self.rates[index] = share * self.speed;
            cores -= share;
        }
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
