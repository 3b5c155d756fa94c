//! A registry and a roster that anyone may join.

use super::*;

/// Each epoch has 3 deposits, and some have an exit, a move or a node.
fn history(epochs: Range<Epoch>) -> impl Iterator<Item = EpochUpdate> {
    epochs.map(|epoch| {
        let node = PeerId::from_bytes(&[0, 1, (epoch / 10) as u8]).unwrap();
        let deposit = |nth| json!(Deposit::new(&SecretKey::interop(4 + 3 * epoch as u32 + nth)));
        let mut update = json!({
            "epoch": epoch.to_string(),
            "seed": DevChain::default().shuffling_seed(epoch),
            "changes_before": epoch.to_string(),
            "deposits": Vec::from_iter((0..3).map(deposit)),
        });
        update["deposits"][2]["operator"] = json!(node);
        match epoch % 10 {
            0 => {
                update["nodes"] =
                    json!([{"peer_id": node, "address": format!("/ip4/192.0.2.1/udp/{}", epoch + 1)}])
            }
            3 => update["exits"] = json!([epoch.to_string()]),
            7 => update["moves"] = json!([{"validator": "1", "operator": node}]),
            _ => {}
        }
        serde_json::from_value(update).unwrap()
    })
}

pub(super) const LATER: Duration = Duration::from_secs(1 << 33);

pub(super) fn assert_same(feed: &ExternalFeed, other: &ExternalFeed) {
    assert_eq!(feed.status(), other.status());
    assert_eq!(feed.moved_among(ValidatorIndex(1)), other.moved_among(ValidatorIndex(1)));
    for epoch in 0..=feed.status().epoch.unwrap() {
        let [ours, theirs] = [feed, other].map(|feed| {
            let EpochInfo { seed, registry, roster, .. } = feed.epoch(epoch)?;
            let keys = (0..registry.count()).map(|at| *registry.key(ValidatorIndex(at)).unwrap());
            let keys = Vec::from_iter(keys.map(|key| (key, registry.index_of(&key).unwrap())));
            Some((seed, roster, registry.validators().clone(), keys))
        });
        assert!(ours == theirs, "epoch {epoch} differs");
    }
}

#[test]
fn held_epochs_share_their_keys_and_are_the_same_after_a_restart() {
    let rig = Rig::new();
    let feed = rig.open();
    history(0..100).for_each(|update| feed.give_epoch(update, LATER).unwrap());
    let restarted = rig.open();
    assert_same(&feed, &restarted);
    for feed in [feed, restarted] {
        let [earlier, later] = [90, 99].map(|epoch| feed.epoch(epoch).unwrap().registry);
        assert_eq!((earlier.count(), later.count()), (277, 304));
        assert!(std::ptr::eq(earlier.key(ValidatorIndex(9)).unwrap(), later.key(ValidatorIndex(9)).unwrap()));
        let mut again = history(0..1).next().unwrap();
        feed.give_epoch(again.clone(), LATER).expect("a repeat is welcome");
        (again.epoch, again.changes_before) = (100, 100);
        assert!(feed.give_epoch(again, LATER).unwrap_err().to_string().contains("as validator 4"));
    }
}

#[test]
fn a_change_that_was_written_in_part_is_written_again_in_its_place() {
    let rig = Rig::new();
    let feed = rig.open();
    history(0..3).for_each(|update| feed.give_epoch(update, LATER).unwrap());
    let whole = std::fs::read(feed.log.path()).unwrap();
    std::fs::write(feed.log.path(), &whole[..whole.len() - 40]).unwrap();
    let restarted = rig.open();
    assert_eq!(restarted.status().changes, 2);
    history(2..3).for_each(|update| restarted.give_epoch(update, LATER).unwrap());
    assert!(std::fs::read(feed.log.path()).unwrap() == whole);

    std::fs::write(feed.log.path(), []).unwrap();
    assert!(matches!(feed.give_epoch(history(3..4).next().unwrap(), LATER), Err(FeedError::Disk(_))));
}

#[test]
fn a_saved_change_that_an_edited_network_file_does_not_allow_leaves_no_trace() {
    let mut rig = Rig::new();
    let feed = rig.open();
    rig.give(&feed, 0, 0, json!({"exits": ["0"]})).unwrap();
    feed.give_epoch(EpochUpdate { changes_before: 1, ..history(10..11).next().unwrap() }, LATER).unwrap();
    rig.network.spec.homes = types::Homes::Index;
    let feed = rig.open();
    rig.give(&feed, 10, 1, json!({})).unwrap();
    assert_eq!((feed.status().changes, active(&feed, 10)), (1, Some(vec![1, 2, 3])));
    assert!(feed.epoch(10).unwrap().roster.is_empty());
}

#[test]
fn an_operator_that_a_wrong_network_file_left_out_is_back_under_the_right_one() {
    for is_from_an_earlier_release in [false, true] {
        let mut rig = Rig::new();
        let moves = json!([{"validator": "1", "operator": identity()}]);
        let change = json!({"epoch": "5", "seed": Hash256::ZERO, "changes_before": "0", "moves": moves});
        let run = |rig: &Rig| {
            let feed = rig.open();
            if !is_from_an_earlier_release {
                feed.give_epoch(serde_json::from_value(change.clone()).unwrap(), rig.now()).unwrap();
            }
            feed.epoch(5).unwrap().registry.validators().operator(ValidatorIndex(1))
        };
        if is_from_an_earlier_release {
            std::fs::write(rig.open().log_file().with_file_name("change-000000.json"), change.to_string())
                .unwrap();
        }
        assert_eq!(run(&rig), None);
        let node = json!({"peer_id": identity(), "address": "/ip4/192.0.2.1/udp/9000"});
        rig.network.roster.upsert(serde_json::from_value(node).unwrap());
        assert_eq!([run(&rig), run(&rig)], [Some(NodeId(0)); 2]);
    }
}

