//! Keeping the overlay joined: dialling the row and the column, and more of the roster when those are lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use types::NodeId;

use super::context::Context;
use super::place::Place;
use crate::{Output, Peer, Time};

const TICK: Duration = Duration::from_millis(250);
/// Lost links are dialled again every so many ticks. A restarted peer does not wait for that: it dials.
const REDIAL_TICKS: u64 = 4;
/// A node with fewer live links than this, beyond its row or in all, looks for more.
const ENOUGH_BEYOND_ROW: usize = 4;
const ENOUGH_IN_ALL: usize = 8;
/// How many more of the roster it tries in each tick.
const SEARCH_STEP: usize = 96;

#[derive(Debug, Default)]
pub(super) struct Overlay {
    pub(super) due: Time,
    ticks: u64,
    /// Nodes outside the row and column that we dialled, and how far down the roster that search has come.
    extras: BTreeSet<NodeId>,
    searched: usize,
}

impl Overlay {
    /// `places` holds the node's place in each slot that it knows, the running one first.
    pub(super) fn tend<P>(&mut self, places: &[Arc<Place>], cx: &mut Context<P>) {
        self.due = cx.now + TICK;
        let Some(place) = places.first() else { return };
        cx.links.forgive(cx.now);
        let mates: BTreeSet<NodeId> = places.iter().flat_map(|place| place.mates()).collect();
        for mate in &mates {
            // The lower of a pair goes first, so that they seldom both dial.
            let turn = if place.me.is_none_or(|me| me < *mate) { 0 } else { 1 };
            if self.ticks % REDIAL_TICKS == turn {
                dial(*mate, cx);
            }
        }
        self.ticks += 1;
        if self.ticks.is_multiple_of(REDIAL_TICKS) {
            ping_the_quiet(cx);
        }
        if self.ticks > 2 * REDIAL_TICKS {
            self.search(place, &mates, cx);
        }
    }

    /// Everyone searches the roster in the same order, so those who are cut off together find the same few
    /// nodes, and through them each other.
    fn search<P>(&mut self, place: &Place, mates: &BTreeSet<NodeId>, cx: &mut Context<P>) {
        let is_enough = |live: &[Peer]| {
            let beyond_row = live.iter().filter(|peer| !place.is_row_mate(**peer)).count();
            beyond_row >= ENOUGH_BEYOND_ROW.min(place.column_mates.len().div_ceil(2))
                && live.len() >= ENOUGH_IN_ALL.min(mates.len().div_ceil(2))
        };
        let live = |nodes: &BTreeSet<NodeId>| -> Vec<Peer> {
            nodes.iter().copied().map(Peer::Node).filter(|peer| cx.is_live(*peer)).collect()
        };
        let (live_mates, live_extras) = (live(mates), live(&self.extras));
        if is_enough(&live_mates) {
            self.searched = 0;
            for extra in std::mem::take(&mut self.extras).difference(mates).copied().map(Peer::Node) {
                if cx.links.is_open(extra) {
                    cx.links.closed(extra);
                    cx.emit(Output::Close(extra, cx.now));
                }
            }
        } else if live_extras.len() < ENOUGH_BEYOND_ROW {
            let mut roster = place.topology.rows().concat();
            roster.retain(|node| Some(*node) != place.me && !mates.contains(node));
            roster.sort_unstable_by_key(|node| node.0.wrapping_mul(0x9e37_79b9));
            // After the whole roster has been tried, the search rests for a few ticks.
            if self.searched >= roster.len() + SEARCH_STEP * 2 * REDIAL_TICKS as usize {
                self.searched = 0;
            }
            for node in roster.into_iter().skip(self.searched).take(SEARCH_STEP) {
                self.extras.insert(node);
                dial(node, cx);
            }
            self.searched += SEARCH_STEP;
        }
    }
}

fn dial<P>(node: NodeId, cx: &mut Context<P>) {
    if !cx.links.is_open(Peer::Node(node)) && cx.links.banned_until(Peer::Node(node)).is_none() {
        cx.emit(Output::Dial(node));
    }
}

/// Most links carry a frame in every slot. The rest are asked for one.
fn ping_the_quiet<P>(cx: &mut Context<P>) {
    let long_ago = cx.now - cx.slot_length.mul_f64(1.25);
    for peer in cx.links.peers() {
        if matches!(peer, Peer::Node(_)) && !cx.links.heard_since(peer, long_ago) {
            cx.ping(peer);
        }
    }
}
