//! Real sockets on loopback. One thread drives them all, and each test waits for what it expects, so a slow machine
//! makes a test slow and not wrong. Loss is made by a relay that they send through, and by the kernel's full buffer.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealcast_net::*;
use types::NodeId;

const PATIENCE: Duration = Duration::from_secs(60);
const MOMENT: Duration = Duration::from_millis(1);
const ANY: &str = "127.0.0.1:0";
const ZERO: Peer = Peer::Node(NodeId(0));
const ONE: Peer = Peer::Node(NodeId(1));

fn identity(node: u32) -> Identity {
    Identity::from_secret(&[node as u8; 32])
}

fn config(node: u32) -> Config {
    Config::new(identity(node), Constants::new([("name", "test")]).unwrap())
}

/// With a clock that stands still, so that no stall of the machine can make a packet stale.
fn options() -> Options {
    Options { clock: Box::new(|| 1_800_000_000_000_000), ..Options::default() }
}

fn bind(address: &str, config: Config) -> Socket {
    Socket::bind(address.parse().unwrap(), config, options()).unwrap()
}

fn roster(addresses: &[impl ToString]) -> Vec<Contact> {
    let contact = |(node, address): (u32, &dyn ToString)| Contact {
        node: NodeId(node),
        key: identity(node).public(),
        address: Some(address.to_string()),
    };
    (0..).zip(addresses.iter().map(|address| address as &dyn ToString)).map(contact).collect()
}

fn join(sockets: &mut [Socket; 2]) {
    let roster = roster(&sockets.each_ref().map(Socket::local_address));
    sockets.iter_mut().for_each(|socket| socket.set_roster(&roster).unwrap());
}

fn pair() -> [Socket; 2] {
    let mut sockets = [0, 1].map(|node| bind(ANY, config(node)));
    join(&mut sockets);
    sockets
}

fn send(socket: &mut Socket, to: Peer, payload: &[u8]) {
    socket.send(to, payload, Priority::Normal, PATIENCE).unwrap();
    socket.flush();
}

fn turn(socket: &mut Socket) -> Vec<(Peer, Vec<u8>)> {
    let mut payloads = Batch::default();
    socket.wait(MOMENT, &mut payloads).unwrap();
    payloads.iter().map(|(origin, payload)| (origin.peer, payload.into())).collect()
}

#[track_caller]
fn until(mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
    }
}

#[track_caller]
fn receive(socket: &mut Socket, count: usize) -> Vec<(Peer, Vec<u8>)> {
    let mut all = Vec::new();
    until(|| {
        all.extend(turn(socket));
        all.len() >= count
    });
    all
}

#[track_caller]
fn assert_joined([zero, one]: &mut [Socket; 2]) {
    send(zero, ONE, b"there");
    assert_eq!(receive(one, 1), [(ZERO, b"there".to_vec())]);
    send(one, ZERO, &[7; 5000]);
    assert_eq!(receive(zero, 1), [(ONE, vec![7; 5000])]);
}

#[test]
fn a_burst_arrives_and_nothing_comes_back() {
    let [mut sender, mut receiver] = pair();
    (0..140).for_each(|index| sender.send(ONE, &[index], Priority::Normal, PATIENCE).unwrap());
    sender.flush();
    let mut received = receive(&mut receiver, 140);
    received.sort();
    assert_eq!(received, (0..140).map(|index| (ZERO, vec![index])).collect::<Vec<_>>());
    receiver.flush();
    assert_eq!(
        (sender.endpoint().counters().datagrams_sent, receiver.endpoint().counters().datagrams_sent),
        (140, 0)
    );
}

#[test]
fn on_a_path_that_loses_copies_and_reorders_exactly_the_whole_payloads_arrive_once() {
    let (relay, [mut sender, mut receiver]) = (UdpSocket::bind(ANY).unwrap(), pair());
    relay.set_read_timeout(Some(PATIENCE)).unwrap();
    sender.set_roster(&roster(&[sender.local_address(), relay.local_addr().unwrap()])).unwrap();
    let (mut rng, mut whole) = (StdRng::seed_from_u64(1), 0);
    for index in 0..200u8 {
        let payload = vec![index; if index % 4 == 0 { 4000 } else { 150 + usize::from(index) * 5 }];
        send(&mut sender, ONE, &payload);
        let (mut passed, mut lost) = (VecDeque::new(), false);
        for _ in 0..Size::of(payload.len()).datagrams {
            let mut buffer = [0; 1500];
            let length = relay.recv(&mut buffer).unwrap();
            let copies = [0, 1, 1, 1, 2][rng.random_range(0..5)];
            (0..copies).for_each(|_| passed.push_front(buffer[..length].to_vec()));
            lost |= copies == 0;
        }
        let counters = |socket: &Socket| socket.endpoint().counters().datagrams_received;
        let (expected, mut received) = (counters(&receiver) + passed.len() as u64, Vec::new());
        passed.iter().for_each(|datagram| _ = relay.send_to(datagram, receiver.local_address()).unwrap());
        until(|| {
            received.extend(turn(&mut receiver));
            counters(&receiver) == expected
        });
        assert_eq!(received, if lost { vec![] } else { vec![(ZERO, payload)] });
        whole += usize::from(!lost);
    }
    assert!((100..180).contains(&whole) && receiver.endpoint().counters().dropped(Dropped::Replayed) > 0);
}