/// Each node is its identity's last byte and its port.
fn nodes(nodes: &[(u8, u16)]) -> Vec<crate::RosterNode> {
    let node = |&(identity, port): &(u8, u16)| {
        let address = format!("/ip4/192.0.2.1/udp/{port}").parse().unwrap();
        crate::RosterNode::new(PeerId::from_bytes(&[0, 1, identity]).unwrap(), address)
    };
    nodes.iter().map(node).collect()
}

#[test]
fn a_record_is_checked_again_only_if_the_network_file_was_wrong_about_its_node_or_its_address() {
    // Gives how many changes were left of the last life, and then the roster and the boot hash.
    let life = |rig: &mut Rig, file: &[(u8, u16)], record| {
        rig.network.roster = nodes(file).try_into().unwrap();
        let feed = rig.open();
        let kept = feed.status().changes;
        rig.give(&feed, 5, 0, json!({"nodes": nodes(&[record])})).unwrap();
        (kept, (feed.epoch(5).unwrap().roster, feed.status().boot_hash))
    };
    let (right, short, moved) = (&[(1, 1), (2, 2)][..], &[(1, 1)][..], &[(1, 1), (2, 3)][..]);
    for (wrong, record, kept) in
        [(short, (9, 2), 0), (moved, (9, 3), 0), (moved, (2, 4), 0), (moved, (9, 4), 1)]
    {
        let (mut rig, (_, expected)) = (Rig::new(), life(&mut Rig::new(), right, record));
        life(&mut rig, wrong, record);
        assert_eq!(life(&mut rig, right, record), (kept, expected.clone()), "{record:?}");
        assert_eq!(life(&mut rig, right, record), (1, expected), "{record:?}");
    }
}

#[test]
fn a_bad_roster_record_refuses_only_itself() {
    let rig = Rig::new();
    let (feed, [good, copycat]) = (rig.open(), [1, 2].map(|nth| PeerId::from_bytes(&[0, 1, nth]).unwrap()));
    let mut deposit = json!(Deposit::new(&SecretKey::interop(4)));
    deposit["operator"] = json!(copycat);
    let change = json!({
        "nodes": [
            {"peer_id": "nobody", "address": "/ip4/192.0.2.2/udp/9000"},
            {"peer_id": identity(), "address": "/memory/1"},
            {"peer_id": good, "address": "/ip4/192.0.2.1/udp/9000"},
            {"peer_id": copycat, "address": "/ip4/192.0.2.1/udp/9000"},
            7,
        ],
        "deposits": [deposit],
        "moves": [{"validator": "1", "operator": good}, {"validator": "1", "operator": copycat}],
        "exits": ["0"],
    });
    for _ in 0..2 {
        rig.give(&feed, 5, 0, change.clone()).unwrap();
        let fields = Vec::from_iter(
            feed.refused_in(&update(5, 0, change.clone())).unwrap().into_iter().map(|it| it.field),
        );
        assert_eq!(
            fields,
            ["nodes[0]", "nodes[1]", "nodes[3]", "nodes[4]", "deposits[0].operator", "moves[1].operator"]
        );
    }
    for feed in [feed, rig.open()] {
        let EpochInfo { registry, roster, .. } = feed.epoch(5).unwrap();
        assert_eq!((roster.nodes().len(), active(&feed, 5)), (1, Some(vec![1, 2, 3, 4])));
        assert_eq!(
            [1, 4].map(|it| registry.validators().operator(ValidatorIndex(it))),
            [Some(NodeId(0)), None]
        );
        rig.give(&feed, 6, 1, json!({"nodes": [{}]})).unwrap();
        assert_eq!(feed.status().changes, 2, "the chain counts it, whatever became of it");
    }
}

#[test]
fn every_boot_hash_that_a_feed_has_had_stands_for_a_part_of_its_log() {
    use sha2::{Digest, Sha256};
    let rig = Rig::new();
    let feed = rig.open();
    let give = |update| feed.give_epoch(update, LATER).map(|()| feed.status()).unwrap();
    let (statuses, log) = (Vec::from_iter(history(0..3).map(give)), std::fs::read(feed.log.path()).unwrap());
    for status in statuses {
        let prefix = feed.manifest(status.boot_hash).unwrap().unwrap().changes.unwrap();
        assert_eq!(Sha256::digest(&log[..prefix.bytes as usize])[..], prefix.sha256[..]);
        std::fs::write(feed.log.path(), &log[..prefix.bytes as usize]).unwrap();
        assert_eq!(rig.open().status(), status);
    }
    assert_eq!(feed.manifest(rig.network.digest()).unwrap(), Some(Manifest::of(&rig.network)));
    assert_eq!(feed.manifest(Hash256::ZERO).unwrap(), None);
}

#[test]
#[should_panic(expected = "the log only grows")]
fn known_issue_597_changes_that_later_ones_undo_take_no_room() {
    let rig = Rig::new();
    let feed = rig.open();
    let [early, late] = [0..1000, 1000..10_000].map(|epochs| {
        for epoch in epochs {
            let body = json!({"stakes": [{"validator": "0", "stake": epoch.to_string()}]});
            feed.take_epoch(&update(epoch, epoch, body), rig.network.spec.slot_start(Slot(epoch))).unwrap();
        }
        feed.save_changes().unwrap();
        feed.log_file().metadata().unwrap().len()
    });
    assert!(late < 2 * early, "the log only grows");
}
