//! Records on disk.
//!
//! `DIR/run.json` describes the run. `DIR/records/NODE/` holds any number of files of JSON lines, one for each
//! writer and life. Lines are numbered and the last one says so, so that a hole or a cut shows.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::NodeJudge;
use crate::record::{Ballot, Entry, FaultKind, Micros, NodeId, Record, Run, SlotPlan};

/// The folder, within a run's, that holds a folder of records for each node.
pub const RECORDS: &str = "records";
/// The file, within a run's folder, that holds a host's summary.
pub const SUMMARY: &str = "summary.bin";

/// No time or count in a file may be this large. As a time, it is past the year 3000.
const LARGEST: u64 = 1 << 55;

const PLAIN: &str = ".jsonl";
const PACKED: &str = ".jsonl.zst";

/// Why a run could not be judged at all. Records that are merely damaged are no error: they fail the run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read or written.
    #[error("{}: {problem}", path.display())]
    Io {
        /// Which.
        path: PathBuf,
        /// Why.
        problem: io::Error,
    },
    /// A file is not what it should be.
    #[error("{}: {problem}", path.display())]
    Malformed {
        /// Which.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
}

impl Error {
    pub(crate) fn io(path: &Path) -> impl FnOnce(io::Error) -> Self + '_ {
        move |problem| Self::Io { path: path.to_owned(), problem }
    }
}

/// A run and the plans of all its slots: the contents of `run.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Description {
    pub(crate) run: Run,
    pub(crate) slots: Vec<SlotPlan>,
}

/// Writes `DIR/run.json`, durably. `slots` has one plan for each slot, warm-up included.
pub fn write_run(dir: &Path, run: &Run, slots: &[SlotPlan]) -> Result<(), Error> {
    let path = dir.join("run.json");
    let write = || {
        fs::create_dir_all(dir)?;
        let mut file = File::create(&path)?;
        file.write_all(&serde_json::to_vec(&Description { run: run.clone(), slots: slots.to_vec() })?)?;
        file.sync_all()
    };
    write().map_err(Error::io(&path))
}

impl Description {
    pub(crate) fn read(dir: &Path) -> Result<Self, Error> {
        let path = dir.join("run.json");
        let bytes = fs::read(&path).map_err(Error::io(&path))?;
        let description = serde_json::from_slice::<Self>(&bytes).map_err(|error| error.to_string());
        description.and_then(Self::checked).map_err(|problem| Error::Malformed { path, problem })
    }

    /// Refuses a description that the judges could not follow.
    pub(crate) fn checked(self) -> Result<Self, String> {
        let (run, chain) = (&self.run, &self.run.chain);
        let (grid, faults) = (run.grid.iter(), run.faults.iter());
        let delays = faults.map(|fault| match fault.kind {
            FaultKind::ClockSkew { ms } => ms.unsigned_abs(),
            FaultKind::SlowDisk { ms } => ms,
            _ => 0,
        });
        let limits = [
            ("slot_ms", chain.slot_ms, 1..1 << 20),
            ("slots_per_epoch", chain.slots_per_epoch, 1..1 << 16),
            ("committees", chain.committees.into(), 1..1 << 16),
            ("validators", chain.validators.into(), 0..1 << 26),
            ("bitlist_limit", chain.bitlist_limit, 1..1 << 32),
            ("slots", run.slots, 1..1 << 24),
            ("the first scored slot", run.first_slot.saturating_add(run.warmup_slots), 0..1 << 32),
            ("genesis", chain.genesis, 0..LARGEST),
            ("a ballot's time", self.ballots().map(|ballot| ballot.at).max().unwrap_or(0), 0..LARGEST),
            ("a fault's start", run.faults.iter().map(|fault| fault.from).max().unwrap_or(0), 0..LARGEST),
            ("a fault's ms", delays.max().unwrap_or(0), 0..1 << 40),
            ("mergers", grid.map(|grid| grid.mergers.into()).max().unwrap_or(0), 0..1 << 12),
        ];
        if let Some((name, value, range)) = limits.iter().find(|(_, value, range)| !range.contains(value)) {
            return Err(format!("{name} is {value}, and must be from {} to {}", range.start, range.end - 1));
        }
        if !self.slots.iter().map(|plan| plan.slot).eq(run.first_slot..=run.last_slot()) {
            return Err(format!(
                "it needs one plan for each of the slots {} to {}",
                run.first_slot,
                run.last_slot()
            ));
        }
        let stranger =
            self.ballots().map(|ballot| ballot.node).find(|&node| node as usize >= run.nodes.len());
        stranger
            .map_or(Ok(self), |node| Err(format!("a ballot names node {node}, which the run does not have")))
    }

    fn ballots(&self) -> impl Iterator<Item = &Ballot> {
        self.slots.iter().flat_map(|plan| &plan.ballots)
    }
}

/// Who writes a file of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Stream {
    /// The node's process. The file may end abruptly if a fault killed it.
    Trace,
    /// The launcher and its clients. The file must be finished.
    Outside,
}

/// One line: its number, and a record or the closing mark.
#[derive(Serialize, Deserialize)]
struct Line<E> {
    n: u64,
    at: Micros,
    entry: Option<E>,
}

/// Appends records about one node to a new file.
pub struct Writer {
    file: BufWriter<Box<dyn Write + Send>>,
    lines: u64,
    last_at: Micros,
}

impl Writer {
    /// Opens the next file of this stream.
    pub fn create(dir: &Path, node: NodeId, stream: Stream) -> io::Result<Self> {
        Ok(Self::new(next_file(dir, node, stream, PLAIN)?))
    }

