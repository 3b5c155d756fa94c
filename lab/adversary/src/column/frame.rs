//! Against rules 3 and 4: makes the cells of honest mergers look like a censor's, and censors nothing itself.
//!
//! In each subtree one colluder's vote is the *bait*, and goes to the home's mergers as a single. The rest of the column
//! gets it earlier, in a batch with a secret vote. A pushed batch does not wait for its row as a foreign sum does, so it is
//! counted first, and both honest cells cut across it.

use protocol::wire::Delivery;
use protocol::{CommitteeIndex, Form, Point, Row};
use types::Seats;

use super::routes::Frames;
use crate::attack::Attack;
use crate::hand::Hand;
use crate::routes::votes;

/// How many secret votes a subtree's batches differ by, so that mergers' totals cut across each other too.
const VERSIONS: usize = 4;
/// The share of the slot at which it strikes: before any cell.
const STRIKE_AT: f64 = 0.05;

#[derive(Default)]
pub(crate) struct Framer {
    has_struck: bool,
}

fn frame<P: Point>(hand: &mut Hand<'_, P>, committee: CommitteeIndex, row: Row, frames: &mut Frames) {
    let seats: Vec<_> = hand.colluders_in(committee, row).iter().take(1 + VERSIONS).collect();
    let Some((&bait, secret)) = seats.split_first().filter(|(_, secret)| !secret.is_empty()) else { return };
    let (home, single) =
        (hand.mergers(row, committee), hand.signed(committee, Seats::one(bait), Form::Single));
    for to in &home {
        frames.entry(*to).or_default().push(votes(&single, Delivery::Urgent));
        hand.count("baits");
    }
    let batches = secret.iter().map(|secret| {
        let seats: Seats = [bait, *secret].into_iter().collect();
        let seals = hand.seals(committee, &seats, bait);
        let proof = hand.proof(committee, &seats, bait, seals);
        votes(&hand.signed(committee, seats, Form::Batch(proof.into())), Delivery::Wave)
    });
    let batches: Vec<_> = batches.collect();
    let others = hand.column(committee).into_iter().filter(|it| !home.contains(it));
    for (to, batch) in others.zip(batches.iter().cycle()) {
        frames.entry(to).or_default().push(batch.clone());
        hand.count("batches across honest cells");
    }
}

impl<P: Point> Attack<P> for Framer {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        if hand.now < hand.view().at(STRIKE_AT) || std::mem::replace(&mut self.has_struck, true) {
            return;
        }
        let mut frames = Frames::new();
        for committee in hand.merged() {
            for row in 0..hand.view().topology().rows().len() as Row {
                frame(hand, committee, row, &mut frames);
            }
        }
        hand.send_all(frames);
    }

    fn hoards_votes(&self, _: &Hand<'_, P>, _: CommitteeIndex) -> bool {
        true
    }
}
