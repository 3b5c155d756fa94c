//! The calls to one beacon node. Every reply is bounded in size and time.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bls::ProvenKey;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future};
use rayon::prelude::*;
use reqwest::header::{ACCEPT, DATE, HeaderMap};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use serde_utils::quoted_u32::Quoted;
use serde_utils::{quoted_u32, quoted_u64};
use types::json::{List, default_if_null};
use types::{Attestation, AttestationData, Epoch, Hash256, PublicKeyBytes, Slot, Spec, ValidatorIndex};

use crate::constants::{Constants, Genesis};

/// Where a beacon node takes aggregates.
pub const AGGREGATES: &str = "/eth/v2/validator/aggregate_and_proofs";
/// Where it is told which committees' subnets its validators need.
pub(crate) const SUBSCRIPTIONS: &str = "/eth/v1/validator/beacon_committee_subscriptions";
/// Where it is told a proposer's fee recipient from Gloas on. Unlike the other settings, a client sends each only once.
pub(crate) const PREFERENCES: &str = "/eth/v1/validator/proposer_preferences";
/// What a validator client posts to every beacon node that it has, so that each is ready to take over.
pub const FOR_ALL: [&str; 6] = [
    AGGREGATES,
    SUBSCRIPTIONS,
    SETTINGS[0],
    SETTINGS[1],
    PREFERENCES,
    "/eth/v1/validator/sync_committee_subscriptions",
];
/// Those of them whose order decides what holds.
pub(crate) const SETTINGS: [&str; 3] =
    ["/eth/v1/validator/prepare_beacon_proposer", "/eth/v1/validator/register_validator", PREFERENCES];
pub(crate) const SINGLES: &str = "/eth/v2/beacon/pool/attestations";

/// For answers that a beacon node may have to load a state for.
const SLOW: Duration = Duration::from_secs(60);
/// The committees of as many validators as a registry holds take 42 MB.
const MAX_REPLY_BYTES: usize = 64 << 20;
/// A head takes about 400.
const MAX_EVENT_BYTES: usize = 1 << 20;
/// About 2.5 MB a reply.
const VALIDATORS_AT_ONCE: u32 = 5000;
/// Of a refusal, which goes into the log.
const MAX_MESSAGE_CHARS: usize = 300;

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

/// A list of votes, aggregates or subscriptions, ready to be posted.
#[derive(Clone)]
pub(crate) struct Post {
    pub path: &'static str,
    pub headers: HeaderMap,
    pub body: Bytes,
}

/// A reply that is no success.
#[derive(Debug, thiserror::Error)]
#[error("it answered {status}: {message}")]
pub(crate) struct Refused {
    pub status: StatusCode,
    message: String,
    /// The items of a posted list that it names, each with its reason. It has taken the others.
    pub items: BTreeMap<usize, String>,
}

impl Refused {
    fn read(status: StatusCode, body: &[u8]) -> Self {
        let shown = |text: &str| {
            String::from_iter(text.chars().take(MAX_MESSAGE_CHARS)).replace(char::is_control, " ")
        };
        let item = |it: &serde_json::Value| {
            let index = it["index"].as_u64().or_else(|| it["index"].as_str()?.parse().ok())?;
            Some((index as usize, shown(it["message"].as_str().unwrap_or_default())))
        };
        let listed = serde_json::from_slice::<serde_json::Value>(body).unwrap_or_default();
        let items = listed["failures"].as_array().into_iter().flatten().filter_map(item).collect();
        Self { status, message: shown(&String::from_utf8_lossy(body)), items }
    }
}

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
    pub validators: Vec<Quoted<ValidatorIndex>>,
}

