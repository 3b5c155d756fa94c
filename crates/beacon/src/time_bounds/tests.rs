//! The real feed and real signers on empty disks, on hand-moved clocks. All times are in milliseconds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use bls::SecretKey;
use chain::{Feed, Monotonic};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use signer::{Bls, Changes, Duty, Latest, Options, Progress, RecordError, Row, Signer, Store};
use types::{AttestationData, Checkpoint, FeedKind, Hash256, PublicKeyBytes, Slot, Spec, ValidatorIndex};

use crate::{BeaconFeed, Clock};

const MS: fn(u64) -> Duration = Duration::from_millis;
const VALIDATOR: ValidatorIndex = ValidatorIndex(0);
const FIRST: u64 = 1000;

struct Forgetful;

impl Store for Forgetful {
    fn path(&self) -> PathBuf {
        "nowhere".into()
    }

    fn read_all(&mut self) -> Result<Vec<(Row, Vec<u8>)>, RecordError> {
        Ok(Vec::new())
    }

    fn write(&mut self, _: Changes, _: &mut dyn FnMut() -> bool) -> Result<Duration, RecordError> {
        Ok(Duration::ZERO)
    }

    fn set_aside(&mut self) -> Result<PathBuf, RecordError> {
        unreachable!("it is never damaged")
    }
}

/// How a beacon node tells the time, and how slow its clock is.
#[derive(Clone, Copy)]
struct Teller {
    has_date: bool,
    slow_by: u64,
}

const RIGHT: Teller = Teller { has_date: true, slow_by: 0 };

/// What a node tells a signer.
type Word = (Progress, Latest);

struct World {
    spec: Spec,
    now: Arc<AtomicU64>,
    /// How far the clocks of the node and of the signer are ahead.
    errors: [Arc<AtomicI64>; 2],
}

impl World {
    fn new(slot_ms: u64, slots_per_epoch: u64) -> Self {
        let spec =
            Spec { genesis_time: 0, slot_ms, slots_per_epoch, feed: FeedKind::Beacon, ..Spec::ethereum(1) };
        World { spec, now: Arc::new((FIRST * slot_ms).into()), errors: Default::default() }
    }

    fn now(&self) -> u64 {
        self.now.load(Relaxed)
    }

    fn go_to(&self, after_first: u64) {
        self.now.store(FIRST * self.spec.slot_ms + after_first, Relaxed);
    }

    fn set_errors(&self, error: i64) {
        self.errors.iter().for_each(|it| it.store(error, Relaxed));
    }

    fn clock(&self, error: &Arc<AtomicI64>) -> Clock {
        let (now, error) = (self.now.clone(), error.clone());
        Arc::new(move || MS(now.load(Relaxed).saturating_add_signed(error.load(Relaxed))))
    }

    fn feed(&self) -> BeaconFeed {
        BeaconFeed::new(&self.spec, self.clock(&self.errors[0]))
            .with_monotonic(Monotonic::simulated(self.clock(&Arc::default())))
    }

    fn signer(&self) -> Signer {
        let (clock, monotonic) =
            (self.clock(&self.errors[1]), Monotonic::simulated(self.clock(&Arc::default())));
        let (keys, options) =
            (vec![SecretKey::interop(0).into()], Options { clock, monotonic, ..Options::default() });
        let mut signer = Signer::open(Bls, self.spec.clone(), keys, Forgetful, options).unwrap();
        signer.identify(|_| Some(VALIDATOR));
        signer
    }

    fn range(&self, teller: Teller, at: u64) -> Range<Duration> {
        let grain = if teller.has_date { 1000 } else { self.spec.slot_ms };
        let start = (at - teller.slow_by) / grain * grain;
        MS(start)..MS(start + grain)
    }

    /// An answer arrives that was asked for, and made, so long ago.
    fn answer(&self, feed: &BeaconFeed, rank: usize, teller: Teller, asked_ago: u64, made_ago: u64) {
        let (range, asked_at) = (self.range(teller, self.now() - made_ago), MS(self.now() - asked_ago));
        feed.bound_time(rank, range.clone(), Monotonic(asked_at));
        feed.note_time(rank, range, Monotonic(asked_at), asked_ago <= self.spec.slot_ms / 4);
    }

