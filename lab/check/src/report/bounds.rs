//! Which figures are only bounds, because the hosts' summaries gave up detail.

use std::collections::BTreeMap;

use serde::Serialize;

use super::settle::{Settle, time};
use crate::waits::Waits;

/// "at most" or "at least", by the figure's path in the report. A figure that is not here is exact.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Bounds(BTreeMap<&'static str, &'static str>);

/// What is in doubt of one slot or of all.
#[derive(Default)]
pub(super) struct Doubts {
    /// The least that each settle time may be, and that of the slowest builder.
    pub(super) settled: Vec<u32>,
    pub(super) slowest_builder: Option<u32>,
    pub(super) misses: bool,
    pub(super) coverage: bool,
    pub(super) excuses: bool,
}

impl Doubts {
    pub(super) fn add(&mut self, more: &Self) {
        self.settled.extend(&more.settled);
        self.slowest_builder = self.slowest_builder.max(more.slowest_builder);
        self.misses |= more.misses;
        self.coverage |= more.coverage;
        self.excuses |= more.excuses;
    }

    /// `misses` is the path under which they are counted.
    pub(super) fn bounds(mut self, settle: &Settle, waits: &Waits, misses: &'static str) -> Bounds {
        let least = Settle::of(&mut self.settled, self.slowest_builder, settle.tried);
        let is_rounded = |hundredths| waits.is_coarse && waits.percentile(hundredths).is_some();
        let figures = [
            ("settle_ms.p50", least.p50 != settle.p50, "at most"),
            ("settle_ms.p99", least.p99 != settle.p99, "at most"),
            ("settle_ms.max", least.max != settle.max, "at most"),
            ("settle_ms.builders_max", least.builders_max != settle.builders_max, "at most"),
            ("settle_ms.never", least.never != settle.never, "at most"),
            ("wait_ms.p50", is_rounded(50), "at most"),
            ("wait_ms.p99", is_rounded(99), "at most"),
            (misses, self.misses, "at most"),
            ("slot_end_coverage", self.coverage, "at least"),
            ("not_owed", self.excuses, "at least"),
        ];
        Bounds(figures.into_iter().filter(|it| it.1).map(|(path, _, words)| (path, words)).collect())
    }
}

impl Bounds {
    /// A figure as it is printed.
    pub(super) fn show(&self, path: &str, figure: impl std::fmt::Display) -> String {
        self.0.get(path).map_or_else(|| figure.to_string(), |words| format!("{words} {figure}"))
    }

    /// Median, p99, longest and the builders' longest.
    pub(super) fn show_settle(&self, settle: &Settle) -> [String; 4] {
        [("p50", settle.p50), ("p99", settle.p99), ("max", settle.max), ("builders_max", settle.builders_max)]
            .map(|(name, ms)| {
                if settle.tried { self.show(&format!("settle_ms.{name}"), time(ms)) } else { "-".to_owned() }
            })
    }
}
