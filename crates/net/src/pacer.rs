//! Holds what is to be sent to the uplink's rate, so that the queue is here, where it can be ordered and pruned, and
//! not in a modem. Higher priorities leave first, and within one, whatever expires first. Nothing leaves late.

use std::collections::BTreeMap;
use std::time::Duration;

use strum::EnumCount;

use crate::quota::{Quota, Rate};

/// The queue holds this much of the uplink's time. A vote has less.
const MAX_QUEUED: Duration = Duration::from_secs(2);
/// When behind, wake for a few datagrams at a time.
const LEAST_WAIT: Duration = Duration::from_millis(1);

/// What leaves first when the uplink is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount)]
pub enum Priority {
    /// Before all else.
    High,
    /// When nothing of high priority waits.
    Normal,
    /// When nothing else waits.
    Low,
}

/// What a node may send, counting the headers of IP and UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uplink {
    /// The steady rate.
    pub bits_per_second: u64,
    /// What may leave at once after a rest.
    pub burst_bytes: u64,
}

impl Uplink {
    /// With a burst of 20 ms. From 100 Mbit/s on, that lets 195 full datagrams leave with no delay.
    pub const fn megabits(per_second: u32) -> Self {
        Self::bits(per_second as u64 * 1_000_000)
    }

    /// The same, for any rate.
    pub const fn bits(bits_per_second: u64) -> Self {
        Self { bits_per_second, burst_bytes: bits_per_second / 8 / 50 }
    }
}

/// Items that wait for the uplink. All times are by a steady clock.
pub struct Pacer<T> {
    rate: Rate,
    quota: Quota,
    queues: [Queue<T>; Priority::COUNT],
    pushed: u64,
    dropped: u64,
}

struct Queue<T> {
    /// By expiry, and then in order of arrival.
    items: BTreeMap<(Duration, u64), (u64, T)>,
    bytes: u64,
}

impl<T> Queue<T> {
    fn pop(&mut self) -> Option<T> {
        let (_, (bytes, item)) = self.items.pop_first()?;
        self.bytes -= bytes;
        Some(item)
    }
}

impl<T> Pacer<T> {
    /// An empty queue, with its whole burst to spend.
    pub fn new(uplink: Uplink) -> Self {
        let rate = Rate { per_second: uplink.bits_per_second / 8, burst: uplink.burst_bytes };
        let queues = std::array::from_fn(|_| Queue { items: BTreeMap::new(), bytes: 0 });
        Self { rate, quota: Quota::default(), queues, pushed: 0, dropped: 0 }
    }

    /// Queues an item that takes `bytes` on the wire, to leave no later than `expires`. A full queue drops items of
    /// lower priority to make room, or else gives this one back.
    pub fn push(
        &mut self,
        now: Duration,
        item: T,
        bytes: usize,
        priority: Priority,
        expires: Duration,
    ) -> Result<(), T> {
        self.expire(now);
        while self.rate.time_for(self.bytes_down_to(Priority::Low)) > MAX_QUEUED {
            if self.queues[priority as usize + 1..].iter_mut().rev().find_map(Queue::pop).is_none() {
                return Err(item);
            }
            self.dropped += 1;
        }
        self.pushed += 1;
        let queue = &mut self.queues[priority as usize];
        queue.items.insert((expires, self.pushed), (bytes as u64, item));
        queue.bytes += bytes as u64;
        Ok(())
    }

    /// The next item that may leave now.
    pub fn pop(&mut self, now: Duration) -> Option<T> {
        self.expire(now);
        let queue = self.queues.iter_mut().find(|queue| !queue.items.is_empty())?;
        let (_, &(bytes, _)) = queue.items.first_key_value()?;
        if self.quota.spend(self.rate, bytes, now) { queue.pop() } else { None }
    }

    /// When to call [`pop`](Self::pop) again, if anything waits.
    pub fn next_due(&self, now: Duration) -> Option<Duration> {
        let wait = self.quota.wait(self.rate, 0, now);
        let waiting = self.queues.iter().any(|queue| !queue.items.is_empty());
        waiting.then(|| if wait.is_zero() { now } else { now + wait.max(LEAST_WAIT) })
    }

