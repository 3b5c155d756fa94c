//! A machine that loses its disk, with its clock and its chain client wrong alike. Only its peers know.

use std::collections::BTreeMap;
use std::fs;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;

use node::signing::{Observer, Statement, Step};
use node::{Clock, Hooks};
use rustix::process::Signal;
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use types::{AttestationData, Slot, ValidatorIndex};

use crate::keymanager::{stored, with_keystores};
use crate::own_chain::{CHAIN, fed_from_outside, post_slot, tell_epochs};
use crate::support::{http, refuses, sealcast, unix_time, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

/// The first key of the node's own signer, and of the remote one.
const KEYS: [ValidatorIndex; 2] = [ValidatorIndex(0), ValidatorIndex(8)];
const SLOTS_BEHIND: i64 = 4;

/// Each key's votes, over all lives.
#[derive(Clone, Default)]
struct Votes(Arc<Mutex<BTreeMap<ValidatorIndex, Vec<AttestationData>>>>);

impl Votes {
    fn observer(&self) -> Observer {
        let votes = self.0.clone();
        Arc::new(move |statement, who, step| {
            if let (Statement::Vote(data), Step::Released(_)) = (statement, step) {
                who.iter().for_each(|key| votes.lock().unwrap().entry(*key).or_default().push(data.clone()));
            }
        })
    }

    fn of(&self, key: ValidatorIndex) -> Vec<AttestationData> {
        let mut votes = self.0.lock().unwrap().get(&key).cloned().unwrap_or_default();
        votes.dedup();
        votes
    }

    fn assert_one_a_slot(&self) {
        for key in KEYS {
            let slots = Vec::from_iter(self.of(key).iter().map(|vote| vote.slot));
            assert!(slots.is_sorted_by(|a, b| a < b), "validator {key} voted in {slots:?}");
        }
    }
}

/// One run of node 0 and a remote signer. They vote for `head`, and their disks are those of the last life that did.
struct Life<'a> {
    net: &'a Testnet,
    votes: &'a Votes,
    remote: &'a signer::Settings,
    head: u32,
    slots_behind: i64,
}

impl Life<'_> {
    /// Runs until each has voted in so many more slots.
    fn votes_in(&self, slots: usize) {
        let wanted = KEYS.map(|key| (key, self.votes.of(key).len() + slots));
        run(self, |_| wanted.iter().all(|(key, count)| self.votes.of(*key).len() >= *count));
    }

    /// Runs until each has said that it let a slot pass for want of the time.
    fn waits_for_the_time(&self) {
        self.lets_a_slot_pass("time_unconfirmed");
    }

    fn lets_a_slot_pass(&self, reason: &str) {
        let cast = || KEYS.map(|key| self.votes.of(key));
        let says_so = |url: &String| {
            let metrics = http().get(url).send().and_then(|reply| reply.text()).unwrap_or_default();
            metrics.lines().any(|line| line.contains(reason) && !line.ends_with(" 0"))
        };
        let before = cast();
        run(self, |metrics| cast() != before || metrics.iter().all(says_so));
        assert_eq!(cast(), before);
    }
}

/// `is_over` is given the URLs of both signers' metrics.
fn run(&Life { net, votes, remote, head, slots_behind }: &Life, is_over: impl Fn(&[String]) -> bool) {
    let behind_us = net.network.spec.slot_duration().as_micros() as i64 * slots_behind;
    let (clock, address) = (Clock::skewed(move || -behind_us), free_address());
    let remote_clock = clock.clone();
    let metrics = [net.url(0, "/metrics"), format!("http://{address}/metrics")];
    let apart = signer::remote::Config {
        network: net.configs[0].network.clone(),
        data_dir: net.path(&format!("remote-{head}")),
        nodes: vec![net.url(0, "")],
        signer: remote.clone(),
        metrics: Some(address),
        ..Default::default()
    };
    let config = node::Config { data_dir: net.path(&format!("node-{head}")), ..net.configs[0].clone() };
    let ((stop_node, node_stopped), (stop_signer, signer_stopped)) =
        (oneshot::channel::<()>(), oneshot::channel::<()>());
    let mut hooks = Hooks {
        clock: clock.clone(),
        shutdown: Some(Box::pin(async { drop(node_stopped.await) })),
        ..Hooks::default()
    };
    hooks.signer.observer = Some(votes.observer());
    let remote_hooks = signer::remote::Hooks {
        clock: Some(Arc::new(move || remote_clock.unix_time())),
        observer: Some(votes.observer()),
        ..Default::default()
    };
    std::thread::scope(|scope| {
        let _stop_when_dropped = (stop_node, stop_signer);
        scope.spawn(|| node::run(&config, hooks).unwrap());
        scope.spawn(|| {
            let running = signer::remote::run(&apart, remote_hooks, async { drop(signer_stopped.await) });
            Runtime::new().unwrap().block_on(running).unwrap();
        });
        wait_for("votes", || {
            let Slot(slot) = net.network.spec.slot_at(clock.unix_time()).unwrap();
            tell_epochs(net, &[0], Some(slot), &[]);
            let value = CHAIN.value(&net.network.spec, Slot(slot), head);
            post_slot(net, 0, &json!({"slot": slot.to_string(), "values": [value]}));
            is_over(&metrics).then_some(())
        });
    });
}

