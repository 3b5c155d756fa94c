//! Real links over loopback.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::select_all;
use libp2p::identity::{Keypair, ed25519};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::*;

/// Far longer than anything here takes; it only keeps a failure from hanging.
const PATIENCE: Duration = Duration::from_secs(30);
const A: Peer = Peer::Node(NodeId(0));
const B: Peer = Peer::Node(NodeId(1));

fn identity(number: u32) -> ed25519::Keypair {
    let mut seed = [7; 32];
    seed[..4].copy_from_slice(&number.to_le_bytes());
    ed25519::SecretKey::try_from_bytes(seed).unwrap().into()
}

/// Some roster nodes, then any guests, and what each has heard.
struct Net {
    nodes: Vec<Links>,
    roster: Vec<Contact>,
    heard: Vec<Vec<Event>>,
}

impl Net {
    fn new(size: u32) -> Self {
        Self::with(size, |_, _| {})
    }

    fn with(size: u32, change: impl Fn(u32, &mut Setup)) -> Self {
        let mut net = Net { nodes: Vec::new(), roster: Vec::new(), heard: Vec::new() };
        let listeners: Vec<_> = (0..size).map(|_| listen(([127, 0, 0, 1], 0).into()).unwrap()).collect();
        for (node, listener) in (0..).zip(&listeners) {
            let address = format!("localhost:{}", listener.local_addr().unwrap().port());
            net.roster.push(Contact {
                node: NodeId(node),
                identity: Keypair::from(identity(node)).public().into(),
                address,
                family: None,
            });
        }
        for (node, listener) in (0..).zip(listeners) {
            net.add(node, |setup| {
                setup.listener = Some(listener);
                change(node, setup);
            });
        }
        net
    }

    fn add(&mut self, number: u32, change: impl FnOnce(&mut Setup)) -> usize {
        let mut setup = Setup::new(identity(number), "/test/1".into());
        change(&mut setup);
        let mut links = Links::new(setup).unwrap();
        links.set_roster(self.roster.clone());
        self.nodes.push(links);
        self.heard.push(Vec::new());
        self.nodes.len() - 1
    }

    async fn step(&mut self) {
        let waits = self.nodes.iter_mut().map(|links| Box::pin(links.next_event()));
        if let Ok((event, node, _)) = timeout(Duration::from_millis(5), select_all(waits)).await {
            self.heard[node].push(event);
        }
    }

    async fn until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let start = Instant::now();
        while !done(self) {
            assert!(start.elapsed() < PATIENCE, "gave up; heard {:?}", self.heard);
            self.step().await;
        }
    }

    async fn link(&mut self, from: usize, to: NodeId) {
        let before = (self.ups(from), self.ups(to.index()));
        self.nodes[from].dial(to);
        self.until(|net| net.ups(from) > before.0 && net.ups(to.index()) > before.1).await;
    }

    async fn dial_in_vain(&mut self, from: usize, to: NodeId) {
        let before = self.ups(from);
        self.nodes[from].dial(to);
        self.step().await;
        self.until(|net| net.nodes[from].dials.is_idle()).await;
        assert_eq!(self.ups(from), before);
    }

    async fn closes(&mut self, node: usize, reason: Closed) {
        self.until(|net| net.heard[node].iter().any(|e| matches!(e, Event::Down(_, why) if *why == reason)))
            .await;
    }

    fn ups(&self, node: usize) -> usize {
        self.heard[node].iter().filter(|event| matches!(event, Event::Up(_))).count()
    }

    fn frames(&self, node: usize) -> Vec<(Peer, &[u8])> {
        let frames = self.heard[node].iter();
        frames
            .filter_map(|e| if let Event::Frame(from, frame) = e { Some((*from, &frame[..])) } else { None })
            .collect()
    }
}

