//! A node calls no slot witnessed that lacks a vote which others hold, and says "none" only of one that it has witnessed.

use rustix::process::Signal;
use serde_json::{Value, json};
use types::{AttestationData, Hash256, Slot, ValidatorIndex};

use crate::answers::{has_voted, in_a_long_slot, post_vote, vote};
use crate::api::batch_in;
use crate::own_chain::{CHAIN, fed_from_outside, post_slot, tell, tell_epochs};
use crate::signer::{held, without_keys};
use crate::support::{http, unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

/// Node 1's status and body.
fn get(net: &Testnet, path: &str) -> (u16, Value) {
    let (status, body) = wait_for("a reply", || net.get(1, path));
    (status, serde_json::from_str(&body).unwrap())
}

fn is_witnessed(net: &Testnet, slot: u64) -> bool {
    get(net, &format!("/sealcast/v1/aggregates/{slot}")).1["witnessed"] == true
}

/// False if that moment has passed.
pub(super) fn wait_until(net: &Testnet, slot: u64, share: f64) -> bool {
    let spec = &net.network.spec;
    let left = (spec.slot_start(Slot(slot)) + spec.slot_duration().mul_f64(share)).checked_sub(unix_time());
    left.map(std::thread::sleep).is_some()
}

/// Nobody votes. Returns once node 1 has witnessed a slot.
fn idle(nodes: u32, slot_ms: u64) -> Testnet {
    let mut net = without_keys(Shape { nodes, builders: 0, validators: 8, committees: 1, slot_ms });
    (0..nodes as usize).for_each(|node| net.start(node));
    wait_for("a witnessed slot", || net.slot().checked_sub(1).filter(|slot| is_witnessed(&net, *slot)));
    net
}

#[test]
fn a_node_that_loses_most_peers_in_a_slots_last_moments_has_not_witnessed_it_and_does_not_call_it_empty() {
    let net = idle(4, 2000);
    let slot = wait_for("a cut within a slot", || {
        [2, 3].into_iter().for_each(|node| net.signal(node, Signal::CONT));
        let slot = net.slot() + 1;
        wait_until(&net, slot, 0.93);
        [2, 3].into_iter().for_each(|node| net.signal(node, Signal::STOP));
        wait_until(&net, slot, 0.97).then_some(slot)
    });
    assert_eq!(has_voted(&net, slot, 2), [None; 3]);
    let root = protocol::Value::new(net.network.development.value(&net.network.spec, Slot(slot), 0)).root;
    let duty = format!(
        "/eth/v2/validator/aggregate_attestation?slot={slot}&committee_index=0&attestation_data_root={root}"
    );
    let paths = ["aggregates", "attestations", "certificates"].map(|it| format!("/sealcast/v1/{it}/{slot}"));
    for path in paths.iter().chain([&duty]) {
        assert_eq!(get(&net, path).0, 503, "{path}");
    }
    let slots = get(&net, "/sealcast/v1/slots").1;
    let listed = slots["data"].as_array().unwrap().iter().find(|it| it["slot"] == slot).unwrap();
    assert_eq!((&listed["witnessed"], &listed["own_votes_failed"]), (&json!(false), &json!(0)));
}

#[test]
fn a_slot_that_ends_without_a_peers_last_vote_is_not_witnessed_and_that_duty_is_not_missed() {
    let net = idle(2, 2000);
    // Node 1 is the operator of validators 4 to 7.
    let slot = wait_for("a slot in which it lacks one vote, and can tell that another was not cast", || {
        let slot = net.slot() + 1;
        wait_until(&net, slot, 0.95);
        // As over a long line, the vote reaches it after the slot's end. So short a pause is no absence.
        net.signal(1, Signal::STOP);
        std::thread::scope(|scope| {
            scope.spawn(|| post_vote(&net, 0, 4, slot));
            net.wait_for_slot(slot + 1);
            net.signal(1, Signal::CONT);
        });
        let can_tell = has_voted(&net, slot, 5) == [Some(false); 3];
        (can_tell && [0, 1].map(|node| held(&net, node, slot)) == [Some(1), Some(0)]).then_some(slot)
    });
    assert!(!is_witnessed(&net, slot));
    let own = get(&net, "/sealcast/v1/validators").1;
    let outcome = |validator: u32| {
        let own = own["data"]["validators"].as_array()?.iter().find(|it| it["validator"] == validator)?;
        own["latest"].as_array()?.iter().find(|it| it["slot"] == slot)?["outcome"].as_str()
    };
    assert_eq!([4, 5].map(outcome), [Some("unknown"), Some("missed")]);
}

/// All vote through node 0. In one slot after another that node 1 has witnessed, `feed` is all that it is told.
fn assert_no_part_is_witnessed(feed: impl Fn(&Testnet, u64)) {
    let mut net =
        fed_from_outside(Shape { nodes: 2, builders: 0, validators: 8, committees: 1, slot_ms: 2000 });
    for (config, keys) in net.configs.iter_mut().zip([0..8, 0..0]) {
        config.signer.interop_keys = keys.map(ValidatorIndex).collect();
    }
    (0..2).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    for _ in 0..2 {
        let slot = wait_for("a slot that is going well", || {
            let slot = net.slot() + 1;
            net.wait_for_slot(slot);
            tell(&net, &[0, 1], Some(slot), &[]);
            wait_until(&net, slot, 0.8);
            (is_witnessed(&net, slot) && held(&net, 1, slot) == Some(8)).then_some(slot + 1)
        });
        net.wait_for_slot(slot);
        tell(&net, &[0], Some(slot), &[]);
        tell_epochs(&net, &[1], Some(slot), &[]);
        let were_timely = wait_until(&net, slot, 0.2) && held(&net, 0, slot) == Some(8);
        feed(&net, slot);
        let reply = get(&net, &format!("/sealcast/v1/aggregates/{slot}")).1;
        assert!(!were_timely || reply["data"] != json!([]), "{reply}");
    }
}

#[test]
fn a_running_slot_is_not_called_empty_by_a_node_that_has_another_head() {
    assert_no_part_is_witnessed(|net, slot| {
        let theirs = CHAIN.value(&net.network.spec, Slot(slot), 0);
        let other = AttestationData { beacon_block_root: Hash256::repeat_byte(1), ..theirs };
        post_slot(net, 1, &json!({"slot": slot.to_string(), "values": [other]}));
        wait_until(net, slot, 0.8);
    });
}

#[test]
fn a_running_slot_is_not_called_empty_by_a_node_that_has_only_just_got_its_head() {
    assert_no_part_is_witnessed(|net, slot| {
        wait_until(net, slot, 0.72);
        let head = CHAIN.value(&net.network.spec, Slot(slot), 0);
        post_slot(net, 1, &json!({"slot": slot.to_string(), "values": [head]}));
    });
}

#[test]
fn a_silent_operators_keys_are_not_called_idle_in_a_running_epoch_once_their_duty_has_passed() {
    const SLOTS: u64 = 8;
    let mut net = without_keys(Shape { nodes: 4, validators: 64, committees: 1, ..Shape::default() });
    net.network.spec.slots_per_epoch = SLOTS;
    net.network.save(&net.configs[0].network).unwrap();
    (1..4).for_each(|node| net.start(node));
    let ask = |epoch, keys: std::ops::Range<u32>| {
        let keys = Value::from_iter(keys.map(|it| it.to_string()));
        Some(net.post(1, &format!("/eth/v1/validator/liveness/{epoch}"), None, &keys)?.1.to_string())
    };
    let of_node_0 = wait_for("an epoch in which the others' keys wait only for that node", || {
        let epoch = net.slot() / SLOTS;
        net.wait_for_slot(epoch * SLOTS + SLOTS / 2);
        let (others, silent) = (ask(epoch, 16..64)?, ask(epoch, 0..16)?);
        (others.contains("node 0 does not answer and may be running") && net.slot() / SLOTS == epoch)
            .then_some(silent)
    });
    assert!(of_node_0.contains("node 0, which is or was the operator"), "{of_node_0}");
}

#[test]
fn a_slot_that_has_not_begun_is_not_called_empty() {
    let net = idle(2, 2000);
    let statuses = wait_for("replies before the slot", || {
        let slot = net.slot() + 1;
        wait_until(&net, slot - 1, 0.8);
        let statuses = ["aggregates", "attestations", "certificates"]
            .map(|it| get(&net, &format!("/sealcast/v1/{it}/{slot}")).0);
        (net.slot() < slot).then_some(statuses)
    });
    assert_eq!(statuses, [404; 3]);
}

#[test]
fn a_vote_that_a_node_off_the_roster_refuses_as_late_is_not_denied() {
    let mut net = without_keys(Shape { nodes: 2, builders: 1, validators: 8, committees: 1, slot_ms: 2000 });
    (0..3).for_each(|node| net.start(node));
    net.wait_until_ready(2);
    wait_for("a doubt of that key alone", || {
        let slot = net.slot();
        net.wait_for_slot(slot + 1);
        assert_eq!(post_vote(&net, 2, 0, slot)?.0, 400);
        wait_until(&net, slot + 1, 0.5);
        ([0, 1].map(|it| has_voted(&net, slot, it)) == [[None; 3], [Some(false); 3]]).then_some(())
    });
}

#[test]
fn a_vote_that_comes_to_a_node_off_the_roster_several_slots_late_is_not_denied() {
    let mut net = without_keys(Shape { nodes: 2, builders: 2, validators: 8, committees: 1, slot_ms: 1000 });
    let (stranger, member) = (2, 3);
    net.configs[member].signer.interop_keys = "7".parse().unwrap();
    (0..4).for_each(|node| net.start(node));
    [stranger, member].into_iter().for_each(|node| net.wait_until_ready(node));
    let is_denied = |slot, validator| has_voted(&net, slot, validator) == [Some(false); 3];
    let is_doubted = |slot, validator| has_voted(&net, slot, validator) == [None; 3];
    let slot = wait_for("a slot without those votes", || Some(net.slot()).filter(|slot| is_denied(*slot, 0)));
    net.wait_for_slot(slot + 3);
    wait_for("a doubt of those keys alone, then and since", || {
        assert_eq!([post_vote(&net, stranger, 0, slot)?.0, post_vote(&net, member, 1, slot)?.0], [400; 2]);
        let since = net.slot();
        let is_right_since = is_doubted(since, 0) && is_doubted(since, 1) && is_denied(since, 2);
        (is_right_since && is_doubted(slot, 0) && is_doubted(slot, 1) && is_denied(slot, 2)).then_some(())
    });
}

#[test]
fn a_running_slot_is_not_witnessed_a_fifth_of_a_slot_into_a_cut() {
    let net = idle(3, 4000);
    wait_for("a cut that is noticed in time", || {
        let slot = net.slot() + 1;
        wait_until(&net, slot, 0.48);
        is_witnessed(&net, slot).then_some(())?;
        [0, 2].into_iter().for_each(|node| net.signal(node, Signal::STOP));
        wait_until(&net, slot, 0.67);
        let is_noticed = !is_witnessed(&net, slot) && wait_until(&net, slot, 0.69);
        [0, 2].into_iter().for_each(|node| net.signal(node, Signal::CONT));
        is_noticed.then_some(())
    });
}

/// Until a reply is overdue, it has received just what a steady node has.
#[test]
#[should_panic(expected = "a cut-off node calls the slot witnessed")]
fn known_issue_771_a_running_slot_is_not_witnessed_just_after_a_cut() {
    let net = idle(3, 4000);
    for _ in 0..5 {
        let slot = net.slot() + 1;
        wait_until(&net, slot, 0.48);
        [0, 2].into_iter().for_each(|node| net.signal(node, Signal::STOP));
        let is_noticed = !is_witnessed(&net, slot);
        [0, 2].into_iter().for_each(|node| net.signal(node, Signal::CONT));
        assert!(is_noticed, "a cut-off node calls the slot witnessed");
    }
}

#[test]
fn each_read_of_aggregates_says_when_a_peer_was_last_heard() {
    let mut net = Testnet::running(Shape { nodes: 2, ..Shape::default() });
    let began = unix_time().as_millis();
    let slot = net.wait_for_votes(1, net.slot() + 1, 48);
    net.stop(0, Signal::KILL);
    let cut = unix_time().as_millis();
    net.wait_for_slot(net.slot() + 3);
    for read in ["aggregates", "attestations", "certificates"] {
        let reply = http().get(net.url(1, &format!("/sealcast/v1/{read}/{slot}"))).send().unwrap();
        let heard: u128 = reply.headers()["sealcast-last-heard"].to_str().unwrap().parse().unwrap();
        // Its last frames may have waited to be read.
        assert!((began..cut + 1000).contains(&heard), "{heard} is not between {began} and {cut}");
    }
}

#[test]
fn a_running_slot_is_not_witnessed_once_most_of_the_roster_has_lost_its_head() {
    let mut net =
        fed_from_outside(Shape { nodes: 3, builders: 0, validators: 8, committees: 1, slot_ms: 2000 });
    net.configs.iter_mut().for_each(|config| config.signer.interop_keys = Default::default());
    (0..3).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    let is_witnessed_if_told = |slot, told: &[usize]| {
        net.wait_for_slot(slot);
        tell_epochs(&net, &[0, 1, 2], Some(slot), &[]);
        tell(&net, told, Some(slot), &[]);
        wait_until(&net, slot, 0.7);
        is_witnessed(&net, slot)
    };
    let slot = wait_for("a witnessed slot in which one node has no head", || {
        Some(net.slot() + 1).filter(|slot| is_witnessed_if_told(*slot, &[0, 1]))
    });
    assert!(!is_witnessed_if_told(slot + 1, &[1]));
}

#[test]
fn a_running_slot_is_not_witnessed_once_most_of_the_roster_knows_only_another_head() {
    let mut net =
        fed_from_outside(Shape { nodes: 3, builders: 0, validators: 9, committees: 1, slot_ms: 2000 });
    net.configs[1].signer.interop_keys = Default::default();
    (0..3).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    let slot = wait_for("a witnessed slot", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(&net, &[0, 1, 2], Some(slot), &[]);
        wait_until(&net, slot, 0.7);
        (is_witnessed(&net, slot) && held(&net, 1, slot) == Some(6)).then_some(slot + 1)
    });
    net.wait_for_slot(slot);
    let theirs = CHAIN.value(&net.network.spec, Slot(slot), 0);
    let ours = AttestationData { beacon_block_root: Hash256::repeat_byte(1), ..theirs.clone() };
    post_slot(&net, 1, &json!({"slot": slot.to_string(), "values": [ours, theirs]}));
    tell(&net, &[0, 2], Some(slot), &[]);
    wait_until(&net, slot, 0.7);
    assert!(!is_witnessed(&net, slot));
}

