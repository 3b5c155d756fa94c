//! Nodes that share machines, as those of a devnet do. Only so can a simulation be held against a real run.

use super::Micros;
use super::cpu::Allowance;
use super::node::Node;
use super::world::World;

/// The cores are shared out again this often.
pub(super) const TIME_SLICE: Micros = 1000;

/// Machines that take the place of the scenario's `cores`. Nodes are dealt to them as a devnet deals them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Machines {
    /// How many there are.
    pub count: usize,
    /// The cores of each.
    pub cores: f64,
}

impl Machines {
    /// Gives each busy thread of a machine an equal share of its cores from `now` on.
    pub(super) fn share_out(self, world: &World, nodes: &mut [Node], next_times: &mut [Micros], now: Micros) {
        let machine = |node: &Node| world.machine_of[world.host(node.address) as usize] as usize;
        let mut loads = vec![0.0; self.count];
        nodes.iter().for_each(|node| loads[machine(node)] += node.process.cpu.load());
        for (node, next) in nodes.iter_mut().zip(next_times) {
            let share = self.cores / loads[machine(node)].max(1.0);
            node.process.cpu.advance(now);
            node.process.cpu.allow(Allowance::PerThread(share));
            *next = node.process.cpu.next_done().map_or(*next, |(done, _)| done.min(*next));
        }
    }
}
