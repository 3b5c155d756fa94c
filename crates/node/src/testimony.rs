//! What the network says of keys that are in none of this node's aggregates. `liveness`, `votes` and a signer's watch
//! all ask here before they say that one has not voted.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use chain::Registry;
use roaring::RoaringBitmap;
use tokio::time::timeout;
use types::{Epoch, NodeId, Slot, ValidatorIndex};

use crate::Handle;
use crate::handle::Request;
use crate::history::room;
use crate::inquiry::{Demand, Doubt, Replies, Subject, slots_per_step};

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

/// None if there was nothing to ask.
pub(crate) struct Testimony(Option<Asked>);

struct Asked {
    node: Handle,
    /// The epoch's last slot that had ended.
    slot: Slot,
    registry: Arc<Registry>,
    replies: Arc<Replies>,
    validators: RoaringBitmap,
    /// The nodes that statements name for them.
    stated: OnceLock<BTreeSet<(ValidatorIndex, NodeId)>>,
    /// A node that ran a slot of the epoch with other constants or committees. A key may have a duty there, and none here.
    estranged: Option<NodeId>,
}

impl Testimony {
    /// About these validators, in the slots of an epoch that have ended. It takes a round trip, or a little over a second
    /// if a node is silent.
    pub(crate) async fn of(
        node: &Handle,
        epoch: Epoch,
        validators: &[ValidatorIndex],
    ) -> Result<Self, Unasked> {
        let (spec, now) = (node.chain().spec(), node.current_slot().unwrap_or_default());
        // A clock that was put back makes no slot one that is still to come.
        let next_epoch = spec.first_slot(epoch.saturating_add(1));
        let last_run = node.0.history.lock().run().filter(|slot| *slot < next_epoch).max();
        let end = last_run.map_or(now, |last| now.max(last + 1)).min(next_epoch);
        let slot = end.checked_sub(1).filter(|slot| spec.epoch_of(*slot) == epoch);
        let Some(slot) = slot.filter(|_| !validators.is_empty()) else { return Ok(Self(None)) };
        let is_kept = now.0.saturating_sub(slot.0) <= room(spec.slots_per_epoch as usize) as u64;
        let info = node.chain().feed().epoch(epoch).filter(|_| is_kept).ok_or(Unasked::NotKept)?;
        // A beacon chain knows which validators there are, and has been asked.
        if node.beacon_chain().is_some() && validators.iter().all(|it| info.registry.count() <= it.0) {
            return Ok(Self(None));
        }
        let (registry, roster) = (info.registry, node.schedule().roster_in(epoch, &info.roster));
        let this_epoch = spec.epoch_of(now);
        let present =
            node.chain().feed().epoch(this_epoch).map(|it| node.schedule().roster_in(this_epoch, &it.roster));
        let ids = present.iter().chain([&roster]).flat_map(|it| it.nodes().iter().zip((0..).map(NodeId)));
        let subject = Subject {
            slot,
            roster: roster.active().map(|(id, _)| id).collect(),
            behind_nat: roster.active().filter(|(_, it)| !it.reachable).map(|(id, _)| id).collect(),
            departed: ids.filter(|(it, _)| !it.active).map(|(it, id)| (it.peer_id, id)).collect(),
            stopped: node.stopped_nodes().to_vec(),
            awaited_guests: Vec::new(),
            validators: registry.count(),
        };
        let replies = timeout(PATIENCE, node.ask(|client| Request::Inquire(subject, client))).await;
        let replies = replies.ok().and_then(Result::ok).ok_or(Unasked::Busy)?;
        let estranged = Slot::range(spec.first_slot(epoch)..end)
            .find_map(|slot| node.0.history.lock().get(slot)?.estranged);
        let (validators, stated) = (validators.iter().map(|it| it.0).collect(), OnceLock::new());
        Ok(Self(Some(Asked { node: node.clone(), slot, registry, replies, validators, stated, estranged })))
    }

    /// Fails if a node says that the validator may have voted, or one that could know has not answered. It may shuffle.
    pub(crate) fn clears(&self, validator: ValidatorIndex) -> Result<(), Doubt> {
        let Some(Asked { node, slot, registry, replies, validators, stated, estranged }) = &self.0 else {
            return Ok(());
        };
        replies.have_no_sign_of(validator)?;
        let (chain, epoch) = (node.chain(), node.chain().spec().epoch_of(*slot));
        let has_ended = epoch < chain.spec().epoch_of(*slot + 1);
        // A node that has restarted may be on an old disk, which it cannot tell from a current one. So it speaks only for the
        // slots that it has run since, unless a beacon chain bears it out.
        let mut demand = Demand::WholeEpoch;
        let is_active = registry.validators().lifetime(validator).contains(&epoch);
        if !is_active && node.beacon_chain().is_none() {
            // It has no duty unless this node has missed a change, and then its peers' committees are others.
            estranged.map_or(Ok(()), |node| Err(Doubt::Estranged(node)))?;
            demand = if has_ended { demand } else { Demand::LastSlots(0) };
        } else if !has_ended && let Some(committees) = chain.committees(epoch) {
            let Some(age) = committees.assignment(validator).and_then(|duty| slot.since(duty.slot)) else {
                return Ok(());
            };
            demand = Demand::LastSlots((age + 1).div_ceil(slots_per_step(chain.spec())));
        }
        if node.beacon_chain().is_some_and(|chain| chain.hands_over) {
            demand = Demand::AnyAnswer;
        }
        let operators = node.schedule().operators_of(validator, chain.feed().as_ref(), registry);
        let operator = node.schedule().operator_in(epoch, validator, registry);
        let stated = stated.get_or_init(|| crate::stated::nodes_of(node, epoch, validators));
        let stated = stated.range((validator, NodeId(0))..).take_while(|it| it.0 == validator).map(|it| it.1);
        replies.suffice_for(validator, demand, operator, operators.into_iter().flatten().chain(stated))
    }
}
