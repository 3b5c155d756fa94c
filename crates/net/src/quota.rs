//! A token bucket, kept as the one moment at which it will be full again.

use std::time::Duration;

/// How fast a [`Quota`] fills.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    /// In any unit, which costs are then given in.
    pub per_second: u64,
    /// What may be spent at once after a rest.
    pub burst: u64,
}

impl Rate {
    /// With a second's worth as its burst.
    pub const fn per_second(per_second: u64) -> Self {
        Self { per_second, burst: per_second }
    }

    pub(crate) fn time_for(self, cost: u64) -> Duration {
        Duration::from_nanos(cost.saturating_mul(1_000_000_000) / self.per_second.max(1))
    }
}

/// Full at first. Times are by a steady clock, from any origin.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quota {
    full_at: Duration,
}

impl Quota {
    /// Spends `cost` if anything is left, going into debt if need be, so that no cost is too large ever to pass.
    #[must_use]
    pub fn spend(&mut self, rate: Rate, cost: u64, now: Duration) -> bool {
        let allowed = self.wait(rate, 0, now).is_zero();
        if allowed {
            self.charge(rate, cost, now);
        }
        allowed
    }

    /// Spends `cost` whether anything is left or not.
    pub fn charge(&mut self, rate: Rate, cost: u64, now: Duration) {
        self.full_at = self.full_at.max(now).saturating_add(rate.time_for(cost));
    }

    /// Cuts the debt to what is paid off within `longest`.
    pub(crate) fn forgive(&mut self, rate: Rate, longest: Duration, now: Duration) {
        self.full_at -= self.wait(rate, 0, now).saturating_sub(longest);
    }

    /// How long until something is left, if `ahead` is spent first.
    pub fn wait(&self, rate: Rate, ahead: u64, now: Duration) -> Duration {
        let debt = self.full_at.saturating_sub(now) + rate.time_for(ahead);
        debt.saturating_sub(rate.time_for(rate.burst.saturating_sub(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_and_then_the_rate_however_long_the_rest_was() {
        let (mut quota, rate) = (Quota::default(), Rate { per_second: 10, burst: 4 });
        let mut spent_at =
            |millis| (0..99).filter(|_| quota.spend(rate, 1, Duration::from_millis(millis))).count();
        assert_eq!([0, 99, 100, 300, 60_000].map(&mut spent_at), [4, 0, 1, 2, 4]);
    }
}
