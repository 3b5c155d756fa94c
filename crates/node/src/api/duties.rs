//! Who votes where, and for what: duties, committees, homes and the value to sign.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{AppendHeaders, IntoResponse, Response};
use chain::{Assignment, Committees};
use https::Trust;
use serde::{Deserialize, Serialize};
use serde_json::json;
use signer::remote::{DEPENDENT_ROOT, FROM_SIGNER, OLD_BLOCK};
use ssz::Encode;
use types::{Epoch, Hash256, PublicKeyBytes, Slot, ValidatorIndex};

use super::beacon::encoded_from_state;
use super::error::{ApiError, ApiResult};
use super::format::{Body, Encoded, Number, Query, data, list_of, ssz, wants_ssz};
use super::listing::Listing;
use super::quoted::{Quoted, quoted};
use super::state::{Api, Shuffle};

/// A signer seals a slot ahead, and may prepare for that a slot earlier still.
const EPOCHS_AHEAD: Epoch = 2;
/// As many quoted indices as a body can hold, if none is repeated. Each gets some 40 bytes of a reply.
const MAX_ASKED: usize = 1 << 19;
/// A duty takes some 260 bytes, so the reply for more would be made only to be refused as too large.
const MAX_DUTIES_IN_LITTLE_ROOM: usize = 1 << 16;

#[derive(Serialize)]
struct Duties {
    /// Changes if the duties do. As a rule the shuffling seed does just that.
    dependent_root: Hash256,
    execution_optimistic: bool,
    data: [Duty; 0],
}

#[derive(Serialize)]
struct Duty {
    pubkey: PublicKeyBytes,
    validator_index: Quoted,
    committee_index: Quoted,
    committee_length: Quoted,
    committees_at_slot: Quoted,
    validator_committee_index: Quoted,
    slot: Quoted,
}

/// What a duty is made from.
struct Seat {
    validator: ValidatorIndex,
    /// Counted from its epoch's first.
    slot: u32,
    committee: u32,
    position: u32,
    committee_len: u32,
}

#[derive(Serialize)]
struct Committee {
    index: Quoted,
    slot: Quoted,
    validators: Vec<Quoted>,
}

pub(super) fn check_reach(api: &Api, epoch: Epoch) -> ApiResult<()> {
    let last = api.epoch() + EPOCHS_AHEAD;
    if epoch > last {
        return Err(ApiError::bad_request(format!("epoch {epoch} is too far ahead; ask for up to {last}")));
    }
    Ok(())
}

pub(super) fn draw(api: &Api, epoch: Epoch) -> ApiResult<Arc<Committees>> {
    check_reach(api, epoch)?;
    let (replacements, info) = (api.node.replacements(), api.epoch_info(epoch)?);
    // Questions about the past must not push the shuffles that the node needs out of their cache.
    let cached = (epoch + 1 >= api.epoch()).then(|| api.node.chain().committees(epoch)).flatten();
    let shuffle = || Arc::new(Committees::draw(api.spec(), epoch, &info.seed, info.registry.validators()));
    let of_the_past = || api.memos.shuffles.get_or_make((epoch, info.seed, replacements), shuffle);
    Ok(cached.or_else(|| info.committees.clone()).unwrap_or_else(of_the_past))
}

/// Refuses a list whose answer, with an entry for each item, would be many times its size.
pub(super) fn check_length(count: usize) -> ApiResult<()> {
    if count > MAX_ASKED {
        return Err(ApiError::bad_request(format!("name at most {MAX_ASKED} validators at once")));
    }
    Ok(())
}

