//! The calls that a signer makes to one node's HTTP API.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{Stream, StreamExt, TryStreamExt};
use reqwest::{RequestBuilder, Response, StatusCode, Url};
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_utils::quoted_u32::Quoted;
use serde_utils::{quoted_u32, quoted_u64};
use types::json::{List, default_if_null};
use types::{
    Attestation, AttestationData, Bitlist, Credential, Epoch, Fork, Hash256, PublicKeyBytes, SignatureBytes,
    Slot, Spec, ValidatorIndex,
};

use super::status::{ROUGH_SLOT, Status};
use super::token::Token;
use crate::credentials::{Holder, Need};
use crate::lookout::{Blind, Signs};
use crate::{CommitteeAggregate, Duty, Membership, Outstanding};

pub(super) const SINGLES: &str = "/eth/v2/beacon/pool/attestations";
pub(super) const BATCHES: &str = "/sealcast/v1/batches";
pub(super) const MEMBERSHIPS: &str = "/sealcast/v1/memberships";
const OUTSTANDING: &str = "/sealcast/v1/beacon/outstanding";
pub(super) const AGGREGATES: &str = "/eth/v2/validator/aggregate_and_proofs";
pub(super) const SUBSCRIPTIONS: &str = "/eth/v1/validator/beacon_committee_subscriptions";
/// The header in which a node says what decides the duties that go with a value: a block, or a hash of its own chain's epoch.
pub const DEPENDENT_ROOT: &str = "sealcast-dependent-root";
/// The header by which it says that the value's block is of an earlier slot.
pub const OLD_BLOCK: &str = "sealcast-old-block";
/// The header by which a node says that it cannot tell who voted only because it is [`Blind`].
pub const BLIND: &str = "sealcast-blind";
/// The header by which a signer says what it is, so that its node lets it wait behind no other client.
pub const FROM_SIGNER: &str = "sealcast-signer";
const CREDENTIAL: &str = "/sealcast/v1/credential";
const NOTICES: &str = "/sealcast/v1/events?topics=split,shared_keys";

/// Validators in one question, well within the node's limits.
pub(super) const ASKED_AT_ONCE: usize = 10_000;
/// Twice the longest honest reply, which lists that many validators.
const MAX_REPLY_BYTES: usize = 16 << 20;
/// A node keeps its event streams alive every 10 s.
const SILENCE: Duration = Duration::from_secs(25);

#[derive(Deserialize)]
struct Data<T> {
    data: T,
}

/// The value to vote for, by one node.
pub(super) struct Head {
    pub value: AttestationData,
    /// Its [`DEPENDENT_ROOT`], if it has one.
    pub dependent_root: Option<Hash256>,
    /// See [`OLD_BLOCK`].
    pub is_old: bool,
}

/// An epoch's duties, by one node.
pub(super) struct Places {
    pub listed: Vec<(Slot, Duty)>,
    /// The block that decides them all.
    pub decided_by: Option<Hash256>,
}

fn root_in(response: &Response) -> Option<Hash256> {
    response.headers().get(DEPENDENT_ROOT)?.to_str().ok()?.parse().ok()
}

/// The key of each validator that has a duty, by the node.
pub(super) type OnDuty = FxHashMap<ValidatorIndex, PublicKeyBytes>;

/// Why one item of a list was refused.
#[derive(Deserialize)]
pub(super) struct Failure {
    pub index: usize,
    pub reason: String,
    pub message: String,
    /// Its members that are still wanted, in groups.
    #[serde(default)]
    pub resend: Vec<Vec<Quoted<ValidatorIndex>>>,
}

#[derive(Default, Deserialize)]
struct ErrorReply {
    message: String,
    #[serde(default)]
    failures: Vec<Failure>,
}

/// What a node tells its signers.
pub(super) enum Notice {
    Split(Split),
    SharedKeys(SharedKeys),
}

/// Batched votes that the node needs as singles.
#[derive(Deserialize)]
pub(super) struct Split {
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    pub validators: Vec<Quoted<ValidatorIndex>>,
}

/// Validators that the node has proof are in two signers.
#[derive(Deserialize)]
pub(super) struct SharedKeys {
    pub validators: Vec<Quoted<ValidatorIndex>>,
}

