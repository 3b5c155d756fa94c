//! Keys that vote through another node than their operator, or very late.

use std::time::Duration;

use bls::SecretKey;
use chain::stated::{Home, Unsigned};
use chain::{Deposit, RosterChange};
use node::{Clock, Hooks, identity};
use rustix::process::Signal;
use serde_json::json;
use types::{NodeId, SingleAttestation, Slot, ValidatorIndex};

use super::witnessed::wait_until;
use super::{misdirect, network, start_apart, wait_for_a_plain_no};
use crate::answers::{has_voted, post_vote, with_hooks};
use crate::api::batch_in;
use crate::homes::by_index;
use crate::own_chain::{CHAIN, fed_from_outside, tell, tell_epochs};
use crate::signer::without_keys;
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

/// Node 4 is off the roster. Validators 0 to 2 are node 0's, and so on.
fn idle_network() -> Testnet {
    let mut net = without_keys(Shape { nodes: 4, builders: 1, validators: 12, committees: 1, slot_ms: 2000 });
    (0..5).for_each(|node| net.start(node));
    wait_for_a_plain_no(&net, 9);
    net
}

/// Starts that node again where it reaches nobody and nobody reaches it.
fn cut_off(net: &mut Testnet, node: usize) {
    net.stop(node, Signal::KILL);
    misdirect(net, "cut.toml", &[node], &[0, 1, 2, 3]);
    net.configs[node].listen = Some(crate::testnet::free_address());
    net.start(node);
}

/// Has it confirm a vote of validator 9, and gives the slot.
fn vote(net: &Testnet, node: usize) -> u64 {
    wait_for("a 200", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        (post_vote(net, node, 9, slot)?.0 == 200).then_some(slot)
    })
}

#[test]
fn a_vote_at_a_roster_node_that_was_lately_cut_off_is_not_denied_nor_by_a_node_that_has_started_since() {
    let mut net = idle_network();
    cut_off(&mut net, 0);
    for _ in 0..2 {
        wait_for("the reason", || {
            let slot = vote(&net, 0);
            assert_eq!(has_voted(&net, slot, 9), [None; 3], "it denied a vote that was confirmed");
            let (_, reply) =
                net.post(1, &format!("/eth/v1/validator/liveness/{slot}"), None, &["9"].into())?;
            reply["message"].as_str()?.contains("node 0 does not answer and may be running").then_some(())
        });
        net.stop(1, Signal::KILL);
        net.start(1);
    }
    net.stop(1, Signal::KILL);
    net.configs[1].stopped_nodes.push(NodeId(0));
    net.start(1);
    wait_for_a_plain_no(&net, 6);
}

#[test]
#[ignore = "long"]
fn a_vote_at_a_roster_node_that_has_long_been_cut_off_is_not_denied() {
    let mut net = network(4);
    start_apart(&mut net, &[0]);
    for _ in 0..30 {
        assert!(
            !has_voted(&net, vote(&net, 0), 9).contains(&Some(false)),
            "it denied a vote that was confirmed"
        );
    }
}

#[test]
#[should_panic(expected = "it denied a vote that was confirmed")]
fn known_issue_940_a_vote_at_a_guest_that_is_cut_off_is_not_denied() {
    let mut net = idle_network();
    cut_off(&mut net, 4);
    for _ in 0..30 {
        assert!(
            !has_voted(&net, vote(&net, 4), 9).contains(&Some(false)),
            "it denied a vote that was confirmed"
        );
    }
}

/// Node 3 is on the roster for three epochs and then off it for three, and is no key's operator.
#[test]
fn a_vote_that_a_node_refuses_just_as_it_has_joined_or_left_the_roster_is_not_denied() {
    let mut net =
        without_keys(Shape { nodes: 4, validators: 256, committees: 1, slot_ms: 2000, builders: 0 });
    net.network.registry.operators.retain(|run| run.node != NodeId(3));
    for epoch in 1..200 {
        let entry = chain::RosterNode { active: epoch / 3 % 2 == 0, ..net.network.roster.nodes()[3].clone() };
        let nodes = vec![chain::NumberedNode::new(NodeId(3), entry)];
        net.network.changes.extend((epoch % 3 == 0).then(|| chain::RosterChange {
            epoch,
            nodes,
            ..Default::default()
        }));
    }
    net.network.save(&net.configs[0].network).unwrap();
    (0..4).for_each(|node| net.start(node));
    for last_before in [2, 5] {
        wait_for("a plain answer for another key", || {
            let slot = (net.slot() + 1..).find(|slot| slot % 6 == last_before)?;
            net.wait_for_slot(slot + 1);
            // A proof leaves a doubt that lasts, so each try has a key of its own.
            assert_eq!(post_vote(&net, 3, slot as u32, slot)?.0, 400);
            net.wait_for_slot(slot + 2);
            assert_eq!(has_voted(&net, slot, slot as u32), [None; 3], "it denied the vote of slot {slot}");
            (has_voted(&net, slot, 0) == [Some(false); 3]).then_some(())
        });
    }
}

