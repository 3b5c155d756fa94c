//! What clients saw of one node, judged on its own and held against the node's trace.

use super::bench::Bench;
use super::intake::{Intake, LAG};
use crate::clause::Clause;
use crate::record::{
    Aggregate, Fault, FaultKind, Form, Members, Micros, Mode, Reading, Runs, Signature, Source, Submission,
};
use crate::summary::Sample;
use crate::timeline::{MS, RESTART_GRACE, Span};

/// One node and slot in this many gives a sample.
const SAMPLE_EVERY: u64 = 8;
/// Long enough for a client to read a node twice.
const TIME_TO_READ: Micros = 250 * MS;
/// A node gives a reader what is not saved yet only once it has waited this long for its disk.
const DISK_PATIENCE: Micros = 100 * MS;

/// A reading, as seats and a signature for each committee and value.
struct Served {
    sent: Micros,
    replied: Micros,
    /// Which life answered, unless the node was started again meanwhile.
    life: Option<usize>,
    over: bool,
    sums: Vec<Vec<(Runs, Signature)>>,
    /// Those listed beside them, each with its committee and value.
    overlapping: Vec<(u32, usize, Runs)>,
}

impl Served {
    fn is_empty(&self) -> bool {
        self.sums.iter().flatten().all(|(seats, _)| seats.is_empty())
    }

    fn beside(&self, committee: u32, value: usize) -> impl Iterator<Item = &Runs> {
        self.overlapping.iter().filter(move |it| (it.0, it.1) == (committee, value)).map(|it| &it.2)
    }

    /// The seats in the best aggregate or beside it.
    fn listed(&self, committee: u32, value: usize) -> Runs {
        let best = self.sums[committee as usize][value].0.clone();
        self.beside(committee, value).fold(best, |all, seats| all.union(seats))
    }
}

/// Judges the API's reply to a message for a slot that was over by then, and says whether it was.
pub(super) fn judge_if_over(bench: &mut Bench<'_>, submission: &Submission) -> bool {
    let over = bench.clock_passed(bench.run.moments(submission.slot).end, bench.at);
    if let (true, Some(status)) = (over, submission.status) {
        let refused = (400..500).contains(&status) && !submission.error.trim().is_empty();
        let detail = || {
            format!("replied {status} {:?} to a vote for ended slot {}", submission.error, submission.slot)
        };
        bench.require(Clause::OverRefused, refused, detail);
    } else if over {
        // Silence must not pass for a refusal. A connection that failed at once may be the client's fault.
        let waited = Span::new(bench.at, submission.replied);
        let hung = waited.until >= waited.from + bench.run.slot_length() / 2 && is_serving(bench, waited);
        let detail = || format!("never replied to a vote for ended slot {}", submission.slot);
        bench.require(Clause::Complete, !hung, detail);
    }
    over
}

pub(super) fn judge_submission<'a>(
    bench: &mut Bench<'_>,
    intake: &mut Intake<'a>,
    submission: &'a Submission,
) {
    let Submission { committee, message, .. } = submission;
    if judge_if_over(bench, submission) {
        return;
    }
    // Whatever the reply, a valid message has arrived. A node cannot escape that by giving none.
    if submission.status.is_some() || is_serving(bench, Span::new(bench.at, bench.at + LAG)) {
        intake.arrived(bench, Source::Api, message);
    }
    let Some(status) = submission.status else { return };
    let taken = (200..300).contains(&status);
    if matches!(message.form, Form::Batch(_))
        && !bench.duties.committees[*committee as usize].in_one_subtree(&message.members)
    {
        let detail = || {
            format!("replied {status} to a batch of seats {:?}, which have different homes", message.members)
        };
        bench.require(Clause::BatchInOneSubtree, !taken, detail);
    } else if !bench.is_valid_source_message(*committee, message) {
        require_refused(bench, intake, submission, status);
    } else if taken {
        intake.promised(bench, Source::Api, message);
    }
}

