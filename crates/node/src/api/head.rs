//! The chain's head, as far as a value tells of it. A node sees no blocks, so what a value lacks is zero.

use axum::extract::State;
use serde_json::json;
use types::{AttestationData, Checkpoint, Hash256, SignatureBytes, Slot};

use super::beacon::from_state;
use super::error::{ApiError, ApiResult};
use super::quoted::quoted;
use super::state::Api;
use crate::KEPT_SLOTS;

pub(super) async fn root(State(api): State<Api>) -> ApiResult {
    Ok(from_state(json!({ "root": current(&api)?.beacon_block_root })))
}

pub(super) async fn header(State(api): State<Api>) -> ApiResult {
    // A slot without a block has the head of the one before.
    let mut block = current(&api)?;
    let mut parent_root = Hash256::ZERO;
    for earlier in heads_from(&api, block.slot) {
        if earlier.beacon_block_root != block.beacon_block_root {
            parent_root = earlier.beacon_block_root;
            break;
        }
        block = earlier;
    }
    let message = json!({
        "slot": quoted(block.slot),
        "proposer_index": quoted(0_u64),
        "parent_root": parent_root,
        "state_root": Hash256::ZERO,
        "body_root": Hash256::ZERO,
    });
    let header = json!({ "message": message, "signature": SignatureBytes::from([0; 96]) });
    Ok(from_state(json!({ "root": block.beacon_block_root, "canonical": true, "header": header })))
}

/// A value's source is the justified checkpoint. No feed says what is final, so that stays at genesis.
pub(super) async fn finality_checkpoints(State(api): State<Api>) -> ApiResult {
    let head = current(&api)?;
    let previous = heads_from(&api, head.slot).find(|value| value.target.epoch < head.target.epoch);
    Ok(from_state(json!({
        "previous_justified": previous.map_or(Checkpoint::default(), |value| value.source),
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
