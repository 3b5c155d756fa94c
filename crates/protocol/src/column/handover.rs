//! The plain values that the shell hands from one part to another. No part names another's types.

use std::sync::Arc;
use std::time::Duration;

use types::Seats;

use crate::column::policy::{Scene, TINY_COMMITTEE};
use crate::{CommitteeIndex, Message, Peer, Row, Source, Ticket, Time};

/// In order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// Originals that we gather or carry.
    Gather,
    /// Sums for the committees that we merge.
    Column,
    /// Sums that only we wait for.
    Totals,
    /// The same, of late votes.
    Late,
    /// What others should have brought: other rows' originals, and pieces that only cut a sum finer.
    Spare,
    /// Originals from guests, and for committees that we do not merge.
    Unexpected,
    /// Memberships ahead of their votes.
    Ahead,
}

/// By which way votes came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// An original from our signer or API, which was asked for at this time.
    Own(Time),
    /// An original from a peer that carries it, which came at this time.
    Carried(Time),
    /// Pushed by another merger of the committee.
    Column,
    /// In answer to our request.
    Answer,
    /// An original that was kept unchecked, until a peer needed its piece.
    Shelf,
}

/// An unchecked message.
#[derive(Clone, Debug)]
pub(crate) struct Waiting {
    pub(crate) from: Source,
    pub(crate) message: Arc<Message>,
    pub(crate) route: Route,
    /// Whether its sender says that it is part of a late wave.
    pub(crate) is_late: bool,
    /// Whether its sender may count on its check, which is then refused for no quota.
    pub(crate) is_promised: bool,
    pub(crate) ticket: Option<Ticket>,
}

/// In which lane a message is checked, and by when. The part that expects the message says so.
pub(crate) type Urgency = (Lane, Time);

/// A step that is `due`, and should follow the checks of all that had come to a lane by then.
pub(crate) struct Wait<'a> {
    pub(crate) lane: Lane,
    pub(crate) due: Time,
    /// When it began to wait for those, which it does for no longer than `patience`.
    pub(crate) since: &'a mut Option<Time>,
    pub(crate) patience: Duration,
}

/// What the tally has made of a message that added votes.
pub(crate) struct Counted {
    pub(crate) gained: Seats,
    /// The row that all its seats are in, if there is one.
    pub(crate) home: Option<Row>,
    /// Whether none of the gained votes can be owed by the deadline.
    pub(crate) is_late: bool,
    /// Whether they are late ones of our own that everyone must have by the slot's end.
    pub(crate) is_due_by_end: bool,
    /// Whether they go only to the column and to builders.
    pub(crate) is_straggler: bool,
}

/// The votes of one duty that answers are stuck on, and those whose pieces are asked for.
#[derive(Clone, Debug, Default)]
pub(crate) struct Needs {
    pub(crate) stuck: Seats,
    pub(crate) pieces: Seats,
}

/// Rule 11: how one duty stands with go-betweens.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Standing {
    /// Whether it has any link, and whether we are a go-between that somebody follows.
    pub(crate) is_any: bool,
    pub(crate) is_followed: bool,
    /// In a large network, the go-between that we prefer, if we are cut off.
    pub(crate) way_out: Option<Peer>,
}

impl Standing {
    /// Whether others may have reason to turn to us: we are a merger, or the column may have too few that work.
    pub(crate) fn serves(self, i_merge: bool, scene: &Scene, is_troubled: bool) -> bool {
        let place = &scene.place;
        i_merge || (place.me.is_some() && (is_troubled || place.has_short_columns() || self.is_followed))
    }

    /// In a split, whoever we answer may be another's only link.
    pub(crate) fn has_no_sums(self, committee: CommitteeIndex, scene: &Scene, is_troubled: bool) -> bool {
        scene.committee(committee).size() <= TINY_COMMITTEE && (is_troubled || self.is_any)
    }

    /// Whether we need a go-between in a large network, or are one that is needed.
    pub(crate) fn is_bridged(self, scene: &Scene) -> bool {
        scene.effort.has_heads && (self.way_out.is_some() || self.is_followed)
    }
}
