use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use types::{Checkpoint, Hash256};

use super::*;

fn value(block: u8) -> AttestationData {
    AttestationData { beacon_block_root: Hash256::repeat_byte(block), ..AttestationData::default() }
}

/// The head just before the deadline and at it, after reports of `(rank, block, has_block)`. Rank 0 is followed,
/// and block 3 builds on block 1.
fn heads(reports: &[(usize, u8, bool)]) -> [Option<u8>; 2] {
    let ms = Arc::new(AtomicU64::new(0));
    let clock = ms.clone();
    let feed =
        BeaconFeed::new(&Spec::ethereum(1), Arc::new(move || Duration::from_millis(clock.load(Relaxed))));
    feed.set_followed(Some(0));
    feed.note_parent(Hash256::repeat_byte(3), Hash256::repeat_byte(1));
    for &(rank, block, has_block) in reports {
        feed.report(rank, Slot(0), Report { value: value(block), has_block, is_last: false }).unwrap();
        assert!(feed.values(Slot(0)).contains(&value(block)), "every value is known at once");
    }
    [3749, 3750].map(|at| {
        ms.store(at, Relaxed);
        feed.head(Slot(0)).map(|head| head.beacon_block_root[0])
    })
}

#[test]
fn the_head_waits_for_the_slots_block_until_the_deadline() {
    assert_eq!(heads(&[]), [None, None]);
    assert_eq!(heads(&[(1, 2, false), (0, 1, false)]), [None, Some(1)]);
    assert_eq!(heads(&[(0, 1, false), (0, 2, true)]), [Some(2), Some(2)]);
}

#[test]
fn in_step_with_clients_the_head_is_what_the_beacon_node_says_when_votes_are_due() {
    let head_at = |reports: &[(u64, u8)], at: u64| {
        let ms = Arc::new(AtomicU64::new(0));
        let clock = ms.clone();
        let clock = Arc::new(move || Duration::from_millis(clock.load(Relaxed)));
        let feed = BeaconFeed::new(&Spec::ethereum(1), clock).in_step_with_clients(true);
        for &(when, block) in reports {
            ms.store(when, Relaxed);
            feed.report(0, Slot(0), Report { value: value(block), has_block: false, is_last: when >= 4000 })
                .unwrap();
        }
        ms.store(at, Relaxed);
        feed.head(Slot(0)).map(|head| head.beacon_block_root[0])
    };
    assert_eq!([4000, 5499, 5500].map(|at| head_at(&[(0, 1)], at)), [None, None, Some(1)]);
    assert_eq!(head_at(&[(0, 1), (4010, 2)], 4010), Some(2));
}

#[test]
fn a_fallbacks_block_counts_only_if_the_followed_node_has_none_by_the_deadline() {
    assert_eq!(heads(&[(0, 1, false), (1, 3, true)]), [None, Some(3)]);
    assert_eq!(heads(&[(1, 3, true), (0, 2, true)]), [Some(2), Some(2)]);
}

#[test]
fn under_gloas_the_deadline_is_earlier_and_an_old_block_is_known_with_either_payload_status() {
    let deadlines = types::Deadlines { attestation_due_bps: 2500, aggregate_due_bps: 5000 };
    let gloas = types::Fork { name: "gloas".into(), epoch: 0, version: Default::default(), deadlines };
    let spec = Spec { forks: vec![gloas].into(), ..Spec::ethereum(1) };
    let feed = BeaconFeed::new(&spec, Arc::new(|| Duration::from_millis(2750)));
    let full = AttestationData { index: 1, ..value(1) };
    let report = |value, has_block| feed.report(0, Slot(0), Report { value, has_block, is_last: false });
    report(full.clone(), false).unwrap();
    assert_eq!(feed.head(Slot(0)), Some(full.clone()));
    report(value(2), true).unwrap();
    assert_eq!(feed.values(Slot(0)), [value(2), full, value(1)]);
    assert!(report(AttestationData { index: 2, ..value(1) }, false).is_err());
}

#[test]
fn a_value_of_another_slot_or_fork_is_refused() {
    let feed = BeaconFeed::new(&Spec::ethereum(1), Arc::new(Duration::default));
    let report = |value| Report { value, has_block: true, is_last: false };
    assert!(feed.report(0, Slot(1), report(value(1))).is_err());
    assert!(feed.report(0, Slot(0), report(AttestationData { index: 1, ..value(1) })).is_err());
    assert_eq!(feed.values(Slot(0)), []);
}

#[test]
fn a_spares_block_on_another_fork_or_with_another_source_is_counted_but_not_voted_for() {
    assert_eq!(heads(&[(0, 1, false), (1, 4, true)]), [None, Some(1)]);

    let feed = BeaconFeed::new(&Spec::ethereum(1), Arc::new(|| Duration::from_secs(4)));
    let report =
        |rank, value, has_block| feed.report(rank, Slot(0), Report { value, has_block, is_last: true });
    let (block, source) = (Hash256::repeat_byte, Checkpoint { epoch: 0, root: Hash256::repeat_byte(9) });
    feed.set_followed(Some(0));
    feed.set_head(0, block(1));
    feed.note_parent(block(3), block(1));
    report(1, value(4), true).unwrap();
    assert_eq!(feed.head(Slot(0)), None, "the followed node has yet to answer");
    report(1, AttestationData { source, ..value(3) }, true).unwrap();
    report(0, value(1), false).unwrap();
    assert_eq!(feed.head(Slot(0)), Some(value(1)));
}

