//! Homes that operators state while the network votes.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use bls::SecretKey;
use chain::stated::{Home, Unsigned};
use chain::{Roster, RosterChange, RosterNode};
use rustix::process::Signal;
use serde_json::Value;
use types::ValidatorIndex;

use crate::roster::edit;
use crate::signer::start_signer;
use crate::support::{refuses, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

/// Two rows, of which the chain knows no operator. Nodes 0 and 1 are in the west, which is row 1.
pub(crate) fn by_index(shape: Shape) -> Testnet {
    let mut net = Testnet::new(Shape { nodes: 4, ..shape });
    let located =
        |(node, region): (&RosterNode, &str)| RosterNode { region: Some(region.into()), ..node.clone() };
    let nodes = net.network.roster.nodes().iter().zip(["west", "west", "east", "east"]).map(located);
    net.network.roster = Roster::try_from(Vec::from_iter(nodes)).unwrap();
    net.network.registry.operators.clear();
    net.network.spec.homes = types::Homes::Index;
    net.network.protocol = toml::toml! { row_size = 2 };
    net.network.save(&net.configs[0].network).unwrap();
    net
}

fn state_command(data_dir: &Path, flags: &str) -> Command {
    let mut command = sealcast();
    command.args(["keys", "state-home", "--data-dir"]).arg(data_dir).args(flags.split_whitespace());
    command
}

pub(crate) fn state(data_dir: &Path, flags: &str) -> String {
    let output = state_command(data_dir, flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub(crate) fn admit_command(net: &Testnet, lines: &str, flags: &str) -> Command {
    fs::write(net.path("homes.txt"), lines).unwrap();
    let mut command = sealcast();
    command.args(["network", "admit"]).arg(&net.configs[0].network).arg(net.path("homes.txt"));
    command.args(flags.split_whitespace());
    command
}

/// Returns the first epoch in which they hold.
fn admit(net: &Testnet, lines: &str) -> u64 {
    let epoch = net.slot() + 4;
    fs::write(net.path("homes.txt"), lines).unwrap();
    edit(net, "admit", &format!("{} --from-epoch {epoch}", net.path("homes.txt").display()));
    epoch
}

/// Waits for the slot to be prepared.
pub(crate) fn homes<const N: usize>(net: &Testnet, node: usize, slot: u64, validators: [u32; N]) -> [u32; N] {
    let path = format!("/sealcast/v1/homes?slot={slot}&id={}", validators.map(|it| it.to_string()).join(","));
    let (_, body) = wait_for("the homes", || net.get(node, &path).filter(|(status, _)| *status == 200));
    let body: Value = serde_json::from_str(&body).unwrap();
    std::array::from_fn(|at| body["data"][at]["home"].as_str().unwrap().parse().unwrap())
}

fn assert_no_vote_is_lost(net: &Testnet, nodes: Range<usize>, slots: Range<u64>) {
    for (node, slot) in nodes.flat_map(|node| slots.clone().map(move |slot| (node, slot))) {
        assert_eq!(net.wait_for_votes(node, slot, 48), slot, "node {node}");
    }
}

#[test]
fn a_listed_operator_and_a_guest_state_change_and_withdraw_a_home_and_no_vote_is_lost() {
    // Node 4 is a guest, whose signer runs apart. Node 5 is away until all has been stated.
    let mut net = by_index(Shape { builders: 2, ..Shape::default() });
    net.configs[3].signer.interop_keys = "36-39".parse().unwrap();
    (0..5).for_each(|node| net.start(node));
    let _signer = start_signer(&net, "40-47", &[4]);
    let first = (0..5).map(|node| net.wait_for_votes(node, 0, 48)).max().unwrap();
    let (listed, guest, watched) =
        (net.configs[0].data_dir.clone(), net.path("40-47"), [0, 11, 12, 39, 40, 47]);

    let at_node = state(&listed, &format!("--identity {}", net.path("0.key").display()));
    let stated = admit(&net, &(at_node.clone() + &state(&guest, "--region east")));
    assert_eq!(homes(&net, 2, stated - 1, watched), [0, 0, 0, 1, 1, 1]);
    (0..5).for_each(|node| assert_eq!(homes(&net, node, stated, watched), [1, 1, 0, 1, 0, 0]));

    let changed = admit(&net, &(state(&listed, "--region east") + &state(&guest, "--withdraw")));
    refuses(&mut admit_command(&net, &at_node, "--from-epoch +9"), &["line 1", "no newer", "--after"]);
    (0..5).for_each(|node| assert_eq!(homes(&net, node, changed, watched), [0, 0, 0, 1, 1, 1]));

    let last = admit(&net, &state(&guest, "--region east"));
    assert_no_vote_is_lost(&net, 0..5, first..last + 2);
    net.stop(2, Signal::KILL);
    assert!(net.configs[2].data_dir.join("checked-homes").exists());
    for node in [2, 5] {
        net.start(node);
        net.wait_for_votes(node, net.slot(), 48);
        assert_eq!(homes(&net, node, net.slot() + 1, watched), [0, 0, 0, 1, 0, 0]);
    }
}

#[test]
fn nodes_pass_over_what_the_files_keeper_forges_or_plays_again() {
    let mut net = by_index(Shape::default());
    let signed = |seq, region: Option<&str>, validator: u32, key| {
        let home = region.map(|it| Home { node: None, region: Some(it.into()) });
        Unsigned { seq, home }
            .sign(&net.network.spec, &[(ValidatorIndex(validator), &SecretKey::interop(key))])
            .unwrap()
    };
    let old = signed(1, Some("west"), 0, 0);
    let lines = vec![
        old.clone(),
        signed(2, None, 0, 0),
        old,
        signed(1, Some("west"), 1, 2),
        signed(1, Some("west"), 2, 2),
    ];
    net.network.changes.push(RosterChange { homes: lines, ..RosterChange::default() });
    net.network.save(&net.configs[0].network).unwrap();
    (0..4).for_each(|node| net.start(node));
    for node in 0..4 {
        net.wait_for_votes(node, 0, 48);
        assert_eq!(homes(&net, node, net.slot() + 1, [0, 1, 2]), [0, 0, 1]);
        assert_eq!(net.logged(node, "stated homes are false")[0]["first_validator"], 1);
    }
}

#[test]
fn each_mistake_in_stating_a_home_is_named_and_leaves_the_file_as_it_was() {
    let mut net = by_index(Shape::default());
    let data_dir = net.configs[0].data_dir.clone();
    refuses(&mut state_command(&data_dir, "--withdraw"), &["--data-dir"]);
    refuses(&mut state_command(&data_dir, ""), &["--identity", "--region", "--withdraw"]);
    net.start(0);
    net.wait_for_votes(0, 0, 12);
    refuses(&mut state_command(&data_dir, &format!("--region {}", "e".repeat(300))), &["region", "256"]);
    node::identity::save(&node::identity::Identity::generate(), &net.path("stranger.key")).unwrap();
    let (good, before) = (state(&data_dir, "--region east"), fs::read(&net.configs[0].network).unwrap());
    for (lines, flags, cause) in [
        (state(&data_dir, "--region eats"), "--from-epoch +9", r#"nearest of {"east", "west"}"#),
        (
            state(&data_dir, &format!("--identity {}", net.path("stranger.key").display())),
            "--from-epoch +9",
            "not on the roster",
        ),
        (good[..100].into(), "--from-epoch +9", "no stated home"),
        (good, "--before-start", "--from-epoch"),
    ] {
        refuses(&mut admit_command(&net, &lines, flags), &[cause]);
    }
    assert_eq!(fs::read(&net.configs[0].network).unwrap(), before);
}

#[test]
#[ignore = "long"]
fn homes_change_under_load_while_mergers_are_killed_paused_wiped_or_told_late_and_no_vote_is_lost() {
    const ALL: u32 = 1200;
    // Nodes 1 and 3 fail. They have no keys, but node 1 is the first of a remote signer's two.
    let mut net = by_index(Shape { validators: ALL, committees: 8, slot_ms: 3000, ..Shape::default() });
    for (node, keys) in [(0, "0-399"), (2, "400-799")] {
        net.configs[node].signer.interop_keys = keys.parse().unwrap();
        net.configs[node + 1].signer = ::signer::Settings::default();
    }
    let (file, copy) = (net.configs[0].network.clone(), net.path("copy.toml"));
    let hand_out = || _ = fs::copy(&file, &copy).unwrap();
    hand_out();
    net.configs[1].network = copy.clone();
    (0..4).for_each(|node| net.start(node));
    let _signer = start_signer(&net, "800-1199", &[1, 0]);
    let first = (0..4).map(|node| net.wait_for_votes(node, 0, ALL)).max().unwrap();
    let folders = [net.configs[0].data_dir.clone(), net.configs[2].data_dir.clone(), net.path("800-1199")];
    let rounds = [
        ("killed", ["--region west", "--region east", "--region east"], [1, 0, 0]),
        ("late", ["--region east", "--region west", "--withdraw"], [0, 1, 1]),
        ("paused", ["--region west", "--region east", "--region west"], [1, 0, 1]),
        ("wiped", ["--withdraw", "--region west", "--region east"], [0, 1, 0]),
    ];
    for (fault, flags, expected) in rounds {
        let epoch = admit(&net, &String::from_iter(folders.iter().zip(flags).map(|(at, it)| state(at, it))));
        if fault != "late" {
            hand_out();
        }
        // The seals of the old homes are made, and those of the new are not.
        net.wait_for_slot(epoch - 1);
        for node in [1, 3].into_iter().filter(|_| fault != "late") {
            if fault == "paused" { net.signal(node, Signal::STOP) } else { _ = net.stop(node, Signal::KILL) }
        }
        net.wait_for_slot(epoch + 2);
        hand_out();
        for node in [1, 3] {
            match fault {
                "paused" => net.signal(node, Signal::CONT),
                "wiped" => fs::remove_dir_all(&net.configs[node].data_dir).map(|()| net.start(node)).unwrap(),
                "killed" => net.start(node),
                _ => {}
            }
        }
        (0..4).for_each(|node| assert_eq!(homes(&net, node, epoch + 4, [0, 400, 1199]), expected, "{fault}"));
        (0..4).for_each(|node| {
            assert_eq!(net.wait_for_votes(node, epoch + 4, ALL), epoch + 4, "{fault}: {node}")
        });
    }
    for (node, slot) in (first..net.slot()).flat_map(|slot| [(0, slot), (2, slot)]) {
        assert_eq!(net.wait_for_votes(node, slot, ALL), slot, "node {node}");
    }
}

#[test]
fn the_validators_of_a_node_that_has_left_can_state_a_home_but_not_pin_it() {
    let net = Testnet::new(Shape::default());
    let line = |seq| {
        let unsigned = Unsigned { seq, home: Some(Home::default()) };
        unsigned
            .sign(&net.network.spec, &[(ValidatorIndex(47), &SecretKey::interop(47))])
            .unwrap()
            .to_string()
    };
    refuses(&mut admit_command(&net, &line(1), "--from-epoch +100"), &["records its validators' operator"]);
    let leaver = net.network.roster.nodes()[2].peer_id;
    edit(&net, "remove-node", &format!("{leaver} --leave-validators --from-epoch +100"));
    refuses(&mut admit_command(&net, &line(u64::MAX), "--from-epoch +200"), &["far above"]);
    assert!(admit_command(&net, &line(1), "--from-epoch +200").status().unwrap().success());
}

#[test]
fn a_forgery_among_hundreds_of_statements_is_passed_over() {
    let mut net = by_index(Shape::default());
    let signed = |seq, validator: u32| {
        let unsigned = Unsigned { seq, home: Some(Home { node: None, region: Some("west".into()) }) };
        unsigned.sign(&net.network.spec, &[(ValidatorIndex(validator), &SecretKey::interop(0))]).unwrap()
    };
    let lines = (1..600).map(|seq| signed(seq, 0)).chain([signed(1, 1)]).collect();
    net.network.changes.push(RosterChange { homes: lines, ..RosterChange::default() });
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    wait_for("the verdict", || net.logged(0, "stated homes are false").pop());
    assert_eq!(homes(&net, 0, net.slot() + 3, [0, 1]), [1, 0]);
}
