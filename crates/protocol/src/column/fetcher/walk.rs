//! Rule 7: how far one duty's walk through the column has come, and whose sums are counted when.
//!
//! No other sum is counted until the merger that was last asked has answered. So an honest merger's answer always fits,
//! and a hostile one can waste only its own turn.

use types::{NodeId, Seats};

use crate::column::policy::{NEVER, TICK, Times};
use crate::column::verify::Waiting;
use crate::{Peer, Source, Time};

/// One in this many of a committee's votes, and no fewer than this, are more than stragglers.
pub(crate) const MUCH: usize = 32;
/// The share of the expected votes under which a first total is thin, if so many are expected that chance cannot explain it.
const THIN: f64 = 0.55;
const LARGE: f64 = 32.0;
/// Sums that wait for a turn to end: a few pieces from a few peers.
const MOST_HELD: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Walk {
    pub(crate) supplier: Option<NodeId>,
    pub(crate) visited: Vec<NodeId>,
    pub(crate) steps: usize,

    /// When the last step was taken, and how many before it brought nothing.
    stepped_at: Time,
    fruitless: usize,
    /// Whether a step found no merger that is known to be live, and waits for the acks of its probes.
    pub(crate) is_stalled: bool,
    /// Whose answer is awaited, and until when.
    turn: Option<(NodeId, Time)>,
    held: Vec<Waiting>,
    /// Thin sums that another total has overtaken. They may hold owed votes, so they are tried at the last call.
    thin: Vec<Waiting>,
    has_total: bool,
    /// The supplier that has sent a thin total before any was due. It is stopping, or hostile.
    hasty: Option<Source>,
    /// How many answers have cut across what we hold.
    pub(crate) crossings: usize,
    /// Whether the supplier no longer knows what we hold, and when it may next be told.
    pub(crate) is_out_of_step: bool,
    told_until: Time,
    /// When a vote last came, and until when the next wave is expected.
    pub(crate) grew_at: Time,
    pub(crate) pouring_until: Time,
}

impl Walk {
    /// Gives the walk up, and returns the sums that waited.
    pub(crate) fn into_waiting(self) -> Vec<Waiting> {
        self.held.into_iter().chain(self.thin).collect()
    }

    pub(crate) fn has_total(&self) -> bool {
        self.has_total
    }

    /// Whether a total has come, however thin.
    pub(crate) fn has_any_sum(&self) -> bool {
        self.has_total || !self.held.is_empty()
    }

    pub(crate) fn is_supplier(&self, from: Source) -> bool {
        self.supplier.is_some_and(|node| from == Source::Peer(Peer::Node(node)))
    }

    /// An answer cut across what we hold. Returns whether it is the supplier's, and that is to be told now what we hold.
    pub(crate) fn crossed(&mut self, from: Source, times: &Times, now: Time) -> bool {
        self.crossings += 1;
        if !self.is_supplier(from) {
            return false;
        }
        self.is_out_of_step = now < self.told_until;
        if !self.is_out_of_step {
            self.told_until = now + times.round();
        }
        !self.is_out_of_step
    }

    pub(crate) fn dry_at(&self, times: &Times) -> Time {
        times.dry_at(self.grew_at)
    }

    /// How many steps have brought nothing. A doubt that another's padding has raised can never be settled.
    pub(crate) fn fruitless(&self) -> usize {
        self.fruitless + usize::from(self.grew_at < self.stepped_at)
    }

    pub(crate) fn begin_step(&mut self, now: Time) {
        (self.fruitless, self.stepped_at) = (self.fruitless(), now);
    }

    pub(crate) fn give_turn(&mut self, node: NodeId, until: Time) {
        self.turn = Some((node, until));
    }

    pub(crate) fn holds_back(&self) -> bool {
        !self.held.is_empty()
    }

    pub(crate) fn has_turn_at(&self, time: Time) -> bool {
        self.turn.is_some_and(|(_, until)| until > time)
    }

    /// Takes an answer, and returns the sums that may be checked now. One waits for another peer's answer. So does a first
    /// total with far fewer than the `expected` votes, which would be in the way of an honest one.
    pub(crate) fn admit(&mut self, answer: Waiting, expected: f64, now: Time) -> Vec<Waiting> {
        let from = answer.from;
        if self.hasty == Some(from) {
            self.thin.retain(|it| it.from != from || !it.message.seats.is_subset(&answer.message.seats));
            self.thin.extend((self.thin.len() < MOST_HELD).then_some(answer));
            return Vec::new();
        }
        if let Some((node, until)) = &mut self.turn
            && from == Source::Peer(Peer::Node(*node))
        {
            // The rest of this answer may be in the next frame.
            *until = (now + TICK).min(*until);
            return vec![answer];
        }
        if self.has_total && self.turn.is_none_or(|(_, until)| until <= now) {
            return vec![answer];
        }
        if self.held.len() >= MOST_HELD {
            let count = |from| self.held.iter().filter(|it| it.from == from).count();
            let busiest = (0..self.held.len()).rev().max_by_key(|at| count(self.held[*at].from));
            self.held.remove(busiest.unwrap_or(0));
        }
        self.held.push(answer);
        let size_of = |from: &Source| {
            let theirs = self.held.iter().filter(|it| it.from == *from);
            theirs.fold(Seats::new(), |all, it| all.union(&it.message.seats)).len()
        };
        if self.has_total
            || (expected >= LARGE && (size_of(&from) as f64) < THIN * expected && self.steps < 2)
        {
            return Vec::new();
        }
        let from = self.held.iter().map(|it| it.from).max_by_key(size_of).unwrap_or(from);
        self.has_total = true;
        if let Source::Peer(Peer::Node(node)) = from {
            self.supplier = Some(node);
        }
        self.thin.extend(self.held.extract_if(.., |it| it.from != from));
        std::mem::take(&mut self.held)
    }

    /// Gives up the first supplier if it has sent so few of the `expected` votes. Returns whether it did.
    pub(crate) fn drop_hasty(&mut self, expected: f64) -> bool {
        let theirs = self.held.iter().filter(|it| self.is_supplier(it.from));
        let sent: usize = theirs.map(|it| it.message.seats.len()).sum();
        if self.has_total || self.hasty.is_some() || sent == 0 || sent as f64 >= THIN * expected {
            return false;
        }
        self.hasty = self.supplier.map(|node| Source::Peer(Peer::Node(node)));
        self.thin.extend(self.held.extract_if(.., |it| Some(it.from) == self.hasty));
        true
    }

    /// When the sums that wait are next due.
    pub(crate) fn next_due(&self, times: &Times) -> Time {
        let thin = if self.thin.is_empty() { NEVER } else { times.last_call };
        self.turn.filter(|_| !self.held.is_empty()).map_or(NEVER, |(_, until)| until).min(thin)
    }

    /// Ends a turn that is over, and returns what waited for it.
    pub(crate) fn end_turn(&mut self, now: Time, times: &Times) -> Vec<Waiting> {
        // Nobody has had more, so the total was rightly thin.
        let is_all = !self.has_total && (self.steps >= 2 || now >= times.last_call) && !self.held.is_empty();
        self.has_total |= is_all;
        let is_over = is_all || self.turn.take_if(|(_, until)| *until <= now).is_some();
        let mut sums = if is_over { std::mem::take(&mut self.held) } else { Vec::new() };
        sums.extend(self.thin.extract_if(.., |_| now >= times.last_call));
        sums
    }
}
