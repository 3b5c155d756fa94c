//! A chain that has stopped justifying, and an operator's word that the disk is current.

use std::fs;

use serde_json::json;

use types::PublicKeyBytes;

use super::*;
use crate::vouch::{Inbox, Unchecked, Vouched};

/// The last epoch that the chain justifies.
const JUSTIFIED: u64 = 4;
/// Its key came after the record was backed up.
const NEWCOMER: ValidatorIndex = ValidatorIndex(8);

/// Starts in `slot`, and follows the stalled chain into the next.
fn restart(rig: &Rig, slot: Slot) -> Signer {
    rig.set_clock(slot, 1000);
    let mut signer = rig.start();
    rig.enter(&mut signer, slot + 1);
    signer
}

/// Asks validators 0 and 7 for a vote from the stalled source.
fn vote(rig: &Rig, signer: &mut Signer, slot: Slot) -> [Option<&'static str>; 2] {
    let data = AttestationData { source: rig.value(Slot(JUSTIFIED + 1), 0).source, ..rig.value(slot, 0) };
    [ALL[0], ALL[7]].map(|validator| refusal(signer.vote(&[validator], &data)).map(|why| why.label()))
}

/// Everyone but validator 7 has voted from that source.
fn stalled() -> Rig {
    let rig = Rig::new();
    rig.cast(&mut rig.sealed_for(Slot(JUSTIFIED + 1)), Slot(JUSTIFIED + 1), &[ALL[7]]);
    rig
}

#[test]
fn a_vouch_covers_one_life_and_only_keys_whose_votes_the_record_holds() {
    const WAITS: Option<&str> = Some("needs_vouch");
    let rig = stalled();
    let mut signer = restart(&rig, Slot(9));
    assert_eq!(vote(&rig, &mut signer, Slot(10)), [WAITS, WAITS]);
    assert_eq!(signer.vouch().unwrap(), Vouched { covered: 7, without_votes: 1 });
    assert_eq!(vote(&rig, &mut signer, Slot(9)), [Some("barred"); 2]);
    assert_eq!(vote(&rig, &mut signer, Slot(10)), [None, WAITS]);
    drop(signer);
    assert_eq!(vote(&rig, &mut restart(&rig, Slot(10)), Slot(11)), [WAITS, WAITS]);

    // An empty disk stays one although a life has written its keys and seals on it.
    fs::remove_file(rig.file()).unwrap();
    restart(&rig, Slot(11)).preseal(Slot(13)).unwrap();
    let mut signer = restart(&rig, Slot(12));
    assert_eq!(signer.vouch().unwrap().covered, 0);
    assert_eq!(vote(&rig, &mut signer, Slot(13)), [WAITS, WAITS]);
}

#[test]
fn a_record_that_was_begun_can_be_vouched_for_until_it_is_lost() {
    const WAITS: Option<&str> = Some("needs_vouch");
    let (rig, key) = (Rig::new(), Key::<Bls>::from(SecretKey::interop(0)).name());
    Record::open(rig.dir.path(), rig.spec.genesis_validators_root).unwrap().begin(&[key]).unwrap();
    let mut signer = restart(&rig, Slot(9));
    assert_eq!(vote(&rig, &mut signer, Slot(10)), [WAITS, WAITS], "it lifts nothing by itself");
    assert_eq!(signer.vouch().unwrap(), Vouched { covered: 1, without_votes: 7 });
    assert_eq!(vote(&rig, &mut signer, Slot(10)), [None, WAITS]);
    drop(signer);
    fs::remove_file(rig.file()).unwrap();
    assert_eq!(restart(&rig, Slot(10)).vouch().unwrap().covered, 0);
}

#[test]
fn an_old_history_in_the_place_of_a_damaged_record_cannot_be_vouched_for() {
    let rig = stalled();
    let open = || Record::open(rig.dir.path(), rig.spec.genesis_validators_root).unwrap();
    let old = open().export_at(&rig.spec, rig.spec.slot_start(Slot(JUSTIFIED + 1)), true);
    fs::write(rig.file(), [0; 4096]).unwrap();
    drop(restart(&rig, Slot(8)));
    open().import(&old, None).unwrap();
    assert!(open().has_votes() && !open().can_be_vouched_for());
    let mut signer = restart(&rig, Slot(9));
    assert_eq!(signer.vouch().unwrap().covered, 0);
    assert_eq!(vote(&rig, &mut signer, Slot(10)), [Some("needs_vouch"); 2]);

    crate::damaged_records(rig.dir.path()).for_each(|file| fs::remove_file(file).unwrap());
    assert_eq!(signer.vouch().unwrap().covered, 8);
}

