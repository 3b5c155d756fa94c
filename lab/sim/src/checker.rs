//! The checker: judges claims on stand-in signatures, and charges what a real joint check would cost.

use adversary::Signable;
use protocol::{Claim, Outcome, Point, SealClaim, SignatureBytes, Source, VoteClaim};
use types::Seats;

use super::timetable::Timetable;
use super::usage::{Usage, Work};
use super::{Costs, StandIn};

/// Why a claim does not hold.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// Found before any pairing.
    BadPoint,
    Identity,
    /// Found only by bisecting a failed joint check.
    False,
}

/// The outcome of each claim, and the microseconds that finding them takes.
pub(super) fn check(
    claims: &[Claim<StandIn>],
    timetable: &Timetable,
    costs: &Costs,
    usage: &mut Usage,
) -> (Vec<Outcome<StandIn>>, f64) {
    let findings: Vec<_> = claims.iter().map(|claim| judge(claim, timetable)).collect();
    let mut paired: Vec<Paired> = claims
        .iter()
        .zip(&findings)
        .filter(|(_, finding)| matches!(finding, Ok(_) | Err(Flaw::False)))
        .map(|(claim, finding)| Paired { claim, holds: finding.is_ok() })
        .collect();
    paired.sort_by_key(|it| it.claim.sender);

    let (all, joint) = (Size::of(claims.iter()), Size::of(paired.iter().map(|it| it.claim)));
    let keys: usize = paired.iter().map(|it| keys_added(it.claim, timetable)).sum();
    let votes = all.votes * costs.decode + joint.votes * costs.weight + joint.values * costs.pairing;
    let seals = 2.0 * (all.seals * costs.decode + joint.seals * (costs.weight + costs.hash + costs.pairing));
    let mut micros = usage.worked(Work::VoteChecks, all.votes as usize, votes)
        + usage.worked(Work::SealChecks, all.seals as usize, seals)
        + usage.worked(Work::KeySums, keys, keys as f64 * costs.key);
    if !paired.is_empty() {
        let few = (joint.votes + 2.0 * joint.seals).min(Costs::FEW as f64);
        micros += usage.worked(Work::JointChecks, 1, costs.check + few * costs.weight_few);
    }
    if paired.iter().any(|it| !it.holds) {
        micros += usage.worked(Work::Bisection, 1, bisect(&paired, costs));
    }

    // One false claim convicts a peer, and the real checker spends nothing more on it.
    let mut convicted = Vec::new();
    let outcomes = claims.iter().zip(findings).map(|(claim, finding)| match finding {
        _ if convicted.contains(&claim.sender) => Outcome::Skipped,
        Ok(point) => Outcome::Valid(point),
        Err(Flaw::Identity) => Outcome::Skipped,
        Err(Flaw::BadPoint | Flaw::False) => {
            convicted.extend(Some(claim.sender).filter(|sender| matches!(sender, Source::Peer(_))));
            Outcome::Invalid
        }
    });
    (outcomes.collect(), micros)
}

fn judge(claim: &Claim<StandIn>, timetable: &Timetable) -> Result<StandIn, Flaw> {
    let point =
        claim.vote.as_ref().map_or(Ok(StandIn::identity()), |vote| judge_vote(claim, vote, timetable))?;
    claim.seal.iter().try_for_each(|seal| judge_seal(claim, seal, timetable))?;
    Ok(point)
}

fn judge_vote(
    claim: &Claim<StandIn>,
    vote: &VoteClaim<StandIn>,
    timetable: &Timetable,
) -> Result<StandIn, Flaw> {
    let point = decode(&vote.message.signature)?;
    if point.is_identity() {
        return Err(Flaw::Identity);
    }
    // The known part is taken on trust, as the real checker takes it, so that a core which errs in it shows.
    let (rest, seats) = match &vote.known {
        Some(known) => (point.minus(&known.point), vote.message.seats.difference(&known.seats)),
        None => (point, vote.message.seats.clone()),
    };
    let expected = timetable.sign(&claim.view, claim.committee, &seats, Signable::Vote(&vote.message.value));
    if rest == expected { Ok(point) } else { Err(Flaw::False) }
}

