//! What a node writes down so that a restart does not lose it: the votes that its API has confirmed, the aggregates that
//! it has served of running slots, the final ones of its last slots, and whom its [witness](Witness) names.
//! All are in the folder `recent` of `data_dir`, which may be deleted at any time. Nodes
//! without keys may share a `data_dir`, so each identity has a folder of its own there, and a builder with none locks
//! the first that is free.
//!
//! A vote is safe once it is synced, or a peer has it. Nothing else is synced, so it may not outlive the power. Threads
//! of their own do all the reading, writing and syncing, so that the node counts, forwards and serves whatever the disk
//! does: what cannot be written, or not soon, is dropped with a warning.

mod files;
mod left;
mod records;
mod served;
mod syncer;
#[cfg(test)]
mod tests;

use std::fs::{File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use chain::{Network, PeerId};
use futures::FutureExt;
use futures::future::{Shared, maybe_done, select};
use parking_lot::Mutex;
use protocol::{CommitteeIndex, Form, Message, SlotView};
use roaring::RoaringBitmap;
use rustc_hash::{FxHashMap, FxHashSet};
use ssz::Encode;
use tokio::runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};
use types::{Hash256, Seats, Slot, Spec};

use self::files::Files;
pub(crate) use self::left::Left;
use self::records::KeptSlot;
pub(crate) use self::records::KeptVote;
use self::served::{Line, Served};
use self::syncer::{Syncer, Unsynced};
use crate::best::Best;
use crate::history::{self, Ended, KEPT_SLOTS};
use crate::inquiry::Witness;

/// Only the running slot's are of use, but a wrong clock may take another for it.
const SLOTS_OF_VOTES: usize = 3;
/// Messages that may wait for the disk: some 30 MB, and twice what one request can hold.
const WAITING_MESSAGES: usize = 1 << 17;
/// An ended slot waits as this many of them.
const MESSAGES_PER_SLOT: usize = WAITING_MESSAGES / KEPT_SLOTS;
/// So many bytes of names wait as one of them.
const NAMES_BYTES_PER_MESSAGE: usize = 256;
/// Messages that add no seat may be the pieces by which others fit. Nothing has checked them, so for each committee and
/// value they get only so many bytes, and so many more for each seat. One that the core goes on to check and use is
/// written in any case, since each such makes a new piece, and there are no more pieces than seats.
const PIECES_BYTES: usize = 16 << 10;
const PIECES_BYTES_PER_SEAT: usize = 64;
/// Requests that may wait for a sync.
const WAITING_SYNCS: usize = 4096;
/// So many builders with no identity can run on one `data_dir`. Any more share the first one's folder.
const BUILDERS: usize = 256;
/// Nothing that can do without the disk waits longer than this for it.
const PATIENCE: Duration = Duration::from_millis(250);
/// Readers of aggregates wait no longer than this for one write, which is not synced.
const READERS_PATIENCE: Duration = Duration::from_millis(100);
/// Once one write has taken this long, nothing that can do without waits for the disk until it is done.
const HUNG_AFTER: Duration = Duration::from_millis(500);
/// Votes that are not safe by then are given up, and no others wait for the disk until it has answered.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// A single or a batch that the API has counted, and the slot that gives its seats their meaning.
pub(crate) type Counted = (Arc<SlotView>, Arc<Message>);

enum Job {
    /// The sender is told once they are written, and what it sends once they are synced. On a failure it is dropped.
    Votes(Vec<Counted>, oneshot::Sender<oneshot::Receiver<()>>),
    Pieces(Vec<Counted>, Kind),
    /// A Roaring bitmap, in its portable format.
    Names(Slot, Vec<u8>),
    /// The sender is dropped once it is written.
    Slot(Slot, Ended, oneshot::Sender<()>),
    /// The same for all that has been served by then.
    Served(oneshot::Sender<()>),
}

/// What readers share with the thread.
#[derive(Default)]
struct Aggregates {
    served: Served,
    /// Whether a job waits that will write those.
    is_queued: bool,
    /// The end of the last job that writes any, and until when readers wait for it.
    last_write: Option<(Shared<oneshot::Receiver<()>>, Instant)>,
}

/// What is known of a message.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Its votes are counted, though perhaps not by this message.
    Confirmed,
    Refused,
    /// The core has verified it, and has cut or added a piece by it.
    Checked,
}