/// A message whose votes are all counted already costs no check, so the API may call even a forged one a success.
fn require_refused(bench: &mut Bench<'_>, intake: &Intake<'_>, submission: &Submission, status: u16) {
    let Submission { message, replied, .. } = submission;
    let held = intake.held(Span::new(0, replied.saturating_add(1)));
    let value = bench.duties.value_named(&message.value);
    let is_counted = value.is_some_and(|value| message.members.is_subset(&held[value]));
    if !is_counted && !bench.lives.killed_in(Span::new(bench.at, replied.saturating_add(LAG))) {
        let detail = || format!("replied {status} to an invalid message of seats {:?}", message.members);
        bench.require(Clause::InvalidRefused, status >= 400, detail);
    }
}

/// Whether it was up all through `span`. A node that has only just started may not be listening yet.
fn is_serving(bench: &Bench<'_>, span: Span) -> bool {
    bench.is_up(span) && bench.lives.started(span.until).is_some_and(|born| born + RESTART_GRACE <= span.from)
}

pub(super) fn judge_readings(
    bench: &mut Bench<'_>,
    intakes: &mut [Intake<'_>],
    readings: &[(Micros, Box<Reading>)],
) {
    let mut all: Vec<Served> = Vec::new();
    for (sent, reading) in readings {
        let served = decode(bench, *sent, reading, all.last());
        hold_against_trace(bench, intakes, &served);
        if let Some(earlier) = all.last().filter(|it| it.life.is_some() && it.life == served.life) {
            compare(bench, earlier, &served);
        }
        all.iter().for_each(|earlier| compare_lives(bench, earlier, &served));
        all.push(served);
    }
    bench.summary.sample = all.last().and_then(|last| sample(bench, last));
    all.last().into_iter().for_each(|last| require_reading_after_restart(bench, last));
    require_all_readings(bench, readings);
}

/// Verifies a reading's aggregates, except those that the reading before had too.
fn decode(bench: &mut Bench<'_>, sent: Micros, reading: &Reading, earlier: Option<&Served>) -> Served {
    let duties = bench.duties;
    let mut sums =
        vec![vec![(Runs::default(), Signature::default()); duties.values().len()]; duties.committees.len()];
    for aggregate in &reading.aggregates {
        let index = aggregate.committee as usize;
        let Some(members) = seats_in(bench, sent, aggregate) else { continue };
        let (value, sum) = (duties.value_saying(&aggregate.data), (members, aggregate.signature));
        if sum.0.is_empty()
            || earlier.zip(value).is_none_or(|(earlier, value)| earlier.sums[index][value] != sum)
        {
            bench.require_sum("served", aggregate.committee, value, &sum.0, &sum.1);
        }
        if let Some(value) = value {
            let twice = !std::mem::replace(&mut sums[index][value], sum).0.is_empty();
            if twice {
                bench.require(Clause::ServedIsAccepted, false, || {
                    format!("served two aggregates for value {value}")
                });
            }
        }
    }
    let mut overlapping = Vec::new();
    for aggregate in &reading.overlapping {
        let Some(members) = seats_in(bench, sent, aggregate) else { continue };
        let value = duties.value_saying(&aggregate.data);
        bench.require_sum("served", aggregate.committee, value, &members, &aggregate.signature);
        overlapping.extend(value.map(|value| (aggregate.committee, value, members)));
    }
    let life = Some(bench.lives.life_at(sent)).filter(|&life| life == bench.lives.life_at(reading.replied));
    let over = bench.clock_passed(duties.moments.end, sent);
    Served { sent, replied: reading.replied, life, over, sums, overlapping }
}

fn seats_in(bench: &mut Bench<'_>, sent: Micros, aggregate: &Aggregate) -> Option<Runs> {
    bench.turn_to(sent, Some(aggregate.committee));
    let committee = bench.duties.committees.get(aggregate.committee as usize);
    let members = committee.and_then(|committee| match &aggregate.members {
        Members::Bits(bits) => committee.seats(bits),
        Members::Seats(seats) => Some(seats.clone()),
    });
    if members.is_none() {
        bench.require(Clause::Verifies, false, || "served a bitlist that fits no committee".to_owned());
    }
    members
}

fn hold_against_trace(bench: &mut Bench<'_>, intakes: &mut [Intake<'_>], served: &Served) {
    let moments = bench.duties.moments;
    let born = bench.lives.started(served.sent).unwrap_or(0);
    if served.life.is_none() || born >= moments.end {
        return;
    }
    // A paused node could not publish what it had just accepted.
    let lag =
        if bench.is_up(Span::new(served.sent.saturating_sub(LAG), served.sent)) { LAG } else { Micros::MAX };
    let trace_is_whole = !bench.lives.killed_in(Span::new(served.sent, served.replied + LAG));
    let shows_deadline = served.sent >= moments.deadline && born <= moments.third;
    for ((committee, intake), sums) in (0..).zip(intakes).zip(&served.sums) {
        bench.turn_to(served.sent, Some(committee));
        let least = intake.held(Span::new(born, served.sent.saturating_sub(lag)));
        let most = intake.held(Span::new(born, served.replied + 1));
        let earlier = intake.held(Span::new(0, born));
        for (value, (best, _)) in sums.iter().enumerate() {
            // Only what an earlier life served can keep a sum out of the best aggregate, by overlapping it in part.
            for other in served.beside(committee, value) {
                let in_part = best.intersects(other) && !best.is_subset(other) && !other.is_subset(best);
                bench.require(Clause::ServedIsAccepted, in_part && best.intersects(&earlier[value]), || {
                    format!("value {value}: listed seats {other:?} apart from {best:?} without cause")
                });
            }
            let seats = served.listed(committee, value);
            let hidden = least[value].minus(&seats);
            let invented = if trace_is_whole {
                seats.minus(&most[value]).minus(&earlier[value])
            } else {
                Runs::default()
            };
            let detail = || {
                format!(
                    "value {value}: accepted but not served {hidden:?}; served but not accepted {invented:?}"
                )
            };
            bench.require(Clause::ServedIsAccepted, hidden.is_empty() && invented.is_empty(), detail);
        }
        if shows_deadline {
            let tickets = &bench.duties.committees[committee as usize].tickets;
            let shown: Vec<_> = sums.iter().map(|sum| sum.0.clone()).collect();
            intake.not_served.add(&tickets.all.minus(&tickets.of_each(&shown)));
        }
    }
}