fn network() -> Testnet {
    network_of(2)
}

fn network_of(nodes: u32) -> Testnet {
    let mut net = fed_from_outside(Shape { nodes, validators: 16, committees: 1, ..Shape::default() });
    net.network.spec.genesis_time -= 600;
    net.network.save(&net.configs[0].network).unwrap();
    net.configs[1..].iter_mut().for_each(|peer| peer.signer.interop_keys = Default::default());
    net
}

fn development_keys() -> signer::Settings {
    signer::Settings { interop_keys: "8-15".parse().unwrap(), ..Default::default() }
}

/// Gives node 0 its key in a keystore, and returns the same for the remote signer.
fn keystores(net: &mut Testnet) -> signer::Settings {
    with_keystores(net, 0..1);
    stored(net, "remote-keystores", 8..9)
}

fn start_the_peer(net: &mut Testnet) {
    start_peer(net, 1);
}

fn start_peer(net: &mut Testnet, peer: usize) {
    net.start(peer);
    // Once it has had a slot's committees, it answers.
    wait_for("the peer", || {
        tell_epochs(net, &[peer], Some(net.slot()), &[]);
        net.logged(peer, "on the roster").pop()
    });
}

/// Nothing that is sent to these nodes' roster addresses arrives.
fn behind_nat(net: &mut Testnet, nodes: &[usize], reachable: bool) {
    for &node in nodes {
        let address = format!("/ip4/127.0.0.1/udp/{}", free_address().port()).parse().unwrap();
        let entry = net.network.roster.nodes()[node].clone();
        net.network.roster.upsert(chain::RosterNode { address, reachable, ..entry });
        net.configs[node].inbound_port = false;
    }
    net.network.save(&net.configs[0].network).unwrap();
}

#[test]
fn peers_keep_both_kinds_of_signer_from_voting_twice() {
    let (mut net, votes) = (network(), &Votes::default());
    start_the_peer(&mut net);
    let first = Life { net: &net, votes, remote: &development_keys(), head: 0, slots_behind: 0 };
    first.votes_in(SLOTS_BEHIND as usize - 1);
    Life { head: 1, slots_behind: SLOTS_BEHIND, ..first }.votes_in(1);
    votes.assert_one_a_slot();
}

#[test]
fn development_keys_vote_though_no_peer_is_up() {
    let (net, votes) = (&network(), &Votes::default());
    Life { net, votes, remote: &development_keys(), head: 0, slots_behind: 0 }.votes_in(1);
    assert!(KEYS.iter().all(|key| !votes.of(*key).is_empty()));
}

#[test]
fn with_no_peer_keystores_vote_only_once_the_operator_has_confirmed_the_time_since_the_last_boot() {
    let (mut net, votes) = (network(), &Votes::default());
    let remote = &keystores(&mut net);
    let life = Life { net: &net, votes, remote, head: 0, slots_behind: 0 };
    life.waits_for_the_time();
    let confirm = ["keys", "confirm-time", "--data-dir"];
    refuses(sealcast().args(confirm).arg(net.path("mistyped")), &["no folder", "mistyped"]);
    assert!(sealcast().args(confirm).arg(net.path("node-0")).status().unwrap().success());
    life.votes_in(1);

    let (file, boot) = (net.path("node-0/known-time"), fs::read_to_string("/proc/sys/kernel/random/boot_id"));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(boot.unwrap().trim(), "another")).unwrap();
    Life { slots_behind: 60, ..life }.waits_for_the_time();
}

