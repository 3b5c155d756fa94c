//! What a node has confirmed or served of a slot comes first in its next life, and stays.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use bls::{Message, SecretKey};
use node::{Clock, Hooks};
use rustix::process::Signal;
use serde_json::{Value, json};
use types::{AttestationData, Bitlist, NodeId, SignatureBytes, Slot, ValidatorIndex};

use crate::answers::{in_a_long_slot, post_vote, with_hooks};
use crate::api::batch_in;
use crate::signer::{held, without_keys};
use crate::support::{http, unix_time, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

const BATCHES: &str = "/sealcast/v1/batches";

/// Posts a single or a batch until the node confirms it.
fn confirm(net: &Testnet, node: usize, slot: u64, members: &[u32]) {
    let status = || match members {
        [one] => Some(post_vote(net, node, *one, slot)?.0),
        _ => Some(
            http()
                .post(net.url(node, BATCHES))
                .json(&batch_in(net, slot, members))
                .send()
                .ok()?
                .status()
                .as_u16(),
        ),
    };
    wait_for("a confirmation", || status().filter(|status| *status == 200));
}

fn restart(net: &mut Testnet, node: usize) {
    net.stop(node, Signal::KILL);
    net.start(node);
}

/// Node 0's folder of recent votes and slots.
pub(crate) fn recent(net: &Testnet) -> PathBuf {
    net.configs[0].data_dir.join("recent").read_dir().unwrap().next().unwrap().unwrap().path()
}

/// Reads node 0 until it serves its first votes of slot 0. They must be saved by then, unless its reader waited in vain.
fn wait_until_served(net: &Testnet, votes: u32) {
    const READERS_PATIENCE: Duration = Duration::from_millis(100);
    let last_reading = wait_for("the votes", || {
        let began = Instant::now();
        (held(net, 0, 0) == Some(votes)).then(|| began.elapsed())
    });
    if last_reading >= READERS_PATIENCE {
        wait_for("a slow disk", || fs::metadata(recent(net).join("served-0")).ok().filter(|it| it.len() > 0));
    }
}

/// As if the votes had come from a peer that is gone too.
pub(crate) fn restart_without_the_votes(net: &mut Testnet) {
    net.stop(0, Signal::KILL);
    fs::remove_file(recent(net).join("votes-0")).unwrap();
    net.start(0);
}

pub(crate) fn read(net: &Testnet, node: usize, path: &str) -> Value {
    let (_, body) = wait_for(path, || net.get(node, path).filter(|(status, _)| *status == 200));
    serde_json::from_str(&body).unwrap()
}

/// Who is in an aggregate, which must verify.
fn voters(net: &Testnet, aggregate: &Value) -> Vec<u32> {
    let (bits, data, signature): (Bitlist, AttestationData, SignatureBytes) =
        serde_json::from_value(json!([
            aggregate["aggregation_bits"],
            aggregate["data"],
            aggregate["signature"]
        ]))
        .unwrap();
    let committees = chain::Chain::development(&net.network).unwrap().committees(data.slot.0).unwrap();
    let is_in = |it: &u32| bits.get(committees.assignment(ValidatorIndex(*it)).unwrap().position as usize);
    let voters = Vec::from_iter((0..8).filter(is_in));
    let keys = Vec::from_iter(voters.iter().map(|it| SecretKey::interop(*it)));
    let sum = SecretKey::sum(&keys).unwrap().sign(&Message::hash(net.network.spec.vote_root(&data)));
    assert_eq!(signature, sum.into(), "the aggregate of {voters:?} is invalid");
    voters
}

fn voters_of_each(net: &Testnet, list: &Value) -> Vec<Vec<u32>> {
    list.as_array().into_iter().flatten().map(|it| voters(net, it)).collect()
}

/// `best` is on every outlet of node 0, and `overlapping` on those that have room for a second aggregate.
#[track_caller]
fn assert_every_outlet_has(net: &Testnet, best: &[u32], overlapping: &[&[u32]]) {
    let all = read(net, 0, "/sealcast/v1/aggregates/1");
    assert_eq!(voters_of_each(net, &all["data"]), [best]);
    assert_eq!(voters_of_each(net, &all["overlapping"]), overlapping);

    let packed = voters_of_each(net, &read(net, 0, "/sealcast/v1/attestations/1")["data"]);
    assert_eq!(packed, [overlapping, &[best]].concat(), "that with most votes is first");

    let root = protocol::Value::new(net.network.development.value(&net.network.spec, Slot(1), 0)).root;
    let path = format!(
        "/eth/v2/validator/aggregate_attestation?slot=1&committee_index=0&attestation_data_root={root}"
    );
    assert_eq!(voters(net, &read(net, 0, &path)["data"]), best);

    let stream = BufReader::new(http().get(net.url(0, "/sealcast/v1/events")).send().unwrap());
    let event = stream.lines().find_map(|line| Some(line.unwrap().strip_prefix("data:")?.to_owned()));
    assert_eq!(voters(net, &serde_json::from_str(&event.unwrap()).unwrap()), best);
}

#[test]
fn a_rival_in_a_restarts_first_moments_keeps_out_no_confirmed_batch() {
    let mut net = in_a_long_slot(1);
    net.start(0);
    confirm(&net, 0, 1, &[0, 1, 2]);
    let (client, rival) = (http(), batch_in(&net, 1, &[3, 2, 4]));
    // The rival is posted without a pause from before the node listens. Nothing is read, so only the votes are on the disk.
    for life in 0..20 {
        restart(&mut net, 0);
        wait_for("the rival's refusal", || {
            (0..1000).find_map(|_| {
                let reply = client.post(net.url(0, BATCHES)).json(&rival).send().ok()?;
                assert_ne!(reply.status(), 200, "in life {life} it has taken the confirmed batch's place");
                reply.text().ok()?.contains("\"overlap\"").then_some(())
            })
        });
    }
    assert_every_outlet_has(&net, &[0, 1, 2], &[]);
}

#[test]
fn what_was_served_stays_on_every_outlet_whatever_later_lives_count() {
    let mut net = in_a_long_slot(1);
    net.start(0);
    confirm(&net, 0, 1, &[0, 1, 2]);
    assert_every_outlet_has(&net, &[0, 1, 2], &[]);
    restart_without_the_votes(&mut net);
    assert_every_outlet_has(&net, &[0, 1, 2], &[]);

    // Nobody reads between these, and together they overlap what was served.
    [2, 6].into_iter().for_each(|voter| confirm(&net, 0, 1, &[voter]));
    assert_every_outlet_has(&net, &[0, 1, 2, 6], &[]);
    confirm(&net, 0, 1, &[1, 3, 4]);
    assert_every_outlet_has(&net, &[0, 1, 2, 6], &[&[1, 2, 3, 4, 6]]);
    restart_without_the_votes(&mut net);
    assert_every_outlet_has(&net, &[0, 1, 2, 6], &[&[1, 2, 3, 4, 6]]);

    (0..7).for_each(|voter| confirm(&net, 0, 1, &[voter]));
    assert_every_outlet_has(&net, &[0, 1, 2, 3, 4, 5, 6], &[]);
}

/// Node 0 starts, and confirms a batch of 3 and 4. It is cut off until it restarts.
fn confirm_alone(net: &mut Testnet) {
    // It is cut off: it listens elsewhere, and nobody does at its peers' addresses.
    let (usual, mut cut_off) = (net.configs[0].clone(), net.network.clone());
    for (entry, port) in net.network.roster.nodes().iter().zip(0..).skip(1) {
        let address = format!("/ip4/127.0.0.1/udp/{port}").parse().unwrap();
        cut_off.roster.upsert(chain::RosterNode { address, ..entry.clone() });
    }
    (net.configs[0].network, net.configs[0].listen) = (net.path("cut.toml"), Some(free_address()));
    cut_off.save(&net.configs[0].network).unwrap();
    net.start(0);
    confirm(net, 0, 0, &[3, 4]);
    net.configs[0] = usual;
}

/// It is back with its peers late in slot 0, which then ends.
fn confirm_alone_and_restart_late(net: &mut Testnet) {
    confirm_alone(net);
    // A node that starts after this is not owed the slot.
    let late = net.network.spec.slot_start(Slot(0)) + Duration::from_millis(4400);
    std::thread::sleep(late.saturating_sub(unix_time()));
    restart(net, 0);

    net.wait_for_slot(1);
}

#[test]
fn what_an_earlier_life_has_served_counts_in_the_slots_summary_and_in_its_peers_comparisons() {
    let mut net = without_keys(Shape { nodes: 4, builders: 0, validators: 8, committees: 1, slot_ms: 9000 });
    net.begin_in(3);
    (1..4).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    confirm_alone(&mut net);
    confirm(&net, 1, 0, &[0, 1, 2, 3]);
    wait_until_served(&net, 2);
    restart_without_the_votes(&mut net);
    net.wait_for_slot(1);
    let [restarted, steady] =
        [0, 1].map(|node| wait_for("the slot's end", || net.logged(node, "slot ended").pop()));
    assert_eq!(read(&net, 1, "/sealcast/v1/aggregates/0")["witnessed"], false);
    assert_eq!([&restarted["votes"], &steady["votes"]], [5, 4]);
}

#[test]
fn a_batch_that_only_one_merger_got_from_a_node_that_is_gone_spreads_after_that_mergers_restart() {
    let mut net =
        without_keys(Shape { nodes: 2, builders: 1, validators: 8, committees: 1, slot_ms: 12_000 });
    net.begin_in(3);
    [0, 2].into_iter().for_each(|node| net.start(node));
    net.wait_for_slot(0);
    confirm(&net, 2, 0, &[4, 5]);
    wait_until_served(&net, 2);
    net.stop(2, Signal::KILL);
    restart(&mut net, 0);
    net.start(1);
    assert_eq!(wait_for("the slot's end", || net.logged(1, "slot ended").pop())["votes"], 2);
    assert_eq!(net.metric(0, "sealcast_own_votes_total"), Some(0.0));
}

#[test]
#[ignore = "long"]
fn hundreds_of_singles_that_only_one_merger_got_spread_after_its_restart() {
    const VOTES: u32 = 300;
    let mut net =
        without_keys(Shape { nodes: 2, builders: 1, validators: VOTES, committees: 1, slot_ms: 24_000 });
    net.begin_in(3);
    [0, 2].into_iter().for_each(|node| net.start(node));
    net.wait_for_slot(0);
    std::thread::scope(|scope| {
        let net = &net;
        for first in 0..20 {
            scope.spawn(move || (first..VOTES).step_by(20).for_each(|it| confirm(net, 2, 0, &[it])));
        }
    });
    wait_until_served(&net, VOTES);
    net.stop(2, Signal::KILL);
    restart(&mut net, 0);
    net.start(1);
    assert_eq!(wait_for("the slot's end", || net.logged(1, "slot ended").pop())["votes"], VOTES);
}

/// Nobody can split either batch, so no peer ever holds what node 0 has counted.
#[test]
fn a_node_that_restarts_late_and_counts_a_rival_of_its_peers_batch_ends_the_slot_with_both() {
    let mut net = without_keys(Shape { validators: 8, committees: 1, slot_ms: 9000, ..Shape::default() });
    net.begin_in(3);
    (0..3).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    confirm(&net, 1, 0, &[0, 1, 2, 3]);
    wait_for("the peers' batch", || held(&net, 0, 0).filter(|votes| *votes == 4));

    net.stop(0, Signal::KILL);
    confirm_alone_and_restart_late(&mut net);
    for _ in 0..2 {
        let all = read(&net, 0, "/sealcast/v1/aggregates/0");
        assert_eq!(voters_of_each(&net, &all["data"]), [[0, 1, 2, 3]]);
        assert_eq!(voters_of_each(&net, &all["overlapping"]), [[3, 4]]);
        assert_eq!(all["witnessed"], false);
        restart(&mut net, 0);
    }
}

#[test]
fn a_node_that_restarts_late_serves_its_confirmed_batch_though_it_never_held_its_peers_rival() {
    let mut net = without_keys(Shape { validators: 8, committees: 1, slot_ms: 9000, ..Shape::default() });
    net.begin_in(3);
    (1..3).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    confirm(&net, 1, 0, &[0, 1, 2, 3]);
    wait_for("the peers' batch", || held(&net, 2, 0).filter(|votes| *votes == 4));

    confirm_alone_and_restart_late(&mut net);
    let all = read(&net, 0, "/sealcast/v1/aggregates/0");
    assert_eq!(voters_of_each(&net, &all["data"]), [[3, 4]]);
    assert_eq!(all["witnessed"], false);
}

/// Nodes 0 to 2 confirm votes, and a builder that does not come back brings those of node 3.
#[test]
fn nodes_that_all_restart_late_end_the_slot_with_all_that_they_had_served() {
    let mut net =
        without_keys(Shape { nodes: 4, builders: 1, validators: 8, committees: 1, slot_ms: 12_000 });
    net.begin_in(4);
    (0..5).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    for (node, first) in [(0, 0), (1, 2), (2, 4), (4, 6)] {
        confirm(&net, node, 0, &[first, first + 1]);
    }
    (0..4).for_each(|node| _ = wait_for("all votes", || held(&net, node, 0).filter(|votes| *votes == 8)));
    // A node that starts after this is not owed the slot.
    let late = net.network.spec.slot_start(Slot(0)) + Duration::from_millis(6500);
    std::thread::sleep(late.saturating_sub(unix_time()));
    (0..5).for_each(|node| _ = net.stop(node, Signal::KILL));
    (0..4).for_each(|node| net.start(node));
    net.wait_for_slot(1);
    for node in 0..4 {
        let all = read(&net, node, "/sealcast/v1/aggregates/0");
        assert_eq!(voters_of_each(&net, &all["data"]), [Vec::from_iter(0..8)], "at node {node}");
        assert_eq!(all["witnessed"], false);
    }
}

#[test]
fn a_confirmed_vote_is_counted_again_when_a_slow_clock_comes_to_its_slot() {
    let mut net = without_keys(Shape { nodes: 1, validators: 8, committees: 1, ..Shape::default() });
    net.network.spec.genesis_time -= 100;
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    let slot = wait_for("a confirmation", || {
        Some(net.slot()).filter(|slot| post_vote(&net, 0, 2, *slot).is_some_and(|(status, _)| status == 200))
    });
    net.stop(0, Signal::KILL);
    with_hooks(&net.configs[0], Hooks { clock: Clock::skewed(|| -4_000_000), ..Hooks::default() }, || {
        wait_for("the vote", || held(&net, 0, slot).filter(|votes| *votes == 1));
    });
}

#[test]
fn votes_that_are_sent_apart_join_the_best_aggregate_though_their_batch_did_not_fit_it() {
    let mut net = in_a_long_slot(1);
    net.start(0);
    confirm(&net, 0, 1, &[0, 1, 2]);
    assert_every_outlet_has(&net, &[0, 1, 2], &[]);
    restart_without_the_votes(&mut net);
    confirm(&net, 0, 1, &[2, 3, 4, 5]);

    // It adds nothing to the core, which therefore need not check it.
    let mut forged = json!(batch_in(&net, 1, &[4, 5]));
    forged[0]["signature"] = json!(batch_in(&net, 1, &[6, 7]))[0]["signature"].take();
    let reply = http().post(net.url(0, BATCHES)).json(&forged).send().unwrap().text().unwrap();
    assert!(reply.is_empty() || reply.contains("bad_signature"), "{reply}");
    assert_every_outlet_has(&net, &[0, 1, 2], &[&[2, 3, 4, 5]]);
    confirm(&net, 0, 1, &[3]);
    confirm(&net, 0, 1, &[4, 5]);
    assert_every_outlet_has(&net, &[0, 1, 2, 3, 4, 5], &[]);
}

#[test]
fn a_rival_keeps_out_no_confirmed_batch_however_slowly_the_disk_is_read() {
    let mut net = in_a_long_slot(1);
    net.start(0);
    confirm(&net, 0, 1, &[0, 1, 2]);
    net.stop(0, Signal::KILL);
    // Reading a pipe takes until somebody has opened its other end.
    let pipe = recent(&net).join("votes-1");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    net.start(0);
    wait_for("the API", || net.get(0, "/eth/v1/node/health"));
    for _ in 0..3 {
        let rival = http().post(net.url(0, BATCHES)).json(&batch_in(&net, 1, &[3, 2, 4]));
        _ = rival.timeout(Duration::from_secs(1)).send();
    }
    fs::write(pipe, "").unwrap();
    assert_every_outlet_has(&net, &[0, 1, 2], &[]);
}

/// Its peers show it votes that no merger supplies, and repair begins only at one-third slot.
#[test]
#[ignore = "long"]
#[should_panic(expected = "it was ready only after")]
fn known_issue_774_a_node_whose_mergers_are_down_is_ready_2_s_after_a_restart() {
    let shape = Shape { nodes: 200, validators: 20_000, committees: 32, slot_ms: 12_000, builders: 0 };
    let mut net = Testnet::new(shape);
    net.begin_in(3);
    let nodes = NodeId::all(shape.nodes).map(|node| (node, None));
    let grid = protocol::Topology::new(nodes, protocol::Settings::default().shape());
    let row = Vec::from_iter(grid.members(0).iter().take(4).map(|node| node.index()));
    row.iter().for_each(|node| net.start(*node));
    for slot in 2..6 {
        net.wait_for_slot(slot);
        std::thread::sleep(Duration::from_secs(1));
        restart(&mut net, row[0]);
        let began = Instant::now();
        net.wait_until_ready(row[0]);
        let took = began.elapsed();
        assert!(took <= Duration::from_secs(2), "it was ready only after {took:?}");
    }
}
