//! The bytes of the history's rows.
//!
//! Where one has gained a field, what is new follows what was there, so a row of either age can be read by code of either age.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;

use super::Row;
use super::history::{History, KeyId, KeySet, Marks, Members, Memberships, Stop};

impl History {
    /// The keys and the note of a stop are no part of it, here and below.
    pub(super) fn read_row(&mut self, row: Row, bytes: &[u8]) -> postcard::Result<()> {
        use postcard::from_bytes;
        match row {
            Row::Keys | Row::Stop => {}
            Row::Marks => {
                (self.marks, [self.only_imported, self.begun, self.reimported]) = read_marks(bytes)?
            }
            Row::Uses => self.uses = from_bytes(bytes)?,
            Row::Votes(slot) => drop(self.votes.insert(slot, from_bytes(bytes)?)),
            Row::Seals(slot) => drop(self.seals.insert(slot, from_bytes(bytes)?)),
            Row::Blocks(slot) => drop(self.blocks.insert(slot, from_bytes(bytes)?)),
            Row::Memberships(slot) => drop(self.memberships.insert(slot, read_memberships(bytes)?)),
        }
        Ok(())
    }

    pub(super) fn write_row(&self, row: Row) -> Vec<u8> {
        use postcard::to_stdvec;
        match row {
            Row::Keys | Row::Stop => Ok(Vec::new()),
            Row::Marks => to_stdvec(&(&self.marks, &self.only_imported, &self.begun, &self.reimported)),
            Row::Uses => to_stdvec(&self.uses),
            Row::Votes(slot) => to_stdvec(&self.votes[&slot]),
            Row::Seals(slot) => to_stdvec(&self.seals[&slot]),
            Row::Memberships(slot) => write_memberships(&self.memberships[&slot]),
            Row::Blocks(slot) => to_stdvec(&self.blocks[&slot]),
        }
        .expect("rows are plain data")
    }

    pub(super) fn forget_row(&mut self, row: Row) {
        match row {
            Row::Keys | Row::Stop => {}
            Row::Marks => (self.marks, self.only_imported, self.begun, self.reimported) = Default::default(),
            Row::Uses => self.uses.clear(),
            Row::Votes(slot) => drop(self.votes.remove(&slot)),
            Row::Seals(slot) => drop(self.seals.remove(&slot)),
            Row::Blocks(slot) => drop(self.blocks.remove(&slot)),
            Row::Memberships(slot) => drop(self.memberships.remove(&slot)),
        }
    }
}

/// A row's first part, and the later one if it has that.
fn read_both<A: DeserializeOwned, B: DeserializeOwned + Default>(bytes: &[u8]) -> postcard::Result<(A, B)> {
    let (first, rest) = postcard::take_from_bytes(bytes)?;
    Ok((first, if rest.is_empty() { B::default() } else { postcard::from_bytes(rest)? }))
}

/// The marks, and the sets `only_imported`, `begun` and `reimported` of the history. Older rows end sooner.
fn read_marks(bytes: &[u8]) -> postcard::Result<(Marks, [KeySet; 3])> {
    let ((marks, mut rest), mut sets) = (postcard::take_from_bytes(bytes)?, <[KeySet; 3]>::default());
    for set in &mut sets {
        if !rest.is_empty() {
            (*set, rest) = postcard::take_from_bytes(rest)?;
        }
    }
    Ok((marks, sets))
}

fn read_memberships(bytes: &[u8]) -> postcard::Result<Memberships> {
    let (positions, sizes): (BTreeMap<(KeyId, u32), _>, Vec<_>) = read_both(bytes)?;
    let sizes = sizes.into_iter().chain(std::iter::repeat(None));
    let join = |((duty, positions), committee_size)| (duty, Members { positions, committee_size });
    Ok(positions.into_iter().zip(sizes).map(join).collect())
}

fn write_memberships(row: &Memberships) -> postcard::Result<Vec<u8>> {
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
