//! The node's clock against its peers'. Delivery is promised only within 250 ms.

use super::api::Survey;
use super::finding::Finding;

const TOLERATED_MS: i64 = 250;
/// A node reports no skew until this many peers have told it their time, which takes this long at most.
const WITNESSES: usize = 3;
const TIME_TO_ASK_MS: u64 = 10_000;
const FIX: &str = "turn on time synchronisation, as with `timedatectl set-ntp true`";

pub(super) fn check(own: &Survey, others: &[Survey]) -> Vec<Finding> {
    let (ahead, answering) = (own.about.clock_ahead_ms, own.peers.iter().filter(|it| it.answers()).count());
    let has_asked =
        own.about.running_ms >= TIME_TO_ASK_MS && answering >= own.possible_peers().clamp(1, WITNESSES);
    let what = format!("it is {} its peers", offset(ahead));
    let by_peers = match ahead.abs() {
        0 if !has_asked => {
            Finding::skipped("too few peers have told the node their time so far; --peer compares with one")
        }
        ..=TOLERATED_MS => Finding::ok(what),
        _ => Finding::fail(what, FIX),
    };
    let against = |other: &Survey| {
        let (ahead, doubt) = (own.clock_ms.0 - other.clock_ms.0, own.clock_ms.1 + other.clock_ms.1);
        let what = format!("it is {} {}, give or take {doubt} ms", offset(ahead), other.api.url);
        match ahead.abs() {
            off if off - doubt > TOLERATED_MS => Finding::fail(what, format!("on both machines, {FIX}")),
            off if off + doubt > TOLERATED_MS => {
                Finding::warn(what, "ask again, or give a --peer that is nearer")
            }
            _ => Finding::ok(what),
        }
    };
    [by_peers].into_iter().chain(others.iter().map(against)).collect()
}

fn offset(ahead_ms: i64) -> String {
    format!("{} ms {}", ahead_ms.abs(), if ahead_ms < 0 { "behind" } else { "ahead of" })
}
