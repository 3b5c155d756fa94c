//! A chain takes back epochs that it has given.

use super::*;
use crate::Chain;

fn with_seed(epoch: Epoch, changes_before: u64, seed: u8) -> EpochUpdate {
    EpochUpdate { seed: Hash256::repeat_byte(seed), ..update(epoch, changes_before, json!({})) }
}

fn held(feed: &ExternalFeed) -> Vec<Epoch> {
    Vec::from_iter((0..300).filter(|epoch| feed.epoch(*epoch).is_some()))
}

fn deposit(key: u32) -> Value {
    json!({"deposits": [Deposit::new(&SecretKey::interop(key))]})
}

#[test]
fn a_change_that_was_missed_replaces_its_epoch_and_all_later_ones_however_old_it_is() {
    for (last, left) in [(9, vec![3, 4]), (200, vec![4])] {
        let rig = Rig::new();
        let (feed, now) = (rig.open(), rig.network.spec.slot_start(Slot(last)));
        (3..=last).for_each(|epoch| feed.give_epoch(update(epoch, 0, json!({})), now).unwrap());
        feed.save_recent().unwrap();
        feed.give_epoch(update(4, 0, json!({"exits": ["0"]})), now).unwrap();
        // The file of epochs without changes is still the old one.
        for feed in [feed, rig.open()] {
            assert_eq!((held(&feed), active(&feed, 4)), (left.clone(), Some(vec![1, 2, 3])));
            for late in [4, 5] {
                assert!(matches!(
                    feed.give_epoch(update(late, 0, json!({})), now),
                    Err(FeedError::Conflict(_))
                ));
            }
            feed.give_epoch(update(last, 1, json!({})), now).unwrap();
            assert_eq!(active(&feed, last), Some(vec![1, 2, 3]));
        }
    }
}

#[test]
fn another_seed_replaces_an_epoch_and_its_shuffle_for_good() {
    let rig = Rig::new();
    let feed = Arc::new(rig.open());
    let chain = Chain::new(rig.network.spec.clone(), feed.clone());
    (4..=7).for_each(|epoch| feed.give_epoch(with_seed(epoch, 0, 1), rig.now()).unwrap());
    feed.save_recent().unwrap();
    let before = chain.committees(5).unwrap();
    feed.give_epoch(with_seed(5, 0, 2), rig.now()).unwrap();
    assert_ne!(chain.committees(5).unwrap(), before);
    assert_eq!((feed.replacements(), feed.unsaved_epochs()), (1, [5].into()));
    feed.save_recent().unwrap();
    for feed in [&*feed, &rig.open()] {
        assert_eq!((held(feed), feed.epoch(5).unwrap().seed), (vec![4, 5], Hash256::repeat_byte(2)));
    }
}

#[test]
fn a_replacement_that_is_refused_drops_nothing() {
    let rig = Rig::new();
    let feed = rig.open();
    (4..=7).for_each(|epoch| rig.give(&feed, epoch, 0, json!({})).unwrap());
    assert!(matches!(rig.give(&feed, 5, 0, json!({"exits": ["99"]})), Err(FeedError::Invalid(_))));
    assert!(matches!(rig.give(&feed, 5, 1, json!({"exits": ["0"]})), Err(FeedError::Conflict(_))));
    rig.give(&feed, 8, 0, json!({"exits": ["0"]})).unwrap();
    for other in [with_seed(5, 0, 9), with_seed(8, 0, 9), update(5, 0, json!({"exits": ["1"]}))] {
        assert!(feed.give_epoch(other, rig.now()).unwrap_err().to_string().contains("DELETE"));
    }
    assert_eq!((held(&feed), feed.replacements()), (vec![4, 5, 6, 7, 8], 0));
}

#[test]
fn a_node_that_has_dropped_changes_is_as_one_that_never_had_them() {
    let [rig, other] = [Rig::new(), Rig::new()];
    let [feed, spared] = [rig.open(), other.open()];
    for feed in [&feed, &spared] {
        rig.give(feed, 2, 0, json!({"exits": ["0"]})).unwrap();
        rig.give(feed, 3, 1, json!({})).unwrap();
    }
    let wrong = json!({
        "nodes": [{"peer_id": identity(), "address": "/ip4/127.0.0.1/udp/9000"}],
        "moves": [{"validator": "2", "operator": identity()}],
        "upgrade": Upgrade { epoch: 9, wire: 6 },
    });
    rig.give(&feed, 4, 1, wrong).unwrap();
    rig.give(&feed, 5, 2, json!({})).unwrap();
    rig.give(&feed, 6, 2, deposit(4)).unwrap();
    feed.save_recent().unwrap();
    let dropped_hash = feed.status().boot_hash;

    feed.forget_from(4).unwrap();
    for feed in [&feed, &rig.open()] {
        assert_eq!((held(feed), feed.status()), (vec![2, 3], spared.status()));
        assert!(feed.upgrades().is_empty() && feed.moved_among(ValidatorIndex(2)).is_empty());
        assert!(feed.manifest(dropped_hash).unwrap().is_none());
    }
    [&feed, &spared].into_iter().for_each(|feed| rig.give(feed, 4, 1, json!({"exits": ["1"]})).unwrap());
    assert_eq!(std::fs::read(feed.log_file()).unwrap(), std::fs::read(spared.log_file()).unwrap());
    assert_eq!((held(&rig.open()), active(&rig.open(), 4)), (vec![2, 3, 4], Some(vec![2, 3])));
}

