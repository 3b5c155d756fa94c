//! The HTTP API as a careless or hostile client meets it. `interop/` has the well-behaved outside clients.

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpStream};

use bls::{Message, SecretKey};
use rand::{Rng, SeedableRng};
use reqwest::blocking::{Client, RequestBuilder};
use serde_json::{Value, json};
use ssz::{Decode, Encode};
use types::{AttestationData, BatchAttestation, Bitlist, SingleAttestation, Slot, ValidatorIndex};

use crate::support::{http, wait_for};
use crate::testnet::{Shape, Testnet};

const SINGLES: &str = "/eth/v2/beacon/pool/attestations";
const BATCHES: &str = "/sealcast/v1/batches";
const JSON: &str = "application/json";
const SSZ: &str = "application/octet-stream";
const VALIDATORS: u32 = 8;

/// One node with one committee, in a slot that outlasts the test. The test holds the keys.
struct Api {
    net: Testnet,
    client: Client,
    slot: u64,
}

impl Api {
    fn start(adjust: impl FnOnce(&mut Testnet)) -> Self {
        Self::among(1, adjust)
    }

    fn among(nodes: u32, adjust: impl FnOnce(&mut Testnet)) -> Self {
        let shape =
            Shape { nodes, validators: VALIDATORS, committees: 1, slot_ms: 600_000, ..Shape::default() };
        let mut net = Testnet::new(shape);
        net.network.spec.genesis_time -= 601;
        net.network.save(&net.configs[0].network).unwrap();
        net.configs[0].signer = Default::default();
        adjust(&mut net);
        net.start(0);
        net.wait_until_ready(0);
        Self { slot: net.slot(), net, client: http() }
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.client.get(self.net.url(0, path))
    }

    fn post(&self, path: &str, kind: &str, body: impl Into<Vec<u8>>) -> RequestBuilder {
        self.client.post(self.net.url(0, path)).header("content-type", kind).body(body.into())
    }

    fn post_json(&self, path: &str, body: &Value) -> RequestBuilder {
        self.post(path, JSON, body.to_string())
    }

    fn single(&self, slot: u64, validator: u32) -> SingleAttestation {
        let network = &self.net.network;
        let data = network.development.value(&network.spec, Slot(slot), 0);
        let signature =
            SecretKey::interop(validator as _).sign(&Message::hash(network.spec.vote_root(&data)));
        SingleAttestation {
            committee_index: 0,
            attester_index: validator.into(),
            data,
            signature: signature.into(),
        }
    }

    fn vote(&self, validator: u32) -> Value {
        json!(self.single(self.slot, validator))
    }

    fn counted(&self) -> usize {
        let (_, reply) = send(self.get(&format!("/sealcast/v1/aggregates/{}", self.slot)));
        reply["data"].as_array().unwrap().iter().map(votes_in).sum()
    }
}

fn send(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().unwrap();
    (response.status().as_u16(), response.json().unwrap_or_default())
}

fn votes_in(aggregate: &Value) -> usize {
    serde_json::from_value::<Bitlist>(aggregate["aggregation_bits"].clone()).unwrap().count()
}

fn with(mut item: Value, pointer: &str, value: Value) -> Value {
    *item.pointer_mut(pointer).unwrap() = value;
    item
}

#[track_caller]
fn assert_refused(request: RequestBuilder, status: u16, words: &str) {
    let (got, body) = send(request);
    assert_eq!((got, &body["code"]), (status, &json!(status)), "{body}");
    assert!(body["message"].as_str().unwrap().contains(words), "`{words}` is not in {body}");
}

#[track_caller]
fn assert_failures(request: RequestBuilder, expected: &[(usize, &str, &str)]) {
    let (status, body) = send(request);
    let failures = body["failures"].as_array().unwrap();
    assert_eq!((status, failures.len()), (400, expected.len()), "{body}");
    for (failure, (index, reason, words)) in failures.iter().zip(expected) {
        assert_eq!((&failure["index"], &failure["reason"]), (&json!(index), &json!(reason)), "{failure}");
        assert!(failure["message"].as_str().unwrap().contains(words), "`{words}` is not in {failure}");
    }
}

