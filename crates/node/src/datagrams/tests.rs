//! What a core is told, over real sockets. Each test waits for what it expects, so a slow machine makes it only slow.

use std::net::UdpSocket;

use tokio::time::timeout;

use super::*;
use crate::identity::Identity;

const PATIENCE: Duration = Duration::from_secs(60);
const ZERO: Peer = Peer::Node(NodeId(0));
const ONE: Peer = Peer::Node(NodeId(1));
const STRANGER: Peer = Peer::Guest(Peer::NAMED_GUESTS);
/// Node 0 names this identity as its guest.
const NAMED: u8 = 8;

#[derive(Clone, Debug, PartialEq)]
enum Told {
    Up(Peer),
    Down(Peer),
    Frame(Peer, Vec<u8>),
}
use Told::{Down, Frame, Up};

fn key(number: u8) -> Identity {
    identity::from_secret([number; 32])
}

/// Two roster nodes and a guest, with all that each has been told.
struct Net {
    hosts: [Datagrams; 3],
    told: [Vec<Told>; 3],
}

impl Net {
    fn with_guest(guest: u8) -> Self {
        let mut hosts = [0, 1, guest].map(|number| {
            let constants = net::Constants::new([("name", "test")]).unwrap();
            let mut setup = Setup::new(&key(number), constants, Duration::from_millis(100));
            setup.listen = ([127, 0, 0, 1], 0).into();
            setup.config.inbound_port = true;
            setup.config.named_guests = vec![net::PublicKey(key(NAMED).public().to_bytes())];
            Datagrams::new(setup).unwrap()
        });
        let roster = [0, 1].map(|number| Contact {
            node: NodeId(number.into()),
            identity: identity::peer_id(&key(number)),
            address: hosts[usize::from(number)].local_address().to_string(),
            family: None,
        });
        hosts.iter_mut().for_each(|host| host.set_roster(roster.to_vec()));
        Self { hosts, told: Default::default() }
    }

    /// Runs all hosts in one task, which only they can wake.
    async fn until(&mut self, done: impl Fn(&Self) -> bool) {
        self.hosts.iter_mut().for_each(Transport::flush);
        let run = std::future::poll_fn(|cx| {
            for (host, told) in self.hosts.iter_mut().zip(&mut self.told) {
                while let Poll::Ready(input) = host.poll_input(cx) {
                    told.push(match input {
                        Input::LinkUp(peer) => Up(peer),
                        Input::LinkDown(peer) => Down(peer),
                        Input::Frame(peer, frame) => Frame(peer, frame.into()),
                        other => panic!("{other:?}"),
                    });
                }
            }
            if done(self) { Poll::Ready(()) } else { Poll::Pending }
        });
        let began = Instant::now();
        timeout(PATIENCE, run).await.expect("it never happened");
        assert!(began.elapsed() < PATIENCE, "only the test's own timer woke the task");
    }

    fn counters(&self, host: usize) -> &net::Counters {
        self.hosts[host].socket.endpoint().counters()
    }
}

#[tokio::test]
async fn roster_nodes_exchange_nothing_but_frames_dialled_or_not() {
    let mut net = Net::with_guest(9);
    net.hosts[0].dial(NodeId(1));
    net.hosts[0].dial(NodeId(77));
    net.hosts[1].send(ZERO, &[7; 3000]);
    net.until(|net| net.told[0].len() == 2).await;
    assert_eq!(net.told[0], [Up(ONE), Frame(ONE, vec![7; 3000])]);
    net.hosts[0].send(ONE, b"back");
    net.until(|net| net.told[1].len() == 2).await;
    assert_eq!(net.told[1], [Up(ZERO), Frame(ZERO, b"back".into())]);
    assert_eq!(net.hosts.each_ref().map(|host| host.metrics.traffic.frames_sent.get()), [1, 3, 0]);
    let peers = net.hosts[0].peers();
    assert_eq!(
        Vec::from_iter(peers.iter().map(|it| (it.peer, it.identity))),
        [(ONE, identity::peer_id(&key(1)))]
    );
}

#[tokio::test]
async fn no_frame_is_left_in_the_socket_after_a_burst_or_a_pause() {
    let (mut net, mut sent) = (Net::with_guest(9), 0);
    for burst in [1, 2, 1, 40, 3, 1, 100, 1] {
        (0..burst).for_each(|_| net.hosts[1].send(ZERO, b"vote"));
        sent += burst;
        net.until(|net| net.told[0].len() == 1 + sent).await;
    }
}

#[tokio::test]
async fn a_frame_behind_more_junk_than_one_turn_reads_arrives() {
    let (mut net, junk) = (Net::with_guest(9), UdpSocket::bind("127.0.0.1:0").unwrap());
    let flood = (net.hosts[0].socket.receive_buffer().unwrap() / 2000).min(1000);
    (0..flood).for_each(|_| _ = junk.send_to(b"junk", net.hosts[0].local_address()).unwrap());
    net.hosts[1].send_raw(ZERO, b"raw");
    net.hosts[1].send(ZERO, b"vote");
    net.until(|net| net.told[0].len() == 2).await;
    assert_eq!(net.counters(0).dropped(net::Dropped::Malformed), flood as u64 + 1);
}

