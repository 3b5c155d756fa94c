//! What the record's file holds, and what becomes of it when it is damaged, half made or of an older format.

use std::fs;

use serde_json::{Value, json};
use tracing::span;

use super::*;

const SLOT: Slot = Slot(5);

/// A life that begins in `start`, and is given four duties in a committee of this size. Returns the lengths of the
/// bitlists that it signs, and its ballots.
fn life(rig: &Rig, start: Slot, committee_size: u32) -> (Vec<usize>, Vec<Vec<u32>>) {
    rig.set_clock(start, 1000);
    let (mut signer, mut lengths, mut ballots) = (rig.try_start().unwrap(), Vec::new(), Vec::new());
    rig.reach(&mut signer, start, 1000);
    rig.reach(&mut signer, SLOT, 1000);
    signer.assign(SLOT, duties(&ALL[..4], committee_size));
    signer.preseal(SLOT).unwrap();
    signer.announce(SLOT, &[], |membership| lengths.push(membership.bits.len())).unwrap();
    signer.cast(&rig.value(SLOT, 0), &[], |some| ballots.extend(some));
    (lengths, shape(&ballots))
}

fn one_batch() -> (Vec<usize>, Vec<Vec<u32>>) {
    (vec![30], batched()[..1].into())
}

fn no_batch() -> (Vec<usize>, Vec<Vec<u32>>) {
    (vec![], singles()[..4].into())
}

#[test]
fn a_batcher_signs_one_membership_although_its_committee_has_another_size_after_a_restart() {
    let rig = Rig::on(FeedKind::Beacon, 4);
    assert_eq!(life(&rig, Slot(2), 30), one_batch());
    assert_eq!(life(&rig, SLOT, 31), no_batch());
    assert_eq!(life(&rig, SLOT, 30), one_batch());
}

#[test]
fn a_memberships_size_travels_with_the_seals_and_one_without_is_not_signed_again() {
    let from = Rig::new();
    life(&from, Slot(2), 30);
    let open = |rig: &Rig| Record::open(rig.dir.path(), rig.spec.genesis_validators_root).unwrap();
    let record = open(&from);
    let (mut votes, seals) = (record.export(), json!(record.export_seals()));
    votes.data.clear();
    let mut older = seals.clone();
    older["data"][0]["signed_memberships"][0].as_object_mut().unwrap().remove("committee_size").unwrap();
    for (file, size, expected) in
        [(&seals, 30, one_batch()), (&seals, 31, no_batch()), (&older, 30, no_batch())]
    {
        let to = Rig::new();
        open(&to).import(&votes, Some(&serde_json::from_value(file.clone()).unwrap())).unwrap();
        assert_eq!(life(&to, Slot(2), size), expected);
    }
}

#[test]
fn a_membership_that_was_recorded_without_its_size_still_binds() {
    let rig = Rig::new();
    life(&rig, Slot(2), 30);
    let first_format =
        std::collections::BTreeMap::from([((0u32, 0u32), roaring::RoaringBitmap::from([0, 1, 2, 3]))]);
    let rows = vec![(Row::Memberships(SLOT), postcard::to_stdvec(&first_format).unwrap())];
    FileStore::lock(rig.dir.path())
        .unwrap()
        .write(Changes { rows, drop_before: None }, &mut || false)
        .unwrap();
    assert_eq!(life(&rig, Slot(2), 30), no_batch());
    assert_eq!(set_aside(&rig), 0);
}

fn set_aside(rig: &Rig) -> usize {
    fs::read_dir(rig.dir.path()).unwrap().filter(|entry| entry.as_ref().unwrap().path() != rig.file()).count()
}

/// Key 0 has voted for this target.
fn history(rig: &Rig, target: u64) -> interchange::Interchange {
    let history: Value = json!({
        "metadata": {"interchange_format_version": "5", "genesis_validators_root": rig.spec.genesis_validators_root},
        "data": [{
            "pubkey": Key::from(SecretKey::interop(0)).name(),
            "signed_blocks": [],
            "signed_attestations": [{"source_epoch": "1", "target_epoch": target.to_string()}],
        }],
    });
    serde_json::from_value(history).unwrap()
}

