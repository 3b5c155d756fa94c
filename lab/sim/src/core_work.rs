//! The core's own work, counted so that one seed always gives one result, and priced like all other work.

use std::ops::AddAssign;

use crate::{Costs, stand_in};

/// How often a core did each thing that its time depends on.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CoreWork {
    /// Turns, inputs, checked claims, outputs, set operations, bitsets made and words passed over: the things whose
    /// prices are fitted to the core's real time, in the order of [`Costs::of_the_core`].
    pub steps: [f64; 7],
    /// Signatures added or subtracted.
    pub additions: f64,
    /// Signatures compressed.
    pub compressions: f64,
}

impl CoreWork {
    /// Forgets what this thread has counted so far.
    pub(crate) fn begin() {
        types::meter::take();
        stand_in::take_counts();
    }

    /// One turn's work: these, and what this thread has counted since [`CoreWork::begin`].
    pub(crate) fn end(inputs: usize, claims: usize, outputs: usize) -> Self {
        let (sets, (additions, compressions)) = (types::meter::take(), stand_in::take_counts());
        let steps =
            [1, inputs as u64, claims as u64, outputs as u64, sets.operations, sets.bitsets, sets.words];
        CoreWork {
            steps: steps.map(|count| count as f64),
            additions: additions as f64,
            compressions: compressions as f64,
        }
    }

    /// Microseconds of one core for the steps, which the simulator really takes.
    pub fn price_of_steps(&self, costs: &Costs) -> f64 {
        self.steps.iter().zip(costs.of_the_core()).map(|(count, price)| count * price).sum()
    }

    /// The same with the arithmetic on signatures, which it does not.
    pub(crate) fn price(&self, costs: &Costs) -> f64 {
        self.price_of_steps(costs) + self.additions * costs.add + self.compressions * costs.compress
    }
}

impl AddAssign for CoreWork {
    fn add_assign(&mut self, other: Self) {
        self.steps.iter_mut().zip(other.steps).for_each(|(ours, theirs)| *ours += theirs);
        self.additions += other.additions;
        self.compressions += other.compressions;
    }
}