#[test]
fn a_node_whose_buffer_overflowed_with_junk_goes_on() {
    let (junk, mut sockets) = (UdpSocket::bind(ANY).unwrap(), pair());
    let flood = sockets[1].receive_buffer().unwrap() as u64 / 1000;
    (0..flood).for_each(|_| _ = junk.send_to(&[0x10; 1400], sockets[1].local_address()).unwrap());
    let mut read = 0;
    until(|| {
        assert_eq!(turn(&mut sockets[1]), []);
        let now_read = sockets[1].endpoint().counters().dropped(Dropped::Malformed);
        std::mem::replace(&mut read, now_read) == now_read && read > 0
    });
    assert!(read < flood, "the kernel lost none");
    assert_joined(&mut sockets);
}

#[test]
fn the_first_payload_after_a_restart_arrives_both_ways() {
    let mut sockets = pair();
    assert_joined(&mut sockets);
    let [survivor, old] = sockets;
    let address = old.local_address();
    drop(old);
    let later = Options { clock: Box::new(|| 1_800_000_000_000_000 + 500), ..options() };
    let mut sockets = [survivor, Socket::bind(address, config(1), later).unwrap()];
    join(&mut sockets);
    std::thread::sleep(MOMENT);
    assert_joined(&mut sockets);
}

#[test]
fn a_guest_on_any_port_is_welcomed_and_answered() {
    let [mut node, mut guest] = [0, 9].map(|index| bind(ANY, config(index)));
    let roster = roster(&[node.local_address()]);
    node.set_roster(&roster).unwrap();
    guest.set_roster(&roster).unwrap();
    guest.keep_open(NodeId(0), PATIENCE);
    until(|| {
        let _ = (turn(&mut node), turn(&mut guest));
        guest.poll_event() == Some(Event::Welcomed(NodeId(0)))
    });
    assert_eq!(node.poll_event(), Some(Event::Arrived(Peer::Guest(FIRST_STRANGER))));
    send(&mut node, Peer::Guest(FIRST_STRANGER), b"root");
    assert_eq!(receive(&mut guest, 1), [(ZERO, b"root".to_vec())]);
    send(&mut guest, ZERO, b"vote");
    assert_eq!(receive(&mut node, 1), [(Peer::Guest(FIRST_STRANGER), b"vote".to_vec())]);
}

#[test]
fn a_name_is_resolved_and_stays_so_through_a_change_of_roster() {
    let mut sockets = pair();
    let by_name =
        roster(&sockets.each_ref().map(|socket| format!("localhost:{}", socket.local_address().port())));
    sockets[0].set_roster(&by_name).unwrap();
    until(|| turn(&mut sockets[0]).is_empty() && sockets[0].endpoint().address_of(ONE).is_some());
    assert_joined(&mut sockets);
    sockets[0].set_roster(&by_name).unwrap();
    assert_joined(&mut sockets);
}

#[test]
fn a_node_whose_address_becomes_a_name_keeps_it_until_that_resolves_unless_its_port_changes() {
    for has_moved in [false, true] {
        let mut sockets = pair();
        let [own, other] = sockets.each_ref().map(Socket::local_address);
        let name = format!("localhost:{}", if has_moved { own.port() } else { other.port() });
        // Nothing here takes in a lookup's result.
        for _ in 0..2 {
            sockets[0].set_roster(&roster(&[own.to_string(), name.clone()])).unwrap();
            assert_eq!(sockets[0].endpoint().address_of(ONE), (!has_moved).then_some(other));
        }
    }
}

