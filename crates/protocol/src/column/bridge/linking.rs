//! Rule 11: the two standing requests between a go-between and the mergers on both its sides.
//!
//! It asks each merger for the votes that it has at first hand, and each merger asks it for its totals. It does not
//! matter what the sides share. A merger holds its first-hand votes as originals, so it can leave out just what the
//! go-between has. And a total that contains all that a node holds always fits.

use std::collections::BTreeMap;
use std::sync::Arc;

use types::Seats;

use super::finding::Bridge;
use super::links::Links;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{Effort, GUESTS, NEVER, SLACK, Scene};
use crate::column::tally::Duty;
use crate::wire::WantKind;
use crate::{Message, Peer, Point, Row, Time};

/// How many go-betweens a merger follows at first. They may be false, so it follows three times as many each time that it asks again.
const FOLLOWED: usize = 3;

/// One duty's links, beside what is known of it.
pub(super) struct Linking<'a, P> {
    pub(super) links: &'a mut Links,
    pub(super) duty: &'a Duty<P>,
}

impl<P: Point> Linking<'_, P> {
    fn link(&mut self, peer: Peer, kind: WantKind, scene: &Scene, io: &mut Io<P>) {
        let answered_at = io.now.max(scene.times.third) + scene.times.trips.far + 2 * SLACK;
        self.links.renewed_until.get_or_insert(answered_at);
        if scene.place.me.is_none() {
            self.links.carried.get_or_insert_default();
            self.links.carry_singles(self.duty);
        }
        if kind == WantKind::Gather { &mut self.links.gathered } else { &mut self.links.followed }
            .insert(peer);
        self.links.asks.push((kind, peer));
    }

    /// Whether we deal with go-betweens for the column. In a large network only the first merger of each region does,
    /// of those that it can reach, and offers the others what it gets.
    fn is_head(&self, since: Time, scene: &Scene, io: &mut Io<P>) -> bool {
        let place = &scene.place;
        if !self.duty.i_merge || !scene.effort.has_heads {
            return self.duty.i_merge;
        }
        let ahead =
            place.gatherers(place.region(place.row), self.duty.committee).take_while(|it| !place.is_me(*it));
        let ahead: Vec<_> = ahead.filter(|node| !io.peers.is_silent(*node)).collect();
        if !ahead.iter().any(|node| io.peers.has_answered_since(*node, since)) {
            for node in ahead.iter().filter(|node| !io.peers.is_probed(**node)).collect::<Vec<_>>() {
                io.probe(*node, scene.slot(), Turn::Request);
            }
        }
        ahead.is_empty()
    }

    /// Makes the links that are missing.
    pub(super) fn make_links(
        &mut self,
        bridge: &mut Bridge,
        is_troubled: bool,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (place, Effort { has_heads, has_few_rows, .. }) = (&scene.place, scene.effort);
        let mut ranking = bridge.ranking(self.duty.committee, scene, &io.peers);
        // Among many, each would take itself for the first, since it cannot tell which others are true.
        let is_first = bridge.are_few() && ranking.iter().take(FOLLOWED).any(|node| place.is_me(*node));
        if self.links.is_followed() || is_first {
            let followers = Vec::from_iter(self.links.followers.keys().copied());
            // Any node can ask many go-betweens, and each would ask the whole column. Our own totals do for all but a merger.
            let is_for_column =
                |it: &Peer| bridge.are_few() || place.merger_for(*it, self.duty.committee).is_some();
            let is_needed = (is_first && bridge.is_confirmed) || followers.iter().any(is_for_column);
            let mergers = place.column(self.duty.committee).filter(|node| !io.peers.is_silent(*node));
            let mergers = Vec::from_iter(
                mergers.filter(|_| !has_heads && place.me.is_some() && is_needed).map(Peer::Node),
            );
            for peer in mergers.into_iter().chain(followers) {
                if !self.links.gathered.contains(&peer) {
                    self.link(peer, WantKind::Gather, scene, io);
                }
            }
        }
        if place.me.is_none() {
            return;
        }
        // A go-between's sums are coarse. So it is followed only by a merger that is cut off, by a node that reaches few
        // mergers, and by another go-between, to which it may well bring what that cannot reach.
        let (are_few, is_head) = (bridge.are_few(), self.is_head(bridge.heard_at, scene, io));
        if is_head {
            bridge.try_beyond(scene, io);
        }
        let is_no_merger = |node| !io.peers.may_answer(node) || (are_few && bridge.knows(node));
        let is_chained = is_troubled && self.links.is_followed();
        // The few mergers that it reaches may all be hostile.
        let column = || place.column(self.duty.committee);
        let is_stranded = has_few_rows
            && 3 * column().filter(|node| io.peers.may_answer(*node)).count() <= column().count();
        // A go-between has few followers in a large network, and each costs it whole totals.
        let first =
            if !has_heads { FOLLOWED + self.links.more } else { 1 + self.links.more / (2 * FOLLOWED) };
        // A short column can be lost whole before so many are silent that it is trouble.
        let has_no_column =
            has_few_rows && column().all(|node| io.peers.is_lost(node)) && bridge.is_cut_off(io);
        let count = match () {
            () if is_head && bridge.is_cut_off(io) => first,
            () if bridge.is_between() && are_few && has_few_rows => {
                ranking.retain(|it| is_chained || bridge.has_complained(*it));
                FOLLOWED
            }
            () if has_no_column || (is_troubled && (is_stranded || column().all(is_no_merger))) => {
                first.min(1 + self.links.more)
            }
            () => 0,
        };
        bridge.try_again(count.min(FOLLOWED), scene, io);
        let nodes = Vec::from_iter(ranking.into_iter().filter(|node| !place.is_me(*node)).map(Peer::Node));
        self.links.way_out = nodes.first().copied().filter(|_| has_heads && (is_troubled || count > 0));
        // A builder has only originals, which are dear. So it is asked only for what our own side has not brought.
        // With many committees it would drown, so a go-between of the roster that may help has until the last call.
        let has_help =
            !scene.effort.is_small && nodes.first().is_some_and(|it| !bridge.is_idle(*it, &io.peers));
        let is_builders_turn =
            io.now >= if has_help { scene.times.last_call } else { scene.times.first_total };
        // It can gather only what each merger has at first hand.
        let of_builders =
            if self.duty.i_merge && bridge.is_cut_off(io) { FOLLOWED + self.links.more } else { count };
        let builders = if is_builders_turn { bridge.builders(&io.peers) } else { Vec::new() };
        for (peers, count) in [(nodes, count), (builders, of_builders)] {
            for peer in peers.iter().take(count) {
                let followed = peers.iter().filter(|it| self.links.followed.contains(it)).count();
                if !self.links.followed.contains(peer) && followed < 2 * count {
                    self.link(*peer, WantKind::Cover, scene, io);
                }
            }
        }
    }

    /// When all are next asked again: once votes have stopped coming. A frame may have been lost, or the go-betweens may
    /// be false, and no digest shows that, since each side agrees with itself.
    pub(super) fn renewal_due(&self, scene: &Scene) -> Time {
        let due = |at: Time| scene.times.dry_at(self.duty.grew_at).clamp(at, at + scene.times.round());
        self.links.renewed_until.map_or(NEVER, due)
    }

    pub(super) fn renew_links(&mut self, may_add: bool, scene: &Scene, io: &mut Io<P>) {
        let (links, is_in_time) = (&mut *self.links, io.now < scene.times.deadline);
        let pause =
            (scene.times.trips.far + 2 * SLACK).max(scene.view.length / if is_in_time { 20 } else { 8 });
        links.renewed_until = Some(io.now + pause);
        if is_in_time && may_add && !io.peers.are_busy() {
            links.more = (3 * links.more + 2 * FOLLOWED).min(scene.place.roster.len().max(GUESTS));
        }
        let gathered = links.gathered.iter().map(|node| (*node, WantKind::Gather));
        let followed = links.followed.iter().map(|node| (*node, WantKind::Cover));
        for (node, kind) in gathered.chain(followed).collect::<Vec<_>>() {
            self.link(node, kind, scene, io);
        }
    }

    /// Asks again where answers have not fitted.
    pub(super) fn mend_links(&mut self, scene: &Scene, io: &mut Io<P>) {
        for node in std::mem::take(&mut self.links.stale) {
            self.link(node, WantKind::Gather, scene, io);
        }
        for (node, (seats, _)) in
            self.links.misfits.extract_if(.., |_, it| it.1 <= io.now).collect::<Vec<_>>()
        {
            if !seats.is_subset(self.duty.pool.seen()) {
                self.link(node, WantKind::Cover, scene, io);
            }
        }
    }

    /// For each value, the sum of the pieces inside these seats. Until the deadline, late votes have one of their own.
    fn sums(&self, seats: &Seats, scene: &Scene, now: Time) -> Vec<Arc<Message>> {
        let (seats, owed) = (seats.difference(&self.duty.own.held_back), self.duty.holding.owed());
        let classes = match now < scene.times.deadline {
            true => vec![seats.intersection(owed), seats.difference(owed)],
            false => vec![seats],
        };
        let pairs =
            classes.iter().flat_map(|class| self.duty.pool.tallies().iter().map(move |it| (class, it)));
        let pairs = pairs.filter(|(class, tally)| !tally.total().seats.is_disjoint(class));
        pairs.filter_map(|(class, tally)| tally.merge(tally.sum_inside(class))).collect()
    }

    /// Those that we had at first hand and that hold any of these seats, with their proofs.
    fn originals(&self, wanted: &Seats) -> Vec<Arc<Message>> {
        let open = wanted.difference(&self.duty.own.held_back);
        let cut_out = self
            .duty
            .pool
            .touching(&open)
            .filter(|(_, piece)| piece.is_first_hand && piece.original.is_none());
        let whole = self.links.originals.iter().filter(|it| !it.seats.is_disjoint(&open)).cloned();
        cut_out.filter_map(|(tally, piece)| tally.original(piece)).chain(whole).collect()
    }

    fn as_sent(&self, sums: Vec<Arc<Message>>, wanted: &Seats, scene: &Scene) -> Vec<Arc<Message>> {
        match self.links.standing().has_no_sums(self.duty.committee, scene, false) {
            true => sums.into_iter().flat_map(|sum| self.duty.pool.originals_of(sum, wanted)).collect(),
            false => sums,
        }
    }

    /// For each home, the sum of our first-hand pieces that lie inside the `wanted` seats. Those that lie across are `stuck`.
    fn first_hand(&self, wanted: &Seats, stuck: &mut Seats, scene: &Scene) -> Vec<Arc<Message>> {
        let (members, open) =
            (scene.committee(self.duty.committee), wanted.difference(&self.duty.own.held_back));
        let mut messages = Vec::new();
        for tally in self.duty.pool.tallies() {
            let mut groups: BTreeMap<(Row, bool), Seats> = BTreeMap::new();
            for piece in tally.touching(&open) {
                let is_ours =
                    |home: &Row| piece.is_first_hand || (self.duty.i_merge && *home == scene.place.row);
                let Some(home) = members.common_home(&piece.seats).filter(is_ours) else { continue };
                if piece.seats.is_subset(&open) {
                    let is_late = piece.seats.is_disjoint(self.duty.holding.owed());
                    groups.entry((home, is_late)).or_default().add(&piece.seats);
                } else {
                    stuck.add(&piece.seats.intersection(&open));
                }
            }
            messages.extend(groups.values().filter_map(|seats| tally.merge(tally.sum_inside(seats))));
        }
        messages
    }

    /// The answers to all standing requests if there `is_news`, and else to the fresh ones. Each comes with its asker and
    /// whether it is charged for. Votes that an asker can get only by a cut are added to the `stuck`, if it may have one.
    pub(super) fn link_answers(
        &mut self,
        is_news: bool,
        may_have_cuts: impl Fn(Peer) -> bool,
        stuck: &mut Seats,
        scene: &Scene,
        now: Time,
    ) -> Vec<(Peer, Arc<Message>, bool)> {
        let (fresh, mut answers) = (std::mem::take(&mut self.links.fresh), Vec::new());
        let is_due = |node: &Peer| is_news || fresh.contains(node);
        for (node, wanted) in self.links.gatherers.iter().filter(|it| is_due(it.0)) {
            let mut across = Seats::new();
            let sums = match node {
                Peer::Guest(_) => self.originals(wanted),
                _ if self.duty.i_merge && scene.effort.has_heads => {
                    across = self.duty.across(wanted);
                    self.sums(wanted, scene, now)
                }
                // It may reach none of those whom we gather from.
                _ if self.links.is_followed() && self.links.followed.contains(node) => {
                    let mut sums = self.first_hand(wanted, &mut across, scene);
                    let rest = sums.iter().fold(wanted.clone(), |rest, sum| rest.difference(&sum.seats));
                    sums.extend(self.sums(&rest, scene, now));
                    // It does not follow us, so only here can it get the totals that fit where pieces do not.
                    across.add(&self.duty.across(wanted));
                    if !across.is_empty() {
                        let totals = self.sums(self.duty.pool.seen(), scene, now);
                        sums.extend(totals.into_iter().filter(|it| !it.seats.is_disjoint(&across)));
                    }
                    sums
                }
                _ => self.first_hand(wanted, &mut across, scene),
            };
            answers.extend(self.as_sent(sums, wanted, scene).into_iter().map(|sum| (*node, sum, true)));
            if may_have_cuts(*node) {
                stuck.add(&across);
            }
        }
        for (node, sum, _) in &answers {
            self.links.gatherers.entry(*node).or_default().remove(&sum.seats);
        }
        let totals = match &self.links.carried {
            Some((_, originals)) => originals.clone(),
            None if self.links.is_followed() && scene.place.me.is_some() => {
                self.sums(self.duty.pool.seen(), scene, now)
            }
            None => Vec::new(),
        };
        for (node, (wanted, has_misfit)) in self.links.followers.iter().filter(|it| is_due(it.0)) {
            let mut sums: Vec<_> =
                totals.iter().filter(|it| !it.seats.is_disjoint(wanted)).cloned().collect();
            let has_misfit = *has_misfit && scene.place.me.is_some();
            if has_misfit {
                sums.extend(self.sums(wanted, scene, now));
            }
            if has_misfit && may_have_cuts(*node) {
                stuck.add(&self.duty.across(wanted));
            }
            let is_charged = scene.place.merger_for(*node, self.duty.committee).is_none();
            answers.extend(self.as_sent(sums, wanted, scene).into_iter().map(|sum| (*node, sum, is_charged)));
        }
        answers
    }
}
