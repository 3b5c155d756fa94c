//! One beat for all that a process looks at now and then. Waking a thread costs more than any such look, so they share it.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Periods that are multiples of this wake a thread no more often than it alone does.
pub const BEAT: Duration = Duration::from_millis(250);

/// Sleeps for at most `period`, until the next multiple of it since the first call.
pub async fn next_beat(period: Duration) {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    let (first, now) = (*FIRST, Instant::now());
    sleep_until(first + next_multiple(now - first, period)).await;
}

fn next_multiple(time: Duration, period: Duration) -> Duration {
    Duration::from_nanos_u128((time.as_nanos() + 1).next_multiple_of(period.as_nanos()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn looks_that_begin_apart_wake_together_and_none_wakes_twice_in_a_beat() {
        for (ms, beats) in [(750, 1), (999, 1), (570, 2), (0, 4)] {
            assert_eq!(next_multiple(Duration::from_millis(ms), beats * BEAT), 4 * BEAT);
        }
    }
}
