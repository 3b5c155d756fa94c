//! Which run comes next in the search for the shortest slot. It depends on the verdicts so far, and on nothing else.
//!
//! Passing is not monotone in the slot's length, so bisecting for it would follow one unlucky seed far upwards. Failing
//! *widely* is nearly monotone. So the search bisects for that, and then climbs through every length until one passes.
//! A run that fails is stopped early, which makes climbing cheaper than coming down.

use std::ops::Range;

/// The lengths in each decade. Neighbours are 7% to 17% apart.
const DECADE: [u64; 21] =
    [100, 110, 120, 130, 150, 160, 180, 200, 220, 250, 280, 320, 360, 400, 450, 500, 550, 600, 700, 800, 900];
const FIRST_TRY_MS: u64 = 1000;
/// After a wide failure, the next length is this many further: about half as long again.
const STRIDE: usize = 4;
/// Past this and the scenario's own slot, what still fails is hardly short of time, so every failure counts as wide.
const USUAL_MS: u64 = 4000;
/// The search gives up past this and the scenario's own slot.
const LONGEST_MS: u64 = 12_000;

/// One simulation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    /// The length of its slots.
    pub slot_ms: u64,
    /// Its seed.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Passed,
    /// It rules out its own length.
    Narrow,
    /// It rules out all shorter ones too.
    Wide,
}

pub(super) struct Order {
    /// In ascending order. The first is the shortest that a network file allows.
    pub(super) lengths: Vec<u64>,
    seeds: Range<u64>,
    own_ms: u64,
}

impl Order {
    pub(super) fn new(own_ms: u64, seeds: Range<u64>) -> Self {
        let longest = own_ms.max(LONGEST_MS);
        let all = (0..).flat_map(|decade| DECADE.map(|ms| ms * 10u64.pow(decade)));
        Self { lengths: all.take_while(|ms| *ms < longest).chain([longest]).collect(), seeds, own_ms }
    }

    /// Plays the search from its start, and returns the answer if there is one. It asks for no run twice.
    pub(super) fn play(&self, mut verdict_on: impl FnMut(Run) -> Verdict) -> Option<u64> {
        let count = self.lengths.len();
        let mut seeds = Vec::from_iter(self.seeds.clone());
        let (mut passed, mut has_failed) = (vec![Vec::new(); count], vec![false; count]);
        let mut floor = 0;
        loop {
            let lowest = (floor..count).find(|at| !has_failed[*at])?;
            let at = match (floor..count).find(|at| has_failed[*at] || !passed[*at].is_empty()) {
                None if floor == 0 => self.lengths.partition_point(|ms| *ms < FIRST_TRY_MS),
                None => (floor + STRIDE).min(count) - 1,
                Some(tried) if tried > floor => floor.midpoint(tried),
                Some(_) => lowest,
            };
            let slot_ms = self.lengths[at];
            // Only the lowest length that is left gets here twice, so only that is tried on more than one seed.
            let Some(place) = seeds.iter().position(|seed| !passed[at].contains(seed)) else {
                return Some(slot_ms);
            };
            match verdict_on(Run { slot_ms, seed: seeds[place] }) {
                Verdict::Passed => passed[at].push(seeds[place]),
                failure => {
                    has_failed[at] = true;
                    if failure == Verdict::Wide || slot_ms > self.own_ms.max(USUAL_MS) {
                        floor = at + 1;
                    }
                    // It is the likeliest to fail the next length too.
                    seeds[..=place].rotate_right(1);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::Verdict::*;
    use super::*;

    fn search(own_ms: u64, verdict: impl Fn(u64, u64) -> Verdict) -> (Option<u64>, Vec<(u64, u64)>) {
        let mut runs = Vec::new();
        let answer = Order::new(own_ms, 0..3).play(|Run { slot_ms, seed }| {
            runs.push((slot_ms, seed));
            verdict(slot_ms, seed)
        });
        assert_eq!(BTreeSet::from_iter(&runs).len(), runs.len(), "{runs:?}");
        (answer, runs)
    }

    #[test]
    fn a_sharp_limit_is_found_anywhere_in_a_dozen_runs_and_is_tried_on_every_seed() {
        for limit in Order::new(4000, 0..3).lengths {
            let (answer, runs) = search(4000, |ms, _| if ms < limit { Wide } else { Passed });
            assert_eq!(answer, Some(limit));
            assert!(runs.len() <= 12 && (0..3).all(|seed| runs.contains(&(limit, seed))), "{runs:?}");
        }
    }

    #[test]
    fn a_length_that_passes_is_found_although_all_longer_ones_fail_narrowly() {
        let verdict = |ms, _| match ms {
            ..1100 => Wide,
            1300 => Passed,
            _ => Narrow,
        };
        assert_eq!(search(4000, verdict).0, Some(1300));
    }

    #[test]
    fn one_seed_that_fails_rules_a_length_out_and_is_tried_first_from_then_on() {
        let (answer, runs) = search(4000, |ms, seed| match (ms, seed) {
            (..1500, _) => Wide,
            (..2000, 2) => Narrow,
            _ => Passed,
        });
        assert_eq!(answer, Some(2000));
        assert!(runs.ends_with(&[(2000, 0), (2000, 1)]) && !runs.contains(&(1800, 1)), "{runs:?}");
    }

    #[test]
    fn if_nothing_passes_it_ends_at_twelve_seconds_or_the_scenarios_own_slot() {
        for (own_ms, longest) in [(600, 12_000), (3_600_000, 3_600_000)] {
            let (answer, runs) = search(own_ms, |_, _| Wide);
            assert_eq!((answer, runs.last()), (None, Some(&(longest, 0))));
        }
        let (answer, runs) = search(4000, |_, _| Narrow);
        assert!(answer.is_none() && runs.iter().filter(|(ms, _)| *ms > 4000).count() <= 4, "{runs:?}");
    }
}
