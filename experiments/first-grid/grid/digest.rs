//! Finding out what is missing: digests, swapped with a few peers once the waves have passed.
//!
//! No merger's word is trusted. Every node compares all its committees with peers in other rows, and where
//! they differ the one behind asks the other (`supply`); a merger is offered what the other holds. In a healthy slot
//! that costs a few small frames. A node that senses trouble keeps swapping for as long as that brings votes.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use types::Seats;

use super::ask::SUBSCRIBED_VALUES;
use super::context::Context;
use super::duty::spend;
use super::limits::DIGESTS_PER_SLOT;
use super::round::Round;
use super::state::Digests;
use super::trouble::{FEWEST_LINKS, FOLLOW_UP_MS, MUSTER_MS, STOCK_EVERY};
use crate::wire::{Item, Mark};
use crate::{Committee, CommitteeIndex, Peer, Point, Refusal, SlotView, Time};

/// The first swap waits for this much quiet, but not longer than the second figure past its usual time.
const QUIET_MS: f64 = 70.0;
const LONGEST_DELAY_MS: f64 = 150.0;
/// Later swaps, as shares of the slot: before the first late wave, and after it.
const ROUTINE: [f64; 2] = [0.47, 0.72];
/// Further swaps in a troubled slot, for the late votes. A builder always makes the first: it may carry no votes of
/// its own, and so have no other way to notice that it has lost its mergers.
const TROUBLED: [f64; 2] = [0.85, 0.92];
/// Follow-ups go on for this long after the last sign of trouble.
const PERSISTENCE_MS: f64 = 450.0;
const PEERS: usize = 3;
/// How many extra swaps a mere difference is worth, and how many digests get offers of votes still in flight.
const SECOND_LOOKS: usize = 3;
const LAST_CALLS: usize = 4;
/// The same offer is not sent to a peer again within this time.
const REPEAT_AFTER: Duration = Duration::from_millis(400);

impl Digests {
    pub(super) fn new<P>(view: &SlotView, cx: &Context<P>) -> Self {
        let first = view.third() + cx.wait(cx.settings.digest_after_ms);
        Digests {
            due: Some(first),
            first_by: Some(first + cx.wait(LONGEST_DELAY_MS)),
            troubled_at: None,
            roll_called_at: None,
            differences: 0,
            replies: 0,
            second_looks: 0,
            last_calls: 0,
            sent: BTreeMap::new(),
            taken: BTreeMap::new(),
            last_partners: Vec::new(),
            stock_due: Some(view.third() + cx.wait(MUSTER_MS)),
            few_peers: Vec::new(),
            subscribed: Vec::new(),
        }
    }

    /// While the waves are still coming in, every digest would differ.
    pub(super) fn wait_for_quiet<P>(&mut self, cx: &Context<P>) {
        if let (Some(due), Some(first_by)) = (self.due, self.first_by) {
            self.due = Some(due.max((cx.now + cx.wait(QUIET_MS)).min(first_by)));
        }
    }

    /// Repair has brought votes, so there may be more where those came from.
    pub(super) fn repaired<P>(&mut self, cx: &Context<P>) {
        if self.first_by.is_none() {
            self.troubled_at = Some(cx.now);
            self.swap_by(cx.now + cx.wait(FOLLOW_UP_MS) + cx.lag / 2);
        }
    }

    /// Something differed that may only have been votes in flight. One more swap will tell.
    pub(super) fn look_again<P>(&mut self, cx: &Context<P>) {
        if self.first_by.is_none() && self.second_looks < SECOND_LOOKS {
            let again = cx.now + cx.wait(FOLLOW_UP_MS) + cx.lag / 2;
            self.second_looks += usize::from(self.due.is_none_or(|due| due > again));
            self.swap_by(again);
        }
    }

    /// Moves a swap or a look for trouble that is due now.
    pub(super) fn put_off(&mut self, now: Time, until: Time) {
        for due in [&mut self.due, &mut self.stock_due].into_iter().flatten().filter(|due| **due <= now) {
            *due = until;
        }
    }

    pub(super) fn swap_by(&mut self, time: Time) {
        self.due = Some(self.due.map_or(time, |due| due.min(time)));
    }

