//! The real binary's signer, inside a node and apart from one.

use std::collections::HashMap;
use std::fs;
use std::net::{Ipv4Addr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use types::{Bitlist, Slot};

use crate::support::{http, refuses, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

const ALL: u32 = 48;

/// `sealcast signer`, killed when dropped.
pub(crate) struct Apart(pub(crate) Child);

impl Drop for Apart {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub(crate) fn without_keys(shape: Shape) -> Testnet {
    let mut net = Testnet::new(shape);
    net.configs.iter_mut().for_each(|config| config.signer = ::signer::Settings::default());
    net
}

pub(crate) fn signer_command(net: &Testnet, keys: &str, nodes: &[usize]) -> Command {
    let mut command = sealcast();
    command.args(["signer", "--interop-keys", keys, "--network"]).arg(&net.configs[0].network);
    command.arg("--data-dir").arg(net.path(keys));
    nodes.iter().for_each(|&node| _ = command.arg("--node").arg(net.url(node, "")));
    command
}

pub(crate) fn start_signer(net: &Testnet, keys: &str, nodes: &[usize]) -> Apart {
    Apart(signer_command(net, keys, nodes).stderr(Stdio::null()).spawn().unwrap())
}

/// Whether a node is ready for a slot, which may not have begun.
pub(crate) fn is_prepared(net: &Testnet, node: usize, slot: u64) -> bool {
    let reply = net.get(node, &format!("/sealcast/v1/aggregates/{slot}"));
    reply.is_some_and(|(_, text)| text.contains("about to begin")) || held(net, node, slot).is_some()
}

/// The votes that a node holds for a slot now.
pub(crate) fn held(net: &Testnet, node: usize, slot: u64) -> Option<u32> {
    let reply: Value =
        serde_json::from_str(&net.get(node, &format!("/sealcast/v1/aggregates/{slot}"))?.1).ok()?;
    let count =
        |best: &Value| serde_json::from_value::<Bitlist>(best["aggregation_bits"].clone()).unwrap().count();
    if reply["code"] == 503 && reply["witnessed"] == false {
        return Some(0);
    }
    Some(reply["data"].as_array()?.iter().map(count).sum::<usize>() as u32)
}

#[test]
#[ignore = "long"]
fn killed_all_through_the_slot_onto_old_empty_and_damaged_disks_it_never_signs_twice() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 1500, ..Shape::default() });
    net.configs[0].api.signer_endpoints = true;
    let record = ::signer::record_dir(&net.configs[0].data_dir).join(::signer::RECORD_FILE);
    let (mut released, mut old_disk, mut repeats) = (HashMap::new(), Vec::new(), 0);
    for life in 0..10 {
        // Every life is shown another chain and another batcher, so whatever it signs anew differs.
        net.network.development.seed = life;
        net.network.save(&net.configs[0].network).unwrap();
        crate::support::forget_genesis(&net.path(""));
        net.start(0);
        let mut asked: Vec<(&str, u64, Value)> =
            released.values().cloned().map(|(request, _)| request).collect();
        let (mut signed_anew, mut killing) = (false, None::<Instant>);
        wait_for("this life to sign", || {
            let slot = net.slot();
            for slot in slot.saturating_sub(1)..=slot + 1 {
                let data = net.network.development.value(&net.network.spec, Slot(slot), 0);
                let seal =
                    json!({"slot": slot.to_string(), "committee_index": "0", "batcher": life.to_string()});
                asked.extend([("vote", slot, json!({ "data": data })), ("seal", slot, seal)]);
            }
            while let Some((kind, slot, mut body)) = asked.last().cloned() {
                body["validators"] = json!(["7"]);
                let (_, reply) = net.post(0, &format!("/sealcast/v1/signer/{kind}"), None, &body)?;
                asked.pop();
                let Some(signature) = reply["data"][0]["signature"].as_str() else { continue };
                let known = released.len();
                let (first, bytes) = released
                    .entry((kind, slot))
                    .or_insert(((kind, slot, body.clone()), signature.to_owned()));
                assert_eq!((&first.2, bytes.as_str()), (&body, signature), "life {life} signed twice");
                signed_anew |= kind == "vote" && released.len() > known;
                repeats += u32::from(released.len() == known);
            }
            let due = signed_anew
                .then(|| *killing.get_or_insert(Instant::now() + Duration::from_millis(life * 160)))?;
            (Instant::now() >= due).then_some(())
        });
        net.stop(0, Signal::KILL);
        let mut disk = fs::read(&record).unwrap();
        match life % 4 {
            0 => old_disk = disk,
            1 => fs::remove_dir_all(&net.configs[0].data_dir).unwrap(),
            2 => fs::write(&record, &old_disk).unwrap(),
            _ => {
                disk.iter_mut().step_by(97).for_each(|byte| *byte ^= 0x10);
                fs::write(&record, disk).unwrap();
            }
        }
    }
    assert!(repeats > 0 && released.keys().any(|(kind, _)| *kind == "seal"));
    assert_eq!(net.logged(0, "the signing record is damaged").len(), 2);
}