#[test]
fn a_restart_needs_no_peer_and_goes_by_their_time_though_the_clock_is_put_back_and_the_records_are_lost() {
    let (mut net, votes) = (network(), &Votes::default());
    let remote = &keystores(&mut net);
    start_the_peer(&mut net);
    Life { net: &net, votes, remote, head: 0, slots_behind: 0 }.votes_in(SLOTS_BEHIND as usize - 1);
    net.stop(1, Signal::KILL);
    fs::create_dir(net.path("node-1")).unwrap();
    fs::copy(net.path("node-0/known-time"), net.path("node-1/known-time")).unwrap();
    Life { net: &net, votes, remote, head: 1, slots_behind: SLOTS_BEHIND }.votes_in(1);
    votes.assert_one_a_slot();
}

#[test]
fn neither_kind_of_signer_votes_in_slots_that_have_not_come_for_the_peer_and_both_do_once_the_clock_is_right()
{
    let (mut net, votes) = (network(), &Votes::default());
    let remote = &keystores(&mut net);
    start_the_peer(&mut net);
    let fast = Life { net: &net, votes, remote, head: 0, slots_behind: -60 };
    fast.lets_a_slot_pass("ahead_of_peers");
    Life { head: 1, slots_behind: 0, ..fast }.votes_in(1);
    votes.assert_one_a_slot();
}

#[test]
fn one_peer_of_four_whom_nobody_has_told_the_time_confirms_none_though_the_others_have_no_port() {
    let (mut net, votes) = (network_of(5), &Votes::default());
    let remote = &keystores(&mut net);
    behind_nat(&mut net, &[2, 3, 4], false);
    start_the_peer(&mut net);
    Life { net: &net, votes, remote, head: 0, slots_behind: 0 }.waits_for_the_time();
}

#[test]
fn nodes_behind_nat_that_are_most_of_the_roster_have_the_time_from_the_one_that_they_can_reach() {
    let (mut net, votes) = (network_of(5), &Votes::default());
    let remote = &keystores(&mut net);
    behind_nat(&mut net, &[0, 2, 3, 4], true);
    (1..3).for_each(|peer| start_peer(&mut net, peer));
    Life { net: &net, votes, remote, head: 0, slots_behind: 0 }.votes_in(1);
    votes.assert_one_a_slot();
}

#[test]
fn a_lone_node_still_votes_after_a_restart_with_a_new_peer_that_is_absent() {
    let (mut net, votes) = (network_of(1), &Votes::default());
    let remote = &keystores(&mut net);
    let lone = Life { net: &net, votes, remote, head: 0, slots_behind: 0 };
    // A node that stops while its keystores open leaves that to a thread, which keeps its lock unless the process ends.
    run(&lone, |_| {
        let has_opened = net.metric(0, "sealcast_signer_keys{state=\"signing\"}").is_some();
        has_opened && fs::metadata(net.path("node-0/known-time")).is_ok_and(|note| note.len() > 0)
    });
    let address = format!("/ip4/127.0.0.1/udp/{}", free_address().port()).parse().unwrap();
    let peer = node::identity::peer_id(&node::identity::Identity::generate());
    net.network.roster.add(chain::RosterNode::new(peer, address)).unwrap();
    net.network.save(&net.configs[0].network).unwrap();
    crate::support::forget_genesis(&net.path(""));
    Life { net: &net, votes, remote, head: 0, slots_behind: 0 }.votes_in(1);
    votes.assert_one_a_slot();
}

#[test]
fn the_operators_word_frees_signers_that_one_slow_peer_holds_back_and_the_remote_one_notes_it() {
    let (mut net, votes) = (network(), &Votes::default());
    let remote = &keystores(&mut net);
    start_the_peer(&mut net);
    let ahead = || unix_time() + 60 * net.network.spec.slot_duration();
    let confirmed = Once::new();
    run(&Life { net: &net, votes, remote, head: 0, slots_behind: -60 }, |_| {
        if net.metric(0, "sealcast_votes_not_signed_total{reason=\"ahead_of_peers\"}") > Some(0.0) {
            confirmed.call_once(|| assert!(KEYS.iter().all(|key| votes.of(*key).is_empty())));
            node::known_time::confirm(&net.path("node-0"), ahead()).unwrap();
        }
        let is_noted =
            node::known_time::noted(&net.path("remote-0")) > Some(ahead() - Duration::from_secs(30));
        is_noted && KEYS.iter().all(|key| !votes.of(*key).is_empty())
    });
    assert!(confirmed.is_completed());
}

