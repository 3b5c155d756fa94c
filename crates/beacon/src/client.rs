//! The calls to one beacon node. Every reply is bounded in size and time.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bls::ProvenKey;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, future};
use parking_lot::Mutex;
use rayon::prelude::*;
use reqwest::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, DATE, HeaderMap};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::json;
use serde_utils::quoted_u32::Quoted;
use serde_utils::{quoted_u32, quoted_u64};
use types::json::{List, default_if_null};
use types::{Attestation, AttestationData, Epoch, Hash256, PublicKeyBytes, Slot, Spec, ValidatorIndex};

use crate::constants::{Constants, Genesis};
use crate::post::{Post, REGISTRATIONS};
use crate::read_ahead::ReadAhead;
use crate::refusal::Refused;
use crate::secrets::Secrets;
use crate::via::{FROM_NODE, Via};

/// For answers that a beacon node may have to load a state for.
pub(crate) const SLOW: Duration = Duration::from_secs(60);
/// Three slots, so that a client gives up on its registrations before we do.
const REGISTRATION_TIMEOUTS: u32 = 12;
/// The committees of as many validators as a registry holds take 42 MB.
const MAX_REPLY_BYTES: usize = 64 << 20;
/// A head takes about 400.
const MAX_EVENT_BYTES: usize = 1 << 20;
/// About 2.5 MB a reply.
const VALIDATORS_AT_ONCE: u32 = 5000;
/// About 12 MB a reply.
const DUTIES_AT_ONCE: u32 = 50_000;

#[derive(Deserialize)]
struct Data<T> {
    data: T,
}

#[derive(Deserialize)]
struct ListedValidator<V> {
    #[serde(with = "quoted_u32")]
    index: u32,
    validator: V,
}

/// The reply to another program's request, whatever its status.
pub struct Reply {
    /// As the beacon node gave it.
    pub status: StatusCode,
    /// All of them.
    pub headers: HeaderMap,
    /// Unless it is very long or a stream of events, it has arrived whole.
    pub body: BoxStream<'static, Result<Bytes>>,
}

/// An answer about liveness that denies nobody. It has those that are live.
#[derive(Debug, thiserror::Error)]
#[error("its liveness leaves out validators that were asked for")]
pub(crate) struct PartlyListed(pub Vec<ValidatorIndex>);

/// How far a beacon node has come.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Syncing {
    #[serde(with = "quoted_u64")]
    pub head_slot: Slot,
    #[serde(default, with = "quoted_u64")]
    pub sync_distance: u64,
    pub is_syncing: bool,
    pub is_optimistic: bool,
    #[serde(default, deserialize_with = "default_if_null")]
    pub el_offline: bool,
    /// The reply's `Date`, as time since the Unix epoch.
    #[serde(skip)]
    pub date: Option<Duration>,
}

/// A block that has become a beacon node's head.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Head {
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    pub block: Hash256,
    /// The blocks that decide the committees of its epoch, and of the next.
    #[serde(alias = "current_epoch_dependent_root")]
    pub previous_duty_dependent_root: Option<Hash256>,
    #[serde(alias = "next_epoch_dependent_root")]
    pub current_duty_dependent_root: Option<Hash256>,
}

/// A block's place in the chain.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub slot: Slot,
    pub root: Hash256,
    pub parent: Hash256,
}

/// One committee, as a beacon node lists it.
#[derive(Deserialize)]
pub(crate) struct Committee {
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    #[serde(with = "quoted_u32")]
    pub index: u32,
    #[serde(deserialize_with = "default_if_null")]
    pub validators: Vec<Quoted<ValidatorIndex>>,
}

/// A validator's place in a committee.
#[derive(Deserialize)]
pub(crate) struct Duty {
    pub validator_index: Quoted<ValidatorIndex>,
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    #[serde(with = "quoted_u32")]
    pub committee_index: u32,
    #[serde(with = "quoted_u32")]
    pub committee_length: u32,
    #[serde(with = "quoted_u32")]
    pub validator_committee_index: u32,
}

/// One beacon node. It is shown without the user, password and path of its address, which may be secret.
#[derive(Clone)]
pub struct BeaconNode {
    url: Url,
    http: reqwest::Client,
    secrets: Secrets,
    read_ahead: ReadAhead,
    /// Our id, and those in its last reply. See [`FROM_NODE`].
    pub(crate) asker: u64,
    upstream: Arc<Mutex<Vec<u64>>>,
    /// For answers that a vote waits for. After that it is slow, and has this long three times more.
    pub(crate) timeout: Duration,
}

