//! What the network says of keys that are in none of this node's aggregates. `liveness`, `votes` and a signer's watch
//! all ask here before they say that one has not voted.

use std::sync::Arc;
use std::time::Duration;

use chain::Registry;
use tokio::time::timeout;
use types::{Epoch, NodeId, ValidatorIndex};

use crate::Handle;
use crate::handle::Request;
use crate::history::room;
use crate::inquiry::{Doubt, Replies, Subject};

/// Longer than a round takes in which half of 2,500 nodes do not answer.
const PATIENCE: Duration = Duration::from_secs(6);

/// Why the others were not asked.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Unasked {
    #[error("this node is too busy to ask the others who has voted; ask again")]
    Busy,
    #[error(
        "this node or its chain does not keep that epoch, so it cannot ask the others; ask about a later one"
    )]
    NotKept,
}

#[derive(Default)]
pub(crate) struct Testimony {
    /// None if there was nothing to ask.
    replies: Option<Arc<Replies>>,
    /// Set if a node's silence counts as a doubt.
    registry: Option<(Handle, Epoch, Arc<Registry>)>,
}

impl Testimony {
    /// About the slots of an epoch that have ended. It takes a round trip, or a little over a second if a node is silent.
    pub(crate) async fn of(node: &Handle, epoch: Epoch) -> Result<Self, Unasked> {
        let (spec, now) = (node.chain().spec(), node.current_slot().unwrap_or_default());
        let has_ended = epoch < spec.epoch_of(now);
        // A running epoch's "no" is only "not so far". And where votes are handed over, the beacon chain has those of a
        // silent node, and a client must be able to start while Sealcast's roster is out of reach.
        let needs_answers = has_ended && node.beacon_chain().is_none_or(|chain| !chain.hands_over);
        let end = now.min(spec.first_slot(epoch.saturating_add(1)));
        let Some(slot) = end.checked_sub(1).filter(|slot| spec.epoch_of(*slot) == epoch) else {
            return Ok(Self::default());
        };
        let is_kept = now.0 - slot.0 <= room(spec.slots_per_epoch as usize) as u64;
        let Some(info) = node.chain().feed().epoch(epoch).filter(|_| is_kept) else {
            return if needs_answers { Err(Unasked::NotKept) } else { Ok(Self::default()) };
        };
        let (registry, roster) = (info.registry, node.schedule().roster_in(epoch, &info.roster));
        let ids = roster.nodes().iter().zip((0..).map(NodeId));
        let subject = Subject {
            slot,
            roster: roster.active().map(|(id, _)| id).collect(),
            departed: ids.filter(|(it, _)| !it.active).map(|(it, id)| (it.peer_id, id)).collect(),
            stopped: node.stopped_nodes().to_vec(),
            validators: registry.count(),
        };
        let replies = timeout(PATIENCE, node.ask(|client| Request::Inquire(subject, client))).await;
        Ok(Self {
            replies: Some(replies.ok().and_then(Result::ok).ok_or(Unasked::Busy)?),
            registry: needs_answers.then(|| (node.clone(), epoch, registry)),
        })
    }

    /// Fails if a node says that the validator may have voted.
    pub(crate) fn has_no_sign_of(&self, validator: ValidatorIndex) -> Result<(), Doubt> {
        self.replies.as_ref().map_or(Ok(()), |replies| replies.have_no_sign_of(validator))
    }

    /// Fails also if a node that could know has not answered.
    pub(crate) fn clears(&self, validator: ValidatorIndex) -> Result<(), Doubt> {
        self.has_no_sign_of(validator)?;
        let Some((replies, (node, epoch, registry))) = self.replies.as_ref().zip(self.registry.as_ref())
        else {
            return Ok(());
        };
        let operators = node.schedule().operators_of(validator, node.chain().feed().as_ref(), registry);
        let operator = node.schedule().operator_in(*epoch, validator, registry);
        replies.suffice_for(validator, operator, operators.into_iter().flatten())
    }
}
