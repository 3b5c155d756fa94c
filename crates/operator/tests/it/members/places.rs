//! Which node has a validator's place, as keys and signers come and go.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ::signer::keystore::{Keystore, Password, Stretch};
use serde_json::json;

use super::{REFUSED, closed_to_strangers};
use crate::own_chain::{fed_from_outside, tell};
use crate::signer::{Apart, signer_command, start_signer};
use crate::support::{http, unix_time, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

fn with_two_members() -> Testnet {
    let mut net = closed_to_strangers(Shape { builders: 2, ..Shape::default() }, 0);
    (0..3).for_each(|node| net.start(node));
    net
}

fn checks(net: &Testnet) -> Option<f64> {
    net.metric(0, "sealcast_checked_credentials_total")
}

fn was_unseated(net: &Testnet, node: usize) -> bool {
    net.logged(node, REFUSED).iter().any(|line| line["reason"] == "key_in_use")
}

/// A way to a node's API, which loses all bytes while it is cut.
fn link_to(net: &Testnet, node: usize, is_cut: &Arc<AtomicBool>) -> String {
    let (address, api, is_cut) = (free_address(), net.configs[node].api.listen, is_cut.clone());
    let listener = TcpListener::bind(address).unwrap();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten().filter(|_| !is_cut.load(Relaxed)) {
            let Ok(far) = TcpStream::connect(api) else { continue };
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let (is_cut, mut bytes) = (is_cut.clone(), [0; 4096]);
                std::thread::spawn(move || {
                    while let Ok(len @ 1..) = from.read(&mut bytes) {
                        _ = to.write_all(if is_cut.load(Relaxed) { &[] } else { &bytes[..len] });
                    }
                    to.shutdown(Shutdown::Both)
                });
            }
        }
    });
    format!("--node=http://{address}")
}

#[test]
fn a_watched_key_unseats_no_node_that_it_votes_through_but_does_one_that_it_has_left() {
    let net = with_two_members();
    let watch = || Apart(signer_command(&net, "40-40", &[2]).args(["--watch-epochs", "1"]).spawn().unwrap());
    let old = start_signer(&net, "40", &[1]);
    net.wait_for_votes(0, 0, 41);
    let early = watch();
    wait_for("the watcher's refusal", || was_unseated(&net, 2).then_some(()));
    net.wait_for_votes(0, net.slot() + 1, 41);
    drop((early, old));
    let _new = watch();
    net.wait_for_votes(0, net.slot() + 1, 41);
}

#[test]
fn a_signer_that_watches_for_a_key_leaves_the_place_with_the_node_that_it_votes_through() {
    let net = with_two_members();
    let _voter = Apart(signer_command(&net, "40", &[1, 2]).arg("--fail-over").spawn().unwrap());
    wait_for("the spare's refusal", || was_unseated(&net, 2).then_some(()));
    net.wait_for_votes(0, net.slot(), 41);
    let _watcher = Apart(signer_command(&net, "40-40", &[1]).args(["--watch-epochs", "9"]).spawn().unwrap());
    net.wait_for_votes(0, net.slot() + 5, 41);
}

#[test]
fn a_signer_with_one_key_votes_through_whichever_node_it_can_reach() {
    for lost in [1, 0] {
        let net = with_two_members();
        let is_cut = [0, 1].map(|rank| Arc::new(AtomicBool::new(rank == lost)));
        let links = [0, 1].map(|rank| link_to(&net, 1 + rank, &is_cut[rank]));
        let _signer = Apart(signer_command(&net, "40", &[]).args(links).spawn().unwrap());
        net.wait_for_votes(0, 0, 41);
        is_cut[lost].store(false, Relaxed);
        wait_for("both to show the key", || (was_unseated(&net, 1) || was_unseated(&net, 2)).then_some(()));
        is_cut[lost].store(true, Relaxed);
        net.wait_for_votes(0, net.slot() + 2, 41);
    }
}

