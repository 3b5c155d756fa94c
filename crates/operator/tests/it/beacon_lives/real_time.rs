//! A whole node, and a signer apart from it, beside a beacon node in real time. Every epoch is one slot.

use std::cell::Cell;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::Uri;
use axum::response::{IntoResponse, Redirect};
use node::{Clock, Hooks};
use rustix::process::Signal;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use types::Slot;

use super::Votes;
use super::beacon_node::{FakeBeaconNode, TellsTime, on_beacon_chain};
use crate::launch::{begin_record, output};
use crate::support::{refuses, sealcast, unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

/// A network that is 100 slots old, whose blocks all come this late.
fn beside_a_beacon_node(slot_ms: u64, blocks_after_ms: u64) -> (Testnet, FakeBeaconNode, Runtime) {
    let mut net = Testnet::new(Shape { nodes: 1, validators: 16, slot_ms, ..Shape::default() });
    net.network.spec = on_beacon_chain(net.network.spec.clone());
    net.network.spec.genesis_time -= slot_ms / 10;
    net.network.save(&net.configs[0].network).unwrap();
    let (spec, runtime) = (&net.network.spec, Runtime::new().unwrap());
    let beacon_node = runtime.block_on(FakeBeaconNode::start(spec, 16, Arc::new(unix_time)));
    let block = |slot| (spec.slot_start(slot) + Duration::from_millis(blocks_after_ms), slot);
    beacon_node.behaviour.lock().blocks = Slot(0).through(Slot(300)).map(block).collect();
    runtime.spawn(beacon_node.clone().tell_of_heads());
    net.configs[0].beacon_nodes = vec![beacon_node.url.clone()];
    (net, beacon_node, runtime)
}

/// Runs the node with keys 0 to 7 and a signer apart with 8 to 15, on empty disks, for as long as `story` takes.
fn life(net: &Testnet, clock_error_ms: i64, votes: &Votes, story: impl FnOnce()) {
    staggered_life(net, clock_error_ms, votes, || (), story);
}

/// The same, but the signer apart starts only after `at_first`.
fn staggered_life(
    net: &Testnet,
    clock_error_ms: i64,
    votes: &Votes,
    at_first: impl FnOnce(),
    story: impl FnOnce(),
) {
    let clock = Clock::skewed(move || clock_error_ms * 1000);
    let [(stop_node, node_stopped), (stop_signer, signer_stopped)] =
        [(); 2].map(|()| oneshot::channel::<()>());
    let mut hooks = Hooks {
        clock: clock.clone(),
        shutdown: Some(Box::pin(async { drop(node_stopped.await) })),
        ..Hooks::default()
    };
    hooks.signer.observer = Some(votes.observer());
    let mut inside = net.configs[0].clone();
    inside.signer.interop_keys = "0-7".parse().unwrap();
    let apart = signer::remote::Config {
        network: inside.network.clone(),
        data_dir: inside.data_dir.join("apart"),
        nodes: vec![net.url(0, "")],
        signer: signer::Settings { interop_keys: "8-15".parse().unwrap(), ..Default::default() },
        ..Default::default()
    };
    let signer_hooks = signer::remote::Hooks {
        clock: Some(Arc::new(move || clock.unix_time())),
        observer: Some(votes.observer()),
        ..Default::default()
    };
    let _ = fs::remove_dir_all(&inside.data_dir);
    std::thread::scope(|scope| {
        let _stop_when_dropped = (stop_node, stop_signer);
        scope.spawn(|| node::run(&inside, hooks).unwrap());
        at_first();
        scope.spawn(|| {
            let running = signer::remote::run(&apart, signer_hooks, async { drop(signer_stopped.await) });
            Runtime::new().unwrap().block_on(running).unwrap();
        });
        story();
    });
}

#[test]
fn a_slow_clock_and_a_late_block_do_not_reopen_an_epoch_for_either_signer() {
    let ((net, _beacon_node, _runtime), votes) = (beside_a_beacon_node(3000, 1800), Votes::default());
    let both_have_voted_after = |epoch| {
        let last = || Some([votes.last_target(0)?, votes.last_target(8)?]);
        wait_for("both signers' votes", || last().filter(|[a, b]| a == b && *a > epoch))[0]
    };
    // They vote at the deadline for the old head. When they are back, their clocks are still in the slot before.
    let mut voted = 0;
    life(&net, 0, &votes, || voted = both_have_voted_after(0));
    life(&net, -2100, &votes, || _ = both_have_voted_after(voted));
    votes.assert_not_slashable("real time");
}

/// Sleeps until so far into the next slot, which it returns.
fn into_the_next_slot(net: &Testnet, ms: u64) -> Slot {
    let slot = net.network.spec.slot_at(unix_time()).unwrap() + 1;
    std::thread::sleep(
        (net.network.spec.slot_start(slot) + Duration::from_millis(ms)).saturating_sub(unix_time()),
    );
    slot
}

#[test]
fn without_a_date_a_signer_apart_that_shares_its_nodes_slow_clock_sits_out_the_slot_of_its_start() {
    let ((net, beacon_node, _runtime), votes) = (beside_a_beacon_node(3000, 2900), Votes::default());
    beacon_node.behaviour.lock().tells_time = TellsTime::BySyncDistance;
    let started_in = Cell::new(Slot(0));
    let at_first = || {
        wait_for("the node's own votes", || votes.last_target(0));
        started_in.set(into_the_next_slot(&net, 300));
    };
    // A reading from early in a slot would show the node that its clock is slow.
    into_the_next_slot(&net, 2000);
    staggered_life(&net, -2000, &votes, at_first, || {
        assert!(wait_for("the other votes", || votes.last_target(8)) > started_in.get().0);
    });
}

/// The slow one is too far behind to give a value, so no vote can come before the right one has answered.
#[test]
fn a_beacon_node_with_a_slow_clock_that_answers_first_does_not_reopen_the_slot_of_the_start() {
    let ((mut net, right, runtime), votes) = (beside_a_beacon_node(3000, 2900), Votes::default());
    let slow_clock = Arc::new(|| unix_time() - Duration::from_secs(60));
    let slow = runtime.block_on(FakeBeaconNode::start(&net.network.spec, 16, slow_clock));
    slow.behaviour.lock().blocks = right.behaviour.lock().blocks.clone();
    net.configs[0].beacon_nodes.push(slow.url.clone());
    right.behaviour.lock().tells_time = TellsTime::BySyncDistance;
    right.behaviour.lock().is_up = false;
    let started_in = into_the_next_slot(&net, 300);
    life(&net, -2000, &votes, || {
        std::thread::sleep(Duration::from_millis(1700));
        right.behaviour.lock().is_up = true;
        for validator in [0, 8] {
            assert!(wait_for("a vote", || votes.last_target(validator)) > started_in.0, "by {validator}");
        }
    });
}

/// The spare tells nothing but the time, by which all other clocks are two slots slow.
#[test]
fn a_signer_apart_takes_the_time_from_a_spare_node_that_gives_it_no_head() {
    let ((mut net, _beacon_node, runtime), votes) = (beside_a_beacon_node(3000, 100), Votes::default());
    let (answers, port) = (Arc::new(AtomicU64::new(0)), tokio::net::TcpListener::bind("127.0.0.1:0"));
    let (port, count) = (runtime.block_on(port).unwrap(), answers.clone());
    let answer = async move || {
        let now = unix_time() + Duration::from_secs(6);
        count.fetch_add(1, Relaxed);
        let status = axum::Json(serde_json::json!({ "data": { "head_slot": "0" } }));
        (signer::remote::time_headers(Some(now..now), signer::PeersTime::Silent), status)
    };
    let apart = signer::remote::Config {
        network: net.configs[0].network.clone(),
        data_dir: net.path("apart"),
        nodes: vec![net.url(0, ""), format!("http://{}", port.local_addr().unwrap())],
        signer: signer::Settings { interop_keys: "8-15".parse().unwrap(), ..Default::default() },
        ..Default::default()
    };
    let routes = axum::Router::new().route("/eth/v1/node/syncing", axum::routing::get(answer));
    runtime.spawn(axum::serve(port, routes).into_future());
    net.configs[0].signer.interop_keys = "0-7".parse().unwrap();
    let hooks = signer::remote::Hooks { observer: Some(votes.observer()), ..Default::default() };
    let (started_in, (stop, stopped)) = (net.slot(), oneshot::channel::<()>());
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| {
            let running = signer::remote::run(&apart, hooks, async { drop(stopped.await) });
            Runtime::new().unwrap().block_on(running).unwrap();
        });
        wait_for("the spare to be asked twice", || (answers.load(Relaxed) > 1).then_some(()));
        net.start(0);
        assert!(wait_for("a vote", || votes.last_target(8)) > started_in + 2);
    });
}

