//! What a stock validator client reads before it votes: genesis and its validators.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::str::FromStr;
use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use chain::Registry;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::json;
use types::{Epoch, Hash256, PublicKeyBytes, ValidatorIndex};

use super::error::{ApiError, ApiResult};
use super::format::{Body, Encoded, Query, data};
use super::listing::Listing;
use super::quoted::{Quoted, quoted};
use super::state::Api;

/// Sealcast knows no balances, so every validator is given Ethereum's 32 ETH, in Gwei.
const BALANCE: Quoted = Quoted(32_000_000_000);
/// A reply takes about 500 bytes for each.
const MAX_LISTED: usize = 1 << 16;
/// Decoding one key takes about as long as encoding this many.
const DECODING_COST: usize = 256;

const STATUSES: [&str; 4] = ["active_ongoing", "active_exiting", "pending_queued", "exited_unslashed"];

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
struct Posted {
    ids: Option<Ids>,
    statuses: Option<Statuses>,
}

/// One more than may be listed, at most. An id takes up to 14 times its size in a body.
#[derive(Default)]
struct Ids(Vec<Id>);

impl Extend<Id> for Ids {
    fn extend<I: IntoIterator<Item = Id>>(&mut self, ids: I) {
        self.0.extend(ids.into_iter().take(MAX_LISTED + 1 - self.0.len()));
    }
}

/// Which of [`STATUSES`] are asked for. None if the list is empty, which means all.
#[derive(Default)]
struct Statuses(Option<[bool; STATUSES.len()]>);

impl Extend<String> for Statuses {
    fn extend<I: IntoIterator<Item = String>>(&mut self, names: I) {
        for name in names {
            let wanted = self.0.get_or_insert_default().iter_mut().zip(STATUSES);
            wanted.for_each(|(is_wanted, status)| *is_wanted |= status.starts_with(&name));
        }
    }
}

impl Statuses {
    fn include(&self, status: &str) -> bool {
        self.0.is_none_or(|wanted| STATUSES.iter().zip(wanted).any(|it| it == (&status, true)))
    }
}

impl<'de> Deserialize<'de> for Ids {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(OneByOne(PhantomData::<(Self, Id)>))
    }
}

impl<'de> Deserialize<'de> for Statuses {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(OneByOne(PhantomData::<(Self, String)>))
    }
}

/// Reads a list into something that keeps less than all of it.
struct OneByOne<C, T>(PhantomData<(C, T)>);

impl<'de, C: Default + Extend<T>, T: Deserialize<'de>> Visitor<'de> for OneByOne<C, T> {
    type Value = C;

    fn expecting(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<C, A::Error> {
        let mut all = C::default();
        while let Some(item) = items.next_element()? {
            all.extend([item]);
        }
        Ok(all)
    }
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
    let read = move || {
        let mut statuses = Statuses::default();
        statuses.extend(query.list("status")?);
        Ok((query.list("id")?, statuses))
    };
    let named = read()?.0.len();
    list_in_turn(api, named, read).await
}

pub(super) async fn validators_by_post(State(api): State<Api>, body: Body) -> ApiResult {
    let api = api.for_body(&body);
    let read = Arc::new(move || {
        let Posted { ids, statuses } = body.json(r#"{"ids": [..], "statuses": [..]}"#)?;
        Ok((ids.unwrap_or_default().0, statuses.unwrap_or_default()))
    });
    let count = read.clone();
    let named = api.clone().slow_read(move |_| count().map(|(ids, _)| ids.len())).await?;
    list_in_turn(api, named, move || read()).await
}

/// A client looks up its own keys. Whoever lists them all is a reader. The ids are read again in their turn, since they are
/// too large to wait with.
async fn list_in_turn(
    api: Api,
    named: usize,
    read: impl FnOnce() -> ApiResult<(Vec<Id>, Statuses)> + Send + 'static,
) -> ApiResult {
    let api = api.for_count(if named == 0 { usize::MAX } else { named });
    api.slow_read(|api| read().and_then(|(ids, statuses)| list_validators(api, &ids, &statuses))).await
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
fn list_validators(api: &Api, ids: &[Id], statuses: &Statuses) -> ApiResult {
    let (epoch, registry) = (api.epoch(), registry(api)?);
    if if ids.is_empty() { registry.count() as usize } else { ids.len() } > MAX_LISTED {
        return Err(ApiError::bad_request(format!("name at most {MAX_LISTED} validators in `ids`")));
    }
    let mut indices: Vec<_> = if ids.is_empty() {
        ValidatorIndex::all(registry.count()).collect()
    } else {
        indices_in(ids, &registry).into_iter().flatten().collect()
    };
    indices
        .retain(|index| registry.key(*index).is_some() && statuses.include(status(&registry, epoch, *index)));
    let envelope = FromState { execution_optimistic: false, finalized: false, data: [(); 0] };
    Ok(Listing::new(envelope, indices, move |index| describe(&registry, epoch, *index)).measured())
}

fn status(registry: &Registry, epoch: Epoch, index: ValidatorIndex) -> &'static str {
    let ([ongoing, exiting, pending, exited], life) = (STATUSES, registry.validators().lifetime(index));
    match (life.contains(&epoch), life.end) {
        (true, Epoch::MAX) => ongoing,
        (true, _) => exiting,
        _ if epoch < life.start => pending,
        _ => exited,
    }
}

fn describe(registry: &Registry, epoch: Epoch, index: ValidatorIndex) -> Option<Listed> {
    let pubkey = registry.key(index)?.into();
    let (life, status) = (registry.validators().lifetime(index), status(registry, epoch, index));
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
