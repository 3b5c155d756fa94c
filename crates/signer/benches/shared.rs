//! What a shared record adds to a vote of 5,000 keys: `cargo bench -p sealcast-signer --bench shared`. It needs `etcd`.
//!
//! It times a slot's votes from the call to the last ballot, with a file and with three members on this machine, in turn.
//! Both use the temporary folder's disk. It fails if the store adds over 10 ms to the 99th percentile.
//! Of two signers the slower counts. It is shown another head, and so signs twice.
#![allow(clippy::unwrap_used, reason = "a benchmark that cannot be set up should stop")]

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/shared/etcd.rs"]
mod etcd;

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use chain::{DevChain, Monotonic};
use rand::seq::SliceRandom;
use sealcast_signer::{Bls, Clock, Duty, FileStore, InteropKeys, Options, Progress, SharedRecord, Signer};
use types::{Hash256, Slot, Spec, ValidatorIndex};

const KEYS: u32 = 5000;
const COMMITTEE_SIZE: u32 = 6250;
const SLOTS: u64 = 1000;
/// The first slots are barred.
const FIRST_TIMED: Slot = Slot(4);
const LIMIT_MS: f64 = 10.0;

/// Signers of one record.
struct Subject {
    name: &'static str,
    spec: Spec,
    signers: Vec<Signer>,
    /// In each slot, the time of each, the quickest first.
    ms: Vec<Vec<f64>>,
}

impl Subject {
    fn new(
        name: &'static str,
        count: usize,
        place: &SharedRecord,
        dir: &Path,
        slot: &Arc<AtomicU64>,
    ) -> Self {
        let spec = Spec { genesis_validators_root: Hash256::new(rand::random()), ..Spec::larchmont() };
        let (slot, calendar) = (slot.clone(), spec.clone());
        let clock: Clock = Arc::new(move || calendar.slot_start(Slot(slot.load(Relaxed))));
        let start = |number| {
            let options = Options {
                clock: clock.clone(),
                monotonic: Monotonic::simulated(clock.clone()),
                ..Options::default()
            };
            let keys = ValidatorIndex::all(KEYS).collect::<InteropKeys>().keys(None);
            let folder = FileStore::lock(&dir.join(format!("{name} {number}"))).unwrap();
            let store = place.connect(spec.genesis_validators_root).unwrap();
            let mut signer = Signer::unread(Bls, spec.clone(), keys, folder, options).sharing(store);
            let mut indices = ValidatorIndex::all(KEYS);
            signer.identify(|_| indices.next());
            signer
        };
        Subject { name, signers: (0..count).map(start).collect(), spec, ms: Vec::new() }
    }

    /// All vote at once, each for a head of its own, and then seal the next slot.
    fn run(&mut self, slot: Slot, next_duties: &[Duty]) {
        let spec = &self.spec;
        let vote = |signer: &mut Signer, head| {
            let (data, asked, mut votes) = (DevChain::default().value(spec, slot, head), Instant::now(), 0);
            signer.cast_as_decided(&data, &[], |_, ballots| {
                votes += ballots.iter().map(|it| it.voters().len()).sum::<usize>()
            });
            assert!(slot < FIRST_TIMED || votes == KEYS as usize);
            asked.elapsed()
        };
        let source = Some(DevChain::default().value(spec, slot, 0).source.epoch);
        for signer in &mut self.signers {
            signer.follow(Progress { slot: Some(slot), unsure_by: 0, source });
            signer.announce(slot, &[], drop).unwrap();
            signer.draft(slot);
        }
        let mut took = std::thread::scope(|scope| {
            let voting = Vec::from_iter(
                self.signers.iter_mut().zip(0..).map(|(it, head)| scope.spawn(move || vote(it, head))),
            );
            Vec::from_iter(voting.into_iter().map(|it| it.join().unwrap().as_secs_f64() * 1e3))
        });
        took.sort_by(f64::total_cmp);
        self.ms.extend((slot >= FIRST_TIMED).then_some(took));
        for signer in &mut self.signers {
            signer.assign(slot + 1, next_duties.into());
            signer.preseal(slot + 1).unwrap();
        }
    }

    /// Returns the slowest one's 99th percentile.
    fn report(&self) -> f64 {
        let of_place = |place: usize| {
            let mut ms = Vec::from_iter(self.ms.iter().map(|it| it[place]));
            ms.sort_by(f64::total_cmp);
            let [p50, p90, p99, max] = [50, 90, 99, 100].map(|share| ms[(ms.len() - 1) * share / 100]);
            let name = if place == 0 { self.name } else { "  the slower" };
            println!("{name:24} p50 {p50:5.1}   p90 {p90:5.1}   p99 {p99:5.1}   max {max:5.1} ms");
            p99
        };
        (0..self.signers.len()).map(of_place).fold(0.0, f64::max)
    }
}

fn main() -> ExitCode {
    let Some(members) = etcd::Etcd::cluster::<3>() else { return ExitCode::SUCCESS };
    let shared =
        SharedRecord { urls: members.iter().map(|it| it.url.clone()).collect(), ..SharedRecord::default() };
    let (dir, clock) = (tempfile::tempdir().unwrap(), Arc::default());
    let mut subjects = [
        ("a file", 1, &SharedRecord::default()),
        ("shared, one signer", 1, &shared),
        ("shared, two signers", 2, &shared),
    ]
    .map(|(name, count, place)| Subject::new(name, count, place, dir.path(), &clock));
    let mut places = Vec::from_iter(0..64 * COMMITTEE_SIZE);
    for slot in (0..FIRST_TIMED.0 + SLOTS).map(Slot) {
        clock.store(slot.0, Relaxed);
        let drawn =
            places.partial_shuffle(&mut rand::rng(), KEYS as usize).0.iter().zip(ValidatorIndex::all(KEYS));
        let duty = |(place, validator)| Duty {
            validator,
            committee: place / COMMITTEE_SIZE,
            position: place % COMMITTEE_SIZE,
            committee_size: COMMITTEE_SIZE,
            home: 0,
        };
        let duties = Vec::from_iter(drawn.map(duty));
        subjects.iter_mut().for_each(|subject| subject.run(slot, &duties));
    }
    let [file, one, two] = subjects.each_ref().map(Subject::report);
    let added = one.max(two) - file;
    println!("the store adds {added:.1} ms to the p99; the limit is {LIMIT_MS}");
    if added <= LIMIT_MS { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
