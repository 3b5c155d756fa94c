//! The scenario's network, as one node's sockets meet it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use node::links::{Io, WrapSocket};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use scenario::stream;
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::setup::Setup;
use crate::shaper::{Route, Shaper};

/// Linux waits for at least this long, on top of the round trip, before it sends a lost packet again.
const LEAST_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// With this many packets behind it, a loss shows in their acknowledgements and needs no timeout.
const FAST_RETRANSMIT_AFTER: usize = 3;

/// Shapes all sockets of node `me`, which share its bandwidth.
pub(super) fn wrap_sockets(setup: Arc<Setup>, me: u32) -> WrapSocket {
    let network = &setup.plan.scenario.network;
    let shaper = Shaper::new(network.up_limit_mbit_s(), network.down_limit_mbit_s());
    Arc::new(move |socket: TcpStream, dialled: Option<SocketAddr>| -> Box<dyn Io> {
        Box::new(match dialled.and_then(|address| setup.ports.node_at(address.port())) {
            Some(peer) => shaper.dialled(socket, Path::new(&setup, me, peer), Path::new(&setup, peer, me)),
            None => shaper.accepted(socket),
        })
    })
}

/// The way from one node to another.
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