impl fmt::Display for BeaconNode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url.origin().ascii_serialization())
    }
}

/// The host and port of what may not even be an address.
fn without_secrets(url: &str) -> &str {
    let rest = url.rsplit('@').next().unwrap_or_default();
    let rest = rest.split_once("://").map_or(rest, |(_, rest)| rest);
    let host_and_port = rest.split(['/', '?', '#']).next().unwrap_or_default();
    match host_and_port.split_once(':') {
        Some((host, port)) if port.parse::<u16>().is_err() && !host.starts_with('[') => host,
        _ => host_and_port,
    }
}

impl BeaconNode {
    /// Checks the address, and does not call it yet.
    pub fn new(url: &str, timeout: Duration) -> Result<Self> {
        let parsed = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let shown = without_secrets(url);
        let url = parsed.with_context(|| {
            format!("--beacon-node {shown:?} is not an address like http://127.0.0.1:9596")
        })?;
        let http = https::client_for(&url, None)?.connect_timeout(timeout).build();
        let http = http.with_context(|| format!("cannot make a client for --beacon-node {shown}"))?;
        let request = http.get(url.clone()).build().ok();
        let credentials = request
            .as_ref()
            .and_then(|it| it.headers().get(AUTHORIZATION)?.to_str().ok()?.strip_prefix("Basic "));
        if Secrets::has_short_one(&url) {
            tracing::warn!(
                beacon_node = shown,
                "its address has a short password or key, which a relayed reply could show to clients; use a long random one"
            );
        }
        let secrets = Secrets::of(&url, credentials.unwrap_or_default());
        Ok(Self {
            url,
            http,
            secrets,
            read_ahead: ReadAhead::default(),
            asker: 0,
            upstream: Arc::default(),
            timeout,
        })
    }

    pub(crate) fn upstream(&self) -> Vec<u64> {
        self.upstream.lock().clone()
    }

    /// Whether it is a Sealcast node that the request in hand has come through, or follows one.
    pub(crate) fn leads_back(&self) -> bool {
        Via::current().0.iter().any(|id| self.upstream.lock().contains(id))
    }

    /// The chain's genesis, constants and forks, and its name.
    pub async fn spec(&self) -> Result<(Spec, String)> {
        let (genesis, constants) = tokio::try_join!(
            self.genesis(4 * self.timeout),
            self.get::<Constants>("/eth/v1/config/spec", 4 * self.timeout)
        )?;
        Ok((constants.spec(&genesis)?, constants.name()))
    }

    pub(crate) async fn genesis(&self, timeout: Duration) -> Result<Genesis> {
        self.get("/eth/v1/beacon/genesis", timeout).await
    }

    /// Hands `take` the keys of those validators in `range` that the chain has, in order.
    pub async fn keys(&self, range: Range<u32>, mut take: impl FnMut(ProvenKey) -> Result<()>) -> Result<()> {
        let pages = range.clone().step_by(VALIDATORS_AT_ONCE as usize);
        let pages = pages
            .map(|first| self.page_of_keys(first..range.end.min(first.saturating_add(VALIDATORS_AT_ONCE))));
        // It writes one page while we decode another.
        let mut pages = futures::stream::iter(pages).buffered(2);
        while let Some(keys) = pages.try_next().await? {
            let is_last = keys.len() < VALIDATORS_AT_ONCE as usize;
            keys.into_iter().try_for_each(&mut take)?;
            if is_last {
                break;
            }
        }
        Ok(())
    }

    /// Those of the validators that it saw doing anything in an epoch, which must be recent.
    pub(crate) async fn live(
        &self,
        epoch: Epoch,
        validators: &[ValidatorIndex],
    ) -> Result<Vec<ValidatorIndex>> {
        #[derive(Deserialize)]
        struct Liveness {
            index: Quoted<ValidatorIndex>,
            is_live: bool,
        }
        let asked: Vec<_> = validators.iter().map(|&value| Quoted { value }).collect();
        let request = self.request(Method::POST, &format!("/eth/v1/validator/liveness/{epoch}"));
        // No vote waits for this, but a signer apart waits only a slot.
        let request = request.json(&asked).timeout(3 * self.timeout);
        let listed = self.read::<Data<List<Liveness>>>(request).await?.data.0;
        let named = BTreeSet::from_iter(listed.iter().map(|it| &it.index.value));
        let asked = BTreeSet::from_iter(validators);
        ensure!(named.is_subset(&asked), "its liveness lists other validators than were asked for");
        let seen = Vec::from_iter(listed.iter().filter(|it| it.is_live).map(|it| it.index.value));
        ensure!(named == asked, PartlyListed(seen));
        Ok(seen)
    }

