//! The shortest slot in which a scenario keeps every promise and has a quorum, on each of some seeds.
//!
//! The runs that count, and so the answer, follow from the seeds alone. Spare cores only begin the runs that are likely
//! to count next, and drop them if they do not. `journal/shortest-slot.md` has the reasons and the figures.

mod order;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use check::SlotReport;
use scenario::Scenario;

pub use self::order::Run;
use self::order::{Order, Verdict};
use super::Options;
use super::suites::Trial;

/// A slot has failed widely if a clause was broken in more than one check of this many, or if it kept them all and had no quorum.
const WIDELY_ONE_IN: u64 = 20;
/// A run has work for one thread for this many nodes.
const NODES_A_THREAD: usize = 256;
/// What a run may need for each node, when its slots are too short.
const BYTES_A_NODE: u64 = 8 << 20;

/// What to search.
pub struct Search {
    /// At any length of slot. Its own seed and its `[expect]` are not used.
    pub scenario: Scenario,
    /// How each run is simulated.
    pub options: Options,
    /// The answer passes on all of these.
    pub seeds: Range<u64>,
    /// Whether votes are cast at the scenario's milliseconds, and not at its shares of the slot.
    // Off by default. It answers for a chain whose blocks take as long in any slot. It is off because most scenarios have
    // votes on a timer at one-third slot. Turn it on if `release_ms` is a block's way. See `journal/shortest-slot.md`.
    pub is_release_fixed: bool,
}

/// A run that has ended.
pub struct Tried {
    /// Its report goes as far as the first slot that failed.
    pub trial: Trial,
    /// Why it failed, if it did.
    pub failure: Option<String>,
    verdict: Verdict,
}

/// What a search came to.
pub struct Found {
    /// The answer, unless no length passed.
    pub slot_ms: Option<u64>,
    /// Its run on the first seed. With no answer, the last run.
    pub shown: Trial,
}

impl Search {
    /// The shortest and the longest slot that may be tried.
    pub fn bounds_ms(&self) -> [u64; 2] {
        let lengths = self.order().lengths;
        [lengths[0], lengths[lengths.len() - 1]]
    }

    /// The scenario that this run plays.
    pub fn scenario_of(&self, Run { slot_ms, seed }: Run) -> Scenario {
        let mut scenario = Scenario { seed, expect: BTreeMap::new(), ..self.scenario.clone() };
        if self.is_release_fixed {
            // The default is a share of the slot.
            scenario.votes.release_ms = Some(scenario.votes.usual_release_ms(scenario.chain.slot_ms));
            scenario.chain.slot_ms = slot_ms;
        }
        scenario.scaled_to(slot_ms)
    }

    /// How many runs at once the current thread pool and this much free memory have room for.
    pub fn usual_jobs(&self, free_bytes: u64) -> usize {
        let nodes = (self.scenario.operators.nodes + self.scenario.operators.builders) as usize;
        let by_memory = free_bytes / (BYTES_A_NODE * nodes as u64);
        (rayon::current_num_threads() / nodes.div_ceil(NODES_A_THREAD)).min(by_memory as usize).max(1)
    }

