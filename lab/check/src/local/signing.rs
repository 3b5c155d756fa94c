//! Promise 4, judged for one signer over all its lives.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash};

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::bench::Bench;
use crate::clause::Clause;
use crate::record::{
    FaultKind, Micros, Mode, Runs, Signable, Signature, Signing, SigningStep, Slot, VoteData,
};
use crate::timeline::{MS, Span};

/// Where syncs are not recorded: how long after the disk fills an earlier request may still be answered.
const SYNC_UNDER_WAY: Micros = 250 * MS;
/// For how many slots a signer must reproduce what it signed.
const REMEMBERED_SLOTS: u64 = 8;

/// All that one signer was ever asked for and released, by the slot that it concerns.
#[derive(Debug, Default)]
pub(super) struct History {
    slots: BTreeMap<Slot, SlotHistory>,
    /// For each life and each of the node's signers, when it first released or refused something, and so had
    /// certainly started.
    awake: BTreeMap<(usize, usize), Micros>,
    /// When its disk completed a sync, if it is one that records them.
    syncs: BTreeSet<Micros>,
}

#[derive(Debug, Default)]
struct SlotHistory {
    votes: Vec<(VoteData, Known)>,
    /// By committee and batcher.
    seals: Vec<((u32, u32), Known)>,
    /// By those and the exact members: a part of a membership is another membership.
    memberships: Vec<((u32, u32, Runs), Known)>,
    /// Hashes of each release, and of its signature.
    bytes: FxHashMap<u64, u64>,
}

/// Which validators one thing has been put to.
#[derive(Debug)]
struct Known {
    first_at: Micros,
    life: usize,
    /// Asked or released, in this life and in earlier ones. What was asked for may have been recorded unseen.
    in_this_life: Runs,
    in_earlier_lives: Runs,
    released: Runs,
    /// When each request came, and the validators that it added.
    requests: Vec<(Micros, Runs)>,
}

impl History {
    pub(super) fn note_sync(&mut self, at: Micros) {
        self.syncs.insert(at);
    }

    pub(super) fn judge(&mut self, bench: &mut Bench<'_>, signing: &Signing) {
        let Signing { what, validators, step } = signing;
        if let SigningStep::Released(signature) = step {
            self.require_no_conflict(bench, what, validators);
            self.require_same_bytes(bench, signing, signature);
        }
        let life = bench.lives.life_at(bench.at);
        if *step != SigningStep::Asked {
            self.awake.entry((life, signer_of(bench, validators))).or_insert(bench.at);
        }
        let other_members_asked_at = self.first_ask_of_batcher(what, life);
        let last_sync = self.syncs.range(..=bench.at).next_back().copied();
        let known = self.known(signing, bench.at, life);
        match step {
            SigningStep::Asked => {
                let added = validators.minus(&known.in_this_life);
                known.in_this_life.add(&added);
                known.requests.extend((!added.is_empty()).then_some((bench.at, added)));
            }
            SigningStep::Refused(reason) => {
                bench.count(&format!("signer_refused/{reason}"), validators.len() as u64);
                require_reproduced(bench, signing, known, reason);
                // What was refused was not recorded, so it will be new to a later life.
                known.in_this_life = known.in_this_life.minus(&validators.minus(&known.released));
            }
            SigningStep::Released(_) => {
                require_timely(bench, signing, known);
                let asked_at = (!known.in_this_life.is_empty()).then_some(known.first_at);
                require_synced(bench, signing, known, asked_at.or(other_members_asked_at), last_sync);
                known.in_this_life.add(validators);
                known.released.add(validators);
            }
        }
    }

    /// When the signer of these validators was first seen at work in this life.
    pub(super) fn awake(&self, bench: &Bench<'_>, life: usize, validators: &Runs) -> Option<Micros> {
        self.awake.get(&(life, signer_of(bench, validators))).copied()
    }

    /// The validators that signed another vote in this one's slot, on a request that was made before `start`.
    /// The laboratory asks for a slot that has not come, and a signer that stalls gets to that when it has.
    pub(super) fn bound_by_early_request(&self, vote: &VoteData, start: Micros) -> Runs {
        let votes = self.slots.get(&vote.slot).into_iter().flat_map(|slot| &slot.votes);
        let mut bound = Runs::default();
        for (_, known) in votes.filter(|(other, _)| other != vote) {
            let early = known.requests.iter().filter(|(at, _)| *at < start);
            early.for_each(|(_, validators)| bound.add(&validators.intersection(&known.released)));
        }
        bound
    }

    /// For a membership, when this life was first asked for any of that batcher and duty.
    fn first_ask_of_batcher(&self, what: &Signable, life: usize) -> Option<Micros> {
        let Signable::Membership { slot, committee, batcher } = *what else { return None };
        let is_asked = |(key, known): &&((u32, u32, Runs), Known)| {
            (key.0, key.1, known.life) == (committee, batcher, life) && !known.in_this_life.is_empty()
        };
        self.slots.get(&slot)?.memberships.iter().find(is_asked).map(|(_, known)| known.first_at)
    }

