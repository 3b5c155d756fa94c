//! What the launcher and its nodes agree on. The launcher writes it down once, and each node reads it.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use chain::{KeyTable, Network, RegistrySection, Roster, RosterNode, Spec};
use check::record::Strategy;
use libp2p::Multiaddr;
use libp2p::multiaddr::Protocol;
use node::identity::{self, Identity};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::folders::Folders;
use super::placement::Ports;
use crate::scenario::{Plan, Scenario, stream};

/// The decisions from which all else follows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// The text of the scenario, with the command line's changes made.
    pub(super) scenario: String,
    pub(super) strategy: Strategy,
    /// When slot 0 begins, in Unix seconds.
    pub(super) start: u64,
    pub(super) ports: Ports,
    /// The address on which this host's nodes listen for peers.
    pub(super) listen: IpAddr,
    pub(super) folders: Folders,
    pub(super) program: PathBuf,
}

/// A manifest, worked out.
pub(super) struct Setup {
    pub(super) plan: Plan,
    pub(super) spec: Spec,
    pub(super) clock: Clock,
    pub(super) strategy: Strategy,
    pub(super) ports: Ports,
    pub(super) listen: IpAddr,
    pub(super) folders: Folders,
    program: PathBuf,
}

impl Setup {
    /// `plan` must be that of the manifest's scenario.
    pub(super) fn new(manifest: Manifest, plan: Plan) -> Self {
        let Manifest { start, strategy, ports, listen, folders, program, .. } = manifest;
        let (spec, clock) = (plan.spec(start), Clock::starting_at(start));
        Self { plan, spec, clock, strategy, ports, listen, folders, program }
    }

    pub(super) fn load(path: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("{} is not the manifest of a running devnet", path.display());
        let manifest: Manifest =
            serde_json::from_slice(&std::fs::read(path).with_context(unusable)?).with_context(unusable)?;
        let plan = Plan::new(Scenario::parse(&manifest.scenario)?);
        Ok(Self::new(manifest, plan))
    }

    /// The argument list that starts a node.
    pub(super) fn command(&self, node: u32) -> Vec<String> {
        let (program, manifest) = (self.program.display(), self.folders.manifest());
        vec![program.to_string(), "lab-node".into(), manifest.display().to_string(), node.to_string()]
    }

    /// A node's identity, which anyone who has the seed can derive. Ids past the plan's nodes are strangers.
    pub(super) fn identity(&self, node: u32) -> Identity {
        identity::from_secret(stream(self.plan.scenario.seed, "identity", node.into()).random())
    }

    /// The strategy, as a node's settings name it.
    pub(super) fn strategy_name(&self) -> node::StrategyName {
        self.strategy.to_string().parse().expect("the launcher offers only strategies that nodes run")
    }

    /// Where a node on the host at `ip` takes connections from peers.
    pub(super) fn p2p_address(&self, node: u32, ip: IpAddr) -> Multiaddr {
        Multiaddr::from(ip).with(Protocol::Tcp(self.ports.p2p(node)))
    }

    /// The network, with each node at the address that `ip_of` gives, and the keys of `table` at `keys`.
    pub(super) fn network(
        &self,
        keys: &Path,
        table: &KeyTable,
        ip_of: impl Fn(u32) -> IpAddr,
    ) -> anyhow::Result<Network> {
        let scenario = &self.plan.scenario;
        let entry = |node| RosterNode {
            peer_id: identity::peer_id(&self.identity(node)),
            address: self.p2p_address(node, ip_of(node)),
            region: self.plan.region_of(node).map(String::from),
            active: true,
        };
        let nodes: Vec<_> = (0..scenario.operators.nodes).map(entry).collect();
        // The signer's settings are no part of the network file.
        let mut protocol = scenario.protocol.clone();
        protocol.retain(|key, _| !["early_memberships", "min_batch"].contains(&key));
        Ok(Network {
            name: scenario.name.clone(),
            spec: self.spec.clone(),
            development: self.plan.dev_chain(),
            registry: RegistrySection::new(keys, table, self.plan.validators().runs()),
            roster: Roster::try_from(nodes).map_err(anyhow::Error::msg)?,
            protocol,
        })
    }
}
