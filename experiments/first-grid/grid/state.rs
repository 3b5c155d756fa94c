//! What the steps of the protocol keep in a `Round` or a `Duty`. Each step's rules are in its own file.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use types::Seats;

use crate::wire::{Delivery, Grain, Item};
use crate::{CommitteeIndex, FairQueue, Membership, Message, Origin, Peer, Source, Ticket, Time, Value};

/// Something that names a value which the chain has not told us of yet.
pub(super) enum Parked<P> {
    Item(Peer, Item),
    Submission(Time, Ticket, Arc<Message>, Origin<P>),
}

/// A screened message on its way to the checker.
#[derive(Clone, Debug)]
pub(super) struct Waiting {
    pub(super) from: Source,
    pub(super) message: Arc<Message>,
    pub(super) delivery: Delivery,
    pub(super) ticket: Option<Ticket>,
    pub(super) arrived: Time,
}

/// When it was worked out, and what it was if enough had come to tell.
pub(super) type UsualFullness = (Time, Option<f64>);

/// What one claim of a job is about.
pub(super) enum Entry {
    Votes(Waiting),
    Membership(Source, Membership),
}

#[derive(Default)]
pub(super) struct Queues {
    /// When the next job should start.
    pub(super) due: Option<Time>,
    /// How many messages have come since the last job.
    pub(super) fresh: usize,
    /// Where the last job ran out of room. The next starts there, or a busy node would never get to its last committees.
    pub(super) next_committee: CommitteeIndex,
    pub(super) originals: FairQueue<Waiting>,
    pub(super) memberships: FairQueue<Membership>,
    pub(super) strangers: FairQueue<Waiting>,
    pub(super) strangers_turn: Time,
    /// Singles and batches that had no reason to come to us.
    pub(super) unexpected: FairQueue<Waiting>,
    /// Batches that wait until the deadline has passed.
    pub(super) put_off: FairQueue<Waiting>,
    /// For roots and for cells. Every merge of a job is held against it.
    pub(super) usual_fullness: [Cell<Option<UsualFullness>>; 2],
}

/// A single or batch that no merger has shown yet.
pub(super) struct Carried {
    pub(super) message: Arc<Message>,
    pub(super) came: Time,
    pub(super) is_withheld: bool,
    pub(super) release: Time,
    pub(super) sent_to: Vec<Peer>,
    pub(super) delivery: Delivery,
    /// A row mate sent it, so it has been tried on everyone of an earlier rank.
    pub(super) for_a_row_mate: bool,
    pub(super) is_forward: bool,
}

/// The timing of the next wave to one audience, for all the committees that a node merges.
#[derive(Debug, Default)]
pub(super) struct Pace {
    pub(super) quiet_at: Option<Time>,
    pub(super) deadline: Option<Time>,
    pub(super) earliest: Time,
    pub(super) is_urgent: bool,
    /// The wave is due, and waits only for the check of what has arrived.
    pub(super) jobs_awaited: Option<u8>,
    pub(super) has_sent: bool,
    pub(super) overtime_waves: u32,
}

pub(super) struct Digests {
    pub(super) due: Option<Time>,
    /// Until when the first swap may be put off. None once it has happened.
    pub(super) first_by: Option<Time>,
    /// When trouble was last sensed.
    pub(super) troubled_at: Option<Time>,
    pub(super) roll_called_at: Option<Time>,
    /// The fewest committees in which a partner of the last swap differed.
    pub(super) differences: usize,
    pub(super) replies: usize,
    pub(super) second_looks: usize,
    pub(super) last_calls: usize,
    /// The salts of the digests that we sent each peer. A reply repeats one.
    pub(super) sent: BTreeMap<Peer, Vec<u16>>,
    pub(super) taken: BTreeMap<Peer, usize>,
    pub(super) last_partners: Vec<Peer>,
    /// When to look for signs of trouble or, after a roll call, count the links that answer; and those links if they are few.
    pub(super) stock_due: Option<Time>,
    pub(super) few_peers: Vec<Peer>,
    pub(super) subscribed: Vec<Peer>,
}

