//! A full mesh of links, one thread a node, in which each node sends small frames at random moments.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Barrier;
use std::time::Duration;

use anyhow::{Context, ensure};
use protocol::Peer;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use sealcast_node::Clock;
use sealcast_node::Contact;
use sealcast_node::identity::{self, Identity};
use sealcast_node::links::{Event, Links, Setup};
use tokio::time::{Instant, timeout_at};
use types::NodeId;

const MESHING: Duration = Duration::from_secs(4);
const DRAINING: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, clap::Parser)]
pub(crate) struct Options {
    #[arg(long, default_value_t = 32)]
    nodes: u32,
    /// Frames that each node sends in a second
    #[arg(long, default_value_t = 500.0)]
    rate: f64,
    /// Peers that a node sends to at one moment
    #[arg(long, default_value_t = 31)]
    fan_out: u32,
    #[arg(long, default_value_t = 400)]
    frame_bytes: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// The address at which the nodes reach each other
    #[arg(long, default_value = "127.0.0.1")]
    host: IpAddr,
    #[arg(long, default_value_t = 13000)]
    base_port: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Default)]
struct Figures {
    sent: u64,
    delays_us: Vec<u64>,
    links_lost: u64,
    last_heard: HashMap<Peer, Instant>,
    longest_silence: Duration,
    writes: u64,
    bytes: u64,
    cpu: Duration,
}

/// `listen` gives a node its transport, at the address given.
pub(crate) fn run(
    options: &Options,
    listen: fn(&mut Setup, SocketAddr) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    ensure!(options.fan_out < options.nodes, "--fan-out must be less than --nodes");
    let together = Barrier::new(options.nodes as usize);
    let node = |node| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let mut setup = Setup::new(key(node), "/frames/1".into());
            let listening =
                listen(&mut setup, (Ipv4Addr::UNSPECIFIED, options.base_port + node as u16).into());
            together.wait();
            listening?;
            // A task, as the node's driver is.
            tokio::spawn(exchange(*options, node, setup)).await?
        })
    };
    let all: Vec<Figures> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..options.nodes).map(|id| scope.spawn(move || node(id))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().ok().context("a node panicked")?)
            .collect::<anyhow::Result<_>>()
    })?;

    let sum = |figure: fn(&Figures) -> u64| all.iter().map(figure).sum::<u64>() as f64;
    let mut delays: Vec<u64> = all.iter().flat_map(|figures| figures.delays_us.clone()).collect();
    delays.sort_unstable();
    ensure!(!delays.is_empty(), "no frame arrived");
    let at = |share: f64| delays[((delays.len() - 1) as f64 * share) as usize] as f64 / 1000.0;
    let sent = sum(|figures| figures.sent);
    println!(
        "{} of {sent} frames, {} links lost; a frame, sent and received: {:.1} us CPU, {:.2} writes, {:.0} bytes; \
         delay ms: p50 {:.1} p99 {:.1} p99.9 {:.1} max {:.1}; longest silence on a link {} ms",
        delays.len(),
        sum(|figures| figures.links_lost),
        sum(|figures| figures.cpu.as_micros() as u64) / sent,
        sum(|figures| figures.writes) / sent,
        sum(|figures| figures.bytes) / sent,
        at(0.5),
        at(0.99),
        at(0.999),
        at(1.0),
        all.iter().map(|figures| figures.longest_silence.as_millis()).max().unwrap_or(0),
    );
    Ok(())
}

fn key(node: u32) -> Identity {
    identity::from_secret(std::array::from_fn(|index| node.to_le_bytes()[index % 4]))
}

async fn exchange(options: Options, own: u32, setup: Setup) -> anyhow::Result<Figures> {
    let metrics = setup.metrics.clone();
    let mut links = Links::new(setup)?;
    let address = |node: NodeId| SocketAddr::new(options.host, options.base_port + node.0 as u16).to_string();
    let contact = |node| Contact { node, identity: identity::peer_id(&key(node.0)), address: address(node) };
    links.set_roster(NodeId::all(options.nodes).map(contact).collect());
    let mut figures = Figures::default();
    for _ in 0..8 {
        (0..own).for_each(|node| links.dial(NodeId(node)));
        receive(&mut links, Instant::now() + MESHING / 8, &mut figures).await;
    }

    let before = (thread_time(), metrics.writes.get(), metrics.bytes_sent.get());
    let mut rng = SmallRng::seed_from_u64(options.seed << 32 | u64::from(own));
    let mut frame = vec![0; options.frame_bytes.max(8)];
    let mut next = Instant::now();
    let end = next + Duration::from_secs(options.seconds);
    loop {
        next += Duration::from_secs_f64(
            -(1.0 - rng.random::<f64>()).ln() * f64::from(options.fan_out) / options.rate,
        );
        if next > end {
            break;
        }
        receive(&mut links, next, &mut figures).await;
        frame[..8].copy_from_slice(&Clock::default().now().0.to_be_bytes());
        for other in rand::seq::index::sample(&mut rng, options.nodes as usize - 1, options.fan_out as usize)
        {
            let node = (own + 1 + other as u32) % options.nodes;
            links.dial(NodeId(node));
            links.send(Peer::Node(NodeId(node)), &frame);
            figures.sent += 1;
        }
    }
    receive(&mut links, end + DRAINING / 2, &mut figures).await;
    let links_lost = figures.links_lost;
    // From here on the other nodes leave, which is no loss.
    let cpu = thread_time() - before.0;
    receive(&mut links, end + DRAINING, &mut figures).await;
    let (writes, bytes) = (metrics.writes.get() - before.1, metrics.bytes_sent.get() - before.2);
    Ok(Figures { cpu, writes, bytes, links_lost, ..figures })
}

async fn receive(links: &mut Links, until: Instant, figures: &mut Figures) {
    while let Ok(event) = timeout_at(until, links.next_event()).await {
        match event {
            Event::Frame(from, frame) => {
                let silence = figures.last_heard.insert(from, Instant::now()).map(|last| last.elapsed());
                figures.longest_silence = figures.longest_silence.max(silence.unwrap_or_default());
                let sent = frame.first_chunk().map(|time| u64::from_be_bytes(*time));
                figures.delays_us.extend(sent.map(|sent| Clock::default().now().0.saturating_sub(sent)));
            }
            Event::Down(..) => figures.links_lost += 1,
            Event::Up(_) => {}
        }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
