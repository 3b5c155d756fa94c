//! Three transports under the same traffic. See `README.md`, and `journal/transport.md` for the figures.

mod datagrams;
mod in_node;
mod mesh;
mod quic;
mod star;
mod tcp;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand, ValueEnum};

#[derive(Parser)]
struct Args {
    candidate: Candidate,
    /// For `datagrams`: in place of the default, in microseconds
    #[arg(long)]
    read_interval: Option<u64>,
    #[command(subcommand)]
    test: Test,
}

#[derive(Clone, Copy, ValueEnum)]
enum Candidate {
    Tcp,
    Quic,
    Datagrams,
    /// The same, as the node runs them
    Node,
    /// Sends nothing, and so measures the benchmark and the idle machine
    Nothing,
}

#[derive(Subcommand)]
enum Test {
    /// This host's share of a network that sends bursts
    Mesh(mesh::Options),
    /// The memory of one node with many peers
    Hub { peers: u32, seconds: u64 },
    /// Some of those peers
    Spokes { first: u32, count: u32, seconds: u64 },
}

/// What a node is started from.
#[derive(Clone)]
struct Setup {
    own: u32,
    port: u16,
    roster: Vec<(u32, SocketAddr)>,
    read_interval: Option<Duration>,
}

/// One node's end. Each has a thread and a Tokio runtime of its own.
trait Transport: Sized + 'static {
    fn open(setup: &Setup) -> Result<Self>;

    /// Starts to connect, if there is such a thing and it has not been done.
    fn connect(&mut self, _node: u32) {}

    /// A frame for a node with no connection is lost, and starts one.
    fn send(&mut self, node: u32, frame: &[u8]);

    /// Sends what is queued, and passes on what arrives until then.
    async fn run_until(&mut self, until: Instant, on_frame: impl FnMut(u32, &[u8])) -> Result<()>;
}

struct Nothing;

impl Transport for Nothing {
    fn open(_: &Setup) -> Result<Self> {
        Ok(Self)
    }

    fn send(&mut self, _: u32, _: &[u8]) {}

    async fn run_until(&mut self, until: Instant, _: impl FnMut(u32, &[u8])) -> Result<()> {
        std::thread::sleep(until.saturating_duration_since(Instant::now()));
        Ok(())
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    match args.candidate {
        Candidate::Tcp => run::<tcp::Tcp>(args),
        Candidate::Quic => run::<quic::Quic>(args),
        Candidate::Datagrams => run::<datagrams::Datagrams>(args),
        Candidate::Node => run::<in_node::InNode>(args),
        Candidate::Nothing => run::<Nothing>(args),
    }
}

fn run<T: Transport>(args: Args) -> Result<()> {
    match args.test {
        Test::Mesh(options) => mesh::run::<T>(&options, args.read_interval.map(Duration::from_micros)),
        Test::Hub { peers, seconds } => star::hub::<T>(peers, Duration::from_secs(seconds)),
        Test::Spokes { first, count, seconds } => {
            star::spokes::<T>(first..first + count, Duration::from_secs(seconds))
        }
    }
}

/// Runs one life of a node as a task, as the node's driver is. It ends as a killed process does, with no goodbye.
fn life<R: 'static>(node: impl Future<Output = Result<R>> + 'static) -> Result<R> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build_local(Default::default())?;
    runtime.block_on(async { tokio::task::spawn_local(node).await? })
}

fn thread_each<R: Send>(
    nodes: impl Iterator<Item = u32>,
    node: impl Fn(u32) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let node = &node;
        let threads: Vec<_> = nodes.map(|own| scope.spawn(move || node(own))).collect();
        threads.into_iter().map(|thread| thread.join().ok().context("a node panicked")?).collect()
    })
}

fn secret(node: u32) -> [u8; 32] {
    std::array::from_fn(|index| node.to_le_bytes()[index % 4])
}
