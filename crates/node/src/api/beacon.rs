//! What a stock validator client reads before it votes: genesis and its validators.

use std::collections::{BTreeMap, HashMap};
use std::str::FromStr;
use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use chain::Registry;
use serde::{Deserialize, Serialize};
use serde_json::json;
use types::{Epoch, Hash256, PublicKeyBytes, ValidatorIndex};

use super::error::{ApiError, ApiResult};
use super::format::{Body, Encoded, Query, data};
use super::quoted::{Quoted, quoted};
use super::state::Api;

/// Sealcast knows no balances, so every validator is given Ethereum's 32 ETH, in Gwei.
const BALANCE: Quoted = Quoted(32_000_000_000);
/// A reply takes about 500 bytes for each.
const MAX_LISTED: usize = 1 << 16;
/// Decoding one key takes about as long as encoding this many.
const DECODING_COST: usize = 256;

/// The envelope of what is read from the head state, which is never optimistic or final here.
#[derive(Serialize)]
struct FromState<T> {
    execution_optimistic: bool,
    finalized: bool,
    data: T,
}

pub(super) fn from_state(data: impl Serialize) -> Response {
    encoded_from_state(data).into_response()
}

pub(super) fn encoded_from_state(data: impl Serialize) -> Encoded {
    Encoded::json(FromState { execution_optimistic: false, finalized: false, data })
}

pub(super) async fn genesis(State(api): State<Api>) -> Response {
    let spec = api.spec();
    data(json!({
        "genesis_time": quoted(spec.genesis_time),
        "genesis_validators_root": spec.genesis_validators_root,
        "genesis_fork_version": spec.fork_version,
    }))
}

/// A validator, named by index or by public key.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) enum Id {
    Index(u64),
    Key(PublicKeyBytes),
}

impl Id {
    /// An index is not looked up.
    pub(super) fn index_in(&self, registry: &Registry) -> Option<ValidatorIndex> {
        match self {
            Id::Index(index) => ValidatorIndex::try_from(*index).ok(),
            Id::Key(key) => registry.index_of(&key.decode().ok()?),
        }
    }
}

/// The same as [`Id::index_in`] for each, but never dearer than one pass over the registry.
fn indices_in(ids: &[Id], registry: &Registry) -> Vec<Option<ValidatorIndex>> {
    let keys = ids.iter().filter_map(|id| if let Id::Key(key) = id { Some(*key) } else { None });
    if keys.clone().count() * DECODING_COST <= registry.count() as usize {
        return ids.iter().map(|id| id.index_in(registry)).collect();
    }
    let mut found: HashMap<PublicKeyBytes, _> = keys.map(|key| (key, None)).collect();
    for index in ValidatorIndex::all(registry.count()) {
        if let Some(entry) = registry.key(index).and_then(|key| found.get_mut(&key.into())) {
            *entry = Some(index);
        }
    }
    ids.iter().map(|id| if let Id::Key(key) = id { found[key] } else { id.index_in(registry) }).collect()
}

impl std::fmt::Display for Id {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Id::Index(index) => index.fmt(f),
            Id::Key(key) => key.fmt(f),
        }
    }
}

impl FromStr for Id {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let id = text.parse().map(Self::Index).or_else(|_| text.parse().map(Self::Key));
        id.map_err(|_| "a validator is named by its index, or by its 48-byte public key in 0x hex".into())
    }
}

