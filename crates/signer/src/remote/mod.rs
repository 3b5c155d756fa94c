//! A signer in a process of its own, which votes through nodes' HTTP APIs.
//!
//! Given several nodes, it sends every vote to all of them: a repeat costs the network no signature check, and
//! so a node that crashes, hangs or is cut off costs no time at all. It reads the chain from the first node in
//! its list, and from the later ones when that has not answered within a fortieth of a slot. With
//! [`Config::fail_over`], votes go the same way: to a later node only if no earlier one has taken them by then.
//!
//! A node is trusted for duties and heads, as any validator client trusts its node. It cannot get a conflicting
//! signature out of the record.

mod activation;
mod client;
mod follower;
mod gateway;
mod host;
mod lookout;
mod metrics;
mod sitting_out;
mod status;
mod token;
mod witness;

use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use chain::Network;
use futures::FutureExt;
use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;
use tracing::{info, warn};
use types::FeedKind;

pub use self::activation::not_yet_active;
use self::client::Client;
pub use self::client::{BLIND, DEPENDENT_ROOT, FROM_SIGNER, OLD_BLOCK};
use self::follower::Follower;
use self::gateway::{Gateways, Way};
use self::host::{Knowledge, RemoteHost};
use self::lookout::Nodes;
use self::metrics::Metrics;
pub use self::status::{PEERS_LIMIT, PEERS_TIME, ROUGH_SLOT, TIME_BOUNDS, time_headers};
use self::token::Token;
use self::witness::Witnesses;
use crate::manager::KeyManager;
use crate::service::Service;
use crate::settings::listen_on;
use crate::signing_api::SigningApi;
use crate::worker::{Routine, Script};
use crate::{Aggregator, Bls, Clock, FileStore, Mount, Observer, Options, Settings, Signer, record_dir};

/// A slot takes a few parcels, and one more for each batch that is split.
const OUTBOX: usize = 1024;
/// A stop waits for a node to take the last votes for a quarter of a slot, but for less than supervisors do.
const LONGEST_LEAVE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// A separate signer's settings. In a file, relative paths start at the file's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network file. Its key table is not needed.
    pub network: PathBuf,
    /// Where the signing record is kept.
    pub data_dir: PathBuf,
    /// The nodes' APIs, the preferred one first.
    pub nodes: Vec<String>,
    /// Whether a later node is sent only the votes that earlier ones do not take, rather than all of them.
    // Off by default. It saves a spare node's traffic; how much was not measured. It is off because a node that is
    // cut off still takes votes, which then go no further. Turn it on if the spare is metered. See
    // `journal/signing-record.md`.
    pub fail_over: bool,
    /// A file with the bearer token that the nodes want for writes.
    pub token_file: Option<PathBuf>,
    /// The certificates to trust for nodes with `https` addresses, in place of the machine's.
    pub ca_file: Option<PathBuf>,
    /// Where to serve `/metrics`.
    // Off by default. It lets alerts see a signer that has stopped voting; its gain was not measured. It is off
    // because it opens a port that anyone may read. Turn it on wherever Prometheus runs. No journal entry is about
    // it; `journal/bugs/24-idle-connections.md` is about what strangers can do to such a port.
    pub metrics: Option<SocketAddr>,
    /// Keys and batching.
    pub signer: Settings,
}

impl Default for Config {
    fn default() -> Self {
        Config {
            network: "network.toml".into(),
            data_dir: "data".into(),
            nodes: vec!["http://127.0.0.1:5052".into()],
            fail_over: false,
            token_file: None,
            ca_file: None,
            metrics: None,
            signer: Settings::default(),
        }
    }
}

impl Config {
    /// Reads a settings file.
    pub fn load(path: &Path) -> Result<Self> {
        crate::read_settings(path, Self::paths)
    }

    /// The settings that are paths.
    pub fn paths(&mut self) -> Vec<&mut PathBuf> {
        let paths = [&mut self.network, &mut self.data_dir].into_iter().chain(&mut self.token_file);
        paths.chain(&mut self.ca_file).chain(self.signer.paths()).collect()
    }

    /// The text of a settings file.
    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }
}

