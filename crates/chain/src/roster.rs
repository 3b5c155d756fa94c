//! The roster: the nodes that the chain knows, and how to reach them.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use libp2p_identity::PeerId;
use multiaddr::{Multiaddr, Protocol};
use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64;
use types::NodeId;

use crate::stated::Statement;

/// One node of the roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterNode {
    /// Its identity: an Ed25519 public key, written as libp2p writes it.
    pub peer_id: PeerId,
    /// Where it listens, such as `/ip4/192.0.2.7/udp/9000` or `/dns4/node7/udp/9000`.
    pub address: Multiaddr,
    /// Nodes that state the same region are put in rows together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// False once it has left. It keeps its place, so that no other node's number changes.
    #[serde(default = "yes", skip_serializing_if = "Clone::clone")]
    pub active: bool,
    /// False if it has no inbound port. It then merges nothing.
    #[serde(default = "yes", skip_serializing_if = "Clone::clone")]
    pub reachable: bool,
    /// Its weight in the draw of mergers, beside the stake of the validators that name it as their operator.
    #[serde(default, skip_serializing_if = "is_zero", deserialize_with = "quoted_u64::deserialize")]
    pub stake: u64,
    /// The sequence number of its last signed record. Only a record with a higher one replaces the entry.
    #[serde(default, skip_serializing_if = "is_zero", deserialize_with = "quoted_u64::deserialize")]
    pub seq: u64,
}

impl RosterNode {
    /// An active node that can be reached at `address`, and states nothing else.
    pub fn new(peer_id: PeerId, address: Multiaddr) -> Self {
        Self { peer_id, address, region: None, active: true, reachable: true, stake: 0, seq: 0 }
    }

    /// Its address as `host:port`, if it is a host and a port.
    pub fn host_and_port(&self) -> Option<String> {
        use Protocol::{Dns, Dns4, Dns6, Ip4, Ip6, Udp};
        let mut parts = self.address.iter();
        let (host, Udp(port)) = (parts.next()?, parts.next()?) else { return None };
        match host {
            Ip4(ip) => Some(format!("{ip}:{port}")),
            Ip6(ip) => Some(format!("[{ip}]:{port}")),
            Dns(name) | Dns4(name) | Dns6(name) => Some(format!("{name}:{port}")),
            _ => None,
        }
    }

    /// The port of its address.
    pub fn port(&self) -> Option<u16> {
        match self.address.iter().nth(1)? {
            Protocol::Udp(port) => Some(port),
            _ => None,
        }
    }

    /// Fails unless its address can be dialled.
    pub fn check(&self) -> Result<(), String> {
        let unusable =
            || format!("{} is not a host and a UDP port, as /ip4/192.0.2.7/udp/9000 is", self.address);
        check_reachable(&self.host_and_port().ok_or_else(unusable)?)
            .map_err(|problem| format!("{} {problem}", self.address))
    }
}

/// Some addresses can be listened on, and name no one machine to a peer.
fn check_reachable(host_and_port: &str) -> Result<(), &'static str> {
    let is_no_host = |ip: IpAddr| ip.is_unspecified() || ip.is_multicast() || ip == Ipv4Addr::BROADCAST;
    if host_and_port.parse::<SocketAddr>().is_ok_and(|it| is_no_host(it.ip().to_canonical())) {
        return Err("is no machine's own address; give the one that other nodes reach it at. \
                    Where it listens is set apart, by the node's --listen");
    }
    if host_and_port.ends_with(":0") {
        return Err("has port 0; give the port that other nodes reach it at, such as 9000");
    }
    Ok(())
}