    fn require_no_conflict(&self, bench: &mut Bench<'_>, what: &Signable, validators: &Runs) {
        let this_slot = self.slots.get(&slot_of(what));
        match *what {
            Signable::Vote(vote) => {
                let votes = self.slots.values().flat_map(|slot| &slot.votes);
                let others = votes.filter(|(other, _)| *other != vote);
                let conflicts = [(Clause::OneValue, doubles as fn(&_, &_) -> _), (Clause::NoSurround, nest)];
                for (clause, conflicts) in conflicts {
                    let found = others.clone().find(|(other, known)| {
                        conflicts(&vote, other) && known.released.intersects(validators)
                    });
                    bench.require(clause, found.is_none(), || {
                        let (other, both) = found
                            .map(|(other, known)| (*other, known.released.intersection(validators)))
                            .unwrap_or_default();
                        format!(
                            "validators {both:?} signed {} after {}",
                            describe(&Signable::Vote(vote)),
                            describe(&Signable::Vote(other))
                        )
                    });
                }
            }
            Signable::Seal { committee, batcher, .. } => {
                let mut seals = this_slot.into_iter().flat_map(|slot| &slot.seals);
                let found = seals.find(|(other, known)| {
                    *other != (committee, batcher) && known.released.intersects(validators)
                });
                bench.require(Clause::OneBatcher, found.is_none(), || {
                    let (other, both) = found
                        .map(|(other, known)| (other.1, known.released.intersection(validators)))
                        .unwrap_or_default();
                    format!("validators {both:?} signed {} after sealing batcher {other}", describe(what))
                });
            }
            Signable::Membership { committee, batcher, .. } => {
                let mut memberships = this_slot.into_iter().flat_map(|slot| &slot.memberships);
                let found = memberships.find(|(other, known)| {
                    (other.0, other.1) == (committee, batcher)
                        && other.2 != *validators
                        && !known.released.is_empty()
                });
                let before = found.map(|(_, known)| known.released.clone()).unwrap_or_default();
                let detail =
                    || format!("signed {} with {validators:?} after one with {before:?}", describe(what));
                bench.require(Clause::OneMembership, found.is_none(), detail);
            }
        }
    }

    fn require_same_bytes(&mut self, bench: &mut Bench<'_>, signing: &Signing, signature: &Signature) {
        let bytes = &mut self.slots.entry(slot_of(&signing.what)).or_default().bytes;
        if let Some(before) = bytes.insert(hash((&signing.what, &signing.validators)), hash(signature)) {
            let detail = || {
                format!(
                    "validators {:?} signed {} again, with other bytes",
                    signing.validators,
                    describe(&signing.what)
                )
            };
            bench.require(Clause::SameBytes, before == hash(signature), detail);
        }
    }

    fn known(&mut self, Signing { what, validators, .. }: &Signing, at: Micros, life: usize) -> &mut Known {
        fn find<K: PartialEq>(list: &mut Vec<(K, Known)>, key: K, new: Known) -> &mut Known {
            let place = list.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
                list.push((key, new));
                list.len() - 1
            });
            &mut list[place].1
        }
        let none = Runs::default;
        let new = Known {
            first_at: at,
            life,
            in_this_life: none(),
            in_earlier_lives: none(),
            released: none(),
            requests: Vec::new(),
        };
        let slot = self.slots.entry(slot_of(what)).or_default();
        let known = match *what {
            Signable::Vote(vote) => find(&mut slot.votes, vote, new),
            Signable::Seal { committee, batcher, .. } => find(&mut slot.seals, (committee, batcher), new),
            Signable::Membership { committee, batcher, .. } => {
                find(&mut slot.memberships, (committee, batcher, validators.clone()), new)
            }
        };
        if known.life != life {
            known.life = life;
            known.in_earlier_lives.add(&std::mem::take(&mut known.in_this_life));
        }
        known
    }
}

/// A release comes no earlier than its slot allows, and is not new for a slot that an earlier life could sign.
fn require_timely(bench: &mut Bench<'_>, Signing { what, validators, .. }: &Signing, known: &Known) {
    const ROUNDING: Micros = MS;
    let opens = slot_of(what).saturating_sub(u64::from(matches!(what, Signable::Seal { .. })));
    let by_both_clocks = bench.at.min(bench.troubles.clock(bench.at).1);
    let come = by_both_clocks + ROUNDING >= bench.run.moments(opens).start;
    bench.require(Clause::NotEarly, come, || {
        format!("signed {} before slot {opens} had come", describe(what))
    });

    if let Some(ended) = bench.lives.earlier_life_ended(bench.at) {
        let (horizon, new) = (bench.run.slot_at(ended), validators.minus(&known.in_earlier_lives));
        let detail = || {
            format!(
                "validators {new:?} newly signed {}; an earlier life lasted into slot {horizon}",
                describe(what)
            )
        };
        bench.require(Clause::Barred, opens > horizon || new.is_empty(), detail);
    }
}

