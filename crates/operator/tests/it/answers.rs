//! What a node says of slots that it was not there for, and of its own health.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bls::SecretKey;
use chain::DevChain;
use node::{Clock, Config, Hooks};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::oneshot;
use types::{PublicKeyBytes, SingleAttestation, Slot, ValidatorIndex};

use crate::api::batch_in;
use crate::own_chain::{CHAIN, TOKEN, fed_from_outside, post_slot, tell, tell_epochs};
use crate::signer::{held, is_prepared, without_keys};
use crate::support::{http, unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

/// Validator 0 votes through node 0, and validator 1 nowhere. Node 1 has no keys.
fn pair() -> Testnet {
    let mut net = without_keys(Shape { nodes: 2, validators: 8, committees: 1, ..Shape::default() });
    net.configs[0].signer.interop_keys = [ValidatorIndex(0)].into_iter().collect();
    net
}

/// Nodes early in a slot that outlasts the test.
pub(crate) fn in_a_long_slot(nodes: u32) -> Testnet {
    let mut net =
        without_keys(Shape { nodes, validators: 8, committees: 1, slot_ms: 600_000, ..Shape::default() });
    net.network.spec.genesis_time -= 601;
    net.network.save(&net.configs[0].network).unwrap();
    net
}

/// Submits a validator's vote as a client would, in a network of one committee.
pub(crate) fn vote(net: &Testnet, node: usize, validator: u32) {
    vote_until(net, node, validator, |status, _| status == 200);
}

fn vote_until(net: &Testnet, node: usize, validator: u32, is_it: impl Fn(u16, &str) -> bool) {
    wait_for("a vote to be taken", || {
        post_vote(net, node, validator, net.slot()).filter(|(status, reply)| is_it(*status, reply))
    });
}

pub(crate) fn post_vote(net: &Testnet, node: usize, validator: u32, slot: u64) -> Option<(u16, String)> {
    let spec = &net.network.spec;
    let data = net.network.development.value(spec, Slot(slot), 0);
    let signature = SecretKey::interop(validator).sign(&bls::Message::hash(spec.vote_root(&data))).into();
    let single = SingleAttestation { committee_index: 0, attester_index: validator.into(), data, signature };
    let reply = http().post(net.url(node, "/eth/v2/beacon/pool/attestations")).json(&[single]).send().ok()?;
    Some((reply.status().as_u16(), reply.text().ok()?))
}

fn is_not_saved(status: u16, reply: &str) -> bool {
    assert_ne!(status, 200, "it confirmed a vote that a restart would lose");
    reply.contains("not_saved")
}

/// At its first start a node syncs new folders, which on a busy disk takes longer than a reply waits.
fn wait_until_it_writes(net: &Testnet, node: usize) {
    let first_in = |folder: PathBuf| Some(folder.read_dir().ok()?.next()?.ok()?.path());
    wait_for("a file", || first_in(first_in(net.configs[node].data_dir.join("recent"))?));
}

fn status(net: &Testnet, node: usize, path: &str) -> Option<u16> {
    net.get(node, path).map(|(status, _)| status)
}

fn is_syncing(net: &Testnet, node: usize) -> Option<bool> {
    serde_json::from_str::<Value>(&net.get(node, "/eth/v1/node/syncing")?.1).ok()?["data"]["is_syncing"]
        .as_bool()
}

/// Whether node 1 says that the validator voted, by `liveness`, `voted` and `votes`. None where it does not know.
pub(crate) fn has_voted(net: &Testnet, slot: u64, validator: u32) -> [Option<bool>; 3] {
    wait_for("the slot's end", || net.metric(1, "sealcast_slot").filter(|ended| *ended >= slot as f64));
    let ask = |path: String, body| {
        let (status, mut reply) = net.post(1, &path, None, &json!([body])).unwrap();
        assert!([200, 503].contains(&status), "{reply}");
        (status == 200).then(|| reply["data"].take())
    };
    let live = ask(format!("/eth/v1/validator/liveness/{slot}"), json!(validator.to_string()));
    let key = PublicKeyBytes::from(&SecretKey::interop(validator).public_key());
    let voted = ask(format!("/sealcast/v1/voted/{slot}"), json!(key));
    let fate = net.get(1, &format!("/sealcast/v1/votes/{slot}?id={validator}")).unwrap().1;
    [
        live.map(|live| live[0]["is_live"] == true),
        voted.map(|voted| voted != json!([])),
        (!fate.contains("\"unknown\"")).then(|| fate.contains("\"counted\"")),
    ]
}

/// A node that refused everything would pass the rest.
fn wait_for_a_plain_answer(net: &Testnet) {
    wait_for("a slot that node 1 has seen", || {
        let slot = net.slot();
        ([0, 1].map(|validator| has_voted(net, slot, validator)) == [[Some(true); 3], [Some(false); 3]])
            .then_some(())
    });
}

#[test]
fn a_node_that_was_paused_through_a_slot_neither_serves_it_nor_says_who_did_not_vote() {
    let mut net = pair();
    (0..2).for_each(|node| net.start(node));
    wait_for_a_plain_answer(&net);
    // The next slot is prepared by then, which must not be taken for having run it.
    let slot = wait_for("the next slot", || Some(net.slot() + 1).filter(|next| is_prepared(&net, 1, *next)));
    net.signal(1, Signal::STOP);
    let slot = slot.max(net.slot() + 1);
    net.wait_for_slot(slot + 2);
    net.signal(1, Signal::CONT);
    assert_eq!(has_voted(&net, slot, 1), [None; 3]);
    for path in ["aggregates", "attestations"] {
        assert_eq!(status(&net, 1, &format!("/sealcast/v1/{path}/{slot}")), Some(503));
    }
    wait_for_a_plain_answer(&net);
}

#[test]
fn a_node_that_loses_its_peers_is_not_ready_and_says_of_nobody_that_they_did_not_vote() {
    let mut net = pair();
    (0..2).for_each(|node| net.start(node));
    net.wait_until_ready(1);
    net.stop(0, Signal::KILL);
    wait_for("a 206", || status(&net, 1, "/eth/v1/node/health").filter(|status| *status == 206));
    wait_for("it to be syncing", || is_syncing(&net, 1).filter(|is| *is));
    assert_eq!(net.metric(1, "sealcast_ready"), Some(0.0));
    // What it is owed, it serves all the same.
    let slot =
        wait_for("an ended slot", || Some(net.slot() - 1).filter(|slot| held(&net, 1, *slot) == Some(0)));

    net.start(0);
    net.wait_until_ready(1);
    wait_for_a_plain_answer(&net);
    assert_eq!(has_voted(&net, slot, 1), [None; 3]);
}

#[test]
fn a_vote_that_only_one_node_saw_is_not_denied_after_its_restart() {
    // Node 0 is the operator of validators 0 and 1, so nobody waits for node 3.
    let mut net = without_keys(Shape { nodes: 4, validators: 8, committees: 1, ..Shape::default() });
    (0..4).for_each(|node| net.start(node));
    net.wait_for_slot(1);
    wait_for("a slot in which an idle key is called so", || {
        net.wait_until_ready(3);
        let slot = net.slot();
        // It is too late, so it is in no aggregate and no peer is sent it.
        post_vote(&net, 3, 0, slot - 1).filter(|(status, _)| *status == 400 && net.slot() == slot)?;
        net.wait_for_slot(slot + 1);
        // The disk takes its work in order, so this reply waits for that name too.
        vote(&net, 3, 7);
        net.stop(3, Signal::KILL);
        net.start(3);
        net.wait_until_ready(3);
        (has_voted(&net, slot, 1) == [Some(false); 3])
            .then(|| assert_eq!(has_voted(&net, slot, 0), [None; 3]))
    });
}

/// What node 1 says of this in its reply with a slot's aggregates, if it serves them.
fn is_witnessed(net: &Testnet, slot: u64) -> Option<bool> {
    let get = |path| {
        let reply = http().get(net.url(1, &format!("/sealcast/v1/{path}/{slot}"))).send().ok()?;
        reply.error_for_status().ok()
    };
    let (packed, reply) = (get("attestations")?, get("aggregates")?);
    let headers = [&packed, &reply].map(|it| Some(it.headers().get("sealcast-witnessed")? == "true"));
    let field = reply.json::<Value>().ok()?["witnessed"].as_bool();
    field.filter(|_| headers == [field; 2])
}

#[test]
fn a_node_that_heard_nobody_says_so_with_the_slots_aggregates_and_after_a_restart_too() {
    let mut net = pair();
    // With no vote at all, it would serve nothing.
    net.configs[1].signer.interop_keys = [ValidatorIndex(4)].into_iter().collect();
    (0..2).for_each(|node| net.start(node));
    let ended = |net: &Testnet| net.metric(1, "sealcast_slot").map(|slot| slot as u64);
    wait_for("a running slot", || is_witnessed(&net, net.slot()).filter(|is| *is));
    let whole = wait_for("a whole slot", || ended(&net).filter(|it| is_witnessed(&net, *it) == Some(true)));
    net.stop(0, Signal::KILL);
    let cut = net.slot();
    let part = wait_for("a part", || ended(&net).filter(|it| *it > cut && is_witnessed(&net, *it).is_some()));
    assert_eq!(is_witnessed(&net, part), Some(false), "it serves its own part as the whole");
    assert_ne!(is_witnessed(&net, net.slot()), Some(true));

    // One thread writes both, in order, and a vote is written before its reply.
    vote(&net, 1, 2);
    net.stop(1, Signal::KILL);
    net.start(1);
    assert_eq!([whole, part].map(|slot| wait_for("the slot", || is_witnessed(&net, slot))), [true, false]);
}

#[test]
fn a_node_that_has_not_caught_up_takes_votes_and_serves_no_part_of_the_slot() {
    let mut net = in_a_long_slot(2);
    net.start(1);
    vote(&net, 1, 1);
    let stream =
        http().get(net.url(1, "/sealcast/v1/events")).timeout(Duration::from_secs(1)).send().unwrap();
    assert_eq!(BufReader::new(stream).lines().map_while(Result::ok).find(|it| it.starts_with("data")), None);
    assert_eq!(status(&net, 1, "/sealcast/v1/aggregates/1"), Some(503));
    assert_eq!((status(&net, 1, "/eth/v1/node/health"), is_syncing(&net, 1)), (Some(206), Some(true)));
}

#[test]
fn a_node_that_starts_before_the_votes_are_due_takes_them_as_soon_as_it_hears_a_peer() {
    let mut net = in_a_long_slot(2);
    (0..2).for_each(|node| net.start(node));
    wait_for("it to stop syncing", || is_syncing(&net, 1).filter(|is| !is));
}

#[test]
fn a_vote_that_was_confirmed_outlives_a_kill() {
    // On a roster of one, no peer can have saved it.
    let mut net = in_a_long_slot(1);
    net.start(0);
    vote(&net, 0, 7);
    wait_until_it_writes(&net, 0);
    for validator in 0..3 {
        vote(&net, 0, validator);
        net.stop(0, Signal::KILL);
        net.start(0);
        wait_for("the confirmed votes", || held(&net, 0, 1).filter(|votes| *votes == validator + 2));
    }
}

#[test]
fn a_late_vote_that_was_confirmed_outlives_an_orderly_stop() {
    stop_between_two_waves(6000, 2700..3700, Signal::TERM);
}

#[test]
fn a_late_vote_that_was_confirmed_outlives_a_kill() {
    stop_between_two_waves(6000, 2700..3700, Signal::KILL);
}

#[test]
#[ignore = "long"]
fn an_orderly_stop_waits_for_the_next_wave_of_a_long_slot() {
    stop_between_two_waves(24_000, 9000..15_000, Signal::TERM);
}

#[test]
fn an_early_vote_that_was_confirmed_outlives_an_orderly_stop_of_its_only_merger() {
    let mut net =
        without_keys(Shape { nodes: 2, validators: 8, committees: 1, slot_ms: 9000, ..Shape::default() });
    net.network.protocol = "mergers = 1".parse().unwrap();
    net.begin_in(3);
    net.start(1);
    net.wait_for_slot(0);
    let slot = wait_for("an early vote", || {
        net.start(0);
        (0..2).for_each(|node| net.wait_until_ready(node));
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        vote(&net, 0, 2);
        let is_early = unix_time() < net.network.spec.slot_start(Slot(slot)) + Duration::from_millis(1500);
        assert!(net.stop(0, Signal::TERM).success());
        is_early.then_some(slot)
    });
    net.wait_for_slot(slot + 1);
    assert_eq!(held(&net, 1, slot), Some(1));
}

#[test]
fn an_early_vote_that_was_confirmed_outlives_orderly_stops_of_both_its_mergers() {
    let mut net =
        without_keys(Shape { nodes: 5, validators: 8, committees: 1, slot_ms: 9000, ..Shape::default() });
    net.begin_in(3);
    (2..5).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    let slot = wait_for("an early vote", || {
        (0..2).for_each(|node| net.start(node));
        (0..5).for_each(|node| net.wait_until_ready(node));
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        std::thread::sleep(Duration::from_millis(400));
        vote(&net, 0, 2);
        std::thread::sleep(Duration::from_millis(200));
        let is_early = unix_time() < net.network.spec.slot_start(Slot(slot)) + Duration::from_millis(2000);
        [1, 0].into_iter().for_each(|node| assert!(net.stop(node, Signal::TERM).success()));
        is_early.then_some(slot)
    });
    net.wait_for_slot(slot + 1);
    assert_eq!([2, 3, 4].map(|node| held(&net, node, slot)), [Some(1); 3]);
}

/// Node 1 takes a vote and is stopped within these milliseconds of a slot.
fn stop_between_two_waves(slot_ms: u64, between: std::ops::Range<u64>, signal: Signal) {
    let mut net = without_keys(Shape { nodes: 2, validators: 8, committees: 1, slot_ms, ..Shape::default() });
    net.start(0);
    let (slot, spec) = wait_for("a vote between two waves", || {
        net.start(1);
        net.wait_until_ready(1);
        let (slot, spec) = (net.slot() + 1, net.network.spec.clone());
        let at = |ms| spec.slot_start(Slot(slot)) + Duration::from_millis(ms);
        std::thread::sleep(at(between.start).saturating_sub(unix_time()));
        vote(&net, 1, 2);
        let is_in_time = unix_time() < at(between.end);
        assert_eq!(net.stop(1, signal).success(), signal == Signal::TERM);
        is_in_time.then_some((slot, spec))
    });
    std::thread::sleep(spec.slot_start(Slot(slot + 1)).saturating_sub(unix_time()));
    assert_eq!(held(&net, 0, slot), Some(1));
}

#[test]
fn a_lone_node_that_starts_late_serves_its_votes_and_is_not_ready() {
    let mut net = in_a_long_slot(1);
    net.network.spec.genesis_time -= 240;
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    vote(&net, 0, 0);
    wait_for("the vote", || held(&net, 0, 1).filter(|votes| *votes == 1));
    assert_eq!(status(&net, 0, "/eth/v1/node/health"), Some(206));
}

#[test]
fn votes_count_though_nothing_can_be_written() {
    let mut net = in_a_long_slot(1);
    net.configs[0].data_dir = net.path("network.toml/data");
    net.start(0);
    vote_until(&net, 0, 0, is_not_saved);
    wait_for("the vote", || held(&net, 0, 1).filter(|votes| *votes == 1));
    wait_for("a warning", || net.logged(0, "cannot write").pop());
}

#[test]
fn a_node_that_can_write_nothing_confirms_a_vote_once_a_peer_has_it() {
    let mut net = pair();
    net.configs[1].data_dir = net.path("network.toml/data");
    net.start(1);
    vote_until(&net, 1, 2, is_not_saved);
    net.start(0);
    wait_for("a confirmed vote at the peer", || {
        vote(&net, 1, 2);
        let slot = net.slot();
        net.wait_for_slot(slot + 1);
        net.get(0, &format!("/sealcast/v1/votes/{slot}?id=2")).filter(|(_, it)| it.contains("from_elsewhere"))
    });
}

#[test]
fn ended_slots_are_served_after_a_restart_and_one_that_was_cut_short_is_not() {
    let mut net = pair();
    (0..2).for_each(|node| net.start(node));
    let slot = wait_for("a final slot", || {
        Some(net.slot().checked_sub(1)?).filter(|it| held(&net, 1, *it) == Some(1))
    });
    let served = |net: &Testnet, path| net.get(1, &format!("/sealcast/v1/{path}/{slot}"));
    let before = ["aggregates", "attestations"].map(|path| served(&net, path));
    wait_until_it_writes(&net, 1);
    // One thread writes both, in order, and a vote is written before its reply.
    vote(&net, 1, 2);
    net.stop(1, Signal::KILL);
    let missed = net.slot();
    net.wait_for_slot(missed + 1);
    net.start(1);
    wait_for("the slot", || held(&net, 1, slot));
    assert_eq!(["aggregates", "attestations"].map(|path| served(&net, path)), before);
    assert_eq!(status(&net, 1, &format!("/sealcast/v1/aggregates/{missed}")), Some(503));
}

#[test]
fn a_node_that_has_just_lost_its_peers_does_not_say_who_has_not_voted_in_the_running_slot() {
    let mut net = pair();
    (0..2).for_each(|node| net.start(node));
    wait_for("a plain answer", || liveness(&net, net.slot()).filter(|status| *status == 200));
    net.stop(0, Signal::KILL);
    // It stays ready for three slots.
    net.wait_for_slot(net.slot() + 2);
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(liveness(&net, net.slot()), Some(503));
}

/// The status with which node 1 answers for validator 1.
pub(crate) fn liveness(net: &Testnet, epoch: u64) -> Option<u16> {
    Some(net.post(1, &format!("/eth/v1/validator/liveness/{epoch}"), None, &json!(["1"]))?.0)
}

/// Runs a node in this process for as long as `story` takes.
pub(crate) fn with_hooks<T>(config: &Config, hooks: Hooks, story: impl FnOnce() -> T) -> T {
    let (stop, stopped) = oneshot::channel::<()>();
    let hooks = Hooks { shutdown: Some(Box::pin(async { drop(stopped.await) })), ..hooks };
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| node::run(config, hooks).unwrap());
        story()
    })
}

