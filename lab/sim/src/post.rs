//! What travels between nodes, and how long it takes.

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use scenario::stream;

use super::world::World;
use super::{Address, Micros};

const PACKET: usize = 1448;
/// What a packet's headers are charged. They take bandwidth but are not written to a socket.
const PACKET_HEADERS: usize = 52;

/// One node's connection to the world.
#[derive(Debug)]
pub(super) struct Interface {
    address: Address,
    rng: ChaCha8Rng,
    up_free: f64,
    down_free: f64,
    /// Those sent, until a shared machine takes the count.
    pub(super) packets: usize,
}

impl Interface {
    pub(super) fn new(address: Address, seed: u64) -> Self {
        Interface {
            address,
            rng: stream(seed, "interface", address.into()),
            up_free: 0.0,
            down_free: 0.0,
            packets: 0,
        }
    }

    /// How long what was written before `now` will still keep the uplink busy.
    pub(super) fn backlog(&self, now: Micros) -> Micros {
        (self.up_free as Micros).saturating_sub(now)
    }

    /// When `len` bytes that are written at `now` reach the downlink of `to`; never if one of their `packets` is lost.
    pub(super) fn transmit(
        &mut self,
        world: &World,
        to: Address,
        now: Micros,
        len: usize,
        packets: usize,
    ) -> Option<Micros> {
        self.packets += packets;
        let delay = self.depart(world, to, now, len);
        let sent = self.up_free.ceil() as Micros;
        let is_open = |at| world.open_from(self.address, to, at) == at;
        let all_arrive = (1.0 - world.plan.scenario.network.loss).powi(packets as i32);
        (is_open(sent) && is_open(sent + delay) && self.rng.random_bool(all_arrive)).then_some(sent + delay)
    }

    /// Queues `len` bytes on the uplink, and draws how long they will then be on their way.
    fn depart(&mut self, world: &World, to: Address, now: Micros, len: usize) -> Micros {
        let network = &world.plan.scenario.network;
        self.up_free = self.up_free.max(now as f64) + transfer_time(len, network.up_limit_mbit_s());
        let transit = if world.options.machines.is_some() { world.options.costs.transit } else { 0.0 };
        let luck = self.rng.random::<f64>();
        // The scenario gives the jitter of a round trip.
        let jitter = luck * network.jitter_ms * 1e3 / 2.0;
        world.latency(self.address, to) + (jitter + luck * 2.0 * transit) as Micros
    }

    pub(super) fn downlink_backlog(&self, now: Micros) -> Micros {
        (self.down_free as Micros).saturating_sub(now)
    }

    /// When `len` bytes have passed the downlink, behind all that came before.
    pub(super) fn receive(&mut self, world: &World, now: Micros, len: usize) -> Micros {
        let alone = transfer_time(len, world.plan.scenario.network.down_limit_mbit_s());
        self.down_free = self.down_free.max(now as f64) + alone;
        self.down_free as Micros
    }
}

fn transfer_time(len: usize, mbit_s: Option<f64>) -> f64 {
    mbit_s.map_or(0.0, |mbit_s| ((len + len.div_ceil(PACKET) * PACKET_HEADERS) * 8) as f64 / mbit_s)
}
