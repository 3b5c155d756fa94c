//! The thread that reads the files at a start, and from then on writes them.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use protocol::{CommitteeIndex, Form, Message, SlotView};
use rustc_hash::{FxHashMap, FxHashSet};
use ssz::Encode;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tracing::{info, warn};
use types::{Hash256, Seats, Slot, Spec};

use super::backlog::Backlog;
use super::files::Files;
use super::left::Left;
use super::records::{KeptForward, KeptSlot, KeptVote};
use super::served::{self, Line, Served};
use super::syncer::{Syncer, Unsynced};
use crate::history;
use crate::inquiry::Witness;

/// Only the running slot's are of use, but a wrong clock may take another for it.
pub(super) const SLOTS_OF_VOTES: usize = 3;
/// Messages that add no seat may be the pieces by which others fit. Nothing has checked them, so for each committee and
/// value they get only so many bytes, and so many more for each seat. One that the core goes on to check and use is
/// written in any case, since each such makes a new piece, and there are no more pieces than seats.
const PIECES_BYTES: usize = 16 << 10;
const PIECES_BYTES_PER_SEAT: usize = 64;
/// Requests that may wait for a sync.
const WAITING_SYNCS: usize = 4096;
/// So many builders with no identity can run on one `data_dir`. Any more share the first one's folder.
const BUILDERS: usize = 256;
/// How soon what could not be written is tried again.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// What nobody waits for is synced half a slot later, when signers are done with the disk, or after this long.
const LONGEST_UNSYNCED: Duration = Duration::from_secs(2);

/// A single or a batch that the API has counted, and the slot that gives its seats their meaning.
pub(crate) type Counted = (Arc<SlotView>, Arc<Message>);

pub(super) enum Job {
    /// The sender is told once they are written, and what it sends once they are synced. On a failure it is dropped.
    Votes(Vec<Counted>, oneshot::Sender<oneshot::Receiver<()>>),
    Pieces(Vec<Counted>, Kind),
    /// Peers' originals, which the core has counted.
    Carried(Vec<Counted>),
    Forwards(Slot, Vec<KeptForward>),
    /// The backlog has grown.
    Backlog,
    /// The sender is used or dropped once the backlog and all that has been served by then are synced, or cannot be.
    Flush(oneshot::Sender<()>),
    /// The backlog is written once more, and then nothing.
    Stop,
}

/// What the node shares with the thread.
pub(super) struct Desk {
    pub(super) backlog: Backlog,
    pub(super) served: Mutex<Served>,
    /// Whether a [`Job::Backlog`] waits, and whether a [`Job::Flush`] does. One of each is enough.
    pub(super) is_backlog_queued: AtomicBool,
    pub(super) is_flush_queued: AtomicBool,
    /// Since when the thread has been at one piece of work, if it has any.
    pub(super) busy_since: Mutex<Option<Instant>>,
    /// Whether a sync of votes has had its time and not ended, and the same for the other files.
    pub(super) are_votes_stuck: Arc<AtomicBool>,
    pub(super) are_others_stuck: Arc<AtomicBool>,
}

/// What is known of a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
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

/// The thread's side.
pub(crate) struct Writer {
    pub(super) jobs: mpsc::Receiver<(Job, OwnedSemaphorePermit)>,
    pub(super) desk: Arc<Desk>,
    pub(super) votes: Files,
    forwards: Files,
    pub(super) slots: Files,
    partial: Files,
    served: Files,
    quorums: Files,
    names: Files,
    forks: Files,
    left_over: Files,
    last_votes: Files,
    /// So that repeats take no room.
    written: (Slot, FxHashMap<(CommitteeIndex, Hash256, bool), Written>),
    /// Whether a sync of those has failed, so that they must be written again.
    is_spoilt: Arc<AtomicBool>,
    /// That of votes, and that of the other files, for which no vote should wait.
    pub(super) syncers: Option<[Syncer; 2]>,
    sync_after: Duration,
    has_identity: bool,
    lock: Option<File>,
    is_failing: bool,
    /// Whether the backlog could not all be written.
    is_behind: bool,
}

