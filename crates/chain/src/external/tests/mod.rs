use std::collections::BTreeSet;

use bls::SecretKey;
use serde_json::{Value, json};
use tempfile::TempDir;
use types::{NodeId, ValidatorIndex};

use super::*;
use crate::{Deposit, DevChain, KeyTable, PeerId, RegistrySection, Roster};

mod growth;
mod homes;
mod long_logs;
mod replacing;
mod restarts;

/// The age of a nonce that was read just before its post.
const FRESH: Duration = Duration::ZERO;

struct Rig {
    dir: TempDir,
    network: Network,
}

impl Rig {
    fn new() -> Self {
        let (dir, table) = (TempDir::new().unwrap(), KeyTable::interop(4).unwrap());
        let keys = dir.path().join("keys");
        table.save(&keys).unwrap();
        let network = Network {
            name: "test".into(),
            spec: Spec { committees_per_slot: 2, ..Spec::larchmont() },
            development: DevChain::default(),
            protocol: toml::Table::new(),
            changes: Vec::new(),
            upgrades: Vec::new(),
            registry: RegistrySection::new(keys, &table, Vec::new()),
            roster: Roster::default(),
        };
        Rig { dir, network }
    }

    /// In slot 5.
    fn now(&self) -> Duration {
        self.network.spec.slot_start(Slot(5))
    }

    fn open(&self) -> ExternalFeed {
        ExternalFeed::open(&self.network, self.dir.path(), self.now()).unwrap()
    }

    fn give(
        &self,
        feed: &ExternalFeed,
        epoch: Epoch,
        changes_before: u64,
        body: Value,
    ) -> Result<(), FeedError> {
        feed.give_epoch(update(epoch, changes_before, body), self.now())
    }
}

fn update(epoch: Epoch, changes_before: u64, mut body: Value) -> EpochUpdate {
    body["epoch"] = json!(epoch.to_string());
    body["seed"] = json!(DevChain::default().shuffling_seed(epoch));
    body["changes_before"] = json!(changes_before.to_string());
    serde_json::from_value(body).unwrap()
}

fn identity() -> PeerId {
    PeerId::from_bytes(&[0, 1, 7]).unwrap()
}

fn active(feed: &ExternalFeed, epoch: Epoch) -> Option<Vec<u32>> {
    Some(feed.epoch(epoch)?.registry.validators().active_in(epoch).into_iter().map(u32::from).collect())
}

#[test]
fn changes_take_effect_at_their_epoch_and_outlive_a_restart() {
    let (rig, node) = (Rig::new(), identity());
    let feed = rig.open();
    let mut deposit = json!(Deposit::new(&SecretKey::interop(4)));
    deposit["operator"] = json!(node);
    let change = json!({
        "nodes": [{"peer_id": node, "address": "/ip4/127.0.0.1/udp/9000"}],
        "deposits": [deposit],
        "moves": [{"validator": "2", "operator": node}],
        "exits": ["0"],
    });
    rig.give(&feed, 5, 0, json!({})).unwrap();
    rig.give(&feed, 6, 0, change.clone()).unwrap();
    rig.give(&feed, 7, 1, json!({})).unwrap();
    let head = DevChain::default().value(&rig.network.spec, Slot(5), 0);
    feed.give_slot(SlotUpdate { slot: Slot(5), values: vec![head.clone()] }, FRESH, rig.now()).unwrap();
    feed.save_recent().unwrap();

    for feed in [feed, rig.open()] {
        assert_eq!(active(&feed, 5), Some(vec![0, 1, 2, 3]));
        assert_eq!(active(&feed, 6), Some(vec![1, 2, 3, 4]));
        assert_eq!(active(&feed, 8), None);
        let [before, at, after] = [5, 6, 7].map(|epoch| feed.epoch(epoch).unwrap());
        assert_eq!(
            [&before, &at].map(|it| it.registry.validators().operator(ValidatorIndex(2))),
            [None, Some(NodeId(0))]
        );
        assert!(before.roster.is_empty() && Arc::ptr_eq(&at.roster, &after.roster));
        assert_eq!(feed.values(Slot(5)), std::slice::from_ref(&head));
        rig.give(&feed, 6, 0, change.clone()).expect("a repeat is welcome");
    }
    assert_eq!(rig.open().current_slot(rig.now()), None, "the disk is no sign of having caught up");
}

