//! The API's routes, and the status that each refusal gets.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::extract::{Path, State};
use axum::http::header::ACCEPT;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::TryStreamExt;
use https::Replies;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use serde_json::json;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::{info, warn};
use types::{PublicKeyBytes, SignatureBytes, Spec};

use super::attendance::Attendance;
use super::dispatcher::Dispatcher;
use super::request::{BODY_LIMIT, ENVELOPE_LIMIT, Kind, Request, Subject};
use crate::Refusal;
use crate::manager::{Error, bad_request};
use crate::service::Busy;

const JSON: &str = "application/json";
/// A stalled upload must give its connection back.
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// For lists of keys that are not yet read.
const UNREAD: usize = 16 << 20;

/// Counts by type and outcome.
pub(super) type Requests = Family<[(&'static str, &'static str); 2], Counter>;

pub(super) struct Api {
    pub dispatcher: Dispatcher,
    pub spec: Spec,
    pub signs_exits: bool,
    pub requests: Requests,
    pub attendance: Arc<Attendance>,
    /// Places for bodies over [`BODY_LIMIT`].
    pub long_bodies: Arc<Semaphore>,
}

type Reply = Result<Response, Error>;

pub(super) fn router(api: Api) -> Router {
    let unknown = "this is the Remote Signing API: POST /api/v1/eth2/sign/KEY, GET /api/v1/eth2/publicKeys";
    Router::new()
        .route("/api/v1/eth2/sign/{identifier}", post(sign))
        .route(
            "/api/v1/eth2/publicKeys",
            get(public_keys).route_layer(from_fn_with_state(Replies::new(UNREAD), Replies::to_reads)),
        )
        .route("/upcheck", get(upcheck))
        .route("/healthcheck", get(healthcheck))
        .method_not_allowed_fallback(async move || Error(StatusCode::METHOD_NOT_ALLOWED, unknown.into()))
        .fallback(async move || Error(StatusCode::NOT_FOUND, unknown.into()))
        .layer(from_fn(programs_only))
        .with_state(Arc::new(api))
}

/// Else any web page that the operator opens could post to the loopback address, or read the keys.
async fn programs_only(request: axum::extract::Request, next: Next) -> Reply {
    if https::is_from_a_page(request.headers()) {
        discard(request.into_body().into_data_stream()).await;
        return Err(Error(
            StatusCode::FORBIDDEN,
            "a web page may not sign or ask; send no Origin header".into(),
        ));
    }
    Ok(next.run(request).await)
}

/// A client that is cut off while it sends never sees the reason.
async fn discard(chunks: BodyDataStream) {
    _ = timeout(BODY_TIMEOUT, chunks.try_for_each(|_| async { Ok(()) })).await;
}

/// A body, and if it is long, its place among those. None if it breaks off or is too long for any request.
async fn whole(api: &Api, body: Body) -> Option<(Vec<u8>, Option<OwnedSemaphorePermit>)> {
    let (mut chunks, mut bytes, mut place) = (body.into_data_stream(), Vec::new(), None);
    while let Some(chunk) = chunks.try_next().await.ok()? {
        let length = bytes.len() + chunk.len();
        if length > ENVELOPE_LIMIT {
            drop((bytes, place));
            discard(chunks).await;
            return None;
        }
        if length > BODY_LIMIT && place.is_none() {
            place = api.long_bodies.clone().acquire_owned().await.ok();
        }
        bytes.extend_from_slice(&chunk);
    }
    Some((bytes, place))
}

async fn read(api: &Arc<Api>, body: Body) -> Result<Request, String> {
    let body = timeout(BODY_TIMEOUT, whole(api, body)).await.ok().flatten();
    match body.ok_or_else(|| format!("the body broke off, or is over {ENVELOPE_LIMIT} bytes"))? {
        (bytes, None) => Request::read(&api.spec, &bytes),
        // Hashing a payload takes long enough to hold up votes.
        (bytes, Some(place)) => {
            let api = api.clone();
            let reading = spawn_blocking(move || {
                let _held_while_it_is_read = place;
                Request::read(&api.spec, &bytes)
            });
            reading.await.map_err(|error| error.to_string())?
        }
    }
}

