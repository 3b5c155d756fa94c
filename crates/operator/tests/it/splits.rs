//! What a node says of validators that it may not hear, and that it still answers when only a few nodes are gone.

mod elsewhere;
mod large;
mod refused;
mod witnessed;

use std::time::Duration;

use bls::SecretKey;
use node::datagrams::Setup;
use node::identity::{self, Identity};
use protocol::wire::{Delivery, Frame, Item, Mark, Subject};
use rustix::process::Signal;
use serde_json::{Value, json};
use types::{AttestationData, Hash256, NodeId, Seat, Seats, Slot, ValidatorIndex};

use crate::answers::{has_voted, liveness, post_vote};
use crate::own_chain::{CHAIN, fed_from_outside, post_slot, tell, tell_epochs};
use crate::signer::{held, without_keys};
use crate::support::{unix_time, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

/// Leaves a proof 1.5 s to be sent and checked, which is twice as long as a node may stand still in a witnessed slot.
const ROOMY_SLOT_MS: u64 = 6000;

/// Each node is the operator of three validators. Only validator 0 votes, through node 0.
fn network(nodes: u32) -> Testnet {
    let mut net = without_keys(Shape { nodes, validators: 3 * nodes, committees: 1, ..Shape::default() });
    net.configs[0].signer.interop_keys = [ValidatorIndex(0)].into_iter().collect();
    net
}

/// Gives `ours` a network file of this name, with addresses for `theirs` at which nobody listens.
pub(crate) fn misdirect(net: &mut Testnet, name: &str, ours: &[usize], theirs: &[usize]) {
    let (mut network, file) = (net.network.clone(), net.path(name));
    for &node in theirs {
        let mut entry = network.roster.nodes()[node].clone();
        entry.address = format!("/ip4/127.0.0.1/udp/{}", 1 + node).parse().unwrap();
        network.roster.upsert(entry);
    }
    network.save(&file).unwrap();
    ours.iter().for_each(|node| net.configs[*node].network = file.clone());
}

/// Starts the two sides of a split.
fn start_apart(net: &mut Testnet, cut: &[usize]) {
    let rest = Vec::from_iter((0..net.configs.len()).filter(|node| !cut.contains(node)));
    misdirect(net, "cut.toml", cut, &rest);
    misdirect(net, "rest.toml", &rest, cut);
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

/// Gives the slot of which node 1 said so.
fn wait_for_a_plain_no(net: &Testnet, validator: u32) -> u64 {
    wait_for("a plain answer", || {
        Some(net.slot()).filter(|it| has_voted(net, *it, validator) == [Some(false); 3])
    })
}

/// Why node 1's `liveness` does not say whether the validator has voted.
fn why_unknown(net: &Testnet, slot: u64, validator: u32) -> String {
    assert_eq!(has_voted(net, slot, validator)[..2], [None; 2], "it answered for validator {validator}");
    let path = format!("/eth/v1/validator/liveness/{slot}");
    net.post(1, &path, None, &json!([validator.to_string()])).unwrap().1["message"].to_string()
}

/// In a slot in which only node 0's silence keeps node 1 from calling validator 3 idle.
fn assert_node_0_is_awaited_for_any_key_and_named_as_the_operator_of_its_own(net: &Testnet) {
    let slot = wait_for("a slot in which nothing else is lacking", || {
        Some(net.slot().max(1))
            .filter(|it| why_unknown(net, *it, 3).contains("node 0 does not answer and may be running"))
    });
    let why = why_unknown(net, slot, 0);
    assert!(why.contains("operator of validator 0") && why.contains("--stopped-node 0"), "{why}");
    assert_eq!([0, 3].map(|validator| has_voted(net, slot, validator)), [[None; 3]; 2]);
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
fn a_key_that_is_unknown_hides_no_live_one() {
    // With one of three down, nobody can be called idle.
    let mut net = network(3);
    (0..2).for_each(|node| net.start(node));
    let slot =
        wait_for("a vote", || net.slot().checked_sub(1).filter(|slot| held(&net, 1, *slot) == Some(1)));
    let ask = |keys| net.post(1, &format!("/eth/v1/validator/liveness/{slot}"), None, &keys).unwrap();
    assert_eq!(ask(json!(["3"])).0, 503);
    assert_eq!(ask(json!(["3", "0"])), (200, json!({"data": [{"index": "0", "is_live": true}]})));
}

#[test]
fn a_node_with_one_of_four_down_says_who_did_not_vote_once_that_one_is_named_as_stopped() {
    let mut net = network(4);
    (1..4).for_each(|node| net.start(node));
    assert_node_0_is_awaited_for_any_key_and_named_as_the_operator_of_its_own(&net);

    net.stop(1, Signal::TERM);
    net.configs[1].stopped_nodes.push(NodeId(0));
    net.start(1);
    [3, 0].into_iter().for_each(|validator| _ = wait_for_a_plain_no(&net, validator));
}

#[test]
fn a_vote_that_the_api_refuses_is_not_denied() {
    let mut net = without_keys(Shape { nodes: 2, validators: 8, committees: 1, ..Shape::default() });
    (0..2).for_each(|node| net.start(node));
    let plain = wait_for_a_plain_no(&net, 5);
    let refuse = |path, body: serde_json::Value| assert_eq!(net.post(0, path, None, &body).unwrap().0, 400);
    let slot = wait_for("a slot of which node 1 answers", || {
        let slot = net.slot();
        assert_eq!(post_vote(&net, 0, 1, plain).unwrap().0, 400);
        refuse("/sealcast/v1/batches", json!(crate::api::batch_in(&net, plain - 1, &[2, 3])));
        let data = net.network.development.value(&net.network.spec, types::Slot(slot), 0);
        let root = bls::Message::hash(net.network.spec.vote_root(&data));
        let signature = bls::SecretKey::interop(4).sign(&root).into();
        let unseated = types::SingleAttestation { committee_index: 1, attester_index: 4, data, signature };
        refuse("/eth/v2/beacon/pool/attestations", json!([unseated]));
        (net.slot() == slot && has_voted(&net, slot, 5) == [Some(false); 3]).then_some(slot)
    });
    assert_eq!([1, 2, 3, 4].map(|validator| has_voted(&net, slot, validator)), [[None; 3]; 4]);
}

#[test]
fn an_operator_that_has_left_the_roster_and_kept_its_validators_must_answer_for_them() {
    let mut net = network(3);
    let left = chain::RosterNode { active: false, ..net.network.roster.nodes()[2].clone() };
    net.network.changes.push(chain::RosterChange {
        epoch: 1,
        operators: Vec::new(),
        nodes: vec![chain::NumberedNode::new(NodeId(2), left)],
        ..Default::default()
    });
    net.network.spec.genesis_time -= 10;
    net.network.save(&net.configs[0].network).unwrap();
    (0..2).for_each(|node| net.start(node));
    let slot = wait_for_a_plain_no(&net, 3);
    assert_eq!(has_voted(&net, slot, 6)[..2], [None; 2]);
    net.start(2);
    wait_for_a_plain_no(&net, 6);
}

/// Nodes 1 and 3 have roster addresses at which nobody listens, as behind NAT, so neither can reach the other.
/// Nodes 1 and 3 have no inbound port, and the first has heard from the second.
fn asked_behind_nat(nodes: u32) -> Testnet {
    let mut net =
        without_keys(Shape { nodes, builders: 1, validators: 3 * nodes, committees: 1, ..Shape::default() });
    for node in [1, 3] {
        let mut entry = net.network.roster.nodes()[node].clone();
        entry.address = format!("/ip4/127.0.0.1/udp/{node}").parse().unwrap();
        net.network.roster.upsert(entry);
        net.configs[node].inbound_port = false;
    }
    net.network.save(&net.configs[0].network).unwrap();
    net.configs[3].signer.interop_keys = [ValidatorIndex(10)].into_iter().collect();
    (0..nodes as usize).for_each(|node| net.start(node));
    wait_for_a_plain_no(&net, 9);
    net
}

#[test]
fn a_node_with_no_inbound_port_hears_from_an_operator_that_has_none_either() {
    asked_behind_nat(4);
}

#[test]
fn a_builder_hears_from_an_operator_that_has_no_inbound_port() {
    let mut net = asked_behind_nat(7);
    net.start(7);
    wait_for("the builder's plain answer", || {
        let path = format!("/eth/v1/validator/liveness/{}", net.slot() - 1);
        (net.post(7, &path, None, &json!(["9"]))?.1["data"][0]["is_live"] == false).then_some(())
    });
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
    // Or it would answer for no key at all.
    net.configs[1].stopped_nodes = vec![NodeId(0), NodeId(7)];
    start_apart(&mut net, &[0, 7]);
    wait_for_a_plain_no(&net, 3);
    assert_node_1_denies_no_vote(&net, 3);
}

#[test]
fn the_larger_side_says_nothing_of_a_validator_that_an_edit_has_moved_to_a_row_that_it_has_lost() {
    // Nodes 0 and 7 are one row of four. Validator 9 was node 3's, and of node 0's, validator 0 is now node 3's
    // and validator 1 is node 1's, which is asked.
    let mut net = network(8);
    net.network.protocol = "row_size = 2\nmergers = 1".parse().unwrap();
    for (node, region) in ["a", "b", "b", "c", "c", "d", "d", "a"].into_iter().enumerate() {
        let entry = net.network.roster.nodes()[node].clone();
        net.network.roster.upsert(chain::RosterNode { region: Some(region.into()), ..entry });
    }
    let moved = |(validator, node)| chain::OperatorRun {
        first: ValidatorIndex(validator),
        count: 1,
        node: NodeId(node),
    };
    let operators = [(0, 3), (1, 1), (9, 0)].map(moved).into();
    net.network.changes.push(chain::RosterChange { epoch: 1, operators, ..Default::default() });
    net.configs[1].stopped_nodes = vec![NodeId(0), NodeId(7)];
    start_apart(&mut net, &[0, 7]);
    let slot = wait_for("a plain answer", || {
        Some(net.slot().max(1)).filter(|slot| has_voted(&net, *slot, 3) == [Some(false); 3])
    });
    assert_eq!([0, 1, 9].map(|validator| has_voted(&net, slot, validator)), [[None; 3]; 3]);
}

/// Starts four nodes, of which node 0 has another network file.
fn start_with_a_stale_file(net: &mut Testnet) {
    let (mut stale, file) = (net.network.clone(), net.path("stale.toml"));
    let entry = stale.roster.nodes()[3].clone();
    stale.roster.upsert(chain::RosterNode { region: Some("other".into()), ..entry });
    stale.save(&file).unwrap();
    net.configs[0].network = file;
    (0..4).for_each(|node| net.start(node));
    wait_for("a vote", || held(net, 0, net.slot().saturating_sub(1)).filter(|votes| *votes == 1));
    wait_for("word of the other file", || net.logged(1, "a peer's network file differs").pop());
}

/// Node 1 has seen the whole of three slots, and so denies nothing only because node 0 is known to be running.
fn assert_node_1_denies_nothing(net: &Testnet, validator: u32) {
    for _ in 0..3 {
        wait_for("a witnessed slot with its vote", || {
            let slot = net.slot();
            let answers = has_voted(net, slot, validator);
            (has_seen_all_of(net, slot) && held(net, 0, slot) == Some(1)).then(|| {
                assert_eq!(answers, [None; 3], "it denied a vote that it could not hear");
                assert!(!is_witnessed(net, slot), "it takes its part for the whole");
            })
        });
    }
}

/// Only then does node 1 say more of its own validator 3, which votes nowhere, than that it did not see the slot.
fn has_seen_all_of(net: &Testnet, slot: u64) -> bool {
    let reply = net.get(1, &format!("/sealcast/v1/votes/{slot}?id=3")).unwrap().1;
    assert!(!reply.contains("\"missed\""), "it said that a key which may run at node 0 missed its duty");
    reply.contains("start no second signer")
}

fn is_witnessed(net: &Testnet, slot: u64) -> bool {
    let slots: Value = serde_json::from_str(&net.get(1, "/sealcast/v1/slots").unwrap().1).unwrap();
    let is_it = |it: &Value| it["slot"] == slot && it["witnessed"] == true;
    let served = net.get(1, &format!("/sealcast/v1/aggregates/{slot}")).unwrap().1;
    slots["data"].as_array().unwrap().iter().any(is_it) || served.contains("\"witnessed\":true")
}

#[test]
fn nothing_is_denied_of_the_validators_of_a_node_that_runs_with_another_network_file() {
    let mut net = network(4);
    start_with_a_stale_file(&mut net);
    assert_node_1_denies_nothing(&net, 0);
    let missed = || net.metric(1, "sealcast_missed_duties_total").unwrap();
    let before = missed();
    assert_node_1_denies_no_vote(&net, 10);
    wait_for("an alert for its own validators all the same", || (missed() > before).then_some(()));

    // The refusal ends with its cause.
    net.stop(0, Signal::KILL);
    net.configs[0].network = net.configs[1].network.clone();
    net.start(0);
    wait_for_a_plain_no(&net, 3);
}

#[test]
fn nothing_is_denied_of_validators_with_no_operator_while_a_node_runs_with_another_network_file() {
    let mut net = network(4);
    // Validator 0 loses its operator, and still votes through node 0.
    net.network.registry.operators.remove(0);
    net.network.save(&net.configs[0].network).unwrap();
    start_with_a_stale_file(&mut net);
    assert_node_1_denies_nothing(&net, 0);
    assert_node_1_denies_no_vote(&net, 10);

    // The refusal ends with its cause, also for validator 1, which has no operator either.
    net.stop(0, Signal::KILL);
    net.configs[0].network = net.configs[1].network.clone();
    net.start(0);
    [3, 1].into_iter().for_each(|validator| _ = wait_for_a_plain_no(&net, validator));
}

#[test]
fn a_key_on_a_spare_with_another_network_file_is_not_denied_nor_after_a_restart() {
    let mut net = network(4);
    // Its operator is node 3.
    net.configs[0].signer.interop_keys = [ValidatorIndex(9)].into_iter().collect();
    start_with_a_stale_file(&mut net);
    assert_node_1_denies_nothing(&net, 9);
    net.stop(1, Signal::KILL);
    net.start(1);
    assert_node_1_denies_nothing(&net, 9);
}

#[test]
fn a_node_that_is_cut_off_is_not_taken_for_one_that_is_down() {
    let mut net = network(4);
    start_apart(&mut net, &[0]);
    for _ in 0..5 {
        assert_node_0_is_awaited_for_any_key_and_named_as_the_operator_of_its_own(&net);
    }
}

/// Validator 0 votes through a node that the others cannot hear. `answers` are node 1's in a slot that it witnessed.
/// A busy machine may let a slot end before the proof is checked, but from then on none may be denied. Returns how many were.
fn assert_a_proof_stops_the_denials(mut answers: impl FnMut() -> [Option<bool>; 3]) -> usize {
    let denied = (0..5).position(|_| answers() == [None; 3]).expect("it denied a vote through a stranger");
    (0..3).for_each(|_| assert_eq!(answers(), [None; 3], "it denied a vote that had been proved"));
    denied
}

/// One denial can end a watch, so only a busy machine excuses it, and not in one new network after another.
fn assert_the_first_slot_is_proved(mut denials_in_a_new_network: impl FnMut() -> usize) {
    assert!((0..4).any(|_| denials_in_a_new_network() == 0), "it always denied the first vote");
}

/// Of a slot in which validator 0 voted through `node`, and node 1 gave a plain "no" for the idle validator 3.
fn answers_for_a_vote_through(net: &Testnet, node: usize) -> [Option<bool>; 3] {
    wait_for("a witnessed slot with its vote", || {
        let slot = net.slot();
        let is_witnessed = has_voted(net, slot, 3) == [Some(false); 3];
        (is_witnessed && held(net, node, slot) == Some(1)).then(|| has_voted(net, slot, 0))
    })
}

/// Only node 0 has the file that adds it to the roster, or lacks the one that took it off.
#[test]
fn a_node_that_missed_the_file_which_added_another_does_not_deny_its_votes() {
    assert_the_first_slot_is_proved(|| {
        let mut net = network(4);
        let (mut older, file) = (net.network.clone(), net.path("older.toml"));
        let entry = older.roster.nodes()[0].clone();
        older.roster.upsert(chain::RosterNode { active: false, ..entry });
        older.save(&file).unwrap();
        net.configs[1..].iter_mut().for_each(|config| config.network = file.clone());
        // With no other votes, that one would leave the whole slot unwitnessed.
        net.configs[2].signer.interop_keys = (6..9).map(ValidatorIndex).collect();
        (0..4).for_each(|node| net.start(node));
        assert_a_proof_stops_the_denials(|| answers_for_a_vote_through(&net, 0))
    });
}

/// Of four nodes, only these have the file that adds them to the roster. Node 1 is not among them, and has votes.
fn with_an_island(island: &[usize], slot_ms: u64) -> Testnet {
    let mut net = network(4);
    net.network.spec.slot_ms = slot_ms;
    net.network.save(&net.configs[0].network).unwrap();
    let (mut older, file) = (net.network.clone(), net.path("older.toml"));
    for &node in island {
        let entry = older.roster.nodes()[node].clone();
        older.roster.upsert(chain::RosterNode { active: false, ..entry });
    }
    older.save(&file).unwrap();
    (0..4).filter(|node| !island.contains(node)).for_each(|node| net.configs[node].network = file.clone());
    net.configs[1].signer.interop_keys = (4..8).map(ValidatorIndex).collect();
    net
}

#[test]
fn two_nodes_that_the_others_roster_lacks_prove_their_votes_though_they_answer_each_other() {
    let mut net = with_an_island(&[0, 3], 1000);
    [0, 3].into_iter().for_each(|node| net.start(node));
    // From here on, each shows the other's votes.
    wait_for("a shared vote", || held(&net, 3, net.slot().saturating_sub(1)).filter(|votes| *votes == 1));
    [1, 2].into_iter().for_each(|node| net.start(node));
    assert_a_proof_stops_the_denials(|| answers_for_a_vote_through(&net, 0));
}

#[test]
fn nodes_that_are_most_of_their_own_roster_prove_their_votes() {
    let mut net = with_an_island(&[0, 2, 3], ROOMY_SLOT_MS);
    [0, 2, 3].into_iter().for_each(|node| net.start(node));
    // While they start, or on a busy machine, they lack a quorum and send a proof for that. A restart forgets it.
    for _ in 0..3 {
        net.start(1);
        let answers = answers_for_a_vote_through(&net, 0);
        assert!(!answers.contains(&Some(false)), "it denied a vote on an island");
        net.stop(1, Signal::KILL);
    }
}

#[test]
fn a_key_on_a_stranger_with_another_network_file_is_not_denied_nor_after_a_restart() {
    let mut net =
        without_keys(Shape { nodes: 2, builders: 1, validators: 6, committees: 1, ..Shape::default() });
    net.configs[0].signer.interop_keys = (4..6).map(ValidatorIndex).collect();
    net.configs[2].signer.interop_keys = [ValidatorIndex(0)].into_iter().collect();
    let (mut stale, file) = (net.network.clone(), net.path("stale.toml"));
    stale.protocol = "mergers = 1".parse().unwrap();
    stale.save(&file).unwrap();
    net.configs[2].network = file;
    (0..3).for_each(|node| net.start(node));
    for _ in 0..2 {
        assert_a_proof_stops_the_denials(|| answers_for_a_vote_through(&net, 2));
        net.stop(1, Signal::KILL);
        net.start(1);
    }
}

/// The stranger has no key. It has an old vote of validator 0, and validator 1's signatures under validator 0's name.
#[test]
fn a_stranger_that_proves_counted_votes_or_false_ones_holds_up_no_watch() {
    let mut net = without_keys(Shape { nodes: 2, validators: 6, committees: 1, ..Shape::default() });
    net.configs[0].signer.interop_keys = (4..6).map(ValidatorIndex).collect();
    (0..2).for_each(|node| net.start(node));
    let config = Setup::guest(&Identity::generate(), &net.network).unwrap().config;
    let mut socket = net::Socket::bind(([127, 0, 0, 1], 0).into(), config, Default::default()).unwrap();
    let key = net::PublicKey(identity::public_key(&net.network.roster.nodes()[1].peer_id).unwrap());
    let address = net.configs[1].listen.map(|it| it.to_string());
    socket.set_roster(&[net::Contact { node: NodeId(1), key, address }]).unwrap();
    let mut prove = |slot: u64, signer: u32, named: u32| {
        let data = AttestationData { slot: Slot(slot), ..Default::default() };
        let signature =
            SecretKey::interop(signer).sign(&bls::Message::hash(net.network.spec.vote_root(&data)));
        let proof =
            [&slot.to_le_bytes()[..], &[0; 120], &signature.to_bytes(), &[0, 1], &named.to_be_bytes()];
        socket.send_proof(NodeId(1), &proof.concat(), Duration::from_secs(1)).unwrap();
        socket.wait(Duration::from_millis(50), &mut Default::default()).unwrap();
        while socket.poll_event().is_some() {}
    };
    wait_for_a_plain_no(&net, 0);
    let old = wait_for("a last vote of validator 0", || {
        Some(net.slot()).filter(|slot| post_vote(&net, 1, 0, *slot).is_some_and(|(status, _)| status == 200))
    });
    // A true one follows them, and shows that they were read.
    wait_for("a slot with a doubt of validator 2", || {
        let slot = net.slot().max(old + 3);
        net.wait_for_slot(slot);
        for (slot, signer, named) in [(old, 0, 0), (slot + 3, 0, 0), (slot, 1, 0), (slot, 2, 2)] {
            prove(slot, signer, named);
        }
        let is_witnessed = has_voted(&net, slot, 3) == [Some(false); 3];
        assert!(!is_witnessed || has_voted(&net, slot, 0) == [Some(false); 3], "it took a stranger's word");
        (is_witnessed && has_voted(&net, slot, 2) == [None; 3]).then_some(())
    });
}

/// Node 1's chain has another head than node 0's, through which validator 0 votes. Validator 1 votes nowhere. Tells one
/// slot, and gives it if that vote was timely.
fn slot_on_two_forks(net: &Testnet) -> Option<u64> {
    let slot = net.slot() + 1;
    net.wait_for_slot(slot);
    tell(net, &[1], Some(slot), &[]);
    tell_epochs(net, &[0], Some(slot), &[]);
    let ours = CHAIN.value(&net.network.spec, Slot(slot), 0);
    let other = AttestationData { beacon_block_root: Hash256::repeat_byte(1), ..ours.clone() };
    post_slot(net, 0, &json!({"slot": slot.to_string(), "values": [other, ours]}));
    has_voted(net, slot, 0);
    let fate: Value =
        serde_json::from_str(&net.get(0, &format!("/sealcast/v1/votes/{slot}?id=0"))?.1).ok()?;
    (fate["data"][0]["submitted_ms"].as_u64()? < 333).then_some(slot)
}

#[test]
fn a_node_with_another_head_does_not_deny_the_votes_that_it_cannot_check() {
    // With few such votes it still answers for the others, and with many for nobody.
    for (our_keys, of_the_idle) in [(2..8, Some(false)), (2..3, None)] {
        let mut net = fed_from_outside(Shape { nodes: 2, validators: 8, committees: 1, ..Shape::default() });
        for (config, keys) in net.configs.iter_mut().zip([0..1, our_keys]) {
            config.signer.interop_keys = keys.map(ValidatorIndex).collect();
        }
        (0..2).for_each(|node| net.start(node));
        net.wait_for_slot(0);
        for _ in 0..3 {
            wait_for("a slot with the expected answer", || {
                let slot = slot_on_two_forks(&net)?;
                assert_eq!(
                    has_voted(&net, slot, 0),
                    [None; 3],
                    "it answered for a vote that it could not check"
                );
                (has_voted(&net, slot, 1) == [of_the_idle; 3]).then_some(())
            });
        }
    }
}

#[test]
fn a_validator_that_was_heard_on_another_fork_is_not_denied_in_later_slots() {
    let mut net = fed_from_outside(Shape { nodes: 2, validators: 8, committees: 1, ..Shape::default() });
    for (config, keys) in net.configs.iter_mut().zip([0..1, 2..8]) {
        config.signer.interop_keys = keys.map(ValidatorIndex).collect();
    }
    (0..2).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    wait_for("a witnessed slot on two forks", || {
        (has_voted(&net, slot_on_two_forks(&net)?, 1) == [Some(false); 3]).then_some(())
    });
    // Node 0 gets no more heads, so node 1 is sent no more votes of validator 0, as if they stayed on their fork.
    let slot = wait_for("a witnessed slot without them", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(&net, &[1], Some(slot), &[]);
        tell_epochs(&net, &[0], Some(slot), &[]);
        (has_voted(&net, slot, 1) == [Some(false); 3]).then_some(slot)
    });
    assert_eq!(has_voted(&net, slot, 0), [None; 3], "it took that silence for no vote");
}

/// Validator 0 votes through node 2, which alone has that head. Gives what node 1 then says of it.
fn answers_for_a_small_fork(net: &Testnet, others: &[usize]) -> [Option<bool>; 3] {
    wait_for("a witnessed slot with its vote", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(net, others, Some(slot), &[]);
        tell_epochs(net, &[2], Some(slot), &[]);
        let ours = CHAIN.value(&net.network.spec, Slot(slot), 0);
        let other = AttestationData { beacon_block_root: Hash256::repeat_byte(1), ..ours.clone() };
        let values = json!({"slot": slot.to_string(), "values": [other, ours]});
        post_slot(net, 2, &values);
        let is_witnessed = has_voted(net, slot, 1) == [Some(false); 3];
        let fate: Value =
            serde_json::from_str(&net.get(2, &format!("/sealcast/v1/votes/{slot}?id=0"))?.1).ok()?;
        (is_witnessed && fate["data"][0]["submitted_ms"].is_u64()).then(|| has_voted(net, slot, 0))
    })
}

#[test]
fn a_node_that_is_sent_no_vote_of_a_small_fork_learns_of_it_by_asking_and_again_after_a_restart() {
    let shape = Shape { nodes: 1, builders: 2, validators: 8, committees: 1, slot_ms: 3000 };
    let (mut net, key) = (fed_from_outside(shape), Identity::generate());
    for (config, keys) in net.configs.iter_mut().zip([2..8, 0..0, 0..1]) {
        config.signer.interop_keys = keys.map(ValidatorIndex).collect();
    }
    let file = net.path("named.key");
    identity::save(&key, net.configs[2].identity.insert(file)).unwrap();
    net.configs[0].guests.named.push(identity::peer_id(&key));
    (0..3).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    for _ in 0..2 {
        assert_eq!(answers_for_a_small_fork(&net, &[0, 1]), [None; 3], "it denied a vote on a small fork");
        net.stop(1, Signal::KILL);
        net.start(1);
    }
}

/// Two roster nodes with so many places for strangers, and a builder, which is a stranger to them.
fn with_a_stranger(places: usize) -> Testnet {
    let shape = Shape { nodes: 2, builders: 1, validators: 8, committees: 1, slot_ms: ROOMY_SLOT_MS };
    let mut net = fed_from_outside(shape);
    for (config, keys) in net.configs.iter_mut().zip([2..4, 4..8, 0..1]) {
        config.signer.interop_keys = keys.map(ValidatorIndex).collect();
        config.guests.max_guests = places;
    }
    (0..3).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    net
}

#[test]
fn a_vote_on_a_fork_that_no_roster_peer_sends_is_not_denied() {
    let net = with_a_stranger(32);
    for _ in 0..4 {
        assert_eq!(answers_for_a_small_fork(&net, &[0, 1]), [None; 3], "it denied a vote on a small fork");
    }
}

#[test]
fn a_member_s_vote_on_a_fork_is_not_denied_where_strangers_find_no_place() {
    let answers = answers_for_a_small_fork(&with_a_stranger(0), &[0, 1]);
    assert!(!answers.contains(&Some(false)), "it denied a vote on a small fork");
}

/// The test plays the roster's one node, which answers probes, names no voter and sends no total. Until 0.7 of a slot it agrees that
/// nobody has voted. Then it goes on so, or its replies are lost, or they are until 0.92 and then show a vote.
#[test]
fn a_builder_denies_no_vote_if_it_is_shown_more_at_the_end_of_a_slot_or_is_shown_nothing() {
    let mut net = without_keys(Shape { nodes: 1, builders: 1, validators: 8, committees: 1, slot_ms: 4000 });
    let key = identity::load(net.configs[0].identity.as_ref().unwrap()).unwrap();
    let config = Setup::guest(&key, &net.network).unwrap().config;
    let mut socket = net::Socket::bind(net.configs[0].listen.unwrap(), config, Default::default()).unwrap();
    net.start(1);
    let (spec, mut payloads) = (net.network.spec.clone(), net::Batch::default());
    let mut serve = move || {
        socket.wait(Duration::from_millis(20), &mut payloads).unwrap();
        while let Some(event) = socket.poll_event() {
            if let net::Event::Inquiry(from, net::Inquiry::Question(question)) = event {
                let nobody = [&question[..13], &[1], &[0xff; 4]].concat();
                let _ = socket.send_inquiry(from, net::Inquiry::Answer(nobody), Duration::from_millis(50));
            }
        }
        for (from, frame) in payloads.iter() {
            let Frame { slot, items } = Frame::decode(frame).unwrap();
            let millis = unix_time().saturating_sub(spec.slot_start(slot)).as_millis();
            let reply = |item| match (item, slot.0 % 3, millis) {
                (Item::Probe(number), ..) => Some(Item::Ack(number)),
                (Item::Digest(salt, _), 0, _) | (Item::Digest(salt, _), _, ..2800) => {
                    Some(Item::Digest(salt | 1 << 15, Vec::new()))
                }
                (Item::Digest(salt, _), 2, 3680..) => {
                    Some(Item::Digest(salt | 1 << 15, vec![Mark { count: 1, hash: 0 }]))
                }
                _ => None,
            };
            let frame = Frame { slot, items: items.into_iter().filter_map(reply).collect() }.encode();
            let _ = socket.send(from.peer, &frame, net::Priority::Normal, Duration::from_millis(50));
        }
    };
    std::thread::scope(|scope| {
        let asker = scope.spawn(|| {
            let slot = wait_for("a plain answer", || {
                Some(net.slot().next_multiple_of(3))
                    .filter(|slot| has_voted(&net, *slot, 0) == [Some(false); 3])
            });
            [1, 2].map(|later| has_voted(&net, slot + later, 0))
        });
        while !asker.is_finished() {
            serve();
        }
        assert_eq!(asker.join().unwrap(), [[None; 3]; 2]);
    });
}

#[test]
fn a_keys_first_vote_in_a_slots_last_moments_is_not_denied_and_leaves_no_doubt_of_later_slots() {
    let mut net = without_keys(Shape { nodes: 1, builders: 1, validators: 8, committees: 1, slot_ms: 2000 });
    (0..2).for_each(|node| net.start(node));
    let late = wait_for("a witnessed slot with a vote that the builder lacks", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        std::thread::sleep(Duration::from_millis(1900));
        // As over a long line, the vote reaches the builder after the slot's end. So short a pause is no absence.
        net.signal(1, Signal::STOP);
        let is_taken = post_vote(&net, 0, 0, slot).is_some_and(|(status, _)| status == 200);
        net.wait_for_slot(slot + 1);
        net.signal(1, Signal::CONT);
        let answers = has_voted(&net, slot, 0);
        assert!(!(is_taken && answers.contains(&Some(false))), "it denied a vote of the last moments");
        (is_taken && answers == [None; 3] && has_voted(&net, slot, 1) == [Some(false); 3]).then_some(slot)
    });
    let next = wait_for_a_plain_no(&net, 1);
    assert!(next > late && has_voted(&net, next, 0) == [Some(false); 3]);
}

