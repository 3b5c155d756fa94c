//! Sums of stake, and what makes a quorum.

use std::fmt;
use std::iter::Sum;
use std::num::ParseIntError;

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
    total.0 > 0 && stake.0 >= total.0 - total.0 / 3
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
