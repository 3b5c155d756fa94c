//! What a node writes down so that a restart does not lose it: the votes that its API has confirmed, the aggregates that
//! it has served of running slots, those of its last slots with their quorums, its forwards, whom its [witness](crate::inquiry::Witness) names,
//! and when each validator last voted.
//! All are in the folder `recent` of `data_dir`, which may be deleted at any time. Nodes
//! without keys may share a `data_dir`, so each identity has a folder of its own there, and a builder with none locks
//! the first that is free.
//!
//! A vote is safe once it is synced, or a peer has it. All else is synced before a reader gets it, unless the disk fails or
//! is slow. Threads of their own do all the reading, writing and syncing, so that the node counts, forwards and serves
//! whatever the disk does.

mod backlog;
mod files;
mod left;
mod records;
mod served;
mod syncer;
#[cfg(test)]
mod tests;
mod writer;

use std::path::Path;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use chain::{Network, PeerId};
use futures::FutureExt;
use futures::future::{Either, Shared, maybe_done, select};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{sleep, timeout};
use tracing::warn;
use types::{Fork, Hash256, SingleAttestation, Slot, Spec};

pub(crate) use self::left::Left;
pub(crate) use self::records::{KeptForward, KeptQuorum, KeptVote};
pub(crate) use self::writer::{Counted, Writer};
use self::writer::{Desk, Job, Kind};
use crate::best::{Best, enter};
use crate::history::Ended;

/// Messages that may wait for the disk: some 30 MB, and twice what one request can hold.
const WAITING_MESSAGES: usize = 1 << 17;
/// Nothing that can do without the disk waits longer than this for it.
const PATIENCE: Duration = Duration::from_millis(250);
/// Readers of aggregates wait no longer than this for one write and its sync.
const READERS_PATIENCE: Duration = Duration::from_millis(100);
/// Once one write has taken this long, nothing that can do without waits for the disk until it is done.
const HUNG_AFTER: Duration = Duration::from_millis(500);
/// Votes that are not safe by then are given up, and no others wait for the disk until it has answered.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// What readers of aggregates wait for.
#[derive(Default)]
struct Flushes {
    /// Whether there is more for them than the last one covers.
    is_due: bool,
    /// The end of the last one, and until when they wait for it.
    last: Option<(Shared<oneshot::Receiver<()>>, Instant)>,
}

