//! How the node is doing: health, metrics, and the summary that the live page draws.

use std::time::Duration;

use axum::Json;
use axum::extract::{Extension, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{AppendHeaders, IntoResponse, Response};
use certificate::Stake;
use https::Trust;
use protocol::{CommitteeIndex, Peer, Refusal};
use serde::Serialize;
use serde_json::json;
use signer::remote::{ROUGH_SLOT, time_headers};
use types::{NodeId, Slot};

use super::aggregates::LastHeard;
use super::error::{ApiError, ApiResult};
use super::format::{Query, data};
use super::quoted::quoted;
use super::state::Api;
use crate::Best;
use crate::health::{
    Trouble, hands_over, is_opening_keystores, signer_stopped, stoppage, takes_votes, trouble,
};
use crate::meaning::meaning;

/// A page must not wait while a large electorate is weighed. That goes on, and a later request finds it done.
const QUORUM_WAIT: Duration = Duration::from_millis(50);

#[derive(Serialize)]
struct Summary {
    node: Option<NodeId>,
    strategy: String,
    ready: bool,
    trouble: Option<Trouble>,
    slot_ms: u64,
    /// When in the current slot the votes are due, and the aggregates.
    deadlines_ms: [u128; 2],
    since_genesis_ms: i128,
    /// The previous slot and the current one.
    slots: Vec<SlotProgress>,
    peers: Vec<String>,
    refusals: Vec<Refused>,
}

#[derive(Serialize)]
struct SlotProgress {
    slot: Slot,
    committees: Vec<Progress>,
    #[serde(skip_serializing_if = "Option::is_none")]
    quorum: Option<Weight>,
}

#[derive(Serialize)]
struct Weight {
    stake: Stake,
    total_stake: Stake,
}

/// How far one committee has filled.
#[derive(Serialize)]
pub(super) struct Progress {
    pub(super) size: usize,
    /// Members who are counted, under any value.
    pub(super) votes: usize,
    /// When in the slot it last grew.
    pub(super) grew_ms: u64,
}

#[derive(Serialize)]
struct Refused {
    reason: &'static str,
    count: u64,
    meaning: &'static str,
}

pub(super) async fn health(
    State(api): State<Api>,
    Extension(trust): Extension<Trust>,
    query: Query,
) -> ApiResult {
    let syncing = syncing_status(&query)?;
    if let Some(trouble) = stoppage(&api.node, trust.is_granted()) {
        return Err(ApiError::unavailable(trouble));
    }
    let (code, state) = if is_well(&api) {
        (StatusCode::OK, "ready")
    } else if hands_over(&api.node) && takes_votes(&api.node) && trouble(&api.node, false).is_none() {
        // Its votes need no peer, and Prysm's client does no duty through a node that gives another status.
        (StatusCode::OK, "handing over")
    } else {
        (syncing, "catching up")
    };
    // The status stays, since it tells other signers whether they can vote here.
    let opening =
        ("opening_keystores", "its signer is still opening its keystores, at up to a second each".into());
    let stopped = is_opening_keystores(&api.node).then_some(opening).or_else(|| {
        let why = signer_stopped(&api.node)?;
        Some((
            why.label(),
            if trust.is_granted() { why.to_string() } else { "the node's log says why".into() },
        ))
    });
    let body = match stopped.filter(|_| state != "catching up") {
        Some((reason, message)) => json!({ "state": "not signing", "reason": reason, "message": message }),
        None => json!({ "state": state }),
    };
    // A node on the small side of a partition has caught up with all that it can reach, and knows that there is more.
    Ok(LastHeard::now(&api).mark(api.node.is_witnessing(), (code, Json(body))))
}

/// The status by which the client wants to be told that the node is catching up.
pub(super) fn syncing_status(query: &Query) -> ApiResult<StatusCode> {
    let syncing = StatusCode::from_u16(query.optional("syncing_status")?.unwrap_or(206)).ok();
    let syncing = syncing.filter(|code| (200..600).contains(&code.as_u16()));
    syncing.ok_or_else(|| ApiError::bad_request("`syncing_status` must be from 200 to 599"))
}

fn is_well(api: &Api) -> bool {
    api.node.is_ready() && trouble(&api.node, false).is_none()
}

pub(super) async fn syncing(State(api): State<Api>) -> Response {
    let (feed, now) = (api.node.chain().feed(), api.node.clock().chain_time());
    let told = match api.node.beacon_chain() {
        Some(chain) if beacon::Via::current().is_from_node() => {
            beacon::slot_for_node(&chain.pool, &chain.feed).await
        }
        _ => feed.rough_slot(now),
    };
    let (head, rough) = match told {
        Some((slot, 0)) => (slot, None),
        // A signer that knows nothing of the header must not take such a slot for the present.
        rough => (Slot(0), rough.map(|(slot, unsure_by)| (ROUGH_SLOT, format!("{slot}+{unsure_by}")))),
    };
    // Of a feed that tells only its slot, no more is known than that this has begun.
    let slot_start = told.map(|(slot, _)| api.spec().slot_start(slot));
    let bounds = feed.time_bounds(now).or(slot_start.map(|start| start..start));
    let times = time_headers(bounds, api.node.peers_clocks());
    // Clients rank their beacon nodes by it. The head stays the chain's present slot, which a signer apart relies on.
    let lag = api.node.beacon_nodes().map_or(0, |pool| pool.sync_distance(head));
    let status = data(json!({
        "head_slot": quoted(head),
        "sync_distance": quoted(api.slot().since(head).unwrap_or(0).max(lag)),
        "is_syncing": !takes_votes(&api.node),
        "is_optimistic": false,
        "el_offline": api.node.beacon_nodes().is_some_and(|pool| pool.is_execution_offline()),
    }));
    (AppendHeaders(rough.into_iter().chain(times)), status).into_response()
}

pub(super) async fn version() -> Response {
    data(json!({ "version": concat!("Sealcast/v", env!("CARGO_PKG_VERSION")) }))
}

pub(super) async fn version_v2() -> Response {
    let version = concat!("v", env!("CARGO_PKG_VERSION"));
    // The standard has no way to say that the build does not know its commit.
    let commit = crate::release::COMMIT.get().and_then(|it| it.get(..8)).unwrap_or("00000000");
    let own =
        json!({ "code": "SC", "name": "Sealcast", "version": version, "commit": format!("0x{commit}") });
    data(json!({ "beacon_node": own }))
}

pub(super) async fn metrics(State(api): State<Api>) -> impl IntoResponse {
    api.node.metrics().ready.set(api.node.is_ready().into());
    let deadline = crate::upgrade::outdated(&api.node).map(|it| it.deadline).unwrap_or_default();
    api.node.metrics().upgrade_deadline.set(deadline.as_secs_f64());
    if let Some(states) = api.node.beacon_nodes().map(|pool| pool.states()) {
        let usable = states.iter().filter(|(_, usable)| *usable).count();
        api.node.metrics().beacon_nodes_usable.set(usable as i64);
        api.node.metrics().beacon_nodes_unusable.set((states.len() - usable) as i64);
    }
    (
        [(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")],
        api.node.metrics().encode(),
    )
}

pub(super) async fn summary(
    State(api): State<Api>,
    Extension(trust): Extension<Trust>,
    query: Query,
) -> ApiResult {
    let with_quorum = query.optional("quorum")?.unwrap_or(false);
    let (node, current) = (&api.node, api.slot());
    let mut slots = Vec::new();
    for slot in current.saturating_sub(1).through(current) {
        let (Some(view), Some(held)) = (node.view(slot), node.held(slot).await?) else { continue };
        let committees = view.committees.iter().zip(0..).map(|(committee, index)| Progress {
            size: committee.size(),
            ..progress(&api, slot, index, &held.aggregates)
        });
        let committees = committees.collect();
        let quorum = if with_quorum { weight(&api, slot).await } else { None };
        slots.push(SlotProgress { slot, committees, quorum });
    }
    let mut peers: Vec<Peer> = node.peers().await?.iter().map(|link| link.peer).collect();
    peers.sort_unstable();
    let name = |peer| match peer {
        Peer::Node(id) => id.to_string(),
        Peer::Guest(_) => "guest".into(),
    };
    let refused =
        |(reason, count): (Refusal, u64)| Refused { reason: reason.into(), count, meaning: meaning(reason) };
    Ok(data(Summary {
        node: node.node_id(),
        strategy: node.strategy().to_string(),
        ready: is_well(&api),
        trouble: trouble(node, trust.is_granted()),
        slot_ms: api.spec().slot_ms,
        deadlines_ms: [api.spec().votes_due(current), api.spec().aggregates_due(current)]
            .map(|due| (due - api.spec().slot_start(current)).as_millis()),
        since_genesis_ms: api.now().as_millis() as i128 - i128::from(api.spec().genesis_time) * 1000,
        slots,
        peers: peers.into_iter().map(name).collect(),
        refusals: node.refusals().into_iter().filter(|(_, count)| *count > 0).map(refused).collect(),
    }))
}

async fn weight(api: &Api, slot: Slot) -> Option<Weight> {
    let quorum = tokio::time::timeout(QUORUM_WAIT, api.node.quorum(slot)).await.ok()?.ok()??;
    Some(Weight { stake: quorum.stake, total_stake: quorum.total_stake })
}

/// A committee's progress, given aggregates among which are all of its own.
pub(super) fn progress(api: &Api, slot: Slot, committee: CommitteeIndex, held: &[Best]) -> Progress {
    let own: Vec<_> = held.iter().filter(|best| best.committee == committee).map(|best| &best.bits).collect();
    let size = own.first().map_or(0, |bits| bits.len());
    let votes = match own[..] {
        [bits] => bits.count(),
        // An equivocator may be in several, and is still one member.
        _ => (0..size).filter(|position| own.iter().any(|bits| bits.get(*position))).count(),
    };
    let grew = api.node.grew_after(slot, committee).unwrap_or_default();
    Progress { size, votes, grew_ms: grew.as_millis() as u64 }
}
