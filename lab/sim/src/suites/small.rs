//! A small scenario drawn from a seed: its network, its votes, its faults and its attacks.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use scenario::{
    Attack, AttackKind, Chain, Fault, FaultKind, Homes, Late, Network, NodeSet, Operators, Scenario, Sizes,
    Votes, stream,
};

const REGIONS: [&str; 3] = ["a", "b", "c"];

/// The small scenario of this seed. It has one to several rows, and stays within what the promises assume.
/// Tests name seeds, so what a seed draws here must never change.
pub fn small(seed: u64) -> Scenario {
    let mut dice = Dice(stream(seed, "random scenario", 0));
    let row_size = dice.one_of(&[8, 12, 16, 16, 24]);
    let nodes =
        if dice.chance(0.1) { dice.0.random_range(1..8) } else { dice.0.random_range(8..=6 * row_size) };
    let slots_per_epoch = dice.one_of(&[1, 1, 1, 1, 2, 4]);
    let chain = Chain {
        own_values: false,
        validators: nodes * dice.0.random_range(1..=40) * slots_per_epoch,
        committees: dice.one_of(&[1, 2, 3, 4, 8]),
        slot_ms: dice.one_of(&[4000, 4000, 4000, 6000]),
        slots_per_epoch: slots_per_epoch.into(),
        homes: dice.one_of(&[Homes::Operator, Homes::Operator, Homes::Index]),
        stake: Vec::new(),
    };
    let tiers = Sizes::Tiers(vec![[0.02, 0.3], [0.28, 0.65], [0.7, 0.05]]);
    let mut scenario = Scenario {
        name: format!("random-{seed}"),
        seed,
        slots: dice.0.random_range(3..=4),
        warmup_slots: 1,
        operators: Operators {
            unlisted: 0.0,
            stating: None,
            unreachable: 0.0,
            nodes,
            builders: dice.0.random_range(0..=2),
            sizes: dice.one_of(&[Sizes::Uniform, tiers, Sizes::Zipf { exponent: 1.0, max: None }]),
            cores: dice.one_of(&[0.2, 0.5, 0.5, 1.0]),
            cores_per_1000_validators: 0.1,
        },
        votes: dice.votes(chain.slot_ms as f64),
        signers: Default::default(),
        network: dice.network(),
        protocol: [("row_size".to_owned(), i64::from(row_size).into())].into_iter().collect(),
        chain,
        phases: Vec::new(),
        sets: Default::default(),
        faults: Vec::new(),
        attacks: Vec::new(),
        expect: Default::default(),
    };
    // Sets are drawn by name, so a fault can be taken out without moving the others.
    for number in 0..dice.0.random_range(0..=3) {
        let name = format!("struck{number}");
        scenario.sets.insert(name.clone(), dice.victims(&scenario));
        scenario.faults.push(dice.fault(NodeSet::Set(name), scenario.slots));
    }
    for _ in 0..dice.one_of(&[0, 0, 1, 1, 2]) {
        scenario.sets.insert("hostile".into(), NodeSet::Share(dice.one_of(&[0.05, 0.1, 0.2])));
        scenario.attacks.push(dice.attack(NodeSet::Set("hostile".into()), scenario.slots));
    }
    scenario
}

pub(super) struct Dice(pub ChaCha8Rng);

