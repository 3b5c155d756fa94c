//! A value for every validator, in pages that copies share.
//!
//! A node holds a registry for each of some 70 epochs. A copy costs nothing, and a change to it costs the pages that it
//! touches and 8 bytes for each other page. Reading is two steps, where a persistent tree takes four and a search.

use std::ops::Range;
use std::sync::Arc;

const PAGE: usize = 256;

/// An endless list, whose entries are the `usual` value until they are set.
#[derive(Clone, Debug)]
pub(crate) struct Paged<T> {
    usual: T,
    pages: Arc<Vec<Option<Arc<[T; PAGE]>>>>,
}

impl<T: Clone + PartialEq> Paged<T> {
    pub(crate) fn new(usual: T) -> Self {
        Self { usual, pages: Arc::default() }
    }

    #[inline]
    pub(crate) fn get(&self, at: usize) -> &T {
        match self.pages.get(at / PAGE) {
            Some(Some(page)) => &page[at % PAGE],
            _ => &self.usual,
        }
    }

    pub(crate) fn set(&mut self, at: usize, value: T) {
        if *self.get(at) != value {
            self.page_mut(at / PAGE)[at % PAGE] = value;
        }
    }

    pub(crate) fn fill(&mut self, mut range: Range<usize>, value: T) {
        while !range.is_empty() {
            let (number, first) = (range.start / PAGE, range.start % PAGE);
            let part = first..PAGE.min(first + range.len());
            if range.clone().take(part.len()).any(|at| *self.get(at) != value) {
                self.page_mut(number)[part.clone()].fill(value.clone());
            }
            range.start += part.len();
        }
    }

    /// Makes the entries from `first` on the usual value again.
    pub(crate) fn reset_from(&mut self, first: usize) {
        self.fill(first..first.next_multiple_of(PAGE), self.usual.clone());
        if self.pages.len() > first.div_ceil(PAGE) {
            Arc::make_mut(&mut self.pages).truncate(first.div_ceil(PAGE));
        }
    }

    /// The entries that differ from the usual value, in order.
    pub(crate) fn unusual(&self) -> impl Iterator<Item = (usize, &T)> {
        let pages = self.pages.iter().enumerate().filter_map(|(number, page)| Some((number, page.as_ref()?)));
        pages.flat_map(|(number, page)| (number * PAGE..).zip(page.iter())).filter(|it| *it.1 != self.usual)
    }

    /// The same as runs of one value: the first place, how many, and the value.
    pub(crate) fn runs(&self) -> Vec<(usize, u32, T)> {
        let mut runs = Vec::<(usize, u32, T)>::new();
        for (at, value) in self.unusual() {
            match runs.last_mut() {
                Some((first, count, same)) if same == value && *first + *count as usize == at => *count += 1,
                _ => runs.push((at, 1, value.clone())),
            }
        }
        runs
    }

    fn page_mut(&mut self, number: usize) -> &mut [T; PAGE] {
        let pages = Arc::make_mut(&mut self.pages);
        pages.resize(pages.len().max(number + 1), None);
        let blank = || Arc::new(std::array::from_fn(|_| self.usual.clone()));
        Arc::make_mut(pages[number].get_or_insert_with(blank))
    }
}

impl<T: Clone + PartialEq> PartialEq for Paged<T> {
    fn eq(&self, other: &Self) -> bool {
        self.usual == other.usual
            && (Arc::ptr_eq(&self.pages, &other.pages) || self.unusual().eq(other.unusual()))
    }
}

impl<T: Clone + Eq> Eq for Paged<T> {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_a_copy_leaves_the_original_and_shares_the_other_pages() {
        let mut original = Paged::new(0);
        original.fill(3..3 * PAGE + 3, 7);
        let mut copy = original.clone();
        copy.set(PAGE, 8);
        copy.fill(2 * PAGE..3 * PAGE, 7);
        let places = [2, 3, PAGE, 3 * PAGE + 2, 3 * PAGE + 3, 9 * PAGE];
        assert_eq!(places.map(|at| *original.get(at)), [0, 7, 7, 7, 0, 0]);
        assert_eq!(places.map(|at| *copy.get(at)), [0, 7, 8, 7, 0, 0]);
        let shared = [0, 1, 2, 3].map(|page| std::ptr::eq(original.get(page * PAGE), copy.get(page * PAGE)));
        assert_eq!(shared, [true, false, true, true]);

        copy.reset_from(5);
        assert_eq!(Vec::from_iter(copy.unusual()), [(3, &7), (4, &7)]);
    }
}
