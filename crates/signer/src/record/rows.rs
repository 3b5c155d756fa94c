//! The bytes of the rows that have gained a field since the first format.
//!
//! What is new follows what was there, so a row of either age can be read by code of either age.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;

use super::history::{KeyId, KeySet, Marks, Members, Memberships, Stop};

/// A row's first part, and the later one if it has that.
fn read_both<A: DeserializeOwned, B: DeserializeOwned + Default>(bytes: &[u8]) -> postcard::Result<(A, B)> {
    let (first, rest) = postcard::take_from_bytes(bytes)?;
    Ok((first, if rest.is_empty() { B::default() } else { postcard::from_bytes(rest)? }))
}

/// The marks, and the sets `only_imported`, `begun` and `reimported` of the history. Older rows end sooner.
pub(super) fn read_marks(bytes: &[u8]) -> postcard::Result<(Marks, [KeySet; 3])> {
    let ((marks, mut rest), mut sets) = (postcard::take_from_bytes(bytes)?, <[KeySet; 3]>::default());
    for set in &mut sets {
        if !rest.is_empty() {
            (*set, rest) = postcard::take_from_bytes(rest)?;
        }
    }
    Ok((marks, sets))
}

pub(super) fn read_memberships(bytes: &[u8]) -> postcard::Result<Memberships> {
    let (positions, sizes): (BTreeMap<(KeyId, u32), _>, Vec<_>) = read_both(bytes)?;
    let sizes = sizes.into_iter().chain(std::iter::repeat(None));
    let join = |((duty, positions), committee_size)| (duty, Members { positions, committee_size });
    Ok(positions.into_iter().zip(sizes).map(join).collect())
}

pub(super) fn write_memberships(row: &Memberships) -> postcard::Result<Vec<u8>> {
    let positions = BTreeMap::from_iter(row.iter().map(|(duty, members)| (duty, &members.positions)));
    postcard::to_stdvec(&(positions, Vec::from_iter(row.values().map(|members| members.committee_size))))
}

pub(super) fn read_stop(bytes: &[u8]) -> postcard::Result<Option<Stop>> {
    let (stop, lowest_source): (Option<_>, _) = read_both(bytes)?;
    Ok(stop.map(|(next_slot, keys)| Stop { next_slot, keys, lowest_source }))
}

pub(super) fn write_stop(row: Option<&Stop>) -> postcard::Result<Vec<u8>> {
    postcard::to_stdvec(&(
        row.map(|stop| (stop.next_slot, &stop.keys)),
        row.and_then(|stop| stop.lowest_source),
    ))
}