/// Node 2, a stranger, refuses votes of validators 0 and 1 for that slot. Only the first is to be in doubt since.
fn is_doubted_once_posted(net: &Testnet, slot: u64) -> Option<bool> {
    assert_eq!([post_vote(net, 2, 1, slot)?.0, post_vote(net, 2, 0, slot)?.0], [400; 2]);
    let since = net.slot() + 1;
    (has_voted(net, since, 1) == [Some(false); 3]).then(|| has_voted(net, since, 0) == [None; 3])
}

fn with_a_stranger() -> Testnet {
    without_keys(Shape { nodes: 2, builders: 1, validators: 8, committees: 1, ..Shape::default() })
}

/// `meanwhile` is given the vote's slot.
fn assert_a_very_late_vote_is_told_from_a_repeat(meanwhile: impl FnOnce(&mut Testnet, u64)) {
    let mut net = with_a_stranger();
    (0..3).for_each(|node| net.start(node));
    let slot = wait_for("a witnessed slot in which only validator 1 has voted", || {
        let slot = net.slot();
        let is_counted = post_vote(&net, 0, 1, slot)?.0 == 200;
        (is_counted && has_voted(&net, slot, 0) == [Some(false); 3]).then_some(slot)
    });
    meanwhile(&mut net, slot);
    [35, 70].into_iter().for_each(|later| net.wait_for_slot(slot + later));
    wait_for("a doubt of that key alone", || is_doubted_once_posted(&net, slot)?.then_some(()));
}

#[test]
#[ignore = "long"]
fn a_vote_that_comes_to_a_stranger_over_64_slots_late_holds_up_a_watch_unless_it_was_counted() {
    assert_a_very_late_vote_is_told_from_a_repeat(|_, _| {});
}

#[test]
#[ignore = "long"]
fn a_vote_over_64_slots_late_holds_up_a_watch_though_the_roster_has_crashed_since_its_slot() {
    assert_a_very_late_vote_is_told_from_a_repeat(|net, slot| {
        net.wait_for_slot(slot + 16);
        for node in 0..2 {
            net.stop(node, Signal::KILL);
            net.start(node);
        }
    });
}

#[test]
#[should_panic(expected = "a key that is running is called idle")]
fn known_issue_585_a_strangers_vote_from_before_the_roster_started_holds_up_a_watch() {
    let mut net = with_a_stranger();
    net.network.spec.genesis_time -= 100;
    net.network.save(&net.configs[0].network).unwrap();
    (0..3).for_each(|node| net.start(node));
    net.wait_until_ready(2);
    for _ in 0..5 {
        let is_doubted = wait_for("a witnessed slot", || is_doubted_once_posted(&net, 1));
        assert!(is_doubted, "a key that is running is called idle");
    }
}

/// Four nodes with no keys, whose network file gives tests the committees that they are told.
pub(super) fn start_and_tell_the_first_slot(net: &mut Testnet) {
    net.configs.iter_mut().for_each(|config| config.signer.interop_keys = Default::default());
    net.network.development = CHAIN;
    net.network.save(&net.configs[0].network).unwrap();
    (0..4).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    tell(net, &[0, 1, 2, 3], Some(net.slot()), &[]);
}

/// Of four nodes, the last is told only the first slots. Then `post` gives it votes of validator 0, and none of 7.
fn assert_only_those_are_doubted_with_its_chain_down(
    builders: u32,
    post: impl Fn(&Testnet, u64) -> Option<u16>,
) {
    let mut net = fed_from_outside(Shape {
        nodes: 4 - builders,
        builders,
        validators: 8,
        committees: 1,
        ..Shape::default()
    });
    net.network.registry.operators.clear();
    start_and_tell_the_first_slot(&mut net);
    let unfed = net.slot() + 4;
    wait_for("a doubt of that key alone", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(&net, &[0, 1, 2], Some(slot), &[]);
        tell_epochs(&net, &[0, 1, 2], Some(slot + 1), &[]);
        (slot >= unfed).then_some(())?;
        assert_eq!(post(&net, slot)?, 400);
        ([0, 7].map(|it| has_voted(&net, slot, it)) == [[None; 3], [Some(false); 3]]).then_some(())
    });
}

#[test]
fn a_vote_at_a_stranger_whose_chain_is_down_is_not_denied() {
    assert_only_those_are_doubted_with_its_chain_down(1, |net, slot| Some(post_vote(net, 3, 0, slot)?.0));
}

fn post_batch(net: &Testnet, slot: u64) -> Option<u16> {
    Some(net.post(3, "/sealcast/v1/batches", None, &json!(batch_in(net, slot, &[0, 1])))?.0)
}

