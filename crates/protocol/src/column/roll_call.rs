//! Finding out who can be reached, when the usual peers cannot.

use rand::Rng;
use types::NodeId;

use super::io::{Io, Scene};
use super::outbox::Turn;
use crate::Time;

/// Enough to tell a tenth of the network from a fifth, and all of a small one.
const SAMPLE: usize = 128;
/// How many silent peers are tried again in each round, to notice when a partition heals.
const RETRIES: usize = 3;

/// One slot's roll calls: our row and a sample of the rest at the first trouble, and everyone if few of those answer.
#[derive(Debug, Default)]
pub(super) struct RollCall {
    has_sampled: bool,
    has_called_all: bool,
    retry_at: Option<Time>,
}

impl RollCall {
    pub(super) fn sample<P>(&mut self, scene: &Scene, io: &mut Io<P>) {
        if !std::mem::replace(&mut self.has_sampled, true) {
            call(scene.place.topology.members(scene.place.row).iter().copied(), usize::MAX, scene, io);
            call(scene.place.anyone(io.rng.random::<u32>() as usize), SAMPLE, scene, io);
        }
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.retry_at
    }

    pub(super) fn tend<P>(&mut self, scene: &Scene, io: &mut Io<P>) {
        if io.peers.is_scarce() && !std::mem::replace(&mut self.has_called_all, true) {
            call(scene.place.anyone(io.rng.random::<u32>() as usize), usize::MAX, scene, io);
        }
        if self.retry_at.is_none_or(|at| at <= io.now) {
            let is_troubled = io.peers.has_lost_many();
            self.retry_at = is_troubled.then(|| io.now + scene.times.round(io.now));
            if is_troubled {
                let silent = scene
                    .place
                    .anyone(io.rng.random::<u32>() as usize)
                    .filter(|node| io.peers.is_given_up(*node));
                for node in silent.take(RETRIES).collect::<Vec<_>>() {
                    io.probe(node, scene.slot(), Turn::Repair);
                }
            }
        }
    }
}

fn call<P>(nodes: impl Iterator<Item = NodeId>, count: usize, scene: &Scene, io: &mut Io<P>) {
    let unknown = nodes.filter(|node| io.peers.is_unknown(*node) && !scene.place.is_me(*node));
    for node in unknown.take(count).collect::<Vec<_>>() {
        io.probe(node, scene.slot(), Turn::Bulk);
    }
}