/// One beacon node. It is shown without the user, password and path of its address, which may be secret.
#[derive(Clone)]
pub struct BeaconNode {
    url: Url,
    http: reqwest::Client,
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
        Ok(Self { url, http, timeout })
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
        let listed = parse::<Data<List<Liveness>>>(&send(request).await?)?.data.0;
        ensure!(listed.len() == asked.len(), "its liveness lists other validators than were asked for");
        Ok(listed.iter().filter(|it| it.is_live).map(|it| it.index.value).collect())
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
        let body = send(request.json(&asked).timeout(SLOW)).await?;
        let decode = move || {
            let mut listed = parse::<Data<List<ListedValidator<V>>>>(&body)?.data.0;
            listed.sort_unstable_by_key(|it| it.index);
            let is_whole = listed.iter().map(|it| it.index).eq(ids.into_iter().take(listed.len()));
            ensure!(is_whole, "it lists other validators than were asked for");
            Ok(listed)
        };
        tokio::task::spawn_blocking(decode).await?
    }

    pub(crate) async fn syncing(&self) -> Result<Syncing> {
        self.dated_syncing(drop).await
    }

    /// The same, and `on_date` is given the reply's `Date`, whatever else that says.
    pub(crate) async fn dated_syncing(&self, on_date: impl FnOnce(Duration)) -> Result<Syncing> {
        const PATH: &str = "/eth/v1/node/syncing";
        let reply = async {
            let response =
                self.request(Method::GET, PATH).timeout(4 * self.timeout).send().await.map_err(unnamed)?;
            let date = response.headers().get(DATE).and_then(|date| {
                httpdate::parse_http_date(date.to_str().ok()?).ok()?.duration_since(UNIX_EPOCH).ok()
            });
            if let Some(date) = date {
                on_date(date);
            }
            anyhow::Ok(Syncing { date, ..parse::<Data<Syncing>>(&body_of(response).await?)?.data })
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
        let request = self.request(Method::POST, &format!("/eth/v1/validator/duties/attester/{epoch}"));
        Ok(parse::<Duties>(&send(request.json(&["0"]).timeout(SLOW)).await?)?.dependent_root)
    }

    /// The committees of `epoch`, by the state that `state` names.
    pub(crate) async fn committees(&self, state: &str, epoch: Epoch) -> Result<Vec<Committee>> {
        let path = format!("/eth/v1/beacon/states/{state}/committees?epoch={epoch}");
        let body = send(self.request(Method::GET, &path).timeout(SLOW)).await?;
        tokio::task::spawn_blocking(move || Ok(parse::<Data<List<_>>>(&body)?.data.0)).await?
    }

    /// Its new heads. The stream ends when the beacon node does.
    pub(crate) fn heads(&self) -> impl Stream<Item = Result<Head>> + use<> {
        let [first, second] = ["head", "head_v2"].map(|topic| {
            let request = self.http.get(self.at(&format!("/eth/v1/events?topics={topic}")));
            async move { request.header(ACCEPT, "text/event-stream").send().await?.error_for_status() }
        });
        // Some beacon nodes send their headers only with the first event, so this must not wait for them.
        let events = futures::stream::once(async move {
            let response = match first.await {
                // The standard has deprecated that topic, but older beacon nodes have no other.
                Err(error) if error.status() == Some(StatusCode::BAD_REQUEST) => second.await,
                response => response,
            };
            anyhow::Ok(https::events(
                response.map_err(unnamed)?.bytes_stream().map_err(unnamed),
                MAX_EVENT_BYTES,
            ))
        });
        events.try_flatten().try_filter_map(|event| {
            future::ready(match &*event.event {
                "head" => parse(event.data.as_bytes()).map(Some),
                "head_v2" => parse(event.data.as_bytes()).map(|Data { data }| Some(data)),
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

    /// The votes in a block.
    pub async fn attestations(&self, block: Hash256) -> Result<Vec<Attestation>> {
        self.get(&format!("/eth/v2/beacon/blocks/{block}/attestations"), SLOW).await.map(|List(all)| all)
    }

    /// What it would give an aggregator.
    pub(crate) async fn aggregate(&self, slot: Slot, committee: u32, root: Hash256) -> Result<Attestation> {
        let query = format!("attestation_data_root={root}&slot={slot}&committee_index={committee}");
        self.get(&format!("/eth/v2/validator/aggregate_attestation?{query}"), 3 * self.timeout).await
    }

    pub(crate) async fn publish(&self, post: Post) -> Result<()> {
        let request = self.request(Method::POST, post.path).headers(post.headers).body(post.body);
        // No vote waits for this, and late in an epoch's last slot a beacon node is busy with the next epoch.
        send(request.timeout(3 * self.timeout)).await.map(drop)
    }

    /// Posts another program's block of `slot`, unless it has a block that late already. False if it did not take it.
    pub(crate) async fn copy_block(&self, slot: Slot, path: &str, headers: HeaderMap, body: Bytes) -> bool {
        // One that hangs may take it when it wakes.
        self.syncing().await.is_ok_and(|it| it.head_slot >= slot)
            || send(self.http.post(self.at(path)).headers(headers).body(body).timeout(SLOW)).await.is_ok()
    }

    /// Passes on another program's request. The reply is the caller's to read, whatever its status.
    pub(crate) async fn relay(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<Response> {
        self.http.request(method, self.at(path)).headers(headers).body(body).send().await.map_err(unnamed)
    }

    fn at(&self, path: &str) -> Url {
        https::endpoint(&self.url, path)
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, self.at(path)).header(ACCEPT, "application/json")
    }

    async fn get<T: DeserializeOwned>(&self, path: &str, timeout: Duration) -> Result<T> {
        let body = send(self.request(Method::GET, path).timeout(timeout)).await;
        let endpoint = path.split('?').next().unwrap_or_default();
        Ok(body.and_then(|body| parse::<Data<T>>(&body)).with_context(|| endpoint.to_owned())?.data)
    }
}

/// Such a refusal finds no fault with the request.
pub(crate) fn is_busy(status: StatusCode) -> bool {
    [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS].contains(&status)
}

/// The body of a success.
async fn send(request: RequestBuilder) -> Result<Vec<u8>> {
    body_of(request.send().await.map_err(unnamed)?).await
}

async fn body_of(mut response: Response) -> Result<Vec<u8>> {
    let mut body = Vec::with_capacity(MAX_REPLY_BYTES.min(response.content_length().unwrap_or(0) as usize));
    while let Some(chunk) = response.chunk().await.map_err(unnamed)? {
        ensure!(body.len() + chunk.len() <= MAX_REPLY_BYTES, "its reply is too long");
        body.extend_from_slice(&chunk);
    }
    if !response.status().is_success() {
        bail!(Refused::read(response.status(), &body));
    }
    Ok(body)
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).context("its reply is not the Beacon API's")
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
        let read = |body: &str| parse::<Data<List<u8>>>(body.as_bytes()).ok().map(|it| it.data.0);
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
