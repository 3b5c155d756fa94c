//! Beside a beacon chain, passes on to the followed beacon node all that is not about gathering votes.
//!
//! So a stock validator client keeps its blocks, sync committees and aggregation when it is pointed at this node.
//! The beacon node's API is not for strangers, so this is only for those who may write.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Extension, FromRequest, Request, State};
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE, USER_AGENT};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, any};
use beacon::{Errand, FROM_NODE, Pool, Proposed, Reply, Via};
use futures::StreamExt;
use https::{Replies, Trust};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{sleep, timeout};
use tower_service::Service;
use types::{AttestationData, Epoch, Hash256, ValidatorIndex};

use super::error::{ApiError, ApiResult};
use super::events::UNBUFFERED;
use super::format::{self, Number, data};
use super::guard::{self, Intake, Writers};
use super::quoted::Quoted;
use super::state::{Api, blocking};
use super::{duties, liveness, signing};
use crate::hand_over;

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

const EVENTS: &str = "/eth/v1/events";
/// Clients rank a node by it, and it is the beacon node's peers that their votes and blocks go to.
const PEER_COUNT: &str = "/eth/v1/node/peer_count";
/// Some clients find their validators in it, if they have many.
const HEAD_STATE: &str = "/eth/v2/debug/beacon/states/head";
/// Holds the largest payload with over a hundred blobs, as JSON.
const BODY_LIMIT: usize = 64 << 20;

/// For long replies that are on their way.
const UNREAD: usize = 16 << 20;

/// Where a client asks whether its validators run elsewhere.
const LIVENESS: &str = "/eth/v1/validator/liveness/";
/// Where it asks for an epoch's duties.
const DUTIES: &str = "/eth/v1/validator/duties/attester/";
/// The part of a slot that the followed node has for those. A signer apart asks twice, and then seals the next slot.
const DUTIES_DIVISOR: u32 = 16;
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// The part of a slot in which the chain's gossip should bring a block to all our beacon nodes.
const GOSSIP_DIVISOR: u32 = 12;
/// The share of a slot by which a post of aggregates is answered. Lodestar's client skips a slot that begins before that.
const ANSWER_BY: f64 = 0.94;
/// How long a request for events waits for a usable beacon node.
const STREAM_TIMEOUT: Duration = Duration::from_secs(5);

/// The handler of all relayed requests, and where they go.
pub(super) type Handler = (MethodRouter, Arc<Pool>);

pub(super) fn handler(api: Api, pool: Arc<Pool>, writers: Writers) -> Handler {
    let replies = Replies::new(UNREAD);
    let relay = any(within_room)
        .layer::<_, Infallible>(Extension(api.spec().forks.clone()))
        .layer::<_, Infallible>(Extension(replies.clone()))
        .layer(from_fn_with_state(replies, Replies::to_writes))
        .layer(from_fn_with_state(Intake::new(BODY_LIMIT), guard::read_body))
        .layer(from_fn_with_state(writers, guard::writers_only))
        .with_state((api, pool.clone()));
    (relay, pool)
}

/// Sends a request to the [`handler`] or to the node's own routes.
///
/// A node serves no Sealcast node that is upstream of it, itself included, and passes nothing back to one that it came through.
pub(super) async fn divert(
    State((mut relay, pool)): State<Handler>,
    request: Request,
    next: Next,
) -> Response {
    let via = Via::read(request.headers());
    let is_from_node = via.is_from_node();
    let mut response = if is_from_node && pool.upstream().iter().any(|it| via.0.contains(it)) {
        let message = "this is a Sealcast node, by way of which yours follows itself; give --beacon-node the address of \
                       a beacon node, and --api another port than that";
        ApiError::new(StatusCode::LOOP_DETECTED, message).into_response()
    } else if is_relayed(request.uri().path()) {
        via.during(relay.call(request)).await.into_response()
    } else {
        via.during(next.run(request)).await
    };
    if is_from_node {
        response.headers_mut().insert(FROM_NODE, Via(pool.upstream()).header());
    }
    response
}

/// The beacon nodes in order of preference, and the forks that the node signs and verifies under.
pub(super) async fn status(State(api): State<Api>) -> ApiResult {
    let pool = api.node.beacon_nodes();
    let pool = pool.ok_or_else(no_beacon_chain)?;
    let nodes =
        pool.states().into_iter().map(|(node, usable)| json!({ "url": node.to_string(), "usable": usable }));
    Ok(data(json!({ "nodes": Vec::from_iter(nodes), "forks": api.spec().forks })))
}

