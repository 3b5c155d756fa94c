//! The most that an honest node spends in a slot, whatever others do.

use types::NodeId;

use crate::Topology;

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

impl Ceiling {
    /// The checks that are allowed beyond those of a node's own votes and of the votes that it merges.
    pub(crate) const SPARE_SIGNATURES: u64 = 8192;

    /// That of a `node`, or else of a builder, where so many `votes` are cast in a slot, and its own signer and clients
    /// have given it so many of them.
    pub fn new(topology: &Topology, node: Option<NodeId>, votes: u64, own_votes: u64) -> Self {
        let nodes = topology.rows().iter().map(Vec::len).sum::<usize>() as u64;
        let row = node.and_then(|node| topology.row_of(node)).map(|row| topology.placed(row).len());
        // It may have to check each vote of the committees that it merges as a single.
        let merged = row.map_or(0, |row| votes * topology.mergers_per_row().min(row) as u64 / row as u64);
        Ceiling {
            frames: 12_288 + nodes + merged / 8 + 2 * own_votes,
            bytes: (6 << 20) + 256 * nodes + 128 * merged + 2048 * own_votes,
            signatures: Self::SPARE_SIGNATURES + merged + 3 * own_votes,
        }
    }
}
