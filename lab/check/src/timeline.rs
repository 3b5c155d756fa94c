//! Questions about time: when a slot's deadlines fall, and which faults hold a node when.

use serde::{Deserialize, Serialize};

use crate::record::{Fault, FaultKind, Micros, NodeId, Run, Slot};

/// One millisecond.
pub(crate) const MS: Micros = 1_000;
/// A restarted node is owed votes from the first slot that begins this long after its process did.
pub(crate) const RESTART_GRACE: Micros = 2_000 * MS;
const WORST_CLOCK_MS: u64 = 250;
const LEAST_CORES: f64 = 0.2;

/// A stretch of time, without its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub(crate) from: Micros,
    pub(crate) until: Micros,
}

impl Span {
    pub(crate) fn new(from: Micros, until: Micros) -> Self {
        Self { from, until }
    }

    pub(crate) fn contains(self, at: Micros) -> bool {
        self.from <= at && at < self.until
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.from < other.until && other.from < self.until
    }

    pub(crate) fn widened(self, before: Micros, after: Micros) -> Self {
        Self::new(self.from.saturating_sub(before), self.until.saturating_add(after))
    }
}

/// The moments of one slot that the promises name.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moments {
    pub(crate) start: Micros,
    pub(crate) third: Micros,
    pub(crate) deadline: Micros,
    pub(crate) three_quarters: Micros,
    pub(crate) end: Micros,
}

impl Moments {
    pub(crate) fn whole(&self) -> Span {
        Span::new(self.start, self.end)
    }

    /// From one-third to two-thirds slot: when nodes must be connected for votes to be owed.
    pub(crate) fn window(&self) -> Span {
        Span::new(self.third, self.deadline)
    }

    /// A vote that is released by now is not owed, but a builder should still get it.
    pub(crate) fn just_late(&self) -> Micros {
        self.third + 250 * MS
    }

    pub(crate) fn ms_into(&self, at: Micros) -> i64 {
        at.wrapping_sub(self.start).cast_signed() / 1_000
    }

    /// Microseconds into the slot, as summaries keep them.
    pub(crate) fn offset(&self, at: Micros) -> u32 {
        u32::try_from(at.saturating_sub(self.start)).unwrap_or(u32::MAX)
    }
}

impl Fault {
    pub(crate) fn span(&self) -> Span {
        Span::new(self.from, self.until)
    }
}

impl FaultKind {
    pub(crate) fn kills(&self) -> bool {
        matches!(self, Self::Crash | Self::PowerLoss) || self.loses_disk()
    }

    pub(crate) fn loses_disk(&self) -> bool {
        matches!(self, Self::WipeDisk | Self::OldDisk)
    }

    pub(crate) fn holds_down(&self) -> bool {
        self.kills() || *self == Self::Pause
    }
}

impl Run {
    /// The last slot that is judged.
    pub fn last_slot(&self) -> Slot {
        (self.first_scored_slot() + self.slots).saturating_sub(1)
    }

    pub(crate) fn first_scored_slot(&self) -> Slot {
        self.first_slot + self.warmup_slots
    }

    pub(crate) fn slot_length(&self) -> Micros {
        self.chain.slot_ms * MS
    }

    pub(crate) fn slot_at(&self, at: Micros) -> Slot {
        at.saturating_sub(self.chain.genesis) / self.slot_length()
    }

    pub(crate) fn moments(&self, slot: Slot) -> Moments {
        let length = self.slot_length();
        let start = self.chain.genesis.saturating_add(slot.saturating_mul(length));
        let part = |of: u64, parts: u64| start.saturating_add(length * of / parts);
        Moments {
            start,
            third: part(1, 3),
            deadline: part(2, 3),
            three_quarters: part(3, 4),
            end: part(1, 1),
        }
    }

    /// Builders, unlisted operators, listeners and made-up identities are not on it.
    pub(crate) fn is_on_roster(&self, peer: NodeId) -> bool {
        self.nodes.get(peer as usize).is_some_and(|node| !node.builder && !node.unlisted)
    }

    /// For each node, when its first attack begins; never, for an honest one.
    pub(crate) fn hostile_since(&self) -> Vec<Micros> {
        let mut since = vec![Micros::MAX; self.nodes.len()];
        for attack in &self.attacks {
            for &node in &attack.nodes {
                if let Some(since) = since.get_mut(node as usize) {
                    *since = attack.from.min(*since);
                }
            }
        }
        since
    }
}

/// The faults that are planned for one node.
#[derive(Debug)]
pub(crate) struct Troubles(Vec<(Span, FaultKind)>);

impl Troubles {
    pub(crate) fn of(run: &Run, node: NodeId) -> Self {
        let own = run.faults.iter().filter(|fault| fault.nodes.contains(&node));
        let own = own.filter(|fault| !matches!(fault.kind, FaultKind::Partition { .. }));
        Self(own.map(|fault| (fault.span(), fault.kind.clone())).collect())
    }

