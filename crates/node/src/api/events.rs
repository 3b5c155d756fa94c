//! Server-sent events: the Beacon API's `head`, and our `aggregate`, `quorum`, `progress`, `split` and `shared_keys`.
//!
//! A stream is made only as fast as its client reads it, so a slow client queues nothing: it gets fewer, newer
//! aggregates. Since each is a running total, the last one that it gets for a duty is always the best.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Extension, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use certificate::Threshold;
use futures::stream::{self, BoxStream, StreamExt};
use https::{Room, Trust};
use protocol::CommitteeIndex;
use serde::Serialize;
use serde_json::json;
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::sleep;
use types::{AttestationData, Hash256, Slot};

use super::aggregates::CommitteeAggregate;
use super::error::{ApiError, ApiResult};
use super::format::Query;
use super::growth::{REST, Topic, growth};
use super::quoted::quoted;
use super::state::Api;
use super::status::progress;
use crate::clock::LONGEST_SLEEP;
use crate::stake::Gap;
use crate::{Aggregates, Best, Handle, KEPT_SLOTS, Quorum};

/// A head is announced no earlier than this part of its slot. A stock client starts to listen for it when the
/// slot starts by its own clock, and would else miss it and vote late.
const HEAD_DELAY_DIVISOR: u32 = 20;
/// Well within the idle timeouts of proxies, and how a client that has gone is noticed.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

/// Without this, nginx holds a stream back until its buffer is full.
pub(super) const UNBUFFERED: [(&str, &str); 1] = [("x-accel-buffering", "no")];

/// Topics that validator clients ask for beside `head`. They are about blocks, of which this node sees none.
const SILENT_TOPICS: [&str; 9] = [
    "attester_slashing",
    "block",
    "block_gossip",
    "chain_reorg",
    "execution_payload",
    "execution_payload_available",
    "execution_payload_gossip",
    "finalized_checkpoint",
    "proposer_slashing",
];

/// The standard's two forms of the event for a new head.
#[derive(Clone, Copy)]
enum HeadForm {
    V1,
    V2,
}

type Events = BoxStream<'static, Event>;

pub(super) async fn beacon(
    State(api): State<Api>,
    Extension(trust): Extension<Trust>,
    query: Query,
) -> ApiResult {
    let topics: BTreeSet<String> = query.list("topics")?.into_iter().collect();
    let subscribe = |topic: &String| match topic.as_str() {
        "head" => Ok(heads(api.clone(), HeadForm::V1)),
        "head_v2" => Ok(heads(api.clone(), HeadForm::V2)),
        topic if SILENT_TOPICS.contains(&topic) => Ok(stream::pending().boxed()),
        _ => Err(ApiError::bad_request(format!(
            "there is no topic `{topic}` here; use `topics=head`, and see also /sealcast/v1/events"
        ))),
    };
    if topics.is_empty() {
        return Err(ApiError::bad_request("add `topics=head` to the query"));
    }
    respond(places(&api, trust.is_granted()), &trust, topics.iter().map(subscribe).collect::<ApiResult<_>>()?)
}

pub(super) async fn sealcast(
    State(api): State<Api>,
    Extension(trust): Extension<Trust>,
    query: Query,
    headers: HeaderMap,
) -> ApiResult {
    let mut topics: BTreeSet<String> =
        query.only(&["topics", "threshold"])?.list("topics")?.into_iter().collect();
    let threshold: Option<Threshold> = query.optional("threshold")?;
    if threshold.is_some() && !topics.contains("quorum") {
        return Err(ApiError::bad_request("`threshold` is for the quorum event; add `topics=quorum`"));
    }
    if topics.is_empty() {
        topics.insert("aggregate".into());
    }
    let subscribe = |topic: &String| match topic.as_str() {
        "aggregate" => Ok(growth(api.clone(), Topic { describe: aggregate_events, is_for_builders: true })),
        "progress" => Ok(growth(api.clone(), Topic { describe: progress_events, is_for_builders: false })),
        "split" => api.may_name_own_validators().map(|()| splits(&api)),
        "shared_keys" => api.may_name_own_validators().map(|()| shared_keys(&api)),
        "quorum" => {
            Ok(quorums(api.node.clone(), first_untold(&api, &headers)?, threshold.unwrap_or_default()))
        }
        "head" => Ok(heads(api.clone(), HeadForm::V1)),
        _ => Err(ApiError::bad_request(format!(
            "there is no topic `{topic}`; use aggregate, quorum, progress, split, shared_keys or head"
        ))),
    };
    let for_voters = topics.iter().all(|topic| matches!(topic.as_str(), "split" | "shared_keys" | "head"));
    let places = places(&api, for_voters && trust.is_granted());
    respond(places, &trust, topics.iter().map(subscribe).collect::<ApiResult<_>>()?)
}

