//! A node inside this program.

#[path = "../../examples/embedded.rs"]
#[expect(dead_code, reason = "the guide's test runs its `main`")]
mod example;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use chain::{Chain, Committees, EpochInfo, Feed};
use node::Node;
use types::{AttestationData, Epoch, FeedKind, Slot, Spec};

use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

/// A chain that has not spoken yet.
struct Silent;

impl Feed for Silent {
    fn current_slot(&self, _: Duration) -> Option<Slot> {
        None
    }

    fn epoch(&self, _: Epoch) -> Option<EpochInfo> {
        None
    }

    fn values(&self, _: Slot) -> Vec<AttestationData> {
        Vec::new()
    }
}

#[test]
fn the_example_gathers_every_vote_and_leaves_nothing_behind() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    let config = net.configs[0].clone();
    let refusal =
        || Node::start(config.clone(), Arc::new(Silent)).err().map(|failure| format!("{failure:#}"));
    assert!(refusal().unwrap().contains("--external-feed"));
    net.network.spec.feed = FeedKind::External;
    net.network.save(&config.network).unwrap();

    let first = Node::start(config.clone(), Arc::new(Silent)).unwrap();
    assert!(refusal().unwrap().contains("--api") && !first.has_crashed());
    drop(first);
    let example = std::thread::spawn({
        let config = config.clone();
        || example::run(config)
    });
    wait_for("the example", || example.is_finished().then_some(()));
    example.join().unwrap().unwrap();
    assert_eq!(refusal(), None, "its ports and its folder are free again");
}

/// A chain whose one committee names a validator that its registry lacks.
struct Mistaken(EpochInfo, Spec, AtomicU32);

impl Feed for Mistaken {
    fn current_slot(&self, _: Duration) -> Option<Slot> {
        None
    }

    fn epoch(&self, epoch: Epoch) -> Option<EpochInfo> {
        if std::thread::current().name() == Some("calendar") {
            self.2.fetch_add(1, Ordering::Relaxed);
        }
        let committees = Committees::cut(&self.1, epoch, 1, vec![self.0.registry.count().into()]);
        Some(EpochInfo { committees: Some(Arc::new(committees)), ..self.0.clone() })
    }

    fn values(&self, _: Slot) -> Vec<AttestationData> {
        Vec::new()
    }
}

#[test]
fn committees_that_cannot_be_seated_end_no_node() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    net.network.spec.feed = FeedKind::External;
    net.network.save(&net.configs[0].network).unwrap();
    let genesis = Chain::development(&net.network).unwrap().feed().epoch(0).unwrap();
    let feed = Arc::new(Mistaken(genesis, net.network.spec.clone(), AtomicU32::new(0)));
    let node = Node::start(net.configs[0].clone(), feed.clone()).unwrap();
    wait_for("several tries", || (node.has_crashed() || feed.2.load(Ordering::Relaxed) > 5).then_some(()));
    node.stop().unwrap();
}

#[test]
fn a_start_waits_for_the_keystores_and_fails_if_they_do_not_open() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    net.network.spec.feed = FeedKind::External;
    net.network.save(&net.configs[0].network).unwrap();
    crate::keymanager::with_keystores(&mut net, 0..2);
    let start = || Node::start(net.configs[0].clone(), Arc::new(Silent));
    (0..2).for_each(|_| start().unwrap().stop().unwrap());
    std::fs::write(net.path("password"), "another").unwrap();
    assert!(matches!(start(), Err(node::Failure::Start(_))));
}

/// A chain that is waiting for its genesis.
struct Waiting(EpochInfo);

impl Feed for Waiting {
    fn current_slot(&self, _: Duration) -> Option<Slot> {
        None
    }

    fn epoch(&self, _: Epoch) -> Option<EpochInfo> {
        Some(self.0.clone())
    }

    fn values(&self, _: Slot) -> Vec<AttestationData> {
        Vec::new()
    }
}

#[test]
fn a_node_that_has_stopped_is_not_ready() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    net.network.spec.feed = FeedKind::External;
    net.network.save(&net.configs[0].network).unwrap();
    let genesis = Chain::development(&net.network).unwrap().feed().epoch(0).unwrap();
    let node = Node::start(net.configs[0].clone(), Arc::new(Waiting(genesis))).unwrap();
    let handle = node.handle().clone();
    wait_for("the node", || handle.is_ready().then_some(()));
    node.stop().unwrap();
    assert!(!handle.is_ready());
}

#[test]
fn a_start_that_fails_keeps_neither_the_folder_nor_a_port() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    net.network.spec.feed = FeedKind::External;
    net.network.save(&net.configs[0].network).unwrap();
    crate::keymanager::with_keystores(&mut net, 0..48);
    let start = || Node::start(net.configs[0].clone(), Arc::new(Silent));
    let take_port = || std::net::UdpSocket::bind(net.configs[0].listen.unwrap()).unwrap();
    let taken = take_port();
    assert!(start().is_err());
    drop(taken);
    start().unwrap().stop().unwrap();

    std::fs::write(net.path("password"), "another").unwrap();
    assert!(start().is_err());
    take_port();
}
