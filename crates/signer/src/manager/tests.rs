//! What the Keymanager API says, against what the next start finds.

mod credentials;
mod kept;

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bls::SecretKey;
use chain::Monotonic;
use serde_json::json;
use tempfile::TempDir;
use types::{AttestationData, PublicKeyBytes, Slot, ValidatorIndex};

use super::held::Status;
use super::*;
use crate::interchange::Interchange;
use crate::keys::FAILING_SYNCS;
use crate::keystore::{Keystore, Password, Stretch};
use crate::service::Service;
use crate::worker::{Host, Routine};
use crate::{Ballot, Bls, Duty, FileStore, Membership, Options, Progress, Record, Refusal, Signer};

fn network() -> types::Hash256 {
    Spec::larchmont().genesis_validators_root
}

/// A chain that is in the slot that the test says, and gives no duties.
struct Idle(Arc<AtomicU64>);

impl Host for Idle {
    fn progress(&mut self) -> Option<Progress> {
        Some(Progress { slot: Some(Slot(self.0.load(Relaxed))), unsure_by: 0, source: None })
    }

    fn duties(&mut self, _: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        None
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        None
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}

    fn submit(&mut self, _: &AttestationData, _: Vec<Ballot>, _: Duration) {}

    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}

    fn missed(&mut self, _: Slot, _: u64) {}

    fn synced(&mut self, _: Duration) {}
}

/// A signer's files, and one key for it.
struct Machine {
    dir: TempDir,
    settings: Settings,
    slot: Arc<AtomicU64>,
    keystore: String,
    key: PublicKeyBytes,
}

struct Life {
    keys: HeldKeys,
    service: Service,
    _lock: Option<KeystoresLock>,
}

impl Machine {
    fn new() -> Self {
        let (dir, secret) = (TempDir::new().unwrap(), SecretKey::interop(0));
        fs::write(dir.path().join("password"), "hush").unwrap();
        let settings = Settings {
            keystores: Some(dir.path().join("keystores")),
            password_file: Some(dir.path().join("password")),
            keymanager_api: Some(([127, 0, 0, 1], 0).into()),
            ..Settings::default()
        };
        let keystore = json!(Keystore::encrypt(&secret, &Password::new("hush"), Stretch::Pbkdf2)).to_string();
        Machine { dir, settings, slot: Arc::new(5.into()), keystore, key: secret.public_key().into() }
    }

    fn folder(&self) -> &Path {
        self.settings.keystores.as_deref().unwrap()
    }

    fn start(&self, data_dir: &str) -> Result<Life> {
        let (spec, data_dir) =
            (Spec { genesis_time: 1000, ..Spec::larchmont() }, self.dir.path().join(data_dir));
        let store = FileStore::lock(&record_dir(&data_dir))?;
        let (folder, _lock) = open_folder(self.folder(), &self.settings, &data_dir)?;
        let (keys, ready) =
            HeldKeys::new((Vec::new(), &[]), Some(folder), network(), &DataFolder::at(&data_dir)?, None);
        let (slot, of) = (self.slot.clone(), spec.clone());
        let clock: Clock = Arc::new(move || of.slot_start(Slot(slot.load(Relaxed))));
        let options =
            Options { clock: clock.clone(), monotonic: Monotonic::simulated(clock), ..Options::default() };
        let signer = Signer::unread(Bls, spec, ready, store, options).held_to(keys.floors());
        let routine = Routine { batches: false, script: None };
        let service = Service::start(signer, routine, |_| Idle(self.slot.clone()))?;
        service.mailbox().call(|_| ())?;
        Ok(Life { keys, service, _lock })
    }

    fn import(&self, life: &mut Life, is_watched: bool) -> Status {
        let newcomer = life.keys.folder().unwrap().opener()(&self.keystore, Password::new("hush")).unwrap();
        let watch_from = || is_watched.then(std::time::Instant::now);
        life.keys.import(life.service.mailbox(), vec![Ok(newcomer)], None, watch_from).unwrap().remove(0)
    }

    /// The status, and the slot of the block in its history.
    fn delete(&self, life: &mut Life) -> (Status, Option<u64>) {
        let (mut statuses, history) = life.keys.remove(life.service.mailbox(), &[self.key]).unwrap();
        let entry = &json!(history)["data"][0];
        assert_eq!(entry["signed_blocks"][0]["slot"], entry["signed_attestations"][0]["target_epoch"]);
        (statuses.remove(0), entry["signed_blocks"][0]["slot"].as_str().map(|slot| slot.parse().unwrap()))
    }
}

