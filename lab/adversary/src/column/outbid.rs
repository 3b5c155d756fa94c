//! Against rules 5 and 7: a censor whose sums are the fullest, and which keeps spoiling the honest answer.
//!
//! Colluders with many seats keep their votes secret, and those pad its totals beyond any honest one. Colluders with few
//! vote openly, and are left out of its totals, so an honest answer holds them. During repair it sends *bids*: one open
//! vote glued to a secret one. A bid that is counted between a request and its answer makes the answer cut across.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::wire::{Delivery, Item};
use protocol::{CommitteeIndex, Form, Peer, Point};
use types::{NodeId, Seat, Seats};

use super::censor::Censor;
use super::routes::Frames;
use crate::attack::Attack;
use crate::hand::Hand;
use crate::routes::votes;

/// A colluder with no more seats in a committee votes openly.
const FEW: usize = 4;
/// From one-third slot to just before the first round of repair.
const FIRST_BID: Duration = Duration::from_millis(240);

pub(crate) struct Outbid<P> {
    censor: Censor<P>,
    /// The bids that are left, the next one last, and how many there were.
    bids: Option<BTreeMap<CommitteeIndex, (Vec<Seats>, usize)>>,
}

fn by_holder<P: Point>(
    hand: &mut Hand<'_, P>,
    committee: CommitteeIndex,
) -> BTreeMap<Option<NodeId>, Vec<Seat>> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for seat in hand.colluders(committee).iter() {
        let holder = hand.agent.conspiracy.holder(hand.committee(committee).validator(*seat));
        holders.entry(holder).or_default().push(*seat);
    }
    holders
}

/// The secret seats that pad totals, and the bids. Bids take a third of the secret seats at most.
fn deal<P: Point>(hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> (Seats, Vec<Seats>) {
    let (open, secret): (Vec<_>, Vec<_>) =
        by_holder(hand, committee).into_values().partition(|it| it.len() <= FEW);
    let mut secret = secret.concat();
    let glue = secret.split_off(secret.len() - open.len().min(secret.len() / 3));
    let bids = open.iter().zip(glue).map(|(open, glue)| [open[0], glue].into_iter().collect());
    (secret.into_iter().collect(), bids.collect())
}

impl<P: Point> Outbid<P> {
    pub(crate) fn new() -> Self {
        Self { censor: Censor::padding_with(|hand, committee| deal(hand, committee).0), bids: None }
    }
}

/// Whether this node's votes in a committee are secret.
pub(super) fn is_secret<P: Point>(hand: &Hand<'_, P>, committee: CommitteeIndex) -> bool {
    let members = hand.committee(committee);
    let is_ours =
        |seat: &Seat| hand.agent.conspiracy.holder(members.validator(*seat)) == Some(hand.agent.node);
    members.all().iter().filter(is_ours).nth(FEW).is_some()
}

impl<P: Point> Attack<P> for Outbid<P> {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        self.censor.tick(hand);
        let (from, to) = (hand.view().third() + FIRST_BID, hand.view().two_thirds());
        if !(from..to).contains(&hand.now) {
            return;
        }
        let duties = self.bids.get_or_insert_with(|| {
            let dealt = hand.merged().into_iter().map(|committee| (committee, deal(hand, committee).1));
            dealt.map(|(committee, bids)| (committee, (bids.clone(), bids.len()))).collect()
        });
        let (share_left, mut frames) = (to.since(hand.now).div_duration_f64(to.since(from)), Frames::new());
        for (&committee, (bids, all)) in duties {
            let is_due = bids.len() as f64 >= share_left * *all as f64;
            let Some(seats) = bids.pop_if(|_| is_due) else { continue };
            let bid = votes(&hand.signed(committee, seats, Form::Merge), Delivery::Answer);
            for to in hand.listeners(committee) {
                frames.entry(to).or_default().push(bid.clone());
                hand.count("bids");
            }
        }
        hand.send_all(frames);
    }

    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        self.censor.hears(hand, from, item);
    }

    fn lets_in(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        self.censor.lets_in(hand, item)
    }

    fn lets_out(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        let Item::Votes(subject, _, form, _) = item else { return true };
        let is_ours = |seat| {
            let validator = hand.view().committee(subject.committee).map(|it| it.validator(seat));
            validator.and_then(|it| hand.agent.conspiracy.holder(it)) == Some(hand.agent.node)
        };
        (*form != Form::Merge && subject.seats.iter().all(is_ours)) || self.censor.lets_out(hand, item)
    }

    fn hoards_votes(&self, hand: &Hand<'_, P>, committee: CommitteeIndex) -> bool {
        is_secret(hand, committee)
    }
}
