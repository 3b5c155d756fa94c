//! Many short lives on chains with epochs, with all that can happen to one drawn at random.

use std::fs;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const KEYS: &[ValidatorIndex] = ALL.split_at(4).0;

fn key(validator: ValidatorIndex) -> Key {
    SecretKey::interop(validator.0).into()
}

fn start(rig: &Rig) -> Signer {
    let mut signer = rig.open_with(KEYS).unwrap();
    let mut in_order = ALL.into_iter();
    signer.identify(|_| in_order.next());
    signer
}

/// Suppose that the signer died now, and came back on `disk`. The next life is asked for all that could conflict.
/// Returns whether it voted in the epoch of its start, which takes a note.
pub(super) fn tempt_a_next_life(past: &Rig, disk: &[u8]) -> bool {
    let rig = Rig::on(past.spec.feed, past.spec.slots_per_epoch);
    let (ledger, now) = (past.ledger.lock().unwrap().clone(), past.now_ms.load(Relaxed));
    let (slot, mut has_resumed) = (rig.spec.slot_at(Duration::from_millis(now)).unwrap(), false);
    fs::write(rig.file(), disk).unwrap();
    *rig.ledger.lock().unwrap() = ledger;
    rig.now_ms.store(now, Relaxed);
    let mut signer = start(&rig);
    for at in slot.through(slot + 3) {
        rig.now_ms.fetch_max(rig.spec.slot_start(at).as_millis() as u64, Relaxed);
        let mut data = rig.value(at, 3);
        signer.follow(Progress { slot: Some(at), unsure_by: 0, source: Some(data.target.epoch) });
        signer.assign(at, duties(KEYS, 30));
        signer.seal(KEYS, at, 1, KEYS[0]);
        for source in 0..=data.target.epoch {
            data.source.epoch = source;
            let has_voted = signer.vote(KEYS, &data).iter().any(Result::is_ok);
            has_resumed |= has_voted && data.target.epoch == rig.spec.epoch_of(slot);
        }
    }
    has_resumed
}

/// Returns how many next lives made use of a note.
fn play(feed: FeedKind, seed: u64) -> usize {
    let (rig, random) = (Rig::on(feed, 3), &mut StdRng::seed_from_u64(seed));
    let now = || rig.spec.slot_at(Duration::from_millis(rig.now_ms.load(Relaxed))).unwrap();
    rig.set_clock(Slot(9), 0);
    let (mut signer, mut disks, mut resumed) = (start(&rig), vec![Vec::new()], 0);
    for _ in 0..150 {
        rig.now_ms.fetch_add(random.random_range(0..800), Relaxed);
        let slot = now();
        // Late by up to two slots, on any fork, and from any source that the chain may have.
        let mut data =
            rig.value(slot - [0, 0, 0, 1, 2][random.random_range(..5usize)], random.random_range(..3));
        data.source.epoch = data.target.epoch - [0, 1, 1, 1, 2][random.random_range(..5usize)];
        signer.follow(Progress { slot: Some(slot), unsure_by: 0, source: Some(rig.spec.epoch_of(slot)) });
        let some = Vec::from_iter(KEYS.iter().copied().filter(|_| random.random_ratio(1, 4)));
        match random.random_range(..18u32) {
            0..4 => {
                signer.reassign(data.slot, duties(&some, 30));
                signer.cast(&data, &[], drop);
            }
            4..6 => drop(signer.cast(&data, &some, drop)),
            6 => _ = signer.reassign(data.slot, duties(&some, 30)),
            7..10 => drop(signer.vote(KEYS, &data)),
            10 => {
                signer.reassign(slot + 1, duties(&some, 30));
                let _ = signer.preseal(slot + 1);
            }
            11 => drop(signer.announce(slot, &some, drop)),
            12 => rig.disk_ops.store(random.random_range(..12), Relaxed),
            13..16 => rig.disk_ops.store(u64::MAX, Relaxed),
            16 if random.random() => {
                let validator = KEYS[random.random_range(..KEYS.len())];
                if let Ok(history) = signer.remove_keys(&[key(validator).name()]) {
                    assert_covers(&rig, &history, validator);
                    let _ = signer.add_keys(vec![key(validator)]);
                    signer.identify(|_| Some(validator));
                }
            }
            _ => {
                if random.random() {
                    signer.stop()
                } else {
                    rig.kill(signer)
                }
                if random.random_ratio(1, 3) {
                    let back = random.random_range(..disks.len().min(6));
                    fs::write(rig.file(), &disks[disks.len() - 1 - back]).unwrap();
                }
                rig.disk_ops.store(u64::MAX, Relaxed);
                rig.clock_error_ms.store(random.random_range(-250..=250), Relaxed);
                signer = start(&rig);
            }
        }
        disks.push(fs::read(rig.file()).unwrap());
        disks.drain(..disks.len().saturating_sub(6));
        resumed += tempt_a_next_life(&rig, &disks[random.random_range(..disks.len())]) as usize;
    }
    resumed
}

