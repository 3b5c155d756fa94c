//! The last few files of one kind, one for each slot.
//!
//! A file is lines of base64, each a checksum and then SSZ. The checksum also covers whose file it is, its kind and its
//! slot. So a line that is torn, damaged, misplaced or another network's is passed over, and spoils no other.

use std::collections::VecDeque;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use sha2::{Digest, Sha256};
use ssz::{Decode, Encode};
use types::Slot;

/// Holds 100,000 singles.
const LONGEST_FILE: u64 = 32 << 20;
const CHECKSUM: usize = 16;

pub(super) struct Files {
    folder: PathBuf,
    kind: &'static str,
    kept: usize,
    owner: Sha256,
    /// In the order of their writing, which a wrong clock does not upset.
    slots: VecDeque<Slot>,
}

impl Files {
    pub(super) fn new(folder: PathBuf, kind: &'static str, kept: usize, owner: &[u8]) -> Self {
        let owner = Sha256::new_with_prefix("sealcast recent 1").chain_update(owner).chain_update(kind);
        Self { folder, kind, kept, owner, slots: VecDeque::new() }
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    pub(super) fn make_folder(&self) -> io::Result<()> {
        chain::disk::make_private_folder(&self.folder)
    }

    /// Takes over the files that are there, and gives their sound lines, oldest first.
    pub(super) fn read<T: Decode>(&mut self) -> impl Iterator<Item = (Slot, T)> {
        let ours = |entry: fs::DirEntry| {
            let slot =
                entry.file_name().to_str()?.strip_prefix(self.kind)?.strip_prefix('-')?.parse().ok()?;
            Some((entry.metadata().ok().filter(fs::Metadata::is_file)?.modified().ok()?, Slot(slot)))
        };
        let entries = fs::read_dir(&self.folder).into_iter().flatten().map_while(Result::ok);
        let mut found: Vec<_> = entries.filter_map(ours).collect();
        found.sort_unstable();
        found.into_iter().for_each(|(_, slot)| self.enter(slot));
        self.slots.iter().flat_map(|&slot| {
            let mut bytes = Vec::new();
            // What was read before an error is as good as any.
            let _ =
                File::open(self.path(slot)).and_then(|file| file.take(LONGEST_FILE).read_to_end(&mut bytes));
            Vec::from_iter(
                bytes.split(|byte| *byte == b'\n').filter_map(|line| Some((slot, self.decode(slot, line)?))),
            )
        })
    }

    pub(super) fn append(&mut self, slot: Slot, item: &impl Encode) -> io::Result<()> {
        self.write(slot, item, File::options().create(true).append(true))
    }

    pub(super) fn replace(&mut self, slot: Slot, item: &impl Encode) -> io::Result<()> {
        self.write(slot, item, File::options().create(true).write(true).truncate(true))
    }

    fn write(&mut self, slot: Slot, item: &impl Encode, how: &OpenOptions) -> io::Result<()> {
        self.enter(slot);
        let mut file = match how.open(self.path(slot)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.make_folder().and_then(|()| how.open(self.path(slot)))
            }
            opened => opened,
        }?;
        let bytes = item.as_ssz_bytes();
        // The break comes first, in case the line before was torn.
        let line = format!("\n{}", STANDARD.encode([&self.checksum(slot, &bytes)[..], &bytes].concat()));
        if file.metadata()?.len() + line.len() as u64 > LONGEST_FILE {
            return Err(ErrorKind::FileTooLarge.into());
        }
        file.write_all(line.as_bytes())
    }

    fn enter(&mut self, slot: Slot) {
        self.slots.retain(|other| *other != slot);
        self.slots.push_back(slot);
        if self.slots.len() > self.kept
            && let Some(oldest) = self.slots.pop_front()
        {
            // If that fails, the next start tries again.
            let _ = fs::remove_file(self.path(oldest));
        }
    }

    fn decode<T: Decode>(&self, slot: Slot, line: &[u8]) -> Option<T> {
        let line = STANDARD.decode(line).ok()?;
        let (checksum, bytes) = line.split_at_checked(CHECKSUM)?;
        (checksum == self.checksum(slot, bytes)).then(|| T::from_ssz_bytes(bytes).ok())?
    }

    fn checksum(&self, slot: Slot, bytes: &[u8]) -> Vec<u8> {
        self.owner.clone().chain_update(slot.0.to_le_bytes()).chain_update(bytes).finalize()[..CHECKSUM]
            .to_vec()
    }

    fn path(&self, slot: Slot) -> PathBuf {
        self.folder.join(format!("{}-{slot}", self.kind))
    }
}
