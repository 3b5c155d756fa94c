//! Draws a plan's windows of faults and attacks, and says what they do to a node at a given time.

use std::time::Duration;

use types::Slot;

use super::draw::{pick, stream};
use super::{AttackWindow, Condition, FaultKind, FaultWindow, NodeSet, Plan};

const DEFAULT_DISK_AGE: f64 = 3.0;
/// Each takes a tenth of a second to open, at every move and every start.
const MOVING_KEYS: usize = 2;

impl Plan {
    /// The state of `node` at `time`.
    pub fn condition(&self, node: u32, time: Duration) -> Condition {
        let mut it = Condition::HEALTHY;
        for fault in self.faults_of(node).filter(|fault| fault.covers(time)) {
            match fault.kind {
                FaultKind::Crash | FaultKind::WipeDisk | FaultKind::OldDisk => it.down = true,
                FaultKind::PowerLoss => (it.down, it.powerless) = (true, true),
                FaultKind::Pause => it.paused = true,
                FaultKind::ClockSkew => it.skew_ms += fault.ms,
                FaultKind::SlowDisk => it.sync_delay += Duration::from_secs_f64(fault.ms / 1e3),
                FaultKind::FullDisk => it.disk_full = true,
                FaultKind::SlowCpu => it.slowdown *= fault.factor,
                FaultKind::Partition | FaultKind::NewAddress => {}
            }
        }
        it
    }

    /// The fault windows that name `node`, in order of their start.
    pub fn faults_of(&self, node: u32) -> impl Iterator<Item = &FaultWindow> {
        self.nodes[node as usize].faults.iter().map(|index| &self.faults[*index])
    }

    /// Whether a partition loses what `from` sends to `to` at `time`.
    pub fn is_cut(&self, from: u32, to: u32, time: Duration) -> bool {
        self.cut_until(from, to, time).is_some()
    }

    /// If a partition loses what `from` sends to `to` at `time`, the first moment when none does.
    pub fn cut_until(&self, from: u32, to: u32, time: Duration) -> Option<Duration> {
        let healed = self.faults.iter().fold(time, |healed, fault| {
            if fault.covers(healed) && fault.cuts(from, to) { fault.to } else { healed }
        });
        (healed > time).then_some(healed)
    }

    /// Whether `node` has not yet attacked at `time`.
    pub fn is_honest(&self, node: u32, time: Duration) -> bool {
        self.nodes[node as usize].hostile_from.is_none_or(|from| time < from)
    }

    pub(super) fn draw_windows(&mut self) {
        let (mut faults, mut attacks) = (Vec::new(), Vec::new());
        for (index, it) in self.scenario.faults.iter().enumerate() {
            faults.extend(self.occurrences(it.at, it.length, it.every).map(|(repeat, from, to)| {
                FaultWindow {
                    kind: it.kind,
                    from,
                    to,
                    nodes: self.choose(&it.nodes, &format!("fault {index}"), repeat, from),
                    others: it
                        .others
                        .as_ref()
                        .map(|set| self.choose(set, &format!("others {index}"), repeat, from)),
                    one_way: it.one_way.unwrap_or(false),
                    ms: it.ms.unwrap_or(0.0),
                    age: self.slots(it.age.unwrap_or(DEFAULT_DISK_AGE)),
                    factor: it.factor.unwrap_or(1.0),
                }
            }));
        }
        for (index, it) in self.scenario.attacks.iter().enumerate() {
            attacks.extend(self.occurrences(it.at, it.length, it.every).map(|(repeat, from, to)| {
                AttackWindow {
                    kind: it.kind,
                    variant: it.variant,
                    from,
                    to,
                    nodes: self.choose(&it.nodes, &format!("attack {index}"), repeat, from),
                    targets: it
                        .target
                        .as_ref()
                        .map(|set| self.choose(set, &format!("target {index}"), repeat, from)),
                    per_second: it.per_second,
                    k: it.k,
                    knows_followers: it.knows_followers,
                }
            }));
        }
        faults.sort_by_key(|fault| fault.from);
        attacks.sort_by_key(|attack| attack.from);
        for (index, fault) in faults.iter().enumerate() {
            fault.nodes.iter().for_each(|node| self.nodes[*node as usize].faults.push(index));
        }
        for attack in &attacks {
            for node in &attack.nodes {
                self.nodes[*node as usize].hostile_from.get_or_insert(attack.from);
            }
        }
        (self.faults, self.attacks) = (faults, attacks);
    }

    /// Leaves out the operators whose other ways do not go with these.
    pub(super) fn draw_signers(&mut self) {
        let chosen = |set: &Option<NodeSet>, purpose| {
            let nodes = set.iter().flat_map(|set| self.choose(set, purpose, 0, Duration::ZERO));
            Vec::from_iter(nodes.map(|node| node as usize).filter(|node| *node < self.operators.len()))
        };
        let apart = chosen(&self.scenario.signers.apart, "apart");
        for node in chosen(&self.scenario.signers.moving_keys, "moving keys") {
            let is_posted_to = self.operators.iter().any(|it| it.doubled_to == Some(node as u32));
            if !is_posted_to && self.operators[node].split_with.is_none() {
                let own = &mut self.signers[node].validators;
                self.operators[node].moving_keys = own.split_off(own.len().saturating_sub(MOVING_KEYS));
            }
        }
        for node in apart {
            let has_keys = !self.signers[node].validators.is_empty();
            self.operators[node].is_apart = has_keys && self.operators[node].doubled_to.is_none();
        }
    }

    fn slots(&self, slots: f64) -> Duration {
        Duration::from_micros((slots * self.scenario.chain.slot_ms as f64 * 1e3).round() as u64)
    }

    /// The number, start and end of each occurrence that begins before the run ends.
    fn occurrences(
        &self,
        at: f64,
        length: f64,
        every: Option<f64>,
    ) -> impl Iterator<Item = (u64, Duration, Duration)> {
        let every = every.unwrap_or(0.0);
        let repeats = if every > 0.0 { u64::MAX } else { 1 };
        let windows = (0..repeats).map(move |repeat| {
            let from = self.slots(self.scenario.warmup_slots as f64 + at + every * repeat as f64);
            (repeat, from, from + self.slots(length))
        });
        windows.take_while(|(_, from, _)| *from < self.end())
    }

    fn choose(&self, set: &NodeSet, purpose: &str, repeat: u64, from: Duration) -> Vec<u32> {
        let all = || (0..).zip(&self.nodes);
        let mut nodes: Vec<u32> = match set {
            NodeSet::Share(share) => {
                pick(stream(self.scenario.seed, purpose, repeat), *share, self.scenario.operators.nodes)
            }
            NodeSet::Region(name) => {
                all().filter(|(_, it)| self.regions[it.region] == *name).map(|(id, _)| id).collect()
            }
            NodeSet::Builders(wanted) => {
                all().filter(|(_, it)| *wanted && it.builder).map(|(id, _)| id).collect()
            }
            NodeSet::Ids(ids) => ids.clone(),
            NodeSet::Set(name) => self.choose(&self.scenario.sets[name], &format!("set {name}"), 0, from),
            NodeSet::Committee { index, first } => {
                let slot = Slot(from.as_millis() as u64 / self.scenario.chain.slot_ms);
                self.needed_by(*index, slot).into_iter().take(*first as usize).map(|node| node.0).collect()
            }
            NodeSet::Largest(count) => {
                let mut ids: Vec<u32> = (0..self.scenario.operators.nodes).collect();
                ids.sort_by_key(|id| std::cmp::Reverse(self.operators[*id as usize].size()));
                ids.truncate(*count as usize);
                ids
            }
        };
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}
