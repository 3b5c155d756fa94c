//! What people and scripts may rely on, whatever the protocol does.

use std::process::{Child, Command, Stdio};

use super::*;
use crate::support::{exclusive, http};

const PAUSE_NODE_1: &str = "[[fault]]\nkind = \"pause\"\nat = 0\nfor = 100\nnodes = { ids = [1] }\n";

fn restart(node: &Value) -> Child {
    let command: Vec<_> = node["command"].as_array().unwrap().iter().map(|it| it.as_str().unwrap()).collect();
    Command::new(command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap()
}

#[test]
fn with_no_arguments_it_keeps_every_promise_and_cleans_up() {
    let _turn = exclusive();
    let output = sealcast().arg("devnet").output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{printed}");
    assert!(printed.contains("watch them at http://127.0.0.1:"));
    // One node is killed in slot 4 and starts again in slot 5, so only that slot may lack votes, and only those two a node.
    for slot in [0, 1, 2, 3, 4, 6, 7] {
        let nodes = if slot == 4 { 8 } else { 9 };
        let line = format!("slot  {slot}/7: {nodes}/9 nodes, coverage 100.0% (least 100.0%)");
        assert!(printed.contains(&line), "{printed}");
    }
    assert!(printed.contains("fault: crash of node ") && printed.contains("fault: restart of node "));

    let page = printed.lines().find_map(|line| line.strip_prefix("report: ")).unwrap();
    let folder = Path::new(page).parent().unwrap();
    assert_held(&report(folder), &["counting", "forwarding", "delivery", "lateness", "signing"]);
    for clause in ["durable", "barred", "same_bytes"] {
        assert_eq!(report(folder)["clauses"][clause]["verdict"], "held", "{clause}");
    }
    assert_eq!(folder.read_dir().unwrap().count(), 2, "only the two reports are left");
    std::fs::remove_dir_all(folder).unwrap();
}

#[test]
fn until_ctrl_c_the_nodes_vote_on_unrecorded_and_the_scenarios_slots_are_then_judged() {
    let _turn = exclusive();
    let mut devnet = Devnet::tiny("", &["--slots", "2", "--until-ctrl-c"]);
    let nodes = devnet.nodes();
    let recorded = |out: &Path| -> u64 {
        let folders = out.join("records").read_dir().unwrap().map(|it| it.unwrap().path());
        folders.flat_map(|it| it.read_dir().unwrap()).map(|it| it.unwrap().metadata().unwrap().len()).sum()
    };
    devnet.wait_for_line("slot  4: ");
    let before = recorded(devnet.out.path());
    assert!(devnet.output().contains("slot  4: 5/5 nodes, coverage 100.0%"));
    // What is done to the nodes from here on is no part of the verdict.
    signal(pid(&nodes[1]), Signal::KILL);
    signal(pid(&nodes[2]), Signal::KILL);
    let mut again = restart(&nodes[2]);
    devnet.wait_for_line("slot  7: ");
    assert_eq!(recorded(devnet.out.path()), before);

    signal(devnet.launcher.id(), Signal::INT);
    assert_eq!(devnet.exit_code(), Some(0));
    let report = report(devnet.out.path());
    assert_held(&report, &["counting", "forwarding", "delivery", "lateness", "signing"]);
    assert!(report["slots"] == 2 && again.wait().unwrap().success());
    assert!(nodes.iter().all(|node| state(pid(node)).is_none()));
}

#[test]
fn no_node_outlives_the_launcher_however_that_ends() {
    let _turn = exclusive();
    let endings = [Signal::INT, Signal::TERM, Signal::KILL].map(|it| (it, Devnet::tiny(PAUSE_NODE_1, &[])));
    for (ending, mut devnet) in endings {
        // One node is paused, and one is no child of the launcher's.
        let nodes = devnet.nodes();
        signal(pid(&nodes[2]), Signal::KILL);
        let mut stranger = restart(&nodes[2]);
        devnet.wait_for_line("node 2 was started again");
        wait_until("the pause", || state(pid(&nodes[1])) == Some('T'));

        signal(devnet.launcher.id(), ending);
        assert_ne!(devnet.exit_code(), Some(0));
        let pids: Vec<_> = nodes.iter().map(pid).chain([stranger.id()]).collect();
        wait_until("every node to end", || pids.iter().all(|pid| state(*pid).is_none()));
        stranger.wait().unwrap();
    }
}

#[test]
#[ignore = "long"]
fn a_script_may_kill_a_node_and_start_it_again() {
    let _turn = exclusive();
    let mut devnet = Devnet::tiny("", &["--slots", "6"]);
    let node = devnet.nodes().remove(0);
    assert_eq!(restart(&node).wait().unwrap().code(), Some(2), "it is running already");
    signal(pid(&node), Signal::KILL);
    let mut again = restart(&node);

    let health = format!("{}/eth/v1/node/health", node["api"].as_str().unwrap());
    let client = http();
    wait_until("it to be ready", || client.get(&health).send().is_ok_and(|reply| reply.status() == 200));
    assert!(devnet.passes().to_string().contains("1 of the crashes and pauses were done from outside"));
    assert!(again.wait().unwrap().success());
    let outside = std::fs::read_to_string(devnet.out.path().join("records/0/outside-0000.jsonl")).unwrap();
    assert!(outside.contains(r#""refused":"double_vote""#), "its signer was asked to contradict itself");
}

#[test]
#[ignore = "long"]
fn a_restart_that_is_quicker_than_the_launchers_eye_is_still_a_new_life() {
    let _turn = exclusive();
    let mut devnet = Devnet::tiny("", &["--slots", "3"]);
    let nodes = devnet.nodes();
    // Each has voted by now, and its next life counts those votes again at once.
    devnet.wait_for_line("slot  1/");
    let restarted = nodes[..3].iter().map(|node| {
        signal(pid(node), Signal::KILL);
        restart(node)
    });
    let restarted: Vec<_> = restarted.collect();
    assert_held(&devnet.passes(), &["counting", "forwarding", "signing"]);
    for mut node in restarted {
        assert!(node.wait().unwrap().success());
    }
}

#[test]
fn a_node_that_vanishes_for_good_fails_the_run() {
    let _turn = exclusive();
    let mut devnet = Devnet::tiny("", &["--slots", "2"]);
    signal(pid(&devnet.nodes()[3]), Signal::KILL);
    assert_eq!(devnet.exit_code(), Some(1));
}

#[test]
fn the_network_is_as_slow_as_the_scenario_says_and_an_expectation_can_fail() {
    let _turn = exclusive();
    let far =
        "[network]\nregions = { far = 1.0 }\nrtt_ms = { far-far = 200 }\n[expect]\n\"settle_ms.p50\" = 95\n";
    let mut devnet = Devnet::tiny(far, &["--slots", "2"]);
    assert_eq!(devnet.exit_code(), Some(1));
    assert!(report(devnet.out.path())["settle_ms"]["p50"].as_f64() > Some(95.0));
}

#[test]
fn a_wrong_key_is_named_with_its_line() {
    let mut devnet = Devnet::tiny("[votes]\nabsnet = 0.1\n", &[]);
    assert_eq!(devnet.exit_code(), Some(2));
    assert!(["line 12", "absnet", "absent"].iter().all(|word| devnet.output().contains(word)));
}
