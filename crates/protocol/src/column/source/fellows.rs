//! Rule 11: a builder that is cut off from the roster gives the originals that it carries to the guests that have called it.
//!
//! They take them as they take any guest's, so nothing here is a merge, and each push passes the duty's ledger. What
//! cannot leave yet waits here and not in the outbox, where it would hold up the roster's copies once the cut has healed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use types::{Seat, Seats};

use super::carrying::Carrying;
use crate::column::egress::{Forwards, Io, SUM, StrangersPool, Turn};
use crate::column::policy::{NEVER, QUEUED_PER_GUEST, Scene, TICK};
use crate::wire::Delivery;
use crate::{CommitteeIndex, Form, Message, Peer, Time};

/// As many as the transport introduces.
const FELLOWS: usize = 16;
/// What a fellow is sent in one turn: about a datagram.
const TURN: usize = 10 * SUM;
/// How many may be under way to one fellow. A stranger begins with as many as it lets wait for their check, and gains one
/// with each that it acknowledges.
const UNDER_WAY: usize = 8 * QUEUED_PER_GUEST;

/// How an acknowledgement names an original.
type Name = (CommitteeIndex, Option<Seat>);

#[derive(Debug, Default)]
struct Fellow {
    /// How many of a duty's originals have been taken up for it.
    taken_up: FxHashMap<CommitteeIndex, usize>,
    /// The seats that it has sent us.
    holds: FxHashMap<CommitteeIndex, Seats>,
    /// Owed originals and then late ones. Of each, those go first that it has not been sent yet.
    waiting: [[Vec<Arc<Message>>; 2]; 2],
    /// When each that was sent is taken for lost, and whether it is late.
    sent: VecDeque<(Time, Arc<Message>, bool)>,
    unacknowledged: FxHashSet<Name>,
    /// Those of them that are not taken for lost yet.
    under_way: FxHashSet<Name>,
    acknowledged: usize,
    /// Since when it has left all that it was sent unacknowledged.
    silent_since: Option<Time>,
}

/// What has gone to fellows in one slot.
#[derive(Debug, Default)]
pub(crate) struct Fellows {
    all: BTreeMap<Peer, Fellow>,
    pool: StrangersPool,
    /// Whose turn it was last.
    last: Option<Peer>,
}

fn name_of(message: &Message) -> Name {
    (message.committee, message.seats.first())
}

impl Fellows {
    pub(crate) fn acknowledged(&mut self, by: Peer, committee: CommitteeIndex, first: Seat) {
        if let Some(fellow) = self.all.get_mut(&by)
            && fellow.unacknowledged.remove(&(committee, Some(first)))
        {
            fellow.under_way.remove(&(committee, Some(first)));
            (fellow.silent_since, fellow.acknowledged) = (None, fellow.acknowledged + 1);
        }
    }

    /// It has sent us an original, which it need not be sent.
    pub(crate) fn heard(&mut self, from: Peer, original: &Message) {
        if let Some(fellow) = self.all.get_mut(&from) {
            fellow.holds.entry(original.committee).or_default().add(&original.seats);
        }
    }

    /// Returns when it is next due.
    pub(crate) fn tend<P>(
        &mut self,
        duties: &[Carrying],
        forwards: &mut [Forwards],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        if scene.place.me.is_some() || !io.peers.is_cut_off() {
            return NEVER;
        }
        let mut guests = Vec::from_iter(io.linked_guests.iter().copied());
        guests.sort_by_key(|guest| guest.is_stranger());
        guests.truncate(FELLOWS);
        self.all.retain(|peer, _| guests.contains(peer));
        for peer in guests {
            self.all.entry(peer).or_default().take_up(duties, io.now);
        }
        while io.outbox.backlog() < TICK {
            let has_room = self.pool.has_room(io.now);
            let ready =
                self.all.iter().filter(|(peer, it)| it.is_ready(**peer) && (has_room || !peer.is_stranger()));
            let Some((&to, _)) = ready.min_by_key(|(peer, _)| Some(**peer) <= self.last) else { break };
            let bytes = self.all.entry(to).or_default().send(to, forwards, scene, io);
            if to.is_stranger() {
                self.pool.spend(bytes, io.outbox.uplink(), io.now);
            }
            self.last = Some(to);
        }
        let due = |(peer, it): (&Peer, &Fellow)| match it.is_ready(*peer) {
            true => io.now + TICK / 3,
            false => it.sent.front().map_or(NEVER, |sent| sent.0),
        };
        self.all.iter().map(due).min().unwrap_or(NEVER)
    }
}

impl Fellow {
    /// Lines up the new originals, and those that were lost.
    fn take_up(&mut self, duties: &[Carrying], now: Time) {
        for (committee, duty) in (0..).zip(duties) {
            let taken_up = self.taken_up.entry(committee).or_default();
            for (message, is_late) in duty.carrier.originals_from(*taken_up) {
                *taken_up += 1;
                self.waiting[usize::from(is_late)][0].push(message.clone());
            }
        }
        while let Some((_, message, is_late)) = self.sent.pop_front_if(|sent| sent.0 <= now) {
            self.under_way.remove(&name_of(&message));
            if self.unacknowledged.contains(&name_of(&message)) {
                self.waiting[usize::from(is_late)][1].push(message);
            }
        }
    }

    fn is_ready(&self, peer: Peer) -> bool {
        let earned = if peer.is_stranger() { QUEUED_PER_GUEST + self.acknowledged } else { UNDER_WAY };
        self.under_way.len() < earned.min(UNDER_WAY)
            && self.waiting.as_flattened().iter().any(|it| !it.is_empty())
    }

    /// One turn. Returns its bytes. Each fellow gets them in another order, so that what they pass on is news.
    fn send<P>(&mut self, to: Peer, forwards: &mut [Forwards], scene: &Scene, io: &mut Io<P>) -> usize {
        let mut bytes = 0;
        while bytes < TURN && self.is_ready(to) {
            let mut lines = self.waiting.as_flattened_mut().iter_mut().enumerate();
            let Some((nth, waiting)) = lines.find(|(_, line)| !line.is_empty()) else { break };
            let (is_late, is_repeat) = (nth / 2 == 1, nth % 2 == 1);
            let message = waiting.swap_remove(io.rng.random_range(0..waiting.len()));
            let delivery = if is_late { Delivery::Late } else { Delivery::Urgent };
            let forwards = &mut forwards[usize::from(message.committee)];
            if (is_repeat && !self.unacknowledged.contains(&name_of(&message)))
                || self.holds.get(&message.committee).is_some_and(|held| message.seats.is_subset(held))
                || !forwards.push_to(&message, vec![to], (delivery, Turn::Repair), io)
            {
                continue;
            }
            bytes += if message.form == Form::Single { SUM } else { 3 * SUM };
            // One that acknowledges nothing is waited for twice as long each time.
            let silence = io.now.since(*self.silent_since.get_or_insert(io.now));
            let lost_at = io.now + io.outbox.backlog() + scene.patience(to, &io.peers).max(silence);
            self.unacknowledged.insert(name_of(&message));
            self.under_way.insert(name_of(&message));
            self.sent.push_back((lost_at, message, is_late));
        }
        bytes
    }
}
