//! The network thread, over a core that is ready at once and a made-up roster.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use bls::Signature;
use chain::{Roster, RosterNode};
use parking_lot::Mutex;
use protocol::wire::Mark;
use protocol::{Aggregate, Claim, Homes, Input, Output, Peer, Shape, Strategy, Topology};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use types::ValidatorIndex;

use super::*;
use crate::checker::Checker;
use crate::driver::{self, Parts};
use crate::handle::{Prepared, Request};
use crate::identity::{self, Identity};
use crate::verify::Verifier;
use crate::{Clock, Contact, Core, Endpoint, GRID, Handle, Hooks, PeerInfo, Stack, Transport};

/// As one whose whole sample has said that there are no votes.
struct Fooled;

impl Strategy<Signature> for Fooled {
    fn handle(&mut self, _: Time, input: Input<Signature>) {
        let Input::Frame(_, frame) = input else { return };
        assert_eq!(
            Frame::decode(&frame).unwrap().items,
            [Item::Probe(1)],
            "a reply that the core never asked for"
        );
    }

    fn next_check(&mut self, _: Time) -> Option<Vec<Claim<Signature>>> {
        None
    }

    fn poll(&mut self, _: Time) -> Option<Output<Signature>> {
        None
    }

    fn next_wakeup(&self) -> Option<Time> {
        None
    }

    fn best(&self, _: Slot, _: CommitteeIndex) -> Vec<Aggregate<Signature>> {
        Vec::new()
    }

    fn is_ready(&self) -> bool {
        true
    }
}

impl Stack for Fooled {
    fn name(&self) -> &'static str {
        GRID
    }

    fn topology(&self, roster: &Roster) -> Topology {
        Topology::new(roster.active().map(|(node, _)| (node, None)), Shape { row_size: 64, mergers: 2 })
    }

    fn core(&self, _: Option<NodeId>) -> Core {
        Box::new(Fooled)
    }

    fn transport(&self, _: Endpoint<'_>) -> anyhow::Result<Box<dyn Transport>> {
        unreachable!("the test makes its own")
    }
}

struct Others {
    /// How many votes each says that it has. None if it is down.
    votes_at: fn(NodeId) -> Option<u16>,
    asked: Arc<Mutex<Vec<Peer>>>,
    inputs: VecDeque<Input<Signature>>,
}

impl Transport for Others {
    fn send(&mut self, peer: Peer, frame: &[u8]) {
        let (Frame { slot, items }, Peer::Node(node)) = (Frame::decode(frame).unwrap(), peer) else { return };
        self.asked.lock().push(peer);
        if let (Some(Item::Digest(salt, _)), Some(count)) = (items.last(), (self.votes_at)(node)) {
            let items = vec![Item::Digest(salt | REPLY, vec![Mark { count, hash: 0 }]), Item::Probe(1)];
            self.inputs.push_back(Input::Frame(peer, Frame { slot, items }.encode()));
        }
    }

    fn poll_input(&mut self, _: &mut Context<'_>) -> Poll<Input<Signature>> {
        self.inputs.pop_front().map_or(Poll::Pending, Poll::Ready)
    }

    fn peers(&self) -> Vec<PeerInfo> {
        Vec::new()
    }

    fn set_roster(&mut self, _: Vec<Contact>) {}
    fn dial(&mut self, _: NodeId) {}
    fn send_raw(&mut self, _: Peer, _: &[u8]) {}
    fn close(&mut self, _: Peer, _: Duration) {}
    fn flush(&mut self) {}
}

/// Starts node 0 of so many, early in a slot of a day. Gives whether it is ready within `time`, and how many digests it sent.
async fn start(nodes: u16, votes_at: fn(NodeId) -> Option<u16>, time: Duration) -> (bool, usize) {
    let (_folder, node, requests) = Handle::with_requests(|network| {
        network.spec.genesis_time = Clock::default().unix_time().as_secs() - 60;
        (network.spec.slot_ms, network.spec.committees_per_slot) = (86_400_000, 1);
    });
    node.0.is_restoring.store(false, Ordering::Relaxed);
    let mut roster = Roster::default();
    for nth in 0..nodes {
        let peer_id = if nth == 0 { node.peer_id() } else { identity::peer_id(&Identity::generate()) };
        roster.upsert(RosterNode::new(peer_id, format!("/ip4/192.0.2.1/udp/{}", nth + 1).parse().unwrap()));
    }
    let (spec, homes) = (node.chain().spec(), Homes::new(Fooled.topology(&roster).into(), vec![None; 64]));
    let (start, members) = (Time(0) + spec.slot_start(Slot(0)), Vec::from_iter(ValidatorIndex::all(64)));
    let view = SlotView::new(Slot(0), start, spec.slot_duration(), homes.into(), [members]);
    let prepared = Prepared { view: view.into(), roster: roster.into(), told: None };
    node.tell(Request::Prepared(prepared, oneshot::channel().0)).unwrap();

    let (asked, sign_of_life) =
        (Arc::<Mutex<_>>::default(), Frame { slot: Slot(0), items: vec![Item::Probe(1)] }.encode());
    let inputs = [Input::Frame(Peer::Node(NodeId(1)), sign_of_life)].into();
    let parts = Parts {
        handle: node.clone(),
        identity: Identity::generate(),
        requests,
        summaries: mpsc::channel(1).0,
        stack: Arc::new(Fooled),
        checker: Checker::spawn(1, &Arc::new(Verifier::new(node.chain().clone())), &node).unwrap(),
        transport: Box::new(Others { votes_at, asked: Arc::clone(&asked), inputs }),
        hooks: Hooks::default(),
    };
    let ready = async {
        while !node.is_ready() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    let is_ready = tokio::select! {
        () = driver::run(parts) => unreachable!("it runs until it is dropped"),
        ready = timeout(time, ready) => ready.is_ok(),
    };
    (is_ready, asked.lock().len())
}

const LONG: Duration = Duration::from_secs(60);

#[tokio::test]
async fn a_node_finds_the_one_peer_among_a_hundred_that_holds_votes() {
    assert_eq!(start(100, |node| Some(u16::from(node == NodeId(7))), 4 * PATIENCE).await, (false, 99));
}

#[tokio::test]
async fn it_is_ready_once_all_have_shown_no_more_or_have_had_their_time() {
    assert_eq!(start(100, |_| Some(0), LONG).await, (true, 99));
    assert_eq!(start(100, |node| (node.0 < 50).then_some(0), LONG).await, (true, 99));
}

#[tokio::test]
async fn a_roster_that_the_core_asks_whole_is_not_asked_again() {
    assert_eq!(start(33, |_| Some(1), LONG).await, (true, 0));
}
