//! How a signer apart makes its node a member.

use axum::extract::State;
use axum::response::IntoResponse;
use signer::credentials::Holder;

use super::error::{ApiError, ApiResult};
use super::format::{Body, data};
use super::state::{Api, blocking};

pub(super) async fn need(State(api): State<Api>) -> ApiResult {
    Ok(data(api.node.need_of_credential()))
}

pub(super) async fn take(State(api): State<Api>, body: Body) -> ApiResult {
    let credential = blocking(move || body.json(r#"{"validator_index", "issued_ms", "signature"}"#)).await?;
    match api.node.take(credential).await {
        Ok(()) => Ok(().into_response()),
        Err(error) if error.is::<net::Refusal>() => Err(ApiError::bad_request(error)),
        Err(error) => Err(ApiError::unavailable(error)),
    }
}