#[test]
fn a_record_that_has_lost_its_last_write_cannot_be_vouched_for_in_any_later_life() {
    let rig = stalled();
    let (mut signer, slot) = (rig.sealed_for(Slot(9)), Slot(9));
    rig.cast(&mut signer, slot, &[]);
    let after_a_kill = fs::read(rig.file()).unwrap();
    drop(signer);
    let open = || Record::open(rig.dir.path(), rig.spec.genesis_validators_root);
    let vouched = |record: Record| json!(record.export_at(&rig.spec, rig.spec.slot_start(slot), true));
    let whole = vouched(open().unwrap());
    // The file's header holds the checksums of the last two writes.
    let mut refusals = 0;
    for at in (9..320).step_by(8) {
        let mut bytes = after_a_kill.clone();
        bytes[at] ^= 1;
        fs::write(rig.file(), bytes).unwrap();
        drop(open());
        if let Ok(later) = open() {
            refusals += usize::from(!later.can_be_vouched_for());
            assert!(!later.can_be_vouched_for() || vouched(later) == whole, "byte {at}");
        }
        crate::damaged_records(rig.dir.path()).for_each(|file| fs::remove_file(file).unwrap());
    }
    assert!(refusals > 0);
}

#[test]
fn a_key_that_has_been_away_needs_a_new_vouch_and_takes_its_source_along() {
    let (rig, key) = (stalled(), Key::from(SecretKey::interop(0)));
    let mut signer = restart(&rig, Slot(9));
    signer.vouch().unwrap();
    let history = json!(signer.remove_keys(&[key.name()]).unwrap());
    assert_eq!(
        history["data"][0]["signed_attestations"],
        json!([{"source_epoch": "4", "target_epoch": "9"}])
    );
    signer.add_keys(vec![key]).unwrap();
    identify(&mut signer);
    (10..=12).for_each(|slot| rig.enter(&mut signer, Slot(slot)));
    assert_eq!(vote(&rig, &mut signer, Slot(12))[0], Some("needs_vouch"));
}

#[test]
fn a_vouch_that_lies_on_the_disk_at_the_start_is_thrown_away() {
    let dir = TempDir::new().unwrap();
    let request = record_dir(dir.path()).join("vouch");
    fs::create_dir(record_dir(dir.path())).unwrap();
    fs::write(&request, "").unwrap();
    Inbox::open(dir.path()).unwrap();
    assert!(!request.exists());
}

#[test]
fn a_stopped_signers_export_covers_all_until_now() {
    let rig = stalled();
    let record = Record::open(rig.dir.path(), rig.spec.genesis_validators_root).unwrap();
    let sources = |is_vouched| {
        let history = json!(record.export_at(&rig.spec, rig.spec.slot_start(Slot(9)), is_vouched));
        [0, 7].map(|key| {
            let entry = &history["data"][key];
            assert_eq!(entry["signed_attestations"][0]["target_epoch"], "9");
            assert_eq!(entry["signed_blocks"], json!([{"slot": "9"}]));
            entry["signed_attestations"][0]["source_epoch"].as_str().unwrap().to_owned()
        })
    };
    assert_eq!([sources(false), sources(true)], [["8", "8"], ["4", "8"]]);
}

/// As on a full disk, the signer takes the request and cannot write its answer.
#[test]
fn a_vouch_that_was_taken_and_not_answered_is_not_said_to_have_failed() {
    let data_dir = TempDir::new().unwrap();
    let folder = record_dir(data_dir.path());
    fs::create_dir(&folder).unwrap();
    let (error, was_taken) = std::thread::scope(|scope| {
        let giving =
            scope.spawn(|| crate::vouch::give(data_dir.path(), Unchecked::Refuse).unwrap_err().to_string());
        let mut was_taken = false;
        while !giving.is_finished() {
            was_taken |= fs::remove_file(folder.join("vouch")).is_ok();
            std::thread::sleep(Duration::from_millis(10));
        }
        (giving.join().unwrap(), was_taken)
    });
    assert_eq!(error.contains("may be in force"), was_taken, "{error}");
}

/// A node that has seen every key vote in this epoch, and in no other.
struct SawIn(types::Epoch);

impl manager::Lookout for SawIn {
    async fn voters(
        &self,
        epoch: types::Epoch,
        keys: &[PublicKeyBytes],
    ) -> anyhow::Result<Vec<PublicKeyBytes>> {
        Ok(if epoch == self.0 { keys.into() } else { Vec::new() })
    }
}

