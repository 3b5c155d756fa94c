//! What a node writes down so that a restart does not lose it: the votes that its API has confirmed, and the final
//! aggregates of its last slots. Both are in the folder `recent` of `data_dir`, which may be deleted at any time. Nodes
//! without keys may share a `data_dir`, so each identity has a folder of its own there.
//!
//! Nothing here is synced. It outlives the process, and may not outlive the power. A thread of its own does all the
//! reading and writing, so that the node counts, forwards and serves whatever the disk does: what cannot be written, or
//! not soon, is dropped with a warning.

mod files;
mod records;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use chain::{Network, PeerId};
use parking_lot::Mutex;
use protocol::{CommitteeIndex, Form, Message, SlotView};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tracing::{info, warn};
use types::{Hash256, Seats, Slot, Spec};

use self::files::Files;
use self::records::KeptAggregate;
pub(crate) use self::records::KeptVote;
use crate::history::{Best, KEPT_SLOTS};

/// Only the running slot's are of use, but a wrong clock may take another for it.
const SLOTS_OF_VOTES: usize = 3;
/// Messages that may wait for the disk: some 30 MB, and twice what one request can hold.
const WAITING_MESSAGES: usize = 1 << 17;
/// An ended slot waits as this many of them.
const MESSAGES_PER_SLOT: usize = WAITING_MESSAGES / KEPT_SLOTS;
/// Nothing waits longer than this for the disk.
pub(crate) const PATIENCE: Duration = Duration::from_millis(250);
/// Once one write has taken this long, nothing waits for the disk until it is done.
const HUNG_AFTER: Duration = Duration::from_millis(500);

/// A single or a batch that the API has counted, and the slot that gives its seats their meaning.
pub(crate) type Counted = (Arc<SlotView>, Arc<Message>);

/// What earlier lives have left.
#[derive(Default)]
pub(crate) struct Left {
    pub(crate) votes: Vec<KeptVote>,
    /// Oldest first.
    pub(crate) slots: Vec<(Slot, Arc<[Best]>)>,
}

enum Job {
    /// The sender is dropped once they are written, or cannot be.
    Votes(Vec<Counted>, oneshot::Sender<()>),
    Slot(Slot, Arc<[Best]>),
}

/// The way to that thread.
pub(crate) struct Recent {
    jobs: mpsc::Sender<(Job, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
    /// Since when the thread has been at one piece of work, if it has any.
    busy_since: Arc<Mutex<Option<Instant>>>,
}

/// The thread's side.
pub(crate) struct Writer {
    jobs: mpsc::Receiver<(Job, OwnedSemaphorePermit)>,
    votes: Files,
    slots: Files,
    /// The seats that are written, as singles and in batches, so that repeats take no room.
    written: (Slot, FxHashMap<(CommitteeIndex, Hash256, bool), Seats>),
    is_failing: bool,
    busy_since: Arc<Mutex<Option<Instant>>>,
}

impl Recent {
    /// Touches no file. A node takes back only what was written for this network and under this identity, if it has
    /// one that lasts.
    pub(crate) fn new(data_dir: &Path, network: &Network, identity: Option<PeerId>) -> (Self, Writer) {
        // Edits of the roster and new forks leave it the same network.
        let spec = Spec { forks: Default::default(), ..network.spec.clone() };
        let owner = (spec, &network.development, network.registry.keys_digest, identity);
        let owner = serde_json::to_vec(&owner).expect("our types always serialise");
        let folder = data_dir.join("recent").join(identity.map_or("builder".into(), |it| it.to_string()));
        let files = |kind, kept| Files::new(folder.clone(), kind, kept, &owner);
        let (sender, jobs) = mpsc::channel();
        let (votes, slots) = (files("votes", SLOTS_OF_VOTES), files("aggregates", KEPT_SLOTS));
        let busy_since = Arc::new(Mutex::new(None));
        let recent = Self {
            jobs: sender,
            room: Arc::new(Semaphore::new(WAITING_MESSAGES)),
            busy_since: busy_since.clone(),
        };
        (recent, Writer { jobs, votes, slots, written: Default::default(), is_failing: false, busy_since })
    }

