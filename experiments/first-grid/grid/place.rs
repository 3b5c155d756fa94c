//! One node's place in the grid.

use std::sync::Arc;

use types::NodeId;

use crate::{CommitteeIndex, Peer, Row, Topology};

/// What a node is to the grid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is on the roster under this number.
    Member(NodeId),
    /// It is not, and follows a row of this region.
    Builder {
        /// Where it is, if it says.
        region: Option<String>,
    },
}

/// A node's row, and the peers that it keeps links to.
#[derive(Debug)]
pub(super) struct Place {
    pub(super) topology: Arc<Topology>,
    /// None for a builder, and for a node that has left the roster.
    pub(super) me: Option<NodeId>,
    pub(super) row: Row,
    pub(super) row_mates: Vec<NodeId>,
    pub(super) column_mates: Vec<NodeId>,
}

impl Place {
    /// A builder shadows a member that `luck` picks from its region, and merges nothing.
    pub(super) fn new(topology: &Arc<Topology>, role: &Role, luck: u64) -> Self {
        let (me, region) = match role {
            Role::Member(node) => (topology.row_of(*node).map(|_| *node), None),
            Role::Builder { region } => (None, region.as_deref()),
        };
        let shadowed = me.or_else(|| {
            let rows = 0..topology.rows().len() as Row;
            let near =
                rows.filter(|row| topology.region(*row) == region).flat_map(|row| topology.members(row));
            let mut choices: Vec<NodeId> = near.copied().collect();
            if choices.is_empty() {
                choices = topology.rows().concat();
            }
            choices.get(luck as usize % choices.len().max(1)).copied()
        });
        let row = shadowed.and_then(|node| topology.row_of(node)).unwrap_or(0);
        let row_mates = topology.members(row).iter().copied().filter(|node| Some(*node) != me).collect();
        let column_mates = shadowed.map(|node| topology.column_mates(node)).unwrap_or_default();
        Place { topology: topology.clone(), me, row, row_mates, column_mates }
    }

    /// Everyone that it keeps a link to.
    pub(super) fn mates(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.row_mates.iter().chain(&self.column_mates).copied()
    }

    pub(super) fn i_merge(&self, committee: CommitteeIndex) -> bool {
        self.me.is_some_and(|me| self.topology.merges(me, committee))
    }

    pub(super) fn row_of(&self, peer: Peer) -> Option<Row> {
        let Peer::Node(node) = peer else { return None };
        self.topology.row_of(node)
    }

    pub(super) fn is_row_mate(&self, peer: Peer) -> bool {
        self.row_of(peer) == Some(self.row)
    }

    /// The row for which a peer merges this committee, if it does.
    pub(super) fn merger_for(&self, peer: Peer, committee: CommitteeIndex) -> Option<Row> {
        self.row_of(peer)
            .filter(|_| matches!(peer, Peer::Node(node) if self.topology.merges(node, committee)))
    }

    /// A row's mergers for a committee, other than this node.
    pub(super) fn mergers(&self, row: Row, committee: CommitteeIndex) -> impl Iterator<Item = Peer> + '_ {
        self.topology.mergers(row, committee).filter(|node| Some(*node) != self.me).map(Peer::Node)
    }

    pub(super) fn column_mates_in(&self, row: Row) -> impl Iterator<Item = Peer> + '_ {
        self.column_mates.iter().copied().map(Peer::Node).filter(move |mate| self.row_of(*mate) == Some(row))
    }
}