    /// Runs up to `jobs` at once, on the current thread pool's cores. `tell` is given each run that counts, in the search's order.
    pub fn find<E>(
        &self,
        jobs: usize,
        mut tell: impl FnMut(Run, &Tried) -> Result<(), E>,
    ) -> Result<Found, E> {
        let (order, threads) = (self.order(), rayon::current_num_threads().div_ceil(jobs));
        let (sender, results) = mpsc::channel();
        let (mut ended, mut told) = (BTreeMap::new(), 0);
        let mut running = BTreeMap::<Run, Arc<AtomicBool>>::new();
        std::thread::scope(|scope| {
            loop {
                let (counted, mut wanted, answer) = look_ahead(&order, &ended);
                let telling = counted[told..].iter().try_for_each(|run| tell(*run, &ended[run]));
                told = counted.len();
                wanted.truncate(if telling.is_ok() { jobs } else { 0 });
                running.iter().for_each(|(run, on)| on.store(wanted.contains(run), Ordering::Relaxed));
                if wanted.is_empty() {
                    telling?;
                    let first = answer.map(|slot_ms| Run { slot_ms, seed: self.seeds.start });
                    let shown = ended.remove(&first.unwrap_or(counted[told - 1])).expect("it was told");
                    return Ok(Found { slot_ms: answer, shown: shown.trial });
                }
                wanted.retain(|run| !running.contains_key(run));
                for run in wanted.into_iter().take(jobs - running.len()) {
                    let (is_wanted, sender) = (Arc::new(AtomicBool::new(true)), sender.clone());
                    running.insert(run, is_wanted.clone());
                    // In a shared pool, one run's short steps would wait behind another's.
                    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
                    let pool = pool.expect("a thread can be started");
                    scope.spawn(move || {
                        drop(sender.send((run, pool.install(|| self.try_it(run, &is_wanted)))))
                    });
                }
                let (run, tried) = results.recv().expect("a sender is kept here");
                running.remove(&run);
                ended.extend(tried.map(|tried| (run, tried)));
            }
        })
    }

    fn order(&self) -> Order {
        Order::new(self.scenario.chain.slot_ms, self.seeds.clone())
    }

    /// Stops at the first slot that fails, or with `None` once the run is no longer wanted.
    fn try_it(&self, run: Run, is_wanted: &AtomicBool) -> Option<Tried> {
        let (mut failure, mut is_dropped) = (None, false);
        let trial = Trial::run_while(self.scenario_of(run), &self.options, |slot| {
            failure = failure_in(slot);
            is_dropped = failure.is_none() && !is_wanted.load(Ordering::Relaxed);
            failure.is_none() && !is_dropped
        });
        let failure = match &trial.result {
            Err(panic) => Some((format!("the simulator panicked: {panic}"), Verdict::Narrow)),
            Ok(_) if is_dropped => return None,
            Ok(report) => failure.or_else(|| {
                let clause = report.broken().into_iter().next()?;
                Some((format!("{clause} was broken"), Verdict::Wide))
            }),
        };
        let (failure, verdict) = failure.unzip();
        Some(Tried { trial, failure, verdict: verdict.unwrap_or(Verdict::Passed) })
    }
}

fn failure_in(slot: &SlotReport) -> Option<(String, Verdict)> {
    let is_wide = slot.failures.iter().any(|(_, it)| it.broken * WIDELY_ONE_IN > it.checked);
    let broken = slot
        .failures
        .iter()
        .map(|(clause, it)| format!("{clause} broken in {} of {}", it.broken, it.checked));
    let reasons = Vec::from_iter(broken.chain(slot.lack_of_quorum()));
    let verdict = if is_wide || slot.failures.is_empty() { Verdict::Wide } else { Verdict::Narrow };
    (!reasons.is_empty()).then(|| (format!("{}: {}", slot.name(), reasons.join("; ")), verdict))
}

/// The runs that are sure to count, those that are likely to be wanted after them, and the answer if none is.
fn look_ahead(order: &Order, ended: &BTreeMap<Run, Tried>) -> (Vec<Run>, Vec<Run>, Option<u64>) {
    let (mut counted, mut wanted) = (Vec::new(), Vec::new());
    let mut last_failure = Verdict::Wide;
    let answer = order.play(|run| {
        let Some(&Tried { verdict, .. }) = ended.get(&run) else {
            wanted.push(run);
            // The guess: a slot passes if one as short has, and otherwise fails as the last did.
            let passes = |(it, tried): (&Run, &Tried)| it.slot_ms <= run.slot_ms && tried.failure.is_none();
            return if ended.iter().any(passes) { Verdict::Passed } else { last_failure };
        };
        counted.extend(wanted.is_empty().then_some(run));
        if verdict != Verdict::Passed {
            last_failure = verdict;
        }
        verdict
    });
    (counted, wanted, answer)
}
