use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bls::{Message, SecretKey, Signature};
use certificate::{Stake, Threshold};
use protocol::{CommitteeIndex, Time, Value};
use tempfile::TempDir;
use types::{Bitlist, Slot, ValidatorIndex};

use crate::history::{Ended, Held, Standing};
use crate::{Best, Handle};

/// Two committees of 32, in slots of an hour. Validators 0 and 1 have a third of the stake each. The slot has ended.
fn node() -> (TempDir, Handle, Slot) {
    let (folder, node, slot) = node_that_reads_its_disk();
    node.0.weighing.restore(Vec::new());
    (folder, node, slot)
}

fn node_that_reads_its_disk() -> (TempDir, Handle, Slot) {
    let (folder, node) = Handle::idle_with(|network| {
        (network.spec.committees_per_slot, network.spec.slot_ms) = (2, 3_600_000);
        network.registry.stake = vec![(ValidatorIndex(0), 2, 62).into()];
    });
    node.0.is_restoring.store(false, Ordering::Relaxed);
    node.0.history.lock().began_in = node.current_slot().unwrap();
    let slot = node.current_slot().unwrap() - 9;
    (folder, node, slot)
}

/// The aggregates of these validators' votes for one head.
fn votes(node: &Handle, slot: Slot, head: u32, voters: Range<u32>) -> Vec<Best> {
    let (spec, committees) = (node.chain().spec(), node.chain().committees(slot.0).unwrap());
    let data = node.network().development.value(spec, slot, head);
    let message = Message::hash(spec.vote_root(&data));
    let of_committee = |(committee, members): (CommitteeIndex, &[ValidatorIndex])| {
        let positions = (0..members.len()).filter(|at| voters.contains(&members[*at].0));
        let votes = positions.clone().map(|at| SecretKey::interop(members[at].0 as _).sign(&message));
        let signature = votes.reduce(|sum, vote| sum.plus(&vote))?.to_bytes();
        let bits = Bitlist::from_positions(members.len(), positions);
        Some(Best { committee, value: Value::new(data.clone()), bits, signature })
    };
    (0..).zip(committees.of_slot(slot)).filter_map(of_committee).collect()
}

fn hold(node: &Handle, slot: Slot, standing: Standing, parts: &[Vec<Best>]) {
    let mut list = parts.concat();
    list.sort_by_key(|best| (best.committee, best.value.root));
    node.0.history.lock().reopen(slot);
    node.0.history.lock().record(slot, Held::new(list.clone().into(), standing));
    list.iter().for_each(|best| node.0.grew(Time(0), slot, best.committee));
}

/// The stake of the quorum, and that of each certificate, which must verify.
async fn weighed(node: &Handle, slot: Slot) -> (Option<u128>, Vec<u128>) {
    let root = node.validator_set_of(slot).await.unwrap().unwrap().root(node.chain().spec(), slot);
    let certificates = node.certificates_with_proofs(slot).await.unwrap().unwrap().by_stake;
    certificates.iter().for_each(|it| assert_eq!((it.verify(&root), it.total_stake), (Ok(()), Stake(186))));
    let quorum = node.quorum(slot).await.unwrap();
    (quorum.map(|it| it.stake.0), certificates.iter().map(|it| it.stake.0).collect())
}

#[tokio::test]
async fn a_quorum_comes_with_two_thirds_of_the_stake_and_not_with_one_unit_less() {
    let (_folder, node, slot) = node();
    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 1..63)]);
    assert_eq!(weighed(&node, slot).await, (None, vec![123]));
    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 1..64)]);
    assert_eq!(weighed(&node, slot).await, (Some(124), vec![124]));
}

#[tokio::test]
async fn a_validator_counts_once_for_a_value_however_many_aggregates_hold_it() {
    let (_folder, node, slot) = node();
    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 1..20), votes(&node, slot, 1, 1..40)]);
    assert_eq!(weighed(&node, slot).await, (None, vec![100, 80]));

    // As two lives may leave them.
    let slot = slot + 1;
    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 1..20), votes(&node, slot, 0, 1..40)]);
    assert_eq!(weighed(&node, slot).await, (None, vec![100]));
}

