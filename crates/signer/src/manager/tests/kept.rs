//! Imported history and exports, against whatever becomes of the data folder.

use super::*;
use crate::RECORD_FILE;
use crate::keys::{HISTORY_FILE, KeptHistory};

const IMPORTED: u64 = 1000;

fn history(machine: &Machine, target: u64) -> Interchange {
    let metadata = json!({"interchange_format_version": "5", "genesis_validators_root": network()});
    let votes = json!([{"source_epoch": "1", "target_epoch": target.to_string()}]);
    let entry = json!({"pubkey": machine.key, "signed_blocks": [{"slot": target.to_string()}], "signed_attestations": votes});
    serde_json::from_value(json!({"metadata": metadata, "data": [entry]})).unwrap()
}

fn confirms(life: &mut Life, history: Interchange) -> bool {
    life.keys.import(life.service.mailbox(), Vec::new(), Some(history), || None).is_ok()
}

/// A life that has the key, and has confirmed its history.
fn imported(machine: &Machine) -> Life {
    let mut life = machine.start("data").unwrap();
    assert!(confirms(&mut life, history(machine, IMPORTED)));
    assert_eq!(machine.import(&mut life, false), Status::Imported);
    life
}

fn record(machine: &Machine) -> PathBuf {
    record_dir(&machine.dir.path().join("data")).join(RECORD_FILE)
}

fn assert_binds(machine: &Machine, data_dir: &str) {
    let mut life = machine.start(data_dir).unwrap();
    assert!(!votes(machine, &life, IMPORTED - 1, IMPORTED), "a confirmed import is gone");
    assert!(votes(machine, &life, IMPORTED, IMPORTED + 1));
    let (_, exported) = life.keys.remove(life.service.mailbox(), &[machine.key]).unwrap();
    assert_eq!(exported.floors(None).of(&machine.key).block, Some(Slot(IMPORTED)));
}

#[test]
fn an_import_binds_whatever_becomes_of_the_record() {
    let losses: [fn(&Path); 3] = [
        |record| fs::remove_file(record).unwrap(),
        |record| fs::write(record, "").unwrap(),
        |record| fs::write(record, [0; 512]).unwrap(),
    ];
    for (lose, is_running) in losses.into_iter().flat_map(|lose| [(lose, false), (lose, true)]) {
        let machine = Machine::new();
        let life = Some(imported(&machine)).filter(|_| is_running);
        lose(&record(&machine));
        drop(life);
        assert_binds(&machine, "data");
    }
}

#[test]
fn an_import_binds_in_another_data_folder_and_in_a_copy_from_before_it() {
    for data_dir in ["mistyped", "copy"] {
        let machine = Machine::new();
        drop(machine.start("copy").unwrap());
        drop(imported(&machine));
        assert_binds(&machine, data_dir);
    }
}

#[test]
fn history_that_only_the_record_holds_is_copied_to_the_keys_by_a_start() {
    let machine = Machine::new();
    drop(imported(&machine));
    fs::remove_file(machine.folder().join(HISTORY_FILE)).unwrap();
    let Life { keys, service, _lock } = machine.start("data").unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(copy_history(&Arc::new(Mutex::new(keys)), service.mailbox()));
    drop((service, _lock));
    assert_binds(&machine, "mistyped");
}

#[test]
fn neither_the_kept_history_nor_its_second_import_lets_an_empty_disk_be_vouched_for() {
    let machine = Machine::new();
    let covered = |life: &Life| life.service.mailbox().call(Signer::vouch).unwrap().unwrap().covered;
    assert_eq!(covered(&imported(&machine)), 1);
    let mut life = machine.start("empty").unwrap();
    assert_eq!(covered(&life), 0);
    assert!(confirms(&mut life, history(&machine, IMPORTED)));
    assert_eq!(covered(&life), 0);
    assert!(confirms(&mut life, history(&machine, IMPORTED + 1)));
    assert_eq!(covered(&life), 1);
}

#[test]
fn an_export_is_vouched_for_only_once_the_key_has_voted_with_that_record() {
    let machine = Machine::new();
    let can_be_vouched_for =
        || Record::open(record(&machine).parent().unwrap(), network()).unwrap().can_be_vouched_for();
    drop(imported(&machine));
    assert!(!can_be_vouched_for());
    assert!(votes(&machine, &machine.start("data").unwrap(), IMPORTED, IMPORTED + 1));
    assert!(can_be_vouched_for());
}

