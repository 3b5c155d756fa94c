//! Chains with so many changes that the old ones are put away in an index and a snapshot.

use std::fs;

use super::growth::{LATER, assert_same};
use super::*;
use crate::external::restore::INDEXED_AT_ONCE;
use crate::stated::tests::{forgery, statement};

const LONG: u64 = 2 * INDEXED_AT_ONCE as u64 + 500;

/// Change number `nth`, in epoch `2 * nth`. Every kind comes both early and late.
fn change(nth: u64) -> EpochUpdate {
    let (round, mut body) =
        (nth / 200, json!({"stakes": [{"validator": (nth % 3).to_string(), "stake": nth.to_string()}]}));
    let node = PeerId::from_bytes(&[0, 1, round as u8]).unwrap();
    match nth % 200 {
        0 => {
            body["nodes"] =
                json!([{"peer_id": node, "address": format!("/ip4/192.0.2.1/udp/{}", round + 1)}, {}])
        }
        1 => {
            body["deposits"] = json!([Deposit::new(&SecretKey::interop(4 + round as u32))]);
            body["deposits"][0]["operator"] = json!(node);
            body["deposits"][0]["stake"] = json!(nth.to_string());
        }
        2 if round % 2 == 0 => body["exits"] = json!([(3 + round).to_string()]),
        3 => body["moves"] = json!([{"validator": "1", "operator": node}]),
        4 => body["homes"] = json!([statement(nth, Some("eu"), 0..3), forgery(nth + 1, 0..3)]),
        _ if nth.is_multiple_of(7) => {
            body["upgrade"] = json!({"epoch": (2 * nth + nth % 40).to_string(), "wire": "5"})
        }
        _ => {}
    }
    update(2 * nth, nth, body)
}

/// Gives each change and the plain epoch after it.
fn feed_with(rig: &Rig, changes: Range<u64>, puts_away: bool) -> ExternalFeed {
    let feed = rig.open();
    for nth in changes.clone() {
        feed.take_epoch(&change(nth), LATER).unwrap();
        feed.take_epoch(&update(2 * nth + 1, nth + 1, json!({})), LATER).unwrap();
        if nth % 250 == 0 || nth + 1 == changes.end {
            feed.save_changes().unwrap();
            if puts_away {
                feed.save_recent().unwrap();
            }
        }
    }
    feed
}

fn in_memory(feed: &ExternalFeed) -> usize {
    let epochs = &feed.read().epochs;
    epochs.change_count() - epochs.index.count()
}

