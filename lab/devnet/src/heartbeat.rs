//! Lets a launcher that is started again, after its host lost power, find out that it is carrying on.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use check::record::Micros;
use parking_lot::Mutex;
use types::Slot;

use super::clock;
use super::setup::Setup;

const BEAT_EVERY: Duration = Duration::from_millis(100);
/// The share of a slot after which the records are synced: when the machine is quiet.
const SYNC_AT: f64 = 0.92;

/// A file that holds the time when the launcher was last alive, and then the name of its run.
pub(super) struct Heartbeat(Mutex<File>);

impl Heartbeat {
    /// When an earlier launcher of the run with this name was last alive.
    pub(super) fn last(path: &Path, run: &[u8]) -> Option<Micros> {
        let bytes = std::fs::read(path).ok()?;
        let (time, name) = bytes.split_first_chunk()?;
        (name == run).then_some(Micros::from_le_bytes(*time))
    }

    pub(super) fn create(path: &Path, run: &[u8]) -> io::Result<Self> {
        let file = File::create(path)?;
        file.write_all_at(&[&clock::now().to_le_bytes(), run].concat(), 0)?;
        file.sync_all()?;
        Ok(Self(Mutex::new(file)))
    }

    /// Writes the present time. It is read under the lock, so that a slower thread cannot put it back.
    pub(super) fn refresh(&self) -> io::Result<()> {
        let file = self.0.lock();
        file.write_all_at(&clock::now().to_le_bytes(), 0)
    }

    /// Keeps the time fresh until it is cancelled.
    pub(super) async fn beat(self: Arc<Self>) {
        while self.refresh().is_ok() {
            tokio::time::sleep(BEAT_EVERY).await;
        }
    }
}

/// Syncs all records once a slot, so that a loss of power takes little of them. Runs until it is cancelled.
pub(super) async fn sync_records(setup: Arc<Setup>) {
    fn sync(path: &Path) -> io::Result<()> {
        if path.is_dir() {
            path.read_dir()?.try_for_each(|entry| sync(&entry?.path()))?;
        }
        File::open(path)?.sync_data()
    }
    for slot in (0..).map(Slot) {
        let moment = setup.plan.time_in(slot, SYNC_AT);
        if !setup.clock.until(moment).is_zero() {
            setup.clock.sleep_until(moment).await;
            let paths = [setup.folders.record_files(), setup.folders.heartbeat()];
            let _ = tokio::task::spawn_blocking(move || paths.iter().try_for_each(|path| sync(path))).await;
        }
    }
}
