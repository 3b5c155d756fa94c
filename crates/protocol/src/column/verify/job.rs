//! Makes one joint check out of what is due in the queue.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::Seats;

use super::favours::favour;
use super::queue::{Entry, Haste, Queue, SEAL_COST, Taken};
use crate::column::egress::{Favour, Io, Need};
use crate::column::handover::{Lane, Urgency, Waiting};
use crate::column::policy::{SLACK, Scene, TICK, Times};
use crate::column::tally::{Duty, Fit, Witness};
use crate::{Claim, CommitteeIndex, Event, Message, Point, Purpose, Refusal, Source, Time, VoteClaim};

/// What has been taken out of the queue.
pub(crate) struct Job<P> {
    /// What is to be checked, and a claim for each.
    pub(crate) entries: Vec<Entry>,
    pub(crate) claims: Vec<Claim<P>>,
    /// What is no longer worth a check, what came from a peer that has been banned since, and what may not have one.
    pub(crate) unfit: Vec<(Waiting, Fit)>,
    pub(crate) dropped: Vec<Arc<Message>>,
    pub(crate) refused: Vec<(Entry, Refusal)>,
}

/// When a message is checked that adds no vote.
pub(crate) fn urgency_of_spare(times: &Times, now: Time) -> Urgency {
    match () {
        () if now < times.third => (Lane::Spare, now + 2 * SLACK),
        () if times.linger(now).is_zero() => (Lane::Spare, now),
        () => (Lane::Spare, now + 2 * TICK),
    }
}

/// The next joint check, if one is due. Each message is asked its `purpose` anew, since the pool may have changed.
pub(crate) fn make_job<P: Point>(
    queue: &mut Queue,
    witness: &mut Witness,
    purpose: impl Fn(&Waiting, &Witness) -> Result<Purpose, Fit>,
    are_heavy: bool,
    duties: &[Duty<P>],
    scene: &Scene,
    io: &mut Io<P>,
) -> Job<P> {
    let (mut entries, mut claims, mut unfit, mut dropped, mut refused) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new(), Vec::new());
    // The seats that this job will settle. Another message with any of them waits for the outcome.
    let mut taking: FxHashMap<CommitteeIndex, Seats> = FxHashMap::default();

    let most = [(Need::Others, Lane::Ahead), (Need::Waves, Lane::Late)]
        .into_iter()
        .find(|it| io.limiter.checks.allows(it.0));
    queue.limit(most.map(|it| it.1), io.now);
    queue.press(match () {
        () if io.now >= scene.times.deadline => Haste::None,
        () if io.now >= scene.times.last_call && !are_heavy => Haste::Totals,
        () => Haste::Owed,
    });
    queue.fill_job(io.now, are_heavy, |entry| {
        let (view, sender) = (scene.view.clone(), entry.sender());
        if matches!(sender, Source::Peer(peer) if io.peers.is_banned(peer)) {
            if let Entry::Votes(waiting) = entry {
                dropped.push(waiting.message);
            }
            return Taken::Costs(0);
        }
        let (favour, is_promised) = match &entry {
            Entry::Membership(..) => (matches!(sender, Source::Peer(_)).then_some(Favour::Plain), false),
            Entry::Votes(it) => {
                (favour(it, &duties[usize::from(it.message.committee)], scene, io), it.is_promised)
            }
        };
        if !is_promised && favour.is_some_and(|favour| !io.limiter.may_do(favour, sender)) {
            refused.push((entry, Refusal::OverQuota));
            return Taken::Costs(0);
        }
        let claim = match &entry {
            Entry::Membership(_, membership) => {
                let (committee, duty) = (membership.committee, &duties[usize::from(membership.committee)]);
                let is_ahead = !membership.seats.is_subset(duty.pool.seen());
                if duty.rivals.holds(membership) || !(is_ahead || duty.rivals.has_rival_of(membership)) {
                    return Taken::Costs(0);
                }
                Claim { view, committee, sender, vote: None, seal: Some(membership.clone()) }
            }
            Entry::Votes(waiting) => {
                let (message, committee) = (waiting.message.clone(), waiting.message.committee);
                let duty = &duties[usize::from(committee)];
                let purpose = match purpose(waiting, witness) {
                    Ok(purpose) => purpose,
                    Err(fit) => {
                        unfit.push((waiting.clone(), fit));
                        return Taken::Costs(0);
                    }
                };
                let is_new = purpose == Purpose::New;
                if is_new && duty.pool.is_cancelled_by(&message) {
                    refused.push((entry, Refusal::Identity));
                    return Taken::Costs(0);
                }
                let settled =
                    if is_new { message.seats.difference(duty.pool.seen()) } else { message.seats.clone() };
                let taking = taking.entry(committee).or_default();
                if !settled.is_disjoint(taking) {
                    return Taken::Waits(entry);
                }
                taking.add(&settled);
                if purpose == Purpose::Evidence {
                    witness.spend(sender);
                }
                let known = is_new.then(|| duty.pool.known(&message)).filter(|known| !known.seats.is_empty());
                let seal = message.membership().filter(|membership| !duty.rivals.holds(membership));
                io.trace(Event::Checking { from: sender, message: message.clone(), purpose });
                Claim { view, committee, sender, vote: Some(VoteClaim { message, known }), seal }
            }
        };
        let cost = usize::from(claim.vote.is_some()) + SEAL_COST * usize::from(claim.seal.is_some());
        let signatures = usize::from(claim.vote.is_some()) + 2 * usize::from(claim.seal.is_some());
        // A client's check is charged with the room that its vote brings, so that false ones keep out nobody else's.
        if sender != Source::Api {
            io.limiter.checked(favour, sender, signatures);
        }
        claims.push(claim);
        entries.push(entry);
        Taken::Costs(cost)
    });
    Job { entries, claims, unfit, dropped, refused }
}