#[tokio::test]
async fn of_a_slot_that_it_has_missed_a_node_gives_a_quorum_and_nothing_less() {
    let (_folder, node, slot) = node();
    hold(&node, slot, Standing::Missed, &[votes(&node, slot, 0, 1..40)]);
    assert_eq!(node.certificates(slot).await.unwrap(), None);

    let (slot, aggregates) = (slot + 1, votes(&node, slot + 1, 0, 0..2).into());
    let served = Ended { aggregates, committees: None, is_witnessed: false };
    node.0.history.lock().served_before.insert(slot, served);
    assert_eq!(weighed(&node, slot).await, (Some(124), vec![124]));
    assert!(!node.certificates(slot).await.unwrap().unwrap().witnessed);
}

#[tokio::test]
async fn a_reader_that_stops_polling_holds_up_no_other() {
    let (_folder, node, slot) = node();
    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 0..2)]);
    let mut stalled = Box::pin(node.quorum(slot));
    assert!(futures::poll!(&mut stalled).is_pending());
    assert!(node.quorum(slot).await.unwrap().is_some());
}

#[tokio::test]
async fn committees_that_cancel_give_no_certificate_with_the_identity() {
    let (_folder, node, slot) = node();
    let mut parts = votes(&node, slot, 0, 0..64);
    parts[1].signature =
        Signature::identity().minus(&Signature::from_bytes(&parts[0].signature).unwrap()).to_bytes();
    node.0.history.lock().record(slot, Held::new(Arc::from(parts), Standing::Final));
    let certificate = node.certificates(slot).await.unwrap().unwrap().by_stake.remove(0);
    assert_eq!(
        (certificate.signers.count(), certificate.signature.decode().unwrap().is_identity()),
        (32, false)
    );
}

#[tokio::test]
async fn a_reader_does_not_go_past_a_slot_that_a_slow_disk_may_still_hold() {
    let (_folder, node, slot) = node_that_reads_its_disk();
    hold(&node, slot, Standing::Missed, &[]);
    hold(&node, slot + 1, Standing::Final, &[votes(&node, slot + 1, 0, 0..2)]);
    assert_eq!(node.look_or_wait(slot, Threshold::TWO_THIRDS).await.ok(), None);

    let served =
        Ended { aggregates: votes(&node, slot, 0, 0..2).into(), committees: None, is_witnessed: false };
    node.0.history.lock().served_before.insert(slot, served);
    node.0.weighing.restore(Vec::new());
    assert_eq!(node.look_or_wait(slot, Threshold::TWO_THIRDS).await.unwrap().data.slot, slot);
}

#[tokio::test]
async fn where_it_holds_two_quorums_it_certifies_both() {
    let (_folder, node, slot) = node();
    hold(&node, slot, Standing::Missed, &[votes(&node, slot, 0, 0..3), votes(&node, slot, 1, 1..64)]);
    assert_eq!(weighed(&node, slot).await.1, [125, 124]);
}

#[tokio::test]
async fn a_stored_aggregate_is_served_only_if_its_signature_holds() {
    let (_folder, node, slot) = node();
    let mut forged = votes(&node, slot + 1, 0, 0..64);
    forged[0].signature = votes(&node, slot + 1, 0, 0..20)[0].signature;
    let stored = |list: Vec<Best>| Ended { aggregates: list.into(), committees: None, is_witnessed: true };
    let slots = vec![(slot, stored(votes(&node, slot, 0, 0..64))), (slot + 1, stored(forged))];
    let (tell, left) = tokio::sync::oneshot::channel();
    assert!(tell.send(crate::recent::Left { slots, ..Default::default() }).is_ok());
    crate::restore::run(node.clone(), left).await;
    assert_eq!(node.aggregates(slot).await.unwrap().map(|it| it.len()), Some(2));
    assert_eq!(
        (node.aggregates(slot + 1).await.unwrap(), node.quorum(slot + 1).await.unwrap()),
        (None, None)
    );
}

