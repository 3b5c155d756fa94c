//! What a change took from the network file's roster.
//!
//! That roster decides which records and operators are refused, and a record inherits from its node's entry. So a change
//! that was checked under a wrong file must be checked again under the right one, and an edit of other entries must cost nothing.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use types::NodeId;

use crate::roster::endpoint;
use crate::{Multiaddr, PeerId, Roster, RosterNode};

/// The network file's roster.
pub(super) struct Genesis {
    pub(super) roster: Roster,
    holders: HashMap<Vec<String>, NodeId>,
}

impl Genesis {
    pub(super) fn new(roster: Roster) -> Self {
        Self { holders: roster.active().map(|(id, node)| (endpoint(&node.address), id)).collect(), roster }
    }

    /// Whether a node is the last, and so may not leave, depends on all of these.
    pub(super) fn active(&self) -> BTreeSet<PeerId> {
        self.roster.active().map(|(_, node)| node.peer_id).collect()
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Premises {
    /// Of the operators and the well-formed records that were left out.
    identities: BTreeSet<PeerId>,
    /// Of those records.
    addresses: BTreeSet<Multiaddr>,
    /// The file's entries that have one of these, or the identity or address of a record that was taken.
    entries: Vec<RosterNode>,
}

impl Premises {
    pub(super) fn new(
        genesis: &Genesis,
        taken: &[RosterNode],
        refused: &[RosterNode],
        mut identities: BTreeSet<PeerId>,
    ) -> Self {
        identities.extend(refused.iter().map(|node| node.peer_id));
        let addresses = refused.iter().map(|node| node.address.clone()).collect();
        let premises = Self { identities, addresses, entries: Vec::new() };
        Self { entries: premises.look_up(genesis, taken).cloned().collect(), ..premises }
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn has_refused_records(&self) -> bool {
        !self.addresses.is_empty()
    }

    pub(super) fn hold_under(&self, genesis: &Genesis, taken: &[RosterNode]) -> bool {
        self.look_up(genesis, taken).eq(&self.entries)
    }

    fn look_up<'a>(
        &self,
        genesis: &'a Genesis,
        taken: &[RosterNode],
    ) -> impl Iterator<Item = &'a RosterNode> {
        let identities = self.identities.iter().chain(taken.iter().map(|node| &node.peer_id));
        let addresses = self.addresses.iter().chain(taken.iter().map(|node| &node.address));
        let mut ids = BTreeSet::from_iter(identities.filter_map(|it| genesis.roster.id_of(it)));
        ids.extend(addresses.filter_map(|it| genesis.holders.get(&endpoint(it))));
        ids.into_iter().filter_map(|id| genesis.roster.get(id))
    }
}
