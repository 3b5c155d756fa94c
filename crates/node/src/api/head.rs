//! The chain's head, as far as a value tells of it. A node sees no blocks, so what a value lacks is zero.

use axum::extract::State;
use serde_json::json;
use types::{AttestationData, Checkpoint, FeedKind, Hash256, SignatureBytes, Slot};

use super::beacon::from_state;
use super::error::{ApiError, ApiResult};
use super::quoted::quoted;
use super::state::Api;
use crate::KEPT_SLOTS;

pub(super) async fn root(State(api): State<Api>) -> ApiResult {
    Ok(from_state(json!({ "root": current(&api)?.beacon_block_root })))
}

pub(super) async fn header(State(api): State<Api>) -> ApiResult {
    let block = current(&api)?;
    let feed = api.node.chain().feed();
    let place = place(&block, |slot| feed.values(slot), api.spec().feed != FeedKind::Development);
    let (slot, parent_root) = place.ok_or_else(|| {
        ApiError::unavailable(
            "this node was not told in which slot the head came; ask again after the next block",
        )
    })?;
    let message = json!({
        "slot": quoted(slot),
        "proposer_index": quoted(0_u64),
        "parent_root": parent_root,
        "state_root": Hash256::ZERO,
        "body_root": Hash256::ZERO,
    });
    let header = json!({ "message": message, "signature": SignatureBytes::from([0; 96]) });
    Ok(from_state(json!({ "root": block.beacon_block_root, "canonical": true, "header": header })))
}

/// The slot of the head's block, which is the first that had a value for it, and its parent, which is the head of the slot
/// before. None if that slot's values are not known, as after a restart. The parent is zero if they show a fork.
fn place(
    head: &AttestationData,
    values: impl Fn(Slot) -> Vec<AttestationData>,
    may_reorganise: bool,
) -> Option<(Slot, Hash256)> {
    let kept = head.slot.saturating_sub(KEPT_SLOTS as u64).through(head.slot);
    let first = kept.flat_map(&values).find(|it| it.beacon_block_root == head.beacon_block_root)?;
    let Some(before) = first.slot.checked_sub(1).map(values) else {
        return Some((first.slot, Hash256::ZERO));
    };
    let parent = before.first()?;
    let has_rival = before.iter().any(|it| it.beacon_block_root != parent.beacon_block_root);
    let has_other_past = parent.target.epoch == first.target.epoch && parent.target != first.target;
    let is_in_doubt = may_reorganise && (has_rival || has_other_past);
    Some((first.slot, if is_in_doubt { Hash256::ZERO } else { parent.beacon_block_root }))
}

/// A value's source is the justified checkpoint. No feed says what is final, so that stays at genesis.
pub(super) async fn finality_checkpoints(State(api): State<Api>) -> ApiResult {
    let head = current(&api)?;
    let previous = match api.spec().first_slot(head.target.epoch).checked_sub(1) {
        None => Checkpoint::default(),
        Some(last) => {
            let value = heads_from(&api, last).next().filter(|it| it.target.epoch + 1 == head.target.epoch);
            let unknown = "this node has no head of the last epoch, as after a restart; ask another node";
            value.ok_or_else(|| ApiError::unavailable(unknown))?.source
        }
    };
    Ok(from_state(json!({
        "previous_justified": previous,
        "current_justified": head.source,
        "finalized": Checkpoint::default(),
    })))
}

fn current(api: &Api) -> ApiResult<AttestationData> {
    let head = heads_from(api, api.slot()).next();
    head.ok_or_else(|| ApiError::unavailable("the chain has given no head lately; ask again later"))
}

/// The heads of `slot` and the slots before it, the latest first.
fn heads_from(api: &Api, slot: Slot) -> impl Iterator<Item = AttestationData> {
    let slots = (0..KEPT_SLOTS as u64).map_while(move |back| slot.checked_sub(back));
    slots.filter_map(|slot| api.node.chain().feed().head(slot))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The head's slot and parent, given the blocks of slots 10 and on, the preferred first. Those from 100 on have another target.
    fn placed(slots: &[&[u8]]) -> Option<(u64, u8)> {
        let values = |slot: Slot| {
            let blocks = slot.since(Slot(10)).and_then(|at| slots.get(at as usize).copied());
            let value = |block: &u8| AttestationData {
                slot,
                beacon_block_root: Hash256::repeat_byte(*block),
                target: Checkpoint { epoch: 0, root: Hash256::repeat_byte(block / 100) },
                ..AttestationData::default()
            };
            Vec::from_iter(blocks.unwrap_or_default().iter().map(value))
        };
        let head = values(Slot(9 + slots.len() as u64)).remove(0);
        place(&head, values, true).map(|(slot, parent)| (slot.0, parent[0]))
    }

    #[test]
    fn a_head_whose_coming_was_not_seen_is_given_no_slot() {
        assert_eq!(placed(&[&[1], &[2], &[2]]), Some((11, 1)));
        assert_eq!(placed(&[&[2], &[2]]), None);
        assert_eq!(placed(&[&[1], &[], &[2]]), None);
    }

    #[test]
    fn a_reorg_that_the_values_show_gives_the_head_no_false_slot_or_parent() {
        assert_eq!(placed(&[&[1], &[2], &[3], &[2]]), Some((11, 1)), "back to an old head");
        assert_eq!(placed(&[&[1], &[2, 3], &[3]]), Some((11, 1)), "to a rival");
        assert_eq!(placed(&[&[1], &[2, 3], &[4]]), Some((12, 0)), "to a child of either");
        assert_eq!(placed(&[&[1], &[2], &[100]]), Some((12, 0)), "to another target");
    }

    /// Block 3 builds on block 1. The values are the same as if it built on 2.
    #[test]
    #[should_panic(expected = "it names the orphan")]
    fn known_issue_163_a_head_that_has_orphaned_the_last_does_not_name_it_as_its_parent() {
        assert_ne!(placed(&[&[1], &[2], &[3]]), Some((12, 2)), "it names the orphan");
    }
}