    /// Whether we chose this peer to compare with, rather than it us.
    pub(super) fn chose(&self, peer: Peer) -> bool {
        self.sent.contains_key(&peer) || self.few_peers.contains(&peer)
    }

    pub(super) fn has_few_peers(&self) -> bool {
        !self.few_peers.is_empty()
    }

    pub(super) fn forget(&mut self, peer: Peer) {
        self.sent.remove(&peer);
    }
}

impl<P: Point> Round<P> {
    pub(super) fn tend_digests(&mut self, cx: &mut Context<P>) {
        // A slow checker is not quiet: it may be in the middle of the very wave that peers would offer.
        let is_checking = || self.duties.iter().any(|duty| !duty.checking.is_empty());
        if self.digests.due.is_some_and(|due| due <= cx.now) && is_checking() {
            self.digests.wait_for_quiet(cx);
        }
        if self.digests.stock_due.take_if(|due| *due <= cx.now).is_some() {
            if self.digests.first_by.is_some()
                && cx.now >= self.muster(cx)
                && self.committees().any(|it| self.is_orphan(it, cx))
            {
                // No quiet is worth waiting for where no wave will come.
                self.digests.first_by = Some(cx.now);
                self.digests.swap_by(cx.now);
            }
            if let Some(called_at) = self.digests.roll_called_at {
                self.act_on_roll(called_at, cx);
                self.digests.stock_due = Some(cx.now + STOCK_EVERY);
            } else if cx.now < self.muster(cx) {
                self.digests.stock_due = Some(self.muster(cx));
            } else if self.has_gone_unserved() {
                self.sense_trouble(cx);
            }
        }
        if self.digests.due.take_if(|due| *due <= cx.now).is_none() {
            return;
        }
        let earliest = self.view.third() + cx.wait(cx.settings.digest_after_ms) + cx.lag;
        if cx.now < earliest && !cx.lag.is_zero() {
            self.digests.due = Some(earliest);
            return;
        }
        let is_first = self.digests.first_by.take().is_some();
        let is_unanswered = self.digests.last_partners.iter().any(|peer| !cx.is_live(*peer));
        if is_unanswered || (is_first && self.has_gone_unserved()) {
            self.sense_trouble(cx);
        }
        self.swap_digests(cx);

        let troubled_at = self.digests.troubled_at;
        let last_swaps =
            if troubled_at.is_some() { TROUBLED.len() } else { usize::from(self.place.me.is_none()) };
        let later = ROUTINE.iter().chain(&TROUBLED[..last_swaps]);
        let soonest = cx.now + cx.wait(FOLLOW_UP_MS) + cx.lag / 2;
        self.digests.due = later.map(|share| self.view.at(*share)).find(|time| *time > soonest);
        let persists = troubled_at.is_some_and(|at| cx.now < at + cx.wait(PERSISTENCE_MS));

        if (persists || self.committees().any(|it| self.is_orphan(it, cx)))
            && cx.now < self.view.at(2.0 / 3.0)
        {
            self.digests.swap_by(soonest);
        }
    }

    pub(super) fn swap_digests(&mut self, cx: &mut Context<P>) {
        let peers = match self.digests.troubled_at {
            Some(_) if !self.digests.few_peers.is_empty() => self.digests.few_peers.clone(),
            Some(_) if self.is_fetching() => self.likely_peers(PEERS + 1, cx),
            _ => self.likely_peers(PEERS, cx),
        };
        let salt = cx.rng.random();
        self.send_digest(&peers, salt, cx);
        for peer in &peers {
            cx.ping(*peer);
            self.digests.sent.entry(*peer).or_default().push(salt);
        }
        self.digests.last_partners = peers;
        self.digests.replies = 0;
    }

