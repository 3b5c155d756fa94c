//! Against rule 9: raises the alarm in its column with one frame to each merger, and no key.
//!
//! An early foreign sum once made its subtree suspect before it was checked, and the identity point brought no ban.

use protocol::wire::Delivery;
use protocol::{Form, Point, Row};
use types::Seats;

use super::routes::Frames;
use crate::attack::Attack;
use crate::hand::Hand;
use crate::routes::votes;

#[derive(Default)]
pub(crate) struct Alarm {
    has_struck: bool,
}

impl<P: Point> Attack<P> for Alarm {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        if std::mem::replace(&mut self.has_struck, true) {
            return;
        }
        let (topology, mut frames) = (hand.view().topology(), Frames::new());
        let foreign =
            (0..topology.rows().len() as Row).filter(|row| topology.row_of(hand.agent.node) != Some(*row));
        for committee in hand.merged() {
            let subtrees = foreign.clone().map(|row| Seats::from(hand.committee(committee).subtree(row)));
            for seats in subtrees.filter(|it| !it.is_empty()).collect::<Vec<_>>() {
                let sum = votes(&hand.unsigned(committee, seats, Form::Merge), Delivery::Wave);
                for to in hand.column(committee) {
                    frames.entry(to).or_default().push(sum.clone());
                    hand.count("unsigned foreign sums");
                }
            }
        }
        hand.send_all(frames);
    }
}
