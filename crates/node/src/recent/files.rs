//! A few files of one kind, each for one slot. The oldest is used again, so none vanishes while the folder is copied.
//!
//! A file is lines of base64, each a checksum, the slot, its number in the order of writing and then SSZ. The checksum
//! also covers whose file it is, and its kind. So a line that is torn, damaged or another network's is passed
//! over, and spoils no other.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use sha2::{Digest, Sha256};
use ssz::{Decode, Encode};
use types::Slot;

/// Holds 100,000 singles.
const LONGEST_FILE: u64 = 32 << 20;
const CHECKSUM: usize = 16;
/// A multiple of 3, so that only a line's end is padded.
const ENCODED_AT_ONCE: usize = 3 << 13;
/// On the coarsest file system.
const TIMES_ARE_OFF_BY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Files {
    folder: PathBuf,
    kind: &'static str,
    owner: Sha256,
    /// Each file's number and slot, in the order of their writing, which a wrong clock does not upset.
    files: VecDeque<(usize, Option<Slot>)>,
    /// The highest number of any line. The files' times would not outlast a copy.
    pub(super) serial: u64,
    /// Set for each new file, and at first, since an earlier life may not have synced its names.
    pub(super) has_new_names: Arc<AtomicBool>,
    /// Those that were written since this was last emptied.
    pub(super) touched: BTreeSet<PathBuf>,
}

impl Files {
    pub(super) fn new(folder: PathBuf, kind: &'static str, kept: usize, owner: &[u8]) -> Self {
        let owner = Sha256::new_with_prefix("sealcast recent 2").chain_update(owner).chain_update(kind);
        let files = (0..kept).map(|number| (number, None)).collect();
        Self {
            folder,
            kind,
            owner,
            files,
            serial: 0,
            has_new_names: Arc::new(true.into()),
            touched: BTreeSet::new(),
        }
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    /// Before anything is read or written.
    pub(super) fn move_to(&mut self, folder: &Path) {
        self.folder = folder.into();
    }

    /// The file that was last written for this slot.
    pub(super) fn path_of(&self, slot: Slot) -> Option<PathBuf> {
        self.place_of(slot).map(|at| self.path(self.files[at].0))
    }

    pub(super) fn make_folder(&self) -> io::Result<()> {
        chain::disk::make_private_folder(&self.folder)
    }

    /// Takes over the files that are there, and gives their sound lines, oldest first.
    pub(super) fn read<T: Decode>(&mut self) -> Vec<(Slot, T)> {
        let mut unread = Vec::new();
        let read = |&(number, _): &(usize, _)| {
            let lines = self.read_file(number);
            unread.extend(
                lines.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound).then_some(number),
            );
            let lines = lines.unwrap_or_default();
            (lines.last().map(|(serial, slot, _)| (*serial, *slot)), number, lines)
        };
        let mut found: Vec<_> = self.files.iter().map(read).collect();
        // Of files that give no line, and so no number, the time is all that there is to go by.
        let written = |number| self.path(number).metadata().and_then(|file| file.modified()).ok();
        found.sort_by_cached_key(|(last, number, _)| (*last, last.is_none().then(|| written(*number))));
        let mut serial = found.last().and_then(|(last, ..)| *last).map_or(0, |(serial, _)| serial);
        let (mut files, others): (VecDeque<_>, VecDeque<_>) = found
            .iter()
            .map(|(last, number, _)| (*number, last.map(|(_, slot)| slot)))
            .partition(|(number, _)| !unread.contains(number));
        // A later life may read the others, so they keep their turn, and our numbers must be above theirs. Those grow far
        // slower than the time in microseconds, which may have been put back since they were written.
        for (number, _) in others {
            let time = written(number);
            let is_later = |(other, slot): &(usize, Option<Slot>)| slot.is_some() && written(*other) > time;
            files.insert(files.iter().position(is_later).unwrap_or(files.len()), (number, None));
            let latest =
                time.map_or(SystemTime::now(), |time| SystemTime::now().max(time + TIMES_ARE_OFF_BY));
            serial = serial
                .max(latest.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64);
        }
        (self.files, self.serial) = (files, serial);
        found.into_iter().flat_map(|(.., lines)| lines).map(|(_, slot, item)| (slot, item)).collect()
    }