fn compare(bench: &mut Bench<'_>, earlier: &Served, later: &Served) {
    // Of two requests that were under way at once, either may have been answered first.
    if later.sent < earlier.replied && !earlier.over {
        return;
    }
    for ((committee, before), after) in (0..).zip(&earlier.sums).zip(&later.sums) {
        bench.turn_to(later.sent, Some(committee));
        for (value, (before, after)) in before.iter().zip(after).enumerate() {
            let unlisted = earlier.listed(committee, value).minus(&later.listed(committee, value));
            let lost = before.0.minus(&after.0).union(&unlisted);
            bench.require(Clause::NeverShrinks, lost.is_empty(), || {
                format!("value {value} lost seats {lost:?}")
            });
            if earlier.over {
                let detail = || {
                    format!(
                        "value {value} went from seats {:?} to {:?} after the slot's end",
                        earlier.listed(committee, value),
                        later.listed(committee, value)
                    )
                };
                let same_beside = earlier.beside(committee, value).eq(later.beside(committee, value));
                bench.require(Clause::OverFrozen, before == after && same_beside, detail);
            }
        }
    }
}

/// Whether what a reading showed must still be on the node's disk by then. Simulated nodes have none for aggregates.
fn is_saved(bench: &Bench<'_>, served: &Served, until: Micros) -> bool {
    let may_lose_it = |fault: &Fault| {
        let fails_disk = matches!(fault.kind, FaultKind::FullDisk | FaultKind::SlowDisk { .. });
        (fails_disk || fault.kind.loses_disk() || (fault.from_outside && fault.kind.kills()))
            && fault.span().overlaps(Span::new(bench.duties.moments.start, until))
            && fault.nodes.contains(&bench.summary.node)
    };
    bench.run.mode == Mode::Processes
        && served.replied < served.sent + DISK_PATIENCE
        && !bench.run.faults.iter().any(may_lose_it)
}

