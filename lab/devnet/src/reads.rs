//! What a block builder sees of one node in one slot, and whether the node refuses a vote that comes too late.
//!
//! The aggregates are read at two-thirds slot and just after the slot. Then a valid vote is posted, one that
//! they lack if there is any, and they are read once more, when the machine is quiet.

use std::sync::Arc;
use std::time::Duration;

use check::record::{Aggregate, Members};
use scenario::FaultKind;
use types::Slot;

use super::duties::Duties;
use super::probes;
use super::witness::Witness;

/// How far into the next slot the first read after a slot comes.
const JUST_AFTER: Duration = Duration::from_millis(20);
/// The share of the next slot after which the second comes, and the same after the last slot of a run.
const WELL_AFTER: f64 = 0.8;
const WELL_AFTER_THE_LAST: f64 = 0.15;

/// Reads the node at two-thirds slot, and returns how many votes it served.
pub(super) async fn at_the_deadline(node: Arc<Witness>, slot: Slot) -> Option<usize> {
    let plan = &node.setup.plan;
    node.setup.clock.sleep_until(plan.slot_start(slot) + plan.slot_length() * 2 / 3).await;
    let aggregates = node.read(slot).await?;
    let votes = |aggregate: &Aggregate| match &aggregate.members {
        Members::Bits(bits) => bits.0.iter().map(|byte| byte.count_ones() as usize).sum::<usize>().max(1) - 1,
        Members::Seats(seats) => seats.len(),
    };
    Some(aggregates.iter().map(votes).sum())
}

/// Does all that follows the slot's end.
pub(super) async fn after_the_end(node: Arc<Witness>, slot: Slot, duties: Arc<Duties>) {
    let (plan, clock) = (&node.setup.plan, node.setup.clock);
    let is_last = slot + 1 == plan.scored_slots().end;
    let end = end_by_its_clock(&node, slot);
    clock.sleep_until(end - plan.slot_length().mul_f64(1.0 - WELL_AFTER)).await;
    let view = duties.view(slot).await;
    // Drawn now, while the machine is quiet, and not when a listener first needs it.
    duties.view(slot + 1).await;

    clock.sleep_until(end + JUST_AFTER).await;
    if let Some(aggregates) = node.read(slot).await {
        probes::post_late_vote(&node, &view, &aggregates).await;
    }
    let share = if is_last { WELL_AFTER_THE_LAST } else { WELL_AFTER };
    clock.sleep_until(end + JUST_AFTER + plan.slot_length().mul_f64(share)).await;
    node.read(slot).await;
}

/// The moment from which the slot is over both in truth and by the node's clock, whatever skew is to come.
fn end_by_its_clock(node: &Witness, slot: Slot) -> Duration {
    let plan = &node.setup.plan;
    let end = plan.slot_start(slot + 1);
    let lag = |ms: f64| Duration::from_secs_f64((-ms).max(0.0) / 1e3);
    let skews = plan.faults_of(node.id).filter(|fault| fault.kind == FaultKind::ClockSkew);
    let near = skews.filter(|fault| fault.from <= end + lag(fault.ms) + JUST_AFTER && fault.to >= end);
    // A clock that is hours behind is right again when its fault is over.
    let (lag, right_again) =
        near.fold((Duration::ZERO, end), |(sum, last), it| (sum + lag(it.ms), last.max(it.to)));
    (end + lag).min(right_again)
}
