//! The roster: the nodes that the chain knows, and how to reach them.

use std::collections::HashMap;

use libp2p_identity::PeerId;
use multiaddr::{Multiaddr, Protocol};
use serde::{Deserialize, Serialize};
use types::NodeId;

/// One `[[node]]` of a network file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterNode {
    /// Its libp2p identity.
    pub peer_id: PeerId,
    /// Where it listens, such as `/ip4/192.0.2.7/tcp/9000` or `/dns4/node7/tcp/9000`.
    pub address: Multiaddr,
    /// Nodes that state the same region are put in rows together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// False once it has left. It keeps its place, so that no other node's number changes.
    #[serde(default = "yes", skip_serializing_if = "Clone::clone")]
    pub active: bool,
}

impl RosterNode {
    /// Fails unless its address can be dialled.
    pub fn check(&self) -> Result<(), String> {
        use Protocol::{Dns, Dns4, Dns6, Ip4, Ip6, Tcp};
        let mut parts = self.address.iter();
        match (parts.next(), parts.next()) {
            (Some(Ip4(_) | Ip6(_) | Dns(_) | Dns4(_) | Dns6(_)), Some(Tcp(_))) => Ok(()),
            _ => Err(format!("{} is not a host and a TCP port, as /ip4/192.0.2.7/tcp/9000 is", self.address)),
        }
    }
}

fn yes() -> bool {
    true
}

/// Nodes by [`NodeId`], each with an identity of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<RosterNode>", into = "Vec<RosterNode>")]
pub struct Roster {
    nodes: Vec<RosterNode>,
    ids: HashMap<PeerId, NodeId>,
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
}

impl TryFrom<Vec<RosterNode>> for Roster {
    type Error = String;

    fn try_from(nodes: Vec<RosterNode>) -> Result<Self, String> {
        let mut roster = Self::default();
        nodes.into_iter().try_for_each(|node| roster.add(node).map(drop))?;
        Ok(roster)
    }
}

impl From<Roster> for Vec<RosterNode> {
    fn from(roster: Roster) -> Self {
        roster.nodes
    }
}
