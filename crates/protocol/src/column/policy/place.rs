//! One node's place in the grid, and the public order in which it turns to others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use types::NodeId;

use crate::{CommitteeIndex, Peer, Role, Row, Topology};

/// How many gatherers an original may go to. With a fifth of the nodes hostile, all are once in 400,000.
pub(crate) const WITNESSES: usize = 8;
/// With fewer mergers than this, a node in doubt turns to spares too.
pub(crate) const ENOUGH_MERGERS: usize = WITNESSES * 3 / 4;

#[derive(Clone, Debug)]
pub(crate) struct Place {
    pub(crate) topology: Arc<Topology>,
    /// None for a builder, and for a node that has left the roster.
    pub(crate) me: Option<NodeId>,
    /// A builder is a leaf of one row too.
    pub(crate) row: Row,
    /// The whole roster, row by row.
    pub(crate) roster: Vec<NodeId>,
    /// Which of a row's mergers this node tries first, so that each serves as many.
    pub(super) turn: usize,
    /// For each row, the first row of its region.
    regions: Vec<Row>,
    /// From one spare to the next in the roster. It is long, so that no region's nodes stand together in their order.
    stride: usize,
    /// Rule 10: how many of each committee's columns we have given up in this slot, if any.
    takeovers: BTreeMap<CommitteeIndex, u8>,
}

impl Place {
    /// `luck` picks a builder's row, in its own region if that has one.
    pub(crate) fn new(topology: &Arc<Topology>, role: &Role, luck: usize) -> Self {
        let rows = || 0..topology.rows().len() as Row;
        let (me, region) = match role {
            Role::Member(node) => (topology.row_of(*node).map(|_| *node), None),
            Role::Builder { region } => (None, region.as_deref()),
        };
        let row = me.and_then(|me| topology.row_of(me)).unwrap_or_else(|| {
            let near: Vec<Row> = rows().filter(|row| topology.region(*row) == region).collect();
            near.get(luck % near.len().max(1)).copied().unwrap_or((luck % rows().len()) as Row)
        });
        let position = topology.members(row).iter().position(|node| Some(*node) == me);
        let first_like = |row| rows().find(|other| topology.region(*other) == topology.region(row));
        let count: usize = topology.rows().iter().map(Vec::len).sum();
        Place {
            stride: (count * 618 / 1000..).find(|stride| gcd(*stride, count) == 1).unwrap_or(1),
            topology: topology.clone(),
            me,
            row,
            takeovers: BTreeMap::new(),
            roster: topology.rows().concat(),
            turn: position.unwrap_or(luck >> 16),
            regions: rows().filter_map(first_like).collect(),
        }
    }

    /// Whether a new slot with this topology can begin from it.
    pub(crate) fn is_fresh_for(&self, topology: &Arc<Topology>) -> bool {
        Arc::ptr_eq(&self.topology, topology) && self.takeovers.is_empty()
    }

    /// From now on, a committee's mergers are the next in each row's ranking.
    pub(crate) fn take_over(&mut self, committee: CommitteeIndex) {
        *self.takeovers.entry(committee).or_default() += 1;
    }

    pub(crate) fn takeovers(&self, committee: CommitteeIndex) -> u8 {
        self.takeovers.get(&committee).copied().unwrap_or(0)
    }

