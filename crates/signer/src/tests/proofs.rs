//! What a signer does with no proof that its record and its clock are current, and what it says of its next vote.

use std::fs;

use types::PublicKeyBytes;

use super::*;
use crate::arrivals::Arrivals;
use crate::known_time::LastBoot;
use crate::scribe::Scribe;

fn name(validator: u32) -> PublicKeyBytes {
    Key::from(SecretKey::interop(validator)).name()
}

/// It begins in the slot before `slot`, with no peer, and says whether `who` then vote.
fn life(rig: &Rig, keystores: &TempDir, who: &[ValidatorIndex], slot: u64) -> bool {
    rig.set_clock(Slot(slot - 1), 0);
    let _ = fs::create_dir(record_dir(rig.dir.path()));
    let scribe = Scribe::start(keystores.path(), rig.dir.path().into(), Default::default()).unwrap();
    let signer = rig.open_with(who).unwrap().after(LastVote::read(keystores.path(), &rig.spec));
    let mut signer = signer.noting_by(Some(scribe));
    identify(&mut signer);
    signer.heed_earlier_vote();
    rig.reach(&mut signer, Slot(slot - 1), 0);
    let has_voted = rig.refused(&mut signer, Slot(slot), who).is_empty();
    signer.note_last_signed();
    signer.scribe.take().unwrap().finish();
    has_voted
}

/// On a network of its own, since this machine keeps other tests' notes. Its clock must show more than the machine's uptime.
fn alone() -> Rig {
    let rig = Rig::new();
    let genesis_validators_root = rand::random::<[u8; 32]>().into();
    Rig { spec: Spec { genesis_validators_root, genesis_time: 1_700_000_000, ..rig.spec.clone() }, ..rig }
}

#[test]
fn a_machine_that_is_restored_whole_signs_nothing_by_its_own_clock_after_a_boot_or_if_that_is_behind() {
    let (rig, keystores) = (alone(), TempDir::new().unwrap());
    assert!(life(&rig, &keystores, &ALL, 10) && life(&rig, &keystores, &ALL, 1000));
    assert!(!life(&rig, &keystores, &ALL, 990));
    assert!(life(&rig, &keystores, &ALL, 2000));

    let file = record_dir(rig.dir.path()).join("signed-in-boot");
    let noted = fs::read_to_string(&file).unwrap();
    for other in [&noted.replace(r#""boot_id":""#, r#""boot_id":"0"#), ""] {
        fs::write(&file, other).unwrap();
        // A second start does not make it this boot's.
        assert!(!life(&rig, &keystores, &ALL, 3000) && !life(&rig, &keystores, &ALL, 4000));
        assert!(LastBoot::of(rig.dir.path()).doubts(Duration::MAX));
    }
}

#[test]
fn keystores_find_their_note_without_the_key_that_it_names_and_after_others_have_used_their_path() {
    let (rig, [old, new]) = (alone(), [(); 2].map(|()| TempDir::new().unwrap()));
    let found = |key| {
        Vec::from_iter(
            LastVote::left_behind(new.path(), &rig.spec, vec![name(key)]).iter().map(|it| it.slot.0),
        )
    };
    assert!(life(&rig, &old, &ALL[..4], 10));
    assert_eq!([found(0), found(3), found(4)], [vec![10], vec![10], vec![]]);
    fs::remove_file(rig.file()).unwrap();
    assert!(life(&rig, &old, &ALL[4..], 1000));
    assert_eq!([found(0), found(3)], [[1000], [1000]]);
}

#[test]
fn a_later_note_of_other_keystores_at_the_same_path_does_not_hide_that_a_record_is_lost() {
    let (rig, keystores) = (alone(), TempDir::new().unwrap());
    let beside = keystores.path().join(".sealcast-last-vote");
    assert!(life(&rig, &keystores, &ALL[..4], 10));
    let ours = fs::read(&beside).unwrap();
    fs::remove_file(rig.file()).unwrap();
    assert!(life(&rig, &keystores, &ALL[4..], 1000));
    fs::remove_file(rig.file()).unwrap();
    fs::write(&beside, ours).unwrap();
    assert!(!life(&rig, &keystores, &ALL[..4], 2000));
}

/// The last life signed 250 ms before slot 11 began. Its peers' clocks are now 250 ms behind, and ours 700 ms.
#[test]
fn peers_that_have_fallen_behind_with_our_clock_still_bar_the_last_lifes_slot() {
    let rig = Rig::new();
    rig.clock_error_ms.store(-700, Relaxed);
    rig.set_clock(Slot(10), rig.spec.slot_ms - 240);
    let (mut signer, word) = (rig.try_start().unwrap(), rig.true_peers().latest);
    let time = word.time - Duration::from_millis(250);
    signer.hear_peers(Some(&[Reached { time, ..word }.into()]));
    assert_eq!(signer.first_slot(), Slot(12));
}

#[test]
fn keys_that_the_note_of_a_stop_leaves_out_do_not_resume_with_a_later_lot() {
    let (rig, mut lots) = (Rig::on(FeedKind::Beacon, 32), Arrivals::default());
    let mut horizon = rig.start_in(Slot(40), 0).horizon.clone();
    lots.add([0].into(), horizon.clone());
    horizon.resume(Slot(41), None);
    lots.add([1].into(), horizon);
    let firsts = Vec::from_iter(lots.lots().map(|(keys, it)| (keys.min(), it.first_vote())));
    assert_eq!(firsts, [(Some(0), Slot(64)), (Some(1), Slot(41))]);
}

#[test]
fn a_signer_with_no_duty_in_a_slot_knows_whether_it_could_vote() {
    let rig = Rig::on(FeedKind::External, 32);
    assert_eq!(rig.refused(&mut rig.start_in(Slot(20), 0), Slot(40), &ALL), []);
    let mut signer = rig.start_in(Slot(200), 0);
    let mut stalled = rig.value(Slot(230), 0);
    stalled.source.epoch = 1;
    rig.reach(&mut signer, stalled.slot, 0);
    assert_eq!(signer.stoppage(&stalled).map(|why| why.label()), Some("needs_vouch"));
    signer.vouch().unwrap();
    assert_eq!(signer.stoppage(&stalled), None);
}

#[test]
fn keys_that_are_dropped_before_the_record_could_be_read_do_not_sign_once_it_is() {
    let rig = Rig::new();
    rig.set_clock(Slot(5), 0);
    let keys = ALL.map(|it| Key::from(SecretKey::interop(it.0))).into();
    let store = FileStore::lock(rig.dir.path()).unwrap();
    let mut signer = Signer::unread(Bls, rig.spec.clone(), keys, store, rig.options());
    assert_eq!(signer.drop_keys(&[name(0), name(9)]), [name(0)]);
    signer.load().unwrap();
    identify(&mut signer);
    assert_eq!(signer.validators(), ALL[1..]);
}

#[test]
fn a_note_can_name_a_signers_own_key_though_others_have_signed_since() {
    let rig = Rig::new();
    let mut signer = rig.start_in(Slot(8), 0);
    assert_eq!(rig.refused(&mut signer, Slot(10), &ALL), []);
    assert_eq!(rig.refused(&mut signer, Slot(11), &ALL[..4]), []);
    let own = signer.ids_of(&[name(5), name(6)]);
    assert_eq!(signer.record.last_durable_vote(None), Some((Slot(11), name(0))));
    assert_eq!(signer.record.last_durable_vote(Some(&own)), Some((Slot(10), name(5))));
}
