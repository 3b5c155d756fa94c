//! No request or reply grows with the keys, and the store stays small whatever has happened to it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use sealcast_signer::interchange::{Interchange, SealInterchange};
use sealcast_signer::{Record, Refusal};
use serde_json::{Value, json};
use types::{FeedKind, PublicKeyBytes, Slot, ValidatorIndex};

use crate::etcd::{Etcd, wait_until};
use crate::proxy::Proxy;
use crate::rig::{BALLOTS, KEYS, Rig, Sharer, settle};
use crate::{cast, key, refusal};

fn made_up(number: u32) -> PublicKeyBytes {
    PublicKeyBytes(std::array::from_fn(|at| number.to_be_bytes()[at % 4]))
}

fn file<T: serde::de::DeserializeOwned>(rig: &Rig, version: &str, entries: impl Iterator<Item = Value>) -> T {
    let metadata = json!({"interchange_format_version": version, "genesis_validators_root": rig.spec.genesis_validators_root});
    let entries = Vec::from_iter(entries.map(|it| it.to_string())).join(",");
    serde_json::from_str(&format!(r#"{{"metadata": {metadata}, "data": [{entries}]}}"#)).unwrap()
}

/// Each key has a last vote and a last block of its own.
fn marks(rig: &Rig, keys: u32, from: u32) -> Interchange {
    let entry = |number: u32| {
        let [source, target] = [0, 1].map(|more| (from + number + more).to_string());
        let vote = json!({"source_epoch": source, "target_epoch": target});
        json!({"pubkey": made_up(number), "signed_blocks": [{"slot": target}], "signed_attestations": [vote]})
    };
    file(rig, "5", (0..keys).map(entry))
}

/// These keys' seals of eight batchers, in slot 1.
fn seals(rig: &Rig, keys: std::ops::Range<u32>) -> SealInterchange {
    let entry = |number: u32| {
        let batcher = (number.wrapping_mul(2_654_435_761) >> 29).to_string();
        let seal = json!({"slot": "1", "committee_index": batcher, "batcher": batcher});
        json!({"pubkey": made_up(number), "signed_seals": [seal], "signed_memberships": []})
    };
    file(rig, "1", keys.map(entry))
}

/// The values whose names begin like this.
fn stored(rig: &Rig, etcd: &Etcd, name: &str) -> Vec<Vec<u8>> {
    let name = format!("sealcast/{}/{name}", rig.spec.genesis_validators_root);
    let mut found = None;
    wait_until("it is read", || {
        found = etcd.control(&["get", "--prefix", &name, "-w", "json"]);
        found.is_some()
    });
    let found: Value = serde_json::from_str(&found.unwrap()).unwrap();
    let pairs = found["kvs"].as_array().into_iter().flatten();
    pairs.map(|it| BASE64_STANDARD.decode(it["value"].as_str().unwrap()).unwrap()).collect()
}

fn format(rig: &Rig, etcd: &Etcd) -> u64 {
    serde_json::from_slice::<Value>(&stored(rig, etcd, "head")[0]).unwrap()["format"].as_u64().unwrap()
}

fn open(rig: &Rig, url: &str) -> Record {
    let mut record = None;
    wait_until("it opens", || {
        record = rig.record_at(&[url]).ok();
        record.is_some()
    });
    record.unwrap()
}

fn vote(rig: &Rig, signer: &mut Sharer, slot: u64) -> usize {
    let _ = signer.preseal(Slot(slot));
    rig.enter(signer, Slot(slot));
    cast(signer, &rig.value(Slot(slot), 0)).0.len()
}

#[test]
fn two_hundred_thousand_marks_that_all_differ_go_in_beside_a_signer_and_no_message_grows_with_them() {
    let (rig, Some(etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    let (proxy, history) = (Proxy::to(&etcd.url), marks(&rig, 200_000, 400_000));
    let (mut signer, mut slot) = (rig.start_at(&[&proxy.url], 0..KEYS), 1);
    rig.enter(&mut signer, Slot(slot));
    std::thread::scope(|scope| {
        let import = scope.spawn(|| open(&rig, &proxy.url).import(&history, None).unwrap());
        // Its writes come far more often than an import can be tried. It stops short of a pruning.
        for number in (0..).take_while(|_| !import.is_finished()) {
            slot = u64::from(3 + number / KEYS).min(30);
            rig.enter(&mut signer, Slot(slot));
            let _ = signer.sign_block(&key(number % KEYS), Slot(slot), Default::default());
            std::thread::sleep(Duration::from_millis(100));
        }
    });
    settle(&mut signer);
    (slot + 1..35).for_each(|slot| _ = vote(&rig, &mut signer, slot));
    let pages = stored(&rig, &etcd, "pages/");
    (35..55).for_each(|slot| assert_eq!(vote(&rig, &mut signer, slot), BALLOTS));

    // A pruning has changed only the pages of the keys that vote.
    assert!(stored(&rig, &etcd, "slots/00000000000000000020/").is_empty());
    let new = stored(&rig, &etcd, "pages/").into_iter().filter(|it| !pages.contains(it)).count();
    assert!(pages.len() > 100 && (1..10).contains(&new), "{new} of {}", pages.len());
    assert!(open(&rig, &proxy.url).export().data[KEYS as usize..] == history.data);
    assert!(stored(&rig, &etcd, "").iter().all(|row| row.len() <= 64 << 10));
    assert!(proxy.shared.longest.load(Relaxed) < 3 << 20);
}

#[test]
fn pages_that_are_replaced_leave_the_store_and_a_signer_that_was_cut_off_catches_up() {
    let (rig, Some(etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    let proxy = Proxy::to(&etcd.url);
    let (mut behind, mut record) = (rig.start_at(&[&proxy.url], 0..KEYS), open(&rig, &etcd.url));
    let bytes = || stored(&rig, &etcd, "pages/").concat().len();
    record.import(&marks(&rig, 20_000, 100_000), None).unwrap();
    let before = bytes();
    {
        let _held = proxy.shared.member.write();
        (2..7).for_each(|round| record.import(&marks(&rig, 20_000, round * 100_000), None).unwrap());
    }
    assert!(before > 500_000 && bytes() < before + 1000, "{} from {before}", bytes());
    settle(&mut behind);
    rig.enter(&mut behind, Slot(1));
    let history = json!(behind.remove_keys(&[made_up(7)]).unwrap());
    assert_eq!(history["data"][0]["signed_attestations"][0]["target_epoch"], "600008");
}

#[test]
fn a_record_that_lacks_a_page_is_not_taken_for_one_without_marks() {
    let (rig, Some(etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    open(&rig, &etcd.url).import(&marks(&rig, 5000, 100), None).unwrap();
    etcd.control(&["del", etcd.keys().iter().find(|it| it.contains("/pages/")).unwrap()]).unwrap();
    wait_until("it says so", || {
        rig.record_at(&[&etcd.url]).err().unwrap().to_string().contains("changed by hand")
    });
}

#[test]
fn seals_take_under_a_byte_a_key_but_a_record_of_format_1_that_is_in_use_stays_so_for_a_time() {
    let rig = Rig::on(FeedKind::Development);
    for is_in_use in [false, true] {
        let Some(etcd) = Etcd::new() else { return };
        let (none, all) = (marks(&rig, 0, 0), seals(&rig, 0..5000));
        open(&rig, &etcd.url).import(&none, is_in_use.then(|| seals(&rig, 0..8)).as_ref()).unwrap();
        assert_eq!(format(&rig, &etcd), 1);
        open(&rig, &etcd.url).import(&none, Some(&all)).unwrap();
        let is_short = stored(&rig, &etcd, "slots/").concat().len() < 3000;
        assert_eq!((format(&rig, &etcd), is_short), if is_in_use { (1, false) } else { (2, true) });
        assert!(open(&rig, &etcd.url).export_seals() == all);
    }
}

#[test]
fn a_store_that_is_begun_late_keeps_only_the_last_slots_in_full_and_still_refuses_in_the_rest() {
    let (rig, Some(etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    let mut signers = [(); 2].map(|()| rig.start(&etcd, 0..KEYS));
    for slot in 1000..1060 {
        signers.iter_mut().for_each(|signer| _ = vote(&rig, signer, slot));
    }
    let exported = json!(open(&rig, &etcd.url).export_seals());
    let in_full = exported["data"][0]["signed_seals"].as_array().unwrap().len();
    assert!((16..20).contains(&in_full), "{in_full}");
    let another = signers[1].seal(&[ValidatorIndex(0)], Slot(1010), 0, ValidatorIndex(3));
    assert_eq!(refusal(another), Some(Refusal::DoubleSeal));
}

#[test]
fn history_is_compacted_though_no_write_of_this_signer_is_confirmed() {
    let (rig, Some(etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    let (_signer, head) =
        (rig.start(&etcd, 0..KEYS), format!("sealcast/{}/head", rig.spec.genesis_validators_root));
    // As another signer's writes of nothing.
    let mut value: Value =
        serde_json::from_str(&etcd.control(&["get", &head, "--print-value-only"]).unwrap()).unwrap();
    for _ in 0..70 {
        value["writes"] = (value["writes"].as_u64().unwrap() + 1).into();
        let fields = ["format", "era", "writes", "first_slot", "digest"]
            .map(|name| format!("\"{name}\":{}", value[name]));
        etcd.control(&["put", &head, &format!("{{{}}}", fields.join(","))]).unwrap();
    }
    wait_until("it is compacted", || etcd.control(&["get", &head, "--rev=2"]).is_none());
}
