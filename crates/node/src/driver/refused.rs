//! Votes that no node will count, on their way to being [proved](super::proofs).
//!
//! A recipient can afford only a dozen pairings a second. So all the votes of one value leave together: as sums, or side by
//! side if their members are not known. One false signature would spoil those, so a sum is verified first, and what could
//! not be verified follows apart.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bls::Signature;
use futures::FutureExt;
use net::{Quota, Rate};
use rustc_hash::FxHashMap;
use ssz::Encode;
use tokio::task::JoinHandle;
use types::Slot;

use super::proof_places::Packing;
use super::unproved::Unproved;
use crate::Handle;
use crate::inquiry::Signed;

/// Each makes a proof for each value, so votes that come one by one wait for others.
const JOBS: Rate = Rate { per_second: 10, burst: 8 };
/// With so many, a sum fits a proof of the usual length.
const KEYS_PER_SUM: usize = 1100;
/// For the halves of false sums in one job. That finds five false votes among thousands, or more.
const FURTHER_CHECKS: usize = 100;
/// For sums of different values in one job.
const FIRST_CHECKS: usize = 100;

#[derive(Default)]
struct Sorted {
    together: Vec<Signed>,
    apart: Vec<Signed>,
}

/// Times are by a steady clock.
pub(super) struct Refused {
    /// Those that have yet to be added up.
    pub(super) fresh: Unproved,
    job: Option<JoinHandle<Sorted>>,
    jobs: Quota,
    pub(super) together: Unproved,
    pub(super) apart: Unproved,
}

impl Default for Refused {
    fn default() -> Self {
        let [fresh, together, apart] =
            [Packing::Together, Packing::Together, Packing::Apart].map(Unproved::new);
        Self { fresh, job: None, jobs: Quota::default(), together, apart }
    }
}

impl Refused {
    /// Whether none is in a line.
    pub(super) fn is_empty(&self) -> bool {
        self.fresh.is_empty() && self.together.is_empty() && self.apart.is_empty()
    }

    /// How long until another job may begin.
    pub(super) fn wait(&self, now: Duration) -> Duration {
        self.jobs.wait(JOBS, 0, now)
    }

    /// Goes by the keys of the last slot that was `prepared`. Votes of the `next` slot wait.
    pub(super) fn begin_adding_up(&mut self, node: &Handle, prepared: Slot, (now, next): (Duration, Slot)) {
        if self.job.is_some() || !self.fresh.has_due(next) || !self.jobs.spend(JOBS, 1, now) {
            return;
        }
        let (votes, chain) = (self.fresh.take_if(|it| it.data.slot != next), node.chain().clone());
        self.job = Some(tokio::task::spawn_blocking(move || {
            let epoch = chain.feed().epoch(chain.spec().epoch_of(prepared));
            add_up(votes, |sum| epoch.as_ref().is_some_and(|it| sum.is_genuine(chain.spec(), &it.registry)))
        }));
    }

    /// Ready if a job has just ended.
    pub(super) fn poll_added_up(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let Some(job) = &mut self.job else { return Poll::Pending };
        let Sorted { together, apart } = ready!(job.poll_unpin(cx)).unwrap_or_default();
        self.job = None;
        together.into_iter().for_each(|it| self.together.push(it));
        apart.into_iter().for_each(|it| self.apart.push(it));
        Poll::Ready(())
    }
}

/// Leaves out only those whose signatures are no points, or that name nobody.
fn add_up(mut votes: Vec<Signed>, mut is_genuine: impl FnMut(&Signed) -> bool) -> Sorted {
    votes.retain(|it| it.places.is_some() || !it.validators.is_empty());
    let points = Signature::from_bytes_each(&Vec::from_iter(votes.iter().map(|it| &it.signature)));
    let (mut sorted, mut lots, mut filling) = (Sorted::default(), VecDeque::new(), FxHashMap::default());
    for (vote, point) in votes.into_iter().zip(points).filter_map(|(vote, point)| Some((vote, point.ok()?))) {
        if vote.places.is_some() {
            sorted.together.push(vote.clone());
            sorted.apart.push(vote);
            continue;
        }
        let (keys, lot): &mut (usize, Vec<_>) = filling.entry(vote.data.as_ssz_bytes()).or_default();
        if *keys > 0 && *keys + vote.validators.len() > KEYS_PER_SUM {
            lots.push_back(std::mem::take(lot));
            *keys = 0;
        }
        *keys += vote.validators.len();
        lot.push((vote, point));
    }
    lots.extend(filling.into_values().map(|(_, lot)| lot));
    for _ in 0..lots.len().min(FIRST_CHECKS) + FURTHER_CHECKS {
        let Some(mut lot) = lots.pop_front() else { break };
        let sum = Signed {
            data: lot[0].0.data.clone(),
            signature: lot.iter().fold(Signature::identity(), |sum, (_, point)| sum.plus(point)).to_bytes(),
            validators: lot.iter().flat_map(|(vote, _)| vote.validators.iter().copied()).collect(),
            places: None,
        };
        match lot.len() {
            _ if is_genuine(&sum) => sorted.together.push(sum),
            // Its recipient may know another fork, or more keys.
            1 => sorted.apart.push(sum),
            votes => lots.extend([lot.split_off(votes / 2), lot]),
        }
    }
    sorted.apart.extend(lots.into_iter().flatten().map(|(vote, _)| vote));
    sorted
}

#[cfg(test)]
mod tests {
    use bls::{Message, SecretKey};
    use types::{Hash256, ValidatorIndex};

    use super::*;

    /// Of 3,000 singles of which these are false: how many keys leave in the first 250 ms, and how many wait apart.
    fn with_false_ones(false_ones: &[u32]) -> (usize, usize) {
        let signature = SecretKey::interop(0).sign(&Message::hash(Hash256::ZERO)).to_bytes();
        let single = |it| Signed { data: Default::default(), signature, validators: vec![it], places: None };
        let mut checks = 0;
        let Sorted { together, apart } = add_up(ValidatorIndex::all(3000).map(single).collect(), |sum| {
            checks += 1;
            sum.validators.iter().all(|it| false_ones.binary_search(&it.0).is_err())
        });
        assert!(checks <= 3 + FURTHER_CHECKS);
        let mut line = Unproved::new(Packing::Together);
        together.into_iter().for_each(|it| line.push(it));
        let left = [0, 250].into_iter().flat_map(|ms| line.take(Duration::from_millis(ms), Slot(1)));
        (left.map(|it| it.validators.len()).sum(), apart.len())
    }

    #[test]
    fn thousands_of_late_singles_leave_before_anybody_asks_and_a_false_one_spoils_no_other() {
        assert_eq!(with_false_ones(&[]), (3000, 0));
        assert_eq!(with_false_ones(&[5, 700, 1500, 2999]), (2996, 4));
        assert_eq!(with_false_ones(&Vec::from_iter(0..3000)), (0, 3000));
    }
}