#[test]
fn a_dropped_change_does_not_come_back_from_an_earlier_releases_file() {
    let rig = Rig::new();
    drop(rig.open());
    let change = json!({"epoch": "6", "seed": Hash256::ZERO, "changes_before": "0", "exits": ["2"]});
    std::fs::write(folder(&rig).join("change-000000.json"), change.to_string()).unwrap();
    rig.open().forget_from(6).unwrap();
    assert_eq!(rig.open().status().changes, 0);
}

#[test]
fn a_number_goes_to_another_key_or_node_only_after_a_restart() {
    let node = |nth| json!({"nodes": [{"peer_id": PeerId::from_bytes(&[0, 1, nth]).unwrap(), "address": "/ip4/127.0.0.1/udp/1"}]});
    for (first, second) in [(deposit(4), deposit(5)), (node(1), node(2))] {
        let rig = Rig::new();
        let feed = rig.open();
        for epoch in [5, 6] {
            rig.give(&feed, epoch, 0, first.clone()).unwrap();
            feed.forget_from(epoch).unwrap();
        }
        assert!(rig.give(&feed, 5, 0, second.clone()).unwrap_err().to_string().contains("restart"));
        rig.give(&rig.open(), 5, 0, second).unwrap();
    }
}

#[test]
fn a_disk_that_fails_drops_no_change_and_holds_up_no_epoch() {
    let rig = Rig::new();
    let (feed, in_the_way) = (rig.open(), folder(&rig).join("epochs.draft"));
    rig.give(&feed, 5, 0, json!({"exits": ["0"]})).unwrap();
    std::fs::create_dir(&in_the_way).unwrap();
    assert!(feed.forget_from(5).is_err());
    rig.give(&feed, 6, 1, json!({})).unwrap();
    assert_eq!((held(&feed), held(&rig.open())), (vec![5, 6], vec![5]));
}

/// Gives the epochs up to 200 with one seed, as they come.
fn give_as_they_come(rig: &Rig, feed: &ExternalFeed, first: Epoch) -> Duration {
    let start = |epoch| rig.network.spec.slot_start(Slot(epoch));
    (first..=200).for_each(|epoch| feed.give_epoch(with_seed(epoch, 0, 1), start(epoch - 1)).unwrap());
    start(199)
}

#[test]
fn an_epoch_that_is_no_longer_held_replaces_the_later_ones_only_if_it_differs() {
    let rig = Rig::new();
    let feed = rig.open();
    let now = give_as_they_come(&rig, &feed, 3);
    feed.give_epoch(with_seed(10, 0, 1), now).unwrap();
    assert_eq!((feed.missing_epochs(now), feed.replacements()), (vec![], 0));
    feed.give_epoch(with_seed(20, 0, 2), now).unwrap();
    assert_eq!(held(&feed), [10, 20]);
    feed.give_epoch(with_seed(200, 0, 2), now).unwrap();
    assert_eq!(feed.missing_epochs(now), Vec::from_iter(135..200));
}

#[test]
fn an_old_epoch_that_differs_drops_no_change() {
    let rig = Rig::new();
    let feed = rig.open();
    let now = give_as_they_come(&rig, &feed, 3);
    feed.give_epoch(update(201, 0, json!({"exits": ["0"]})), now).unwrap();
    assert!(feed.give_epoch(with_seed(20, 0, 2), now).unwrap_err().to_string().contains("DELETE"));
}

#[test]
fn an_old_epoch_that_cannot_be_compared_has_the_ended_ones_sent_again_and_stops_no_vote() {
    let rig = Rig::new();
    let feed = rig.open();
    let now = give_as_they_come(&rig, &feed, 3);
    feed.save_recent().unwrap();
    let feed = rig.open();
    feed.give_epoch(with_seed(20, 0, 2), now).unwrap();
    assert_eq!((held(&feed), feed.missing_epochs(now)), (vec![20, 199, 200], Vec::from_iter(135..=200)));
    feed.save_recent().unwrap();
    assert_eq!(held(&rig.open()), [199, 200]);
}