/// What is written of one committee and value, as singles or as batches.
#[derive(Default)]
struct Written {
    /// Those that were confirmed.
    seats: Seats,
    hashes: FxHashSet<u64>,
    hasher: RandomState,
    pieces_bytes: usize,
}

impl Written {
    /// None for an exact repeat, or a piece for which there is no room.
    fn take(&mut self, (view, message): &Counted, kind: Kind) -> Option<KeptVote> {
        let vote = KeptVote::new(view, message)?;
        let bytes = vote.as_ssz_bytes();
        let hash = self.hasher.hash_one(&bytes);
        let is_refused = kind == Kind::Refused;
        if is_refused || message.seats.is_subset(&self.seats) {
            let room = PIECES_BYTES + PIECES_BYTES_PER_SEAT * view.committee(message.committee)?.size();
            if self.hashes.contains(&hash)
                || (kind != Kind::Checked && self.pieces_bytes + bytes.len() > room)
            {
                return None;
            }
            self.pieces_bytes += bytes.len();
        } else {
            self.seats.add(&message.seats);
        }
        self.hashes.insert(hash);
        Some(if is_refused { vote.refused() } else { vote })
    }
}

/// The way to that thread.
pub(crate) struct Recent {
    jobs: mpsc::Sender<(Job, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
    /// Since when the thread has been at one piece of work, if it has any.
    busy_since: Arc<Mutex<Option<Instant>>>,
    is_stuck: Arc<AtomicBool>,
    aggregates: Arc<Mutex<Aggregates>>,
    /// Lends its timer to readers, who may have no runtime.
    runtime: Option<runtime::Handle>,
}

/// The thread's side.
pub(crate) struct Writer {
    jobs: mpsc::Receiver<(Job, OwnedSemaphorePermit)>,
    votes: Files,
    slots: Files,
    served: Files,
    names: Files,
    aggregates: Arc<Mutex<Aggregates>>,
    /// So that repeats take no room.
    written: (Slot, FxHashMap<(CommitteeIndex, Hash256, bool), Written>),
    /// Whether a sync of those has failed, so that they must be written again.
    is_spoilt: Arc<AtomicBool>,
    syncer: Option<Syncer>,
    has_identity: bool,
    lock: Option<File>,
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
        let kept = history::room(network.spec.slots_per_epoch as usize);
        let (votes, slots) = (files("votes", SLOTS_OF_VOTES), files("aggregates", kept));
        let busy_since = Arc::new(Mutex::new(None));
        let recent = Self {
            jobs: sender,
            room: Arc::new(Semaphore::new(WAITING_MESSAGES)),
            busy_since: busy_since.clone(),
            is_stuck: Arc::default(),
            aggregates: Arc::default(),
            runtime: runtime::Handle::try_current().ok(),
        };
        let writer = Writer {
            syncer: Some(Syncer::new(votes.has_new_names.clone(), recent.is_stuck.clone())),
            jobs,
            votes,
            slots,
            // One more, for a slot that is written whole.
            served: files("served", served::SLOTS + 1),
            names: files("names", Witness::room(&network.spec, kept)),
            aggregates: recent.aggregates.clone(),
            written: Default::default(),
            is_spoilt: Arc::default(),
            has_identity: identity.is_some(),
            lock: None,
            is_failing: false,
            busy_since,
        };
        (recent, writer)
    }

    /// Whether they are synced. False once the disk has failed or had its time.
    pub(crate) async fn keep_votes(&self, votes: Vec<Counted>) -> bool {
        self.keep_votes_or(votes, async { false }).await
    }

    /// The same, but true as well as soon as a peer has them. A disk that is well still has them written by then.
    pub(crate) async fn keep_votes_or(
        &self,
        votes: Vec<Counted>,
        peer_has_them: impl Future<Output = bool>,
    ) -> bool {
        let (count, (writing, written)) = (votes.len(), oneshot::channel());
        if count == 0 {
            return true;
        }
        // A client that sends one vote after another must not wait for a hung disk with each.
        let is_hung = self.is_hung();
        self.send(count, Job::Votes(votes, writing));
        let mut written = pin!(maybe_done(written));
        if !is_hung {
            let _ = timeout(PATIENCE, &mut written).await;
        }
        let on_disk = async {
            let synced = async {
                written.as_mut().await;
                written.take_output()?.ok()?.await.ok()
            };
            let limit = if self.is_stuck.load(Ordering::Relaxed) { Duration::ZERO } else { LONGEST_WAIT };
            timeout(limit, synced).await.inspect_err(|_| self.is_stuck.store(true, Ordering::Relaxed))
        };
        tokio::select! {
            biased;
            Ok(Some(())) = on_disk => true,
            Ok(true) = timeout(LONGEST_WAIT, peer_has_them) => true,
            else => {
                warn!(messages = count, "votes are counted, but neither the disk nor a peer has taken them; check data_dir");
                false
            }
        }
    }

