//! A signer is ready only if it would vote without its partner.

use anyhow::Result;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use types::{FeedKind, Hash256, Slot};

use crate::etcd::Etcd;
use crate::rig::{KEYS, Rig, settle};
use crate::running::{Running, network, now, until};
use crate::watch::Says;
use crate::{Pair, SOME, cast, hindrance};

async fn says(signer: &Running, reason: Option<&'static str>) {
    until(reason.unwrap_or("it is ready"), || signer.hindrance() == reason).await;
}

#[tokio::test]
async fn a_signer_is_not_ready_while_its_key_is_watched_for_and_votes_alone_once_it_is() {
    let (Some(etcd), spec) = (Etcd::new(), network()) else { return };
    let partner = Running::start(&spec, Some(&etcd.url), 0, 0);
    says(&partner, None).await;
    let mut signer = Running::start(&spec, Some(&etcd.url), 2, 0);
    says(&signer, Some("watching")).await;
    signer.watch_by(Says(async |_| Result::Ok(false)));
    says(&signer, None).await;
    assert!(signer.outside.is("signing"));
    drop(partner);
    let alone_from = now(&spec) + 1;
    until("it votes alone", || signer.outside.votes.lock().last() >= Some(&alone_from)).await;
}

#[tokio::test]
async fn a_key_that_has_passed_and_has_no_duty_does_not_keep_a_signer_from_being_ready() {
    let (Some(etcd), spec) = (Etcd::new(), network()) else { return };
    let mut signer = Running::holding("0-1", &spec, Some(&etcd.url), 1, 0);
    // So that the key waits at every trial.
    signer.watch_by(Says(async |_| {
        tokio::time::sleep(network().slot_duration() * 2).await;
        Result::Ok(false)
    }));
    until("the other key votes", || signer.outside.has_voted()).await;
    let voted_in = now(&spec);
    until("it is ready", || now(&spec) > voted_in + 2 && signer.hindrance().is_none()).await;
}

#[tokio::test]
async fn a_signer_whose_key_is_withheld_behind_a_mark_or_gone_says_so() {
    let (Some(etcd), spec) = (Etcd::new(), network()) else { return };
    let mut watching = Running::start(&spec, Some(&etcd.url), 2, 0);
    watching.watch_by(Says(async |_| Result::Ok(true)));
    says(&watching, Some("withheld")).await;

    let signer = Running::start(&spec, Some(&etcd.url), 0, 0);
    says(&signer, None).await;
    signer.import_mark(&spec, now(&spec) + 5_000).await;
    says(&signer, Some("below_marks")).await;
    signer.service.mailbox().ask(|it| it.remove_keys(&[crate::key(0)])).await.unwrap().unwrap();
    says(&signer, Some("no_keys")).await;
}

fn value(pair: &Pair, slot: u64, head: u8, source: u64) -> types::AttestationData {
    let mut data = pair.rig.value(Slot(slot), 0);
    (data.beacon_block_root, data.source.epoch) = (Hash256::repeat_byte(head), source);
    data
}

/// Plays a slot in which `b` is asked first. Returns how many ballots each releases, and what `b` is refused for.
fn play(pair: &mut Pair, slot: u64, a: (u8, u64), b: (u8, u64)) -> (usize, usize, Vec<&'static str>) {
    pair.enter(slot);
    let (of_a, of_b) = (value(pair, slot, a.0, a.1), value(pair, slot, b.0, b.1));
    settle(&mut pair.b);
    let (by_b, refused) = cast(&mut pair.b, &of_b);
    (cast(&mut pair.a, &of_a).0.len(), by_b.len(), refused)
}