#[test]
fn a_batch_at_a_stranger_whose_chain_is_down_is_not_denied() {
    assert_only_those_are_doubted_with_its_chain_down(1, post_batch);
}

#[test]
fn a_batch_of_keys_with_no_operator_at_a_node_whose_chain_is_down_holds_up_no_other() {
    assert_only_those_are_doubted_with_its_chain_down(0, post_batch);
}

#[test]
fn a_strangers_refused_vote_does_not_wait_for_its_many_counted_ones() {
    const MANY: u32 = 1500;
    let mut net =
        without_keys(Shape { nodes: 2, builders: 1, validators: 2 * MANY, committees: 1, slot_ms: 2000 });
    (0..3).for_each(|node| net.start(node));
    let (spec, idle) = (&net.network.spec, MANY);
    let (old, mut refused) = (wait_for_a_plain_no(&net, idle), idle + 1..);
    wait_for("doubts of ten keys at the first asking", || {
        let slot = net.slot() + 2;
        let data = net.network.development.value(spec, Slot(slot), 0);
        let root = bls::Message::hash(spec.vote_root(&data));
        let single = |it: u32| {
            let signature = bls::SecretKey::interop(it).sign(&root).into();
            SingleAttestation { committee_index: 0, attester_index: it.into(), data: data.clone(), signature }
        };
        let singles = json!(Vec::from_iter((0..MANY).map(single)));
        wait_until(&net, slot, 0.67).then_some(())?;
        net.post(2, "/eth/v2/beacon/pool/attestations", None, &singles);
        net.wait_for_slot(slot + 1);
        let keys = Vec::from_iter(refused.by_ref().take(10));
        keys.iter().for_each(|key| _ = post_vote(&net, 2, *key, old));
        let is_witnessed = has_voted(&net, slot + 1, idle) == [Some(false); 3];
        (is_witnessed && keys.iter().all(|key| has_voted(&net, slot + 1, *key) == [None; 3])).then_some(())
    });
}

/// The last node, a stranger, gets a network file under which no roster node hears its votes.
fn with_a_stale_file(net: &mut Testnet) {
    let (mut stale, file) = (net.network.clone(), net.path("stale.toml"));
    stale.protocol = "mergers = 1".parse().unwrap();
    stale.save(&file).unwrap();
    net.configs.last_mut().unwrap().network = file;
}

#[test]
fn a_stranger_that_nobody_answers_proves_its_votes_to_nodes_that_it_can_call() {
    let mut net =
        without_keys(Shape { nodes: 7, builders: 1, validators: 700, committees: 1, slot_ms: 2000 });
    for node in 2..7 {
        let entry = net.network.roster.nodes()[node].clone();
        let address = format!("/ip4/127.0.0.1/udp/{node}").parse().unwrap();
        net.network.roster.upsert(chain::RosterNode { address, reachable: false, ..entry });
        net.configs[node].inbound_port = false;
    }
    net.network.save(&net.configs[0].network).unwrap();
    with_a_stale_file(&mut net);
    (0..8).for_each(|node| net.start(node));
    let (old, mut keys) = (wait_for_a_plain_no(&net, 0), 1..);
    wait_for("a doubt of twenty keys, each from one proof", || {
        let keys = Vec::from_iter(keys.by_ref().take(20));
        for key in &keys {
            assert_eq!(post_vote(&net, 7, *key, old)?.0, 400);
            std::thread::sleep(Duration::from_millis(20));
        }
        let slot = wait_for_a_plain_no(&net, 0);
        keys.iter().all(|key| has_voted(&net, slot, *key) == [None; 3]).then_some(())
    });
}

#[test]
fn a_last_vote_at_a_stranger_whose_clock_is_half_a_second_behind_is_not_denied() {
    let mut net = without_keys(Shape { nodes: 2, builders: 1, validators: 40, committees: 1, slot_ms: 4000 });
    with_a_stale_file(&mut net);
    (0..2).for_each(|node| net.start(node));
    with_hooks(&net.configs[2], Hooks { clock: Clock::skewed(|| -500_000), ..Hooks::default() }, || {
        wait_for_a_plain_no(&net, 0);
        wait_for("a doubt at the first asking", || {
            let slot = net.slot();
            (wait_until(&net, slot, 0.95) && post_vote(&net, 2, slot as u32, slot)?.0 == 200).then_some(())?;
            ([slot as u32, 0].map(|it| has_voted(&net, slot, it)) == [[None; 3], [Some(false); 3]])
                .then_some(())
        });
    });
}

