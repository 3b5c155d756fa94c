//! Step 1, gather: bringing singles and batches to the mergers of their home row.
//!
//! A node carries each one until a merger's sum shows it. If none does in time it tries the next nodes in
//! rank, more each time, and those stand in. A stand-in pushes no merge: it offers what it holds to its row
//! and to a few column mates, who fetch it and offer it to their own mergers.
//!
//! Votes whose home is another row that cannot be reached are *stranded*. They go to any merger that can be found.

use std::time::Duration;

use rand::seq::IndexedRandom;
use types::Seats;

use super::context::Context;
use super::round::Round;
use super::state::{Carried, Waiting};
use super::trouble::FEW_LINKS;
use crate::wire::{Delivery, Item};
use crate::{CommitteeIndex, Event, Membership, Peer, Point, Row, Source, Time};

/// Votes that come after one-third slot wait at their source for one of these moments, so that a trickle of
/// them costs a few waves and not one each. The first leaves time for a fast clock's votes, which may be owed;
/// the second takes all that came by three quarters. After the last they go at once.
const LATE_WAVES: [f64; 3] = [0.5, 0.755, 0.86];
/// A vote that came this long after one-third slot may have come before it, by a true clock.
pub(super) const MAY_BE_OWED: Duration = Duration::from_millis(270);
/// How long after one-third slot a cell should have shown our votes, beyond the link's patience.
const CELL_DUE_MS: f64 = 20.0;
/// The same for a vote that only a root can show, and for a late vote after its release.
const ROOT_DUE_MS: f64 = 260.0;
const LATE_DUE_MS: f64 = 200.0;
/// How long a late vote takes to get everywhere.
const LATE_SPREAD_MS: f64 = 480.0;
/// How often the circle of stand-ins doubles.
const WIDEN_EVERY: Duration = Duration::from_millis(110);
/// A stand-in whose mergers have come back gives them this long past one-third slot to show its votes.
const MERGERS_GRACE_MS: f64 = 100.0;
const STAND_IN_PACE_MS: f64 = 40.0;
const STAND_IN_COLUMN_MATES: usize = 4;
/// How many column mates get stranded votes when our own mergers are lost too.
const FOSTER_MATES: usize = 3;

impl<P: Point> Round<P> {
    pub(super) fn carry(&mut self, waiting: &Waiting, cx: &Context<P>) {
        let (message, delivery) = (waiting.message.clone(), waiting.delivery);
        let is_home = message.seats.is_subset(&self.home(message.committee));
        let for_a_row_mate = is_home && self.is_row_mate(waiting.from);
        let is_own = !matches!(waiting.from, Source::Peer(_));
        let release = if is_own && delivery == Delivery::Late { self.late_wave(cx.now, cx) } else { cx.now };
        if !(for_a_row_mate && self.place.i_merge(message.committee)) {
            let duty = self.duty_mut(message.committee);
            duty.carried.push(Carried {
                message,
                came: cx.now,
                is_withheld: release > cx.now,
                release,
                sent_to: Vec::new(),
                delivery,
                for_a_row_mate,
                is_forward: false,
            });
        }
    }

    /// When a late vote that came at this time is released. New votes keep totals from coming to agree, so in a
    /// troubled slot, and on the clock, the first wave is left out: what may be owed goes at once, and the rest after the deadline.
    fn late_wave(&self, came: Time, cx: &Context<P>) -> Time {
        let skips_first = self.digests.troubled_at.is_some() || cx.settings.clocked;
        if skips_first && came <= self.view.third() + MAY_BE_OWED {
            return cx.now;
        }
        let mut waves = LATE_WAVES.iter().skip(usize::from(skips_first)).map(|share| self.view.at(*share));
        waves.find(|wave| *wave >= came).unwrap_or(cx.now)
    }

