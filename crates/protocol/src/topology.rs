//! Rows, columns and rankings: who merges what, and who is linked to whom.
//!
//! A pure function of the roster, so every node computes the same one and nobody coordinates. Where the roster has more
//! nodes than the grid has places, each epoch draws the order within each row. That moves no node to another row, and so
//! changes no home, seat or seal.

use std::collections::BTreeMap;

use types::NodeId;

use crate::{Settings, Shape};

/// A committee's index in its slot.
pub type CommitteeIndex = u16;

/// A row's number. A validator's home is a row.
pub type Row = u16;

/// A node, and its region if it states one.
type Located<'a> = (NodeId, Option<&'a str>);

/// The roster laid out as a grid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// In each row come first those that merge, then the others that can be reached, and then the rest.
    rows: Vec<Vec<NodeId>>,
    /// How many of each row can be reached.
    reachable: Vec<usize>,
    /// How many of each row are drawn to merge, if not all do.
    drawn: Option<usize>,
    /// Row and position by node, for those on the roster.
    places: Vec<Option<(Row, usize)>>,
    regions: Vec<Option<String>>,
    mergers: usize,
    columns: usize,
}

/// Deals each region's nodes into rows of at least `length`. Regions with fewer than `shortest` share rows.
fn deal<'a>(nodes: &[Located<'a>], length: usize, shortest: usize) -> Vec<(Option<&'a str>, Vec<NodeId>)> {
    let mut by_region: BTreeMap<Option<&str>, Vec<NodeId>> = BTreeMap::new();
    for (node, region) in nodes {
        by_region.entry(*region).or_default().push(*node);
    }
    let (mut groups, small): (Vec<_>, Vec<_>) =
        by_region.into_iter().partition(|(_, members)| members.len() >= shortest);
    let mixed: Vec<NodeId> = small.into_iter().flat_map(|(_, members)| members).collect();
    match groups.iter_mut().min_by_key(|(_, members)| members.len()) {
        Some((_, members)) if mixed.len() < shortest => members.extend(mixed),
        _ => groups.push((None, mixed)),
    }
    let mut rows = Vec::new();
    for (region, members) in groups {
        let count = (members.len() / length).max(1);
        rows.extend(
            (0..count).map(|row| (region, members.iter().copied().skip(row).step_by(count).collect())),
        );
    }
    rows
}

