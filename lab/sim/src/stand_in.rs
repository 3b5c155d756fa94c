//! A signature that costs nothing to compute, and still adds up as BLS does.
//!
//! A signature is `key * root` modulo 2^64. So sums verify against exactly their signers, each
//! once: a forgery, a validator counted twice and a vote under another value all fail. It is no secret,
//! and needs none, since attackers sign through the same interface as they do with real keys.

use std::cell::Cell;

use protocol::{Point, SignatureBytes};
use types::{Hash256, ValidatorIndex};

thread_local! {
    /// Additions and compressions, which would take time with real signatures.
    static COUNTS: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

/// This thread's additions and compressions since the last call.
pub(super) fn take_counts() -> (u64, u64) {
    COUNTS.take()
}

fn count(additions: u64, compressions: u64) {
    COUNTS.with(|counts| counts.update(|so_far| (so_far.0 + additions, so_far.1 + compressions)));
}

/// The simulator's point. It takes 96 bytes on the wire, like a real one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StandIn {
    sum: u64,
    /// The part that lies outside the subgroup, which a pairing would not notice.
    torsion: u64,
}

/// A sum of keys, secret or public alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Key(u64);

impl Key {
    pub(super) fn of(validator: ValidatorIndex) -> Self {
        Key(mix(validator.into()))
    }

    pub(super) fn sum(validators: impl IntoIterator<Item = ValidatorIndex>) -> Self {
        validators.into_iter().map(Key::of).fold(Key::default(), Key::plus)
    }

    pub(super) fn plus(self, other: Key) -> Key {
        Key(self.0.wrapping_add(other.0))
    }

    pub(super) fn minus(self, other: Key) -> Key {
        Key(self.0.wrapping_sub(other.0))
    }

    pub(super) fn sign(self, root: Hash256) -> StandIn {
        // An odd factor loses nothing of the key.
        StandIn { sum: self.0.wrapping_mul(u64::from_le_bytes(root.0.as_chunks().0[0]) | 1), torsion: 0 }
    }
}

/// SplitMix64's finaliser.
fn mix(seed: u64) -> u64 {
    let mut x = seed.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

impl StandIn {
    /// A point that decodes, but is not in the subgroup; nor is any sum with it.
    pub const OUTSIDE_SUBGROUP: StandIn = StandIn { sum: 0, torsion: 1 };

    pub(super) fn in_subgroup(&self) -> bool {
        self.torsion == 0
    }

    /// Makes damaged bytes fail to decode.
    fn checksum(&self) -> u64 {
        mix(self.sum ^ mix(self.torsion))
    }
}

impl Point for StandIn {
    fn identity() -> Self {
        StandIn { sum: 0, torsion: 0 }
    }

    fn is_identity(&self) -> bool {
        *self == Self::identity()
    }

    fn plus(&self, other: &Self) -> Self {
        count(1, 0);
        StandIn { sum: self.sum.wrapping_add(other.sum), torsion: self.torsion.wrapping_add(other.torsion) }
    }

    fn minus(&self, other: &Self) -> Self {
        count(1, 0);
        StandIn { sum: self.sum.wrapping_sub(other.sum), torsion: self.torsion.wrapping_sub(other.torsion) }
    }

    fn to_bytes(&self) -> SignatureBytes {
        count(0, 1);
        let mut bytes = [0; 96];
        bytes[..24]
            .copy_from_slice([self.sum, self.torsion, self.checksum()].map(u64::to_le_bytes).as_flattened());
        bytes
    }

    fn from_bytes(bytes: &SignatureBytes) -> Option<Self> {
        let (words, _) = bytes.as_chunks();
        let point = StandIn { sum: u64::from_le_bytes(words[0]), torsion: u64::from_le_bytes(words[1]) };
        (point.to_bytes() == *bytes).then_some(point)
    }
}