/// A membership as the API takes it.
#[derive(Clone, Serialize)]
pub(super) struct Announcement {
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    #[serde(with = "quoted_u32")]
    committee_index: u32,
    aggregation_bits: Bitlist,
    #[serde(with = "quoted_u32")]
    batcher: ValidatorIndex,
    batch_seal: SignatureBytes,
    batcher_signature: SignatureBytes,
}

impl From<&Membership> for Announcement {
    fn from(membership: &Membership) -> Self {
        Announcement {
            slot: membership.slot,
            committee_index: membership.committee,
            aggregation_bits: membership.bits.clone(),
            batcher: membership.batcher,
            batch_seal: membership.seal.into(),
            batcher_signature: membership.batcher_signature.into(),
        }
    }
}

/// A call fails if the node cannot be reached or understood, and gives `None` if it says "not yet".
#[derive(Clone)]
pub(super) struct Client {
    pub url: Url,
    http: reqwest::Client,
    token: Token,
    timeout: Duration,
}

impl Client {
    pub(super) fn new(
        url: &str,
        token: impl Into<Token>,
        ca_file: Option<&Path>,
        timeout: Duration,
    ) -> Result<Self> {
        ensure!(!url.contains('@'), "a node's address must hold no secret: put the token in --token-file");
        let parsed = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = parsed.with_context(|| {
            format!("node {url:?} is not an address like http://127.0.0.1:5052 or https://node.example:5052")
        })?;
        let http = https::client_for(&url, ca_file)?.connect_timeout(timeout).read_timeout(SILENCE).build();
        let http = http.with_context(|| {
            format!("cannot make a client for {url}; name the certificates to trust with --ca-file")
        })?;
        Ok(Client { url, http, token: token.into(), timeout })
    }

    fn at(&self, path: &str) -> Url {
        https::endpoint(&self.url, path)
    }

    /// Reads carry the token too, since a node keeps room for those who have it.
    fn with_token(&self, request: RequestBuilder) -> RequestBuilder {
        self.token
            .current()
            .into_iter()
            .fold(request.header(FROM_SIGNER, "true"), RequestBuilder::bearer_auth)
    }

    async fn call(&self, request: RequestBuilder) -> Result<Response> {
        let response = self.with_token(request).timeout(self.timeout).send().await?;
        if response.status() == StatusCode::UNAUTHORIZED {
            self.token.renew();
        }
        Ok(response)
    }

    async fn reply_in(response: Response) -> Result<Option<Result<Vec<u8>, ErrorReply>>> {
        let (status, body) = (response.status(), whole_body(response).await?);
        Ok(match status {
            StatusCode::OK => Some(Ok(body)),
            StatusCode::SERVICE_UNAVAILABLE => None,
            _ => {
                let unexplained = |_| ErrorReply { message: status.to_string(), failures: Vec::new() };
                Some(Err(serde_json::from_slice(&body).unwrap_or_else(unexplained)))
            }
        })
    }

    async fn read<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<Option<T>> {
        Self::data_in(self.call(request).await?).await
    }

    async fn data_in<T: DeserializeOwned>(response: Response) -> Result<Option<T>> {
        Ok(Self::json_in::<Data<T>>(response).await?.map(|reply| reply.data))
    }

    async fn json_in<T: DeserializeOwned>(response: Response) -> Result<Option<T>> {
        let Some(reply) = Self::reply_in(response).await? else { return Ok(None) };
        let body = reply.map_err(|error| anyhow!(error.message))?;
        Ok(Some(serde_json::from_slice(&body).context("its reply is not a Sealcast node's")?))
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        self.read(self.http.get(self.at(path))).await
    }

    /// Asks about many things, in as many requests as it takes.
    async fn ask<I, T: DeserializeOwned, B: Serialize>(
        &self,
        path: &str,
        items: &[I],
        body: impl Fn(&[I]) -> B,
    ) -> Result<Option<Vec<T>>> {
        let mut all = Vec::new();
        for some in items.chunks(ASKED_AT_ONCE) {
            let request = self.http.post(self.at(path)).json(&body(some));
            let Some(List::<T>(answers)) = self.read(request).await? else { return Ok(None) };
            all.extend(answers);
        }
        Ok(Some(all))
    }

