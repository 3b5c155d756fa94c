//! The keys' numbers in the shared record, which need not be this life's.
//!
//! A life numbers its keys once. The store's list is in the order in which any signer brought them, and begins again if
//! the store is emptied. So rows are renumbered on their way in and out.

mod packing;

use std::collections::BTreeMap;
use std::mem::take;

use rustc_hash::FxHashMap;
use types::PublicKeyBytes;

pub(super) use self::packing::pack;
use self::packing::unpack;
use super::snapshot::Rows;
use crate::record::history::History;
use crate::record::{KeyId, KeySet, Row};

pub(super) const KEYS: &str = "keys/";
/// In one row, so that adding a key writes 48 kB at most.
const PAGE: usize = 1024;
/// In one write, which keeps it to half of etcd's default limit.
const PAGES_AT_ONCE: usize = 16;

fn page_name(page: usize) -> String {
    format!("{KEYS}{page:06}")
}

/// See the [module](self).
#[derive(Default)]
pub(super) struct Numbering {
    /// This life's number for each of the store's, and the reverse.
    ours: Vec<KeyId>,
    theirs: FxHashMap<KeyId, KeyId>,
}

impl Numbering {
    /// None if the list has a gap or a repeat.
    pub(super) fn read(rows: &Rows, mut enrol: impl FnMut(&PublicKeyBytes) -> KeyId) -> Option<Self> {
        let mut ours = Vec::new();
        for (page, (name, row)) in rows.iter().filter(|(name, _)| name.starts_with(KEYS)).enumerate() {
            let (keys, rest) = row.bytes.as_chunks();
            (*name == page_name(page) && ours.len() == page * PAGE && rest.is_empty()).then_some(())?;
            ours.extend(keys.iter().map(|key| enrol(&PublicKeyBytes(*key))));
        }
        let theirs = FxHashMap::from_iter(ours.iter().copied().zip(0..));
        (theirs.len() == ours.len()).then_some(Numbering { ours, theirs })
    }

    /// The next rows to write, until the store lists all these keys of ours.
    pub(super) fn additions(&self, keys: &[PublicKeyBytes]) -> Vec<(String, Vec<u8>)> {
        if keys.len() == self.ours.len() {
            return Vec::new();
        }
        let first = self.ours.len() / PAGE;
        let missing = (0..keys.len() as KeyId).filter(|key| !self.theirs.contains_key(key));
        let listed = self.ours[first * PAGE..].iter().copied().chain(missing);
        let bytes = Vec::from_iter(listed.take(PAGES_AT_ONCE * PAGE).map(|key| keys[key as usize].0));
        (first..).map(page_name).zip(bytes.chunks(PAGE).map(<[_]>::concat)).collect()
    }

    /// Whether the row can pass as it is. Only the marks are worth that, since they may have a set for every key.
    fn passes(&self, row: Row) -> bool {
        row == Row::Marks && self.ours.iter().copied().eq(0..self.ours.len() as KeyId)
    }

    /// Puts a row of the store into the history. None if it cannot be read, or has a key that is not listed.
    pub(super) fn read_row(&self, history: &mut History, row: Row, stored: &[u8]) -> Option<()> {
        if !self.passes(row) {
            return history.read_row(row, &renumber(row, &unpack(row, stored)?, &|key| self.ours(key))?).ok();
        }
        history.read_row(row, stored).ok()?;
        let History { marks, only_imported, reimported, begun, .. } = history;
        let sets = marks.votes.values().chain([&*only_imported, reimported, begun]);
        let last = sets.filter_map(KeySet::max).chain(marks.blocks.keys().copied()).max();
        last.is_none_or(|key| self.ours(key).is_some()).then_some(())
    }

    /// A row of the history, in the plain form and the store's numbers. The store must list all keys.
    pub(super) fn write_row(&self, history: &History, row: Row) -> Option<Vec<u8>> {
        let ours = history.write_row(row);
        if self.passes(row) { Some(ours) } else { renumber(row, &ours, &|key| self.theirs(key)) }
    }

    pub(super) fn len(&self) -> usize {
        self.ours.len()
    }

    pub(super) fn ours(&self, theirs: KeyId) -> Option<KeyId> {
        self.ours.get(theirs as usize).copied()
    }

    pub(super) fn theirs(&self, ours: KeyId) -> Option<KeyId> {
        self.theirs.get(&ours).copied()
    }
}

/// The same row with other numbers. None if it cannot be read, or has a key that `number` does not know.
fn renumber(row: Row, bytes: &[u8], number: &dyn Fn(KeyId) -> Option<KeyId>) -> Option<Vec<u8>> {
    let mut part = History::default();
    part.read_row(row, bytes).ok()?;
    let History {
        marks,
        only_imported,
        reimported,
        begun,
        kept: _,
        left: _,
        votes,
        seals,
        memberships,
        blocks,
        uses,
    } = &mut part;
    let sets = [only_imported, reimported, begun]
        .into_iter()
        .chain(marks.votes.values_mut())
        .chain(uses.values_mut());
    let sets = sets.chain(votes.values_mut().flatten().map(|it| &mut it.keys));
    for set in sets.chain(seals.values_mut().flat_map(|it| it.by_batcher.values_mut().chain([&mut it.all]))) {
        let mut keys = set.iter().map(number).collect::<Option<Vec<_>>>()?;
        keys.sort_unstable();
        *set = KeySet::from_sorted_iter(keys).ok()?;
        set.optimize();
    }
    rekey(&mut marks.blocks, number)?;
    blocks.values_mut().try_for_each(|row| rekey(row, number))?;
    memberships
        .values_mut()
        .try_for_each(|row| rekey(row, |(key, committee)| Some((number(key)?, committee))))?;
    memberships.values_mut().flat_map(|row| row.values_mut()).for_each(|it| _ = it.positions.optimize());
    Some(part.write_row(row))
}

pub(super) fn rekey<K: Ord, V>(map: &mut BTreeMap<K, V>, number: impl Fn(K) -> Option<K>) -> Option<()> {
    *map = take(map).into_iter().map(|(key, value)| Some((number(key)?, value))).collect::<Option<_>>()?;
    Some(())
}
