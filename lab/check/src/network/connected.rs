//! Who is connected to whom.
//!
//! Two honest nodes are connected if both are up for a whole span and can reach each other, directly or through
//! other such nodes. That follows from the faults alone, because keeping the overlay joined is the software's
//! job. Only in the slot where a fault begins is a path asked for over the links that were already open.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Summary;
use crate::record::{Fault, FaultKind, NodeId, Runs};
use crate::timeline::{Moments, Span};

/// Groups of nodes that are connected to each other, the largest first.
pub(super) type Groups = Vec<Vec<NodeId>>;

/// The links that each node has open, followed from slot to slot.
pub(super) struct Overlay(Vec<FxHashSet<NodeId>>);

impl Overlay {
    pub(super) fn new(nodes: usize) -> Self {
        Self(vec![FxHashSet::default(); nodes])
    }

    /// Moves on by one slot. If a fault begins in it, returns the links that were open by then.
    pub(super) fn advance(
        &mut self,
        faults: &[Fault],
        moments: &Moments,
        summaries: &[Summary],
    ) -> Option<Self> {
        let cuts = faults
            .iter()
            .filter(|fault| fault.kind.holds_down() || matches!(fault.kind, FaultKind::Partition { .. }));
        let begins = cuts
            .map(|fault| fault.from)
            .filter(|&from| Span::new(moments.start, moments.deadline).contains(from));
        let last_begins = begins.max().map(|from| moments.offset(from));
        let mut open = last_begins.map(|_| Self(self.0.clone()));
        for (node, summary) in summaries.iter().enumerate() {
            for change in &summary.links {
                match change.peer {
                    None => self.0[node].clear(),
                    Some(peer) if change.up => drop(self.0[node].insert(peer)),
                    Some(peer) => drop(self.0[node].remove(&peer)),
                }
                // A link that closed earlier in this slot still counts, which can only add to what is owed.
                if let (Some(open), Some(peer), true) =
                    (&mut open, change.peer, change.up && Some(change.at) <= last_begins)
                {
                    open.0[node].insert(peer);
                }
            }
        }
        open
    }
}

/// The groups of nodes that are connected throughout `span`, over `open` links if those are given.
pub(super) fn groups(faults: &[Fault], summaries: &[Summary], span: Span, open: Option<&Overlay>) -> Groups {
    groups_of(|summary| !summary.below_minimum, faults, summaries, span, open)
}

/// The same, of the nodes that are `fit`.
pub(super) fn groups_of(
    fit: fn(&Summary) -> bool,
    faults: &[Fault],
    summaries: &[Summary],
    span: Span,
    open: Option<&Overlay>,
) -> Groups {
    let cuts = cuts_in(faults, span);
    let able = |node: &NodeId| summaries.get(*node as usize).is_some_and(|it| it.is_up(span) && fit(it));
    let nodes: Vec<NodeId> = (0..summaries.len() as u32).filter(able).collect();
    let reach = |a: NodeId, b: NodeId| !cuts.iter().any(|cut| cut.parts(a, b));
    let reachable = reachable_groups(faults, &nodes, span);
    let Some(open) = open else { return reachable };

    let mut joined = Joined::new(summaries.len());
    for &a in &nodes {
        open.0[a as usize].iter().filter(|&b| able(b) && reach(a, *b)).for_each(|&b| joined.join(a, b));
    }
    // Having had no link at all is not the fault's doing, and excuses nothing.
    for group in &reachable {
        let main = joined.groups(group)[0][0];
        group
            .iter()
            .filter(|&&node| open.0[node as usize].is_empty())
            .for_each(|&node| joined.join(main, node));
    }
    joined.groups(&nodes)
}

/// The groups that the partitions in `span` make of these nodes, which are in order.
pub(crate) fn reachable_groups(faults: &[Fault], nodes: &[NodeId], span: Span) -> Groups {
    let cuts = cuts_in(faults, span);
    // Nodes on the same side of every cut reach each other, so one of each kind stands for the rest.
    let mut joined = Joined::new(nodes.last().map_or(0, |last| *last as usize + 1));
    let mut kinds = FxHashMap::default();
    for &node in nodes {
        let sides: Vec<_> = cuts.iter().map(|cut| cut.side(node)).collect();
        joined.join(*kinds.entry(sides).or_insert(node), node);
    }
    for &a in kinds.values() {
        kinds.values().filter(|&&b| !cuts.iter().any(|cut| cut.parts(a, b))).for_each(|&b| joined.join(a, b));
    }
    joined.groups(nodes)
}

fn cuts_in(faults: &[Fault], span: Span) -> Vec<Cut> {
    faults.iter().filter(|fault| fault.span().overlaps(span)).filter_map(Cut::new).collect()
}

/// A partition. One that loses traffic only one way still keeps its sides from reaching *each other*.
pub(crate) struct Cut {
    nodes: Runs,
    others: Option<Runs>,
}

impl Cut {
    pub(crate) fn new(fault: &Fault) -> Option<Self> {
        let FaultKind::Partition { others, .. } = &fault.kind else { return None };
        let set = |nodes: &Vec<NodeId>| nodes.iter().copied().collect();
        Some(Self { nodes: set(&fault.nodes), others: others.as_ref().map(set) })
    }

    pub(crate) fn side(&self, node: NodeId) -> Option<bool> {
        let inside = self.nodes.contains(node);
        (inside || self.others.as_ref().is_none_or(|others| others.contains(node))).then_some(inside)
    }

    pub(crate) fn parts(&self, a: NodeId, b: NodeId) -> bool {
        self.side(a).zip(self.side(b)).is_some_and(|(a, b)| a != b)
    }
}

/// A union-find forest.
struct Joined(Vec<NodeId>);

impl Joined {
    fn new(nodes: usize) -> Self {
        Self((0..nodes as u32).collect())
    }

    fn root(&mut self, mut node: NodeId) -> NodeId {
        while self.0[node as usize] != node {
            let grandparent = self.0[self.0[node as usize] as usize];
            self.0[node as usize] = grandparent;
            node = grandparent;
        }
        node
    }

    fn join(&mut self, a: NodeId, b: NodeId) {
        let (a, b) = (self.root(a), self.root(b));
        self.0[a.max(b) as usize] = a.min(b);
    }

    fn groups(&mut self, nodes: &[NodeId]) -> Groups {
        let mut by_root: FxHashMap<_, Vec<_>> = FxHashMap::default();
        nodes.iter().for_each(|&node| by_root.entry(self.root(node)).or_default().push(node));
        let mut groups: Groups = by_root.into_values().collect();
        groups.sort_by_key(|group| (std::cmp::Reverse(group.len()), group[0]));
        groups
    }
}
