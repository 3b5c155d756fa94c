//! By what factor all prices can rise before the first miss.

use std::fmt;

use anyhow::Result;
use serde::{Deserialize, Serialize};

/// The factors that are tried are 9% apart.
const STEPS_PER_DOUBLING: f64 = 8.0;
/// From a quarter to four times the prices, which takes five runs.
const STEPS_EACH_WAY: i32 = 16;

/// Two neighbouring factors. One is `None` if the search ran off that end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Headroom {
    /// The highest factor that was tried and had no miss.
    pub(crate) holds: Option<f64>,
    /// The lowest that had one.
    pub(crate) misses: Option<f64>,
}

impl Headroom {
    /// Bisects, and so assumes that a run which misses also does at higher prices.
    pub(crate) fn search(mut holds_at: impl FnMut(f64) -> Result<bool>) -> Result<Self> {
        let (mut low, mut high, mut found) = (-STEPS_EACH_WAY, STEPS_EACH_WAY, Headroom::default());
        while high - low > 1 {
            let step = low.midpoint(high);
            let factor = ((f64::from(step) / STEPS_PER_DOUBLING).exp2() * 100.0).round() / 100.0;
            if holds_at(factor)? {
                (low, found.holds) = (step, Some(factor));
            } else {
                (high, found.misses) = (step, Some(factor));
            }
        }
        Ok(found)
    }
}

impl fmt::Display for Headroom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.holds, self.misses) {
            (Some(holds), Some(_)) => write!(f, "x{holds:.2}"),
            (Some(holds), None) => write!(f, "x{holds:.2} or more"),
            (None, misses) => write!(f, "under x{:.2}", misses.unwrap_or_default()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_runs_find_the_limit_or_say_that_it_is_out_of_range() {
        for (limit, shown) in [(1.25, "x1.19"), (0.8, "x0.77"), (0.1, "under x0.27"), (9.0, "x3.67 or more")]
        {
            let mut runs = 0;
            let found = Headroom::search(|factor| {
                runs += 1;
                Ok(factor <= limit)
            });
            assert_eq!((found.unwrap().to_string().as_str(), runs), (shown, 5));
        }
    }
}
