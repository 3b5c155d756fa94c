//! Rule 19: a builder that is cut off from the roster gives the originals that it carries to the guests that have called it.
//!
//! They take them as they take any guest's, so nothing here is a merge, and each push passes the duty's ledger.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use types::Seat;

use super::duty::Duty;
use super::io::{Io, Scene};
use super::outbox::Turn;
use super::times::NEVER;
use crate::wire::Delivery;
use crate::{CommitteeIndex, Message, Peer, Time};

/// As many as the transport introduces.
const FELLOWS: usize = 16;
/// A fellow is most often a stranger to us, and we to it, so it may have little room.
const TRIES: u8 = 5;

#[derive(Debug)]
struct Parcel {
    to: Peer,
    message: Arc<Message>,
    delivery: Delivery,
    tries: u8,
    due: Time,
}

/// What has gone to fellows in one slot.
#[derive(Debug, Default)]
pub(super) struct Fellows {
    /// How many of a duty's originals each has been sent.
    sent: FxHashMap<(Peer, CommitteeIndex), usize>,
    unacknowledged: FxHashSet<(Peer, CommitteeIndex, Option<Seat>)>,
    /// The first that is due comes first.
    parcels: VecDeque<Parcel>,
}

impl Fellows {
    pub(super) fn acknowledged(&mut self, by: Peer, committee: CommitteeIndex, first: Seat) {
        self.unacknowledged.remove(&(by, committee, Some(first)));
    }

    /// Returns when it is next due.
    pub(super) fn tend<P>(&mut self, duties: &mut [Duty<P>], scene: &Scene, io: &mut Io<P>) -> Time {
        if scene.place.me.is_some() || !io.peers.is_cut_off() {
            return NEVER;
        }
        for &to in io.linked_guests.iter().take(FELLOWS) {
            for duty in duties.iter() {
                let sent = self.sent.entry((to, duty.committee)).or_default();
                for (message, is_late) in duty.carrier.originals_from(*sent) {
                    *sent += 1;
                    self.unacknowledged.insert((to, duty.committee, message.seats.first()));
                    let delivery = if is_late { Delivery::Late } else { Delivery::Urgent };
                    let message = message.clone();
                    self.parcels.push_front(Parcel { to, message, delivery, tries: 0, due: io.now });
                }
            }
        }
        while self.parcels.front().is_some_and(|it| it.due <= io.now)
            && let Some(mut parcel) = self.parcels.pop_front()
        {
            let Parcel { to, ref message, delivery, tries, .. } = parcel;
            let (committee, first) = (message.committee, message.seats.first());
            let is_wanted = tries == 0 || self.unacknowledged.contains(&(to, committee, first));
            let forwards = &mut duties[usize::from(committee)].forwards;
            if is_wanted
                && io.linked_guests.contains(&to)
                && forwards.push_to(message, vec![to], (delivery, Turn::Repair), io)
                && tries + 1 < TRIES
            {
                parcel.tries += 1;
                parcel.due = io.now + io.outbox.backlog() + scene.patience(to, &io.peers);
                self.parcels.push_back(parcel);
            }
        }
        self.parcels.front().map_or(NEVER, |it| it.due)
    }
}
