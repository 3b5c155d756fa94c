//! Nodes that share machines, as those of a devnet do. Only so can a simulation be held against a real run.

use std::hash::BuildHasher;

use protocol::Claim;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxBuildHasher;
use scenario::stream;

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
/// Packets come before the nodes' threads, but leave them a little, so that every job has an end.
const MOST_FOR_PACKETS: f64 = 0.9;
/// The most that a real host was seen to lose.
const MOST_STOLEN: f64 = 0.6;

/// What the engine keeps of a node between windows, so that it need not touch one that is idle.
#[derive(Clone, Copy, Default)]
pub(super) struct Outlook {
    /// When something will next happen to it.
    pub(super) next: Micros,
    /// On shared machines: the weight of its busy threads, and the work that its packets have made since the last slice.
    pub(super) load: f64,
    packet_work: f64,
}

/// The shared machines, as they stand in one time slice.
pub(super) struct Sharing {
    cores: f64,
    machines: Vec<Machine>,
    rng: ChaCha8Rng,
    now: Micros,
}

#[derive(Default)]
struct Machine {
    /// The share by which all work takes longer here than on an average machine.
    slowness: f64,
    /// The share of time in which the hypervisor has its cores, whether it has them now, and when that may next change.
    stolen: f64,
    is_stalled: bool,
    spell_ends: Micros,
    load: f64,
    /// The microseconds of work on packets that it has yet to do, and the cores that this takes just now.
    backlog: f64,
    taken: f64,
}

impl Sharing {
    pub(super) fn new(world: &World, Machines { count, cores }: Machines) -> Self {
        let mut rng = stream(world.plan.scenario.seed, "machines", 0);
        let machine = |_| {
            let place = rng.random::<f64>() - rng.random::<f64>();
            // Most real hosts lose a little and a few lose much, as in this sum of two exponentials.
            let stolen = (world.options.costs.stolen * (exponential(&mut rng) + exponential(&mut rng)) / 2.0)
                .min(MOST_STOLEN);
            Machine { slowness: world.options.costs.spread * place, stolen, ..Machine::default() }
        };
        Sharing { cores, machines: (0..count).map(machine).collect(), rng, now: 0 }
    }

    /// Begins a slice at `now`.
    pub(super) fn begin(&mut self, world: &World, outlooks: &mut [Outlook], now: Micros) {
        let passed = (now - std::mem::replace(&mut self.now, now)) as f64;
        for machine in &mut self.machines {
            (machine.load, machine.backlog) = (0.0, (machine.backlog - passed * machine.taken).max(0.0));
        }
        for (address, outlook) in (0..).zip(outlooks).filter(|(_, it)| it.load + it.packet_work > 0.0) {
            let machine = &mut self.machines[world.machine(address)];
            machine.load += outlook.load;
            machine.backlog += std::mem::take(&mut outlook.packet_work);
        }
        for machine in &mut self.machines {
            machine.taken = (machine.backlog / TIME_SLICE as f64).min(self.cores * MOST_FOR_PACKETS);
            if machine.stolen > 0.0 && machine.spell_ends <= now {
                machine.is_stalled = self.rng.random_bool(machine.stolen);
                machine.spell_ends =
                    now.saturating_add((world.options.costs.stall * exponential(&mut self.rng)) as Micros);
            }
        }
    }

    /// Gives each of a node's busy threads a share of its machine's cores, and runs it up to the slice's `end`.
    pub(super) fn run(&self, world: &World, node: &mut Node, outlook: &mut Outlook, end: Micros) {
        let (costs, machine) = (&world.options.costs, &self.machines[world.machine(node.address)]);
        let equal = (self.cores - machine.taken) / machine.load.max(1.0);
        // While there is a core for everyone, nobody queues.
        let unfairness = if equal < 1.0 { costs.unfairness } else { 0.0 };
        let share = equal * (1.0 + unfairness * luck(node.address, self.now));
        // Two "cores" are often halves of one, and this is the chance that the other half is busy.
        let busy = ((machine.load + machine.taken) / self.cores).min(1.0);
        (node.observer.usage.crowding, node.observer.usage.slowness) =
            (busy * costs.crowding, machine.slowness);
        node.process.cpu.advance(self.now);
        node.process.cpu.allow(Allowance::PerThread(share), machine.is_stalled);
        outlook.next = node.process.cpu.next_done().map_or(outlook.next, |(done, _)| done.min(outlook.next));
        if outlook.next < end {
            let next = node.run(world, end);
            let packet_work = std::mem::take(&mut node.interface.packets) as f64 * costs.packet;
            *outlook = Outlook { next, load: node.process.cpu.load(), packet_work };
        }
        if machine.is_stalled && outlook.load > 0.0 {
            outlook.next = outlook.next.min(machine.spell_ends.max(end));
        }
    }
}

/// With a mean of 1.
fn exponential(rng: &mut ChaCha8Rng) -> f64 {
    -(1.0 - rng.random::<f64>()).ln()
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
    fn the_read_interval_saves_wakeups_and_cold_caches_and_upkeep_cost_time() {
        let run = |price: &str| {
            let costs = Costs::named("busy-box").unwrap().with(price).unwrap();
            let options = Options { costs, ..Options::default() };
            simulate(Scenario::parse(SMALL).unwrap(), options, |_| {}).usage
        };
        let all = run("");
        assert!(all.count(Work::Wakeups) < run("read_interval = 0").count(Work::Wakeups));
        for price in ["cold = 1500", "cold_send = 1500", "upkeep = 50000"] {
            assert!(run(price).cost(0).cpu_us > all.cost(0).cpu_us.map(|it| it * 5 / 4), "{price}");
        }
    }

    #[test]
    fn the_prices_of_shared_machines_count_on_them_and_nowhere_else() {
        let run = |machines, price: &str| {
            let costs = Costs::default().with(NOT_SHARED).unwrap().with(price).unwrap();
            let options = Options { machines, costs, ..Options::default() };
            simulate(Scenario::parse(SMALL).unwrap(), options, |_| {}).report.to_json()
        };
        let shared = Some(Machines { count: 2, cores: 1.0 });
        let (plain_alone, plain_shared) = (run(None, ""), run(shared, ""));
        for price in [
            "crowding = 0.5",
            "recording = 30",
            "outside = 200",
            "unfairness = 0.7",
            "packet = 200",
            "spread = 0.3",
            "stolen = 0.2\nstall = 20000",
            "transit = 10000",
        ] {
            assert!(run(None, price) == plain_alone, "{price}");
            assert!(run(shared, price) != plain_shared, "{price}");
        }
    }
}
