//! What one step of the signing record costs, in a real file.

use std::time::Duration;

use rustix::time::ClockId;
use signer::{Changes, FileStore, Row, Store};
use sim::Costs;
use types::Slot;

use crate::clock::used;

const STEPS: u32 = 200;
/// A slot's seals for some hundreds of keys.
const ROW_BYTES: usize = 2000;

pub(crate) fn measure(costs: &mut Costs) -> anyhow::Result<()> {
    // Beside the build, since the temporary folder may be in memory.
    let folder = tempfile::tempdir_in(".")?;
    let mut store = FileStore::lock(folder.path())?;
    let (start, mut waited) = (used(ClockId::ProcessCPUTime), Duration::ZERO);
    for slot in Slot::range(Slot(0)..Slot(STEPS.into())) {
        let changes = Changes { rows: vec![(Row::Seals(slot), vec![1; ROW_BYTES])], drop_before: None };
        waited += store.write(changes, &mut || false)?;
    }
    costs.record = (used(ClockId::ProcessCPUTime) - start) / f64::from(STEPS);
    costs.sync = (waited / STEPS).as_secs_f64() * 1e6;
    Ok(())
}