/// The way to the [`Writer`].
pub(crate) struct Recent {
    jobs: mpsc::Sender<(Job, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
    desk: Arc<Desk>,
    flushes: Mutex<Flushes>,
    /// What an earlier life has [kept](Self::keep_last_votes), until the network thread takes it.
    pub(crate) earlier_last_votes: Mutex<Option<Vec<u8>>>,
    /// Lends its timer to readers, who may have no runtime.
    runtime: Option<runtime::Handle>,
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
        let (sender, jobs) = mpsc::channel();
        let writer = Writer::new(jobs, &network.spec, (&folder, &owner), identity.is_some());
        let recent = Self {
            jobs: sender,
            room: Arc::new(Semaphore::new(WAITING_MESSAGES)),
            desk: writer.desk.clone(),
            flushes: Mutex::default(),
            earlier_last_votes: Mutex::default(),
            runtime: runtime::Handle::try_current().ok(),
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
            let is_stuck = &self.desk.are_votes_stuck;
            let limit = if is_stuck.load(Ordering::Relaxed) { Duration::ZERO } else { LONGEST_WAIT };
            timeout(limit, synced).await.inspect_err(|_| is_stuck.store(true, Ordering::Relaxed))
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

    /// Originals that peers have brought, and that may have reached no other node. They leave half of the queue to
    /// clients. Never waits.
    pub(crate) fn note_carried(&self, originals: Vec<Counted>) {
        if self.has_room_to_spare(originals.len()) {
            self.send(originals.len(), Job::Carried(originals));
        }
    }

    /// Forwards that are about to leave. They are not synced, since no machine is back from a power cut within the slot.
    /// They leave half of the queue to clients. Never waits.
    pub(crate) fn note_forwards(&self, slot: Slot, forwards: Vec<KeptForward>) {
        if self.has_room_to_spare(forwards.len()) {
            self.send(forwards.len(), Job::Forwards(slot, forwards));
        }
    }

    /// More validators whose votes have entered here, in the epoch that begins with this slot. Never waits.
    pub(crate) fn keep_names(&self, slot: Slot, names: &RoaringBitmap) {
        self.desk.backlog.names.add(slot, names.clone(), |new, old| new | old);
        self.wake();
    }

    /// Takes the place of the last such record. Never waits.
    pub(crate) fn keep_last_votes(&self, now: Slot, bytes: Vec<u8>) {
        self.desk.backlog.last_votes.push(now, bytes);
        self.wake();
    }

    /// Those that a slot is [run under](crate::slot_forks). They are written before whatever is written next. Never waits.
    pub(crate) fn keep_forks(&self, slot: Slot, forks: Vec<Fork>) {
        self.desk.backlog.forks.push(slot, forks);
    }

    /// Confirmed singles that a beacon chain may still lack. Never waits.
    pub(crate) fn keep_left_over(&self, slot: Slot, singles: Vec<SingleAttestation>) {
        self.desk.backlog.left_over.push(slot, singles);
        self.wake();
    }

    /// A slot's final result. Never waits.
    pub(crate) fn keep_slot(&self, slot: Slot, ended: Ended) {
        self.desk.backlog.slots.add(slot, ended, |new, old| new.and(old.clone()));
        self.wake_for_readers();
    }

    /// What it has of a slot that has ended with no final result. That may still be a quorum. Never waits.
    pub(crate) fn keep_partial<'a>(
        &self,
        slot: Slot,
        committees: Option<Hash256>,
        held: impl IntoIterator<Item = &'a Best>,
    ) {
        let mut list = Vec::new();
        held.into_iter().for_each(|best| _ = enter(&mut list, best));
        if !list.is_empty() {
            self.desk
                .backlog
                .partial
                .push(slot, Ended { aggregates: list.into(), committees, is_witnessed: false });
            self.wake_for_readers();
        }
    }

    /// Never waits.
    pub(crate) fn keep_quorum(&self, quorum: KeptQuorum) {
        self.desk.backlog.quorums.push(quorum.data.slot, quorum);
        self.wake_for_readers();
    }

    /// Aggregates of a running slot that a reader is about to get. Their bits are of the `committees` with that digest.
    /// Never waits.
    pub(crate) fn keep_served<'a>(
        &self,
        slot: Slot,
        committees: Option<Hash256>,
        served: impl IntoIterator<Item = &'a Best>,
    ) {
        // Locked first, so that another reader who finds these noted also finds a flush due.
        let mut flushes = self.flushes.lock();
        flushes.is_due |= self.desk.served.lock().note(slot, committees, served);
    }

    /// Waits until the aggregates and quorums that were given so far would outlive a power cut, but only briefly, and not
    /// for a disk that hangs.
    pub(crate) async fn aggregates_written(&self) {
        let Some(((synced, until), runtime)) = self.flush().zip(self.runtime.as_ref()) else { return };
        let patience = until.saturating_duration_since(Instant::now());
        if !patience.is_zero()
            && !self.is_hung()
            && synced.clone().now_or_never().is_none()
            && let Either::Right(_) =
                select(synced, runtime.spawn(async move { sleep(patience).await })).await
        {
            self.desk.are_others_stuck.store(true, Ordering::Relaxed);
        }
    }

    /// Has the writer finish, and waits until it has `ended`, unless the disk hangs.
    pub(crate) async fn stop(&self, ended: impl Future) {
        if self.send(0, Job::Stop) && !self.is_hung() {
            let _ = timeout(2 * HUNG_AFTER, ended).await;
        }
    }

    fn flush(&self) -> Option<(Shared<oneshot::Receiver<()>>, Instant)> {
        let mut flushes = self.flushes.lock();
        if std::mem::take(&mut flushes.is_due) && !self.desk.is_flush_queued.swap(true, Ordering::SeqCst) {
            let (done, synced) = oneshot::channel();
            self.send(0, Job::Flush(done));
            flushes.last = Some((synced.shared(), Instant::now() + READERS_PATIENCE));
        }
        flushes.last.clone()
    }

    fn has_room_to_spare(&self, messages: usize) -> bool {
        messages > 0 && self.room.available_permits() >= WAITING_MESSAGES / 2 + messages
    }

    fn is_hung(&self) -> bool {
        self.desk.busy_since.lock().is_some_and(|since| since.elapsed() > HUNG_AFTER)
    }

    fn wake_for_readers(&self) {
        self.flushes.lock().is_due = true;
        self.wake();
    }

    fn wake(&self) {
        if !self.desk.is_backlog_queued.swap(true, Ordering::SeqCst) {
            self.send(0, Job::Backlog);
        }
    }

    fn send(&self, messages: usize, job: Job) -> bool {
        let room = self.room.clone().try_acquire_many_owned(messages.try_into().unwrap_or(u32::MAX));
        room.is_ok_and(|room| self.jobs.send((job, room)).is_ok())
    }
}