    /// A few live peers of good standing, drawn at random. They are of other rows, but for one in three.
    pub(super) fn likely_peers(&self, count: usize, cx: &mut Context<P>) -> Vec<Peer> {
        let mut peers = cx.links.peers();
        peers.retain(|peer| matches!(peer, Peer::Node(_)) && cx.is_live(*peer));
        peers.shuffle(&mut cx.rng);
        peers.sort_by_key(|peer| cx.links.standing(*peer));
        let (row, mut column): (Vec<_>, Vec<_>) =
            peers.iter().partition(|peer| self.place.is_row_mate(**peer));
        // One of them is the nearest of a few, since what it has can be fetched soonest.
        let nearness = |peer: Peer| (cx.links.standing(peer), cx.links.round_trip(peer));
        let nearest = (0..column.len().min(8)).min_by_key(|index| nearness(column[*index]));
        let mut chosen: Vec<_> = nearest.map(|index| column.remove(index)).into_iter().collect();
        chosen.extend(column.into_iter().take(count - count / 3 - chosen.len()));
        chosen.extend(row.into_iter().take(count - chosen.len()));
        chosen
    }

    /// Offers all that we hold of a duty, unless the peer has it or was just told.
    pub(super) fn offer_totals(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        seats: &Seats,
        cx: &mut Context<P>,
    ) {
        if self.place.me.is_none() {
            return self.hand_over(peer, committee, seats, cx);
        }
        let is_known = seats.is_subset(&self.duty(committee).claimed_by(peer));
        let offered = &mut self.duty_mut(committee).with(peer).offered;
        if !is_known && (offered.0 != seats.len() || cx.now >= offered.1 + REPEAT_AFTER) {
            *offered = (seats.len(), cx.now);
            self.offer(&[peer], committee, seats, cx);
        }
    }

    fn send_digest(&self, peers: &[Peer], salt: u16, cx: &mut Context<P>) {
        let digest =
            Item::Digest(salt, self.duties.iter().map(|duty| Mark::of(&duty.public(cx.now), salt)).collect());
        for peer in peers {
            cx.send(*peer, self.slot(), &digest);
        }
    }

    pub(super) fn take_digest(
        &mut self,
        peer: Peer,
        salt: u16,
        marks: &[Mark],
        cx: &mut Context<P>,
    ) -> Result<(), Refusal> {
        let fits = |(mark, committee): (&Mark, &Committee)| usize::from(mark.count) <= committee.size();
        if marks.len() != self.duties.len() || !marks.iter().zip(&self.view.committees).all(fits) {
            return Err(Refusal::Malformed);
        }
        if !spend(self.digests.taken.entry(peer).or_default(), DIGESTS_PER_SLOT) {
            return Err(Refusal::OverQuota);
        }
        if self.digests.has_few_peers()
            && self.digests.few_peers.len() <= FEWEST_LINKS
            && matches!(peer, Peer::Node(_))
        {
            // Its pong may be a long way off yet.
            self.subscribe_once(peer, cx);
        }
        let (mut differences, is_reply) =
            (0, self.digests.sent.get(&peer).is_some_and(|salts| salts.contains(&salt)));
        let is_last_call =
            self.last_call(cx).contains(&cx.now) && spend(&mut self.digests.last_calls, LAST_CALLS);
        for (committee, theirs) in self.committees().zip(marks) {
            let seats = self.duty(committee).public(cx.now);
            if Mark::of(&seats, salt) == *theirs {
                self.note_shown(peer, committee, &seats, cx);
                continue;
            }
            differences += 1;
            let is_ahead = seats.len() * 9 > usize::from(theirs.count) * 10;
            // A merger wants to know exactly what it lacks, so as to ask by subtree.
            let wants_offer = self.place.merger_for(peer, committee).is_some()
                || self.place.me.is_none()
                || self.digests.has_few_peers()
                || self.values.len() > SUBSCRIBED_VALUES;
            if wants_offer && (is_ahead || is_last_call || self.is_settled(committee, cx)) {
                self.offer_totals(peer, committee, &seats, cx);
            }
            if !self.place.i_merge(committee) && matches!(peer, Peer::Node(_)) {
                self.take_hint(peer, committee, theirs.count.into(), is_reply, cx);
            }
        }
        let differs = differences > 0;
        if is_reply {
            self.digests.replies += 1;
            self.digests.differences = if self.digests.replies == 1 {
                differences
            } else {
                differences.min(self.digests.differences)
            };
        }
        if differs && cx.now < self.view.at(2.0 / 3.0) {
            self.digests.look_again(cx);
        }
        if differs && !is_reply {
            self.send_digest(&[peer], salt, cx);
        }
        Ok(())
    }
}
