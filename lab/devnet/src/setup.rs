//! What the launcher and its nodes agree on. The launcher writes it down once, and each node reads it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use bls::SecretKey;
use chain::stated::{Home, Statement, Unsigned};
use chain::{KeyTable, Network, RegistrySection, Roster, RosterChange, RosterNode};
use check::record::Strategy;
use multiaddr::Multiaddr;
use multiaddr::Protocol;
use node::identity::{self, Identity};
use rand::Rng;
use serde::{Deserialize, Serialize};
use types::{Slot, Spec};

use super::clock::{self, Clock};
use super::folders::Folders;
use super::placement::Ports;
use super::strategy::StrategyName;
use scenario::{Operator, Plan, Scenario, stream};

/// The decisions from which all else follows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// The text of the scenario, with the command line's changes made.
    pub(super) scenario: String,
    pub(super) strategy: StrategyName,
    /// When slot 0 begins, in Unix seconds.
    pub(super) start: u64,
    /// Whether the nodes go on after the plan's end, until they are stopped.
    pub(super) goes_on: bool,
    pub(super) ports: Ports,
    /// The time before slot 0 over which first dials are spread.
    pub(super) linking: Duration,
    /// Each host's address.
    pub(super) hosts: Vec<IpAddr>,
    pub(super) folders: Folders,
    pub(super) program: PathBuf,
}

/// A manifest, worked out.
pub(super) struct Setup {
    pub(super) plan: Plan,
    pub(super) spec: Spec,
    pub(super) clock: Clock,
    pub(super) strategy: StrategyName,
    pub(super) goes_on: bool,
    pub(super) ports: Ports,
    pub(super) linking: Duration,
    /// Each node's host.
    pub(super) host_of: Vec<u32>,
    hosts: Vec<IpAddr>,
    pub(super) folders: Folders,
    program: PathBuf,
}

