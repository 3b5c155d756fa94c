//! What a node says of validators that it may not hear, and that it still answers when only a few nodes are gone.

use types::ValidatorIndex;

use crate::answers::{has_voted, liveness};
use crate::signer::{held, without_keys};
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

/// Each node is the operator of three validators. Only validator 0 votes, through node 0.
fn network(nodes: u32) -> Testnet {
    let mut net = without_keys(Shape { nodes, validators: 3 * nodes, committees: 1, ..Shape::default() });
    net.configs[0].signer.interop_keys = [ValidatorIndex(0)].into_iter().collect();
    net
}

/// Starts the two sides of a split. Each has addresses for the other at which nobody listens.
fn start_apart(net: &mut Testnet, cut: &[usize]) {
    let rest = Vec::from_iter((0..net.configs.len()).filter(|node| !cut.contains(node)));
    for (name, ours, theirs) in [("cut.toml", cut, &rest[..]), ("rest.toml", &rest[..], cut)] {
        let (mut network, file) = (net.network.clone(), net.path(name));
        for &node in theirs {
            let mut entry = network.roster.nodes()[node].clone();
            entry.address = format!("/ip4/127.0.0.1/udp/{}", 1 + node).parse().unwrap();
            network.roster.upsert(entry);
        }
        network.save(&file).unwrap();
        ours.iter().for_each(|node| net.configs[*node].network = file.clone());
    }
    (0..net.configs.len()).for_each(|node| net.start(node));
    wait_for("a vote", || held(net, 0, net.slot().saturating_sub(1)).filter(|votes| *votes == 1));
}

fn assert_node_1_denies_no_vote(net: &Testnet, slots: usize) {
    for slot in (net.slot()..).take(slots) {
        let is_denied = has_voted(net, slot, 0).contains(&Some(false));
        let was_cast = held(net, 0, slot) == Some(1);
        assert!(!(is_denied && was_cast), "it said of a vote beyond the split that there was none");
    }
}

fn wait_for_a_plain_no(net: &Testnet, validator: u32) {
    wait_for("a plain answer", || (has_voted(net, net.slot(), validator) == [Some(false); 3]).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_node_that_a_split_leaves_some_peers_does_not_say_who_did_not_vote() {
    let mut net = network(3);
    start_apart(&mut net, &[0]);
    assert_node_1_denies_no_vote(&net, 30);
    assert_eq!(liveness(&net, net.slot()), Some(503));
}

#[test]
fn a_node_with_one_of_four_down_says_who_did_not_vote_though_nobody_votes() {
    let mut net = network(4);
    (1..4).for_each(|node| net.start(node));
    [0, 3].into_iter().for_each(|validator| wait_for_a_plain_no(&net, validator));
}

#[test]
fn the_larger_side_of_a_split_says_nothing_of_the_validators_of_a_row_that_it_has_lost() {
    // Nodes 0 and 7 are one row of four.
    let mut net = network(8);
    net.network.protocol = "row_size = 2\nmergers = 1".parse().unwrap();
    for (node, region) in ["a", "b", "b", "c", "c", "d", "d", "a"].into_iter().enumerate() {
        let entry = net.network.roster.nodes()[node].clone();
        net.network.roster.upsert(chain::RosterNode { region: Some(region.into()), ..entry });
    }
    start_apart(&mut net, &[0, 7]);
    wait_for_a_plain_no(&net, 3);
    assert_node_1_denies_no_vote(&net, 3);
}

/// No node can pass this, and also the test with one of four down.
#[test]
#[should_panic(expected = "it said of a vote beyond the split that there was none")]
fn known_issue_01_a_node_that_is_cut_off_is_not_taken_for_one_that_is_down() {
    let mut net = network(4);
    start_apart(&mut net, &[0]);
    wait_for_a_plain_no(&net, 3);
    assert_node_1_denies_no_vote(&net, 30);
}