    fn word(&self, feed: &BeaconFeed) -> Option<Word> {
        let ((slot, unsure_by), bounds) =
            (feed.rough_slot(Duration::ZERO)?, feed.time_bounds(Duration::ZERO)?);
        let progress = Progress { slot: Some(slot), unsure_by, source: Some(self.spec.epoch_of(slot)) };
        let now = MS(self.now());
        Some((
            progress.within(&self.spec, Some(&bounds)),
            Latest { time: bounds.end, asked_at: Monotonic(now), heard_at: Monotonic(now) },
        ))
    }

    fn tell(&self, signer: &mut Signer, (progress, latest): Word) {
        signer.follow(progress);
        signer.bound(&[Latest { heard_at: Monotonic(MS(self.now())), ..latest }]);
    }

    /// Whether it signs a block for `slot`, and whether a vote.
    fn signs(&self, signer: &mut Signer, slot: Slot) -> [bool; 2] {
        let key = PublicKeyBytes::from(signer.public_keys().next().unwrap());
        let point = |epoch| Checkpoint { epoch, root: Hash256::ZERO };
        let epoch = self.spec.epoch_of(slot);
        let vote =
            AttestationData { slot, source: point(epoch - 1), target: point(epoch), ..Default::default() };
        let duty = Duty { validator: VALIDATOR, committee: 0, position: 0, committee_size: 1, home: 0 };
        signer.assign(slot, vec![duty]);
        [signer.sign_block(&key, slot, Hash256::ZERO).is_ok(), signer.vote(&[VALIDATOR], &vote)[0].is_ok()]
    }

    /// What it signs for the slot so many after the first, once it has the feed's word.
    fn signs_by(&self, feed: &BeaconFeed, signer: &mut Signer, nth: u64) -> [bool; 2] {
        self.tell(signer, self.word(feed).unwrap());
        self.signs(signer, Slot(FIRST + nth))
    }
}

#[test]
fn a_slow_clock_inside_a_reading_reopens_no_slot_for_a_signer_that_starts_beside_a_running_node() {
    for (has_date, slow_by, starts_at) in [(false, 6000, 16_500), (true, 950, 12_300)] {
        let world = World::new(12_000, 1);
        world.set_errors(-slow_by);
        let feed = world.feed();
        world.go_to(if has_date { 11_990 } else { 9000 });
        world.answer(&feed, 0, Teller { has_date, slow_by: 0 }, 0, 0);
        world.go_to(starts_at);
        let mut signer = world.signer();
        assert_eq!(world.signs_by(&feed, &mut signer, 1), [false; 2]);
        world.go_to(23_000);
        assert_eq!(world.signs_by(&feed, &mut signer, 1), [false; 2], "an earlier life had this slot");
        world.go_to(35_000);
        assert_eq!(world.signs_by(&feed, &mut signer, 2), [true; 2]);
    }
}

#[test]
fn a_quick_answer_from_a_slow_clock_does_not_hide_a_late_one_from_a_right_clock() {
    let slow = Teller { slow_by: 3500, ..RIGHT };
    // The right one's answer is prompt, or is not. Then it is heard no more.
    for delay in [2700, 5000] {
        let world = World::new(12_000, 1);
        world.set_errors(-3500);
        world.go_to(13_300);
        let (feed, mut signer) = (world.feed(), world.signer());
        world.answer(&feed, 0, slow, 0, 0);
        assert_eq!(world.signs_by(&feed, &mut signer, 1), [false; 2]);
        world.go_to(13_300 + delay);
        world.answer(&feed, 1, RIGHT, delay, delay);
        for at in [19_000, 45_000] {
            world.go_to(at);
            world.answer(&feed, 0, slow, 0, 0);
            assert_eq!(world.signs_by(&feed, &mut signer, 1), [false; 2], "{delay} ms late, at {at}");
        }
        assert_eq!(world.signs_by(&feed, &mut signer, 3), [true; 2]);
    }
}