    /// Fails unless the node is on our chain and lets us write.
    pub(super) async fn greet(&self, spec: &Spec) -> Result<()> {
        self.check_network(spec).await?;
        self.submit::<()>(MEMBERSHIPS, &[]).await.map(drop)
    }

    /// Fails unless the node is on our chain.
    pub(super) async fn check_network(&self, spec: &Spec) -> Result<()> {
        #[derive(Deserialize)]
        struct Genesis {
            #[serde(with = "quoted_u64")]
            genesis_time: u64,
            genesis_validators_root: Hash256,
        }
        let theirs: Genesis = self.get("/eth/v1/beacon/genesis").await?.context("it is not ready")?;
        ensure!(
            (theirs.genesis_time, theirs.genesis_validators_root)
                == (spec.genesis_time, spec.genesis_validators_root),
            Blind("it is on another network: check both network files".into())
        );
        Ok(())
    }

    /// Whether it has a chain to vote on.
    pub(super) async fn has_chain(&self) -> Result<bool> {
        Ok(self.call(self.http.get(self.at("/eth/v1/node/health"))).await?.status().is_success())
    }

    /// How far it takes its chain and the time to have come.
    pub(super) async fn status(&self) -> Result<Option<Status>> {
        #[derive(Deserialize)]
        struct Syncing {
            #[serde(with = "quoted_u64")]
            head_slot: Slot,
        }
        let response = self.call(self.http.get(self.at("/eth/v1/node/syncing"))).await?;
        let headers = response.headers().clone();
        Self::data_in::<Syncing>(response).await?.map(|it| Status::read(it.head_slot, &headers)).transpose()
    }

    /// How many slots its chain's latest block is behind. None while it is unsure of the slot.
    pub(super) async fn sync_distance(&self) -> Result<Option<u64>> {
        #[derive(Deserialize)]
        struct Syncing {
            #[serde(with = "quoted_u64")]
            sync_distance: u64,
        }
        let response = self.call(self.http.get(self.at("/eth/v1/node/syncing"))).await?;
        let is_sure = !response.headers().contains_key(ROUGH_SLOT);
        Ok(Self::data_in::<Syncing>(response).await?.filter(|_| is_sure).map(|status| status.sync_distance))
    }

    pub(super) async fn head(&self, slot: Slot) -> Result<Option<Head>> {
        let url = self.at(&format!("/eth/v1/validator/attestation_data?slot={slot}"));
        let response = self.call(self.http.get(url)).await?;
        let root = root_in(&response);
        let is_old = response.headers().contains_key(OLD_BLOCK);
        let value = Self::data_in::<AttestationData>(response).await?.filter(|value| value.slot == slot);
        Ok(value.map(|value| Head { value, dependent_root: root, is_old }))
    }

    /// The block that `block` builds on, by its beacon node.
    pub(super) async fn parent(&self, block: Hash256) -> Result<Option<Hash256>> {
        #[derive(Deserialize)]
        struct Listed {
            header: Signed,
        }
        #[derive(Deserialize)]
        struct Signed {
            message: Message,
        }
        #[derive(Deserialize)]
        struct Message {
            parent_root: Hash256,
        }
        let listed = self.get::<Listed>(&format!("/eth/v1/beacon/headers/{block}")).await?;
        Ok(listed.map(|it| it.header.message.parent_root))
    }

    /// The entries of those keys that are validators, or are about to be.
    pub(super) async fn validators<T: DeserializeOwned>(
        &self,
        keys: &[PublicKeyBytes],
    ) -> Result<Option<Vec<T>>> {
        self.ask("/eth/v1/beacon/states/head/validators", keys, |ids| json!({ "ids": ids })).await
    }

    /// The indices of those keys that are validators.
    pub(super) async fn indices(
        &self,
        keys: &[PublicKeyBytes],
    ) -> Result<Option<Vec<(PublicKeyBytes, ValidatorIndex)>>> {
        #[derive(Deserialize)]
        struct Listed {
            index: Quoted<ValidatorIndex>,
            validator: Validator,
        }
        #[derive(Deserialize)]
        struct Validator {
            pubkey: PublicKeyBytes,
        }
        let listed = self.validators::<Listed>(keys).await?;
        Ok(listed.map(|listed| listed.into_iter().map(|it| (it.validator.pubkey, it.index.value)).collect()))
    }

