//! Rule 11: what one duty remembers of its standing requests. `linking` makes and answers them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use types::Seats;

use crate::column::policy::SLACK;
use crate::{Form, Message, Peer, Source, Time};

/// One duty's standing requests.
#[derive(Debug, Default)]
pub(crate) struct Links {
    /// As a go-between: the mergers that we have asked, and those whose answers have since cut across what we hold.
    pub(crate) gathered: BTreeSet<Peer>,
    pub(crate) stale: BTreeSet<Peer>,
    /// What each go-between still lacks of our first-hand votes.
    pub(crate) gatherers: BTreeMap<Peer, Seats>,
    /// What each of our followers lacked, and whether it has asked again, as it does when a total has not fitted.
    pub(crate) followers: BTreeMap<Peer, (Seats, bool)>,
    /// The go-betweens that we follow, and how many more than the first we may.
    pub(crate) followed: BTreeSet<Peer>,
    pub(crate) more: usize,
    /// Their totals that did not fit, and when to ask for sums that do.
    pub(crate) misfits: BTreeMap<Peer, (Seats, Time)>,
    /// The pool's serial when all were last answered, and who has asked since.
    pub(crate) serial: u32,
    pub(crate) fresh: BTreeSet<Peer>,
    /// The originals that we have had at first hand. A piece is no longer one once it overlaps another.
    pub(crate) originals: Vec<Arc<Message>>,
    /// As a builder, which may send no merge: the originals that we have gathered, and the seats of them all.
    pub(crate) carried: Option<(Seats, Vec<Arc<Message>>)>,
    /// In a large network, the go-between that we prefer, if we are cut off.
    pub(crate) way_out: Option<Peer>,
    /// The earliest for asking all again.
    pub(crate) renewed_until: Option<Time>,
}

impl Links {
    pub(crate) fn is_any(&self) -> bool {
        self.is_followed() || !self.gatherers.is_empty() || !self.followed.is_empty()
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
    pub(crate) fn carry(&mut self, original: &Arc<Message>) {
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
