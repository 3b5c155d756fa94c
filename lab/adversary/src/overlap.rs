//! Signs valid batches and merges of its own `k` votes that overlap each other, a different one for each peer.
//!
//! Each is valid alone, so honest mergers count different ones, and their sums then cut across each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::wire::Item;
use protocol::{CommitteeIndex, Form, Known, Point};
use rand::Rng;
use types::{Seat, Seats};

use super::Hand;
use crate::attack::Attack;

pub(super) struct Overlap<P> {
    /// For each duty; the first member is the batcher.
    members: BTreeMap<CommitteeIndex, Vec<Member<P>>>,
}

struct Member<P> {
    seat: Seat,
    vote: P,
    seal: P,
}

impl<P: Point> Overlap<P> {
    pub(super) fn new() -> Self {
        Self { members: BTreeMap::new() }
    }

    fn enlist(hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> Vec<Member<P>> {
        let seats = hand.colluders_in_one_home(committee, hand.window.k as usize);
        let votes: Vec<P> = seats.iter().map(|seat| hand.votes(committee, &Seats::one(*seat))).collect();
        let member = |(seat, vote): (&Seat, P)| Member {
            seat: *seat,
            vote,
            seal: hand.seals(committee, &Seats::one(*seat), seats[0]),
        };
        seats.iter().zip(votes).map(member).collect()
    }
}

impl<P: Point> Attack<P> for Overlap<P> {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(committee) = hand.duty() else { return };
        let members = self.members.entry(committee).or_insert_with(|| Self::enlist(hand, committee));
        let Some((batcher, others)) = members.split_first() else { return };

        // Small sets leave the most room for the next one to bring an unseen vote.
        let share = [0.15, 0.5][hand.draw(2)];
        let (mut votes, mut seals) =
            (Known { seats: Seats::one(batcher.seat), point: batcher.vote }, batcher.seal);
        for member in others.iter().filter(|_| hand.rng().random_bool(share)) {
            votes.add(&Seats::one(member.seat), &member.vote);
            seals = seals.plus(&member.seal);
        }
        let way = hand.draw(8);
        if votes.seats.len() < 2 || way < 3 {
            return hand.deliver("merges", &[hand.message(committee, votes.seats, votes.point, Form::Merge)]);
        }
        let proof = Arc::new(hand.proof(committee, &votes.seats, batcher.seat, seals));
        let batch = hand.message(committee, votes.seats, votes.point, Form::Batch(proof));
        if way > 3 || hand.gossips() {
            hand.deliver("batches", &[batch]);
        } else if let Some((to, membership)) = hand.gatherer(committee, &batch.seats).zip(batch.membership())
        {
            hand.send(to, batch.slot(), vec![Item::Membership(membership)]);
            hand.count("memberships without votes");
        }
    }

    fn hoards_votes(&self, _: &Hand<'_, P>, _: CommitteeIndex) -> bool {
        true
    }
}
