//! The traffic of the second design: in each slot a node sends three bursts of 60 to 140 frames, of 150 to 1,200
//! bytes each, to different peers. Each burst leaves at a random moment within its 100 ms, which stands for the
//! spread of the paths' delays. Prints one line of JSON.

use std::collections::HashMap;
use std::net::ToSocketAddrs;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;

use crate::{Setup, Transport, life, thread_each};

/// Times here are Unix microseconds.
const MS: u64 = 1000;
/// Where in a slot the bursts begin.
const WAVES: [u64; 3] = [0, 200 * MS, 400 * MS];
const WAVE: u64 = 100 * MS;
const PROBE_EVERY: u64 = 10 * MS;
const PROBING: u64 = 5000 * MS;
const DOWN: u64 = 2000 * MS;

#[derive(Clone, clap::Parser)]
#[command(args_override_self = true)]
pub struct Options {
    /// Node N runs on host N modulo their number
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    hosts: Vec<String>,
    #[arg(long, default_value_t = 0)]
    host_index: u32,
    #[arg(long, default_value_t = 160)]
    nodes: u32,
    #[arg(long, default_value_t = 13000)]
    base_port: u16,
    /// When the first slot begins, in Unix seconds. Connections are made before
    #[arg(long)]
    start: u64,
    #[arg(long, default_value_t = 5)]
    slots: u64,
    #[arg(long, default_value_t = 2000)]
    slot_ms: u64,
    /// After the slots, host 0's nodes and the others send to each other every 10 ms, and time the first frame
    #[arg(long)]
    probe: bool,
    /// Host 0's nodes are down for the 2 s before that
    #[arg(long)]
    restart: bool,
}

impl Options {
    fn begin(&self) -> u64 {
        self.start * 1000 * MS
    }

    fn end(&self) -> u64 {
        self.begin() + self.slots * self.slot_ms * MS
    }

    fn host_of(&self, node: u32) -> u32 {
        node % self.hosts.len() as u32
    }

    fn probed_by(&self, own: u32) -> impl Iterator<Item = u32> {
        (0..self.nodes)
            .filter(move |&node| self.probe && (self.host_of(node) == 0) != (self.host_of(own) == 0))
    }
}

#[derive(Default)]
struct Figures {
    sent: u64,
    /// With its sender, and by two clocks that may differ.
    delays: Vec<(u32, i64)>,
    cpu: Duration,
    /// For each peer: from the slots' end until its first probe came.
    first_probe: HashMap<u32, u64>,
    /// Frames from before the slots' end that came after it.
    stale: u64,
}

pub fn run<T: Transport>(options: &Options, read_interval: Option<Duration>) -> Result<()> {
    let port = |node| options.base_port + node as u16;
    let address =
        |node| (options.hosts[options.host_of(node) as usize].as_str(), port(node)).to_socket_addrs();
    let roster = (0..options.nodes).map(|node| Ok((node, address(node)?.next().context("no such host")?)));
    let roster: Vec<_> = roster.collect::<Result<_>>()?;
    let here = || (0..options.nodes).filter(|&node| options.host_of(node) == options.host_index);

    let (begin, end) = (options.begin(), options.end());
    let machine = std::thread::spawn(move || {
        let [before, after] = [begin, end].map(|time| (sleep_until(time), idle_time()).1);
        anyhow::Ok((end - begin) as f64 * cores()? - (after? - before?))
    });
    let all = thread_each(here(), |own| {
        let setup = Setup { own, port: port(own), roster: roster.clone(), read_interval };
        if options.restart && options.host_index == 0 {
            life(node::<T>(options.clone(), setup.clone(), end - DOWN))?;
            sleep_until(end);
        }
        life(node::<T>(options.clone(), setup, end + if options.probe { PROBING } else { 500 * MS }))
    })?;

    let mut delays = vec![Vec::new(); options.hosts.len()];
    for &(sender, delay) in all.iter().flat_map(|node| &node.delays) {
        delays[options.host_of(sender) as usize].push(delay);
    }
    let figures = json!({
        "sent": all.iter().map(|node| node.sent).sum::<u64>(),
        "delays_us_by_host": delays,
        "process_us": all.iter().map(|node| node.cpu.as_micros() as u64).sum::<u64>(),
        "machine_us": machine.join().ok().context("the meter panicked")??,
        "probed": here().flat_map(|own| options.probed_by(own)).count(),
        "first_probe_us": all.iter().flat_map(|node| node.first_probe.values()).collect::<Vec<_>>(),
        "stale": all.iter().map(|node| node.stale).sum::<u64>(),
    });
    println!("{figures}");
    Ok(())
}

