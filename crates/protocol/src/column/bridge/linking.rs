//! Rule 11: the two standing requests between a go-between and the mergers on both its sides.
//!
//! It asks each merger for the votes that it has at first hand, and each merger asks it for its totals. It does not
//! matter what the sides share. A merger holds its first-hand votes as originals, so it can leave out just what the
//! go-between has. And a total that contains all that a node holds always fits.

use std::collections::BTreeMap;
use std::sync::Arc;

use types::Seats;

use super::finding::Bridge;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{Effort, GUESTS, NEVER, SLACK, Scene, TICK};
use crate::column::shell::{Duty, Phase, SlotState};
use crate::wire::{Want, WantKind};
use crate::{Message, Peer, Point, Row, Time};

/// How many go-betweens a merger follows at first. They may be false, so it follows three times as many each time that it asks again.
const FOLLOWED: usize = 3;

impl<P: Point> Duty<P> {
    fn link(&mut self, peer: Peer, kind: WantKind, scene: &Scene, io: &mut Io<P>) {
        let answered_at = io.now.max(scene.times.third) + scene.times.trips.far + 2 * SLACK;
        self.links.renewed_until.get_or_insert(answered_at);
        if scene.place.me.is_none() {
            self.links.carried.get_or_insert_default();
            self.carry_singles();
        }
        if kind == WantKind::Gather { &mut self.links.gathered } else { &mut self.links.followed }
            .insert(peer);
        self.requests.plan_rest(kind, peer);
    }

    /// As a builder, carries each wanted piece of one vote, which is a single however we came by it. A link has one answer
    /// too few for a committee of singles, so the last can only be what is left of a sum, and can only be pushed on.
    pub(crate) fn carry_singles(&mut self) {
        let Some(mut wanted) = self.links.uncarried() else { return };
        wanted.remove(self.carrier.held_back());
        let pieces = self.pool.touching(&wanted).filter(|(_, piece)| piece.seats.len() == 1);
        pieces.filter_map(|(tally, piece)| tally.original(piece)).for_each(|it| self.links.carry(&it));
    }

    /// Whether we deal with go-betweens for the column. In a large network only the first merger of each region does,
    /// of those that it can reach, and offers the others what it gets.
    fn is_head(&self, since: Time, scene: &Scene, io: &mut Io<P>) -> bool {
        let place = &scene.place;
        if !self.i_merge || !scene.effort.has_heads {
            return self.i_merge;
        }
        let ahead =
            place.gatherers(place.region(place.row), self.committee).take_while(|it| !place.is_me(*it));
        let ahead: Vec<_> = ahead.filter(|node| !io.peers.is_silent(*node)).collect();
        if !ahead.iter().any(|node| io.peers.has_answered_since(*node, since)) {
            for node in ahead.iter().filter(|node| !io.peers.is_probed(**node)).collect::<Vec<_>>() {
                io.probe(*node, scene.slot(), Turn::Request);
            }
        }
        ahead.is_empty()
    }