#[test]
fn a_signer_apart_votes_on_when_its_first_node_hangs_or_dies() {
    let mut net = without_keys(Shape::default());
    (0..3).for_each(|node| net.start(node));
    let _signer = start_signer(&net, "0-47", &[0, 1]);
    net.wait_for_votes(2, 0, ALL);
    net.signal(0, Signal::STOP);
    net.wait_for_votes(2, net.slot() + 1, ALL);
    net.signal(0, Signal::CONT);
    net.stop(1, Signal::KILL);
    net.wait_for_votes(2, net.slot() + 1, ALL);
}

#[test]
fn a_signer_that_fails_over_uses_its_spare_only_while_the_first_node_hangs_or_is_dead() {
    let mut net = without_keys(Shape { nodes: 2, ..Shape::default() });
    // Neither listens where the roster says, so they do not hear each other, and each holds only what the signer gives it.
    net.configs.iter_mut().for_each(|config| config.listen = Some((Ipv4Addr::LOCALHOST, 0).into()));
    (0..2).for_each(|node| net.start(node));
    let mut command = signer_command(&net, "0-47", &[0, 1]);
    let _signer = Apart(command.arg("--fail-over").stderr(Stdio::null()).spawn().unwrap());
    let wait_for_an_idle_spare = |net: &Testnet| {
        let mut first = net.slot() + 1;
        wait_for("a slot in which only the first node is used", || {
            let slot = net.wait_for_votes(0, first, ALL);
            first = slot + 1;
            (held(net, 1, slot) == Some(0)).then_some(())
        });
    };
    wait_for_an_idle_spare(&net);
    net.signal(0, Signal::STOP);
    net.wait_for_votes(1, net.slot() + 1, ALL);
    net.signal(0, Signal::CONT);
    wait_for_an_idle_spare(&net);
    net.stop(0, Signal::KILL);
    net.wait_for_votes(1, net.slot() + 1, ALL);
}

#[test]
fn a_signer_apart_sends_the_slots_votes_again_when_its_node_restarts() {
    let mut net = without_keys(Shape { nodes: 1, slot_ms: 600_000, ..Shape::default() });
    net.begin_in(4);
    net.start(0);
    let _signer = start_signer(&net, "0-47", &[0]);
    wait_for("the votes", || held(&net, 0, 0).filter(|&votes| votes == ALL));
    net.stop(0, Signal::KILL);
    net.start(0);
    wait_for("the votes again", || held(&net, 0, 0).filter(|&votes| votes == ALL));
}

#[test]
fn off_loopback_strangers_who_take_every_connection_and_stream_do_not_lock_out_a_signer() {
    let mut net = without_keys(Shape { nodes: 1, ..Shape::default() });
    let (api, token) = (net.configs[0].api.listen, net.path("token"));
    fs::write(&token, "sesame").unwrap();
    net.configs[0].api.token_file = Some(token.clone());
    net.configs[0].api.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
    net.start(0);
    net.wait_until_ready(0);

    // The silent ones come first, so that they and not the streams are turned out.
    let _silent: Vec<_> = (0..600).map(|_| TcpStream::connect(api).unwrap()).collect();
    let stranger = http();
    let subscribe = || stranger.get(net.url(0, "/sealcast/v1/events?topics=split")).send().unwrap();
    let streams: Vec<_> =
        std::iter::repeat_with(subscribe).take_while(|reply| reply.status() == 200).collect();
    assert_eq!(streams.len(), 64);

    let mut command = signer_command(&net, "0-47", &[0]);
    let _signer = Apart(command.arg("--token-file").arg(token).stderr(Stdio::null()).spawn().unwrap());
    net.wait_for_votes(0, 0, ALL);
}

