//! However strangers flood a real node, they get little of the threads that carry its votes.
//!
//! These tests go by CPU time, which a busy machine does not add to.

use std::io::{self, BufRead, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::time::{Duration, Instant};
use std::{fs, thread};

use socket2::{Domain, Socket, Type};

use crate::https::certify;
use crate::signer::without_keys;
use crate::support::{http, wait_for};
use crate::testnet::{Shape, Testnet};

const FLOOD: Duration = Duration::from_secs(5);
/// In seconds. Their burst and their share come to 1.25.
const MOST_CPU: f64 = 2.5;
const NEIGHBOUR: [u8; 4] = [127, 0, 0, 1];
const STRANGER: [u8; 4] = [127, 0, 0, 2];

fn one_node(validators: u32, adjust: impl FnOnce(&mut Testnet)) -> Testnet {
    let mut net = without_keys(Shape { nodes: 1, validators, committees: 8, ..Shape::default() });
    adjust(&mut net);
    net.start(0);
    wait_for("a slot", || net.logged(0, "slot ended").pop());
    net
}

fn with_token(net: &mut Testnet) {
    fs::write(net.path("token"), "sesame").unwrap();
    net.configs[0].api.token_file = Some(net.path("token"));
}

fn connect(from: [u8; 4], to: SocketAddr, patience: Duration) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_read_timeout(Some(patience)).and(socket.set_write_timeout(Some(patience)))?;
    socket.bind(&SocketAddr::from((from, 0)).into())?;
    socket.connect_timeout(&to.into(), patience).map(|()| socket.into())
}

/// Two threads repeat the `attack`, which must work at first.
#[track_caller]
fn assert_costs_little(net: &Testnet, attack: impl Fn() -> io::Result<()> + Sync) {
    let cpu_seconds = || {
        let stat = fs::read_to_string(format!("/proc/{}/stat", net.pid(0).as_raw_nonzero())).unwrap();
        let ticks = stat.rsplit(") ").next().unwrap().split(' ').skip(11).take(2);
        ticks.map(|it| it.parse::<f64>().unwrap() / 100.0).sum::<f64>()
    };
    wait_for("the attack to work", || attack().ok());
    let (before, began) = (cpu_seconds(), Instant::now());
    let used = thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| std::iter::repeat_with(&attack).take_while(|_| began.elapsed() < FLOOD).count());
        }
        thread::sleep(FLOOD);
        cpu_seconds() - before
    });
    assert!(used < MOST_CPU, "strangers got {used:.2} s of CPU in {FLOOD:?}");
}

#[test]
fn a_web_page_cannot_keep_the_api_busy() {
    let net = one_node(48, |_| {});
    let api = net.configs[0].api.listen;
    let request = |version| format!("GET /metrics HTTP/1.{version}\r\norigin: https://example.org\r\n\r\n");
    assert_costs_little(&net, || {
        let mut socket = connect(NEIGHBOUR, api, FLOOD)?;
        socket.write_all((request(1).repeat(50) + &request(0)).as_bytes())?;
        io::copy(&mut socket, &mut io::sink()).map(drop)
    });
}

#[test]
fn a_refused_body_in_tiny_chunks_cannot_keep_the_api_busy() {
    let net = one_node(48, with_token);
    let api = net.configs[0].api.listen;
    let head = "POST /sealcast/v1/batches HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n";
    let request = [head, &"1\r\nx\r\n".repeat(20_000), "0\r\n\r\n"].concat();
    assert_costs_little(&net, || {
        let mut socket = connect(STRANGER, api, FLOOD)?;
        socket.write_all(request.as_bytes()).and_then(|()| socket.read_exact(&mut [0]))
    });
}

#[test]
fn handshakes_cannot_keep_the_api_busy() {
    let net = one_node(48, |net| {
        with_token(net);
        let (certificate, key) = certify(net, "node");
        (net.configs[0].api.certificate_file, net.configs[0].api.key_file) = (Some(certificate), Some(key));
    });
    // A client's first words are recorded, since making them costs as much as answering them.
    let (recorder, mut hello) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), [0; 4096]);
    let url = format!("https://{}", recorder.local_addr().unwrap());
    thread::spawn(move || http().get(url).send().is_ok());
    let (length, api) = (recorder.accept().unwrap().0.read(&mut hello).unwrap(), net.configs[0].api.listen);
    assert_costs_little(&net, || {
        let mut socket = connect(NEIGHBOUR, api, FLOOD)?;
        socket.write_all(&hello[..length]).and_then(|()| socket.read_exact(&mut [0; 100]))
    });
}

