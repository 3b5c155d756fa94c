//! The marks of a chain's old changes, in a file, so that they take no memory. It can be made again from the log.
//!
//! Entries have one size and are in order of epoch. Those whose boot hashes share a bucket are linked, latest first.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sha2::{Digest, Sha256};
use tree_hash::Hash256;
use types::Epoch;

use crate::LogPrefix;

/// Looking for a boot hash among a million reads about 60 entries.
const BUCKETS: usize = 1 << 14;

/// Four numbers, a mark's three hashes, and the hash of all those.
type Entry = [[u8; 32]; 5];

/// What is remembered of a change.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    pub(super) epoch: Epoch,
    pub(super) digest: Hash256,
    pub(super) parts_taken: usize,
    pub(super) log: LogPrefix,
    pub(super) boot_hash: Hash256,
}

/// Where an epoch lies among the changes.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub(super) changes_before: usize,
    /// The change of that epoch, or else the first after it.
    pub(super) next: Option<Mark>,
}

/// The first entries of the file. Those never change, so a copy can be read with no lock.
#[derive(Clone)]
pub(super) struct Index {
    path: PathBuf,
    file: Option<Arc<File>>,
    count: usize,
    last: Option<Mark>,
    /// For each bucket, its latest entry, counted from 1.
    heads: Vec<u64>,
    hash: Sha256,
}

impl Index {
    pub(super) fn empty(folder: &Path) -> Self {
        let path = folder.join("changes-1.index");
        Self { path, file: None, count: 0, last: None, heads: vec![0; BUCKETS], hash: Sha256::new() }
    }

    /// The file's first `count` entries, if they have this [digest](Self::digest).
    pub(super) fn open(folder: &Path, count: usize, digest: Hash256) -> Option<Self> {
        let (mut index, mut entry) = (Self::empty(folder), Entry::default());
        let file = Arc::new(File::options().read(true).write(true).open(&index.path).ok()?);
        let mut file = BufReader::new(index.file.insert(file).clone());
        for _ in 0..count {
            file.read_exact(entry.as_flattened_mut()).ok()?;
            index.pass(&entry);
        }
        Some(index).filter(|it| it.digest() == digest)
    }

    /// The same with more marks, which are written but not synced.
    pub(super) fn with(&self, marks: &[Mark]) -> io::Result<Self> {
        let mut index = self.clone();
        let entries = Vec::from_iter(marks.iter().map(|mark| {
            let entry = encode(mark, index.heads[bucket(mark.boot_hash)]);
            index.pass(&entry);
            entry
        }));
        index.file()?.write_all_at(entries.as_flattened().as_flattened(), offset(self.count))?;
        Ok(index)
    }

    pub(super) fn count(&self) -> usize {
        self.count
    }

    pub(super) fn last(&self) -> Option<&Mark> {
        self.last.as_ref()
    }

    pub(super) fn digest(&self) -> Hash256 {
        Hash256::new(self.hash.clone().finalize().into())
    }

    pub(super) fn place(&self, epoch: Epoch) -> io::Result<Place> {
        let (mut among, mut next) = (0..self.count, None);
        while !among.is_empty() {
            let middle = among.start.midpoint(among.end);
            match self.read(middle)?.0 {
                mark if mark.epoch < epoch => among.start = middle + 1,
                mark => (among.end, next) = (middle, Some(mark)),
            }
        }
        Ok(Place { changes_before: among.start, next })
    }

    pub(super) fn find(&self, boot_hash: Hash256) -> io::Result<Option<Mark>> {
        let mut link = self.heads[bucket(boot_hash)];
        while link > 0 {
            let (mark, earlier) = self.read(link as usize - 1)?;
            if mark.boot_hash == boot_hash {
                return Ok(Some(mark));
            }
            if bucket(mark.boot_hash) != bucket(boot_hash) {
                return Err(self.damaged());
            }
            link = earlier;
        }
        Ok(None)
    }

    fn read(&self, number: usize) -> io::Result<(Mark, u64)> {
        let mut entry = Entry::default();
        self.file.iter().try_for_each(|it| it.read_exact_at(entry.as_flattened_mut(), offset(number)))?;
        Some(decode(&entry)).filter(|(mark, link)| encode(mark, *link) == entry).ok_or_else(|| self.damaged())
    }

    fn damaged(&self) -> io::Error {
        io::Error::other(format!("{} is damaged; restart the node", self.path.display()))
    }

    fn pass(&mut self, entry: &Entry) {
        let (mark, _) = decode(entry);
        self.count += 1;
        self.heads[bucket(mark.boot_hash)] = self.count as u64;
        self.hash.update(entry.as_flattened());
        self.last = Some(mark);
    }

    /// A new index is a new file, since another process may still be reading the old one.
    fn file(&mut self) -> io::Result<Arc<File>> {
        let open = || {
            _ = std::fs::remove_file(&self.path);
            File::create_new(&self.path)
        };
        let file = self.file.take().map_or_else(|| open().map(Arc::new), Ok)?;
        Ok(self.file.insert(file).clone())
    }
}

fn offset(number: usize) -> u64 {
    (number * size_of::<Entry>()) as u64
}

fn bucket(boot_hash: Hash256) -> usize {
    usize::from(u16::from_le_bytes([boot_hash[0], boot_hash[1]])) % BUCKETS
}

fn encode(mark: &Mark, link: u64) -> Entry {
    let numbers = [mark.epoch, mark.parts_taken as u64, mark.log.bytes, link].map(u64::to_le_bytes);
    let mut entry = [bytemuck::cast(numbers), mark.digest.0, mark.log.sha256.0, mark.boot_hash.0, [0; 32]];
    entry[4] = Sha256::digest(entry[..4].as_flattened()).into();
    entry
}

fn decode(entry: &Entry) -> (Mark, u64) {
    let [epoch, parts, bytes, link] = bytemuck::cast::<_, [[u8; 8]; 4]>(entry[0]).map(u64::from_le_bytes);
    let [_, digest, sha256, boot_hash, _] = entry.map(Hash256::new);
    (Mark { epoch, digest, parts_taken: parts as usize, log: LogPrefix { bytes, sha256 }, boot_hash }, link)
}
