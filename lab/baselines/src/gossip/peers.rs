//! Which roster nodes to dial, who is linked, and who is banned.
//!
//! A strategy names groups of candidates and how many of each it wants. Each node draws its own, so the links
//! form a random graph whose degree does not grow with the roster.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use protocol::{Homes, Peer, SlotView, Time};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use types::NodeId;

const REDIAL: Duration = Duration::from_millis(500);

/// Dials in vain before another candidate takes a node's place: long enough for a restart or a mass start.
const MAX_FAILED_DIALS: u32 = 20;

const BAN: Duration = Duration::from_secs(60);

/// Candidates, and how many of them to keep links to.
pub(super) type Group = (Vec<NodeId>, usize);

#[derive(Debug)]
struct Choice {
    /// Each with its dials in vain so far.
    chosen: Vec<(NodeId, u32)>,
    spare: VecDeque<NodeId>,
}

#[derive(Debug)]
pub(super) struct Peers {
    pub(super) me: Option<NodeId>,
    rng: ChaCha8Rng,
    homes: Option<Arc<Homes>>,
    choices: Vec<Choice>,
    linked: BTreeSet<Peer>,
    banned: BTreeMap<Peer, Time>,
    next_dial: Option<Time>,
}

impl Peers {
    pub(super) fn new(me: Option<NodeId>, seed: u64) -> Self {
        let (homes, choices, linked, banned, next_dial) = Default::default();
        Peers { me, rng: ChaCha8Rng::seed_from_u64(seed), homes, choices, linked, banned, next_dial }
    }

    /// Draws again if the roster has changed, keeping linked nodes where it can. `groups` gets the roster.
    pub(super) fn follow_roster(&mut self, view: &SlotView, groups: impl FnOnce(&[NodeId]) -> Vec<Group>) {
        let earlier = self.homes.replace(view.homes.clone());
        if earlier.is_some_and(|homes| **homes.topology() == *view.topology()) {
            return;
        }
        self.choices.clear();
        for (mut candidates, wanted) in groups(&view.topology().rows().concat()) {
            candidates.retain(|node| Some(*node) != self.me);
            candidates.shuffle(&mut self.rng);
            candidates.sort_by_key(|node| !self.linked.contains(&Peer::Node(*node)));
            let spare = candidates.split_off(wanted.min(candidates.len())).into();
            self.choices
                .push(Choice { chosen: candidates.into_iter().map(|node| (node, 0)).collect(), spare });
        }
        self.next_dial = Some(Time(0));
    }

    /// How many other nodes it wants links to.
    pub(super) fn wanted(&self) -> usize {
        self.choices.iter().map(|choice| choice.chosen.len()).sum()
    }

    pub(super) fn due_dials(&mut self, now: Time) -> Vec<NodeId> {
        if self.next_dial.is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.next_dial = Some(now + REDIAL);
        self.banned.retain(|_, until| now < *until);
        let mut dials = Vec::new();
        for Choice { chosen, spare } in &mut self.choices {
            for (node, tries) in chosen {
                if self.linked.contains(&Peer::Node(*node)) {
                    *tries = 0;
                    continue;
                }
                *tries += 1;
                if *tries > MAX_FAILED_DIALS || self.banned.contains_key(&Peer::Node(*node)) {
                    spare.push_back(*node);
                    (*node, *tries) = (spare.pop_front().unwrap_or(*node), 0);
                }
                dials.push(*node);
            }
        }
        dials.retain(|node| !self.is_linked(Peer::Node(*node)) && !self.is_banned(Peer::Node(*node)));
        dials
    }

    pub(super) fn next_wakeup(&self) -> Option<Time> {
        self.next_dial
    }

    pub(super) fn link_up(&mut self, peer: Peer) {
        self.linked.insert(peer);
    }

    pub(super) fn link_down(&mut self, peer: Peer) {
        self.linked.remove(&peer);
    }

    pub(super) fn is_linked(&self, peer: Peer) -> bool {
        self.linked.contains(&peer)
    }

    /// Up to `count` linked roster nodes, drawn afresh each time.
    pub(super) fn sample(&mut self, count: usize, but: &BTreeSet<Peer>) -> Vec<Peer> {
        let mut nodes: Vec<Peer> =
            self.linked.range(..Peer::Guest(0)).filter(|peer| !but.contains(peer)).copied().collect();
        nodes.partial_shuffle(&mut self.rng, count).0.to_vec()
    }

    /// Bans a peer and says until when, unless it is banned already.
    pub(super) fn ban(&mut self, now: Time, peer: Peer) -> Option<Time> {
        self.linked.remove(&peer);
        (!self.is_banned(peer)).then(|| *self.banned.entry(peer).or_insert(now + BAN))
    }

    pub(super) fn is_banned(&self, peer: Peer) -> bool {
        self.banned.contains_key(&peer)
    }
}
