//! Posts of stock validator clients that change nothing here. Beside a beacon chain they are relayed instead.
//!
//! A 200 says that what the client asks for holds already. Anything else is refused, and never dropped in silence.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use axum::extract::State;
use protocol::CommitteeIndex;
use serde::Deserialize;
use types::{Attestation, SignedAggregateAndProof};

use super::error::{ApiError, ApiResult, Failure};
use super::format::Body;
use super::quoted::Quoted;
use super::state::Api;
use crate::Best;

#[derive(Deserialize)]
struct Subscription {
    #[expect(dead_code, reason = "only its form is checked")]
    validator_index: Quoted,
    committee_index: Option<Quoted>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "only its form is checked")]
struct Proposer {
    validator_index: Quoted,
    fee_recipient: String,
}

/// Every node has every committee.
pub(super) async fn subscriptions(State(api): State<Api>, body: Body) -> ApiResult<()> {
    api.for_body(&body)
        .slow_read(move |api| {
            let all: Vec<Subscription> = body.json("a JSON list of subscriptions")?;
            let mut named = all.iter().filter_map(|it| it.committee_index);
            named.try_for_each(|index| super::duties::committee_index(api, index.0).map(drop))
        })
        .await
}

/// Nobody is asked to propose, so no fee goes to another recipient.
pub(super) async fn proposers(State(api): State<Api>, body: Body) -> ApiResult<()> {
    api.for_body(&body)
        .slow_read(move |_| body.json::<Vec<Proposer>>("a JSON list of proposers").map(drop))
        .await
}

/// An aggregate is an unsealed bundle, which must not be counted. So it succeeds only if all its votes are counted already.
pub(super) async fn aggregates(State(api): State<Api>, body: Body) -> ApiResult<()> {
    let api = api.for_body(&body);
    let read = move |_: &Api| body.json("a JSON list of SignedAggregateAndProof");
    let posted: Vec<SignedAggregateAndProof> = api.clone().slow_read(read).await?;
    let mut held = BTreeMap::new();
    for slot in posted.iter().map(|it| it.message.aggregate.data.slot) {
        if let Entry::Vacant(entry) = held.entry(slot) {
            let of_slot = api.node.held(slot).await?.or_else(|| api.node.restored(slot));
            entry.insert(of_slot.map(|it| it.aggregates).unwrap_or_default());
        }
    }
    api.slow_read(move |_| {
        let failure = |(index, it): (usize, &SignedAggregateAndProof)| {
            let aggregate = &it.message.aggregate;
            let (reason, message) = fault(aggregate, &held[&aggregate.data.slot])?;
            Some(Failure::new(index, reason, message))
        };
        ApiError::unless_none(posted.iter().enumerate().filter_map(failure).collect(), posted.len())
    })
    .await
}

/// The reason and the message, unless `held` has all its votes.
fn fault(aggregate: &Attestation, held: &[Best]) -> Option<(&'static str, &'static str)> {
    let (named, bits) = (&aggregate.committee_bits, &aggregate.aggregation_bits);
    let has = |committee: CommitteeIndex| {
        named.get(usize::from(committee / 8)).is_some_and(|byte| byte >> (committee % 8) & 1 == 1)
    };
    let holds = |it: &Best| {
        has(it.committee)
            && it.value.data == aggregate.data
            && it.bits.len() == bits.len()
            && it.bits.covers(bits)
    };
    if named.iter().map(|byte| byte.count_ones()).sum::<u32>() != 1 || bits.count() == 0 {
        Some(("malformed", "an aggregate needs one bit in committee_bits, and at least one vote"))
    } else if !held.iter().any(holds) {
        Some((
            "not_held",
            "it has votes that this node has not counted, and an unsealed bundle is never counted; send them as \
             singles or sealed batches",
        ))
    } else {
        None
    }
}
