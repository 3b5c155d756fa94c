//! An operator that posts all that its signer makes to a second node's API too.

use std::sync::Arc;

use check::files::{Stream, Writer};
use check::record::Record;
use node::Handle;
use node::signing::{Ballot, Tap};
use tokio::sync::mpsc;
use types::{AttestationData, Slot, WireAttestation};

use crate::client::Client;
use crate::setup::Setup;

/// A signer hands over a slot's votes in a few calls, so this many wait only if the node's main thread is stuck.
const MAX_WAITING: usize = 256;

pub(super) struct Doubler {
    setup: Arc<Setup>,
    me: u32,
    second: u32,
    client: Client,
    queue: mpsc::Receiver<(Slot, Vec<WireAttestation>)>,
}

impl Doubler {
    /// A doubler, and the tap through which the signer feeds it.
    pub(super) fn new(setup: Arc<Setup>, me: u32, second: u32) -> anyhow::Result<(Self, Tap)> {
        let (sender, queue) = mpsc::channel(MAX_WAITING);
        let tap = move |data: &AttestationData, ballots: &[Ballot]| {
            let _ = sender.try_send((data.slot, ballots.iter().map(|ballot| ballot.to_wire(data)).collect()));
        };
        Ok((Self { client: Client::new(&setup, second)?, setup, me, second, queue }, Arc::new(tap)))
    }

    pub(super) async fn run(mut self, node: Handle) {
        let (me, second) = (self.me, self.second);
        while let Some((slot, messages)) = self.queue.recv().await {
            let Some(view) = node.view(slot) else { continue };
            let (setup, client) = (self.setup.clone(), self.client.clone());
            tokio::spawn(async move {
                // The requests cross the same network as the nodes' own traffic.
                let (plan, now) = (&setup.plan, setup.clock.elapsed().unwrap_or_default());
                let sent = plan.cut_until(me, second, now).unwrap_or(now);
                setup.clock.sleep_until(sent + plan.round_trip(me, second) / 2).await;
                let records = client.submit(&view, &messages).await;
                // Only the second node's own host can add to its records.
                if setup.host_of[me as usize] == setup.host_of[second as usize]
                    && let Err(error) = keep(&setup, second, &records)
                {
                    tracing::warn!(%error, "cannot record what was posted to the second node");
                }
            });
        }
    }
}

/// Each submission has a file of its own, finished at once, since a fault may kill this process at any time.
fn keep(setup: &Setup, node: u32, records: &[Record]) -> std::io::Result<()> {
    let mut writer = Writer::create(&setup.folders.records, node, Stream::Outside)?;
    records.iter().try_for_each(|record| writer.write(record))?;
    writer.finish()
}
