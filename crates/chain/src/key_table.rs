//! The validators' public keys, validated once and then read from a file.
//!
//! Validating 400,000 keys takes half a minute, and hashing their table takes tens of milliseconds. So a table is
//! written only from proven keys, and the network file pins its digest.
//! The file is copied into memory, since an operator may copy a new one over it while a node runs. Only one that is
//! read-only is mapped, so that many nodes on a machine can share its pages.
//!
//! Layout, little-endian: a 64-byte header (magic, key count, SHA-256 of all that follows the header), the keys
//! as 96-byte affine points in Montgomery form, and a `u32` for each key that lists them in order of those bytes.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bls::{ProvenKey, PublicKey};
use memmap2::{Mmap, MmapMut, MmapOptions};
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use tree_hash::Hash256;
use types::{MAX_VALIDATORS, ValidatorIndex};

use crate::disk::{Draft, folder_of, make_folder, write_atomically};

const MAGIC: &[u8; 16] = b"sealcast-keys-1\n";
const COUNT_AT: std::ops::Range<usize> = 16..20;
const DIGEST_AT: std::ops::Range<usize> = 32..64;
const HEADER_LEN: usize = 64;
const KEY_LEN: usize = size_of::<PublicKey>();
const ENTRY_LEN: usize = KEY_LEN + size_of::<ValidatorIndex>();

const _: () = assert!(cfg!(target_endian = "little"), "key tables are little-endian");

/// Why a key table could not be made or opened.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what it means")]
pub enum KeyTableError {
    #[error("key table {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("key table {path} {problem}; copy it again, or rebuild it with `sealcast network table`")]
    Damaged { path: PathBuf, problem: &'static str },
    #[error("validators {0} and {1} have the same public key; remove one of them")]
    Duplicate(ValidatorIndex, ValidatorIndex),
    #[error("{0} validators are more than the {MAX_VALIDATORS} that a registry holds")]
    TooMany(usize),
    #[error("no memory for the key table: {0}")]
    NoMemory(io::Error),
}

/// Distinct, proven public keys by validator index.
#[derive(Debug)]
pub struct KeyTable {
    map: Mmap,
    count: usize,
}

/// A table that is filled a key at a time, so that millions of keys need not be in memory twice.
pub struct KeyTableBuilder {
    /// Has room for a full registry. What is never written takes no memory.
    map: MmapMut,
    count: usize,
}

impl KeyTableBuilder {
    /// An empty table.
    pub fn new() -> Result<Self, KeyTableError> {
        let map = MmapMut::map_anon(length(MAX_VALIDATORS as usize)).map_err(KeyTableError::NoMemory)?;
        Ok(Self { map, count: 0 })
    }

    /// Adds the next validator's key.
    pub fn push(&mut self, key: &ProvenKey) -> Result<(), KeyTableError> {
        if self.count == MAX_VALIDATORS as usize {
            return Err(KeyTableError::TooMany(self.count + 1));
        }
        self.map[HEADER_LEN + KEY_LEN * self.count..][..KEY_LEN]
            .copy_from_slice(bytemuck::bytes_of(key.key()));
        self.count += 1;
        Ok(())
    }

    /// Fails if two keys are the same.
    pub fn finish(self) -> Result<KeyTable, KeyTableError> {
        let Self { mut map, count } = self;
        let (header, body) = map[..length(count)].split_at_mut(HEADER_LEN);
        let (keys, order) = body.split_at_mut(KEY_LEN * count);
        let order: &mut [u32] = bytemuck::cast_slice_mut(order);
        let bytes_of = |validator: &u32| &keys[KEY_LEN * *validator as usize..][..KEY_LEN];
        order.iter_mut().zip(0..).for_each(|(entry, validator)| *entry = validator);
        order.sort_unstable_by_key(|validator| (bytes_of(validator), *validator));
        if let Some(pair) = order.windows(2).find(|pair| bytes_of(&pair[0]) == bytes_of(&pair[1])) {
            return Err(KeyTableError::Duplicate(pair[0].into(), pair[1].into()));
        }
        header[..MAGIC.len()].copy_from_slice(MAGIC);
        header[COUNT_AT].copy_from_slice(&(count as u32).to_le_bytes());
        header[DIGEST_AT].copy_from_slice(&Sha256::digest(body));
        Ok(KeyTable { map: map.make_read_only().map_err(KeyTableError::NoMemory)?, count })
    }
}

impl KeyTable {
    /// Makes a table in memory.
    pub fn build(keys: &[ProvenKey]) -> Result<Self, KeyTableError> {
        let mut table = KeyTableBuilder::new()?;
        keys.iter().try_for_each(|key| table.push(key))?;
        table.finish()
    }