    async fn page_of_keys(&self, page: Range<u32>) -> Result<Vec<ProvenKey>> {
        #[derive(Deserialize)]
        struct Validator {
            pubkey: PublicKeyBytes,
        }
        let listed = self.validators::<Validator>("head", page.collect()).await?;
        let decode = |it: &ListedValidator<Validator>| {
            ProvenKey::on_beacon_chain(&it.validator.pubkey.0)
                .with_context(|| format!("validator {}", it.index))
        };
        tokio::task::spawn_blocking(move || listed.par_iter().map(decode).collect()).await?
    }

    /// Each of these validators with its effective balance, in the state that `state` names.
    pub(crate) async fn effective_balances(
        &self,
        state: &str,
        validators: &[ValidatorIndex],
    ) -> Result<Vec<(ValidatorIndex, u64)>> {
        #[derive(Deserialize)]
        struct Validator {
            #[serde(with = "quoted_u64")]
            effective_balance: u64,
        }
        let (mut ids, mut balances) = (Vec::from_iter(validators.iter().map(|it| it.0)), Vec::new());
        ids.sort_unstable();
        for page in ids.chunks(VALIDATORS_AT_ONCE as usize) {
            let listed = self.validators::<Validator>(state, page.into()).await?;
            ensure!(listed.len() == page.len(), "it lists fewer validators than were asked for");
            balances
                .extend(listed.iter().map(|it| (ValidatorIndex(it.index), it.validator.effective_balance)));
        }
        Ok(balances)
    }