fn yes() -> bool {
    true
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// One `[[node]]` of a network file. Its id is written out, so that no edit can hand it to another node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the other fields are a `RosterNode`'s")]
pub struct NumberedNode {
    /// Its number, by which validators name it as their operator.
    pub id: NodeId,
    pub peer_id: PeerId,
    pub address: Multiaddr,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    #[serde(default = "yes", skip_serializing_if = "Clone::clone")]
    pub active: bool,
    #[serde(default = "yes", skip_serializing_if = "Clone::clone")]
    pub reachable: bool,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub stake: u64,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub seq: u64,
}

impl NumberedNode {
    /// The entry of node `id`.
    pub fn new(id: NodeId, node: RosterNode) -> Self {
        let RosterNode { peer_id, address, region, active, reachable, stake, seq } = node;
        Self { id, peer_id, address, region, active, reachable, stake, seq }
    }
}

impl From<NumberedNode> for RosterNode {
    fn from(node: NumberedNode) -> Self {
        let NumberedNode { id: _, peer_id, address, region, active, reachable, stake, seq } = node;
        Self { peer_id, address, region, active, reachable, stake, seq }
    }
}

/// Nodes by [`NodeId`], each with an identity of its own, and the homes that operators have stated. Only the nodes are serialised.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<NumberedNode>", into = "Vec<NumberedNode>")]
pub struct Roster {
    nodes: Vec<RosterNode>,
    ids: HashMap<PeerId, NodeId>,
    statements: Arc<Vec<Statement>>,
}

impl Roster {
    /// Adds a node, unless its identity is already there.
    pub fn add(&mut self, node: RosterNode) -> Result<NodeId, String> {
        let id = NodeId::from_index(self.nodes.len());
        if let Some(other) = self.id_of(&node.peer_id) {
            return Err(format!(
                "nodes {other} and {id} are both {}; give each an identity of its own",
                node.peer_id
            ));
        }
        self.ids.insert(node.peer_id, id);
        self.nodes.push(node);
        Ok(id)
    }

    /// Replaces the entry that has this node's identity, or adds it.
    pub fn upsert(&mut self, node: RosterNode) -> NodeId {
        let id = *self.ids.entry(node.peer_id).or_insert(NodeId::from_index(self.nodes.len()));
        match self.nodes.get_mut(id.index()) {
            Some(entry) => *entry = node,
            None => self.nodes.push(node),
        }
        id
    }

    /// Adds stated homes. A node passes over those that are falsely signed or out of date.
    pub fn add_statements(&mut self, statements: &[Statement]) {
        if !statements.is_empty() {
            Arc::make_mut(&mut self.statements).extend_from_slice(statements);
        }
    }

    /// All that have been added, in that order.
    pub fn statements(&self) -> &[Statement] {
        &self.statements
    }

    /// All nodes by id, with those that have left.
    pub fn nodes(&self) -> &[RosterNode] {
        &self.nodes
    }

    /// One node.
    pub fn get(&self, id: NodeId) -> Option<&RosterNode> {
        self.nodes.get(id.index())
    }

    /// The node with this identity, active or not.
    pub fn id_of(&self, peer: &PeerId) -> Option<NodeId> {
        self.ids.get(peer).copied()
    }

    /// The nodes that have not left.
    pub fn active(&self) -> impl Iterator<Item = (NodeId, &RosterNode)> {
        (0..).map(NodeId).zip(&self.nodes).filter(|(_, node)| node.active)
    }

    /// Whether it has never had a node.
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    /// Fails unless every active node can be dialled, at an address of its own.
    pub fn check(&self) -> Result<(), String> {
        let mut taken = HashMap::new();
        for (id, node) in self.active() {
            node.check().map_err(|problem| format!("node {id}: {problem}"))?;
            if let Some(other) = taken.insert(endpoint(&node.address), id) {
                return Err(format!(
                    "nodes {other} and {id} are both at {}; give each a host or a port of its own",
                    node.address
                ));
            }
        }
        Ok(())
    }
}

/// An address's host and port, however they are spelt.
pub(crate) fn endpoint(address: &Multiaddr) -> Vec<String> {
    let part = |part| match part {
        Protocol::Dns(name) | Protocol::Dns4(name) | Protocol::Dns6(name) => {
            name.trim_end_matches('.').to_ascii_lowercase()
        }
        Protocol::Ip4(ip) => ip.to_string(),
        Protocol::Ip6(ip) => ip.to_canonical().to_string(),
        Protocol::Udp(port) => port.to_string(),
        other => other.to_string(),
    };
    address.iter().take(2).map(part).collect()
}

impl TryFrom<Vec<RosterNode>> for Roster {
    type Error = String;

    fn try_from(nodes: Vec<RosterNode>) -> Result<Self, String> {
        let mut roster = Self::default();
        nodes.into_iter().try_for_each(|node| roster.add(node).map(drop))?;
        Ok(roster)
    }
}

impl TryFrom<Vec<NumberedNode>> for Roster {
    type Error = String;

    fn try_from(mut entries: Vec<NumberedNode>) -> Result<Self, String> {
        entries.sort_by_key(|entry| entry.id);
        for (expected, &NumberedNode { id, .. }) in (0..).map(NodeId).zip(&entries) {
            if id < expected {
                let free = entries.last().map_or(0, |last| u64::from(last.id.0) + 1);
                return Err(format!("two [[node]] entries have id = {id}; give the new one id = {free}"));
            }
            if id > expected {
                return Err(format!(
                    "no [[node]] has id = {expected}; put that entry back, and take the node off with \
                     `sealcast network remove-node`"
                ));
            }
        }
        entries.into_iter().map(RosterNode::from).collect::<Vec<_>>().try_into()
    }
}

impl From<Roster> for Vec<NumberedNode> {
    fn from(roster: Roster) -> Self {
        (0..).map(NodeId).zip(roster.nodes).map(|(id, node)| NumberedNode::new(id, node)).collect()
    }
}
