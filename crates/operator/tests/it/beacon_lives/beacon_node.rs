//! A beacon node that answers as Lodestar does, on a clock and with blocks that a test chooses.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use axum::extract::{Query, State};
use axum::http::header::DATE;
use axum::http::{StatusCode, Uri};
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use bls::SecretKey;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::{RwLock, watch};
use types::{AttestationData, Checkpoint, Epoch, FeedKind, Fork, Hash256, PublicKeyBytes, Slot, Spec};

/// How a beacon node shows its own clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum TellsTime {
    ByDate,
    BySyncDistance,
    Never,
}

pub(super) struct Behaviour {
    pub is_up: bool,
    pub tells_time: TellsTime,
    /// When each block became the head, and its slot, in order.
    pub blocks: Vec<(Duration, Slot)>,
    /// It justifies each epoch in time, up to this one.
    pub justifies_up_to: Epoch,
}

/// Is given the path of each question, before that is answered.
type OnQuestion = Box<dyn Fn(&str) + Send>;

#[derive(Clone)]
pub(super) struct FakeBeaconNode {
    pub url: String,
    pub behaviour: Arc<Mutex<Behaviour>>,
    /// How many seconds its `Date` is ahead of its clock, as a proxy's may be.
    pub date_ahead: Arc<AtomicU64>,
    pub on_question: Arc<Mutex<OnQuestion>>,
    /// While this is held for writing, it only sends events.
    pub answers: Arc<RwLock<()>>,
    /// How many there have been. Each passes every slot's committee to the slot before.
    pub reorgs: Arc<Mutex<u64>>,
    spec: Spec,
    validators: u64,
    clock: signer::Clock,
    /// The head that it has last told of.
    told: watch::Sender<Option<(Slot, Hash256)>>,
}

/// Makes `spec` that of a beacon chain.
pub(super) fn on_beacon_chain(spec: Spec) -> Spec {
    let electra =
        Fork { name: "electra".into(), epoch: 0, version: [5, 0, 0, 0].into(), deadlines: <_>::default() };
    Spec { feed: FeedKind::Beacon, forks: vec![electra].into(), committees_per_slot: 1, ..spec }
}

fn root(number: u64) -> Hash256 {
    Hash256::left_padding_from(&number.to_be_bytes())
}

