//! A client of one node's HTTP API, as a block builder or a validator's software would be.

use check::record::{self, Aggregate, Bitlist, Bytes, Entry, Members, Record, Runs, Submission};
use protocol::SlotView;
use reqwest::header::{AUTHORIZATION, HeaderMap};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use serde_utils::quoted_u64;
use types::{AttestationData, BatchAttestation, SignatureBytes, Slot, ValidatorIndex, WireAttestation};

use super::clock;
use super::setup::Setup;

#[derive(Clone)]
pub(super) struct Client {
    http: reqwest::Client,
    url: String,
}

#[derive(Deserialize)]
struct Data<T> {
    data: T,
}

#[derive(Deserialize)]
struct Listed {
    data: Vec<Served>,
    #[serde(default)]
    overlapping: Vec<Served>,
}

#[derive(Deserialize)]
struct Served {
    #[serde(with = "quoted_u64")]
    committee_index: u64,
    aggregation_bits: Bitlist,
    data: AttestationData,
    signature: Bytes<96>,
}

/// A signer's answer for one validator.
#[derive(Deserialize)]
pub(super) struct Signed {
    #[serde(with = "quoted_u64")]
    pub(super) validator_index: u64,
    pub(super) signature: Option<SignatureBytes>,
    pub(super) reason: Option<String>,
}

/// What became of one posted message: its status, unless no reply came, and the words of a refusal.
#[derive(Clone, Default)]
struct Reply {
    status: Option<u16>,
    error: String,
    /// The node would not read the request at all.
    is_unread: bool,
}

#[derive(Deserialize)]
struct Failures {
    failures: Vec<Failure>,
}

#[derive(Deserialize)]
struct Failure {
    index: usize,
    message: String,
}

impl Client {
    /// Every request is given up after a slot.
    pub(super) fn new(setup: &Setup, node: u32) -> anyhow::Result<Self> {
        let token = HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {}", setup.token()).parse()?)]);
        let http = https::plain_client().default_headers(token).timeout(setup.plan.slot_length());
        Ok(Self { http: http.build()?, url: format!("http://{}", setup.api_address(node)) })
    }

    pub(super) fn url(&self) -> &str {
        &self.url
    }

    pub(super) async fn health(&self) -> Option<u16> {
        let reply = self.http.get(format!("{}/eth/v1/node/health", self.url)).send().await;
        reply.ok().map(|reply| reply.status().as_u16())
    }

    /// The body of a slot's aggregates, for [`parse_aggregates`]; `None` if the node has no such slot, or says that it holds
    /// none of its votes.
    pub(super) async fn aggregates(&self, slot: Slot) -> reqwest::Result<Option<bytes::Bytes>> {
        let reply = self.http.get(format!("{}/sealcast/v1/aggregates/{slot}", self.url)).send().await?;
        if reply.status() == reqwest::StatusCode::NOT_FOUND {
            return Ok(None);
        }
        let Err(error) = reply.error_for_status_ref() else { return reply.bytes().await.map(Some) };
        let holds_none = reply.json::<serde_json::Value>().await.is_ok_and(|it| it["witnessed"] == false);
        if holds_none { Ok(None) } else { Err(error) }
    }

    pub(super) async fn ask_vote(
        &self,
        validators: &[ValidatorIndex],
        data: &AttestationData,
    ) -> reqwest::Result<Vec<Signed>> {
        self.ask("vote", json!({"validators": quoted(validators), "data": data})).await
    }

    pub(super) async fn ask_seal(
        &self,
        validators: &[ValidatorIndex],
        slot: Slot,
        committee: u32,
        batcher: ValidatorIndex,
    ) -> reqwest::Result<Vec<Signed>> {
        let body = json!({
            "validators": quoted(validators),
            "slot": slot.to_string(),
            "committee_index": committee.to_string(),
            "batcher": batcher.to_string(),
        });
        self.ask("seal", body).await
    }

    async fn ask<T: DeserializeOwned>(&self, what: &str, body: Value) -> reqwest::Result<T> {
        let request = self.http.post(format!("{}/sealcast/v1/signer/{what}", self.url)).json(&body);
        Ok(request.send().await?.error_for_status()?.json::<Data<T>>().await?.data)
    }

    /// Posts a batch's membership ahead of its votes. The reply says nothing of its signatures.
    ///
    /// # Panics
    /// If the node cannot read the request. No fault causes that, and the run would pass without having tried it.
    pub(super) async fn announce(&self, batch: &BatchAttestation) {
        // The endpoint refuses any other field.
        let membership = json!({
            "slot": batch.data.slot.to_string(),
            "committee_index": batch.committee_index.to_string(),
            "aggregation_bits": batch.aggregation_bits,
            "batcher": batch.batcher.to_string(),
            "batch_seal": batch.batch_seal,
            "batcher_signature": batch.batcher_signature,
        });
        for Reply { status, error, is_unread } in self.post("sealcast/v1/memberships", &[membership]).await {
            assert!(!is_unread, "{} cannot read the launcher's membership: {error}", self.url);
            if status != Some(200) {
                tracing::debug!(node = self.url, status, error, "a membership was not taken");
            }
        }
    }

