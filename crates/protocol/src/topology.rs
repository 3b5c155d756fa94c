//! Rows, columns and rankings: who merges what, and who is linked to whom.
//!
//! A pure function of the roster, so every node computes the same one and nobody coordinates.

use std::collections::BTreeMap;

use types::NodeId;

/// A committee's index in its slot.
pub type CommitteeIndex = u16;

/// A row's number. A validator's home is a row.
pub type Row = u16;

/// The grid's proportions. Every node of a network must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Rows have this many nodes, or up to twice as many where a region does not divide evenly.
    pub row_size: usize,
    /// How many nodes of each row merge each committee.
    pub mergers: usize,
}

/// The roster laid out as a grid.
#[derive(Debug, PartialEq, Eq)]
pub struct Topology {
    rows: Vec<Vec<NodeId>>,
    /// Row and position by node, for those on the roster.
    places: Vec<Option<(Row, usize)>>,
    regions: Vec<Option<String>>,
    mergers: usize,
    columns: usize,
}

impl Topology {
    /// Lays out the roster's active nodes, each with its region if it states one.
    pub fn new<'a>(nodes: impl IntoIterator<Item = (NodeId, Option<&'a str>)>, shape: Shape) -> Self {
        let mut by_region: BTreeMap<Option<&str>, Vec<NodeId>> = BTreeMap::new();
        for (node, region) in nodes {
            by_region.entry(region).or_default().push(node);
        }
        let (mergers, row_size) = (shape.mergers.max(1), shape.row_size.max(1));
        let total: usize = by_region.values().map(Vec::len).sum();

        // A short row's nodes each serve several columns, and so hold more links the more rows there are.
        let shortest = (total / row_size).max(2 * mergers).min(row_size.div_ceil(2));
        let (mut groups, small): (Vec<_>, Vec<_>) =
            by_region.into_iter().partition(|(_, members)| members.len() >= shortest);
        let mixed: Vec<NodeId> = small.into_iter().flat_map(|(_, members)| members).collect();
        match groups.iter_mut().min_by_key(|(_, members)| members.len()) {
            Some((_, members)) if mixed.len() < shortest => members.extend(mixed),
            _ => groups.push((None, mixed)),
        }

        let (mut rows, mut regions) = (Vec::new(), Vec::new());
        for (region, members) in groups {
            let count = (members.len() / row_size).max(1);
            for row in 0..count {
                rows.push(members.iter().copied().skip(row).step_by(count).collect::<Vec<_>>());
                regions.push(region.map(str::to_owned));
            }
        }
        let mut places = vec![None; rows.iter().flatten().max().map_or(0, |last| last.index() + 1)];
        for (row, members) in rows.iter().enumerate() {
            for (position, node) in members.iter().enumerate() {
                places[node.index()] = Some((row as Row, position));
            }
        }
        Topology { rows, places, regions, mergers, columns: (row_size / mergers).max(1) }
    }

    /// The members of each row, in position order.
    pub fn rows(&self) -> &[Vec<NodeId>] {
        &self.rows
    }

    /// The members of one row, in position order.
    pub fn members(&self, row: Row) -> &[NodeId] {
        &self.rows[usize::from(row)]
    }

    /// The region that a row was made from.
    pub fn region(&self, row: Row) -> Option<&str> {
        self.regions[usize::from(row)].as_deref()
    }

    /// A node's row; none if it is not on the roster.
    pub fn row_of(&self, node: NodeId) -> Option<Row> {
        self.place(node).map(|(row, _)| row)
    }

    /// How many nodes of a row merge each committee.
    pub fn mergers_per_row(&self) -> usize {
        self.mergers
    }

    /// How many columns there are. Committee `c` is merged in column `c % columns`.
    pub fn columns(&self) -> usize {
        self.columns
    }

    /// A row's members in their order of rank for a committee: its mergers, then those after them in the row.
    pub fn ranking(&self, row: Row, committee: CommitteeIndex) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let members = self.members(row);
        let first = self.mergers * (usize::from(committee) % self.columns);
        (0..members.len()).map(move |rank| members[(first + rank) % members.len()])
    }

    /// A row's mergers for a committee.
    pub fn mergers(&self, row: Row, committee: CommitteeIndex) -> impl Iterator<Item = NodeId> + Clone + '_ {
        self.ranking(row, committee).take(self.mergers)
    }

    /// A node's rank for a committee in its own row.
    pub fn rank(&self, node: NodeId, committee: CommitteeIndex) -> Option<usize> {
        let (row, position) = self.place(node)?;
        let size = self.members(row).len();
        let first = self.mergers * (usize::from(committee) % self.columns) % size;
        Some((position + size - first) % size)
    }

    /// Whether a node is one of its row's mergers for a committee.
    pub fn merges(&self, node: NodeId, committee: CommitteeIndex) -> bool {
        self.rank(node, committee).is_some_and(|rank| rank < self.mergers)
    }

    fn place(&self, node: NodeId) -> Option<(Row, usize)> {
        *self.places.get(node.index())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn three_regions(nodes: u32) -> Topology {
        let region = |node: u32| ["eu", "eu", "eu", "na", "na", "asia"][node as usize % 6];
        Topology::new(
            (0..nodes).map(|node| (NodeId(node), Some(region(node)))),
            Shape { row_size: 64, mergers: 2 },
        )
    }

    #[test]
    fn the_mergers_of_a_committee_know_that_they_are_at_any_size() {
        for nodes in [1, 2, 3, 7, 32, 65, 128, 700] {
            let grid = three_regions(nodes);
            assert_eq!(grid.rows().iter().map(Vec::len).sum::<usize>(), nodes as usize);
            for committee in [0, 17, 63] {
                let rows = 0..grid.rows().len() as Row;
                let all: Vec<_> = rows.flat_map(|row| grid.mergers(row, committee)).collect();
                for node in &all {
                    assert!(grid.merges(*node, committee));
                }
            }
        }
    }
}