#[test]
fn a_correction_may_begin_with_an_epoch_that_the_node_never_had() {
    for (running_seed, first_held) in [(1, 190), (2, 199)] {
        let rig = Rig::new();
        let feed = rig.open();
        let now = give_as_they_come(&rig, &feed, 190);
        for (epoch, seed) in [(180, 2), (199, running_seed), (200, running_seed)] {
            feed.give_epoch(with_seed(epoch, 0, seed), now).unwrap();
        }
        assert_eq!(held(&feed), Vec::from_iter([180].into_iter().chain(first_held..=200)));
    }
}

/// The seeds from `first` on were wrong, and the feed has none to compare the true one of `first` with.
/// After that is given, a client does `between`, and sends the running epochs and then those that are missing.
fn assert_corrected(first: Epoch, running: Epoch, between: impl Fn(&Rig, ExternalFeed) -> ExternalFeed) {
    let rig = Rig::new();
    let feed = rig.open();
    let now = give_as_they_come(&rig, &feed, 190);
    feed.give_epoch(with_seed(first, 0, 2), now).unwrap();
    let (feed, now) = (between(&rig, feed), rig.network.spec.slot_start(Slot(running)));
    let give = |epoch| feed.give_epoch(with_seed(epoch, 0, 2), now).unwrap();
    [running, running + 1].into_iter().for_each(give);
    feed.missing_epochs(now).into_iter().for_each(give);
    let is_wrong = |epoch: &Epoch| feed.epoch(*epoch).is_none_or(|it| it.seed != Hash256::repeat_byte(2));
    assert_eq!(Vec::from_iter((190..=200).filter(is_wrong)), [0; 0], "from {first}, in {running}");
}

#[test]
fn the_running_epochs_may_end_between_the_steps_of_a_correction() {
    for (first, running) in [(20, 200), (20, 203), (180, 200)] {
        assert_corrected(first, running, |_, feed| feed);
    }
}

#[test]
fn a_new_epoch_may_come_between_the_steps_of_a_correction() {
    assert_corrected(180, 199, |rig, feed| {
        feed.give_epoch(with_seed(201, 0, 2), rig.network.spec.slot_start(Slot(199))).unwrap();
        feed
    });
}

#[test]
fn a_node_may_restart_between_the_steps_of_a_correction() {
    for (first, running) in [(180, 199), (20, 200), (20, 203)] {
        assert_corrected(first, running, |rig, feed| {
            feed.save_recent().unwrap();
            rig.open()
        });
    }
}

#[test]
#[should_panic(expected = "from 180, in 203")]
fn known_issue_1400_a_correction_from_a_recent_gap_needs_no_post_that_contradicts() {
    assert_corrected(180, 203, |_, feed| feed);
}

/// Epoch 6 has been corrected, and a copy of a wrong post of it has then arrived.
fn after_a_delayed_post(rig: &Rig) -> ExternalFeed {
    let feed = rig.open();
    for (epoch, seed) in (0..=7).map(|it| (it, 1)).chain([(5, 2), (6, 2), (7, 2)]) {
        feed.give_epoch(with_seed(epoch, 0, seed), rig.now()).unwrap();
    }
    assert!(feed.missing_epochs(rig.now()).is_empty());
    _ = feed.give_epoch(with_seed(6, 0, 1), rig.now());
    feed
}

#[test]
fn a_client_that_sends_what_is_missing_mends_what_a_delayed_post_has_replaced() {
    let rig = Rig::new();
    let feed = after_a_delayed_post(&rig);
    for _ in 0..2 {
        assert_eq!(feed.missing_epochs(rig.now()), [6]);
        feed.give_epoch(with_seed(6, 0, 2), rig.now()).unwrap();
    }
    assert_eq!(
        (feed.missing_epochs(rig.now()), feed.epoch(6).unwrap().seed),
        (vec![], Hash256::repeat_byte(2))
    );
}

#[test]
#[should_panic(expected = "a delayed post has undone a correction")]
fn known_issue_1285_a_delayed_post_replaces_nothing() {
    let seed = after_a_delayed_post(&Rig::new()).epoch(6).unwrap().seed;
    assert_eq!(seed, Hash256::repeat_byte(2), "a delayed post has undone a correction");
}

#[test]
#[should_panic(expected = "restart this node")]
fn known_issue_1286_an_index_goes_to_another_key_with_no_restart() {
    let rig = Rig::new();
    let feed = rig.open();
    rig.give(&feed, 5, 0, deposit(4)).unwrap();
    feed.forget_from(5).unwrap();
    rig.give(&feed, 5, 0, deposit(5)).unwrap();
}
