//! The comparison at each slot's end, by the node's own code. Its datagrams and its turns are charged. Its result only
//! marks what a real node serves, so it is dropped here.
//!
//! A real node compares only a slot that it may have witnessed. Here that is one which it has had from its start, with
//! two thirds of the roster in reach. A real node also leaves out a slot in which it stood still or was behind.

mod state;

use std::sync::Arc;
use std::time::Duration;

use node::{Inquiry, Voters, compared_slot};
use protocol::{Aggregate, Peer, PeerState, SlotView};
use types::NodeId;

pub(crate) use self::state::Comparisons;
use super::agenda::Errand;
use super::node::Node;
use super::world::World;
use super::{Address, StandIn};

impl Node {
    pub(super) fn begin_comparison(
        &mut self,
        world: &World,
        view: &Arc<SlotView>,
        best: &[Aggregate<StandIn>],
    ) {
        let Comparisons { closing, looks, since, peers_at_end, received, early } =
            &mut self.process.comparisons;
        let mut voters = Voters::new();
        best.iter().for_each(|it| voters.entry(it.committee).or_default().add(&it.seats));
        let values = world.timetable.slot(view.slot).into_iter().flat_map(|table| &table.values);
        closing.ended(view, &voters, &Vec::from_iter(values.map(|value| value.root)));
        received.extend(std::mem::take(early).into_iter().map(|(from, it)| (from, Inquiry::Question(it))));

        let us = world.plan.is_listed(self.address).then_some(NodeId(self.address));
        let peers = std::mem::take(peers_at_end);
        let reach = looks.ended(view, us, &voters, &peers);
        let was_answered =
            peers.iter().any(|it| matches!(it.peer, Peer::Node(_)) && it.state == PeerState::Answering);
        if *since <= world.slot_start(view.slot) && was_answered && reach.has_quorum(1.0) {
            closing.compare(view, us, reach.peers);
            closing.compare_also(reach.returned);
            if us.is_none() {
                closing.compare_untried(&peers);
            }
        }
    }

    /// The last part of each turn. `writing` is the turn's work so far.
    pub(super) fn compare(&mut self, world: &World, writing: &mut f64) {
        let (clock, steady) = (self.clock(), Duration::from_micros(self.now));
        let running = world.slot_at(clock.0);
        let Comparisons { closing, looks, received, early, .. } = &mut self.process.comparisons;
        if let Some(view) = running.and_then(|slot| world.view(slot)) {
            looks.look(view, clock, || self.process.core.peers(clock));
        }
        let mut due = Vec::new();
        for (from, inquiry) in received.drain(..) {
            let slot = compared_slot(bytes_of(&inquiry)).expect("simulated nodes only compare");
            match inquiry {
                Inquiry::Question(it) if Some(slot) < running => {
                    due.push((from, Inquiry::Answer(closing.answer(slot, &it))))
                }
                Inquiry::Question(it) => drop(early.insert(from, it)),
                Inquiry::Answer(it) => closing.take(NodeId(from), slot, &it),
            }
        }
        closing.ask(steady, |node, question| due.push((node.0, Inquiry::Question(question.into()))));
        while closing.next_result(steady).is_some() {}
        for (to, inquiry) in due {
            let at = self.charge_sending(world, bytes_of(&inquiry), writing);
            self.send_inquiry(world, to, inquiry, at);
        }
    }

    /// A question or an answer has passed the downlink.
    pub(super) fn take_inquiry(&mut self, from: Address, inquiry: Inquiry) {
        if self.process.listening {
            self.process.errands.push_back(Errand::Inquiry(from, inquiry));
        }
    }
}

pub(super) fn bytes_of(inquiry: &Inquiry) -> &[u8] {
    let (Inquiry::Question(bytes) | Inquiry::Answer(bytes)) = inquiry;
    bytes
}

#[cfg(test)]
mod tests {
    use scenario::Scenario;

    use crate::causes::Cause;
    use crate::{Options, simulate};

    /// The frames of comparisons in one slot, among twelve nodes that all know each other.
    fn frames(more: &str) -> u64 {
        let text = "name = 'twelve'\nslots = 1\nchain = { validators = 240, committees = 12 }\noperators.nodes = 12\n";
        let scenario = Scenario::parse(&format!("{text}{more}")).unwrap();
        let finished = simulate(scenario, Options { breakdown: true, ..Options::default() }, |_| {});
        finished.usage.frames_of(Cause::Comparisons, 0..u64::MAX)
    }

    #[test]
    fn each_node_asks_and_answers_each_other_once_and_the_silent_are_asked_four_times() {
        assert_eq!(frames(""), 12 * 11 * 2);
        // The cut begins with the scored slot, whose questions are about the one before.
        let cut = "fault = [{ kind = 'partition', at = 0, for = 1, nodes.ids = [0] }]";
        assert_eq!(frames(cut), 11 * 10 * 2 + 2 * 11 * 4);
    }
}
