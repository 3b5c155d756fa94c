//! Rule 17: what one duty remembers of its standing requests. `linking` makes and answers them.

use std::collections::{BTreeMap, BTreeSet};

use types::{NodeId, Seats};

use super::times::SLACK;
use crate::{Peer, Time};

/// One duty's standing requests.
#[derive(Debug, Default)]
pub(super) struct Links {
    /// As a go-between: the mergers that we have asked, and those whose answers have since cut across what we hold.
    pub(super) gathered: BTreeSet<NodeId>,
    pub(super) stale: BTreeSet<NodeId>,
    /// What each go-between still lacks of our first-hand votes.
    pub(super) gatherers: BTreeMap<NodeId, Seats>,
    /// What each of our followers lacked, and whether it has asked again, as it does when a total has not fitted.
    pub(super) followers: BTreeMap<NodeId, (Seats, bool)>,
    /// The go-betweens that we follow, and how many more than the first we may.
    pub(super) followed: BTreeSet<NodeId>,
    pub(super) more: usize,
    /// Their totals that did not fit, and when to ask for sums that do.
    pub(super) misfits: BTreeMap<NodeId, (Seats, Time)>,
    /// The pool's serial when all were last answered, and who has asked since.
    pub(super) serial: u32,
    pub(super) fresh: BTreeSet<NodeId>,
    /// The earliest for asking all again.
    pub(super) renewed_until: Option<Time>,
}

impl Links {
    pub(super) fn is_any(&self) -> bool {
        self.is_followed() || !self.gatherers.is_empty() || !self.followed.is_empty()
    }

    /// Whether we are a go-between that somebody follows.
    pub(super) fn is_followed(&self) -> bool {
        !self.followers.is_empty()
    }

    pub(super) fn gathers_from(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Node(node) if self.gathered.contains(&node))
    }

    /// A peer has sent us these votes, so its requests no longer mean them.
    pub(super) fn peer_holds(&mut self, node: NodeId, seats: &Seats) {
        let wants = self
            .gatherers
            .get_mut(&node)
            .into_iter()
            .chain(self.followers.get_mut(&node).map(|it| &mut it.0));
        wants.for_each(|wanted| wanted.remove(seats));
    }

    /// An answer of these seats has cut across a piece. Returns whether a standing request will mend that.
    pub(super) fn crossed(&mut self, node: NodeId, seats: &Seats, is_of_one_home: bool, now: Time) -> bool {
        let (is_gathered, is_followed) =
            (self.gathered.contains(&node) && is_of_one_home, self.followed.contains(&node));
        if is_gathered {
            self.stale.insert(node);
        }
        if is_followed {
            // As a rule it lacks something of ours, and its next total will fit. Between two go-betweens it never will.
            let due = now + SLACK * if self.is_followed() { 0 } else { 3 };
            self.misfits.entry(node).or_insert((Seats::new(), due)).0 = seats.clone();
        }
        is_gathered || is_followed
    }

    pub(super) fn has_news(&self, serial: u32) -> bool {
        self.serial != serial && (self.is_followed() || !self.gatherers.is_empty())
    }
}