impl Life {
    /// How many keys it lists, and how many it signs with.
    fn holds(&self) -> (usize, usize) {
        (
            self.keys.list().count(),
            self.service.mailbox().call(|signer| signer.public_keys().count()).unwrap(),
        )
    }
}

#[test]
fn the_history_of_a_key_that_has_not_begun_to_sign_covers_all_until_its_removal() {
    for is_copied_by_hand in [false, true] {
        let machine = Machine::new();
        let mut life = machine.start("data").unwrap();
        machine.slot.store(900, Relaxed);
        match is_copied_by_hand {
            true => fs::write(machine.folder().join("mine.json"), &machine.keystore).unwrap(),
            false => assert_eq!(machine.import(&mut life, true), Status::Imported),
        }
        machine.slot.store(903, Relaxed);
        assert_eq!(machine.delete(&mut life), (Status::Deleted, Some(903)));
        machine.slot.store(905, Relaxed);
        assert_eq!(machine.delete(&mut life), (Status::NotActive, Some(903)));
    }
}

#[test]
fn a_deleted_key_whose_keystore_is_put_back_signs_only_after_an_import() {
    for (states_its_key, restored_as) in [(true, "mine.json"), (true, "copy.json"), (false, "mine.json")] {
        let machine = Machine::new();
        let mut keystore: serde_json::Map<_, _> = serde_json::from_str(&machine.keystore).unwrap();
        keystore.retain(|field, _| states_its_key || field != "pubkey");
        let put = |name| fs::write(machine.folder().join(name), json!(keystore).to_string()).unwrap();
        let mut life = machine.start("data").unwrap();
        put("mine.json");
        assert_eq!(machine.delete(&mut life).0, Status::Deleted);
        drop(life);
        put(restored_as);
        let mut life = machine.start("data").unwrap();
        assert_eq!(life.holds(), (0, 0));
        assert_eq!(machine.import(&mut life, false), Status::Imported);
        drop(life);
        assert_eq!(machine.start("data").unwrap().holds(), (1, 1));
    }
}

#[test]
fn a_key_that_was_deleted_twice_signs_once_its_last_keystore_is_renamed_back() {
    let machine = Machine::new();
    let (mut life, file) = (machine.start("data").unwrap(), machine.folder().join("mine.json"));
    for ending in ["", "\n"] {
        fs::write(&file, machine.keystore.clone() + ending).unwrap();
        assert_eq!(machine.delete(&mut life).0, Status::Deleted);
    }
    drop(life);
    fs::rename(file.with_added_extension("deleted-2"), &file).unwrap();
    assert_eq!(machine.start("data").unwrap().holds(), (1, 1));
}

#[test]
fn a_start_puts_its_keys_in_the_record_although_it_signs_nothing() {
    let machine = Machine::new();
    fs::create_dir(machine.folder()).unwrap();
    fs::write(machine.folder().join("mine.json"), &machine.keystore).unwrap();
    drop(machine.start("data").unwrap());
    fs::remove_file(machine.folder().join("mine.json")).unwrap();
    assert_eq!(machine.delete(&mut machine.start("data").unwrap()), (Status::NotActive, Some(5)));
}

#[test]
fn a_deletion_that_is_repeated_on_an_empty_disk_gives_the_keys_history() {
    let machine = Machine::new();
    let mut life = machine.start("data").unwrap();
    assert_eq!(machine.import(&mut life, false), Status::Imported);
    assert_eq!(machine.delete(&mut life).0, Status::Deleted);
    drop(life);
    assert_eq!(machine.delete(&mut machine.start("empty").unwrap()), (Status::NotActive, Some(5)));
}

#[test]
fn a_deletion_beside_a_broken_keystore_marks_no_key_that_has_come_back() {
    let machine = Machine::new();
    let mut life = machine.start("data").unwrap();
    assert_eq!(machine.import(&mut life, false), Status::Imported);
    assert_eq!(machine.delete(&mut life).0, Status::Deleted);
    assert_eq!(machine.import(&mut life, false), Status::Imported);
    let (other, broken) = (SecretKey::interop(7), machine.folder().join("half-copied.json"));
    let keystore = Keystore::encrypt(&other, &Password::new("any"), Stretch::Pbkdf2);
    fs::write(machine.folder().join("other.json"), json!(keystore).to_string()).unwrap();
    fs::write(&broken, "{").unwrap();
    let removed = life.keys.remove(life.service.mailbox(), &[other.public_key().into()]).unwrap();
    assert_eq!(removed.0, [Status::Deleted]);
    drop(life);
    fs::remove_file(broken).unwrap();
    assert_eq!(machine.start("data").unwrap().holds(), (1, 1));
}