    /// The validators with these `ids`, which are in order, as far as that state has them.
    async fn validators<V: DeserializeOwned + Send + 'static>(
        &self,
        state: &str,
        ids: Vec<u32>,
    ) -> Result<Vec<ListedValidator<V>>> {
        let request = self.request(Method::POST, &format!("/eth/v1/beacon/states/{state}/validators"));
        let asked = json!({ "ids": Vec::from_iter(ids.iter().map(u32::to_string)) });
        let mut listed = self.read_list::<ListedValidator<V>>(request.json(&asked)).await?;
        listed.sort_unstable_by_key(|it| it.index);
        let is_whole = listed.iter().map(|it| it.index).eq(ids.into_iter().take(listed.len()));
        ensure!(is_whole, "it lists other validators than were asked for");
        Ok(listed)
    }

    pub(crate) async fn syncing(&self) -> Result<Syncing> {
        self.dated_syncing(drop).await
    }

    /// The same, and `on_date` is given the reply's `Date`, whatever else that says.
    pub(crate) async fn dated_syncing(&self, on_date: impl FnOnce(Duration)) -> Result<Syncing> {
        const PATH: &str = "/eth/v1/node/syncing";
        let reply = async {
            let response = self.call(self.request(Method::GET, PATH).timeout(4 * self.timeout)).await?;
            let date = response.headers().get(DATE).and_then(|date| {
                httpdate::parse_http_date(date.to_str().ok()?).ok()?.duration_since(UNIX_EPOCH).ok()
            });
            if let Some(date) = date {
                on_date(date);
            }
            let body = self.body_of(response).await?;
            anyhow::Ok(Syncing { date, ..parse::<Data<Syncing>>(&body, &self.secrets)?.data })
        };
        reply.await.context(PATH)
    }

    pub(crate) async fn value(&self, slot: Slot) -> Result<AttestationData> {
        let path = format!("/eth/v1/validator/attestation_data?slot={slot}&committee_index=0");
        self.get(&path, 4 * self.timeout).await
    }

    /// The block that decides the committees of `epoch`. Only a reply about duties says which it is.
    pub(crate) async fn dependent_root(&self, epoch: Epoch) -> Result<Hash256> {
        #[derive(Deserialize)]
        struct Duties {
            dependent_root: Hash256,
        }
        let request = self.request_for_duties(epoch, 0..1);
        Ok(self.read::<Duties>(request.timeout(SLOW)).await?.dependent_root)
    }

    /// The duties of the first `count` validators.
    pub(crate) async fn duties(&self, epoch: Epoch, count: u32) -> Result<Vec<Duty>> {
        let mut duties = Vec::new();
        for first in (0..count).step_by(DUTIES_AT_ONCE as usize) {
            let request = self.request_for_duties(epoch, first..count.min(first + DUTIES_AT_ONCE));
            duties.extend(self.read_list::<Duty>(request).await?);
            ensure!(duties.len() <= count as usize, "it lists more duties than were asked for");
        }
        Ok(duties)
    }

    fn request_for_duties(&self, epoch: Epoch, validators: Range<u32>) -> RequestBuilder {
        let request = self.request(Method::POST, &format!("/eth/v1/validator/duties/attester/{epoch}"));
        request.json(&Vec::from_iter(validators.map(|it| it.to_string())))
    }

    /// The committees of `epoch`, by the state that `state` names.
    pub(crate) async fn committees(&self, state: &str, epoch: Epoch) -> Result<Vec<Committee>> {
        let path = format!("/eth/v1/beacon/states/{state}/committees?epoch={epoch}");
        self.read_list(self.request(Method::GET, &path)).await
    }

    /// Whether the state that `state` names has reached `epoch`. No earlier one lists a committee of the epoch after it.
    pub(crate) async fn has_reached(&self, spec: &Spec, state: &str, epoch: Epoch) -> bool {
        let (next, slot) = (epoch + 1, spec.first_slot(epoch + 2).saturating_sub(1));
        let path = format!("/eth/v1/beacon/states/{state}/committees?epoch={next}&slot={slot}&index=0");
        let listed = self.read_list::<Committee>(self.request(Method::GET, &path)).await;
        listed.is_ok_and(|listed| listed.iter().any(|it| it.slot == slot))
    }

    /// Its new heads. The stream ends when the beacon node does.
    pub(crate) fn heads(&self) -> impl Stream<Item = Result<Head>> + use<> {
        let [first, second] = ["head", "head_v2"].map(|topic| {
            let request = self.http.get(self.at(&format!("/eth/v1/events?topics={topic}")));
            let request = request.header(ACCEPT, "text/event-stream").header(FROM_NODE, self.asker);
            async move { request.send().await?.error_for_status() }
        });
        let node = self.clone();
        // Some beacon nodes send their headers only with the first event, so this must not wait for them.
        let events = futures::stream::once(async move {
            let response = match first.await {
                // The standard has deprecated that topic, but older beacon nodes have no other.
                Err(error) if error.status() == Some(StatusCode::BAD_REQUEST) => second.await,
                response => response,
            };
            let chunks = response.map_err(|error| node.unsent(error))?.bytes_stream();
            anyhow::Ok(https::events(chunks.map_err(unnamed), MAX_EVENT_BYTES))
        });
        let secrets = self.secrets.clone();
        events.try_flatten().try_filter_map(move |event| {
            future::ready(match &*event.event {
                "head" => parse(event.data.as_bytes(), &secrets).map(Some),
                "head_v2" => parse(event.data.as_bytes(), &secrets).map(|Data { data }| Some(data)),
                _ => Ok(None),
            })
        })
    }

    /// `block` is a root, or `head`.
    pub(crate) async fn header(&self, block: &str) -> Result<Header> {
        #[derive(Deserialize)]
        struct Listed {
            root: Hash256,
            header: Signed,
        }
        #[derive(Deserialize)]
        struct Signed {
            message: Message,
        }
        #[derive(Deserialize)]
        struct Message {
            #[serde(with = "quoted_u64")]
            slot: Slot,
            parent_root: Hash256,
        }
        let Listed { root, header } = self.get(&format!("/eth/v1/beacon/headers/{block}"), SLOW).await?;
        Ok(Header { slot: header.message.slot, root, parent: header.message.parent_root })
    }

    /// The votes in the block with this root, or of this slot.
    pub async fn attestations(&self, block: impl fmt::Display) -> Result<Vec<Attestation>> {
        self.get(&format!("/eth/v2/beacon/blocks/{block}/attestations"), SLOW).await.map(|List(all)| all)
    }

    /// What it would give an aggregator.
    pub(crate) async fn aggregate(&self, slot: Slot, committee: u32, root: Hash256) -> Result<Attestation> {
        let query = format!("attestation_data_root={root}&slot={slot}&committee_index={committee}");
        self.get(&format!("/eth/v2/validator/aggregate_attestation?{query}"), 3 * self.timeout).await
    }

    /// `body` is the post's own, or a [lot](crate::lots) of it.
    pub(crate) async fn publish(&self, post: &Post, body: Bytes) -> Result<()> {
        let request = self.request(Method::POST, post.path).headers(post.headers.clone());
        // No vote waits for this, and late in an epoch's last slot a beacon node is busy with the next epoch.
        let timeout = self.timeout * if post.path == REGISTRATIONS { REGISTRATION_TIMEOUTS } else { 3 };
        let body = match self.send(request.body(body).timeout(timeout)).await {
            Err(error) if error.downcast_ref::<Refused>().is_some_and(|it| it.are_all_handed_over) => {
                return Ok(());
            }
            reply => reply?,
        };
        // A proxy's page and a JSON-RPC server's error may come with a 200.
        let is_error =
            serde_json::from_slice(&body).is_ok_and(|it: serde_json::Value| !it["error"].is_null());
        ensure!(!is_error && !body.trim_ascii_start().starts_with(b"<"), NOT_THE_API);
        Ok(())
    }

    /// Posts another program's block or payload. False if it did not take it.
    pub(crate) async fn post_copy(&self, path: &str, headers: HeaderMap, body: Bytes) -> bool {
        // One that hangs may take it when it wakes.
        self.send(self.http.post(self.at(path)).headers(headers).body(body).timeout(SLOW)).await.is_ok()
    }

    pub(crate) async fn has_payload(&self, slot: Slot) -> bool {
        let path = format!("/eth/v1/beacon/execution_payload_envelopes/{slot}");
        self.get::<IgnoredAny>(&path, self.timeout).await.is_ok()
    }

    /// Passes on another program's request. Only a stream of events has no deadline.
    pub(crate) async fn relay(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
        is_stream: bool,
    ) -> Result<Reply> {
        let calling = self.call(self.http.request(method, self.at(path)).headers(headers).body(body));
        let mut response = if is_stream { calling.await } else { in_time(calling).await }?;
        let (status, headers) = (response.status(), response.headers().clone());
        let kind = headers.get(CONTENT_TYPE).map(|it| it.as_bytes().to_ascii_lowercase());
        if is_stream
            && status.is_success()
            && kind.as_ref().is_none_or(|it| it.starts_with(b"text/event-stream"))
        {
            let body = self.secrets.blank_events(response.bytes_stream().map_err(unnamed).boxed());
            return Ok(Reply { status, headers, body });
        }
        let mut start = in_time(async { self.read_ahead.read(&mut response).await.map_err(unnamed) }).await?;
        let is_text =
            !status.is_success() || kind.is_none_or(|it| !it.starts_with(b"application/octet-stream"));
        let is_whole = start.is_whole;
        if is_whole && !status.is_success() {
            start.bytes = self.secrets.blank(&String::from_utf8_lossy(&start.bytes)).into();
        } else if is_text
            && is_whole
            && let Some(text) = str::from_utf8(&start.bytes).ok().filter(|it| self.secrets.are_in(it))
        {
            start.bytes = self.secrets.blank_success(text).into();
        }
        let rest = futures::stream::try_unfold(response, |mut response| async {
            let chunk = in_time(async { response.chunk().await.map_err(unnamed) }).await?;
            Ok(chunk.map(|chunk| (chunk, response)))
        });
        let body = futures::stream::iter([Ok(start.into())]).chain(rest).boxed();
        Ok(Reply {
            status,
            headers,
            body: if is_text && !is_whole {
                self.secrets.blank_long(body, status.is_success())
            } else {
                body
            },
        })
    }

    fn at(&self, path: &str) -> Url {
        https::endpoint(&self.url, path)
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, self.at(path)).header(ACCEPT, "application/json")
    }

    async fn get<T: DeserializeOwned>(&self, path: &str, timeout: Duration) -> Result<T> {
        let reply = self.read::<Data<T>>(self.request(Method::GET, path).timeout(timeout)).await;
        Ok(reply.with_context(|| path.split('?').next().unwrap_or_default().to_owned())?.data)
    }

    async fn read<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        parse(&self.send(request).await?, &self.secrets)
    }

    /// The same for a list that may take long to make, and to decode.
    async fn read_list<T: DeserializeOwned + Send + 'static>(
        &self,
        request: RequestBuilder,
    ) -> Result<Vec<T>> {
        let (body, secrets) = (self.send(request.timeout(SLOW)).await?, self.secrets.clone());
        tokio::task::spawn_blocking(move || Ok(parse::<Data<List<T>>>(&body, &secrets)?.data.0)).await?
    }

    /// The body of a success.
    async fn send(&self, request: RequestBuilder) -> Result<Vec<u8>> {
        self.body_of(self.call(request).await?).await
    }

    async fn call(&self, request: RequestBuilder) -> Result<Response> {
        let request = request.header(FROM_NODE, Via::current().through(self.asker).header());
        let response = request.send().await.map_err(|error| self.unsent(error))?;
        *self.upstream.lock() = Via::read(response.headers()).0;
        Ok(response)
    }

    /// The cause of a failed redirect names where that led.
    fn unsent(&self, error: reqwest::Error) -> anyhow::Error {
        if error.is_redirect() { self.secrets.blank_error(unnamed(error)) } else { unnamed(error) }
    }

    async fn body_of(&self, mut response: Response) -> Result<Vec<u8>> {
        let (status, body) = (response.status(), read_beyond(&mut response, MAX_REPLY_BYTES).await?);
        ensure!(body.len() <= MAX_REPLY_BYTES, "its reply is too long");
        ensure!(
            !status.is_redirection(),
            "it answered {status}, which would lose what is posted; give --beacon-node the address that it leads to"
        );
        ensure!(status.is_success(), Refused::read(status, &body, &self.secrets));
        Ok(body)
    }
}