#[test]
fn signers_that_share_keys_split_their_overlapping_batches() {
    let mut net = without_keys(Shape::default());
    (0..3).for_each(|node| net.start(node));
    let _signers = [("0-31", 0), ("16-47", 1)].map(|(keys, node)| start_signer(&net, keys, &[node]));
    // Their first slot is all singles, so the one to judge by comes later.
    let first = net.wait_for_votes(2, 0, ALL);
    net.wait_for_votes(2, first + 2, ALL);
}

#[test]
fn a_signer_inside_a_node_and_one_apart_both_learn_which_keys_they_share() {
    let mut net = without_keys(Shape::default());
    net.configs[0].signer.interop_keys = "0-31".parse().unwrap();
    (0..3).for_each(|node| net.start(node));
    let (mut command, log) = (signer_command(&net, "16-47", &[1]), net.path("apart.log"));
    command.args(["--log-format", "json"]).stderr(fs::File::create(&log).unwrap());
    let _apart = Apart(command.spawn().unwrap());

    let knows_all = |line: &Value| line["keys"] == 16;
    wait_for("the signer inside to know", || {
        net.logged(0, "RISK OF SLASHING: some keys").iter().any(knows_all).then_some(())
    });
    wait_for("the signer apart to know", || {
        let lines = fs::read_to_string(&log).unwrap();
        lines.lines().flat_map(serde_json::from_str).any(|line| knows_all(&line)).then_some(())
    });
    net.wait_for_votes(2, net.slot() + 1, ALL);
    let warnings = |node| net.logged(node, "RISK OF SLASHING: validators").len();
    wait_for("both nodes to warn", || (warnings(0) > 0 && warnings(1) > 0).then_some(()));
    assert_eq!(warnings(2), 0);
}

#[cfg(target_os = "linux")]
#[test]
fn a_signer_is_silent_while_its_disk_takes_no_writes_and_recovers_by_itself() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let mut net = without_keys(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    let plain = signer_command(&net, "0-47", &[0]);
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#]).arg(plain.get_program()).args(plain.get_args());
    let signer = Apart(command.stderr(Stdio::null()).spawn().unwrap());
    let limit_files = |current| {
        prlimit(Some(Pid::from_child(&signer.0)), Resource::Fsize, Rlimit { current, maximum: None })
    };
    net.wait_for_votes(0, 0, ALL);
    limit_files(Some(0)).unwrap();
    let silent = net.slot() + 1;
    wait_for("the slot's end", || (net.slot() > silent).then_some(()));
    assert_eq!(held(&net, 0, silent), Some(0));
    limit_files(None).unwrap();
    net.wait_for_votes(0, net.slot(), ALL);
}

#[test]
fn a_second_signer_on_one_folder_and_other_mistakes_are_refused() {
    let net = Testnet::running(Shape { nodes: 1, ..Shape::default() });
    let signer = || {
        let mut command = sealcast();
        command.args(["signer", "--network"]).arg(&net.configs[0].network);
        command.arg("--data-dir").arg(&net.configs[0].data_dir);
        command
    };
    refuses(signer().args(["--interop-keys", "0"]), &["another signer is using", "data-0"]);
    refuses(&mut signer(), &["--keystores"]);
    refuses(signer().args(["--interop-keys", "9-3"]), &["9-3", "0-99"]);
    refuses(signer().args(["--interop-keys", "0", "--node", "localhost"]), &["localhost", "http://"]);
    let message =
        refuses(signer().args(["--interop-keys", "0", "--node", "http://me:hush@host"]), &["--token-file"]);
    assert!(!message.contains("hush"));
}
