//! What a client without the token can use up, of a node's API or a signer's ports, is not what votes need.

use std::io::{BufRead, BufReader, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use bls::SecretKey;
use rustix::process::Signal;
use serde_json::{Value, json};
use types::PublicKeyBytes;

use crate::signer::{Apart, signer_command, without_keys};
use crate::support::{http, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

const VALIDATORS: &str = "/eth/v1/beacon/states/head/validators";
const TOKEN: &str = "sesame";

/// One node with no keys, whose API is off loopback and has a token.
fn open_to_strangers(validators: u32) -> Testnet {
    let mut net = without_keys(Shape { nodes: 1, validators, ..Shape::default() });
    std::fs::write(net.path("token"), TOKEN).unwrap();
    net.configs[0].api.token_file = Some(net.path("token"));
    net.configs[0].api.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
    net.start(0);
    net.wait_until_ready(0);
    net
}

/// A connection that has sent this, and reads nothing by itself.
fn sent(to: SocketAddr, request: &str) -> TcpStream {
    let mut socket = TcpStream::connect(to).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    socket
}

fn post(path: &str, body: &Value) -> String {
    format!("POST {path} HTTP/1.1\r\nhost: x\r\ncontent-length: {}\r\n\r\n{body}", body.to_string().len())
}

fn status(socket: &TcpStream) -> u16 {
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line).expect("no answer came");
    line.split(' ').nth(1).expect("it was closed").parse().unwrap()
}

fn duties(net: &Testnet, token: Option<&str>) -> Option<u16> {
    Some(net.post(0, "/eth/v1/validator/duties/attester/0", token, &json!(["0"]))?.0)
}

#[test]
fn no_one_question_of_a_stranger_holds_up_duties_or_the_other_readers() {
    let net = open_to_strangers(48);
    let api = net.configs[0].api.listen;
    let dear = json!({ "ids": vec!["0"; 65_536], "statuses": vec!["b"; 970_000] });
    let stranger = sent(api, &post(VALIDATORS, &dear));
    assert_eq!((duties(&net, Some(TOKEN)), status(&stranger)), (Some(200), 200));
    assert_eq!(net.get(0, "/metrics").unwrap().0, 200);
    let swollen = post("/sealcast/v1/homes", &json!({ "ids": vec![0; 2_000_000] }));
    assert_eq!(status(&sent(api, &swollen)), 400);
}

#[test]
fn a_long_list_of_keys_finds_the_same_validators_as_short_ones() {
    let net = open_to_strangers(2560);
    let key = |index: u32| json!(PublicKeyBytes::from(&SecretKey::interop(index).public_key()));
    let few = [key(2559), json!("7"), key(9999), json!(format!("0x{}", "11".repeat(48))), key(0), key(0)];
    for (token, repeats) in [(Some(TOKEN), 1), (Some(TOKEN), 6000), (None, 20)] {
        let ids = Vec::from_iter(std::iter::repeat_n(&few, repeats).flatten());
        let (_, reply) = net.post(0, VALIDATORS, token, &json!({ "ids": ids })).unwrap();
        let found = reply["data"].as_array().unwrap().iter().map(|it| it["index"].as_str().unwrap());
        assert!(found.eq(["2559", "7", "0", "0"].repeat(repeats)));
    }
}

#[test]
fn strangers_who_take_every_stream_and_all_room_for_bodies_take_none_of_a_token_holders() {
    let mut net = without_keys(Shape { nodes: 1, ..Shape::default() });
    std::fs::write(net.path("token"), TOKEN).unwrap();
    net.configs[0].api.token_file = Some(net.path("token"));
    net.start(0);
    net.wait_until_ready(0);
    let (api, client) = (net.configs[0].api.listen, http());
    let subscribe = || client.get(net.url(0, "/sealcast/v1/events"));
    let streams = std::iter::repeat_with(|| subscribe().send().unwrap()).take_while(|it| it.status() == 200);
    let streams = Vec::from_iter(streams);
    assert_eq!((streams.len(), subscribe().bearer_auth(TOKEN).send().unwrap().status().as_u16()), (64, 200));

    // Each lacks its last byte, and four leave room for four bytes.
    let head = format!("POST {VALIDATORS} HTTP/1.1\r\nhost: x\r\ncontent-length: {}\r\n\r\n", 4 << 20);
    let stalled = head + &" ".repeat((4 << 20) - 1);
    let _stalled = wait_for("the strangers' room to be full", || {
        let stalled = [(); 4].map(|()| sent(api, &stalled));
        std::thread::sleep(Duration::from_millis(200));
        (duties(&net, None) == Some(503)).then_some(stalled)
    });
    assert_eq!(duties(&net, Some(TOKEN)), Some(200));
}

#[test]
fn one_address_that_takes_all_room_for_bodies_denies_another_none() {
    let net = open_to_strangers(48);
    let head = format!("POST {VALIDATORS} HTTP/1.1\r\nhost: x\r\ncontent-length: {}\r\n\r\n", 4 << 20);
    let stalled = head + &" ".repeat((4 << 20) - 1);
    let _stalled = wait_for("the strangers' room to be full", || {
        let stalled = [(); 4].map(|()| sent(net.configs[0].api.listen, &stalled));
        std::thread::sleep(Duration::from_millis(200));
        (duties(&net, None) == Some(503)).then_some(stalled)
    });
    let other = reqwest::blocking::ClientBuilder::from(
        https::plain_client().local_address(IpAddr::from([127, 0, 0, 2])),
    );
    let question = other.build().unwrap().post(net.url(0, VALIDATORS)).json(&json!({ "ids": ["0"] }));
    assert_eq!(question.send().unwrap().status(), 200);
}

#[test]
fn a_large_reply_that_is_never_read_denies_other_readers_nothing() {
    let net = open_to_strangers(2560);
    let size = |ids| {
        net.post(0, VALIDATORS, Some(TOKEN), &json!({ "ids": vec!["0"; ids] })).unwrap().1.to_string().len()
    };
    let nearly_all_the_room = ((16 << 20) - 1000) / (size(2) - size(1));
    let question = post(VALIDATORS, &json!({ "ids": vec!["0"; nearly_all_the_room] }));
    let idle = sent(net.configs[0].api.listen, &question);
    assert_eq!(status(&idle), 200);
    let (status, reply) = net.get(0, "/eth/v1/beacon/states/head/committees?epoch=0").unwrap();
    assert!(status == 200 && reply.len() > 16 << 10, "{reply}");
}

#[test]
fn a_request_without_the_token_is_a_strangers_whatever_came_before_on_its_connection() {
    let (net, proxy) = (open_to_strangers(48), http());
    assert!(proxy.get(net.url(0, "/eth/v1/node/version")).bearer_auth(TOKEN).send().unwrap().text().is_ok());
    let too_large_for_strangers = json!({ "ids": vec!["0"; 40_000] });
    assert_eq!(
        proxy.post(net.url(0, VALIDATORS)).json(&too_large_for_strangers).send().unwrap().status(),
        403
    );
}

#[test]
fn on_loopback_a_page_under_another_name_reads_nothing_of_a_writers_but_a_program_does() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    let signing_api = *net.configs[0].signer.signing_api.insert(free_address());
    net.start(0);
    net.wait_until_ready(0);
    // With no beacon chain, a writer is told that there is none.
    let ports = [
        (net.configs[0].api.listen, "/sealcast/v1/beacon", 404),
        (signing_api, "/api/v1/eth2/publicKeys", 200),
    ];
    for (port, path, for_writers) in ports {
        let ask = |headers: &str| status(&sent(port, &format!("GET {path} HTTP/1.1\r\n{headers}\r\n\r\n")));
        assert_eq!(ask("host: evil.example\r\nuser-agent: Mozilla/5.0"), 403);
        assert_eq!(ask("host: 127.0.0.1\r\nsec-fetch-site: cross-site"), 403);
        assert_eq!(ask("host: node7.corp.example:5052\r\nuser-agent: Lighthouse"), for_writers);
    }
}

