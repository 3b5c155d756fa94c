//! Asking the embedded signer to sign, through its usual checks, which is off unless the operator switches it on.
//! And what a signer apart asks while it watches for its keys elsewhere, or before it takes a vouch.

use std::sync::atomic::Ordering;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use signer::manager::{Blind, Lookout};
use signer::remote::BLIND;
use types::{AttestationData, PublicKeyBytes, SignatureBytes, Slot, ValidatorIndex};

use super::duties::committee_index;
use super::error::{ApiError, ApiResult};
use super::format::{Body, Number, data, list_of};
use super::quoted::{Quoted, quoted};
use super::state::{Api, blocking};
use crate::signing::{Answers, SignerHandle};

/// Bounds the reply, and the time that one request takes from the slot's own votes.
const MAX_ASKED: usize = 1 << 16;
/// Decoding this many keys takes under a second.
const MAX_WATCHED: usize = 10_000;

#[derive(Deserialize)]
struct VoteRequest {
    validators: Vec<Quoted>,
    data: AttestationData,
}

#[derive(Deserialize)]
struct SealRequest {
    validators: Vec<Quoted>,
    slot: Quoted,
    committee_index: Quoted,
    batcher: Quoted,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Answer {
    Signed { validator_index: Quoted, signature: SignatureBytes },
    Refused { validator_index: Quoted, reason: &'static str, message: String },
}

pub(super) async fn vote(State(api): State<Api>, body: Body) -> ApiResult {
    let signer = signer(&api)?;
    let request: VoteRequest = blocking(move || body.json(r#"{"validators", "data"}"#)).await?;
    let validators = indices(&request.validators)?;
    let slot = request.data.slot;
    let answers = signer.vote(&validators, request.data).await.map_err(ApiError::unavailable)?;
    if slot == api.slot() {
        // A vote that our signer releases is owed to every node (promise 3), whoever asked for it.
        let signed = validators.iter().zip(&answers).filter(|(_, answer)| answer.is_ok());
        signer
            .submit(slot, signed.map(|(validator, _)| *validator).collect())
            .map_err(ApiError::unavailable)?;
    }
    reply(validators, answers).await
}

pub(super) async fn seal(State(api): State<Api>, body: Body) -> ApiResult {
    let signer = signer(&api)?;
    let request: SealRequest =
        blocking(move || body.json(r#"{"validators", "slot", "committee_index", "batcher"}"#)).await?;
    let validators = indices(&request.validators)?;
    let (committee, batcher) = (committee_index(&api, request.committee_index.0)?, index(&request.batcher)?);
    let answers = signer.seal(&validators, Slot(request.slot.0), committee.into(), batcher).await;
    reply(validators, answers.map_err(ApiError::unavailable)?).await
}

async fn keys_in(body: Body) -> ApiResult<Vec<PublicKeyBytes>> {
    let keys: Vec<PublicKeyBytes> = blocking(move || body.json("a list of public keys")).await?;
    if keys.len() > MAX_WATCHED {
        return Err(ApiError::bad_request(format!("name at most {MAX_WATCHED} keys at once")));
    }
    Ok(keys)
}

pub(super) async fn seen(State(api): State<Api>, Number(epoch): Number, body: Body) -> ApiResult {
    Ok(Json(api.node.signs(epoch, &keys_in(body).await?).await).into_response())
}

pub(super) async fn voted(State(api): State<Api>, Number(epoch): Number, body: Body) -> ApiResult {
    match api.node.voters(epoch, &keys_in(body).await?).await {
        Ok(voters) => Ok(data(voters)),
        Err(error) => {
            let mark = error.is::<Blind>().then_some([(BLIND, "true")]);
            Ok((mark, ApiError::unavailable(format!("{error:#}"))).into_response())
        }
    }
}

fn signer(api: &Api) -> ApiResult<SignerHandle> {
    if !api.signer_endpoints {
        let message = "the signer endpoints are off; start the node with --signer-endpoints";
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    let signer = api.node.signer().cloned();
    signer.ok_or_else(|| match api.node.0.has_keys.load(Ordering::Relaxed) {
        true => ApiError::unavailable("the signer is still opening its keystores; ask again"),
        false => ApiError::not_found("this node has no keys, and so no signer; ask one that has"),
    })
}

pub(super) fn indices(validators: &[Quoted]) -> ApiResult<Vec<ValidatorIndex>> {
    if validators.len() > MAX_ASKED {
        return Err(ApiError::bad_request(format!("name at most {MAX_ASKED} `validators` at once")));
    }
    validators.iter().map(index).collect()
}

fn index(&Quoted(index): &Quoted) -> ApiResult<ValidatorIndex> {
    index.try_into().map_err(|_| ApiError::bad_request(format!("{index} is too large for a validator index")))
}

async fn reply(validators: Vec<ValidatorIndex>, answers: Answers) -> ApiResult {
    let answers = Vec::from_iter(validators.into_iter().map(quoted).zip(answers));
    blocking(|| {
        Ok(list_of(answers, |&(validator_index, ref answer)| match answer {
            Ok(signature) => Answer::Signed { validator_index, signature: (*signature).into() },
            Err(why) => Answer::Refused { validator_index, reason: why.label(), message: why.to_string() },
        }))
    })
    .await
}