#[test]
fn a_fast_clock_inside_a_reading_opens_no_slot_that_the_next_life_would_not_bar() {
    for (has_date, delay, fast_by) in [(false, 0, 6000), (true, 2700, 3000), (true, 0, 1000)] {
        let world = World::new(12_000, 1);
        world.set_errors(fast_by as i64);
        let (feed, mut signer) = (world.feed(), world.signer());
        world.go_to(3000);
        world.answer(&feed, 0, Teller { has_date, slow_by: 0 }, delay, 0);
        world.tell(&mut signer, world.word(&feed).unwrap());
        world.go_to(24_050 - fast_by);
        assert_eq!(world.signs_by(&feed, &mut signer, 2), [false; 2], "{fast_by} ms early");
        world.go_to(27_500);
        assert_eq!(world.signs_by(&feed, &mut signer, 2), [true; 2]);
    }
}

#[test]
fn a_date_that_was_written_a_second_ago_does_not_put_the_time_back() {
    let world = World::new(12_000, 1);
    let feed = world.feed();
    let earliest = || feed.time_bounds(Duration::ZERO).unwrap().start.as_millis() as u64 - FIRST * 12_000;
    world.answer(&feed, 0, RIGHT, 0, 0);
    world.go_to(2000);
    world.answer(&feed, 0, Teller { slow_by: 900, ..RIGHT }, 0, 0);
    world.go_to(4500);
    world.answer(&feed, 0, Teller { slow_by: 900, ..RIGHT }, 0, 0);
    assert_eq!(earliest(), 4497);
    world.answer(&feed, 0, Teller { slow_by: 3000, ..RIGHT }, 0, 0);
    assert_eq!(earliest(), 1000, "its clock has been set");
}

/// The beacon node is asked at the start, and just before and as the next slot begins.
#[test]
fn an_ordinary_start_bars_no_more_than_its_clock_and_the_feeds_slot_do() {
    for starts_at in (10..12_000).step_by(20) {
        let world = World::new(12_000, 1);
        world.go_to(starts_at);
        let (feed, mut bounded, mut plain) = (world.feed(), world.signer(), world.signer());
        for at in [starts_at + 10, 11_860, 12_010].into_iter().filter(|at| *at >= starts_at + 10) {
            world.go_to(at);
            world.answer(&feed, 0, RIGHT, 10, 5);
            let word = world.word(&feed).unwrap();
            assert!(at < 12_010 || word.0.slot == Some(Slot(FIRST + 1)), "it waits for nothing");
            world.tell(&mut bounded, word);
            plain.follow(word.0);
        }
        assert_eq!(bounded.first_slot(), plain.first_slot(), "started at {starts_at}");
    }
}

