//! Against rule 3: one request is answered again and again, with one more secret vote each time.
//!
//! Every answer is valid, adds a vote and holds a seat that was asked for, so each costs a check, and only a quota
//! on answers stands in the way. A vote that was not asked for is glued to one that was, which has gone ahead alone.
//! A subtle dribbler sends singles where it can, which a quota on merges does not touch.

use std::collections::BTreeMap;

use protocol::wire::{Delivery, Item};
use protocol::{CommitteeIndex, Form, Known, Peer, Point};
use rand::seq::SliceRandom;
use types::{Seat, Seats};

use super::routes::Frames;
use crate::attack::Attack;
use crate::hand::Hand;
use crate::routes::votes;

pub(crate) struct Dribble<P> {
    is_subtle: bool,
    duties: BTreeMap<CommitteeIndex, Duty<P>>,
    /// The answers that each asker is due.
    strikes: usize,
}

struct Duty<P> {
    /// In an order of its own, so that colluders in one column give away different ones.
    secret: Vec<Seat>,
    signed: BTreeMap<Seat, P>,
    askers: BTreeMap<Peer, Asker>,
}

struct Asker {
    wanted: Seats,
    /// A secret seat that it asked for, and how many of the secret seats it has had after that.
    anchor: Seat,
    sent: Option<usize>,
}

impl<P: Point> Dribble<P> {
    pub(crate) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, duties: BTreeMap::new(), strikes: 0 }
    }

    /// Only a peer's first request that names a secret seat is used.
    fn note(&mut self, hand: &mut Hand<'_, P>, from: Peer, committee: CommitteeIndex, wanted: &Seats) {
        let duty = self.duties.entry(committee).or_insert_with(|| {
            let mut secret = hand.colluders(committee).to_vec();
            secret.shuffle(hand.rng());
            Duty { secret, signed: BTreeMap::new(), askers: BTreeMap::new() }
        });
        if let Some(&anchor) = duty.secret.iter().find(|seat| wanted.contains(**seat)) {
            duty.askers.entry(from).or_insert_with(|| Asker { wanted: wanted.clone(), anchor, sent: None });
        }
    }
}

impl Asker {
    /// The seats of its next answers. The anchor has a tick to itself, so that it is a piece before it is in a sum.
    fn next(&mut self, secret: &[Seat], most: usize) -> Vec<Seats> {
        let Some(sent) = self.sent.as_mut() else {
            self.sent = Some(0);
            return vec![Seats::one(self.anchor)];
        };
        let seats = secret.iter().copied().filter(|seat| *seat != self.anchor).skip(*sent).take(most);
        *sent += most;
        let answer = |seat| {
            if self.wanted.contains(seat) { Seats::one(seat) } else { Seats::from_iter([seat, self.anchor]) }
        };
        seats.map(answer).collect()
    }
}

impl<P: Point> Attack<P> for Dribble<P> {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        for committee in hand.merged() {
            for follower in hand.followers(committee) {
                self.note(hand, follower, committee, &hand.committee(committee).all());
            }
        }
        // A follower gives up a supplier that sends a thin total before then.
        if hand.now < hand.view().third() {
            return;
        }
        let (most, mut frames) = (std::mem::take(&mut self.strikes), Frames::new());
        for (&committee, Duty { secret, signed, askers }) in &mut self.duties {
            for (to, asker) in askers {
                for seats in asker.next(secret, most) {
                    let mut sum = Known::<P>::sum([]);
                    for (seat, one) in seats.iter().map(|seat| (seat, Seats::one(seat))) {
                        sum.add(&one, signed.entry(seat).or_insert_with(|| hand.votes(committee, &one)));
                    }
                    let form = if self.is_subtle && seats.len() == 1 { Form::Single } else { Form::Merge };
                    let answer = hand.message(committee, seats, sum.point, form);
                    frames.entry(*to).or_default().push(votes(&answer, Delivery::Answer));
                    hand.count("answers of one vote");
                }
            }
        }
        hand.send_all(frames);
    }

    /// It keeps its votes for when the honest totals are on their way.
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        self.strikes += usize::from(hand.now >= hand.view().third());
    }

    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        if let Item::Want(want) = item
            && hand.view().committee(want.committee).is_some()
            && hand.is_target(from)
        {
            self.note(hand, from, want.committee, &want.wanted);
        }
    }

    fn hoards_votes(&self, _: &Hand<'_, P>, _: CommitteeIndex) -> bool {
        true
    }
}
