//! Holds a node's own account against what taps saw: at its verifier, on the wire, and beneath its counters.

use rustc_hash::{FxHashMap, FxHashSet};

use super::bench::Bench;
use super::duty::check_quota;
use super::intake::{Intake, LAG};
use super::pile::{Counted, Heard, Pile, Received, Traced};
use crate::clause::Clause;
use crate::record::{Counter, Event, Message, Micros, Mode, Source, Verification};
use crate::timeline::{MS, Span};

/// CPU time moves on between any two readings of it. Every other counter stands still most of the time.
const CPU_TOLERANCE: Micros = 10 * MS;

/// The trace must show each check that the verifier made, and the verifier must have seen all that was taken.
pub(super) fn judge_verifier(bench: &mut Bench<'_>, pile: &Pile) {
    let claims =
        || pile.verified.iter().flat_map(|(at, claims)| claims.iter().map(move |claim| (*at, claim)));
    let verified: FxHashSet<_> = claims().map(|(_, claim)| *claim).collect();
    let mut traced = FxHashMap::<_, usize>::default();
    for (at, step) in &pile.trace {
        let Traced::Duty { committee, event } = step else { continue };
        let claim = |message: &Message| Verification::of(*committee, &message.signature.0);
        let taken = match event {
            Event::Checking { message, .. } => {
                *traced.entry(claim(message)).or_default() += 1;
                continue;
            }
            Event::Accepted { message, .. } | Event::Kept { message, .. } => std::slice::from_ref(message),
            Event::Evidence(pair) => &pair[..],
            _ => continue,
        };
        bench.turn_to(*at, Some(*committee));
        for message in taken {
            let is_known = verified.contains(&claim(message)) || pile.released.contains(&message.signature);
            let detail = || {
                format!(
                    "took seats {:?}, whose signature neither its verifier nor its signer saw",
                    message.members
                )
            };
            bench.require(Clause::VerifiedFirst, is_known, detail);
        }
    }

    let mut memberships = FxHashMap::<_, usize>::default();
    for (at, claim) in claims() {
        bench.turn_to(at, Some(claim.committee));
        let Some(signature) = claim.vote else {
            let checks = memberships.entry((bench.lives.life_at(at), claim.committee)).or_default();
            *checks += 1;
            let quota = check_quota(bench.duties, claim.committee);
            let detail = || format!("{checks} checks of memberships without votes; the quota is {quota}");
            bench.require(Clause::CheckQuota, *checks <= quota, detail);
            continue;
        };
        let is_traced = take_one(traced.get_mut(claim));
        if is_traced || !may_be_unwritten(bench, at) {
            let detail = || format!("checked signature {signature:?}.. more often than its trace says");
            bench.require(Clause::ChecksAreTraced, is_traced, detail);
        }
    }
}

/// The trace must show each message on the wire, and an answer as often as it was sent.
pub(super) fn judge_sent(bench: &mut Bench<'_>, intakes: &[Intake<'_>], heard: &[Heard]) {
    if heard.is_empty() {
        return;
    }
    let key = |committee: u32, message: &Message, answer: bool| {
        (committee, message.value, message.members.clone(), message.signature, answer)
    };
    let mut traced = FxHashMap::<_, usize>::default();
    for (committee, intake) in (0..).zip(intakes) {
        for (message, answer) in &intake.sent {
            *traced.entry(key(committee, message, *answer)).or_default() += 1;
        }
    }
    for Heard { at, listener, committee, message, answer } in heard {
        bench.turn_to(*at, Some(*committee));
        if *committee as usize >= intakes.len() {
            bench
                .require(Clause::Verifies, false, || "put a message for no committee on the wire".to_owned());
            continue;
        }
        bench.require_valid("put on the wire", *committee, message);
        let times = traced.get_mut(&key(*committee, message, *answer));
        let is_traced = if *answer { take_one(times) } else { times.is_some() };
        if is_traced || !may_be_unwritten(bench, *at) {
            let (how, members) = (if *answer { "an answer" } else { "a forward" }, &message.members);
            let detail =
                || format!("sent peer {listener} seats {members:?} as {how} that is not in the trace");
            bench.require(Clause::WireIsTraced, is_traced, detail);
        }
    }
}

/// What an honest peer sent has reached the node, whether or not the node's trace admits to it.
pub(super) fn owe_received(bench: &mut Bench<'_>, intakes: &mut [Intake<'_>], received: &[Received]) {
    let duties = bench.duties;
    for Received { at, from, committee, value, members } in received {
        let intake = intakes.get_mut(*committee as usize).filter(|_| duties.is_honest(*from, *at));
        if let Some((intake, value)) = intake.zip(duties.value_named(value)) {
            bench.turn_to(*at, Some(*committee));
            intake.reach(bench, Source::Peer(*from), value, members);
        }
    }
}

/// `is_steady`: it ran from a slot before to a slot after, so that no counter may be missing.
pub(super) fn judge_counters(bench: &mut Bench<'_>, counted: &[Counted], is_steady: bool) {
    // A node that ran for only a moment of the slot may have been read only in the middle of some work.
    let is_settled = bench.is_up(bench.duties.moments.whole());
    for &Counted { at, counter, claimed, measured } in counted.iter().filter(|_| is_settled) {
        bench.turn_to(at, None);
        let tolerance = if counter == Counter::CpuUs { CPU_TOLERANCE } else { 0 };
        let detail = || format!("its {counter} stands at {claimed}, where {measured} was measured");
        bench.require(Clause::CountsAgree, claimed.abs_diff(measured) <= tolerance, detail);
    }
    // A simulated node has no counters of its own.
    if is_steady && bench.run.mode == Mode::Processes {
        let missing = Counter::ALL.iter().find(|counter| counted.iter().all(|it| it.counter != **counter));
        let detail = || format!("its counters were not all read, {missing:?} for one");
        bench.require(Clause::Complete, missing.is_none(), detail);
    }
}

/// Whether the process was killed so near this time that the end of its trace may be missing.
fn may_be_unwritten(bench: &Bench<'_>, at: Micros) -> bool {
    bench.lives.killed_in(Span::new(at, at).widened(LAG, LAG))
}

fn take_one(left: Option<&mut usize>) -> bool {
    left.filter(|left| **left > 0).map(|left| *left -= 1).is_some()
}
