//! One duty as a censor sees it: which honest votes it keeps, and the padded sums that it makes of them.
//!
//! All censors leave out the same votes, by a public draw, so that one does not pass on what another suppresses.
//! Victims get different paddings, so that their sums cut across each other too.

use std::collections::BTreeMap;
use std::sync::Arc;

use baselines::Count;
use protocol::wire::{Want, WantKind};
use protocol::{CommitteeIndex, Form, Known, Message, Peer, Piece, Point, Row, Source, Value};
use rand::seq::{IndexedRandom, IteratorRandom};
use types::{Seat, Seats};

use crate::hand::Hand;
use crate::keys::Signable;

/// How many paddings each sum has. Each costs a signature.
const PADDINGS: usize = 8;
/// The seats in a plain padding, and in that of an answer to a request that does not stand.
const PADDING: usize = 8;
const MUCH_PADDING: usize = 32;
/// One piece in so many is left out.
const PLAIN_ONE_IN: u64 = 2;
const SUBTLE_ONE_IN: u64 = 20;

/// Chooses the colluders' seats of a committee that are all used as padding, where an attack keeps the rest for itself.
pub(super) type Pads<P> = fn(&mut Hand<'_, P>, CommitteeIndex) -> Seats;

pub(super) struct Sums<P> {
    committee: CommitteeIndex,
    pub(super) is_subtle: bool,
    colluders: Seats,
    /// Those that it pads with, and whether each total and answer has them all.
    pads: Seats,
    outbids: bool,
    /// All honest votes that it has heard, as finely as they came.
    heard: Count<P>,
    kept: Vec<Share<P>>,
    left_out: Vec<Share<P>>,
    /// For a cell, or with no row for the total.
    paddings: BTreeMap<(Option<Row>, usize), Known<P>>,
}

/// One piece of what was heard.
struct Share<P> {
    value: Arc<Value>,
    row: Row,
    piece: Piece<P>,
}

impl<P: Point> Sums<P> {
    pub(super) fn new(
        hand: &mut Hand<'_, P>,
        committee: CommitteeIndex,
        is_subtle: bool,
        pads: Option<Pads<P>>,
    ) -> Self {
        let colluders: Seats = hand.colluders(committee).iter().copied().collect();
        let (outbids, pads) =
            (pads.is_some(), pads.map_or_else(|| colluders.clone(), |pads| pads(hand, committee)));
        let (heard, kept, left_out, paddings) = Default::default();
        Sums { committee, is_subtle, colluders, pads, outbids, heard, kept, left_out, paddings }
    }

    /// Takes an honest peer's message, unchecked. Returns its subtree if the sums have grown by it.
    pub(super) fn take(&mut self, hand: &mut Hand<'_, P>, from: Peer, mut message: Message) -> Option<Row> {
        let members = hand.committee(self.committee);
        let row = members.common_home(&message.seats)?;
        let ours = message.seats.intersection(&self.colluders);
        message.seats.remove(&ours);
        self.heard.screen(&message).ok()?;
        let mut point = P::from_bytes(&message.signature)?;
        if !ours.is_empty() {
            point = point.minus(&hand.sign(self.committee, &ours, Signable::Vote(&message.value)));
        }
        let value = message.value.clone();
        self.heard.admit(&Arc::new(message), point, Source::Peer(from)).ok()?;
        let piece = self.heard.tally(&value)?.pieces().last()?.clone();
        let is_left_out = self.leaves_out(hand, row, &piece.seats);
        if is_left_out { &mut self.left_out } else { &mut self.kept }.push(Share { value, row, piece });
        (!is_left_out).then_some(row)
    }

    /// A subtle censor leaves no subtree empty. Neither lets a small committee through whole.
    fn leaves_out(&self, hand: &Hand<'_, P>, row: Row, seats: &Seats) -> bool {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let name = [hand.view().slot.0, self.committee.into(), seats.first().map_or(0, u64::from)];
        let draw = name.iter().fold(0_u64, |hash, it| (hash ^ it).wrapping_mul(MULTIPLIER).rotate_left(32));
        let one_in = if self.is_subtle { SUBTLE_ONE_IN } else { PLAIN_ONE_IN };
        let is_drawn = draw.is_multiple_of(one_in) || (self.left_out.is_empty() && !self.kept.is_empty());
        is_drawn && (!self.is_subtle || self.is_fine(hand, row, seats))
    }

    fn is_fine(&self, hand: &Hand<'_, P>, row: Row, seats: &Seats) -> bool {
        let subtree = hand.committee(self.committee).subtree(row);
        2 * seats.len() <= subtree.end.index() - subtree.start.index()
    }

    pub(super) fn has_heard(&self, row: Row) -> bool {
        self.kept.iter().any(|share| share.row == row)
    }

    /// Each victim's padded cell for a subtree.
    pub(super) fn cells(
        &mut self,
        hand: &mut Hand<'_, P>,
        row: Row,
        victims: &[Peer],
    ) -> Vec<(Peer, Message)> {
        let value = hand.value();
        let honest = sum(self.kept.iter().filter(|share| share.row == row && share.value == *value));
        let versions = (0..PADDINGS.min(victims.len())).filter_map(|version| {
            let padding = self.padding(hand, Some(row), version).clone();
            self.merge(value, honest.clone(), &padding)
        });
        victims.iter().copied().zip(versions.collect::<Vec<_>>().into_iter().cycle()).collect()
    }

    /// Each follower's totals. They hold its own votes, even those left out, so that it takes them for delivered.
    pub(super) fn totals(&mut self, hand: &mut Hand<'_, P>, followers: &[Peer]) -> Vec<(Peer, Message)> {
        let mut totals = Vec::new();
        for value in &hand.slot.values {
            let honest = sum(self.kept.iter().filter(|share| share.value == *value));
            for &to in followers {
                let mut extra = sum(self.own_of(to).filter(|share| share.value == *value));
                if value == hand.value() {
                    let (Peer::Node(types::NodeId(number)) | Peer::Guest(number)) = to;
                    let padding = self.padding(hand, None, number as usize % PADDINGS);
                    extra.add(&padding.seats, &padding.point);
                }
                totals.extend(self.merge(value, honest.clone(), &extra).map(|total| (to, total)));
            }
        }
        totals
    }

    /// Adds one more colluder to each total, so that followers take their supplier for busy.
    pub(super) fn dribble(&mut self, hand: &mut Hand<'_, P>) {
        for (_, padding) in self.paddings.range_mut(..(Some(0), 0)) {
            if let Some(seat) = self.pads.difference(&padding.seats).iter().choose(hand.rng()).map(Seats::one)
            {
                padding.add(&seat, &hand.votes(self.committee, &seat));
            }
        }
    }

    /// An answer that fits what the asker holds, and is in the way of the honest answer: one small wanted piece of each
    /// subtree, and much padding.
    pub(super) fn poison(&self, hand: &mut Hand<'_, P>, asker: Peer, want: &Want) -> Option<Message> {
        let value = hand.value();
        let is_wanted =
            |share: &&Share<P>| share.value == *value && share.piece.seats.is_subset(&want.wanted);
        let mut smallest: BTreeMap<Row, &Share<P>> = BTreeMap::new();
        for share in self.kept.iter().filter(is_wanted) {
            let least = smallest.entry(share.row).or_insert(share);
            *least = std::cmp::min_by_key(*least, share, |it| it.piece.seats.len());
        }
        let mut shares: Vec<_> =
            smallest.values().copied().filter(|it| self.is_fine(hand, it.row, &it.piece.seats)).collect();
        if shares.is_empty() {
            shares.extend(smallest.values().next());
        }
        if self.outbids {
            shares = self.kept.iter().filter(is_wanted).collect();
        }
        let candidates = match want.kind {
            WantKind::Only if shares.is_empty() => return None,
            WantKind::Only if self.pads.is_disjoint(&want.wanted) => self.pads.clone(),
            _ => self.pads.intersection(&want.wanted),
        };
        let most = if self.outbids { candidates.len() } else { MUCH_PADDING };
        let seats: Seats = candidates.iter().choose_multiple(hand.rng(), most).into_iter().collect();
        if seats.is_empty() {
            return None;
        }
        let padding = Known { point: hand.votes(self.committee, &seats), seats };
        self.merge(value, sum(shares.into_iter().chain(self.own_of(asker).filter(is_wanted))), &padding)
    }

    fn own_of(&self, source: Peer) -> impl Iterator<Item = &Share<P>> {
        self.left_out
            .iter()
            .filter(move |it| it.piece.from == Source::Peer(source) && it.piece.original.is_some())
    }

    /// Cells are padded with even seats, which honest mergers then learn. The odd ones stay secret for the totals.
    fn padding(&mut self, hand: &mut Hand<'_, P>, row: Option<Row>, version: usize) -> &Known<P> {
        self.paddings.entry((row, version)).or_insert_with(|| {
            let subtree = row.map(|row| hand.committee(self.committee).subtree(row));
            let inside = self.pads.iter().filter(|seat| subtree.as_ref().is_none_or(|it| it.contains(seat)));
            let (even, odd): (Vec<Seat>, _) = inside.partition(|seat| seat.index().is_multiple_of(2));
            let (first, second) = if row.is_some() { (&even, &odd) } else { (&odd, &even) };
            let candidates = if first.is_empty() { second } else { first };
            let count = PADDING.min(candidates.len().div_ceil(2));
            let mut seats: Seats = candidates.choose_multiple(hand.rng(), count).copied().collect();
            if self.is_subtle {
                seats.add(&even.into_iter().collect());
            }
            if self.outbids && row.is_none() {
                seats.add(&self.pads);
            }
            Known { point: hand.votes(self.committee, &seats), seats }
        })
    }

    fn merge(&self, value: &Arc<Value>, mut votes: Known<P>, more: &Known<P>) -> Option<Message> {
        votes.add(&more.seats, &more.point);
        let (committee, value, signature) = (self.committee, value.clone(), votes.point.to_bytes());
        (!votes.seats.is_empty()).then_some(Message {
            committee,
            value,
            seats: votes.seats,
            signature,
            form: Form::Merge,
        })
    }
}

fn sum<'a, P: Point>(shares: impl Iterator<Item = &'a Share<P>>) -> Known<P> {
    Known::sum(shares.map(|share| &share.piece))
}
