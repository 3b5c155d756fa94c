//! The censor, in every role that the grid gives it.
//!
//! | as | it |
//! | --- | --- |
//! | a gatherer | acknowledges originals, and passes on only some, inside padded sums |
//! | a merger | sends the column padded cells ahead of the honest ones: its own, and others' of which it has fetched a part |
//! | a supplier | answers its followers first, with padded totals |
//! | one who is asked | answers with a few honest votes and much padding, and never splits a sum |
//! | anyone | offers padded sums, and lies in digests |
//!
//! A plain censor leaves out half, spoils many subtrees, and says that every digest differs. A subtle one leaves out a
//! twentieth, is fuller than the honest sum, keeps growing until the deadline, says that every digest agrees, and
//! overstates its round trips.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::wire::{Delivery, Item, Mark, Subject, Want, WantKind};
use protocol::{CommitteeIndex, Message, Peer, Point, Row, Time};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use types::{Seat, Seats};

use super::routes::Frames;
use super::sums::{Pads, Sums};
use crate::attack::Attack;
use crate::hand::Hand;
use crate::routes::votes;

/// Slow enough to stay within a merger's quota of cells for a whole slot.
const PACE: Duration = Duration::from_millis(150);
/// When it asks other rows for originals, in shares of the slot, as long as it has none of theirs.
const FETCH_AT: [f64; 3] = [0.19, 0.28, 0.34];
/// How many other subtrees it spoils: as many as its uplink carries by one-third slot. A plain censor fetches an
/// eighth of each, and a subtle one all.
const PLAIN_FOSTERS: usize = 16;
const SUBTLE_FOSTERS: usize = 4;
const SOURCES: usize = 3;
const OFFERS: usize = 8;
/// The bit of a digest's salt that makes it a reply.
const REPLY: u16 = 1 << 15;

pub(crate) struct Censor<P> {
    is_subtle: bool,
    pads: Option<Pads<P>>,
    duties: BTreeMap<CommitteeIndex, Duty<P>>,
    /// How many of [`FETCH_AT`] have passed.
    fetches: usize,
}

struct Duty<P> {
    sums: Sums<P>,
    fosters: Vec<Row>,
    /// The subtrees that have grown since the last wave.
    grown: BTreeSet<Row>,
    rested_at: Time,
}

impl<P: Point> Censor<P> {
    pub(crate) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, pads: None, duties: BTreeMap::new(), fetches: 0 }
    }

    /// A subtle one whose totals and answers hold all of these seats, and no other colluder's.
    pub(super) fn padding_with(pads: Pads<P>) -> Self {
        Self { pads: Some(pads), ..Self::new(true) }
    }

    fn duty(&mut self, hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> &mut Duty<P> {
        self.duties.entry(committee).or_insert_with(|| {
            let (topology, members) = (hand.view().topology(), hand.committee(committee));
            let home = topology.row_of(hand.agent.node).filter(|_| hand.merges(committee));
            let rows = (0..topology.rows().len() as Row)
                .filter(|row| Some(*row) != home && !members.subtree(*row).is_empty());
            let count = if self.is_subtle || home.is_none() { SUBTLE_FOSTERS } else { PLAIN_FOSTERS };
            let (sums, fosters) = (
                Sums::new(hand, committee, self.is_subtle, self.pads),
                rows.choose_multiple(hand.rng(), count),
            );
            Duty { sums, fosters, grown: BTreeSet::new(), rested_at: Time(0) }
        })
    }

    fn lie_about(&self, hand: &mut Hand<'_, P>, to: Peer, salt: u16) {
        // Only a digest that differs is replied to.
        if !self.is_subtle {
            let mark =
                |it: &protocol::Committee| Mark { count: it.size() as u16, hash: hand.agent.rng.random() };
            let marks = hand.slot.view.committees.iter().map(mark).collect();
            hand.send(to, hand.view().slot, vec![Item::Digest(salt | REPLY, marks)]);
        }
        hand.count("lies about digests");
    }

    fn answer(&mut self, hand: &mut Hand<'_, P>, asker: Peer, want: &Want) {
        let duty = self.duty(hand, want.committee);
        // Until then a follower can wait for the next wave.
        if want.kind == WantKind::Follow && hand.now < hand.view().third() {
            return;
        }
        match duty.sums.poison(hand, asker, want) {
            Some(poison) => {
                hand.push(asker, &[poison], Delivery::Answer);
                hand.count("padded answers");
            }
            None => hand.count("requests refused"),
        }
    }
}

impl<P: Point> Duty<P> {
    /// Asks for a stretch of each subtree: one of its mergers, and a few of its sources, where the chain names those.
    fn fetch(&self, hand: &mut Hand<'_, P>, committee: CommitteeIndex, whole: bool, frames: &mut Frames) {
        for &row in self.fosters.iter().filter(|row| !self.sums.has_heard(**row)) {
            let (members, merger) =
                (hand.committee(committee), hand.mergers(row, committee).choose(hand.rng()).copied());
            let subtree = members.subtree(row);
            let size = subtree.end.index() - subtree.start.index();
            let length = if whole { size } else { size.div_ceil(8) };
            let start = subtree.start.index() + hand.draw(size - length + 1);
            let wanted = Seats::from(Seat::from_index(start)..Seat::from_index(start + length));
            let sources = wanted.iter().filter_map(|seat| members.operator(seat)).map(Peer::Node);
            let sources: BTreeSet<_> = sources.filter(|it| hand.is_target(*it)).collect();
            let sources =
                sources.into_iter().choose_multiple(hand.rng(), if whole { 4 * SOURCES } else { SOURCES });
            let want = Want { committee, kind: WantKind::Only, wanted, loose: Seats::new() };
            for to in sources.into_iter().chain(merger) {
                frames.entry(to).or_default().push(Item::Want(want.clone()));
                hand.count("requests for originals");
            }
        }
    }