#[test]
fn a_signer_whose_chain_is_stuck_spends_no_vote_and_says_so() {
    let Some(mut pair) = Pair::on(FeedKind::Beacon) else { return };
    let all = KEYS as usize;
    assert_eq!(play(&mut pair, 3, (3, 2), (3, 2)), (all, all, vec![]));
    pair.enter(4);
    let (of_a, of_b) = (value(&pair, 4, 4, 2), value(&pair, 4, 3, 2));
    assert_eq!(cast(&mut pair.a, &of_a), cast(&mut pair.b, &of_b));

    assert_eq!(play(&mut pair, 5, (5, 2), (3, 2)), (all, 0, vec!["chain_behind"]));
    assert_eq!((hindrance(&pair.a), hindrance(&pair.b)), (None, Some("chain_behind")));
    assert_eq!(play(&mut pair, 6, (6, 5), (6, 5)), (all, all, vec![]));
    assert_eq!(hindrance(&pair.b), None);
}

#[test]
fn a_signer_on_a_minority_branch_decides_nothing() {
    let Some(mut pair) = Pair::on(FeedKind::Beacon) else { return };
    pair.enter(4);
    let (of_a, of_b) = (value(&pair, 4, 4, 3), value(&pair, 4, 44, 2));
    assert_eq!(pair.a.cast_as_decided(&of_a, &SOME, |_, _| ()), []);
    let (sent, refused) = cast(&mut pair.b, &of_b);
    assert_eq!((sent.len(), refused), (KEYS as usize - SOME.len(), vec!["chain_behind"]));
}

#[test]
fn a_partners_vote_on_an_orphaned_block_stops_no_vote_on_the_next_block() {
    let Some(mut pair) = Pair::on(FeedKind::Beacon) else { return };
    play(&mut pair, 3, (3, 2), (3, 2));
    pair.enter(4);
    let orphan = value(&pair, 4, 44, 3);
    assert_eq!(pair.a.cast_as_decided(&orphan, &SOME, |_, _| ()), []);
    pair.enter(5);
    settle(&mut pair.b);
    let of_b = value(&pair, 5, 5, 2);
    // The other keys would surround their own vote.
    let (sent, refused) = cast(&mut pair.b, &of_b);
    assert!(sent.len() == SOME.len() && !refused.contains(&"chain_behind"), "{refused:?}");
}

#[test]
fn a_signer_leaves_no_vote_to_a_partner_that_has_other_keys() {
    let Some(mut pair) = Pair::on(FeedKind::Beacon) else { return };
    pair.b = pair.rig.start(&pair.etcd, SOME.iter().map(|it| it.0));
    settle(&mut pair.b);
    (3..=6).for_each(|slot| pair.enter(slot));
    let (of_a, of_b) = (value(&pair, 6, 6, 5), value(&pair, 6, 66, 4));
    assert_eq!(pair.a.cast_as_decided(&of_a, &SOME, |_, _| ()), []);
    let (sent, refused) = cast(&mut pair.b, &of_b);
    assert_eq!((sent.len(), refused), (SOME.len(), vec![]));
    assert_eq!(hindrance(&pair.b), Some("chain_behind"));
}

#[test]
fn signers_on_a_chain_with_no_blocks_go_on_voting() {
    let Some(mut pair) = Pair::on(FeedKind::Beacon) else { return };
    for slot in 3..8 {
        assert_eq!(play(&mut pair, slot, (3, 2), (3, 2)), (KEYS as usize, KEYS as usize, vec![]));
    }
}

#[test]
fn the_alerts_use_metrics_that_exist() {
    let Some(etcd) = Etcd::new() else { return };
    let (mut registry, mut served) = (Registry::with_prefix("sealcast"), String::new());
    registry.register_collector(Box::new(Rig::on(FeedKind::Development).start(&etcd, 0..1).store));
    encode(&mut served, &registry).unwrap();
    let alerts = include_str!("../../../../etc/prometheus/shared-record-alerts.yml");
    let used = Vec::from_iter(alerts.split_whitespace().filter(|word| word.starts_with("sealcast_")));
    assert!(
        used.len() == 2 && used.iter().all(|name| served.contains(&format!("# TYPE {name} "))),
        "{served}"
    );
}
