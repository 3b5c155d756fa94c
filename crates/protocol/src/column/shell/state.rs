//! One slot's parts. `intake` feeds them, `checks` counts what was verified, and `schedule` does what is due.

use std::sync::Arc;

use types::Seats;

use super::duty::Duty;
use crate::column::bridge::{Bridge, Detours};
use crate::column::fetcher::{Allowance, Digests, Referrals, Richest};
use crate::column::merger::{Arrivals, Waves};
use crate::column::policy::Scene;
use crate::column::server::Server;
use crate::column::source::{Fellows, Searches};
use crate::column::tally::{Unchecked, Witness};
use crate::column::verify::Queue;
use crate::column::watch::RollCall;
use crate::wire::Item;
use crate::{
    Ceiling, CommitteeIndex, FairQueue, Membership, Message, Origin, Peer, Point, Source, Ticket, Time, Value,
};

/// What waits for the chain to tell us of its value.
pub(crate) enum Parked<P> {
    Item(Peer, Item),
    Submission(Time, Ticket, Arc<Message>, Origin<P>),
}

/// How far a slot has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    Prepared,
    /// The way to each region is being measured.
    Measured,
    /// Its first moment has passed.
    Begun,
    /// Suppliers have been asked to follow.
    Following,
    /// Some of our early originals have been sent again.
    Rechecked,
    /// One-third slot has passed.
    Owing,
    /// The cells of our own region should have come.
    Gathered,
    /// The deadline has passed.
    Judged,
}

pub(crate) struct SlotState<P> {
    pub(crate) scene: Scene,
    pub(crate) phase: Phase,
    pub(crate) values: Vec<Arc<Value>>,
    pub(crate) parked: FairQueue<Parked<P>>,
    pub(crate) unchecked: Unchecked,
    pub(crate) referrals: Referrals,
    pub(crate) searches: Searches,
    pub(crate) duties: Vec<Duty<P>>,
    pub(crate) queue: Queue,
    pub(crate) allowance: Allowance,

    pub(crate) server: Server,
    pub(crate) digests: Digests,
    pub(crate) richest: Richest,
    pub(crate) roll_call: RollCall,
    pub(crate) bridge: Bridge,
    pub(crate) detours: Detours,
    pub(crate) fellows: Fellows,
    pub(crate) witness: Witness,
    pub(crate) arrivals: Arrivals,
    pub(crate) cells: Waves,
    pub(crate) totals: Waves,
    /// Whether the next totals are for builders alone, since only stragglers have come since the last.
    pub(crate) has_only_stragglers: bool,
    /// Our own memberships, which wait to share frames with the requests to follow.
    pub(crate) announced: Vec<Membership>,
    /// Rival memberships, which are checked once half the slot is over.
    pub(crate) rivals: Vec<(Source, Membership)>,
    pub(crate) rival_checks: usize,
    /// The seats in all committees, and how many votes of our signer and clients have been counted.
    pub(crate) seats: usize,
    pub(crate) own_votes: usize,
    pub(crate) timers: Timers,
}

