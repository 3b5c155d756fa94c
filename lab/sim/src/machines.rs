//! Nodes that share machines, as those of a devnet do. Only so can a simulation be held against a real run.

use std::hash::BuildHasher;

use protocol::Claim;
use rustc_hash::FxBuildHasher;

use super::cpu::{Allowance, Thread};
use super::node::Node;
use super::options::Machines;
use super::usage::Work;
use super::world::World;
use super::{Address, Micros, StandIn};

/// The cores are shared out again this often.
pub(super) const TIME_SLICE: Micros = 1000;
/// A busy thread stays on one core for about this long.
const SAME_CORE: Micros = 200_000;

impl Machines {
    /// Gives each busy thread of a machine a share of its cores from `now` on.
    pub(super) fn share_out(self, world: &World, nodes: &mut [Node], next_times: &mut [Micros], now: Micros) {
        let machine = |node: &Node| world.machine_of[world.host(node.address) as usize] as usize;
        let mut loads = vec![0.0; self.count];
        nodes.iter().for_each(|node| loads[machine(node)] += node.process.cpu.load());
        for (node, next) in nodes.iter_mut().zip(next_times) {
            let equal = self.cores / loads[machine(node)].max(1.0);
            // While there is a core for everyone, nobody queues.
            let unfairness = if equal < 1.0 { world.options.costs.unfairness } else { 0.0 };
            let share = equal * (1.0 + unfairness * luck(node.address, now));
            // Two "cores" are often halves of one, and this is the chance that the other half is busy.
            let busy = (loads[machine(node)] / self.cores).min(1.0);
            node.observer.usage.crowding = busy * world.options.costs.crowding;
            node.process.cpu.advance(now);
            node.process.cpu.allow(Allowance::PerThread(share));
            *next = node.process.cpu.next_done().map_or(*next, |(done, _)| done.min(*next));
        }
    }
}

/// From -1 to 1: how a node fares in the queue of the core that it is on just now.
fn luck(node: Address, now: Micros) -> f64 {
    let hash = FxBuildHasher.hash_one(FxBuildHasher.hash_one((node, now / SAME_CORE)));
    hash as f64 / u64::MAX as f64 * 2.0 - 1.0
}

impl Node {
    pub(super) fn charge_recording(&mut self, world: &World, claims: &[Claim<StandIn>]) {
        if world.options.machines.is_some() {
            let signatures = |claim: &Claim<_>| claim.vote.iter().count() + 2 * claim.seal.iter().count();
            let count: usize = claims.iter().map(signatures).sum();
            let micros = count as f64 * world.options.costs.recording;
            let work = self.observer.usage.worked(Work::Recording, count, micros);
            self.process.cpu.start(Thread::Recorder, work);
        }
    }

    /// For work that takes the machine's cores, but is no part of the node's CPU time.
    pub(super) fn charge_outside(&mut self, world: &World, micros: f64) {
        if world.options.machines.is_some() {
            self.process.cpu.start(Thread::Outside, micros);
        }
    }
}

#[cfg(test)]
mod tests {
    use scenario::Scenario;

    use super::*;
    use crate::{Costs, Options, simulate};

    const SMALL: &str = r#"
        name = "small"
        slots = 1
        warmup_slots = 1
        chain = { validators = 400, committees = 4 }
        operators = { nodes = 16 }
        votes = { release_ms = [1000, 1001] }
    "#;

    const NOT_SHARED: &str = "crowding = 0\nrecording = 0\noutside = 0\nunfairness = 0";

    #[test]
    fn the_prices_of_shared_machines_count_on_them_and_nowhere_else() {
        let run = |machines, price: &str| {
            let costs = Costs::default().with(NOT_SHARED).unwrap().with(price).unwrap();
            let options = Options { machines, costs, ..Options::default() };
            simulate(Scenario::parse(SMALL).unwrap(), options, |_| {}).report.to_json()
        };
        let shared = Some(Machines { count: 2, cores: 1.0 });
        let (plain_alone, plain_shared) = (run(None, ""), run(shared, ""));
        for price in ["crowding = 0.5", "recording = 30", "outside = 200", "unfairness = 0.7"] {
            assert!(run(None, price) == plain_alone, "{price}");
            assert!(run(shared, price) != plain_shared, "{price}");
        }
    }
}
