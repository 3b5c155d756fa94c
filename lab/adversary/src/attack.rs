//! What every attack can do.

use protocol::wire::Item;
use protocol::{CommitteeIndex, Peer, Point};

use crate::hand::Hand;

/// One kind of attack, by one node, in one slot. The defaults leave the honest core alone.
pub(crate) trait Attack<P: Point>: Send {
    /// Does what does not depend on the attack's rate. Called 50 times a second.
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        hand.seek_victims();
    }

    /// Sends one message, or a few that belong together. Called `per_second` times a second.
    fn strike(&mut self, _hand: &mut Hand<'_, P>) {}

    /// Learns what a peer has said about the running slot.
    fn hears(&mut self, _hand: &mut Hand<'_, P>, _from: Peer, _item: &Item) {}

    /// Whether the honest core gets to see this item from a peer.
    fn lets_in(&mut self, _hand: &mut Hand<'_, P>, _item: &Item) -> bool {
        true
    }

    /// Whether this item from the honest core is sent.
    fn lets_out(&mut self, _hand: &mut Hand<'_, P>, _item: &Item) -> bool {
        true
    }

    /// Whether a gossip message that the honest core would publish or pass on is sent.
    fn lets_gossip(&mut self, _hand: &mut Hand<'_, P>) -> bool {
        true
    }

    /// Whether the node's own votes in this duty are kept from the honest core, so that they stay unseen.
    fn hoards_votes(&self, _hand: &Hand<'_, P>, _committee: CommitteeIndex) -> bool {
        false
    }
}
