//! The outside of one node: where to reach it, and the record of what was done to it and seen of it.

use std::sync::Arc;

use check::files::{Stream, Writer};
use check::record::{Aggregate, Entry, Micros, Reading, Record};
use parking_lot::Mutex;
use tokio::sync::watch;
use types::Slot;

use super::client::{Client, parse_aggregates};
use super::clock;
use super::heartbeat::Heartbeat;
use super::process::Birth;
use super::setup::Setup;

/// What the rest of the launcher needs to know of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Status {
    /// The process, unless it is down.
    pub(super) birth: Option<Birth>,
    pub(super) paused: bool,
    /// When its previous life ended.
    pub(super) last_killed: Option<Micros>,
    /// It ended though nobody ended it.
    pub(super) failed: bool,
}

pub(super) struct Observed {
    pub(super) id: u32,
    pub(super) setup: Arc<Setup>,
    pub(super) client: Client,
    pub(super) status: watch::Receiver<Status>,
    /// Taken when it is finished or fails. A file that was never finished fails the run.
    writer: Mutex<Option<Writer>>,
    heartbeat: Arc<Heartbeat>,
}

impl Observed {
    pub(super) fn new(
        setup: Arc<Setup>,
        id: u32,
        status: watch::Receiver<Status>,
        heartbeat: Arc<Heartbeat>,
    ) -> anyhow::Result<Self> {
        let client = Client::new(&setup, id)?;
        let writer = Writer::create(&setup.folders.records, id, Stream::Outside)?;
        Ok(Self { id, setup, client, status, writer: Mutex::new(Some(writer)), heartbeat })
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
        // If the host loses power, the node is taken to have ended at the last beat, and no reply may be later.
        let beat = self.heartbeat.refresh();
        let written = beat.and_then(|()| records.into_iter().try_for_each(|record| writer.write(&record)));
        if let Err(error) = written.and_then(|()| writer.flush()) {
            tracing::error!(node = self.id, %error, "cannot write records, so the run will fail");
            *held = None;
        }
    }

    pub(super) fn finish(&self) -> anyhow::Result<()> {
        Ok(self.writer.lock().take().map_or(Ok(()), Writer::finish)?)
    }

    /// Reads and records a slot's aggregates, if the node answers.
    pub(super) async fn read(&self, slot: Slot) -> Option<Vec<Aggregate>> {
        if !self.is_running() {
            return None;
        }
        let at = clock::now();
        let body = self.client.aggregates(slot).await;
        let replied = clock::now();
        tokio::task::yield_now().await;
        let parsed = body.map_err(anyhow::Error::from).and_then(|body| match body {
            Some(body) => Ok(parse_aggregates(&body)?),
            None => Ok(Default::default()),
        });
        // Whether a read that failed was owed is for the checker to say.
        let [aggregates, overlapping] = parsed
            .inspect_err(|error| tracing::debug!(node.id = self.id, slot = slot.0, ?error, "no reading"))
            .ok()?;
        self.record_at(
            at,
            Entry::Read(Box::new(Reading {
                slot: slot.0,
                replied,
                aggregates: aggregates.clone(),
                overlapping,
            })),
        );
        Some(aggregates)
    }
}

#[cfg(test)]
mod tests {
    use scenario::{Plan, Scenario};

    use super::*;
    use crate::folders::Folders;
    use crate::placement::Ports;
    use crate::setup::Manifest;

    #[test]
    fn a_host_that_loses_power_was_alive_until_its_last_record() {
        let (folder, scenario) =
            (tempfile::tempdir().unwrap(), "name = 't'\n[chain]\n[operators]\nnodes = 1\n");
        let [out, data, records] = [(); 3].map(|()| folder.path().to_owned());
        let manifest = Manifest {
            scenario: scenario.into(),
            strategy: Default::default(),
            start: 0,
            ports: Ports::counting_from(None, 1).unwrap(),
            linking: Default::default(),
            hosts: vec![[127, 0, 0, 1].into()],
            folders: Folders { out, data, records },
            program: Default::default(),
        };
        let setup = Arc::new(Setup::new(manifest, Plan::new(Scenario::parse(scenario).unwrap())));
        let file = setup.folders.heartbeat();
        let heartbeat = Arc::new(Heartbeat::create(&file, b"run").unwrap());
        let node = Observed::new(setup, 0, watch::channel(Status::default()).1, heartbeat).unwrap();
        let replied = clock::now();
        node.record(Entry::Read(Box::new(Reading {
            slot: 0,
            replied,
            aggregates: Vec::new(),
            overlapping: Vec::new(),
        })));
        assert!(Heartbeat::last(&file, b"run") >= Some(replied));
    }
}
