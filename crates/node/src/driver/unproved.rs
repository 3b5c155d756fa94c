//! A line of votes that a node has yet to [prove](super::proofs). They leave as fast as a recipient checks them.

use std::time::Duration;

use net::{Quota, Rate};
use rand::seq::SliceRandom;
use types::Slot;

use super::proof_places::Packing;
use crate::inquiry::Signed;

/// Beyond so many bytes of proofs, a new vote takes the place of any others. A doubt lasts long, so a key has other turns.
const ROOM: u64 = 2 << 20;
/// Some 200 singles a second.
const BYTES: Rate = Rate { per_second: 20_000, burst: 30_000 };
/// Each proof costs a pairing, so a long line leaves in lots of so many bytes at least.
const LOT: u64 = 4000;

/// What one counts as more that is a proof by itself.
const ALONE: usize = 2000;

fn bytes_of(vote: &Signed, packing: Packing) -> u64 {
    let more = if packing == Packing::Apart { ALONE } else { 0 };
    let voters =
        vote.places.as_ref().map_or(4 * vote.validators.len(), |(_, bits)| more + 5 + bits.len() / 8);
    (size_of_val(&vote.signature) + 2 + voters) as u64
}

/// Times are by a steady clock.
#[derive(Default)]
pub(super) struct Unproved {
    pub(super) packing: Packing,
    votes: Vec<Signed>,
    bytes: u64,
    sent: Quota,
}

impl Unproved {
    pub(super) fn new(packing: Packing) -> Self {
        Self { packing, ..Self::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.votes.is_empty()
    }

    pub(super) fn push(&mut self, vote: Signed) {
        self.bytes += bytes_of(&vote, self.packing);
        while self.bytes > ROOM && !self.votes.is_empty() {
            self.bytes -=
                bytes_of(&self.votes.swap_remove(rand::random_range(0..self.votes.len())), self.packing);
        }
        self.votes.push(vote);
    }

    /// How long until more may leave.
    pub(super) fn wait(&self, now: Duration) -> Duration {
        self.sent.wait(BYTES, self.bytes.min(LOT), now)
    }

    /// Those that may leave now. One of the `next` slot waits, since peers then remember it for longer.
    pub(super) fn take(&mut self, now: Duration, next: Slot) -> Vec<Signed> {
        if !self.wait(now).is_zero() || !self.has_due(next) {
            return Vec::new();
        }
        self.votes.shuffle(&mut rand::rng());
        let (mut sent, packing) = (self.sent, self.packing);
        let due = self.take_if(|it| it.data.slot != next && sent.spend(BYTES, bytes_of(it, packing), now));
        self.sent = sent;
        due
    }

    pub(super) fn has_due(&self, next: Slot) -> bool {
        self.votes.iter().any(|it| it.data.slot != next)
    }

    /// However many they are.
    pub(super) fn take_if(&mut self, mut is_due: impl FnMut(&Signed) -> bool) -> Vec<Signed> {
        let due = Vec::from_iter(self.votes.extract_if(.., |it| is_due(it)));
        self.bytes -= due.iter().map(|it| bytes_of(it, self.packing)).sum::<u64>();
        due
    }
}

#[cfg(test)]
mod tests {
    use types::ValidatorIndex;

    use super::*;

    fn with_singles(count: u32) -> Unproved {
        let mut unproved = Unproved::default();
        for validator in ValidatorIndex::all(count) {
            unproved.push(Signed {
                data: Default::default(),
                signature: [0; 96],
                validators: vec![validator],
                places: None,
            });
        }
        unproved
    }

    #[test]
    fn many_votes_all_leave_in_time_and_take_bounded_room() {
        let (mut unproved, mut now, mut lots) = (with_singles(1000), Duration::ZERO, Vec::new());
        assert!(unproved.take(now, Slot(0)).is_empty());
        while !unproved.is_empty() {
            now += unproved.wait(now);
            lots.push(unproved.take(now, Slot(1)).len());
        }
        assert_eq!(lots.iter().sum::<usize>(), 1000);
        assert!((3..5).contains(&now.as_secs()) && lots.len() < 25, "{lots:?} in {now:?}");
        assert!(with_singles(50_000).votes.len() < 21_000);
    }
}