    /// How long an item of this priority would wait behind all that is queued. Zero while the uplink keeps up.
    pub fn backlog(&self, now: Duration, priority: Priority) -> Duration {
        self.quota.wait(self.rate, self.bytes_down_to(priority), now)
    }

    /// Replaces [`Uplink::burst_bytes`].
    pub(crate) fn set_burst(&mut self, bytes: u64) {
        self.rate.burst = bytes;
    }

    /// Counts bytes that have left beside the items.
    pub(crate) fn charge(&mut self, now: Duration, bytes: usize) {
        self.quota.charge(self.rate, bytes as u64, now);
    }

    /// How many items have expired or had to make room since the last call.
    pub fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.dropped)
    }

    fn bytes_down_to(&self, priority: Priority) -> u64 {
        self.queues[..=priority as usize].iter().map(|queue| queue.bytes).sum()
    }

    fn expire(&mut self, now: Duration) {
        for queue in &mut self.queues {
            while queue.items.first_key_value().is_some_and(|(&(expires, _), _)| expires < now) {
                queue.pop();
                self.dropped += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{High, Low, Normal};
    use super::*;

    const START: Duration = Duration::ZERO;
    /// A millisecond of 10 Mbit/s.
    const BYTES: usize = 1250;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn filled(megabits: u32, count: u32, priority: Priority, expires: Duration) -> Pacer<u32> {
        let mut pacer = Pacer::new(Uplink::megabits(megabits));
        (0..count).for_each(|item| pacer.push(START, item, BYTES, priority, expires).unwrap());
        pacer
    }

    /// Each item, and when it left.
    fn drain(pacer: &mut Pacer<u32>) -> Vec<(u32, Duration)> {
        let (mut now, mut left) = (START, Vec::new());
        while let Some(due) = pacer.next_due(now) {
            now = due;
            left.extend(std::iter::from_fn(|| pacer.pop(now)).map(|item| (item, now)));
        }
        left
    }

    #[test]
    fn a_fast_link_adds_no_delay_to_a_wave() {
        let mut pacer = filled(100, 140, Normal, ms(1000));
        assert_eq!(pacer.backlog(START, Normal), Duration::ZERO);
        assert_eq!(drain(&mut pacer), (0..140).map(|item| (item, START)).collect::<Vec<_>>());
    }

    #[test]
    fn a_slow_link_is_kept_full_and_no_fuller() {
        let mut pacer = filled(10, 500, Normal, ms(1000));
        assert_eq!(pacer.backlog(START, Normal).as_millis(), 480);
        assert_eq!(pacer.backlog(START, High), Duration::ZERO);
        let left = drain(&mut pacer);
        assert_eq!(left.len(), 500);
        for (item, at) in left {
            assert_eq!(at, ms(u64::from(item).saturating_sub(19)));
        }
    }

    #[test]
    fn what_cannot_leave_in_time_is_dropped() {
        let mut pacer = filled(10, 500, Normal, ms(100));
        assert_eq!((drain(&mut pacer).len(), pacer.take_dropped()), (120, 380));
    }

    #[test]
    fn priority_goes_first_and_then_expiry() {
        let mut pacer = Pacer::new(Uplink::megabits(10));
        for (item, priority, expires) in [(3, Low, 1), (2, Normal, 9), (1, Normal, 5), (0, High, 9)] {
            pacer.push(START, item, BYTES, priority, ms(expires)).unwrap();
        }
        assert_eq!(drain(&mut pacer), [0, 1, 2, 3].map(|item| (item, START)));
    }

    #[test]
    fn a_full_queue_makes_room_only_for_a_higher_priority() {
        let mut pacer = filled(10, 2001, Normal, ms(9000));
        assert_eq!(pacer.push(START, 7, BYTES, Normal, ms(9000)), Err(7));
        assert_eq!(pacer.push(START, 7, BYTES, High, ms(9000)), Ok(()));
        assert_eq!((pacer.pop(START), pacer.take_dropped()), (Some(7), 1));
    }
}
