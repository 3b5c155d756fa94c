//! A slot's certificates, and the root of the validator set that they are checked against.

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use certificate::Certificate;
use serde::Serialize;
use serde_json::json;
use ssz::Encode;
use types::Slot;

use super::aggregates::{LastHeard, held_for_chain};
use super::duties::check_reach;
use super::error::{ApiError, ApiResult};
use super::format::{Encoded, Number, Query, data, wants_ssz};
use super::quoted::quoted;
use super::state::Api;

/// A proof takes up to 250 bytes for each, so the reply for more would be made only to be refused as too large.
const MAX_PROVEN_IN_LITTLE_ROOM: usize = 1 << 15;

pub(super) async fn of_slot(
    State(api): State<Api>,
    Number(slot): Number,
    query: Query,
    headers: HeaderMap,
) -> ApiResult {
    #[derive(Serialize)]
    struct Reply {
        witnessed: bool,
        data: Vec<Certificate>,
    }
    let (slot, is_ssz, heard) = (Slot(slot), wants_ssz(&headers), LastHeard::now(&api));
    let with_proofs = query.only(&["proofs", "threshold"])?.optional("proofs")?.unwrap_or(false);
    let threshold = query.optional("threshold")?.unwrap_or_default();
    if !api.node.has_begun(slot) {
        held_for_chain(&api, slot, None).await?;
    }
    wait_for_stakes(&api, slot).await?;
    let Some((source, votes)) = api.node.to_certify(slot).await? else {
        return held_for_chain(&api, slot, None).await.and(Err(unknown_stakes(slot)));
    };
    api.slow_read(move |api| {
        let electorate = std::cell::LazyCell::new(|| source.electorate(&api.node));
        let asked = (source.basis, threshold, votes.clone());
        let made = api.memos.certificates.get_or_make(asked, || votes.certify(&electorate, threshold));
        let mut certificates = made.ok_or_else(|| {
            ApiError::unavailable(format!(
                "this node is catching up with slot {slot}, or has missed it, and holds no quorum; ask another node"
            ))
        })?;
        if with_proofs {
            let set = api.node.set_of(&electorate);
            let signers = certificates.by_stake.iter().map(|it| it.signers.count());
            let proven: usize = signers.map(|count| count.min(set.count() - count)).sum();
            if api.has_little_room && proven > MAX_PROVEN_IN_LITTLE_ROOM {
                let message = format!("these proofs would list {proven} validators; send the token");
                return Err(ApiError::new(StatusCode::FORBIDDEN, message));
            }
            api.node.prove(&electorate, &set, &mut certificates);
        }
        let reply = Reply { witnessed: certificates.witnessed, data: certificates.by_stake };
        let body = if is_ssz { Encoded::ssz(reply.data.as_ssz_bytes()) } else { Encoded::json(&reply) };
        Ok(heard.mark(reply.witnessed, body))
    })
    .await
}

pub(super) async fn validator_set(State(api): State<Api>, Number(slot): Number) -> ApiResult {
    let slot = Slot(slot);
    check_reach(&api, api.spec().epoch_of(slot))?;
    wait_for_stakes(&api, slot).await?;
    let source = api.node.chains_source(slot).ok_or_else(|| unknown_stakes(slot))?;
    api.slow_read(move |api| {
        let set = api.node.set_of(&source.electorate(&api.node));
        Ok(data(json!({
            "slot": quoted(slot),
            "root": set.root(api.spec(), slot),
            "set_root": set.set_root(api.spec(), slot),
            "validators": quoted(set.count() as u64),
            "total_stake": set.total_stake(),
        })))
    })
    .await
}

/// Strangers off loopback share few connections, so they are told to ask again.
async fn wait_for_stakes(api: &Api, slot: Slot) -> ApiResult<()> {
    if !api.has_little_room {
        api.node.wait_for_stakes(slot).await?;
    }
    Ok(())
}

fn unknown_stakes(slot: Slot) -> ApiError {
    ApiError::unavailable(format!(
        "this node does not have the committees and stakes of slot {slot} from its chain; ask again, or ask another node"
    ))
}