    /// These validators' duties in the whole epoch of `slot`, which the node must have prepared. There are none if a reply
    /// names another block than `decided_by`, as one does that a spare beacon node on another fork has given.
    pub(super) async fn duties(
        &self,
        spec: &Spec,
        slot: Slot,
        validators: &[ValidatorIndex],
        decided_by: Option<Hash256>,
    ) -> Result<Option<(Vec<(Slot, Duty)>, OnDuty)>> {
        #[derive(Deserialize)]
        struct Home {
            validator_index: Quoted<ValidatorIndex>,
            home: Quoted<u32>,
        }
        let Some((Places { listed, .. }, keys)) =
            self.places_and_keys(spec.epoch_of(slot), validators, decided_by).await?
        else {
            return Ok(None);
        };
        let ids: Vec<_> = listed.iter().map(|(_, duty)| Quoted { value: duty.validator }).collect();
        let question = |ids: &[_]| json!({ "ids": ids, "slot": slot.to_string() });
        let Some(homes) = self.ask::<_, Home, _>("/sealcast/v1/homes", &ids, question).await? else {
            return Ok(None);
        };
        let homes: FxHashMap<_, _> =
            homes.iter().map(|it| (it.validator_index.value, it.home.value)).collect();
        let at_home =
            |(slot, duty): (Slot, Duty)| Some((slot, Duty { home: *homes.get(&duty.validator)?, ..duty }));
        Ok(Some((listed.into_iter().filter_map(at_home).collect(), keys)))
    }

    /// The same with each home left at 0, which a node can give of past slots too.
    pub(super) async fn places(
        &self,
        epoch: Epoch,
        validators: &[ValidatorIndex],
        decided_by: Option<Hash256>,
    ) -> Result<Option<Places>> {
        Ok(self.places_and_keys(epoch, validators, decided_by).await?.map(|(places, _)| places))
    }

    async fn places_and_keys(
        &self,
        epoch: Epoch,
        validators: &[ValidatorIndex],
        mut decided_by: Option<Hash256>,
    ) -> Result<Option<(Places, OnDuty)>> {
        #[derive(Deserialize)]
        struct Reply {
            dependent_root: Option<Hash256>,
            #[serde(deserialize_with = "default_if_null")]
            data: Vec<Listed>,
        }
        #[derive(Deserialize)]
        struct Listed {
            pubkey: Option<PublicKeyBytes>,
            validator_index: Quoted<ValidatorIndex>,
            committee_index: Quoted<u32>,
            committee_length: Quoted<u32>,
            validator_committee_index: Quoted<u32>,
            #[serde(with = "quoted_u64")]
            slot: Slot,
        }
        let path = format!("/eth/v1/validator/duties/attester/{epoch}");
        let ids: Vec<_> = validators.iter().map(|&value| Quoted { value }).collect();
        let mut listed = Vec::new();
        for some in ids.chunks(ASKED_AT_ONCE) {
            let response = self.call(self.http.post(self.at(&path)).json(some)).await?;
            let root = root_in(&response);
            let is_ours = |reply: &Reply| decided_by.is_none() || root.or(reply.dependent_root) == decided_by;
            let Some(reply) = Self::json_in(response).await?.filter(is_ours) else { return Ok(None) };
            decided_by = root.or(reply.dependent_root);
            listed.extend(reply.data);
        }
        let duty = |it: &Listed| Duty {
            validator: it.validator_index.value,
            committee: it.committee_index.value,
            position: it.validator_committee_index.value,
            committee_size: it.committee_length.value,
            home: 0,
        };
        let keys = listed.iter().filter_map(|it| Some((it.validator_index.value, it.pubkey?))).collect();
        Ok(Some((Places { listed: listed.iter().map(|it| (it.slot, duty(it))).collect(), decided_by }, keys)))
    }

    /// The forks that the node has learnt from its beacon nodes.
    pub(super) async fn forks(&self) -> Result<Option<Vec<Fork>>> {
        #[derive(Deserialize)]
        struct Beacon {
            forks: Vec<Fork>,
        }
        Ok(self.get::<Beacon>("/sealcast/v1/beacon").await?.map(|beacon| beacon.forks))
    }

