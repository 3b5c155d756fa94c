//! A clock that is put back while the feed waits for an answer. Time stands still otherwise, and no event comes.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use beacon::{BeaconFeed, BeaconNode, Pool};
use chain::Feed;
use types::{Slot, Spec};

use super::beacon_node::{FakeBeaconNode, on_beacon_chain};
use crate::testnet::{Shape, Testnet};

const SLOT: Slot = Slot(3200);

/// The clock is ten epochs ahead, until the beacon node is first asked for `path`.
async fn put_right_during(path: &'static str, is_done: fn(&BeaconFeed) -> bool) {
    let net = Testnet::new(Shape { nodes: 1, validators: 32, ..Shape::default() });
    let spec = on_beacon_chain(Spec::ethereum(32));
    let (now, ahead) = (spec.slot_start(SLOT) + Duration::from_secs(1), Arc::new(AtomicU64::new(3840)));
    let node = FakeBeaconNode::start(&spec, 32, Arc::new(move || now)).await;
    node.behaviour.lock().blocks = vec![(now, SLOT)];
    let error = ahead.clone();
    let feed = BeaconFeed::new(&spec, Arc::new(move || now + Duration::from_secs(error.load(Relaxed))));
    *node.on_question.lock() = Box::new(move |asked| {
        if asked.contains(path) {
            ahead.store(0, Relaxed);
        }
    });

    let pool = Pool::new(vec![BeaconNode::new(&node.url, Duration::from_secs(30)).unwrap()], &spec);
    let (registry, roster) = (net.network.open_registry().unwrap(), net.network.roster.clone());
    let done = async {
        while !is_done(&feed) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        error = beacon::follow(&pool, &feed, registry.into(), roster.into(), || (), || async {}) => panic!("{error}"),
        done = tokio::time::timeout(Duration::from_secs(60), done) => done.expect("the feed has overslept"),
    }
}

#[tokio::test]
async fn the_value_is_read_if_the_clock_is_put_back_during_a_look() {
    put_right_during("node/syncing", |feed| feed.head(SLOT).is_some()).await;
}

#[tokio::test]
async fn the_committees_are_read_if_the_clock_is_put_back_while_others_are() {
    put_right_during("committees", |feed| feed.epoch(100).and(feed.epoch(101)).is_some()).await;
}