/// The signer's one node is behind a front that sends all on, until it has held a question for the head. It then says
/// that all other clocks may be an hour slow.
#[test]
fn a_signer_apart_asks_the_time_again_after_a_head_that_it_had_to_wait_for() {
    let ((mut net, _beacon_node, runtime), votes) = (beside_a_beacon_node(3000, 100), Votes::default());
    let port = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (may_hold, held) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<u64>::new()));
    let questions = Arc::new(AtomicU64::new(0));
    let (node, state) = (net.url(0, ""), (may_hold.clone(), held.clone(), questions.clone()));
    let front = async move |uri: Uri| {
        let (may_hold, held, questions) = &state;
        questions.fetch_add(u64::from(uri.path() == "/eth/v1/node/syncing"), Relaxed);
        if let Some(slot) = held.get().filter(|_| uri.path() == "/eth/v1/node/syncing") {
            let (now, data) = (unix_time(), serde_json::json!({ "head_slot": slot.to_string() }));
            let bounds = signer::remote::time_headers(
                Some(now..now + Duration::from_secs(3600)),
                signer::PeersTime::Silent,
            );
            return (bounds, axum::Json(serde_json::json!({ "data": data }))).into_response();
        }
        if uri.path().ends_with("/attestation_data") && may_hold.load(Relaxed) {
            tokio::time::sleep(Duration::from_millis(400)).await;
            _ = held.set(uri.query().unwrap().trim_start_matches("slot=").parse().unwrap());
        }
        Redirect::temporary(&format!("{node}{uri}")).into_response()
    };
    let apart = signer::remote::Config {
        network: net.configs[0].network.clone(),
        data_dir: net.path("apart"),
        nodes: vec![format!("http://{}", port.local_addr().unwrap())],
        signer: signer::Settings { interop_keys: "8-15".parse().unwrap(), ..Default::default() },
        ..Default::default()
    };
    runtime.spawn(axum::serve(port, axum::Router::new().fallback(front)).into_future());
    net.configs[0].signer.interop_keys = "0-7".parse().unwrap();
    net.start(0);
    let hooks = signer::remote::Hooks { observer: Some(votes.observer()), ..Default::default() };
    let (stop, stopped) = oneshot::channel::<()>();
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| {
            let running = signer::remote::run(&apart, hooks, async { drop(stopped.await) });
            Runtime::new().unwrap().block_on(running).unwrap();
        });
        wait_for("questions on the time in a slot whose head it has", || {
            let (slot, before) = (votes.last_target(8)?, questions.load(Relaxed));
            std::thread::sleep(Duration::from_secs(1));
            (questions.load(Relaxed) >= before + 2 && net.slot() == slot).then_some(())
        });
        may_hold.store(true, Relaxed);
        let slot = *wait_for("a question for the head", || held.get());
        into_the_next_slot(&net, 0);
        assert!(votes.last_target(8) < Some(slot), "it voted by the time that it had read before the head");
    });
}