/// Runs node 1 with a clock that is so many slots ahead.
fn with_clock<T>(net: &Testnet, ahead: i64, story: impl FnOnce() -> T) -> T {
    let ahead_us = ahead * net.network.spec.slot_ms as i64 * 1000;
    with_hooks(&net.configs[1], Hooks { clock: Clock::skewed(move || ahead_us), ..Hooks::default() }, story)
}

fn wait_until_it_knows_its_clock_is_wrong(net: &Testnet) {
    wait_for("the peers' word", || net.metric(1, "sealcast_clock_skew_seconds").filter(|it| it.abs() > 2.0));
}

#[test]
fn a_node_whose_clock_is_half_a_second_ahead_of_its_peers_witnesses_short_slots_and_says_who_did_not_vote() {
    let mut net = pair();
    net.start(0);
    with_hooks(&net.configs[1], Hooks { clock: Clock::skewed(|| 500_000), ..Hooks::default() }, || {
        wait_for("the peer's word", || {
            net.metric(1, "sealcast_clock_skew_seconds").filter(|it| it.abs() > 0.4)
        });
        net.wait_for_slot(net.slot() + 1);
        wait_for("a plain answer at the first asking", || {
            (has_voted(&net, net.slot() + 1, 1) == [Some(false); 3]).then_some(())
        });
    });
}

