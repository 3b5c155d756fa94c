//! The busiest node and the worst slot, for each cost.

use std::collections::BTreeMap;

use serde::Serialize;

use super::figures::{Costs, MeanMax, SlotReport};

/// The node or slot with the highest mean.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Peak {
    /// A node's id, or a slot's number among the scored ones.
    pub(super) which: u64,
    pub(super) mean: f64,
}

/// By the cost's name in `per_node_slot`.
pub(super) type Peaks = BTreeMap<&'static str, Peak>;

const NAMES: [&str; 4] = ["bytes_sent", "frames_sent", "cpu_ms", "signatures_checked"];

pub(super) fn busiest_node(by_node: &[Costs]) -> Peaks {
    let costs =
        |it: &Costs| [it.bytes_sent, it.frames_sent, it.cpu_ms, it.signatures_checked].map(|it| it.figure());
    peaks((0..).zip(by_node.iter().map(costs)))
}

pub(super) fn worst_slot(slots: &[SlotReport]) -> Peaks {
    let costs = |it: &SlotReport| {
        Some((it.scored?, [it.bytes_sent, it.frames_sent, it.cpu_ms, it.signatures_checked]))
    };
    peaks(slots.iter().filter_map(costs))
}

fn peaks(candidates: impl Iterator<Item = (u64, [Option<MeanMax>; 4])>) -> Peaks {
    let mut peaks = Peaks::new();
    for (which, figures) in candidates {
        for (name, figure) in NAMES.into_iter().zip(figures) {
            if let Some(MeanMax { mean, .. }) =
                figure.filter(|it| peaks.get(name).is_none_or(|peak| it.mean > peak.mean))
            {
                peaks.insert(name, Peak { which, mean });
            }
        }
    }
    peaks
}
