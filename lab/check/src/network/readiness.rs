//! Whether a restarted node had caught up when it said that it was ready.
//!
//! It must hold each timely vote that all the nodes connected to it held when it started, or a third of a slot
//! before it spoke if that is later. Under attack no node can know whether it has heard all, so that is not judged.

use rustc_hash::FxHashMap;

use super::connected;
use crate::clause::{Clause, Finding, Verdicts};
use crate::record::{Fault, Micros, NodeId, Run, Runs};
use crate::summary::Holding;
use crate::timeline::Span;
use crate::{Duties, Summary};

pub(super) fn judge(
    run: &Run,
    faults: &[Fault],
    duties: &Duties,
    summaries: &[Summary],
    verdicts: &mut Verdicts,
) {
    let moments = duties.moments;
    if run.attacks.iter().any(|attack| Span::new(attack.from, attack.until).overlaps(moments.whole())) {
        return;
    }
    let mut groups_since = FxHashMap::default();
    for (node, readied) in summaries.iter().flat_map(|it| it.readied.iter().map(|readied| (it.node, readied)))
    {
        let since = readied.born.max(readied.at.saturating_sub(run.slot_length() / 3));
        // Summaries do not say when earlier votes came.
        if since < duties.quiet_until {
            continue;
        }
        let find = || connected::groups(faults, summaries, Span::new(readied.born, moments.end), None);
        let groups = groups_since.entry(readied.born).or_insert_with(find);
        let Some(group) = groups.iter().find(|group| group.binary_search(&node).is_ok()) else { continue };
        let is_steady = |other: &&Summary| other.node != node && other.is_up(moments.whole());
        let others: Vec<_> =
            group.iter().map(|&other| &summaries[other as usize]).filter(is_steady).collect();
        if others.is_empty() {
            continue;
        }
        for (index, lacks) in (0..).zip(&readied.lacks) {
            let holdings = others.iter().filter_map(|other| other.duties.get(index as usize));
            let Some(behind) = held_by_all(lacks.clone(), holdings, moments.offset(since)) else { continue };
            verdicts.judge(Clause::ReadyWhenCaughtUp, behind.is_empty(), || {
                finding(duties, node, index, [since, readied.at], &behind)
            });
        }
    }
}

/// Those of the `votes` that every one of these nodes held by then; `None` if their summaries leave that open.
fn held_by_all<'a>(
    mut votes: Runs,
    mut holdings: impl Iterator<Item = &'a Holding>,
    by: u32,
) -> Option<Runs> {
    let mut is_known = true;
    while !votes.is_empty()
        && let Some(holding) = holdings.next()
    {
        votes = votes.minus(&holding.lacks_at_end);
        for step in holding.steps.iter().filter(|step| step.at > by) {
            votes = votes.minus(&step.votes);
        }
        is_known &= !holding.lacks_steps;
    }
    (is_known || votes.is_empty()).then_some(votes)
}

fn finding(duties: &Duties, node: NodeId, committee: u32, times: [Micros; 2], behind: &Runs) -> Finding {
    let [since, at_ms] = times.map(|at| duties.moments.ms_into(at));
    let seats: Runs =
        behind.iter().map(|ticket| duties.committees[committee as usize].tickets.seat(ticket)).collect();
    let detail = format!(
        "said that it was ready, but lacked seats {seats:?}, which all others had held since {since} ms"
    );
    Finding {
        clause: Clause::ReadyWhenCaughtUp,
        node,
        slot: duties.slot(),
        committee: Some(committee),
        at_ms,
        detail,
    }
}
