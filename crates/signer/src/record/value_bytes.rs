//! How a vote's value is written in a row, for `#[serde(with)]`.
//!
//! A release that knows no [own values](AttestationData::own) would sign one again in Ethereum's domain, where all have
//! one target. So each is written with one more byte. Such a release cannot read that, and only refuses what conflicts.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use ssz::Decode;
use types::AttestationData;

/// Whether these are the SSZ bytes of a chain's own value.
pub(super) fn is_own(value: &[u8]) -> bool {
    AttestationData::from_ssz_bytes(value).is_ok_and(|data| data.is_own())
}

pub(super) fn serialize<S: Serializer>(value: &[u8], to: S) -> Result<S::Ok, S::Error> {
    if is_own(value) { [value, &[0]].concat().serialize(to) } else { value.serialize(to) }
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
    let mut value = Vec::deserialize(from)?;
    if value.split_last().is_some_and(|(_, rest)| is_own(rest)) {
        value.pop();
    }
    Ok(value)
}

#[cfg(test)]
mod tests {
    use ssz::Encode;
    use types::{Hash256, Slot};

    use super::*;
    use crate::record::history::Votes;
    use crate::record::{KeySet, Span};

    #[test]
    fn an_earlier_release_reads_every_row_and_only_the_values_that_it_can_sign() {
        for data in [AttestationData::default(), AttestationData::own(Slot(3), Hash256::ZERO)] {
            let (span, keys) = (Span { source: 0, target: 3 }, KeySet::from([7]));
            let row =
                postcard::to_stdvec(&Votes { span, value: data.as_ssz_bytes(), keys: keys.clone() }).unwrap();
            assert_eq!(postcard::from_bytes::<Votes>(&row).unwrap().value, data.as_ssz_bytes());

            let earlier: (Span, Vec<u8>, KeySet) = postcard::from_bytes(&row).unwrap();
            assert_eq!((earlier.0, earlier.2), (span, keys));
            assert_eq!(AttestationData::from_ssz_bytes(&earlier.1).is_err(), data.is_own());
        }
    }
}