    /// Makes the links that are missing.
    fn make_links(&mut self, bridge: &mut Bridge, is_troubled: bool, scene: &Scene, io: &mut Io<P>) {
        let (place, Effort { has_heads, has_few_rows, .. }) = (&scene.place, scene.effort);
        let mut ranking = bridge.ranking(self.committee, scene, &io.peers);
        // Among many, each would take itself for the first, since it cannot tell which others are true.
        let is_first = bridge.are_few() && ranking.iter().take(FOLLOWED).any(|node| place.is_me(*node));
        if self.links.is_followed() || is_first {
            let followers = Vec::from_iter(self.links.followers.keys().copied());
            // Any node can ask many go-betweens, and each would ask the whole column. Our own totals do for all but a merger.
            let is_for_column =
                |it: &Peer| bridge.are_few() || place.merger_for(*it, self.committee).is_some();
            let is_needed = (is_first && bridge.is_confirmed) || followers.iter().any(is_for_column);
            let mergers = place.column(self.committee).filter(|node| !io.peers.is_silent(*node));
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
        let column = || place.column(self.committee);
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
            if self.i_merge && bridge.is_cut_off(io) { FOLLOWED + self.links.more } else { count };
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
    fn renewal_due(&self, scene: &Scene) -> Time {
        let due = |at: Time| self.walk.dry_at(&scene.times).clamp(at, at + scene.times.round());
        self.links.renewed_until.map_or(NEVER, due)
    }

    fn renew_links(&mut self, may_add: bool, scene: &Scene, io: &mut Io<P>) {
        let (links, is_in_time) = (&mut self.links, io.now < scene.times.deadline);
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
    fn mend_links(&mut self, scene: &Scene, io: &mut Io<P>) {
        for node in std::mem::take(&mut self.links.stale) {
            self.link(node, WantKind::Gather, scene, io);
        }
        for (node, (seats, _)) in
            self.links.misfits.extract_if(.., |_, it| it.1 <= io.now).collect::<Vec<_>>()
        {
            if !seats.is_subset(self.pool.seen()) {
                self.link(node, WantKind::Cover, scene, io);
            }
        }
    }

    /// For each value, the sum of the pieces inside these seats. Until the deadline, late votes have one of their own.
    fn sums(&self, seats: &Seats, scene: &Scene, now: Time) -> Vec<Arc<Message>> {
        let (seats, owed) = (seats.difference(self.carrier.held_back()), self.holding.owed());
        let classes = match now < scene.times.deadline {
            true => vec![seats.intersection(owed), seats.difference(owed)],
            false => vec![seats],
        };
        let pairs = classes.iter().flat_map(|class| self.pool.tallies().iter().map(move |it| (class, it)));
        let pairs = pairs.filter(|(class, tally)| !tally.total().seats.is_disjoint(class));
        pairs.filter_map(|(class, tally)| tally.merge(tally.sum_inside(class))).collect()
    }

    /// Those that we had at first hand and that hold any of these seats, with their proofs.
    fn originals(&self, wanted: &Seats) -> Vec<Arc<Message>> {
        let open = wanted.difference(self.carrier.held_back());
        let cut_out =
            self.pool.touching(&open).filter(|(_, piece)| piece.is_first_hand && piece.original.is_none());
        let whole = self.links.originals.iter().filter(|it| !it.seats.is_disjoint(&open)).cloned();
        cut_out.filter_map(|(tally, piece)| tally.original(piece)).chain(whole).collect()
    }

    fn as_sent(&self, sums: Vec<Arc<Message>>, wanted: &Seats, scene: &Scene) -> Vec<Arc<Message>> {
        match self.has_no_sums(scene, false) {
            true => sums.into_iter().flat_map(|sum| self.pool.originals_of(sum, wanted)).collect(),
            false => sums,
        }
    }

    /// Those of the `wanted` seats that share a piece with others.
    pub(crate) fn across(&self, wanted: &Seats) -> Seats {
        let coarse = self.pool.tallies().iter().flat_map(|it| it.straddling(wanted));
        coarse.fold(Seats::new(), |all, piece| all.union(&piece.seats)).intersection(wanted)
    }

    /// For each home, the sum of our first-hand pieces that lie inside the `wanted` seats. Those that lie across are `stuck`.
    fn first_hand(&self, wanted: &Seats, stuck: &mut Seats, scene: &Scene) -> Vec<Arc<Message>> {
        let (members, open) = (scene.committee(self.committee), wanted.difference(self.carrier.held_back()));
        let mut messages = Vec::new();
        for tally in self.pool.tallies() {
            let mut groups: BTreeMap<(Row, bool), Seats> = BTreeMap::new();
            for piece in tally.touching(&open) {
                let is_ours = |home: &Row| piece.is_first_hand || (self.i_merge && *home == scene.place.row);
                let Some(home) = members.common_home(&piece.seats).filter(is_ours) else { continue };
                if piece.seats.is_subset(&open) {
                    let is_late = piece.seats.is_disjoint(self.holding.owed());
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
    fn link_answers(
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
                _ if self.i_merge && scene.effort.has_heads => {
                    across = self.across(wanted);
                    self.sums(wanted, scene, now)
                }
                // It may reach none of those whom we gather from.
                _ if self.links.is_followed() && self.links.followed.contains(node) => {
                    let mut sums = self.first_hand(wanted, &mut across, scene);
                    let rest = sums.iter().fold(wanted.clone(), |rest, sum| rest.difference(&sum.seats));
                    sums.extend(self.sums(&rest, scene, now));
                    // It does not follow us, so only here can it get the totals that fit where pieces do not.
                    across.add(&self.across(wanted));
                    if !across.is_empty() {
                        let totals = self.sums(self.pool.seen(), scene, now);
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
                self.sums(self.pool.seen(), scene, now)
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
                stuck.add(&self.across(wanted));
            }
            let is_charged = scene.place.merger_for(*node, self.committee).is_none();
            answers.extend(self.as_sent(sums, wanted, scene).into_iter().map(|sum| (*node, sum, is_charged)));
        }
        answers
    }
}

impl<P: Point> SlotState<P> {
    /// Only a go-between covers, and only the roster. One that cannot deal with a whole column gathers from its followers.
    pub(crate) fn may_link(&self, peer: Peer, want: &Want) -> bool {
        let (place, links) = (&self.scene.place, &self.duties[usize::from(want.committee)].links);
        let is_member = place.row_of(peer).is_some();
        match want.kind {
            WantKind::Cover => is_member && self.bridge.is_between(),
            _ => {
                links.followed.contains(&peer)
                    || (is_member && place.me.is_some() && !self.scene.effort.has_heads)
            }
        }
    }

    /// Takes a standing request, which has been found to be within its asker's quotas.
    pub(crate) fn take_link(&mut self, node: Peer, want: &Want, io: &mut Io<P>) {
        let links = &mut self.duties[usize::from(want.committee)].links;
        if want.kind == WantKind::Gather {
            links.gatherers.insert(node, want.wanted.clone());
            self.bridge.take_go_between(node, &[], &self.scene, io);
        } else {
            let is_again = links.followers.contains_key(&node);
            self.bridge.is_stirred |= !is_again;
            if self.scene.place.me.is_none() && !want.wanted.is_subset(&links.wanted_by_followers()) {
                links.stale.extend(&links.gathered);
            }
            // Another go-between has a side of its own, so no total of ours will fit.
            let has_misfit = is_again || matches!(node, Peer::Node(it) if self.bridge.knows(it));
            links.followers.insert(node, (want.wanted.clone(), has_misfit));
        }
        links.fresh.insert(node);
    }

    /// Does what is due, and returns when more is.
    pub(crate) fn tend_bridge(&mut self, io: &mut Io<P>) -> Time {
        if self.phase < Phase::Following || !self.scene.may_go_between(self.scene.place.me.is_none()) {
            return NEVER;
        }
        self.bridge.is_loaded = self.arrivals.have_streamed() || self.scene.times.is_lagging();
        let tell_at = self.bridge.tend(&self.scene, io);

        self.mend_links(io);
        // By then the go-betweens of a lasting split know of each other.
        if self.phase >= Phase::Rechecked
            && std::mem::take(&mut self.bridge.is_stirred)
            && self.bridge.is_any()
        {
            let is_troubled = self.bridge.is_troubled(io);
            let duties =
                self.duties.iter_mut().filter(|duty| self.scene.committee(duty.committee).size() > 0);
            duties.for_each(|duty| duty.make_links(&mut self.bridge, is_troubled, &self.scene, io));
        }
        tell_at.min(self.mend_links(io)).min(self.answer_links(io))
    }

    fn mend_links(&mut self, io: &mut Io<P>) -> Time {
        let due = |duty: &Duty<P>| {
            let stale = (!duty.links.stale.is_empty()).then_some(Time(0));
            duty.links
                .misfits
                .values()
                .map(|it| it.1)
                .chain(stale)
                .fold(duty.renewal_due(&self.scene), Time::min)
        };
        if self.bridge.asked_at + 2 * TICK <= io.now {
            let now = io.now;
            for duty in self.duties.iter_mut().filter(|duty| due(duty) <= now) {
                self.bridge.asked_at = io.now;
                if !self.bridge.is_between() && !self.bridge.is_cut_off(io) {
                    duty.links.renewed_until =
                        duty.links.renewed_until.map(|at| at.max(now + self.scene.times.round()));
                } else if duty.renewal_due(&self.scene) <= now {
                    duty.renew_links(!self.bridge.are_everywhere(&self.scene), &self.scene, io);
                    self.bridge.is_stirred = true;
                }
                duty.mend_links(&self.scene, io);
            }
        }
        self.duties.iter().map(due).min().unwrap_or(NEVER).max(self.bridge.asked_at + 2 * TICK)
    }

    /// Answers new requests at once, and all others in waves. None is answered ahead of our cell.
    fn answer_links(&mut self, io: &mut Io<P>) -> Time {
        let (scene, mut due) = (&self.scene, NEVER);
        let first = scene.times.third + 2 * TICK;
        // A vote may have several links to cross, and in a small network a wave costs little.
        let rest = if scene.effort.is_small { TICK } else { SLACK + TICK };
        let wave_at = first.max(self.bridge.answered_at + rest);
        let is_wave = wave_at <= io.now && io.outbox.backlog() <= TICK;
        for duty in &mut self.duties {
            let carried = duty.links.carried.as_ref().map_or(0, |(_, originals)| originals.len());
            let serial = duty.pool.next_serial() + carried as u32;
            let has_news = duty.links.has_news(serial);
            let (is_news, is_fresh) = (has_news && is_wave, !duty.links.fresh.is_empty());
            if is_news {
                (duty.links.serial, self.bridge.answered_at) = (serial, io.now);
            } else if has_news {
                due = due.min(wave_at.max(io.now + TICK));
            }
            if is_fresh && !is_news && (io.now < first || io.outbox.backlog() > TICK) {
                due = due.min(first.max(io.now + TICK));
            } else if is_news || is_fresh {
                let mut stuck = Seats::new();
                let answers =
                    duty.link_answers(is_news, |it| self.server.may_have_cuts(it), &mut stuck, scene, io.now);
                for (to, answer, is_charged) in answers {
                    if !self.server.answer(to, &answer, is_charged, duty.holding.owed(), scene, io) {
                        duty.push_in_place_of(&answer, to, io);
                    }
                }
                if !stuck.is_empty() {
                    self.server.need(duty.committee, &stuck);
                    duty.wake(io.now);
                }
            }
        }
        due
    }
}
