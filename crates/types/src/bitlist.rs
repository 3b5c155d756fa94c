//! SSZ's `Bitlist`, with a limit that is known only at run time.

use alloy_primitives::hex::encode_prefixed;
use serde::{Deserialize, Serialize, Serializer};
use ssz_derive::{Decode, Encode};
use ssz_types::typenum::{U16777216, Unsigned};
use tree_hash::Hash256;

/// The limit changes a bitlist's root but not its encoding, so this one only has to be above any network's.
type Ceiling = U16777216;

/// One bit for each position in a committee. In JSON it is the `0x` hex of its SSZ encoding.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize, Encode, Decode)]
#[serde(transparent)]
#[ssz(struct_behaviour = "transparent")]
pub struct Bitlist(ssz_types::BitList<Ceiling>);

/// As the inner type would, which writes one digit at a time.
impl Serialize for Bitlist {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&encode_prefixed(ssz::Encode::as_ssz_bytes(self)))
    }
}

impl Bitlist {
    /// The longest bitlist of any network.
    pub const MAX_LEN: usize = Ceiling::USIZE;

    /// `len` bits, of which those at `positions` are set.
    ///
    /// # Panics
    /// If a position is not below `len`, or `len` is above [`Self::MAX_LEN`].
    pub fn from_positions(len: usize, positions: impl IntoIterator<Item = usize>) -> Self {
        let mut bits = ssz_types::BitList::with_capacity(len).expect("a committee fits a bitlist");
        for position in positions {
            bits.set(position, true).expect("the position is in the committee");
        }
        Self(bits)
    }

    /// How many bits there are, set or not.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether it has no bits at all.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this bit exists and is set.
    pub fn get(&self, position: usize) -> bool {
        self.0.get(position).unwrap_or(false)
    }

    /// How many bits are set.
    pub fn count(&self) -> usize {
        self.0.num_set_bits()
    }

    /// Whether it is as long as `other`, and has every bit set that `other` has.
    pub fn covers(&self, other: &Self) -> bool {
        self.len() == other.len() && other.0.is_subset(&self.0)
    }

    /// The set bits, in order.
    pub fn positions(&self) -> impl Iterator<Item = usize> + '_ {
        let bytes = self.0.as_slice().iter().enumerate().filter(|(_, byte)| **byte != 0);
        bytes.flat_map(|(at, byte)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| 8 * at + bit)
        })
    }

    /// The tree hash as a `Bitlist[limit]`. A list over the limit gets a root that no valid list has.
    pub fn root(&self, limit: usize) -> Hash256 {
        let chunks = tree_hash::merkle_root(self.0.as_slice(), limit.div_ceil(256));
        tree_hash::mix_in_length(&chunks, self.len())
    }

    /// The tree hash as a `ProgressiveBitlist`, which has no limit.
    pub(crate) fn progressive_root(&self) -> Hash256 {
        let bytes = &self.0.as_slice()[..self.len().div_ceil(8)];
        tree_hash::mix_in_length(&crate::progressive::root(bytes), self.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_is_that_of_the_ssz_library_at_every_length() {
        for len in (0..300).chain([6250]) {
            let bits = Bitlist::from_positions(len, (0..len).filter(|at| at * at % 7 < 3));
            assert_eq!(serde_json::to_string(&bits).unwrap(), serde_json::to_string(&bits.0).unwrap());
        }
    }
}