fn compare_lives(bench: &mut Bench<'_>, earlier: &Served, later: &Served) {
    let is_restarted = earlier.life.zip(later.life).is_some_and(|(earlier, later)| earlier < later);
    if !is_restarted || !is_saved(bench, earlier, later.replied) {
        return;
    }
    // One that is starting, or whose clock is out, may say that it does not know the slot.
    let may_not_know = !is_serving(bench, Span::new(later.sent, later.replied))
        || bench.troubles.has_wrong_clock(Span::new(earlier.sent, later.replied));
    if may_not_know && later.is_empty() {
        return;
    }
    for (committee, sums) in (0..).zip(&earlier.sums) {
        bench.turn_to(later.sent, Some(committee));
        for value in (0..sums.len()).filter(|value| !sums[*value].0.is_empty()) {
            let lost = earlier.listed(committee, value).minus(&later.listed(committee, value));
            bench.require(Clause::OutlivesRestart, lost.is_empty(), || {
                format!("value {value} lost seats {lost:?}, which an earlier life had served")
            });
        }
    }
}

/// A node that has forgotten the whole slot gives an error, and so no reading. It is asked in the next slot's last quarter.
/// One that had served only the running slot may be right to refuse, since it must not give a part as the result.
fn require_reading_after_restart(bench: &mut Bench<'_>, last: &Served) {
    let (end, length) = (bench.duties.moments.end, bench.run.slot_length());
    let asked = Span::new(end + length * 3 / 4, end + length);
    let is_skew = |(_, kind): (Span, &FaultKind)| matches!(kind, FaultKind::ClockSkew { .. });
    let is_due = last.over
        && last.life.is_some_and(|life| life < bench.lives.life_at(asked.from))
        && bench.summary.slot < bench.run.last_slot()
        && is_serving(bench, asked)
        && !bench.troubles.during(Span::new(last.sent, asked.until)).any(is_skew);
    if is_due && is_saved(bench, last, asked.until) {
        bench.turn_to(asked.from, None);
        bench.require(Clause::OutlivesRestart, last.is_empty(), || {
            "gave no aggregates of an ended slot that an earlier life had served".to_owned()
        });
    }
}

fn require_all_readings(bench: &mut Bench<'_>, readings: &[(Micros, Box<Reading>)]) {
    let (moments, length) = (bench.duties.moments, bench.run.slot_length());
    bench.turn_to(moments.deadline, None);
    // A node whose clock has leapt over the deadline does not know the slot, and must say so. A leap before the slot's
    // start matters only if it went past one third.
    let may_refuse = bench.troubles.may_have_leapt(Span::new(moments.start, moments.deadline), length / 3);
    if is_serving(bench, Span::new(moments.deadline - LAG.min(length / 3), moments.end)) && !may_refuse {
        let around = Span::new(moments.deadline - 2 * MS, moments.end);
        let read = readings.iter().any(|(sent, _)| around.contains(*sent));
        bench
            .require(Clause::Complete, read, || "its aggregates were not read at two-thirds slot".to_owned());
    }
    bench.turn_to(moments.end, None);
    // A clock that is set back may keep the slot open for longer than the node lives.
    let readable = bench.troubles.stays_past(moments.end, TIME_TO_READ).unwrap_or(Micros::MAX);
    let until = readable.saturating_add(TIME_TO_READ).max(moments.end + length);
    if is_serving(bench, Span::new(moments.deadline, until)) && !bench.summary.below_minimum {
        let reads = readings.iter().filter(|(sent, _)| bench.clock_passed(moments.end, *sent)).count();
        bench.require(Clause::Complete, reads >= 2, || {
            format!("its aggregates were read {reads} times after the slot, not twice")
        });
    }
}

fn sample(bench: &Bench<'_>, served: &Served) -> Option<Sample> {
    let turn = u64::from(bench.summary.node) + bench.summary.slot;
    let committee = (turn / SAMPLE_EVERY).checked_rem(served.sums.len() as u64)?;
    let (value, (members, signature)) =
        (0..).zip(&served.sums[committee as usize]).find(|(_, sum)| !sum.0.is_empty())?;
    let sample =
        || Sample { committee: committee as u32, value, members: members.clone(), signature: *signature };
    turn.is_multiple_of(SAMPLE_EVERY).then(sample)
}
