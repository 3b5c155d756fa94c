//! The development keys.

use std::ops::RangeInclusive;
use std::str::FromStr;

use bls::SecretKey;
use chain::Registry;
use serde::{Deserialize, Serialize};
use types::{MAX_VALIDATORS, ValidatorIndex};

use super::unlock::Key;

/// Indices of the publicly known development keys, written `0-99,250,300-309`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct InteropKeys(Vec<RangeInclusive<u32>>);

impl InteropKeys {
    /// Adjacent ranges become one, since both ends of each are derived at a start.
    fn joining(ranges: &[RangeInclusive<u32>]) -> Self {
        let runs = ranges.chunk_by(|a, b| a.end().checked_add(1) == Some(*b.start()));
        Self(runs.map(|run| *run[0].start()..=*run[run.len() - 1].end()).collect())
    }

    /// Whether it names no key.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many keys it names, or more if it names some twice.
    pub fn count(&self) -> usize {
        self.0.iter().map(|range| range.clone().count()).sum()
    }

    /// The keys. Deriving 20,000 public keys takes seconds, so they are read from `registry` if it has them.
    pub fn keys(&self, registry: Option<&Registry>) -> Vec<Key> {
        let listed = |index| registry?.key(ValidatorIndex(index)).copied();
        let derived = |index| Key::from(SecretKey::interop(index));
        let mut keys = Vec::new();
        for range in &self.0 {
            let ends_match = range.end() - range.start() > 1
                && [*range.start(), *range.end()].iter().all(|&i| listed(i) == Some(*derived(i).public()));
            keys.extend(range.clone().map(|index| match listed(index).filter(|_| ends_match) {
                Some(public) => Key::new(SecretKey::interop(index), public),
                None => derived(index),
            }));
        }
        keys
    }
}

impl FromIterator<ValidatorIndex> for InteropKeys {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(indices: I) -> Self {
        Self::joining(&Vec::from_iter(indices.into_iter().map(|it| it.0..=it.0)))
    }
}

impl FromStr for InteropKeys {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
            (first <= last && last < MAX_VALIDATORS).then_some(first..=last)
        };
        let bad = |part| format!("{part:?} is not a range of validators: write them as in 0-99,250,300-309");
        let parts = text.split(',').filter(|part| !part.is_empty());
        let ranges: Vec<_> =
            parts.map(|part| range(part).ok_or_else(|| bad(part))).collect::<Result<_, _>>()?;
        Ok(Self::joining(&ranges))
    }
}

impl TryFrom<String> for InteropKeys {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<InteropKeys> for String {
    fn from(keys: InteropKeys) -> String {
        let ranges: Vec<_> =
            keys.0.iter().map(|range| format!("{}-{}", range.start(), range.end())).collect();
        ranges.join(",")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_neighbours_is_one_range() {
        assert_eq!("0,1,2-5,6,9".parse::<InteropKeys>(), "0-6,9".parse());
    }
}
