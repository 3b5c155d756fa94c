//! Serves the made-up chain over the Beacon API, in replies as long as a real beacon node's, and counts what is asked.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Write;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::{StatusCode, Uri};
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use types::{Attestation, Bitlist, PublicKeyBytes, Slot};

use crate::made_up::{MadeUp, block_root};
use crate::support::unix_time;

#[derive(Default)]
pub(crate) struct Load {
    /// Requests, and their bytes in both directions, by path.
    pub(crate) paths: BTreeMap<String, (u64, u64)>,
    /// Entries of the registry that were sent.
    pub(crate) validators: u64,
    /// Requests that this stand-in has no answer to.
    pub(crate) unanswered: u64,
}

pub(crate) struct BeaconNode {
    pub(crate) url: String,
    pub(crate) load: Mutex<Load>,
    chain: Arc<MadeUp>,
}

type Parameters = BTreeMap<String, String>;

impl BeaconNode {
    pub(crate) async fn start(chain: Arc<MadeUp>) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let node = Arc::new(Self { url, chain, load: Mutex::default() });
        tokio::spawn(
            axum::serve(listener, axum::Router::new().fallback(serve).with_state(node.clone())).into_future(),
        );
        node
    }

    fn reply(&self, path: &[&str], query: &Parameters, body: &[u8]) -> Option<String> {
        let (chain, spec) = (&self.chain, &self.chain.spec);
        let number = |name: &str| query[name].parse::<u64>().unwrap();
        let slot_of = |block: &str| {
            block.strip_prefix("0x").map_or(chain.head(), |root| Slot(u64::from_str_radix(root, 16).unwrap()))
        };
        let data = match *path {
            ["beacon", "genesis"] => json!({
                "genesis_time": spec.genesis_time.to_string(),
                "genesis_validators_root": spec.genesis_validators_root,
                "genesis_fork_version": spec.fork_version,
            }),
            ["config", "spec"] => json!({
                "SLOT_DURATION_MS": spec.slot_ms.to_string(),
                "SLOTS_PER_EPOCH": spec.slots_per_epoch.to_string(),
                "MAX_COMMITTEES_PER_SLOT": spec.committees_per_slot.to_string(),
                "MAX_VALIDATORS_PER_COMMITTEE": spec.max_validators_per_committee.to_string(),
                "ELECTRA_FORK_EPOCH": "0",
                "ELECTRA_FORK_VERSION": spec.fork_version,
            }),
            ["node", "syncing"] => json!({
                "head_slot": chain.head().to_string(),
                "sync_distance": "0",
                "is_syncing": false,
                "is_optimistic": false,
            }),
            ["beacon", "states", _, "validators"] => return Some(self.validators(body)),
            ["beacon", "states", _, "committees"] => self.committees(number("epoch")),
            ["validator", "duties", "attester", epoch] => {
                let root = block_root(Slot(spec.first_slot(epoch.parse::<u64>().unwrap() - 1).0 - 1));
                return Some(json!({ "dependent_root": root, "data": [] }).to_string());
            }
            ["validator", "attestation_data"] => json!(chain.value(Slot(number("slot")), chain.head())),
            ["beacon", "headers", block] => {
                let slot = slot_of(block);
                let message =
                    json!({ "slot": slot.to_string(), "parent_root": block_root(slot.saturating_sub(1)) });
                json!({ "root": block_root(slot), "header": { "message": message } })
            }
            ["beacon", "blocks", block, "attestations"] => {
                json!([self.all_votes(slot_of(block).saturating_sub(1))])
            }
            // Votes, aggregates and subscriptions are taken unread.
            ["beacon", "pool", _]
            | ["validator", "aggregate_and_proofs" | "beacon_committee_subscriptions"] => Value::Null,
            _ => return None,
        };
        Some(json!({ "data": data }).to_string())
    }

    /// Written by hand, since a gigabyte of these must not be what a run waits for.
    fn validators(&self, body: &[u8]) -> String {
        let count = MadeUp::count(self.chain.spec.epoch_of(self.chain.head()) + 1);
        let asked: BTreeMap<String, Vec<String>> = serde_json::from_slice(body).unwrap();
        let mut list = String::new();
        for index in asked["ids"].iter().map(|id| id.parse::<u32>().unwrap()).filter(|index| *index < count) {
            let (key, never) = (PublicKeyBytes::from(&self.chain.keys.keys()[index as usize]), u64::MAX);
            let status = if MadeUp::is_active(index) { "active_ongoing" } else { "withdrawal_done" };
            write!(
                list,
                r#"{{"index":"{index}","balance":"32012345678","status":"{status}","validator":{{"pubkey":"{key}","withdrawal_credentials":"0x01{index:062x}","effective_balance":"32000000000","slashed":false,"activation_eligibility_epoch":"200000","activation_epoch":"200100","exit_epoch":"{never}","withdrawable_epoch":"{never}"}}}},"#
            )
            .unwrap();
            self.load.lock().validators += 1;
        }
        format!(r#"{{"data":[{}]}}"#, list.trim_end_matches(','))
    }

    fn committees(&self, epoch: u64) -> Value {
        let (spec, committees) = (&self.chain.spec, self.chain.committees(epoch));
        let mut list = Vec::new();
        for slot in spec.first_slot(epoch).through(spec.first_slot(epoch + 1).saturating_sub(1)) {
            list.extend(committees.of_slot(slot).enumerate().map(|(index, members)| {
                let members: Vec<_> = members.iter().map(ToString::to_string).collect();
                json!({ "index": index.to_string(), "slot": slot.to_string(), "validators": members })
            }));
        }
        list.into()
    }

    /// What the next block holds. Nobody checks its signature.
    fn all_votes(&self, slot: Slot) -> Attestation {
        let committees = self.chain.committees(self.chain.spec.epoch_of(slot));
        let full = |members: &[_]| Bitlist::from_positions(members.len(), 0..members.len());
        let (bits, signature) =
            (Vec::from_iter(committees.of_slot(slot).map(full)), bls::Signature::identity());
        let parts = (0..).zip(&bits).map(|(index, bits)| (index, bits, &signature));
        Attestation::pack(&self.chain.spec, self.chain.value(slot, slot), parts)
    }
}

