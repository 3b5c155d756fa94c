//! "Did my vote arrive, and if not, why?", as the API, the metrics, the log and `sealcast doctor` answer it.

use std::fs;

use bls::SecretKey;
use node::{Clock, Hooks};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::oneshot;
use types::{PublicKeyBytes, SignatureBytes, Slot};

use crate::own_chain::{fed_from_outside, post_slot, tell, tell_epochs};
use crate::support::{refuses, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

const LEFT_OUT: &str = "sealcast_own_votes_left_out_total";
const MISSED: &str = "sealcast_missed_duties_total";

fn read(net: &Testnet, node: usize, path: &str) -> Value {
    let (status, body) = net.get(node, &format!("/sealcast/v1/{path}")).unwrap();
    assert_eq!(status, 200, "{body}");
    serde_json::from_str::<Value>(&body).unwrap()["data"].take()
}

/// The outcome and the reason, once the slot has ended.
fn fate(net: &Testnet, node: usize, slot: u64, validator: impl std::fmt::Display) -> String {
    wait_for("the slot's end", || (net.metric(node, "sealcast_slot")? >= slot as f64).then_some(()));
    let answer = &read(net, node, &format!("votes/{slot}?id={validator}"))[0];
    format!("{} {}", answer["outcome"].as_str().unwrap(), answer["reason"].as_str().unwrap())
}

/// Submits a validator's vote as a client would, and returns the status.
fn submit(net: &Testnet, node: usize, slot: u64, validator: u32) -> u16 {
    let (spec, path) = (&net.network.spec, format!("/eth/v1/validator/duties/attester/{slot}"));
    let duty = net.post(node, &path, None, &json!([validator.to_string()])).unwrap().1;
    let data = net.network.development.value(spec, Slot(slot), 0);
    let signature = SecretKey::interop(validator).sign(&bls::Message::hash(spec.vote_root(&data)));
    let single = json!([{
        "committee_index": duty["data"][0]["committee_index"],
        "attester_index": validator.to_string(),
        "data": data,
        "signature": SignatureBytes::from(&signature),
    }]);
    let url = net.url(node, "/eth/v2/beacon/pool/attestations");
    crate::support::http().post(url).json(&single).send().unwrap().status().as_u16()
}

/// The exit code, and the report with single spaces.
pub(crate) fn doctor(net: &Testnet, node: usize, peer: Option<usize>) -> (i32, String) {
    let settings = net.path("doctor.toml");
    fs::write(&settings, net.configs[node].to_toml().unwrap()).unwrap();
    let mut command = sealcast();
    command.args(["doctor", "--config"]).arg(settings);
    let output = command.args(peer.map(|peer| format!("--peer={}", net.url(peer, "")))).output().unwrap();
    let report = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    println!("{report}");
    (output.status.code().unwrap(), report.split_whitespace().collect::<Vec<_>>().join(" "))
}

pub(crate) fn assert_says(report: &str, lines: &[&str]) {
    assert_eq!(lines.iter().find(|line| !report.contains(**line)), None, "{report}");
}

#[test]
#[ignore = "long"]
fn votes_that_reach_nobody_are_counted_as_left_out_and_explained() {
    let mut net = Testnet::new(Shape::default());
    // Validators 14 and 15 are in no signer.
    net.configs[0].signer.interop_keys = (0..14).map(types::ValidatorIndex).collect();
    (0..3).for_each(|node| net.start(node));
    let slot = (0..3).map(|node| net.wait_for_votes(node, 0, 46)).max().unwrap();
    let before = net.metric(0, LEFT_OUT).unwrap();

    let key = PublicKeyBytes::from(&SecretKey::interop(3).public_key());
    assert_eq!(fate(&net, 0, slot, key), "delivered shown_by_peer");
    assert_eq!(fate(&net, 0, slot, 20), "counted from_elsewhere");
    assert_eq!([0, 1].map(|node| fate(&net, node, slot, 15)), ["missed no_vote", "not_seen not_seen"]);
    assert!(net.metric(0, MISSED).unwrap() >= 2.0);
    assert_says(
        &doctor(&net, 0, None).1,
        &["FAIL chain 2 of its 16 validators failed their latest duty: no vote came"],
    );
    let slot = net.slot() + 1;
    net.wait_for_slot(slot);
    assert_eq!(
        [submit(&net, 0, slot, 14), submit(&net, 0, slot - 1, 15), submit(&net, 1, slot - 1, 15)],
        [200, 400, 400]
    );
    assert_eq!(fate(&net, 0, slot, 14), "delivered shown_by_peer");
    assert_eq!([0, 1].map(|node| fate(&net, node, slot - 1, 15)), ["missed slot_over", "refused slot_over"]);
    assert_eq!(net.metric(0, LEFT_OUT), Some(before));
    let recent = read(&net, 1, "slots");
    let late = recent.as_array().unwrap().iter().find(|it| it["slot"] == slot - 1).unwrap();
    assert!(late["votes_refused"] == 1 && late["own_votes"] == 16 && late["failure"].is_null(), "{late}");
    let peers = read(&net, 0, "peers");
    assert!(peers[1]["node"] == 2 && peers[1]["state"] == "answering" && peers[1]["round_trip_ms"].is_f64());
    for (path, code, fix) in
        [("1?id=48", 404, "keys list"), ("1", 400, "?id="), ("9999?id=1", 400, "has not come")]
    {
        let (status, body) = net.get(0, &format!("/sealcast/v1/votes/{path}")).unwrap();
        assert!(status == code && body.contains(fix), "{body}");
    }

    // A paused peer closes no connection. The node holds all its own votes, as it always did.
    (1..3).for_each(|node| net.signal(node, Signal::STOP));
    let slot = net.slot() + 2;
    net.wait_for_slot(slot);
    assert_eq!(submit(&net, 0, slot, 14), 200);
    assert_eq!([3, 14].map(|validator| fate(&net, 0, slot, validator)), ["unknown no_peers"; 2]);
    assert!(net.metric(0, LEFT_OUT).unwrap() >= before + 14.0 + 15.0);
    assert_eq!(net.metric(0, "sealcast_silent_peers"), Some(2.0));
    let warned = || net.logged(0, "own votes may be left out").into_iter().find(|line| line["slot"] == slot);
    let warning = wait_for("the warning", warned);
    assert!(warning["votes"] == 15 && warning["reason"] == "no_peers", "{warning}");
    // The client of validator 15 may have turned to another node, which this one would not hear of.
    assert_eq!(fate(&net, 0, slot, 15), "unknown not_witnessed");
    let own = read(&net, 0, "validators");
    let rows = own["validators"].as_array().unwrap();
    let latest = |field, it: &str| rows.iter().filter(|row| row["latest"][0][field] == it).count();
    let (unknown, failing) = (latest("outcome", "unknown"), latest("reason", "no_peers"));
    assert!(own["failing"] == failing && own["unknown"] == unknown - failing, "{own}");
    assert!(own["total"] == 16 && failing >= 14 && unknown == 16, "{own}");
    assert!(rows.is_sorted_by_key(|row| std::cmp::Reverse(row["failed"].as_u64())), "{own}");
    assert_eq!(read(&net, 0, "validators?limit=3")["validators"].as_array().unwrap().len(), 3);
    let (code, report) = doctor(&net, 0, None);
    assert_eq!(code, 1);
    assert_says(
        &report,
        &["FAIL reachability 0 of 2 peers answer; not node 1 at", "no peer answered fix: check the"],
    );

    (1..3).for_each(|node| net.signal(node, Signal::CONT));
    let slot = net.wait_for_votes(1, net.slot() + 1, 46);
    assert_eq!(fate(&net, 0, slot, 3), "delivered shown_by_peer");

    net.stop(0, Signal::KILL);
    fs::remove_dir_all(&net.configs[0].data_dir).unwrap();
    net.wait_for_slot(net.slot() + 1);
    net.start(0);
    wait_for("a slot's end", || net.metric(0, "sealcast_slot").filter(|slot| *slot > 0.0));
    let oldest = read(&net, 0, "slots").as_array().unwrap().last().unwrap()["slot"].as_u64().unwrap();
    assert_eq!(fate(&net, 0, oldest, 3), "not_signed barred");
    assert_eq!(fate(&net, 0, slot, 3), "unknown not_kept");
}

#[test]
fn the_doctor_passes_a_healthy_node_and_names_the_fix_for_each_fault() {
    let mut net = Testnet::new(Shape { builders: 1, ..Shape::default() });
    net.begin_in(2);
    let (code, report) = doctor(&net, 0, None);
    assert_eq!(code, 1);
    assert_says(&report, &["ok files", "FAIL node no Sealcast node answers", "fix: start it", "-- clock"]);
    refuses(sealcast().args(["doctor", "--peer", "node7:5052"]), &["'node7:5052' for '--peer", "http://"]);

    (0..3).for_each(|node| net.start(node));
    (0..2).for_each(|node| _ = net.wait_for_votes(node, 0, 48));
    let (code, report) = doctor(&net, 0, Some(1));
    assert_says(
        &report,
        &["2 of 2 peers answer", "hears this node", "same network file", "holds the same 48 votes"],
    );
    // How fast this machine's disk is, is not the test's business.
    assert_eq!(report.matches("FAIL").count(), report.matches("FAIL disk").count());
    assert_eq!(code, i32::from(report.contains("FAIL")));

    // The builder has a clock that is 700 ms slow, and the file of a network that began a second later.
    let mut other = net.network.clone();
    other.spec.genesis_time += 1;
    net.configs[3].network = net.path("other.toml");
    other.save(&net.configs[3].network).unwrap();
    let (stop, stopped) = oneshot::channel::<()>();
    let shutdown = Some(Box::pin(async { drop(stopped.await) }) as _);
    let hooks = Hooks { clock: Clock::skewed(|| -700_000), shutdown, ..Hooks::default() };
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| node::run(&net.configs[3], hooks).unwrap());
        wait_for("a slot's end", || net.metric(3, "sealcast_slot").filter(|slot| *slot > 0.0));
        let (code, report) = doctor(&net, 3, Some(1));
        assert_eq!(code, 1);
        assert_says(
            &report,
            &["FAIL clock", "ms behind http", "set-ntp", "has another network file", "holds 48 votes that"],
        );
    });

    net.configs[0].network = net.path("other.toml");
    net.configs[0].data_dir = net.path("other.toml/data");
    net.configs[0].identity = net.configs[1].identity.clone();
    net.configs[0].listen = Some(([0, 0, 0, 0], 1).into());
    assert_says(
        &doctor(&net, 0, None).1,
        &[
            "FAIL disk cannot write",
            "not the one in the identity file",
            "not the one that the node is running on",
            "it listens on 0.0.0.0:1",
        ],
    );
}