#[test]
fn a_node_whose_clock_has_just_been_put_back_denies_no_vote_that_it_has_counted() {
    let mut net = pair();
    net.start(0);
    let error_us = Arc::new(AtomicI64::new(0));
    let of_clock = error_us.clone();
    let clock = Clock::skewed(move || of_clock.load(Relaxed));
    with_hooks(&net.configs[1], Hooks { clock, ..Hooks::default() }, || {
        let slot = wait_for("a vote", || {
            Some(net.slot().max(1)).filter(|slot| has_voted(&net, *slot, 0) == [Some(true); 3])
        });
        wait_for("a doubt", || {
            (post_vote(&net, 0, 2, slot)?.0 == 400 && has_voted(&net, slot, 2) == [None; 3]).then_some(())
        });
        let before_it = net.network.spec.slot_start(Slot(slot - 1)) + Duration::from_millis(100);
        error_us.store(-((unix_time() - before_it).as_micros() as i64), Relaxed);
        let (status, reply) =
            net.post(1, &format!("/eth/v1/validator/liveness/{slot}"), None, &json!(["0"])).unwrap();
        assert_eq!((status, &reply["data"][0]["is_live"]), (200, &json!(true)), "{reply}");
        let (status, reply) =
            net.post(1, &format!("/eth/v1/validator/liveness/{slot}"), None, &json!(["2"])).unwrap();
        assert_eq!(status, 503, "{reply}");
    });
}

