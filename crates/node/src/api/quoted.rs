//! Numbers as the Beacon API writes them: in quotes.

use serde::{Deserialize, Serialize};

/// An integer that is written as a decimal string, and read with or without the quotes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ssz_derive::Encode, ssz_derive::Decode,
)]
#[serde(transparent)]
#[ssz(struct_behaviour = "transparent")]
pub(super) struct Quoted(#[serde(with = "serde_utils::quoted_u64")] pub(super) u64);

pub(super) fn quoted(number: impl Into<u64>) -> Quoted {
    Quoted(number.into())
}
