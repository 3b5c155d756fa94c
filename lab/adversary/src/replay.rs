//! Resends what it has heard in this slot and in ended ones, and votes in slots that are far off.

use protocol::wire::Delivery;
use protocol::{Form, Message, Point, SlotView, Value};
use rand::seq::{IndexedRandom, IteratorRandom};
use types::{AttestationData, Seats};

use super::{Hand, Signable};
use crate::attack::Attack;

pub(super) struct Replay;

impl<P: Point> Attack<P> for Replay {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(committee) = hand.duty() else { return };
        match hand.draw(16) {
            0 => {
                let Some(seats) = hand.colluders(committee).first().copied().map(Seats::one) else { return };
                let slot = hand.view().slot.saturating_add([2, 64, 1 << 32, u64::MAX][hand.draw(4)]);
                let value = Value::new(AttestationData { slot, ..hand.value().data.clone() });
                let signature = hand.sign(committee, &seats, Signable::Vote(&value)).to_bytes();
                let vote = Message { committee, value, seats, signature, form: Form::Single };
                resend(hand, "votes of far-off slots", vote, hand.view());
            }
            1..8 => {
                let Some((_, ended)) = hand.knowledge.slots.range(..hand.view().slot).choose(hand.rng())
                else {
                    return;
                };
                if let Some(old) = ended.heard(committee).choose(hand.rng()) {
                    resend(hand, "votes of ended slots", Message::clone(old), &ended.view);
                }
            }
            _ => {
                if let Some(heard) = hand.slot.heard(committee).choose(hand.rng()) {
                    hand.deliver("duplicates", &[Message::clone(heard)]);
                }
            }
        }
    }
}

/// Sends a message of another slot, whose seats are those of `view`.
fn resend<P: Point>(hand: &mut Hand<'_, P>, what: &'static str, message: Message, view: &SlotView) {
    if hand.gossips() && hand.publish(&message, view) {
        hand.count(what);
    } else if let Some(to) = hand.victim() {
        hand.push(to, &[message], Delivery::Urgent);
        hand.count(what);
    }
}
