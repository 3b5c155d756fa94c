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
        if let Some(at) = last.filter(|&at| has_time_to_vote(bench, at)) {
            let silent = asked.intersection(voters).minus(&released).minus(&excused);
            bench.turn_to(at, None);
            let detail = || format!("validators {silent:?} neither voted nor were right to refuse");
            bench.require(Clause::VotesWhenAsked, silent.is_empty(), detail);
        }
        asks.extend(first.map(|at| Ask { ballot: index, at: moments.offset(at), excused }));
    }
    asks
}

/// Whether a signer that was asked then had the rest of the slot, on a machine that was fit for it.
fn has_time_to_vote(bench: &Bench<'_>, asked_at: Micros) -> bool {
    /// The sync under way, the vote's own, and one for a batch that has lost a member.
    const SYNCS: u64 = 3;
    let (moments, rest) = (bench.duties.moments, Span::new(asked_at, bench.duties.moments.end));
    let delay =
        |(_, kind): (Span, &FaultKind)| if let FaultKind::SlowDisk { ms } = kind { ms * MS } else { 0 };
    let syncing = SYNCS * bench.troubles.during(rest).map(delay).sum::<Micros>();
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