fn judge_seal(
    claim: &Claim<StandIn>,
    SealClaim { seats, proof, .. }: &SealClaim,
    timetable: &Timetable,
) -> Result<(), Flaw> {
    let (view, slot, committee) = (&*claim.view, claim.view.slot, claim.committee);
    let batcher = view.committees[usize::from(committee)].validator(proof.batcher);
    let seal = timetable.sign(view, committee, seats, Signable::Seal { slot, committee, batcher });
    let word = timetable.sign(
        view,
        committee,
        &Seats::one(proof.batcher),
        Signable::Membership { view, committee, seats },
    );
    let given = (decode(&proof.seal)?, decode(&proof.batcher_signature)?);
    if given == (seal, word) { Ok(()) } else { Err(Flaw::False) }
}

fn decode(bytes: &SignatureBytes) -> Result<StandIn, Flaw> {
    StandIn::from_bytes(bytes).filter(StandIn::in_subgroup).ok_or(Flaw::BadPoint)
}

/// The keys summed for a claim, by the node's own recipes: those of all its votes, or of those beyond its known part
/// if that is less.
fn keys_added(claim: &Claim<StandIn>, timetable: &Timetable) -> usize {
    let layout = timetable.slot(claim.view.slot).map(|table| &table.layouts[usize::from(claim.committee)]);
    let additions = |seats: &Seats| layout.map_or(seats.len(), |layout| layout.recipe(seats).cost());
    let votes = claim.vote.as_ref().map_or(0, |VoteClaim { message, known }| {
        let beyond = known.as_ref().map(|known| additions(&message.seats.difference(&known.seats)));
        additions(&message.seats).min(beyond.unwrap_or(usize::MAX))
    });
    votes + claim.seal.as_ref().map_or(0, |seal| additions(&seal.seats))
}

/// A claim that takes part in the pairing check.
struct Paired<'a> {
    claim: &'a Claim<StandIn>,
    holds: bool,
}

/// What the cost of a joint check depends on.
struct Size {
    votes: f64,
    values: f64,
    seals: f64,
}

impl Size {
    fn of<'a>(claims: impl Iterator<Item = &'a Claim<StandIn>>) -> Self {
        let (mut votes, mut seals, mut values) = (0.0, 0.0, Vec::new());
        for claim in claims {
            seals += f64::from(claim.seal.is_some());
            if let Some(vote) = &claim.vote {
                votes += 1.0;
                if !values.contains(&&vote.message.value.root) {
                    values.push(&vote.message.value.root);
                }
            }
        }
        Size { votes, values: values.len() as f64, seals }
    }
}

/// The cost of halving a failed check, which is sorted by sender, until each guilty sender is alone.
fn bisect(failed: &[Paired], costs: &Costs) -> f64 {
    let boundaries = (1..failed.len()).filter(|at| {
        let sender = failed[*at].claim.sender;
        sender != failed[at - 1].claim.sender || sender == Source::Api
    });
    let Some(middle) = boundaries.min_by_key(|at| at.abs_diff(failed.len() / 2)) else { return 0.0 };
    let (left, right) = failed.split_at(middle);
    let fails = |half: &[Paired]| half.iter().any(|it| !it.holds);
    let recheck = |half: &[Paired]| {
        let Size { votes, values, seals } = Size::of(half.iter().map(|it| it.claim));
        costs.check + (votes + 2.0 * seals) * costs.weight + (values + 2.0 * seals) * costs.pairing
    };
    // If the left half holds, the right is known to fail.
    let checks = recheck(left) + if fails(left) { recheck(right) } else { 0.0 };
    checks + [left, right].into_iter().filter(|half| fails(half)).map(|half| bisect(half, costs)).sum::<f64>()
}
