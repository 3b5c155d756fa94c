//! The real signature checks behind the core's claims (promise 1).
//!
//! One [`Verifier`] is shared by the checker's threads. A job's claims are checked jointly, and what can be done
//! ahead of the slot is: committee keys are summed and values hashed. Nothing depends on that work having been
//! done, so it may be interrupted or left out.

mod key_sums;
mod recipe;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use bls::{Message, Signature, Statement, Verdict};
use chain::{Chain, Registry};
use protocol::{Claim, Outcome, Peer, SealClaim, SlotView, Source, Value, VoteClaim};
use types::{Bitlist, Hash256, Slot};

use self::key_sums::{CommitteeKeys, SlotKeys, Summands};
pub use self::recipe::{Layout, Recipe};
use crate::slot_forks::SlotForks;

/// Only values that the chain knows are checked: a few for each of the two or three slots in play.
const HASHED_VALUES: usize = 64;

/// Is shown each job that the verifier has checked.
pub type Tap = Box<dyn Fn(&[Claim<Signature>]) + Send + Sync>;

/// Checks claims against the registry's keys.
pub struct Verifier {
    chain: Arc<Chain>,
    forks: Arc<SlotForks>,
    /// Dropped once nobody holds the view, or the slot after the next is prepared.
    slots: Mutex<Slots>,
    /// By the value's root, oldest first.
    values: Mutex<VecDeque<(Hash256, Slot, Message)>>,
    tap: Option<Tap>,
}

type Slots = Vec<(Weak<SlotView>, Arc<SlotKeys>)>;

/// A statement whose keys are not summed yet, and whose message may not be hashed. A job's are done together.
struct Part<'a> {
    keys: Summands<'a>,
    signed: Signed,
    signature: Signature,
}

enum Signed {
    /// A value, which many claims share.
    Value(Message),
    /// The same, in the step from a known part of a vote to the whole of it.
    Step(Message),
    /// A signing root of this claim's own.
    Root(Hash256),
}

/// A claim's signatures, in the order of [`encodings`].
type Decoded<'a> = std::slice::Iter<'a, Result<Signature, bls::Error>>;

/// An outcome that took no pairing.
enum Refused {
    Invalid,
    Skipped,
}

/// A claim's statements, and its signature if they all hold.
type Parts<'a> = Result<(Vec<Part<'a>>, Signature), Refused>;

impl Verifier {
    /// A verifier for this chain's validators.
    pub fn new(chain: Arc<Chain>) -> Self {
        let forks = Arc::new(SlotForks::new(chain.spec()));
        Self { chain, forks, slots: Mutex::default(), values: Mutex::default(), tap: None }
    }

    /// The same, on a chain whose schedule of forks can turn.
    pub(crate) fn with_forks(self, forks: Option<Arc<SlotForks>>) -> Self {
        Self { forks: forks.unwrap_or(self.forks), ..self }
    }

    /// The same, showing its work to `tap`.
    pub fn with_tap(self, tap: Option<Tap>) -> Self {
        Self { tap, ..self }
    }

    /// Says which registry a view was drawn from. By its first check, a reorg may have given the feed another.
    pub fn use_registry(&self, view: &Arc<SlotView>, registry: Arc<Registry>) {
        add_keys(&mut lock(&self.slots), view, registry);
    }

    /// Sums the committees' keys ahead of their slot.
    pub fn prepare(&self, view: &Arc<SlotView>) {
        self.keys_of(view).inspect(|slot| slot.prepare(view));
    }

    /// Hashes a value to the curve ahead of its first vote.
    pub fn prepare_value(&self, value: &Value) {
        self.hashed(value);
    }

    /// The slot's fork may have changed since they were hashed.
    pub(crate) fn forget_values(&self, slot: Slot) {
        lock(&self.values).retain(|(_, of, _)| *of != slot);
    }