    /// Keeps a good membership, and sends it the way that its votes will go.
    pub(super) fn note_sealed(&mut self, from: Source, membership: Membership, cx: &mut Context<P>) {
        let committee = membership.committee;
        let is_gathered =
            self.is_row_mate(from) || (matches!(from, Source::Peer(_)) && self.place.i_merge(committee));
        if let Some(home) = self.committee(committee).common_home(&membership.seats).filter(|_| !is_gathered)
        {
            let item = Item::Membership(membership.clone());
            self.gatherers(committee, home, 0, cx)
                .0
                .into_iter()
                .for_each(|peer| cx.send(peer, self.slot(), &item));
        }
        self.duty_mut(committee).sealed.push(membership);
    }

    pub(super) fn gather(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        let mut carried = std::mem::take(&mut self.duty_mut(committee).carried);
        if carried.is_empty() {
            return;
        }
        let (by_mergers, by_stand_ins) = self.shown(committee, cx);
        let mut standing_in_for = Seats::new();
        carried.retain_mut(|carried| {
            let seats = carried.message.seats.clone();
            if carried.is_withheld {
                carried.release = self.late_wave(carried.came, cx).max(carried.release.min(cx.now));
                carried.is_withheld = carried.release > cx.now;
            }
            if carried.release > cx.now {
                self.duty_mut(committee).wake_at(carried.release);
                true
            } else if carried.for_a_row_mate {
                let is_hidden = !seats.is_subset(&by_mergers);
                standing_in_for.add(&if is_hidden { seats } else { Seats::new() });
                is_hidden
            } else {
                // Anyone can claim a vote. That counts for nothing until we have sent it to them.
                let by_stand_in =
                    |peer: &Peer| by_stand_ins.iter().any(|(it, shown)| it == peer && seats.is_subset(shown));
                let is_shown = (carried.is_forward && seats.is_subset(&by_mergers))
                    || carried.sent_to.iter().any(by_stand_in);
                !is_shown && self.bring(carried, &mut standing_in_for, cx)
            }
        });
        self.duty_mut(committee).carried = carried;
        self.stand_in(committee, &standing_in_for, cx);
    }

    /// Sends one single or batch as far as is due by now. Returns whether to keep carrying it.
    fn bring(&mut self, carried: &mut Carried, standing_in_for: &mut Seats, cx: &mut Context<P>) -> bool {
        let (committee, seats) = (carried.message.committee, &carried.message.seats);
        let Some(home) = self.committee(committee).common_home(seats) else { return false };
        let is_home = home == self.place.row;
        let mergers = self.place.mergers(self.place.row, committee).filter(|peer| cx.links.is_open(*peer));
        let patience = mergers.map(|peer| cx.links.patience(peer)).min();
        let due = match carried.delivery {
            Delivery::Late => LATE_DUE_MS,
            _ if is_home
                || self.digests.has_few_peers()
                || !carried.sent_to.iter().any(|peer| cx.is_live(*peer)) =>
            {
                CELL_DUE_MS
            }
            _ => ROOT_DUE_MS,
        };
        let doubt =
            carried.release.max(self.view.third()) + cx.wait(due) + patience.unwrap_or_default() + cx.lag / 2;
        let widen_every = WIDEN_EVERY + cx.lag / 2;
        let level = if cx.now < doubt {
            0
        } else {
            1 + (cx.now.since(doubt).as_micros() / widen_every.as_micros()) as u32
        };

        let (mut peers, is_our_turn) = self.gatherers(committee, home, level, cx);
        // Its home cannot be reached. Our own mergers can take it across, or a mate's.
        let is_stranded = !is_home && !peers.iter().any(|peer| cx.is_live(*peer));
        if is_stranded && !self.place.i_merge(committee) {
            peers.extend(self.fosterers(committee, cx));
        }
        peers.retain(|peer| !carried.sent_to.contains(peer));
        let is_first_send = !carried.is_forward;
        if !peers.is_empty() {
            carried.is_forward =
                carried.is_forward || self.duty_mut(committee).forwards.enter(&carried.message);
            if !carried.is_forward {
                // It has left already, inside one of our sums.
                return false;
            }
            carried.sent_to.extend(&peers);
            cx.send_votes(&peers, &carried.message, carried.delivery);
            cx.trace(Event::Forwarded { to: peers, message: carried.message.clone() });
        }
        if is_home && self.place.i_merge(committee) {
            self.note_news(committee, seats, carried.delivery, cx);
            return false;
        }
        if (level > 0 || is_our_turn) && is_home {
            self.sense_trouble(cx);
        }
        if is_first_send && carried.delivery == Delivery::Late {
            // No routine swap would notice if its mergers were cut off just after showing it.
            self.digests.swap_by(cx.now + cx.wait(LATE_SPREAD_MS) + cx.lag);
        }
        if is_stranded || (level > 0 && !is_home) {
            // If its home only hides it or is slow, an offer is cheaper: the vote may be on its way after all.
            self.duty_mut(committee).to_pass_on.add(seats);
            if !is_stranded && self.is_orphan(committee, cx) {
                self.offer(&self.near_column_mates(STAND_IN_COLUMN_MATES, cx), committee, seats, cx);
            }
            return false;
        }
        if is_our_turn {
            standing_in_for.add(seats);
        } else {
            self.duty_mut(committee).wake_at(doubt + widen_every * level);
        }
        true
    }