#[test]
fn a_node_whose_clock_was_far_ahead_soon_says_again_who_did_not_vote() {
    let mut net = pair();
    net.start(0);
    let (error_us, mut config) = (Arc::new(AtomicI64::new(3_600_000_000)), net.configs[1].clone());
    config.signer.interop_keys = "7".parse().unwrap();
    let of_clock = error_us.clone();
    with_hooks(
        &config,
        Hooks { clock: Clock::skewed(move || of_clock.load(Relaxed)), ..Hooks::default() },
        || {
            wait_for("the API", || net.get(1, "/metrics"));
            net.wait_for_slot(net.slot() + 5);
            error_us.store(0, Relaxed);
            let last = net.slot() + 50;
            wait_for("its return", || net.metric(1, "sealcast_slot").filter(|slot| *slot < last as f64));
            wait_for("a plain answer", || (has_voted(&net, net.slot(), 1) == [Some(false); 3]).then_some(()));
            assert!(net.slot() < last);
        },
    );
}

#[test]
fn a_node_that_has_heard_nobody_takes_no_duty_for_a_coming_one() {
    let mut net = pair();
    net.start(1);
    assert_eq!(wait_for("a reply", || liveness(&net, net.slot() + 1)), 503);
    net.start(0);
    wait_for("a plain answer", || liveness(&net, net.slot() + 1).filter(|status| *status == 200));
}

