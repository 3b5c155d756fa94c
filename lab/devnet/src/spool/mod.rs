//! A node's trace while the run lasts, in the form that is cheapest to write. [`unpack`] makes the checker's records of it afterwards.
//!
//! A spool is a row of numbered [`Line`]s in postcard. Seats stay a bitmap, and a message is written once for all its
//! steps. Whatever was flushed can be read, wherever a kill cuts the file. Only the build that wrote a spool reads it.

use std::borrow::Cow;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use check::files::{RECORDS, Stream, Writer};
use check::record::{self, Bytes, Entry, Event, Form, Micros, Record, Runs, Signature, ValueName};
use protocol::{Message, SlotView};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use types::{Seat, Seats};

const EXTENSION: &str = "spool";
/// How many messages both ends remember. A message's steps follow each other closely, and one that is forgotten is written again.
const PLACES: usize = 512;

/// Where a message is remembered.
type Place = u16;

#[derive(Serialize, Deserialize)]
enum Line<'a> {
    Message { place: Place, value: ValueName, members: Set, signature: Signature, form: Form },
    Step { at: Micros, slot: u64, committee: u32, event: Event<Place, Set> },
    Entry { at: Micros, entry: Cow<'a, Entry> },
    End,
}

#[derive(Serialize, Deserialize)]
enum Set {
    Run { first: u16, end: u16 },
    Bitmap { first: u16, bitmap: bytes::Bytes },
}

impl Set {
    fn new(seats: &Seats) -> Self {
        let (first, end) = (seats.first().map_or(0, |seat| seat.0), seats.end().0);
        if usize::from(end - first) == seats.len() {
            return Self::Run { first, end };
        }
        Self::Bitmap { first, bitmap: seats.bitmap().collect() }
    }

    fn runs(self) -> Option<Runs> {
        match self {
            Self::Run { first, end } => Some((first.into()..end.into()).into()),
            Self::Bitmap { first, bitmap } => {
                Some(evidence::runs(&Seats::from_bitmap(Seat(first), &bitmap)?))
            }
        }
    }
}

/// The trace of one life of a node. Its file is locked for as long as it is written.
pub(crate) struct Spool {
    /// Without one, what is written is dropped.
    file: Option<File>,
    unwritten: Vec<u8>,
    lines: u64,
    remembered: Vec<Option<Message>>,
}

impl Spool {
    pub(crate) fn create(dir: &Path, node: u32) -> anyhow::Result<Self> {
        let folder = dir.join(RECORDS).join(node.to_string());
        fs::create_dir_all(&folder)?;
        // A host that carries on after a loss of power may have had its earlier lives unpacked.
        let mut paths =
            (0..u32::MAX).map(|life| folder.join(format!("{}-{life:04}.{EXTENSION}", Stream::Trace)));
        let path = paths.find(|path| !path.exists() && !unpacked(path).exists()).context("too many lives")?;
        let file = File::create_new(path)?;
        file.lock()?;
        let mut spool = Self::nowhere();
        spool.file = Some(file);
        Ok(spool)
    }

    /// One that keeps nothing.
    pub(crate) fn nowhere() -> Self {
        Self { file: None, unwritten: Vec::new(), lines: 0, remembered: vec![None; PLACES] }
    }

    pub(crate) fn write(&mut self, at: Micros, entry: &Entry) -> anyhow::Result<()> {
        self.line(&Line::Entry { at, entry: Cow::Borrowed(entry) })
    }

    /// Writes one step of a duty, as [`evidence::step`] gives it.
    pub(crate) fn write_step(
        &mut self,
        at: Micros,
        (slot, committee, event): (u64, u32, Event<(&Message, &SlotView), &Seats>),
    ) -> anyhow::Result<()> {
        let mut new = None;
        let name = |(message, view): (&Message, &SlotView)| {
            let [.., high, low] = message.signature;
            let place = Place::from_be_bytes([high, low]) % PLACES as Place;
            let remembered = &mut self.remembered[usize::from(place)];
            if remembered.as_ref() != Some(message) {
                *remembered = Some(message.clone());
                assert!(new.is_none(), "a core's step names one message");
                new = Some(Line::Message {
                    place,
                    value: Bytes(message.value.name()),
                    members: Set::new(&message.seats),
                    signature: Bytes(message.signature),
                    form: evidence::form(&message.form, message.committee, view),
                });
            }
            place
        };
        let event = event.map(name, Set::new);
        new.iter().try_for_each(|message| self.line(message))?;
        self.line(&Line::Step { at, slot, committee, event })
    }

