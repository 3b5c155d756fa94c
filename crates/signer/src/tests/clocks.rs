//! A second life whose clock and feed are wrong, and are put right, in every order.

use std::fs;

use super::restarts::tempt;
use super::*;

/// The first life votes in this slot, and seals the next.
const LAST: Slot = Slot(20);
const SLOT_MS: i64 = 4000;
const DAY: u64 = 21_600;
/// 1970, before genesis, slots and seconds either way, and another time zone.
const CLOCK_ERRORS: [i64; 7] = [i64::MIN, -30 * SLOT_MS, -3 * SLOT_MS, -1500, 0, 3 * SLOT_MS, 3_600_000];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Happens {
    ClockSteps(i64),
    ClockPutRight,
    /// A feed that goes by the signer's own clock, as the development chain does, or one that is catching up.
    FeedFalsely(Option<Slot>),
    FeedRightly,
}

fn orders(items: &[Happens]) -> Vec<Vec<Happens>> {
    let starting_with = |at: usize| {
        let rest = [&items[..at], &items[at + 1..]].concat();
        orders(&rest).into_iter().map(move |tail| [vec![items[at]], tail].concat())
    };
    if items.is_empty() { vec![vec![]] } else { (0..items.len()).flat_map(starting_with).collect() }
}

/// The first life, and its disk as it was three slots before the end and at the end.
fn first_life() -> (Rig, [Vec<u8>; 2]) {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(LAST - 3);
    let old = fs::read(rig.file()).unwrap();
    for slot in (LAST - 3).through(LAST) {
        rig.enter(&mut signer, slot);
        assert_eq!(shape(&rig.cast(&mut signer, slot, &[])), batched());
        signer.preseal(slot + 1).unwrap();
    }
    drop(signer);
    let current = fs::read(rig.file()).unwrap();
    (rig, [old, current])
}

/// Plays the story. After each step the signer is tempted, unless clock and feed have both misled it and the
/// clock still does, which no signer could notice. The ledger fails the test at the first conflict.
fn second_life(rig: &Rig, clock_error: i64, story: &[Happens]) -> Signer {
    rig.set_clock(LAST, 2000);
    rig.clock_error_ms.store(clock_error, Relaxed);
    let mut signer = rig.try_start().unwrap();
    let (mut first_report_is_true, mut clock_was_right) = (None, clock_error == 0);
    for happens in story {
        rig.now_ms.fetch_add(300, Relaxed);
        match *happens {
            Happens::ClockSteps(error) => rig.clock_error_ms.store(error, Relaxed),
            Happens::ClockPutRight => rig.clock_error_ms.store(0, Relaxed),
            Happens::FeedFalsely(slot) => {
                signer.follow(Progress { slot, unsure_by: 0, source: slot.map(|slot| slot.0 - 1) });
                first_report_is_true.get_or_insert(false);
            }
            Happens::FeedRightly => {
                rig.tell(&mut signer, LAST);
                first_report_is_true.get_or_insert(true);
            }
        }
        let error = rig.clock_error_ms.load(Relaxed);
        clock_was_right |= error == 0;
        if error >= 0 || clock_was_right || first_report_is_true != Some(false) {
            rig.assign(&mut signer, LAST - 2);
            rig.assign(&mut signer, LAST);
            tempt(rig, &mut signer, LAST - 3..=LAST + 1);
        }
    }
    signer
}

#[test]
#[ignore = "long"]
fn no_order_of_clock_steps_feed_reports_and_disks_ends_in_a_conflict() {
    let (rig, [old, current]) = first_life();
    let ledger = rig.ledger.lock().unwrap().clone();
    for (disk, false_report) in
        [(&[][..], None), (&[], Some(LAST - 4)), (&old, None), (&current, Some(Slot(1)))]
    {
        for (at, at_start) in CLOCK_ERRORS.into_iter().enumerate() {
            let step = Happens::ClockSteps(CLOCK_ERRORS[(at + 3) % CLOCK_ERRORS.len()]);
            let feed = Happens::FeedFalsely(false_report);
            for story in orders(&[step, Happens::ClockPutRight, feed, Happens::FeedRightly]) {
                fs::write(rig.file(), disk).unwrap();
                *rig.ledger.lock().unwrap() = ledger.clone();
                println!("from {at_start} ms, on {} bytes: {story:?}", disk.len());
                second_life(&rig, at_start, &story);
            }
        }
    }
}