/// Nothing new is released without a sync since it was asked for, nor sooner than a slow sync takes.
///
/// One sync covers a whole request, and signing for it may go on long after the disk has filled. So a full disk
/// is judged by the clock only where no sync is on record since these very validators were asked for.
fn require_synced(
    bench: &mut Bench<'_>,
    Signing { what, validators, .. }: &Signing,
    known: &Known,
    asked_at: Option<Micros>,
    last_sync: Option<Micros>,
) {
    let new = validators.minus(&known.released).minus(&known.in_earlier_lives);
    let (at, troubles) = (bench.at, bench.troubles);
    // Every simulated disk records its syncs, so there a signer with none on record has made none.
    let records_syncs = last_sync.is_some() || bench.run.mode == Mode::Simulation;
    let synced = asked_at.filter(|_| records_syncs).map(|asked_at| Some(asked_at) <= last_sync);
    if let Some(synced) = synced.filter(|_| !new.is_empty()) {
        let detail =
            || format!("validators {new:?} signed {} with no sync since the request", describe(what));
        bench.require(Clause::Durable, synced, detail);
    }
    for (fault, kind) in troubles.during(Span::new(at, at + 1)).filter(|_| !new.is_empty()) {
        let asked_in_fault = asked_at.filter(|asked_at| fault.from + 20 * MS <= *asked_at);
        let (holds, although) = match (kind, asked_in_fault) {
            (FaultKind::FullDisk, _) => {
                // An earlier request for the same thing was synced without these validators.
                let own = known.requests.iter().rfind(|(_, added)| added.intersects(&new));
                let is_on_disk = own.zip(last_sync).is_some_and(|((asked_at, _), sync)| *asked_at <= sync);
                let in_time = is_on_disk || at < fault.from + SYNC_UNDER_WAY;
                (asked_in_fault.is_none() && in_time, "its disk was full")
            }
            (FaultKind::SlowDisk { ms }, Some(asked_at)) => {
                (at + MS >= asked_at + ms * MS, "no sync could have ended")
            }
            _ => continue,
        };
        let detail = || format!("validators {new:?} signed {}, although {although}", describe(what));
        bench.require(Clause::Durable, holds, detail);
    }
}

/// A signer that kept its disk must give again what it once released: else the record was not durable.
fn require_reproduced(
    bench: &mut Bench<'_>,
    Signing { what, validators, .. }: &Signing,
    known: &Known,
    reason: &str,
) {
    let since = Span::new(known.first_at, bench.at + 1);
    let disk_kept =
        !bench.troubles.during(since).any(|(_, kind)| kind.loses_disk() || *kind == FaultKind::FullDisk);
    let recent = bench.run.slot_at(bench.at) <= slot_of(what).saturating_add(REMEMBERED_SLOTS);
    let forgotten = validators.intersection(&known.released);
    if disk_kept && recent {
        let detail = || {
            format!("validators {forgotten:?} had signed {}, and now refused it: {reason}", describe(what))
        };
        bench.require(Clause::SameBytes, forgotten.is_empty(), detail);
    }
}

/// Which of the node's signers holds these keys.
fn signer_of(bench: &Bench<'_>, validators: &Runs) -> usize {
    let mut signers = bench.run.nodes.get(bench.summary.node as usize).into_iter().flat_map(|it| &it.signers);
    signers.position(|keys| keys.intersects(validators)).unwrap_or(0)
}

fn doubles(a: &VoteData, b: &VoteData) -> bool {
    a.slot == b.slot || have_epochs(a, b) && a.target_epoch == b.target_epoch
}

fn nest(a: &VoteData, b: &VoteData) -> bool {
    let surrounds = |outer: &VoteData, inner: &VoteData| {
        outer.source_epoch < inner.source_epoch && inner.target_epoch < outer.target_epoch
    };
    have_epochs(a, b) && (surrounds(a, b) || surrounds(b, a))
}

/// A chain's own value has no source or target.
fn have_epochs(a: &VoteData, b: &VoteData) -> bool {
    !a.is_own() && !b.is_own()
}

fn slot_of(what: &Signable) -> Slot {
    match *what {
        Signable::Vote(VoteData { slot, .. })
        | Signable::Seal { slot, .. }
        | Signable::Membership { slot, .. } => slot,
    }
}

fn describe(what: &Signable) -> String {
    match what {
        Signable::Vote(vote) if vote.is_own() => {
            format!(
                "a vote for the chain's own 0x{} in slot {}",
                hex::encode(&vote.beacon_block_root.0[..4]),
                vote.slot
            )
        }
        Signable::Vote(vote) => format!(
            "a vote for 0x{} in slot {} (epochs {} to {})",
            hex::encode(&vote.beacon_block_root.0[..4]),
            vote.slot,
            vote.source_epoch,
            vote.target_epoch
        ),
        Signable::Seal { slot, batcher, .. } => format!("a seal of batcher {batcher} for slot {slot}"),
        Signable::Membership { slot, batcher, .. } => {
            format!("batcher {batcher}'s membership for slot {slot}")
        }
    }
}

fn hash(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}
