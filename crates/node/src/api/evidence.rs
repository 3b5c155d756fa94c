//! Evidence of equivocation: pairs of verified messages that anyone can check again.

use axum::extract::State;
use serde::Serialize;
use types::SignatureBytes;

use super::aggregates::CommitteeAggregate;
use super::error::ApiResult;
use super::format::data;
use super::quoted::{Quoted, quoted};
use super::state::Api;
use crate::{Equivocation, SignedVotes};

#[derive(Serialize)]
struct Evidence {
    kind: &'static str,
    validators: Vec<Quoted>,
    first: Signed,
    second: Signed,
}

/// With its proof, it is a `BatchAttestation`.
#[derive(Serialize)]
struct Signed {
    #[serde(flatten)]
    votes: CommitteeAggregate,
    #[serde(flatten)]
    proof: Option<Proof>,
}

#[derive(Serialize)]
struct Proof {
    batcher: Quoted,
    batch_seal: SignatureBytes,
    batcher_signature: SignatureBytes,
}

pub(super) async fn all(State(api): State<Api>) -> ApiResult {
    api.slow_read(|api| Ok(data(api.node.evidence().iter().map(|found| describe(found)).collect::<Vec<_>>())))
        .await
}

fn describe(Equivocation { validators, first, second }: &Equivocation) -> Evidence {
    let batcher = |votes: &SignedVotes| votes.sealed_by.as_ref().map(|proof| proof.batcher);
    let (kind, guilty) = if first.data != second.data {
        ("double_vote", validators.clone())
    } else if batcher(first) != batcher(second) {
        ("double_seal", validators.clone())
    } else {
        // The other members sealed once, and did no wrong.
        ("double_membership", batcher(first).into_iter().collect())
    };
    Evidence {
        kind,
        validators: guilty.into_iter().map(quoted).collect(),
        first: signed(first),
        second: signed(second),
    }
}

fn signed(votes: &SignedVotes) -> Signed {
    Signed {
        votes: CommitteeAggregate {
            committee_index: quoted(votes.committee),
            aggregation_bits: votes.bits.clone(),
            data: votes.data.clone(),
            signature: votes.signature.into(),
        },
        proof: votes.sealed_by.as_ref().map(|proof| Proof {
            batcher: quoted(proof.batcher),
            batch_seal: proof.seal.into(),
            batcher_signature: proof.batcher_signature.into(),
        }),
    }
}