async fn serve(
    State(node): State<Arc<BeaconNode>>,
    Query(query): Query<Parameters>,
    uri: Uri,
    body: Bytes,
) -> Response {
    if uri.path() == "/eth/v1/events" {
        return heads(node.chain.clone());
    }
    let answer = move || {
        let path: Vec<_> = uri.path().split('/').skip(3).collect();
        // Its own mesh has brought it nothing, so that it has no aggregate to offer.
        let is_known = path == ["validator", "aggregate_attestation"];
        let reply = node.reply(&path, &query, &body);
        let general = path.iter().map(|part| if part.starts_with(char::is_numeric) { "*" } else { part });
        let mut load = node.load.lock();
        load.unanswered += u64::from(reply.is_none() && !is_known);
        let (requests, bytes) = load.paths.entry(Vec::from_iter(general).join("/")).or_default();
        *requests += 1;
        *bytes += (body.len() + reply.as_ref().map_or(0, String::len)) as u64;
        reply.ok_or(StatusCode::NOT_FOUND)
    };
    tokio::task::spawn_blocking(answer).await.unwrap().into_response()
}

fn heads(chain: Arc<MadeUp>) -> Response {
    let events = futures::stream::unfold(chain, async |chain| {
        let slot = chain.head() + 1;
        let comes = chain.spec.slot_start(slot) + chain.spec.slot_duration() / 8;
        tokio::time::sleep(comes.saturating_sub(unix_time())).await;
        let data = json!({ "slot": slot.to_string(), "block": block_root(slot) });
        Some((Ok::<_, Infallible>(Event::default().event("head").data(data.to_string())), chain))
    });
    Sse::new(events).into_response()
}