    /// Makes a table of the first `count` development keys in memory, on all cores. It is the same everywhere.
    pub fn interop(count: u32) -> Result<Self, KeyTableError> {
        const CHUNK: u32 = 1024;
        if count > MAX_VALIDATORS {
            return Err(KeyTableError::TooMany(count as usize));
        }
        let chunks = (0..count.div_ceil(CHUNK)).into_par_iter();
        let keys: Vec<_> =
            chunks.flat_map_iter(|at| bls::interop_keys(at * CHUNK..count.min((at + 1) * CHUNK))).collect();
        Self::build(&keys)
    }

    /// Reads the table of `count` development keys at `path`, after writing it there if it is not yet.
    pub fn interop_at(path: &Path, count: u32) -> Result<Self, KeyTableError> {
        let is_wanted = |table: &Self| {
            let mut ends = [0, count.saturating_sub(1)].into_iter();
            table.count == count as usize
                && ends.all(|at| {
                    table.keys().get(at as usize) == Some(&bls::SecretKey::interop(at).public_key())
                })
        };
        if let Some(table) = Self::open(path).ok().filter(is_wanted) {
            return Ok(table);
        }
        Self::interop(count)?.save(path)?;
        Self::open(path)
    }

    /// Writes the table. The file appears whole or not at all.
    pub fn save(&self, path: &Path) -> Result<(), KeyTableError> {
        write_atomically(path, &self.map[..length(self.count)])
            .map_err(|error| KeyTableError::Io { path: path.into(), error })
    }

    /// The same, but never over another file.
    pub fn save_new(&self, path: &Path) -> Result<(), KeyTableError> {
        let write = |()| Draft::new(path, 0o666)?.with(&self.map[..length(self.count)])?.create();
        make_folder(folder_of(path))
            .and_then(write)
            .map_err(|error| KeyTableError::Io { path: path.into(), error })
    }

    /// Reads a table and checks it against its own digest.
    pub fn open(path: &Path) -> Result<Self, KeyTableError> {
        let read = |mut file: File| {
            let metadata = file.metadata()?;
            if metadata.permissions().readonly() {
                #[expect(unsafe_code, reason = "a file that nobody may write is not changed in place")]
                return unsafe { Mmap::map(&file) };
            }
            // A byte too many shows that it is too long.
            let size = metadata.len().min(length(MAX_VALIDATORS as usize) as u64 + 1);
            let mut map = MmapOptions::new().len(size as usize).populate().map_anon()?;
            file.read_exact(&mut map)?;
            map.make_read_only()
        };
        let map = File::open(path)
            .and_then(read)
            .map_err(|error| KeyTableError::Io { path: path.into(), error })?;
        let count = check(&map).map_err(|problem| KeyTableError::Damaged { path: path.into(), problem })?;
        Ok(Self { map, count })
    }

    /// The length of the file of a table with `count` keys.
    pub fn file_length(count: u32) -> u64 {
        length(count as usize) as u64
    }

    /// The digest that a network file pins.
    pub fn digest(&self) -> Hash256 {
        Hash256::from_slice(&self.map[DIGEST_AT])
    }

    /// All keys, by validator index.
    #[inline]
    pub fn keys(&self) -> &[PublicKey] {
        bytemuck::cast_slice(&self.map[HEADER_LEN..][..KEY_LEN * self.count])
    }

    /// The validator that has this key.
    pub fn index_of(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        let order: &[u32] =
            bytemuck::cast_slice(&self.map[HEADER_LEN + KEY_LEN * self.count..length(self.count)]);
        let bytes_of = |validator: &u32| self.keys().get(*validator as usize).map(bytemuck::bytes_of);
        order
            .binary_search_by_key(&Some(bytemuck::bytes_of(key)), bytes_of)
            .ok()
            .map(|at| ValidatorIndex(order[at]))
    }
}

/// The bytes of a table of `count` keys.
fn length(count: usize) -> usize {
    HEADER_LEN + ENTRY_LEN * count
}

/// The number of keys, if `bytes` are a whole table.
fn check(bytes: &[u8]) -> Result<usize, &'static str> {
    if bytes.len() < HEADER_LEN || !bytes.starts_with(MAGIC) {
        return Err("is not a Sealcast key table");
    }
    let count = bytemuck::pod_read_unaligned::<u32>(&bytes[COUNT_AT]);
    if count > MAX_VALIDATORS || bytes.len() != length(count as usize) {
        return Err("is not as long as its header says");
    }
    if Sha256::digest(&bytes[HEADER_LEN..])[..] != bytes[DIGEST_AT] {
        return Err("does not match its own digest");
    }
    Ok(count as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_is_open_stays_as_it_was_when_its_file_is_written_over() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("network.keys");
        let table = KeyTable::interop_at(&path, 64).unwrap();
        for bytes in [vec![0; length(64)], Vec::new()] {
            std::fs::write(&path, bytes).unwrap();
            assert!(table.keys() == KeyTable::interop(64).unwrap().keys());
        }
    }
}