/// The slot's own timers. Each duty has two more.
#[derive(Debug, Default)]
pub(crate) struct Timers {
    /// Since when cells, totals and a round have been due, and have waited only for checks.
    pub(crate) cells: Option<Time>,
    pub(crate) totals: Option<Time>,
    pub(crate) round: Option<Time>,
    /// The same for the audit, and whether that is over.
    pub(crate) audit: Option<Time>,
    pub(crate) has_audited: bool,
    /// When the column last pushed something, and when most of our suppliers had sent a total.
    pub(crate) pushed_at: Option<Time>,
    pub(crate) supplied_at: Option<Time>,
    /// When the last round of repair was, how many have found nothing amiss since one did, and when a pool last grew.
    pub(crate) last_round: Option<Time>,
    pub(crate) calm_rounds: u32,
    /// Until when a reply that differed, even by less, shows that repair may still be under way elsewhere.
    pub(crate) unsettled_until: Time,
    /// When the next is due at the latest, because a reply has shown that much is amiss.
    pub(crate) hurried: Option<Time>,
    /// How many digests have been sent ahead of the rounds in order to catch up, and the earliest for another.
    pub(crate) catching_up: (u32, Time),
    /// Whether many of our row's sources had yet to vote at one-third slot.
    pub(crate) was_short: bool,
    pub(crate) grew_at: Time,
    /// When peers that have fallen silent or turned up are next acted on, if any have, and the earliest for that.
    pub(crate) peers: Option<Time>,
    pub(crate) peers_rested: Time,
    /// The earliest for more answers, and for more requests between rounds.
    pub(crate) serve_rested: Time,
    pub(crate) repair_rested: Time,
    /// When answers that were stuck are next tried again, if any pool has changed.
    pub(crate) unstick: Option<Time>,
    pub(crate) unstuck_at: Time,
    pub(crate) parked: Option<Time>,
    /// When anything but a check is next due.
    pub(crate) next: Time,
}

impl<P: Point> SlotState<P> {
    pub(crate) fn new(scene: Scene) -> Self {
        let committees = 0..scene.view.committees.len() as CommitteeIndex;
        SlotState {
            phase: Phase::Prepared,
            values: Vec::new(),
            parked: FairQueue::default(),
            unchecked: Unchecked::default(),
            referrals: Referrals::default(),
            searches: Searches::default(),
            duties: committees
                .map(|committee| Duty::new(committee, scene.place.i_merge(committee)))
                .collect(),
            queue: Queue::default(),
            allowance: Allowance::default(),

            server: Server::default(),
            digests: Digests::default(),
            richest: Richest::default(),
            roll_call: RollCall::default(),
            bridge: Bridge::default(),
            detours: Detours::default(),
            fellows: Fellows::default(),
            witness: Witness::default(),
            arrivals: Arrivals::default(),
            cells: Waves::default(),
            totals: Waves::default(),
            has_only_stragglers: false,
            announced: Vec::new(),
            rivals: Vec::new(),
            rival_checks: 0,
            seats: scene.view.committees.iter().map(|committee| committee.size()).sum(),
            own_votes: 0,
            timers: Timers::default(),
            scene,
        }
    }

    /// So many votes of the last slot were our own.
    pub(crate) fn ceiling(&self, own_votes: usize) -> Ceiling {
        let place = &self.scene.place;
        Ceiling::new(&place.topology, place.me, self.seats as u64, own_votes.max(self.own_votes) as u64)
    }

    pub(crate) fn has_votes(&self) -> bool {
        self.duties.iter().any(|duty| !duty.pool.seen().is_empty())
    }

    /// Whether a peer has shown more votes than we can put names to. Our own would hide as many, until a peer has them.
    pub(crate) fn is_behind(&self) -> bool {
        let known = |duty: &Duty<P>| {
            let own = duty.carrier.unconfirmed().union(duty.carrier.held_back());
            self.unchecked.count_with(duty.committee, &duty.pool.seen().difference(&own))
        };
        self.richest.is_above(self.duties.iter().map(known))
    }

    /// Whether one has shown more by the last wave than we have been sent, so that we may deny nobody's vote.
    pub(crate) fn may_lack_votes(&self) -> bool {
        self.duties.iter().any(|duty| {
            let pieces = duty.pool.since(0).filter(|(_, it)| !matches!(it.from, Source::Peer(Peer::Node(_))));
            let mut entered = Seats::new();
            pieces.for_each(|(_, it)| entered.add(&it.seats));
            let (ours, unchecked) = ((duty.pool.seen(), &entered), self.unchecked.of(duty.committee));
            self.richest.may_hold_more(duty.committee.into(), ours, duty.holding.history(true), unchecked)
        })
    }

    /// The duties of the committees that we merge.
    pub(crate) fn merged(&self) -> impl Iterator<Item = &Duty<P>> + Clone {
        self.duties.iter().filter(|duty| duty.i_merge)
    }
}
