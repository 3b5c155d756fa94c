//! Frames that are also sent through a guest, which passes them on within the real transport's share.
//!
//! A copy has both links' bandwidth, loss and delay, and waits for the cookies that a real one waits for.
//! The hellos count against the guest's share, but are never lost.

use std::time::Duration;

use net::{DetourShare, Limits, Quota, Rate, Size, Uplink};
use rustc_hash::FxHashMap;

use super::calls::{AFTER_SENDING, HELLO_EVERY};
use super::world::World;
use super::{Address, Micros};

const HELLO: usize = 80;
/// What a datagram counts as at least, in the strangers' share.
const LEAST_CHARGE: usize = 256;

/// One process's detours.
#[derive(Debug)]
pub(super) struct Detours {
    /// The guest that the core has chosen for each node, and from when frames may leave.
    chosen: FxHashMap<Address, (Address, Micros)>,
    /// The guests whose return paths lead through another, and until when.
    paths: FxHashMap<Address, (Address, Micros)>,
    /// As a guest: from when each node has known us, and until when we call it.
    calls: FxHashMap<Address, (Micros, Micros)>,
    share: DetourShare,
    strangers_pool: Quota,
}

impl Detours {
    pub(super) fn new(world: &World) -> Self {
        let mbit_s = world.plan.scenario.network.up_limit_mbit_s();
        let uplink = mbit_s.map_or(Uplink::megabits(100), |it| Uplink::bits((it * 1e6) as u64));
        let share = DetourShare::new(uplink, Duration::from_micros(world.slot_length()));
        let (chosen, paths, calls, strangers_pool) = Default::default();
        Self { chosen, paths, calls, share, strangers_pool }
    }

    /// A guest must first get a cookie by the new way.
    pub(super) fn choose(
        &mut self,
        world: &World,
        [own, to]: [Address; 2],
        by: Option<Address>,
        now: Micros,
    ) {
        let Some(by) = by else {
            self.chosen.remove(&to);
            return;
        };
        let trip = 2 * (world.latency(own, by) + world.latency(by, to));
        self.chosen.insert(to, (by, now + if world.plan.is_listed(own) { 0 } else { trip }));
    }

    /// The guest that gets a copy of a frame for this peer, and how long the frame is held.
    pub(super) fn way_to(&self, peer: Address, now: Micros) -> Option<(Address, Micros)> {
        let chosen = self.chosen.get(&peer).map(|(by, from)| (*by, from.saturating_sub(now)));
        chosen.or(self.path_to(peer, now).map(|by| (by, 0)))
    }

    /// The guest that is the only way to another.
    pub(super) fn path_to(&self, guest: Address, now: Micros) -> Option<Address> {
        self.paths.get(&guest).filter(|(_, until)| now < *until).map(|it| it.0)
    }

    pub(super) fn heard_guest(&mut self, guest: Address, by: Option<Address>, now: Micros) {
        match by {
            Some(by) => self.paths.insert(guest, (by, now + AFTER_SENDING)),
            None => self.paths.remove(&guest),
        };
    }

    /// As a guest, counts what is sent and the hellos that it causes. Returns how long it waits for its cookie.
    pub(super) fn sent(&mut self, world: &World, [own, to]: [Address; 2], size: Size, now: Micros) -> Micros {
        self.share.charge(size, Duration::from_micros(now));
        if !world.plan.is_listed(to) {
            return 0;
        }
        let (known_at, until) = self.calls.entry(to).or_default();
        let mut hellos = ((now + AFTER_SENDING) / HELLO_EVERY).saturating_sub(now.max(*until) / HELLO_EVERY);
        if *until <= now {
            (*known_at, hellos) = (now + 2 * world.latency(own, to), hellos + 1);
        }
        *until = (now + AFTER_SENDING).max(*until);
        let datagrams = hellos as usize;
        self.share.charge(Size { datagrams, bytes: datagrams * HELLO }, Duration::from_micros(now));
        known_at.saturating_sub(now)
    }

    pub(super) fn may_pass_on(&self, now: Micros) -> bool {
        self.share.has_room(Duration::from_micros(now))
    }

    /// Whether the pool of the strangers' share takes a copy from one of them.
    pub(super) fn may_take_from_stranger(&mut self, size: Size, now: Micros) -> bool {
        let rate = Rate::per_second(u64::from(Limits::default().stranger_bytes_per_second) / 2);
        let cost = size.bytes.max(size.datagrams * LEAST_CHARGE) as u64;
        self.strangers_pool.spend(rate, cost, Duration::from_micros(now))
    }
}