/// Tells a remote signer which of its votes the chain may lack.
pub(super) async fn outstanding(State(api): State<Api>, body: format::Body) -> ApiResult {
    #[derive(Deserialize)]
    struct Votes {
        data: AttestationData,
        validators: Vec<Quoted>,
        dependent_root: Option<Hash256>,
    }
    let chain = api.node.beacon_chain().ok_or_else(no_beacon_chain)?;
    let votes: Votes = blocking(move || body.json(r#"{"data", "validators"}"#)).await?;
    let voters = signing::indices(&votes.validators)?;
    let found = hand_over::outstanding(&api.node, chain, &votes.data, voters, votes.dependent_root).await;
    Ok(data(found.map_err(|error| ApiError::unavailable(format!("{error:#}")))?))
}

fn no_beacon_chain() -> ApiError {
    ApiError::not_found("this network does not follow a beacon chain")
}

fn is_relayed(path: &str) -> bool {
    let group = path.strip_prefix("/eth/v").and_then(|rest| rest.split('/').nth(1));
    // Dots could lead out of the group, to the beacon node's other APIs.
    let is_plain = path.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/_-".contains(&byte));
    let is_of_group = is_plain && group.is_some_and(|group| RELAYED_GROUPS.contains(&group));
    is_of_group && !OWN.contains(&path) || [PEER_COUNT, HEAD_STATE].contains(&path)
}

async fn within_room(
    State((api, pool)): State<(Api, Arc<Pool>)>,
    Extension(replies): Extension<Replies>,
    Extension(trust): Extension<Trust>,
    request: Request,
) -> ApiResult {
    let is_stream = request.uri().path() == EVENTS;
    let reply = pass_on(api, pool, request).await?;
    Ok(if is_stream { reply } else { replies.pass_on(reply, trust.connection()) })
}

async fn pass_on(api: Api, pool: Arc<Pool>, request: Request) -> ApiResult {
    let node = &api.node;
    let feed = &node.beacon_chain().ok_or_else(no_beacon_chain)?.feed;
    let (spec, slot) = (node.chain().spec(), node.current_slot().unwrap_or_default());
    let (parts, body) = request.into_parts();
    // `Intake` has read it already, within the limits.
    let body: Bytes = to_bytes(body, usize::MAX).await.map_err(ApiError::bad_request)?;
    let path = parts.uri.path_and_query().map_or("", |path| path.as_str());
    let headers = end_to_end(&parts.headers);
    let for_all = beacon::FOR_ALL.into_iter().find(|it| *it == parts.uri.path());
    if let Some(path) = for_all.filter(|_| parts.method == Method::POST) {
        // To all: one that hangs must not hold up the others, and one that has not been told cannot take over.
        let taking = pool.broadcast(path, headers, body.clone());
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
        taken?;
        if path == beacon::AGGREGATES {
            tokio::spawn(note_published(api.clone(), body));
        }
        return Ok(StatusCode::OK.into_response());
    }
    let is_stream = parts.uri.path() == EVENTS;
    if is_stream {
        // Vero opens a stream again the moment that it ends, whatever the status, so a refusal must take its time.
        _ = timeout(STREAM_TIMEOUT, pool.any_usable()).await;
    }
    let votes_due = spec.deadlines(slot).votes(spec.slot_duration());
    let errand = Errand { method: &parts.method, path, headers: &headers, body: &body, votes_due };
    let posted_to = Some(parts.uri.path()).filter(|_| parts.method == Method::POST);
    let epoch_after = |prefix| posted_to.and_then(|path| path.strip_prefix(prefix)?.parse::<Epoch>().ok());
    if let Some(epoch) = epoch_after(LIVENESS) {
        if epoch > api.epoch() + 1 {
            return Err(ApiError::bad_request(format!(
                "epoch {epoch} has not come; this is epoch {}",
                api.epoch()
            )));
        }
        return live_anywhere(api.clone(), &pool, epoch, decodable(&parts, &body).await?).await;
    }
    let relayed = if let Some(epoch) = epoch_after(DUTIES) {
        // The beacon node comes first, since a client may have heard of a reorg a moment before the feed.
        let late = async {
            sleep(spec.slot_duration() / DUTIES_DIVISOR).await;
            while !holds_committees(&api, epoch) {
                sleep(LOOK_EVERY).await;
            }
            own_duties(&api, epoch, &parts, &body).await
        };
        let relayed = tokio::select! {
            biased;
            relayed = pool.relay(feed, errand) => relayed,
            Some(own) = late => return Ok(own),
        };
        if !relayed.as_ref().is_ok_and(|it| it.is_firsthand)
            && let Some(own) = own_duties(&api, epoch, &parts, &body).await
        {
            return Ok(own);
        }
        relayed
    } else {
        pool.relay(feed, errand).await
    };
    let relayed = relayed.map_err(|error| ApiError::unavailable(format!("{error:#}")))?;
    if let Some(part) = posted_to.and_then(proposed_at).filter(|_| relayed.reply.status.is_success()) {
        pool.copy(part, slot, spec.slot_duration() / GOSSIP_DIVISOR, errand, &relayed);
    }
    let outdated = pool.outdated(&relayed);
    let Reply { status, headers, body } = relayed.reply;
    // A client opens a stream again when it ends, and so comes to hear the beacon node that is followed then.
    let body = if is_stream { Body::from_stream(body.take_until(outdated)) } else { Body::from_stream(body) };
    Ok((status, end_to_end(&headers), is_stream.then_some(UNBUFFERED), body).into_response())
}

/// The votes of a list in SSZ are looked for only in blocks.
async fn note_published(api: Api, body: Bytes) {
    let read = blocking(move || Ok(serde_json::from_slice::<Vec<_>>(&body).unwrap_or_default())).await;
    hand_over::note_published(&api.node, &read.unwrap_or_default()).await;
}

fn proposed_at(path: &str) -> Option<Proposed> {
    match path {
        "/eth/v2/beacon/blocks" | "/eth/v2/beacon/blinded_blocks" => Some(Proposed::Block),
        "/eth/v1/beacon/execution_payload_envelopes" => Some(Proposed::Payload),
        _ => None,
    }
}

/// Each beacon node knows only what it has heard since it started. So all are asked, and one's failure leaves no "not live".
async fn live_anywhere(api: Api, pool: &Pool, epoch: Epoch, body: format::Body) -> ApiResult {
    let api = api.for_body(&body);
    let _room = api.room_to_decode(&body).await?;
    let asked: Vec<Quoted> = api.clone().slow_read(move |_| body.list("validator indices")).await?;
    duties::check_length(asked.len())?;
    let validator = |index: Quoted| ValidatorIndex::try_from(index.0).ok();
    let distinct = Vec::from_iter(BTreeSet::from_iter(asked.iter().copied().filter_map(validator)));
    let mut live = pool.live(epoch, &distinct).await;
    let cut_off = api.node.beacon_chain().and_then(|chain| pool.check_in_touch(&chain.feed, epoch).err());
    live.unheard = live.unheard.or(cut_off);
    let is_live = |index| (index, validator(index).is_some_and(|it| live.seen.contains(&it)));
    let answers = liveness::with_own(api.clone(), epoch, asked.into_iter().map(is_live).collect()).await;
    let Some(doubt) = live.doubt.as_ref().or(live.unheard.as_ref()) else {
        return liveness::reply(api, answers?).await;
    };
    let mut sure = answers.unwrap_or_default();
    sure.retain(|(_, is_live)| *is_live);
    if sure.is_empty() {
        let status = live.refusal().unwrap_or(StatusCode::SERVICE_UNAVAILABLE);
        return Err(ApiError::new(status, format!("{doubt:#}")));
    }
    liveness::reply(api, sure).await
}

async fn decodable(parts: &Parts, body: &Bytes) -> ApiResult<format::Body> {
    format::Body::from_request(Request::from_parts(parts.clone(), body.clone().into()), &()).await
}

/// Whether the feed has the epoch's committees, and a usable beacon node that would have told of a reorg.
fn holds_committees(api: &Api, epoch: Epoch) -> bool {
    api.node.beacon_chain().is_some_and(|chain| {
        chain.pool.states().iter().any(|(_, is_usable)| *is_usable)
            && api.epoch_info(epoch).is_ok()
            && !chain.feed.awaits_committees(api.spec().first_slot(epoch))
    })
}

/// The duties that keys inside the node would vote by. None if it cannot say.
async fn own_duties(api: &Api, epoch: Epoch, parts: &Parts, body: &Bytes) -> Option<Response> {
    if !holds_committees(api, epoch) {
        return None;
    }
    let body = decodable(parts, body).await.ok()?;
    duties::attester(State(api.clone()), Number(epoch), body).await.ok()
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