/// Validator 0 votes through node 6, which is neither its operator nor a merger, and alone has that head.
#[test]
fn no_node_denies_a_vote_on_the_fork_of_a_node_that_it_never_deals_with() {
    let mut net = fed_from_outside(Shape { nodes: 7, validators: 14, committees: 1, ..Shape::default() });
    for (node, config) in (0..).zip(&mut net.configs) {
        let key = if node == 6 { 0 } else { 2 * node + 1 };
        config.signer.interop_keys = [ValidatorIndex(key)].into_iter().collect();
    }
    (0..7).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    let mut plain = [0; 6];
    wait_for("each node's plain answers for an idle key", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(&net, &[0, 1, 2, 3, 4, 5], Some(slot), &[]);
        tell_epochs(&net, &[6], Some(slot), &[]);
        let ours = CHAIN.value(&net.network.spec, Slot(slot), 0);
        let other = AttestationData { beacon_block_root: Hash256::repeat_byte(1), ..ours };
        post_slot(&net, 6, &json!({"slot": slot.to_string(), "values": [other]}));
        net.wait_for_slot(slot + 1);
        held(&net, 6, slot).filter(|votes| *votes == 1)?;
        for (node, plain) in plain.iter_mut().enumerate() {
            let ask = |key| {
                net.post(node, &format!("/eth/v1/validator/liveness/{slot}"), None, &json!([key])).unwrap()
            };
            assert_eq!(ask("0").0, 503, "node {node} answered for a vote that it could not check");
            *plain += u32::from(ask("2").1["data"][0]["is_live"] == false);
        }
        plain.iter().all(|answers| *answers >= 2).then_some(())
    });
}

