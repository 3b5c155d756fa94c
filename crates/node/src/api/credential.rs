//! How a signer apart makes its node a member.

use axum::extract::State;
use axum::response::IntoResponse;
use signer::credentials::Holder;
use types::{Credential, ValidatorIndex};

use super::error::{ApiError, ApiResult};
use super::format::{Body, Query, data};
use super::state::{Api, blocking};

pub(super) async fn need(State(api): State<Api>, query: Query) -> ApiResult {
    Ok(data(api.node.need_of_credential(query.only(&["held"])?.optional("held")?.map(ValidatorIndex))))
}

pub(super) async fn take(State(api): State<Api>, query: Query, body: Body) -> ApiResult {
    let credential = blocking(move || body.json(r#"{"validator_index", "issued_ms", "signature"}"#)).await?;
    let idle = match query.only(&["idle_issued_ms", "idle_signature"])?.optional("idle_issued_ms")? {
        Some(issued_ms) => {
            Some(Credential { issued_ms, signature: query.required("idle_signature")?, ..credential })
        }
        None => None,
    };
    match api.node.take_with(credential, idle).await {
        Ok(()) => Ok(().into_response()),
        Err(error) if error.is::<net::Refusal>() => Err(ApiError::bad_request(error)),
        Err(error) => Err(ApiError::unavailable(error)),
    }
}