impl Writer {
    /// Touches no file.
    pub(super) fn new(
        jobs: mpsc::Receiver<(Job, OwnedSemaphorePermit)>,
        spec: &Spec,
        (folder, owner): (&Path, &[u8]),
        has_identity: bool,
    ) -> Self {
        let kept = history::room(spec.slots_per_epoch as usize);
        let epochs = Witness::room(spec, kept);
        let syncers = [
            Syncer::new("clients' votes are confirmed only once a peer has them"),
            Syncer::new("a power cut would lose aggregates"),
        ];
        let [of_votes, of_others] = &syncers;
        let files = |kind, kept, syncer: &Syncer| {
            let mut files = Files::new(folder.into(), kind, kept, owner);
            files.has_new_names = syncer.has_new_names.clone();
            files
        };
        let desk = Desk {
            backlog: Backlog::new(kept, epochs),
            served: Mutex::default(),
            is_backlog_queued: false.into(),
            is_flush_queued: false.into(),
            busy_since: Mutex::default(),
            are_votes_stuck: of_votes.is_stuck.clone(),
            are_others_stuck: of_others.is_stuck.clone(),
        };
        Self {
            jobs,
            desk: Arc::new(desk),
            votes: files("votes", SLOTS_OF_VOTES, of_votes),
            forwards: files("forwards", SLOTS_OF_VOTES, of_others),
            slots: files("aggregates", kept, of_others),
            // The running slot and the next come on top of those that have ended.
            partial: files("partial", kept + 2, of_others),
            quorums: files("quorum", kept + 2, of_others),
            forks: files("forks", kept + 2, of_others),
            // One more, for a slot that is written whole.
            served: files("served", served::SLOTS + 1, of_others),
            names: files("names", epochs, of_others),
            // Blocks take votes for up to two epochs.
            left_over: files("left-over", 2 * spec.slots_per_epoch as usize + 1, of_others),
            // One is whole while the other is written.
            last_votes: files("last-votes", 2, of_others),
            written: Default::default(),
            is_spoilt: Arc::default(),
            syncers: Some(syncers),
            sync_after: LONGEST_UNSYNCED.min(spec.slot_duration() / 2),
            has_identity,
            lock: None,
            is_failing: false,
            is_behind: false,
        }
    }

    /// Tells what earlier lives have left, and then writes until the node stops.
    pub(crate) fn run(mut self, left: oneshot::Sender<Left>) {
        *self.desk.busy_since.lock() = Some(Instant::now());
        let _ = left.send(self.read());
        // Ahead of the first vote, since this syncs.
        let made = self.votes.make_folder().and(self.write_backlog());
        self.note(made);
        let [sync_votes, sync_others] = self.syncers.take().expect("it runs once").map(|syncer| {
            let (to_sync, waiting) = mpsc::sync_channel(WAITING_SYNCS);
            let syncing =
                thread::Builder::new().name("recent-sync".into()).spawn(move || syncer.run(waiting));
            syncing.expect("cannot start a thread");
            to_sync
        });
        let mut sync_at = None;
        loop {
            if self.others().iter().any(|files| !files.touched.is_empty()) {
                sync_at.get_or_insert(Instant::now() + self.sync_after);
            }
            let to_sync = sync_at.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
            let next =
                self.jobs.recv_timeout(if self.is_behind { to_sync.min(RETRY_AFTER) } else { to_sync });
            let is_last = matches!(next, Ok((Job::Stop, _)) | Err(RecvTimeoutError::Disconnected));
            let (job, _room) = next.ok().unzip();
            *self.desk.busy_since.lock() = Some(Instant::now());
            let mut reader = None;
            let written = match job.unwrap_or(Job::Backlog) {
                Job::Votes(votes, writing) => self.write_all(&votes).map(|(unsynced, synced)| {
                    // If the queue is full, this drops what would have said that they are synced.
                    let _ = sync_votes.try_send(unsynced);
                    let _ = writing.send(synced);
                }),
                Job::Pieces(batches, kind) => batches
                    .chunk_by(|a, b| a.0.slot == b.0.slot)
                    .try_for_each(|batches| self.write_votes(batches[0].0.slot, batches, kind)),
                Job::Carried(all) => all.chunk_by(|a, b| a.0.slot == b.0.slot).try_for_each(|originals| {
                    let votes = originals.iter().filter_map(|(view, message)| KeptVote::new(view, message));
                    self.votes.append(originals[0].0.slot, &Vec::from_iter(votes.map(KeptVote::carried)))
                }),
                Job::Forwards(slot, forwards) => self.forwards.append(slot, &forwards),
                Job::Backlog | Job::Stop => {
                    self.desk.is_backlog_queued.store(false, Ordering::SeqCst);
                    self.write_backlog()
                }
                Job::Flush(done) => {
                    self.desk.is_flush_queued.store(false, Ordering::SeqCst);
                    reader = Some(done);
                    self.write_backlog()
                }
            };
            self.note(written);
            reader.take_if(|_| self.desk.are_others_stuck.load(Ordering::Relaxed));
            if reader.is_some() || is_last || sync_at.is_some_and(|at| at <= Instant::now()) {
                sync_at = None;
                let touched = self.others().into_iter().flat_map(|files| std::mem::take(&mut files.touched));
                let synced = reader.unwrap_or_else(|| oneshot::channel().0);
                let _ = sync_others.try_send(Unsynced {
                    files: touched.collect(),
                    is_spoilt: Arc::default(),
                    synced,
                });
            }
            if is_last {
                return;
            }
        }
    }

