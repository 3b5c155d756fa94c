//! Sorts the votes that were missed by who missed them.

use std::collections::BTreeMap;
use std::num::Wrapping;

use super::Referee;
use crate::record::{NodeId, Runs};
use crate::report::{Cause, Miss, Role};

impl Referee<'_> {
    pub(super) fn role(&self, node: NodeId) -> Role {
        let (run, duties) = (&self.scene.run, self.scene.duties);
        match &run.grid {
            _ if run.nodes[node as usize].builder => Role::Builder,
            Some(grid) if duties.is_merger(grid, node, self.index) => Role::Merger,
            _ => Role::Other,
        }
    }

    /// In the order of their first tickets.
    pub(super) fn causes(&self) -> Vec<Cause> {
        let (misses, tickets) = (&self.delivery.misses, &self.committee.tickets);
        let by_ticket = |weigh: fn(&Miss) -> (&Runs, u64)| sums(tickets.all.len(), misses.iter().map(weigh));
        let nodes = by_ticket(|miss| (&miss.lacks, 1));
        let mergers = by_ticket(|miss| (&miss.lacks, u64::from(miss.role == Role::Merger)));
        let lost = by_ticket(|miss| (&miss.lost, 1));
        // A split has too many misses to list each vote's victims, so a sum of their hashes stands for them.
        let victims = by_ticket(|miss| (&miss.lacks, scatter(miss.node)));

        let mut alike = BTreeMap::<_, Vec<u32>>::new();
        for ticket in (0..nodes.len()).filter(|ticket| nodes[*ticket] > 0) {
            alike.entry(victims[ticket]).or_default().push(ticket as u32);
        }
        let mut alike: Vec<_> = alike.into_values().collect();
        alike.sort();
        let cause = |votes: Vec<u32>| {
            let (first, source) =
                (votes[0] as usize, self.scene.source(tickets.ballots_of(votes[0]).next()?));
            Some(Cause {
                committee: self.index,
                seats: votes.iter().map(|ticket| tickets.seat(*ticket)).collect(),
                nodes: nodes[first],
                mergers: mergers[first],
                lost: lost[first],
                source,
                source_row: self.scene.duties.row_of(source),
            })
        };
        alike.into_iter().filter_map(cause).collect()
    }
}

/// For each number below `end`, the weight of the sets that hold it.
fn sums<'a>(end: usize, sets: impl Iterator<Item = (&'a Runs, u64)>) -> Vec<u64> {
    let mut changes = vec![Wrapping(0); end + 1];
    for (set, weight) in sets {
        for run in set.ranges() {
            changes[run.start as usize] += weight;
            changes[run.end as usize] -= weight;
        }
    }
    let running = |sum: &mut Wrapping<u64>, change: &Wrapping<u64>| {
        *sum += change;
        Some(sum.0)
    };
    changes[..end].iter().scan(Wrapping(0), running).collect()
}

fn scatter(node: NodeId) -> u64 {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    BuildHasherDefault::<DefaultHasher>::new().hash_one(node)
}