impl Dice {
    pub(super) fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).expect("there is a choice").clone()
    }

    pub(super) fn chance(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    /// In hundredths, so that the scenario reads well as a file.
    pub(super) fn between(&mut self, low: f64, high: f64) -> f64 {
        (self.0.random_range(low..=high) * 100.0).round() / 100.0
    }

    /// Zero half of the time.
    pub(super) fn maybe(&mut self, most: f64) -> f64 {
        if self.chance(0.5) { self.between(0.0, most) } else { 0.0 }
    }

    fn votes(&mut self, slot_ms: f64) -> Votes {
        let third = (slot_ms / 3.0).floor();
        Votes {
            release_ms: Some(self.one_of(&[
                [200.0, third - 80.0],
                [0.0, third],
                [third - 30.0, third],
                [600.0, 600.0],
            ])),
            late: Some(Late { share: self.maybe(0.2), release_ms: Some([third, slot_ms + 400.0]) }),
            absent: self.maybe(0.1),
            offline: self.maybe(0.1),
            heads: self.one_of(&[
                None,
                Some(vec![0.9, 0.1]),
                Some(vec![0.5, 0.5]),
                Some(vec![0.4, 0.3, 0.2, 0.1]),
            ]),
            unsealed: self.maybe(0.3),
            unsealed_max: None,
            doubled: self.maybe(0.3),
            doubled_to_builders: false,
            split_keys: self.maybe(0.15),
        }
    }

    fn network(&mut self) -> Network {
        let shares: &[f64] = self.one_of(&[&[1.0][..], &[0.7, 0.3], &[0.5, 0.35, 0.15]]);
        let regions = &REGIONS[..shares.len()];
        let farthest = self.one_of(&[220.0, 220.0, 220.0, 380.0]);
        let mut network = Network {
            regions: regions.iter().map(|name| name.to_string()).zip(shares.iter().copied()).collect(),
            jitter_ms: self.maybe(10.0),
            loss: self.one_of(&[0.0, 0.0, 0.0, 0.002]),
            node_mbit_s: self.one_of(&[None, Some(10.0), Some(25.0), Some(100.0)]),
            ..Network::default()
        };
        for (index, a) in regions.iter().enumerate() {
            for b in &regions[index..] {
                let ms = if a == b { self.between(2.0, 50.0) } else { self.between(50.0, farthest) };
                network.rtt_ms.insert(format!("{a}-{b}"), ms.round());
            }
        }
        network
    }

    pub(super) fn victims(&mut self, scenario: &Scenario) -> NodeSet {
        match self.0.random_range(0..10) {
            0 => NodeSet::Region(self.one_of(&Vec::from_iter(scenario.network.regions.keys().cloned()))),
            1 => NodeSet::Largest(self.0.random_range(1..=3)),
            2 => NodeSet::Builders(true),
            _ => NodeSet::Share(self.one_of(&[0.02, 0.1, 0.1, 0.2, 0.33, 0.5])),
        }
    }

    /// Half of the time at the peak of a slot, where it hurts most.
    pub(super) fn moment(&mut self, slots: u64) -> f64 {
        let slot = self.0.random_range(0..slots - 1) as f64;
        if self.chance(0.5) { self.between(slot + 0.25, slot + 0.42) } else { self.between(slot, slot + 1.0) }
    }

    pub(super) fn fault(&mut self, nodes: NodeSet, slots: u64) -> Fault {
        let kind = if self.chance(0.15) { FaultKind::Partition } else { self.one_of(FaultKind::GENERAL) };
        let mut fault = Fault::new(kind, self.moment(slots), self.between(0.05, 2.0), nodes);
        match kind {
            FaultKind::Partition => fault.one_way = Some(self.chance(0.3)),
            FaultKind::ClockSkew => {
                fault.ms = Some(self.one_of(&[-240.0, -100.0, 100.0, 240.0, -900.0, 900.0]))
            }
            FaultKind::SlowDisk => fault.ms = Some(self.between(10.0, 1000.0).round()),
            FaultKind::SlowCpu => fault.factor = Some(self.one_of(&[2.0, 5.0, 50.0])),
            _ => {}
        }
        fault
    }

    pub(super) fn attack(&mut self, nodes: NodeSet, slots: u64) -> Attack {
        Attack {
            kind: self.one_of(AttackKind::GENERAL),
            variant: Some(scenario::Variant::Plain),
            at: self.moment(slots) - self.one_of(&[0.0, 0.25]),
            length: self.between(0.5, 3.0),
            every: None,
            nodes,
            target: self.one_of(&[None, None, Some(NodeSet::Share(0.1)), Some(NodeSet::Builders(true))]),
            per_second: self.one_of(&[20.0, 100.0, 300.0]),
            k: self.one_of(&[2, 5, 20]),
            knows_followers: false,
        }
    }
}
