//! The most that an honest node spends in a slot, whatever others do.

use std::time::Duration;

use types::NodeId;

use crate::Topology;
use crate::time::usual_slots;

/// For one node. It is about three times what the worst attacks that we know cost the busiest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ceiling {
    /// Datagrams sent.
    pub frames: u64,
    /// Bytes sent, with their headers.
    pub bytes: u64,
    /// Signatures checked. A batch's proof is two.
    pub signatures: u64,
}

/// The work that a slot gives one node.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// The slot's length.
    pub length: Duration,
    /// The votes of all committees.
    pub votes: u64,
    /// Those that it answers for beyond its committees: its signer's, its clients', and those whose mergers are lost.
    pub own_votes: u64,
    /// The committees that members follow at this node, counted once for each member.
    pub followed: u64,
}

impl Ceiling {
    /// The checks that are allowed beyond those of a node's own votes and of the votes that it merges.
    pub(crate) const SPARE_SIGNATURES: u64 = 8192;

    /// That of a `node`, or else of a builder.
    pub fn new(topology: &Topology, node: Option<NodeId>, work: Workload) -> Self {
        let Workload { length, votes, own_votes, followed } = work;
        let nodes = topology.rows().iter().map(Vec::len).sum::<usize>() as u64;
        let row = node.and_then(|node| topology.row_of(node)).map(|row| topology.placed(row).len());
        // It may have to check each vote of the committees that it merges as a single.
        let merged = row.map_or(0, |row| votes * topology.mergers_per_row().min(row) as u64 / row as u64);
        // A longer slot has more waves and rounds.
        let slots = usual_slots(length) as u64;
        Ceiling {
            frames: slots * (12_288 + 8 * followed) + nodes + merged / 8 + 2 * own_votes,
            bytes: slots * ((6 << 20) + 8192 * followed) + 256 * nodes + 128 * merged + 2048 * own_votes,
            // The limiter holds an eighth back, which must not come out of the votes.
            signatures: merged + (slots * Self::SPARE_SIGNATURES).max(merged / 2) + 3 * own_votes,
        }
    }
}
