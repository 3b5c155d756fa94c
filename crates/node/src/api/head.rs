//! The chain's head, as far as a value tells of it. A node sees no blocks, so it serves no header and no finality.

use axum::extract::State;
use serde_json::json;

use super::beacon::from_state;
use super::error::{ApiError, ApiResult};
use super::state::Api;
use crate::KEPT_SLOTS;

pub(super) async fn root(State(api): State<Api>) -> ApiResult {
    let mut latest_first = (0..KEPT_SLOTS as u64).map_while(|back| api.slot().checked_sub(back));
    let head = latest_first.find_map(|slot| api.node.chain().feed().head(slot));
    let head =
        head.ok_or_else(|| ApiError::unavailable("the chain has given no head lately; ask again later"))?;
    Ok(from_state(json!({ "root": head.beacon_block_root })))
}
