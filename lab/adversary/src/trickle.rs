//! As a rightful merger, pushes one victim more merges than the quota: one for each vote that the conspiracy holds.
//!
//! Each is valid, in turn, in shape and unseen, so only the quota stands in its way. That takes a committee with
//! more hostile validators than the quota. The variant that connects again stays under it on each connection.
//! The other begins with a valid merge that is out of shape, and one that is out of turn.
//!
//! The victim is another merger, and the first burst is of early foster cells. The rest wait until
//! the honest cells are in, when no merger picks among cells any more. The variant that connects again also gives each
//! to this node's followers, as an answer. The other must not, or the votes would be seen before the victim got to them.

use std::time::Duration;

use protocol::column::MERGES_PER_DUTY;
use protocol::wire::Delivery;
use protocol::{CommitteeIndex, Form, Output, Peer, Point, Row, Time};
use rand::seq::IndexedRandom;
use types::{NodeId, Seat, Seats};

use super::Hand;
use crate::attack::Attack;

const MOST_MERGES: usize = 3 * MERGES_PER_DUTY;
const PER_BURST: usize = 2 * MERGES_PER_DUTY / 3;
/// Long enough for a burst to have left before its connection is closed.
const PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Trickle {
    reconnects: bool,
    aim: Option<Aim>,
}

struct Aim {
    victim: NodeId,
    committee: CommitteeIndex,
    unsent: Vec<Seat>,
    is_fresh: bool,
    /// When the last burst was sent, until the pause after it is over.
    burst_at: Option<Time>,
}

impl Trickle {
    pub(super) fn new(reconnects: bool) -> Self {
        Self { reconnects, aim: None }
    }

    /// One committee a slot that has a hostile merger. The two variants take different ones if they can.
    fn committee<P: Point>(&self, hand: &Hand<'_, P>) -> Option<CommitteeIndex> {
        let topology = hand.view().topology();
        let mut ours = hand
            .committees_in_turn()
            .filter(|it| hand.window.nodes.iter().any(|node| topology.merges(NodeId(*node), *it)));
        if self.reconnects { ours.next_back() } else { ours.next() }
    }

    fn take_aim<P: Point>(&self, hand: &mut Hand<'_, P>) -> Option<Aim> {
        let committee = self.committee(hand).filter(|it| hand.merges(*it) && !hand.gossips())?;
        let topology = hand.view().topology();
        let rows = 0..topology.rows().len() as Row;
        let column = rows.flat_map(|row| topology.mergers(row, committee));
        let victims: Vec<_> = column.filter(|node| hand.is_target(Peer::Node(*node))).collect();
        let victim = *victims.choose(hand.rng())?;
        let mut unsent: Vec<_> = hand.colluders(committee).iter().copied().take(MOST_MERGES).collect();
        unsent.reverse();
        Some(Aim { victim, committee, unsent, is_fresh: true, burst_at: None })
    }
}

impl Aim {
    /// The conspiracy's first and last vote have different homes, if any two do.
    fn push_what_is_not_due<P: Point>(&mut self, hand: &mut Hand<'_, P>, victim: Peer) {
        let colluders = hand.colluders(self.committee);
        let [first, second, .., last] = colluders[..] else { return };
        self.unsent.retain(|seat| ![first, second, last].contains(seat));
        let topology = hand.view().topology();
        let is_merger = |peer| matches!(peer, Peer::Node(node) if topology.merges(node, self.committee));
        let mut others = hand.victims().to_vec().into_iter();
        let outsider = others.find(|peer| hand.is_row_mate(*peer) && !is_merger(*peer));
        let pushes = [
            (Some(victim), Seats::from_iter([first, last]), "merges across homes"),
            (outsider, Seats::one(second), "merges out of turn"),
        ];
        for (to, seats, what) in pushes {
            let Some(to) = to else { continue };
            let votes = hand.votes(self.committee, &seats);
            hand.push(to, &[hand.message(self.committee, seats, votes, Form::Merge)], Delivery::Urgent);
            hand.count(what);
        }
    }
}

impl<P: Point> Attack<P> for Trickle {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        hand.seek_victims();
        if self.aim.is_none() {
            self.aim = self.take_aim(hand);
        }
        let Some(aim) = self.aim.as_mut().filter(|aim| !aim.unsent.is_empty()) else { return };
        let awaits_cells = hand.now < hand.view().at(0.5);
        if aim.burst_at.is_some_and(|at| awaits_cells || hand.now.since(at) < PAUSE) {
            return;
        }
        if aim.burst_at.take().is_some() && self.reconnects {
            hand.agent.outbox.push_back(Output::Close(Peer::Node(aim.victim), hand.now));
            hand.agent.dialled.remove(&aim.victim);
            return hand.count("connections made anew");
        }
        let Some(to) = hand.reach(aim.victim) else { return };
        if std::mem::take(&mut aim.is_fresh) && !self.reconnects {
            return aim.push_what_is_not_due(hand, to);
        }
        let mut merges = Vec::new();
        for seats in aim.unsent.drain(..PER_BURST.min(aim.unsent.len())).map(Seats::one) {
            let vote = hand.votes(aim.committee, &seats);
            merges.push(hand.message(aim.committee, seats, vote, Form::Merge));
            hand.count("merges of one vote");
        }
        hand.push(to, &merges, Delivery::Urgent);
        for follower in hand.followers(aim.committee).into_iter().filter(|_| self.reconnects) {
            hand.push(follower, &merges, Delivery::Answer);
            merges.iter().for_each(|_| hand.count("answers of one vote"));
        }
        aim.burst_at = Some(hand.now);
    }

    fn hoards_votes(&self, hand: &Hand<'_, P>, committee: CommitteeIndex) -> bool {
        self.committee(hand) == Some(committee)
    }
}