/// The record ends with a vote in slot 10. Vouches through the folder while the only key is watched for, and then adds it.
/// Returns the answer, and whether the key is vouched for.
async fn vouch_during_a_watch(lookout: SawIn) -> (anyhow::Result<Vouched>, bool) {
    vouch_after(None, lookout).await
}

async fn vouch_after(noted: Option<LastVote>, lookout: SawIn) -> (anyhow::Result<Vouched>, bool) {
    vouch_with(noted, lookout, Unchecked::Refuse).await
}

async fn vouch_with(
    noted: Option<LastVote>,
    lookout: impl manager::Lookout,
    unchecked: Unchecked,
) -> (anyhow::Result<Vouched>, bool) {
    let (rig, key) = (Rig::on(FeedKind::Beacon, 1), Key::from(SecretKey::interop(0)));
    assert_eq!(rig.refused(&mut rig.start_in(Slot(8), 0), Slot(10), &ALL), []);
    rig.set_clock(Slot(13), 0);
    let (routine, (told, _heard)) =
        (worker::Routine { batches: false, script: None }, std::sync::mpsc::channel());
    let service = crate::service::Service::start(
        rig.open_with(&[NEWCOMER][..noted.iter().len()]).unwrap().after(noted),
        routine,
        |_| service::Elsewhen(Slot(13), told),
    )
    .unwrap();
    let (dir, name) = (rig.dir.path().to_owned(), key.name());
    std::fs::create_dir(record_dir(&dir)).unwrap();
    let inbox = vouch::Inbox::open(&dir).unwrap();
    let answer = tokio::select! {
        () = inbox.serve(service.mailbox(), || async { vec![name] }, &lookout) => unreachable!("it never returns"),
        answer = tokio::task::spawn_blocking(move || vouch::give(&dir, unchecked)) => answer.unwrap(),
    };
    let add = move |signer: &mut Signer| signer.add_keys(vec![key]).map(|()| !signer.vouched.is_empty());
    (answer, service.mailbox().ask(add).await.unwrap().unwrap())
}

#[tokio::test]
async fn a_vouch_covers_a_key_that_is_still_watched_for() {
    let (answer, is_vouched) = vouch_during_a_watch(SawIn(10)).await;
    assert_eq!((answer.unwrap(), is_vouched), (Vouched { covered: 1, without_votes: 0 }, true));
}

#[tokio::test]
async fn a_vouch_is_refused_if_a_node_has_seen_a_vote_that_the_record_lacks() {
    let (answer, is_vouched) = vouch_during_a_watch(SawIn(12)).await;
    assert!(answer.unwrap_err().to_string().contains("voted in epoch 12") && !is_vouched);
}

/// The same, but it cannot read epoch 11.
struct CannotRead(SawIn);

impl manager::Lookout for CannotRead {
    async fn voters(
        &self,
        epoch: types::Epoch,
        keys: &[PublicKeyBytes],
    ) -> anyhow::Result<Vec<PublicKeyBytes>> {
        anyhow::ensure!(epoch != 11, "it is pruned");
        self.0.voters(epoch, keys).await
    }
}

#[tokio::test]
async fn a_vouch_that_cannot_be_checked_is_taken_only_with_the_flag_which_hides_no_lost_vote() {
    let (answer, is_vouched) = vouch_with(None, CannotRead(SawIn(10)), Unchecked::Refuse).await;
    assert!(answer.unwrap_err().to_string().contains("could check epoch 11") && !is_vouched);
    assert!(vouch_with(None, CannotRead(SawIn(10)), Unchecked::Allow).await.1);
    assert!(!vouch_with(None, CannotRead(SawIn(12)), Unchecked::Allow).await.1);
}

#[tokio::test]
async fn a_vouch_is_refused_if_the_keystores_have_noted_a_vote_that_the_record_lacks() {
    for (slot, is_taken) in [(10, true), (11, false)] {
        let rig = Rig::on(FeedKind::Beacon, 1);
        let mut signer = rig.start_in(Slot(8), 0);
        assert_eq!(rig.refused(&mut signer, Slot(slot), &ALL), []);
        assert_eq!(vouch_after(signer.last_signed(false), SawIn(10)).await.1, is_taken);
    }
}

#[tokio::test]
async fn a_vouch_is_refused_if_the_noted_vote_is_of_a_key_that_came_after_the_backup() {
    let rig = Rig::on(FeedKind::Beacon, 1);
    let mut signer = rig.start_in(Slot(8), 0);
    assert_eq!(rig.refused(&mut signer, Slot(11), &ALL), []);
    let mut noted = signer.last_signed(false).unwrap();
    noted.key = SecretKey::interop(NEWCOMER.0).public_key().into();
    assert!(!vouch_after(Some(noted), SawIn(10)).await.1);
}

