//! Against rules 9 and 10, and guests' patrons: sends the notices by which nodes turn to others, for no reason.
//!
//! | notice | it says | and then |
//! | --- | --- | --- |
//! | `Volunteer` | to the two rows before its own, that it stands in for their mergers | passes on no other row's votes |
//! | `Takeover` | to its own row and the one before, that every column is gone | answers nobody where it does not merge |
//! | `Patron` | to each guest that it has heard, that it is crowded | the same, so as a patron it gives nothing |

use protocol::wire::Item;
use protocol::{CommitteeIndex, Peer, Point, Row};

use crate::attack::Attack;
use crate::hand::Hand;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Notice {
    Volunteer,
    Takeover,
    Patron,
}

/// The targets in the rows that come so many before this node's.
fn rows_before<P: Point>(hand: &Hand<'_, P>, distances: [usize; 2]) -> Vec<Peer> {
    let topology = hand.view().topology();
    let Some(ours) = topology.row_of(hand.agent.node) else { return Vec::new() };
    let count = topology.rows().len();
    let mut rows = Vec::from_iter(distances.map(|it| ((usize::from(ours) + 2 * count - it) % count) as Row));
    rows.dedup();
    let nodes = rows.into_iter().flat_map(|row| topology.members(row)).copied().map(Peer::Node);
    nodes.filter(|it| hand.is_target(*it)).collect()
}

impl<P: Point> Attack<P> for Notice {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let columns = hand.view().topology().columns().min(hand.view().committees.len()) as CommitteeIndex;
        let (victims, items): (_, Vec<_>) = match self {
            Notice::Volunteer => {
                (rows_before(hand, [1, 2]), hand.merged().into_iter().map(Item::StandsIn).collect())
            }
            Notice::Takeover => (rows_before(hand, [0, 1]), (0..columns).map(Item::Gone).collect()),
            Notice::Patron => {
                let guests = hand.victims().iter().copied().filter(|it| matches!(it, Peer::Guest(_)));
                (guests.collect(), vec![Item::Crowded])
            }
        };
        for to in victims.into_iter().filter(|_| !items.is_empty()) {
            hand.send(to, hand.view().slot, items.clone());
            hand.count("false notices");
        }
    }

    fn lets_in(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        match (*self, item) {
            (Notice::Takeover | Notice::Patron, Item::Want(want)) => hand.merges(want.committee),
            _ => true,
        }
    }

    fn lets_out(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        let (Notice::Volunteer, Item::Votes(subject, ..)) = (*self, item) else { return true };
        let home = hand.committee(subject.committee).common_home(&subject.seats);
        home.is_none() || home == hand.view().topology().row_of(hand.agent.node)
    }
}