#[test]
fn an_import_that_failed_is_not_there_at_the_next_start() {
    let machine = Machine::new();
    let mut life = machine.start("data").unwrap();
    FAILING_SYNCS.set(1);
    assert!(matches!(machine.import(&mut life, false), Status::Error(_)));
    assert_eq!(life.holds(), (0, 0));
    drop(life);
    assert_eq!(machine.start("data").unwrap().holds(), (0, 0));
}

#[test]
fn an_import_that_outlasts_its_signer_keeps_the_folder_locked_and_says_what_it_has_stored() {
    let machine = Machine::new();
    let Life { mut keys, service, _lock } = machine.start("data").unwrap();
    let newcomer = keys.folder().unwrap().opener()(&machine.keystore, Password::new("hush")).unwrap();
    let (signer, mut was_locked) = (service.mailbox().clone(), false);
    let stop = || {
        drop((service, _lock));
        was_locked = machine.start("other").is_err_and(|error| error.to_string().contains("another signer"));
        None
    };
    assert_eq!(keys.import(&signer, vec![Ok(newcomer)], None, stop).unwrap(), [Status::Imported]);
    assert!(was_locked);
    assert_eq!(machine.start("data").unwrap().holds(), (1, 1));
}

#[test]
fn a_change_that_cannot_be_taken_back_is_listed_and_does_not_sign_until_it_is_made_again() {
    let machine = Machine::new();
    let mut life = machine.start("data").unwrap();
    let warns = |status| matches!(status, Status::Error(why) if why.contains("after a restart"));
    FAILING_SYNCS.set(2);
    assert!(warns(machine.import(&mut life, false)));
    assert_eq!(life.holds(), (1, 0));
    assert_eq!(machine.import(&mut life, false), Status::Imported);

    FAILING_SYNCS.set(1);
    assert!(warns(machine.delete(&mut life).0));
    assert_eq!(life.holds(), (1, 0));
    assert_eq!(machine.import(&mut life, false), Status::Imported);
    assert_eq!(life.holds(), (1, 1));
    drop(life);
    assert_eq!(machine.start("data").unwrap().holds(), (1, 1));
}

#[test]
fn nothing_is_confirmed_before_the_folder_as_it_was_found_is_synced() {
    let machine = Machine::new();
    assert_eq!(machine.import(&mut machine.start("data").unwrap(), false), Status::Imported);
    FAILING_SYNCS.set(u32::MAX);
    let mut life = machine.start("data").unwrap();
    let (keys, signer) = (&mut life.keys, life.service.mailbox());
    let again = keys.folder().unwrap().opener()(&machine.keystore, Password::new("hush")).unwrap();
    let duplicate = keys.import(signer, vec![Ok(again)], None, || None).unwrap_err();
    let absent = keys.remove(signer, &[PublicKeyBytes([7; 48])]).unwrap_err();
    assert!([duplicate, absent].iter().all(|error| error.to_string().contains("the test's disk fails")));
    assert_eq!(life.holds(), (1, 1));
    FAILING_SYNCS.set(0);
    assert_eq!(machine.import(&mut life, false), Status::Duplicate);
}

#[test]
fn one_folder_of_keystores_serves_one_signer_at_a_time() {
    let machine = Machine::new();
    let first = machine.start("one").unwrap();
    assert!(machine.start("other").is_err_and(|error| error.to_string().contains("another signer")));
    drop(first);
    machine.start("other").unwrap();
}

#[test]
fn keystores_may_lie_in_the_records_own_folder() {
    let mut machine = Machine::new();
    machine.settings.keystores = Some(record_dir(&machine.dir.path().join("one")));
    let _first = machine.start("./one").unwrap();
    assert!(machine.start("other").is_err_and(|error| error.to_string().contains("another signer")));
}

#[test]
fn a_key_that_came_in_a_later_lot_is_withheld_with_one_that_is_seen() {
    let machine = Machine::new();
    let mut life = machine.start("data").unwrap();
    assert_eq!(machine.import(&mut life, true), Status::Imported);
    life.keys.note_seen(5, &[PublicKeyBytes([7; 48])], Vec::new());
    life.keys.note_quiet(life.service.mailbox(), 6, 1, |_| 6).unwrap();
    assert_eq!(life.holds(), (1, 0));
}

