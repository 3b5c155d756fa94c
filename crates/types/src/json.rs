//! Reads JSON as other implementations write it.

use serde::{Deserialize, Deserializer};

/// For `#[serde(deserialize_with)]`. Go, and so Prysm, writes an empty list as `null`.
pub fn default_if_null<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Option::deserialize(from).map(Option::unwrap_or_default)
}

/// A list in a beacon node's reply, which may be `null` if it is empty.
#[derive(Deserialize)]
#[serde(bound = "T: Deserialize<'de>")]
pub struct List<T>(#[serde(deserialize_with = "default_if_null")] pub Vec<T>);
