//! The API of a node that has no network yet. It takes the chain's boot hash, and tells everybody else how far it is.

use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::json;
use tokio::sync::watch;
use types::Hash256;

use super::error::{ApiError, ApiResult};
use super::feed::boot_hash_in;
use super::format::{Body, Query, data};
use super::guard::{self, Intake, Writers};
use super::status::syncing_status;

const BODY_LIMIT: usize = 1 << 10;

pub(super) fn routes(
    chain: Writers,
    boot_hash: watch::Sender<Option<Hash256>>,
    progress: watch::Receiver<String>,
) -> Router {
    let progress = move || progress.borrow().clone();
    let (for_chain, for_health) = (progress.clone(), progress.clone());
    let take = async move |body: Body| {
        boot_hash.send_replace(Some(boot_hash_in(&body)?));
        ApiResult::Ok((StatusCode::ACCEPTED, data(json!({ "progress": for_chain() }))).into_response())
    };
    let health = async move |query: Query| {
        let state = Json(json!({ "state": "catching up", "progress": for_health() }));
        ApiResult::Ok((syncing_status(&query)?, state).into_response())
    };
    Router::new()
        .route("/sealcast/v1/chain/boot", post(take))
        .route_layer(from_fn_with_state(Intake::new(BODY_LIMIT), guard::read_body))
        .route_layer(from_fn_with_state(chain, guard::writers_only))
        .route("/eth/v1/node/health", get(health))
        .fallback(async move |body: axum::body::Body| {
            let error = ApiError::unavailable(format!(
                "this node is booting, and has no network yet: {}",
                progress()
            ));
            guard::after_discarding(body.into_data_stream(), error).await
        })
}