fn places(api: &Api, is_voter: bool) -> &Arc<Room> {
    if is_voter { &api.voter_streams } else { &api.streams }
}

fn respond(places: &Arc<Room>, trust: &Trust, topics: Vec<Events>) -> ApiResult {
    let place = places.take(1, trust.connection());
    let place = place.ok_or_else(|| ApiError::unavailable("too many event streams are open; close one"))?;
    // A topic ends only when it has lost events, and the client must learn of that.
    let topics = topics.into_iter().map(|topic| topic.map(Some).chain(stream::iter([None])));
    let events = stream::select_all(topics).scan((), |(), event| std::future::ready(event));
    // Some clients see a stream as open only once it has sent something.
    let events = stream::iter([Event::default().comment("open")]).chain(events);
    let events = events.map(move |event| {
        let _held_until_the_stream_ends = &place;
        Ok::<_, Infallible>(event)
    });
    Ok((UNBUFFERED, Sse::new(events).keep_alive(KeepAlive::new().interval(KEEP_ALIVE))).into_response())
}

fn event(name: &str, body: impl Serialize) -> Event {
    Event::default().event(name).json_data(body).expect("our types always serialise")
}

fn aggregate_events(_: &Api, _: Slot, _: &[CommitteeIndex], held: &Aggregates) -> Vec<Event> {
    #[derive(Serialize)]
    struct Marked {
        #[serde(flatten)]
        aggregate: CommitteeAggregate,
        witnessed: bool,
    }
    let marked = |best: &Best| Marked { aggregate: best.into(), witnessed: held.witnessed };
    held.iter().map(|best| event("aggregate", marked(best))).collect()
}

fn progress_events(api: &Api, slot: Slot, committees: &[CommitteeIndex], held: &Aggregates) -> Vec<Event> {
    let describe = |&committee: &CommitteeIndex| {
        let progress = Some(progress(api, slot, committee, held)).filter(|progress| progress.votes > 0)?;
        let body = json!({
            "slot": quoted(slot),
            "committee_index": quoted(committee),
            "votes": quoted(progress.votes as u64),
            "size": quoted(progress.size as u64),
            "at_ms": quoted(progress.grew_ms),
            "witnessed": held.witnessed,
        });
        Some(event("progress", body))
    };
    committees.iter().filter_map(describe).collect()
}

/// One event for each slot from `from` on that has a quorum, in order. Its id is the slot, which any node can go on from.
/// It ends at a gap, with a comment, since a reader may take any data for a quorum's.
fn quorums(node: Handle, from: Slot, threshold: Threshold) -> Events {
    let events = stream::unfold(Some((node, None)), move |state| async move {
        let (node, next) = state?;
        let found = match next.and_then(|next| node.gap_from(next)) {
            Some(gap) => Err(gap),
            None => node.quorum_in_turn(next.unwrap_or(from), threshold).await.ok()?,
        };
        Some(match found {
            Ok(Quorum { data, stake, total_stake }) => {
                let body = json!({ "slot": quoted(data.slot), "data": data, "stake": stake, "total_stake": total_stake });
                (event("quorum", body).id(data.slot.to_string()), Some((node, Some(data.slot + 1))))
            }
            Err(Gap(last)) => {
                let why = format!(
                    "gap: this node cannot say which slots up to {last} had a quorum; ask another, or go on with \
                     Last-Event-ID: {last}"
                );
                (Event::default().comment(why), None)
            }
        })
    });
    events.boxed()
}

