//! What a process keeps for comparisons.

use std::collections::BTreeMap;

use node::{Closing, Inquiry, Looks};
use protocol::PeerHealth;
use rand::Rng;
use scenario::stream;

use crate::world::World;
use crate::{Address, Micros};

/// One process's part in comparisons.
pub(crate) struct Comparisons {
    pub(super) closing: Closing,
    pub(super) looks: Looks,
    /// When the process had booted.
    pub(crate) since: Micros,
    /// The core's word as it ended a slot. With its next output it may have forgotten who answered.
    pub(crate) peers_at_end: Vec<PeerHealth>,
    /// What the network's thread has read in this turn.
    pub(crate) received: Vec<(Address, Inquiry)>,
    /// The questions of peers for whom the running slot is over already.
    pub(super) early: BTreeMap<Address, Vec<u8>>,
}

impl Comparisons {
    pub(crate) fn new(world: &World, address: Address, life: u32) -> Self {
        let index = u64::from(life) << 32 | u64::from(address);
        Comparisons {
            closing: Closing::seeded(stream(world.plan.scenario.seed, "comparisons", index).random()),
            looks: Looks::default(),
            since: Micros::MAX,
            peers_at_end: Vec::new(),
            received: Vec::new(),
            early: BTreeMap::new(),
        }
    }

    /// When the silent are next asked, or given up.
    pub(crate) fn next_due(&self) -> Micros {
        self.closing.next_due().map_or(Micros::MAX, |due| due.as_micros() as Micros)
    }
}