    /// False while it has only its network file's.
    pub(super) async fn knows_forks(&self) -> Result<bool> {
        Ok(self.get::<serde::de::IgnoredAny>("/eth/v1/config/fork_schedule").await?.is_some())
    }

    /// Those that a block could hold.
    pub(super) async fn aggregates(&self, slot: Slot) -> Result<Option<Vec<CommitteeAggregate>>> {
        self.get(&format!("/sealcast/v1/aggregates/{slot}?for_blocks=true")).await
    }

    /// What an aggregator is to publish.
    pub(super) async fn aggregate(
        &self,
        committee: u32,
        data: &AttestationData,
    ) -> Result<Option<Attestation>> {
        let (slot, root) = (data.slot, data.root());
        let query = format!("slot={slot}&committee_index={committee}&attestation_data_root={root}");
        self.get(&format!("/eth/v2/validator/aggregate_attestation?{query}")).await
    }

    pub(super) async fn committees(&self, slot: Slot) -> Result<Option<Vec<Vec<ValidatorIndex>>>> {
        #[derive(Deserialize)]
        struct Listed {
            validators: Vec<Quoted<ValidatorIndex>>,
        }
        let listed =
            self.get::<Vec<Listed>>(&format!("/eth/v1/beacon/states/head/committees?slot={slot}")).await?;
        let members = |it: &Listed| it.validators.iter().map(|member| member.value).collect();
        Ok(listed.map(|listed| listed.iter().map(members).collect()))
    }

    /// The block that decides the committees of `epoch`, or a hash of what does on a chain of one's own.
    pub(super) async fn dependent_root(&self, epoch: Epoch) -> Result<Option<Hash256>> {
        #[derive(Deserialize)]
        struct Duties {
            dependent_root: Hash256,
        }
        let request =
            self.http.post(self.at(&format!("/eth/v1/validator/duties/attester/{epoch}"))).json(&["0"]);
        let response = self.call(request).await?;
        let (root, body) = (root_in(&response), Self::reply_in(response).await?.and_then(Result::ok));
        let duties = body.map(|body| serde_json::from_slice::<Duties>(&body)).transpose()?;
        Ok(duties.map(|it| root.unwrap_or(it.dependent_root)))
    }

    pub(super) async fn outstanding(
        &self,
        data: &AttestationData,
        voters: &[ValidatorIndex],
        seated_by: Option<Hash256>,
    ) -> Result<Outstanding> {
        let mut all = Outstanding { fits: true, lacking: Vec::new(), is_due: false, is_settled: true };
        for some in voters.chunks(ASKED_AT_ONCE).chain(voters.is_empty().then_some(voters)) {
            let ids = Vec::from_iter(some.iter().map(ToString::to_string));
            let request = self
                .http
                .post(self.at(OUTSTANDING))
                .json(&json!({ "data": data, "validators": ids, "dependent_root": seated_by }));
            let response = self.call(request).await?;
            // A node of the previous release, or one whose proxy does not know the path. It is given only repeats.
            if response.status() == StatusCode::NOT_FOUND {
                return Ok(Outstanding { lacking: voters.to_vec(), ..all });
            }
            let part: Outstanding = Self::data_in(response).await?.context("the node is busy")?;
            all.fits &= part.fits;
            all.lacking.extend(part.lacking);
            all.is_due |= part.is_due;
            all.is_settled &= part.is_settled;
        }
        Ok(all)
    }

    /// Posts a list that the node passes on to its beacon nodes. `fork` is the name of its items' fork, if they have one.
    pub(super) async fn pass_to_chain<T: Serialize>(
        &self,
        path: &str,
        fork: Option<&str>,
        items: &[T],
    ) -> Result<()> {
        let request = self.http.post(self.at(path)).json(items);
        let request = fork.into_iter().fold(request, |it, fork| it.header("Eth-Consensus-Version", fork));
        let reply = Self::reply_in(self.call(request).await?).await?;
        reply.context("the node has no usable beacon node")?.map(drop).map_err(|error| anyhow!(error.message))
    }

