//! Errors in the Beacon API's shape: `{"code", "message"}`, with `failures` where a list failed in part.

use std::collections::HashSet;
use std::fmt::Display;
use std::sync::Arc;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;

use super::listing::Listing;
use super::resend::Resend;

pub(super) type ApiResult<T = Response> = Result<T, ApiError>;

#[derive(Debug, Serialize)]
pub(super) struct ApiError {
    code: u16,
    message: String,
    #[serde(skip)]
    failures: Vec<Failure>,
    #[serde(skip_serializing_if = "Option::is_none")]
    witnessed: Option<bool>,
}

/// Why one item of a submitted list was refused.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Failure {
    pub(super) index: usize,
    /// A stable name for programs. `message` is for people.
    pub(super) reason: &'static str,
    pub(super) message: Arc<str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) resend: Option<Box<Resend>>,
    /// Whether a beacon node has taken it all the same.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(super) handed_over: bool,
}

impl Failure {
    pub(super) fn new(index: usize, reason: &'static str, message: impl Into<Arc<str>>) -> Self {
        Self { index, reason, message: message.into(), resend: None, handed_over: false }
    }
}

impl ApiError {
    pub(super) fn new(status: StatusCode, message: impl Display) -> Self {
        Self { code: status.as_u16(), message: message.to_string(), failures: Vec::new(), witnessed: None }
    }

    pub(super) fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub(super) fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    pub(super) fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// The node would serve what was asked for, holds none of it, and cannot say that there is none.
    pub(super) fn unwitnessed(what_it_lacks: impl Display) -> Self {
        let message = format!(
            "{what_it_lacks}, but votes may have passed this node by, as when it is cut off; ask another"
        );
        Self { witnessed: Some(false), ..Self::unavailable(message) }
    }

    /// The items that it lists. None if the whole request has failed.
    pub(super) fn failures(&self) -> &[Failure] {
        &self.failures
    }

    /// An error that lists `failures` among `total` items, if there are any.
    pub(super) fn unless_none(mut failures: Vec<Failure>, total: usize) -> ApiResult<()> {
        let Some(first) = failures.first() else { return Ok(()) };
        let message = format!(
            "{} of {total} were refused, and any others taken. The first, at index {}: {}",
            failures.len(),
            first.index,
            first.message
        );
        // As a rule a long list fails for one reason.
        for at in 1..failures.len() {
            if failures[at].message == failures[at - 1].message {
                failures[at].message = failures[at - 1].message.clone();
            }
        }
        Err(Self { failures, ..Self::bad_request(message) })
    }
}

impl From<crate::Busy> for ApiError {
    fn from(busy: crate::Busy) -> Self {
        Self::unavailable(busy)
    }
}

impl From<beacon::NotTaken> for ApiError {
    fn from(error: beacon::NotTaken) -> Self {
        let whole = Self::new(error.status.unwrap_or(StatusCode::SERVICE_UNAVAILABLE), &error);
        let failure = |(index, message): (_, String)| Failure::new(index, "not_handed_over", message);
        Self { failures: error.items.into_iter().map(failure).collect(), ..whole }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.code).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        if self.failures.is_empty() {
            return (status, Json(self)).into_response();
        }
        #[derive(Serialize)]
        struct Envelope {
            code: u16,
            message: String,
            failures: [Failure; 0],
        }
        let Self { code, message, failures, .. } = self;
        let mut counted = HashSet::new();
        let messages = failures.iter().map(|it| &it.message).filter(|it| counted.insert(it.as_ptr()));
        let heap = messages.map(|it| it.len()).sum::<usize>()
            + Resend::heap_of(failures.iter().filter_map(|it| it.resend.as_deref()));
        let listing = Listing::new(Envelope { code, message, failures: [] }, failures, Failure::clone);
        (status, listing.with_heap(heap).unmeasured()).into_response()
    }
}