impl FakeBeaconNode {
    /// Serves until its runtime ends.
    pub(super) async fn start(spec: &Spec, validators: u64, clock: signer::Clock) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (tells_time, blocks) = (TellsTime::ByDate, vec![(Duration::ZERO, Slot(0))]);
        let behaviour = Behaviour { is_up: true, tells_time, blocks, justifies_up_to: Epoch::MAX };
        let node = FakeBeaconNode {
            url: format!("http://{}", listener.local_addr().unwrap()),
            behaviour: Arc::new(Mutex::new(behaviour)),
            date_ahead: Arc::default(),
            on_question: Arc::new(Mutex::new(Box::new(|_| ()))),
            answers: Arc::default(),
            reorgs: Arc::default(),
            spec: spec.clone(),
            validators,
            clock,
            told: watch::Sender::new(None),
        };
        let listener = axum::serve::ListenerExt::tap_io(listener, |socket| socket.set_nodelay(true).unwrap());
        tokio::spawn(
            axum::serve(listener, Router::new().fallback(answer).with_state(node.clone())).into_future(),
        );
        node
    }

    pub(super) fn head(&self) -> (Slot, Hash256) {
        let (now, behaviour) = ((self.clock)(), self.behaviour.lock());
        let (at, slot) = behaviour.blocks.iter().rfind(|(at, _)| *at <= now).unwrap();
        (*slot, root(at.as_millis() as u64))
    }

    /// Sends an event with its head, even if that is no news.
    pub(super) fn tell_of_head(&self) {
        self.told.send_replace(Some(self.head()));
    }

    /// Tells of each block as it comes, for ever.
    pub(super) async fn tell_of_heads(self) {
        loop {
            tokio::time::sleep(Duration::from_millis(5)).await;
            if *self.told.borrow() != Some(self.head()) {
                self.tell_of_head();
            }
        }
    }

    fn events(&self) -> Response {
        let mut told = self.told.subscribe();
        told.mark_changed();
        let events = futures::stream::unfold(told, async |mut told| {
            told.changed().await.ok()?;
            let event = told.borrow_and_update().map_or_else(Event::default, |(slot, block)| {
                Event::default()
                    .event("head")
                    .data(json!({"slot": slot.to_string(), "block": block}).to_string())
            });
            Some((Ok::<_, Infallible>(event), told))
        });
        Sse::new(events).into_response()
    }

    fn data(&self, path: &str, query: &HashMap<String, u64>, body: &str, reorgs: u64) -> Option<Value> {
        let (spec, (head_slot, block)) = (&self.spec, self.head());
        let (now, behaviour) = (spec.slot_at((self.clock)())?, self.behaviour.lock());
        // Each slot has one committee, of the next validators in order.
        let size = self.validators / spec.slots_per_epoch;
        Some(match path.strip_prefix("/eth/v1/")? {
            "beacon/genesis" => json!({
                "genesis_time": spec.genesis_time.to_string(),
                "genesis_validators_root": spec.genesis_validators_root,
                "genesis_fork_version": spec.fork_version,
            }),
            "config/spec" => json!({
                "SLOT_DURATION_MS": spec.slot_ms.to_string(),
                "SLOTS_PER_EPOCH": spec.slots_per_epoch.to_string(),
                "MAX_COMMITTEES_PER_SLOT": spec.committees_per_slot.to_string(),
                "MAX_VALIDATORS_PER_COMMITTEE": spec.max_validators_per_committee.to_string(),
                "ELECTRA_FORK_EPOCH": "0",
                "ELECTRA_FORK_VERSION": spec.version_at(0),
            }),
            "node/syncing" => {
                let distance =
                    now.since(head_slot).filter(|_| behaviour.tells_time == TellsTime::BySyncDistance);
                json!({
                    "head_slot": head_slot.to_string(),
                    "sync_distance": distance.unwrap_or(0).to_string(),
                    "is_syncing": false,
                    "is_optimistic": false,
                })
            }
            "validator/attestation_data" => {
                // Some beacon nodes answer for the next slot too.
                let slot = Some(Slot(query["slot"])).filter(|slot| *slot <= now + 1)?;
                let (target, checkpoint) =
                    (spec.epoch_of(slot), |epoch| Checkpoint { epoch, root: root(epoch) });
                let source = checkpoint(behaviour.justifies_up_to.min(target.saturating_sub(1)));
                let target = checkpoint(target);
                json!(AttestationData { slot, index: 0, beacon_block_root: block, source, target })
            }
            "beacon/states/head/validators" => {
                let key = |index| PublicKeyBytes::from(SecretKey::interop(index as u32).public_key());
                let listed = |index: u64| {
                    let validator = json!({"pubkey": key(index), "activation_epoch": "0"});
                    json!({"index": index.to_string(), "validator": validator})
                };
                let asked: Value = serde_json::from_str(body).unwrap_or_default();
                let first = asked["ids"][0].as_str().and_then(|id| id.parse().ok());
                (first.unwrap_or(0)..self.validators).map(listed).collect()
            }
            "beacon/states/head/committees" => {
                let committee = |nth: u64| {
                    let first = (nth + reorgs) % spec.slots_per_epoch * size;
                    let members = Vec::from_iter((first..first + size).map(|it| it.to_string()));
                    json!({"slot": (spec.first_slot(query["epoch"]) + nth).to_string(), "index": "0", "validators": members})
                };
                (0..spec.slots_per_epoch).map(committee).collect()
            }
            path => {
                let first = spec.first_slot(path.strip_prefix("validator/duties/attester/")?.parse().ok()?);
                let duty = |index: u64| {
                    let nth = (index / size + spec.slots_per_epoch - reorgs) % spec.slots_per_epoch;
                    json!({
                        "validator_index": index.to_string(),
                        "slot": (first + nth).to_string(),
                        "committee_index": "0",
                        "committee_length": size.to_string(),
                        "validator_committee_index": (index % size).to_string(),
                    })
                };
                (0..self.validators).map(duty).collect()
            }
        })
    }
}

async fn answer(State(node): State<FakeBeaconNode>, uri: Uri, body: String) -> Response {
    if !node.behaviour.lock().is_up {
        return (StatusCode::SERVICE_UNAVAILABLE, [(DATE, "none")]).into_response();
    }
    if uri.path() == "/eth/v1/events" {
        return node.events();
    }
    drop(node.answers.read().await);
    node.on_question.lock()(uri.path());
    let ahead = Duration::from_secs(node.date_ahead.load(Relaxed));
    let date = match node.behaviour.lock().tells_time {
        TellsTime::ByDate => httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + (node.clock)() + ahead),
        // The server would put in its own for one that is left out.
        TellsTime::BySyncDistance | TellsTime::Never => "none".into(),
    };
    let Query(query) = Query::try_from_uri(&uri).unwrap();
    let reorgs = *node.reorgs.lock();
    match node.data(uri.path(), &query, &body, reorgs) {
        Some(data) => {
            ([(DATE, date)], Json(json!({"dependent_root": root(1 + reorgs), "data": data}))).into_response()
        }
        // A stop waits for votes that were refused, and the next life would then begin slots later.
        None if uri.path().ends_with("/pool/attestations") => [(DATE, date)].into_response(),
        None => StatusCode::BAD_REQUEST.into_response(),
    }
}