/// The body, or its start if it is longer than `limit`.
async fn read_beyond(response: &mut Response, limit: usize) -> Result<Vec<u8>> {
    let mut body = Vec::with_capacity(limit.min(response.content_length().unwrap_or(0) as usize));
    while body.len() <= limit
        && let Some(chunk) = response.chunk().await.map_err(unnamed)?
    {
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}

async fn in_time<T>(reading: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(SLOW, reading).await.context("it has not answered in time")?
}

const NOT_THE_API: &str = "its reply is not the Beacon API's";

/// The parser's message may quote the body.
fn parse<T: DeserializeOwned>(body: &[u8], secrets: &Secrets) -> Result<T> {
    serde_json::from_slice(body).map_err(|error| secrets.blank_error(error.into())).context(NOT_THE_API)
}

/// Makes an error of a panic in `reading`, ours or a library's. A reply that causes one must cost only the use of that
/// beacon node, and would cause it again after a restart.
pub async fn contained<T>(reading: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = futures::FutureExt::catch_unwind(std::panic::AssertUnwindSafe(reading)).await;
    outcome
        .unwrap_or_else(|_| bail!("its reply has met a bug in Sealcast; please report the panic in the log"))
}

/// An error without the address, which may hold a secret.
fn unnamed(error: reqwest::Error) -> anyhow::Error {
    let error = error.without_url().into();
    match https::tls_advice(&error, "SSL_CERT_FILE") {
        Some(advice) => error.context(advice),
        None => error,
    }
}

pub(crate) fn is_timeout(error: &anyhow::Error) -> bool {
    error.downcast_ref::<reqwest::Error>().is_some_and(reqwest::Error::is_timeout)
}

#[cfg(test)]
mod tests {
    use super::{Data, List, parse};

    #[test]
    fn a_list_may_be_null_but_not_missing() {
        let read =
            |body: &str| parse::<Data<List<u8>>>(body.as_bytes(), &<_>::default()).ok().map(|it| it.data.0);
        assert_eq!(
            [r#"{"data": [7]}"#, r#"{"data": null}"#, "{}"].map(read),
            [Some(vec![7]), Some(vec![]), None]
        );
    }

    #[test]
    fn a_panic_over_a_reply_is_an_error_of_that_reading() {
        let reading = super::contained::<()>(async { panic!("as a parser might") });
        assert!(futures::executor::block_on(reading).unwrap_err().to_string().contains("a bug"));
    }
}