    /// Posts singles and batches, each to their endpoint, and returns the record of each with its reply.
    pub(super) async fn submit(&self, view: &SlotView, messages: &[WireAttestation]) -> Vec<Record> {
        let at = clock::now();
        let (mut singles, mut batches) = (Vec::new(), Vec::new());
        for message in messages {
            match message {
                WireAttestation::Single(single) => singles.push(single),
                WireAttestation::Batch(batch) => batches.push(batch),
            }
        }
        let (singles, batches) = tokio::join!(
            self.post("eth/v2/beacon/pool/attestations", &singles),
            self.post("sealcast/v1/batches", &batches)
        );
        let (mut singles, mut batches) = (singles.into_iter(), batches.into_iter());
        let replied = clock::now();
        let record = |message: &WireAttestation| {
            let Reply { status, error, .. } = match message {
                WireAttestation::Single(_) => singles.next()?,
                WireAttestation::Batch(_) => batches.next()?,
            };
            let (committee, message) = by_seat(view, message)?;
            let submission = Submission { slot: view.slot.0, committee, message, replied, status, error };
            Some(Record { at, entry: Entry::Submitted(Box::new(submission)) })
        };
        messages.iter().filter_map(record).collect()
    }

    async fn post<T: serde::Serialize>(&self, path: &str, list: &[T]) -> Vec<Reply> {
        if list.is_empty() {
            return Vec::new();
        }
        let request =
            self.http.post(format!("{}/{path}", self.url)).header("Eth-Consensus-Version", "electra");
        let Ok(reply) = request.json(list).send().await else { return vec![Reply::default(); list.len()] };
        let status = Some(reply.status().as_u16());
        let error = reply.text().await.unwrap_or_default();
        let Ok(Failures { failures }) = serde_json::from_str(&error) else {
            let is_unread = matches!(status, Some(404 | 405 | 415)) || error.contains("the body must be");
            return vec![Reply { status, error, is_unread }; list.len()];
        };
        let mut replies = vec![Reply { status: Some(200), ..Reply::default() }; list.len()];
        for Failure { index, message } in failures {
            if let Some(reply) = replies.get_mut(index) {
                *reply = Reply { status, error: message, is_unread: false };
            }
        }
        replies
    }
}

/// The best aggregates, and those beside them. Apart from the request, so that parsing one node's reply does not delay the read of another.
pub(super) fn parse_aggregates(body: &[u8]) -> serde_json::Result<[Vec<Aggregate>; 2]> {
    let Listed { data, overlapping } = serde_json::from_slice(body)?;
    let aggregate = |it: Served| Aggregate {
        committee: it.committee_index as u32,
        data: evidence::vote_data(&it.data),
        members: Members::Bits(it.aggregation_bits),
        signature: it.signature,
    };
    Ok([data, overlapping].map(|served| served.into_iter().map(aggregate).collect()))
}

/// A message's committee, and the message as the checker takes it.
fn by_seat(view: &SlotView, message: &WireAttestation) -> Option<(u32, record::Message)> {
    let (index, data, signature) = match message {
        WireAttestation::Single(it) => (it.committee_index, &it.data, it.signature),
        WireAttestation::Batch(it) => (it.committee_index, &it.data, it.signature),
    };
    let committee = view.committees.get(index as usize)?;
    let (members, form) = match message {
        WireAttestation::Single(it) => (
            Runs::one(committee.seat_of(ValidatorIndex(it.attester_index as u32))?.0.into()),
            record::Form::Single,
        ),
        WireAttestation::Batch(it) => {
            let seats = it.aggregation_bits.positions().filter_map(|position| committee.seat_at(position));
            let (seal, batcher_signature) = (Bytes(it.batch_seal.0), Bytes(it.batcher_signature.0));
            let sealed = record::Sealed { batcher: it.batcher as u32, seal, batcher_signature };
            (seats.map(|seat| u32::from(seat.0)).collect(), record::Form::Batch(Box::new(sealed)))
        }
    };
    let value = Bytes(protocol::Value::new(data.clone()).name());
    Some((index as u32, record::Message { value, members, signature: Bytes(signature.0), form }))
}

fn quoted(validators: &[ValidatorIndex]) -> Vec<String> {
    validators.iter().map(ValidatorIndex::to_string).collect()
}
