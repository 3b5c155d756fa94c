//! Puts a baseline in the place of a node's own core and transport.

use chain::Roster;
use node::{Core, Endpoint, Stack, Transport};
use protocol::Topology;
use types::{NodeId, Spec, ValidatorIndex};

use crate::aggregators::Aggregators;
use crate::gossip::{Baseline, Flat, Settings, Subnets, one_row};
use crate::gossipsub::Pubsub;
use crate::links::{Setup, WrapSocket};

/// `flat` or `subnets`, for one node.
pub struct BaselineStack {
    /// Which of the two.
    pub baseline: Baseline,
    /// The network's constants.
    pub spec: Spec,
    /// What can be tuned.
    pub settings: Settings,
    /// The node's validators, which have the interop keys.
    pub validators: Vec<ValidatorIndex>,
    /// Shapes traffic beneath noise and yamux.
    pub wrap_socket: Option<WrapSocket>,
}

impl Stack for BaselineStack {
    fn name(&self) -> &'static str {
        self.baseline.name()
    }

    fn topology(&self, roster: &Roster) -> Topology {
        one_row(roster.active().map(|(id, _)| id))
    }

    fn core(&self, node: Option<NodeId>) -> Core {
        match self.baseline {
            Baseline::Flat => Box::new(Flat::new(node, rand::random())),
            Baseline::Subnets => {
                Box::new(Subnets::new(node, self.spec.clone(), self.settings, rand::random()))
            }
        }
    }

    fn gives_receipts(&self) -> bool {
        false
    }

    fn transport(&self, endpoint: Endpoint<'_>) -> anyhow::Result<Box<dyn Transport>> {
        let aggregators = Aggregators::new(endpoint.node.chain().clone(), self.validators.clone());
        let setup = Setup::for_node(endpoint, self.wrap_socket.clone())?;
        Ok(Box::new(Pubsub::new(setup, self.baseline, &self.spec)?.serving(aggregators)))
    }
}
