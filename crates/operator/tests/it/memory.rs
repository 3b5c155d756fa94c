//! Whatever its callers send, and whether or not they read their replies, a real node stays under its ceiling of memory.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bls::{Message, SecretKey};
use serde_json::{Value, json};
use ssz::Encode;
use types::{BatchAttestation, Bitlist, SignatureBytes, SingleAttestation, Slot};

use crate::signer::without_keys;
use crate::support::{http, wait_for};
use crate::testnet::{Shape, Testnet};

const VALIDATORS: u32 = 4096;
const LIST: &str = "/eth/v1/beacon/states/head/validators";
const TOKEN: &str = "authorization: Bearer sesame\r\n";
const PATIENCE: Duration = Duration::from_secs(120);

fn start(nodes: u32) -> Testnet {
    start_with(Shape { nodes, validators: VALIDATORS, committees: 1, ..Shape::default() })
}

/// In a slot that outlasts the test. Only the first node runs.
fn start_with(shape: Shape) -> Testnet {
    let mut net = without_keys(Shape { slot_ms: 600_000, ..shape });
    net.network.spec.genesis_time -= 601;
    net.network.save(&net.configs[0].network).unwrap();
    fs::write(net.path("token"), "sesame").unwrap();
    net.configs[0].api.token_file = Some(net.path("token"));
    net.start(0);
    wait_for("the slot", || net.get(0, "/sealcast/v1/homes?id=0").filter(|it| it.0 == 200));
    net
}

fn connect(net: &Testnet) -> TcpStream {
    let socket = TcpStream::connect(net.configs[0].api.listen).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn post(mut socket: TcpStream, path: &str, headers: &str, body: &[u8]) -> TcpStream {
    let head = format!("POST {path} HTTP/1.1\r\nhost: x\r\n{headers}content-length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), body].concat()).unwrap();
    socket
}

/// Reads no more than that.
fn status(socket: &mut TcpStream) -> u16 {
    let mut line = [0; 12];
    socket.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

#[track_caller]
fn assert_under_the_ceiling(net: &Testnet) {
    let status = fs::read_to_string(format!("/proc/{}/status", net.pid(0).as_raw_nonzero())).unwrap();
    let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")).unwrap();
    let peak = peak.parse::<u64>().unwrap() * 1024;
    assert!(
        peak < 128_000_000 + 320 * u64::from(net.network.registry.validators),
        "it has held {} MB",
        peak / 1_000_000
    );
}

#[test]
fn unread_replies_keep_a_node_under_its_ceiling_and_no_reader_from_its_own() {
    let net = start(1);
    // Each reply has 32 MB.
    let body = json!({ "ids": vec!["7"; 1 << 16] }).to_string();
    let signer = format!("{TOKEN}sealcast-signer: true\r\n");
    let mut unread = Vec::new();
    for (headers, count) in [("", 5), (TOKEN, 50), (&signer, 5)] {
        for _ in 0..count {
            unread.push(post(connect(&net), LIST, headers, body.as_bytes()));
            assert_eq!(status(unread.last_mut().unwrap()), 200);
        }
    }
    let request = http().post(net.url(0, LIST)).bearer_auth("sesame").timeout(PATIENCE);
    let reply: Value = serde_json::from_slice(&request.body(body).send().unwrap().bytes().unwrap()).unwrap();
    let listed = reply["data"].as_array().unwrap();
    assert!(listed.len() == 1 << 16 && listed.iter().all(|it| it["index"] == "7"));
    assert_under_the_ceiling(&net);
}

#[test]
fn a_post_of_batches_that_span_homes_is_answered_in_full_under_the_ceiling() {
    const BATCHES: usize = 3000;
    let net = start(130);
    let signature = SignatureBytes([0; 96]);
    let batch = BatchAttestation {
        committee_index: 0,
        aggregation_bits: Bitlist::from_positions(VALIDATORS as usize, 0..VALIDATORS as usize),
        data: net.network.development.value(&net.network.spec, Slot(net.slot()), 0),
        signature,
        batcher: 0,
        batch_seal: signature,
        batcher_signature: signature,
    };
    let request = http().post(net.url(0, "/sealcast/v1/batches")).bearer_auth("sesame").timeout(PATIENCE);
    let request = request.header("content-type", "application/octet-stream");
    let reply = request.body(vec![batch; BATCHES].as_ssz_bytes()).send().unwrap().text().unwrap();
    assert_eq!(reply.matches("spans_homes").count(), BATCHES);
    let last: Value =
        serde_json::from_str(&reply[reply.rfind(r#"{"index""#).unwrap()..reply.len() - 2]).unwrap();
    let groups = last["resend"].as_array().unwrap().iter().map(|it| it.as_array().unwrap().len());
    assert_eq!(groups.sum::<usize>(), VALIDATORS as usize);
    assert_under_the_ceiling(&net);
}

#[test]
fn a_writer_that_opens_all_its_connections_first_loses_no_post() {
    let net = start(1);
    let pool = Vec::from_iter((0..600).map(|_| connect(&net)));
    // By now the node has accepted them all.
    assert_eq!(net.get(0, "/eth/v1/node/version").unwrap().0, 200);
    for socket in pool {
        assert_eq!(status(&mut post(socket, "/eth/v2/beacon/pool/attestations", TOKEN, b"[]")), 200);
    }
}

#[test]
fn long_addresses_are_worked_on_only_a_few_at_a_time() {
    let net = start(1);
    let request = format!("GET {LIST}?id={}7 HTTP/1.1\r\nhost: x\r\n{TOKEN}\r\n", "7,".repeat(30_000));
    let ask = |_| {
        let mut socket = connect(&net);
        socket.write_all(request.as_bytes()).map(|()| socket).unwrap()
    };
    let mut unread = Vec::from_iter((0..400).map(ask));
    let statuses = Vec::from_iter(unread.iter_mut().map(status));
    assert!(statuses.contains(&200) && statuses.iter().all(|it| [200, 503].contains(it)), "{statuses:?}");
    assert_under_the_ceiling(&net);
}

#[test]
#[should_panic(expected = "it has held")]
fn known_issue_1291_as_many_singles_as_a_slot_takes_keep_a_node_under_its_ceiling() {
    let net = start_with(Shape { nodes: 1, validators: 1 << 16, committees: 64, ..Shape::default() });
    let (spec, slot) = (&net.network.spec, Slot(net.slot()));
    let data = net.network.development.value(spec, slot, 0);
    let message = Message::hash(spec.vote_root(&data));
    let listed = net.get(0, &format!("/eth/v1/beacon/states/head/committees?slot={slot}")).unwrap().1;
    let listed: Value = serde_json::from_str(&listed).unwrap();
    let mut singles = Vec::new();
    for (committee_index, committee) in (0..).zip(listed["data"].as_array().unwrap()) {
        for member in committee["validators"].as_array().unwrap() {
            let attester_index: u64 = member.as_str().unwrap().parse().unwrap();
            let signature = SecretKey::interop(attester_index as _).sign(&message).into();
            singles.push(SingleAttestation {
                committee_index,
                attester_index,
                data: data.clone(),
                signature,
            });
        }
    }
    let request =
        http().post(net.url(0, "/eth/v2/beacon/pool/attestations")).bearer_auth("sesame").timeout(PATIENCE);
    let reply =
        request.header("content-type", "application/octet-stream").body(singles.as_ssz_bytes()).send();
    assert_eq!(reply.unwrap().status(), 200);
    assert_under_the_ceiling(&net);
}