#[tokio::test]
async fn frames_of_one_turn_arrive_in_order_and_cost_one_write() {
    let mut net = Net::new(2);
    net.link(0, NodeId(1)).await;
    net.nodes[0].send(B, b"warm");
    net.nodes[1].send(A, b"warm");
    net.until(|net| net.frames(0).len() == 1 && net.frames(1).len() == 1).await;
    let writes = net.nodes[0].metrics.writes.get();
    for frame in [&b"one"[..], b"", b"three"] {
        net.nodes[0].send(B, frame);
    }
    net.until(|net| net.frames(1).len() == 4).await;
    assert_eq!(net.frames(1)[1..], [(A, &b"one"[..]), (A, b""), (A, b"three")]);
    assert_eq!(net.nodes[0].metrics.writes.get() - writes, 1);
}

#[tokio::test]
async fn nodes_that_all_dial_each_other_keep_one_link_a_pair() {
    let mut net = Net::new(8);
    net.nodes.iter_mut().for_each(|links| (0..8).for_each(|node| links.dial(NodeId(node))));
    let connections = |links: &Links| links.swarm.network_info().connection_counters().num_connections();
    net.until(|net| net.nodes.iter().all(|links| links.links.len() == 7 && connections(links) == 7)).await;
    net.nodes
        .iter_mut()
        .for_each(|links| (0..8).for_each(|node| links.send(Peer::Node(NodeId(node)), b"hello")));
    net.until(|net| (0..8).all(|node| net.frames(node).len() == 7)).await;
    assert!((0..8).all(|node| net.ups(node) == 7));
}

#[tokio::test]
async fn a_restarted_peer_replaces_its_silent_link_whichever_side_chooses() {
    for (restarts, stays) in [(0, 1), (1, 0)] {
        let mut net = Net::new(2);
        net.link(restarts, NodeId(stays)).await;
        let second_life = net.add(restarts as u32, |_| {});
        net.link(second_life, NodeId(stays)).await;
        net.nodes[stays as usize].send(Peer::Node(NodeId(restarts as u32)), b"welcome back");
        net.until(|net| net.frames(second_life).len() == 1).await;
    }
}

#[tokio::test]
async fn a_flood_does_not_hold_up_another_peer() {
    let mut net = Net::new(3);
    net.link(1, NodeId(0)).await;
    net.link(2, NodeId(0)).await;
    (0..20_000).for_each(|_| net.nodes[1].send(A, b"flood"));
    net.until(|net| !net.frames(0).is_empty()).await;
    net.nodes[2].send(A, b"honest");
    net.nodes[2].flush();
    let heard = net.heard[0].len();
    // The bytes cross the socket while the flood waits unread.
    while net.nodes[0].metrics.bytes_received.get()
        < net.nodes[1].metrics.bytes_sent.get() + net.nodes[2].metrics.bytes_sent.get()
        || net.heard[0].len() == heard
    {
        net.step().await;
        sleep(Duration::from_millis(10)).await;
    }
    net.until(|net| net.frames(0).iter().any(|(_, frame)| frame == b"honest")).await;
    assert!(net.frames(0).len() < 1000);
}

#[tokio::test]
async fn an_oversized_frame_ends_the_link() {
    let mut net = Net::new(2);
    net.link(0, NodeId(1)).await;
    net.nodes[0].send_raw(B, &(MAX_FRAME as u32 + 1).to_be_bytes());
    net.closes(1, Closed::FrameTooLarge).await;
    net.closes(0, Closed::Lost).await;
}

#[tokio::test]
async fn an_unfinished_frame_ends_the_link() {
    let mut net = Net::new(2);
    net.link(0, NodeId(1)).await;
    // The link's own time probes dribble a few more bytes in, which must not extend the frame's time.
    net.nodes[0].send_raw(B, &[0, 0, 9, 0, 1]);
    net.closes(1, Closed::FrameTooSlow).await;
}

