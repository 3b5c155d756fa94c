//! A first report that was true when it was made, and is read late.

use std::fs;

use super::restarts::tempt;
use super::*;
use crate::worker::{Host, Routine, Worker};

const LAST: Slot = Slot(20);

/// Says that it is slot [`LAST`], as it was when it was asked.
struct Late {
    now_ms: Arc<AtomicU64>,
    /// How long the signer is paused between the answer and its use.
    pause_ms: u64,
    asked_at: Option<Duration>,
    /// Whether it drops its report once it hears of new keys, as a signer apart does, and whether it has.
    forgets: Option<bool>,
}

impl Host for Late {
    fn progress(&mut self) -> Option<Progress> {
        self.now_ms.fetch_add(std::mem::take(&mut self.pause_ms), Relaxed);
        let progress = Progress { slot: Some(LAST), unsure_by: 0, source: Some(LAST.0 - 1) };
        (self.forgets != Some(true)).then_some(progress)
    }

    fn keys_changed(&mut self, _: &Signer) {
        self.forgets = self.forgets.map(|_| true);
    }

    fn progress_asked_at(&mut self) -> Option<Monotonic> {
        self.asked_at.map(Monotonic)
    }

    fn duties(&mut self, _: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        None
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        None
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<crate::Membership>>) {}
    fn submit(&mut self, _: &AttestationData, _: Vec<Ballot>, _: Duration) {}
    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}
    fn missed(&mut self, _: Slot, _: u64) {}
    fn synced(&mut self, _: Duration) {}
}

/// A life begins in the slot of the last one's votes, on an empty disk, with a clock that is slow by the delay.
fn second_life(host: impl Fn(&Rig, u64) -> Late) {
    for delay_ms in [0, 3600, 6000, 40_000] {
        let rig = Rig::new();
        assert_eq!(rig.refused(&mut rig.start_in(LAST - 2, 0), LAST, &ALL), []);
        fs::remove_file(rig.file()).unwrap();
        rig.set_clock(LAST, 1400);
        rig.clock_error_ms.store(-(delay_ms as i64), Relaxed);
        let signer = rig.try_start().unwrap();
        rig.set_clock(LAST, 3200);
        let mut worker = Worker::new(signer, Routine { batches: true, script: None }, host(&rig, delay_ms));
        let signer = worker.signer();
        rig.assign(signer, LAST);
        tempt(&rig, signer, LAST..=LAST);
        assert_eq!(signer.first_slot(), LAST + 1, "after {delay_ms} ms");
        assert!(matches!(signer.horizon.bars_block(LAST), Some(Refusal::Barred { .. })));
        assert!(matches!(signer.horizon.bars_seal(LAST + 1), Some(Refusal::Barred { .. })));
    }
}

#[test]
fn an_answer_that_is_held_up_reopens_no_slot() {
    second_life(|rig, delay_ms| {
        let asked_at = Duration::from_millis(rig.now_ms.fetch_add(delay_ms, Relaxed));
        Late { now_ms: rig.now_ms.clone(), pause_ms: 0, asked_at: Some(asked_at), forgets: None }
    });
}

#[test]
fn a_pause_between_asking_and_reading_reopens_no_slot() {
    second_life(|rig, pause_ms| Late { now_ms: rig.now_ms.clone(), pause_ms, asked_at: None, forgets: None });
}

#[test]
fn a_request_straight_after_an_import_gives_the_new_key_no_report_from_before_it_came() {
    let rig = Rig::new();
    let host = Late { now_ms: rig.now_ms.clone(), pause_ms: 0, asked_at: None, forgets: Some(false) };
    let mut worker = Worker::new(rig.start_in(LAST - 2, 0), Routine { batches: true, script: None }, host);
    rig.set_clock(LAST, 1000);
    worker.signer();
    // The key has voted elsewhere in the next slot. Our clock has fallen behind, and the last report has not been renewed.
    rig.set_clock(LAST + 1, 2000);
    rig.clock_error_ms.store(-4000, Relaxed);
    worker.signer().add_keys(vec![SecretKey::interop(99).into()]).unwrap();
    let is_told = worker.signer().arrivals.lots().any(|(_, horizon)| horizon.has_caught_up());
    assert!(!is_told, "it takes the last slot for the one in which it came");
}

#[test]
fn a_report_from_before_a_key_came_serves_only_the_other_keys() {
    let rig = Rig::new();
    let mut signer = rig.start_in(LAST - 2, 0);
    rig.set_clock(LAST, 1000);
    let asked_at = (signer.horizon.monotonic)();
    rig.set_clock(LAST, 1001);
    signer.add_keys(vec![SecretKey::interop(99).into()]).unwrap();
    let progress = Progress { slot: Some(LAST), unsure_by: 0, source: Some(LAST.0 - 1) };
    for (asked_at, is_fresh) in [(asked_at, false), ((signer.horizon.monotonic)(), true)] {
        signer.follow_report(progress, asked_at);
        assert_eq!(signer.horizon.current(), Some(LAST));
        assert_eq!(signer.arrivals.lots().any(|(_, horizon)| horizon.has_caught_up()), is_fresh);
    }
}