fn flip_a_bit(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn old_changes_leave_memory_and_are_still_known() {
    let rig = Rig::new();
    let early = feed_with(&rig, 0..300, true).status().boot_hash;
    let manifest = rig.open().manifest(early).unwrap().unwrap();
    let feed = feed_with(&rig, 300..LONG, true);
    let restarted = rig.open();
    assert_same(&feed, &restarted);
    assert_eq!(feed.upgrades(), restarted.upgrades());
    // A start that had replayed them all would have made a later snapshot.
    assert_eq!(feed.read().in_snapshot, restarted.read().in_snapshot);
    for feed in [feed, restarted] {
        assert!(in_memory(&feed) < INDEXED_AT_ONCE, "{} changes are in memory", in_memory(&feed));
        assert_eq!(feed.manifest(early).unwrap(), Some(manifest));
        for (_, end) in feed.log.read() {
            let manifest = Manifest { changes: Some(end.prefix()), ..manifest };
            assert_eq!(feed.manifest(manifest.hash()).unwrap(), Some(manifest));
            assert_eq!(feed.manifest(end.prefix().sha256).unwrap(), None);
        }
        for nth in (0..LONG).step_by(13) {
            assert!(!feed.take_epoch(&change(nth), LATER).unwrap(), "a repeat is welcome, and saved");
            let others = [update(2 * nth, nth, json!({})), update(2 * nth + 1, nth, json!({}))];
            assert!(
                others.iter().all(|it| matches!(feed.take_epoch(it, LATER), Err(FeedError::Conflict(_))))
            );
        }
        assert_eq!(feed.refused_in(&change(200)).unwrap()[0].field, "nodes[1]");
    }
}

#[test]
fn a_long_log_opens_whole_without_its_index_and_snapshot_or_with_damaged_ones() {
    let rig = Rig::new();
    let feed = feed_with(&rig, 0..LONG, false);
    let plain = Vec::from_iter(feed.read().epochs.held.values().filter_map(|it| it.plain.clone()));
    feed.files.save_plain_epochs(&plain).unwrap();
    let opens_whole = || {
        let restarted = rig.open();
        assert_same(&feed, &restarted);
        assert!(in_memory(&restarted) < INDEXED_AT_ONCE);
        restarted.give_epoch(change(1), LATER).unwrap();
    };
    opens_whole();
    for name in ["changes-1.index", "snapshot.json"] {
        let path = feed.log_file().with_file_name(name);
        flip_a_bit(&path, 200);
        opens_whole();
        fs::remove_file(path).unwrap();
        opens_whole();
    }
    let running = rig.open();
    flip_a_bit(&feed.log_file().with_file_name("changes-1.index"), 200);
    assert!(matches!(running.give_epoch(change(1), LATER), Err(FeedError::Disk(_))), "it is no conflict");
    running.give_epoch(change(LONG), LATER).unwrap();
}

#[test]
fn a_snapshot_stands_for_no_other_log_or_network_file() {
    let mut rig = Rig::new();
    let feed = feed_with(&rig, 0..LONG, true);
    let names =
        ["changes-1.log", "changes-1.index", "snapshot.json"].map(|it| feed.log_file().with_file_name(it));
    let saved = names.clone().map(|it| fs::read(it).unwrap());
    let indexed = feed.read().in_snapshot;
    for damaged in [5, indexed + 1] {
        let (_, end) = feed.log.read().nth(damaged).unwrap();
        flip_a_bit(feed.log_file(), end.prefix().bytes as usize - 40);
        let (restarted, other) = (rig.open(), Rig::new());
        let expected = feed_with(&other, 0..damaged as u64, false);
        assert_eq!(restarted.status().boot_hash, expected.status().boot_hash);
        assert_eq!(restarted.upgrades(), expected.upgrades());
        names.iter().zip(&saved).for_each(|(name, bytes)| fs::write(name, bytes).unwrap());
    }
    rig.network.name = "edited".into();
    let manifest = Manifest { changes: Some(feed.read().epochs.end.prefix()), ..Manifest::of(&rig.network) };
    assert_eq!(rig.open().status().boot_hash, manifest.hash());
    rig.network.spec.homes = types::Homes::Index;
    assert_eq!(rig.open().status().changes, 1, "the second names an operator");
}

#[test]
fn an_index_under_another_network_file_makes_no_running_feed_disown_a_boot_hash() {
    let mut rig = Rig::new();
    let early = feed_with(&rig, 0..1, true).status().boot_hash;
    let running = feed_with(&rig, 1..LONG, true);
    let path = running.log_file().with_file_name("changes-1.index");
    let mut its_index = fs::File::options().write(true).open(&path).unwrap();
    rig.network.name = "edited".into();
    rig.open();
    assert!(running.manifest(early).unwrap().is_some(), "after a second start");
    std::io::copy(&mut fs::File::open(path).unwrap(), &mut its_index).unwrap();
    running.manifest(early).expect_err("after a restore in place");
}

#[test]
fn changes_that_are_dropped_leave_the_index_and_the_snapshot_too() {
    let [rig, other] = [Rig::new(), Rig::new()];
    let kept = INDEXED_AT_ONCE as u64 + 300;
    let (feed, spared) = (feed_with(&rig, 0..LONG, true), feed_with(&other, 0..kept, true));
    feed.forget_from(2 * kept).unwrap();
    for feed in [&feed, &rig.open()] {
        assert_eq!(
            (feed.status().boot_hash, feed.upgrades()),
            (spared.status().boot_hash, spared.upgrades())
        );
        assert!(!feed.take_epoch(&change(7), LATER).unwrap(), "a repeat is welcome, and saved");
    }
    for feed in [&feed, &spared] {
        feed.give_epoch(update(2 * kept, kept, json!({"exits": ["0"]})), LATER).unwrap();
    }
    assert_eq!(rig.open().status(), spared.status());
}