#[test]
fn each_of_a_signers_nodes_gets_a_key_that_has_not_exited() {
    let mut net = fed_from_outside(Shape { nodes: 1, builders: 2, ..Shape::default() });
    net.configs[0].signer.interop_keys = "0-39".parse().unwrap();
    net.configs[0].guests.max_guests = 0;
    (0..3).for_each(|node| net.start(node));
    let _signer = start_signer(&net, "40-47", &[1, 2]);
    let changes = [(1, json!({"exits": ["40", "41", "42", "43", "44", "46"]}))];
    wait_for("all votes at both nodes", || {
        tell(&net, &[0, 1, 2], net.network.spec.slot_at(unix_time()).map(|slot| slot.0), &changes);
        let [first, spare] = [1, 2].map(|node| net.logged(node, "slot ended").pop());
        [first?, spare?].iter().all(|it| it["slot"].as_u64() > Some(4) && it["votes"] == 42).then_some(())
    });
}

fn with_keymanager(net: &Testnet, command: &mut Command) -> SocketAddr {
    let api = free_address();
    std::fs::write(net.path("secret"), "sesame").unwrap();
    command.args(["--keymanager-api", &api.to_string()]);
    for (flag, name) in
        [("--keystores", "keys"), ("--password-file", "secret"), ("--keymanager-token-file", "secret")]
    {
        command.arg(flag).arg(net.path(name));
    }
    api
}

fn post_key_40(api: SocketAddr) {
    let keystore = Keystore::encrypt(&bls::SecretKey::interop(40), &Password::new("sesame"), Stretch::Pbkdf2);
    let body = json!({"keystores": [json!(keystore).to_string()], "passwords": ["sesame"]});
    let post = || http().post(format!("http://{api}/eth/v1/keystores")).bearer_auth("sesame").json(&body);
    wait_for("the signer's API", || post().send().ok());
}

#[test]
fn an_import_changes_no_nodes_key() {
    let net = with_two_members();
    let mut command = signer_command(&net, "41-47", &[1, 2]);
    let api = with_keymanager(&net, command.arg("--fail-over"));
    let _signer = Apart(command.spawn().unwrap());
    (0..3).for_each(|node| _ = net.wait_for_votes(node, 0, 47));
    let before = checks(&net);
    post_key_40(api);
    net.wait_for_votes(0, net.slot() + 3, 48);
    assert_eq!(checks(&net), before);
}

#[test]
fn a_node_whose_second_signer_has_gone_turns_to_the_firsts_key_before_it_is_unseated() {
    let net = with_two_members();
    let _first = start_signer(&net, "41", &[1]);
    net.wait_for_votes(0, 0, 41);
    let second = start_signer(&net, "40", &[1]);
    net.wait_for_votes(0, 0, 42);
    let before = wait_for("the second's credential", || checks(&net).filter(|it| *it >= 2.0));
    drop(second);
    wait_for("the first's credential", || checks(&net).filter(|it| *it > before));
    let _second = start_signer(&net, "40", &[2]);
    net.wait_for_votes(0, net.slot() + 1, 42);
    assert!(!was_unseated(&net, 1));
}

#[test]
fn a_key_that_is_posted_to_a_watching_signer_makes_its_node_a_member_and_then_votes() {
    let net = with_two_members();
    let mut command = signer_command(&net, "", &[1]);
    let api = with_keymanager(&net, command.args(["--watch-epochs", "1"]));
    let _signer = Apart(command.spawn().unwrap());
    net.wait_for_votes(0, 0, 40);
    post_key_40(api);
    net.wait_for_votes(0, 0, 41);
}

#[test]
fn a_signer_whose_nodes_are_reordered_or_added_to_still_votes() {
    for keys in ["40", "40-41"] {
        let (net, votes) = (with_two_members(), 41 + u32::from(keys != "40"));
        net.wait_for_votes(0, 0, 40);
        for nodes in [&[1][..], &[2, 1], &[1, 2]] {
            let _signer = Apart(signer_command(&net, keys, nodes).arg("--fail-over").spawn().unwrap());
            net.wait_for_votes(0, net.slot() + 3, votes);
        }
    }
}