    /// Hands what is buffered to the operating system, where it survives the death of this process.
    pub(crate) fn flush(&mut self) -> anyhow::Result<()> {
        self.file.iter_mut().try_for_each(|file| file.write_all(&self.unwritten))?;
        self.unwritten.clear();
        Ok(())
    }

    /// Marks the file as whole.
    pub(crate) fn finish(mut self) -> anyhow::Result<()> {
        self.line(&Line::End)?;
        self.flush()
    }

    fn line(&mut self, line: &Line<'_>) -> anyhow::Result<()> {
        self.lines += 1;
        postcard::to_io(&(self.lines, line), &mut self.unwritten)?;
        Ok(())
    }
}

impl Drop for Spool {
    /// Closing the file would leave it locked while a child that was just forked has its copy.
    fn drop(&mut self) {
        let _ = self.file.as_ref().map(File::unlock);
    }
}

/// Replaces each spool in a run's folder by the records that it holds. Those of running nodes are left alone.
pub fn unpack(dir: &Path) -> anyhow::Result<()> {
    files_in(&dir.join(RECORDS)).into_par_iter().try_for_each(|folder| {
        let Some(node) = folder.file_name().and_then(|name| name.to_str()?.parse().ok()) else {
            return Ok(());
        };
        let mut spools =
            files_in(&folder).into_iter().filter(|path| path.extension() == Some(EXTENSION.as_ref()));
        spools.try_for_each(|path| {
            unpack_file(dir, node, &path).with_context(|| format!("cannot unpack {}", path.display()))
        })
    })
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()).collect();
    paths.sort();
    paths
}

fn unpacked(spool: &Path) -> PathBuf {
    spool.with_extension("jsonl.zst")
}

fn unpack_file(dir: &Path, node: u32, path: &Path) -> anyhow::Result<()> {
    let file = File::open(path)?;
    if file.try_lock().is_err() {
        return Ok(());
    }
    // An earlier attempt may have been cut short. Lives come in order, so the writer takes this very name.
    let _ = fs::remove_file(unpacked(path));
    let mut writer = Writer::create_packed(dir, node, Stream::Trace)?;
    if read(&fs::read(path)?, |record| writer.write(&record))? {
        writer.finish()?;
    } else {
        writer.flush()?;
    }
    Ok(fs::remove_file(path)?)
}

/// Gives each record to `take`, and says whether the spool was whole. Damage ends it with a record of the loss.
fn read(mut bytes: &[u8], mut take: impl FnMut(Record) -> std::io::Result<()>) -> std::io::Result<bool> {
    let (mut remembered, mut last_at) = (Remembered(vec![None; PLACES]), 0);
    for expected in 1_u64.. {
        let line;
        (line, bytes) = match postcard::take_from_bytes::<(u64, Line<'_>)>(bytes) {
            Ok(((number, line), rest)) if number == expected => (line, rest),
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(false),
            _ => break,
        };
        let record = match line {
            Line::Message { place, value, members, signature, form } => {
                let Some(place) = remembered.0.get_mut(usize::from(place)) else { break };
                *place = members.runs().map(|members| record::Message { value, members, signature, form });
                continue;
            }
            Line::Step { at, slot, committee, event } => {
                let Some(event) = remembered.spell_out(event) else { break };
                Record { at, entry: Entry::Duty { slot, committee, event } }
            }
            Line::Entry { at, entry } => Record { at, entry: entry.into_owned() },
            Line::End if bytes.is_empty() => return Ok(true),
            Line::End => break,
        };
        last_at = record.at;
        take(record)?;
    }
    take(Record { at: last_at, entry: Entry::Lost { count: 1 } })?;
    Ok(false)
}

struct Remembered(Vec<Option<record::Message>>);

impl Remembered {
    fn spell_out(&self, event: Event<Place, Set>) -> Option<Event> {
        let (mut knows_messages, mut knows_seats) = (true, true);
        let event = event.map(
            |place| {
                let message = self.0.get(usize::from(place)).cloned().flatten();
                knows_messages &= message.is_some();
                message
            },
            |set| {
                let runs = set.runs();
                knows_seats = runs.is_some();
                runs.unwrap_or_default()
            },
        );
        (knows_messages && knows_seats).then(|| event.map(|it| it.expect("all are known"), |runs| runs))
    }
}

#[cfg(test)]
mod tests;
