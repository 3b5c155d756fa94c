//! How urgent work gets its CPU: from idle cores if there are any, and else ahead of other threads.

use std::sync::LazyLock;
use std::thread;

/// So many memberships are worth a thread, to hash them or to verify them. It is about 60 ms of the latter.
///
/// With homes by index, 12,000 keys make 1,900 in every slot. One thread would still be at them when the votes are due.
pub const MEMBERSHIPS_PER_THREAD: usize = 64;

/// Does `work` on lots of at least `fewest` items, one for each idle core, and joins the results in order.
pub fn on_idle_cores<T: Sync, U: Send>(
    items: &[T],
    fewest: usize,
    work: impl Fn(&[T]) -> Vec<U> + Sync,
) -> Vec<U> {
    match items.len() / fewest {
        0 | 1 => work(items),
        most => on_threads(items, most.min(1 + idle_cores()), &work),
    }
}

/// On this thread and `threads - 1` new ones. A pool's would all wake, and spin before they slept again.
pub(crate) fn on_threads<T: Sync, U: Send>(
    items: &[T],
    threads: usize,
    work: &(impl Fn(&[T]) -> Vec<U> + Sync),
) -> Vec<U> {
    let (own, others) = items.split_at(items.len().div_ceil(threads));
    thread::scope(|scope| {
        let start = |some| thread::Builder::new().spawn_scoped(scope, move || work(some)).map_err(|_| some);
        let helpers = Vec::from_iter(others.chunks(own.len()).map(start));
        let mut results = work(own);
        for helper in helpers {
            results.extend(helper.map_or_else(work, |it| it.join().expect("the work does not panic")));
        }
        results
    })
}

/// How many more threads could run at this moment. Zero where the system does not tell.
///
/// On a busy machine, splitting work among threads costs CPU and saves no time.
pub fn idle_cores() -> usize {
    /// Within this process's affinity and quota.
    static ALLOWED: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    let load = (*ALLOWED > 1).then(|| std::fs::read_to_string("/proc/loadavg").ok()).flatten();
    load.and_then(|load| idle_of(*ALLOWED, &load)).unwrap_or(0)
}

/// Every running thread of the machine is taken to be on one of our cores.
fn idle_of(allowed: usize, load: &str) -> Option<usize> {
    let (running, _all) = load.split(' ').nth(3)?.split_once('/')?;
    // The caller is running, so zero comes from a sandbox that does not count.
    allowed.checked_sub(running.parse().ok().filter(|running| *running > 0)?)
}

/// Gives this thread, and those that it starts, three times the usual share of a busy core. That takes `CAP_SYS_NICE` or
/// a raised `RLIMIT_NICE`, as in our systemd units. Without them it keeps the usual share.
pub(crate) fn raise_priority() {
    // Elsewhere a priority is the whole process's.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(-5);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_thread_has_a_lot_and_the_results_keep_the_order_of_their_items() {
        let items = Vec::from_iter(0..23);
        for threads in 1..=5 {
            let done = on_threads(&items, threads, &|some| {
                Vec::from_iter(some.iter().map(|it| (*it, thread::current().id())))
            });
            assert_eq!(Vec::from_iter(done.iter().map(|it| it.0)), items);
            assert_eq!(done.chunk_by(|a, b| a.1 == b.1).count(), threads);
        }
    }

    #[test]
    fn cores_are_idle_only_if_the_kernel_counts_fewer_running_threads() {
        assert_eq!(idle_of(8, "9.10 7.00 3.52 3/612 40211\n"), Some(5));
        assert_eq!(idle_of(8, "0.10 0.20 0.30 20/612 40211\n"), None);
        assert_eq!(idle_of(8, "0.00 0.00 0.00 0/0 0\n"), None);
        assert_eq!(idle_of(8, ""), None);
    }
}
