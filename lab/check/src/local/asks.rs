//! Whether a node's signers voted when they were asked to, or were right to refuse.

use super::bench::Bench;
use super::signing::History;
use crate::clause::Clause;
use crate::record::{FaultKind, Micros, Runs, Signable, Signing, SigningStep};
use crate::summary::Ask;
use crate::timeline::{MS, RESTART_GRACE, Span};

/// A starting signer must allow for two clocks that are each 250 ms off, so it may bar this far ahead.
const BAR_AHEAD: Micros = 500 * MS;

/// When this node's ballots were put to its signer, and which refusals were right.
pub(super) fn judge(
    bench: &mut Bench<'_>,
    history: &History,
    signings: &[(Micros, Box<Signing>)],
) -> Vec<Ask> {
    let (duties, node) = (bench.duties, bench.summary.node);
    let moments = duties.moments;
    let ballots = (0..).zip(&duties.plan.ballots).zip(&duties.voters);
    let mut asks = Vec::new();
    for ((index, ballot), voters) in
        ballots.filter(|((_, ballot), voters)| ballot.node == node && !voters.is_empty())
    {
        let Some(value) = duties.values().get(ballot.value as usize) else { continue };
        // A signer that restarts is asked again, and it is the life which was asked last that refuses.
        let (mut first, mut last) = (None, None);
        let (mut asked, mut excused, mut released) = (Runs::default(), Runs::default(), Runs::default());
        for (at, signing) in signings {
            if signing.what != Signable::Vote(value.data) || !signing.validators.intersects(voters) {
                continue;
            }
            match signing.step {
                SigningStep::Asked => {
                    first.get_or_insert(*at);
                    last = Some(*at);
                    asked.add(&signing.validators);
                }
                SigningStep::Refused(_)
                    if may_refuse(bench, history, voters, Span::new(last.unwrap_or(*at), *at + 1)) =>
                {
                    excused.add(&signing.validators);
                }
                SigningStep::Refused(_) => {
                    let bound = history.bound_by_early_request(&value.data, moments.start);
                    excused.add(&signing.validators.intersection(&bound));
                }
                SigningStep::Released(_) => released.add(&signing.validators),
            }
        }
        let steady = Span::new(moments.start.saturating_sub(RESTART_GRACE), moments.end);
        if ballot.at <= moments.three_quarters && bench.is_up(steady) && !bench.summary.below_minimum {
            let unasked = voters.minus(&asked);
            bench.turn_to(ballot.at, None);
            let detail = || format!("no record shows that validators {unasked:?} were asked to vote");
            bench.require(Clause::Complete, unasked.is_empty(), detail);
        }
        // A signer that is behind gets to a request late, which is no excuse. It was made when the plan says.
        let due = bench.troubles.stays_past(ballot.at, 0).zip(first).map(|(due, first)| due.min(first));
        let due = due.filter(|_| was_running(bench, first.unwrap_or(moments.end)));
        let was_in_time = due.filter(|&at| has_time_to_vote(bench, at, 1 + is_taken_unawares(bench) as u64));
        if let Some(at) = last.filter(|&at| has_time_to_vote(bench, at, 1)).or(was_in_time) {
            let silent = asked.intersection(voters).minus(&released).minus(&excused);
            bench.turn_to(at, None);
            let detail = || format!("validators {silent:?} neither voted nor were right to refuse");
            bench.require(Clause::VotesWhenAsked, silent.is_empty(), detail);
        }
        asks.extend(due.or(first).map(|at| Ask { ballot: index, at: moments.offset(at), excused }));
    }
    asks
}

/// How much longer a sync may take in this span.
fn sync_delay(bench: &Bench<'_>, span: Span) -> Micros {
    let delay =
        |(_, kind): (Span, &FaultKind)| if let FaultKind::SlowDisk { ms } = kind { ms * MS } else { 0 };
    bench.troubles.during(span).map(delay).sum()
}

/// Whether the node was up until then, since long enough before the slot for its signer to have opened its record.
fn was_running(bench: &Bench<'_>, until: Micros) -> bool {
    /// The database's own, and one for new keys.
    const SYNCS_TO_OPEN: u64 = 8;
    let (start, born) = (bench.duties.moments.start, bench.lives.started(until).unwrap_or(0));
    let opening = RESTART_GRACE + SYNCS_TO_OPEN * sync_delay(bench, Span::new(born, born + RESTART_GRACE));
    bench.is_up(Span::new(start.saturating_sub(opening), until))
}

/// Whether the disk grew slow too lately for the signer to know, so that a sync for seals may be under way.
fn is_taken_unawares(bench: &Bench<'_>) -> bool {
    let moments = bench.duties.moments;
    let before = moments.start.saturating_sub(moments.end - moments.start);
    sync_delay(bench, Span::new(before, moments.end)) > sync_delay(bench, Span::new(before, before + 1))
}

/// Whether a signer that was asked then had the rest of the slot for so many syncs, on a machine that was fit for it.
fn has_time_to_vote(bench: &Bench<'_>, asked_at: Micros, syncs: u64) -> bool {
    let (moments, rest) = (bench.duties.moments, Span::new(asked_at, bench.duties.moments.end));
    let syncing = syncs * sync_delay(bench, rest);
    asked_at <= moments.third
        && asked_at + syncing < moments.end
        && bench.is_up(rest)
        && !bench.summary.below_minimum
}

/// Whether the disk had failed or the slot was barred, between a request and its refusal.
fn may_refuse(bench: &Bench<'_>, history: &History, voters: &Runs, request: Span) -> bool {
    // A signer bars from its own start, which comes after its process's: within the time that a restarted node
    // is allowed, not counting pauses, and before the first thing that it is seen to do.
    let born = bench.lives.started(request.from).unwrap_or(0);
    // It can go only by its own clock, and to a fast one the slot began that much sooner.
    let lead = |(_, kind): (Span, &FaultKind)| {
        if let FaultKind::ClockSkew { ms: ms @ 1.. } = kind { ms.unsigned_abs() * MS } else { 0 }
    };
    let lead: Micros = bench.troubles.during(Span::new(born, request.until)).map(lead).sum();
    let start = bench.duties.moments.start.saturating_sub(lead);
    let paused = bench.down.iter().map(|down| down.until.min(start).saturating_sub(down.from.max(born)));
    let may_be_starting = start.saturating_sub(born) < RESTART_GRACE + paused.sum::<Micros>();
    let awake = history.awake(bench, bench.lives.life_at(request.from), voters);
    let barred = may_be_starting && awake.is_none_or(|awake| awake + BAR_AHEAD >= start);
    barred || bench.troubles.during(request).any(|(_, kind)| *kind == FaultKind::FullDisk)
}
