//! The prices of the core's own steps, fitted to the time that the core really takes in some simulated runs.

use scenario::Scenario;
use sim::{CoreWork, Costs, Options, simulate, suites};

/// Between them they make the core do all that it can be made to.
const CASES: [&str; 7] = [
    "healthy/all",
    "attack/overlap",
    "attack/junk",
    "attack/censor",
    "attack/harvest",
    "moment-partition/1350ms",
    "moment-crash/1350ms",
];
const NODES: u32 = 128;
const SWEEPS_OF_THE_FIT: usize = 20_000;

/// One node's work in one run, and the microseconds that it took.
type Sample = (CoreWork, f64);

pub(crate) fn measure(costs: &mut Costs) -> Vec<String> {
    let cases = suites::sweeps(1).into_iter().filter(|case| CASES.contains(&case.name.as_str()));
    let runs: Vec<_> = cases.map(|case| (case.name.clone(), samples(case, costs))).collect();
    [costs.turn, costs.input, costs.accept, costs.output, costs.set, costs.bitset, costs.word] =
        fit(&Vec::from_iter(runs.iter().flat_map(|(_, samples)| samples)));
    let note = |(name, samples): &(String, Vec<Sample>)| {
        let charged: f64 = samples.iter().map(|(work, _)| work.price_of_steps(costs)).sum();
        let took: f64 = samples.iter().map(|(_, took)| took).sum();
        format!(
            "{name}: a core took {:.0} ms, and is charged {:.0}%",
            took / samples.len() as f64 / 1e3,
            100.0 * charged / took
        )
    };
    runs.iter().map(note).collect()
}

fn samples(mut case: Scenario, costs: &Costs) -> Vec<Sample> {
    // Fewer nodes, with committees of the same size.
    case.operators.nodes = NODES;
    let finished = simulate(case, Options { costs: costs.clone(), ..Options::default() }, |_| {});
    let times = finished.core_times.into_iter().filter(|(_, took)| !took.is_zero());
    times.map(|(work, took)| (work, took.as_secs_f64() * 1e6)).collect()
}

/// The prices, none below zero, with the least squared relative error: by coordinate descent.
fn fit(samples: &[&Sample]) -> [f64; 7] {
    let rows: Vec<[f64; 7]> =
        samples.iter().map(|(work, took)| work.steps.map(|count| count / took)).collect();
    let (mut prices, mut errors) = ([0.0f64; 7], vec![1.0; rows.len()]);
    for step in (0..prices.len()).cycle().take(SWEEPS_OF_THE_FIT * prices.len()) {
        let along: f64 = rows.iter().zip(&errors).map(|(row, error)| row[step] * error).sum();
        let size: f64 = rows.iter().map(|row| row[step] * row[step]).sum();
        let change = (along / size.max(f64::MIN_POSITIVE)).max(-prices[step]);
        prices[step] += change;
        errors.iter_mut().zip(&rows).for_each(|(error, row)| *error -= change * row[step]);
    }
    prices
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fit_finds_the_prices_that_made_the_times() {
        let prices = [3.0, 0.0, 1.5, 0.2, 0.01, 0.1, 0.002];
        let sample = |seed: u32| {
            let steps = std::array::from_fn(|step| f64::from((seed * 7919) % (11 + 6 * step as u32) + 1));
            let took = steps.iter().zip(prices).map(|(count, price): (&f64, f64)| count * price).sum();
            (CoreWork { steps, ..CoreWork::default() }, took)
        };
        let samples: Vec<Sample> = (0..40).map(sample).collect();
        let fitted = fit(&Vec::from_iter(&samples));
        assert!(fitted.iter().zip(prices).all(|(fitted, price)| (fitted - price).abs() < 1e-4), "{fitted:?}");
    }
}