/// The slot after the last whose quorum the client has been told of. For a new client, the running one.
fn first_untold(api: &Api, headers: &HeaderMap) -> ApiResult<Slot> {
    let Some(id) = headers.get("last-event-id").filter(|id| !id.is_empty()) else { return Ok(api.slot()) };
    let told = id.to_str().ok().and_then(|id| id.parse::<Slot>().ok());
    told.filter(|told| *told <= api.slot() + KEPT_SLOTS as u64).map(|told| told + 1).ok_or_else(|| {
        ApiError::bad_request(format!(
            "Last-Event-ID is {id:?}, and this is slot {}; send the slot of the last `quorum` event, or no such header",
            api.slot()
        ))
    })
}

fn splits(api: &Api) -> Events {
    notices(api.node.splits(), |split| {
        let body = json!({
            "slot": quoted(split.value.data.slot),
            "committee_index": quoted(split.committee),
            "validators": split.validators.into_iter().map(quoted).collect::<Vec<_>>(),
            "data": split.value.data,
        });
        event("split", body)
    })
}

fn shared_keys(api: &Api) -> Events {
    notices(api.node.shared_keys(), |validators| {
        event("shared_keys", json!({ "validators": validators.into_iter().map(quoted).collect::<Vec<_>>() }))
    })
}

fn notices<T: Clone + Send + 'static>(receiver: Receiver<T>, describe: fn(T) -> Event) -> Events {
    let events = stream::unfold(receiver, move |mut receiver| async move {
        loop {
            match receiver.recv().await {
                Ok(notice) => return Some((describe(notice), receiver)),
                // A client that is a thousand notices behind is too late for those.
                Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return None,
            }
        }
    });
    events.boxed()
}

/// One event a slot, for the chain's preferred head, once it has one.
fn heads(api: Api, form: HeadForm) -> Events {
    let events = stream::unfold((api, None), move |(api, told): (Api, Option<Slot>)| async move {
        loop {
            let slot = if told == Some(api.slot()) { api.slot() + 1 } else { api.slot() };
            let due = api.spec().slot_start(slot) + api.spec().slot_duration() / HEAD_DELAY_DIVISOR;
            let wait = due.saturating_sub(api.now());
            if let Some(value) = api.node.chain().feed().head(slot).filter(|_| wait.is_zero()) {
                return Some((head_event(&api, &value, form), (api, Some(slot))));
            }
            sleep(wait.clamp(REST, LONGEST_SLEEP)).await;
        }
    });
    events.boxed()
}

fn head_event(api: &Api, value: &AttestationData, form: HeadForm) -> Event {
    let epoch = api.spec().epoch_of(value.slot);
    let root = |epoch| api.node.corrected_root(epoch).or_else(|| Some(api.epoch_info(epoch).ok()?.seed));
    let [of_epoch, of_next] = [epoch, epoch + 1].map(|epoch| json!(root(epoch).unwrap_or(Hash256::ZERO)));
    let mut body = json!({
        "slot": quoted(value.slot),
        "block": value.beacon_block_root,
        "state": Hash256::ZERO,
        "epoch_transition": api.spec().first_slot(epoch) == value.slot,
        "execution_optimistic": false,
    });
    match form {
        HeadForm::V1 => {
            // It names them for proposers: "previous" decides this epoch's attesters.
            body["previous_duty_dependent_root"] = of_epoch;
            body["current_duty_dependent_root"] = of_next;
            event("head", body)
        }
        HeadForm::V2 => {
            body["current_epoch_dependent_root"] = of_epoch;
            body["next_epoch_dependent_root"] = of_next;
            let has_payload = !api.spec().has_gloas(value.slot) || value.index == 1;
            body["payload_status"] = json!(if has_payload { "full" } else { "empty" });
            event("head_v2", json!({ "version": api.spec().fork_name(value.slot), "data": body }))
        }
    }
}