    /// Nobody asks a builder for votes. So to a peer whose count differs it pushes those of its own clients that are
    /// among `seats`, once.
    pub(super) fn hand_over(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        seats: &Seats,
        cx: &mut Context<P>,
    ) {
        let duty = self.duty_mut(committee);
        for message in duty.originals.clone() {
            let is_due =
                message.seats.is_subset(seats) && !message.seats.is_subset(&duty.with(peer).handed_over);
            if is_due
                && (duty.forwards.newest_first().any(|it| *it == message) || duty.forwards.enter(&message))
            {
                duty.with(peer).handed_over.add(&message.seats);
                cx.send_votes(&[peer], &message, Delivery::Urgent);
                cx.trace(Event::Forwarded { to: vec![peer], message });
            }
        }
    }

    /// Our own mergers, or else mates who may have some.
    fn fosterers(&self, committee: CommitteeIndex, cx: &mut Context<P>) -> Vec<Peer> {
        if self.has_mergers(committee, cx) {
            return self.place.mergers(self.place.row, committee).filter(|peer| cx.is_live(*peer)).collect();
        }
        let mates = self.near_column_mates(2 * STAND_IN_COLUMN_MATES, cx);
        mates.choose_multiple(&mut cx.rng, FOSTER_MATES).copied().collect()
    }

    /// Who should get votes of this home after `level` doubts, and whether we are among them ourselves.
    fn gatherers(
        &self,
        committee: CommitteeIndex,
        home: Row,
        level: u32,
        cx: &Context<P>,
    ) -> (Vec<Peer>, bool) {
        let mut peers: Vec<_> =
            self.place.mergers(home, committee).filter(|peer| cx.links.takes_pushes(*peer, cx.now)).collect();
        let has_merger = peers.iter().any(|peer| cx.is_live(*peer));
        if (has_merger && level == 0) || (home == self.place.row && self.place.i_merge(committee)) {
            return (peers, false);
        }
        if home != self.place.row {
            let relays: Vec<_> = self.place.column_mates_in(home).filter(|peer| cx.is_live(*peer)).collect();
            // A column's committees go through one relay, so that they share a frame.
            let first = usize::from(committee) % self.place.topology.columns() % relays.len().max(1);
            peers
                .extend(relays.into_iter().skip(if level == 0 { first } else { 0 }).take(1 + level as usize));
            peers.sort_unstable();
            peers.dedup();
            return (peers, false);
        }
        let circle = (2 << level.clamp(1, 12)) - 2;
        let ranking =
            self.place.topology.ranking(home, committee).skip(self.place.topology.mergers_per_row());
        let earlier = ranking.take_while(|node| Some(*node) != self.place.me).map(Peer::Node);
        let stand_ins: Vec<_> = earlier.filter(|peer| cx.is_live(*peer)).take(circle).collect();
        // A builder ranks after everyone, and so stands in only when nobody is left.
        let is_our_turn = stand_ins.len() < if self.place.me.is_some() { circle } else { 1 };
        peers.extend(stand_ins);
        (peers, is_our_turn)
    }

