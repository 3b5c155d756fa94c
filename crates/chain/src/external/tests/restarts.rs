//! What a chain is told, and can put right, after the node has restarted.

use super::*;
use crate::RosterNode;

fn node(nth: u8, port: u16, active: bool) -> RosterNode {
    let address = format!("/ip4/127.0.0.1/udp/{port}").parse().unwrap();
    RosterNode { active, ..RosterNode::new(PeerId::from_bytes(&[0, 1, nth]).unwrap(), address) }
}

#[test]
fn a_repeat_lists_what_was_left_out_after_a_restart_and_however_old_it_is() {
    let rig = Rig::new();
    let (feed, later) = (rig.open(), rig.network.spec.slot_start(Slot(200)));
    rig.give(&feed, 1, 0, json!({"nodes": [node(0, 9000, true)]})).unwrap();
    let rival = node(1, 9000, true);
    let clash =
        update(2, 1, json!({"nodes": [rival], "moves": [{"validator": "3", "operator": rival.peer_id}]}));
    let refused = |feed: &ExternalFeed| {
        feed.give_epoch(clash.clone(), later).unwrap();
        feed.refused_in(&clash).unwrap()
    };
    let first = refused(&feed);
    assert_eq!(Vec::from_iter(first.iter().map(|it| &it.field)), ["nodes[0]", "moves[0].operator"]);
    assert_eq!(refused(&rig.open()), first);

    // By now the address is free.
    feed.give_epoch(update(200, 2, json!({"nodes": [node(0, 9001, true)]})), later).unwrap();
    for feed in [feed, rig.open()] {
        assert!(feed.read().epochs.before_change.keys().eq(&[200]));
        assert_eq!(refused(&feed), first);
    }
}

#[test]
fn epochs_without_changes_outlive_the_file_that_is_not_synced() {
    let rig = Rig::new();
    let feed = rig.open();
    rig.give(&feed, 5, 0, json!({})).unwrap();
    feed.save_recent().unwrap();
    std::fs::write(folder(&rig).join("recent.json"), "").unwrap();
    assert!(rig.open().epoch(5).is_some());
}

#[test]
fn the_epochs_of_kept_slots_that_it_lacks_are_named_and_taken_long_after_a_later_change() {
    let rig = Rig::new();
    let (feed, now) = (rig.open(), rig.network.spec.slot_start(Slot(70)));
    feed.give_epoch(update(20, 0, json!({"exits": ["0"]})), now).unwrap();
    (21..=78).for_each(|epoch| feed.give_epoch(update(epoch, 1, json!({})), now).unwrap());
    feed.save_recent().unwrap();
    for feed in [feed, rig.open()] {
        assert_eq!(feed.missing_epochs(now), Vec::from_iter(6..20));
        (0..20).for_each(|epoch| feed.give_epoch(update(epoch, 0, json!({})), now).unwrap());
        assert_eq!((feed.missing_epochs(now), active(&feed, 6)), (vec![], Some(vec![0, 1, 2, 3])));
    }
}

#[test]
fn whether_the_last_node_has_left_is_checked_again_under_a_corrected_network_file() {
    for (wrong, right) in [(1, 2), (2, 1)] {
        let mut rigs = [Rig::new(), Rig::new()];
        let life = |rig: &mut Rig, nodes: u8| {
            rig.network.roster = Roster::default();
            (0..nodes).for_each(|nth| _ = rig.network.roster.upsert(node(nth, 9000 + u16::from(nth), true)));
            rig.give(&rig.open(), 5, 0, json!({"nodes": [node(0, 9000, false)]})).unwrap();
            let feed = rig.open();
            (feed.epoch(5).unwrap().roster, feed.status())
        };
        life(&mut rigs[0], wrong);
        assert_eq!(life(&mut rigs[0], right), life(&mut rigs[1], right));
    }
}

#[test]
fn a_signer_gets_the_first_head_whatever_has_come_since() {
    let rig = Rig::new();
    let feed = rig.open();
    let [first, second] = [0, 1].map(|head| DevChain::default().value(&rig.network.spec, Slot(5), head));
    for values in [vec![], vec![first.clone()], vec![second.clone()]] {
        feed.give_slot(SlotUpdate { slot: Slot(5), values }, FRESH, rig.now()).unwrap();
    }
    feed.save_recent().unwrap();
    for feed in [feed, rig.open()] {
        assert_eq!(
            (feed.first_head(Slot(5)), feed.head(Slot(5))),
            (Some(first.clone()), Some(second.clone()))
        );
    }
}

#[test]
fn the_epochs_that_a_failing_disk_would_lose_are_named_until_they_are_saved() {
    for (in_the_way, unsaved) in [("epochs.json", [5, 7]), ("changes-1.log", [6, 7])] {
        let rig = Rig::new();
        let (feed, in_the_way) = (rig.open(), folder(&rig).join(in_the_way));
        std::fs::create_dir(&in_the_way).unwrap();
        for (epoch, before, body) in [(5, 0, json!({})), (6, 0, json!({"exits": ["2"]})), (7, 1, json!({}))] {
            feed.take_epoch(&update(epoch, before, body), rig.now()).unwrap();
        }
        assert!(feed.save_changes().and(feed.save_recent()).is_err());
        assert_eq!(feed.unsaved_epochs(), unsaved.into());
        assert!((5..8).filter(|epoch| rig.open().epoch(*epoch).is_none()).eq(unsaved));
        std::fs::remove_dir(in_the_way).unwrap();
        feed.save_changes().and(feed.save_recent()).unwrap();
        assert!(feed.unsaved_epochs().is_empty() && rig.open().unsaved_epochs().is_empty());
    }
}