#[test]
fn a_name_has_its_address_from_before_a_restart_until_it_resolves() {
    let mut sockets = [0, 1].map(|node| bind(ANY, config(node)));
    let [own, other] = sockets.each_ref().map(Socket::local_address);
    let name = format!("localhost:{}", other.port());
    sockets[0].recall_names([(name.clone(), other)]);
    sockets[0].set_roster(&roster(&[own.to_string(), name.clone()])).unwrap();
    assert_eq!(sockets[0].endpoint().address_of(ONE), Some(other));
    assert!(sockets[0].resolved_names().eq([(name.as_str(), other)]));
}

#[test]
fn one_socket_serves_ipv6_and_ipv4() {
    if UdpSocket::bind("[::1]:0").is_err() {
        return eprintln!("SKIPPED: this machine has no IPv6");
    }
    for (other, host) in [("[::1]:0", "[::1]"), (ANY, "127.0.0.1")] {
        let mut sockets = [bind("[::]:0", config(0)), bind(other, config(1))];
        let roster =
            roster(&sockets.each_ref().map(|socket| format!("{host}:{}", socket.local_address().port())));
        sockets.iter_mut().for_each(|socket| socket.set_roster(&roster).unwrap());
        assert_joined(&mut sockets);
    }
}

#[test]
fn an_address_that_the_system_refuses_holds_up_no_other() {
    let [mut sender, mut receiver] = pair();
    let addresses = [sender.local_address(), receiver.local_address(), "[::1]:9".parse().unwrap()];
    sender.set_roster(&roster(&addresses)).unwrap();
    for node in [2, 1, 2, 2, 1] {
        sender.send(Peer::Node(NodeId(node)), b"", Priority::Normal, PATIENCE).unwrap();
    }
    sender.flush();
    assert_eq!(
        (receive(&mut receiver, 2).len(), sender.endpoint().counters().dropped(Dropped::SendFailed)),
        (2, 3)
    );
}

#[test]
fn another_thread_ends_a_wait_before_it_or_during_it() {
    let (mut socket, start) = (bind(ANY, config(0)), Instant::now());
    let waker = socket.waker();
    waker.wake();
    socket.wait(PATIENCE, &mut Batch::default()).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(20 * MOMENT);
        waker.wake();
    });
    socket.wait(PATIENCE, &mut Batch::default()).unwrap();
    assert!((20 * MOMENT..PATIENCE).contains(&start.elapsed()));
}

#[test]
fn a_paced_queue_drains_by_itself_and_no_faster_than_the_uplink() {
    let mut sockets = [0, 1].map(|node| bind(ANY, Config { uplink: Uplink::megabits(10), ..config(node) }));
    join(&mut sockets);
    let ([mut sender, mut receiver], start) = (sockets, Instant::now());
    (0..70).for_each(|_| sender.send(ONE, &[0; 1170], Priority::Normal, PATIENCE).unwrap());
    let waker = sender.waker();
    std::thread::spawn(move || sender.wait(2 * PATIENCE, &mut Batch::default()));
    receive(&mut receiver, 70);
    assert!(start.elapsed() >= 49 * MOMENT);
    waker.wake();
}

#[derive(Default)]
struct DropFirstDelayRest {
    dropped: bool,
    held: VecDeque<(Duration, SocketAddr, Vec<u8>)>,
}

impl Shaper for DropFirstDelayRest {
    fn incoming(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        datagrams.retain(|_, _| std::mem::replace(&mut self.dropped, true));
        self.held.extend(datagrams.iter().map(|(from, bytes)| (now + 30 * MOMENT, from, bytes.into())));
        datagrams.clear();
        while let Some((_, from, bytes)) = self.held.pop_front_if(|(due, ..)| *due <= now) {
            datagrams.push(from, &bytes);
        }
    }

    fn next_due(&self) -> Option<Duration> {
        self.held.front().map(|(due, ..)| *due)
    }
}

#[test]
fn a_shaper_drops_and_delays() {
    let shaped = Options { shaper: Box::new(DropFirstDelayRest::default()), ..options() };
    let mut sockets = [bind(ANY, config(0)), Socket::bind(ANY.parse().unwrap(), config(1), shaped).unwrap()];
    join(&mut sockets);
    let (start, mut payloads) = (Instant::now(), Batch::default());
    (0..2).for_each(|_| send(&mut sockets[0], ONE, b"vote"));
    sockets[1].wait(PATIENCE, &mut payloads).unwrap();
    assert!((30 * MOMENT..PATIENCE).contains(&start.elapsed()));
    assert_eq!((payloads.len(), sockets[1].endpoint().counters().datagrams_received), (1, 1));
}