    /// The seats that mergers have shown, and those that other row mates have.
    fn shown(&self, committee: CommitteeIndex, cx: &Context<P>) -> (Seats, Vec<(Peer, Seats)>) {
        let (duty, home) = (self.duty(committee), self.home(committee));
        let (mut by_mergers, mut by_stand_ins) = (Seats::new(), Vec::new());

        for peer in duty.dealings.keys().copied() {
            let (claimed, is_row_mate) = (duty.claimed_by(peer), self.is_row_mate(Source::Peer(peer)));
            match self.place.merger_for(peer, committee) {
                Some(_) if !is_row_mate => by_mergers.add(&claimed.difference(&home)),
                // A merger's own votes must still reach its twin.
                Some(_) if self.place.i_merge(committee) => {}
                Some(_) if self.is_doubtful(peer, committee, &claimed.intersection(&home), cx) => {
                    by_mergers.add(&claimed.difference(&home));
                }
                Some(_) => by_mergers.add(&claimed),
                None if is_row_mate => {
                    by_stand_ins.push((peer, claimed));
                }
                None => {}
            }
        }
        (by_mergers, by_stand_ins)
    }

    /// Offers the votes that no merger has shown. Until one-third slot more are coming, so it waits for that.
    fn stand_in(&mut self, committee: CommitteeIndex, seats: &Seats, cx: &mut Context<P>) {
        let (offered, offered_at) = &self.duty(committee).offered_as_stand_in;
        if seats.is_subset(offered) {
            return;
        }
        let grace = if self.has_mergers(committee, cx) { MERGERS_GRACE_MS } else { 0.0 };
        let first = self.view.third() + cx.wait(grace);
        let turn = first.max(*offered_at + cx.wait(STAND_IN_PACE_MS));

        if cx.now < turn {
            return self.duty_mut(committee).wake_at(turn);
        }
        let mut mates = self.near_column_mates(STAND_IN_COLUMN_MATES, cx);
        mates.extend(self.row_audience(cx).into_iter().filter(|peer| cx.is_live(*peer)));
        self.offer(&mates, committee, seats, cx);
        let offered = seats.union(offered);
        self.duty_mut(committee).offered_as_stand_in = (offered, cx.now);
    }

    /// Hands what repair has brought to the mergers who lack it: our row's, or as a merger the column's.
    pub(super) fn pass_on(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        let seats = &self.duty(committee).to_pass_on;
        if seats.is_empty() || self.place.i_merge(committee) {
            return self.expect_crossing(committee, cx);
        }
        for merger in self.place.mergers(self.place.row, committee) {
            if cx.is_live(merger) {
                self.offer(
                    &[merger],
                    committee,
                    &seats.difference(&self.duty(committee).claimed_by(merger)),
                    cx,
                );
            }
        }
        // Our row's votes must leave it even if its mergers and the stand-ins' mates all hide them.
        let hidden = seats.intersection(&self.home(committee)).difference(&self.shown(committee, cx).0);
        if !hidden.is_empty() {
            self.offer(&self.near_column_mates(1, cx), committee, &hidden, cx);
        }
        self.duty_mut(committee).to_pass_on = Seats::new();
    }

    /// The best few, or all that are left once most are lost: then few of them still have a merger to tell.
    pub(super) fn near_column_mates(&self, count: usize, cx: &Context<P>) -> Vec<Peer> {
        let mut mates: Vec<_> = self.place.column_mates.iter().copied().map(Peer::Node).collect();
        mates.retain(|mate| cx.is_live(*mate));
        mates.sort_by_key(|mate| (cx.links.standing(*mate), cx.links.round_trip(*mate)));
        if mates.len() > FEW_LINKS || mates.len() * 3 > self.place.column_mates.len() {
            mates.truncate(count);
        }
        mates
    }

    fn is_row_mate(&self, source: Source) -> bool {
        matches!(source, Source::Peer(peer) if self.place.is_row_mate(peer))
    }
}
