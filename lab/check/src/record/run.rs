//! What a run is meant to be. It follows from the scenario and the seed, so it is the same on every host.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Bytes, Micros, NodeId, Root, Runs, Slot, ValueName};

/// The description of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The scenario's name.
    pub scenario: String,
    /// How votes travel.
    pub strategy: Strategy,
    /// What carries them between nodes.
    #[serde(default)]
    pub transport: Transport,
    /// Real processes or a simulation.
    pub mode: Mode,
    /// The seed of every draw.
    pub seed: u64,
    /// The chain's constants and registry.
    pub chain: Chain,
    /// The first slot of the warm-up, which is not scored for delivery.
    pub first_slot: Slot,
    /// How many slots the warm-up has.
    pub warmup_slots: u64,
    /// How many scored slots follow it.
    pub slots: u64,
    /// Operators and builders; a node's id is its place here.
    pub nodes: Vec<Node>,
    /// The grid's public ranking; `None` under the other strategies.
    pub grid: Option<Grid>,
    /// The scenario's faults, with repeats spelled out.
    pub faults: Vec<Fault>,
    /// The scenario's attacks, with repeats spelled out.
    pub attacks: Vec<Attack>,
    /// Upper limits on figures of the report, by path: `"settle_ms.p99"`.
    pub expect: BTreeMap<String, f64>,
    /// The hosts' names, in order; empty on one machine.
    pub hosts: Vec<String>,
    /// Anything that the report should say, such as scenario keys that this mode cannot honour.
    pub notes: Vec<String>,
}

/// How votes travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Strategy {
    /// Subtree-aligned merging.
    Grid,
    /// Singles and batches gossiped to everyone.
    Flat,
    /// Subnets and aggregators, as in Ethereum.
    Subnets,
    /// Everyone merges whatever it holds and gossips the sum.
    Naive,
}

/// What carries messages between nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    /// Reliable connections, which lose a message only by closing.
    #[default]
    Connections,
    /// Datagrams, which may be lost. Any node can send to any other that it can reach.
    Datagrams,
}

/// Real processes or a simulation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Mode {
    /// Real processes, sockets, disks and signatures.
    Processes,
    /// Virtual time and stand-in signatures.
    Simulation,
}

/// The chain's constants and registry. Validators `0..validators` are all active, with the interop keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// When slot 0 begins.
    pub genesis: Micros,
    /// The length of a slot.
    pub slot_ms: u64,
    /// Every validator votes once in this many slots.
    pub slots_per_epoch: u64,
    /// Committees in each slot.
    pub committees: u32,
    /// How many validators there are.
    pub validators: u32,
    /// The SSZ limit of a batch's `aggregation_bits`.
    pub bitlist_limit: u64,
    /// Part of every signing domain.
    pub fork_version: Bytes<4>,
    /// Part of every signing domain.
    pub genesis_validators_root: Root,
    /// What orders the seats. Validators in no entry have home 0 and operator 0.
    pub registry: Vec<Registered>,
    /// Validators, and the stake of each. Those in no entry have 1.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stake: Vec<(Runs, u64)>,
}

/// Validators with one home and one operator. Seats are sorted by home, operator, then validator index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registered {
    /// Their indices.
    pub validators: Runs,
    /// Their home row; 0 where the strategy has no subtrees.
    pub home: u32,
    /// Their operator's rank in the order of seats. Those of whom the *chain* records none have the lowest.
    pub operator: u32,
}

/// One node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// A builder is not on the roster and has no validators.
    pub builder: bool,
    /// An operator that is not on the roster. It is owed all that any other is.
    #[serde(default)]
    pub unlisted: bool,
    /// Its region's name.
    pub region: String,
    /// Its host's place in [`Run::hosts`].
    pub host: u32,
    /// The validators whose keys its signer holds. A key may be in two signers.
    pub validators: Runs,
    /// Those of each of its signers, if it has several. Each starts, and bars slots, in its own time.
    #[serde(default)]
    pub signers: Vec<Runs>,
    /// The cores that the scenario gives it.
    pub cores: f64,
    /// Whether the scenario's settings put it below the minimum all along. Faults are judged apart.
    pub below_minimum: bool,
    /// The most that its protocol lets it spend, if the protocol says.
    #[serde(default)]
    pub ceiling: Option<Ceiling>,
    /// The most bytes of memory that it may have to itself, if that is stated.
    #[serde(default)]
    pub memory_ceiling: Option<u64>,
}