#[test]
fn a_flood_of_connections_is_not_accepted() {
    let net = one_node(48, with_token);
    let (api, began, mut accepted) = (net.configs[0].api.listen, Instant::now(), 0);
    while began.elapsed() < FLOOD {
        accepted += u32::from(connect(STRANGER, api, Duration::from_millis(5)).is_ok());
    }
    assert!((64..10_000).contains(&accepted), "{accepted} were accepted");
    assert_eq!(net.get(0, "/eth/v1/node/version").unwrap().0, 200);
}

#[test]
fn a_flood_of_datagrams_is_not_read() {
    let net = one_node(48, |_| {});
    let (socket, port) =
        (UdpSocket::bind(SocketAddr::from((STRANGER, 0))).unwrap(), net.configs[0].listen.unwrap());
    (0..500_000).for_each(|_| _ = socket.send_to(&[0; 80], port).unwrap());
    let read = wait_for("some to be read", || {
        net.metric(0, r#"sealcast_dropped_datagrams_total{reason="malformed"}"#).filter(|read| *read > 0.0)
    });
    assert!(read < 150_000.0, "{read} were read");
}

#[test]
fn a_reader_is_answered_while_another_pays_for_its_dear_questions() {
    let net = one_node(16_000, |net| {
        with_token(net);
        net.configs[0].api.listen.set_ip([0; 4].into());
    });
    let api = SocketAddr::from((NEIGHBOUR, net.configs[0].api.listen.port()));
    let ask = |from, query: &str| {
        let mut socket = connect(from, api, 12 * FLOOD).unwrap();
        let request = format!("HEAD /eth/v1/beacon/states/head/validators{query} HTTP/1.1\r\n\r\n");
        socket.write_all(request.as_bytes()).map(|()| socket).unwrap()
    };
    let dear = Vec::from_iter((0..300).map(|_| ask(STRANGER, "")));
    dear.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let answered = || dear.iter().filter(|socket| socket.peek(&mut [0]).is_ok()).count();
    // Behind the other's debt, each would wait for one. How many fit the burst depends on the machine.
    wait_for("ten cheap answers with no dear one between", || {
        let before = answered();
        (0..10).for_each(|_| ask(NEIGHBOUR, "?id=1").read_exact(&mut [0]).unwrap());
        (answered() == before && (1..dear.len()).contains(&before)).then_some(())
    });
}

#[test]
fn questions_about_who_has_voted_keep_a_node_under_its_ceiling_of_datagrams() {
    const CEILING: f64 = 12_288.0;
    // All other nodes are down, so each is asked again and again.
    let mut net = without_keys(Shape { nodes: 256, validators: 2560, slot_ms: 20_000, ..Shape::default() });
    net.network.spec.genesis_time -= 40 * 20;
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    let sent = || net.metric(0, "sealcast_sent_frames_total");
    let before = wait_for("a datagram", || sent().filter(|sent| *sent > 0.0));
    let keys = [types::PublicKeyBytes::from(&bls::SecretKey::interop(0).public_key())];
    let ask = |epoch| {
        let request = http().post(net.url(0, &format!("/sealcast/v1/voted/{epoch}"))).json(&keys);
        thread::spawn(move || request.send().unwrap())
    };
    Vec::from_iter((8..40).map(ask)).into_iter().for_each(|asking| drop(asking.join().unwrap()));
    let sent = sent().unwrap() - before;
    assert!((256.0..CEILING).contains(&sent), "{sent} datagrams");
}

/// Their events come to seven times the strangers' share of the uplink.
#[test]
#[should_panic(expected = "slots behind")]
fn known_issue_726_many_streams_without_the_token_keep_up() {
    let mut net = Testnet::new(Shape { nodes: 1, validators: 128, committees: 64, ..Shape::default() });
    with_token(&mut net);
    let url = net.url(0, "/sealcast/v1/events");
    net.configs[0].api.listen.set_ip([0; 4].into());
    net.start(0);
    wait_for("a slot", || net.logged(0, "slot ended").pop());
    let mut streams = Vec::from_iter((0..48).map(|_| http().get(&url).timeout(24 * FLOOD).send().unwrap()));
    let mut slots = io::BufReader::new(&mut streams[0]).lines().filter_map(|line| {
        let event: serde_json::Value = serde_json::from_str(line.unwrap().strip_prefix("data:")?).unwrap();
        event["data"]["slot"].as_str()?.parse::<u64>().ok()
    });
    let first = slots.next().unwrap().max(net.slot());
    let slot = slots.find(|slot| *slot > first + 1).unwrap();
    let lag = net.slot() - slot;
    assert!(lag <= 1, "a stream is {lag} slots behind");
}