impl TryFrom<String> for Id {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

#[derive(Deserialize)]
struct Filter {
    ids: Option<Vec<Id>>,
    statuses: Option<Vec<String>>,
}

#[derive(Serialize)]
struct Listed {
    index: Quoted,
    balance: Quoted,
    status: &'static str,
    validator: Validator,
}

#[derive(Serialize)]
struct Validator {
    pubkey: PublicKeyBytes,
    withdrawal_credentials: Hash256,
    effective_balance: Quoted,
    slashed: bool,
    activation_eligibility_epoch: Quoted,
    activation_epoch: Quoted,
    exit_epoch: Quoted,
    withdrawable_epoch: Quoted,
}

pub(super) async fn validators(State(api): State<Api>, query: Query) -> ApiResult {
    let filter = Filter { ids: Some(query.list("id")?), statuses: Some(query.list("status")?) };
    list_in_turn(api, filter).await
}

pub(super) async fn validators_by_post(State(api): State<Api>, body: Body) -> ApiResult {
    let api = api.for_body(&body);
    let filter = api.clone().slow_read(move |_| body.json(r#"{"ids": [..], "statuses": [..]}"#)).await?;
    list_in_turn(api, filter).await
}

/// A client looks up its own keys. Whoever lists them all is a reader.
async fn list_in_turn(api: Api, filter: Filter) -> ApiResult {
    let named = filter.ids.as_ref().map(Vec::len).filter(|count| *count > 0);
    api.for_count(named.unwrap_or(usize::MAX)).slow_read(|api| list_validators(api, filter)).await
}

pub(super) async fn validator(State(api): State<Api>, id: Result<Path<String>, PathRejection>) -> ApiResult {
    let Path(text) = id.map_err(ApiError::bad_request)?;
    let id: Id =
        text.parse().map_err(|problem| ApiError::bad_request(format!("`{text}` is not valid: {problem}")))?;
    let registry = registry(&api)?;
    let listed = id.index_in(&registry).and_then(|index| describe(&registry, api.epoch(), index));
    listed.map(from_state).ok_or_else(|| ApiError::not_found(format!("there is no validator {text}")))
}

/// The next epoch's registry also holds those about to join, whose first duties a client must not miss.
fn registry(api: &Api) -> ApiResult<Arc<Registry>> {
    Ok(api.epoch_info(api.epoch() + 1).or_else(|_| api.epoch_info(api.epoch()))?.registry)
}

/// As the standard has it, unknown validators are left out, and no ids mean all.
fn list_validators(api: &Api, filter: Filter) -> ApiResult {
    let (epoch, registry) = (api.epoch(), registry(api)?);
    let (ids, statuses) = (filter.ids.unwrap_or_default(), filter.statuses.unwrap_or_default());
    if if ids.is_empty() { registry.count() as usize } else { ids.len() } > MAX_LISTED {
        return Err(ApiError::bad_request(format!("name at most {MAX_LISTED} validators in `ids`")));
    }
    let indices: Vec<_> = if ids.is_empty() {
        ValidatorIndex::all(registry.count()).collect()
    } else {
        indices_in(&ids, &registry).into_iter().flatten().collect()
    };
    // Both lists may be long, so each of the few statuses that there are is looked for only once.
    let mut is_wanted = BTreeMap::new();
    let wanted = |listed: &Listed| {
        let is_named = || statuses.is_empty() || statuses.iter().any(|s| listed.status.starts_with(s));
        *is_wanted.entry(listed.status).or_insert_with(is_named)
    };
    let listed = indices.into_iter().filter_map(|index| describe(&registry, epoch, index)).filter(wanted);
    Ok(from_state(listed.collect::<Vec<_>>()))
}

fn describe(registry: &Registry, epoch: Epoch, index: ValidatorIndex) -> Option<Listed> {
    let pubkey = registry.key(index)?.into();
    let life = registry.validators().lifetime(index);
    let status = match (life.contains(&epoch), life.end) {
        (true, Epoch::MAX) => "active_ongoing",
        (true, _) => "active_exiting",
        _ if epoch < life.start => "pending_queued",
        _ => "exited_unslashed",
    };
    let validator = Validator {
        pubkey,
        withdrawal_credentials: Hash256::ZERO,
        effective_balance: BALANCE,
        slashed: false,
        activation_eligibility_epoch: quoted(0_u64),
        activation_epoch: quoted(life.start),
        exit_epoch: quoted(life.end),
        withdrawable_epoch: quoted(Epoch::MAX),
    };
    Some(Listed { index: quoted(index), balance: BALANCE, status, validator })
}
