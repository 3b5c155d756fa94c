//! The signatures that only `subnets` has: selection proofs, and aggregators' signatures over their aggregates.
//!
//! They are made and checked here, off the network thread. Neither kind can conflict with another, so they need
//! no signing record.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bls::{Message, SecretKey, Statement, Verdict};
use chain::Chain;
use protocol::Peer;
use tokio::task::JoinSet;
use types::{Domain, Hash256, SignatureBytes, Slot, Spec, ValidatorIndex};

use crate::gossip::{AggregatorClaim, GossipInput, Judgement, Received, Signing};

/// What an aggregator signs for the `AggregateAndProof` with this root. A scenario's chain never forks.
pub fn aggregate_root(spec: &Spec, root: Hash256) -> Hash256 {
    spec.signing_root(root, Domain::AggregateAndProof, 0)
}

/// One node's work on those signatures.
pub(crate) struct Aggregators {
    chain: Arc<Chain>,
    validators: Arc<[ValidatorIndex]>,
    jobs: JoinSet<GossipInput>,
}

impl Aggregators {
    pub(crate) fn new(chain: Arc<Chain>, validators: Vec<ValidatorIndex>) -> Self {
        Self { chain, validators: validators.into(), jobs: JoinSet::new() }
    }

    pub(crate) fn start(&mut self, job: Signing) {
        let (chain, validators) = (self.chain.clone(), self.validators.clone());
        self.jobs.spawn_blocking(move || match job {
            Signing::ProveSelection(slot) => {
                GossipInput::Selection(slot, prove_selection(&chain, &validators, slot))
            }
            Signing::SignAggregate(slot, aggregator, root) => {
                let message = Message::hash(aggregate_root(chain.spec(), root));
                GossipInput::Signed(slot, root, sign(aggregator, &message))
            }
            Signing::Check(claims) => GossipInput::Checked(check(&chain, &claims)),
        });
    }

    /// The result of a finished job. Poll again after starting one.
    pub(crate) fn poll(&mut self, cx: &mut Context<'_>) -> Poll<GossipInput> {
        let done = ready!(self.jobs.poll_join_next(cx));
        done.map_or(Poll::Pending, |done| Poll::Ready(done.expect("signing and checking do not panic")))
    }
}

fn sign(validator: ValidatorIndex, message: &Message) -> SignatureBytes {
    SecretKey::interop(validator.0).sign(message).into()
}

fn prove_selection(
    chain: &Chain,
    validators: &[ValidatorIndex],
    slot: Slot,
) -> Vec<(ValidatorIndex, SignatureBytes)> {
    let Some(committees) = chain.committees(chain.spec().epoch_of(slot)) else { return Vec::new() };
    let message = Message::hash(chain.spec().selection_root(slot));
    let on_duty = |validator: &&ValidatorIndex| {
        committees.assignment(**validator).is_some_and(|duty| duty.slot == slot)
    };
    validators.iter().filter(on_duty).map(|&validator| (validator, sign(validator, &message))).collect()
}

/// Checks the claims jointly. A peer answers for all its claims together.
pub fn check(chain: &Chain, claims: &[Received]) -> Vec<Judgement> {
    let spec = chain.spec();
    let roots = |claim: &AggregatorClaim| [spec.selection_root(claim.slot), aggregate_root(spec, claim.root)];
    let messages =
        Message::hash_each(&Vec::from_iter(claims.iter().flat_map(|Received(_, claim)| roots(claim))));
    let encodings =
        claims.iter().flat_map(|Received(_, claim)| [&claim.selection_proof.0, &claim.signature.0]);
    let points = bls::Signature::from_bytes_each(&Vec::from_iter(encodings));

    let (mut statements, mut refusals) = (Vec::new(), Vec::new());
    for ((Received(from, claim), messages), points) in
        claims.iter().zip(messages.chunks(2)).zip(points.chunks(2))
    {
        let epoch = chain.feed().epoch(spec.epoch_of(claim.slot));
        let key = epoch.and_then(|epoch| epoch.registry.key(claim.aggregator).copied());
        let sender = match *from {
            Peer::Node(node) => u64::from(node),
            Peer::Guest(guest) => 1 << 32 | u64::from(guest),
        };
        refusals.push(match (key, points) {
            (None, _) => Some(Judgement::Ignore),
            (Some(key), &[Ok(proof), Ok(signature)]) => {
                let statement = |(message, signature)| Statement {
                    key: bls::KeySum::of(&[key]),
                    message,
                    signature,
                    sender,
                };
                statements.extend(messages.iter().zip([proof, signature]).map(statement));
                None
            }
            _ => Some(Judgement::Reject),
        });
    }
    let verdicts = bls::check_jointly(&statements);
    let mut verdicts = verdicts.chunks(2);
    let mut next = || match verdicts.next().expect("two verdicts for each claim that was checked") {
        [Verdict::Valid, Verdict::Valid] => Judgement::Accept,
        pair if pair.contains(&Verdict::Invalid) => Judgement::Reject,
        _ => Judgement::Ignore,
    };
    refusals.into_iter().map(|refusal| refusal.unwrap_or_else(&mut next)).collect()
}

#[cfg(test)]
mod tests {
    use chain::{DevChain, DevFeed, KeyTable, Registry, Validators};
    use types::NodeId;

    use super::*;

    #[test]
    fn an_aggregate_needs_its_aggregators_selection_proof_and_signature() {
        let registry =
            Arc::new(Registry::new(Arc::new(KeyTable::interop(8).unwrap()), Validators::new([None; 8])));
        let (spec, slot, root) = (Spec::larchmont(), Slot(3), Hash256::repeat_byte(7));
        let feed =
            DevFeed { spec: spec.clone(), chain: DevChain::default(), registry, roster: Arc::default() };
        let claim = |node, prover, signer| {
            let selection_proof = sign(ValidatorIndex(prover), &Message::hash(spec.selection_root(slot)));
            let signature = sign(ValidatorIndex(signer), &Message::hash(aggregate_root(&spec, root)));
            let claim =
                AggregatorClaim { slot, aggregator: ValidatorIndex(5), selection_proof, root, signature };
            Received(Peer::Node(NodeId(node)), claim)
        };
        let claims = [claim(1, 5, 5), claim(2, 6, 5), claim(3, 5, 6)];
        let judged = check(&Chain::new(spec.clone(), Arc::new(feed)), &claims);
        assert_eq!(judged, [Judgement::Accept, Judgement::Reject, Judgement::Reject]);
    }
}