/// The last life voted in `LAST`. This one's clock and feed are two slots behind, and it has an empty disk.
fn restored() -> (Rig, Signer, Reached) {
    let rig = Rig::new();
    assert_eq!(rig.refused(&mut rig.start_in(LAST - 2, 0), LAST, &ALL), []);
    fs::remove_file(rig.file()).unwrap();
    rig.set_clock(LAST, 1400);
    rig.clock_error_ms.store(-8000, Relaxed);
    let (mut signer, now) = (rig.try_start().unwrap(), Duration::from_millis(rig.now_ms.load(Relaxed)));
    rig.tell(&mut signer, LAST - 2);
    rig.set_clock(LAST + 2, 1400);
    rig.tell(&mut signer, LAST);
    (rig, signer, Reached { time: now, by: Monotonic(now) })
}

#[test]
fn peers_bar_what_a_slow_clock_and_a_slow_feed_would_reopen() {
    let (rig, mut signer, truth) = restored();
    for words in [None, Some(&[truth.into()][..]), Some(&[])] {
        signer.hear_peers(words);
        tempt(&rig, &mut signer, LAST..=LAST);
        assert!(signer.horizon.bars_block(LAST).is_some() && signer.horizon.bars_seal(LAST + 1).is_some());
    }
    assert_eq!(signer.first_slot(), LAST + 1);
}

#[test]
fn peers_lift_no_bar_but_their_own_and_open_no_slot() {
    let (_rig, mut signer, truth) = restored();
    let (own, hour) = (signer.first_slot(), Duration::from_secs(3600));
    signer.hear_peers(Some(&[Reached { time: truth.time + hour, ..truth }.into()]));
    assert_eq!((signer.first_slot(), signer.horizon.current()), (LAST + 901, Some(LAST)));
    signer.hear_peers(Some(&[Reached { time: Duration::ZERO, ..truth }.into()]));
    assert_eq!((signer.first_slot(), signer.horizon.current()), (own, None));
}

#[test]
fn nothing_is_signed_for_a_slot_that_clock_and_feed_have_reached_and_the_peers_have_not() {
    let rig = Rig::new();
    let mut signer = rig.start_in(LAST - 9, 0);
    rig.set_clock(LAST - 3, 1000);
    rig.clock_error_ms.store(12_000, Relaxed);
    rig.tell(&mut signer, LAST);
    signer.hear_peers(Some(&[rig.true_peers()]));
    assert_eq!(refusal(signer.vote(&ALL[..1], &rig.value(LAST, 0))), Some(Refusal::NotYet));
    assert_eq!(
        [LAST - 3, LAST - 2].map(|slot| signer.horizon.bars_block(slot)),
        [None, Some(Refusal::NotYet)]
    );
    assert_eq!(
        [LAST - 2, LAST - 1].map(|slot| signer.horizon.bars_seal(slot)),
        [None, Some(Refusal::NotYet)]
    );
    assert_eq!(signer.horizon.held_up_by_peers(LAST), Some(Refusal::AheadOfPeers));
}

#[test]
fn a_report_that_was_ahead_opens_no_slot_to_a_later_leap_of_the_clock() {
    let rig = Rig::new();
    let mut signer = rig.start_in(Slot(1), 0);
    rig.set_clock(LAST, 0);
    [LAST + 10, LAST].into_iter().for_each(|slot| rig.tell(&mut signer, slot));
    rig.clock_error_ms.store(20_000, Relaxed);
    assert_eq!([LAST, LAST + 5].map(|slot| signer.horizon.bars_block(slot)), [None, Some(Refusal::NotYet)]);
}

/// The ledger fails the test at a second seal.
#[test]
fn keys_that_leave_a_lone_machine_whose_clock_is_ahead_seal_no_slot_twice() {
    let (fast, names) = (Rig::new(), ALL.map(|it| Key::from(SecretKey::interop(it.0)).name()));
    let mut signer = fast.sealed_for(LAST);
    fast.cast(&mut signer, LAST, &[]);
    signer.preseal(LAST + 1).unwrap();
    let history = signer.remove_keys(&names).unwrap();

    let right = Rig { ledger: fast.ledger.clone(), ..Rig::new() };
    let mut signer = right.start_in(LAST - 5, 0);
    signer.import(&history).unwrap();
    let seals = [LAST, LAST + 1, LAST + 2].map(|slot| {
        right.enter(&mut signer, slot - 1);
        signer.seal(&ALL[..1], slot, 0, ALL[2])[0].is_ok()
    });
    assert_eq!(seals, [false, false, true]);
}

#[test]
fn the_removal_of_a_key_that_the_signer_lacks_is_no_change() {
    let rig = Rig::new();
    let mut signer = rig.start_in(Slot(8), 0);
    for (key, is_a_change) in [(999, false), (0, true)] {
        signer.remove_keys(&[Key::from(SecretKey::interop(key)).name()]).unwrap();
        assert_eq!(signer.keys_changed, is_a_change);
    }
}
