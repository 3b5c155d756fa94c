//! What frames cost on the node's real transport, over loopback: a hub sends bursts, and each spoke wakes for one frame.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, ensure};
use node::datagrams::{self, Datagrams};
use node::identity::{self, Identity};
use node::{Contact, Transport};
use protocol::{Input, Peer};
use rustix::time::ClockId;
use sim::Costs;
use tokio::time::{Instant, timeout_at};
use types::NodeId;

use crate::clock::used;

const HUB: NodeId = NodeId(0);
const SPOKES: u32 = 24;
const BURSTS: u32 = 100;
const BURST_EVERY: Duration = Duration::from_millis(15);
/// Each phase has this long, from a common start.
const PHASE: Duration = Duration::from_secs(2);
/// The frames of each phase but the first, in which the peers meet. In the second, the hub only wakes.
/// The simulator charges for each datagram, so both sizes must fit in one.
const FRAMES: Frames = [None, Some(300), Some(1200)];

type Frames = [Option<usize>; 3];

pub(crate) fn measure(costs: &mut Costs) -> anyhow::Result<()> {
    let nodes = NodeId::all(SPOKES + 1);
    // All are held at once, or the kernel may give one port out twice.
    let free = nodes.clone().map(|_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)));
    let free = free.collect::<Result<Vec<_>, _>>()?;
    let addresses = free.into_iter().map(|port| port.local_addr()).collect::<Result<Vec<_>, _>>()?;
    let start = Instant::now() + PHASE / 4;
    let run = |me: NodeId| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let contact = |node: NodeId| Contact {
                node,
                identity: identity::peer_id(&key(node)),
                address: addresses[node.index()].to_string(),
                family: None,
            };
            let mut links = open(me, addresses[me.index()])?;
            links.set_roster(nodes.clone().map(contact).collect());
            // A task, as the node's driver is.
            tokio::spawn(take_part(me, links, FRAMES, start)).await?
        })
    };
    let phases = std::thread::scope(|scope| {
        let threads: Vec<_> = nodes.clone().map(|me| scope.spawn(move || run(me))).collect();
        threads
            .into_iter()
            .map(|it| it.join().ok().context("a thread panicked")?)
            .collect::<anyhow::Result<Vec<_>>>()
    })?;

    let (hub, spokes) = (&phases[0], &phases[1..]);
    let spoke = |phase: usize| spokes.iter().map(|it| it[phase]).sum::<f64>() / f64::from(SPOKES * BURSTS);
    let sent = |phase: usize| (hub[phase] - hub[1]) / f64::from(SPOKES * BURSTS);
    costs.wake = wake()?;
    let more_bytes = FRAMES[2].zip(FRAMES[1]).map_or(1, |(large, small)| large - small) as f64;
    costs.byte = ((sent(3) - sent(2) + spoke(3) - spoke(2)) / 2.0 / more_bytes).max(0.0);
    costs.send = sent(2) - 300.0 * costs.byte;
    costs.receive = (spoke(2) - costs.wake - 300.0 * costs.byte).max(0.0);
    Ok(())
}

fn open(me: NodeId, address: SocketAddr) -> anyhow::Result<Box<dyn Transport>> {
    let mut setup = datagrams::Setup::new(&key(me), net::Constants::new([("name", "costs")])?, PHASE);
    (setup.listen, setup.config.inbound_port) = (address, true);
    setup.config.uplink = net::Uplink::megabits(1000);
    Ok(Box::new(Datagrams::new(setup)?))
}

/// What it costs a runtime to be woken by another thread, as the checker wakes the network's.
fn wake() -> anyhow::Result<f64> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (poke, mut pokes) = tokio::sync::mpsc::unbounded_channel();
    std::thread::spawn(move || {
        (0..BURSTS).try_for_each(|_| {
            std::thread::sleep(BURST_EVERY);
            poke.send(())
        })
    });
    let start = used(ClockId::ThreadCPUTime);
    runtime.block_on(async { while pokes.recv().await.is_some() {} });
    Ok((used(ClockId::ThreadCPUTime) - start) / f64::from(BURSTS))
}

fn key(node: NodeId) -> Identity {
    identity::from_secret([node.0 as u8; 32])
}

/// Returns the CPU time of each phase.
async fn take_part(
    me: NodeId,
    mut links: Box<dyn Transport>,
    sizes: Frames,
    start: Instant,
) -> anyhow::Result<Vec<f64>> {
    let spokes = || NodeId::all(SPOKES + 1).filter(|node| me == HUB && *node != HUB);
    receive(&mut links, start).await;
    let mut marks = vec![used(ClockId::ThreadCPUTime)];
    spokes().for_each(|spoke| links.dial(spoke));
    receive(&mut links, start + PHASE).await;
    marks.push(used(ClockId::ThreadCPUTime));
    for (phase, bytes) in (1..).zip(sizes) {
        for burst in (1..=BURSTS).filter(|_| me == HUB) {
            receive(&mut links, start + PHASE * phase + BURST_EVERY * burst).await;
            if let Some(frame) = bytes.map(|bytes| vec![0; bytes]) {
                spokes().for_each(|spoke| links.send(Peer::Node(spoke), &frame));
            }
        }
        let frames = receive(&mut links, start + PHASE * (phase + 1)).await;
        ensure!(me == HUB || bytes.is_none() || frames == BURSTS, "frames were late: is the machine quiet?");
        marks.push(used(ClockId::ThreadCPUTime));
    }
    Ok(marks.windows(2).map(|pair| pair[1] - pair[0]).collect())
}

/// Returns how many frames came.
async fn receive(links: &mut Box<dyn Transport>, until: Instant) -> u32 {
    let mut frames = 0;
    while let Ok(input) = timeout_at(until, links.next_input()).await {
        frames += u32::from(matches!(input, Input::Frame(..)));
    }
    frames
}
