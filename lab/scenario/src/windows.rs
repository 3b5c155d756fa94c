//! Faults and attacks, drawn: who is struck when, and the state that a node can be left in.

use std::time::Duration;

use super::{AttackKind, FaultKind, Variant};

/// One occurrence of a fault.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultWindow {
    /// What happens.
    pub kind: FaultKind,
    /// When it begins.
    pub from: Duration,
    /// When it is over; this may be after the run's end.
    pub to: Duration,
    /// Whom it strikes, in ascending order.
    pub nodes: Vec<u32>,
    /// For a partition: the other side, in ascending order, if it is not all the rest.
    pub others: Option<Vec<u32>>,
    /// For a partition: only what `nodes` send is lost.
    pub one_way: bool,
    /// For a skewed clock, how far it is ahead. For a slow disk, what each sync takes longer.
    pub ms: f64,
    /// For an old disk: how long before `from` it was as it will be again.
    pub age: Duration,
    /// For a slow CPU: how many times slower it is.
    pub factor: f64,
}

impl FaultWindow {
    /// Whether it is in force at `time`.
    pub fn covers(&self, time: Duration) -> bool {
        (self.from..self.to).contains(&time)
    }

    /// Whether it names `node`.
    pub fn strikes(&self, node: u32) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    /// Whether, while it lasts, it loses what `from` sends to `to`.
    pub fn cuts(&self, from: u32, to: u32) -> bool {
        let is_other = |node| {
            !self.strikes(node) && self.others.as_ref().is_none_or(|it| it.binary_search(&node).is_ok())
        };
        let across = |from, to| self.strikes(from) && is_other(to);
        self.kind == FaultKind::Partition && (across(from, to) || !self.one_way && across(to, from))
    }
}

/// One occurrence of an attack.
#[derive(Clone, Debug, PartialEq)]
pub struct AttackWindow {
    /// What the attackers do.
    pub kind: AttackKind,
    /// The one way in which they do it, if they do not use all.
    pub variant: Option<Variant>,
    /// When it begins.
    pub from: Duration,
    /// When it is over.
    pub to: Duration,
    /// The attackers, in ascending order.
    pub nodes: Vec<u32>,
    /// Their victims, in ascending order; `None` for every peer that they can reach.
    pub targets: Option<Vec<u32>>,
    /// Messages from each attacker to all its targets together.
    pub per_second: f64,
    /// The attack's size.
    pub k: u32,
    /// Whether the attackers also aim at followers whose requests stand from an earlier slot.
    pub knows_followers: bool,
}

/// What the faults in force at one moment do to a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Condition {
    /// Its process is gone.
    pub down: bool,
    /// Its machine is gone too, so it does not even refuse connections.
    pub powerless: bool,
    /// Its process is stopped.
    pub paused: bool,
    /// How far its clock is ahead.
    pub skew_ms: f64,
    /// What each sync takes longer.
    pub sync_delay: Duration,
    /// Its writes fail.
    pub disk_full: bool,
    /// How many times slower it computes.
    pub slowdown: f64,
}

impl Condition {
    /// With no fault in force.
    pub const HEALTHY: Condition = Condition {
        down: false,
        powerless: false,
        paused: false,
        skew_ms: 0.0,
        sync_delay: Duration::ZERO,
        disk_full: false,
        slowdown: 1.0,
    };
}
