//! Finds out whether the path to a roster node loses large datagrams, or bursts, and whether the fault is on our own line.
//!
//! One node is tried at a time. It is sent a small probe and some of full size, and sends each back at the same size.
//! So a fault in either direction shows, and a node that is down, or of a release without probes, shows nothing.
//! A fault is ours if it is found with several nodes in a row. See `journal/hosts-and-lines.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use strum::{EnumCount, EnumIter, IntoEnumIterator};
use types::NodeId;

use crate::packet::OVERHEAD;
use crate::{MAX_DATAGRAM, MAX_SLICE_DATAGRAM};

/// Full probes that leave back to back: 20 kB. A policer that lets 13 kB pass does no harm.
pub(crate) const TRAIN: u8 = 16;
/// A train's first probes pass any policer, and its last none that matters.
const HEAD: usize = 2;
const TAIL: usize = 6;
const TRAINS: u32 = 2;
/// More than the longest round trip for which delivery is promised.
const STEP: Duration = Duration::from_millis(600);
const PAUSE: Duration = Duration::from_secs(4);
/// Other trials end with the first full probe that comes back.
const TRAIN_EVERY: Duration = Duration::from_secs(64);
const IN_A_ROW: usize = 3;
/// A prime, so that all have their turn. Neighbours on the roster may share a line.
const STRIDE: usize = 1_000_003;
/// On a large roster, a node's next trial may be hours away.
const FINDING_LASTS: Duration = Duration::from_secs(600);

/// What a path can do wrong. Its number is that of its bit in a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter)]
pub enum PathFault {
    /// It loses datagrams of full size: its MTU is small, and fragments do not pass.
    Narrow,
    /// It loses all but the start of a burst, as a policer does.
    Policed,
}

impl PathFault {
    pub(crate) fn bit(self) -> u8 {
        1 << self as u8
    }
}

/// The size of a train's probes. On a path that is known to be narrow, only those of a slice's can show a policer.
#[derive(Clone, Copy, PartialEq, Eq, EnumIter)]
pub(crate) enum Width {
    Full,
    Slice,
}

impl Width {
    fn datagram(self) -> usize {
        if self == Width::Full { MAX_DATAGRAM } else { MAX_SLICE_DATAGRAM }
    }

    pub(crate) fn payload(self) -> usize {
        self.datagram() - OVERHEAD
    }
}

/// Where a [`PathFault`] has been found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Extent {
    /// With every node that was lately tried.
    OwnLine,
    /// With these, if any.
    Nodes(Vec<NodeId>),
}

#[derive(Default)]
struct Findings {
    /// Each with the moment at which it lapses.
    nodes: BTreeMap<NodeId, Duration>,
    /// The last nodes to be judged, back to the last that was well.
    streak: Vec<NodeId>,
    /// Whether the last node was well, and the one before it.
    were_well: [bool; 2],
    is_own: bool,
}

impl Findings {
    /// One node that is well may be a neighbour on our own line, or have spread its echoes out as it was busy.
    fn is_settled(&self) -> bool {
        self.were_well == [true; 2] || (self.is_own && !self.were_well[0])
    }
}

struct Trial {
    node: NodeId,
    needs_train: bool,
    trains: u32,
    width: Width,
    /// How many of the small probes have come back, and of the wide ones with each index.
    small: u32,
    full: [u32; TRAIN as usize],
}

#[derive(Default)]
pub(crate) struct Trials {
    due: Duration,
    trial: Option<Trial>,
    /// Counts trials, from another number for each node.
    turn: usize,
    train_from: Duration,
    /// How many nodes there were to try.
    choice: usize,
    findings: [Findings; PathFault::COUNT],
    /// The bytes of a train that passed, when last a policer was found.
    passed: usize,
}

impl Trials {
    /// Nodes that start together need different lots: one that is sending a train spreads its echoes of another.
    pub(crate) fn new(now: Duration, lot: u8) -> Self {
        Self { due: now + STEP / 2 + STEP * lot.into() / 256, turn: lot.into(), ..Self::default() }
    }

    pub(crate) fn next_due(&self) -> Duration {
        self.due
    }

    /// Whom to send a small probe now, and how many of which width. `nodes` gives those that can be tried, in order.
    pub(crate) fn take_due(
        &mut self,
        now: Duration,
        nodes: impl FnOnce() -> Vec<NodeId>,
    ) -> Option<(NodeId, u8, Width)> {
        if now < self.due {
            return None;
        }
        self.due = now + STEP;
        if let Some(mut trial) = self.trial.take() {
            if !self.judge(now, &mut trial) {
                trial.trains += 1;
                let trial = self.trial.insert(trial);
                return Some((trial.node, TRAIN, trial.width));
            }
            let is_open = self.findings.iter().any(|it| !it.is_own && it.streak.last() == Some(&trial.node));
            if !is_open || trial.small == 0 {
                self.due = now + PAUSE;
                return None;
            }
        }
        self.findings.iter_mut().for_each(|it| it.nodes.retain(|_, lapses| now < *lapses));
        let nodes = nodes();
        (self.turn, self.choice) = (self.turn.wrapping_add(1), nodes.len());
        let node = *nodes.get(self.turn.wrapping_mul(STRIDE).checked_rem(nodes.len())?)?;
        let policed = &self.findings[PathFault::Policed as usize];
        let needs_train = self.train_from <= now || !policed.is_settled();
        self.trial = Some(Trial {
            node,
            needs_train,
            trains: 0,
            width: Width::Full,
            small: 0,
            full: Default::default(),
        });
        Some((node, 1, Width::Full))
    }