#[test]
fn a_node_that_catches_up_has_its_last_value_counted_and_one_that_is_unusable_gives_no_head() {
    let feed = BeaconFeed::new(&Spec::ethereum(1), Arc::new(|| Duration::from_secs(4)));
    for block in 1..=40 {
        feed.report(0, Slot(0), Report { value: value(block), has_block: block == 40, is_last: true })
            .unwrap();
    }
    assert_eq!((feed.values(Slot(0)).len(), &feed.values(Slot(0))[0]), (13, &value(40)));
    feed.withdraw(0, Slot(0));
    assert_eq!(feed.head(Slot(0)), None);
}

#[test]
fn votes_for_the_old_head_are_expected_without_asking_but_that_value_is_never_given() {
    let feed = BeaconFeed::new(&Spec::ethereum(1), Arc::new(|| Duration::from_secs(1000)));
    let point = |epoch, block| Checkpoint { epoch, root: Hash256::repeat_byte(block) };
    let at =
        |slot, block, source, target| AttestationData { slot: Slot(slot), source, target, ..value(block) };
    let (justified, boundary) = (point(0, 1), point(1, 2));
    for slot in [40, 63] {
        let value = at(slot, 5, justified, boundary);
        feed.report(0, Slot(slot), Report { value, has_block: false, is_last: true }).unwrap();
    }
    feed.hear_of_block(Slot(40), Hash256::repeat_byte(6));
    assert_eq!(feed.expected_values(Slot(41)), [5, 6].map(|block| at(41, block, justified, boundary)));
    let in_new_epoch = |block| [justified, boundary].map(|it| at(64, block, it, point(2, block)));
    assert_eq!(feed.expected_values(Slot(64)), [5, 6].map(in_new_epoch).concat());
    let is_expected = |slot| feed.expected_values(Slot(slot)).contains(&at(slot, 6, justified, point(2, 6)));
    assert_eq!([72, 73].map(is_expected), [true, false], "a block is expected for 32 slots");
    assert_eq!((feed.values(Slot(41)), feed.head(Slot(41))), (vec![], None));
}

/// A beacon node's clock is right, and it stamps each answer with the second at some moment of the delay. A spare's
/// clock is slow. All times are in milliseconds.
#[test]
fn slow_answers_bound_the_present_slot_whatever_our_clock_says() {
    let (spec, ms) = (Spec::ethereum(1), Duration::from_millis);
    let delays = [3001_u64, 6000, 12_000, 24_000].into_iter();
    for (delay, stamped_after) in delays.flat_map(|delay| [0, delay / 2, delay].map(|after| (delay, after))) {
        for asked_at in (1_200_000..1_212_000).step_by(250) {
            for error in [-3_600_000, -6000, -1000, 0, 1000, 6000, 3_600_000] {
                let now = Arc::new(AtomicU64::new(asked_at + delay));
                let clock = |error: i64| -> Clock {
                    let now = now.clone();
                    Arc::new(move || ms(now.load(Relaxed).saturating_add_signed(error)))
                };
                let feed =
                    BeaconFeed::new(&spec, clock(error)).with_monotonic(Monotonic::simulated(clock(0)));
                let date = spec.slot_start(Slot(0)) + ms((asked_at + stamped_after) / 1000 * 1000);
                for (rank, date) in [(0, date), (1, date - ms(60_000))] {
                    feed.note_time(rank, date..date + ms(1000), Monotonic(ms(asked_at)), false);
                }
                for _ in 0..50 {
                    let present = Slot(now.load(Relaxed) / 12_000);
                    let (slot, unsure_by) = feed.rough_slot(Duration::ZERO).unwrap();
                    assert!((slot..=slot + unsure_by).contains(&present), "{asked_at} + {delay}");
                    assert!(unsure_by <= (delay + 1100).div_ceil(12_000));
                    assert!(feed.current_slot(Duration::ZERO).is_none_or(|slot| slot == present));
                    now.fetch_add(250, Relaxed);
                }
            }
        }
    }
}

#[test]
fn a_prompt_answer_that_took_a_while_does_not_bear_out_a_slow_clock() {
    let (spec, ms) = (Spec::ethereum(1), Duration::from_millis);
    let start = spec.slot_start(Slot(0));
    // It is asked in the last second of slot 4, and answers in slot 5. Our clock is still in slot 4.
    for delay in [300, 1200, 2700] {
        let now = ms(59_900 + delay);
        let feed = BeaconFeed::new(&spec, Arc::new(move || start + ms(59_500)))
            .with_monotonic(Monotonic::simulated(Arc::new(move || now)));
        feed.note_time(0, start + ms(59_000)..start + ms(60_000), Monotonic(ms(59_900)), true);
        assert_eq!(feed.rough_slot(Duration::ZERO), Some((Slot(4), 1)), "after {delay} ms");
        // Any node's quick answer ends the doubt.
        let date = start + ms(now.as_secs() * 1000);
        feed.note_time(1, date..date + ms(1000), Monotonic(now), true);
        assert_eq!(feed.rough_slot(Duration::ZERO), Some((Slot(5), 0)));
    }
}

