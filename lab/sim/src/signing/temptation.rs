//! Asks a restarted signer to contradict itself. The checker holds what comes out against its earlier lives.

use signer::{Duty, Signer};
use types::{Slot, ValidatorIndex};

use super::desk::Desk;
use crate::world::World;

/// How many slots before its end count as lately: more than an old disk forgets by default.
const LATELY: u64 = 4;

/// Asks for another value and another batcher in each slot that the signer of this index signed lately. Its last
/// life ended in `last`. Seals are a slot ahead of votes.
pub(super) fn tempt(world: &World, signer: &mut Signer<Desk>, index: usize, last: Slot) {
    for slot in last.saturating_sub(LATELY).through(last + 1).rev() {
        let Some(table) = world.timetable.slot(slot) else { continue };
        let duties = &table.duties[index];
        if let Some(ask) = table.asks[index].as_ref().filter(|_| slot <= last) {
            let chain = world.plan.dev_chain();
            let other = chain.value(&world.spec, slot, (ask.value as u32 + 1) % chain.values.max(2));
            signer.vote(&validators(duties), &other);
        }
        // The signer names the first of a group, so the last is another batcher.
        let groups = duties.chunk_by(|a, b| (a.committee, a.home) == (b.committee, b.home));
        if let Some(group @ [_, .., batcher]) = groups.max_by_key(|group| group.len()) {
            signer.seal(&validators(group), slot, batcher.committee, batcher.validator);
        }
    }
}

fn validators(duties: &[Duty]) -> Vec<ValidatorIndex> {
    duties.iter().map(|duty| duty.validator).collect()
}
