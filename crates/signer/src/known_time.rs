//! Keeps what a node or a remote signer has learnt of the time until its machine reboots.
//!
//! The note says when the machine booted, by the peers' clocks or the operator's word, and names that boot. With the
//! kernel's count since then it gives the time, whatever has become of the clock. An old copy of it is as true as the
//! last, and after a reboot or on another machine it says nothing. So a restored machine must be told anew.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{CLOCK_MARGIN, record_dir};

const FILE: &str = "known-time";
/// Beside the record. See [`LastBoot`].
const LAST_BOOT_FILE: &str = "signed-in-boot";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// How often to see whether the note is still right.
pub const LOOK_EVERY: Duration = crate::beat::BEAT;
/// A smaller change is not worth a write.
const GRAIN: Duration = Duration::from_millis(50);

/// When this machine booted, since the Unix epoch.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BootTime {
    booted_at: Duration,
    /// Whether only its own clock says so, since its node was the whole roster.
    #[serde(default)]
    pub is_own_clock: bool,
}

#[derive(Serialize, Deserialize)]
struct Note {
    boot_id: String,
    #[serde(flatten)]
    booted_at: BootTime,
}

impl BootTime {
    /// If that is the Unix time.
    pub fn if_it_is(now: Duration) -> Self {
        Self { booted_at: now.saturating_sub(since_boot()), is_own_clock: false }
    }

    /// The same, if nobody else says so.
    pub fn by_own_clock(now: Duration) -> Self {
        Self { is_own_clock: true, ..Self::if_it_is(now) }
    }

    /// The time now, since the Unix epoch.
    pub fn now(self) -> Duration {
        self.booted_at.saturating_add(since_boot())
    }

    /// Whether it is worth writing over `written`.
    pub fn differs_from(self, written: Option<Self>) -> bool {
        written.is_none_or(|old| {
            old.booted_at.abs_diff(self.booted_at) >= GRAIN || old.is_own_clock != self.is_own_clock
        })
    }

    /// By the note in `folder`, if that is of this boot.
    pub fn read(folder: &Path) -> Option<Self> {
        Self::parse(&std::fs::read(folder.join(FILE)).ok()?)
    }

    fn parse(note: &[u8]) -> Option<Self> {
        let note: Note = serde_json::from_slice(note).ok()?;
        (note.boot_id == boot_id().ok()?).then_some(note.booted_at)
    }

    /// It is not synced, since it is worth nothing after a power cut.
    pub fn write(self, folder: &Path) -> Result<()> {
        let file = folder.join(FILE);
        std::fs::write(&file, self.note()?).with_context(|| format!("cannot write {}", file.display()))
    }

    fn note(self) -> Result<Vec<u8>> {
        Ok(serde_json::to_vec(&Note { boot_id: boot_id()?, booted_at: self })?)
    }
}

/// The boot in which keystores last signed with a data folder. It is kept beside the record, so a backup has it too.
///
/// A record that has come through a reboot may be a restored one, and the clock as old. Within a boot, the kernel's count
/// shows whether the clock has been put back.
#[derive(Clone, Copy)]
pub enum LastBoot {
    /// None is noted.
    Never,
    /// This one, which began then by the signer's clock.
    This(BootTime),
    /// Another, or that of another machine.
    Earlier,
}

impl LastBoot {
    /// As it is noted in a node's or a signer's data folder.
    pub fn of(data_dir: &Path) -> Self {
        match std::fs::read(record_dir(data_dir).join(LAST_BOOT_FILE)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Self::Never,
            note => note.ok().and_then(|it| BootTime::parse(&it)).map_or(Self::Earlier, Self::This),
        }
    }

    /// Whether a clock that shows `now` may be behind slots that were signed for, unless somebody confirms it.
    pub fn doubts(self, now: Duration) -> bool {
        match self {
            Self::Never => false,
            Self::This(booted_at) => booted_at.now() > now.saturating_add(CLOCK_MARGIN),
            Self::Earlier => true,
        }
    }

    /// Durably notes this boot, unless that is done. After a failure it is as before.
    pub(crate) fn renew(&mut self, data_dir: &Path, booted_at: BootTime) {
        let folder = record_dir(data_dir);
        let write =
            || anyhow::Ok(chain::disk::write_atomically(&folder.join(LAST_BOOT_FILE), &booted_at.note()?)?);
        let written = if let Self::This(written) = *self { Some(written) } else { None };
        // A folder that has been moved must not be made anew.
        if booted_at.differs_from(written) && folder.is_dir() && write().is_ok() {
            *self = Self::This(booted_at);
        }
    }
}

/// It counts on while the machine is suspended, and cannot be set.
pub fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

fn boot_id() -> Result<String> {
    Ok(text::read(Path::new(BOOT_ID)).with_context(|| format!("cannot read {BOOT_ID}"))?.trim().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_gives_the_time_only_in_the_boot_that_wrote_it() {
        let (folder, then) = (tempfile::tempdir().unwrap(), Duration::from_secs(1_700_000_000));
        assert!(BootTime::read(folder.path()).is_none());
        BootTime::if_it_is(then).write(folder.path()).unwrap();
        assert!(
            (then..then + Duration::from_secs(60)).contains(&BootTime::read(folder.path()).unwrap().now())
        );

        let file = folder.path().join(FILE);
        let note = text::read(&file).unwrap();
        for other in [&note.replace(&boot_id().unwrap(), "an earlier boot"), &note[..note.len() - 1]] {
            std::fs::write(&file, other).unwrap();
            assert!(BootTime::read(folder.path()).is_none(), "{other}");
        }
    }
}
