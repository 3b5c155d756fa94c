//! A network of 100 to 500 nodes drawn from a seed, with every feature of the format in realistic measure.
//!
//! Small networks never meet what breaks at full size: many duties in trouble at once, heavy tails, timer waves, and
//! one slot's trouble on top of the last one's.

use rand::Rng;
use scenario::{
    Attack, Chain, Fault, FaultKind, Homes, Late, Network, NodeSet, Operators, Phase, Scenario, Sizes, Votes,
    stream,
};

use super::small::Dice;

const SLOT_MS: f64 = 4000.0;
const THIRD_MS: f64 = 1333.0;

/// The large scenario of this seed. It stays within what the promises assume.
pub fn large(seed: u64) -> Scenario {
    let mut dice = Dice(stream(seed, "large scenario", 0));
    let nodes = (100.0 * 5f64.powf(dice.0.random())) as u32;
    let validators = nodes * dice.one_of(&[40, 80, 160, 160]);
    let zipf =
        Sizes::Zipf { exponent: dice.between(0.7, 1.1), max: Some(validators / dice.one_of(&[10, 30])) };
    let mut scenario = Scenario {
        name: format!("large-{seed}"),
        seed,
        slots: dice.0.random_range(4..=6),
        warmup_slots: 2,
        chain: Chain {
            own_values: false,
            validators,
            committees: dice.one_of(&[8, 16, 32, 64, 64]),
            slot_ms: SLOT_MS as u64,
            slots_per_epoch: dice.one_of(&[1, 1, 1, 1, 1, 2]),
            homes: dice.one_of(&[Homes::Operator, Homes::Operator, Homes::Index]),
            stake: Vec::new(),
        },
        operators: Operators {
            unlisted: 0.0,
            stating: None,
            unreachable: 0.0,
            nodes,
            builders: dice.0.random_range(1..=4),
            sizes: dice.one_of(&[
                zipf.clone(),
                zipf,
                Sizes::Tiers(vec![[0.02, 0.3], [0.28, 0.65], [0.7, 0.05]]),
            ]),
            cores: dice.one_of(&[0.3, 0.5, 0.5, 0.8]),
            cores_per_1000_validators: 0.3,
        },
        votes: votes(&mut dice),
        signers: Default::default(),
        network: network(&mut dice),
        protocol: Default::default(),
        phases: Vec::new(),
        sets: Default::default(),
        faults: Vec::new(),
        attacks: Vec::new(),
        expect: Default::default(),
    };
    scenario.phases =
        (0..dice.0.random_range(0..=2)).map(|_| late_block(&mut dice, scenario.slots)).collect();
    add_everyday_faults(&mut dice, &mut scenario);
    // These begin close together, so that they overlap and one heals while another lasts.
    let first = dice.moment(scenario.slots - 1);
    for number in 0..dice.one_of(&[0, 1, 1, 2, 3]) {
        let name = format!("struck{number}");
        scenario.sets.insert(name.clone(), dice.victims(&scenario));
        let at = first + f64::from(number) * dice.between(0.0, 0.7);
        scenario.faults.push(Fault { at, ..dice.fault(NodeSet::Set(name), scenario.slots) });
    }
    if dice.chance(0.25) {
        let hostile = NodeSet::Share(dice.one_of(&[0.02, 0.05, 0.2]));
        scenario.attacks.push(Attack { variant: None, ..dice.attack(hostile, scenario.slots) });
    }
    scenario
}

fn votes(dice: &mut Dice) -> Votes {
    // Validator clients that see no block vote on a timer, just before or after one-third slot.
    let on_timers =
        Late { share: dice.between(0.1, 0.3), release_ms: Some([THIRD_MS - 13.0, THIRD_MS + 170.0]) };
    let stragglers = Late { share: dice.between(0.01, 0.1), release_ms: Some([THIRD_MS, SLOT_MS + 400.0]) };
    Votes {
        release_ms: Some(dice.one_of(&[[200.0, 1200.0], [400.0, 1280.0], [400.0, THIRD_MS], [200.0, 600.0]])),
        late: Some(dice.one_of(&[on_timers, stragglers])),
        absent: dice.one_of(&[0.0, 0.002, 0.005, 0.02]),
        offline: dice.one_of(&[0.0, 0.005, 0.02]),
        heads: dice.one_of(&[None, Some(vec![0.97, 0.03]), Some(vec![0.95, 0.04, 0.01])]),
        unsealed: dice.maybe(0.35),
        unsealed_max: Some(400),
        doubled: dice.maybe(0.1),
        doubled_to_builders: false,
        split_keys: dice.maybe(0.03),
    }
}

/// A slot whose block comes so late that the vote splits, or does not come.
fn late_block(dice: &mut Dice, slots: u64) -> Phase {
    Phase {
        at: dice.0.random_range(0..slots) as f64,
        length: 1.0,
        every: None,
        release_ms: Some([dice.one_of(&[1150.0, 1320.0]), THIRD_MS]),
        late: None,
        absent: None,
        offline: None,
        heads: dice.one_of(&[None, Some(vec![0.6, 0.39, 0.01]), Some(vec![0.5, 0.5])]),
    }
}

fn network(dice: &mut Dice) -> Network {
    let shares: &[f64] = dice.one_of(&[&[0.5, 0.35, 0.15][..], &[0.48, 0.3, 0.17, 0.035, 0.015]]);
    let regions = ["a", "b", "c", "d", "e"].into_iter().zip(shares);
    let (up, down) = dice.one_of(&[(12.0, 25.0), (25.0, 50.0), (25.0, 50.0), (100.0, 100.0)]);
    let mut network = Network {
        regions: regions.clone().map(|(name, share)| (name.to_owned(), *share)).collect(),
        jitter_ms: dice.between(2.0, 20.0),
        loss: dice.one_of(&[0.0, 0.001, 0.003, 0.01]),
        up_mbit_s: Some(up),
        down_mbit_s: Some(down),
        ..Network::default()
    };
    for (near, (a, _)) in regions.clone().enumerate() {
        for (far, (b, _)) in regions.clone().enumerate().skip(near) {
            // The small regions are the far corners.
            let ms =
                if a == b { dice.between(20.0, 60.0) } else { dice.between(80.0, 120.0 + 50.0 * far as f64) };
            network.rtt_ms.insert(format!("{a}-{b}"), ms.round());
        }
    }
    network
}

/// Somebody is always slow, skewed, down or restarting.
fn add_everyday_faults(dice: &mut Dice, scenario: &mut Scenario) {
    let slots = scenario.slots as f64;
    let all_along = |kind, share| Fault::new(kind, 0.0, slots, NodeSet::Share(share));
    let restarting = Fault::new(FaultKind::Crash, dice.moment(2), 1.2, NodeSet::Share(0.005));
    let faults = [
        Fault { factor: Some(1.5), ..all_along(FaultKind::SlowCpu, 0.05) },
        Fault { ms: Some(50.0), ..all_along(FaultKind::SlowDisk, 0.04) },
        Fault { ms: Some(dice.one_of(&[70.0, 240.0])), ..all_along(FaultKind::ClockSkew, 0.05) },
        Fault { ms: Some(dice.one_of(&[-70.0, -240.0])), ..all_along(FaultKind::ClockSkew, 0.05) },
        all_along(FaultKind::PowerLoss, 0.01),
        Fault { every: Some(2.5), ..restarting },
    ];
    scenario.faults.extend(faults.into_iter().filter(|_| dice.chance(0.6)));
}
