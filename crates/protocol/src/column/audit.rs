//! Checking on a total cheaply: other mergers say what they hold where it differs, and only then is anything fetched.
//!
//! Anyone can claim padding, and to fetch that wastes time and spoils honest sums. So a claim is acted on once two
//! have made it. Honest mergers claim only what they can stand behind.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use types::{NodeId, Seats};

use crate::wire::Audit;
use crate::{Committee, Row, Time};

/// A byte for each subtree. Each audit has its own salt, so what one misses the next does not.
pub(super) fn marks(held: &Seats, members: &Committee, rows: usize, salt: u16) -> Vec<u8> {
    let mark = |row| {
        let subtree = members.subtree(row as Row);
        (FxBuildHasher.hash_one((held.hash_in(subtree, salt.into()), salt)) >> 56) as u8
    };
    (0..rows).map(mark).collect()
}

/// What we hold in the subtrees whose marks are not the asker's.
pub(super) fn differing(audit: &Audit, held: &Seats, members: &Committee) -> Seats {
    let (ours, mut subtrees) = (marks(held, members, audit.marks.len(), audit.salt), Seats::new());
    for (row, _) in (0..).zip(ours.iter().zip(&audit.marks)).filter(|(_, (ours, theirs))| ours != theirs) {
        subtrees.push_run(members.subtree(row));
    }
    held.intersection(&subtrees)
}

/// What one duty's auditors have claimed and we lack.
#[derive(Debug, Default)]
pub(super) struct Claims {
    asked: Vec<NodeId>,
    /// By those who have not been asked for them yet.
    claims: Vec<(NodeId, Seats)>,
    once: Seats,
    twice: Seats,
    fetches: u32,
    due: Option<Time>,
}

impl Claims {
    pub(super) fn note_asked(&mut self, node: NodeId) {
        self.asked.push(node);
    }

    pub(super) fn times_asked(&self, node: NodeId) -> usize {
        self.asked.iter().filter(|other| **other == node).count()
    }

    /// Takes an auditor's reply, to be acted on no sooner than `due`. Returns whether it was asked for one.
    pub(super) fn take(&mut self, from: NodeId, lacking: Seats, due: Time) -> bool {
        if self.times_asked(from) == 0 {
            return false;
        }
        let earlier =
            self.claims.iter().position(|(node, _)| *node == from).map(|at| self.claims.remove(at).1);
        self.twice.add(&self.once.intersection(&lacking).difference(&earlier.unwrap_or_default()));
        self.once.add(&lacking);
        if !lacking.is_empty() {
            self.claims.push((from, lacking));
            self.due.get_or_insert(due);
        }
        true
    }

    /// Whether someone has claimed a vote that we still lack, and nobody has borne that out.
    pub(super) fn has_rumour(&self, seen: &Seats) -> bool {
        !self.once.difference(&self.twice).is_subset(seen)
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.due
    }

    /// Whom to ask for which seats: one claimant at first, and twice as many each time that some are still missing.
    /// For the `unchecked` seats one claim is enough.
    pub(super) fn take_due(
        &mut self,
        seen: &Seats,
        unchecked: &Seats,
        now: Time,
        again: Time,
    ) -> Vec<(NodeId, Seats)> {
        if self.due.take_if(|due| *due <= now).is_none() {
            return Vec::new();
        }
        let sought = self.twice.union(&self.once.intersection(unchecked)).difference(seen);
        self.claims.sort_by_cached_key(|(_, seats)| std::cmp::Reverse(seats.intersection(&sought).len()));
        let useful = self.claims.iter().take_while(|(_, seats)| !seats.is_disjoint(&sought)).count();
        let chosen: Vec<_> = self.claims.drain(..useful.min(1 << self.fetches.min(2))).collect();
        if !chosen.is_empty() {
            (self.fetches, self.due) = (self.fetches + 1, Some(again));
        }
        chosen.into_iter().map(|(node, seats)| (node, seats.intersection(&sought))).collect()
    }
}