    /// Has the next trial begin now, and send a train.
    pub(crate) fn suspect(&mut self, now: Duration) {
        self.train_from = now;
        match &mut self.trial {
            Some(trial) => trial.needs_train = true,
            None => self.due = self.due.min(now),
        }
    }

    /// A probe has come back: a wide one with this index, or a small one.
    pub(crate) fn answered(&mut self, node: NodeId, wide: Option<(u8, Width)>) {
        let is_its =
            |trial: &&mut Trial| trial.node == node && wide.is_none_or(|(_, width)| width == trial.width);
        if let Some(trial) = self.trial.as_mut().filter(is_its) {
            let count =
                wide.map_or(Some(&mut trial.small), |(index, _)| trial.full.get_mut(usize::from(index)));
            count.into_iter().for_each(|count| *count = (*count + 1).min(1 + TRAINS));
        }
    }

    /// The faults that this peer is asked to allow for, as bits.
    pub(crate) fn faults_with(&self, node: Option<NodeId>) -> u8 {
        PathFault::iter().filter(|fault| self.has(*fault, node)).map(PathFault::bit).sum()
    }

    pub(crate) fn has_found_any(&self) -> bool {
        self.findings.iter().any(|it| it.is_own || !it.nodes.is_empty())
    }

    pub(crate) fn extent(&self, fault: PathFault) -> Extent {
        let findings = &self.findings[fault as usize];
        if findings.is_own {
            Extent::OwnLine
        } else {
            Extent::Nodes(findings.nodes.keys().copied().collect())
        }
    }

    /// What may leave at once, if our line is policed: half of what has passed, less the datagram that may overdraw it.
    pub(crate) fn burst_bytes(&self) -> Option<u64> {
        let bytes = self.passed.saturating_sub(MAX_DATAGRAM).max(2 * MAX_DATAGRAM) as u64 / 2;
        self.findings[PathFault::Policed as usize].is_own.then_some(bytes)
    }

    fn has(&self, fault: PathFault, node: Option<NodeId>) -> bool {
        let findings = &self.findings[fault as usize];
        findings.is_own || node.is_some_and(|node| findings.nodes.contains_key(&node))
    }

    /// Says whether the trial is over. Random loss spares no part of a train, and so proves neither fault.
    fn judge(&mut self, now: Duration, trial: &mut Trial) -> bool {
        let Trial { node, needs_train, trains, width, small, full } = *trial;
        let [all, head, tail] =
            [&full[..], &full[..HEAD], &full[full.len() - TAIL..]].map(|it| it.iter().sum::<u32>());
        // A node of an earlier release echoes no probe of that width.
        if all == 0 && width == Width::Slice {
            return true;
        }
        if all == 0 {
            let is_known = self.has(PathFault::Narrow, Some(node));
            let is_narrow = if is_known { small > 0 } else { trains == TRAINS && small >= TRAINS };
            if is_narrow {
                self.note(now, PathFault::Narrow, node, true);
            }
            if is_narrow && is_known && needs_train {
                (trial.width, trial.trains) = (Width::Slice, 0);
                return false;
            }
            return is_narrow || small == 0 || trains == TRAINS;
        }
        if width == Width::Full {
            self.note(now, PathFault::Narrow, node, false);
        }
        if trains == 0 {
            return !needs_train;
        }
        let is_well = tail > trains;
        if !is_well && trains < TRAINS {
            return false;
        }
        if is_well || head > TRAINS {
            self.note(now, PathFault::Policed, node, !is_well);
        }
        if !is_well {
            self.passed = (all / TRAINS) as usize * width.datagram();
        }
        self.train_from = now + TRAIN_EVERY;
        true
    }

    fn note(&mut self, now: Duration, fault: PathFault, node: NodeId, is_found: bool) {
        let findings = &mut self.findings[fault as usize];
        findings.were_well = [!is_found, findings.were_well[0]];
        if !is_found {
            // Those that seemed to have it when it was our own are tried again in their turn.
            if findings.is_settled() && std::mem::take(&mut findings.is_own) {
                findings.nodes.clear();
            }
            findings.nodes.remove(&node);
            return findings.streak.clear();
        }
        findings.nodes.insert(node, now + FINDING_LASTS);
        findings.streak.retain(|other| *other != node);
        findings.streak.push(node);
        findings.streak.drain(..findings.streak.len().saturating_sub(IN_A_ROW));
        findings.is_own |= findings.streak.len() >= IN_A_ROW.min(self.choice);
    }
}