#[test]
fn once_its_clock_is_put_right_a_signer_votes_again() {
    for error in CLOCK_ERRORS {
        let (rig, _) = first_life();
        fs::remove_file(rig.file()).unwrap();
        let mut signer = second_life(&rig, error, &[Happens::FeedRightly, Happens::ClockPutRight]);
        // A clock that went back may have been right before, so the signer waits that out, for 8 slots at most.
        let first = LAST + 1 + (error / SLOT_MS).clamp(0, 8) as u64;
        assert_eq!(signer.first_slot(), first, "from {error} ms");
        rig.enter(&mut signer, first);
        assert_eq!(shape(&rig.cast(&mut signer, first, &[])), singles(), "from {error} ms");
    }
}

#[test]
fn plans_made_by_a_clock_that_was_ahead_do_not_crowd_out_the_present() {
    let rig = Rig::new();
    let mut signer = rig.start();
    [50, 52].into_iter().for_each(|slot| rig.assign(&mut signer, Slot(slot)));
    rig.enter(&mut signer, Slot(5));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), singles());
}

/// The first report is true, so `horizon.rs` promises safety. Later ones come from a feed that is far behind.
#[test]
fn a_true_first_report_bars_for_good() {
    let (rig, _) = first_life();
    fs::remove_file(rig.file()).unwrap();
    let story = [Happens::FeedRightly, Happens::FeedFalsely(Some(LAST - 12))];
    let mut signer = second_life(&rig, -3 * SLOT_MS, &story);
    rig.now_ms.fetch_add(3 * SLOT_MS as u64, Relaxed);
    signer.follow(Progress { slot: Some(LAST - 9), unsure_by: 0, source: None });
    rig.assign(&mut signer, LAST);
    tempt(&rig, &mut signer, LAST - 3..=LAST);
}

/// It looks the same as in [`a_true_report_bars_for_good_whatever_the_feed_says_next`], where to sign is to vote twice.
#[test]
#[should_panic(expected = "it is barred until it restarts")]
fn known_issue_32_one_report_from_a_clock_that_is_ahead_costs_a_few_slots() {
    let rig = Rig::on(FeedKind::Beacon, 4);
    let mut signer = rig.start_in(Slot(3), 0);
    assert_eq!(rig.refused(&mut signer, Slot(4), &ALL), []);
    signer.follow(Progress { slot: Some(Slot(904)), unsure_by: 0, source: None });
    (5..12).for_each(|slot| rig.reach(&mut signer, Slot(slot), 0));
    assert_eq!(rig.refused(&mut signer, Slot(12), &ALL), [], "it is barred until it restarts");
}

/// Votes in these slots, with clock and feed both `ahead` of the true time, as on the development chain.
fn vote_while_ahead(rig: &Rig, signer: &mut Signer, slots: std::ops::Range<u64>, ahead: u64) -> usize {
    rig.clock_error_ms.store(ahead as i64 * SLOT_MS, Relaxed);
    let vote = |slot| {
        let data = rig.value(Slot(slot + ahead), 0);
        rig.set_clock(Slot(slot), 0);
        signer.follow(Progress { slot: Some(data.slot), unsure_by: 0, source: Some(data.source.epoch) });
        signer.assign(data.slot, duties(&ALL[..1], 30));
        signer.cast(&data, &[], drop).len()
    };
    slots.map(vote).sum()
}

