//! Sends a peer's own messages back to it, every other one under a false signature.
//!
//! The peer has certainly seen those votes, so any signature check that they cause is one too many.

use std::collections::VecDeque;

use protocol::wire::{Delivery, Item};
use protocol::{Form, Peer, Point, SignatureBytes};

use super::Hand;
use crate::attack::Attack;

const KEPT: usize = 256;

#[derive(Default)]
pub(super) struct Echo {
    heard: VecDeque<(Peer, Item)>,
    /// The signature of the last true echo: a real point, and false for the next.
    spare: Option<SignatureBytes>,
}

impl<P: Point> Attack<P> for Echo {
    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        let Item::Votes(subject, signature, form, _) = item else { return };
        // A merge out of turn would be dropped for that alone.
        let is_in_turn = *form != Form::Merge || hand.merges(subject.committee);
        if is_in_turn && hand.is_target(from) && self.heard.len() < KEPT {
            self.heard
                .push_back((from, Item::Votes(subject.clone(), *signature, form.clone(), Delivery::Urgent)));
        }
    }

    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        let Some((to, mut echo)) = self.heard.pop_front() else { return };
        let Item::Votes(_, signature, ..) = &mut echo else { return };
        if let Some(spare) = self.spare.take() {
            *signature = spare;
            hand.count("echoes with false signatures");
        } else {
            self.spare = Some(*signature);
            hand.count("echoes");
        }
        hand.send(to, hand.view().slot, vec![echo]);
    }
}