#[test]
fn over_datagrams_the_doctor_says_how_a_peers_network_file_differs() {
    let mut net = Testnet::new(Shape { nodes: 2, ..Shape::default() });
    net.begin_in(0);
    let mut other = net.network.clone();
    other.development.seed += 1;
    net.configs[1].network = net.path("other.toml");
    other.save(&net.configs[1].network).unwrap();
    (0..2).for_each(|node| net.start(node));
    wait_for("a warning", || net.logged(0, "a peer's network file differs").pop());
    assert_says(
        &doctor(&net, 0, None).1,
        &["WARN agreement node 1 has another network file: ", "fix: get network.toml"],
    );
}

#[test]
fn a_signer_that_is_stuck_misses_duties_though_the_roster_names_no_operators() {
    let mut net = Testnet::new(Shape { nodes: 1, validators: 8, slot_ms: 500, ..Shape::default() });
    net.network.registry.operators.clear();
    net.network.save(&net.configs[0].network).unwrap();
    let ((stop, stopped), (thaw, frozen)) = (oneshot::channel::<()>(), std::sync::mpsc::channel::<()>());
    let mut hooks = Hooks { shutdown: Some(Box::pin(async { drop(stopped.await) })), ..Hooks::default() };
    let frozen = std::sync::Mutex::new(frozen);
    hooks.signer.observer = Some(std::sync::Arc::new(move |_, _, _| _ = frozen.lock().unwrap().recv()));
    let config = &net.configs[0];
    std::thread::scope(|scope| {
        let _ended_when_dropped = (stop, thaw);
        scope.spawn(|| node::run(config, hooks).unwrap());
        wait_for("five slots of missed duties", || net.metric(0, MISSED).filter(|missed| *missed >= 40.0));
    });
}