    /// One outcome for each claim, in order.
    pub fn check(&self, claims: &[Claim<Signature>]) -> Vec<Outcome<Signature>> {
        let slots: Vec<_> = claims.iter().map(|claim| self.keys_of(&claim.view)).collect();
        let decoded = Signature::from_bytes_each(&Vec::from_iter(claims.iter().flat_map(encodings)));
        let (mut decoded, mut parts, mut senders) = (decoded.as_slice(), Vec::new(), Vec::new());
        for (at, (claim, slot)) in claims.iter().zip(&slots).enumerate() {
            let own = decoded.split_off(..encodings(claim).count()).expect("one result each");
            let found = slot
                .as_deref()
                .ok_or(Refused::Skipped)
                .and_then(|slot| self.parts(claim, slot, &mut own.iter()));
            senders
                .extend(found.iter().flat_map(|(parts, _)| parts).map(|_| sender_number(claim.sender, at)));
            parts.push(found);
        }
        let verdicts = judge(&Vec::from_iter(parts.iter().flatten().flat_map(|(parts, _)| parts)), &senders);
        self.tap.iter().for_each(|tap| tap(claims));
        let mut verdicts = verdicts.as_slice();
        let outcome = |parts: Parts<'_>| match parts {
            Ok((parts, point)) => {
                conclude(verdicts.split_off(..parts.len()).expect("one verdict each"), point)
            }
            Err(Refused::Invalid) => Outcome::Invalid,
            Err(Refused::Skipped) => Outcome::Skipped,
        };
        parts.into_iter().map(outcome).collect()
    }

    fn parts<'a>(
        &self,
        claim: &'a Claim<Signature>,
        slot: &'a SlotKeys,
        decoded: &mut Decoded<'_>,
    ) -> Parts<'a> {
        let keys = slot.committee(&claim.view, claim.committee).ok_or(Refused::Invalid)?;
        let (mut parts, mut point) = (Vec::new(), Signature::identity());
        if let Some(vote) = &claim.vote {
            point = next(decoded)?;
            parts.push(self.vote_part(vote, point, &keys)?);
        }
        if let Some(seal) = &claim.seal {
            parts.extend(self.seal_parts(claim, seal, &keys, decoded)?);
        }
        Ok((parts, point))
    }

    /// The whole vote, or only what lies beyond its known part if that has fewer keys to sum.
    fn vote_part<'a>(
        &self,
        vote: &VoteClaim<Signature>,
        whole: Signature,
        keys: &CommitteeKeys<'a>,
    ) -> Result<Part<'a>, Refused> {
        let seats = &vote.message.seats;
        if !keys.has(seats) {
            return Err(Refused::Invalid);
        }
        let (message, recipe) = (self.hashed(&vote.message.value), keys.recipe(seats));
        if let Some(known) = vote.known.as_ref().filter(|known| known.seats.is_subset(seats)) {
            let rest = seats.difference(&known.seats);
            let of_rest = keys.recipe(&rest);
            if of_rest.cost() < recipe.cost() {
                let (keys, signature) = (keys.summands(&rest, &of_rest), whole.minus(&known.point));
                return Ok(Part { keys, signed: Signed::Step(message), signature });
            }
        }
        Ok(Part { keys: keys.summands(seats, &recipe), signed: Signed::Value(message), signature: whole })
    }

    fn seal_parts<'a>(
        &self,
        claim: &Claim<Signature>,
        seal: &SealClaim,
        keys: &CommitteeKeys<'a>,
        decoded: &mut Decoded<'_>,
    ) -> Result<[Part<'a>; 2], Refused> {
        if !keys.has(&seal.seats) || !seal.seats.contains(seal.proof.batcher) {
            return Err(Refused::Invalid);
        }
        let (seals, word) = (next(decoded)?, next(decoded)?);
        let (spec, slot, index) = (self.forks.of(claim.view.slot), claim.view.slot, claim.committee.into());
        let committee = keys.members();
        let bits =
            Bitlist::from_positions(committee.size(), seal.seats.iter().map(|seat| committee.position(seat)));
        Ok([
            Part {
                keys: keys.summands(&seal.seats, &keys.recipe(&seal.seats)),
                signed: Signed::Root(spec.seal_root(slot, index, committee.validator(seal.proof.batcher))),
                signature: seals,
            },
            Part {
                keys: keys.key(seal.proof.batcher).into(),
                signed: Signed::Root(spec.membership_root(slot, index, &bits)),
                signature: word,
            },
        ])
    }

    fn keys_of(&self, view: &Arc<SlotView>) -> Option<Arc<SlotKeys>> {
        let mut slots = lock(&self.slots);
        if let Some((_, keys)) = slots.iter().find(|(held, _)| held.as_ptr() == Arc::as_ptr(view)) {
            return Some(keys.clone());
        }
        let epoch = self.chain.feed().epoch(self.chain.spec().epoch_of(view.slot))?;
        let mut members = view.committees.iter().flat_map(|committee| committee.validators());
        let has_all = members.all(|member| member.0 < epoch.registry.count());
        has_all.then(|| add_keys(&mut slots, view, epoch.registry))
    }

    fn hashed(&self, value: &Value) -> Message {
        let mut values = lock(&self.values);
        if let Some((.., message)) = values.iter().rfind(|(root, ..)| *root == value.root) {
            return *message;
        }
        let message = Message::hash(self.forks.of(value.data.slot).vote_root(&value.data));
        if values.len() == HASHED_VALUES {
            values.pop_front();
        }
        values.push_back((value.root, value.data.slot, message));
        message
    }
}

