//! Where a chain of one's own tells the node of its epochs and heads. It has a token of its own, since whoever
//! holds that decides what the node's validators sign.

use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::response::Response;
use axum::routing::{get, post};
use chain::external::{EpochUpdate, ExternalFeed, FeedError};
use serde_json::json;
use tracing::{info, warn};

use super::error::{ApiError, ApiResult};
use super::format::{Body, data};
use super::guard::{self, Intake, Writers};
use super::quoted::quoted;
use super::state::{Api, WRITE_LIMIT, blocking};
use crate::{ApiConfig, Handle};

#[derive(Clone)]
struct Inlet {
    feed: Arc<ExternalFeed>,
    node: Handle,
}

/// No routes under the development feed.
pub(super) fn routes(config: &ApiConfig, node: &Handle) -> anyhow::Result<Router<Api>> {
    let Some(feed) = node.external_feed().cloned() else {
        let problem = "--chain-token-file is set, but the network file does not have `feed = \"external\"`";
        ensure!(config.chain_token_file.is_none(), problem);
        return Ok(Router::new());
    };
    let missing =
        "this network's feed is external: give --chain-token-file, with the token that the chain sends";
    let token = signer::read_token(config.chain_token_file.as_deref().context(missing)?)?;
    Ok(Router::new()
        .route("/sealcast/v1/chain", get(async |State(inlet): State<Inlet>| inlet.status()))
        .route("/sealcast/v1/chain/epochs", post(epoch))
        .route("/sealcast/v1/chain/slots", post(slot))
        .route_layer(from_fn_with_state(Intake::new(WRITE_LIMIT), guard::read_body))
        .route_layer(from_fn_with_state(Writers::Token(token.into()), guard::writers_only))
        .with_state(Inlet { feed, node: node.clone() }))
}

async fn epoch(State(inlet): State<Inlet>, body: Body) -> ApiResult {
    blocking(move || {
        let update: EpochUpdate = body.json(r#"{"epoch", "seed", "changes_before", ..}"#)?;
        let (epoch, before) = (update.epoch, inlet.feed.status().changes);
        inlet.feed.give_epoch(update, inlet.node.clock().unix_time())?;
        if inlet.feed.status().changes > before {
            info!(epoch, "the registry or roster changes");
        }
        Ok(inlet.save())
    })
    .await
}

async fn slot(State(inlet): State<Inlet>, body: Body) -> ApiResult {
    inlet.feed.give_slot(body.json(r#"{"slot", "values"}"#)?, inlet.node.clock().unix_time())?;
    inlet.node.feed_changed()?;
    blocking(move || Ok(inlet.save())).await
}

impl Inlet {
    fn save(&self) -> Response {
        if let Err(error) = self.feed.save_recent() {
            warn!(%error, "cannot save the latest seeds and heads; after a restart the chain must send them again");
        }
        self.status()
    }

    fn status(&self) -> Response {
        let status = self.feed.status();
        data(json!({
            "changes": quoted(status.changes),
            "epoch": status.epoch.map(quoted),
            "slot": status.slot.map(quoted),
        }))
    }
}

impl From<FeedError> for ApiError {
    fn from(error: FeedError) -> Self {
        let status = match error {
            FeedError::Invalid(_) => StatusCode::BAD_REQUEST,
            FeedError::Conflict(_) => StatusCode::CONFLICT,
            FeedError::Disk(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        ApiError::new(status, error)
    }
}