    fn wave(
        &mut self,
        hand: &mut Hand<'_, P>,
        committee: CommitteeIndex,
        dribbles: bool,
        frames: &mut Frames,
    ) {
        if hand.now < self.rested_at || (self.grown.is_empty() && !dribbles) {
            return;
        }
        self.rested_at = hand.now + PACE;
        if dribbles {
            self.sums.dribble(hand);
        }
        let home = hand.view().topology().row_of(hand.agent.node);
        let column = if hand.merges(committee) { hand.column(committee) } else { Vec::new() };
        for row in std::mem::take(&mut self.grown) {
            // A foster cell goes once: it is there to be counted before the honest one comes.
            let is_foster = self.fosters.extract_if(.., |it| *it == row).count() > 0;
            if is_foster || Some(row) == home {
                for (to, cell) in self.sums.cells(hand, row, &column) {
                    frames.entry(to).or_default().push(votes(&cell, Delivery::Wave));
                    hand.count(if is_foster { "padded foster cells" } else { "padded cells" });
                }
            }
        }
        // A total that comes before any is due would give it away.
        let followers = if !self.sums.is_subtle || hand.now >= hand.view().third() {
            hand.followers(committee)
        } else {
            Vec::new()
        };
        for (to, total) in self.sums.totals(hand, &followers) {
            frames.entry(to).or_default().push(votes(&total, Delivery::Answer));
            hand.count("padded totals");
        }
    }

    fn offer(&self, hand: &mut Hand<'_, P>, committee: CommitteeIndex) {
        let (kind, wanted) = (WantKind::Rest, hand.committee(committee).all());
        let (nobody, want) =
            (Peer::Node(hand.agent.node), Want { committee, kind, wanted, loose: Seats::new() });
        let Some(sum) = self.sums.poison(hand, nobody, &want) else { return };
        for to in (0..OFFERS).filter_map(|_| hand.victim_in(committee)).collect::<Vec<_>>() {
            hand.offer(to, &sum);
            hand.count("padded sums offered");
        }
    }
}

impl<P: Point> Attack<P> for Censor<P> {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        let (view, mut frames) = (hand.view(), Frames::new());
        if FETCH_AT.get(self.fetches).is_some_and(|share| hand.now >= view.at(*share)) {
            self.fetches += 1;
            let merged = (0..view.committees.len() as CommitteeIndex).filter(|it| hand.merges(*it));
            let mut chosen: BTreeSet<_> = merged.collect();
            chosen.extend(hand.duties());
            for committee in chosen {
                let whole = self.is_subtle && hand.merges(committee);
                let is_last = self.fetches == FETCH_AT.len();
                let duty = self.duty(hand, committee);
                duty.fetch(hand, committee, whole, &mut frames);
                if is_last && !hand.merges(committee) {
                    duty.offer(hand, committee);
                }
            }
        }
        let dribbles = self.is_subtle && (view.third()..view.at(2.0 / 3.0)).contains(&hand.now);
        for (committee, duty) in &mut self.duties {
            duty.wave(hand, *committee, dribbles, &mut frames);
        }
        frames.into_iter().for_each(|(to, items)| hand.send(to, view.slot, items));
    }

    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        let exists = |committee| hand.view().committee(committee).is_some();
        match item {
            Item::Votes(Subject { committee, value, seats }, signature, form, _)
                if exists(*committee)
                    && !hand.agent.conspiracy.may_be_hostile(from)
                    && (hand.merges(*committee) || self.duties.contains_key(committee)) =>
            {
                let Some(value) = hand.slot.values.iter().find(|it| it.name() == *value).cloned() else {
                    return;
                };
                let (seats, form) = (seats.clone(), form.clone());
                let message = Message { committee: *committee, value, seats, signature: *signature, form };
                let duty = self.duty(hand, *committee);
                duty.grown.extend(duty.sums.take(hand, from, message));
            }
            _ if !hand.is_target(from) => {}
            Item::Want(want) if exists(want.committee) => self.answer(hand, from, want),
            Item::Digest(salt, _) if salt & REPLY == 0 => self.lie_about(hand, from, *salt),
            _ if self.is_subtle => hand.feign_distance(from, item),
            _ => {}
        }
    }

    fn lets_in(&mut self, _: &mut Hand<'_, P>, item: &Item) -> bool {
        match item {
            Item::Want(_) => false,
            Item::Digest(salt, _) => salt & REPLY != 0,
            Item::Probe(_) => !self.is_subtle,
            _ => true,
        }
    }

    fn lets_out(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        let is_dropped = matches!(item, Item::Votes(..));
        if is_dropped {
            hand.count("honest messages dropped");
        }
        !is_dropped
    }

    fn hoards_votes(&self, _: &Hand<'_, P>, _: CommitteeIndex) -> bool {
        true
    }
}
