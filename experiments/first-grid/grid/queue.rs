//! What waits for the checker, and which of it goes next.
//!
//! Merges go first, the fullest first, and a newer total replaces an older. Singles and batches are served
//! a sender at a time. Memberships use what is left. Strangers get small jobs of their own, so that their
//! forgeries spoil nobody else's joint check. Novelty is tested again at the last moment.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use types::Seats;

use super::context::Context;
use super::limits::{QUEUED_FROM_API, QUEUED_IN_ALL, QUEUED_PER_PEER, QUEUED_PER_STRANGER};
use super::round::Round;
use super::state::{Entry, Queues, Waiting};
use crate::wire::Delivery;
use crate::{
    Claim, CommitteeIndex, Event, FairQueue, Form, Membership, Message, Point, Purpose, Refusal, Source,
    Ticket, Time, VoteClaim,
};

/// A batch's seal and membership cost as much as this many vote signatures.
const SEAL_COST: usize = 8;
/// How many signatures that only we are waiting for may join a job while others wait for our wave.
const BESIDE_A_WAVE: usize = 16;
const STRANGERS_JOB: usize = 32;
const STRANGERS_REST_MS: f64 = 100.0;
/// A merger's input is checked when its wave is due, or after this long, so that few jobs pay for a pairing.
const MERGER_LINGER_MS: f64 = 150.0;
const LATE_LINGER_MS: f64 = 40.0;
const MEMBERSHIP_LINGER_MS: f64 = 20.0;

impl Waiting {
    pub(super) fn new(from: Source, message: Arc<Message>, delivery: Delivery, arrived: Time) -> Self {
        Waiting { from, message, delivery, ticket: None, arrived }
    }
}

impl Queues {
    pub(super) fn check_by(&mut self, time: Time) {
        self.due = Some(self.due.map_or(time, |due| due.min(time)));
    }

    pub(super) fn push_membership<P>(
        &mut self,
        from: Source,
        membership: Membership,
        cx: &Context<P>,
    ) -> Result<(), Refusal> {
        self.check_by(cx.now + cx.wait(MEMBERSHIP_LINGER_MS));
        self.memberships.push(from, membership, QUEUED_PER_PEER).map_err(|_| Refusal::OverQuota)
    }

    /// Empties the API's line, and returns the tickets that were in it.
    pub(super) fn tickets(&mut self) -> Vec<Ticket> {
        self.originals.remove(Source::Api).into_iter().filter_map(|waiting| waiting.ticket).collect()
    }

    /// Whether more singles and batches wait than the next job can take.  One or two flooders cannot make it so.
    pub(super) fn is_backlogged<P>(&self, cx: &Context<P>) -> bool {
        self.originals.len() > cx.settings.check_size && self.originals.senders() > 2
    }

    pub(super) fn has_originals(&self) -> bool {
        !self.originals.is_empty()
    }
}

/// A job in the making.
struct Job<P> {
    entries: Vec<Entry>,
    claims: Vec<Claim<P>>,
    room: usize,
    /// The unseen seats that it will settle. Another message with any of them waits for the outcome.
    taking: BTreeMap<CommitteeIndex, Seats>,
}