#[test]
fn an_import_is_not_confirmed_until_it_is_synced_with_the_keys() {
    let machine = Machine::new();
    let mut life = machine.start("data").unwrap();
    FAILING_SYNCS.set(1);
    assert!(!confirms(&mut life, history(&machine, IMPORTED)));
    fs::remove_file(machine.folder().join(HISTORY_FILE)).unwrap();
    assert!(confirms(&mut life, history(&machine, IMPORTED)));
    assert_eq!(
        KeptHistory::read(machine.folder()).unwrap().floors(network()),
        history(&machine, IMPORTED).floors(None)
    );
}

#[test]
fn no_signer_starts_on_a_kept_history_that_is_damaged_or_newer() {
    let machine = Machine::new();
    drop(imported(&machine));
    let path = machine.folder().join(HISTORY_FILE);
    let whole = fs::read_to_string(&path).unwrap();
    for (text, words) in [
        (String::new(), "damaged"),
        (whole.replace(":1000", ":1"), "damaged"),
        (whole.replace("\"version\":1", "\"version\":4"), "newer"),
    ] {
        fs::write(&path, text).unwrap();
        assert!(machine.start("data").is_err_and(|error| error.to_string().contains(words)), "{words}");
    }
}

#[test]
fn a_key_that_has_left_with_an_export_is_listed_and_signs_once_it_is_imported_again() {
    let machine = Machine::new();
    machine.import(&mut machine.start("data").unwrap(), false);
    let mut kept = KeptHistory::read(machine.folder()).unwrap();
    kept.retire(
        network(),
        &[machine.key],
        &history(&machine, 5).floors(None),
        &DataFolder::at(&machine.dir.path().join("data")).unwrap(),
    );
    kept.save().unwrap();
    let mut life = machine.start("data").unwrap();
    assert_eq!(life.holds(), (1, 0));
    assert_eq!(machine.import(&mut life, false), Status::Imported);
    assert_eq!(life.holds(), (1, 1));
    drop(life);
    assert_eq!(machine.start("data").unwrap().holds(), (1, 1));
}

#[test]
fn a_copy_of_the_history_that_failed_at_the_start_is_made_later() {
    let machine = Machine::new();
    drop(imported(&machine));
    let file = machine.folder().join(HISTORY_FILE);
    fs::remove_file(&file).unwrap();
    let Life { keys, service, _lock } = machine.start("data").unwrap();
    fs::create_dir(&file).unwrap();
    let (keys, runtime) =
        (Arc::new(Mutex::new(keys)), tokio::runtime::Builder::new_current_thread().enable_time().build());
    let mend = async {
        tokio::time::sleep(COPY_AGAIN_AFTER / 2).await;
        fs::remove_dir(&file).unwrap();
    };
    runtime.unwrap().block_on(async { tokio::join!(copy_history(&keys, service.mailbox()), mend) });
    assert!(file.is_file());
}

#[test]
fn a_folder_that_is_replaced_under_a_signer_serves_only_one() {
    for is_other_first in [false, true] {
        let machine = Machine::new();
        let mut life = imported(&machine);
        fs::rename(machine.folder(), machine.dir.path().join("old")).unwrap();
        fs::create_dir(machine.folder()).unwrap();
        fs::write(machine.folder().join("restored.json"), &machine.keystore).unwrap();
        let early = is_other_first.then(|| machine.start("other").unwrap());
        assert_eq!(life.keys.hold_folder(life.service.mailbox()).is_err(), is_other_first);
        let other = early.or_else(|| machine.start("other").ok());
        let signing = [life.holds().1, other.map_or(0, |other| other.holds().1)];
        assert_eq!(signing, if is_other_first { [0, 1] } else { [1, 0] });
    }
}

#[test]
fn all_keys_stop_if_their_folder_is_replaced_by_one_with_a_later_import_or_export() {
    for is_export in [false, true] {
        let machine = Machine::new();
        let mut life = imported(&machine);
        fs::rename(machine.folder(), machine.dir.path().join("old")).unwrap();
        fs::create_dir(machine.folder()).unwrap();
        let mut kept = KeptHistory::read(machine.folder()).unwrap();
        let floors = history(&machine, IMPORTED + 1).floors(None);
        match is_export {
            true => {
                kept.retire(network(), &[machine.key], &floors, &DataFolder::at(machine.dir.path()).unwrap())
            }
            false => kept.raise(network(), &floors),
        }
        kept.save().unwrap();
        assert!(life.keys.hold_folder(life.service.mailbox()).is_err());
        assert_eq!(life.holds(), (1, 0));
    }
}