#[test]
fn a_node_whose_clock_is_behind_does_not_take_past_slots_for_coming_ones() {
    let mut net = pair();
    net.network.spec.genesis_time -= 100;
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    with_clock(&net, -5, || {
        wait_until_it_knows_its_clock_is_wrong(&net);
        assert_eq!(liveness(&net, net.slot() - 4), Some(503));
    });
}

#[test]
fn a_slot_in_which_a_wrong_clock_had_a_vote_counted_is_run_when_it_comes() {
    let mut net =
        without_keys(Shape { nodes: 2, validators: 8, committees: 1, slot_ms: 2000, ..Shape::default() });
    net.configs[0].signer.interop_keys = [ValidatorIndex(0)].into_iter().collect();
    net.start(0);
    let ahead_us = Arc::new(AtomicI64::new(0));
    let offset = ahead_us.clone();
    let hooks = Hooks { clock: Clock::skewed(move || offset.load(Relaxed)), ..Hooks::default() };
    with_hooks(&net.configs[1], hooks, || {
        net.wait_until_ready(1);
        let slot = wait_for("a slot that has ended with one vote before it began", || {
            let slot = net.slot() + 3;
            let leap_to = |slot| {
                let time = net.network.spec.slot_start(Slot(slot)).saturating_sub(unix_time());
                ahead_us.store(time.as_micros() as i64, Relaxed);
                wait_for("the slot", || {
                    net.get(1, &format!("/sealcast/v1/votes/{slot}?id=2")).filter(|it| it.0 == 200)
                });
            };
            leap_to(slot);
            let is_taken = (0..50).any(|_| {
                std::thread::sleep(Duration::from_millis(10));
                post_vote(&net, 1, 2, slot).is_some_and(|(status, _)| status == 200)
            });
            leap_to(slot + 1);
            wait_for("its end", || net.metric(1, "sealcast_slot").filter(|ended| *ended >= slot as f64));
            ahead_us.store(0, Relaxed);
            (is_taken && net.slot() + 1 < slot).then_some(slot)
        });
        net.wait_for_slot(slot + 1);
        assert_eq!([0, 1].map(|node| wait_for("its aggregates", || held(&net, node, slot))), [2, 2]);
    });
}