    /// Resolves once they would outlive the process, or the disk has failed or had its time.
    pub(crate) async fn keep_votes(&self, votes: Vec<Counted>) {
        let (count, (writing, written)) = (votes.len(), oneshot::channel());
        // A client that sends one vote after another must not wait for a hung disk with each.
        let is_hung = self.busy_since.lock().is_some_and(|since| since.elapsed() > HUNG_AFTER);
        if count > 0
            && !(self.send(count, Job::Votes(votes, writing))
                && !is_hung
                && tokio::time::timeout(PATIENCE, written).await.is_ok())
        {
            warn!(
                messages = count,
                "the disk is slow, so a restart now would lose votes that clients were told are counted"
            );
        }
    }

    /// Never waits.
    pub(crate) fn keep_slot(&self, slot: Slot, aggregates: Arc<[Best]>) {
        self.send(MESSAGES_PER_SLOT, Job::Slot(slot, aggregates));
    }

    fn send(&self, messages: usize, job: Job) -> bool {
        let room = self.room.clone().try_acquire_many_owned(messages.try_into().unwrap_or(u32::MAX));
        room.is_ok_and(|room| self.jobs.send((job, room)).is_ok())
    }
}

impl Writer {
    /// Tells what earlier lives have left, and then writes until the [`Recent`] is dropped.
    pub(crate) fn run(mut self, left: oneshot::Sender<Left>) {
        *self.busy_since.lock() = Some(Instant::now());
        let _ = left.send(self.read());
        // Ahead of the first vote, since this syncs.
        let made = self.votes.make_folder();
        self.note(made);
        while let Ok((job, _room)) = self.jobs.recv() {
            *self.busy_since.lock() = Some(Instant::now());
            let written = match &job {
                Job::Votes(votes, _writing) => votes
                    .chunk_by(|a, b| a.0.slot == b.0.slot)
                    .try_for_each(|votes| self.write_votes(votes[0].0.slot, votes)),
                Job::Slot(slot, all) => {
                    self.slots.replace(*slot, &Vec::from_iter(all.iter().map(KeptAggregate::from)))
                }
            };
            drop(job);
            self.note(written);
        }
    }

    fn read(&mut self) -> Left {
        let votes = self.votes.read::<Vec<KeptVote>>().into_iter().flat_map(|(_, votes)| votes).collect();
        let slots = self.slots.read::<Vec<KeptAggregate>>().into_iter();
        Left {
            votes,
            slots: slots.map(|(slot, all)| (slot, all.into_iter().map(Best::from).collect())).collect(),
        }
    }

    fn write_votes(&mut self, slot: Slot, votes: &[Counted]) -> io::Result<()> {
        if self.written.0 != slot {
            self.written = (slot, FxHashMap::default());
        }
        let is_new = |(_, message): &&Counted| {
            let key = (message.committee, message.value.root, message.form == Form::Single);
            let written = self.written.1.entry(key).or_default();
            let is_new = !message.seats.is_subset(written);
            written.add(&message.seats);
            is_new
        };
        let new = votes.iter().filter(is_new).filter_map(|(view, message)| KeptVote::new(view, message));
        let new: Vec<_> = new.collect();
        if new.is_empty() {
            return Ok(());
        }
        self.votes.append(slot, &new).inspect_err(|_| self.written.1.clear())
    }

    fn note(&mut self, outcome: io::Result<()>) {
        *self.busy_since.lock() = None;
        match (&outcome, std::mem::replace(&mut self.is_failing, outcome.is_err())) {
            (Err(error), false) => warn!(
                %error,
                folder = %self.votes.folder().display(),
                "cannot write, so a restart would lose ended slots, and clients' votes that have not left yet; check data_dir"
            ),
            (Ok(()), true) => info!("recent votes and slots are written again"),
            _ => {}
        }
    }
}
