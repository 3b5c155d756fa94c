//! The outside of one node: where to reach it, and the record of what was done to it and seen of it.

use std::sync::Arc;

use check::files::{Stream, Writer};
use check::record::{Entry, Micros, Record};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::client::Client;
use super::clock;
use super::keeper::Status;
use super::setup::Setup;

pub(super) struct Witness {
    pub(super) id: u32,
    pub(super) setup: Arc<Setup>,
    pub(super) client: Client,
    pub(super) status: watch::Receiver<Status>,
    /// Taken when it is finished or fails. A file that was never finished fails the run.
    writer: Mutex<Option<Writer>>,
}

impl Witness {
    pub(super) fn new(setup: Arc<Setup>, id: u32, status: watch::Receiver<Status>) -> anyhow::Result<Self> {
        let client = Client::new(&setup, id)?;
        let writer = Writer::create(&setup.folders.records, id, Stream::Outside)?;
        Ok(Self { id, setup, client, status, writer: Mutex::new(Some(writer)) })
    }

    /// Whether its process is there and not stopped.
    pub(super) fn is_running(&self) -> bool {
        let status = self.status.borrow();
        status.birth.is_some() && !status.paused
    }

    pub(super) fn record(&self, entry: Entry) {
        self.record_at(clock::now(), entry);
    }

    pub(super) fn record_at(&self, at: Micros, entry: Entry) {
        self.record_all([Record { at, entry }]);
    }

    pub(super) fn record_all(&self, records: impl IntoIterator<Item = Record>) {
        let mut held = self.writer.lock();
        let Some(writer) = held.as_mut() else { return };
        let written = records.into_iter().try_for_each(|record| writer.write(&record));
        if let Err(error) = written.and_then(|()| writer.flush()) {
            tracing::error!(node = self.id, %error, "cannot write records, so the run will fail");
            *held = None;
        }
    }

    pub(super) fn finish(&self) -> anyhow::Result<()> {
        Ok(self.writer.lock().take().map_or(Ok(()), Writer::finish)?)
    }
}
