//! What the report's charts need beyond its figures.

use super::figures::{Costs, Figures, MeanMax};
use super::settle::NEVER;

pub(super) const BINS: usize = 60;

/// What the charts show, beyond the figures in `report.json`.
#[derive(Debug)]
pub(super) struct Plots {
    pub(super) lacking: Vec<MeanMax>,
    pub(super) settle_bin_ms: f64,
    pub(super) settle_counts: Vec<usize>,
    pub(super) costs_by_node: Vec<Costs>,
}

impl Plots {
    pub(super) fn new(figures: &Figures) -> Self {
        let settled = figures
            .settled
            .iter()
            .filter(|&&settled| settled != NEVER)
            .map(|&settled| f64::from(settled) / 1e3);
        let settle_bin_ms = (settled.clone().fold(0.0, f64::max) * 1.05 / BINS as f64).floor() + 1.0;
        let mut settle_counts = vec![0; BINS];
        settled.for_each(|ms| settle_counts[(ms / settle_bin_ms) as usize] += 1);
        let lacking = figures.lacking.iter().filter_map(|gauge| gauge.figure()).collect();
        Self { lacking, settle_bin_ms, settle_counts, costs_by_node: figures.costs_by_node.clone() }
    }
}
