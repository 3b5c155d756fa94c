//! What one slot costs a signer, by its number of keys: `cargo bench -p sealcast-signer --bench slot`.
//!
//! It uses the disk that holds the build directory, and fails if 20,000 keys take over twice as long as 640.
//! A second table has absentees, with and without the limit on announced batches.

use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chain::{DevChain, Monotonic};
use rand::Rng;
use rand::seq::SliceRandom;
use sealcast_signer::{
    ANNOUNCE_UP_TO, Bls, Clock, Duty, FileStore, InteropKeys, Options, Progress, RECORD_FILE, Signer,
};
use types::{Slot, Spec, ValidatorIndex};

const COMMITTEES: u32 = 64;
const COMMITTEE_SIZE: u32 = 6250;
/// Enough to prune the record several times.
const SLOTS: u64 = 100;
/// The share of validators that miss a slot on an ordinary day.
const ABSENT: f64 = 0.002;
const STEPS: [&str; 10] = [
    "seal",
    "slot start",
    "first vote",
    "last batch",
    "last vote",
    "vote's sync",
    "whole slot",
    "worst slot",
    "p90 last",
    "mean last",
];

struct Subject {
    keys: u32,
    absent: f64,
    signer: Signer,
    dir: tempfile::TempDir,
    samples: Vec<[Duration; 7]>,
}

impl Subject {
    fn new(keys: u32, absent: f64, announce_up_to: usize, spec: &Spec, slot: &Arc<AtomicU64>) -> Self {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).expect("a folder");
        let (slot, calendar) = (slot.clone(), spec.clone());
        let clock: Clock = Arc::new(move || calendar.slot_start(Slot(slot.load(Relaxed))));
        let options = Options {
            clock: clock.clone(),
            monotonic: Monotonic::simulated(clock),
            announce_up_to,
            ..Options::default()
        };
        let store = FileStore::lock(dir.path()).expect("a new folder");
        let held = ValidatorIndex::all(keys).collect::<InteropKeys>().keys(None);
        let mut signer = Signer::open(Bls, spec.clone(), held, store, options).expect("a record");
        let mut indices = ValidatorIndex::all(keys);
        signer.identify(|_| indices.next());
        Subject { keys, absent, signer, dir, samples: Vec::new() }
    }

    /// Announces and votes in `slot`, and seals the next.
    fn run(&mut self, spec: &Spec, slot: Slot) {
        let data = DevChain::default().value(spec, slot, 0);
        let mut places: Vec<u32> = (0..COMMITTEES * COMMITTEE_SIZE).collect();
        let duties = places.partial_shuffle(&mut rand::rng(), self.keys as usize).0.iter().zip(0..);
        let duties = duties.map(|(place, validator)| Duty {
            validator: ValidatorIndex(validator),
            committee: place / COMMITTEE_SIZE,
            position: place % COMMITTEE_SIZE,
            committee_size: COMMITTEE_SIZE,
            home: 0,
        });
        let duties = duties.collect();
        self.signer.follow(Progress { slot: Some(slot), unsure_by: 0, source: Some(data.source.epoch) });

        let absent: Vec<_> =
            ValidatorIndex::all(self.keys).filter(|_| rand::rng().random_bool(self.absent)).collect();
        let start = Instant::now();
        self.signer.announce(slot, &[], drop).expect("memberships");
        self.signer.draft(slot);
        let (announce, asked) = (start.elapsed(), Instant::now());
        let (mut first, mut last_batch, mut votes) = (None, Duration::ZERO, 0);
        self.signer.cast(&data, &absent, |ballots| {
            first.get_or_insert(asked.elapsed());
            if ballots.iter().any(|ballot| ballot.voters().len() > 1) {
                last_batch = asked.elapsed();
            }
            votes += ballots.iter().map(|ballot| ballot.voters().len() as u32).sum::<u32>();
        });
        let (last, sync, sealing) = (asked.elapsed(), self.signer.last_sync(), Instant::now());
        self.signer.assign(slot + 1, duties);
        self.signer.preseal(slot + 1).expect("seals");
        // The first slots are before the restart horizon.
        if slot > Slot(2) {
            assert_eq!(votes, self.keys - absent.len() as u32);
            self.samples.push([
                sealing.elapsed(),
                announce,
                first.unwrap_or(last),
                last_batch,
                last,
                sync,
                start.elapsed(),
            ]);
        }
    }

    /// Prints the medians, and returns the whole slot's.
    fn report(&self) -> f64 {
        let sorted = |step: usize| {
            let mut times: Vec<f64> =
                self.samples.iter().map(|sample| sample[step].as_secs_f64() * 1e3).collect();
            times.sort_by(f64::total_cmp);
            times
        };
        let mut figures: Vec<f64> = (0..7).map(|step| sorted(step)[self.samples.len() / 2]).collect();
        figures.extend(sorted(6).last());
        let last = sorted(4);
        figures.extend([last[last.len() * 9 / 10], last.iter().sum::<f64>() / last.len() as f64]);
        let bytes = self.dir.path().join(RECORD_FILE).metadata().map_or(0, |file| file.len());
        let row: String = figures.iter().map(|ms| format!("{ms:>13.1}")).collect();
        println!("{:>7}{row}{:>11}", self.keys, bytes / 1000);
        figures[6]
    }
}

fn main() -> ExitCode {
    let (spec, clock) = (Spec::larchmont(), Arc::new(AtomicU64::new(0)));
    let mut subjects = [160, 640, 20_000].map(|keys| Subject::new(keys, 0.0, ANNOUNCE_UP_TO, &spec, &clock));
    let mut with_absentees = [ANNOUNCE_UP_TO, usize::MAX].map(|limit| {
        (limit, [640, 2400, 20_000].map(|keys| Subject::new(keys, ABSENT, limit, &spec, &clock)))
    });
    // Alternately, so that a busy machine slows all alike.
    for slot in (0..SLOTS).map(Slot) {
        clock.store(slot.0, Relaxed);
        let others = with_absentees.iter_mut().flat_map(|(_, subjects)| subjects);
        subjects.iter_mut().chain(others).for_each(|subject| subject.run(&spec, slot));
    }
    println!(
        "median ms\n{:>7}{}{:>11}",
        "keys",
        STEPS.map(|step| format!("{step:>13}")).concat(),
        "record kB"
    );
    let [_, small, large] = subjects.each_ref().map(Subject::report);
    for (limit, subjects) in &with_absentees {
        println!("{}% absent, announce_up_to = {limit}", ABSENT * 100.0);
        subjects.iter().for_each(|subject| _ = subject.report());
    }
    println!("20,000 keys take {:.2} times as long as 640; the limit is 2", large / small);
    if large <= 2.0 * small { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
