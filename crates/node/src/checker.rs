//! Runs the core's signature checks off the network thread, one job at a time. A large job is split among idle cores.
//!
//! The kernel's count of running threads is the whole machine's, so it hides idle cores that are kept for this node.
//! During a backlog the checker finds those by trying: it takes one more thread each time that none had to wait.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use std::{io, thread};

use bls::Signature;
use futures::FutureExt;
use protocol::{Claim, Outcome, Peer, Source};
use tokio::sync::oneshot;

use crate::Handle;
use crate::stopwatch::Stopwatch;
use crate::verify::Verifier;

/// Each part of a job pays for its own pairings, so smaller parts would cost more than they save.
const LEAST_VOTES_PER_THREAD: usize = 24;
/// So many jobs in a row that are large enough to split are a backlog. A wave has fewer, and keeps all nodes of a
/// machine busy at once.
const JOBS_OF_A_BACKLOG: usize = 8;

/// With the time at which it was handed over. The reply also says whether it had a core to itself from then on.
type Part = (Vec<Claim<Signature>>, Instant, oneshot::Sender<(Checked, bool)>);

/// What a job, or a part of one, came to.
#[derive(Default)]
pub(crate) struct Checked {
    /// One for each claim, in order.
    pub(crate) outcomes: Vec<Outcome<Signature>>,
    /// The CPU time of its longest part.
    pub(crate) work: Duration,
    /// The CPU time that strangers' bad claims took. Good ones are votes, which the node must check anyway.
    pub(crate) wasted: Vec<(Peer, Duration)>,
}

/// The threads end when this is dropped.
pub(crate) struct Checker {
    workers: Vec<SyncSender<Part>>,
    /// The parts of the job under way that are still out, last first.
    awaited: Vec<oneshot::Receiver<(Checked, bool)>>,
    checked: Checked,
    splitting: Splitting,
}

impl Checker {
    pub(crate) fn spawn(threads: usize, verifier: &Arc<Verifier>, handle: &Handle) -> io::Result<Self> {
        let spawn = |_| {
            let (worker, parts) = sync_channel(1);
            let (verifier, handle) = (verifier.clone(), handle.clone());
            thread::Builder::new().name("checker".into()).spawn(move || work(&parts, &verifier, &handle))?;
            Ok(worker)
        };
        Ok(Self {
            workers: (0..threads).map(spawn).collect::<io::Result<_>>()?,
            awaited: Vec::new(),
            checked: Checked::default(),
            splitting: Splitting::default(),
        })
    }

    pub(crate) fn is_free(&self) -> bool {
        self.awaited.is_empty()
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.splitting.has_backlog()
    }

    pub(crate) fn start(&mut self, mut claims: Vec<Claim<Signature>>) {
        // Nobody waits for memberships that come ahead of their votes.
        let votes = claims.iter().filter(|claim| claim.vote.is_some()).count();
        let parts = self.splitting.parts_for(votes, self.workers.len(), signer::idle_cores);
        for (left, worker) in self.workers[..parts].iter().enumerate().rev() {
            let (reply, outcomes) = oneshot::channel();
            // A worker that has died drops the reply, which `poll` reports.
            let _ =
                worker.try_send((claims.split_off(claims.len() * left / (left + 1)), Instant::now(), reply));
            self.awaited.push(outcomes);
        }
    }

    /// The job's outcomes, in order, once all are in.
    pub(crate) fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Checked> {
        while let Some(part) = self.awaited.last_mut() {
            let (part, had_a_core) =
                std::task::ready!(part.poll_unpin(cx)).expect("a checker thread has died");
            self.splitting.cores_found += usize::from(had_a_core);
            self.checked.outcomes.extend(part.outcomes);
            self.checked.work = self.checked.work.max(part.work);
            self.checked.wasted.extend(part.wasted);
            self.awaited.pop();
            if self.awaited.is_empty() {
                return Poll::Ready(std::mem::take(&mut self.checked));
            }
        }
        Poll::Pending
    }
}

#[derive(Default)]
struct Splitting {
    large_jobs_in_a_row: usize,
    /// The parts of the last job that had a core to themselves.
    cores_found: usize,
}