/// What another signer exports in `slot`. It has no keystore of the key, and its record ends with a vote in slot 4.
fn export_of_an_old_record(machine: &Machine, slot: u64) -> Interchange {
    let spec = Spec { genesis_time: 1000, ..Spec::larchmont() };
    let mut old = Record::open(&machine.dir.path().join("old"), spec.genesis_validators_root).unwrap();
    old.include(&[machine.key]);
    old.import(&old.export_at(&spec, spec.slot_start(Slot(4)), false), None).unwrap();
    old.export_at(&spec, spec.slot_start(Slot(slot)), false)
}

/// Whether the key signs a vote with this source once `slot` has come.
fn votes(machine: &Machine, life: &Life, source: u64, slot: u64) -> bool {
    machine.slot.store(slot, Relaxed);
    let mut data = chain::DevChain::default().value(&Spec::larchmont(), Slot(slot), 0);
    data.source.epoch = source;
    let duty = Duty { validator: ValidatorIndex(0), committee: 0, position: 0, committee_size: 1, home: 0 };
    let vote = move |signer: &mut Signer| {
        signer.identify(|_| Some(duty.validator));
        signer.follow(Progress { slot: Some(data.slot), unsure_by: 0, source: Some(source) });
        signer.assign(data.slot, vec![duty]);
        signer.vote(&[duty.validator], &data).remove(0).is_ok()
    };
    life.service.mailbox().call(vote).unwrap()
}

/// The other signer's disk has lost a vote from 9 to 10.
#[test]
fn a_vouch_after_an_import_surrounds_no_vote_that_the_exporters_disk_has_lost() {
    let machine = Machine::new();
    machine.slot.store(11, Relaxed);
    let mut life = machine.start("data").unwrap();
    machine.import(&mut life, false);
    machine.slot.store(13, Relaxed);
    let history = export_of_an_old_record(&machine, 13);
    life.keys.import(life.service.mailbox(), Vec::new(), Some(history), || None).unwrap();
    assert_eq!(life.service.mailbox().call(Signer::vouch).unwrap().unwrap().covered, 1);
    assert!(!votes(&machine, &life, 6, 16), "it surrounds the lost vote");
    assert!(votes(&machine, &life, 16, 17));
}

/// Whether a key that has been voting here from source 6 goes on so, after an import of the old record in slot 11.
fn goes_on_after_an_import() -> bool {
    let machine = Machine::new();
    let mut life = machine.start("data").unwrap();
    machine.import(&mut life, false);
    assert!(votes(&machine, &life, 6, 8));
    machine.slot.store(11, Relaxed);
    let history = export_of_an_old_record(&machine, 11);
    life.keys.import(life.service.mailbox(), Vec::new(), Some(history), || None).unwrap();
    votes(&machine, &life, 6, 14)
}

/// It went back to the other signer and voted from 10 to 11, and that signer's disk has lost both facts.
#[test]
fn an_import_binds_a_key_that_signs_here_although_the_exporter_had_no_keystore_of_it() {
    assert!(!goes_on_after_an_import(), "it surrounds the lost vote");
}

/// It never went back. No signer can pass both this and the test above.
#[test]
#[should_panic(expected = "the import has silenced it")]
fn known_issue_100_an_export_costs_no_vote_of_a_key_that_left_long_before() {
    assert!(goes_on_after_an_import(), "the import has silenced it");
}

#[test]
fn no_key_is_stored_under_a_password_that_has_been_replaced() {
    let machine = Machine::new();
    let (mut life, password) = (machine.start("data").unwrap(), machine.dir.path().join("password"));
    fs::write(&password, "another").unwrap();
    let newcomer = life.keys.folder().unwrap().opener()(&machine.keystore, Password::new("hush")).unwrap();
    let refused = life.keys.import(life.service.mailbox(), vec![Ok(newcomer)], None, || None).unwrap_err();
    assert!(refused.to_string().contains("old password"), "{refused}");
    drop(life);
    let mut life = machine.start("data").unwrap();
    assert_eq!(life.holds(), (0, 0));
    fs::remove_file(password).unwrap();
    assert_eq!(machine.import(&mut life, false), Status::Imported);
}
