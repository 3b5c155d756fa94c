//! What the doctor reads from a running node.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use chain::{Multiaddr, PeerId};
use reqwest::tls::TlsInfo;
use reqwest::{RequestBuilder, Response, StatusCode, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use types::{Bitlist, Hash256, NodeId};

const TIMEOUT: Duration = Duration::from_secs(5);
/// Enough slots to show a fault that comes and goes, and few enough that a mended one soon stops showing.
const RECENT_SLOTS: usize = 4;

pub(super) struct Node {
    /// As it is shown, with no token in it.
    pub(super) url: String,
    whole_url: Url,
    client: reqwest::Client,
    /// With it, the node names its beacon nodes.
    pub(super) token: Option<String>,
}

/// One node, as it describes itself.
pub(super) struct Survey {
    pub(super) api: Node,
    pub(super) about: About,
    pub(super) is_ready: bool,
    /// How far its clock is ahead of this machine's, and by how much that may be wrong.
    pub(super) clock_ms: (i64, i64),
    /// Those on the roster.
    pub(super) peers: Vec<Peer>,
    /// Newest first.
    pub(super) slots: Vec<RecentSlot>,
    pub(super) validators: Validators,
    pub(super) keys: Keys,
}

/// How many keys its signer has in each state.
pub(super) struct Keys {
    pub(super) signing: usize,
    pub(super) watching: usize,
    pub(super) withheld: usize,
    /// Of those from keystores. None until they are open.
    pub(super) digest: Option<i64>,
    pub(super) is_note_unwritable: bool,
}

#[derive(Deserialize)]
pub(super) struct Validators {
    pub(super) total: usize,
    pub(super) failing: usize,
    #[serde(default)]
    pub(super) unknown: usize,
    pub(super) failure: Option<Failure>,
}

#[derive(Deserialize)]
pub(super) struct BeaconNode {
    pub(super) name: String,
    pub(super) problem: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct About {
    pub(super) peer_id: PeerId,
    pub(super) node: Option<NodeId>,
    pub(super) address: Option<Multiaddr>,
    pub(super) roster_size: usize,
    pub(super) network_digest: Hash256,
    pub(super) running_ms: u64,
    pub(super) clock_ahead_ms: i64,
    pub(super) disagreements: Vec<Disagreement>,
    #[serde(default)]
    pub(super) is_member: bool,
    #[serde(default)]
    pub(super) refusals: Vec<Refusal>,
    #[serde(default)]
    pub(super) network_faults: Vec<NetworkFault>,
    pub(super) trouble: Option<String>,
    pub(super) upgrade_due: Option<String>,
    pub(super) beacon_nodes: Vec<BeaconNode>,
    #[serde(default)]
    pub(super) cannot_read_blocks: bool,
    #[serde(default)]
    pub(super) opening_keystores: bool,
    #[serde(default)]
    pub(super) own_lag_ms: u64,
    #[serde(default)]
    pub(super) network_lag_ms: u64,
    #[serde(default)]
    pub(super) shunned: Vec<NodeId>,
    unix_time_ms: i64,
}

/// Why so many roster nodes do not take it, or not as a member.
#[derive(Deserialize)]
pub(super) struct Refusal {
    pub(super) message: String,
    pub(super) nodes: usize,
}

/// A fault of its host or its line.
#[derive(Deserialize)]
pub(super) struct NetworkFault {
    pub(super) message: String,
    pub(super) costs_votes: bool,
}

#[derive(Deserialize)]
pub(super) struct Disagreement {
    pub(super) node: NodeId,
    pub(super) differences: String,
}

#[derive(Deserialize)]
pub(super) struct Peer {
    pub(super) node: Option<NodeId>,
    pub(super) address: Option<Multiaddr>,
    pub(super) round_trip_ms: Option<f64>,
    state: String,
}

#[derive(Deserialize)]
pub(super) struct RecentSlot {
    pub(super) slot: u64,
    pub(super) votes: usize,
    pub(super) voters: usize,
    pub(super) own_votes: usize,
    pub(super) own_votes_arrived: usize,
    #[serde(default)]
    pub(super) own_votes_late: usize,
    pub(super) lateness: Option<Failure>,
    pub(super) own_votes_failed: usize,
    pub(super) votes_refused: usize,
    pub(super) failure: Option<Failure>,
}

#[derive(Deserialize)]
pub(super) struct Failure {
    pub(super) reason: String,
    pub(super) message: String,
}

impl Peer {
    pub(super) fn answers(&self) -> bool {
        self.state == "answering"
    }
}

impl Survey {
    /// The roster's other nodes.
    pub(super) fn possible_peers(&self) -> usize {
        self.about.roster_size.saturating_sub(usize::from(self.about.node.is_some()))
    }
}

impl Node {
    pub(super) fn new(url: &Url, ca_file: Option<&Path>) -> Result<Self> {
        let client = https::client_for(url, ca_file)?.timeout(TIMEOUT).tls_info(true).build()?;
        let shown = url.origin().ascii_serialization() + url.path().trim_end_matches('/');
        Ok(Self { url: shown, whole_url: url.clone(), client, token: None })
    }

    pub(super) async fn survey(self) -> Result<Survey> {
        #[derive(Deserialize)]
        struct Status {
            ready: bool,
        }
        // This opens the connection too, which must not count in the next request's round trip.
        let is_ready = self.get::<Status>("/sealcast/v1/status").await?.ready;
        let (asked, began) = (SystemTime::UNIX_EPOCH.elapsed()?, Instant::now());
        let about: About = self.get("/sealcast/v1/node").await?;
        let half = began.elapsed() / 2;
        let clock_ms = (about.unix_time_ms - (asked + half).as_millis() as i64, half.as_millis() as i64 + 1);
        let mut peers: Vec<Peer> = self.get("/sealcast/v1/peers").await?;
        peers.retain(|peer| peer.node.is_some());
        let slots = self.get(&format!("/sealcast/v1/slots?limit={RECENT_SLOTS}")).await?;
        let validators = self.get("/sealcast/v1/validators?limit=0").await?;
        let keys = self.keys().await?;
        Ok(Survey { api: self, about, is_ready, clock_ms, peers, slots, validators, keys })
    }

    async fn keys(&self) -> Result<Keys> {
        let text = self.read("/metrics", Response::text).await?;
        let count = |state| {
            let series = format!("sealcast_signer_keys{{state=\"{state}\"}} ");
            text.lines().find_map(|line| line.strip_prefix(&series)?.parse().ok()).unwrap_or(0)
        };
        let digest = text
            .lines()
            .find_map(|line| line.strip_prefix("sealcast_signer_keystores_digest ")?.parse().ok());
        Ok(Keys {
            signing: count("signing"),
            watching: count("watching"),
            withheld: count("withheld"),
            digest,
            is_note_unwritable: text.lines().any(|line| line == "sealcast_signer_note_unwritable 1"),
        })
    }

    /// Whether a request for this path is turned away for its token, or for having none.
    pub(super) async fn refuses(&self, path: &str, token: Option<&str>) -> Result<bool> {
        let request =
            token.iter().fold(self.client.get(format!("{}{path}", self.url)), RequestBuilder::bearer_auth);
        Ok([StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&request.send().await?.status()))
    }

    /// The certificate that it presents, in DER. None over plain HTTP.
    pub(super) async fn certificate(&self) -> Result<Option<Vec<u8>>> {
        let leaf = async |reply: Response| {
            Ok(reply.extensions().get::<TlsInfo>().and_then(TlsInfo::peer_certificate).map(Vec::from))
        };
        self.read("/sealcast/v1/status", leaf).await
    }

    /// The committee and position of every vote that it holds for a slot.
    pub(super) async fn votes(
        &self,
        &RecentSlot { slot, votes, .. }: &RecentSlot,
    ) -> Result<BTreeSet<(String, usize)>> {
        #[derive(Deserialize)]
        struct Aggregate {
            committee_index: String,
            aggregation_bits: Bitlist,
        }
        // A node that was cut off serves no empty slot.
        if votes == 0 {
            return Ok(BTreeSet::new());
        }
        let aggregates: Vec<Aggregate> = self.get(&format!("/sealcast/v1/aggregates/{slot}")).await?;
        let votes = aggregates
            .iter()
            .flat_map(|it| it.aggregation_bits.positions().map(|at| (it.committee_index.clone(), at)));
        Ok(votes.collect())
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        #[derive(Deserialize)]
        struct Reply<T> {
            data: T,
        }
        Ok(self.read(path, Response::json::<Reply<T>>).await?.data)
    }

    async fn read<T>(&self, path: &str, body: impl AsyncFnOnce(Response) -> reqwest::Result<T>) -> Result<T> {
        let request = self
            .token
            .iter()
            .fold(self.client.get(https::endpoint(&self.whole_url, path)), RequestBuilder::bearer_auth);
        let reply = async { body(request.send().await?.error_for_status()?).await }.await;
        let cause = |error| anyhow::anyhow!("{}", anyhow::Error::new(error).root_cause());
        reply.map_err(cause).with_context(|| format!("no Sealcast node answers at {}", self.url))
    }
}