#[tokio::test]
async fn a_guest_that_sends_unannounced_is_heard_and_answered_and_known_as_named_or_not() {
    for (guest, peer) in [(9, STRANGER), (NAMED, Peer::Guest(0))] {
        let mut net = Net::with_guest(guest);
        net.hosts[2].send(ZERO, b"vote");
        net.until(|net| net.told[0].len() == 2).await;
        assert_eq!(net.told[0], [Up(peer), Frame(peer, b"vote".into())]);
        assert_eq!(peer.is_named_guest(), guest == NAMED);
        net.hosts[0].send(peer, b"root");
        net.until(|net| net.told[2].contains(&Frame(ZERO, b"root".into()))).await;
    }
}

#[tokio::test]
async fn a_roster_node_that_opens_a_return_path_is_no_news_to_the_core() {
    let mut net = Net::with_guest(9);
    net.hosts[1].send(ZERO, b"before");
    net.until(|net| net.told[0].len() == 2).await;
    net.hosts[1].socket.keep_open(NodeId(0), PATIENCE);
    net.until(|net| net.told[1].len() == 2).await;
    net.hosts[1].send(ZERO, b"after");
    net.until(|net| net.told[0].contains(&Frame(ONE, b"after".into()))).await;
    assert_eq!(net.told[0], [Up(ONE), Frame(ONE, b"before".into()), Frame(ONE, b"after".into())]);
}

#[tokio::test]
async fn a_dial_that_is_not_renewed_lapses() {
    let mut net = Net::with_guest(9);
    // One hello may be all that a slow machine gets out before the dial has lapsed.
    net.hosts[2].dial_lasts = Duration::from_secs(2);
    net.hosts[2].dial(NodeId(0));
    net.until(|net| net.told[0].len() == 1).await;
    assert_eq!((net.hosts[0].peers().len(), net.hosts[0].metrics.traffic.guests.get()), (1, 1));
    net.until(|net| net.told[0].len() == 2).await;
    assert_eq!(net.told[0], [Up(STRANGER), Down(STRANGER)]);
    assert_eq!((net.hosts[0].peers().len(), net.hosts[0].metrics.traffic.guests.get()), (0, 0));
}

#[tokio::test]
async fn a_closed_peer_is_unheard_and_undialled_until_its_ban_ends() {
    let mut net = Net::with_guest(9);
    net.hosts[0].dial(NodeId(1));
    net.hosts[0].close(ONE, PATIENCE);
    net.hosts[0].dial(NodeId(1));
    net.hosts[1].send(ZERO, b"banned");
    net.until(|net| net.counters(0).dropped(net::Dropped::Banned) == 1).await;
    net.hosts[0].close(ONE, Duration::ZERO);
    net.hosts[1].send(ZERO, b"vote");
    net.until(|net| net.told[0].len() == 2).await;
    assert_eq!(net.told[0], [Up(ONE), Frame(ONE, b"vote".into())]);
}

impl Net {
    /// Each host follows its port from now on. None of them is told of a further slot.
    fn prepare_slot_with_ports(&mut self, ports: &[u16]) {
        self.prepare_slot_with_names(["127.0.0.1"; 3], ports);
    }

    fn prepare_slot_with_names(&mut self, names: [&str; 3], ports: &[u16]) {
        let contact = |(number, port): (u8, &u16)| Contact {
            node: NodeId(number.into()),
            identity: identity::peer_id(&key(number)),
            address: format!("{}:{port}", names[usize::from(number)]),
            family: None,
        };
        for (number, host) in (0..).zip(&mut self.hosts) {
            host.own_port = Some(OwnPort::new(identity::peer_id(&key(number)), true, true));
            host.set_roster((0..).zip(ports).map(contact).collect());
            host.slot_prepared(Slot(1));
        }
    }

    fn ports(&self) -> [u16; 3] {
        self.hosts.each_ref().map(|host| host.local_address().port())
    }
}

#[tokio::test]
async fn nodes_of_one_machine_take_over_each_others_ports_within_the_slot() {
    let mut net = Net::with_guest(2);
    let [first, second, third] = net.ports();
    net.prepare_slot_with_ports(&[second, first, third]);
    net.until(|net| net.ports() == [second, first, third]).await;
    net.hosts[1].send(ZERO, b"vote");
    net.until(|net| net.told[0].contains(&Frame(ONE, b"vote".into()))).await;
}

#[tokio::test]
async fn nodes_take_over_each_others_ports_though_the_roster_has_two_names_for_their_machine() {
    // `127.1` is no address to us, so it is looked up, and it needs no name server.
    for names in [["127.1", "127.0.0.1", "127.0.0.1"], ["127.0.0.1", "127.1", "127.0.0.1"]] {
        let mut net = Net::with_guest(2);
        let [first, second, third] = net.ports();
        net.prepare_slot_with_names(names, &[second, first, third]);
        net.until(|net| net.ports() == [second, first, third]).await;
    }
}

#[tokio::test]
async fn a_node_that_leaves_keeps_its_port_to_its_last_slots_end_and_then_frees_it() {
    let mut net = Net::with_guest(2);
    net.prepare_slot_with_ports(&net.ports());
    let (leaver, identity) = (&mut net.hosts[0], identity::peer_id(&key(0)));
    let address = leaver.local_address();
    leaver.set_roster(vec![Contact { node: NodeId(0), identity, address: String::new(), family: None }]);
    leaver.own_port.as_mut().unwrap().slot_prepared(PATIENCE, &mut leaver.socket, &mut leaver.reader);
    assert_eq!(leaver.local_address(), address);

    leaver.set_roster(Vec::new());
    [2, 3].into_iter().for_each(|slot| leaver.slot_prepared(Slot(slot)));
    UdpSocket::bind(address).expect("the port is free a slot after it has left");
}
