//! Noticing that a slot has gone wrong, and finding out which links are left.
//!
//! A node that lacks a whole row or committee, or whose votes no merger shows, pings all its links. If few answer
//! it is on an island, where there may be no merger at all, and it floods: it has few votes to flood with.

use std::time::Duration;

use types::{Seat, Seats};

use super::context::Context;
use super::duty::Duty;
use super::round::Round;
use crate::wire::Grain;
use crate::{CommitteeIndex, Peer, Point, Row, Time};

pub(super) const FOLLOW_UP_MS: f64 = 140.0;

/// A node with this few live links swaps with them all.
pub(super) const FEW_LINKS: usize = 12;
/// With this few, paths are long, so it asks each for everything before any is offered.
pub(super) const FEWEST_LINKS: usize = 6;
/// By this long after one-third slot, every committee should have votes from every row.
pub(super) const MUSTER_MS: f64 = 230.0;
pub(super) const STOCK_EVERY: Duration = Duration::from_millis(70);

impl<P: Point> Round<P> {
    pub(super) fn muster(&self, cx: &Context<P>) -> Time {
        self.view.third() + cx.wait(MUSTER_MS) + cx.lag
    }

    /// Whether some committee has far fewer votes than the fullest, or none from some row. Chance explains neither.
    pub(super) fn has_gone_unserved(&self) -> bool {
        let at_hand = |duty: &Duty<P>| {
            let unchecked = duty.waiting.iter().map(|waiting| &waiting.message.seats);
            unchecked.fold(duty.count.seen().union(&duty.checking), |all, seats| all.union(seats))
        };
        let at_hand: Vec<Seats> = self.duties.iter().map(at_hand).collect();
        let counts = at_hand.iter().map(Seats::len);
        let (least, most) = (counts.clone().min().unwrap_or(0), counts.max().unwrap_or(0));
        let lacks_a_row = |committee| {
            let (members, seen) = (self.committee(committee), &at_hand[usize::from(committee)]);
            let mut subtrees = (0..self.place.topology.rows().len() as Row).map(|row| members.subtree(row));
            subtrees.any(|subtree| Seat::range(subtree.clone()).len() >= 8 && seen.count_in(subtree) == 0)
        };
        least * 3 + 16 < most * 2 || (most > 0 && self.committees().any(lacks_a_row))
    }

    /// Something is wrong in this slot. The roll call tells which links can still be used.
    pub(super) fn sense_trouble(&mut self, cx: &mut Context<P>) {
        self.digests.troubled_at = Some(cx.now);
        if self.digests.roll_called_at.is_none() {
            self.digests.roll_called_at = Some(cx.now);
            if self.digests.first_by.is_none() {
                self.digests.swap_by(cx.now + cx.wait(FOLLOW_UP_MS) + cx.lag);
            }
            call_roll(cx);
            self.digests.stock_due = Some(cx.now + STOCK_EVERY);
            self.duties
                .iter_mut()
                .filter(|duty| !duty.carried.is_empty())
                .for_each(|duty| duty.wake_at(cx.now));
        }
    }

    /// Does what the answers to the roll call so far call for.
    pub(super) fn act_on_roll(&mut self, called_at: Time, cx: &mut Context<P>) {
        self.take_stock(called_at, cx);
        self.is_split |= cx.now > self.view.start && cx.links.is_split(cx.now);
        if cx.now >= self.view.third() && self.is_owed(cx) {
            self.offer_bequests(called_at, cx);
            if !self.digests.has_few_peers() {
                self.subscribe_blindly(called_at, cx);
            }
        }
    }

    /// Counts who answered the roll call. Any other frame from a peer tells that its answer is only slow.
    fn take_stock(&mut self, called_at: Time, cx: &mut Context<P>) {
        // Those who have not answered yet may only be slow.
        if cx.now < self.view.third().max(called_at + STOCK_EVERY + cx.lag) {
            return;
        }
        let mut peers = cx.links.peers();
        peers.retain(|peer| {
            (cx.links.heard_since(*peer, called_at) || cx.links.has_replied_since(*peer, called_at))
                && cx.is_live(*peer)
        });
        let heard = peers.len();
        peers.retain(|peer| cx.links.has_replied_since(*peer, called_at));
        if heard > FEW_LINKS || heard * 3 > 2 * self.place.mates().count() {
            peers.clear();
        }
        if peers.len() <= FEWEST_LINKS {
            peers.iter().for_each(|peer| self.subscribe_once(*peer, cx));
        }
        if peers != self.digests.few_peers {
            self.digests.few_peers = peers;
            self.duties.iter_mut().for_each(|duty| duty.wake_at(cx.now));
        }
    }

    /// A node with few links left cannot count on any merger. It holds few votes too, so it can afford to tell all
    /// its peers of each as it comes, which saves a round trip on every hop.
    pub(super) fn tell_the_few(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        if !self.digests.few_peers.is_empty() && cx.now >= self.view.third() {
            let seats = self.duty(committee).public(cx.now);
            for peer in self.digests.few_peers.clone() {
                self.offer_totals(peer, committee, &seats, cx);
            }
        }
    }

    pub(super) fn subscribe_once(&mut self, peer: Peer, cx: &mut Context<P>) {
        if self.digests.subscribed.len() < 2 * FEW_LINKS && !self.digests.subscribed.contains(&peer) {
            self.digests.subscribed.push(peer);
            self.committees().for_each(|committee| self.subscribe(peer, committee, Grain::Rest, cx));
        }
    }
}

/// Pings every roster peer.
pub(super) fn call_roll<P>(cx: &mut Context<P>) {
    cx.links.peers().into_iter().filter(|peer| matches!(peer, Peer::Node(_))).for_each(|peer| cx.ping(peer));
}
