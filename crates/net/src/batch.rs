//! Many byte strings in one buffer, so that a burst costs no allocation once the buffer has grown.

use std::ops::Range;

/// Byte strings, each with a label: datagrams with their addresses, or payloads with their origins.
#[derive(Clone, Debug)]
pub struct Batch<L> {
    bytes: Vec<u8>,
    items: Vec<(L, Range<usize>)>,
}

impl<L> Default for Batch<L> {
    fn default() -> Self {
        Self { bytes: Vec::new(), items: Vec::new() }
    }
}

impl<L: Copy> Batch<L> {
    /// Adds an item at the end.
    pub fn push(&mut self, label: L, bytes: &[u8]) {
        self.push_with(label, |buffer| buffer.extend_from_slice(bytes));
    }

    /// Adds the item that `write` appends to the buffer.
    pub(crate) fn push_with(&mut self, label: L, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.items.push((label, start..self.bytes.len()));
    }

    /// The items, oldest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (L, &[u8])> {
        self.iter_from(0)
    }

    /// The same, without so many of the oldest.
    pub(crate) fn iter_from(&self, first: usize) -> impl ExactSizeIterator<Item = (L, &[u8])> {
        self.items.iter().skip(first).map(|(label, range)| (*label, &self.bytes[range.clone()]))
    }

    /// Removes the items for which `keep` is false.
    pub fn retain(&mut self, mut keep: impl FnMut(L, &[u8]) -> bool) {
        self.items.retain(|(label, range)| keep(*label, &self.bytes[range.clone()]));
    }

    /// Removes all items, and keeps the buffer.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.items.clear();
    }

    /// How many items there are.
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Whether there is no item.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}