fn assert_covers(rig: &Rig, history: &interchange::Interchange, validator: ValidatorIndex) {
    let mark = &serde_json::json!(history)["data"][0]["signed_attestations"][0];
    let epoch = |name: &str| mark[name].as_str().unwrap().parse::<u64>().unwrap();
    for vote in rig.ledger.lock().unwrap().votes.get(&validator).into_iter().flatten() {
        let is_covered =
            vote.source.epoch <= epoch("source_epoch") && vote.target.epoch <= epoch("target_epoch");
        assert!(is_covered, "the history of {validator} is too low");
    }
}

/// The ledger fails the test at the first conflict.
#[test]
#[ignore = "long"]
fn no_mix_of_kills_old_disks_reorgs_late_clients_and_moves_ends_in_a_conflict_or_too_low_a_history() {
    for feed in [FeedKind::Beacon, FeedKind::External] {
        let resumed: usize =
            (0..4).inspect(|seed| println!("{feed:?} {seed}")).map(|seed| play(feed, seed)).sum();
        assert!(resumed > 0, "no life made use of a note");
    }
}

/// Lives on one machine, whose clock and feed are wrong alike, by another amount now and then. Its peers are right.
/// Returns how many votes there were under a clock that was behind, right and ahead.
fn play_with_wrong_clocks(feed: FeedKind, seed: u64) -> [usize; 3] {
    let (rig, random) =
        (Rig::on(feed, if feed == FeedKind::Beacon { 2 } else { 1 }), &mut StdRng::seed_from_u64(seed));
    rig.set_clock(Slot(90), 0);
    let (mut signer, mut votes, mut blocks) = (start(&rig), [0; 3], HashMap::new());
    for step in 0..200 {
        if random.random_ratio(1, 12) {
            let slots = [-9, -2, 0, 0, 2, 9][random.random_range(..6usize)];
            rig.clock_error_ms.store(slots * random.random_range(2000..4000), Relaxed);
        }
        if random.random_ratio(1, 20) {
            rig.kill(signer);
            fs::remove_file(rig.file()).unwrap();
            signer = start(&rig);
        }
        rig.now_ms.fetch_add(random.random_range(0..4000), Relaxed);
        let error = rig.clock_error_ms.load(Relaxed);
        let shown = Duration::from_millis(rig.now_ms.load(Relaxed).saturating_add_signed(error));
        let slot = rig.spec.slot_at(shown).unwrap();
        signer.follow(Progress { slot: Some(slot), unsure_by: 0, source: Some(rig.spec.epoch_of(slot)) });
        signer.hear_peers(Some(&[rig.true_peers()]));

        let at = slot - [0, 0, 1, 3][random.random_range(..4usize)];
        let data = rig.value(at, step % 4);
        signer.assign(at, duties(KEYS, 30));
        votes[(error.signum() + 1) as usize] += usize::from(signer.vote(&KEYS[..1], &data)[0].is_ok());
        signer.seal(&KEYS[..1], at + 1, 0, KEYS[step as usize % KEYS.len()]);
        if signer.sign_block(&key(KEYS[0]).name(), at, data.beacon_block_root).is_ok() {
            assert_eq!(
                *blocks.entry(at).or_insert(data.beacon_block_root),
                data.beacon_block_root,
                "two blocks"
            );
        }
    }
    assert_covers(&rig, &signer.remove_keys(&[key(KEYS[0]).name()]).unwrap(), KEYS[0]);
    votes
}

/// The ledger fails the test at the first conflict.
#[test]
fn no_clock_and_feed_that_are_behind_or_ahead_end_in_a_conflict_while_the_peers_are_right() {
    for feed in [FeedKind::Development, FeedKind::Beacon, FeedKind::External] {
        let runs = Vec::from_iter((0..4).map(|seed| play_with_wrong_clocks(feed, seed)));
        assert!(
            (0..3).all(|clock| runs.iter().any(|votes| votes[clock] > 0)),
            "it is safe by silence: {runs:?}"
        );
    }
}