    /// Those of the keys that voted in an epoch that has just ended. "Not yet" fails too, with the node's reason.
    pub(super) async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        let (mut all, mut blind) = (Vec::new(), None);
        for some in keys.chunks(ASKED_AT_ONCE) {
            match self.voters_among(epoch, some).await {
                Ok(seen) => all.extend(seen),
                Err(error) if error.is::<Blind>() => blind = Some(error),
                Err(error) if all.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        blind.filter(|_| all.is_empty()).map_or(Ok(all), Err)
    }

    async fn voters_among(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        let request = self.http.post(self.at(&format!("/sealcast/v1/voted/{epoch}"))).json(keys);
        let response = self.call(request).await?;
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            let is_blind = response.headers().contains_key(BLIND);
            let reply: ErrorReply = serde_json::from_slice(&whole_body(response).await?).unwrap_or_default();
            let error = if is_blind { Blind(reply.message).into() } else { anyhow!(reply.message) };
            return Err(error.context("the node cannot tell"));
        }
        Self::data_in(response).await?.context("it is not ready")
    }

    /// What shows any of the keys in an epoch. The caller sets the deadline.
    pub(super) async fn signs(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Signs> {
        let request = self.http.post(self.at(&format!("/sealcast/v1/seen/{epoch}"))).json(keys);
        match Self::json_in(self.with_token(request).send().await?).await {
            Ok(Some(signs)) => Ok(signs),
            // A node of the previous release, or one whose proxy does not know the path.
            _ => Ok(Signs::of_voters(Ok(self.voters_among(epoch, keys).await?))),
        }
    }

    /// Says that these validators skip this slot on purpose.
    pub(super) async fn sit_out(&self, slot: Slot, validators: &[ValidatorIndex]) -> Result<()> {
        for some in validators.chunks(ASKED_AT_ONCE) {
            let ids = Vec::from_iter(some.iter().map(ToString::to_string));
            self.submit(&format!("/sealcast/v1/skipped/{slot}"), &ids).await?;
        }
        Ok(())
    }

    /// Posts a list, and returns the items that were refused.
    pub(super) async fn submit<T: Serialize>(&self, path: &str, items: &[T]) -> Result<Option<Vec<Failure>>> {
        let request = self.http.post(self.at(path)).json(items);
        match Self::reply_in(self.call(request).await?).await? {
            None => Ok(None),
            Some(Ok(_)) => Ok(Some(Vec::new())),
            Some(Err(error)) if error.failures.is_empty() => Err(anyhow!(error.message)),
            Some(Err(error)) => Ok(Some(error.failures)),
        }
    }

    /// What the node has to tell its signers. The stream ends when the node does.
    pub(super) async fn notices(&self) -> Result<impl Stream<Item = Result<Notice>> + use<>> {
        let request = self.with_token(self.http.get(self.at(NOTICES))).send();
        let held_back =
            |_| anyhow!("its event stream does not open; a proxy in front of it must not buffer replies");
        let response =
            tokio::time::timeout(self.timeout, request).await.map_err(held_back)??.error_for_status()?;
        Ok(https::events(response.bytes_stream().err_into(), MAX_REPLY_BYTES).map(|event| {
            let event = event?;
            Ok(match event.event.as_str() {
                "shared_keys" => Notice::SharedKeys(serde_json::from_str(&event.data)?),
                _ => Notice::Split(serde_json::from_str(&event.data)?),
            })
        }))
    }
}

impl Holder for Client {
    async fn need_of(&self, held: Option<ValidatorIndex>) -> Result<Need> {
        let query = held.map(|it| format!("?held={}", it.0)).unwrap_or_default();
        self.get(&format!("{CREDENTIAL}{query}")).await?.context("it is busy")
    }

    async fn validator(&self, key: PublicKeyBytes) -> Option<ValidatorIndex> {
        self.indices(&[key]).await.ok()??.first().map(|(_, validator)| *validator)
    }

    async fn take_with(&self, credential: Credential, idle: Option<Credential>) -> Result<()> {
        let query =
            idle.map(|it| format!("?idle_issued_ms={}&idle_signature={}", it.issued_ms, it.signature));
        let url = self.at(&format!("{CREDENTIAL}{}", query.unwrap_or_default()));
        let reply = self.call(self.http.post(url).json(&credential)).await?;
        Self::reply_in(reply)
            .await?
            .context("it is not ready")?
            .map(drop)
            .map_err(|error| anyhow!(error.message))
    }
}

async fn whole_body(mut response: Response) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        ensure!(body.len() + chunk.len() <= MAX_REPLY_BYTES, "its reply is too long");
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}