#[test]
fn votes_for_a_head_that_came_late_are_called_late_by_the_api_the_metrics_the_log_and_the_doctor() {
    let mut net = fed_from_outside(Shape { nodes: 1, slot_ms: 2000, ..Shape::default() });
    net.start(0);
    tell(&net, &[0], None, &[]);
    for slot in 0..3 {
        net.wait_for_slot(slot);
        if slot > 0 {
            assert_eq!(post_slot(&net, 0, &json!({"slot": slot.to_string()})).unwrap().0, 200);
            std::thread::sleep(net.network.spec.slot_duration().mul_f64(0.55));
        }
        tell(&net, &[0], Some(slot), &[]);
    }
    tell_epochs(&net, &[0], Some(3), &[]);
    assert_eq!(fate(&net, 0, 2, 7), "late late_head");
    assert!(read(&net, 0, "votes/2?id=7")[0]["head_ms"].as_u64() >= Some(1100));
    wait_for("two warnings", || (net.logged(0, "own votes were late").len() == 2).then_some(()));
    assert_eq!(net.metric(0, r#"sealcast_own_votes_late_total{reason="late_head"}"#), Some(96.0));
    assert!(net.metric(0, "sealcast_own_vote_head_seconds_sum") >= Some(2.2));
    assert_says(
        &doctor(&net, 0, None).1,
        &["FAIL agreement 48 of its own 48 votes of slot 2 were late", "its head so late"],
    );
}

#[test]
fn the_duties_that_a_signer_apart_skips_after_its_start_or_in_its_watch_are_not_missed() {
    for (watch, skipped) in [("0", 1), ("2", 3)] {
        let mut net = crate::signer::without_keys(Shape { nodes: 1, slot_ms: 2000, ..Shape::default() });
        net.start(0);
        net.wait_until_ready(0);
        wait_for("a duty that is missed", || net.metric(0, MISSED).filter(|it| *it > 0.0));
        // A slot's duties are counted a little after its end by the clock, and before its line in the log.
        let last_ended = || net.logged(0, "slot ended").last().and_then(|line| line["slot"].as_u64());
        let running = net.slot();
        let began = wait_for("the end of a slot", || last_ended().filter(|it| *it >= running)) + 1;
        let before = net.metric(0, MISSED).unwrap();
        let mut command = crate::signer::signer_command(&net, "0-47", &[0]);
        let _signer = crate::signer::Apart(command.args(["--watch-epochs", watch]).spawn().unwrap());
        let without_a_signer = (net.wait_for_votes(0, 0, 48) - began).saturating_sub(skipped);
        assert!(
            net.metric(0, MISSED).unwrap() - before <= 48.0 * without_a_signer as f64,
            "with {watch} epochs of watch"
        );
    }
}