    /// The same, for a bulky stream: its lines are compressed with zstd. What was flushed can always be read.
    pub fn create_packed(dir: &Path, node: NodeId, stream: Stream) -> io::Result<Self> {
        const FASTEST: i32 = 1;
        Ok(Self::new(zstd::Encoder::new(next_file(dir, node, stream, PACKED)?, FASTEST)?.auto_finish()))
    }

    fn new(file: impl Write + Send + 'static) -> Self {
        Self { file: BufWriter::with_capacity(1 << 16, Box::new(file)), lines: 0, last_at: 0 }
    }

    /// Buffers a record.
    pub fn write(&mut self, record: &Record) -> io::Result<()> {
        self.last_at = record.at;
        self.line(Some(&record.entry))
    }

    /// Hands what is buffered to the operating system, where it survives the death of this process.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }

    /// Marks the file as whole.
    pub fn finish(mut self) -> io::Result<()> {
        self.line(None)?;
        self.flush()
    }

    fn line(&mut self, entry: Option<&Entry>) -> io::Result<()> {
        self.lines += 1;
        serde_json::to_writer(&mut self.file, &Line { n: self.lines, at: self.last_at, entry })?;
        self.file.write_all(b"\n")
    }
}

fn next_file(dir: &Path, node: NodeId, stream: Stream, ending: &str) -> io::Result<File> {
    let folder = folder(dir, node);
    fs::create_dir_all(&folder)?;
    let mut number = 0;
    loop {
        match File::create_new(folder.join(format!("{stream}-{number:04}{ending}"))) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            file => return file,
        }
    }
}

fn ends_with(path: &Path, ending: &str) -> bool {
    path.as_os_str().as_encoded_bytes().ends_with(ending.as_bytes())
}

pub(crate) fn folder(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(RECORDS).join(node.to_string())
}

/// A node's record files, the launcher's first and each stream in order of lives.
pub(crate) fn paths(dir: &Path, node: NodeId) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder(dir, node)).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries
        .map(|entry| entry.path())
        .filter(|path| ends_with(path, PLAIN) || ends_with(path, PACKED))
        .collect();
    paths.sort();
    paths
}

/// Gives a judge all records of its node, and tells it where they are damaged.
pub(crate) fn load(dir: &Path, run: &Run, node: NodeId, judge: &mut NodeJudge) {
    let read_file = |path: PathBuf| {
        let mut last_at = None;
        let ending = read(&path, judge, &mut last_at);
        (path.file_name().unwrap_or_default().to_string_lossy().into_owned(), ending, last_at)
    };
    // How a file may end depends on the lives that the other files tell of.
    let files: Vec<_> = paths(dir, node).into_iter().map(read_file).collect();
    let mut traces = 0;
    for (name, ending, last_at) in files {
        let is_trace = name.starts_with(&Stream::Trace.to_string());
        traces += usize::from(is_trace);
        let (how, reborn) = match ending {
            Ending::Whole => continue,
            Ending::Abrupt if is_trace && judge.may_end_abruptly(last_at) => continue,
            Ending::Abrupt => ("is cut short", last_at.and_then(|at| judge.next_start(at))),
            Ending::Damaged => ("has a missing or malformed line", None),
        };
        // Every slot from there on may lack something, until a new life begins new files.
        let since = last_at.map_or(0, |at| run.slot_at(at).saturating_sub(1));
        let until = reborn.map_or(run.last_slot(), |at| run.slot_at(at));
        for slot in since.clamp(run.first_slot, run.last_slot())..=until.min(run.last_slot()) {
            judge.damaged(run.moments(slot).start, format!("{name} {how}"));
        }
    }
    if traces < judge.long_lives() {
        judge.damaged(0, format!("only {traces} of its lives left a trace"));
    }
}

enum Ending {
    Whole,
    Abrupt,
    Damaged,
}

fn read(path: &Path, judge: &mut NodeJudge, last_at: &mut Option<Micros>) -> Ending {
    let Ok(file) = open(path) else { return Ending::Damaged };
    // A packed file that was cut ends in an error, where a plain one just ends.
    let is_cut =
        |line: &io::Result<_>| line.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::UnexpectedEof);
    let lines = BufReader::with_capacity(1 << 16, file).split(b'\n').take_while(|line| !is_cut(line));
    let mut lines = lines.zip(1..).peekable();
    while let Some((bytes, number)) = lines.next() {
        let is_last = lines.peek().is_none();
        match bytes.ok().and_then(|bytes| serde_json::from_slice::<Line<Entry>>(&bytes).ok()) {
            Some(Line { n, at, entry: Some(entry) }) if n == number && is_sane(at, &entry) => {
                *last_at = Some(at);
                judge.push(Record { at, entry });
            }
            Some(Line { n, entry: None, .. }) if n == number && is_last => return Ending::Whole,
            None if is_last => break,
            _ => return Ending::Damaged,
        }
    }
    Ending::Abrupt
}

fn open(path: &Path) -> io::Result<Box<dyn Read>> {
    let file = File::open(path)?;
    Ok(if ends_with(path, PACKED) { Box::new(zstd::Decoder::new(file)?) } else { Box::new(file) })
}

/// Whether a record's numbers are small enough to compute with.
fn is_sane(at: Micros, entry: &Entry) -> bool {
    let other = match entry {
        Entry::Read(reading) => reading.replied,
        Entry::Attacked { count, .. } => *count,
        _ => 0,
    };
    at.max(other) < LARGEST
}
