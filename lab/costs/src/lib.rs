//! Measures the simulator's prices on this machine, by running the shipped code. It takes a minute or two, and the
//! machine should be doing nothing else.

mod clock;
mod core_fit;
mod frames;
mod record;
mod signatures;

use sim::Costs;

/// The prices, and lines that say how well they fit. `boot`, `pings`, `recording`, `unfairness` and `outside` are
/// not measured here, and stay as in the quiet set. It prices the first core on links, or the second over `datagrams`.
pub fn measure(datagrams: bool) -> anyhow::Result<(Costs, Vec<String>)> {
    let mut costs = if datagrams { Costs::default() } else { Costs::default().over_tcp() };
    let mut notes = signatures::measure(&mut costs)?;
    record::measure(&mut costs)?;
    frames::measure(&mut costs, datagrams)?;
    notes.extend(core_fit::measure(&mut costs, datagrams));
    Ok((costs, notes))
}

/// Only the prices of signatures and of preparing a slot, which takes seconds. The others stay as in the quiet set.
pub fn measure_signatures() -> anyhow::Result<(Costs, Vec<String>)> {
    let mut costs = Costs::default();
    let notes = signatures::measure(&mut costs)?;
    Ok((costs, notes))
}
