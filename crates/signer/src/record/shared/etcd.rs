//! The few calls that the record makes to one etcd member, in the JSON of its HTTP gateway.

mod causes;

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use https::Line;
use reqwest::StatusCode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use serde_utils::quoted_u64;

pub(super) use self::causes::{Declined, FULL};

/// A request that went to a dead leader is never answered. The member gives it up after this, and the connection is free again.
const TRY_FOR: Duration = Duration::from_millis(250);
/// It gets a millisecond more for so many bytes.
const BYTES_PER_MILLISECOND: usize = 1000;
/// The same for a request that no other member could do instead.
const PATIENT_FOR: Duration = Duration::from_secs(3);
/// A member that has not even given up by then is gone. They are counted one by one, so that a pause of ours is not its fault.
const SECONDS_OF_SILENCE: u32 = 15;
/// Many times the longest reply, even of a record whose rows are not paged yet.
const MAX_REPLY_BYTES: usize = 1 << 28;
/// Up to 2 MiB of rows and pages. The gateway of an early 3.4 gives no reply of over 4.
pub(super) const ROWS_AT_ONCE: usize = 32;

/// The gateway leaves out every field that is zero, false or empty.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Reply {
    pub header: Header,
    pub succeeded: bool,
    responses: Vec<Response>,
}

/// A reply of any kind.
pub(super) trait Answer: DeserializeOwned {
    fn header(&self) -> Header;
}

impl Answer for Reply {
    fn header(&self) -> Header {
        self.header
    }
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
pub(super) struct Header {
    #[serde(with = "quoted_u64")]
    pub cluster_id: u64,
    #[serde(with = "quoted_u64")]
    pub member_id: u64,
    #[serde(with = "quoted_u64")]
    pub raft_term: u64,
    #[serde(with = "quoted_u64")]
    pub revision: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Response {
    response_range: Range,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Range {
    kvs: Vec<Pair>,
    more: bool,
}

/// A key, its value, and what etcd has counted of it.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Pair {
    #[serde(deserialize_with = "from_base64")]
    pub key: Vec<u8>,
    #[serde(deserialize_with = "from_base64")]
    pub value: Vec<u8>,
    #[serde(with = "quoted_u64")]
    pub create_revision: u64,
    #[serde(with = "quoted_u64")]
    pub mod_revision: u64,
    /// The writes since it was created.
    #[serde(with = "quoted_u64")]
    pub version: u64,
}

fn from_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

fn base64(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

impl Reply {
    /// The last key that it has, if its read stopped short.
    pub(super) fn stopped_at(&self) -> Option<&[u8]> {
        let range = &self.responses.last()?.response_range;
        range.kvs.last().filter(|_| range.more).map(|it| &it.key[..])
    }

    /// Adds the reply to [`Request::read_on`].
    pub(super) fn extend(&mut self, next: Reply) {
        self.responses.extend(next.responses);
    }

    pub(super) fn pairs(self) -> impl Iterator<Item = Pair> {
        self.responses.into_iter().flat_map(|it| it.response_range.kvs)
    }
}

/// Holds if `key` was last written at this revision. With 0, if there is no such key.
pub(super) fn was_written_at(key: &str, revision: u64) -> Value {
    json!({"key": base64(key), "target": "MOD", "mod_revision": revision.to_string()})
}

pub(super) fn has_value(key: &str, value: &[u8]) -> Value {
    json!({"key": base64(key), "target": "VALUE", "value": base64(value)})
}

pub(super) fn put(key: &str, value: &[u8]) -> Value {
    json!({"request_put": {"key": base64(key), "value": base64(value)}})
}

pub(super) fn delete(from: &str, before: &str) -> Value {
    json!({"request_delete_range": {"key": base64(from), "range_end": base64(before)}})
}

/// Deletes one key.
pub(super) fn remove(key: &str) -> Value {
    json!({"request_delete_range": {"key": base64(key)}})
}

/// Reads the first keys under `folder`, which ends in a slash, that were written after a revision. The read is linearizable.
pub(super) fn read(folder: &str, after: u64, most: usize) -> Value {
    let end = format!("{}0", folder.trim_end_matches('/'));
    // With a filter, etcd goes through the whole folder.
    let since = if after == 0 { 0 } else { after + 1 }.to_string();
    json!({"request_range": {"key": base64(folder), "range_end": base64(end), "min_mod_revision": since, "limit": most}})
}

/// A request, ready for any member.
#[derive(Clone)]
pub(super) struct Request {
    path: &'static str,
    json: Bytes,
    limit: Duration,
}

impl Request {
    fn new(path: &'static str, body: &Value) -> Self {
        let json = Bytes::from(body.to_string());
        let limit = TRY_FOR + Duration::from_millis((json.len() / BYTES_PER_MILLISECOND) as u64);
        Request { path, json, limit }
    }

    /// Does one of two lists as a whole: the first if all `conditions` hold.
    pub(super) fn transaction(conditions: &[Value], then: &[Value], otherwise: &[Value]) -> Self {
        Self::new("/v3/kv/txn", &json!({"compare": conditions, "success": then, "failure": otherwise}))
    }

    /// Begins a read of all that is under `folder`.
    pub(super) fn read_first(folder: &str) -> Self {
        Self::transaction(&[], &[read(folder, 0, 1)], &[]).patient()
    }

    /// Goes on with a [`read`] that has stopped at the key `last`, as the store was at `revision`.
    pub(super) fn read_on(folder: &str, after: u64, most: usize, last: &[u8], revision: u64) -> Self {
        let mut step = read(folder, after, most);
        step["request_range"]["key"] = base64([last, &[0]].concat()).into();
        step["request_range"]["revision"] = revision.to_string().into();
        Self::transaction(&[], &[step], &[]).patient()
    }

    pub(super) fn len(&self) -> usize {
        self.json.len()
    }

    /// The same, with time enough for a slow member.
    pub(super) fn patient(self) -> Self {
        Request { limit: PATIENT_FOR, ..self }
    }

    /// Has etcd forget the values that were replaced before this revision. It keeps them all until it is told.
    pub(super) fn compact(revision: u64) -> Self {
        Self::new("/v3/kv/compaction", &json!({"revision": revision.to_string()})).patient()
    }

    pub(super) fn status() -> Self {
        Self::new("/v3/maintenance/status", &json!({}))
    }

    pub(super) fn members() -> Self {
        Self::new("/v3/cluster/member/list", &json!({}))
    }

    /// Its reply is Prometheus's text.
    pub(super) fn metrics() -> Self {
        Self::new("/metrics", &json!({}))
    }

    /// After the outer error, the line is of no use.
    pub(super) async fn send<T: Answer>(&self, line: &mut Line) -> Result<Result<T, Declined>> {
        let (status, body) = self.exchange(line).await?;
        if !status.is_success() {
            return causes::declined(status, &body, line.has_tls()).map(Err);
        }
        let answer = serde_json::from_slice::<T>(&body).ok().filter(|it| it.header().member_id != 0);
        answer.map(Ok).with_context(|| causes::not_etcd(status, &body))
    }

    pub(super) async fn exchange(&self, line: &mut Line) -> Result<(StatusCode, Bytes)> {
        let limit = format!("{}m", self.limit.as_millis());
        let mut posting =
            pin!(line.post(self.path, ("grpc-timeout", &limit), self.json.clone(), MAX_REPLY_BYTES));
        for _ in 0..SECONDS_OF_SILENCE {
            if let Ok(answer) = tokio::time::timeout(Duration::from_secs(1), &mut posting).await {
                return answer;
            }
        }
        bail!("it has not answered for {SECONDS_OF_SILENCE} s")
    }
}
