//! The plan: every draw of a scenario.

use std::ops::Range;
use std::time::Duration;

use types::{Slot, ValidatorIndex};

use super::draw::{deal, stream};
use super::operators::{draw_operators, signers};
use super::{AttackWindow, FaultWindow, Operator, Scenario, SignerPlan};

/// Everything that a scenario's seed decides.
///
/// Slots count from 0, the first warm-up slot, and times are from its start. Nodes are numbered
/// listed operators first, then the unlisted, and then builders.
#[derive(Clone, Debug)]
pub struct Plan {
    /// What it was drawn from.
    pub scenario: Scenario,
    /// The regions' names, in alphabetical order; empty if the scenario has none.
    pub regions: Vec<String>,
    /// All nodes, by id.
    pub nodes: Vec<NodePlan>,
    /// The operators, by the id of their node.
    pub operators: Vec<Operator>,
    /// Signer `i` is operator `i`'s, on its own node. Second signers for split keys follow.
    pub signers: Vec<SignerPlan>,
    /// Each occurrence of each fault, in order of their start.
    pub faults: Vec<FaultWindow>,
    /// Each occurrence of each attack, in order of their start.
    pub attacks: Vec<AttackWindow>,
    round_trips: Vec<Vec<Duration>>,
}

/// One node.
#[derive(Clone, Debug, PartialEq)]
pub struct NodePlan {
    /// An index into [`Plan::regions`], or 0 if there are none.
    pub region: usize,
    /// Whether it is a builder, and so not on the roster.
    pub builder: bool,
    /// Whether it is behind a NAT.
    pub unreachable: bool,
    /// Its CPU, in the simulator.
    pub cores: f64,
    /// Its signers, as indices into [`Plan::signers`]; its own operator's is the first.
    pub signers: Vec<usize>,
    /// Indices into [`Plan::faults`] of the windows that name it.
    pub faults: Vec<usize>,
    /// The start of its first attack. From then on it is not honest, and nor are its keys.
    pub hostile_from: Option<Duration>,
}

impl Plan {
    /// Makes the draws of a validated scenario.
    pub fn new(scenario: Scenario) -> Self {
        let operators = draw_operators(&scenario);
        let signers = signers(&operators);
        let mut plan = Self {
            regions: scenario.network.regions.keys().cloned().collect(),
            nodes: draw_nodes(&scenario, &signers),
            round_trips: round_trips(&scenario),
            operators,
            signers,
            faults: Vec::new(),
            attacks: Vec::new(),
            scenario,
        };
        plan.draw_unreachable();
        plan.draw_signers();
        plan.draw_windows();
        plan
    }

    /// The length of a slot.
    pub fn slot_length(&self) -> Duration {
        Duration::from_millis(self.scenario.chain.slot_ms)
    }

    /// When `slot` begins.
    pub fn slot_start(&self, slot: Slot) -> Duration {
        Duration::from_millis(self.scenario.chain.slot_ms * slot.0)
    }

    /// When this share of `slot` has passed.
    pub fn time_in(&self, slot: Slot, share: f64) -> Duration {
        self.slot_start(slot) + self.slot_length().mul_f64(share)
    }

    /// The slots that are scored. Those before them are the warm-up.
    pub fn scored_slots(&self) -> Range<Slot> {
        let first = Slot(self.scenario.warmup_slots);
        first..first + self.scenario.slots
    }

    /// When the last slot ends.
    pub fn end(&self) -> Duration {
        self.slot_start(self.scored_slots().end)
    }

    /// The round trip between two nodes, without jitter.
    pub fn round_trip(&self, a: u32, b: u32) -> Duration {
        self.round_trips[self.nodes[a as usize].region][self.nodes[b as usize].region]
    }

    /// Round trips between regions, by their indices.
    pub fn round_trips(&self) -> &[Vec<Duration>] {
        &self.round_trips
    }

    /// The keys of all signers at `node`, in ascending order.
    pub fn keys_at(&self, node: u32) -> Vec<ValidatorIndex> {
        let signers = self.nodes[node as usize].signers.iter().map(|index| &self.signers[*index]);
        let mut keys: Vec<_> = signers.flat_map(|signer| signer.validators.iter().copied()).collect();
        keys.sort_unstable();
        keys
    }

    /// Each validator's operator, by validator index.
    pub fn operator_of_each_validator(&self) -> Vec<u32> {
        let mut owners = vec![0; self.scenario.chain.validators as usize];
        for (id, operator) in (0..).zip(&self.operators) {
            operator.validators().for_each(|validator| owners[validator.index()] = id);
        }
        owners
    }
}

fn draw_nodes(scenario: &Scenario, signers: &[SignerPlan]) -> Vec<NodePlan> {
    let operators = &scenario.operators;
    let mut shares: Vec<f64> = scenario.network.regions.values().copied().collect();
    if shares.is_empty() {
        shares.push(1.0);
    }
    let mut nodes = Vec::new();
    for (builder, count) in [(false, operators.nodes), (true, operators.builders)] {
        let regions = deal(stream(scenario.seed, "regions", builder.into()), &shares, count);
        nodes.extend(regions.into_iter().map(|region| NodePlan {
            region,
            builder,
            unreachable: false,
            cores: operators.cores,
            signers: Vec::new(),
            faults: Vec::new(),
            hostile_from: None,
        }));
    }
    for (index, signer) in signers.iter().enumerate() {
        let node = &mut nodes[signer.node as usize];
        node.signers.push(index);
        node.cores += operators.cores_per_1000_validators * signer.validators.len() as f64 / 1000.0;
    }
    nodes
}

fn round_trips(Scenario { network, .. }: &Scenario) -> Vec<Vec<Duration>> {
    if network.regions.is_empty() {
        return vec![vec![Duration::ZERO]];
    }
    let between = |a: &String, b: &String| {
        let given = |a, b| network.rtt_ms.get(&format!("{a}-{b}"));
        Duration::from_secs_f64(given(a, b).or(given(b, a)).unwrap_or(&0.0) / 1e3)
    };
    network.regions.keys().map(|a| network.regions.keys().map(|b| between(a, b)).collect()).collect()
}
