//! What a block builder sees of one node in one slot, and whether the node refuses a vote that comes too late.
//!
//! The aggregates are read at two-thirds slot and just after the slot. Then a valid vote is posted, one that
//! they lack if there is any, and they are read once more, when the machine is quiet.

use std::sync::Arc;
use std::time::Duration;

use check::record::{Aggregate, Entry, Members};
use scenario::{FaultKind, Plan};
use types::Slot;

use super::duties::Duties;
use super::observed::Observed;
use super::probes;

/// How far into the next slot the first read after a slot comes.
const JUST_AFTER: Duration = Duration::from_millis(20);
/// The share of the next slot after which the second comes, and the same after the last slot of a run.
const WELL_AFTER: f64 = 0.8;
const WELL_AFTER_THE_LAST: f64 = 0.15;
/// A second read later than this share of the next slot might find the node killed, so a spare one comes at once.
const SAFELY_AFTER: f64 = 0.9;
/// How long the node's clock must stay past the slot's end, for two reads and the vote between them.
const READS_TAKE: Duration = Duration::from_millis(150);
/// A restarted node is owed votes from the first slot that begins this long after its process did.
const RESTART_GRACE: Duration = Duration::from_secs(2);

/// Reads the node at two-thirds slot, and returns how many votes it served.
pub(super) async fn at_the_deadline(node: Arc<Observed>, slot: Slot) -> Option<usize> {
    let plan = &node.setup.plan;
    node.setup.clock.sleep_until(deadline(plan, slot)).await;
    let aggregates = match node.read(slot).await {
        Some(aggregates) => aggregates,
        None => {
            node.setup.clock.sleep_until(second_chance(plan, node.id, slot)?).await;
            node.record(Entry::ReadAgain);
            node.read(slot).await?
        }
    };
    let votes = |aggregate: &Aggregate| match &aggregate.members {
        Members::Bits(bits) => bits.0.iter().map(|byte| byte.count_ones() as usize).sum::<usize>().max(1) - 1,
        Members::Seats(seats) => seats.len(),
    };
    Some(aggregates.iter().map(votes).sum())
}

fn deadline(plan: &Plan, slot: Slot) -> Duration {
    plan.slot_start(slot) + plan.slot_length() * 2 / 3
}

/// When to ask again a node that gave nothing at two-thirds slot, if it may have been right to.
///
/// A node that is catching up need not answer before its own clock shows that time. Only one that is not owed the slot's
/// votes has this excuse: it was paused after one-third slot, or has only just restarted.
fn second_chance(plan: &Plan, node: u32, slot: Slot) -> Option<Duration> {
    let (start, deadline) = (plan.slot_start(slot), deadline(plan, slot));
    let is_not_owed = plan.faults_of(node).filter(|it| it.from < deadline).any(|it| match it.kind {
        FaultKind::Pause => it.to > start + plan.slot_length() / 3,
        kind => kind.kills() && it.to + RESTART_GRACE > start,
    });
    let lag = lag(plan, node, deadline);
    (is_not_owed && !lag.is_zero() && lag < plan.slot_length() / 3).then_some(deadline + lag)
}

/// How far the node's clock is behind.
fn lag(plan: &Plan, node: u32, at: Duration) -> Duration {
    Duration::from_secs_f64((-plan.condition(node, at).skew_ms).max(0.0) / 1e3)
}

/// Does all that follows the slot's end.
pub(super) async fn after_the_end(node: Arc<Observed>, slot: Slot, duties: Arc<Duties>) {
    let (plan, clock) = (&node.setup.plan, node.setup.clock);
    let is_last = slot + 1 == plan.scored_slots().end;
    let end = plan.slot_start(slot + 1);
    clock.sleep_until(end - plan.slot_length().mul_f64(1.0 - WELL_AFTER)).await;
    let view = duties.view(slot).await;
    // Drawn now, while the machine is quiet, and not when a listener first needs it.
    duties.view(slot + 1).await;

    let first = once_over(plan, node.id, end, end + JUST_AFTER);
    let share = if is_last { WELL_AFTER_THE_LAST } else { WELL_AFTER };
    let second = once_over(plan, node.id, end, first + plan.slot_length().mul_f64(share));
    clock.sleep_until(first).await;
    if let Some(aggregates) = node.read(slot).await {
        probes::post_late_vote(&node, &view, &aggregates).await;
    }
    if second > end + plan.slot_length().mul_f64(SAFELY_AFTER) {
        node.read(slot).await;
    }
    clock.sleep_until(second).await;
    node.read(slot).await;
}

/// The first moment from `earliest` on around which the node's clock shows `end` or later, whatever its skews.
fn once_over(plan: &Plan, node: u32, end: Duration, earliest: Duration) -> Duration {
    const STEP: Duration = Duration::from_millis(1);
    let (mut moment, mut at) = (earliest, earliest - JUST_AFTER);
    while at <= moment + READS_TAKE {
        if at < end + lag(plan, node, at) {
            moment = at + STEP + JUST_AFTER;
        }
        at += STEP;
    }
    moment
}

#[cfg(test)]
mod tests {
    use scenario::Scenario;

    use super::*;

    /// When a slot that ends at 1,000 ms is first read, if the clock is so many ms behind from and for so many slots.
    fn first_read(skews: &[(u32, f64, f64)]) -> u128 {
        let mut text =
            "name = 't'\nwarmup_slots = 0\n[chain]\nslot_ms = 1000\n[operators]\nnodes = 1\n".to_owned();
        for (ms, at, length) in skews {
            text += &format!("[[fault]]\nkind = 'clock-skew'\nms = -{ms}\nat = {at}\nfor = {length}\n");
            text += "nodes = { ids = [0] }\n";
        }
        let end = Duration::from_secs(1);
        once_over(&Plan::new(Scenario::parse(&text).unwrap()), 0, end, end + JUST_AFTER).as_millis()
    }

    #[test]
    fn only_a_node_that_is_owed_nothing_is_asked_again_and_only_when_its_slow_clock_shows_two_thirds() {
        let again = |ms: i32, kind: &str, until: f64| {
            let text = format!(
                "name = 't'\nwarmup_slots = 0\nchain.slot_ms = 3000\noperators.nodes = 1\nfault = [\n\
                 {{ kind = 'clock-skew', at = 0, for = 9, ms = {ms}, nodes.ids = [0] }},\n\
                 {{ kind = '{kind}', at = 0, for = {until}, nodes.ids = [0] }}]"
            );
            second_chance(&Plan::new(Scenario::parse(&text).unwrap()), 0, Slot(1)).map(|it| it.as_millis())
        };
        assert_eq!([again(-70, "pause", 1.58), again(-70, "crash", 0.9)], [Some(5_070); 2]);
        assert_eq!([again(70, "pause", 1.58), again(-70, "pause", 1.3), again(-70, "crash", 0.3)], [None; 3]);
    }

    #[test]
    fn a_node_is_read_as_soon_as_its_clock_stays_past_the_slots_end() {
        assert_eq!(first_read(&[]), 1_020);
        assert_eq!(first_read(&[(200, 0.5, 2.0)]), 1_220);
        assert_eq!(first_read(&[(3_600_000, 0.5, 2.0)]), 2_520);
        // A step that is about to come is waited out, and a later one is not.
        assert_eq!(first_read(&[(2_000, 1.125, 4.0)]), 3_020);
        assert_eq!(first_read(&[(2_000, 1.5, 4.0)]), 1_020);
        // The second skew alone would not have mattered.
        assert_eq!(first_read(&[(2_000, 0.5, 4.0), (200, 2.0, 4.0)]), 3_220);
    }
}