#[test]
fn a_node_whose_clock_is_far_out_reports_that_though_too_few_peers_send_it_packets() {
    let (mut net, votes) = (network_of(4), &Votes::default());
    (1..3).for_each(|peer| start_peer(&mut net, peer));
    for slots_behind in [-60, 60] {
        run(
            &Life {
                net: &net,
                votes,
                remote: &development_keys(),
                head: u32::from(slots_behind > 0),
                slots_behind,
            },
            |_| {
                net.metric(0, "sealcast_clock_skew_seconds")
                    .is_some_and(|skew| skew.round() as i64 == -slots_behind)
            },
        );
    }
}

/// A lone node and its remote signer, whose keystores have noted their votes on a machine that was so many slots behind.
fn alone_after_a_life(slots_behind: i64) -> (Testnet, Votes, signer::Settings) {
    let (mut net, votes) = (network_of(1), Votes::default());
    let remote = keystores(&mut net);
    let is_noted = |(settings, key): (&signer::Settings, ValidatorIndex)| {
        let note = signer::LastVote::read(settings.keystores.as_ref().unwrap(), &net.network.spec);
        votes.of(key).last().is_some_and(|last| json!(note)[0]["slot"] == json!(last.slot))
    };
    let life = Life { net: &net, votes: &votes, remote: &remote, head: 0, slots_behind };
    run(&life, |_| [&net.configs[0].signer, &remote].into_iter().zip(KEYS).all(is_noted));
    (net, votes, remote)
}

#[test]
fn keystores_with_no_peer_vote_once_on_an_empty_disk_whichever_life_had_the_wrong_time() {
    for [first, slots_behind] in [[-3 * SLOTS_BEHIND, 0], [0, 3 * SLOTS_BEHIND]] {
        let (net, votes, remote) = &alone_after_a_life(first);
        confirm_the_time(net, slots_behind);
        Life { net, votes, remote, head: 1, slots_behind }.votes_in(1);
        votes.assert_one_a_slot();
    }
}

/// For the second life, whatever its clock shows.
fn confirm_the_time(net: &Testnet, slots_behind: i64) {
    let behind = net.network.spec.slot_duration().as_secs_f64() * slots_behind as f64;
    let now = Duration::from_secs_f64(unix_time().as_secs_f64() - behind);
    node::known_time::confirm(&net.path("node-1"), now).unwrap();
}

#[test]
fn on_a_roster_of_one_keystores_that_have_voted_wait_for_the_time_on_an_empty_disk_and_not_on_their_own() {
    let (net, votes, remote) = &alone_after_a_life(0);
    let life = Life { net, votes, remote, head: 0, slots_behind: 0 };
    life.votes_in(1);
    let emptied = Life { head: 1, ..life };
    // A restart does not make the disk its own.
    (0..2).for_each(|_| emptied.waits_for_the_time());
    confirm_the_time(net, 0);
    emptied.votes_in(1);
}

#[test]
fn after_a_reboot_keystores_need_the_operators_word_to_vote_or_leave_only_if_they_have_no_peer() {
    for nodes in [1, 2] {
        let (mut net, votes) = (network_of(nodes), &Votes::default());
        let remote = &keystores(&mut net);
        (1..nodes as usize).for_each(|peer| start_peer(&mut net, peer));
        let life = Life { net: &net, votes, remote, head: 0, slots_behind: 0 };
        let boots = ["node-0", "remote-0"].map(|it| signer::record_dir(&net.path(it)).join("signed-in-boot"));
        run(&life, |_| boots.iter().all(|it| it.exists()));
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
        let times = boots.iter().map(|it| it.with_file_name("known-time"));
        for file in times.chain(boots.clone()).chain([net.path("node-0/known-time")]).filter(|it| it.exists())
        {
            fs::write(&file, fs::read_to_string(&file).unwrap().replace(boot.trim(), "another")).unwrap();
        }
        refuses(&mut export(&net, remote), &["rebooted", "keys confirm-time"]);
        let confirm = |folder| {
            let mut command = sealcast();
            assert!(
                command
                    .args(["keys", "confirm-time", "--data-dir"])
                    .arg(net.path(folder))
                    .status()
                    .unwrap()
                    .success()
            );
        };
        if nodes == 1 {
            (0..2).for_each(|_| life.waits_for_the_time());
            confirm("node-0");
            confirm("remote-0");
        }
        life.votes_in(2);
        assert!(exported_target(&net, remote) + 60 > net.slot());
    }
}