pub(super) async fn attester(State(api): State<Api>, Number(epoch): Number, body: Body) -> ApiResult {
    // An old epoch is shuffled again, and no voter asks for one.
    let api = if epoch < api.epoch().saturating_sub(1) { api.for_readers() } else { api.for_body(&body) };
    api.slow_read(move |api| {
        let indices: Vec<Quoted> = body.list("validator indices")?;
        // First, so that a correction meanwhile has them fetched again.
        let (root, for_clients) = (api.node.root_of_duties(epoch), api.node.corrected_root(epoch));
        let (drawn, info) = (draw(api, epoch)?, api.epoch_info(epoch)?);
        // A reorg may have come between the two, and the reply names the block that decides them.
        let committees = info.committees.clone().unwrap_or(drawn);
        let mut indices: Vec<ValidatorIndex> =
            indices.iter().filter_map(|index| index.0.try_into().ok()).collect();
        let mut asked = rustc_hash::FxHashSet::default();
        indices.retain(|index| index.0 < info.registry.count() && asked.insert(*index));
        if api.has_little_room && indices.len() > MAX_DUTIES_IN_LITTLE_ROOM {
            let message =
                format!("name at most {MAX_DUTIES_IN_LITTLE_ROOM} validators at once, or send the token");
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        // The reply must not keep the epoch's committees, which are larger than most lists.
        let (registry, per_slot) = (info.registry.clone(), committees.per_slot());
        let first_slot = api.spec().first_slot(epoch);
        let seat = |validator| {
            let Assignment { slot, committee, position, committee_len } = committees.assignment(validator)?;
            let slot = slot.since(first_slot)? as u32;
            registry.key(validator).and(Some(Seat { validator, slot, committee, position, committee_len }))
        };
        let seats = indices.into_iter().filter_map(seat).collect();
        let duty = move |seat: &Seat| {
            Some(Duty {
                pubkey: registry.key(seat.validator)?.into(),
                validator_index: quoted(seat.validator),
                committee_index: quoted(seat.committee),
                committee_length: quoted(seat.committee_len),
                committees_at_slot: quoted(per_slot),
                validator_committee_index: quoted(seat.position),
                slot: quoted(first_slot + u64::from(seat.slot)),
            })
        };
        let dependent_root = for_clients.unwrap_or(info.seed);
        let envelope = Duties { dependent_root, execution_optimistic: false, data: [] };
        Ok((root_header(root), Listing::new(envelope, seats, duty).measured()).into_response())
    })
    .await
}

fn root_header(root: Option<Hash256>) -> AppendHeaders<Option<(&'static str, String)>> {
    AppendHeaders(root.map(|root| (DEPENDENT_ROOT, root.to_string())))
}

/// Blocks are not ours, so nobody proposes or votes on a payload. Saying so keeps a stock client's log free of errors.
pub(super) async fn of_blocks(Number(_): Number) -> Response {
    Json(Duties { dependent_root: Hash256::ZERO, execution_optimistic: false, data: [] }).into_response()
}

/// Nor are there sync committees.
pub(super) async fn sync(Number(_): Number) -> Response {
    Json(json!({ "execution_optimistic": false, "data": [] })).into_response()
}

pub(super) async fn committees(State(api): State<Api>, query: Query) -> ApiResult {
    let (slot, index) = (query.optional::<Slot>("slot")?, query.optional::<u64>("index")?);
    let epoch_of_slot = slot.map(|slot| api.spec().epoch_of(slot));
    let epoch = query.optional("epoch")?.or(epoch_of_slot).unwrap_or_else(|| api.epoch());
    if epoch_of_slot.is_some_and(|of_slot| of_slot != epoch) {
        return Err(ApiError::bad_request(format!(
            "`slot` is not in epoch {epoch}; give only one of the two"
        )));
    }
    index.map(|index| committee_index(&api, index)).transpose()?;
    let (now, first) = (api.slot(), api.spec().first_slot(epoch));
    let is_in_doubt = api.node.beacon_chain().is_some_and(|chain| chain.feed.awaits_committees(first));
    // A slot keeps its committees once it has counted a vote, or has ended.
    let keeps_running = is_in_doubt && api.node.held(now).await?.is_some_and(|it| !it.aggregates.is_empty());
    api.slow_read(move |api| {
        // Aggregates are kept for longer than a beacon chain's feed keeps their epoch.
        let chains = if epoch < api.epoch() { draw(api, epoch) } else { Ok(draw(api, epoch)?) };
        let mut shuffles = Vec::new();
        let slots = api.spec().first_slot(epoch)..api.spec().first_slot(epoch + 1);
        for at in Slot::range(slots).filter(|at| slot.is_none_or(|slot| slot == *at)) {
            let prepared = api.node.beacon_chain().and_then(|chain| chain.prepared_with(at));
            if is_in_doubt && !(prepared.is_some() && (at < now || at == now && keeps_running)) {
                return Err(ApiError::unavailable(format!(
                    "a reorg may have changed the committees of slot {at}, and this node has yet to read them; ask \
                     again, or ask another node"
                )));
            }
            let Some(committees) = prepared.or_else(|| chains.as_ref().ok().cloned()) else {
                return Err(chains.expect_err("it has no committees"));
            };
            shuffles.push((at, committees));
        }
        let encode = || list_committees(&shuffles, index);
        let key = shuffles.iter().map(|(at, it)| (*at, Shuffle(Arc::downgrade(it)))).collect();
        // One committee is quickly listed, and would turn out a reply that is not.
        Ok(if index.is_some() { encode() } else { api.memos.committees.get_or_make(key, encode) }.into_response())
    })
    .await
}

/// The committees of these slots, or only that with this index.
fn list_committees(shuffles: &[(Slot, Arc<Committees>)], index: Option<u64>) -> Encoded {
    let mut listed = Vec::new();
    for (slot, committees) in shuffles {
        let wanted =
            committees.of_slot(*slot).zip(0..).filter(|(_, i)| index.is_none_or(|index| index == *i));
        listed.extend(wanted.map(|(members, index)| Committee {
            index: Quoted(index),
            slot: quoted(*slot),
            validators: members.iter().copied().map(quoted).collect(),
        }));
    }
    encoded_from_state(listed)
}

/// Checks that the network has such a committee.
pub(super) fn committee_index(api: &Api, index: u64) -> ApiResult<protocol::CommitteeIndex> {
    let count = api.spec().committees_per_slot;
    let known = index.try_into().ok().filter(|_| index < count.into());
    known.ok_or_else(|| {
        ApiError::bad_request(format!("there is no committee {index}; use 0 to {}", count - 1))
    })
}

pub(super) async fn attestation_data(
    State(api): State<Api>,
    Extension(trust): Extension<Trust>,
    query: Query,
    headers: HeaderMap,
) -> ApiResult {
    let slot: Slot = query.required("slot")?;
    // Since Electra the value is the same for every committee.
    query.optional::<u64>("committee_index")?;
    if slot > api.slot() + 1 {
        return Err(ApiError::bad_request(format!("slot {slot} has not come; this is slot {}", api.slot())));
    }
    let value = match api.node.beacon_chain() {
        // Strangers must not make work for the beacon node.
        Some(chain) if trust.is_granted() => {
            beacon::latest_head(&chain.pool, &chain.feed, slot, headers.contains_key(FROM_SIGNER)).await
        }
        _ if headers.contains_key(FROM_SIGNER) => api.node.chain().feed().first_head(slot),
        _ => api.node.chain().feed().head(slot),
    };
    let value =
        value.ok_or_else(|| ApiError::unavailable(format!("the chain has no head for slot {slot} yet")))?;
    // By this a signer apart knows, before it votes, whether its duties are still the chain's.
    let root = api.node.beacon_chain().and_then(|chain| chain.feed.dependent_root(value.target.epoch));
    let root = root_header(root.or_else(|| api.node.root_of_duties(api.spec().epoch_of(slot))));
    // By this, that another of its nodes may have a later block.
    let is_old = api.node.beacon_chain().is_some_and(|chain| !chain.feed.has_block(slot));
    let is_old = AppendHeaders(is_old.then_some((OLD_BLOCK, "true")));
    Ok((root, is_old, if wants_ssz(&headers) { ssz(value.as_ssz_bytes()) } else { data(value) })
        .into_response())
}

pub(super) async fn homes(State(api): State<Api>, query: Query) -> ApiResult {
    list_homes(&api, &query.only(&["id", "slot"])?.list("id")?, query.optional("slot")?)
}

pub(super) async fn homes_by_post(State(api): State<Api>, body: Body) -> ApiResult {
    #[derive(Deserialize)]
    struct Request {
        ids: Vec<Quoted>,
        slot: Option<Quoted>,
    }
    let api = api.for_body(&body);
    api.slow_read(move |api| {
        let request: Request = body.json(r#"{"ids": [validator indices]}"#)?;
        list_homes(
            api,
            &request.ids.iter().map(|id| id.0).collect::<Vec<_>>(),
            request.slot.map(|slot| Slot(slot.0)),
        )
    })
    .await
}

/// The homes in `slot`, or else in the latest slot that is prepared, since a signer asks in order to seal the next.
fn list_homes(api: &Api, ids: &[u64], slot: Option<Slot>) -> ApiResult {
    #[derive(Serialize)]
    struct Home {
        validator_index: Quoted,
        home: Quoted,
    }
    if ids.is_empty() {
        return Err(ApiError::bad_request("name some validators by index, as in `?id=1,2,3`"));
    }
    check_length(ids.len())?;
    let view = match slot {
        Some(slot) => api.node.view(slot),
        None => api.node.view(api.slot() + 1).or_else(|| api.node.view(api.slot())),
    };
    let view = view.ok_or_else(|| {
        ApiError::unavailable(
            "the node has not prepared the slot; ask again from the middle of the slot before",
        )
    })?;
    let home = |&id: &u64| {
        let home =
            id.try_into().ok().and_then(|index: ValidatorIndex| Some((index, view.homes.home(index)?)));
        home.ok_or_else(|| ApiError::bad_request(format!("there is no validator {id}; leave it out")))
    };
    let homes = ids.iter().map(home).collect::<ApiResult<Vec<_>>>()?;
    Ok(list_of(homes, |&(validator, home)| Home { validator_index: quoted(validator), home: quoted(home) }))
}