/// The most that one life of an honest node spends in a slot, whatever others do. The units are those of
/// [`Cost`](super::Cost).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of a cost")]
pub struct Ceiling {
    pub bytes_sent: u64,
    pub frames_sent: u64,
    pub signatures_checked: u64,
}

/// The grid's public ranking and documented quotas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    /// Each row's roster nodes, in order. Committee `c`'s mergers are the `mergers` members from position
    /// `mergers * (c % columns)`, cyclically.
    pub rows: Vec<Vec<NodeId>>,
    /// Mergers for each committee in each row.
    pub mergers: u32,
    /// Columns.
    pub columns: u32,
    /// The most unasked merges that a node takes for each peer and duty.
    pub merges_per_link: u32,
    /// A request lets the peer send so many answers, and one more for each wanted seat.
    pub answers_per_request: u32,
    /// The most seats that count in that, unless the asker is a merger of the committee.
    pub seats_per_request: u32,
}

/// One fault on some nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What is done to them.
    pub kind: FaultKind,
    /// To whom.
    pub nodes: Vec<NodeId>,
    /// When it begins.
    pub from: Micros,
    /// When it ends.
    pub until: Micros,
    /// Whether a script did it, which may also have replaced their disks.
    #[serde(default)]
    pub from_outside: bool,
}

/// What a fault does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    /// Killed, then started again.
    Crash,
    /// The same, losing unsynced writes.
    PowerLoss,
    /// Killed, then started on an empty disk.
    WipeDisk,
    /// Killed, then started on an earlier copy of its disk.
    OldDisk,
    /// Stopped, then continued.
    Pause,
    /// The nodes and the others lose each other's traffic.
    Partition {
        /// The other side; `None` for all the rest. Nodes on neither side reach both.
        others: Option<Vec<NodeId>>,
        /// Only what the nodes send is lost.
        one_way: bool,
    },
    /// Their clocks read true time plus `ms`.
    ClockSkew {
        /// By how much.
        ms: i64,
    },
    /// Each sync takes `ms` longer.
    SlowDisk {
        /// By how much.
        ms: u64,
    },
    /// Writes fail.
    FullDisk,
    /// They compute `factor` times slower.
    SlowCpu {
        /// By how much.
        factor: f64,
    },
}

/// One attack. Its nodes and their validators are not honest from their first attack on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attack {
    /// Its name in the scenario.
    pub kind: String,
    /// The attackers.
    pub nodes: Vec<NodeId>,
    /// When it begins.
    pub from: Micros,
    /// When it ends.
    pub until: Micros,
}

/// What the chain says of one slot, and who is to vote in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotPlan {
    /// Which slot.
    pub slot: Slot,
    /// The seed that the swap-or-not shuffle of its epoch takes.
    pub seed: Root,
    /// The values that the chain knows.
    pub values: Vec<Value>,
    /// Every planned request to vote, also for nodes that will be down or hostile.
    pub ballots: Vec<Ballot>,
    /// The nodes that merge in each row, in order, if those are not the [`Grid::rows`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub placed: Option<Vec<Vec<NodeId>>>,
}

/// A value that the chain knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    /// Its name in messages.
    pub name: ValueName,
    /// What it says.
    pub data: VoteData,
}

/// Ethereum's `AttestationData`, with the checkpoints flattened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the standard")]
pub struct VoteData {
    pub slot: Slot,
    pub index: u64,
    pub beacon_block_root: Root,
    pub source_epoch: u64,
    pub source_root: Root,
    pub target_epoch: u64,
    pub target_root: Root,
}

impl VoteData {
    /// Whether it stands for a chain's own value, which is then in `beacon_block_root`.
    pub fn is_own(&self) -> bool {
        let Self { slot, beacon_block_root, .. } = *self;
        *self == Self { slot, index: u64::MAX, beacon_block_root, ..Self::default() }
    }
}

/// A planned request that one signer vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    /// Whose signer.
    pub node: NodeId,
    /// When it is to be asked.
    pub at: Micros,
    /// For what: a place in [`SlotPlan::values`].
    pub value: u32,
    /// Those of the node's validators that are not to vote.
    pub absent: Runs,
}
