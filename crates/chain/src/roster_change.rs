//! A `[[change]]` of a network file: what happens to the roster, and to who runs which validator, at one epoch.

use serde::{Deserialize, Serialize};
use serde_json::json;
use types::Epoch;

use crate::stated::Statement;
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
    /// Homes that operators have stated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub homes: Vec<Statement>,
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

    /// Whether a file that has `whole` could read as this one, if it is cut off within that change.
    pub(crate) fn is_start_of(&self, whole: &Self) -> bool {
        // A key that has its default is not written, so one that was cut off is absent here too.
        let is_cut_from = |entry: &NumberedNode, whole: &NumberedNode| {
            let (entry, whole) = (json!(entry), json!(whole));
            let mut keys = entry.as_object().into_iter().flatten();
            keys.all(|(key, value)| whole[key].to_string().starts_with(&value.to_string()))
        };
        let has_its_first_nodes = self.nodes.split_last().is_none_or(|(last, before)| {
            whole.nodes.starts_with(before)
                && whole.nodes.get(before.len()).is_some_and(|it| is_cut_from(last, it))
        });
        has_its_first_nodes
            && (self.operators == whole.operators || (self.operators.is_empty() && self.nodes.is_empty()))
            && (self.homes == whole.homes || (self.homes.is_empty() && self.nodes.is_empty()))
            && self.extensions.iter().all(|(name, text)| whole.extensions.get(name) == Some(text))
    }

    /// Whether it has nothing but its epoch.
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self { epoch: self.epoch, ..Self::default() }
    }

    /// Makes the roster that follows this change from the one before it. The change must have been checked.
    pub(crate) fn apply_to(&self, roster: &mut Roster) {
        for entry in &self.nodes {
            roster.upsert(entry.clone().into());
        }
        roster.add_statements(&self.homes);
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
