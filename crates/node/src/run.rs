//! Starts a node's threads, and stops them.

use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Instant;

use anyhow::Context;
use chain::external::ExternalFeed;
use chain::{Chain, Feed, Network};
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::runtime::{self, Runtime};
use tokio::sync::{mpsc, oneshot};
use tracing::info;
use types::FeedKind;

use crate::beacon_chain::BeaconChain;
use crate::calendar::Calendar;
use crate::checker::Checker;
use crate::driver::{self, Parts};
use crate::grid_stack::GridStack;
use crate::handle::Basics;
use crate::identity::{self, Identity};
use crate::recent::Recent;
use crate::signing::Signing;
use crate::stack::{Endpoint, Stack};
use crate::verify::Verifier;
use crate::{Clock, Config, GRID, Handle, Hooks, api, boot, inclusion, process, reload, report, restore};

/// Threads for what can only block. Slow answers take one for each of the API's four lines, and files and keys four
/// at most, so some are always left for votes. Names are looked up elsewhere.
const BLOCKING_THREADS: usize = 12;
const UNWRITTEN_LOG_LINES: usize = 16;

/// Why a node did not run until it was told to stop.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// A file, a setting or a port would not do.
    #[error(transparent)]
    Start(#[from] anyhow::Error),
    /// A bug. Nothing durable is lost, and starting again is safe.
    #[error("the node's {0} thread or task stopped unexpectedly")]
    Crashed(&'static str),
}

/// Runs a node on this thread and a few more, until SIGTERM or SIGINT.
pub fn run(config: &Config, hooks: Hooks) -> Result<(), Failure> {
    process::raise_file_limit();
    on_own_runtime(async { serve(config, hooks, None, process::stop_signal()?).await })
}

/// The same for a program that has a feed of its own, and minds its own signals.
pub(crate) fn run_with_feed(config: &Config, hooks: Hooks, feed: Arc<dyn Feed>) -> Result<(), Failure> {
    on_own_runtime(serve(config, hooks, Some(feed), std::future::pending()))
}

fn on_own_runtime(node: impl Future<Output = Result<(), Failure>>) -> Result<(), Failure> {
    let runtime = single_threaded_runtime()?;
    let outcome = runtime.block_on(AssertUnwindSafe(node).catch_unwind());
    runtime.shutdown_background();
    outcome.unwrap_or(Err(Failure::Crashed("main")))
}

async fn serve(
    config: &Config,
    mut hooks: Hooks,
    own_feed: Option<Arc<dyn Feed>>,
    told_to_stop: impl Future<Output = ()>,
) -> Result<(), Failure> {
    config.check()?;
    let shutdown = hooks.shutdown.take().unwrap_or_else(|| std::future::pending().boxed());
    let (started, before_reading) = (hooks.started.take(), hooks.before_reading.take());
    let mut told_to_stop = futures::future::select(Box::pin(told_to_stop), shutdown);
    tokio::select! {
        biased;
        joined = boot::join(config) => joined?,
        _ = &mut told_to_stop => return Ok(()),
    }

    let born = Instant::now();
    let network = Network::load(&config.network).map_err(anyhow::Error::from)?;
    let stack = match hooks.stack.take() {
        Some(other) => other,
        None => own_stack(config, &network)?,
    };
    let genesis_note = crate::genesis::check(config, &network)?;
    let identity = match &config.identity {
        Some(path) => identity::load(path)?,
        None => Identity::generate(),
    };
    let beacon_chain = BeaconChain::open(config, &network, &hooks.clock)?;
    if beacon_chain.is_some() {
        process::use_small_pages();
    }
    let (chain, external_feed) = match own_feed {
        Some(feed) => (chain_with_feed(config, &network, feed)?, None),
        None => open_chain(config, &network, &hooks.clock, beacon_chain.as_ref())?,
    };
    boot::warn_of_other_files(config, &network, external_feed.as_deref());
    let forks = beacon_chain.as_ref().map(|chain| chain.forks.clone());
    let verifier = Arc::new(Verifier::new(chain.clone()).with_forks(forks).with_tap(hooks.verified.take()));
    let lasting_identity = config.identity.as_ref().map(|_| identity::peer_id(&identity));
    let (recent, writer) = Recent::new(&config.data_dir, &network, lasting_identity);
    let (handle, requests) = Handle::new(Basics {
        network,
        chain,
        external_feed,
        beacon_chain: beacon_chain.clone(),
        clock: hooks.clock.clone(),
        identity: identity::peer_id(&identity),
        strategy: stack.name(),
        newest_wire: hooks.newest_wire.unwrap_or(protocol::wire::VERSION),
        started: born,
        stopped_nodes: config.stopped_nodes.clone(),
        recent,
    });

    let api = api::Server::bind(&config.api, config.uplink_mbit_s, &handle).await?;

    handle.0.has_keys.store(config.signer.has_keys(), Ordering::Relaxed);

    let network_runtime = single_threaded_runtime()?;
    let transport = {
        let _inside = network_runtime.enter();
        stack.transport(Endpoint {
            config,
            node: &handle,
            identity: identity.clone(),
            shaper: hooks.shaper.take(),
        })
    };
    let network_runtime = Background(Some(network_runtime));
    // Before the keys, since the thread that opens them would keep the folder's lock after a failed start.
    let transport = transport?;

    let signer_hooks = std::mem::take(&mut hooks.signer);
    let (mut signing, mut opening) = (None, None);
    // The node is owed votes two seconds after its start (promise 3), and one keystore can take longer than that.
    if config.signer.keystores.is_some() {
        opening = Some(Signing::start_aside(&handle, &config.signer, &config.data_dir, signer_hooks)?);
    } else if config.signer.has_keys() {
        let started = Signing::start(&handle, &config.signer, &config.data_dir, signer_hooks)?;
        handle.0.signer.get_or_init(|| signing.insert(started).handle());
    }

    let checker =
        Checker::spawn(config.checker_threads.get(), &verifier, &handle).context("cannot start a thread")?;
    let (checked, checked_file) = crate::stated::open(handle.network(), &config.data_dir);
    handle.0.checked_homes.get_or_init(|| checked.clone());
    let calendar = Calendar::new(handle.clone(), stack.clone(), verifier, checked.clone());
    let (on_reshuffle, gives_receipts) = (calendar.on_reshuffle(), stack.gives_receipts());
    let (summaries, summarised) = mpsc::channel(UNWRITTEN_LOG_LINES);
    let parts =
        Parts { handle: handle.clone(), identity, requests, summaries, stack, checker, transport, hooks };

    let (stop, stopped) = oneshot::channel::<()>();
    let mut network_ended = spawn("network", move || network_runtime.run_until(driver::run(parts), stopped))?;
    let calendar_ended = spawn("calendar", move || calendar.run())?;
    let (tell_left, left) = oneshot::channel();
    let recent_ended = futures::FutureExt::shared(spawn("recent", move || writer.run(tell_left))?);
    let (stop_boot, boot_stopped) = oneshot::channel::<()>();
    let mut boot_ended = serve_newcomers(config, &handle, boot_stopped)?;
    handle.spawn("restore", restore::run(handle.clone(), left));
    handle.spawn("known time", crate::known_time::keep(handle.clone(), config.data_dir.clone()));
    handle.spawn("API", api.serve(handle.clone(), before_reading));
    let node = handle.clone();
    // If the core is too busy to hear of it, the next news brings it all.
    let on_news = move || _ = node.feed_changed();
    if let Some(chain) = &beacon_chain {
        handle.spawn("inclusion", inclusion::run(handle.clone(), chain.clone()));
        handle.spawn("hand-over", crate::hand_over::run(handle.clone(), chain.clone()));
    }
    let following =
        OptionFuture::from(beacon_chain.map(|chain| tokio::spawn(chain.follow(on_news, on_reshuffle))));
    handle.spawn("report", report::run(handle.clone(), summarised));
    handle.spawn("reload", reload::run(handle.clone(), config.network.clone(), config.listen));
    handle.spawn("stated homes", crate::stated::check_ahead(handle.clone(), checked, checked_file));
    if let Some(note) = genesis_note {
        tokio::spawn(note.write_once_in_use(handle.clone()));
    }
    handle.spawn("upgrade", crate::upgrade::warn_operator(handle.clone()));
    info!(network = handle.network().name, strategy = %handle.strategy(), identity = %handle.peer_id(), "node started");

    let signer_failed = async {
        if let Some(opening) = opening {
            let started = opening.await.map_err(|_| Failure::Crashed("signer"))??;
            handle.0.signer.get_or_init(|| signing.insert(started).handle());
        }
        // Only now, since the thread that opens the keys holds the folder's lock, and cannot be stopped.
        if let Some(started) = started {
            started(handle.clone());
        }
        let Some(signing) = &mut signing else { return Ok(()) };
        Err(signing.failed().await.map_or(Failure::Crashed("signer"), |why| Failure::Start(why.into())))
    };
    let outcome = tokio::select! {
        biased;
        _ = &mut network_ended => return Err(Failure::Crashed("network")),
        _ = recent_ended.clone() => Err(Failure::Crashed("recent")),
        _ = calendar_ended => Err(Failure::Crashed("calendar")),
        Err(failure) = signer_failed => Err(failure),
        Some(ended) = following => Err(ended.map_or(Failure::Crashed("beacon"), Failure::Start)),
        task = handle.0.tasks.crashed() => Err(Failure::Crashed(task)),
        Some(_) = OptionFuture::from(boot_ended.as_mut()) => {
            boot_ended = None;
            Err(Failure::Crashed("boot"))
        }
        _ = told_to_stop => Ok(()),
    };
    if let Some(signing) = signing.as_ref().filter(|_| outcome.is_ok()) {
        signing.hand_over_last_votes(&handle).await;
    }
    drop(signing);
    if outcome.is_ok() && gives_receipts {
        crate::leave::hand_on_votes(&handle).await;
    }
    drop((stop, stop_boot));
    let _ = (network_ended.await, OptionFuture::from(boot_ended).await);
    handle.recent().stop(recent_ended).await;
    outcome.inspect(|()| info!("node stopped"))
}

/// Starts the *boot* thread, which yields to all others. The laboratory's stacks need the TCP port themselves.
fn serve_newcomers(
    config: &Config,
    node: &Handle,
    stopped: oneshot::Receiver<()>,
) -> anyhow::Result<Option<oneshot::Receiver<()>>> {
    if !config.boot_service || !config.inbound_port || node.strategy() != GRID {
        return Ok(None);
    }
    let (runtime, work) =
        (single_threaded_runtime()?, boot::serve(node.clone(), config.listen, config.uplink_mbit_s));
    let run = move || {
        process::lower_thread_priority();
        Background(Some(runtime)).run_until(work, stopped);
    };
    spawn("boot", run).map(Some)
}

/// The grid, in the proportions of the network file's `[protocol]` table.
fn own_stack(config: &Config, network: &Network) -> anyhow::Result<Arc<dyn Stack>> {
    Ok(Arc::new(GridStack::new(config, grid_settings(network, &config.network)?)))
}

/// Reads a network file, and checks all of it that a node does, which includes its `[protocol]` table.
pub fn load_network(path: &Path) -> anyhow::Result<Network> {
    let network = Network::load(path)?;
    grid_settings(&network, path).map(|_| network)
}

fn grid_settings(network: &Network, path: &Path) -> anyhow::Result<protocol::Settings> {
    let what = || format!("network file {}: [protocol]", path.display());
    network.protocol.clone().try_into().with_context(what)
}

fn open_chain(
    config: &Config,
    network: &Network,
    clock: &Clock,
    beacon_chain: Option<&BeaconChain>,
) -> anyhow::Result<(Arc<Chain>, Option<Arc<ExternalFeed>>)> {
    Ok(match network.spec.feed {
        FeedKind::Development => (Arc::new(Chain::development(network)?), None),
        FeedKind::Beacon => {
            let feed = beacon_chain.context("no beacon node is set")?.feed.clone();
            (Arc::new(Chain::new(feed.spec().clone(), feed)), None)
        }
        FeedKind::External => {
            let feed = Arc::new(ExternalFeed::open(network, &config.chain_dir(), clock.unix_time())?);
            (Arc::new(Chain::new(network.spec.clone(), feed.clone())), Some(feed))
        }
    })
}

fn chain_with_feed(config: &Config, network: &Network, feed: Arc<dyn Feed>) -> anyhow::Result<Arc<Chain>> {
    let file = config.network.display();
    anyhow::ensure!(
        network.spec.feed == FeedKind::External,
        "network file {file} is not for a chain of your own; make it with `sealcast network new --external-feed`"
    );
    anyhow::ensure!(
        config.api.chain_token_file.is_none(),
        "this node has its own feed; unset chain_token_file"
    );
    Ok(Arc::new(Chain::new(network.spec.clone(), feed)))
}

fn single_threaded_runtime() -> anyhow::Result<Runtime> {
    let runtime =
        runtime::Builder::new_current_thread().enable_all().max_blocking_threads(BLOCKING_THREADS).build();
    runtime.context("cannot start a runtime")
}

/// Starts a thread. The receiver resolves when it ends, by a panic too.
fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> anyhow::Result<oneshot::Receiver<()>> {
    let (running, ended) = oneshot::channel();
    let work = move || {
        let _running = running;
        work();
    };
    thread::Builder::new().name(name.into()).spawn(work).context("cannot start a thread")?;
    Ok(ended)
}

/// A runtime that can be dropped anywhere, and does not wait for a name lookup that hangs.
struct Background(Option<Runtime>);

impl Background {
    fn run_until(self, work: impl Future<Output = ()> + Send + 'static, stopped: oneshot::Receiver<()>) {
        let Some(runtime) = &self.0 else { return };
        // As a task, the work queues behind all the connections that one wakeup made ready, and sees their
        // frames together.
        let task = runtime.spawn(work);
        runtime.block_on(futures::future::select(task, stopped));
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