/// Damage is to be set aside and logged, so that the operator imports history again. It must not pass for an old disk.
#[test]
fn a_flipped_bit_after_a_crash_does_not_drop_a_confirmed_import_in_silence() {
    let (rig, target) = (Rig::new(), 0x0765_4321u64);
    let mut signer = rig.start();
    signer.import(&history(&rig, target)).unwrap();
    let after_a_kill = fs::read(rig.file()).unwrap();
    drop(signer);
    let written = postcard::to_stdvec(&target).unwrap();
    let in_the_import = (0..after_a_kill.len()).filter(|&at| after_a_kill[at..].starts_with(&written));
    // The file's header says which of the last two commits is the later, and holds their checksums.
    for at in in_the_import.chain((9..320).step_by(8)) {
        let mut bytes = after_a_kill.clone();
        bytes[at] ^= 1;
        fs::write(rig.file(), bytes).unwrap();
        let has_history = rig.start().record.has_votes();
        let is_noticed = fs::remove_file(rig.file().with_extension("redb.damaged-1")).is_ok();
        assert!(has_history || is_noticed, "byte {at}: it is gone, and nobody is told");
    }
}

#[test]
fn a_record_that_could_not_be_made_is_not_taken_for_a_damaged_one() {
    for operations in 0..30 {
        let rig = Rig::new();
        rig.disk_ops.store(operations, Relaxed);
        drop(rig.start());
        rig.disk_ops.store(u64::MAX, Relaxed);
        drop(rig.start());
        assert_eq!(set_aside(&rig), 0, "the disk was full after {operations} operations");
    }
}

#[test]
fn a_record_that_has_been_cut_to_nothing_is_a_damaged_one() {
    let rig = Rig::new();
    rig.start().import(&history(&rig, 1000)).unwrap();
    fs::write(rig.file(), "").unwrap();
    let opened = Record::open(rig.dir.path(), rig.spec.genesis_validators_root).map(drop);
    assert!(matches!(opened, Err(RecordError::Damaged(..))), "{opened:?}");
    let mut signer = rig.start();
    signer.import(&history(&rig, 1)).unwrap();
    assert_eq!((set_aside(&rig), signer.vouch().unwrap().covered), (1, 0));
}

#[test]
fn a_disk_that_damages_every_record_does_not_fill_up_with_them() {
    let rig = Rig::new();
    for round in 0..20 {
        fs::write(rig.file(), [round; 999]).unwrap();
        drop(rig.start());
    }
    assert_eq!(set_aside(&rig), 16);
    assert_eq!(fs::read(rig.file().with_extension("redb.damaged-1")).unwrap(), [0; 999]);
}

#[test]
fn a_record_that_is_taken_from_under_a_signer_is_written_anew_and_its_folder_locked() {
    let removals: [fn(&Rig); 2] =
        [|rig| fs::remove_file(rig.file()).unwrap(), |rig| fs::remove_dir_all(rig.dir.path()).unwrap()];
    for (case, remove) in removals.into_iter().enumerate() {
        let rig = Rig::new();
        let mut signer = rig.start();
        signer.import(&history(&rig, 1000)).unwrap();
        remove(&rig);
        assert!(signer.import(&history(&rig, 2000)).is_err(), "case {case}: no start would find it");
        assert!(signer.import(&history(&rig, 500)).is_err(), "case {case}: a copy would lack it");
        assert!(matches!(FileStore::lock(rig.dir.path()), Err(RecordError::Locked(_))));
        let held = json!(signer.record.export());
        drop(signer);
        assert_eq!(json!(rig.start().record.export()), held, "case {case}");
    }
}

#[test]
fn a_record_that_was_found_to_be_gone_is_written_anew_by_a_stop() {
    let rig = Rig::new();
    let mut signer = rig.start();
    signer.import(&history(&rig, 1000)).unwrap();
    fs::remove_file(rig.file()).unwrap();
    assert!(signer.import(&history(&rig, 2000)).is_err());
    let held = json!(signer.record.export());
    signer.stop();
    assert_eq!(json!(rig.start().record.export()), held);
}

/// The file keeps its name and its inode.
#[test]
fn a_record_that_is_emptied_or_written_over_under_a_signer_confirms_nothing_more_and_is_written_anew() {
    for is_emptied in [true, false] {
        let rig = Rig::new();
        let mut signer = rig.start();
        let old = fs::read(rig.file()).unwrap();
        signer.import(&history(&rig, 1000)).unwrap();
        fs::write(rig.file(), if is_emptied { Vec::new() } else { old }).unwrap();
        (0..3).for_each(|_| assert!(signer.import(&history(&rig, 2000)).is_err()));
        let held = json!(signer.record.export());
        drop(signer);
        assert_eq!(json!(rig.start().record.export()), held);
    }
}

#[test]
fn a_record_of_a_newer_version_is_refused_and_kept() {
    let rig = Rig::new();
    rig.start().import(&history(&rig, 1000)).unwrap();
    let restate = |version: u64| {
        let database = redb::Database::open(rig.file()).unwrap();
        let transaction = database.begin_write().unwrap();
        let mut table = transaction.open_table(redb::TableDefinition::<(), u64>::new("version")).unwrap();
        let stated = table.insert((), version).unwrap().unwrap().value();
        drop(table);
        transaction.commit().unwrap();
        stated
    };
    let ours = restate(99);
    assert!(matches!(rig.try_start().map(drop), Err(RecordError::Newer(_, 99))));
    assert_eq!((restate(ours), set_aside(&rig)), (99, 0));
    assert!(rig.start().record.has_votes());
}

