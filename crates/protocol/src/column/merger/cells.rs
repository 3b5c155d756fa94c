//! Rule 4: what a merger pushes to its column.
//!
//! Its own subtree goes as one sum for each value, a cell. Any other vote that it got from outside the column goes as a
//! piece of its own, since several mergers may push that, and sums of such votes would cut across each other. Only
//! the first stand-in for a lost row of a large network sums those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::{NodeId, Seats};

use crate::column::egress::{Forwards, Io, Turn};
use crate::column::policy::{Fault, MERGES_PER_DUTY, Scene, TINY_COMMITTEE, spend};
use crate::column::tally::{Piece, Pool};
use crate::wire::{Delivery, Item, Subject};
use crate::{CommitteeIndex, Form, Message, Peer, Point, Row, Source, ValueName};

/// A cell with less of the expected votes may be a censor's.
pub(super) const FULL: f64 = 0.7;
/// An overlap is only its sender's word, and each single that is kept out of a cell costs the whole column a check.
const MOST_SINGLES_APART: usize = 32;
/// More singles than this would take the thinnest uplink too long to send to a column one by one.
const MOST_SINGLES_PUSHED: usize = 64;

/// One duty's pushes.
#[derive(Debug, Default)]
pub(crate) struct Cells {
    /// Messages that brought votes which no wave has taken yet, with the seats of those.
    fresh: Vec<(Arc<Message>, Seats)>,
    merges: usize,
    /// What has been pushed in trouble, less what a later push holds.
    pushed: Vec<Arc<Message>>,
    /// Rule 10: the merges of this wave that go only to those who have asked for them.
    for_askers: Vec<Arc<Message>>,
    /// For each value, the votes of this wave that could not be pushed.
    offers: BTreeMap<ValueName, Seats>,
    /// The seats of our subtree for which something has come, checked or not: in all, and from each peer.
    arrived: Seats,
    arrived_from: FxHashMap<Source, Seats>,
    /// The seats of our subtree for which originals that overlap have come, and those that have been in a cell.
    contested: Seats,
    summed: Seats,
    /// For the rows that have yet to speak, the size of each merger's cell for each value.
    offered: BTreeMap<Row, BTreeMap<(Peer, ValueName), usize>>,
}

/// One wave, for one duty.
pub(crate) struct Wave<'a, P> {
    pub(crate) committee: CommitteeIndex,
    pub(crate) pool: &'a Pool<P>,
    /// Our own votes that wait for a later one.
    pub(crate) held_back: &'a Seats,
    pub(crate) to: &'a [NodeId],
    pub(crate) owed: &'a Seats,
    pub(crate) stragglers: &'a Seats,
    /// Whether it goes to our twin alone, so that the column is yet to be told.
    pub(crate) is_for_twin: bool,
    /// Whether it is our turn to push merges, which it is not in a column that has taken over.
    pub(crate) may_push_merges: bool,
}

impl Cells {
    /// Returns whether any of these seats is new.
    pub(crate) fn arrive(&mut self, from: Source, seats: &Seats) -> bool {
        let is_new = !seats.is_subset(&self.arrived);
        self.arrived.add(seats);
        self.arrived_from.entry(from).or_default().add(seats);
        is_new
    }

    /// This peer has sent a false signature, so what it named has neither come nor an overlap. Returns whether it named any.
    pub(crate) fn disbelieve(&mut self, peer: Peer) -> bool {
        let Some(named) = self.arrived_from.remove(&Source::Peer(peer)) else { return false };
        self.arrived = self.arrived_from.values().fold(Seats::new(), |all, it| all.union(it));
        self.contested.remove(&named);
        true
    }

    pub(crate) fn arrived(&self) -> &Seats {
        &self.arrived
    }

    pub(crate) fn sources(&self) -> usize {
        self.arrived_from.len()
    }

    pub(crate) fn gather(&mut self, message: &Arc<Message>, gained: Seats) {
        self.fresh.push((message.clone(), gained));
    }

    pub(crate) fn contest(&mut self, seats: &Seats) {
        self.contested.add(seats);
    }

    pub(crate) fn take_for_askers(&mut self) -> Vec<Arc<Message>> {
        std::mem::take(&mut self.for_askers)
    }