/// Votes that a peer claims and we lack.
pub(super) struct Lead {
    pub(super) peer: Peer,
    pub(super) value: Arc<Value>,
    pub(super) seats: Seats,
    pub(super) ask_at: Time,
    /// When the peer last added to its claim.
    pub(super) renewed_at: Time,
    pub(super) state: State,
    /// When it was first due to bring some of these seats.
    pub(super) first_overdue_at: Option<Time>,
    pub(super) is_preferred: bool,
    /// It is a batch that overlaps, so that only its unseen members are of use.
    pub(super) is_original: bool,
    /// The peer has answered us before, and would have sent these too if they fitted.
    pub(super) has_answered: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    New,
    Asked { overdue_at: Time, answers_before: usize },
    Overdue,
}

/// A peer whose digest differed from ours.
pub(super) struct Hint {
    pub(super) peer: Peer,
    pub(super) theirs: usize,
    pub(super) ours: usize,
    pub(super) at: Time,
    /// Its digest was a reply to ours, so that we chose it and not it us.
    pub(super) is_invited: bool,
}

/// Who may have more of a duty than we do, and whom we have asked.
#[derive(Default)]
pub(super) struct Supply {
    pub(super) hints: Vec<Hint>,
    pub(super) asked: Vec<(Peer, Time)>,
    /// Those of the last round that had more than we, and have sent nothing yet.
    pub(super) awaited: Vec<Peer>,
    /// Until when we wait for them, and the most that they had.
    pub(super) busy_until: Time,
    pub(super) promised: usize,
    pub(super) let_downs: usize,
    /// How many votes we held at each round of asking.
    pub(super) held_when_asked: Vec<usize>,
    pub(super) has_asked_blindly: bool,
    pub(super) looks_behind: usize,
    pub(super) last_resorts: usize,
    /// Whether any supplier has sent a vote that we lacked.
    pub(super) is_answered: bool,
}

/// What a peer has asked for and not had yet.
pub(super) struct Request {
    pub(super) peer: Peer,
    pub(super) value: Arc<Value>,
    pub(super) want: Seats,
    pub(super) grain: Grain,
    /// The parts of the committee that are answered apart.
    pub(super) scopes: Vec<Seats>,
    pub(super) arrived: Time,
    pub(super) next_answer: Time,
    /// When the peer last had a whole sum that may not fit.
    pub(super) shown_at: Option<Time>,
    /// When more may be sent, even if the count has not changed.
    pub(super) review_at: Option<Time>,
    /// The duty's `changes` when this was last worked on, and whether a coarse answer had been tried by then.
    pub(super) served: Option<(usize, bool)>,
}

/// Part of one held piece, whose signature we need.
pub(super) struct Cut {
    pub(super) value: Arc<Value>,
    pub(super) seats: Seats,
    /// The piece that they are stuck in.
    pub(super) piece: Seats,
    pub(super) from: Source,
    /// Who needs it, and then everyone that we have asked.
    pub(super) tried: Vec<Peer>,
    pub(super) tries: u8,
    /// It is worth going to the sources for at once: it is for a merger, or for a single or batch, which has few.
    pub(super) is_pressing: bool,
    pub(super) retry_at: Time,
}

/// The verified memberships of one duty that are ours or our row's, and their rivals.
#[derive(Default)]
pub(super) struct Rivals {
    pub(super) held: Vec<Held>,
    /// Every seat in those, which settles nearly every question at once.
    pub(super) seats: Seats,
    /// Rivals that are not checked yet, because it is too early.
    pub(super) put_off: Vec<(Source, Membership)>,
    /// What each sender has used of its rations. Dialling again renews neither.
    pub(super) sent: BTreeMap<Source, usize>,
    pub(super) checked: BTreeMap<Source, usize>,
}

pub(super) struct Held {
    pub(super) membership: Membership,
    pub(super) came_from: Vec<Source>,
    pub(super) sent_to: Vec<Source>,
}
