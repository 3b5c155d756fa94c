//! The bytes of the rows that have gained a field since the first format.
//!
//! What is new follows what was there, so a row of either age can be read by code of either age.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;

use super::history::{KeyId, Members, Memberships};

/// A row's first part, and the later one if it has that.
fn read_both<A: DeserializeOwned, B: DeserializeOwned + Default>(bytes: &[u8]) -> postcard::Result<(A, B)> {
    let (first, rest) = postcard::take_from_bytes(bytes)?;
    Ok((first, if rest.is_empty() { B::default() } else { postcard::from_bytes(rest)? }))
}

pub(super) fn read_memberships(bytes: &[u8]) -> postcard::Result<Memberships> {
    let (positions, sizes): (BTreeMap<(KeyId, u32), RoaringBitmap>, Vec<Option<u32>>) = read_both(bytes)?;
    let sizes = sizes.into_iter().chain(std::iter::repeat(None));
    let join = |((duty, positions), committee_size)| (duty, Members { positions, committee_size });
    Ok(positions.into_iter().zip(sizes).map(join).collect())
}

pub(super) fn write_memberships(row: &Memberships) -> postcard::Result<Vec<u8>> {
    let positions = BTreeMap::from_iter(row.iter().map(|(duty, members)| (duty, &members.positions)));
    postcard::to_stdvec(&(positions, Vec::from_iter(row.values().map(|members| members.committee_size))))
}
