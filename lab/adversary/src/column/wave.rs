//! Against rules 4 and 7: a censor that fakes a wave of votes, so that its victims wait for the rest of it.
//!
//! | to | it sends | so that |
//! | --- | --- | --- |
//! | its followers | a *dose* of secret votes before every other round | they put off repair |
//! | its twin | a stream of unsigned singles, marked late, for the colluders' seats | the twin holds its cell back, and heeds no digest in the late wave |

use std::time::Duration;

use protocol::wire::{Delivery, Item};
use protocol::{CommitteeIndex, Form, Peer, Point};
use types::Seats;

use super::censor::Censor;
use super::routes::Frames;
use crate::attack::Attack;
use crate::hand::Hand;
use crate::routes::votes;

/// When the doses leave, in milliseconds after one-third slot.
const DOSE_AT: [u64; 3] = [250, 400, 560];
/// A node takes one in this many of a committee's votes, and no fewer than this, for a wave.
const MUCH: usize = 32;
/// The stream comes just before the twin's cell would leave.
const STREAM_AHEAD: Duration = Duration::from_millis(60);

pub(crate) struct Wave<P> {
    censor: Censor<P>,
    doses: usize,
    has_streamed: bool,
}

/// The seats that pad totals, and as many doses as the rest make.
fn deal<P: Point>(hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> (Seats, Vec<Seats>) {
    let (mut seats, size) = (hand.colluders(committee).to_vec(), hand.committee(committee).size());
    // All attackers must deal alike, or one's cells would give away another's doses.
    seats.sort();
    let dose = size.div_ceil(MUCH).max(MUCH);
    let doses = seats.split_off(seats.len() - dose * DOSE_AT.len().min(seats.len().saturating_sub(1) / dose));
    (seats.into_iter().collect(), doses.chunks(dose).map(|it| it.iter().copied().collect()).collect())
}

impl<P: Point> Wave<P> {
    pub(crate) fn new() -> Self {
        let censor = Censor::padding_with(|hand, committee| deal(hand, committee).0);
        Self { censor, doses: 0, has_streamed: false }
    }

    fn stream(hand: &mut Hand<'_, P>, frames: &mut Frames) {
        let Some(row) = hand.view().topology().row_of(hand.agent.node) else { return };
        for committee in hand.merged() {
            for seat in hand.colluders_in(committee, row).iter() {
                let single = votes(&hand.unsigned(committee, Seats::one(seat), Form::Single), Delivery::Late);
                for twin in hand.mergers(row, committee) {
                    frames.entry(twin).or_default().push(single.clone());
                    hand.count("unsigned singles");
                }
            }
        }
    }
}

impl<P: Point> Attack<P> for Wave<P> {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        self.censor.tick(hand);
        let (third, mut frames) = (hand.view().third(), Frames::new());
        if hand.now + STREAM_AHEAD >= third && !std::mem::replace(&mut self.has_streamed, true) {
            Self::stream(hand, &mut frames);
        }
        if DOSE_AT.get(self.doses).is_some_and(|ms| hand.now >= third + Duration::from_millis(*ms)) {
            for committee in hand.merged() {
                let Some(seats) = deal(hand, committee).1.into_iter().nth(self.doses) else { continue };
                let dose = votes(&hand.signed(committee, seats, Form::Merge), Delivery::Answer);
                for to in hand.listeners(committee) {
                    frames.entry(to).or_default().push(dose.clone());
                    hand.count("doses");
                }
            }
            self.doses += 1;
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
        self.censor.lets_out(hand, item)
    }

    fn hoards_votes(&self, _: &Hand<'_, P>, _: CommitteeIndex) -> bool {
        true
    }
}