/// Does what is due between now and `stop`.
async fn node<T: Transport>(options: Options, setup: Setup, stop: u64) -> Result<Figures> {
    let (own, begin, end) = (setup.own, options.begin(), options.end());
    let mut node = Node { transport: T::open(&setup)?, figures: Figures::default(), end };
    let mut rng = SmallRng::seed_from_u64(own.into());
    if now() < begin {
        while now() < begin {
            (0..own).for_each(|peer| node.transport.connect(peer));
            node.run_until(begin.min(now() + 500 * MS)).await?;
        }
        let before = thread_time();
        let waves = (begin..end)
            .step_by((options.slot_ms * MS) as usize)
            .flat_map(|slot| WAVES.map(|wave| slot + wave));
        for wave in waves.filter(|wave| wave + WAVE < stop) {
            node.run_until(wave + rng.random_range(0..WAVE)).await?;
            let others = options.nodes as usize - 1;
            let count = rng.random_range(60..=140).min(others);
            for other in rand::seq::index::sample(&mut rng, others, count) {
                node.send((own + 1 + other as u32) % options.nodes, rng.random_range(150..=1200));
            }
            node.figures.sent += count as u64;
        }
        node.run_until(end.min(stop)).await?;
        node.figures.cpu = thread_time() - before;
    }
    while now() < stop {
        options.probed_by(own).for_each(|peer| node.send(peer, 150));
        node.run_until(stop.min(now() + PROBE_EVERY)).await?;
    }
    Ok(node.figures)
}

struct Node<T> {
    transport: T,
    figures: Figures,
    end: u64,
}

impl<T: Transport> Node<T> {
    fn send(&mut self, peer: u32, length: usize) {
        let mut frame = [0; 1200];
        frame[..8].copy_from_slice(&now().to_be_bytes());
        self.transport.send(peer, &frame[..length]);
    }

    async fn run_until(&mut self, time: u64) -> Result<()> {
        let (figures, end) = (&mut self.figures, self.end);
        let on_frame = |peer, frame: &[u8]| {
            let (sent, now) = (frame.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes)), now());
            if sent >= end {
                figures.first_probe.entry(peer).or_insert(now.saturating_sub(end));
            } else {
                figures.delays.push((peer, now as i64 - sent as i64));
                figures.stale += u64::from(now > end);
            }
        };
        self.transport
            .run_until(Instant::now() + Duration::from_micros(time.saturating_sub(now())), on_frame)
            .await
    }
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn sleep_until(time: u64) {
    std::thread::sleep(Duration::from_micros(time.saturating_sub(now())));
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Of all cores, in microseconds. The kernel times idleness exactly, and only samples the rest.
fn idle_time() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/stat")?;
    let idle_and_iowait = stat.split_whitespace().skip(4).take(2).map(str::parse::<f64>);
    Ok(idle_and_iowait.sum::<Result<f64, _>>()? * 1e6 / rustix::param::clock_ticks_per_second() as f64)
}

fn cores() -> Result<f64> {
    Ok(std::fs::read_to_string("/proc/stat")?.lines().skip(1).filter(|line| line.starts_with("cpu")).count()
        as f64)
}