    fn read_file<T: Decode>(&self, number: usize) -> io::Result<Vec<(u64, Slot, T)>> {
        let (file, mut bytes) = (File::open(self.path(number))?, Vec::new());
        file.take(LONGEST_FILE).read_to_end(&mut bytes)?;
        Ok(bytes.split(|byte| *byte == b'\n').filter_map(|line| self.decode(line)).collect())
    }

    pub(super) fn append(&mut self, slot: Slot, item: &impl Encode) -> io::Result<()> {
        self.write(slot, item, self.place_of(slot))
    }

    /// Writes an item that makes the slot's other lines needless. It takes another file, so that a kill meanwhile loses
    /// none of those, and theirs is the next to be used again.
    pub(super) fn replace(&mut self, slot: Slot, item: &impl Encode) -> io::Result<()> {
        let old = self.place_of(slot).and_then(|at| self.files.remove(at));
        let written = self.write(slot, item, None);
        match old {
            Some((number, _)) if written.is_ok() => self.files.push_front((number, None)),
            old => self.files.extend(old),
        }
        written
    }

    fn place_of(&self, slot: Slot) -> Option<usize> {
        self.files.iter().rposition(|(_, of)| *of == Some(slot))
    }

    /// Adds a line to the file at this place, or else begins anew the oldest that opens.
    fn write(&mut self, slot: Slot, item: &impl Encode, its_own: Option<usize>) -> io::Result<()> {
        let others = (0..self.files.len()).filter(|at| self.files[*at].1 != Some(slot));
        let mut opened = Err(ErrorKind::StorageFull.into());
        for at in its_own.into_iter().chain(others) {
            opened = self.open(self.files[at].0, its_own == Some(at)).map(|file| (at, file));
            // That a new file cannot be made is the fault of the whole disk, and no reason to give up a kept slot.
            let is_absent = || {
                self.path(self.files[at].0)
                    .symlink_metadata()
                    .is_err_and(|it| it.kind() == ErrorKind::NotFound)
            };
            if opened.is_ok() || is_absent() {
                break;
            }
        }
        let (at, mut file) = opened?;
        let (number, _) = self.files[at];
        self.files.remove(at);
        self.files.push_back((number, Some(slot)));

        self.serial = self.serial.saturating_add(1);
        // Each copy of a large item would cost a page fault for every 4 kB, so there is only this one.
        let mut bytes = [&[0; CHECKSUM][..], &slot.0.to_le_bytes(), &self.serial.to_le_bytes()].concat();
        bytes.reserve_exact(item.ssz_bytes_len());
        item.ssz_append(&mut bytes);
        let checksum = self.checksum(&bytes[CHECKSUM..]);
        bytes[..CHECKSUM].copy_from_slice(&checksum);
        if file.metadata()?.len() + 1 + 4 * bytes.len().div_ceil(3) as u64 > LONGEST_FILE {
            return Err(ErrorKind::FileTooLarge.into());
        }
        self.touched.insert(self.path(number));
        // The break comes first, in case the line before was torn.
        let mut text = String::from('\n');
        bytes.chunks(ENCODED_AT_ONCE).try_for_each(|some| {
            STANDARD.encode_string(some, &mut text);
            file.write_all(text.as_bytes()).map(|()| text.clear())
        })
    }

    fn open(&self, number: usize, appends: bool) -> io::Result<File> {
        let open = |creates| {
            File::options()
                .create(creates)
                .write(true)
                .append(appends)
                .truncate(!appends)
                .open(self.path(number))
        };
        match open(false) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let made = self.make_folder().and_then(|()| open(true));
                self.has_new_names.store(true, Ordering::Relaxed);
                made
            }
            opened => opened,
        }
    }

    fn decode<T: Decode>(&self, line: &[u8]) -> Option<(u64, Slot, T)> {
        let line = STANDARD.decode(line).ok()?;
        let (_, bytes) =
            line.split_at_checked(CHECKSUM).filter(|(sum, bytes)| *sum == self.checksum(bytes))?;
        let (slot, rest) = bytes.split_first_chunk()?;
        let (serial, item) = rest.split_first_chunk()?;
        Some((u64::from_le_bytes(*serial), Slot(u64::from_le_bytes(*slot)), T::from_ssz_bytes(item).ok()?))
    }

    fn checksum(&self, bytes: &[u8]) -> Vec<u8> {
        self.owner.clone().chain_update(bytes).finalize()[..CHECKSUM].to_vec()
    }

    fn path(&self, number: usize) -> PathBuf {
        self.folder.join(format!("{}-{number}", self.kind))
    }
}
