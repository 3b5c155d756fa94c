//! What hostile datagrams cost, and whether a roster node and a named builder get through a flood of them on loopback:
//! `cargo bench -p sealcast-net`.

#![allow(clippy::unwrap_used, reason = "a benchmark")]

use std::net::{SocketAddr, UdpSocket};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use sealcast_net::*;
use types::NodeId;

const HOST: u8 = 0;
const MEMBER: u8 = 1;
const BUILDER: u8 = 2;
const SECOND: Duration = Duration::from_secs(1);
const KINDS: [&str; 5] = [
    "junk",
    "an unknown sender's",
    "forged, for a roster node",
    "a stranger's hello",
    "a forged builder's hello",
];

fn identity(who: u8) -> Identity {
    Identity::from_secret(&[who; 32])
}

fn config(who: u8) -> Config {
    let config = Config::new(identity(who), Constants::new([("name", "flood")]).unwrap());
    Config { named_guests: vec![identity(BUILDER).public()], uplink: Uplink::megabits(10), ..config }
}

/// One datagram of each of [`KINDS`], with a stamp that stays fresh for three seconds.
fn hostile() -> [Vec<u8>; 5] {
    let stamp = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + SECOND).as_micros() as u64;
    let packet = |kind: u8, who: u8, length: usize| {
        let key = identity(who).public().0;
        let mut bytes = [&[kind, 0, 0, 0], &key[..4], &stamp.to_be_bytes(), &key].concat();
        bytes.resize(length, 0);
        bytes
    };
    let (payload, hello) = (0x10, 0x13);
    let full = |kind, who| packet(kind, who, MAX_DATAGRAM);
    [full(0, 9), full(payload, 9), full(payload, MEMBER), packet(hello, 9, 80), packet(hello, BUILDER, 80)]
}

fn main() {
    costs();
    for per_second in [0, 50_000, 200_000, 1_000_000] {
        flood(per_second);
    }
}

fn costs() {
    const COUNT: u32 = 200_000;
    let unix_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let (now, from) = (Now { steady: Duration::ZERO, unix_micros }, SocketAddr::from(([192, 0, 2, 1], 9)));
    let mut endpoint = Endpoint::new(now, config(HOST), &[0; 32]);
    let members =
        (0..=255).map(|who| Listed { node: NodeId(who.into()), key: identity(who).public(), address: None });
    endpoint.set_roster(now, &members.filter(|member| ![2, 9].contains(&member.node.0)).collect::<Vec<_>>());
    let start = Instant::now();
    endpoint.prepare_keys(255);
    println!("{:>9.2?} to derive a peer's keys", start.elapsed() / 255);
    for (kind, datagram) in KINDS.iter().zip(hostile()) {
        let start = Instant::now();
        (0..COUNT).for_each(|_| endpoint.receive(now, from, &datagram, &mut Batch::default()));
        println!("{:>9.2?} to drop a datagram: {kind}", start.elapsed() / COUNT);
    }
}

/// For two seconds, a roster node sends each millisecond. Halfway, the builder calls.
fn flood(per_second: u32) {
    let bind = |who| Socket::bind(([127, 0, 0, 1], 0).into(), config(who), Options::default()).unwrap();
    let mut sockets = [HOST, MEMBER, BUILDER].map(bind);
    let roster = [HOST, MEMBER].map(|who| Contact {
        node: NodeId(who.into()),
        key: identity(who).public(),
        address: Some(sockets[usize::from(who)].local_address().to_string()),
    });
    sockets.iter_mut().for_each(|socket| socket.set_roster(&roster).unwrap());
    let ([mut host, mut member, mut builder], start) = (sockets, Instant::now());
    let (target, running) = (host.local_address(), || start.elapsed() < 2 * SECOND);

    thread::scope(|scope| {
        const FLOODERS: u32 = 4;
        for _ in 0..FLOODERS {
            scope.spawn(|| {
                let (socket, datagrams) = (UdpSocket::bind("127.0.0.1:0").unwrap(), hostile());
                for sent in (0..2 * per_second / FLOODERS).take_while(|_| running()) {
                    thread::sleep((SECOND * sent * FLOODERS / per_second).saturating_sub(start.elapsed()));
                    socket.send_to(&datagrams[sent as usize % KINDS.len()], target).unwrap();
                }
            });
        }
        let sent = scope.spawn(|| {
            while running() {
                member.send(Peer::Node(NodeId(HOST.into())), &[0; 400], Priority::Normal, SECOND).unwrap();
                member.wait(SECOND / 1000, &mut Batch::default()).unwrap();
            }
            member.endpoint().counters().datagrams_sent
        });
        let welcomed = scope.spawn(|| {
            thread::sleep(SECOND);
            builder.keep_open(NodeId(HOST.into()), Duration::MAX);
            let called = Instant::now();
            builder.wait(SECOND, &mut Batch::default()).unwrap();
            builder.poll_event().map(|_| called.elapsed())
        });
        let (mut payloads, mut received) = (Batch::default(), 0);
        while start.elapsed() < 2 * SECOND + SECOND / 5 {
            host.wait(SECOND / 10, &mut payloads).unwrap();
            while host.poll_event().is_some() {}
            received += payloads.len();
        }
        let counters = host.endpoint().counters();
        println!(
            "{per_second} a second offered, {} read: {received} of {} payloads came, the builder got in after {:.1?}, \
             and {} bytes went out",
            counters.datagrams_received / 2,
            sent.join().unwrap(),
            welcomed.join().unwrap(),
            counters.bytes_sent,
        );
    });
}
