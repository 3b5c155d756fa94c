//! Rule 9: choosing peers that can be reached.

use types::NodeId;

use super::io::Io;
use super::outbox::Turn;
use crate::column::policy::{GUESTS, Scene};
use crate::{CommitteeIndex, Peer, Source};

/// So many of the near peers that are probed at once should answer.
const LIKELY_NEAR: f64 = 1.5;

impl<P> Io<P> {
    /// Whether a message is from a roster node that we can no longer reach.
    pub(crate) fn has_lost(&self, from: Source) -> bool {
        matches!(from, Source::Peer(Peer::Node(node)) if self.peers.is_lost(node))
    }

    /// The guests that may reach what we cannot: those that we have heard, and if we are cut off, any that has called us.
    pub(crate) fn guests(&self) -> Vec<Peer> {
        let heard = self.memory.guests();
        let linked =
            self.linked_guests.iter().take_while(|_| self.peers.is_cut_off() && !self.peers.is_guest);
        linked.filter(|it| !heard.contains(it)).take(GUESTS - heard.len()).chain(heard).copied().collect()
    }

    /// The first `count` of a ranking that are not silent. In trouble it counts only on those that are live. It probes a
    /// few near ones at a time, and so may find none until their acks come. A far probe would take as long as the errand,
    /// so of those it takes so many that `likely` of them should answer.
    pub(crate) fn pick(
        &mut self,
        ranking: impl Iterator<Item = NodeId>,
        committee: CommitteeIndex,
        (count, likely): (usize, usize),
        scene: &Scene,
    ) -> Vec<NodeId> {
        let (mut picked, mut sure, mut hope) = (Vec::new(), 0, 0.0);
        let mut is_column_in_doubt = false;
        for node in ranking {
            // A spare can tell nobody else, so it is the last resort.
            if scene.place.merges(node, committee) {
                is_column_in_doubt |= !self.peers.is_silent(node);
            } else if is_column_in_doubt && (count == 1 || sure >= scene.effort.witnesses) {
                break;
            }
            if sure >= count || hope >= 1.0 + (count - 1) as f64 / 4.0 {
                break;
            }
            if !scene.place.is_me(node) && !self.peers.may_answer(node) {
                continue;
            }
            if scene.place.is_me(node) || !self.peers.is_troubled() || scene.hears(node, &self.peers) {
                picked.push(node);
                sure += 1;
                continue;
            }
            let is_far = scene.is_far(node, &self.peers);
            // One whose ack is overdue is not counted on, long before it is given up.
            if self.peers.is_unknown(node) || self.peers.is_awaited(node, self.now) {
                hope += self.peers.reach() / if is_far { likely as f64 } else { LIKELY_NEAR };
                self.peers.expect_news();
            }
            // Under the plan there is no time for probes.
            if is_far || (scene.plan.is_on() && self.peers.is_unknown(node)) {
                picked.push(node);
            } else if self.peers.is_unknown(node) {
                self.probe(node, scene.slot(), Turn::Repair);
            }
        }
        picked
    }
}