#[test]
fn a_vote_whose_client_gives_up_before_its_slot_is_prepared_is_not_denied() {
    let mut net =
        fed_from_outside(Shape { nodes: 4, builders: 0, validators: 8, committees: 1, slot_ms: 2000 });
    net.configs.iter_mut().for_each(|config| config.signer.interop_keys = Default::default());
    (0..4).for_each(|node| net.start(node));
    net.wait_for_slot(0);
    tell(&net, &[0, 1, 2, 3], Some(0), &[]);
    wait_for("a doubt of its members alone", || {
        let slot = net.slot() + 1;
        (0..slot).for_each(|slot| tell_epochs(&net, &[0, 1, 2], Some(slot), &[]));
        net.wait_for_slot(slot);
        tell(&net, &[0, 1, 2], Some(slot), &[]);
        // Node 3 has been told no later epoch.
        (slot > 2).then_some(())?;
        let post = http().post(net.url(3, "/sealcast/v1/batches")).json(&batch_in(&net, slot, &[0, 1]));
        post.timeout(std::time::Duration::from_millis(300)).send().err()?;
        ([0, 1, 2].map(|it| has_voted(&net, slot, it)) == [[None; 3], [None; 3], [Some(false); 3]])
            .then_some(())
    });
}

#[test]
fn a_vote_counts_though_its_client_gives_up_while_the_node_stands_still() {
    let mut net = in_a_long_slot(1);
    net.start(0);
    vote(&net, 0, 0);
    net.signal(0, Signal::STOP);
    let post = http().post(net.url(0, "/sealcast/v1/batches")).json(&batch_in(&net, net.slot(), &[1, 2]));
    let _ = post.timeout(std::time::Duration::from_secs(3)).send();
    net.signal(0, Signal::CONT);
    wait_for("the batch", || held(&net, 0, net.slot()).filter(|votes| *votes == 3));
}