#[test]
fn a_life_under_a_slow_clock_neither_overwrites_nor_denies_what_an_earlier_one_has_saved() {
    let mut net = without_keys(Shape { nodes: 1, validators: 8, committees: 1, ..Shape::default() });
    net.network.spec.genesis_time -= 100;
    net.network.save(&net.configs[0].network).unwrap();
    let slot_us = net.network.spec.slot_ms as i64 * 1000;
    let life = |ahead_us: i64| Hooks { clock: Clock::skewed(move || ahead_us), ..Hooks::default() };
    let has_ended = |slot: u64| net.metric(0, "sealcast_slot").filter(|it| *it >= slot as f64);
    let slot = with_hooks(&net.configs[0], life(0), || {
        wait_until_it_writes(&net, 0);
        let slot = wait_for("a slot that is saved with a vote", || {
            let slot = net.slot();
            post_vote(&net, 0, 2, slot).filter(|it| it.0 == 200)?;
            wait_for("later slots", || has_ended(slot + 2));
            (held(&net, 0, slot) == Some(1)).then_some(slot)
        });
        // Only the votes of the last three slots that have any are counted again.
        for _ in 0..4 {
            vote(&net, 0, 3);
            net.wait_for_slot(net.slot() + 1);
        }
        slot
    });
    let assert_not_denied = || {
        let asked =
            http().post(net.url(0, &format!("/eth/v1/validator/liveness/{slot}"))).json(&["2"]).send();
        assert!(!asked.unwrap().text().unwrap().contains("false"));
    };
    with_hooks(&net.configs[0], life((slot as i64 - 3 - net.slot() as i64) * slot_us), || {
        wait_for("the slot before", || has_ended(slot - 2));
        assert_not_denied();
        wait_for("its second end", || has_ended(slot + 1));
        assert_eq!(held(&net, 0, slot), Some(1));
        assert_not_denied();
        // A signer that watches for its key must neither take that vote for another's, nor pass.
        let key = PublicKeyBytes::from(&SecretKey::interop(2).public_key());
        assert_eq!(net.post(0, &format!("/sealcast/v1/voted/{slot}"), None, &json!([key])).unwrap().0, 503);
    });
    with_hooks(&net.configs[0], life(0), || {
        assert_eq!(wait_for("the saved slot", || held(&net, 0, slot)), 1);
    });
}

#[test]
fn a_slot_that_was_ended_by_a_clock_that_was_ahead_is_not_served_by_the_next_life() {
    let mut net = pair();
    net.start(0);
    let slot = with_clock(&net, 5, || {
        wait_until_it_knows_its_clock_is_wrong(&net);
        let slot = net.slot() + 6;
        wait_for("a later slot's end", || net.metric(1, "sealcast_slot").filter(|it| *it > slot as f64));
        slot
    });
    // As it would be after a pause in which that slot has truly come and gone.
    with_clock(&net, 8, || {
        wait_for("a slot's end", || net.metric(1, "sealcast_slot").filter(|it| *it > slot as f64));
        assert_eq!(status(&net, 1, &format!("/sealcast/v1/aggregates/{slot}")), Some(503));
    });
}