#[test]
fn a_failure_names_its_place_in_the_list_in_whatever_order_the_committees_come() {
    let api = Api::start(|net| {
        net.network.spec.committees_per_slot = 4;
        net.network.save(&net.configs[0].network).unwrap();
    });
    let (_, listed) = send(api.get("/eth/v1/beacon/states/head/committees"));
    let mut votes =
        [(3, 0), (1, 0), (0, 0), (2, 0), (3, 1), (0, 1)].map(|(committee, position): (usize, usize)| {
            let validator =
                listed["data"][committee]["validators"][position].as_str().unwrap().parse().unwrap();
            with(api.vote(validator), "/committee_index", json!(format!("{committee}")))
        });
    votes[1]["signature"] = votes[0]["signature"].clone();
    let (status, reply) = send(api.post_json(SINGLES, &json!(votes)));
    let failed = Vec::from_iter(reply["failures"].as_array().unwrap().iter().map(|it| &it["index"]));
    assert_eq!((status, failed, api.counted()), (400, vec![&json!(1)], 5));
}

#[test]
fn a_bad_request_gets_a_4xx_that_names_the_input_and_loses_nothing() {
    let api = Api::start(|_| {});
    assert_eq!(send(api.post_json(SINGLES, &json!([api.vote(0)]))).0, 200);

    let short_signature = json!([api.vote(1), with(api.vote(2), "/signature", json!("0x12"))]);
    assert_refused(api.post_json(SINGLES, &short_signature), 400, "[1].signature");
    assert_refused(api.post_json(SINGLES, &api.vote(1)), 400, "a JSON list of SingleAttestation");
    assert_refused(api.post_json(BATCHES, &json!([api.vote(1)])), 400, "missing field `aggregation_bits`");
    assert_refused(api.post(SINGLES, JSON, ""), 400, "EOF");
    assert_refused(api.post(SINGLES, JSON, "[] []"), 400, "trailing");
    assert_refused(api.post(SINGLES, JSON, "[".repeat(100_000)), 400, "the body must be");
    assert_refused(api.post(SINGLES, SSZ, [0; 241]), 400, "an SSZ list of SingleAttestation");
    assert_refused(api.post(BATCHES, SSZ, [0xff; 8]), 400, "an SSZ list of BatchAttestation");
    assert_refused(api.post(SINGLES, "text/plain", "[]"), 415, "send application/json");
    assert_refused(
        api.post(SINGLES, JSON, "[]").header("eth-consensus-version", "deneb"),
        400,
        "send `electra`",
    );
    assert_refused(api.post(SINGLES, JSON, vec![b' '; 17 << 20]), 413, "shorter lists");
    assert_refused(api.post(SINGLES, JSON, "[]").header("origin", "https://example.org"), 403, "web page");
    assert_refused(api.post("/sealcast/v1/signer/vote", JSON, "{}"), 403, "--signer-endpoints");
    assert_refused(api.post("/sealcast/v1/signer/seal", JSON, "{}"), 403, "--signer-endpoints");
    assert_refused(api.post("/eth/v1/validator/duties/attester/99", JSON, "[]"), 400, "too far ahead");
    assert_refused(
        api.post("/eth/v1/beacon/states/head/validators", JSON, r#"{"ids": ["bob"]}"#),
        400,
        "ids[0]",
    );

    let last = u64::MAX;
    for (path, status, words) in [
        ("/nowhere", 404, "/nowhere"),
        (SINGLES, 405, "does not take GET"),
        ("/sealcast/v1/aggregates/latest", 400, "whole number"),
        (&format!("/sealcast/v1/aggregates/{last}"), 404, "this node is in slot 1"),
        ("/sealcast/v1/homes", 400, "?id="),
        ("/sealcast/v1/homes?id=1,8", 400, "no validator 8"),
        ("/sealcast/v1/events?topics=blocks", 400, "no topic `blocks`"),
        ("/eth/v1/events", 400, "topics=head"),
        ("/eth/v1/validator/attestation_data", 400, "add `slot=`"),
        ("/eth/v1/validator/attestation_data?slot=-1", 400, "`slot=-1`"),
        (&format!("/eth/v1/validator/attestation_data?slot={last}"), 400, "has not come"),
        (&format!("/eth/v1/beacon/states/head/committees?epoch={last}"), 400, "too far ahead"),
        ("/eth/v1/beacon/states/head/committees?epoch=0&slot=1", 400, "not in epoch 0"),
        ("/eth/v1/beacon/states/head/committees?index=65536", 400, "no committee 65536"),
        (
            "/eth/v2/validator/aggregate_attestation?slot=1&attestation_data_root=0x1",
            400,
            "attestation_data_root",
        ),
    ] {
        assert_refused(api.get(path), status, words);
    }
    assert_eq!(api.counted(), 1);
}

#[test]
fn bad_items_are_listed_by_index_and_the_good_ones_beside_them_count() {
    let api = Api::start(|_| {});
    let identity = json!(format!("0xc0{}", "00".repeat(95)));
    let singles = json!([
        api.vote(0),
        with(api.vote(1), "/signature", api.vote(2)["signature"].clone()),
        api.single(api.slot - 1, 2),
        api.single(api.slot + 5, 2),
        api.vote(VALIDATORS),
        with(api.vote(2), "/attester_index", json!((1_u64 << 32 | 2).to_string())),
        with(api.vote(2), "/committee_index", json!("65536")),
        with(api.vote(2), "/data/index", json!("1")),
        with(api.vote(3), "/signature", identity),
        api.vote(4),
        api.vote(4),
    ]);
    let expected = [
        (1, "bad_signature", "does not verify"),
        (2, "slot_over", "slot 0 has ended"),
        (3, "too_early", "not ready for slot 6"),
        (4, "malformed", "validator 8 is not in committee 0"),
        (5, "malformed", "is not in committee 0"),
        (6, "malformed", "committee_index is 65536"),
        (7, "malformed", "must be 0"),
        (8, "identity", "identity point"),
    ];
    assert_failures(api.post_json(SINGLES, &singles), &expected);
    assert_eq!(api.counted(), 2);
    // A forgery in its name has not spoiled a validator's true vote.
    assert_eq!(send(api.post_json(SINGLES, &json!([api.vote(1), api.vote(3)]))).0, 200);
    assert_eq!(api.counted(), 4);

    let batch = |length: usize, positions: &[usize], batcher: u64| {
        let SingleAttestation { data, signature, .. } = api.single(api.slot, 5);
        let aggregation_bits = Bitlist::from_positions(length, positions.iter().copied());
        let (batch_seal, batcher_signature) = (signature, signature);
        BatchAttestation {
            committee_index: 0,
            aggregation_bits,
            data,
            signature,
            batcher,
            batch_seal,
            batcher_signature,
        }
    };
    let everyone = Vec::from_iter(0..8);
    let batches =
        json!([batch(9, &[0, 1], 0), batch(8, &[0], 0), batch(8, &[0, 1], 8), batch(8, &everyone, 5)]);
    let expected = [
        (0, "malformed", "has 9 bits; committee 0 needs 8"),
        (1, "malformed", "two members or more"),
        (2, "malformed", "batcher 8"),
        (3, "bad_signature", "does not verify"),
    ];
    assert_failures(api.post_json(BATCHES, &batches), &expected);
    assert_eq!(api.counted(), 4);
}

#[test]
fn off_loopback_anyone_reads_and_only_the_token_writes() {
    let open = |net: &mut Testnet| net.configs[0].api.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
    let api = Api::start(open);
    assert_refused(api.post_json(SINGLES, &json!([api.vote(0)])), 401, "--api-token-file");
    drop(api);

    let api = Api::start(|net| {
        open(net);
        std::fs::write(net.path("token"), "sesame\n").unwrap();
        net.configs[0].api.token_file = Some(net.path("token"));
    });
    for path in ["batches", "memberships", "signer/vote", "signer/seal"] {
        assert_refused(api.post(&format!("/sealcast/v1/{path}"), JSON, "[]"), 401, "Bearer");
    }
    let submit = || api.post_json(SINGLES, &json!([api.vote(0)]));
    assert_refused(submit().bearer_auth("barley"), 401, "Bearer");
    assert_eq!(api.counted(), 0);
    assert_eq!(send(submit().bearer_auth("sesame")).0, 200);
    assert_eq!(api.counted(), 1);
}

#[test]
fn batches_that_share_a_key_and_were_confirmed_outlive_a_kill() {
    assert_five_votes_outlive_a_kill([&[2], &[0, 1, 2], &[3, 2, 4]]);
}

#[test]
fn a_batch_that_fitted_by_the_help_of_one_inside_another_outlives_a_kill() {
    assert_five_votes_outlive_a_kill([&[0, 1, 2], &[1, 0], &[3, 2, 4]]);
}

/// A batch whose votes are all counted gets a 200 unchecked, so anyone can make those up.
#[test]
fn the_piece_by_which_a_batch_fitted_outlives_a_kill_however_many_false_ones_came_before_it() {
    let mut api = Api::start(|_| {});
    let [whole, piece, last] = [&[0, 1, 2][..], &[1, 0], &[3, 2, 4]].map(|members| batch_of(&api, members));
    let made_up = |key| with(whole[0].clone(), "/signature", api.vote(key)["signature"].take());
    for body in [whole.clone(), (100..200).map(made_up).collect(), piece, last] {
        wait_for("a confirmation", || (send(api.post_json(BATCHES, &body)).0 == 200).then_some(()));
    }
    api.net.stop(0, rustix::process::Signal::KILL);
    api.net.start(0);
    wait_for("the confirmed votes", || {
        crate::signer::held(&api.net, 0, api.slot).filter(|votes| *votes == 5)
    });
}

#[test]
fn a_batch_that_was_refused_does_not_take_its_rivals_place_after_a_kill() {
    let mut api = Api::among(2, |net| {
        // Two nodes that both begin in mid-slot would wait for each other until one-third slot.
        net.network.spec.genesis_time = crate::support::unix_time().as_secs() + 8 - 1200;
        net.network.save(&net.configs[0].network).unwrap();
        net.configs[1].signer = Default::default();
        net.start(1);
    });
    api.net.wait_for_slot(2);
    api.slot = 2;
    let (confirmed, refused) = (batch_of(&api, &[0, 1, 2]), batch_of(&api, &[3, 2, 4]));
    let to_the_other = || api.client.post(api.net.url(1, BATCHES)).json(&confirmed);
    wait_for("a confirmation", || (send(to_the_other()).0 == 200).then_some(()));
    wait_for("the other node's batch", || crate::signer::held(&api.net, 0, api.slot).filter(|it| *it == 3));
    assert_eq!(send(api.post_json(BATCHES, &refused)).0, 400);
    // What was refused is on the disk once a later vote is confirmed by that alone.
    api.net.stop(1, rustix::process::Signal::KILL);
    assert_eq!(send(api.post_json(SINGLES, &json!([api.vote(7)]))).0, 200);
    api.net.stop(0, rustix::process::Signal::KILL);
    api.net.start(0);
    wait_for("the restored vote", || {
        api.net.logged(0, "counted again what was sent before the restart").pop()
    });
    assert_eq!(send(api.post_json(BATCHES, &confirmed)).0, 200);
}

fn batch_of(api: &Api, members: &[u32]) -> Value {
    batch_in(&api.net, api.slot, members)
}

/// A list of one batch, whose first member is its batcher, in a network of eight validators and one committee.
pub(crate) fn batch_in(net: &Testnet, slot: u64, members: &[u32]) -> Value {
    let committees = chain::Chain::development(&net.network).unwrap().committees(slot).unwrap();
    let (spec, slot) = (net.network.spec.clone(), Slot(slot));
    let sign = |keys: &[u32], root| {
        let keys = Vec::from_iter(keys.iter().map(|key| SecretKey::interop(*key)));
        SecretKey::sum(&keys).unwrap().sign(&Message::hash(root)).into()
    };
    let position = |member| committees.assignment(ValidatorIndex(member)).unwrap().position as usize;
    let bits = Bitlist::from_positions(VALIDATORS as usize, members.iter().copied().map(position));
    let data = net.network.development.value(&spec, slot, 0);
    json!([BatchAttestation {
        committee_index: 0,
        signature: sign(members, spec.vote_root(&data)),
        batcher: members[0].into(),
        batch_seal: sign(members, spec.seal_root(slot, 0, ValidatorIndex(members[0]))),
        batcher_signature: sign(&members[..1], spec.membership_root(slot, 0, &bits)),
        aggregation_bits: bits,
        data,
    }])
}

/// Each is confirmed in turn, as a single or a batch.
fn assert_five_votes_outlive_a_kill(messages: [&[u32]; 3]) {
    let mut api = Api::start(|_| {});
    let post = |members: &[u32]| match members {
        [one] => (SINGLES, json!([api.vote(*one)])),
        _ => (BATCHES, batch_of(&api, members)),
    };
    for (path, body) in messages.map(post) {
        wait_for("a confirmation", || (send(api.post_json(path, &body)).0 == 200).then_some(()));
    }
    api.net.stop(0, rustix::process::Signal::KILL);
    api.net.start(0);
    wait_for("the confirmed votes", || {
        crate::signer::held(&api.net, 0, api.slot).filter(|votes| *votes == 5)
    });
}

#[test]
fn every_stream_tells_a_proxy_not_to_hold_it_back() {
    let api = Api::start(|_| {});
    for path in ["/eth/v1/events?topics=head", "/sealcast/v1/events", "/sealcast/v1/events?topics=split"] {
        assert_eq!(api.get(path).send().unwrap().headers()["x-accel-buffering"], "no", "{path}");
    }
}

#[test]
fn a_stream_begins_with_what_is_held_and_follows_each_growth() {
    let api = Api::start(|_| {});
    send(api.post_json(SINGLES, &json!([api.vote(0)])));
    let lines = BufReader::new(api.get("/sealcast/v1/events").send().unwrap()).lines();
    let mut events =
        lines.filter_map(|line| serde_json::from_str::<Value>(line.unwrap().strip_prefix("data:")?).ok());
    assert_eq!(votes_in(&events.next().unwrap()), 1);
    for validator in 1..VALIDATORS {
        send(api.post_json(SINGLES, &json!([api.vote(validator)])));
    }
    let mut last = events.find(|aggregate| votes_in(aggregate) == VALIDATORS as usize).unwrap();
    assert!(last.as_object_mut().unwrap().remove("witnessed").unwrap().is_boolean());
    assert_eq!(send(api.get(&format!("/sealcast/v1/aggregates/{}", api.slot))).1["data"], json!([last]));
}

#[test]
fn readers_that_stall_or_never_read_do_not_hold_up_votes() {
    let api = Api::start(|_| {});
    let stall = |_| {
        let mut socket = TcpStream::connect(api.net.configs[0].api.listen).unwrap();
        write!(socket, "POST /sealcast/v1/homes HTTP/1.1\r\nhost: x\r\ncontent-length: 4000000\r\n\r\n{{")
            .unwrap();
        socket
    };
    let stalled: Vec<_> = (0..100).map(stall).collect();
    let streams: Vec<_> = (0..64).map(|_| api.get("/sealcast/v1/events").send().unwrap()).collect();
    assert_refused(api.get("/sealcast/v1/events"), 503, "too many event streams");
    assert_eq!(api.get("/sealcast/v1/events?topics=split").send().unwrap().status(), 200);

    assert_eq!(send(api.post_json(SINGLES, &json!([api.vote(0)]))).0, 200);
    assert_eq!(api.counted(), 1);
    // Nor did a reader with a small body wait for them to time out.
    assert_eq!(send(api.post("/eth/v1/validator/duties/attester/1", JSON, r#"["0"]"#)).0, 200);
    for socket in &stalled {
        socket.set_nonblocking(true).unwrap();
        assert!(socket.peek(&mut [0]).is_err(), "it was answered only after a stalled request was");
    }
    drop(streams);
    wait_for("a stream's place to be freed", || {
        api.get("/sealcast/v1/events").send().unwrap().error_for_status().ok()
    });
}

#[test]
fn damaged_bodies_never_cause_a_5xx_or_count_a_vote_that_was_not_signed() {
    let api = Api::start(|_| {});
    let single = api.single(api.slot, 0);
    let known = single.data.clone();
    let batch = BatchAttestation {
        committee_index: 0,
        aggregation_bits: Bitlist::from_positions(8, 0..8),
        data: single.data.clone(),
        signature: single.signature,
        batcher: 0,
        batch_seal: single.signature,
        batcher_signature: single.signature,
    };
    let mut membership = json!(batch);
    membership["slot"] = json!("1");
    let bodies = [
        (SINGLES, JSON, json!([single]).to_string().into_bytes()),
        (SINGLES, SSZ, vec![single].as_ssz_bytes()),
        (BATCHES, JSON, json!([batch]).to_string().into_bytes()),
        (BATCHES, SSZ, vec![batch].as_ssz_bytes()),
        ("/sealcast/v1/memberships", JSON, json!([membership]).to_string().into_bytes()),
        ("/eth/v1/validator/duties/attester/1", SSZ, vec![0; 16]),
    ];
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for (path, kind, body) in bodies.iter().cycle().take(3000) {
        let mut body = body.clone();
        let at = random.random_range(0..body.len());
        match random.random_range(0..4) {
            0 => body.truncate(at),
            1 => body.insert(at, b'9'),
            2 => body[at] = random.random(),
            _ => body[at] ^= 1,
        }
        // The answer to another value waits for a share of the slot, in case the chain learns of it.
        if value_in(&body)
            .is_some_and(|value| value != known && (value.slot, value.index) == (Slot(api.slot), 0))
        {
            continue;
        }
        let (status, reply) = send(api.post(path, kind, body.clone()));
        assert!(
            status == 200 || status == 400 && reply["message"].is_string(),
            "{status} for {path} {body:?}"
        );
    }
    assert!(api.counted() <= 1);
}

/// The value of the first single or batch in a body, if it still decodes.
fn value_in(body: &[u8]) -> Option<AttestationData> {
    let json = || serde_json::from_value(serde_json::from_slice::<Value>(body).ok()?[0]["data"].clone()).ok();
    let single = || Some(Vec::<SingleAttestation>::from_ssz_bytes(body).ok()?.pop()?.data);
    let batch = || Some(Vec::<BatchAttestation>::from_ssz_bytes(body).ok()?.pop()?.data);
    json().or_else(single).or_else(batch)
}