    pub(super) fn pushed(&self) -> &[Arc<Message>] {
        &self.pushed
    }

    pub(crate) fn is_fresh(&self) -> bool {
        !self.fresh.is_empty()
    }

    /// Whether a cell from one of a row's mergers is likely to be all that the row has: it holds most of the `expected`
    /// votes, or as many as its twin's.
    pub(crate) fn is_last_word(&mut self, row: Row, from: Peer, cell: &Message, expected: f64) -> bool {
        let sizes = self.offered.entry(row).or_default();
        let size = sizes.entry((from, cell.value.name())).or_default();
        *size = cell.seats.len().max(*size);
        let of = |peer| sizes.iter().filter(|((it, _), _)| *it == peer).map(|(_, size)| size).sum::<usize>();
        of(from) as f64 >= FULL * expected
            || sizes.keys().any(|(twin, _)| *twin != from && of(*twin) == of(from))
    }

    /// Pushes all that is fresh. Before one-third slot, only a row's own mergers speak for it.
    pub(crate) fn send<P: Point>(
        &mut self,
        wave: &Wave<'_, P>,
        forwards: &mut Forwards,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let members = scene.committee(wave.committee);
        let subtree = Seats::from(members.subtree(scene.place.row));
        // Another merger may have counted its rival, and could then count no cell that held it.
        let contested = self.contested.intersection(&subtree).difference(&self.summed);
        let mut apart = Seats::new();
        let (singles, wider): (Vec<_>, Vec<_>) =
            wave.pool.touching(&contested).partition(|(_, piece)| piece.seats.len() == 1);
        let singles = if singles.len() <= MOST_SINGLES_APART { singles } else { Vec::new() };
        wider.into_iter().chain(singles).for_each(|(_, piece)| apart.add(&piece.seats));
        let free = subtree.difference(wave.held_back).difference(&apart.difference(&self.summed));
        let is_tiny = members.size() <= TINY_COMMITTEE;
        let is_ours = |gained: &Seats| !is_tiny && gained.is_subset(&subtree) && gained.is_disjoint(&apart);
        let ours: Vec<_> = self.fresh.extract_if(.., |(_, gained)| is_ours(gained)).collect();
        // Late votes have a cell of their own, so that they are never in the way of owed ones. So have stragglers.
        let mut classes = vec![free.intersection(wave.owed), free.difference(wave.owed)];
        if !wave.stragglers.is_empty() {
            classes[1].remove(wave.stragglers);
            classes.push(free.intersection(wave.stragglers));
        }
        for seats in classes {
            for tally in wave.pool.tallies() {
                let news =
                    ours.iter().filter(|(it, gained)| it.value == tally.value && !gained.is_disjoint(&seats));
                let news: Vec<_> = news.map(|it| &it.0).collect();
                if !news.is_empty() {
                    let cell = tally.sum_inside(&seats);
                    self.summed.add(&cell.seats);
                    self.push(tally.merge(cell), &news, MERGES_PER_DUTY, wave, forwards, io);
                }
            }
        }
        if wave.is_for_twin {
            return self.fresh.extend(ours);
        }
        let is_early = io.now < scene.times.third;
        let is_due = |(message, gained): &mut (Arc<Message>, Seats)| {
            let is_orphan = || {
                message.form != Form::Merge
                    && members
                        .common_home(gained)
                        .is_some_and(|it| scene.is_orphaned(it, wave.committee, &io.peers))
            };
            !is_early || gained.is_subset(&subtree) || is_orphan()
        };
        let pieces: Vec<_> = self.fresh.extract_if(.., is_due).collect();
        let pieces = self.push_witnessed(pieces, wave, forwards, scene, io);
        let pieces = self.push_fostered(pieces, wave, forwards, scene, io);
        let pieces = if is_early { pieces } else { self.push_bulk(pieces, wave, forwards, scene, io) };
        for (message, gained) in pieces {
            let Some(tally) = wave.pool.tally(&message.value) else { continue };
            let is_original_due = is_tiny || (scene.guard.is_up() && !gained.is_subset(&subtree));
            let piece = match members.common_home(&gained) {
                _ if message.form == Form::Single || (is_original_due && message.form != Form::Merge) => {
                    Some(message.clone())
                }
                Some(home) if is_early && home != scene.place.row => Some(message.clone()),
                Some(_) => tally.merge(tally.sum_inside(&gained)),
                None => None,
            };
            // Cells must not go short of the quota.
            self.push(piece, &[&message], MERGES_PER_DUTY * 2 / 3, wave, forwards, io);
        }
        for (value, seats) in std::mem::take(&mut self.offers) {
            let offer = Item::Offer(Subject { committee: wave.committee, value, seats });
            wave.to
                .iter()
                .for_each(|node| io.outbox.put(Peer::Node(*node), scene.slot(), &offer, Turn::Repair));
        }
    }

