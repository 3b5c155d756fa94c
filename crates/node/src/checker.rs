//! Runs the core's signature checks off the network thread, one job at a time.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::task::{Context, Poll};
use std::time::Instant;
use std::{io, thread};

use bls::Signature;
use futures::FutureExt;
use protocol::{Claim, Outcome};
use tokio::sync::oneshot;

use crate::Handle;
use crate::verify::Verifier;

/// Each part of a job pays for its own pairings, so smaller parts would cost more than they save.
const LEAST_CLAIMS_PER_THREAD: usize = 8;

type Outcomes = Vec<Outcome<Signature>>;
type Part = (Vec<Claim<Signature>>, oneshot::Sender<Outcomes>);

/// The threads end when this is dropped.
pub(crate) struct Checker {
    workers: Vec<SyncSender<Part>>,
    /// The parts of the job under way that are still out, last first.
    awaited: Vec<oneshot::Receiver<Outcomes>>,
    outcomes: Outcomes,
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
            outcomes: Vec::new(),
        })
    }

    pub(crate) fn is_free(&self) -> bool {
        self.awaited.is_empty()
    }

    pub(crate) fn start(&mut self, mut claims: Vec<Claim<Signature>>) {
        let parts = (claims.len() / LEAST_CLAIMS_PER_THREAD).clamp(1, self.workers.len());
        for (left, worker) in self.workers[..parts].iter().enumerate().rev() {
            let (reply, outcomes) = oneshot::channel();
            // A worker that has died drops the reply, which `poll` reports.
            let _ = worker.try_send((claims.split_off(claims.len() * left / (left + 1)), reply));
            self.awaited.push(outcomes);
        }
    }

    /// The job's outcomes, in order, once all are in.
    pub(crate) fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Outcomes> {
        while let Some(part) = self.awaited.last_mut() {
            self.outcomes.extend(std::task::ready!(part.poll_unpin(cx)).expect("a checker thread has died"));
            self.awaited.pop();
            if self.awaited.is_empty() {
                return Poll::Ready(std::mem::take(&mut self.outcomes));
            }
        }
        Poll::Pending
    }
}

fn work(parts: &Receiver<Part>, verifier: &Verifier, handle: &Handle) {
    for (claims, reply) in parts {
        let began = Instant::now();
        let _ = reply.send(verifier.check(&claims));
        let signatures =
            |claim: &Claim<_>| u64::from(claim.vote.is_some()) + 2 * u64::from(claim.seal.is_some());
        handle.metrics().signatures_checked.inc_by(claims.iter().map(signatures).sum());
        handle.metrics().check_time.observe(began.elapsed().as_secs_f64());
    }
}