#[test]
fn a_node_that_sees_no_blocks_gives_the_heads_root_and_makes_up_no_header_or_finality() {
    let mut net = fed_from_outside(Shape { nodes: 1, validators: 8, committees: 1, ..Shape::default() });
    net.start(0);
    net.wait_for_slot(3);
    tell(&net, &[0], Some(net.slot()), &[]);
    let paths = ["blocks/head/root", "headers/head", "states/head/finality_checkpoints"];
    assert_eq!(paths.map(|it| status(&net, 0, &format!("/eth/v1/beacon/{it}"))), [200, 404, 404].map(Some));
}

#[test]
fn votes_that_a_caller_gets_before_the_node_has_their_value_are_counted_once_it_has() {
    let mut net =
        fed_from_outside(Shape { nodes: 1, validators: 8, committees: 1, slot_ms: 600_000, builders: 0 });
    // The signer is barred in the slot of its start, so the story is in slot 1, which begins in a few seconds.
    net.network.spec.genesis_time -= 596;
    net.network.save(&net.configs[0].network).unwrap();
    net.configs[0].api.signer_endpoints = true;
    let mut hooks = Hooks::default();
    // Nobody votes unasked.
    hooks.signer.script = Some(Arc::new(|_| None));
    let tell = |path: &str, body: Value| {
        let post = || match path {
            "slots" => post_slot(&net, 0, &body),
            _ => net.post(0, &format!("/sealcast/v1/chain/{path}"), Some(TOKEN), &body),
        };
        assert_eq!(wait_for("the API", post).0, 200);
    };
    let heads = [0, 1].map(|head| DevChain { values: 2, ..CHAIN }.value(&net.network.spec, Slot(1), head));
    with_hooks(&net.configs[0], hooks, || {
        for epoch in 0..2 {
            let seed = CHAIN.shuffling_seed(epoch);
            tell("epochs", json!({"epoch": epoch.to_string(), "seed": seed, "changes_before": "0"}));
        }
        tell("slots", json!({"slot": "0", "values": []}));
        net.wait_for_slot(1);
        tell("slots", json!({"slot": "1", "values": [heads[0]]}));
        let request = json!({"validators": ["3"], "data": heads[1]});
        wait_for("a signature", || {
            let (_, reply) = net.post(0, "/sealcast/v1/signer/vote", None, &request)?;
            assert_ne!(reply["data"][0]["reason"], "barred", "{reply}");
            reply["data"][0]["signature"].as_str().map(drop)
        });
        let refused = r#"sealcast_refused_messages_total{reason="unknown_value"}"#;
        wait_for("the core to give it up", || net.metric(0, refused).filter(|count| *count > 0.0));
        tell("slots", json!({"slot": "1", "values": heads}));
        wait_for("the vote", || held(&net, 0, 1).filter(|votes| *votes == 1));
    });
}

#[test]
fn a_message_that_is_pushed_again_counts_as_one_forward() {
    let mut net = pair();
    net.start(0);
    let count = |name| net.metric(0, &format!("sealcast_{name}_total"));
    wait_for("repeats for the silent peer", || (count("pushes")? > count("own_votes")? + 1.0).then_some(()));
    assert!(count("forwards") >= Some(1.0));
    assert!(count("forwards") <= count("own_votes"));
}

/// One vote comes through the builder, of which the roster's only node has no other copy.
#[test]
fn a_lone_node_that_restarts_in_mid_slot_keeps_that_slots_confirmed_votes_after_its_end() {
    let mut net = without_keys(Shape { nodes: 1, builders: 1, validators: 8, committees: 1, slot_ms: 6000 });
    (0..2).for_each(|node| net.start(node));
    wait_until_it_writes(&net, 0);
    // A busy machine may let the slot run out, and then the node owes nothing of it.
    let slot = loop {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        let share =
            |net: &Testnet| (unix_time() - net.network.spec.slot_start(Slot(slot))).as_secs_f64() / 6.0;
        vote(&net, 1, 0);
        wait_for("mid-slot", || (share(&net) > 0.4).then_some(()));
        let is_brought = held(&net, 0, slot) == Some(1);
        vote(&net, 0, 1);
        net.stop(1, Signal::KILL);
        net.stop(0, Signal::KILL);
        net.start(0);
        wait_for("its votes", || (held(&net, 0, slot) >= Some(1) || share(&net) > 0.8).then_some(()));
        if is_brought && share(&net) < 0.8 {
            break slot;
        }
        assert!(slot < 30, "it never came back in time");
        net.start(1);
    };
    net.wait_for_slot(slot + 1);
    wait_for("the slot's end", || net.metric(0, "sealcast_slot").filter(|ended| *ended >= slot as f64));
    assert_eq!(held(&net, 0, slot), Some(2));
}