    pub(crate) fn during(&self, span: Span) -> impl Iterator<Item = (Span, &FaultKind)> {
        self.0.iter().filter(move |(when, _)| when.overlaps(span)).map(|(when, kind)| (*when, kind))
    }

    /// The earliest and the latest that the node's clock can read at a true time. The two differ only just as a
    /// skew is switched, which a real process does not do to the microsecond.
    pub(crate) fn clock(&self, at: Micros) -> (Micros, Micros) {
        const SWITCHING: Micros = 20 * MS;
        let [before, after] = [at.saturating_sub(SWITCHING), at.saturating_add(SWITCHING)]
            .map(|near| at.saturating_add_signed(self.skew_ms(near) * 1_000));
        (before.min(after), before.max(after))
    }

    /// The first true time from `moment` on after which the node's clock stays past that moment for so long.
    pub(crate) fn stays_past(&self, moment: Micros, lasting: Micros) -> Option<Micros> {
        // Between two steps a clock only advances, so it can pass a moment only at a step or on catching up.
        let steps = || self.0.iter().flat_map(|(when, _)| [when.from, when.until]).filter(|&at| at > moment);
        let catches_up =
            |since: Micros| moment.saturating_add_signed(-self.skew_ms(since) * 1_000).max(since);
        let stays = |&from: &Micros| {
            let mut within = steps().filter(|&at| from < at && at - from <= lasting).chain([from]);
            within.all(|at| at.saturating_add_signed(self.skew_ms(at) * 1_000) >= moment)
        };
        steps().chain([moment]).map(catches_up).filter(stays).min()
    }

    /// The first true time at which the node's clock shows `moment` or later, and no fault holds it down.
    pub(crate) fn first_running(&self, moment: Micros) -> Option<Micros> {
        let edges = || self.0.iter().flat_map(|(when, _)| [when.from, when.until]).chain([0]);
        let reaches = |since: Micros| moment.saturating_add_signed(-self.skew_ms(since) * 1_000).max(since);
        let is_due = |&at: &Micros| at.saturating_add_signed(self.skew_ms(at) * 1_000) >= moment;
        edges().map(reaches).filter(is_due).filter(|&at| !self.at(at).any(FaultKind::holds_down)).min()
    }

    /// Whether faults put the node below the minimum at some moment of `span`.
    pub(crate) fn below_minimum(&self, cores: f64, span: Span) -> bool {
        self.starved(cores, span) || self.has_wrong_clock(span)
    }

    /// The same for its clock alone.
    pub(crate) fn has_wrong_clock(&self, span: Span) -> bool {
        self.changes(span).any(|at| self.skew_ms(at).unsigned_abs() > WORST_CLOCK_MS)
    }

    /// Whether its clock is below the minimum in `span`, and either steps in it or is out by more than `far`.
    pub(crate) fn may_have_leapt(&self, span: Span, far: Micros) -> bool {
        let first = self.skew_ms(span.from);
        let steps = self.changes(span).any(|at| self.skew_ms(at) != first);
        self.has_wrong_clock(span) && (steps || first.unsigned_abs() * MS > far)
    }

    /// The same for its CPU alone.
    fn starved(&self, cores: f64, span: Span) -> bool {
        self.changes(span).any(|at| {
            let slowdown: f64 = self
                .at(at)
                .map(|kind| if let FaultKind::SlowCpu { factor } = kind { *factor } else { 1.0 })
                .product();
            slowdown > 1.0 && cores / slowdown < LEAST_CORES
        })
    }

    /// Whether its CPU is below the minimum in `span`, and so often that no healthy stretch is as long as `needed`.
    pub(crate) fn starved_of(&self, needed: Micros, cores: f64, span: Span) -> bool {
        let is_healthy = |stretch: Span| stretch.until <= span.until && !self.starved(cores, stretch);
        self.starved(cores, span)
            && !self.changes(span).any(|from| is_healthy(Span::new(from, from.saturating_add(needed))))
    }

    /// The span's start, and each moment in it at which a fault begins or ends.
    fn changes(&self, span: Span) -> impl Iterator<Item = Micros> + '_ {
        let edges = self.0.iter().flat_map(|(when, _)| [when.from, when.until]);
        edges.filter(move |&at| span.contains(at)).chain([span.from])
    }

    fn at(&self, at: Micros) -> impl Iterator<Item = &FaultKind> {
        self.0.iter().filter(move |(when, _)| when.contains(at)).map(|(_, kind)| kind)
    }

    fn skew_ms(&self, at: Micros) -> i64 {
        self.at(at).map(|kind| if let FaultKind::ClockSkew { ms } = kind { *ms } else { 0 }).sum()
    }
}
