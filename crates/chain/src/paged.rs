//! A value for every validator, in pages that copies share.
//!
//! A node holds a registry for each of some 70 epochs. A copy costs nothing, and a change to it costs the page and the
//! chapter that it touches. Reading is three fixed steps, since every slot reads every validator.

use std::ops::Range;
use std::sync::Arc;

/// Small, because exits and changes of stake are scattered.
const PAGE: usize = 32;
/// In pages.
const CHAPTER: usize = 32;

type Chapter<T> = [Option<Arc<[T; PAGE]>>; CHAPTER];

/// An endless list, whose entries are the `usual` value until they are set.
#[derive(Clone, Debug)]
pub(crate) struct Paged<T> {
    usual: T,
    chapters: Arc<Vec<Arc<Chapter<T>>>>,
}

impl<T: Clone + PartialEq> Paged<T> {
    pub(crate) fn new(usual: T) -> Self {
        Self { usual, chapters: Arc::default() }
    }

    #[inline]
    pub(crate) fn get(&self, at: usize) -> &T {
        let number = at / PAGE;
        let page = self.chapters.get(number / CHAPTER).and_then(|chapter| chapter[number % CHAPTER].as_ref());
        page.map_or(&self.usual, |page| &page[at % PAGE])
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
        self.fill(first..first.next_multiple_of(PAGE * CHAPTER), self.usual.clone());
        Arc::make_mut(&mut self.chapters).truncate(first.div_ceil(PAGE * CHAPTER));
    }

    /// The entries that differ from the usual value, in order.
    pub(crate) fn unusual(&self) -> impl Iterator<Item = (usize, &T)> {
        let pages = self.chapters.iter().flat_map(|chapter| chapter.iter());
        let pages = pages.enumerate().filter_map(|(number, page)| Some((number, page.as_ref()?)));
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
        let chapters = Arc::make_mut(&mut self.chapters);
        chapters.resize_with(chapters.len().max(number / CHAPTER + 1), Arc::default);
        let chapter = Arc::make_mut(&mut chapters[number / CHAPTER]);
        let blank = || Arc::new(std::array::from_fn(|_| self.usual.clone()));
        Arc::make_mut(chapter[number % CHAPTER].get_or_insert_with(blank))
    }
}

impl<T: Clone + PartialEq> PartialEq for Paged<T> {
    fn eq(&self, other: &Self) -> bool {
        self.usual == other.usual
            && (Arc::ptr_eq(&self.chapters, &other.chapters) || self.unusual().eq(other.unusual()))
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

        let far = 2 * PAGE * CHAPTER - 1;
        copy.fill(far..far + 2, 9);
        assert_eq!((copy.runs().pop(), *copy.get(far + 1)), (Some((far, 2, 9)), 9));
        copy.reset_from(5);
        assert_eq!(Vec::from_iter(copy.unusual()), [(3, &7), (4, &7)]);
    }
}