/// Node 3 is told no epoch after the first. Validator 0 is node 0's, and validator 2 is node 1's.
#[test]
fn no_member_is_denied_of_a_batch_that_spans_operators_at_a_node_whose_chain_is_down() {
    let mut net = fed_from_outside(Shape { nodes: 4, validators: 8, committees: 1, ..Shape::default() });
    start_and_tell_the_first_slot(&mut net);
    let unfed = net.slot() + 4;
    let answers = wait_for("a slot in which another key is called idle", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(&net, &[0, 1, 2], Some(slot), &[]);
        tell_epochs(&net, &[0, 1, 2], Some(slot + 1), &[]);
        (slot >= unfed).then_some(())?;
        net.post(3, "/sealcast/v1/batches", None, &batch_in(&net, slot, &[0, 2]))?;
        (has_voted(&net, slot, 4) == [Some(false); 3]).then(|| has_voted(&net, slot, 2))
    });
    assert_eq!(answers, [None; 3], "a member of the batch is called idle");
}

#[test]
fn a_node_that_a_true_statement_names_must_have_run_all_epoch() {
    let mut net = by_index(Shape { validators: 12, committees: 1, slot_ms: 2000, ..Shape::default() });
    net.configs.iter_mut().for_each(|config| config.signer.interop_keys = Default::default());
    let node_0 = identity::load(&net.path("0.key")).unwrap();
    let home = Home { node: identity::public_key(&identity::peer_id(&node_0)).map(Into::into), region: None };
    let stated = |(validator, key)| {
        let keys = [(ValidatorIndex(validator), &SecretKey::interop(key))];
        let signed = Unsigned { seq: 1, home: Some(home.clone()) }.sign(&net.network.spec, &keys);
        signed.unwrap().with_consent(&node_0).unwrap()
    };
    let (truly, falsely) = (9, 3);
    let homes = [(truly, truly), (falsely, 4)].map(stated).into();
    net.network.changes.push(RosterChange { homes, ..RosterChange::default() });
    net.network.save(&net.configs[0].network).unwrap();
    (0..4).for_each(|node| net.start(node));
    wait_for_a_plain_no(&net, truly);
    let slot = wait_for("a slot in which node 0 has restarted, and that is clear for other keys", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        net.stop(0, Signal::KILL);
        net.start(0);
        (has_voted(&net, slot, falsely) == [Some(false); 3]).then_some(slot)
    });
    assert_eq!(has_voted(&net, slot, truly), [None; 3]);
}

#[test]
fn a_node_that_has_missed_a_deposit_does_not_call_the_new_validator_idle() {
    let mut net =
        fed_from_outside(Shape { nodes: 2, builders: 0, validators: 8, committees: 1, slot_ms: 1000 });
    (0..2).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    let (mut deposits, mut given) = (Vec::new(), 0);
    let mut run_a_slot = |deposits: &[_]| {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        for (node, changes) in [(0, deposits), (1, &[])] {
            (given..slot).for_each(|slot| tell_epochs(&net, &[node], Some(slot), changes));
            tell(&net, &[node], Some(slot), changes);
        }
        given = slot;
        net.wait_for_slot(slot + 1);
        let ask = net.post(1, &format!("/eth/v1/validator/liveness/{slot}"), None, &json!(["8"]));
        (slot, ask.unwrap().0)
    };
    let slot = wait_for("a plain no", || Some(run_a_slot(&deposits)).filter(|it| it.1 == 200)).0;
    deposits.push((slot + 3, json!({"deposits": [Deposit::new(&SecretKey::interop(8))]})));
    wait_for("word of other keys", || {
        run_a_slot(&deposits);
        net.get(1, "/sealcast/v1/node")?.1.contains("given it other keys").then_some(())
    });
    assert_eq!(run_a_slot(&deposits).1, 503);
}

#[test]
fn a_node_waits_for_a_guest_that_it_names_and_has_just_heard_but_not_for_ever() {
    let mut net = without_keys(Shape { nodes: 2, builders: 1, validators: 12, committees: 1, slot_ms: 1000 });
    let (key, file) = (identity::Identity::generate(), net.path("guest.key"));
    identity::save(&key, net.configs[2].identity.insert(file)).unwrap();
    net.configs[1].guests.named.push(identity::peer_id(&key));
    (0..3).for_each(|node| net.start(node));
    wait_for("a slot that waits for the guest alone", || {
        net.signal(2, Signal::CONT);
        let slot = wait_for_a_plain_no(&net, 9);
        net.get(2, &format!("/sealcast/v1/aggregates/{slot}")).filter(|it| it.0 == 200)?;
        net.signal(2, Signal::STOP);
        let slot = net.slot();
        net.wait_for_slot(slot + 1);
        let (_, reply) = net.post(1, &format!("/eth/v1/validator/liveness/{slot}"), None, &["9"].into())?;
        reply["message"].as_str()?.contains("a guest that this node names").then_some(())
    });
    wait_for_a_plain_no(&net, 9);
}
