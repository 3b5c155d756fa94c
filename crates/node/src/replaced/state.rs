//! What each kept slot was prepared under.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::mpsc::Sender;

use chain::EpochInfo;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use types::Slot;

/// The most that sets two tellings of one epoch apart. The least alike come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Likeness {
    OtherCommittees,
    /// Nodes, operators or stated homes, which decide the seats.
    OtherHomes,
    OtherStakes,
    Same,
}

impl Likeness {
    pub(super) fn of(one: &EpochInfo, other: &EpochInfo) -> Self {
        let [ones, others] = [one, other].map(|it| it.registry.validators());
        if !one.shuffles_as(other) {
            Self::OtherCommittees
        } else if one.roster != other.roster || !ones.are_run_as(others) {
            Self::OtherHomes
        } else if ones.stakes() != others.stakes() {
            Self::OtherStakes
        } else {
            Self::Same
        }
    }
}

pub(super) struct Prepared {
    pub(super) slot: Slot,
    pub(super) under: EpochInfo,
    /// How like the chain's epoch that was, at the count of replacements `compared_at`.
    pub(super) likeness: Likeness,
    pub(super) compared_at: u64,
    /// The count at which the calendar last drew it.
    pub(super) drawn_at: u64,
    /// Whether a reader has been refused its votes since they were last announced.
    pub(super) was_withheld: bool,
    /// Whether the disk has been told that it was not witnessed.
    pub(super) is_unmarked: bool,
}

impl Prepared {
    pub(super) fn new(slot: Slot, under: EpochInfo, replacements: u64) -> Self {
        let (compared_at, drawn_at) = (replacements, replacements);
        Self {
            slot,
            under,
            likeness: Likeness::Same,
            compared_at,
            drawn_at,
            was_withheld: false,
            is_unmarked: false,
        }
    }
}

#[derive(Default)]
pub(crate) struct Replaced {
    /// Oldest first.
    pub(super) prepared: Mutex<VecDeque<Prepared>>,
    /// How often a slot has been drawn again.
    pub(super) redrawn: Mutex<u64>,
    /// Has the calendar look at the prepared slots. It drops the sender when it has.
    pub(crate) calendar: OnceLock<Sender<oneshot::Sender<()>>>,
}