impl<P: Point> Round<P> {
    pub(super) fn enqueue(&mut self, waiting: Waiting, cx: &mut Context<P>) -> Result<(), Refusal> {
        let committee = waiting.message.committee;
        match self.purpose(&waiting) {
            Err(Refusal::Overlap) if waiting.ticket.is_none() => {
                self.follow_up(&waiting, cx);
                return Err(Refusal::Overlap);
            }
            result => result?,
        };
        let is_stranger = matches!(waiting.from, Source::Peer(peer) if cx.links.is_stranger(peer, cx.now));
        let is_pushed = matches!(waiting.from, Source::Peer(_)) && waiting.delivery != Delivery::Answer;
        let is_put_off = self.is_put_off(&waiting, cx);
        let is_expected = !is_put_off && self.is_expected(&waiting, cx);
        let feeds_a_wave = is_pushed
            && !is_stranger
            && (is_expected || waiting.message.form == Form::Merge)
            && self.place.i_merge(committee);
        let overlaps_another = waiting.message.form != Form::Merge && {
            let (arrived, seats) = (&self.duty(committee).arrived, &waiting.message.seats);
            !seats.is_disjoint(arrived) && !seats.is_subset(arrived)
        };
        let linger = match waiting.delivery {
            _ if feeds_a_wave && !overlaps_another => MERGER_LINGER_MS,
            Delivery::Late if is_pushed => LATE_LINGER_MS,
            _ => cx.settings.check_linger_ms,
        };
        self.queues.fresh += 1;
        let is_full = self.queues.fresh >= cx.settings.check_size / 2;
        self.queues.check_by(if is_full { cx.now } else { cx.now + cx.wait(linger) });
        if self.is_from_twin(&waiting) {
            self.follow_up(&waiting, cx);
        } else if feeds_a_wave {
            self.note_arrival(committee, &waiting.message.seats, waiting.delivery, cx);
        }

        if waiting.message.form == Form::Merge {
            let queue = &mut self.duty_mut(committee).waiting;
            let is_replaced = |older: &Waiting| {
                (older.from, &older.message.value) == (waiting.from, &waiting.message.value)
                    && older.delivery != Delivery::Answer
                    && older.message.seats.is_subset(&waiting.message.seats)
            };
            // What an urgent total held is no less urgent inside the late one that replaces it.
            let was_urgent =
                queue.iter().any(|older| is_replaced(older) && older.delivery == Delivery::Urgent);
            queue.retain(|older| !is_replaced(older));
            let is_late = waiting.delivery == Delivery::Late;
            let delivery = if is_late && was_urgent { Delivery::Urgent } else { waiting.delivery };
            queue.push(Waiting { delivery, ..waiting });
            return Ok(());
        }
        let Queues { originals, strangers, unexpected, put_off, .. } = &mut self.queues;
        let (queue, limit) = match waiting.from {
            Source::Peer(_) if is_stranger => {
                let has_room = strangers.len() < QUEUED_PER_PEER;
                (strangers, if has_room { QUEUED_PER_STRANGER } else { 0 })
            }
            Source::Peer(_) if is_put_off => (put_off, QUEUED_PER_STRANGER),
            Source::Peer(_) => {
                let queue = if is_expected { originals } else { unexpected };
                let has_room = queue.len() < QUEUED_IN_ALL;
                (queue, if has_room { QUEUED_PER_PEER } else { QUEUED_PER_STRANGER })
            }
            Source::Signer | Source::Api => (originals, QUEUED_FROM_API),
        };
        queue.push(waiting.from, waiting, limit).map_err(|_| Refusal::OverQuota)
    }

    /// The next joint check, if one is due.
    pub(super) fn next_job(&mut self, cx: &mut Context<P>) -> Option<(Vec<Entry>, Vec<Claim<P>>)> {
        self.queues.due.take_if(|due| *due <= cx.now)?;
        self.queues.fresh = 0;
        let room = cx.settings.check_size.max(SEAL_COST);
        let mut job = Job { entries: Vec::new(), claims: Vec::new(), room, taking: BTreeMap::new() };

        if !self.queues.strangers.is_empty() && self.queues.strangers_turn <= cx.now {
            self.queues.strangers_turn = cx.now + cx.wait(STRANGERS_REST_MS);
            job.room = STRANGERS_JOB;
            self.add_originals(&mut job, |queues| &mut queues.strangers, cx);
            self.queues.check_by(cx.now);
        } else {
            // What we merge is on everyone else's path, so it goes before what only we are waiting for.
            let kept_for_originals = job.room / 4 * usize::from(!self.queues.originals.is_empty());
            job.room -= kept_for_originals;
            for committee in self.merged.clone() {
                self.add_merges(&mut job, committee, cx);
            }
            job.room += kept_for_originals;
            let kept_for_roots =
                job.room / 2 * usize::from(self.duties.iter().any(|duty| !duty.waiting.is_empty()));
            job.room -= kept_for_roots;
            self.add_originals(&mut job, |queues| &mut queues.originals, cx);
            job.room += kept_for_roots;
            if self.is_wave_near(cx) {
                job.room = job.room.min(BESIDE_A_WAVE);
            }
            let (first, all) = (self.queues.next_committee, self.committees());
            for committee in (first..all.end).chain(0..first) {
                if !self.duty(committee).waiting.is_empty() && !self.place.i_merge(committee) {
                    if job.room > 0 {
                        self.queues.next_committee = committee;
                    }
                    self.add_merges(&mut job, committee, cx);
                }
            }
            if job.entries.is_empty() && cx.now >= self.turn_of_the_unexpected(cx) {
                self.add_originals(&mut job, |queues| &mut queues.unexpected, cx);
            }
            if job.entries.is_empty() && !self.is_owed(cx) {
                self.add_originals(&mut job, |queues| &mut queues.put_off, cx);
            }
            if job.entries.is_empty() {
                self.add_memberships(&mut job, cx);
            }
        }
        if !self.queues.originals.is_empty() || !self.queues.memberships.is_empty() {
            self.queues.check_by(cx.now);
        }
        if !self.queues.unexpected.is_empty() {
            self.queues.check_by(self.turn_of_the_unexpected(cx));
        }
        if !self.queues.put_off.is_empty() {
            self.queues.check_by(self.view.at(2.0 / 3.0));
        }
        if !self.queues.strangers.is_empty() {
            self.queues.check_by(self.queues.strangers_turn);
        }
        for (committee, seats) in job.taking {
            self.duty_mut(committee).checking = seats;
        }
        (!job.entries.is_empty()).then_some((job.entries, job.claims))
    }

