//! The scenario's network, as one node's sockets meet it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use baselines::links::{Io, WrapSocket};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use scenario::stream;
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::setup::Setup;
use crate::shaper::{Route, Shaper};
use crate::transports::Shaping;
use crate::wan::{Paths, Wan};

/// Linux waits for at least this long, on top of the round trip, before it sends a lost packet again.
const LEAST_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// With this many packets behind it, a loss shows in their acknowledgements and needs no timeout.
const FAST_RETRANSMIT_AFTER: usize = 3;

/// Shapes all sockets of node `me`, which share its bandwidth.
pub(super) fn shape(setup: &Arc<Setup>, me: u32) -> anyhow::Result<Shaping> {
    if !setup.sends_datagrams() {
        return Ok(Shaping::Links(wrap_sockets(setup.clone(), me)));
    }
    let (network, draws) =
        (&setup.plan.scenario.network, stream(setup.plan.scenario.seed, "paths", me.into()));
    let paths = PathsFrom { setup: setup.clone(), me, draws };
    Ok(Shaping::Datagrams(Wan::start(paths, network.up_limit_mbit_s(), network.down_limit_mbit_s())?))
}

/// The ways that one node's datagrams take. The way to a stranger, who has no place in the plan, is not shaped.
struct PathsFrom {
    setup: Arc<Setup>,
    me: u32,
    draws: ChaCha8Rng,
}

impl Paths for PathsFrom {
    fn delay(&mut self, to: SocketAddr) -> Duration {
        let (plan, Some(to)) = (&self.setup.plan, self.setup.ports.node_at(to.port())) else {
            return Duration::ZERO;
        };
        let jitter =
            Duration::from_secs_f64(plan.scenario.network.jitter_ms * self.draws.random::<f64>() / 1e3);
        (plan.round_trip(self.me, to) + jitter) / 2
    }

    fn loses(&mut self, to: SocketAddr, leaves: std::time::Instant, arrives: std::time::Instant) -> bool {
        let (plan, Some(to)) = (&self.setup.plan, self.setup.ports.node_at(to.port())) else { return false };
        let is_cut = |at: std::time::Instant| {
            let time = at.checked_duration_since(self.setup.clock.origin().into_std());
            time.and_then(|time| plan.cut_until(self.me, to, time)).is_some()
        };
        is_cut(leaves) || is_cut(arrives) || self.draws.random_bool(plan.scenario.network.loss)
    }
}

fn wrap_sockets(setup: Arc<Setup>, me: u32) -> WrapSocket {
    let network = &setup.plan.scenario.network;
    let shaper = Shaper::new(network.up_limit_mbit_s(), network.down_limit_mbit_s());
    Arc::new(move |socket: TcpStream, dialled: Option<SocketAddr>| -> Box<dyn Io> {
        Box::new(match dialled.and_then(|address| setup.ports.node_at(address.port())) {
            Some(peer) => shaper.dialled(socket, Path::new(&setup, me, peer), Path::new(&setup, peer, me)),
            None => shaper.accepted(socket),
        })
    })
}

/// The way that a link takes from one node to another.
struct Path {
    setup: Arc<Setup>,
    from: u32,
    to: u32,
    draws: ChaCha8Rng,
}

impl Path {
    fn new(setup: &Arc<Setup>, from: u32, to: u32) -> Self {
        let draws = stream(setup.plan.scenario.seed, "path", u64::from(from) << 32 | u64::from(to));
        Self { setup: setup.clone(), from, to, draws }
    }
}

impl Route for Path {
    fn delay(&mut self, packets: usize) -> Duration {
        let network = &self.setup.plan.scenario.network;
        let round_trip = self.setup.plan.round_trip(self.from, self.to);
        let jitter = Duration::from_secs_f64(network.jitter_ms * self.draws.random::<f64>() / 1e3);
        let mut resending = Duration::ZERO;
        for behind in (0..packets).filter(|_| network.loss > 0.0) {
            if self.draws.random_bool(network.loss) {
                let timeout = LEAST_RETRANSMISSION_TIMEOUT * u32::from(behind < FAST_RETRANSMIT_AFTER);
                resending = resending.max(round_trip + timeout);
            }
        }
        (round_trip + jitter) / 2 + resending
    }

    fn cut_until(&self, at: Instant) -> Option<Instant> {
        let plan = &self.setup.plan;
        if !plan.faults.iter().any(|fault| fault.cuts(self.from, self.to)) {
            return None;
        }
        let time = at.checked_duration_since(self.setup.clock.origin())?;
        Some(self.setup.clock.origin() + plan.cut_until(self.from, self.to, time)?)
    }
}
