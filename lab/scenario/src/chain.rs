//! The chain that a plan runs on.

use std::sync::Arc;

use chain::{DevChain, Validators};
use protocol::Topology;
use types::{NodeId, Spec};

use super::{Homes, Plan};

impl Plan {
    /// The chain's constants, with slot 0 beginning at this Unix second.
    pub fn spec(&self, genesis_time: u64) -> Spec {
        let (chain, larchmont) = (&self.scenario.chain, Spec::larchmont());
        let committee_size =
            u64::from(chain.validators).div_ceil(u64::from(chain.committees) * chain.slots_per_epoch);
        Spec {
            genesis_time,
            slot_ms: chain.slot_ms,
            slots_per_epoch: chain.slots_per_epoch,
            committees_per_slot: chain.committees,
            max_validators_per_committee: larchmont
                .max_validators_per_committee
                .max((committee_size as u32).next_power_of_two()),
            homes: match chain.homes {
                Homes::Operator => types::Homes::Operator,
                Homes::Index => types::Homes::Index,
            },
            ..larchmont
        }
    }

    /// Seeds and values. In every slot it knows as many values as any phase votes for.
    pub fn dev_chain(&self) -> DevChain {
        let heads = self.scenario.phases.iter().map(|phase| &phase.heads).chain([&self.scenario.votes.heads]);
        let values = heads.flatten().map(Vec::len).max().unwrap_or(1);
        DevChain { seed: self.scenario.seed, values: values as u32 }
    }

    /// The registry, without keys.
    pub fn validators(&self) -> Validators {
        Validators::new(self.recorded_operators())
    }

    /// The name of a node's region, if the scenario has regions.
    pub fn region_of(&self, node: u32) -> Option<&str> {
        self.regions.get(self.nodes[node as usize].region).map(String::as_str)
    }

    /// The rows and homes under `strategy`. Only the grid has more than one.
    pub fn homes(&self, strategy: check::record::Strategy) -> protocol::Homes {
        let roster = NodeId::all(self.scenario.operators.nodes);
        let topology = match strategy {
            check::record::Strategy::Grid => Topology::new(
                roster.map(|node| (node, self.region_of(node.0))),
                self.scenario.settings().grid.shape(),
            ),
            _ => baselines::gossip::one_row(roster),
        };
        protocol::Homes::new(Arc::new(topology), self.recorded_operators().collect())
    }

    fn recorded_operators(&self) -> impl Iterator<Item = Option<NodeId>> {
        let recorded = self.scenario.chain.homes == Homes::Operator;
        self.operator_of_each_validator().into_iter().map(move |node| recorded.then_some(NodeId(node)))
    }
}
