//! Makes a signer vote as the plan says, on the disk that the plan gives it, and records all that it signs.

use std::sync::Arc;
use std::time::Duration;

use check::files::{Stream, Writer};
use check::record::{Entry, Record};
use node::signing::{Hooks, Observer, Script, Settings, Turn};
use parking_lot::Mutex;
use signer::{DiskState, FaultyDisk};

use crate::clock;
use crate::setup::Setup;
use scenario::FaultKind;

/// The record of a node's signers. Each entry is in the file before the signer goes on, so SIGKILL loses none.
#[derive(Clone)]
pub(super) struct SigningLog(Arc<Mutex<Option<Writer>>>);

impl SigningLog {
    pub(super) fn create(setup: &Setup, me: u32) -> anyhow::Result<Self> {
        let writer =
            (!setup.is_past_records()).then(|| Writer::create(&setup.folders.records, me, Stream::Trace));
        Ok(Self(Arc::new(Mutex::new(writer.transpose()?))))
    }

    pub(super) fn finish(&self) -> anyhow::Result<()> {
        Ok(self.0.lock().take().map_or(Ok(()), Writer::finish)?)
    }

    fn observer(self) -> Observer {
        Arc::new(move |statement, validators, step| {
            let signing = evidence::signing(statement, validators, step);
            self.write(Entry::Signer(Box::new(signing)));
        })
    }

    fn write(&self, entry: Entry) {
        if let Some(writer) = self.0.lock().as_mut() {
            let written = writer.write(&Record { at: clock::now(), entry }).and_then(|()| writer.flush());
            written.expect("a signature that is not on record must not leave the signer");
        }
    }
}

/// The settings of one of the plan's signers.
pub(super) fn settings(setup: &Setup, signer: usize) -> Settings {
    let (signer, protocol) = (&setup.plan.signers[signer], setup.plan.scenario.settings());
    Settings {
        interop_keys: signer.validators.iter().copied().collect(),
        batches: Some(!setup.plan.operators[signer.operator as usize].unsealed),
        min_batch: protocol.min_batch,
        announce_up_to: protocol.announce_up_to,
        ..Settings::default()
    }
}

/// Its hooks, but for the tap.
pub(super) fn hooks(setup: &Arc<Setup>, signer: usize, log: &SigningLog) -> Hooks {
    Hooks {
        disk: disk(setup.clone(), setup.plan.signers[signer].node, log.clone()).map(Into::into),
        observer: Some(log.clone().observer()),
        script: Some(script(setup.clone(), signer)),
        tap: None,
    }
}

fn script(setup: Arc<Setup>, signer: usize) -> Script {
    Arc::new(move |slot| {
        let plan = &setup.plan;
        let mut asks = plan.asks_at(plan.signers[signer].node, slot).into_iter();
        let ask = asks.find(|ask| ask.signer == signer).filter(|_| setup.has_votes(slot))?;
        let value = plan.dev_chain().value(&setup.spec, slot, ask.value as u32);
        Some(Turn { after: ask.after, value: Some(value), absent: ask.absent })
    })
}

/// A node whose disk has no fault to come uses the real one directly, as it would in production.
fn disk(setup: Arc<Setup>, me: u32, log: SigningLog) -> Option<FaultyDisk> {
    let of_the_disk = [FaultKind::PowerLoss, FaultKind::SlowDisk, FaultKind::FullDisk];
    let troubled = setup.plan.faults_of(me).any(|fault| of_the_disk.contains(&fault.kind));
    let state = move || {
        let condition = setup.plan.condition(me, setup.clock.elapsed().unwrap_or(Duration::MAX));
        DiskState { full: condition.disk_full, sync_delay: condition.sync_delay }
    };
    troubled.then(|| FaultyDisk::new(state).on_sync(move || log.write(Entry::Synced)))
}