#[tokio::test]
async fn a_reader_does_not_go_past_a_running_slot() {
    let (_folder, node, _) = node();
    let slot = node.current_slot().unwrap();
    hold(&node, slot + 1, Standing::Final, &[votes(&node, slot + 1, 0, 0..2)]);
    assert!(
        node.look_or_wait(slot, Threshold::TWO_THIRDS).await.is_err() || node.current_slot() > Some(slot)
    );
    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 0..2)]);
    assert_eq!(node.look_or_wait(slot, Threshold::TWO_THIRDS).await.unwrap().data.slot, slot);
}

#[tokio::test]
#[ignore = "long"]
async fn a_disk_that_hangs_at_a_start_keeps_new_quorums_from_a_reader_only_for_a_while() {
    let (_folder, node, slot) = node_that_reads_its_disk();
    let (_never_read, left) = tokio::sync::oneshot::channel();
    tokio::spawn(crate::restore::run(node.clone(), left));
    hold(&node, slot + 1, Standing::Final, &[votes(&node, slot + 1, 0, 0..2)]);
    let told = async { while node.look_or_wait(slot, Threshold::TWO_THIRDS).await.is_err() {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), told).await.unwrap();
}

#[tokio::test]
async fn a_reader_with_no_runtime_can_wait_for_a_slot_that_has_just_ended() {
    let (_folder, node, slot) = node();
    hold(&node, slot, Standing::Comparing, &[votes(&node, slot, 0, 0..2)]);
    let read = move || futures::executor::block_on(node.certificates(slot));
    let read = tokio::task::spawn_blocking(|| std::thread::spawn(read).join().unwrap()).await;
    assert_eq!(read.unwrap().unwrap().unwrap().by_stake[0].stake, Stake(124));
}

#[tokio::test]
async fn a_reader_that_is_parked_until_its_slot_is_gone_is_given_no_later_quorum() {
    let (_folder, node, _requests) = Handle::with_requests(|network| network.spec.slot_ms = 10);
    node.0.weighing.restore(Vec::new());
    let mut reader = std::pin::pin!(node.quorum_in_turn(node.current_slot().unwrap(), Threshold::TWO_THIRDS));
    assert!(futures::FutureExt::now_or_never(&mut reader).is_none());
    tokio::task::yield_now().await;
    tokio::time::sleep(100 * node.chain().spec().slot_duration()).await;
    let told = tokio::time::timeout(std::time::Duration::from_secs(30), reader).await;
    assert_eq!(told.expect("it waits for a later one").unwrap().ok(), None);
}

#[tokio::test]
async fn a_threshold_is_met_with_its_share_and_does_not_change_what_other_readers_are_told() {
    let (_folder, node, slot) = node();
    let at = async |threshold: &str| {
        node.quorum_at(slot, threshold.parse().unwrap()).await.unwrap().map(|it| it.stake.0)
    };
    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 1..33), votes(&node, slot, 1, 0..1)]);
    assert_eq!(
        [at("1/3").await, at("1/2").await, at("94/186").await, at("2/3").await],
        [Some(93), Some(93), None, None]
    );

    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 0..33)]);
    assert_eq!([at("1/1").await, at("2/3").await], [None, Some(155)]);
    hold(&node, slot, Standing::Final, &[votes(&node, slot, 0, 0..64)]);
    assert_eq!([at("1/1").await, at("2/3").await], [Some(186), Some(155)]);
}

#[tokio::test]
async fn a_program_is_told_of_a_slot_that_was_never_decided() {
    let (_folder, node, _requests) = Handle::with_requests(|network| network.spec.slot_ms = 10);
    // It never reads its disk, so the slots up to this one stay open until they are no longer kept.
    let from = node.current_slot().unwrap() + 30;
    node.0.history.lock().began_in = from;
    let found = tokio::time::timeout(std::time::Duration::from_secs(60), node.next_quorum(from)).await;
    assert!(matches!(found, Ok(Err(crate::NoQuorum::Gap { last })) if last >= from), "{found:?}");
}
