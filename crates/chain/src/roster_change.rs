//! A `[[change]]` of a network file: what happens to the roster, and to who runs which validator, at one epoch.

use serde::{Deserialize, Serialize};
use types::Epoch;

use crate::{Extensions, NumberedNode, OperatorRun, Roster};

/// Takes effect at its epoch's first slot, and stays in the file for good.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterChange {
    /// The first epoch with this change.
    pub epoch: Epoch,
    /// Validators that get another operator, as `[first validator, count, node]`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub operators: Vec<OperatorRun>,
    /// Nodes that join, move or leave. Each replaces the entry with its id, or has the next free id.
    #[serde(rename = "node", default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NumberedNode>,
    /// What a later release adds.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

impl RosterChange {
    /// Those of `changes`, which are in order, that have taken effect by `epoch`.
    pub fn in_force(changes: &[RosterChange], epoch: Epoch) -> &[RosterChange] {
        &changes[..changes.partition_point(|change| change.epoch <= epoch)]
    }

    /// Makes the roster that follows this change from the one before it. The change must have been checked.
    pub(crate) fn apply_to(&self, roster: &mut Roster) {
        for entry in &self.nodes {
            roster.upsert(entry.clone().into());
        }
    }

    /// The same, but fails if an entry would give a node another id, or an id to another node.
    pub(crate) fn check_and_apply_to(&self, roster: &mut Roster) -> Result<(), String> {
        for entry in &self.nodes {
            let id = roster.upsert(entry.clone().into());
            if id != entry.id {
                return Err(format!(
                    "{} has id = {}, but must have {id}: a node keeps its id, and a new node takes the next one",
                    entry.peer_id, entry.id
                ));
            }
        }
        if roster.active().next().is_none() {
            return Err("no node would be left; add another first".into());
        }
        roster.check()
    }
}