#[tokio::test]
async fn a_vouch_is_refused_if_the_noted_key_has_since_left_unless_the_note_is_another_folders() {
    let rig = Rig::on(FeedKind::Beacon, 1);
    let mut signer = rig.start_in(Slot(8), 0);
    assert_eq!(rig.refused(&mut signer, Slot(11), &ALL[1..]), []);
    for is_carried in [false, true] {
        let noted = signer
            .last_signed(false)
            .map(|it| LastVote { came_with: is_carried.then(|| vec![it.key]), ..it });
        assert_eq!(vouch_after(noted, SawIn(10)).await.1, is_carried);
    }
}

#[test]
fn the_noted_vote_of_a_key_that_has_left_refuses_no_vouch_for_a_record_that_it_never_voted_with() {
    let (rig, gone) = (Rig::on(FeedKind::Beacon, 1), Key::from(SecretKey::interop(0)).name());
    let mut signer = rig.start_in(Slot(8), 0);
    assert_eq!(rig.refused(&mut signer, Slot(10), &ALL[1..]), []);
    let noted = signer.last_signed(false).map(|it| LastVote { key: gone, ..it });
    signer.drop_keys(&[gone]);
    assert_eq!(signer.after(noted).lost_by_the_keystores(&[]), None);
}

#[test]
fn a_vouch_does_not_cover_a_key_that_comes_while_it_is_checked() {
    for was_here_at_first in [false, true] {
        let (rig, key) = (Rig::on(FeedKind::Beacon, 1), Key::from(SecretKey::interop(0)));
        let (mut signer, names) = (rig.start_in(Slot(8), 0), [key.name()]);
        assert_eq!(rig.refused(&mut signer, Slot(10), &ALL), []);
        signer.drop_keys(if was_here_at_first { &[] } else { &names });
        signer.silent_by_the_record(&[]).unwrap();
        signer.drop_keys(&names);
        signer.add_keys(vec![key]).unwrap();
        assert_eq!(signer.vouch_with(&[]).unwrap().covered, ALL.len() as u64 - 1);
    }
}

#[test]
fn a_block_or_an_aggregate_explains_only_a_beacon_nodes_word_in_its_own_epoch_and_does_so_in_later_lives() {
    use manager::Sign::*;
    let (rig, key) = (Rig::on(FeedKind::Beacon, 1), Key::from(SecretKey::interop(0)).name());
    assert_eq!(rig.refused(&mut rig.start_in(Slot(8), 0), Slot(10), &ALL), []);
    let mut signer = rig.start_in(Slot(13), 0);
    for slot in [14, 16].map(Slot) {
        rig.reach(&mut signer, slot, 0);
        signer.sign_unslashable(&key, Default::default()).unwrap();
        signer.sign_block(&key, slot, Default::default()).unwrap();
    }
    signer.sign_noted(&key, Slot(17), Default::default()).unwrap();
    let judge = |mut signer: Signer| {
        let lost = |sign| Vec::from_iter((9..19).filter(|it| signer.unexplained(sign, *it, &[key]) == [key]));
        assert_eq!(lost(Voted), Vec::from_iter(11..19));
        assert_eq!(lost(Live), [11, 12, 13, 15, 18]);
        assert_eq!(lost(LiveOrIncluded), [12, 13, 15, 18]);
        signer.add_passed(10, vec![SecretKey::interop(0).into()]).unwrap();
        assert_eq!(signer.yet_to_vote(11), [key], "it is no longer watched for");
    };
    judge(signer);
    judge(rig.start_in(Slot(18), 0));
}

/// The lost vote was cast in slot 12, out of the node's sight.
#[tokio::test]
#[should_panic(expected = "the vouch is taken")]
async fn known_issue_506_a_vouch_for_an_old_record_is_refused_though_no_node_has_seen_a_later_vote() {
    assert!(!vouch_during_a_watch(SawIn(10)).await.1, "the vouch is taken");
}

#[test]
fn a_vouch_is_checked_against_every_epoch_whose_aggregates_a_node_keeps() {
    let rig = Rig::on(FeedKind::External, 1);
    assert_eq!(rig.refused(&mut rig.start_in(Slot(7), 0), Slot(10), &ALL), []);
    let asked = rig.start_in(Slot(100), 0).silent_by_the_record(&[]).unwrap();
    let asked = asked.iter().map(|(epoch, keys)| (*epoch, keys.len()));
    assert_eq!(Vec::from_iter(asked), Vec::from_iter((36..=100).map(|epoch| (epoch, ALL.len()))));
}
