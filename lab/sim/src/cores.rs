//! Which core a simulated node runs: an honest one, an attacker round it, or a made-up identity's.

use protocol::column::Column;
use protocol::{Role, Strategy};
use rand::Rng;
use types::{NodeId, Spec, ValidatorIndex};

use super::stand_in::Key;
use super::world::World;
use super::{Address, StandIn};
use adversary::{Keys, Signable};
use baselines::Naive;
use scenario::stream;

/// What a node is told of an uplink that the scenario does not limit.
const UNLIMITED_MBIT_S: f64 = 1000.0;

/// A fresh core for the node's life of this number.
pub(super) fn start(world: &World, address: Address, life: u32) -> Box<dyn Strategy<StandIn>> {
    let (plan, log) = (&world.plan, &world.attack_logs[address as usize]);
    let Some(node) = plan.nodes.get(address as usize) else {
        let host = world.host(address);
        let earlier =
            world.hosts[plan.nodes.len()..address as usize].iter().rev().take_while(|it| **it == host);
        return world.conspiracy.sybil(
            NodeId(host),
            earlier.count() as u32,
            StandInKeys(world.spec.clone()),
            log,
        );
    };
    let seed = stream(plan.scenario.seed, "core", u64::from(life) << 32 | u64::from(address)).random();
    if world.options.strategy == check::record::Strategy::Naive {
        return Box::new(Naive::new(seed));
    }
    let role = if node.builder {
        Role::Builder { region: plan.region_of(address).map(str::to_owned) }
    } else {
        Role::Member(NodeId(address))
    };
    let uplink = plan.scenario.network.up_limit_mbit_s().unwrap_or(UNLIMITED_MBIT_S);
    let core = Box::new(Column::new(role, uplink, seed));
    world.conspiracy.wrap(NodeId(address), core, StandInKeys(world.spec.clone()), log)
}

struct StandInKeys(Spec);

impl Keys<StandIn> for StandInKeys {
    fn sign(&mut self, validators: &[ValidatorIndex], what: Signable<'_>) -> StandIn {
        Key::sum(validators.iter().copied()).sign(what.root(&self.0))
    }

    fn outside_subgroup(&self) -> StandIn {
        StandIn::OUTSIDE_SUBGROUP
    }
}
