//! A spare's word on the time is taken, whatever else it says. The wall clocks stand still.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::DATE;
use axum::response::IntoResponse;
use axum::{Json, Router};
use beacon::{BeaconFeed, BeaconNode, Pool};
use chain::Feed;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use types::{Slot, Spec};

use super::beacon_node::{FakeBeaconNode, on_beacon_chain};
use crate::testnet::{Shape, Testnet};

/// Passes on what `node` says of its chain's constants, if `has_constants`. It gives this status, or else refuses.
async fn spare(node: &FakeBeaconNode, now: Duration, has_constants: bool, status: Option<Value>) -> String {
    let mut replies = HashMap::new();
    for path in ["/eth/v1/beacon/genesis", "/eth/v1/config/spec"].into_iter().filter(|_| has_constants) {
        let reply = https::plain_client().build().unwrap().get(format!("{}{path}", node.url)).send();
        replies.insert(path, reply.await.unwrap().json::<Value>().await.unwrap());
    }
    replies.extend(status.map(|status| ("/eth/v1/node/syncing", json!({ "data": status }))));
    let answer = async move |request: Request| {
        let date = [(DATE, httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + now))];
        let reply = replies.get(request.uri().path()).cloned().map(Json);
        (date, reply.ok_or(StatusCode::SERVICE_UNAVAILABLE)).into_response()
    };
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", port.local_addr().unwrap());
    tokio::spawn(axum::serve(port, Router::new().fallback(answer)).into_future());
    url
}

#[tokio::test]
async fn a_beacon_node_that_is_syncing_optimistic_or_refuses_still_bounds_the_time() {
    let net = Testnet::new(Shape { nodes: 1, validators: 32, ..Shape::default() });
    let spec = on_beacon_chain(Spec::ethereum(32));
    let (slow, right) = (spec.slot_start(Slot(3200)), spec.slot_start(Slot(3300)));
    let status = |is_syncing: bool| json!({"head_slot": "1", "sync_distance": "0", "is_syncing": is_syncing, "is_optimistic": !is_syncing});
    for (has_constants, status) in
        [(true, Some(status(true))), (true, Some(status(false))), (true, None), (false, None)]
    {
        let case = format!("{has_constants}, {status:?}");
        let own = FakeBeaconNode::start(&spec, 32, Arc::new(move || slow)).await;
        let urls = [own.url.clone(), spare(&own, right, has_constants, status).await];
        let pool =
            Pool::new(urls.map(|url| BeaconNode::new(&url, Duration::from_secs(30)).unwrap()).into(), &spec);
        let feed = BeaconFeed::new(&spec, Arc::new(move || slow));
        let (registry, roster) = (net.network.open_registry().unwrap(), net.network.roster.clone());
        let heard = async {
            while feed.time_bounds(slow).is_none_or(|it| it.end < right) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            error = beacon::follow(&pool, &feed, registry.into(), roster.into(), || (), || async {}) => panic!("{error}"),
            heard = timeout(Duration::from_secs(30), heard) => heard.expect(&case),
        }
        assert!(feed.time_bounds(slow).unwrap().start < right, "it must open no slot: {case}");
    }
}