    /// Rule 13: where we are a witness on guard, pushes the sum of all the copies that we have counted. Witnesses are given
    /// the same, so their last sums contain each other's first. Returns the other pieces.
    fn push_witnessed<P: Point>(
        &mut self,
        mut pieces: Vec<(Arc<Message>, Seats)>,
        wave: &Wave<'_, P>,
        forwards: &mut Forwards,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<(Arc<Message>, Seats)> {
        let (place, members) = (&scene.place, scene.committee(wave.committee));
        let Some(me) = place.me.filter(|_| scene.guard.is_up()) else { return pieces };
        let is_witnessed =
            |home: &Row| *home != place.row && place.witness_rank(me, *home, wave.committee).is_some();
        let home_of = |gained: &Seats| members.common_home(gained).filter(is_witnessed);
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (it, gained) in pieces.extract_if(.., |(_, gained)| home_of(gained).is_some()) {
            let group = home_of(&gained).map(|home| (home, it.value.name(), gained.is_disjoint(wave.owed)));
            group.into_iter().for_each(|group| groups.entry(group).or_default().push(it.clone()));
        }
        for ((home, _, is_late), news) in groups {
            let Some(tally) = wave.pool.tally(&news[0].value) else { continue };
            let subtree = Seats::from(members.subtree(home)).difference(wave.held_back);
            // An answer from outside the column is first-hand too, and can span all rows.
            let is_copy = |it: &&Piece<P>| {
                it.is_first_hand && it.seats.is_subset(&subtree) && it.seats.is_disjoint(wave.owed) == is_late
            };
            let copies =
                tally.touching(&subtree).filter(is_copy).fold(Seats::new(), |all, it| all.union(&it.seats));
            let sum = tally.merge(tally.sum_inside(&copies));
            self.push(sum, &Vec::from_iter(&news), MERGES_PER_DUTY * 2 / 3, wave, forwards, io);
        }
        pieces
    }

    /// Where we stand in for a row's mergers, pushes its new orphans as one sum. Returns the other pieces.
    fn push_fostered<P: Point>(
        &mut self,
        mut pieces: Vec<(Arc<Message>, Seats)>,
        wave: &Wave<'_, P>,
        forwards: &mut Forwards,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<(Arc<Message>, Seats)> {
        if scene.effort.has_few_rows {
            return pieces;
        }
        let (place, members) = (&scene.place, scene.committee(wave.committee));
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let is_fostered = |(it, gained): &mut (Arc<Message>, Seats)| {
            it.form != Form::Merge
                && *gained == it.seats
                && gained.is_disjoint(&self.contested)
                && members.common_home(gained).is_some_and(|home| {
                    let mut ahead =
                        place.gatherers(home, wave.committee).take_while(|node| !place.is_me(*node));
                    let is_from_home = |(_, piece): (_, &Piece<P>)| matches!(piece.from, Source::Peer(peer) if place.row_of(peer) == Some(home));
                    scene.stands_in(home, wave.committee)
                        || (home != place.row
                            && (scene.sums_orphans() || place.mergers(home, wave.committee).all(|it| io.peers.is_lost(it)))
                            && ahead.all(|node| !io.peers.is_live(node) && !scene.hears(node, &io.peers))
                            && (scene.plan.fault() != Some(Fault::New) || wave.pool.touching(gained).all(is_from_home)))
                })
        };
        for (it, gained) in pieces.extract_if(.., is_fostered) {
            groups
                .entry((members.common_home(&gained), it.value.name(), gained.is_disjoint(wave.owed)))
                .or_default()
                .push(it);
        }
        for news in groups.values() {
            let seats = news.iter().fold(Seats::new(), |all, it| all.union(&it.seats));
            let sum = wave.pool.tally(&news[0].value).and_then(|tally| tally.merge(tally.sum_inside(&seats)));
            self.push(sum, &Vec::from_iter(news), MERGES_PER_DUTY * 2 / 3, wave, forwards, io);
        }
        pieces
    }

    /// Where one source has given us many singles of another home, pushes the sum of all those in place of the new ones.
    /// It sends them to all its witnesses in one order, so their sums nest. Returns the other pieces.
    fn push_bulk<P: Point>(
        &mut self,
        mut pieces: Vec<(Arc<Message>, Seats)>,
        wave: &Wave<'_, P>,
        forwards: &mut Forwards,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<(Arc<Message>, Seats)> {
        let members = scene.committee(wave.committee);
        let singles = pieces.iter().filter(|(it, _)| it.form == Form::Single);
        let mut homes: BTreeSet<_> = singles.filter_map(|(it, _)| members.common_home(&it.seats)).collect();
        homes.remove(&scene.place.row);
        for (home, tally) in
            homes.iter().flat_map(|home| wave.pool.tallies().iter().map(move |it| (*home, it)))
        {
            let mut given: BTreeMap<(Source, bool), Seats> = BTreeMap::new();
            let subtree = Seats::from(members.subtree(home)).difference(wave.held_back);
            for piece in tally.touching(&subtree).filter(|it| it.is_first_hand && it.seats.len() == 1) {
                given.entry((piece.from, piece.seats.is_disjoint(wave.owed))).or_default().add(&piece.seats);
            }
            for seats in given.values().filter(|seats| seats.len() > MOST_SINGLES_PUSHED) {
                let is_new = |(it, gained): &mut (Arc<Message>, Seats)| {
                    it.value == tally.value && gained.is_subset(seats)
                };
                let news: Vec<_> = pieces.extract_if(.., is_new).map(|it| it.0).collect();
                if !news.is_empty() {
                    let (sum, news) = (tally.merge(tally.sum_inside(seats)), Vec::from_iter(&news));
                    self.push(sum, &news, MERGES_PER_DUTY * 2 / 3, wave, forwards, io);
                }
            }
        }
        pieces
    }

    /// Pushes a sum that these messages have made. Where it may not, it pushes those that it has pushed before again, or
    /// else says that it has them.
    fn push<P>(
        &mut self,
        sum: Option<Arc<Message>>,
        news: &[&Arc<Message>],
        quota: usize,
        wave: &Wave<'_, P>,
        forwards: &mut Forwards,
        io: &mut Io<P>,
    ) {
        let is_merge = sum.as_ref().is_some_and(|sum| sum.form == Form::Merge);
        let how = |it: &Message| match it.seats.is_disjoint(wave.owed) {
            true if !wave.stragglers.is_empty() && it.seats.is_subset(wave.stragglers) => {
                (Delivery::LastWave, Turn::Wave)
            }
            true => (Delivery::LateWave, Turn::Wave),
            false => (Delivery::Wave, Turn::Wave),
        };
        if let Some(sum) =
            sum.filter(|_| !is_merge || !wave.may_push_merges || spend(&mut self.merges, quota))
        {
            if is_merge && !wave.may_push_merges {
                return self.for_askers.push(sum);
            }
            if !forwards.repeats_an_earlier_life(&sum) && forwards.push(&sum, wave.to, how(&sum), io) {
                if io.peers.has_been_troubled() {
                    self.pushed.retain(|it| it.value != sum.value || !it.seats.is_subset(&sum.seats));
                    self.pushed.push(sum);
                }
                return;
            }
        }
        for message in news {
            let is_sent_on = message.form != Form::Merge && forwards.has(message);
            if !(is_sent_on && forwards.push(message, wave.to, how(message), io)) {
                self.offers.entry(message.value.name()).or_default().add(&message.seats);
            }
        }
    }
}
