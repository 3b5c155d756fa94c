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
    // Off by default. It shows misses of a crowded box that nodes with cores of their own do not have
    // (`journal/junk-on-real-nodes.md`). It is off because operators do not share a machine. Turn it on to compare
    // with a devnet's run; `journal/simulator.md` has the errors that were measured so.
    pub machines: Option<Machines>,
    /// What work costs.
    pub costs: Costs,
    /// Whether to count frames and bytes by their cause, which takes longer.
    // Off by default. It shows where CPU and bytes go. It is off because it slows the run; by how much was not
    // measured. Turn it on to explain a cost. No journal entry is about it; `journal/naive-merging.md` uses it.
    pub breakdown: bool,
    /// The one node whose costs are counted, in place of all.
    pub only_node: Option<u32>,
    /// The duty whose every step is written down.
    // Off by default. It shows why a vote was missed; there is no gain to measure. It is off because it needs a duty
    // to be named. Turn it on for one that a report lists as missed. No journal entry is about it;
    // `journal/seeds-traced.md` has such inquiries.
    pub trace: Option<(Slot, CommitteeIndex)>,
    /// How many of each slot's misses are traced, and how many of the late votes that it lost.
    // Off by default. It shows a miss's cause without a second run. It is off because it keeps all nodes' steps for two
    // more slots, at a cost that was not measured. Turn it on for a run that misses. See `journal/mending-the-laboratory.md`.
    pub trace_misses: usize,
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
            trace_misses: 0,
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