impl Setup {
    /// `plan` must be that of the manifest's scenario.
    pub(super) fn new(manifest: Manifest, plan: Plan) -> Self {
        let Manifest { start, strategy, goes_on, ports, linking, hosts, folders, program, .. } = manifest;
        let (spec, clock) = (plan.spec(start), Clock::starting_at(start));
        let host_of = plan.deal(hosts.len());
        Self { plan, spec, clock, strategy, goes_on, ports, linking, host_of, hosts, folders, program }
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

    /// The slot by the true clock; `None` before slot 0.
    pub(super) fn slot_now(&self) -> Option<Slot> {
        self.spec.slot_at(Duration::from_micros(clock::now()))
    }

    /// Whether signers are asked to vote in this slot.
    pub(super) fn has_votes(&self, slot: Slot) -> bool {
        self.goes_on || slot < self.plan.scored_slots().end
    }

    /// When the records of a run that goes on are closed. Any other is stopped before then.
    pub(super) fn records_end(&self) -> Duration {
        self.plan.end() + self.plan.slot_length()
    }

    /// Whether that time has come.
    pub(super) fn is_past_records(&self) -> bool {
        self.goes_on && self.clock.until(self.records_end()).is_zero()
    }

    /// The strategy, as the checker names it.
    pub(super) fn judged_as(&self) -> Strategy {
        self.strategy.judged_as()
    }

    /// Whether the nodes talk by datagrams, and not over links.
    pub(super) fn sends_datagrams(&self) -> bool {
        self.strategy.baseline().is_none()
    }

    /// How far the hosts' own clocks may differ. Each dates its records by its own.
    pub(super) fn clock_spread(&self) -> Duration {
        Duration::from_millis(if self.hosts.len() > 1 { 50 } else { 0 })
    }

    /// A node's address on the roster. The baselines' links take the TCP port of the same number.
    pub(super) fn p2p_address(&self, node: u32) -> Multiaddr {
        Multiaddr::from(self.ip(node)).with(Protocol::Udp(self.ports.p2p(node)))
    }

    /// The address on which a node listens for peers: beyond loopback only if some host is elsewhere.
    pub(super) fn listen_ip(&self, node: u32) -> IpAddr {
        match self.ip(node) {
            own if self.hosts.iter().all(IpAddr::is_loopback) => own,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        }
    }

    /// Whether a node's API listens beyond loopback, because an operator on another machine submits to it.
    pub(super) fn opens_api(&self, node: u32) -> bool {
        let submits_from_afar = |(other, operator): (u32, &Operator)| {
            operator.doubled_to == Some(node) && self.ip(other) != self.ip(node)
        };
        self.listen_ip(node).is_unspecified() && (0..).zip(&self.plan.operators).any(submits_from_afar)
    }

    /// Where a node's API is reached, by its own host and by those that it is open to.
    pub(super) fn api_address(&self, node: u32) -> SocketAddr {
        let local = self.ports.api(node);
        if self.opens_api(node) { SocketAddr::new(self.ip(node), local.port()) } else { local }
    }

    /// The token of the open APIs. Like the validators' keys, it keeps out only those who lack the scenario.
    pub(super) fn token(&self) -> String {
        format!("{:032x}", stream(self.plan.scenario.seed, "token", self.spec.genesis_time).random::<u128>())
    }

    pub(super) fn ip(&self, node: u32) -> IpAddr {
        self.hosts[self.host_of[node as usize] as usize]
    }

    /// What the operators have signed before the first epoch.
    fn stated_homes(&self) -> anyhow::Result<Vec<RosterChange>> {
        let mut homes = Vec::new();
        for node in self.plan.stating() {
            let identity = self.plan.is_listed(node).then(|| self.identity(node));
            let home = Home {
                node: identity.as_ref().map(|it| it.public().to_bytes().into()),
                region: self.plan.region_of(node).map(String::from),
            };
            let unsigned = Unsigned { seq: 1, home: Some(home) };
            let secrets =
                self.plan.operators[node as usize].validators().map(|it| (it, SecretKey::interop(it.0)));
            for some in Vec::from_iter(secrets).chunks(Statement::MOST_VALIDATORS) {
                let signed =
                    unsigned.sign(&self.spec, &Vec::from_iter(some.iter().map(|(at, key)| (*at, key))));
                let signed =
                    signed.and_then(|it| identity.iter().try_fold(it, |it, node| it.with_consent(node)));
                homes.push(signed.map_err(anyhow::Error::msg)?);
            }
        }
        Ok(Vec::from_iter((!homes.is_empty()).then(|| RosterChange { homes, ..RosterChange::default() })))
    }

    /// The network, with the keys of `table`, which is kept at `keys`.
    pub(super) fn network(&self, keys: &Path, table: &KeyTable) -> anyhow::Result<Network> {
        let scenario = &self.plan.scenario;
        let entry = |(node, stake)| RosterNode {
            region: self.plan.region_of(node).map(String::from),
            reachable: !self.plan.nodes[node as usize].unreachable,
            stake,
            ..RosterNode::new(identity::peer_id(&self.identity(node)), self.p2p_address(node))
        };
        let nodes: Vec<_> = (0..).zip(self.plan.stated_stakes()).map(entry).collect();
        // The signer's settings are no part of the network file.
        let mut protocol = scenario.protocol.clone();
        protocol.retain(|key, _| !["announce_up_to", "min_batch", "gossip"].contains(&key));
        Ok(Network {
            name: scenario.name.clone(),
            spec: self.spec.clone(),
            development: self.plan.dev_chain(),
            changes: self.stated_homes()?,
            upgrades: Vec::new(),
            registry: RegistrySection {
                stake: self.plan.stake(),
                ..RegistrySection::new(keys, table, self.plan.validators().runs())
            },
            roster: Roster::try_from(nodes).map_err(anyhow::Error::msg)?,
            protocol,
        })
    }
}

#[cfg(test)]
impl Setup {
    /// A run with all its files in one folder.
    pub(super) fn of_one_node(folder: &Path, base_port: Option<u16>) -> std::sync::Arc<Self> {
        let scenario = "name = 't'\n[chain]\n[operators]\nnodes = 1\n";
        let [out, data, records] = [(); 3].map(|()| folder.to_owned());
        let manifest = Manifest {
            scenario: scenario.into(),
            strategy: Default::default(),
            start: 0,
            goes_on: false,
            ports: Ports::counting_from(base_port, 1).unwrap(),
            linking: Default::default(),
            hosts: vec![[127, 0, 0, 1].into()],
            folders: Folders { out, data, records },
            program: Default::default(),
        };
        Self::new(manifest, Plan::new(Scenario::parse(scenario).unwrap())).into()
    }
}
