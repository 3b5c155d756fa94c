//! Whether the node or its network is short of CPU, and which peers the node shuns.
//!
//! One busy moment shows as lag for some slots, and an honest peer may be shunned. So either is a warning only while
//! votes are late or lost.

use super::api::Survey;
use super::finding::Finding;

/// With this much, a hop takes twice what the timetable plans for.
const MUCH_LAG_MS: u64 = 60;
const NAMED: usize = 5;

pub(super) fn check(own: &Survey) -> Vec<Finding> {
    let do_votes_suffer = own.slots.iter().any(|slot| slot.own_votes_late + slot.own_votes_failed > 0);
    let judge = |what: String, fix: Option<&str>| match fix.filter(|_| do_votes_suffer) {
        Some(fix) => Finding::warn(what, fix),
        None => Finding::ok(what),
    };
    let (ours, theirs, shunned) = (own.about.own_lag_ms, own.about.network_lag_ms, &own.about.shunned);
    let fix = match (ours, theirs) {
        (MUCH_LAG_MS.., _) => Some("give this node more CPU, or move other work off its machine"),
        (_, MUCH_LAG_MS..) => Some("most of its peers are short of CPU; tell their operators"),
        _ => None,
    };
    let lag =
        format!("slow signature checks add {ours} ms to a hop here, and {theirs} ms at most of its peers");
    let mut findings = vec![judge(lag, fix)];
    if !shunned.is_empty() {
        let named = Vec::from_iter(shunned.iter().take(NAMED).map(|node| format!("node {node}"))).join(", ");
        let more = if shunned.len() > NAMED { ", and more" } else { "" };
        findings.push(judge(
            format!("it shuns {} of its peers for keeping votes from it: {named}{more}", shunned.len()),
            Some("others stand in for a few; if the same ones are shunned for hours, tell their operators"),
        ));
    }
    findings
}
