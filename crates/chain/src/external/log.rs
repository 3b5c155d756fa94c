//! The chain's checked changes in one file, which has the same bytes at every node. Boot nodes hand it out.
//!
//! A record is: the length of its JSON and the number of its keys, each a little-endian `u32`; a [`Change`] as JSON; its
//! keys as a key table has them; and the SHA-256 of all that comes before in the file. So a record is valid only after
//! its predecessors, and whatever follows the last valid one is written over.
//!
//! Chains publish hashes of this file, so a change must keep its bytes in every release.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bls::PublicKey;
use sha2::{Digest, Sha256};
use tracing::warn;
use tree_hash::Hash256;

use super::change::Change;
use crate::LogPrefix;
use crate::disk::{folder_of, sync_above};

/// Where a record ends, and the next begins.
#[derive(Clone, Default)]
pub(super) struct Position {
    bytes: u64,
    hash: Sha256,
}

/// A change, ready to be written.
pub(super) struct Record {
    at: u64,
    bytes: Vec<u8>,
}

/// A record as it was read, unchecked.
struct Raw {
    lengths: [[u8; 4]; 2],
    body: Vec<u8>,
    trailer: [u8; 32],
}

impl Raw {
    fn read(file: &mut impl Read) -> Option<Self> {
        let mut raw = Self { lengths: [[0; 4]; 2], body: Vec::with_capacity(512), trailer: [0; 32] };
        file.read_exact(raw.lengths.as_flattened_mut()).ok()?;
        let [json_len, key_count] = raw.lengths.map(|it| u64::from(u32::from_le_bytes(it)));
        file.take(json_len + key_count * size_of::<PublicKey>() as u64).read_to_end(&mut raw.body).ok()?;
        file.read_exact(&mut raw.trailer).ok()?;
        Some(raw)
    }

    fn parts(&self) -> Option<(&[u8], impl Iterator<Item = PublicKey>)> {
        let (json, keys) = self.body.split_at_checked(u32::from_le_bytes(self.lengths[0]) as usize)?;
        Some((json, keys.chunks_exact(size_of::<PublicKey>()).map(bytemuck::pod_read_unaligned)))
    }
}

impl Position {
    pub(super) fn prefix(&self) -> LogPrefix {
        LogPrefix { bytes: self.bytes, sha256: Hash256::new(self.hash.clone().finalize().into()) }
    }

    /// Makes the record that goes here, and moves past it.
    pub(super) fn encode(&mut self, change: &Change) -> Record {
        let json = serde_json::to_vec(change).expect("our types always serialise");
        let lengths = [json.len(), change.keys.len()].map(|it| (it as u32).to_le_bytes());
        let mut bytes = [lengths.as_flattened(), &json, bytemuck::cast_slice(&change.keys)].concat();
        let at = self.bytes;
        bytes.extend(self.pass(&[&bytes]));
        Record { at, bytes }
    }

    /// Reads the record that is here, and moves past it.
    fn decode(&mut self, file: &mut impl Read) -> Option<Change> {
        let raw = Raw::read(file)?;
        if self.pass(&[raw.lengths.as_flattened(), &raw.body]) != raw.trailer {
            return None;
        }
        let (json, keys) = raw.parts()?;
        let mut change: Change = serde_json::from_slice(json).ok()?;
        change.keys = keys.collect();
        Some(change)
    }

    /// Moves past a record with this content, and gives the hash that ends it.
    fn pass(&mut self, content: &[&[u8]]) -> [u8; 32] {
        self.advance(content);
        let trailer = self.prefix().sha256.0;
        self.advance(&[&trailer]);
        trailer
    }

    fn advance(&mut self, parts: &[&[u8]]) {
        for part in parts {
            self.hash.update(part);
            self.bytes += part.len() as u64;
        }
    }
}

pub(super) struct Log(PathBuf);

impl Log {
    pub(super) fn in_folder(folder: &Path) -> Self {
        Self(folder.join("changes-1.log"))
    }

    pub(super) fn path(&self) -> &Path {
        &self.0
    }

    fn open_at(&self, position: &Position) -> Option<BufReader<File>> {
        let mut file = File::open(&self.0).ok()?;
        file.seek(SeekFrom::Start(position.bytes)).ok()?;
        Some(BufReader::new(file))
    }

    /// Moves on to the end of `prefix`, if the log begins so. Of the changes on the way it reads only the keys.
    pub(super) fn skim(
        &self,
        mut position: Position,
        prefix: LogPrefix,
        mut take: impl FnMut(PublicKey),
    ) -> Option<Position> {
        let mut file = self.open_at(&position)?;
        while position.bytes < prefix.bytes {
            let raw = Raw::read(&mut file)?;
            raw.parts()?.1.for_each(&mut take);
            position.advance(&[raw.lengths.as_flattened(), &raw.body, &raw.trailer]);
        }
        Some(position).filter(|it| it.prefix() == prefix)
    }

    /// Each change and its end, up to the first that cannot be read.
    pub(super) fn read(&self) -> impl Iterator<Item = (Change, Position)> {
        self.read_from(Position::default())
    }

    pub(super) fn read_from(&self, mut position: Position) -> impl Iterator<Item = (Change, Position)> {
        let mut file = self.open_at(&position);
        let next = move || {
            let start = position.bytes;
            let change = file.as_mut().and_then(|file| position.decode(file));
            if change.is_none() && self.0.metadata().is_ok_and(|it| it.len() > start) {
                warn!(file = %self.0.display(), at = start, "a saved change cannot be read; the chain must send it again, and all later ones");
            }
            Some((change?, position.clone()))
        };
        std::iter::from_fn(next).fuse()
    }

    /// An earlier life may have been killed between writing its last change and syncing it.
    pub(super) fn sync_leftovers(&self) {
        if let Ok(file) = File::open(&self.0)
            && let Err(error) = file.sync_data().and_then(|()| self.sync_name())
        {
            warn!(file = %self.0.display(), %error, "cannot sync the chain's changes; check the disk");
        }
    }

    /// Writes consecutive records, and syncs them once.
    pub(super) fn write(&self, records: &[impl AsRef<Record>]) -> io::Result<()> {
        let Some(start) = records.first().map(|it| it.as_ref().at) else { return Ok(()) };
        let file = File::options().write(true).create(start == 0).truncate(false).open(&self.0)?;
        if file.metadata()?.len() < start {
            return Err(io::Error::other(format!(
                "{} has been cut short; restart the node",
                self.0.display()
            )));
        }
        if start == 0 {
            self.sync_name()?;
        }
        let written =
            records.iter().map(AsRef::as_ref).try_for_each(|it| file.write_all_at(&it.bytes, it.at));
        // After a failed sync the bytes can still be read, and the next life would take them for saved.
        written.and_then(|()| file.sync_data()).inspect_err(|_| drop(file.set_len(start)))
    }

    /// Drops all that follows `end`. Gives the file, to be synced.
    pub(super) fn cut_at(&self, end: &Position) -> io::Result<File> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.0)?;
        file.set_len(end.bytes).map(|()| file)
    }

    fn sync_name(&self) -> io::Result<()> {
        File::open(folder_of(&self.0))?.sync_all()?;
        sync_above(folder_of(&self.0))
    }
}
