//! Which core a simulated node runs: an honest one, an attacker round it, or a made-up identity's.

use std::cell::Cell;

use protocol::column::Column;
use protocol::{Role, Strategy};
use rand::Rng;
use types::{Hash256, NodeId, Spec, ValidatorIndex};

use super::stand_in::Key;
use super::world::World;
use super::{Address, Costs, StandIn};
use adversary::{Keys, Signable};
use baselines::Naive;
use scenario::stream;

/// What a node is told of an uplink that the scenario does not limit.
const UNLIMITED_MBIT_S: f64 = 1000.0;

/// A fresh core for the node's life of this number.
pub(super) fn start(world: &World, address: Address, life: u32) -> Box<dyn Strategy<StandIn>> {
    let (plan, log) = (&world.plan, &world.attack_logs[address as usize]);
    if address as usize >= plan.nodes.len() {
        let host = world.host(address);
        let earlier =
            world.hosts[plan.nodes.len()..address as usize].iter().rev().take_while(|it| **it == host);
        return world.conspiracy.sybil(NodeId(host), earlier.count() as u32, StandInKeys::new(world), log);
    }
    let seed = stream(plan.scenario.seed, "core", u64::from(life) << 32 | u64::from(address)).random();
    if world.options.strategy == check::record::Strategy::Naive {
        return Box::new(Naive::new(seed));
    }
    let role = if !plan.is_listed(address) {
        Role::Builder { region: plan.region_of(address).map(str::to_owned) }
    } else {
        Role::Member(NodeId(address))
    };
    let uplink = plan.scenario.network.up_limit_mbit_s().unwrap_or(UNLIMITED_MBIT_S);
    let core = Box::new(Column::new(role, uplink, seed));
    world.conspiracy.wrap(NodeId(address), core, StandInKeys::new(world), log)
}

thread_local! {
    /// What attackers' signatures would have taken, in microseconds.
    static SIGNING: Cell<f64> = const { Cell::new(0.0) };
}

/// That of this thread, since the last call.
pub(super) fn take_attackers_signing() -> f64 {
    SIGNING.take()
}

struct StandInKeys {
    spec: Spec,
    costs: Costs,
    /// Real attackers keep the last message that they hashed.
    last: Hash256,
}

impl StandInKeys {
    fn new(world: &World) -> Self {
        Self { spec: world.spec.clone(), costs: world.options.costs.clone(), last: Hash256::ZERO }
    }
}

impl Keys<StandIn> for StandInKeys {
    fn sign(&mut self, validators: &[ValidatorIndex], what: Signable<'_>) -> StandIn {
        let root = what.root(&self.spec);
        let hashing =
            if std::mem::replace(&mut self.last, root) == root { 0.0 } else { self.costs.hash_alone };
        SIGNING.set(SIGNING.get() + hashing + self.costs.sign);
        Key::sum(validators.iter().copied()).sign(root)
    }

    fn outside_subgroup(&self) -> StandIn {
        StandIn::OUTSIDE_SUBGROUP
    }
}
