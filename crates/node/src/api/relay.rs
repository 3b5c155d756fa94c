//! Beside a beacon chain, passes on to the followed beacon node all that is not about gathering votes.
//!
//! So a stock validator client keeps its blocks, sync committees and aggregation when it is pointed at this node.
//! The beacon node's API is not for strangers, so this is only for those who may write.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE, USER_AGENT};
use axum::http::{HeaderMap, HeaderName, Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, any};
use beacon::Pool;
use futures::StreamExt;
use serde_json::json;
use tokio::time::timeout;
use tower_service::Service;

use super::error::{ApiError, ApiResult};
use super::format::data;
use super::guard::{self, Intake, Writers};
use super::state::{Api, WRITE_LIMIT};
use crate::Handle;

const RELAYED_GROUPS: [&str; 5] = ["beacon", "builder", "config", "events", "validator"];
/// What this node answers itself, within those.
const OWN: [&str; 6] = [
    "/eth/v1/beacon/genesis",
    "/eth/v1/beacon/states/head/committees",
    "/eth/v1/config/fork_schedule",
    "/eth/v1/validator/attestation_data",
    "/eth/v2/beacon/pool/attestations",
    "/eth/v2/validator/aggregate_attestation",
];

/// Where a client publishes a block.
const BLOCKS: [&str; 2] = ["/eth/v2/beacon/blocks", "/eth/v2/beacon/blinded_blocks"];
/// The part of a slot in which the chain's gossip should bring a block to all our beacon nodes.
const GOSSIP_DIVISOR: u32 = 12;
/// The share of a slot by which a post of aggregates is answered. Lodestar's client skips a slot that begins before that.
const ANSWER_BY: f64 = 0.94;
/// How long a request for events waits for a usable beacon node.
const STREAM_TIMEOUT: Duration = Duration::from_secs(5);

/// The handler of all relayed requests.
pub(super) fn handler(node: Handle, pool: Arc<Pool>, writers: Writers) -> MethodRouter {
    any(pass_on)
        .layer(from_fn_with_state(Intake::new(WRITE_LIMIT), guard::read_body))
        .layer(from_fn_with_state(writers, guard::writers_only))
        .with_state((node, pool))
}

/// Sends a request to the [`handler`] or to the node's own routes.
pub(super) async fn divert(State(mut relay): State<MethodRouter>, request: Request, next: Next) -> ApiResult {
    if is_relayed(request.uri().path()) {
        Ok(relay.call(request).await.into_response())
    } else {
        Ok(next.run(request).await)
    }
}

/// The beacon nodes in order of preference, and the forks that the node signs and verifies under.
pub(super) async fn status(State(api): State<Api>) -> ApiResult {
    let pool = api.node.beacon_nodes();
    let pool = pool.ok_or_else(|| ApiError::not_found("this network does not follow a beacon chain"))?;
    let nodes =
        pool.states().into_iter().map(|(node, usable)| json!({ "url": node.to_string(), "usable": usable }));
    Ok(data(json!({ "nodes": Vec::from_iter(nodes), "forks": api.spec().forks })))
}

fn is_relayed(path: &str) -> bool {
    let group = path.strip_prefix("/eth/v").and_then(|rest| rest.split('/').nth(1));
    // Dots could lead out of the group, to the beacon node's other APIs.
    let is_plain = path.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/_-".contains(&byte));
    is_plain && group.is_some_and(|group| RELAYED_GROUPS.contains(&group)) && !OWN.contains(&path)
}

async fn pass_on(State((node, pool)): State<(Handle, Arc<Pool>)>, request: Request) -> ApiResult {
    let (spec, slot) = (node.chain().spec(), node.current_slot().unwrap_or_default());
    let (parts, body) = request.into_parts();
    // `Intake` has read it already, within the limits.
    let body: Bytes = to_bytes(body, usize::MAX).await.map_err(ApiError::bad_request)?;
    let path = parts.uri.path_and_query().map_or("", |path| path.as_str());
    let headers = end_to_end(&parts.headers);
    let for_all = beacon::FOR_ALL.into_iter().find(|it| *it == path);
    if let Some(path) = for_all.filter(|_| parts.method == Method::POST) {
        // To all: one that hangs must not hold up the others, and one that has not been told cannot take over.
        let taking = pool.broadcast(path, headers, body).answer();
        let answer_by = spec.slot_start(slot) + spec.slot_duration().mul_f64(ANSWER_BY);
        let left = answer_by.checked_sub(node.clock().unix_time()).filter(|_| path == beacon::AGGREGATES);
        let taken = match left {
            Some(left) => timeout(left, taking).await.map_err(|_| {
                ApiError::new(
                    StatusCode::GATEWAY_TIMEOUT,
                    "no beacon node has answered yet; they may still take these",
                )
            })?,
            None => taking.await,
        };
        return taken
            .map(|()| StatusCode::OK.into_response())
            .map_err(|error| ApiError::new(error.status.unwrap_or(StatusCode::SERVICE_UNAVAILABLE), error));
    }
    let is_stream = parts.uri.path() == "/eth/v1/events";
    if is_stream {
        // Vero opens a stream again the moment that it ends, whatever the status, so a refusal must take its time.
        _ = timeout(STREAM_TIMEOUT, pool.any_usable()).await;
    }
    let reply = pool.relay(&parts.method, path, &headers, &body).await;
    let reply = reply.map_err(|error| ApiError::unavailable(format!("{error:#}")))?;
    if parts.method == Method::POST && BLOCKS.contains(&parts.uri.path()) && reply.status().is_success() {
        pool.copy_block(slot, spec.slot_duration() / GOSSIP_DIVISOR, path, &headers, &body);
    }
    let (status, headers) = (reply.status(), end_to_end(reply.headers()));
    // A client opens a stream again when it ends, and so comes to hear the beacon node that is followed then.
    let body = if is_stream {
        Body::from_stream(reply.bytes_stream().take_until(pool.failed_over()))
    } else {
        Body::from_stream(reply.bytes_stream())
    };
    Ok((status, headers, body).into_response())
}

/// The headers that the Beacon API gives a meaning. This node's token is not among them.
fn end_to_end(headers: &HeaderMap) -> HeaderMap {
    let matters = |name: &HeaderName| {
        [ACCEPT, CACHE_CONTROL, CONTENT_TYPE, USER_AGENT].contains(name) || name.as_str().starts_with("eth-")
    };
    headers
        .iter()
        .filter(|(name, _)| matters(name))
        .map(|(name, value)| (name.clone(), value.clone()))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_validators_other_business_is_relayed() {
        for path in ["/eth/v3/validator/blocks/7", "/eth/v2/beacon/blocks", "/eth/v1/events"] {
            assert!(is_relayed(path), "{path}");
        }
        let escapes =
            ["/eth/v1/beacon/../lodestar/x", "/eth/v1/beacon/%2e%2e/lodestar/x", "/eth/v1/beacon/..\\x"];
        for path in
            OWN.iter().chain(&escapes).chain(&["/eth/v1/keystores", "/eth/v2/debug/beacon/heads", "/metrics"])
        {
            assert!(!is_relayed(path), "{path}");
        }
    }
}
