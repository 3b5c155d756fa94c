//! Steps 2 and 3, cross and spread: what a merger sends.
//!
//! A cell is the running total of one subtree, and a root that of all the other rows' subtrees. Keeping the
//! two apart lets every node hold its own row's cell, and lets each be a forward that adds a validator.

use std::sync::Arc;

use types::Seats;

use super::context::Context;
use super::duty::{Duty, Told};
use super::limits::MERGES_PER_DUTY;
use super::round::Round;
use crate::wire::Delivery;
use crate::{CommitteeIndex, Event, Form, Known, Message, Peer, Point, Row, Source, Time};

/// Picks what one audience has been told.
type Audience<P> = fn(&mut Duty<P>) -> &mut Told;

impl<P: Point> Round<P> {
    /// Sends our row's cells along the column, and those of other rows that repair brought to us.
    pub(super) fn cross(&mut self, delivery: Delivery, cx: &mut Context<P>) {
        for committee in self.merged.clone() {
            let column = self.column(committee, cx);
            let rescued = std::mem::take(&mut self.duty_mut(committee).to_pass_on);
            let home = self.home(committee);
            let mut subtrees = self.subtrees_of(committee, &rescued.difference(&home));
            subtrees.push(home);
            for subtree in subtrees {
                self.push(committee, &subtree, &column, |duty| &mut duty.crossed, delivery, cx);
            }
        }
    }

    /// Sends our row the sum of all the other rows' cells.
    pub(super) fn spread_root(&mut self, delivery: Delivery, cx: &mut Context<P>) {
        let row = self.row_audience(cx);
        for committee in self.merged.clone() {
            let abroad = self.committee(committee).all().difference(&self.home(committee));
            self.push(committee, &abroad, &row, |duty| &mut duty.spread, delivery, cx);
        }
    }

    /// Sends our row its own cell.
    pub(super) fn spread_cell(&mut self, delivery: Delivery, cx: &mut Context<P>) {
        let row = self.row_audience(cx);
        for committee in self.merged.clone() {
            self.push(committee, &self.home(committee), &row, |duty| &mut duty.spread, delivery, cx);
        }
    }

    /// A merger that was lost in the middle of a wave reached only some of the column. Whoever has its cell says so.
    pub(super) fn offer_bequests(&mut self, called_at: Time, cx: &mut Context<P>) {
        for committee in self.merged.clone() {
            let duty = self.duty(committee);
            let pieces = duty.count.tallies().iter().flat_map(|tally| tally.pieces());
            // The first offer cannot wait for the roll call's patience to run out.
            let is_lost = |peer| {
                !cx.is_live(peer)
                    || (duty.bequests_offered.is_empty() && !cx.links.has_replied_since(peer, called_at))
            };
            let left = pieces.filter(|piece| matches!(piece.from, Source::Peer(peer) if is_lost(peer)));
            let seats = left.fold(Seats::new(), |all, piece| all.union(&piece.seats));
            let seats = seats.difference(&duty.crossed.seats).difference(&duty.bequests_offered);
            if !seats.is_empty() {
                let mut column = self.column(committee, cx);
                column.extend(self.place.mergers(self.place.row, committee));
                column.retain(|peer| cx.is_live(*peer));
                self.offer(&column, committee, &seats, cx);
                self.duty_mut(committee).bequests_offered.add(&seats);
            }
        }
    }

    /// The other rows' mergers of a committee.
    fn column(&self, committee: CommitteeIndex, cx: &Context<P>) -> Vec<Peer> {
        let others = (0..self.place.topology.rows().len() as Row).filter(|row| *row != self.place.row);
        let mergers = others.flat_map(|row| self.place.mergers(row, committee));
        mergers.filter(|peer| cx.links.takes_pushes(*peer, cx.now)).collect()
    }

    /// A peer has missed our waves. It is told what we hold, and asks for what it still lacks.
    pub(super) fn bring_up_to_date(&mut self, peer: Peer, cx: &mut Context<P>) {
        for committee in self.merged.clone() {
            if self.place.merger_for(peer, committee).is_some() {
                self.offer(&[peer], committee, &self.duty(committee).crossed.seats, cx);
            }
        }
        for duty in self.duties.iter_mut().filter(|duty| !duty.carried.is_empty()) {
            duty.wake_at(cx.now);
        }
    }

