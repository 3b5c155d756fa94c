//! Sums of stake, and what makes a quorum.

use std::fmt;
use std::iter::Sum;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use ssz_derive::{Decode, Encode};

/// The stake of many validators. Each has 64 bits of it, so no sum overflows. In JSON it is a decimal string.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[serde(try_from = "String", into = "String")]
#[ssz(struct_behaviour = "transparent")]
pub struct Stake(pub u128);

/// Whether `stake` is at least two thirds of `total`. Where nobody has stake there is no quorum.
pub fn is_quorum(stake: Stake, total: Stake) -> bool {
    Threshold::TWO_THIRDS.is_met(stake, total)
}

/// The share of the stake that makes a quorum: over 0, and 1 at most. It is written `N/D`.
#[derive(Clone, Copy, Debug)]
pub struct Threshold {
    parts: u32,
    of: u32,
}

/// What is no [`Threshold`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a threshold is N/D, such as 3/4, in whole numbers with 0 < N <= D < 2^32")]
pub struct BadThreshold;

impl Threshold {
    /// The usual one.
    pub const TWO_THIRDS: Self = Self { parts: 2, of: 3 };

    /// So many `parts` `of` the whole.
    pub fn new(parts: u32, of: u32) -> Result<Self, BadThreshold> {
        (1..=of).contains(&parts).then_some(Self { parts, of }).ok_or(BadThreshold)
    }

    /// Whether `stake` is at least this share of `total`, which is not 0. It is exact for any two numbers.
    pub fn is_met(self, Stake(stake): Stake, Stake(total): Stake) -> bool {
        let (parts, of) = (u128::from(self.parts), u128::from(self.of));
        total > 0 && stake >= total / of * parts + (total % of * parts).div_ceil(of)
    }
}

impl Default for Threshold {
    fn default() -> Self {
        Self::TWO_THIRDS
    }
}

impl PartialEq for Threshold {
    fn eq(&self, other: &Self) -> bool {
        u64::from(self.parts) * u64::from(other.of) == u64::from(other.parts) * u64::from(self.of)
    }
}

impl FromStr for Threshold {
    type Err = BadThreshold;

    fn from_str(text: &str) -> Result<Self, BadThreshold> {
        let (parts, of) = text.split_once('/').ok_or(BadThreshold)?;
        Self::new(parts.parse().or(Err(BadThreshold))?, of.parse().or(Err(BadThreshold))?)
    }
}

impl Sum<u64> for Stake {
    fn sum<I: Iterator<Item = u64>>(stakes: I) -> Self {
        Self(stakes.map(u128::from).sum())
    }
}

impl Sum for Stake {
    fn sum<I: Iterator<Item = Self>>(stakes: I) -> Self {
        Self(stakes.map(|stake| stake.0).sum())
    }
}

impl fmt::Display for Stake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl From<Stake> for String {
    fn from(stake: Stake) -> Self {
        stake.to_string()
    }
}

impl TryFrom<String> for Stake {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        text.parse().map(Self)
    }
}
