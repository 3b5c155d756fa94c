//! What all simulated nodes share. While they run, only the mailboxes and the library change.

use std::sync::Arc;
use std::time::Duration;

use adversary::{Conspiracy, Log};
use protocol::{Peer, SlotView};
use scenario::{Condition, FaultKind, FaultWindow, Plan, Settings};
use types::{NodeId, Slot, Spec};

use super::agenda::Mailbox;
use super::library::Library;
use super::timetable::Timetable;
use super::{Address, Micros, Options};

/// Nodes are started this long before slot 0, to find each other.
const GENESIS_SECONDS: u64 = 4;
const GENESIS: Micros = GENESIS_SECONDS * 1_000_000;
/// Even loopback takes time, and the threads need some to run apart in.
const LEAST_LATENCY: Micros = 200;
/// What one datagram holds at an MTU of 1,280.
pub(super) const DATAGRAM_PAYLOAD: usize = 1200;

pub(super) struct World {
    pub(super) plan: Plan,
    pub(super) spec: Spec,
    pub(super) settings: Settings,
    pub(super) options: Options,
    pub(super) timetable: Timetable,
    pub(super) mailboxes: Vec<Mailbox>,
    pub(super) library: Library,
    /// By address, the node of the plan on whose machine it runs.
    pub(super) hosts: Vec<u32>,
    /// By node of the plan, which of the shared machines it is on, if there are any.
    machine_of: Vec<u32>,
    pub(super) conspiracy: Arc<Conspiracy>,
    /// By address, what it has sent as an attacker.
    pub(super) attack_logs: Vec<Log>,
    latencies: Vec<Vec<Micros>>,
}

impl World {
    pub(super) fn new(plan: Plan, options: Options) -> Self {
        let spec = plan.spec(GENESIS_SECONDS);
        let conspiracy = Conspiracy::new(&plan, options.strategy, spec.clone());
        let nodes = 0..plan.nodes.len() as u32;
        let sybils = nodes
            .clone()
            .flat_map(|node| std::iter::repeat_n(node, conspiracy.sybils(NodeId(node)) as usize));
        let hosts: Vec<u32> = nodes.chain(sybils).collect();
        let one_way = |round_trip: &Duration| (round_trip.as_micros() as Micros / 2).max(LEAST_LATENCY);
        World {
            latencies: plan.round_trips().iter().map(|row| row.iter().map(one_way).collect()).collect(),
            mailboxes: hosts.iter().map(|_| Mailbox::new()).collect(),
            timetable: Timetable::new(&plan, spec.clone(), options.strategy),
            attack_logs: hosts.iter().map(|_| Log::default()).collect(),
            machine_of: options.machines.map(|machines| plan.deal(machines.count)).unwrap_or_default(),
            conspiracy,
            library: Library::new(),
            settings: plan.scenario.settings(),
            plan,
            spec,
            options,
            hosts,
        }
    }

    pub(super) fn view(&self, slot: Slot) -> Option<&Arc<SlotView>> {
        Some(&self.timetable.slot(slot)?.view)
    }

    /// What sending or receiving this frame costs, at a price for `each` datagram.
    pub(super) fn price_of_frame(&self, each: f64, frame: &[u8]) -> f64 {
        let count = frame.len().div_ceil(DATAGRAM_PAYLOAD).max(1);
        count as f64 * each + frame.len() as f64 * self.options.costs.byte
    }

    /// One way, without jitter.
    pub(super) fn latency(&self, from: Address, to: Address) -> Micros {
        let region = |address| self.plan.nodes[self.host(address) as usize].region;
        self.latencies[region(from)][region(to)]
    }

    /// No node can affect another sooner than this.
    pub(super) fn lookahead(&self) -> Micros {
        self.latencies.iter().flatten().copied().min().unwrap_or(LEAST_LATENCY)
    }

    /// The first moment from `time` on at which no partition loses what `from` sends to `to`.
    pub(super) fn open_from(&self, from: Address, to: Address, time: Micros) -> Micros {
        let since_genesis = time.checked_sub(GENESIS).map(Duration::from_micros);
        since_genesis
            .and_then(|it| self.plan.cut_until(self.host(from), self.host(to), it))
            .map_or(time, from_plan)
    }

    pub(super) fn condition(&self, address: Address, time: Micros) -> Condition {
        to_plan(time).map_or(Condition::HEALTHY, |it| self.plan.condition(self.host(address), it))
    }

    /// The most that this node's clock can be behind around the end of `slot`, up to a slot.
    pub(super) fn lag(&self, address: Address, slot: Slot) -> Micros {
        let near = |fault: &&FaultWindow| {
            fault.to > self.plan.slot_start(slot) && fault.from < self.plan.slot_start(slot + 2)
        };
        let skews = self
            .plan
            .faults_of(self.host(address))
            .filter(|fault| fault.kind == FaultKind::ClockSkew)
            .filter(near);
        skews.map(|fault| (-fault.ms * 1e3) as Micros).sum::<Micros>().min(self.slot_length())
    }

    /// Whether its machine has not yet attacked.
    pub(super) fn is_honest(&self, address: Address, time: Micros) -> bool {
        self.plan.nodes[self.host(address) as usize].hostile_from.is_none_or(|from| time < from_plan(from))
    }

    pub(super) fn host(&self, address: Address) -> u32 {
        self.hosts[address as usize]
    }

    /// Which of the shared machines it is on.
    pub(super) fn machine(&self, address: Address) -> usize {
        self.machine_of[self.host(address) as usize] as usize
    }

    pub(super) fn peer(&self, address: Address) -> Peer {
        let operators = &self.plan.scenario.operators;
        if self.plan.is_listed(address) {
            Peer::Node(NodeId(address))
        } else if address < operators.nodes {
            Peer::Guest(Peer::MEMBERS + address)
        } else if address as usize >= self.plan.nodes.len() || !operators.name_builders() {
            // Nobody names a made-up identity.
            Peer::Guest(Peer::NAMED_GUESTS + address)
        } else {
            Peer::Guest(address)
        }
    }

    pub(super) fn slot_start(&self, slot: Slot) -> Micros {
        from_plan(self.plan.slot_start(slot))
    }

    /// `None` before genesis.
    pub(super) fn slot_at(&self, time: Micros) -> Option<Slot> {
        self.spec.slot_at(Duration::from_micros(time))
    }

    pub(super) fn slot_length(&self) -> Micros {
        self.spec.slot_ms * 1000
    }
}

/// A time of the plan, as true time.
pub(super) fn from_plan(since_genesis: Duration) -> Micros {
    GENESIS + since_genesis.as_micros() as Micros
}

/// A true time as a time of the plan; `None` before genesis.
pub(super) fn to_plan(time: Micros) -> Option<Duration> {
    time.checked_sub(GENESIS).map(Duration::from_micros)
}

pub(super) fn address_of(peer: Peer) -> Address {
    let (Peer::Node(NodeId(address)) | Peer::Guest(address)) = peer;
    address % Peer::NAMED_GUESTS
}