    /// A row's mergers each send to everyone, so that losing one costs no time. But late votes are in no hurry, and on
    /// overloaded machines the second copy itself is what costs time. Then they split the peers between them.
    fn our_share(
        &self,
        committee: CommitteeIndex,
        peers: &[Peer],
        delivery: Delivery,
        cx: &Context<P>,
    ) -> Vec<Peer> {
        let is_calm = self.digests.troubled_at.is_none();
        let may_split =
            cx.lag >= cx.wait(cx.settings.split_waves_from_lag_ms) || (delivery == Delivery::Late && is_calm);
        let is_sound = |twin| cx.is_live(twin) && !cx.links.is_distrusted(twin);
        let topology = &self.place.topology;
        let rank = self.place.me.and_then(|me| topology.rank(me, committee));
        let Some(rank) =
            rank.filter(|_| may_split && self.place.mergers(self.place.row, committee).all(is_sound))
        else {
            return peers.to_vec();
        };
        let mergers = topology.mergers(self.place.row, committee).count();
        let is_ours = |peer: &Peer| match (*peer, self.place.row_of(*peer)) {
            (Peer::Node(node), Some(row)) => {
                let theirs = topology.rank(node, committee).unwrap_or(0);
                theirs % mergers == rank || (row == self.place.row && theirs < mergers)
            }
            _ => true,
        };
        peers.iter().copied().filter(is_ours).collect()
    }

    fn push(
        &mut self,
        committee: CommitteeIndex,
        scope: &Seats,
        peers: &[Peer],
        audience: Audience<P>,
        delivery: Delivery,
        cx: &mut Context<P>,
    ) {
        let peers = &self.our_share(committee, peers, delivery, cx);
        let duty = self.duty_mut(committee);
        let news = duty.public(cx.now).intersection(scope).difference(&audience(duty).seats);
        if news.is_empty() || peers.is_empty() {
            return;
        }
        if audience(duty).merges + duty.count.tallies().len() <= MERGES_PER_DUTY {
            for message in messages_for(duty, committee, scope, &news) {
                let told = audience(duty);
                if message.form == Form::Merge && !super::duty::spend(&mut told.merges, MERGES_PER_DUTY) {
                    continue;
                }
                told.seats.add(&message.seats);
                cx.send_votes(peers, &message, delivery);
                cx.trace(Event::Forwarded { to: peers.to_vec(), message });
            }
        }
        // What may not be pushed, being past the ration or inside a coarser piece, can still be asked for.
        let told = audience(duty);
        let untold = news.difference(&told.seats);
        told.seats.add(&untold);
        self.offer(peers, committee, &untold, cx);
    }
}

/// For each value, the sum of all that is held within `scope`. Where that would add no validator to our
/// earlier forwards, those of them that carry the news go again instead.
fn messages_for<P: Point>(
    duty: &mut Duty<P>,
    committee: CommitteeIndex,
    scope: &Seats,
    news: &Seats,
) -> Vec<Arc<Message>> {
    let mut messages = Vec::new();
    for tally in duty.count.tallies().iter().filter(|tally| !tally.total().seats.is_disjoint(news)) {
        let sum = tally.shared(scope).unwrap_or_else(|| Known::sum(tally.cover(scope).0));
        let mut left = sum.seats.intersection(news);
        if left.is_empty() || sum.point.is_identity() {
            continue;
        }
        let (value, signature) = (tally.value().clone(), sum.point.to_bytes());
        let merge = Arc::new(Message { committee, value, seats: sum.seats, signature, form: Form::Merge });
        if duty.forwards.enter(&merge) {
            messages.push(merge);
            continue;
        }
        for earlier in duty.forwards.newest_first() {
            if earlier.value == merge.value
                && earlier.seats.is_subset(scope)
                && !earlier.seats.is_disjoint(&left)
            {
                left.remove(&earlier.seats);
                messages.push(earlier.clone());
            }
        }
    }
    messages
}