impl From<Busy> for Error {
    fn from(busy: Busy) -> Self {
        Error(StatusCode::SERVICE_UNAVAILABLE, busy.to_string())
    }
}

impl From<Refusal> for Error {
    fn from(why: Refusal) -> Self {
        let status = match why {
            Refusal::UnknownValidator => StatusCode::NOT_FOUND,
            Refusal::Disk(_) | Refusal::SharedRecord(_) => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::PRECONDITION_FAILED,
        };
        Error(status, format!("{}: {why}", why.label()))
    }
}

/// JSON if the client accepts one of the `json_types`, and else bare text, as the standard has it.
fn reply(headers: &HeaderMap, json_types: &[&str], name: &str, text: String) -> Response {
    let accepted =
        headers.get_all(ACCEPT).iter().flat_map(|value| value.to_str()).flat_map(|it| it.split(','));
    let mut accepted = accepted.filter_map(|range| range.split(';').next()).map(str::trim);
    if accepted.any(|range| json_types.iter().any(|it| it.eq_ignore_ascii_case(range))) {
        Json(json!({ name: text })).into_response()
    } else {
        text.into_response()
    }
}

async fn upcheck(headers: HeaderMap) -> Response {
    reply(&headers, &[JSON], "status", "OK".into())
}

async fn healthcheck(State(api): State<Arc<Api>>) -> Reply {
    api.dispatcher.keys().await?;
    Ok(Json(json!({ "status": "UP", "outcome": "UP" })).into_response())
}

async fn public_keys(State(api): State<Arc<Api>>) -> Reply {
    Ok(Json(api.dispatcher.keys().await?).into_response())
}

async fn sign(State(api): State<Arc<Api>>, Path(key): Path<String>, headers: HeaderMap, body: Body) -> Reply {
    let request = read(&api, body).await;
    let count = |kind, outcome| api.requests.get_or_create(&[("type", kind), ("outcome", outcome)]).inc();
    let key = key.parse::<PublicKeyBytes>().map_err(|why| format!("the key in the path is wrong: {why}"));
    let read = key.and_then(|key| Ok((key, request?)));
    let (key, request) = read.inspect_err(|_| _ = count("unread", "bad_request")).map_err(bad_request)?;
    let (kind, subject) = (request.kind, request.subject.clone());
    if kind == Kind::VoluntaryExit && !api.signs_exits {
        count(kind.into(), "exits_are_off");
        let message = "an exit cannot be undone, so it is signed only by a signer that has --sign-exits";
        return Err(Error(StatusCode::FORBIDDEN, message.into()));
    }

    let answer = api.dispatcher.sign(key, request).await?;
    count(kind.into(), answer.as_ref().map_or_else(Refusal::label, |_| "signed"));
    if !matches!(answer, Err(Refusal::UnknownValidator | Refusal::Disk(_) | Refusal::SharedRecord(_))) {
        api.attendance.note(key);
    }
    match (subject, &answer) {
        (Subject::Block(slot), Ok(_)) => info!(slot = slot.0, %key, "signed a block"),
        (Subject::Block(slot), Err(why)) => warn!(slot = slot.0, %key, %why, "did not sign a block"),
        (_, Ok(_)) if kind == Kind::ExecutionPayloadEnvelope => info!(%key, "signed a payload"),
        (_, Ok(_)) if kind == Kind::VoluntaryExit => warn!(%key, "signed an exit"),
        _ => {}
    }
    // As Web3Signer does. Clients that leave their HTTP library's `*/*` in place read only JSON.
    Ok(reply(
        &headers,
        &[JSON, "application/*", "*/*"],
        "signature",
        SignatureBytes::from(answer?).to_string(),
    ))
}
