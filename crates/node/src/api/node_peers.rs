//! The roster nodes that this one has heard from lately, in the Beacon API's terms.

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use protocol::Peer;
use serde_json::json;

use super::error::ApiResult;
use super::format::{Query, data};
use super::quoted::quoted;
use super::state::Api;

pub(super) async fn count(State(api): State<Api>) -> ApiResult {
    let heard = api.node.peers().await?.iter().filter(|link| matches!(link.peer, Peer::Node(_))).count();
    Ok(data(json!({
        "connected": quoted(heard as u64),
        "connecting": "0",
        "disconnected": "0",
        "disconnecting": "0",
    })))
}

/// There are no connections, and all peers are listed as `outbound`.
pub(super) async fn list(State(api): State<Api>, query: Query) -> ApiResult {
    let wants = |name, value| {
        query.list::<String>(name).map(|wanted| wanted.is_empty() || wanted.iter().any(|it| it == value))
    };
    let (mut peers, roster) = (Vec::new(), super::peers::roster(&api));
    if wants("state", "connected")? && wants("direction", "outbound")? {
        for link in api.node.peers().await? {
            let Peer::Node(id) = link.peer else { continue };
            peers.extend(roster.get(id).map(|entry| {
                json!({
                    "peer_id": entry.peer_id,
                    "enr": null,
                    "last_seen_p2p_address": entry.address,
                    "state": "connected",
                    "direction": "outbound",
                })
            }));
        }
    }
    Ok(Json(json!({ "meta": { "count": peers.len() }, "data": peers })).into_response())
}
