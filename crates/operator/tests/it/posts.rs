//! A signer apart whose node is slow to take its votes, or to answer for them.

use std::convert::Infallible;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::Uri;
use axum::response::{IntoResponse, Redirect};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::sync::{broadcast, watch};

use crate::signer::{Apart, held, signer_command, without_keys};
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

/// Sends all on to a node, but votes only once it is opened, and has an event stream of its own.
struct Front {
    posts: AtomicUsize,
    is_open: watch::Sender<bool>,
    events: broadcast::Sender<String>,
}

/// Returns once the signer has posted votes, in a slot that outlasts the test.
fn behind_a_front(runtime: &Runtime) -> (Testnet, Arc<Front>, Apart) {
    let mut net = without_keys(Shape { nodes: 1, committees: 1, slot_ms: 600_000, ..Shape::default() });
    net.begin_in(8);
    net.start(0);
    let (is_open, events) = (watch::Sender::new(false), broadcast::Sender::new(64));
    let front = Arc::new(Front { posts: 0.into(), is_open, events });
    let (node, shared) = (net.url(0, ""), front.clone());
    let serve = async move |uri: Uri, _body: Bytes| {
        if uri.path().ends_with("/events") {
            let next = async |mut events: broadcast::Receiver<String>| {
                Some((Ok::<_, Infallible>(events.recv().await.ok()?), events))
            };
            return Body::from_stream(futures::stream::unfold(shared.events.subscribe(), next))
                .into_response();
        }
        if ["/batches", "/attestations"].iter().any(|end| uri.path().ends_with(end)) {
            shared.posts.fetch_add(1, Relaxed);
            _ = shared.is_open.subscribe().wait_for(|is_open| *is_open).await;
        }
        Redirect::temporary(&format!("{node}{uri}")).into_response()
    };
    let port = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut command = signer_command(&net, "0-47", &[]);
    command.arg(format!("--node=http://{}", port.local_addr().unwrap())).stderr(Stdio::null());
    runtime.spawn(axum::serve(port, axum::Router::new().fallback(serve)).into_future());
    let signer = Apart(command.spawn().unwrap());
    wait_for("a post", || (front.posts.load(Relaxed) > 0).then_some(()));
    (net, front, signer)
}

#[test]
fn a_signer_that_is_told_to_stop_first_hands_its_votes_to_a_node() {
    let runtime = Runtime::new().unwrap();
    let (net, front, mut signer) = behind_a_front(&runtime);
    kill_process(Pid::from_child(&signer.0), Signal::TERM).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    front.is_open.send_replace(true);
    signer.0.wait().unwrap();
    wait_for("the votes", || held(&net, 0, 0).filter(|votes| *votes == 48));
}

#[test]
fn a_node_that_hangs_does_not_keep_a_signer_from_stopping_in_order() {
    let runtime = Runtime::new().unwrap();
    let (_net, _front, mut signer) = behind_a_front(&runtime);
    kill_process(Pid::from_child(&signer.0), Signal::TERM).unwrap();
    assert!(signer.0.wait().unwrap().success());
}

/// A large network answers for a late vote only at its next wave.
#[test]
fn replies_that_wait_do_not_keep_back_a_signers_other_votes() {
    let runtime = Runtime::new().unwrap();
    let (_net, front, _signer) = behind_a_front(&runtime);
    for validator in 0..20 {
        let before = front.posts.load(Relaxed);
        let split = json!({ "slot": "0", "validators": [validator.to_string()] });
        front.events.send(format!("event: split\ndata: {split}\n\n")).unwrap();
        wait_for(&format!("the single of {validator}"), || {
            front.events.send(":\n\n".into()).expect("the signer gave the node up, with votes unsent");
            (front.posts.load(Relaxed) > before).then_some(())
        });
    }
}