/// A bug has ended a part of the signer. Nothing durable is lost, and starting again is safe.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the signer's {0} stopped unexpectedly")]
pub struct Crashed(&'static str);

/// The lab's powers over a signer apart. The default changes nothing.
#[derive(Clone, Default)]
pub struct Hooks {
    /// In place of the machine's clock.
    pub clock: Option<Clock>,
    /// In place of the real disk.
    pub disk: Option<Mount>,
    /// Is told of every request, refusal and signature.
    pub observer: Option<Observer>,
    /// Says when, for what and with whom to vote.
    pub script: Option<Script>,
}

/// Votes until `shutdown` resolves. It needs a Tokio runtime.
pub async fn run(config: &Config, hooks: Hooks, shutdown: impl Future<Output = ()>) -> Result<()> {
    let outcome = AssertUnwindSafe(vote(config, hooks, shutdown)).catch_unwind().await;
    outcome.unwrap_or_else(|_| bail!(Crashed("main task")))
}

async fn vote(config: &Config, hooks: Hooks, shutdown: impl Future<Output = ()>) -> Result<()> {
    ensure!(config.signer.has_keys(), "there are no keys to vote with: give --keystores and --password-file");
    ensure!(!config.nodes.is_empty(), "there is no node to vote through: give --node");
    let spec = Network::load(&config.network)?.spec;
    let slot_length = spec.slot_duration();
    let connect = |url: &String| {
        Client::new(
            url,
            Token::in_file(config.token_file.as_deref())?,
            config.ca_file.as_deref(),
            slot_length,
        )
    };
    let nodes = config.nodes.iter().map(connect).collect::<Result<Vec<_>>>()?;
    let uses_tls = nodes.iter().any(|node| node.url.scheme() == "https");
    ensure!(uses_tls || config.ca_file.is_none(), "--ca-file is set, but no --node begins with https://");
    let metrics_port = config.metrics.map(|address| listen_on(address, "--metrics")).transpose()?;
    let store = FileStore::lock(&record_dir(&config.data_dir))?.through(hooks.disk);
    let shared = config.signer.shared_store(&config.data_dir, &spec)?;
    let mut options = Options { observer: hooks.observer, ..config.signer.options() };
    options.clock = hooks.clock.unwrap_or(options.clock);
    let signing_api = SigningApi::bind(&config.signer, &spec, options.clock.clone())?;
    let (mut manager, _keystores) =
        KeyManager::open(&config.signer, &config.data_dir, &spec, options.clock.clone(), None)?;
    let (keys, metrics) = (
        manager.take_ready(),
        Arc::new(Metrics::new(manager.counts(), manager.note_unwritable(), &signing_api, shared.clone())),
    );
    let knowledge = Knowledge::new(keys.iter().chain(&*manager.watched().borrow()));
    let knowledge = Arc::new(knowledge.with_keystores(config.signer.keystores.is_some()));
    let (clock, monotonic) = (options.clock.clone(), options.monotonic.clone());
    let signer = Signer::unread(Bls, spec.clone(), keys, store, options)
        .sharing(shared)
        .held_to(manager.floors())
        .watching(manager.watched());
    let signer = manager.share_notes(signer)?;

    let (outboxes, parcels): (Vec<_>, Vec<_>) = nodes.iter().map(|_| mpsc::channel(OUTBOX)).unzip();
    let (running, ended) = oneshot::channel();
    let host = RemoteHost {
        knowledge: knowledge.clone(),
        metrics: metrics.clone(),
        outboxes: outboxes.clone(),
        slot_length,
        sent: 0,
        asked_at: None,
        _running: running,
    };
    let mut service =
        Service::start(signer, Routine { script: hooks.script, ..config.signer.routine(&spec) }, |_| host)?;
    let connected: Arc<[AtomicBool]> = nodes.iter().map(|_| false.into()).collect();
    let gateways: Arc<[Way]> = nodes.iter().cloned().map(Way::new).collect();
    let lookout = Nodes { nodes: nodes.clone(), spec: spec.clone() };
    let witnesses = Arc::new(Witnesses {
        nodes: if spec.feed == FeedKind::Development { Vec::new() } else { nodes.clone() },
        knowledge: knowledge.clone(),
        monotonic: monotonic.clone(),
        slot_length,
        last: Default::default(),
    });
    let signing_api = signing_api.asking_the_time(Box::new(move |arrived| {
        let witnesses = witnesses.clone();
        async move { witnesses.ask(arrived).await }.boxed()
    }));
    let (mut followers, places) = (JoinSet::new(), crate::credentials::Places::default());
    for (rank, (node, outbox)) in nodes.into_iter().zip(parcels).enumerate() {
        let follower = Follower {
            monotonic: monotonic.clone(),
            node,
            spec: spec.clone(),
            clock: clock.clone(),
            knowledge: knowledge.clone(),
            signer: service.mailbox().clone(),
            metrics: metrics.clone(),
            patience: slot_length / 40 * rank as u32,
            fail_over: config.fail_over,
            rank,
            connected: connected.clone(),
            places: places.clone(),
            gateways: gateways.clone(),
            look_up_failed: Default::default(),
            warned_in: u64::MAX.into(),
        };
        followers.spawn(follower.run(outbox));
    }
    let note = witness::keep_note(knowledge.clone(), monotonic, record_dir(&config.data_dir));
    let is_sending = {
        let (spec, clock) = (spec.clone(), clock.clone());
        move || knowledge.is_sending(spec.slot_at(clock()))
    };
    tokio::select! {
        () = shutdown => {}
        never = note => match never {},
        never = manager.run(service.mailbox().clone(), lookout) => match never {},
        never = signing_api.run(service.mailbox().clone(), is_sending.clone()) => match never {},
        Some(()) = OptionFuture::from(metrics_port.map(|port| metrics.serve(port))) => bail!(Crashed("metrics")),
        _ = ended => return Err(service.why_it_ended().map_or(Crashed("thread").into(), Into::into)),
        _ = followers.join_next() => bail!(Crashed("link to a node")),
    }
    if spec.feed == FeedKind::Beacon {
        let gateway = Gateways { ways: &gateways, connected: &connected, rank: 0, spec: &spec };
        Aggregator { gateway: &gateway, signer: service.mailbox(), spec: &spec, clock: &clock }
            .hand_over_last_votes()
            .await;
    }
    // The links go on, since `outboxes` is still open. Votes that are signed, also by the step in hand, are nowhere else.
    spawn_blocking(move || drop(service)).await?;
    let until = Instant::now() + LONGEST_LEAVE.min(slot_length / 4);
    while is_sending() && connected.iter().any(|it| it.load(Relaxed)) && Instant::now() < until {
        sleep(LOOK_EVERY).await;
    }
    if is_sending() {
        warn!("stopping with votes that no node has confirmed");
    }
    info!("signer stopped");
    Ok(())
}
