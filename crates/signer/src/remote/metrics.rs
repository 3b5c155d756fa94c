//! What a signer apart counts. Where a node with keys has the same metric, the name is the same.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use serde_json::json;
use strum::VariantNames;
use tokio::net::TcpListener;

use crate::manager::{KEY_COUNTS_HELP, KeyCounts, NOTE_UNWRITABLE_HELP};
use crate::signing_api::SigningApi;
use crate::{Refusal, SharedStore};

/// Whoever reads metrics shows no token, and so is a stranger.
const CONNECTIONS: usize = 64;

/// The reason for votes that the signer was never asked for.
pub(super) const NO_HEAD: &str = "no_head";

type ByReason = Family<[(&'static str, &'static str); 1], Counter>;
type ByNode<M> = Family<[(&'static str, String); 1], M>;

pub(super) struct Metrics {
    registry: Registry,
    shared: Option<SharedStore>,
    pub(super) slot: Gauge,
    pub(super) votes: Counter,
    pub(super) missed: Counter,
    pub(super) disk_sync_time: Histogram,
    not_signed: ByReason,
    connected: ByNode<Gauge>,
    refused_by_node: ByNode<Counter>,
}

fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

fn health(hindrance: Option<Refusal>) -> (StatusCode, Json<serde_json::Value>) {
    let Some(why) = hindrance else { return (StatusCode::OK, Json(json!({"state": "ready"}))) };
    let body = json!({"state": "not signing", "reason": why.label(), "message": why.to_string()});
    (StatusCode::SERVICE_UNAVAILABLE, Json(body))
}

impl Metrics {
    pub(super) fn new(
        keys: KeyCounts,
        note_unwritable: Gauge,
        signing_api: &SigningApi,
        shared: Option<SharedStore>,
    ) -> Self {
        let mut registry = Registry::with_prefix("sealcast");
        let r = &mut registry;
        add(r, "signer_keys", KEY_COUNTS_HELP, keys);
        add(r, "signer_note_unwritable", NOTE_UNWRITABLE_HELP, note_unwritable);
        signing_api.register(r);
        shared.iter().for_each(|store| r.register_collector(Box::new(store.clone())));
        let sync_times = Histogram::new(exponential_buckets(0.001, 2.0, 12));
        let metrics = Metrics {
            slot: add(r, "signer_slot", "The last slot in which it was asked to vote", Gauge::default()),
            votes: add(r, "signer_votes", "Votes signed and sent, repeats included", Counter::default()),
            missed: add(
                r,
                "signer_votes_missed",
                "Votes whose slot ended before they were signed",
                Counter::default(),
            ),
            not_signed: add(
                r,
                "votes_not_signed",
                "Votes that the signer refused, by reason",
                Family::default(),
            ),
            disk_sync_time: add(r, "disk_sync_seconds", "The signing record's syncs", sync_times),
            connected: add(
                r,
                "signer_node_connected",
                "1 while it is connected to this node",
                Family::default(),
            ),
            refused_by_node: add(
                r,
                "signer_node_refusals",
                "Messages that this node refused for good",
                Family::default(),
            ),
            registry,
            shared,
        };
        // A counter that first appears at 1 shows no increase.
        Refusal::VARIANTS.iter().chain([&NO_HEAD]).for_each(|reason| drop(metrics.not_signed(reason)));
        metrics
    }

    pub(super) fn not_signed(&self, reason: &'static str) -> Counter {
        self.not_signed.get_or_create_owned(&[("reason", reason)])
    }

    pub(super) fn connected(&self, node: &str) -> Gauge {
        self.connected.get_or_create_owned(&[("node", node.into())])
    }

    pub(super) fn refused_by(&self, node: &str) -> Counter {
        self.refused_by_node.get_or_create_owned(&[("node", node.into())])
    }

    /// Serves `/metrics`, and with a shared record `/health`, until it is dropped.
    pub(super) async fn serve(self: Arc<Self>, listener: TcpListener) {
        let mut routes = Router::new();
        if let Some(store) = self.shared.clone() {
            routes = routes.route("/health", get(async move || health(store.hindrance())));
        }
        let text = async move || {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, &self.registry)
                .expect("a string takes any text");
            ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
        };
        let server = https::Server { listener, tls: None, places: CONNECTIONS };
        server.serve(|_| false, routes.route("/metrics", get(text))).await;
    }
}
