//! One simulation of a large case, and the command line that repeats it.

use std::fmt;

use anyhow::{Context, Result};
use scenario::{Overrides, Scenario};
use sim::suites::Trial;
use sim::{Costs, Machines, Options};

use crate::card::Workload;
use crate::cases::{Case, FULL_NODES};

const CORES_PER_MACHINE: u32 = 8;
/// Of each node, in all cases but one.
const USUAL_CORES: f64 = 0.5;

/// How much CPU the nodes have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Cpu {
    /// The scenario's own cores at the default prices.
    Ample,
    /// Shared machines, with their prices times this factor.
    Short(f64),
    /// Virtual machines as they were measured, of which some lose over half their time to other tenants.
    Stalled,
}

/// Nodes on shared machines.
struct Crowd {
    prices: &'static str,
    machines: Machines,
    factor: f64,
}

impl Crowd {
    /// At full size, the cluster that was measured. A smaller network has less work for each node, and is as short
    /// of CPU with half as many cores for each. A case that is written for more than the usual cores lacks the same share
    /// of them, since its signers would else sign nothing in time.
    fn of(scenario: &Scenario, cpu: Cpu) -> Option<Self> {
        let nodes = scenario.operators.nodes;
        let fewer = (scenario.operators.cores / USUAL_CORES).max(1.0) as u32;
        let (prices, per_machine, factor) = match cpu {
            Cpu::Ample => return None,
            Cpu::Short(factor) if nodes >= FULL_NODES => ("fitted", 20 / fewer, factor),
            Cpu::Short(factor) => ("crowded", 40 / fewer, factor),
            Cpu::Stalled => ("busy-cluster", 20, 1.0),
        };
        let count = nodes.div_ceil(per_machine);
        let cores = f64::from(nodes * CORES_PER_MACHINE) / f64::from(per_machine * count);
        Some(Crowd { prices, machines: Machines { count: count as usize, cores }, factor })
    }
}

/// `Display` gives the `sealcast sim` line that repeats it, from the root of the repository.
pub(crate) struct Run {
    case: &'static Case,
    overrides: Overrides,
    scenario: Scenario,
    crowd: Option<Crowd>,
}

impl Run {
    pub(crate) fn new(case: &'static Case, workload: Workload, cpu: Cpu) -> Result<Self> {
        let overrides = case.overrides(workload.seed, workload.nodes)?;
        let scenario = case.scenario(&overrides)?;
        let crowd = Crowd::of(&scenario, cpu);
        Ok(Run { case, overrides, scenario, crowd })
    }

    /// Simulates it on the current thread pool.
    pub(crate) fn trial(&self) -> Result<Trial> {
        let mut options = Options::default();
        if let Some(crowd) = &self.crowd {
            options.costs = Costs::named(crowd.prices).context("unknown prices")?.times(crowd.factor);
            options.machines = Some(crowd.machines);
        }
        Ok(Trial::run(self.scenario.clone(), &options))
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "sealcast sim {} --seed {}", self.case.path, self.scenario.seed)?;
        self.overrides.set.iter().try_for_each(|change| write!(f, " --set {change}"))?;
        if let Some(Crowd { prices, machines, factor }) = &self.crowd {
            write!(f, " --costs {prices} --machines {}x{}", machines.count, machines.cores)?;
            if *factor != 1.0 {
                write!(f, " --cost-factor {factor}")?;
            }
        }
        Ok(())
    }
}