#[test]
fn an_upgrade_can_be_put_off_until_it_begins_and_outlives_a_restart() {
    let rig = Rig::new();
    let feed = rig.open();
    let upgrade = |epoch, wire| json!({"upgrade": Upgrade { epoch, wire }});
    for (bad, field) in [(upgrade(4, 6), "upgrade.epoch"), (upgrade(900, 4), "wire is 4")] {
        assert!(rig.give(&feed, 5, 0, bad).unwrap_err().to_string().contains(field));
    }
    rig.give(&feed, 5, 0, upgrade(6, 6)).unwrap();
    rig.give(&feed, 6, 1, upgrade(7, 6)).unwrap();
    rig.give(&feed, 8, 2, upgrade(900, 7)).unwrap();
    assert!(rig.give(&feed, 9, 2, json!({})).is_err(), "an upgrade counts as a change, so none is missed");
    for feed in [feed, rig.open()] {
        assert_eq!(feed.upgrades(), [Upgrade { epoch: 7, wire: 6 }, Upgrade { epoch: 900, wire: 7 }]);
    }
}

#[test]
fn what_a_later_release_adds_to_a_change_is_passed_over_and_stays_in_the_log_for_newcomers() {
    let rig = Rig::new();
    let feed = rig.open();
    rig.give(&feed, 5, 0, json!({"exits": ["0"], "extensions": {"hint": "later"}})).unwrap();
    assert!(String::from_utf8_lossy(&std::fs::read(feed.log_file()).unwrap()).contains(r#""hint":"later""#));
    let restarted = rig.open();
    assert_eq!((active(&restarted, 5), restarted.status()), (Some(vec![1, 2, 3]), feed.status()));
}

#[test]
fn a_saved_value_that_the_chain_could_not_have_given_is_not_taken_up() {
    let rig = Rig::new();
    let of_another_slot = DevChain::default().value(&rig.network.spec, Slot(4), 0);
    let slots = vec![SlotUpdate { slot: Slot(5), values: vec![of_another_slot] }];
    rig.open().files.save_recent(&Recent { epochs: Vec::new(), slots }).unwrap();
    assert_eq!(rig.open().values(Slot(5)), []);
}

#[test]
fn a_node_that_missed_a_change_takes_no_epoch_until_it_has_it() {
    let rig = Rig::new();
    let feed = rig.open();
    assert!(matches!(rig.give(&feed, 5, 1, json!({})), Err(FeedError::Conflict(_))));
    rig.give(&feed, 1, 0, json!({"exits": ["3"]})).unwrap();
    rig.give(&feed, 5, 1, json!({})).unwrap();
    assert_eq!(active(&feed, 5), Some(vec![0, 1, 2]));
    for (epoch, before) in [(5, 0), (4, 2), (1, 0)] {
        assert!(matches!(
            rig.give(&feed, epoch, before, json!({"exits": ["2"]})),
            Err(FeedError::Conflict(_))
        ));
    }
}

#[test]
fn a_clock_that_is_far_ahead_makes_it_forget_no_epoch_that_is_still_to_come() {
    let rig = Rig::new();
    let feed = rig.open();
    rig.give(&feed, 5, 0, json!({})).unwrap();
    let update = json!({"epoch": "6", "seed": Hash256::ZERO, "changes_before": "0"});
    feed.give_epoch(serde_json::from_value(update).unwrap(), rig.now() + Duration::from_secs(3600)).unwrap();
    assert!(feed.epoch(5).is_some() && feed.epoch(6).is_some());
}

#[test]
fn the_epochs_of_all_kept_slots_are_held_across_a_restart_and_not_many_more() {
    let rig = Rig::new();
    let (feed, spec) = (rig.open(), &rig.network.spec);
    let now = |epoch| spec.slot_start(spec.first_slot(epoch));
    for epoch in 0..=200 {
        let update = json!({"epoch": epoch.to_string(), "seed": Hash256::ZERO, "changes_before": "0"});
        feed.give_epoch(serde_json::from_value(update).unwrap(), now(epoch)).unwrap();
    }
    feed.save_recent().unwrap();
    let oldest = spec.epoch_of(spec.first_slot(200).saturating_sub(SLOTS_KEPT as u64));
    for feed in [feed, ExternalFeed::open(&rig.network, rig.dir.path(), now(200)).unwrap()] {
        assert!((oldest..=200).all(|epoch| feed.epoch(epoch).is_some()));
        assert!(feed.epoch(oldest - EPOCHS_AHEAD - 1).is_none());
    }
}

#[test]
fn a_bad_update_is_named_and_changes_nothing() {
    let rig = Rig::new();
    let feed = rig.open();
    let stolen =
        Deposit { pubkey: SecretKey::interop(8).public_key().into(), ..Deposit::new(&SecretKey::interop(9)) };
    for (body, named) in [
        (json!({"deposits": [Deposit::new(&SecretKey::interop(7)), stolen]}), "deposits[1]"),
        (json!({"deposits": [Deposit::new(&SecretKey::interop(3))]}), "already registered"),
        (json!({"exits": ["0", "99"]}), "no validator 99"),
        (json!({"exits": ["0", "1", "2", "3"]}), "empty or too large"),
        (json!({"moves": [{"validator": "99", "operator": null}]}), "moves"),
    ] {
        let error = rig.give(&feed, 5, 0, body).unwrap_err().to_string();
        assert!(error.contains(named), "{error}");
    }
    assert!(rig.give(&feed, Epoch::MAX, 0, json!({})).is_err());
    let value = |slot, head| DevChain::default().value(&rig.network.spec, slot, head);
    for (slot, values) in
        [(6, vec![]), (5, vec![value(Slot(4), 0)]), (5, (0..17).map(|head| value(Slot(5), head)).collect())]
    {
        assert!(feed.give_slot(SlotUpdate { slot: Slot(slot), values }, FRESH, rig.now()).is_err());
    }
    assert_eq!(
        feed.status(),
        FeedStatus { changes: 0, boot_hash: rig.network.digest(), epoch: None, slot: None }
    );
}

#[test]
fn a_new_head_goes_first_and_the_old_one_stays_known() {
    let rig = Rig::new();
    let feed = rig.open();
    let [old, new] = [0, 1].map(|head| DevChain::default().value(&rig.network.spec, Slot(5), head));
    for values in [vec![], vec![old.clone()], vec![new.clone()]] {
        feed.give_slot(SlotUpdate { slot: Slot(5), values }, FRESH, rig.now()).unwrap();
    }
    assert_eq!(feed.values(Slot(5)), [new, old]);
}

#[test]
fn a_post_that_had_to_wait_for_a_slow_clock_does_not_pass_for_the_present() {
    let rig = Rig::new();
    let (feed, at) = (rig.open(), |slot| rig.network.spec.slot_start(Slot(slot)));
    let give = |clock| {
        let update = SlotUpdate { slot: Slot(7), values: Vec::new() };
        feed.give_slot(update, at(clock) - at(5), at(clock)).is_ok()
    };
    assert!(!give(5));
    assert_eq!(feed.time_bounds(at(5)), None);
    assert!(give(7));
    assert!(feed.time_bounds(at(7)).unwrap().end >= at(10), "slot 9 may be ending");
}

#[test]
fn a_slot_that_was_posted_early_and_again_on_time_is_the_present() {
    let rig = Rig::new();
    let (feed, at) = (rig.open(), |slot| rig.network.spec.slot_start(Slot(slot)));
    let give = |slot, clock| {
        feed.give_slot(SlotUpdate { slot: Slot(slot), values: Vec::new() }, FRESH, at(clock)).is_ok()
    };
    assert!(!give(7, 6) && !give(u64::MAX, 6) && give(7, 7));
    assert_eq!(feed.current_slot(at(7)), Some(Slot(7)), "its signers sit it out");
}

#[test]
fn an_acknowledged_change_outlives_a_start_with_a_clock_that_is_behind() {
    let rig = Rig::new();
    let at = |slot| rig.network.spec.slot_start(Slot(slot));
    let open = |slot| ExternalFeed::open(&rig.network, rig.dir.path(), at(slot)).unwrap();
    let change = json!({"epoch": "100", "seed": Hash256::ZERO, "changes_before": "0", "exits": ["0"]});
    open(100).give_epoch(serde_json::from_value(change).unwrap(), at(100)).unwrap();
    // 36 seconds behind, as before time synchronisation has run.
    assert_eq!(open(91).status().changes, 1);
}

#[test]
fn the_running_epoch_can_be_given_again_when_a_later_one_has_changes() {
    let rig = Rig::new();
    let feed = rig.open();
    rig.give(&feed, 5, 0, json!({})).unwrap();
    rig.give(&feed, 6, 0, json!({"exits": ["0"]})).unwrap();
    // The epoch without changes has not reached the disk.
    let feed = rig.open();
    rig.give(&feed, 5, 0, json!({})).expect("any call may be repeated");
    assert_eq!(active(&feed, 5), Some(vec![0, 1, 2, 3]));
}

#[test]
fn a_node_that_was_given_the_changes_first_takes_the_epochs_between_them() {
    let rig = Rig::new();
    let feed = rig.open();
    rig.give(&feed, 2, 0, json!({"exits": ["0"]})).unwrap();
    rig.give(&feed, 7, 1, json!({"exits": ["1"]})).unwrap();
    rig.give(&feed, 9, 2, json!({"exits": ["2"]})).unwrap();
    for (epoch, before) in [(5, 0), (5, 2), (7, 1), (8, 3)] {
        assert!(matches!(rig.give(&feed, epoch, before, json!({})), Err(FeedError::Conflict(_))));
    }
    rig.give(&feed, 8, 2, json!({})).unwrap();
    rig.give(&feed, 5, 1, json!({})).unwrap();
    feed.save_recent().unwrap();
    for feed in [feed, rig.open()] {
        assert_eq!([5, 8, 9].map(|epoch| active(&feed, epoch).unwrap()), [&[1, 2, 3][..], &[2, 3], &[3]]);
        assert_eq!(feed.epoch(5).unwrap().registry.validators().lifetime(ValidatorIndex(1)).end, Epoch::MAX);
    }
}

#[test]
fn a_chain_may_send_its_whole_history_again_even_to_a_node_whose_clock_is_behind() {
    let rig = Rig::new();
    let at = |slot| rig.network.spec.slot_start(Slot(slot));
    for clock in [60, 60, 0] {
        let feed = ExternalFeed::open(&rig.network, rig.dir.path(), at(clock)).unwrap();
        for epoch in (0..=60).chain(0..=60) {
            let exits = Vec::from_iter((epoch % 20 == 0 && epoch > 0).then(|| (epoch / 20).to_string()));
            let before = (epoch.max(1) - 1) / 20;
            let update = json!({"epoch": epoch.to_string(), "seed": Hash256::ZERO, "changes_before": before.to_string(), "exits": exits});
            feed.give_epoch(serde_json::from_value(update).unwrap(), at(clock)).unwrap();
        }
        assert_eq!([59, 60].map(|epoch| active(&feed, epoch).unwrap()), [&[0, 3][..], &[0]]);
        assert_eq!(feed.read().epochs.before_change.len(), 3);
    }
}

#[test]
fn a_deposit_that_would_make_a_committee_too_large_to_seat_is_refused() {
    let (mut rig, table) = (Rig::new(), KeyTable::interop(types::MAX_COMMITTEE_SIZE).unwrap());
    table.save(&rig.network.registry.keys).unwrap();
    rig.network.registry = RegistrySection::new(rig.network.registry.keys.clone(), &table, Vec::new());
    (rig.network.spec.committees_per_slot, rig.network.spec.max_validators_per_committee) = (1, 1 << 17);
    let deposits = json!({"deposits": [Deposit::new(&SecretKey::interop(1 << 20))]});
    assert!(rig.give(&rig.open(), 5, 0, deposits).unwrap_err().to_string().contains("too large"));
}

#[test]
fn a_moved_validator_may_be_running_at_any_operator_that_it_has_had_or_is_to_have() {
    let rig = Rig::new();
    let feed = rig.open();
    for nth in 0..3 {
        let node = PeerId::from_bytes(&[0, 1, nth]).unwrap();
        let change = json!({
            "nodes": [{"peer_id": node, "address": format!("/ip4/127.0.0.1/udp/900{nth}")}],
            "moves": [{"validator": "2", "operator": node}],
        });
        rig.give(&feed, 4 + u64::from(nth), nth.into(), change).unwrap();
    }
    let schedule = crate::RosterSchedule::new(rig.network.clone());
    for feed in [feed, rig.open()] {
        let registry = feed.epoch(5).unwrap().registry;
        let of = |index| BTreeSet::from_iter(schedule.operators_of(ValidatorIndex(index), &feed, &registry));
        assert_eq!(of(2), [None, Some(NodeId(0)), Some(NodeId(1)), Some(NodeId(2))].into());
        assert_eq!(of(1), [None].into());
    }
}

/// The one folder that the feed has made.
fn folder(rig: &Rig) -> std::path::PathBuf {
    let entries = std::fs::read_dir(rig.dir.path()).unwrap();
    entries.map(|it| it.unwrap().path()).find(|path| path.is_dir()).unwrap()
}

#[test]
fn a_file_with_any_bit_flipped_is_a_gap_that_the_chain_can_fill() {
    let rig = Rig::new();
    let feed = rig.open();
    rig.give(&feed, 5, 0, json!({})).unwrap();
    rig.give(&feed, 6, 0, json!({"exits": ["2"]})).unwrap();
    let values = vec![DevChain::default().value(&rig.network.spec, Slot(5), 0)];
    feed.give_slot(SlotUpdate { slot: Slot(5), values }, FRESH, rig.now()).unwrap();
    feed.save_recent().unwrap();
    let held = || [feed.files.recent().slots.len(), feed.files.plain_epochs().len(), feed.log.read().count()];
    for (at, (name, epoch)) in
        [("recent.json", 5), ("epochs.json", 5), ("changes-1.log", 6)].into_iter().enumerate()
    {
        let path = folder(&rig).join(name);
        let whole = std::fs::read(&path).unwrap();
        assert!(rig.open().epoch(epoch).is_some() && held()[at] > 0);
        for bit in 0..8 * whole.len() {
            let mut damaged = whole.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, damaged).unwrap();
            assert_eq!(held()[at], 0, "{name} is believed with bit {bit} flipped");
        }
    }
    rig.give(&rig.open(), 6, 0, json!({"exits": ["2"]})).unwrap();
    assert_eq!(active(&rig.open(), 6), Some(vec![0, 1, 3]));
}

#[test]
fn the_files_of_a_release_that_wrote_no_hash_are_read() {
    let rig = Rig::new();
    drop(rig.open());
    let epoch = |epoch: &str| json!({"epoch": epoch, "seed": Hash256::ZERO, "changes_before": "0"});
    let (recent, mut change) = (json!({"epochs": [epoch("5")], "slots": []}), epoch("6"));
    change["exits"] = json!(["2"]);
    std::fs::write(folder(&rig).join("recent.json"), recent.to_string()).unwrap();
    std::fs::write(folder(&rig).join("change-000000.json"), change.to_string()).unwrap();
    let feed = rig.open();
    assert_eq!([5, 6].map(|epoch| active(&feed, epoch).unwrap()), [&[0, 1, 2, 3][..], &[0, 1, 3]]);
}

#[test]
fn an_earlier_releases_changes_move_into_the_log_at_the_first_start_that_can_write_it() {
    let rig = Rig::new();
    drop(rig.open());
    let change = json!({"epoch": "6", "seed": Hash256::ZERO, "changes_before": "0", "exits": ["2"]});
    let [old, log] = ["change-000000.json", "changes-1.log"].map(|name| folder(&rig).join(name));
    std::fs::write(&old, change.to_string()).unwrap();
    std::fs::create_dir(&log).unwrap();
    assert_eq!(rig.open().status().changes, 1);
    std::fs::remove_dir(&log).unwrap();
    drop(rig.open());
    std::fs::remove_file(&old).unwrap();
    assert_eq!(active(&rig.open(), 6).unwrap(), [0, 1, 3]);
}

#[test]
fn a_change_takes_effect_while_the_disk_fails_and_is_acknowledged_only_after_that() {
    let rig = Rig::new();
    let (feed, in_the_way) = (rig.open(), folder(&rig).join("changes-1.log"));
    std::fs::create_dir(&in_the_way).unwrap();
    let changes = [(5, 0, json!({"exits": ["0"]})), (7, 1, json!({"exits": ["1"]}))];
    for (epoch, before, change) in changes.iter().chain(&changes).cloned() {
        assert!(matches!(rig.give(&feed, epoch, before, change), Err(FeedError::Disk(_))));
    }
    rig.give(&feed, 8, 2, json!({})).unwrap();
    assert_eq!((active(&feed, 8), feed.status().changes), (Some(vec![2, 3]), 0));

    std::fs::remove_dir(in_the_way).unwrap();
    rig.give(&feed, 7, 1, changes[1].2.clone()).unwrap();
    assert_eq!([feed, rig.open()].map(|feed| feed.status().changes), [2, 2]);
}

#[test]
fn stake_comes_from_genesis_deposits_and_changes_and_outlives_a_restart() {
    let mut rig = Rig::new();
    rig.network.registry.stake = vec![(ValidatorIndex(1), 2, 32).into()];
    let [mut large, plain] = [4, 5].map(|index| json!(Deposit::new(&SecretKey::interop(index))));
    large["stake"] = json!(u64::MAX.to_string());
    let feed = rig.open();
    rig.give(&feed, 5, 0, json!({"deposits": [large, plain]})).unwrap();
    let unknown = rig.give(&feed, 6, 1, json!({"stakes": [{"validator": "6", "stake": "2"}]}));
    assert_eq!(unknown.unwrap_err().to_string(), "stakes: there is no validator 6");
    rig.give(&feed, 6, 1, json!({"stakes": [{"validator": "2", "stake": "0"}]})).unwrap();
    let stakes = |feed: ExternalFeed| {
        let of =
            |info: EpochInfo| [0, 1, 2, 3, 4, 5].map(|it| info.registry.validators().stakes().of(it.into()));
        [5, 6].map(|epoch| of(feed.epoch(epoch).unwrap()))
    };
    let expected = [[1, 32, 32, 1, u64::MAX, 1], [1, 32, 0, 1, u64::MAX, 1]];
    assert_eq!(stakes(feed), expected);
    assert_eq!(stakes(rig.open()), expected);

    for runs in [vec![(3, 2, 7)], vec![(0, 2, 7), (1, 1, 8)], vec![(0, 1, u64::MAX)]] {
        let run = |(first, count, stake)| (ValidatorIndex(first), count, stake).into();
        rig.network.registry.stake = runs.into_iter().map(run).collect();
        assert!(rig.network.check().unwrap_err().starts_with("registry.stake: ["));
    }
}
