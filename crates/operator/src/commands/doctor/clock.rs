//! The node's clock against its peers'. Delivery is promised only within 250 ms.

use super::api::Survey;
use super::finding::Finding;

const TOLERATED_MS: i64 = 250;
/// A node reports no skew until this many peers have told it their time, which takes this long at most.
const LEAST_PEERS: usize = 3;
const TIME_TO_ASK_MS: u64 = 10_000;
const FIX: &str = "turn on time synchronisation, as with `timedatectl set-ntp true`";

pub(super) fn check(own: &Survey, others: &[Survey]) -> Vec<Finding> {
    let (ahead, answering) = (own.about.clock_ahead_ms, own.peers.iter().filter(|it| it.answers()).count());
    let has_asked =
        own.about.running_ms >= TIME_TO_ASK_MS && answering >= own.possible_peers().clamp(1, LEAST_PEERS);
    let compared = others.iter().map(|other| {
        against(&other.api.url, own.clock_ms.0 - other.clock_ms.0, own.clock_ms.1 + other.clock_ms.1)
    });
    [by_peers(ahead, has_asked)].into_iter().chain(compared).collect()
}

/// The node's own estimate.
fn by_peers(ahead_ms: i64, has_asked: bool) -> Finding {
    let what = format!("it is {} its peers", offset(ahead_ms));
    match ahead_ms.abs() {
        0 if !has_asked => {
            Finding::skipped("too few peers have told the node their time so far; --peer compares with one")
        }
        ..=TOLERATED_MS => Finding::ok(what),
        _ => Finding::fail(what, FIX),
    }
}

fn against(url: &str, ahead_ms: i64, doubt_ms: i64) -> Finding {
    let what = format!("it is {} {url}, give or take {doubt_ms} ms", offset(ahead_ms));
    match ahead_ms.abs() {
        off if off - doubt_ms > TOLERATED_MS => Finding::fail(what, format!("on both machines, {FIX}")),
        off if off + doubt_ms > TOLERATED_MS => {
            Finding::warn(what, "ask again, or give a --peer that is nearer")
        }
        _ => Finding::ok(what),
    }
}

fn offset(ahead_ms: i64) -> String {
    format!("{} ms {}", ahead_ms.abs(), if ahead_ms < 0 { "behind" } else { "ahead of" })
}

#[cfg(test)]
mod tests {
    use super::super::finding::Level::{Fail, Ok, Skipped, Warn};
    use super::*;

    #[test]
    fn a_clock_is_called_right_or_wrong_only_when_that_is_known() {
        let estimates = [(0, false), (0, true), (-250, true), (-251, false), (600, true)];
        assert_eq!(
            estimates.map(|(ms, has_asked)| by_peers(ms, has_asked).level),
            [Skipped, Ok, Ok, Fail, Fail]
        );
        let readings = [(100, 50), (-230, 50), (280, 50), (-310, 50)];
        assert_eq!(readings.map(|(ms, doubt)| against("peer", ms, doubt).level), [Ok, Warn, Warn, Fail]);
    }
}