#[test]
fn keystores_that_cannot_keep_the_note_vote_once_after_a_fast_clock_and_a_lost_disk() {
    let (mut net, votes) = (network_of(1), &Votes::default());
    let remote = &keystores(&mut net);
    for folder in net.configs[0].signer.keystores.iter().chain(&remote.keystores) {
        // Permissions would not stop root.
        fs::create_dir(folder.join(".sealcast-last-vote")).unwrap();
    }
    let fast = Life { net: &net, votes, remote, head: 0, slots_behind: -3 * SLOTS_BEHIND };
    fast.votes_in(2);
    confirm_the_time(&net, 0);
    Life { head: 1, slots_behind: 0, ..fast }.votes_in(1);
    votes.assert_one_a_slot();
}

#[test]
fn keystores_that_move_to_another_path_without_their_note_vote_once_after_a_fast_clock_and_a_lost_disk() {
    let (net, votes, remote) = &mut alone_after_a_life(-3 * SLOTS_BEHIND);
    for folder in net.configs[0].signer.keystores.iter_mut().chain(&mut remote.keystores) {
        // Read-only ones would never have had them.
        for note in [".sealcast-last-vote", ".sealcast-last-block-or-seal"] {
            let _ = fs::remove_file(folder.join(note));
        }
        let moved = folder.with_extension("moved");
        fs::rename(std::mem::replace(folder, moved.clone()), moved).unwrap();
    }
    confirm_the_time(net, 0);
    Life { net, votes, remote, head: 1, slots_behind: 0 }.votes_in(1);
    votes.assert_one_a_slot();
}

#[test]
fn an_export_from_an_old_record_covers_what_the_keystores_signed_under_a_fast_clock() {
    let (net, votes, remote) = &alone_after_a_life(0);
    confirm_the_time(net, -1000);
    Life { net, votes, remote, head: 1, slots_behind: -1000 }.votes_in(3);
    refuses(export(net, remote).arg("--vouch"), &["lacks the last vote"]);
    assert!(exported_target(net, remote) > net.slot() + 500);
}

/// From the disk of the remote signer's first life.
fn export(net: &Testnet, remote: &signer::Settings) -> std::process::Command {
    let mut command = sealcast();
    command.current_dir(net.path("")).args(["keys", "export-history", "out.json", "--data-dir", "remote-0"]);
    command.arg("--network").arg(&net.configs[0].network).arg("--keystores").args(&remote.keystores);
    command
}

fn exported_target(net: &Testnet, remote: &signer::Settings) -> u64 {
    assert!(export(net, remote).output().unwrap().status.success());
    let history: serde_json::Value =
        serde_json::from_slice(&fs::read(net.path("out.json")).unwrap()).unwrap();
    history["data"][0]["signed_attestations"][0]["target_epoch"].as_str().unwrap().parse().unwrap()
}

#[test]
fn keystores_that_are_imported_into_another_folder_and_on_from_there_vote_once_after_a_fast_clock() {
    let (net, votes, remote) = &mut alone_after_a_life(-3 * SLOTS_BEHIND);
    for next in ["second", "third"].map(|name| net.path(name)) {
        let mut import = sealcast();
        import.args(["keys", "import"]).args(remote.keystores.replace(next.clone()));
        import.arg("--keystores").arg(next).arg("--password-file").args(&remote.password_file);
        assert!(import.output().unwrap().status.success());
    }
    confirm_the_time(net, 0);
    Life { net, votes, remote, head: 1, slots_behind: 0 }.votes_in(1);
    votes.assert_one_a_slot();
}

/// The same disks and clock are those of a signer whose last life was the first.
#[test]
#[should_panic(expected = "the export ends too early")]
fn known_issue_506_an_export_from_an_old_record_under_a_slow_clock_covers_a_vote_that_nothing_has_noted() {
    let (net, votes, remote) = &alone_after_a_life(0);
    confirm_the_time(net, -1000);
    Life { net, votes, remote, head: 1, slots_behind: -1000 }.votes_in(1);
    for place in signer::NotePlaces::of(remote.keystores.as_ref().unwrap()).all() {
        let _ = fs::remove_file(place.join(".sealcast-last-vote"));
    }
    assert!(exported_target(net, remote) > net.slot() + 500, "the export ends too early");
}
