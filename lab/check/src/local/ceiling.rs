//! Holds what a slot cost one node, as measured, to the ceiling that its protocol states.

use super::bench::Bench;
use crate::clause::Clause;
use crate::record::Cost;

/// Each life has a ceiling of its own, since a restarted node cannot know what it spent before.
pub(super) fn judge(bench: &mut Bench<'_>, cost: &Cost) {
    let (node, moments) = (bench.summary.node, bench.duties.moments);
    let ceiling = bench.run.nodes.get(node as usize).and_then(|it| it.ceiling);
    let Some(ceiling) = ceiling.filter(|_| bench.duties.is_honest(node, moments.end - 1)) else { return };
    let lives = bench.lives.count_in(moments.whole()).max(1) as u64;
    bench.turn_to(moments.end, None);
    for (what, spent, most) in [
        ("bytes sent", cost.bytes_sent, ceiling.bytes_sent),
        ("frames sent", cost.frames_sent, ceiling.frames_sent),
        ("signatures checked", cost.signatures_checked, ceiling.signatures_checked),
    ] {
        let (Some(spent), most) = (spent, most.saturating_mul(lives)) else { continue };
        bench.require(Clause::UnderCeiling, spent <= most, || {
            format!("{spent} {what}; its ceiling is {most}")
        });
    }
}
