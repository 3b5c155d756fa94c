//! What a feed remembers of the epochs that its chain has taken back.
//!
//! While the process runs, a validator's index keeps its key and a node's number its identity. Signers and links rely on that.

use std::ops::Range;
use std::sync::Arc;

use types::{Epoch, ValidatorIndex};

use super::doubts::Doubts;
use super::error::FeedError;
use crate::{EpochInfo, Registry, Roster};

#[derive(Default)]
pub(super) struct Replacements {
    pub(super) count: u64,
    pub(super) is_forgetting: bool,
    pub(super) doubts: Doubts,
    pub(super) saved_doubts: Doubts,
    /// The epochs that a post from before the last correction could be about. One that is replaced once more is disputed.
    pub(super) corrected: Range<Epoch>,
    /// The longest registry and roster that have been dropped.
    registry: Option<Arc<Registry>>,
    roster: Arc<Roster>,
}

impl Replacements {
    pub(super) fn check_idle(&self) -> Result<(), FeedError> {
        if self.is_forgetting { Err(FeedError::Busy) } else { Ok(()) }
    }

    /// Fails if a change gives away the number of a validator or node that has been dropped.
    pub(super) fn check_numbers(&self, before: &EpochInfo, after: &EpochInfo) -> Result<(), FeedError> {
        let had_other_key = |index: &ValidatorIndex| {
            let old = self.registry.as_ref().and_then(|it| it.key(*index));
            old.is_some_and(|old| Some(old) != after.registry.key(*index))
        };
        let mut joined = (before.registry.count()..after.registry.count()).map(ValidatorIndex);
        let mut nodes = self.roster.nodes().iter().zip(after.roster.nodes());
        let validator =
            joined.find(had_other_key).map(|it| format!("deposits: validator {it} had another key"));
        let node = nodes.position(|(old, new)| old.peer_id != new.peer_id);
        let Some(problem) = validator.or(node.map(|it| format!("nodes: node {it} had another identity")))
        else {
            return Ok(());
        };
        Err(FeedError::Conflict(format!(
            "{problem} in a change that was dropped; restart this node, and send the epoch again"
        )))
    }

    pub(super) fn note_dropped(&mut self, EpochInfo { registry, roster, .. }: EpochInfo) {
        self.registry = self.registry.take().into_iter().chain([registry]).max_by_key(|it| it.count());
        self.roster = std::cmp::max_by_key(self.roster.clone(), roster, |it| it.nodes().len());
        self.count += 1;
    }
}
