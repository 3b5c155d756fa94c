//! Measures the simulator's prices on this machine, by running the shipped code. It takes a minute or two, and the
//! machine should be doing nothing else.

mod clock;
mod core_fit;
mod frames;
mod record;
mod signatures;

use sim::Costs;

/// The prices, and lines that say how well they fit. `boot`, `recording`, `unfairness` and `outside` are
/// not measured here, and stay as in the quiet set.
pub fn measure() -> anyhow::Result<(Costs, Vec<String>)> {
    let mut costs = Costs::default();
    let mut notes = signatures::measure(&mut costs)?;
    record::measure(&mut costs)?;
    frames::measure(&mut costs)?;
    notes.extend(core_fit::measure(&mut costs));
    Ok((costs, notes))
}

/// Only the prices of signatures and of preparing a slot, which takes seconds. The others stay as in the quiet set.
pub fn measure_signatures() -> anyhow::Result<(Costs, Vec<String>)> {
    let mut costs = Costs::default();
    let notes = signatures::measure(&mut costs)?;
    Ok((costs, notes))
}
