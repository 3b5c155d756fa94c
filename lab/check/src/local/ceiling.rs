//! Holds what a slot cost one node, as measured, to its stated ceilings.

use super::bench::Bench;
use crate::clause::Clause;
use crate::record::Cost;

/// Each life has a ceiling of its own, since a restarted node cannot know what it spent before.
pub(super) fn judge(bench: &mut Bench<'_>, cost: &Cost) {
    let (id, moments) = (bench.summary.node, bench.duties.moments);
    let node = bench.run.nodes.get(id as usize).filter(|_| bench.duties.is_honest(id, moments.end - 1));
    let Some(node) = node else { return };
    let lives = bench.lives.count_in(moments.whole()).max(1) as u64;
    bench.turn_to(moments.end, None);
    let work = node.ceiling.into_iter().flat_map(|ceiling| {
        [
            ("bytes_sent", cost.bytes_sent, ceiling.bytes_sent),
            ("frames_sent", cost.frames_sent, ceiling.frames_sent),
            ("signatures_checked", cost.signatures_checked, ceiling.signatures_checked),
        ]
    });
    for (what, spent, most) in work {
        require_under(bench, Clause::UnderCeiling, what, spent, most.saturating_mul(lives));
    }
    if let Some(most) = node.memory_ceiling {
        require_under(bench, Clause::UnderMemoryCeiling, "own_memory_bytes", cost.own_memory_bytes, most);
        // Other costs that are missing fail the run elsewhere.
        let is_measured = cost.own_memory_bytes.is_some() || cost.bytes_sent.is_none();
        bench.require(Clause::Complete, is_measured, || "its memory was not measured".to_owned());
    }
}

fn require_under(bench: &mut Bench<'_>, clause: Clause, what: &str, spent: Option<u64>, most: u64) {
    let Some(spent) = spent else { return };
    bench.require(clause, spent <= most, || format!("{what} is {spent}; its ceiling is {most}"));
    bench.summary.ceiling_used.push((what.to_owned(), spent as f32 / most.max(1) as f32));
}
