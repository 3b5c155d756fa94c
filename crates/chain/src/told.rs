//! Short hashes of what a chain has told a node, by which nodes notice that it has told another something else.
//!
//! Nodes of different releases compare them, so they keep the bytes that `docs/frames.md` gives.

use std::sync::{Arc, Weak};

use sha2::{Digest, Sha256};
use types::ValidatorIndex;

use crate::{EpochInfo, Registry};

/// All of an epoch that nodes must agree on, and that its committees do not show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Told {
    /// Of the keys that have joined since genesis.
    pub keys: [u8; 4],
    /// Of all validators' stakes.
    pub stakes: [u8; 4],
    /// Of the roster without its addresses, which may differ from place to place, and of its stated homes.
    pub roster: [u8; 4],
}

/// Works them out for one feed's epochs, and hashes each key once.
#[derive(Default)]
pub struct ToldSoFar {
    registry: Weak<Registry>,
    told: Told,
    keys: Sha256,
    hashed: u32,
}

impl ToldSoFar {
    /// The feed must never give an index another key.
    pub fn of(&mut self, EpochInfo { registry, roster, .. }: &EpochInfo) -> Told {
        if self.registry.as_ptr() != Arc::as_ptr(registry) {
            if registry.count() < self.hashed {
                *self = Self::default();
            }
            let new = self.hashed.max(registry.genesis_count())..registry.count();
            new.filter_map(|it| registry.key(ValidatorIndex(it)))
                .for_each(|key| self.keys.update(bytemuck::bytes_of(key)));
            let stakes =
                registry.validators().stakes().runs().into_iter().fold(Sha256::new(), |hash, run| {
                    let span = [run.first.0, run.count].map(u32::to_le_bytes);
                    hash.chain_update(span.as_flattened()).chain_update(run.stake.to_le_bytes())
                });
            (self.told.keys, self.told.stakes) = (short(self.keys.clone()), short(stakes));
            (self.registry, self.hashed) = (Arc::downgrade(registry), registry.count());
        }
        let nodes = roster.nodes().iter().fold(Sha256::new(), |hash, node| {
            hash.chain_update(node.peer_id.to_bytes())
                .chain_update([u8::from(node.active), u8::from(node.reachable)])
                .chain_update(node.stake.to_le_bytes())
                .chain_update(node.region.as_deref().unwrap_or_default())
        });
        let nodes = roster.statements().iter().fold(nodes, |hash, it| hash.chain_update(it.digest()));
        Told { roster: short(nodes), ..self.told }
    }
}

fn short(hash: Sha256) -> [u8; 4] {
    let hash = hash.finalize();
    std::array::from_fn(|at| hash[at])
}