    /// Never waits, and so promises nothing.
    pub(crate) fn note_votes(&self, votes: Vec<Counted>) {
        self.send(votes.len(), Job::Votes(votes, oneshot::channel().0));
    }

    /// Batches that overlapped. The core keeps them, and may count a later one only by their help. Never waits.
    pub(crate) fn note_refused(&self, batches: Vec<Counted>) {
        if !batches.is_empty() {
            self.send(batches.len(), Job::Pieces(batches, Kind::Refused));
        }
    }

    /// A message by which the core has cut or added a piece. It is written before any vote that is confirmed later. Never waits.
    pub(crate) fn note_checked(&self, piece: Counted) {
        self.send(1, Job::Pieces(vec![piece], Kind::Checked));
    }

    /// More validators whose votes have entered here, in the epoch that begins with this slot. Never waits.
    pub(crate) fn keep_names(&self, slot: Slot, names: &RoaringBitmap) {
        let mut bytes = Vec::new();
        names.serialize_into(&mut bytes).expect("a vector takes any bytes");
        self.send(bytes.len().div_ceil(NAMES_BYTES_PER_MESSAGE), Job::Names(slot, bytes));
    }

    /// Never waits.
    pub(crate) fn keep_slot(&self, slot: Slot, ended: Ended) {
        self.send_aggregates(&mut self.aggregates.lock(), MESSAGES_PER_SLOT, |done| {
            Job::Slot(slot, ended, done)
        });
    }