    /// A row's mergers for a committee, as we have them now.
    pub(crate) fn mergers(
        &self,
        row: Row,
        committee: CommitteeIndex,
    ) -> impl Iterator<Item = NodeId> + Clone + '_ {
        self.mergers_after(self.takeovers(committee), row, committee)
    }

    /// The same, once so many of its columns have been given up.
    pub(crate) fn mergers_after(
        &self,
        takeovers: u8,
        row: Row,
        committee: CommitteeIndex,
    ) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let (count, size) = (self.topology.mergers_per_row(), self.topology.members(row).len());
        let passed = count * usize::from(takeovers);
        self.topology.ranking(row, committee).cycle().skip(passed).take(count.min(size))
    }

    /// A node's place among its row's mergers for a committee, if it is one.
    pub(crate) fn rank(&self, node: NodeId, committee: CommitteeIndex) -> Option<usize> {
        let (count, rank) = (self.topology.mergers_per_row(), self.topology.rank(node, committee)?);
        let rank = match usize::from(self.takeovers(committee)) {
            0 => rank,
            takeovers => {
                let size = self.topology.members(self.topology.row_of(node)?).len();
                (rank + size - count * takeovers % size) % size
            }
        };
        (rank < count).then_some(rank)
    }

    pub(crate) fn merges(&self, node: NodeId, committee: CommitteeIndex) -> bool {
        self.rank(node, committee).is_some()
    }

    /// Whether we merge a committee from the slot's start. Only such mergers push each other merges.
    pub(crate) fn i_merge_first(&self, committee: CommitteeIndex) -> bool {
        self.takeovers(committee) == 0 && self.i_merge(committee)
    }

    pub(crate) fn is_me(&self, node: NodeId) -> bool {
        self.me == Some(node)
    }

    pub(crate) fn i_merge(&self, committee: CommitteeIndex) -> bool {
        self.me.is_some_and(|me| self.merges(me, committee))
    }

    pub(crate) fn row_of(&self, peer: Peer) -> Option<Row> {
        let Peer::Node(node) = peer else { return None };
        self.topology.row_of(node)
    }

    /// The row for which a peer merges this committee, if it does.
    pub(crate) fn merger_for(&self, peer: Peer, committee: CommitteeIndex) -> Option<Row> {
        let Peer::Node(node) = peer else { return None };
        self.topology.row_of(node).filter(|_| self.merges(node, committee))
    }

    /// A row's region, named by its first row.
    pub(crate) fn region(&self, row: Row) -> Row {
        self.regions[usize::from(row)]
    }

    /// The region of a node on the roster.
    pub(crate) fn region_of(&self, node: NodeId) -> Row {
        self.region(self.topology.row_of(node).unwrap_or(self.row))
    }

    pub(crate) fn rows(&self) -> Range<Row> {
        0..self.regions.len() as Row
    }

    pub(crate) fn regions(&self) -> impl Iterator<Item = Row> + '_ {
        self.regions.iter().zip(0..).filter(|(first, row)| *first == row).map(|(_, row)| row)
    }

    /// The committee's mergers in all rows, but for this node.
    pub(crate) fn column(&self, committee: CommitteeIndex) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let mergers = self.rows_from(self.row).flat_map(move |row| self.mergers(row, committee));
        mergers.filter(|node| !self.is_me(*node))
    }

    /// Who should get an original whose home is `row`, best first: its mergers, the rest of the column, and then
    /// everyone else. All sources agree on it, so their originals meet.
    pub(crate) fn gatherers(
        &self,
        row: Row,
        committee: CommitteeIndex,
    ) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let column = self.rows_from(row).flat_map(move |row| self.mergers(row, committee));
        column.chain(self.spares(committee))
    }

    /// A node's place among a row's first gatherers, if it is one of its mergers or witnesses.
    pub(crate) fn witness_rank(&self, node: NodeId, row: Row, committee: CommitteeIndex) -> Option<usize> {
        self.gatherers(row, committee).take(WITNESSES).position(|it| it == node)
    }

    /// Whom this node asks for totals, best first: the mergers of these rows, each row's in our own turn, and then the spares.
    pub(crate) fn suppliers<'a>(
        &'a self,
        rows: &'a [Row],
        committee: CommitteeIndex,
    ) -> impl Iterator<Item = NodeId> + Clone + 'a {
        let in_turn = move |row: &Row| {
            let mergers = self.mergers(*row, committee);
            let first = self.turn % mergers.clone().count().max(1);
            mergers.clone().skip(first).chain(mergers.take(first))
        };
        rows.iter().flat_map(in_turn).chain(self.spares(committee)).filter(|node| !self.is_me(*node))
    }

    /// Whether a node of our row tries the same of its mergers first as we do.
    pub(crate) fn has_our_turn(&self, node: NodeId) -> bool {
        let count = self.topology.mergers_per_row();
        let position = self.topology.members(self.row).iter().position(|it| *it == node);
        position.is_some_and(|it| it % count == self.turn % count)
    }

    /// Whether a column has too few mergers to outnumber the hostile, so that spares must help.
    pub(crate) fn has_short_columns(&self) -> bool {
        self.regions.len() * self.topology.mergers_per_row() < WITNESSES
    }

    /// Whether a column is so short that repair soon turns to spares, which then do its work.
    pub(crate) fn has_spares_in_reach(&self) -> bool {
        self.regions.len() * self.topology.mergers_per_row() < ENOUGH_MERGERS
    }

    /// How many gatherers are worth a copy while the column answers. A spare checks its seals only to carry it on.
    pub(crate) fn witnesses(&self) -> usize {
        let mergers = self.regions.len() * self.topology.mergers_per_row();
        if self.has_spares_in_reach() { WITNESSES } else { mergers.min(WITNESSES) }
    }

    /// Everyone else on the roster, in an order that `luck` picks.
    pub(crate) fn anyone(&self, luck: usize) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let count = self.roster.len();
        // With a stride that shares no factor with the count, each node comes once.
        let is_coprime = |stride: &usize| gcd(*stride, count) == 1;
        let stride = (1 + luck / count.max(1) % count.max(1)..).find(is_coprime).unwrap_or(1);
        (0..count)
            .map(move |nth| self.roster[(luck % count + nth * stride) % count])
            .filter(|node| !self.is_me(*node))
    }

    /// This row, the others of its region, and the rest. Each row begins elsewhere, so no one takes all the orphans.
    pub(crate) fn rows_from(&self, home: Row) -> impl Iterator<Item = Row> + Clone + '_ {
        let (count, region) = (self.regions.len() as Row, self.region(home));
        let near = (home..count).chain(0..home).filter(move |row| self.region(*row) == region);
        let far = move || (0..count).filter(move |row| self.region(*row) != region);
        // Counting the far rows is put off until one is needed, which is rare.
        let rotated = move || {
            let first = usize::from(home) % far().count().max(1);
            far().skip(first).chain(far().take(first))
        };
        near.chain(std::iter::once_with(rotated).flatten())
    }

    /// Those who serve a column that has no merger left. Each column begins elsewhere in the roster.
    fn spares(&self, committee: CommitteeIndex) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let (columns, count) = (self.topology.columns(), self.roster.len());
        let first = usize::from(committee) % columns * count / columns;
        let stride = self.stride;
        let order = (first..first + count).map(move |nth| self.roster[nth * stride % count]);
        order.filter(move |node| !self.merges(*node, committee))
    }
}

fn gcd(a: usize, b: usize) -> usize {
    if b == 0 { a } else { gcd(b, a % b) }
}