#[test]
fn a_seal_that_was_imported_binds_although_the_record_is_lost() {
    let (from, to) = (Rig::new(), Rig::new());
    life(&from, Slot(2), 30);
    let record = Record::open(from.dir.path(), from.spec.genesis_validators_root).unwrap();
    let mut votes = record.export();
    votes.data.clear();
    to.set_clock(Slot(2), 1000);
    let mut signer = to.start();
    signer.record.hold_to(votes.floors(Some(&record.export_seals())));
    for (slot, is_sealed) in [(SLOT, false), (SLOT + 1, true)] {
        to.enter(&mut signer, slot);
        signer.preseal(slot).unwrap();
        assert_eq!(signer.record.seals(slot, 0).any(|(_, keys)| keys.contains(0)), is_sealed);
    }
}

/// The next life may be started on it.
#[test]
fn a_signer_whose_folder_is_moved_confirms_nothing_until_it_is_back() {
    let (rig, elsewhere) = (Rig::new(), TempDir::new().unwrap());
    let mut signer = rig.start();
    fs::rename(rig.dir.path(), elsewhere.path()).unwrap();
    for _ in 0..3 {
        assert!(signer.import(&history(&rig, 1000)).is_err(), "the moved folder would lack it");
    }
    assert!(!rig.dir.path().exists());
    assert!(matches!(FileStore::lock(elsewhere.path()), Err(RecordError::Locked(_))));
    fs::rename(elsewhere.path(), rig.dir.path()).unwrap();
    signer.import(&history(&rig, 2000)).unwrap();
    let held = json!(signer.record.export());
    drop(signer);
    assert_eq!(json!(rig.start().record.export()), held);
}

/// Between file systems a folder is moved by a copy and a removal. The next life starts on the copy.
#[test]
fn a_signer_whose_folder_has_gone_to_another_file_system_confirms_nothing_more() {
    let rig = Rig::new();
    let mut signer = rig.start();
    signer.import(&history(&rig, 1000)).unwrap();
    let (copy, mut confirmed) = (fs::read(rig.file()).unwrap(), json!(signer.record.export()));
    fs::remove_dir_all(rig.dir.path()).unwrap();
    for _ in 0..4 {
        if signer.import(&history(&rig, 2000)).is_ok() {
            confirmed = json!(signer.record.export());
        }
    }
    drop(signer);
    fs::write(rig.file(), copy).unwrap();
    assert_eq!(json!(rig.start().record.export()), confirmed, "the copy lacks an import");
}

/// The file as a kill leaves it after a write, and where in it that write's row is.
fn killed_after_one_write(rig: &Rig) -> (Vec<u8>, usize) {
    let (mut store, row) = (FileStore::lock(rig.dir.path()).unwrap(), b"the row of the last write");
    for bytes in [&b"an earlier one"[..], row] {
        store
            .write(Changes { rows: vec![(Row::Marks, bytes.into())], drop_before: None }, &mut || false)
            .unwrap();
    }
    let file = fs::read(rig.file()).unwrap();
    let at = file.windows(row.len()).position(|it| it == row).unwrap();
    (file, at)
}

#[test]
fn no_damage_to_the_headers_flags_takes_the_record_back_a_write_without_a_note() {
    let rig = Rig::new();
    let (whole, _) = killed_after_one_write(&rig);
    let rows = FileStore::lock(rig.dir.path()).unwrap().read_all().unwrap();
    for bits in 0..16 {
        let mut bytes = whole.clone();
        bytes[9] ^= bits;
        fs::write(rig.file(), bytes).unwrap();
        let read = FileStore::lock(rig.dir.path()).unwrap().read_all();
        let is_noted = fs::remove_file(rig.dir.path().join("last-write-lost")).is_ok();
        assert!(is_noted || !read.is_ok_and(|it| it != rows), "bits {bits}");
        assert!(!is_noted || bits != 0);
    }
}