impl Topology {
    /// Lays out nodes that can all be reached, in as many rows as they fill.
    pub fn new<'a>(nodes: impl IntoIterator<Item = Located<'a>>, Shape { row_size, mergers }: Shape) -> Self {
        Self::of_roster(nodes, |_| true, &Settings { row_size, mergers, max_rows: usize::MAX })
    }

    /// Lays out the roster's active nodes, each with its region if it states one.
    pub fn of_roster<'a>(
        nodes: impl IntoIterator<Item = Located<'a>>,
        is_reachable: impl Fn(NodeId) -> bool,
        settings: &Settings,
    ) -> Self {
        let [mergers, row_size, max_rows] =
            [settings.mergers, settings.row_size, settings.max_rows].map(|it| it.max(1));
        let (mut open, mut closed): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|it| is_reachable(it.0));
        if open.len() < mergers {
            open.append(&mut closed);
        }

        let drawn = (open.len() > max_rows.saturating_mul(row_size)).then_some(row_size);
        let mut rows = if drawn.is_some() {
            // A region with half a row's nodes gets a whole row, so the first length may make too many.
            let lengths = std::iter::successors(Some(open.len() / max_rows), |it| Some(it + it.div_ceil(16)));
            let mut grids = lengths.map(|length| deal(&open, length, length.div_ceil(2)));
            grids.find(|rows| rows.len() <= max_rows).expect("a length that is long enough makes one row")
        } else {
            // A short row's nodes each serve several columns, and so hold more links the more rows there are.
            deal(&open, row_size, (open.len() / row_size).max(2 * mergers).min(row_size.div_ceil(2)))
        };

        let reachable = rows.iter().map(|(_, members)| members.len()).collect();
        for (node, region) in closed {
            let nearest = rows.iter_mut().min_by_key(|(its, members)| (*its != region, members.len()));
            nearest.expect("there is always a row").1.push(node);
        }
        let (regions, rows) = rows.into_iter().map(|(region, row)| (region.map(str::to_owned), row)).unzip();
        let columns = (row_size / mergers).max(1);
        Topology { rows, reachable, drawn, places: Vec::new(), regions, mergers, columns }.indexed()
    }

    fn indexed(mut self) -> Self {
        self.places = vec![None; self.rows.iter().flatten().max().map_or(0, |last| last.index() + 1)];
        for (row, members) in self.rows.iter().enumerate() {
            for (position, node) in members.iter().enumerate() {
                self.places[node.index()] = Some((row as Row, position));
            }
        }
        self
    }

    /// Whether there are more nodes than places, so that each epoch draws who merges.
    pub fn is_drawn(&self) -> bool {
        self.drawn.is_some()
    }

    /// The same rows after a `draw`, which is given each row's reachable nodes and puts so many winners first.
    #[must_use]
    pub fn after(&self, draw: impl Fn(Row, &mut [NodeId], usize)) -> Self {
        let mut grid = self.clone();
        for ((members, reachable), row) in grid.rows.iter_mut().zip(&self.reachable).zip(0..) {
            draw(row, &mut members[..*reachable], self.placed(row).len());
        }
        grid.indexed()
    }

    /// The first members of a row, among whom its committees are shared out.
    pub fn placed(&self, row: Row) -> &[NodeId] {
        &self.members(row)[..self.reachable[usize::from(row)].min(self.drawn.unwrap_or(usize::MAX))]
    }

    /// Whether the grid takes it to have an inbound port.
    pub(crate) fn is_reachable(&self, node: NodeId) -> bool {
        self.row_of(node)
            .is_some_and(|row| self.members(row)[..self.reachable[usize::from(row)]].contains(&node))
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

    /// A row's members in their order of rank for a committee: its mergers, the placed after them, and the rest.
    pub fn ranking(&self, row: Row, committee: CommitteeIndex) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let (members, placed) = (self.members(row), self.placed(row).len());
        let first = self.mergers * (usize::from(committee) % self.columns);
        (0..members.len())
            .map(move |rank| members[if rank < placed { (first + rank) % placed } else { rank }])
    }

    /// A row's mergers for a committee.
    pub fn mergers(&self, row: Row, committee: CommitteeIndex) -> impl Iterator<Item = NodeId> + Clone + '_ {
        self.ranking(row, committee).take(self.mergers)
    }

    /// A node's rank for a committee in its own row.
    pub fn rank(&self, node: NodeId, committee: CommitteeIndex) -> Option<usize> {
        let (row, position) = self.place(node)?;
        let size = self.placed(row).len();
        let first = self.mergers * (usize::from(committee) % self.columns) % size;
        Some(if position < size { (position + size - first) % size } else { position })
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

    #[test]
    fn columns_stop_growing_however_many_nodes_and_regions_there_are() {
        let (settings, names) = (Settings::default(), Vec::from_iter((0..300).map(|it| it.to_string())));
        for (nodes, regions) in [(4000, 1), (10_000, 5), (10_000, 70), (10_000, 300), (50_000, 3)] {
            let nodes = NodeId::all(nodes).map(|node| (node, Some(&*names[node.index() % regions])));
            let grid = Topology::of_roster(nodes, |_| true, &settings);
            assert!((settings.max_rows / 2..=settings.max_rows).contains(&grid.rows().len()));
            assert!((0..grid.rows().len() as Row).all(|row| grid.placed(row).len() == settings.row_size));
        }
    }

    #[test]
    fn a_draw_moves_nobody_to_another_row_and_makes_no_merger_of_the_unreachable() {
        let (settings, is_reachable) =
            (Settings { row_size: 8, mergers: 2, max_rows: 3 }, |node: NodeId| !node.0.is_multiple_of(3));
        for nodes in [6, 30, 90] {
            let before =
                Topology::of_roster(NodeId::all(nodes).map(|it| (it, None)), is_reachable, &settings);
            assert_eq!(before.is_drawn(), nodes == 90);
            let grid = before.after(|_, nodes, _| nodes.reverse());
            assert!(grid.mergers(0, 0).ne(before.mergers(0, 0)));
            for (node, committee) in NodeId::all(nodes).flat_map(|node| (0..4).map(move |it| (node, it))) {
                let (row, rank) = (before.row_of(node).unwrap(), grid.rank(node, committee).unwrap());
                assert_eq!(grid.ranking(row, committee).nth(rank), Some(node));
                assert!(is_reachable(node) || !grid.merges(node, committee));
            }
        }
    }
}
