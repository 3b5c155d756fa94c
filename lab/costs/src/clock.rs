//! CPU time, in microseconds.

use std::hint::black_box;
use std::thread;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// What this thread or this process has used so far.
pub(crate) fn used(by: ClockId) -> f64 {
    Duration::try_from(clock_gettime(by)).unwrap_or_default().as_secs_f64() * 1e6
}

/// What `work` costs this thread: the median of nine rounds of some 10 ms.
pub(crate) fn cost_of<T>(mut work: impl FnMut() -> T) -> f64 {
    let mut round = |repeats: u32| {
        let start = used(ClockId::ThreadCPUTime);
        (0..repeats).for_each(|_| drop(black_box(work())));
        (used(ClockId::ThreadCPUTime) - start) / f64::from(repeats)
    };
    let repeats = (10_000.0 / round(1)).clamp(1.0, 10_000.0) as u32;
    let mut rounds = [(); 9].map(|()| round(repeats));
    rounds.sort_by(f64::total_cmp);
    rounds[4]
}

/// The mean of what `measure` finds when every core runs it at once.
pub(crate) fn on_every_core(measure: impl Fn() -> f64 + Sync) -> f64 {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    // The rounds before and after keep the other cores busy meanwhile.
    let middle_round = || [(); 9].map(|()| measure())[4];
    thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(middle_round)).collect();
        threads.into_iter().map(|it| it.join().expect("it ran alone before")).sum::<f64>() / cores as f64
    })
}
