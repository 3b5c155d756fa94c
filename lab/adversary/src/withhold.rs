//! Keeps its links up and passes on nothing.
//!
//! Its digests and offers still go out, so that peers waste their requests on it.

use protocol::Point;
use protocol::wire::Item;

use super::Hand;
use crate::attack::Attack;

pub(super) struct Withhold;

impl<P: Point> Attack<P> for Withhold {
    fn lets_out(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        let withheld = matches!(item, Item::Votes(..) | Item::Membership(_));
        if withheld {
            hand.count("messages withheld");
        }
        !withheld
    }

    fn lets_gossip(&mut self, hand: &mut Hand<'_, P>) -> bool {
        hand.count("messages withheld");
        false
    }
}
