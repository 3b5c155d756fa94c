//! Rebundles `k` votes into ever new valid subsets.
//!
//! The votes are the singles and small batches that the node has heard, topped up with colluders' votes. A subset
//! has no valid seals, so as a batch it convicts its sender if it is ever checked. Most harvesters want to stay
//! linked, and try that only once everyone has seen all its votes; one in four does not care.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::{BatchProof, CommitteeIndex, Form, Known, Point};
use rand::Rng;
use types::Seats;

use super::Hand;
use crate::attack::Attack;

pub(super) struct Harvest<P> {
    crops: BTreeMap<CommitteeIndex, Crop<P>>,
}

/// Disjoint verified votes of one duty.
struct Crop<P> {
    heard: Vec<Known<P>>,
    own: Vec<Known<P>>,
    seats: Seats,
    /// How many of the duty's messages have been looked at.
    read: usize,
}

impl<P: Point> Harvest<P> {
    pub(super) fn new() -> Self {
        Self { crops: BTreeMap::new() }
    }
}

impl<P: Point> Crop<P> {
    fn new(hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> Self {
        let seats = hand.colluders_in_one_home(committee, hand.window.k as usize);
        let vote =
            |seat: &_| Known { seats: Seats::one(*seat), point: hand.votes(committee, &Seats::one(*seat)) };
        Crop {
            own: seats.iter().map(vote).collect(),
            seats: seats.into_iter().collect(),
            heard: Vec::new(),
            read: 0,
        }
    }

    /// Each vote that is heard takes the place of a colluder's.
    fn gather(&mut self, hand: &Hand<'_, P>, committee: CommitteeIndex) {
        let (heard, k) = (hand.slot.heard(committee), hand.window.k as usize);
        for message in &heard[std::mem::replace(&mut self.read, heard.len())..] {
            let fits =
                self.heard.len() < k && message.seats.len() <= k && message.seats.is_disjoint(&self.seats);
            if fits && message.value == *hand.value() {
                self.seats.add(&message.seats);
                let piece = |point| Known { seats: message.seats.clone(), point };
                self.heard.extend(P::from_bytes(&message.signature).map(piece));
                self.own.truncate(k - self.heard.len());
            }
        }
    }
}

impl<P: Point> Attack<P> for Harvest<P> {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(committee) = hand.duty() else { return };
        let crop = self.crops.entry(committee).or_insert_with(|| Crop::new(hand, committee));
        crop.gather(hand, committee);

        let is_brazen = hand.window.nodes.binary_search(&hand.agent.node.0).is_ok_and(|rank| rank % 4 == 3);
        let as_batch = (is_brazen || hand.now > hand.view().at(0.8)) && hand.draw(4) == 0;
        let own = if as_batch && !is_brazen { &[][..] } else { &crop.own };
        let mut subset = Known::nothing();
        for piece in crop.heard.iter().chain(own).filter(|_| hand.rng().random()) {
            subset.add(&piece.seats, &piece.point);
        }
        let Some(first) = subset.seats.first() else { return };

        let (what, form) = if as_batch && subset.seats.len() > 1 {
            let filler = subset.point.to_bytes();
            (
                "subsets as batches",
                Form::Batch(Arc::new(BatchProof { batcher: first, seal: filler, batcher_signature: filler })),
            )
        } else {
            ("subsets as merges, offers and answers", Form::Merge)
        };
        hand.deliver(what, &[hand.message(committee, subset.seats, subset.point, form)]);
    }
}
