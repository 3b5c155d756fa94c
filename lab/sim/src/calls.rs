//! Return paths, in a scenario of an open network: when a node that must call its peers is heard, and answered.
//!
//! The times are the real transport's. Its hellos and credentials are never lost here, and cost no bytes or CPU.

use rustc_hash::FxHashMap;

use super::world::{World, from_plan};
use super::{Address, Micros};

pub(super) const HELLO_EVERY: Micros = 1_000_000;
const RETRY: Micros = 250_000;
pub(super) const AFTER_SENDING: Micros = 4_000_000;
const SLOTS_PER_DIAL: Micros = 2;
/// A NAT remembers for longer.
const LEASE: Micros = 8_000_000;
/// How long a listed node calls a peer that has told it of its new address.
const AFTER_NOTICE: Micros = 60_000_000;

/// One process's calls.
#[derive(Debug, Default)]
pub(super) struct Calls(FxHashMap<Address, Call>);

#[derive(Debug, Default)]
struct Call {
    began: Micros,
    wanted_until: Micros,
    /// The first hello since the path last lapsed. For a listed node that has moved, its welcome.
    opened: Micros,
    /// The first hello out of turn since the last new address.
    hurried: Micros,
}

impl Calls {
    /// A frame is written at `now`. Returns how long it is held, for the cookie that makes a guest known.
    pub(super) fn send(&mut self, world: &World, [own, to]: [Address; 2], now: Micros) -> Micros {
        if let Some(moved) =
            last_move(world, own, now).filter(|_| !must_call(world, own) && !must_call(world, to))
        {
            let call = self.0.entry(to).or_default();
            if call.wanted_until <= now || call.began < moved {
                let is_calling = call.opened <= now && now < call.wanted_until;
                call.opened = if is_calling { now + RETRY + 4 * world.latency(own, to) } else { Micros::MAX };
                (call.began, call.wanted_until) = (now, now + AFTER_NOTICE);
            }
        }
        let Some(call) = self.call(world, [own, to], now, AFTER_SENDING) else { return 0 };
        if Some(call.hurried) < last_move(world, own, now) {
            call.hurried = now + RETRY;
        }
        let known_at = call.began + 2 * world.latency(own, to);
        if world.plan.is_listed(own) { 0 } else { known_at.saturating_sub(now) }
    }

    pub(super) fn dial(&mut self, world: &World, ends: [Address; 2], now: Micros) {
        self.call(world, ends, now, SLOTS_PER_DIAL * world.slot_length());
    }

    /// When the node gets what would arrive at `now` if it were sent to the right address, if ever.
    pub(super) fn arrival(
        &mut self,
        world: &World,
        [own, from]: [Address; 2],
        now: Micros,
    ) -> Option<Micros> {
        if must_call(world, own) {
            return self.hears(world, [own, from], now).then_some(now);
        }
        let Some(moved) = last_move(world, own, now) else { return Some(now) };
        // A peer keeps copies from the node's first frame on, and sends them after its notice and the node's hello.
        let (call, trip) =
            (self.0.get_mut(&from).filter(|it| it.began >= moved)?, 2 * world.latency(own, from));
        (call.began + trip..call.wanted_until).contains(&now).then(|| {
            call.opened = call.opened.min(now + trip);
            now.max(call.opened)
        })
    }

    /// Whether what arrives at `now` was sent to where a node that must call is.
    fn hears(&self, world: &World, [own, from]: [Address; 2], now: Micros) -> bool {
        let moved = last_move(world, own, now);
        if !world.plan.is_listed(from) {
            // Builders that have met call each other.
            return !is_unreachable(world, own);
        }
        let Some(call) = self.0.get(&from).filter(|_| !is_unreachable(world, from)) else { return false };
        let hello = moved.filter(|moved| *moved > call.opened).map_or(call.opened, |moved| {
            let in_turn = call.began + moved.saturating_sub(call.began).next_multiple_of(HELLO_EVERY);
            let in_turn = if in_turn < call.wanted_until { in_turn } else { Micros::MAX };
            if call.hurried >= moved { in_turn.min(call.hurried) } else { in_turn }
        });
        (hello.saturating_add(4 * world.latency(own, from))..call.wanted_until + LEASE - HELLO_EVERY)
            .contains(&now)
    }

    fn call(
        &mut self,
        world: &World,
        [own, to]: [Address; 2],
        now: Micros,
        span: Micros,
    ) -> Option<&mut Call> {
        if !must_call(world, own) || !world.plan.is_listed(to) {
            return None;
        }
        let call = self.0.entry(to).or_insert_with(|| Call { opened: now, ..Call::default() });
        if call.wanted_until + LEASE - HELLO_EVERY <= now {
            call.opened = now;
        }
        if call.wanted_until <= now {
            call.began = now;
        }
        call.wanted_until = call.wanted_until.max(now + span);
        Some(call)
    }
}

fn must_call(world: &World, node: Address) -> bool {
    (!world.plan.is_listed(node) && world.plan.is_open()) || is_unreachable(world, node)
}

fn is_unreachable(world: &World, node: Address) -> bool {
    world.plan.nodes[world.host(node) as usize].unreachable
}

fn last_move(world: &World, node: Address, now: Micros) -> Option<Micros> {
    world.plan.moves_of(world.host(node)).map(from_plan).take_while(|at| *at <= now).last()
}