/// Its looks at the start of each slot, at the block and at the deadline would leave a third of a second.
#[test]
fn a_node_narrows_its_bounds_on_the_time_until_they_cost_a_signer_nothing() {
    let (mut net, _beacon_node, _runtime) = beside_a_beacon_node(3000, 100);
    net.start(0);
    let client = reqwest::blocking::ClientBuilder::from(https::plain_client()).build().unwrap();
    wait_for("narrow bounds", || {
        let reply = client.get(net.url(0, "/eth/v1/node/syncing")).send().ok()?;
        let (_, latest) = reply.headers().get(signer::remote::TIME_BOUNDS)?.to_str().ok()?.split_once('-')?;
        let latest = Duration::from_millis(latest.parse().unwrap());
        (latest < unix_time() + Duration::from_millis(250)).then_some(())
    });
}

#[test]
#[ignore = "long"]
fn on_a_chain_that_is_not_justifying_a_signer_waits_for_a_vouch_that_lasts_one_start() {
    let (mut net, beacon_node, _runtime) = beside_a_beacon_node(1000, 50);
    let (data_dir, settings) = (net.configs[0].data_dir.clone(), net.path("0.toml"));
    let vouch = || {
        let mut command = sealcast();
        command.args(["keys", "vouch", "--data-dir"]).arg(&data_dir);
        command
    };
    let restart_until_refused = |net: &mut Testnet, change_disk: &dyn Fn()| {
        net.stop(0, Signal::KILL);
        change_disk();
        net.start(0);
        let refused = "sealcast_votes_not_signed_total{reason=\"needs_vouch\"}";
        wait_for("two slots of refusals", || net.metric(0, refused).filter(|votes| *votes >= 32.0));
    };
    net.start(0);
    net.wait_for_votes(0, 0, 16);
    // No value given so far has a later source. A chain that took one back would be refused for that.
    let justified = {
        let mut behaviour = beacon_node.behaviour.lock();
        behaviour.justifies_up_to = net.slot();
        behaviour.justifies_up_to
    };
    net.wait_for_votes(0, justified + 2, 16);

    restart_until_refused(&mut net, &|| ());
    let doctor = sealcast().args(["doctor", "--config"]).arg(settings).output().unwrap().stdout;
    let (log, page) = (format!("{:?}", net.logged(0, "did not vote")), net.get(0, "/sealcast/v1/slots"));
    for says in [String::from_utf8(doctor).unwrap(), log, page.unwrap().1] {
        assert!(says.contains("sealcast keys vouch"), "{says}");
    }
    // This beacon node serves no blocks.
    refuses(&mut vouch(), &["--allow-unchecked"]);
    assert!(vouch().arg("--allow-unchecked").output().unwrap().status.success());
    net.wait_for_votes(0, net.slot(), 16);

    // Nor does a vouch that a backup has caught on the disk count.
    restart_until_refused(&mut net, &|| fs::write(signer::record_dir(&data_dir).join("vouch"), "").unwrap());
    restart_until_refused(&mut net, &|| fs::remove_dir_all(&data_dir).unwrap());
    refuses(&mut vouch(), &["holds no vote", "import-history"]);
}

#[test]
fn a_record_is_begun_only_for_keys_that_a_beacon_node_with_a_current_head_has_not_activated() {
    let (mut net, beacon_node, _runtime) = beside_a_beacon_node(3000, 0);
    net.start(0);
    wait_for("a slot", || net.logged(0, "slot ended").pop());
    refuses(&mut begin_record(&net, "8-15", "other"), &["too late"]);
    let said = output(&mut begin_record(&net, "13-17", "other"));
    assert!(said.contains("record of 2 keys") && said.contains("left out 3"), "{said}");

    // The state of an old head lacks the keys that were activated since.
    beacon_node.behaviour.lock().blocks.truncate(50);
    beacon_node.behaviour.lock().tells_time = TellsTime::BySyncDistance;
    refuses(&mut begin_record(&net, "18-19", "third"), &["present epoch"]);
    assert!(!net.path("third").exists());
}