/// The operator is killed, and its folder is left as it is. That is just what a snapshot of that moment restores, whatever
/// votes a later life had taken.
#[test]
#[ignore = "long"]
fn an_operator_that_has_restarted_bears_out_a_denial_only_for_the_duties_since() {
    const SLOTS: u64 = 12;
    let mut net = without_keys(Shape { nodes: 4, validators: 256, committees: 1, ..Shape::default() });
    net.network.spec.slots_per_epoch = SLOTS;
    net.network.save(&net.configs[0].network).unwrap();
    (0..4).for_each(|node| net.start(node));
    let (before, of_another) = wait_for("a plain answer for a duty since the restart", || {
        let epoch = net.slot() / SLOTS + 1;
        let first = epoch * SLOTS;
        net.wait_for_slot(first + 2);
        net.stop(0, Signal::KILL);
        net.start(0);
        net.wait_for_slot(first + 9);
        let post = |path, body| net.post(1, &format!("/eth/v1/validator/{path}/{epoch}"), None, &body);
        let all = Value::from_iter((0..256).map(|it: u32| it.to_string()));
        let (_, duties) = post("duties/attester", all)?;
        let ask = |keys: std::ops::Range<u64>, slots: std::ops::Range<u64>| {
            let number = |it: &Value| it.as_str().unwrap().parse::<u64>().unwrap();
            let is_it = |it: &&Value| {
                keys.contains(&number(&it["validator_index"]))
                    && slots.contains(&(number(&it["slot"]) - first))
            };
            Some(
                post("liveness", json!([duties["data"].as_array()?.iter().find(is_it)?["validator_index"]]))?
                    .0,
            )
        };
        let statuses = (ask(0..64, 0..2)?, ask(64..256, 0..2)?);
        (ask(0..64, 6..9)? == 200 && statuses.1 == 200).then_some(statuses)
    });
    assert_eq!((before, of_another), (503, 200));
}
