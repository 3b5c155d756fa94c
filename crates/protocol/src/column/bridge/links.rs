//! Rule 11: what one duty remembers of its standing requests. `linking` makes and answers them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use types::Seats;

use crate::column::handover::Standing;
use crate::column::policy::{SLACK, Scene};
use crate::column::tally::Duty;
use crate::wire::WantKind;
use crate::{Form, Message, Peer, Point, Source, Time};

/// One duty's standing requests.
#[derive(Debug, Default)]
pub(crate) struct Links {
    /// As a go-between: the mergers that we have asked, and those whose answers have since cut across what we hold.
    pub(super) gathered: BTreeSet<Peer>,
    pub(super) stale: BTreeSet<Peer>,
    /// What each go-between still lacks of our first-hand votes.
    pub(super) gatherers: BTreeMap<Peer, Seats>,
    /// What each of our followers lacked, and whether it has asked again, as it does when a total has not fitted.
    pub(super) followers: BTreeMap<Peer, (Seats, bool)>,
    /// The go-betweens that we follow, and how many more than the first we may.
    pub(super) followed: BTreeSet<Peer>,
    pub(super) more: usize,
    /// Their totals that did not fit, and when to ask for sums that do.
    pub(super) misfits: BTreeMap<Peer, (Seats, Time)>,
    /// The pool's serial when all were last answered, and who has asked since.
    pub(super) serial: u32,
    pub(super) fresh: BTreeSet<Peer>,
    /// The originals that we have had at first hand. A piece is no longer one once it overlaps another.
    pub(super) originals: Vec<Arc<Message>>,
    /// As a builder, which may send no merge: the originals that we have gathered, and the seats of them all.
    pub(super) carried: Option<(Seats, Vec<Arc<Message>>)>,
    /// In a large network, the go-between that we prefer, if we are cut off.
    pub(super) way_out: Option<Peer>,
    /// The earliest for asking all again.
    pub(super) renewed_until: Option<Time>,
    /// The requests that are yet to be handed to repair.
    pub(super) asks: Vec<(WantKind, Peer)>,
}

impl Links {
    pub(crate) fn standing(&self) -> Standing {
        let is_any = self.is_followed() || !self.gatherers.is_empty() || !self.followed.is_empty();
        Standing { is_any, is_followed: self.is_followed(), way_out: self.way_out }
    }

    /// A message has been verified. One that `is_carried` was asked for in order to be passed on.
    pub(crate) fn note<P: Point>(
        &mut self,
        message: &Arc<Message>,
        is_carried: bool,
        is_first_hand: bool,
        duty: &Duty<P>,
        scene: &Scene,
    ) {
        if is_carried {
            self.carry(message);
        } else if message.form != Form::Merge && is_first_hand && scene.may_go_between(true) {
            self.originals.push(message.clone());
        }
        self.carry_singles(duty);
    }

    /// As a builder, carries each wanted piece of one vote, which is a single however we came by it. A link has one answer
    /// too few for a committee of singles, so the last can only be what is left of a sum, and can only be pushed on.
    pub(super) fn carry_singles<P: Point>(&mut self, duty: &Duty<P>) {
        let Some(mut wanted) = self.uncarried() else { return };
        wanted.remove(&duty.own.held_back);
        let pieces = duty.pool.touching(&wanted).filter(|(_, piece)| piece.seats.len() == 1);
        pieces.filter_map(|(tally, piece)| tally.original(piece)).for_each(|it| self.carry(&it));
    }

    /// Whether we are a go-between that somebody follows.
    pub(crate) fn is_followed(&self) -> bool {
        !self.followers.is_empty()
    }

    pub(crate) fn gathers_from(&self, peer: Peer) -> bool {
        self.gathered.contains(&peer)
    }

    pub(crate) fn wanted_by_followers(&self) -> Seats {
        self.followers.values().fold(Seats::new(), |all, (wanted, _)| all.union(wanted))
    }

    /// What we have yet to gather for them, if we are a builder that gathers.
    pub(crate) fn uncarried(&self) -> Option<Seats> {
        self.carried.as_ref().map(|(seats, _)| self.wanted_by_followers().difference(seats))
    }

    /// Whether, as a builder, we have asked for this original in order to pass it on.
    pub(crate) fn would_carry(&self, from: Source, message: &Message) -> bool {
        let is_new = |(seats, _): &(Seats, _)| message.form != Form::Merge && !message.seats.is_subset(seats);
        self.carried.as_ref().is_some_and(is_new) && matches!(from, Source::Peer(it) if self.gathers_from(it))
    }

    /// Keeps such an original, which has been verified.
    fn carry(&mut self, original: &Arc<Message>) {
        let (seats, originals) = self.carried.get_or_insert_default();
        seats.add(&original.seats);
        originals.push(original.clone());
    }

    /// A peer has sent us these votes, so its requests no longer mean them.
    pub(crate) fn peer_holds(&mut self, peer: Peer, seats: &Seats) {
        let wants = self
            .gatherers
            .get_mut(&peer)
            .into_iter()
            .chain(self.followers.get_mut(&peer).map(|it| &mut it.0));
        wants.for_each(|wanted| wanted.remove(seats));
    }

    /// An answer of these seats has cut across a piece. Returns whether a standing request will mend that.
    pub(crate) fn crossed(&mut self, peer: Peer, seats: &Seats, is_of_one_home: bool, now: Time) -> bool {
        let (is_gathered, is_followed) =
            (self.gathered.contains(&peer) && is_of_one_home, self.followed.contains(&peer));
        if is_gathered {
            self.stale.insert(peer);
        }
        if is_followed {
            // As a rule it lacks something of ours, and its next total will fit. Between two go-betweens it never will.
            let due = now + SLACK * if self.is_followed() { 0 } else { 3 };
            self.misfits.entry(peer).or_insert((Seats::new(), due)).0 = seats.clone();
        }
        is_gathered || is_followed
    }

    pub(crate) fn has_news(&self, serial: u32) -> bool {
        self.serial != serial && (self.is_followed() || !self.gatherers.is_empty())
    }
}
