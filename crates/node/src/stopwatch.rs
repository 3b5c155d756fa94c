//! Times one thread's work.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Read it on the thread that started it.
pub(crate) struct Stopwatch {
    began: Instant,
    cpu_before: Duration,
}

impl Stopwatch {
    pub(crate) fn start() -> Self {
        Self { cpu_before: thread_cpu_time(), began: Instant::now() }
    }

    pub(crate) fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    /// Without the time that the thread waited for a core. Some kernels count CPU time in whole ticks, so it is
    /// capped by the time that has passed.
    pub(crate) fn cpu_time(&self) -> Duration {
        self.elapsed().min(thread_cpu_time().saturating_sub(self.cpu_before))
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