    fn add_merges(&mut self, job: &mut Job<P>, committee: CommitteeIndex, cx: &mut Context<P>) {
        let mut queue = std::mem::take(&mut self.duty_mut(committee).waiting);
        queue.sort_by_cached_key(|waiting| Reverse(waiting.message.seats.len()));
        for waiting in queue {
            // What has come to overlap cannot be counted anyway, and must be followed up now.
            let fits = self.duty(committee).count.screen(&waiting.message).is_ok();
            let left = match fits.then(|| self.held_until(&waiting, cx)).flatten() {
                Some(until) => {
                    self.queues.check_by(until);
                    Some(waiting)
                }
                None => self.add(job, waiting, cx).inspect(|_| self.queues.check_by(cx.now)),
            };
            self.duty_mut(committee).waiting.extend(left);
        }
    }

    fn add_originals(
        &mut self,
        job: &mut Job<P>,
        queue: fn(&mut Queues) -> &mut FairQueue<Waiting>,
        cx: &mut Context<P>,
    ) {
        let mut left = Vec::new();
        while job.room > 0
            && let Some((_, waiting)) = queue(&mut self.queues).pop()
        {
            left.extend(self.add(job, waiting, cx));
        }
        for waiting in left {
            drop(queue(&mut self.queues).push(waiting.from, waiting, usize::MAX));
        }
    }

    fn add_memberships(&mut self, job: &mut Job<P>, cx: &mut Context<P>) {
        while job.room >= SEAL_COST
            && let Some((sender, membership)) = self.queues.memberships.pop()
        {
            let committee = membership.committee;
            if is_banned(sender, cx) || !self.is_worth_checking(sender, &membership, cx) {
                continue;
            }
            job.room -= SEAL_COST;
            let seal = Some(membership.clone());
            job.claims.push(Claim { view: self.view.clone(), committee, sender, vote: None, seal });
            job.entries.push(Entry::Membership(sender, membership));
        }
    }

    /// Adds a message to the job or refuses it. Hands it back if it must wait for the next one.
    fn add(&mut self, job: &mut Job<P>, waiting: Waiting, cx: &mut Context<P>) -> Option<Waiting> {
        let (message, sender) = (waiting.message.clone(), waiting.from);
        let committee = message.committee;
        if is_banned(sender, cx) {
            return None;
        }
        if job.room == 0 {
            return Some(waiting);
        }
        let purpose = match self.purpose(&waiting) {
            Ok(purpose) => purpose,
            Err(reason) => {
                self.turn_away(&waiting, reason, cx);
                return None;
            }
        };
        let duty = &mut self.duties[usize::from(committee)];
        duty.cut_checks += usize::from(purpose == Purpose::Asked);
        if purpose == Purpose::New {
            let (unseen, taking) =
                (message.seats.difference(duty.count.seen()), job.taking.entry(committee).or_default());
            if !unseen.is_disjoint(taking) {
                return Some(waiting);
            }
            taking.add(&unseen);
        } else if purpose == Purpose::Evidence {
            self.evidence_checks.push(sender);
        }
        let known = duty.count.screen(&message).ok().filter(|known| !known.seats.is_empty());
        let seal = message.membership().filter(|membership| !duty.sealed.contains(membership));
        job.room = job.room.saturating_sub(1 + SEAL_COST * usize::from(seal.is_some()));
        cx.trace(Event::Checking { from: sender, message: message.clone(), purpose });
        let vote = Some(VoteClaim { message, known });
        job.claims.push(Claim { view: self.view.clone(), committee, sender, vote, seal });
        job.entries.push(Entry::Votes(waiting));
        None
    }
}

fn is_banned<P>(sender: Source, cx: &Context<P>) -> bool {
    matches!(sender, Source::Peer(peer) if cx.links.banned_until(peer).is_some())
}
