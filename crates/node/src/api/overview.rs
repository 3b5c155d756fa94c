//! The whole network's live page, served by whoever launched the nodes.
//!
//! It holds no state: each request from a browser reads the nodes' `/sealcast/v1/status` once. So a network
//! that nobody watches pays nothing, and the page outlives any node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::net::TcpListener;

use super::format::Data;

/// Of a larger network, an evenly spread sample is shown.
const MAX_SHOWN: usize = 256;
/// A node that takes longer is shown as not answering, so that a paused one does not freeze the page.
const TIMEOUT: Duration = Duration::from_millis(300);

/// A node to show.
#[derive(Clone, Debug, Serialize)]
pub struct Watched {
    /// Its number.
    pub id: u32,
    /// Its API's address, such as `http://127.0.0.1:5052`.
    pub api: String,
    /// Where it is.
    pub region: String,
}

struct Overview {
    name: String,
    total: usize,
    shown: Vec<Watched>,
    client: reqwest::Client,
}

#[derive(Serialize)]
struct Sample<'a> {
    name: &'a str,
    total: usize,
    nodes: Vec<NodeSample<'a>>,
}

#[derive(Serialize)]
struct NodeSample<'a> {
    #[serde(flatten)]
    node: &'a Watched,
    status: Option<Box<RawValue>>,
}

/// Serves the page of the network called `name` until the future is dropped.
pub async fn serve(listener: TcpListener, name: String, nodes: Vec<Watched>) -> io::Result<()> {
    let client = https::plain_client().timeout(TIMEOUT).build().map_err(io::Error::other)?;
    let total = nodes.len();
    let shown = nodes.into_iter().step_by(total.div_ceil(MAX_SHOWN).max(1)).collect();
    let overview = Arc::new(Overview { name, total, shown, client });
    axum::serve(listener, super::page::network().route("/nodes", get(sample)).with_state(overview)).await
}

async fn sample(State(overview): State<Arc<Overview>>) -> Response {
    let client = &overview.client;
    let reads = overview
        .shown
        .iter()
        .map(|node| async move { NodeSample { node, status: status(client, node).await.ok() } });
    let nodes = futures::future::join_all(reads).await;
    Json(Data { data: Sample { name: &overview.name, total: overview.total, nodes } }).into_response()
}

async fn status(client: &reqwest::Client, node: &Watched) -> reqwest::Result<Box<RawValue>> {
    #[derive(Deserialize)]
    struct Reply {
        data: Box<RawValue>,
    }
    let reply = client.get(format!("{}/sealcast/v1/status?quorum=true", node.api)).send().await?;
    Ok(reply.json::<Reply>().await?.data)
}