#[test]
fn after_a_prompt_answer_slow_ones_count_for_nothing() {
    let spec = Spec::ethereum(1);
    let during = |slot| spec.slot_start(Slot(slot))..spec.slot_start(Slot(slot)) + Duration::from_secs(1);
    let feed = BeaconFeed::new(&spec, Arc::new(Duration::default))
        .with_monotonic(Monotonic::simulated(Arc::new(Duration::default)));
    for (rank, slot, is_prompt, present) in [(0, 9, false, 9), (1, 7, true, 7), (0, 900, false, 7)] {
        feed.note_time(rank, during(slot), Monotonic(Duration::ZERO), is_prompt);
        assert_eq!(feed.rough_slot(Duration::ZERO), Some((Slot(present), 0)));
    }
}

#[test]
fn the_values_of_a_time_that_has_not_come_do_not_push_out_the_present() {
    let spec = Spec::ethereum(1);
    let feed = BeaconFeed::new(&spec, Arc::new(Duration::default));
    for slot in Slot(1000).through(Slot(1100)).chain([Slot(5), Slot(6)]) {
        let target = Checkpoint { epoch: spec.epoch_of(slot), ..Checkpoint::default() };
        let value = AttestationData { slot, target, ..value(1) };
        feed.report(0, slot, Report { value, has_block: true, is_last: false }).unwrap();
    }
    assert_eq!([5, 6].map(|slot| feed.values(Slot(slot)).len()), [1, 1]);
    assert_eq!(feed.state.read().slots.len(), SLOTS_KEPT);
}

#[test]
fn a_last_resort_comes_after_a_clients_turn_unless_its_source_has_been_given_in_this_epoch() {
    for is_in_step in [false, true] {
        let heads = |shown_in: u64, slot: u64| {
            let (spec, ms) = (Spec::ethereum(1), Arc::new(AtomicU64::new(0)));
            let clock = ms.clone();
            let clock = Arc::new(move || Duration::from_millis(clock.load(Relaxed)));
            let feed = BeaconFeed::new(&spec, clock).in_step_with_clients(is_in_step);
            let of = |slot: u64| {
                let target = Checkpoint { epoch: spec.epoch_of(Slot(slot)), ..Checkpoint::default() };
                AttestationData { slot: Slot(slot), target, ..value(1) }
            };
            let report = Report { value: of(shown_in), has_block: false, is_last: true };
            feed.report(1, Slot(shown_in), report).unwrap();
            ms.store(12_000 * slot + 5_400, Relaxed);
            assert!(feed.resort_to(&of(slot)));
            [5_500, 7_100, 7_300].map(|at| {
                ms.store(12_000 * slot + at, Relaxed);
                assert_eq!(feed.head(Slot(slot)).is_some(), feed.now() >= feed.head_due(Slot(slot)));
                feed.head(Slot(slot)).is_some()
            })
        };
        assert_eq!(heads(32, 33), [true; 3]);
        assert_eq!(heads(31, 32), [false, false, true]);
        assert_eq!(heads(31, 33), [false, false, true]);
    }
}

/// Slot 1 begins at 12 s. Each answer is prompt, and the last ones have a `Date` that was written up to a second before.
#[test]
fn a_date_that_was_kept_for_a_second_does_not_hold_back_the_slot_nor_does_a_fast_clock_open_it() {
    let slot_at = |at: u64, fast_by: u64| {
        let (spec, ms) = (Spec::ethereum(1), Arc::new(AtomicU64::new(0)));
        let genesis = spec.slot_start(Slot(0));
        let clock = |ahead: Duration| -> Clock {
            let ms = ms.clone();
            Arc::new(move || ahead + Duration::from_millis(ms.load(Relaxed)))
        };
        let feed = BeaconFeed::new(&spec, clock(genesis + Duration::from_millis(fast_by)))
            .with_monotonic(Monotonic::simulated(clock(Duration::ZERO)));
        for (asked_at, second) in
            [(4_050, 4), (7_600, 7), (8_950, 8), (10_600, 9), (11_020, 10), (11_400, 10)]
        {
            ms.store(asked_at, Relaxed);
            let date = genesis + Duration::from_secs(second)..genesis + Duration::from_secs(second + 1);
            feed.bound_time(0, date.clone(), feed.monotonic());
            feed.note_time(0, date, feed.monotonic(), true);
        }
        ms.store(at, Relaxed);
        feed.current_slot(feed.now())
    };
    assert_eq!([11_990, 12_010].map(|at| slot_at(at, 0)), [Some(Slot(0)), Some(Slot(1))]);
    assert_eq!([11_990, 12_100].map(|at| slot_at(at, 5_000)), [Some(Slot(0)), Some(Slot(1))]);
}