    fn files(&mut self) -> [&mut Files; 10] {
        [
            &mut self.votes,
            &mut self.forwards,
            &mut self.slots,
            &mut self.partial,
            &mut self.served,
            &mut self.quorums,
            &mut self.names,
            &mut self.forks,
            &mut self.left_over,
            &mut self.last_votes,
        ]
    }

    /// All but those of votes and forwards.
    fn others(&mut self) -> [&mut Files; 8] {
        let [_, _, others @ ..] = self.files();
        others
    }

    pub(super) fn read(&mut self) -> Left {
        // Nothing tells which of the builders' folders was this one's in its last life, so it reads them all.
        let others = if self.has_identity { Vec::new() } else { self.take_a_builders_folder() };
        let (mut left, running) = Left::read(self.files());
        for (slot, served) in running {
            self.desk.served.lock().note_written(slot, &served);
            // A stop has cut that slot short, and later ones will soon take its file.
            if left.add_served(slot, &served) {
                self.desk.backlog.partial.push(slot, served);
            }
        }
        for folder in others {
            let mut files = self.files().map(|it| it.clone());
            files.iter_mut().for_each(|it| it.move_to(&folder));
            let (mut other, running) = Left::read(files.each_mut());
            running.iter().for_each(|(slot, served)| _ = other.add_served(*slot, served));
            left.add(other);
        }
        left
    }

    /// A kind that fails holds up no other. Quorums come after the votes that prove them.
    fn write_backlog(&mut self) -> io::Result<()> {
        let served = self.write_forks().and(self.write_served());
        let Backlog { slots, partial, quorums, names, left_over, last_votes, .. } = &self.desk.backlog;
        let outcome = served
            .and(slots.write(|slot, ended| self.slots.append(slot, &KeptSlot::from(ended))))
            .and(partial.write(|slot, ended| self.partial.append(slot, &KeptSlot::from(ended))))
            .and(quorums.write(|slot, quorum| self.quorums.append(slot, quorum)))
            .and(left_over.write(|slot, singles| self.left_over.append(slot, singles)))
            .and(names.write(|slot, names| {
                let mut bytes = Vec::new();
                names.serialize_into(&mut bytes).and_then(|()| self.names.append(slot, &bytes))
            }))
            .and(last_votes.write(|slot, bytes| self.last_votes.replace(slot, bytes)));
        self.is_behind = outcome.is_err();
        outcome
    }

    fn write_forks(&mut self) -> io::Result<()> {
        self.desk.backlog.forks.write(|slot, forks| self.forks.append(slot, &serde_json::to_vec(forks)?))
    }

    pub(super) fn write_served(&mut self) -> io::Result<()> {
        let lines = self.desk.served.lock().take_unwritten();
        let write = |Line { slot, aggregates, is_whole }: &Line| match is_whole {
            true => self.served.replace(*slot, aggregates),
            false => self.served.append(*slot, aggregates),
        };
        lines.iter().try_for_each(write).inspect_err(|_| self.desk.served.lock().write_all_again())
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
        let mut files = BTreeSet::new();
        for votes in votes.chunk_by(|a, b| a.0.slot == b.0.slot) {
            self.write_votes(votes[0].0.slot, votes, Kind::Confirmed)?;
            files.extend(self.votes.path_of(votes[0].0.slot));
        }
        let (synced, receiver) = oneshot::channel();
        Ok((Unsynced { files, is_spoilt: self.is_spoilt.clone(), synced }, receiver))
    }

    pub(super) fn write_votes(&mut self, slot: Slot, votes: &[Counted], kind: Kind) -> io::Result<()> {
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
        self.is_behind |= self.write_forks().is_err();
        self.votes.append(slot, &new).inspect_err(|_| self.written.1.clear())
    }

    fn note(&mut self, outcome: io::Result<()>) {
        *self.desk.busy_since.lock() = None;
        match (&outcome, std::mem::replace(&mut self.is_failing, outcome.is_err() || self.is_behind)) {
            (Err(error), false) => warn!(
                %error,
                folder = %self.votes.folder().display(),
                "cannot write, so a restart would lose aggregates, and clients' votes are confirmed only once a peer has them; check data_dir"
            ),
            (Ok(()), true) if !self.is_behind => info!("recent votes and slots are written again"),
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