impl Splitting {
    fn has_backlog(&self) -> bool {
        self.large_jobs_in_a_row >= JOBS_OF_A_BACKLOG
    }

    /// How many threads the next job, which has so many votes, is split among.
    fn parts_for(&mut self, votes: usize, threads: usize, idle_cores: impl FnOnce() -> usize) -> usize {
        let (worth, found) = (votes / LEAST_VOTES_PER_THREAD, std::mem::take(&mut self.cores_found));
        self.large_jobs_in_a_row = if worth > 1 { self.large_jobs_in_a_row + 1 } else { 0 };
        match worth.min(threads) {
            0 | 1 => 1,
            // The network thread is about to leave its core.
            most => most.min(1 + idle_cores().max(if self.has_backlog() { found } else { 0 })),
        }
    }
}

fn work(parts: &Receiver<Part>, verifier: &Verifier, handle: &Handle) {
    for (claims, handed_over, reply) in parts {
        let stopwatch = Stopwatch::start();
        let outcomes = verifier.check(&claims);
        let senders = claims.iter().map(|claim| claim.sender);
        let work = stopwatch.cpu_time();
        let wasted = blame(senders.zip(&outcomes), work);
        let had_a_core = handed_over.elapsed() < work * 5 / 4;
        let _ = reply.send((Checked { outcomes, work, wasted }, had_a_core));
        let signatures =
            |claim: &Claim<_>| u64::from(claim.vote.is_some()) + 2 * u64::from(claim.seal.is_some());
        handle.metrics().signatures_checked.inc_by(claims.iter().map(signatures).sum());
        handle.metrics().check_time.observe(stopwatch.elapsed().as_secs_f64());
    }
}

/// One bad claim makes a whole joint check dear, so a job's time is divided among its bad claims.
fn blame<'a, P: 'a>(
    claims: impl Iterator<Item = (Source, &'a Outcome<P>)>,
    work: Duration,
) -> Vec<(Peer, Duration)> {
    let bad = Vec::from_iter(claims.filter(|(_, outcome)| !matches!(outcome, Outcome::Valid(_))));
    let of_stranger = |(sender, _): &(Source, _)| match *sender {
        Source::Peer(peer) if peer.is_stranger() => Some((peer, work / bad.len() as u32)),
        _ => None,
    };
    bad.iter().filter_map(of_stranger).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_job_is_split_and_only_among_idle_cores() {
        let cases = [(47, 4, 8), (48, 4, 8), (160, 4, 8), (160, 4, 1), (160, 4, 0), (160, 1, 8)];
        assert_eq!(
            cases.map(|(votes, threads, idle)| Splitting::default().parts_for(votes, threads, || idle)),
            [1, 2, 4, 2, 1, 1]
        );
    }

    #[test]
    fn a_backlog_finds_cores_that_the_kernel_does_not_show_and_a_wave_tries_for_none() {
        let mut splitting = Splitting::default();
        let mut job = |votes, cores: usize| {
            let parts = splitting.parts_for(votes, 4, || 0);
            splitting.cores_found = parts.min(cores);
            parts
        };
        assert_eq!([4; JOBS_OF_A_BACKLOG - 1].map(|cores| job(160, cores)), [1; JOBS_OF_A_BACKLOG - 1]);
        assert_eq!([4, 4, 4, 0, 0, 0, 4, 4].map(|cores| job(160, cores)), [2, 3, 4, 4, 1, 1, 1, 2]);
        assert_eq!([47, 160].map(|votes| job(votes, 4)), [1, 1]);
    }

    #[test]
    fn only_a_stranger_s_bad_claims_are_charged() {
        let [named, forger, voter] = [0, Peer::NAMED_GUESTS, Peer::NAMED_GUESTS + 1].map(Peer::Guest);
        let senders = [forger, voter, named, forger].map(Source::Peer);
        let outcomes = [Outcome::Invalid, Outcome::Valid(()), Outcome::Invalid, Outcome::Skipped];
        let wasted = blame(senders.into_iter().zip(&outcomes), Duration::from_millis(9));
        assert_eq!(wasted, [(forger, Duration::from_millis(3)); 2]);
    }
}
