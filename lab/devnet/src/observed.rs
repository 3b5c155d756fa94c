//! The outside of one node: where to reach it, and the record of what was done to it and seen of it.

use std::fs::File;
use std::io::Write;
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
        let [aggregates, overlapping] =
            parsed.inspect_err(|error| self.note_failed_read(at, slot, error)).ok()?;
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

    /// Keeps the cause, for whoever traces a missing reading.
    fn note_failed_read(&self, at: Micros, slot: Slot, error: &anyhow::Error) {
        let file =
            File::options().create(true).append(true).open(self.setup.folders.node(self.id).failed_reads());
        let _ = file.and_then(|mut file| file.write_all(format!("{at} slot {slot}: {error:#}\n").as_bytes()));
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::path::Path;

    use check::record::{Bitlist, Bytes, Members};
    use serde_json::{Value, json};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    fn running_node(folder: &Path, base_port: Option<u16>) -> Observed {
        let setup = Setup::of_one_node(folder, base_port);
        let heartbeat = Arc::new(Heartbeat::create(&setup.folders.heartbeat(), b"run").unwrap());
        let status = Status { birth: Some(Birth { pid: 0, at: 0, alone_at: 0 }), ..Status::default() };
        Observed::new(setup, 0, watch::channel(status).1, heartbeat).unwrap()
    }

    #[tokio::test]
    async fn a_reading_is_recorded_with_the_aggregates_that_overlap_the_best() {
        let (folder, api) =
            (tempfile::tempdir().unwrap(), TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap());
        let node = running_node(folder.path(), Some(api.local_addr().unwrap().port() - 1));
        let data = node.setup.plan.dev_chain().value(&node.setup.spec, Slot(0), 0);
        let [best, other] = [(0b1011, 1), (0b1110, 2)].map(|(bits, byte)| {
            let (bits, signature) = (Bitlist(vec![bits]), Bytes([byte; 96]));
            let served = json!({"committee_index": "1", "aggregation_bits": bits, "data": data, "signature": signature});
            (served, Aggregate { committee: 1, data: evidence::vote_data(&data), members: Members::Bits(bits), signature })
        });
        let answer = async {
            let mut request = BufReader::new(api.accept().await.unwrap().0).lines();
            while request.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let reply =
                format!("HTTP/1.0 200 OK\r\n\r\n{}", json!({"data": [best.0], "overlapping": [other.0]}));
            request.into_inner().write_all(reply.as_bytes()).await.unwrap();
        };
        tokio::join!(answer, node.read(Slot(0)));

        let line = std::fs::read(folder.path().join("records/0/outside-0000.jsonl")).unwrap();
        let mut line: Value = serde_json::from_slice(&line).unwrap();
        let reading: Reading = serde_json::from_value(line["entry"]["read"].take()).unwrap();
        assert_eq!((reading.aggregates, reading.overlapping), (vec![best.1], vec![other.1]));
    }

    #[test]
    fn a_host_that_loses_power_was_alive_until_its_last_record() {
        let folder = tempfile::tempdir().unwrap();
        let node = running_node(folder.path(), None);
        let file = node.setup.folders.heartbeat();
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