/// The second life has no keys, as while its keystores are being opened.
#[test]
fn a_lone_node_that_restarts_serves_its_signers_votes_without_that_signer_and_denies_none() {
    let mut net =
        Testnet::new(Shape { nodes: 1, validators: 8, committees: 1, slot_ms: 600_000, ..Shape::default() });
    wait_for("votes of the first slot", || {
        let _ = std::fs::remove_dir_all(&net.configs[0].data_dir);
        net.begin_in(4);
        net.start(0);
        wait_for("the API", || net.get(0, "/metrics"));
        // A start that a busy machine has delayed bars the slot.
        let is_in_time = unix_time() + Duration::from_secs(1) < net.network.spec.slot_start(Slot(0));
        is_in_time.then_some(()).or_else(|| {
            net.stop(0, Signal::KILL);
            None
        })
    });
    wait_for("the votes", || held(&net, 0, 0).filter(|votes| *votes == 8));
    wait_until_it_writes(&net, 0);
    // One thread writes both, in order, and a client's vote is written before its reply.
    vote(&net, 0, 0);
    net.stop(0, Signal::KILL);
    net.configs[0].signer = Default::default();
    net.start(0);
    wait_for("the votes of the last life", || held(&net, 0, 0).filter(|votes| *votes == 8));

    net.stop(0, Signal::KILL);
    std::fs::remove_dir_all(&net.configs[0].data_dir).unwrap();
    net.start(0);
    net.wait_until_ready(0);
    assert_eq!(net.post(0, "/eth/v1/validator/liveness/0", None, &json!(["1"])).unwrap().0, 503);
}

#[test]
fn votes_that_come_just_before_their_slot_is_prepared_are_counted() {
    let mut net =
        fed_from_outside(Shape { nodes: 1, builders: 0, validators: 8, committees: 1, slot_ms: 2000 });
    net.configs[0].signer.interop_keys = Default::default();
    net.network.development = CHAIN;
    net.start(0);
    net.wait_for_slot(0);
    wait_for("a single and a batch that wait for their epoch", || {
        // That tells all epochs before the slot's.
        let slot = net.slot() + 3;
        (0..=slot - 3).for_each(|slot| tell_epochs(&net, &[0], Some(slot), &[]));
        net.wait_for_slot(slot);
        let batch = http().post(net.url(0, "/sealcast/v1/batches")).json(&batch_in(&net, slot, &[1, 2]));
        let statuses = std::thread::scope(|scope| {
            let single = scope.spawn(|| Some(post_vote(&net, 0, 0, slot)?.0));
            let batch = scope.spawn(|| Some(batch.send().ok()?.status().as_u16()));
            std::thread::sleep(Duration::from_millis(400));
            tell(&net, &[0], Some(slot), &[]);
            [single, batch].map(|it| it.join().unwrap())
        });
        (statuses == [Some(200); 2]).then_some(())
    });
}

#[test]
fn a_vote_does_not_wait_for_another_in_its_list_whose_slot_is_yet_to_be_prepared() {
    let mut net =
        fed_from_outside(Shape { nodes: 1, builders: 0, validators: 8, committees: 1, slot_ms: 2000 });
    net.configs[0].signer.interop_keys = Default::default();
    net.network.development = CHAIN;
    net.start(0);
    net.wait_for_slot(1);
    wait_for("the running slot's batch", || {
        let (slot, spec) = (net.slot() + 1, &net.network.spec);
        (0..=slot - 2).for_each(|slot| tell_epochs(&net, &[0], Some(slot), &[]));
        let list = [slot, slot + 1].map(|slot| json!(batch_in(&net, slot, &[1, 2]))[0].clone());
        let post = http().post(net.url(0, "/sealcast/v1/batches")).json(&list);
        net.wait_for_slot(slot);
        post_slot(&net, 0, &json!({"slot": slot.to_string(), "values": [CHAIN.value(spec, Slot(slot), 0)]}));
        let late = spec.slot_start(Slot(slot + 1)) - Duration::from_millis(450);
        std::thread::sleep(late.saturating_sub(unix_time()));
        post.send().ok()?;
        held(&net, 0, slot).filter(|votes| *votes == 2)
    });
}
