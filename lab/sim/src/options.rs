//! How a run is simulated, beyond what its scenario says.

use check::record::Strategy;
use protocol::CommitteeIndex;
use types::Slot;

use super::Costs;

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct Options {
    /// How votes travel: `Grid`, or `Naive` for comparison.
    pub strategy: Strategy,
    /// In place of each node's own cores.
    pub machines: Option<Machines>,
    /// What work costs.
    pub costs: Costs,
    /// Whether to count bytes by kind of item, which takes longer.
    pub breakdown: bool,
    /// The one node whose costs are counted, in place of all.
    pub only_node: Option<u32>,
    /// The duty whose every step is written down.
    pub trace: Option<(Slot, CommitteeIndex)>,
}

impl Options {
    /// With the prices that the fault tests were written against. They never change, so neither does a test's timing.
    pub fn first_round() -> Self {
        Options { costs: Costs::named("first-round").expect("it is built in"), ..Options::default() }
    }
}

impl Default for Options {
    fn default() -> Self {
        Options {
            strategy: Strategy::Grid,
            machines: None,
            costs: Costs::default(),
            breakdown: false,
            only_node: None,
            trace: None,
        }
    }
}

/// Machines that take the place of the scenario's `cores`. Nodes are dealt to them as a devnet deals them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Machines {
    /// How many there are.
    pub count: usize,
    /// The cores of each.
    pub cores: f64,
}
