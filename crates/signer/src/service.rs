//! A [`Worker`] on a thread of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::thread::JoinHandle;

use types::{Slot, ValidatorIndex};

use crate::cores::raise_priority;
use crate::worker::{Host, Routine, Worker};
use crate::{RecordError, Signer};

/// Requests that may wait for the thread: a split for each committee, several times over.
const QUEUE: usize = 1024;

enum Request {
    Run(Box<dyn FnOnce(&mut Signer) + Send>),
    Look(Box<dyn FnOnce(&Signer) + Send>),
    Split(Slot, Vec<ValidatorIndex>),
    Resend,
    Wake,
    Stop,
}

/// The signer's queue is full, or its thread has ended.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the signer is busy: try again in a moment")]
pub struct Busy;

/// A way to reach a running [`Service`]. No public call blocks.
#[derive(Clone)]
pub struct Mailbox {
    requests: SyncSender<Request>,
    turns: Arc<AtomicU64>,
}

impl Mailbox {
    /// Runs `job` on the signer's thread, between steps.
    pub fn run(&self, job: impl FnOnce(&mut Signer) + Send + 'static) -> Result<(), Busy> {
        self.requests.try_send(Request::Run(Box::new(job))).map_err(|_| Busy)
    }

    /// The same, with the job's result.
    pub async fn ask<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Signer) -> T + Send + 'static,
    ) -> Result<T, Busy> {
        let (reply, result) = tokio::sync::oneshot::channel();
        self.run(move |signer| drop(reply.send(job(signer))))?;
        result.await.map_err(|_| Busy)
    }

    /// The same for a job that changes nothing, and so is no [turn](Self::turns).
    pub(crate) async fn look<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Signer) -> T + Send + 'static,
    ) -> Result<T, Busy> {
        let (reply, result) = tokio::sync::oneshot::channel();
        let job = Box::new(move |signer: &Signer| drop(reply.send(job(signer))));
        self.requests.try_send(Request::Look(job)).map_err(|_| Busy)?;
        result.await.map_err(|_| Busy)
    }

    /// How often the thread has woken for work, which it does at least once a slot. While this stays as it was before a
    /// [look](Self::look), the signer stays as that found it.
    pub(crate) fn turns(&self) -> u64 {
        self.turns.load(Ordering::Relaxed)
    }

    /// As [`ask`](Self::ask), but waits for room in the queue and for the job's result.
    pub(crate) fn call<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Signer) -> T + Send + 'static,
    ) -> Result<T, Busy> {
        let (reply, result) = sync_channel(1);
        self.requests
            .send(Request::Run(Box::new(move |signer| drop(reply.send(job(signer))))))
            .map_err(|_| Busy)?;
        result.recv().map_err(|_| Busy)
    }

    /// Has these validators' votes submitted again, as singles.
    pub fn split(&self, slot: Slot, validators: Vec<ValidatorIndex>) -> Result<(), Busy> {
        self.requests.try_send(Request::Split(slot, validators)).map_err(|_| Busy)
    }

    /// Says that these validators are [in another signer too](Signer::note_shared).
    pub fn note_shared(&self, validators: Vec<ValidatorIndex>) -> Result<(), Busy> {
        self.run(move |signer| signer.note_shared(&validators))
    }

    /// Has the current slot's memberships and votes sent again, for a node that has none of them.
    pub fn resend(&self) -> Result<(), Busy> {
        self.requests.try_send(Request::Resend).map_err(|_| Busy)
    }

    /// Says that the host has news.
    pub fn wake(&self) {
        // With a full queue the thread is awake anyway.
        let _ = self.requests.try_send(Request::Wake);
    }
}

/// The thread. Dropping this stops it, after the step in hand, and unlocks the signer's folder.
pub struct Service {
    mailbox: Mailbox,
    thread: Option<JoinHandle<Result<(), RecordError>>>,
}

impl Service {
    /// Starts the thread, with the host that `host` makes.
    pub fn start<H: Host>(
        signer: Signer,
        routine: Routine,
        host: impl FnOnce(Mailbox) -> H,
    ) -> std::io::Result<Self> {
        let (sender, requests) = sync_channel(QUEUE);
        let turns = Arc::<AtomicU64>::default();
        let mailbox = Mailbox { requests: sender, turns: turns.clone() };
        let worker = Worker::new(signer, routine, host(mailbox.clone()));
        let thread = std::thread::Builder::new()
            .name("signer".into())
            .spawn(move || serve(worker, &requests, &turns))?;
        Ok(Service { mailbox, thread: Some(thread) })
    }

    /// A way to reach it.
    pub fn mailbox(&self) -> &Mailbox {
        &self.mailbox
    }

    /// Call it once the thread has dropped its host. Says what was wrong with the record, unless it has crashed.
    pub fn why_it_ended(&mut self) -> Option<RecordError> {
        self.thread.take()?.join().ok()?.err()
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = self.mailbox.requests.send(Request::Stop);
        self.thread.take().map(JoinHandle::join);
    }
}

fn serve<H: Host>(
    mut worker: Worker<H>,
    requests: &Receiver<Request>,
    turns: &AtomicU64,
) -> Result<(), RecordError> {
    // Every node waits for our votes, so they go before any checking.
    raise_priority();
    worker.start()?;
    loop {
        let wait = worker.step();
        worker.signer().note_last_signed();
        let Some(wait) = wait else {
            turns.fetch_add(1, Ordering::Relaxed);
            continue;
        };
        let request = match requests.recv_timeout(wait) {
            Ok(request) => request,
            Err(RecvTimeoutError::Timeout) => Request::Wake,
            Err(RecvTimeoutError::Disconnected) => Request::Stop,
        };
        turns.fetch_add((!matches!(request, Request::Look(_))).into(), Ordering::Relaxed);
        match request {
            Request::Look(job) => job(worker.signer()),
            Request::Run(job) => {
                job(worker.signer());
                worker.signer().note_last_signed();
            }
            Request::Split(slot, validators) => worker.split(slot, &validators),
            Request::Resend => worker.resend(),
            Request::Wake => {}
            Request::Stop => {
                worker.stop();
                return Ok(());
            }
        }
    }
}
