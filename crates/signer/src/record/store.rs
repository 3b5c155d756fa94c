//! What the signing record asks of its storage: rows of bytes, replaced together and durably.

use std::path::PathBuf;
use std::time::Duration;

use types::Slot;

/// Why the record cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// Another process holds the folder.
    #[error("another signer is using {0}: stop it first, or give this one its own keys and folder")]
    Locked(PathBuf),
    /// The folder was used for another chain.
    #[error("{0} is the signing record of another network: use one folder for each network")]
    OtherChain(PathBuf),
    /// A later release has written it, and may have put history where this one would not look.
    #[error("{0} is a signing record of version {1}, which a newer Sealcast has written: run that release")]
    Newer(PathBuf, u64),
    /// Reading or writing failed, and may work later.
    #[error("cannot use {0}: {1}. Check the disk's free space and the folder's permissions")]
    Disk(PathBuf, String),
    /// A shared record's store has no quorum in reach, or refuses. That may pass.
    #[error("cannot use the shared signing record: {0}")]
    Store(String),
    /// This slot's decision was in a shared record when the signer made contact with that, so it may have been revived.
    #[error("the decision for slot {0} is older than this signer's contact with the shared record")]
    Found(Slot),
    /// The file is not a sound record.
    #[error("{0} is damaged ({1}). Starting the signer sets it aside and begins a new one")]
    Damaged(PathBuf, String),
}

/// A row's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Row {
    /// The network, and the keys by number.
    Keys,
    /// What is left of pruned and imported history.
    Marks,
    /// The note for a start in the slot in which the last life ended.
    Stop,
    /// The keys that signed a block or an aggregate in each recent epoch, before they had voted in it.
    Uses,
    /// One slot's votes.
    Votes(Slot),
    /// One slot's seals.
    Seals(Slot),
    /// One slot's memberships.
    Memberships(Slot),
    /// One slot's blocks.
    Blocks(Slot),
}

impl Row {
    /// The slot that it is about, if it is about one.
    pub fn slot(self) -> Option<Slot> {
        match self {
            Row::Keys | Row::Marks | Row::Stop | Row::Uses => None,
            Row::Votes(slot) | Row::Seals(slot) | Row::Memberships(slot) | Row::Blocks(slot) => Some(slot),
        }
    }
}

/// What one write does, all or nothing.
#[derive(Debug)]
pub struct Changes {
    /// Rows to add or replace.
    pub rows: Vec<(Row, Vec<u8>)>,
    /// The rows of slots before this one go.
    pub drop_before: Option<Slot>,
}

/// Storage that only one signer is using: a file, or the simulator's disk.
pub trait Store: Send {
    /// Where it is, for messages.
    fn path(&self) -> PathBuf;

    /// Every row, with [`Row::Keys`] first.
    fn read_all(&mut self) -> Result<Vec<(Row, Vec<u8>)>, RecordError>;

    /// Returns once the changes are synced, and says how long that took. While it waits it calls `meanwhile`, for
    /// as long as that returns true. After an error the changes may or may not be on the disk.
    fn write(
        &mut self,
        changes: Changes,
        meanwhile: &mut dyn FnMut() -> bool,
    ) -> Result<Duration, RecordError>;

    /// Keeps a damaged record under the name returned, and makes way for an empty one.
    fn set_aside(&mut self) -> Result<PathBuf, RecordError>;

    /// Whether one is kept, or other word of damage. This record may then lack votes that were released.
    fn keeps_damaged(&self) -> bool {
        false
    }
}
