//! A node claims no more than it knows, gives out nothing unasked, and lets no reader hold up a voter.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use types::Slot;

use crate::answers::{in_a_long_slot, vote};
use crate::signer::without_keys;
use crate::support::{http, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

fn aggregate_url(net: &Testnet, slot: u64) -> String {
    let root = protocol::Value::new(net.network.development.value(&net.network.spec, Slot(slot), 0)).root;
    let query = format!("slot={slot}&committee_index=0&attestation_data_root={root}");
    net.url(0, &format!("/eth/v2/validator/aggregate_attestation?{query}"))
}

/// The marks of a vote at node 0: in the first event of each topic, and in `aggregate_attestation` of that event's slot.
fn marks(net: &Testnet) -> Option<[Option<bool>; 3]> {
    let streams = ["aggregate", "progress"]
        .map(|topic| http().get(net.url(0, &format!("/sealcast/v1/events?topics={topic}"))).send().unwrap());
    vote(net, 0, 1);
    let [aggregate, progress] = streams.map(|stream| {
        let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
        lines.find_map(|line| serde_json::from_str::<Value>(line.strip_prefix("data:")?).ok())
    });
    let (aggregate, progress) = aggregate.zip(progress)?;
    let slot = aggregate["data"]["slot"].as_str().unwrap().parse().unwrap();
    let reply = http().get(aggregate_url(net, slot)).send().unwrap().error_for_status().ok()?;
    let header = reply.headers().get("sealcast-witnessed").map(|it| it == "true");
    Some([aggregate["witnessed"].as_bool(), progress["witnessed"].as_bool(), header])
}

#[test]
fn every_outlet_of_a_node_that_is_cut_off_is_marked() {
    let mut net = without_keys(Shape { nodes: 2, validators: 8, committees: 1, ..Shape::default() });
    (0..2).for_each(|node| net.start(node));
    net.wait_until_ready(0);
    wait_for("marks of a whole network", || marks(&net).filter(|it| *it == [Some(true); 3]));
    net.stop(1, rustix::process::Signal::KILL);
    net.wait_for_slot(net.slot() + 3);
    assert_eq!(wait_for("a served vote", || marks(&net)), [Some(false); 3]);
}

#[test]
fn a_node_that_reaches_only_half_of_the_roster_is_ready_and_says_that_it_may_lack_votes() {
    let mut net = without_keys(Shape { nodes: 4, validators: 8, committees: 1, ..Shape::default() });
    let is_ready_and = |net: &Testnet, mark: &str| {
        let reply = http().get(net.url(0, "/eth/v1/node/health")).send().ok()?;
        (reply.status() == 200 && reply.headers()["sealcast-witnessed"] == mark).then_some(())
    };
    (0..4).for_each(|node| net.start(node));
    wait_for("the whole roster", || is_ready_and(&net, "true"));
    for node in 2..4 {
        net.stop(node, rustix::process::Signal::KILL);
    }
    net.wait_for_slot(net.slot() + 2);
    wait_for("its word", || is_ready_and(&net, "false"));
}

#[test]
fn a_posted_aggregate_succeeds_only_if_its_votes_are_counted() {
    let mut net = in_a_long_slot(1);
    net.start(0);
    vote(&net, 0, 1);
    let fetch = || http().get(aggregate_url(&net, 1)).send().ok()?.error_for_status().ok();
    let held = wait_for("the aggregate", fetch).json::<Value>().unwrap()["data"].take();
    let changed = |field: &str, value| {
        let mut aggregate = held.clone();
        *aggregate.pointer_mut(field).unwrap() = json!(value);
        aggregate
    };
    let post = |path: &str, body: Value| http().post(net.url(0, path)).json(&body).send().unwrap();
    let publish = |aggregates: &[Value]| {
        let (signature, path) = (&held["signature"], "/eth/v2/validator/aggregate_and_proofs");
        let message = |it| json!({ "aggregator_index": "1", "aggregate": it, "selection_proof": signature });
        post(
            path,
            aggregates.iter().map(|it| json!({ "message": message(it), "signature": signature })).collect(),
        )
    };
    assert_eq!(publish(std::slice::from_ref(&held)).status(), 200);

    let others =
        [("/aggregation_bits", "0xff01"), ("/data/slot", "0"), ("/committee_bits", "0x0200000000000000")];
    let mut all = vec![held.clone(), changed("/committee_bits", "0x0300000000000000")];
    all.extend(others.map(|(field, value)| changed(field, value)));
    let reply: Value = publish(&all).json().unwrap();
    let failures = reply["failures"].as_array().unwrap().iter().map(|it| json!([it["index"], it["reason"]]));
    let wanted = json!([[1, "malformed"], [2, "not_held"], [3, "not_held"], [4, "not_held"]]);
    assert_eq!((&reply["code"], Value::from_iter(failures)), (&json!(400), wanted));

    for path in [
        "v2/validator/aggregate_and_proofs",
        "v1/validator/beacon_committee_subscriptions",
        "v1/validator/prepare_beacon_proposer",
    ] {
        assert_eq!(post(&format!("/eth/{path}"), json!([{ "x": 1 }])).status(), 400, "{path}");
    }
}

/// It counts the readers that are answered first, so a slow machine changes nothing.
#[test]
fn a_voter_is_answered_before_most_readers_that_asked_earlier() {
    const READERS: usize = 100;
    let mut net = without_keys(Shape { nodes: 1, validators: 20_000, slot_ms: 600_000, ..Shape::default() });
    net.network.spec.genesis_time -= 600 * READERS as u64 + 1;
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    net.wait_until_ready(0);
    let duties = format!("/eth/v1/validator/duties/attester/{READERS}");
    let all = json!(Vec::from_iter((0..10_000).map(|it: u32| it.to_string()))).to_string();
    let committees = |slot| format!("GET /eth/v1/beacon/states/head/committees?slot={slot} HTTP/1.0\r\n\r\n");
    let validators =
        |_| "GET /eth/v1/beacon/states/head/validators?status=exited HTTP/1.0\r\n\r\n".to_owned();
    let others_duties = |_| format!("POST {duties} HTTP/1.0\r\ncontent-length: {}\r\n\r\n{all}", all.len());
    let old_duties = |epoch| {
        format!("POST /eth/v1/validator/duties/attester/{epoch} HTTP/1.0\r\ncontent-length: 5\r\n\r\n[\"2\"]")
    };
    let cases: [(&dyn Fn(usize) -> String, &str); 5] = [
        (&committees, "x-stock-client"),
        (&validators, "x-stock-client"),
        (&others_duties, signer::remote::FROM_SIGNER),
        (&others_duties, "x-stock-client"),
        (&old_duties, "x-stock-client"),
    ];
    for (request, voter) in cases {
        let ask = |mut socket: &TcpStream, text: String| socket.write_all(text.as_bytes()).unwrap();
        let mut sockets =
            Vec::from_iter((0..=READERS).map(|_| TcpStream::connect(net.configs[0].api.listen).unwrap()));
        let (mut own, mut status) = (sockets.pop().unwrap(), [0; 12]);
        sockets.iter().enumerate().for_each(|(at, socket)| ask(socket, request(at)));
        sockets[0].peek(&mut [0]).unwrap();
        let waiting =
            || sockets.iter().filter(|it| it.set_nonblocking(true).and(it.peek(&mut [0])).is_err()).count();
        let before = waiting();
        ask(&own, format!("POST {duties} HTTP/1.0\r\n{voter}: true\r\ncontent-length: 5\r\n\r\n[\"1\"]"));
        own.read_exact(&mut status).unwrap();
        let after = waiting();
        assert!(status.ends_with(b"200") && 2 * after >= before, "{before} readers waited, and then {after}");
    }
}

#[test]
fn a_builder_lets_nodes_give_out_its_address_only_if_it_is_told_to() {
    let meets_others = |flags: &[&str]| {
        let printed = sealcast().args(["node", "--print-config"]).args(flags).output().unwrap().stdout;
        toml::from_slice::<node::Config>(&printed).unwrap().guests.meet_others
    };
    assert_eq!([meets_others(&[]), meets_others(&["--meet-others"])], [false, true]);
}
