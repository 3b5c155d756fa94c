//! How urgent work gets its CPU: from idle cores if there are any, and else ahead of other threads.

use std::sync::LazyLock;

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
    fn cores_are_idle_only_if_the_kernel_counts_fewer_running_threads() {
        assert_eq!(idle_of(8, "9.10 7.00 3.52 3/612 40211\n"), Some(5));
        assert_eq!(idle_of(8, "0.10 0.20 0.30 20/612 40211\n"), None);
        assert_eq!(idle_of(8, "0.00 0.00 0.00 0/0 0\n"), None);
        assert_eq!(idle_of(8, ""), None);
    }
}
