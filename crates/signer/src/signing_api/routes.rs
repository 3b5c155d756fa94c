//! The API's routes, and the status that each refusal gets.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Path, State};
use axum::http::header::ACCEPT;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use serde_json::json;
use tokio::time::timeout;
use tracing::{info, warn};
use types::{PublicKeyBytes, SignatureBytes, Spec};

use super::attendance::Attendance;
use super::dispatcher::Dispatcher;
use super::request::{Kind, Request, Subject};
use crate::Refusal;
use crate::manager::{Error, bad_request};
use crate::service::Busy;

/// The longest request is an aggregate, with two hex digits for eight members of a committee.
const BODY_LIMIT: usize = 64 << 10;
/// A stalled upload must give its connection back.
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Counts by type and outcome.
pub(super) type Requests = Family<[(&'static str, &'static str); 2], Counter>;

pub(super) struct Api {
    pub dispatcher: Dispatcher,
    pub spec: Spec,
    pub signs_exits: bool,
    pub requests: Requests,
    pub attendance: Arc<Attendance>,
}

type Reply = Result<Response, Error>;

pub(super) fn router(api: Api) -> Router {
    let unknown = "this is the Remote Signing API: POST /api/v1/eth2/sign/KEY, GET /api/v1/eth2/publicKeys";
    Router::new()
        .route("/api/v1/eth2/sign/{identifier}", post(sign))
        .route("/api/v1/eth2/publicKeys", get(public_keys))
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
        // A client that is cut off while it sends never sees the reason.
        _ = whole(request.into_body()).await;
        return Err(Error(
            StatusCode::FORBIDDEN,
            "a web page may not sign or ask; send no Origin header".into(),
        ));
    }
    Ok(next.run(request).await)
}

async fn whole(body: Body) -> Result<Bytes, Error> {
    let bytes = timeout(BODY_TIMEOUT, to_bytes(body, BODY_LIMIT)).await.ok().and_then(Result::ok);
    bytes.ok_or_else(|| bad_request(format!("the body broke off, or is over {BODY_LIMIT} bytes")))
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
            Refusal::Disk(_) => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::PRECONDITION_FAILED,
        };
        Error(status, format!("{}: {why}", why.label()))
    }
}

/// JSON if the client asks for that, and else bare text, as the standard has it.
fn reply(headers: &HeaderMap, name: &str, text: String) -> Response {
    let accepted = headers.get(ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or_default();
    if accepted.contains("application/json") {
        Json(json!({ name: text })).into_response()
    } else {
        text.into_response()
    }
}

async fn upcheck(headers: HeaderMap) -> Response {
    reply(&headers, "status", "OK".into())
}

async fn healthcheck(State(api): State<Arc<Api>>) -> Reply {
    api.dispatcher.keys().await?;
    Ok(Json(json!({ "status": "UP", "outcome": "UP" })).into_response())
}

async fn public_keys(State(api): State<Arc<Api>>) -> Reply {
    Ok(Json(api.dispatcher.keys().await?).into_response())
}

async fn sign(State(api): State<Arc<Api>>, Path(key): Path<String>, headers: HeaderMap, body: Body) -> Reply {
    let body = whole(body).await?;
    let count = |kind, outcome| api.requests.get_or_create(&[("type", kind), ("outcome", outcome)]).inc();
    let key = key.parse::<PublicKeyBytes>().map_err(|why| format!("the key in the path is wrong: {why}"));
    let read = key.and_then(|key| Ok((key, Request::read(&api.spec, &body)?)));
    let (key, request) = read.inspect_err(|_| _ = count("unread", "bad_request")).map_err(bad_request)?;
    let (kind, subject) = (request.kind, request.subject.clone());
    if kind == Kind::VoluntaryExit && !api.signs_exits {
        count(kind.into(), "exits_are_off");
        let message = "an exit cannot be undone, so it is signed only by a signer that has --sign-exits";
        return Err(Error(StatusCode::FORBIDDEN, message.into()));
    }

    let answer = api.dispatcher.sign(key, request).await?;
    count(kind.into(), answer.as_ref().map_or_else(Refusal::label, |_| "signed"));
    if !matches!(answer, Err(Refusal::UnknownValidator | Refusal::Disk(_))) {
        api.attendance.note(key);
    }
    match (subject, &answer) {
        (Subject::Block(slot), Ok(_)) => info!(slot = slot.0, %key, "signed a block"),
        (Subject::Block(slot), Err(why)) => warn!(slot = slot.0, %key, %why, "did not sign a block"),
        (_, Ok(_)) if kind == Kind::VoluntaryExit => warn!(%key, "signed an exit"),
        _ => {}
    }
    Ok(reply(&headers, "signature", SignatureBytes::from(answer?).to_string()))
}