/// The node's clock and the signer's are anything, and are stepped. One beacon node's is right, and the others' may be slow.
/// Every question and answer, on both hops, may be late. A signer is tempted once its node has heard the right one.
fn lives(seed: u64) -> usize {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let world = World::new(*[3000, 4000, 12_000].choose(random).unwrap(), random.random_range(1..=2));
    let (slot_ms, count) = (world.spec.slot_ms, random.random_range(1..=3));
    let right = random.random_range(0..count);
    let some_time = |random: &mut ChaCha8Rng, most: u64| {
        let most = *[most.min(20), most.min(300), most / 4, most].choose(random).unwrap();
        random.random_range(0..=most)
    };
    let step_clocks = |random: &mut ChaCha8Rng| {
        let mut error = || some_time(random, 2 * slot_ms) as i64 * random.random_range(-1..=1);
        let errors = [error(), error()];
        world.set_errors(errors[0]);
        world.errors[1].store(errors[random.random_range(0..2)], Relaxed);
    };
    let tellers = Vec::from_iter((0..count).map(|rank| Teller {
        has_date: random.random_bool(0.7),
        slow_by: if rank == right { 0 } else { some_time(random, 2 * slot_ms) },
    }));
    // When a question is asked, answered and heard.
    let ask = |random: &mut ChaCha8Rng| {
        let asked = world.now() + some_time(random, slot_ms / 2);
        let made = asked + some_time(random, slot_ms / 2);
        [asked, made, made + some_time(random, slot_ms / 2)]
    };
    let start_node = |random: &mut _| (world.feed(), Vec::from_iter((0..count).map(|_| ask(random))), false);
    let (mut feed, mut questions, mut has_heard) = start_node(random);
    // The life that signed each slot's block, and each epoch's vote.
    let mut signed = BTreeMap::new();
    for life in 0..30 {
        step_clocks(random);
        if random.random() {
            (feed, questions, has_heard) = start_node(random);
        }
        let (mut signer, began, mut ends_at) = (world.signer(), world.now(), world.now() + 6 * slot_ms);
        let (mut own, mut under_way) = ([world.now(); 3], None);
        while world.now() < ends_at {
            let own_next = if under_way.is_some() { own[2] } else { own[1] };
            let next = questions.iter().map(|it| it[2]).fold(own_next, u64::min);
            world.now.fetch_max(next, Relaxed);
            let now = world.now();
            for (rank, question) in questions.iter_mut().enumerate().filter(|(_, it)| it[2] <= now) {
                world.answer(&feed, rank, tellers[rank], now - question[0], now - question[1]);
                (*question, has_heard) = (ask(random), has_heard || rank == right);
            }
            if random.random_bool(0.01) {
                step_clocks(random);
            }
            if own_next > now {
                continue;
            }
            let Some((word, is_informed)) = under_way.take() else {
                under_way = Some((world.word(&feed), has_heard));
                continue;
            };
            let asked_at = MS(std::mem::replace(&mut own, ask(random))[0]);
            let Some((progress, latest)) = word else { continue };
            world.tell(&mut signer, (progress, Latest { asked_at: Monotonic(asked_at), ..latest }));
            for slot in (now / slot_ms - 2..=now / slot_ms + 2).map(Slot).filter(|_| is_informed) {
                let what = [("a block in slot", slot.0), ("a vote in epoch", world.spec.epoch_of(slot))];
                for (what, _) in what.into_iter().zip(world.signs(&mut signer, slot)).filter(|it| it.1) {
                    assert_eq!(*signed.entry(what).or_insert(life), life, "seed {seed}: {what:?} twice");
                    assert!(slot.0 * slot_ms <= now + 250, "seed {seed}: {what:?} before its time");
                    assert!(
                        slot.0 * slot_ms > began + 250,
                        "seed {seed}: {what:?} was open to the last life"
                    );
                    ends_at = ends_at.min(now + some_time(random, slot_ms));
                }
            }
        }
    }
    signed.len()
}

#[test]
fn no_delays_clock_errors_and_restarts_end_in_a_second_block_or_vote() {
    for seed in 0..100 {
        assert!(lives(seed) >= 25, "seed {seed}: it is safe only by silence");
    }
}

#[test]
fn an_unusable_beacon_node_bars_slots_and_opens_none() {
    let world = World::new(12_000, 1);
    let (feed, now) = (world.feed(), MS(world.now()));
    world.answer(&feed, 0, RIGHT, 0, 0);
    feed.bound_latest(1, now + MS(5000)..now + MS(6000), Monotonic(now));
    assert_eq!(feed.time_bounds(Duration::ZERO), Some(now..now + MS(6000)));
}

#[test]
#[should_panic(expected = "it still sits out the epoch")]
fn known_issue_282_a_spares_slow_first_answer_bars_nothing_once_it_has_answered_promptly() {
    let world = World::new(12_000, 2);
    world.go_to(21_000);
    let (feed, mut signer) = (world.feed(), world.signer());
    world.answer(&feed, 0, RIGHT, 0, 0);
    world.tell(&mut signer, world.word(&feed).unwrap());
    world.go_to(25_000);
    world.answer(&feed, 0, RIGHT, 0, 0);
    assert_eq!(world.signs_by(&feed, &mut signer, 2), [true; 2]);
    for (at, delay) in [(33_000, 7000), (34_000, 0)] {
        world.go_to(at);
        world.answer(&feed, 1, RIGHT, delay, 0);
        world.tell(&mut signer, world.word(&feed).unwrap());
    }
    assert_eq!(signer.first_slot(), Slot(FIRST + 2), "it still sits out the epoch");
}