#[test]
fn idle_connections_to_a_signers_three_ports_leave_it_files_to_vote_and_answer_with() {
    const FILES: usize = 256;
    node::process::raise_file_limit();
    let mut net = without_keys(Shape { nodes: 1, ..Shape::default() });
    std::fs::write(net.path("token"), TOKEN).unwrap();
    std::fs::create_dir(net.path("keystores")).unwrap();
    let ports =
        [("--metrics", "/metrics"), ("--signing-api", "/upcheck"), ("--keymanager-api", "/eth/v1/keystores")];
    let ports = ports.map(|(flag, path)| (flag, free_address(), path));
    let (signer, mut limited) = (signer_command(&net, "0-47", &[0]), Command::new("sh"));
    limited.args(["-c", &format!("ulimit -n {FILES} && ulimit -S -n 24 && exec \"$@\""), "sh"]);
    limited.arg(signer.get_program()).args(signer.get_args()).stderr(Stdio::null());
    for (flag, name) in
        [("--keystores", "keystores"), ("--password-file", "token"), ("--keymanager-token-file", "token")]
    {
        limited.arg(flag).arg(net.path(name));
    }
    ports.iter().for_each(|(flag, port, _)| _ = limited.arg(flag).arg(port.to_string()));
    let _signer = Apart(limited.spawn().unwrap());
    net.start(0);
    net.wait_for_votes(0, 0, 48);
    net.stop(0, Signal::KILL);

    let connect =
        |port| TcpStream::connect_timeout(&port, Duration::from_secs(30)).expect("it takes no more");
    let _idle = ports.map(|(_, port, _)| Vec::from_iter((0..FILES).map(|_| connect(port))));
    // More than the port keeps open: a client with a connection for each key is answered on them all.
    let ask = |port, path| {
        let socket =
            sent(port, &format!("GET {path} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {TOKEN}\r\n\r\n"));
        assert_eq!(status(&socket), 200, "{path}");
        socket
    };
    let _kept = ports.map(|(_, port, path)| Vec::from_iter((0..FILES / 2).map(|_| ask(port, path))));
    net.start(0);
    net.wait_for_votes(0, net.slot() + 1, 48);
}
