//! Against rule 4: calls late waves for no reason, so that the true ones leave split, and every follower checks more totals.
//!
//! A plain caller keeps its votes back. From one-third slot on it gives them out as late ones, as often as a merger
//! lets a wave leave: to their home's mergers in doses that are no trickle, and to its column in cells of one more vote.
//! A subtle one spends no vote. It names every seat of its row in unsigned singles, until it is banned.

use std::time::Duration;

use protocol::wire::Delivery;
use protocol::{CommitteeIndex, Form, Point, Row, Time};
use types::{Seat, Seats};

use super::routes::Frames;
use crate::attack::Attack;
use crate::hand::Hand;
use crate::routes::votes;

/// A little over a merger's rest between two waves.
const PACE: Duration = Duration::from_millis(140);
/// One in so many of a row's seats call a wave.
const MANY: usize = 10;

pub(crate) struct Call {
    is_subtle: bool,
    calls: usize,
    rested_at: Time,
}

impl Call {
    pub(crate) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, calls: 0, rested_at: Time(0) }
    }

    /// The seats that this call names to the row's mergers.
    fn dose<P: Point>(&self, hand: &mut Hand<'_, P>, committee: CommitteeIndex, row: Row) -> Vec<Seat> {
        let subtree = Seats::from(hand.committee(committee).subtree(row));
        if self.is_subtle {
            return subtree.iter().take_while(|_| self.calls == 0).collect();
        }
        let size = subtree.len().div_ceil(MANY);
        hand.colluders_in(committee, row).iter().skip(self.calls * size).take(size).collect()
    }
}

impl<P: Point> Attack<P> for Call {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        let Some(row) = hand.view().topology().row_of(hand.agent.node) else { return };
        // What comes by one-third slot is owed, whatever its sender says.
        if hand.now < self.rested_at.max(hand.view().third() + PACE / 4) {
            return;
        }
        let mut frames = Frames::new();
        for committee in hand.duties().to_vec() {
            if hand.merges(committee) && !self.is_subtle {
                let seats: Seats = hand.colluders_in(committee, row).iter().take(self.calls + 2).collect();
                if seats.len() == self.calls + 2 {
                    let cell = votes(&hand.signed(committee, seats, Form::Merge), Delivery::LateWave);
                    for to in hand.column(committee) {
                        frames.entry(to).or_default().push(cell.clone());
                        hand.count("late cells of one more vote");
                    }
                }
                continue;
            }
            for seats in self.dose(hand, committee, row).into_iter().map(Seats::one) {
                let single = match self.is_subtle {
                    true => hand.unsigned(committee, seats, Form::Single),
                    false => hand.signed(committee, seats, Form::Single),
                };
                for to in hand.mergers(row, committee) {
                    frames.entry(to).or_default().push(votes(&single, Delivery::Late));
                    hand.count("late singles");
                }
            }
        }
        (self.calls, self.rested_at) = (self.calls + 1, hand.now + PACE);
        hand.send_all(frames);
    }

    fn hoards_votes(&self, _: &Hand<'_, P>, _: CommitteeIndex) -> bool {
        !self.is_subtle
    }
}