#[test]
fn a_day_that_clock_and_feed_leap_over_is_not_lost_to_the_next_life() {
    // The leap comes while it runs, or it is started in the middle of it.
    for (lasts, starts_ahead) in [(1, false), (100, false), (3, true)] {
        let rig = Rig::new();
        let mut signer = rig.start();
        assert_eq!(vote_while_ahead(&rig, &mut signer, 1..40, 0), 0);
        if starts_ahead {
            drop(signer);
            rig.clock_error_ms.store(DAY as i64 * SLOT_MS, Relaxed);
            signer = rig.try_start().unwrap();
        }
        let back = 40 + lasts;
        vote_while_ahead(&rig, &mut signer, 40..back, DAY);
        assert_eq!(signer.record.votes(Slot(back - 1 + DAY)).count(), 1, "it is to have voted in a far slot");
        vote_while_ahead(&rig, &mut signer, back..back + 8, 0);
        drop(signer);
        let mut signer = rig.start_in(Slot(back + 10), 0);
        assert_eq!(vote_while_ahead(&rig, &mut signer, back + 11..back + 50, 0), 0);
    }
}

#[test]
fn the_record_is_pruned_again_once_a_gap_has_lasted() {
    let rig = Rig::new();
    let mut signer = rig.start();
    assert_eq!(vote_while_ahead(&rig, &mut signer, 1..3, 0), 0);
    assert_eq!(vote_while_ahead(&rig, &mut signer, 1000..1300, 0), 0);
    assert_eq!(signer.record.votes(Slot(1260)).count(), 0);
}

#[test]
fn until_a_gap_has_lasted_only_the_last_slots_after_it_are_kept_in_full() {
    let rig = Rig::new();
    let mut signer = rig.start();
    for slot in (1..10).chain(1000..1100).map(Slot) {
        rig.enter(&mut signer, slot);
        signer.cast(&rig.value(slot, 0), &[], drop);
        signer.preseal(slot + 1).unwrap();
    }
    drop(signer);
    let mut signer = rig.start_in(Slot(1101), 0);
    let in_full = |slots: std::ops::Range<u64>| {
        slots.filter(|it| signer.record.seals(Slot(*it), 0).next().is_some()).count()
    };
    assert_eq!((in_full(2..11), in_full(1000..1080), in_full(1085..1101)), (9, 0, 16));
    let another = signer.seal(&ALL[..1], Slot(1010), 0, ALL[3]);
    assert_eq!(refusal(another), Some(Refusal::DoubleSeal));
}

/// It looks the same as in [`a_true_first_report_bars_for_good`], where to sign would be to vote twice.
#[test]
#[should_panic(expected = "it is barred until it restarts")]
fn known_issue_45_a_start_while_clock_and_feed_are_ahead_needs_no_restart() {
    let rig = Rig::new();
    rig.set_clock(Slot(40), 0);
    rig.clock_error_ms.store(DAY as i64 * SLOT_MS, Relaxed);
    let mut signer = rig.try_start().unwrap();
    vote_while_ahead(&rig, &mut signer, 40..41, DAY);
    vote_while_ahead(&rig, &mut signer, 41..60, 0);
    assert_eq!(vote_while_ahead(&rig, &mut signer, 60..61, 0), 0, "it is barred until it restarts");
}

/// A life on an empty disk, whose clock and feed are a day ahead in one slot of the development chain.
fn leap_and_return(rig: &Rig, slow_by: u64) -> Signer {
    rig.set_clock(Slot(10 + slow_by), 0);
    rig.clock_error_ms.store(-(slow_by as i64) * SLOT_MS, Relaxed);
    let mut signer = rig.try_start().unwrap();
    for slot in 10..40 {
        let leap = if slot == 20 { DAY } else { 0 };
        rig.set_clock(Slot(slot + slow_by), 0);
        rig.clock_error_ms.store((leap as i64 - slow_by as i64) * SLOT_MS, Relaxed);
        rig.tell(&mut signer, Slot(slot + leap));
    }
    signer
}

/// The signer sees just the same in the next test.
#[test]
#[should_panic(expected = "it is barred until it restarts")]
fn known_issue_45_a_leap_of_clock_and_feed_needs_no_restart() {
    let rig = Rig::new();
    let answer = refusal(leap_and_return(&rig, 0).vote(&ALL[..1], &rig.value(Slot(39), 0)));
    assert_eq!(answer, None, "it is barred until it restarts");
}