    /// Aggregates of a running slot that a reader is about to get. Their bits are of the `committees` with that digest.
    /// Never waits.
    pub(crate) fn keep_served<'a>(
        &self,
        slot: Slot,
        committees: Option<Hash256>,
        served: impl IntoIterator<Item = &'a Best>,
    ) {
        let mut aggregates = self.aggregates.lock();
        aggregates.served.note(slot, committees, served);
        if !aggregates.is_queued && aggregates.served.has_unwritten() {
            aggregates.is_queued = self.send_aggregates(&mut aggregates, 1, Job::Served);
        }
    }

    /// Waits until the aggregates that were given so far would outlive a kill, but only briefly, and not for a disk that hangs.
    pub(crate) async fn aggregates_written(&self) {
        let last_write = self.aggregates.lock().last_write.clone();
        let Some(((written, until), runtime)) = last_write.zip(self.runtime.as_ref()) else { return };
        let patience = until.saturating_duration_since(Instant::now());
        if !patience.is_zero() && !self.is_hung() && written.clone().now_or_never().is_none() {
            select(written, runtime.spawn(async move { sleep(patience).await })).await;
        }
    }

    fn is_hung(&self) -> bool {
        self.busy_since.lock().is_some_and(|since| since.elapsed() > HUNG_AFTER)
    }

    fn send_aggregates(
        &self,
        aggregates: &mut Aggregates,
        messages: usize,
        job: impl FnOnce(oneshot::Sender<()>) -> Job,
    ) -> bool {
        let (done, written) = oneshot::channel();
        let is_sent = self.send(messages, job(done));
        if is_sent {
            aggregates.last_write = Some((written.shared(), Instant::now() + READERS_PATIENCE));
        }
        is_sent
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
        let (to_sync, waiting) = mpsc::sync_channel(WAITING_SYNCS);
        let syncer = self.syncer.take().expect("it runs once");
        let syncing = thread::Builder::new().name("recent-sync".into()).spawn(move || syncer.run(waiting));
        syncing.expect("cannot start a thread");
        while let Ok((job, _room)) = self.jobs.recv() {
            *self.busy_since.lock() = Some(Instant::now());
            let written = match job {
                Job::Votes(votes, writing) => self.write_all(&votes).map(|(unsynced, synced)| {
                    // If the queue is full, this drops what would have said that they are synced.
                    let _ = to_sync.try_send(unsynced);
                    let _ = writing.send(synced);
                }),
                Job::Pieces(batches, kind) => batches
                    .chunk_by(|a, b| a.0.slot == b.0.slot)
                    .try_for_each(|batches| self.write_votes(batches[0].0.slot, batches, kind)),
                Job::Names(slot, bytes) => self.names.append(slot, &bytes),
                Job::Slot(slot, ended, _done) => self.slots.append(slot, &KeptSlot::from(&ended)),
                Job::Served(_done) => self.write_served(),
            };
            self.note(written);
        }
    }

    fn files(&mut self) -> [&mut Files; 4] {
        [&mut self.votes, &mut self.slots, &mut self.served, &mut self.names]
    }

    fn read(&mut self) -> Left {
        // Nothing tells which of the builders' folders was this one's in its last life, so it reads them all.
        let others = if self.has_identity { Vec::new() } else { self.take_a_builders_folder() };
        let mut left = Left::read(self.files());
        left.served.iter().for_each(|(slot, it)| self.aggregates.lock().served.note_written(*slot, it));
        for folder in others {
            let mut files = self.files().map(|it| it.clone());
            files.iter_mut().for_each(|it| it.move_to(&folder));
            left.add(Left::read(files.each_mut()));
        }
        left
    }

    fn write_served(&mut self) -> io::Result<()> {
        let lines = {
            let mut aggregates = self.aggregates.lock();
            aggregates.is_queued = false;
            aggregates.served.take_unwritten()
        };
        let write = |Line { slot, aggregates, is_whole }: &Line| match is_whole {
            true => self.served.replace(*slot, aggregates),
            false => self.served.append(*slot, aggregates),
        };
        lines.iter().try_for_each(write).inspect_err(|_| self.aggregates.lock().served.write_all_again())
    }

    /// Locks the first that no running builder has, and gives the others that there are.
    fn take_a_builders_folder(&mut self) -> Vec<PathBuf> {
        let first = self.votes.folder().to_owned();
        let later = (1..BUILDERS).map(|number| first.with_file_name(format!("builder-{number}")));
        let all = Vec::from_iter([first.clone()].into_iter().chain(later));
        for folder in &all {
            let lock = chain::disk::make_unsynced(folder, 0o700).and_then(|()| File::open(folder)).ok();
            // Where nothing can be made or locked, no other folder would do better.
            if !lock.as_ref().is_some_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock))) {
                self.files().into_iter().for_each(|it| it.move_to(folder));
                self.lock = lock;
                break;
            }
        }
        all.into_iter().filter(|folder| folder != self.votes.folder() && folder.is_dir()).collect()
    }

    /// A repeat is not written, but its first copy may not be synced yet.
    fn write_all(&mut self, votes: &[Counted]) -> io::Result<(Unsynced, oneshot::Receiver<()>)> {
        let mut files = Vec::new();
        for votes in votes.chunk_by(|a, b| a.0.slot == b.0.slot) {
            self.write_votes(votes[0].0.slot, votes, Kind::Confirmed)?;
            files.extend(self.votes.path_of(votes[0].0.slot).filter(|file| !files.contains(file)));
        }
        let (synced, receiver) = oneshot::channel();
        Ok((Unsynced { files, is_spoilt: self.is_spoilt.clone(), synced }, receiver))
    }

    fn write_votes(&mut self, slot: Slot, votes: &[Counted], kind: Kind) -> io::Result<()> {
        if self.written.0 != slot || self.is_spoilt.load(Ordering::Relaxed) {
            (self.written, self.is_spoilt) = ((slot, FxHashMap::default()), Arc::default());
        }
        let if_new = |vote @ (_, message): &Counted| {
            let key = (message.committee, message.value.root, message.form == Form::Single);
            self.written.1.entry(key).or_default().take(vote, kind)
        };
        let new: Vec<_> = votes.iter().filter_map(if_new).collect();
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
                "cannot write, so a restart would lose aggregates, and clients' votes are confirmed only once a peer has them; check data_dir"
            ),
            (Ok(()), true) => info!("recent votes and slots are written again"),
            _ => {}
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // Closing it would not do while a child that the program is just starting has a copy.
        let _ = self.lock.as_ref().map(File::unlock);
    }
}
