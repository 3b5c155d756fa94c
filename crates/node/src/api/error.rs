//! Errors in the Beacon API's shape: `{"code", "message"}`, with `failures` where a list failed in part.

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;

use super::quoted::Quoted;

pub(super) type ApiResult<T = Response> = Result<T, ApiError>;

#[derive(Debug, Serialize)]
pub(super) struct ApiError {
    code: u16,
    message: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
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
    pub(super) message: String,
    /// The groups in which to send a batch's members again. A group of one goes as a single.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) resend: Vec<Vec<Quoted>>,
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
    pub(super) fn unless_none(failures: Vec<Failure>, total: usize) -> ApiResult<()> {
        let Some(first) = failures.first() else { return Ok(()) };
        let message = format!(
            "{} of {total} were refused, and any others taken. The first, at index {}: {}",
            failures.len(),
            first.index,
            first.message
        );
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
        let failure =
            |(index, message)| Failure { index, reason: "not_handed_over", message, resend: Vec::new() };
        Self { failures: error.items.into_iter().map(failure).collect(), ..whole }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.code).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        (status, Json(self)).into_response()
    }
}