/// The second life reads just what that of `known_issue_282` does. But here the spare's late answer is the only true one: then
/// its clock is put back to the others', or a proxy in front of it turns to a beacon node that shares theirs.
#[test]
fn a_spares_slow_first_answer_may_have_been_its_only_true_one() {
    let (world, slow) = (World::new(12_000, 2), Teller { slow_by: 7000, ..RIGHT });
    vote_in_slot_2(&world);
    world.set_errors(-7000);
    world.go_to(28_000);
    let (feed, mut signer) = (world.feed(), world.signer());
    let answers =
        [(28_000, 0, slow, 0), (32_000, 0, slow, 0), (40_000, 1, RIGHT, 7000), (41_000, 1, slow, 0)];
    for (at, rank, teller, delay) in answers {
        world.go_to(at);
        world.answer(&feed, rank, teller, delay, delay);
        world.tell(&mut signer, world.word(&feed).unwrap());
    }
    world.go_to(44_000);
    assert!(!world.signs_by(&feed, &mut signer, 3)[1], "it votes twice in one epoch");
    world.go_to(56_000);
    assert_eq!(world.signs_by(&feed, &mut signer, 4), [true; 2]);
}

/// A whole life, with right clocks, that ends 25 s after the first slot began.
fn vote_in_slot_2(world: &World) {
    let (feed, mut signer) = (world.feed(), world.signer());
    for at in [1000, 25_000] {
        world.go_to(at);
        world.answer(&feed, 0, RIGHT, 0, 0);
        world.tell(&mut signer, world.word(&feed).unwrap());
    }
    assert_eq!(world.signs(&mut signer, Slot(FIRST + 2)), [true; 2]);
}

#[test]
fn a_slow_clock_that_every_beacon_node_shares_reopens_no_slot_if_the_peers_are_right() {
    let (world, slow) = (World::new(12_000, 2), Teller { slow_by: 7000, ..RIGHT });
    vote_in_slot_2(&world);
    world.set_errors(-7000);
    world.go_to(28_000);
    let (feed, mut signer) = (world.feed(), world.signer());
    signer.hear_peers(Some(&[
        signer::Reached { time: MS(world.now()), by: Monotonic(MS(world.now())) }.into()
    ]));
    for at in [28_000, 32_000] {
        world.go_to(at);
        (0..2).for_each(|rank| world.answer(&feed, rank, slow, 0, 0));
        assert!(!world.signs_by(&feed, &mut signer, 2)[1], "it votes twice in one epoch");
    }
}

/// Whether a block is signed as its slot begins, four hours after the last answer of a usable beacon node, and a second
/// earlier by clocks that are that fast. A moment before each, `witness` is given the feed.
fn signs_after_an_outage(witness: impl Fn(&World, &BeaconFeed)) -> [bool; 2] {
    [0, 1000].map(|early| {
        let world = World::new(12_000, 1);
        let (feed, mut signer) = (world.feed(), world.signer());
        world.answer(&feed, 0, RIGHT, 0, 0);
        world.tell(&mut signer, world.word(&feed).unwrap());
        world.set_errors(early as i64);
        world.go_to(1199 * 12_000);
        witness(&world, &feed);
        world.go_to(1200 * 12_000 - early);
        world.signs_by(&feed, &mut signer, 1200)[0]
    })
}

#[test]
fn blocks_go_on_in_a_long_outage_while_another_clock_shows_that_ours_has_not_drifted() {
    assert_eq!(signs_after_an_outage(|_, _| {}), [false; 2]);
    for ahead in [0, 3_600_000] {
        let peers = |world: &World, feed: &BeaconFeed| {
            feed.confirm_time(MS(world.now() + ahead), Duration::from_secs(100));
        };
        assert_eq!(signs_after_an_outage(peers), [true, false]);
    }
    let unusable_node = |world: &World, feed: &BeaconFeed| {
        feed.bound_latest(0, world.range(RIGHT, world.now()), Monotonic(MS(world.now())));
    };
    assert_eq!(signs_after_an_outage(unusable_node), [true, false]);
    let old_word = |world: &World, feed: &BeaconFeed| feed.confirm_time(MS(world.now()), MS(1199 * 12_000));
    assert_eq!(signs_after_an_outage(old_word), [false; 2]);
}

/// Its `Date` is cut to the second, so by itself that answer shows less than was known.
#[test]
fn one_good_answer_in_a_long_outage_does_not_make_the_allowance_for_drift_last() {
    let comes_and_goes = |world: &World, feed: &BeaconFeed| {
        feed.bound_latest(0, world.range(RIGHT, world.now()), Monotonic(MS(world.now())));
        world.go_to(1199 * 12_000 + 850);
        world.answer(feed, 0, RIGHT, 0, 0);
    };
    assert_eq!(signs_after_an_outage(comes_and_goes), [true, false]);
}
