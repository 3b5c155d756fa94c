//! What the fuzz targets share.

pub mod cores;
pub mod live;

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// A folder that lasts as long as the process.
pub fn scratch() -> &'static Path {
    static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
    FOLDER.path()
}

/// A file that holds these bytes.
pub fn file_of(bytes: &[u8]) -> PathBuf {
    let path = scratch().join("input");
    std::fs::write(&path, bytes).unwrap();
    path
}

/// Changes to a good file. They reach much deeper than random bytes do in a format with checksums.
#[derive(Debug, arbitrary::Arbitrary)]
pub struct Damage {
    overwrites: Vec<(u32, Vec<u8>)>,
    cut_to: Option<u32>,
}

impl Damage {
    /// Each overwrite begins at a byte that is not zero, since most of a small database is unused.
    pub fn done_to(&self, good: &[u8]) -> Vec<u8> {
        let used: Vec<usize> = (0..good.len()).filter(|at| good[*at] != 0).collect();
        let mut bytes = good.to_vec();
        for (at, new) in &self.overwrites {
            bytes[used[*at as usize % used.len()]..].iter_mut().zip(new).for_each(|(old, new)| *old = *new);
        }
        bytes.truncate(self.cut_to.map_or(usize::MAX, |len| len as usize % good.len()));
        bytes
    }
}

/// What lies between lines of two dashes.
pub fn parts(mut bytes: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some((part, rest)) = split(bytes, b"\n--\n") {
        parts.push(part);
        bytes = rest;
    }
    parts.push(bytes);
    parts
}

/// What is before and after the first `at`.
pub fn split<'a>(bytes: &'a [u8], at: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
    let start = bytes.windows(at.len()).position(|window| window == at)?;
    Some((&bytes[..start], &bytes[start + at.len()..]))
}