fn add_keys(slots: &mut Slots, view: &Arc<SlotView>, registry: Arc<Registry>) -> Arc<SlotKeys> {
    let keys = Arc::new(SlotKeys::new(registry, view));
    slots.retain(|(held, _)| held.upgrade().is_some_and(|held| held.slot + 1 >= view.slot));
    slots.push((Arc::downgrade(view), keys.clone()));
    keys
}

/// One verdict for each part.
fn judge(parts: &[&Part<'_>], senders: &[u64]) -> Vec<Verdict> {
    let keys = Summands::sum_each(&Vec::from_iter(parts.iter().map(|part| &part.keys)));
    let root = |part: &&Part<'_>| if let Signed::Root(root) = part.signed { Some(root) } else { None };
    let hashed = Message::hash_each(&Vec::from_iter(parts.iter().filter_map(root)));
    let (mut hashed, mut statements) = (hashed.iter(), Vec::new());
    for ((part, key), &sender) in parts.iter().zip(keys).zip(senders) {
        let message = match &part.signed {
            Signed::Value(message) | Signed::Step(message) => message,
            Signed::Root(_) => hashed.next().expect("one message for each root"),
        };
        statements.push(Statement { key, message, signature: part.signature, sender });
    }
    let mut verdicts = bls::check_jointly(&statements);
    for ((part, statement), verdict) in parts.iter().zip(&statements).zip(&mut verdicts) {
        // Colluders' keys may cancel in a step, and then so do their signatures. Keys that cancel sign nothing else.
        if *verdict == Verdict::Vacuous {
            let both_cancel = statement.key.is_identity() && statement.signature.is_identity();
            let is_step = matches!(part.signed, Signed::Step(_));
            *verdict = if is_step && both_cancel { Verdict::Valid } else { Verdict::Invalid };
        }
    }
    verdicts
}

/// A claim's signatures: the vote's, then the seal's two.
fn encodings(claim: &Claim<Signature>) -> impl Iterator<Item = &[u8; 96]> {
    let vote = claim.vote.iter().map(|vote| &vote.message.signature);
    let seal = claim.seal.iter().flat_map(|seal| [&seal.proof.seal, &seal.proof.batcher_signature]);
    vote.chain(seal)
}

/// Bytes that are no point convict their sender. The identity is only skipped here: the core has refused it already.
fn next(decoded: &mut Decoded<'_>) -> Result<Signature, Refused> {
    match *decoded.next().expect("one result for each of the claim's signatures") {
        Ok(point) if point.is_identity() => Err(Refused::Skipped),
        Ok(point) => Ok(point),
        Err(_) => Err(Refused::Invalid),
    }
}

fn conclude(verdicts: &[Verdict], point: Signature) -> Outcome<Signature> {
    if verdicts.contains(&Verdict::Invalid) {
        Outcome::Invalid
    } else if verdicts.iter().all(|verdict| *verdict == Verdict::Valid) {
        Outcome::Valid(point)
    } else {
        Outcome::Skipped
    }
}

/// A peer answers for all its claims together. Each submission stands alone, as it may be another client's.
fn sender_number(source: Source, claim: usize) -> u64 {
    match source {
        Source::Peer(Peer::Node(node)) => u64::from(node),
        Source::Peer(Peer::Guest(guest)) => 1 << 32 | u64::from(guest),
        Source::Api | Source::Signer => 2 << 32 | claim as u64,
    }
}

/// These locks guard caches, which a panic elsewhere cannot leave half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