#[tokio::test]
async fn a_peer_that_does_not_read_loses_its_link() {
    let mut net = Net::new(2);
    net.link(0, NodeId(1)).await;
    let _deaf = net.nodes.pop();
    for _ in 0..2 * MAX_QUEUED_BYTES / MAX_FRAME {
        net.nodes[0].send(B, &[0; MAX_FRAME]);
        net.step().await;
    }
    net.closes(0, Closed::SendQueueFull).await;
}

#[tokio::test]
async fn a_ban_holds_and_then_ends() {
    let mut net = Net::new(2);
    net.link(0, NodeId(1)).await;
    net.nodes[1].close(A, PATIENCE);
    net.closes(0, Closed::Lost).await;
    net.dial_in_vain(0, NodeId(1)).await;
    net.nodes[1].close(A, Duration::from_millis(1));
    sleep(Duration::from_millis(2)).await;
    net.link(0, NodeId(1)).await;
}

#[tokio::test]
async fn nodes_of_different_networks_do_not_link() {
    let mut net = Net::with(2, |node, setup| setup.protocol = format!("/test/{node}"));
    net.dial_in_vain(0, NodeId(1)).await;
    net.dial_in_vain(1, NodeId(0)).await;
}

#[tokio::test]
async fn strangers_cannot_keep_out_a_roster_node_or_a_regular() {
    let mut net = Net::with(2, |_, setup| setup.limits.max_guests = 3);
    net.nodes[0].gate.make_regular(Keypair::from(identity(99)).public().into());
    for number in 100..140 {
        let stranger = net.add(number, |_| {});
        net.nodes[stranger].dial(NodeId(0));
    }
    let mut silent = Vec::new();
    for _ in 0..100 {
        silent.push(TcpStream::connect(&net.roster[0].address).await.unwrap());
    }
    silent[0].write_all(&[ticket::MARK; 200]).await.unwrap();
    net.until(|net| net.ups(0) == 3 && net.nodes.iter().all(|links| links.dials.is_idle())).await;

    net.link(1, NodeId(0)).await;
    let regular = net.add(99, |_| {});
    net.link(regular, NodeId(0)).await;
    assert_eq!(net.nodes[0].peers().count(), 5);
}

#[tokio::test]
async fn a_guest_that_joins_the_roster_links_again_as_a_node() {
    let mut net = Net::new(2);
    net.nodes[0].set_roster(net.roster[..1].to_vec());
    net.link(1, NodeId(0)).await;
    assert!(matches!(net.heard[0][0], Event::Up(Peer::Guest(_))));
    net.nodes[0].set_roster(net.roster.clone());
    net.closes(1, Closed::Lost).await;
    net.link(1, NodeId(0)).await;
    assert!(matches!(net.heard[0].last(), Some(Event::Up(B))));
}

#[tokio::test]
async fn the_hook_wraps_dialled_sockets_and_every_byte_is_counted() {
    static WRAPPED: AtomicBool = AtomicBool::new(false);
    let mut net = Net::with(2, |_, setup| {
        setup.wrap_socket = Some(Arc::new(|socket, dialled| {
            WRAPPED.fetch_or(dialled.is_some(), Ordering::Relaxed);
            Box::new(socket)
        }));
    });
    net.link(0, NodeId(1)).await;
    assert!(WRAPPED.load(Ordering::Relaxed));
    net.until(|net| net.nodes[0].metrics.bytes_sent.get() == net.nodes[1].metrics.bytes_received.get()).await;
}

#[tokio::test]
async fn a_skewed_clock_shows_against_the_peers() {
    let mut net =
        Net::with(2, |node, setup| setup.clock = Clock::skewed(move || 3_000_000 * i64::from(node)));
    net.link(0, NodeId(1)).await;
    net.until(|net| net.nodes.iter().all(|links| links.metrics.clock_skew.get() != 0.0)).await;
    let skews: Vec<f64> = net.nodes.iter().map(|links| links.metrics.clock_skew.get().round()).collect();
    assert_eq!(skews, [-3.0, 3.0]);
}