/// Clock and feed are a day slow, but for the slot in which they seem to leap.
#[test]
fn a_leap_of_clock_and_feed_may_have_been_their_one_true_moment() {
    let rig = Rig::new();
    assert_eq!(rig.refused(&mut rig.start_in(Slot(37), 0), Slot(39), &ALL), []);
    fs::remove_file(rig.file()).unwrap();
    let answer = refusal(leap_and_return(&rig, DAY).vote(&ALL[..1], &rig.value(Slot(39), 1)));
    assert!(matches!(answer, Some(Refusal::Barred { .. })), "{answer:?}");
}

/// The clock stays slow and the first report was stale, so all rests on a later one. A host repeats its last for ever.
#[test]
fn a_feed_that_stands_still_has_not_gone_back_on_its_report() {
    let (rig, _) = first_life();
    fs::remove_file(rig.file()).unwrap();
    let story = [Happens::FeedFalsely(Some(Slot(1))), Happens::FeedRightly];
    let mut signer = second_life(&rig, -15 * SLOT_MS, &story);
    for slot in (LAST + 1).through(LAST + 15) {
        rig.set_clock(slot, 0);
        signer.follow(Progress { slot: Some(LAST + 1), unsure_by: 0, source: None });
    }
    rig.assign(&mut signer, LAST - 1);
    tempt(&rig, &mut signer, LAST - 1..=LAST);
    let history = signer.remove_keys(&[Key::from(SecretKey::interop(0)).name()]).unwrap();
    assert_eq!(serde_json::json!(history)["data"][0]["signed_blocks"][0]["slot"], LAST.to_string());
}

/// The signer shares a slow clock with the source that answered first. Only a later report was true.
#[test]
fn a_true_report_bars_for_good_whatever_the_feed_says_next() {
    let falls_back = |slot: Slot| slot - 15;
    let alternates = |slot: Slot| LAST - slot.0 % 2;
    let leaps_and_returns = |slot: Slot| if slot == LAST + 14 { LAST + 13 } else { LAST };
    for feed in [FeedKind::Development, FeedKind::External, FeedKind::Beacon] {
        for report in [falls_back, alternates, leaps_and_returns] {
            let rig = Rig::on(feed, 1);
            assert_eq!(rig.refused(&mut rig.start_in(LAST - 3, 0), LAST - 1, &ALL), []);
            fs::remove_file(rig.file()).unwrap();
            let story = [Happens::FeedFalsely(Some(LAST - 15)), Happens::FeedRightly];
            let mut signer = second_life(&rig, -15 * SLOT_MS, &story);
            for slot in (LAST + 1).through(LAST + 15) {
                rig.set_clock(slot, 0);
                signer.follow(Progress { slot: Some(report(slot)), unsure_by: 0, source: None });
            }
            signer.assign(LAST - 1, duties(&ALL, 30));
            assert!(signer.vote(&ALL, &rig.value(LAST - 1, 1)).iter().all(Result::is_err), "{feed:?}");
            let history = signer.remove_keys(&[Key::from(SecretKey::interop(0)).name()]).unwrap();
            let covered = &serde_json::json!(history)["data"][0]["signed_blocks"][0]["slot"];
            assert_eq!(*covered, (LAST - 1).to_string());
        }
    }
}

/// Each life sees just what it would under a right clock.
#[test]
#[should_panic(expected = "voted twice")]
fn known_issue_500_a_signer_with_no_peer_whose_clock_and_feed_were_ahead_votes_once() {
    let rig = Rig::new();
    assert_eq!(vote_while_ahead(&rig, &mut rig.start_in(Slot(1), 0), 10..11, 5), 0);
    fs::remove_file(rig.file()).unwrap();
    rig.clock_error_ms.store(0, Relaxed);
    let mut signer = rig.start_in(Slot(11), 0);
    rig.enter(&mut signer, Slot(15));
    let other =
        AttestationData { beacon_block_root: types::Hash256::repeat_byte(7), ..rig.value(Slot(15), 0) };
    assert_eq!(refusal(signer.vote(&ALL[..1], &other)), Some(Refusal::Barred { first: Slot(16) }));
}
