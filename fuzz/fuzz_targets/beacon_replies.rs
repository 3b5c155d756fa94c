//! A node that follows a beacon node takes any replies from it.
//!
//! An input is a reply for each of [`PATHS`], with `|` between them. Each is three bytes of status, and a body.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use beacon::{BeaconFeed, BeaconNode, Pool};
use chain::{Feed, KeyTable, Registry, Validators};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use types::Slot;

const PATHS: [&str; 8] = [
    "/genesis",
    "/spec",
    "/syncing",
    "/attestation_data",
    "/events",
    "/attester",
    "/committees",
    "/validators",
];
const PATIENCE: Duration = Duration::from_millis(20);

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static REGISTRY: LazyLock<Arc<Registry>> = LazyLock::new(|| {
    Arc::new(Registry::new(Arc::new(KeyTable::interop(1).unwrap()), Validators::new([None])))
});

/// Connections are reset, so that no ports are used up.
async fn play_beacon_node(listener: TcpListener, input: &[u8]) {
    let (mut streams, mut request) = (Vec::new(), [0; 4096]);
    loop {
        let (mut socket, _) = listener.accept().await.unwrap();
        let (_, length) = (socket.set_zero_linger(), socket.read(&mut request).await.unwrap_or(0));
        let request = String::from_utf8_lossy(&request[..length]);
        let mut replies = PATHS.iter().zip(input.split(|byte| *byte == b'|'));
        let Some((path, reply)) = replies.find(|(path, _)| request.contains(**path)) else { continue };
        let (status, body) = reply.split_at(reply.len().min(3));
        // An event stream stays open.
        let length = body.len() + usize::from(*path == "/events");
        let headers = format!(" X\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n");
        let _ = socket.write_all(&[b"HTTP/1.1 ", status, headers.as_bytes(), body].concat()).await;
        streams.push(socket);
    }
}

/// What `network new` and then a node do, at the start of slot 0.
async fn play_node(url: String) -> Option<()> {
    let node = BeaconNode::new(&url, PATIENCE).unwrap();
    let (spec, _) = node.spec().await.ok()?;
    // As far as a network file allows.
    let is_sound = spec.genesis_time <= 1 << 36
        && (100..=3_600_000).contains(&spec.slot_ms)
        && (1..=8192).contains(&spec.slots_per_epoch)
        && spec.committees_per_slot <= 4096;
    let now = is_sound.then(|| spec.slot_start(Slot(0)))?;
    let (pool, feed) = (Pool::new(vec![node], &spec), BeaconFeed::new(&spec, Arc::new(move || now)));
    let following = beacon::follow(&pool, &feed, REGISTRY.clone(), Arc::default(), || {}, || async {});
    let _ = tokio::time::timeout(PATIENCE, following).await;

    assert!(feed.head(Slot(0)).is_none_or(|head| head.slot == Slot(0) && head.index <= 1));
    let info = feed.epoch(0)?;
    let committees = info.committees.unwrap();
    for member in committees.of_slot(Slot(0)).flatten() {
        assert!(info.registry.key(*member).is_some());
        assert_eq!(committees.assignment(*member).unwrap().slot, Slot(0));
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| RUNTIME.block_on(async {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::select! {
        () = play_beacon_node(listener, input) => {}
        _ = play_node(url) => {}
    }
}));
