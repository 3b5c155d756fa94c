//! Votes for every known value and for ever new invented ones, and seals several batchers.
//!
//! The node's honest signer votes too, so each of these conflicts with a vote that is on its way as well.

use std::sync::Arc;

use protocol::{Form, Message, Point, Value};
use rand::Rng;
use rand::seq::IndexedRandom;
use types::{AttestationData, Hash256, Seats};

use super::{Hand, Signable};
use crate::attack::Attack;

/// Few enough that the same validators come up again and again.
const EQUIVOCATORS: usize = 4;

pub(super) struct Equivocate;

impl<P: Point> Attack<P> for Equivocate {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(committee) = hand.duty() else { return };
        let colluders = hand.colluders_in_one_home(committee, EQUIVOCATORS);
        let Some(&voter) = colluders.choose(hand.rng()) else { return };
        let values = &hand.slot.values;
        let known = values[hand.draw(values.len())].clone();
        let everyone: Seats = colluders.iter().copied().collect();

        let (what, value, seats, form) = match hand.draw(6) {
            0 if everyone.len() > 1 => {
                let seals = hand.seals(committee, &everyone, voter);
                let proof = Arc::new(hand.proof(committee, &everyone, voter, seals));
                ("batches under several batchers", known, everyone, Form::Batch(proof))
            }
            1 => ("merges for known values", known, everyone, Form::Merge),
            0 | 2 => ("singles for known values", known, Seats::one(voter), Form::Single),
            _ => {
                let data = AttestationData {
                    beacon_block_root: Hash256::new(hand.rng().random()),
                    ..known.data.clone()
                };
                ("singles for invented values", Value::new(data), Seats::one(voter), Form::Single)
            }
        };
        let signature = hand.sign(committee, &seats, Signable::Vote(&value)).to_bytes();
        hand.deliver(what, &[Message { committee, value, seats, signature, form }]);
    }
}
