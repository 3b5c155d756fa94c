//! Where a chain of one's own tells the node of its epochs and heads. It has a token of its own, since whoever
//! holds that decides what the node's validators sign.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use chain::Manifest;
use chain::external::{EpochUpdate, ExternalFeed, FeedError, Refused, SlotUpdate};
use futures::FutureExt;
use futures::future::Shared;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, MapAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::json;
use tokio::sync::{Mutex, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout, timeout_at};
use tracing::{info, warn};
use types::{AttestationData, Hash256, Slot};

use super::error::{ApiError, ApiResult};
use super::format::{Body, Number, data};
use super::guard::{self, Intake, Writers};
use super::nonce::Nonces;
use super::quoted::quoted;
use super::state::{Api, WRITE_LIMIT, blocking};
use crate::{ApiConfig, Handle};

/// How long a post waits for the disk: with a change, with any other epoch, and with a slot. The next post may be behind it.
const CHANGE_PATIENCE: Duration = Duration::from_secs(5);
const EPOCH_PATIENCE: Duration = Duration::from_millis(500);
const SLOT_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BootPost {
    boot_hash: Hash256,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SlotPost {
    nonce: Option<String>,
    #[serde(with = "serde_utils::quoted_u64")]
    slot: Slot,
    #[serde(default)]
    values: Vec<Posted>,
}

/// A value, which may be just its 32 bytes if it is the chain's own.
enum Posted {
    Own(Hash256),
    Whole(AttestationData),
}

impl Posted {
    fn in_slot(self, slot: Slot) -> AttestationData {
        match self {
            Posted::Own(value) => AttestationData::own(slot, value),
            Posted::Whole(data) => data,
        }
    }
}

/// Not `untagged`, which would not say what is wrong with a value.
impl<'de> Deserialize<'de> for Posted {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = Posted;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("0x and 64 hex digits, or an AttestationData")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Posted, E> {
        let value = text.parse().ok().filter(|_| text.starts_with("0x"));
        value.map(Posted::Own).ok_or_else(|| E::invalid_value(Unexpected::Other("text"), &self))
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<Posted, A::Error> {
        AttestationData::deserialize(MapAccessDeserializer::new(fields)).map(Posted::Whole)
    }
}

#[derive(Clone)]
struct Inlet {
    feed: Arc<ExternalFeed>,
    node: Handle,
    nonces: Nonces,
    /// Held while a thread writes, so that a disk which hangs takes no more than one from the votes.
    disk: Arc<Mutex<()>>,
    /// The save that waits for its turn.
    next_save: Arc<parking_lot::Mutex<Option<Save>>>,
}

/// When it was asked for, and its end.
type Save = (Instant, Shared<oneshot::Receiver<()>>);

/// No routes under the development feed.
pub(super) fn routes(config: &ApiConfig, node: &Handle) -> anyhow::Result<Router<Api>> {
    let feed = node.external_feed().cloned();
    let Some((token_file, feed)) = config.chain_token_file(feed.is_some())?.zip(feed) else {
        return Ok(Router::new());
    };
    let token = signer::read_token(token_file)?;
    Ok(Router::new()
        .route("/sealcast/v1/chain", get(async |State(inlet): State<Inlet>| inlet.status(&[])))
        .route("/sealcast/v1/chain/boot", post(boot))
        .route("/sealcast/v1/chain/epochs", post(epoch))
        .route("/sealcast/v1/chain/epochs/{epoch}", delete(forget))
        .route("/sealcast/v1/chain/slots", post(slot))
        .route_layer(from_fn_with_state(Intake::new(WRITE_LIMIT), guard::read_body))
        .route_layer(from_fn_with_state(Writers::Token(token.into()), guard::writers_only))
        .with_state(Inlet {
            feed,
            node: node.clone(),
            nonces: Nonces::new(),
            disk: Arc::default(),
            next_save: Arc::default(),
        }))
}

pub(super) fn boot_hash_in(body: &Body) -> ApiResult<Hash256> {
    Ok(body.json::<BootPost>(r#"{"boot_hash"}"#)?.boot_hash)
}

pub(super) async fn manifest(feed: Arc<ExternalFeed>, boot_hash: Hash256) -> ApiResult<Option<Manifest>> {
    let unread = |error: io::Error| {
        warn!(%error, "cannot look up a boot hash");
        ApiError::unavailable("this node cannot read its older boot hashes; see its log")
    };
    blocking(move || feed.manifest(boot_hash).map_err(unread)).await
}

/// A node that runs has booted, so this only compares.
async fn boot(State(inlet): State<Inlet>, body: Body) -> ApiResult {
    const PROBLEM: &str = "boot_hash: this node runs already, and has not had that hash; send the epochs with changes \
                           that it lacks, and if it lacks none, compare its network file with yours";
    manifest(inlet.feed.clone(), boot_hash_in(&body)?)
        .await?
        .ok_or_else(|| FeedError::Conflict(PROBLEM.into()))?;
    Ok(inlet.status(&[]))
}

async fn epoch(State(inlet): State<Inlet>, body: Body) -> ApiResult {
    let Inlet { feed, node, .. } = inlet.clone();
    let (update, is_unsaved) = blocking(move || {
        let update: EpochUpdate = body.json(r#"{"epoch", "seed", "changes_before", ..}"#)?;
        let is_unsaved = feed.take_epoch(&update, node.clock().unix_time())?;
        Ok((update, is_unsaved))
    })
    .await?;
    // The slot's head may be the next post, and is then voted for under the right committees.
    inlet.node.follow_replacements().await;
    if is_unsaved {
        inlet.write(ExternalFeed::save_changes).await?;
        info!(epoch = update.epoch, "the registry or roster changes");
    }
    inlet.save(EPOCH_PATIENCE).await;
    let may_be_lost = inlet.feed.unsaved_epochs().contains(&update.epoch);
    let status = if may_be_lost { StatusCode::ACCEPTED } else { StatusCode::OK };
    blocking(move || Ok((status, inlet.status(&inlet.feed.refused_in(&update)?)).into_response())).await
}

async fn forget(State(inlet): State<Inlet>, Number(epoch): Number) -> ApiResult {
    inlet.write(move |feed| feed.forget_from(epoch)).await?;
    inlet.node.follow_replacements().await;
    Ok(inlet.status(&[]))
}

async fn slot(State(inlet): State<Inlet>, body: Body) -> ApiResult {
    const FIX: &str = "read `nonce` from GET /sealcast/v1/chain, and then post the running slot with it";
    let SlotPost { nonce, slot, values } = body.json(r#"{"nonce", "slot", "values"}"#)?;
    let nonce = nonce.ok_or_else(|| FeedError::Invalid(format!("nonce: it is missing; {FIX}")))?;
    let foreign =
        || FeedError::Conflict(format!("nonce: this node has not given it since it started; {FIX}"));
    let nonce_age = inlet.nonces.age(&nonce).ok_or_else(foreign)?;
    let values = values.into_iter().map(|it| it.in_slot(slot)).collect();
    inlet.feed.give_slot(SlotUpdate { slot, values }, nonce_age, inlet.node.clock().unix_time())?;
    inlet.node.feed_changed()?;
    inlet.save(SLOT_PATIENCE).await;
    Ok(inlet.status(&[]))
}

impl Inlet {
    /// Writes the log of changes, in its turn. That goes on if it outlasts the patience.
    async fn write(
        &self,
        work: impl FnOnce(&ExternalFeed) -> io::Result<()> + Send + 'static,
    ) -> ApiResult<()> {
        let (feed, hung) = (self.feed.clone(), |_| FeedError::Disk(io::ErrorKind::TimedOut.into()));
        let saving = async {
            let turn = self.disk.clone().lock_owned().await;
            blocking(move || Ok((work(&feed).map_err(FeedError::Disk)?, turn))).await
        };
        timeout(CHANGE_PATIENCE, saving).await.map_err(hung)?.map(drop)
    }

    /// One save at most waits behind the one that runs, and it writes what is then the latest.
    /// All who come meanwhile share it and its patience, so a disk that hangs holds up only the first few posts.
    async fn save(&self, patience: Duration) {
        let (asked_at, saved) = self.next_save.lock().get_or_insert_with(|| self.queue_save()).clone();
        _ = timeout_at(asked_at + patience, saved).await;
    }

    fn queue_save(&self) -> Save {
        let (Inlet { feed, disk, next_save, .. }, (done, saved)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            let _turn = disk.lock().await;
            *next_save.lock() = None;
            if let Ok(Err(error)) = spawn_blocking(move || feed.save_changes().and(feed.save_recent())).await
            {
                warn!(%error, "cannot save what the chain has said; after a restart it must send that again");
            }
            _ = done.send(());
        });
        (Instant::now(), saved.shared())
    }

    fn status(&self, refused: &[Refused]) -> Response {
        let (status, missing) = (self.feed.status(), self.feed.missing_epochs(self.node.clock().unix_time()));
        data(json!({
            "changes": quoted(status.changes),
            "boot_hash": status.boot_hash,
            "epoch": status.epoch.map(quoted),
            "missing_epochs": Vec::from_iter(missing.into_iter().map(quoted)),
            "unsaved_epochs": Vec::from_iter(self.feed.unsaved_epochs().into_iter().map(quoted)),
            "slot": status.slot.map(quoted),
            "nonce": self.nonces.issue(),
            "refused": refused,
        }))
    }
}

impl From<FeedError> for ApiError {
    fn from(error: FeedError) -> Self {
        let status = match error {
            FeedError::Invalid(_) => StatusCode::BAD_REQUEST,
            FeedError::Conflict(_) => StatusCode::CONFLICT,
            FeedError::Disk(_) | FeedError::Busy => StatusCode::SERVICE_UNAVAILABLE,
        };
        ApiError::new(status, error)
    }
}
