//! Byte strings, which in JSON are `0x` and hex digits.

use std::fmt;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Exactly `N` bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bytes<const N: usize>(pub [u8; N]);

impl<const N: usize> Bytes<N> {
    /// The first `N` of these bytes, filled up with zeros.
    pub fn padded(bytes: &[u8]) -> Self {
        let mut all = [0; N];
        let len = bytes.len().min(N);
        all[..len].copy_from_slice(&bytes[..len]);
        Self(all)
    }
}

impl<const N: usize> Default for Bytes<N> {
    fn default() -> Self {
        Self([0; N])
    }
}

impl<const N: usize> fmt::Debug for Bytes<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.0))
    }
}

impl<const N: usize> Serialize for Bytes<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            write_hex(&self.0, serializer)
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

impl<'de, const N: usize> Deserialize<'de> for Bytes<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let exactly = |bytes: &[u8]| {
            let wrong_length = |_| D::Error::custom(format!("expected {N} bytes, found {}", bytes.len()));
            bytes.try_into().map(Self).map_err(wrong_length)
        };
        if deserializer.is_human_readable() {
            exactly(&read_hex(deserializer)?)
        } else {
            exactly(<&[u8]>::deserialize(deserializer)?)
        }
    }
}

/// An SSZ bitlist exactly as the HTTP API gave it, closing bit included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bitlist(#[serde(serialize_with = "write_hex", deserialize_with = "read_hex")] pub Vec<u8>);

impl Bitlist {
    /// A list of `len` bits, with those at `positions` set.
    pub fn new(len: usize, positions: impl IntoIterator<Item = u32>) -> Self {
        let mut bytes = vec![0; len / 8 + 1];
        for position in positions.into_iter().map(|position| position as usize).chain([len]) {
            bytes[position / 8] |= 1 << (position % 8);
        }
        Self(bytes)
    }

    /// How many bits it holds, or `None` if the closing bit is missing.
    pub fn bit_count(&self) -> Option<usize> {
        Some((self.0.len().checked_sub(1)? * 8) + self.0.last()?.checked_ilog2()? as usize)
    }

    /// Whether the bit at `position` is set.
    pub fn get(&self, position: usize) -> bool {
        self.0.get(position / 8).is_some_and(|byte| byte >> (position % 8) & 1 == 1)
    }
}

fn write_hex<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&hex::encode_prefixed(bytes))
}

fn read_hex<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    let text = String::deserialize(deserializer)?;
    hex::decode(text.trim_start_matches("0x")).map_err(D::Error::custom)
}
