//! One slot's parts. `intake` feeds them, `checks` counts what was verified, and `schedule` does what is due.

use std::sync::Arc;

use super::cells::CellClock;
use super::digests::Digests;
use super::duty::Duty;
use super::evidence::Witness;
use super::io::Scene;
use super::queue::Queue;
use super::roll_call::RollCall;
use super::server::Server;
use crate::wire::Item;
use crate::{
    CommitteeIndex, FairQueue, Membership, Message, Origin, Peer, Point, Source, Ticket, Time, Value,
};

/// What waits for the chain to tell us of its value.
pub(super) enum Parked<P> {
    Item(Peer, Item),
    Submission(Time, Ticket, Arc<Message>, Origin<P>),
}

pub(super) struct SlotState<P> {
    pub(super) scene: Scene,
    pub(super) values: Vec<Arc<Value>>,
    pub(super) parked: FairQueue<Parked<P>>,
    pub(super) duties: Vec<Duty<P>>,
    pub(super) queue: Queue,
    pub(super) server: Server,
    pub(super) digests: Digests,
    pub(super) roll_call: RollCall,
    pub(super) witness: Witness,
    pub(super) cell_clock: CellClock,
    /// Rival memberships, which are checked once the deadline has passed.
    pub(super) rivals: Vec<(Source, Membership)>,
    pub(super) timers: Timers,
}

/// The slot's own timers. Each duty has one more.
#[derive(Debug, Default)]
pub(super) struct Timers {
    pub(super) has_measured: bool,
    pub(super) has_begun: bool,
    pub(super) is_past_third: bool,
    pub(super) has_totals: bool,
    pub(super) has_checked_suppliers: bool,
    pub(super) has_had_last_word: bool,
    /// Since when cells that have grown are due, and wait only for checks.
    pub(super) cells: Option<Time>,
    /// When the last round of repair was.
    pub(super) round: Option<Time>,
    /// When peers that have fallen silent or turned up are next acted on, if any have, and the earliest for that.
    pub(super) peers: Option<Time>,
    pub(super) peers_rested: Time,
    /// The earliest for more answers, and for more requests between rounds.
    pub(super) serve_rested: Time,
    pub(super) repair_rested: Time,
    pub(super) parked: Option<Time>,
    /// When anything but a check is next due.
    pub(super) next: Time,
}

impl<P: Point> SlotState<P> {
    pub(super) fn new(scene: Scene) -> Self {
        let committees = 0..scene.view.committees.len() as CommitteeIndex;
        SlotState {
            values: Vec::new(),
            parked: FairQueue::default(),
            duties: committees
                .map(|committee| Duty::new(committee, scene.place.i_merge(committee)))
                .collect(),
            queue: Queue::default(),
            server: Server::default(),
            digests: Digests::default(),
            roll_call: RollCall::default(),
            witness: Witness::default(),
            cell_clock: CellClock::default(),
            rivals: Vec::new(),
            timers: Timers::default(),
            scene,
        }
    }
}