/// The test plays a builder that is cut off from the roster. Its share lets only validator 0's vote through.
#[test]
fn a_builder_that_is_given_votes_by_a_fellow_denies_none_of_their_operators_in_that_slot() {
    let mut net =
        without_keys(Shape { nodes: 1, builders: 1, validators: 8, committees: 1, ..Shape::default() });
    // The first four have no operator on record.
    net.network.registry.operators =
        vec![chain::OperatorRun { first: ValidatorIndex(4), count: 4, node: NodeId(0) }];
    net.network.save(&net.configs[0].network).unwrap();
    let (identity, file, address) = (Identity::generate(), net.path("builder.key"), free_address());
    identity::save(&identity, net.configs[1].identity.insert(file)).unwrap();
    (net.configs[1].listen, net.configs[1].guests.meet_others) = (Some(address), true);
    (0..2).for_each(|node| net.start(node));
    wait_for_a_plain_no(&net, 1);

    let config = Setup::guest(&Identity::generate(), &net.network).unwrap().config;
    let mut socket = net::Socket::bind(([127, 0, 0, 1], 0).into(), config, Default::default()).unwrap();
    let key = net::PublicKey(identity::public_key(&identity::peer_id(&identity)).unwrap());
    socket.set_roster(&[net::Contact { node: NodeId(0), key, address: Some(address.to_string()) }]).unwrap();
    let mut plain = 0;
    wait_for("plain answers for another operator's key", || {
        let slot = wait_for("a slot in which it has counted that vote", || {
            let (spec, slot) = (&net.network.spec, Slot(net.slot()));
            let data = net.network.development.value(spec, slot, 0);
            let signature = SecretKey::interop(0).sign(&bls::Message::hash(spec.vote_root(&data))).to_bytes();
            let (value, seats) = (protocol::Value::new(data).name(), Seats::one(Seat(0)));
            let subject = Subject { committee: 0, value, seats };
            let items = vec![Item::Votes(subject, signature, protocol::Form::Single, Delivery::Urgent)];
            let (to, frame) = (net::Peer::Node(NodeId(0)), Frame { slot, items }.encode());
            let _ = socket.send(to, &frame, net::Priority::Normal, Duration::from_millis(50));
            socket.wait(Duration::from_millis(50), &mut Default::default()).unwrap();
            while socket.poll_event().is_some() {}
            (held(&net, 1, slot.0) == Some(1)).then_some(slot.0)
        });
        assert_eq!(has_voted(&net, slot, 1), [None; 3], "it took a fellow's first votes for all");
        plain += u32::from(has_voted(&net, slot, 4) == [Some(false); 3]);
        (plain == 3).then_some(())
    });
    wait_for_a_plain_no(&net, 1);
}