#[test]
fn a_record_does_not_go_back_a_write_until_that_can_be_noted() {
    let rig = Rig::new();
    let ((whole, in_the_row), note) = (killed_after_one_write(&rig), rig.dir.path().join("last-write-lost"));
    let later_checksum = 64 + 128 * usize::from(whole[9] & 1) + 112;
    for at in [in_the_row, later_checksum] {
        let mut bytes = whole.clone();
        bytes[at] ^= 1;
        fs::write(rig.file(), bytes).unwrap();
        std::os::unix::fs::symlink("no/such/folder", &note).unwrap();
        let mut store = FileStore::lock(rig.dir.path()).unwrap();
        for _ in 0..2 {
            assert!(matches!(store.read_all(), Err(RecordError::Disk(..))), "byte {at}");
        }
        fs::remove_file(&note).unwrap();
        store.read_all().unwrap();
        assert!(store.keeps_damaged(), "byte {at}");
        fs::remove_file(&note).unwrap();
    }
}

/// The other one may hold what this signer does not know of.
#[test]
fn a_signer_whose_record_is_replaced_confirms_nothing_and_leaves_the_other_alone() {
    let (rig, other) = (Rig::new(), Rig::new());
    other.start().import(&history(&other, 3000)).unwrap();
    let (mut signer, bytes) = (rig.start(), fs::read(other.file()).unwrap());
    fs::rename(other.file(), rig.file()).unwrap();
    for _ in 0..3 {
        assert!(signer.import(&history(&rig, 1000)).is_err(), "no start would find it");
    }
    drop(signer);
    assert_eq!(fs::read(rig.file()).unwrap(), bytes);
    assert!(rig.start().record.has_votes());
}

/// Keeps the fields of each warning, from any thread.
struct Warnings(Arc<Mutex<Vec<String>>>);

impl tracing::Subscriber for Warnings {
    fn enabled(&self, metadata: &tracing::Metadata<'_>) -> bool {
        *metadata.level() == tracing::Level::WARN
    }

    fn event(&self, event: &tracing::Event<'_>) {
        self.0.lock().unwrap().push(format!("{event:?}"));
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

#[test]
fn a_write_that_a_full_disk_cut_short_is_not_called_damage_by_the_signer_that_saw_it_fail() {
    let warnings = Arc::<Mutex<Vec<String>>>::default();
    tracing::subscriber::set_global_default(Warnings(warnings.clone())).unwrap();
    // Another test may have reached that warning meanwhile, and found nobody listening.
    tracing::callsite::rebuild_interest_cache();
    let is_warned = |rig: &Rig| {
        let folder = rig.dir.path().to_str().unwrap();
        warnings.lock().unwrap().iter().any(|it| it.contains(folder) && it.contains("damaging data"))
    };
    let (target, mut is_any_torn) = (0x0765_4321u64, false);
    let written = postcard::to_stdvec(&target).unwrap();
    // An import is written twice, and one of the two is the last write.
    for (copy, restarts) in [(0, false), (0, true), (1, false), (1, true)] {
        let rig = Rig::new();
        let mut signer = rig.start();
        signer.import(&history(&rig, target)).unwrap();
        let mut torn = fs::read(rig.file()).unwrap();
        let at = (0..torn.len()).filter(|&at| torn[at..].starts_with(&written)).nth(copy).unwrap();
        torn[at] ^= 1;
        rig.disk_ops.store(0, Relaxed);
        assert!(signer.import(&history(&rig, 1000)).is_err());
        fs::write(rig.file(), torn).unwrap();
        rig.disk_ops.store(u64::MAX, Relaxed);
        if restarts {
            drop(signer);
            drop(rig.start());
            is_any_torn |= is_warned(&rig);
        } else {
            signer.import(&history(&rig, 1000)).unwrap();
            assert!(!is_warned(&rig), "the disk was only full");
        }
    }
    assert!(is_any_torn, "a new life cannot tell that from damage, and must say so");
}

#[test]
fn a_recorded_vote_is_sent_again_after_exactly_one_sync_and_the_next_new_one_takes_one_more() {
    for has_crashed in [true, false] {
        let (rig, syncs) = (Rig::new(), Arc::new(AtomicU64::new(0)));
        let mut signer = rig.start_in(Slot(2), 0);
        assert_eq!(rig.refused(&mut signer, SLOT, &ALL), []);
        rig.disk_ops.store(if has_crashed { 0 } else { u64::MAX }, Relaxed);
        drop(signer);

        let counter = syncs.clone();
        let disk = FaultyDisk::new(DiskState::default).on_sync(move || _ = counter.fetch_add(1, Relaxed));
        let store = FileStore::lock(rig.dir.path()).unwrap().through(Some(disk.into()));
        let mut signer = rig.open_on(store, &ALL).unwrap();
        identify(&mut signer);
        for (slot, synced) in [(SLOT, 1), (SLOT + 1, 2)] {
            assert_eq!(rig.refused(&mut signer, slot, &ALL), []);
            assert_eq!(syncs.load(Relaxed), synced);
        }
    }
}
