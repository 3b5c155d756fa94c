//! Keeps a row of any length in pages, so that no request grows with it. No I/O.
//!
//! A long row is cut where its content says, and each page is named by its hash. So a small change makes few new pages.
//! The row itself then only lists them. Pages may be written ahead, and count for nothing until the one write of that list.
//!
//! The row [`SPARE`] lists every page that no other does. So a reader knows which pages have been deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fastcdc::v2020::FastCDC;
use xxhash_rust::xxh3::xxh3_128;

/// What a row begins with if it is not in the plain form. That is no number, so a release that knows no other form fails
/// to read it. The next byte says which form it is in.
pub(crate) const NOT_PLAIN: [u8; 10] = [0xff; 10];
const PAGED: u8 = 0;
pub(super) const PAGES: &str = "pages/";
pub(super) const SPARE: &str = "spare";
const PAGE_BYTES: usize = 64 << 10;
/// By default etcd takes 128 steps and 1.5 MiB in one request. The steps that are left over delete pages.
pub(super) const MOST_STEPS: usize = 120;
const MOST_ROWS: usize = 48;
const MOST_PAGES: usize = 32;
const MOST_BYTES: usize = 1 << 20;

/// By their hashes.
pub(super) type Pages = BTreeMap<u128, Arc<[u8]>>;
/// For each page that no row lists, the count of writes from which it may be deleted.
pub(super) type Spare = BTreeMap<u128, u64>;

pub(super) fn page(bytes: &[u8]) -> (u128, Arc<[u8]>) {
    (xxh3_128(bytes), bytes.into())
}

pub(super) fn page_name(hash: u128) -> String {
    format!("{PAGES}{hash:032x}")
}

/// The pages of a row that has some.
pub(super) fn listed(stored: &[u8]) -> Option<impl Iterator<Item = u128>> {
    let (hashes, rest) = stored.strip_prefix(&NOT_PLAIN)?.strip_prefix(&[PAGED])?.as_chunks();
    rest.is_empty().then(|| hashes.iter().copied().map(u128::from_be_bytes))
}

/// None if one is missing.
pub(super) fn join(hashes: impl Iterator<Item = u128>, pages: &Pages) -> Option<Vec<u8>> {
    Some(hashes.map(|hash| Some(&**pages.get(&hash)?)).collect::<Option<Vec<_>>>()?.concat())
}

/// Rows that are replaced together, as they are stored, and their pages.
#[derive(Default)]
pub(crate) struct Change {
    pub(super) rows: Vec<(String, Vec<u8>)>,
    pub(super) pages: Pages,
}

impl Change {
    /// Cuts named rows into as few as etcd takes, in their order. With `stays_plain`, only a row that fits no request is paged.
    pub(crate) fn in_parts(rows: Vec<(String, Vec<u8>)>, stays_plain: bool) -> Vec<Self> {
        let mut parts = Vec::<Change>::new();
        for (name, mut stored) in rows {
            let mut pages = Pages::new();
            if stored.len() > if stays_plain { MOST_BYTES } else { PAGE_BYTES } {
                let cuts = FastCDC::new(&stored, PAGE_BYTES / 4, PAGE_BYTES / 2, PAGE_BYTES);
                let cut = Vec::from_iter(cuts.map(|it| page(&stored[it.offset..][..it.length])));
                let hashes = cut.iter().flat_map(|(hash, _)| hash.to_be_bytes());
                stored = NOT_PLAIN.into_iter().chain([PAGED]).chain(hashes).collect();
                pages.extend(cut);
            }
            match parts
                .last_mut()
                .filter(|it| it.rows.len() < MOST_ROWS && it.bytes() + stored.len() <= MOST_BYTES)
            {
                Some(part) => {
                    part.rows.push((name, stored));
                    part.pages.append(&mut pages);
                }
                None => parts.push(Change { rows: vec![(name, stored)], pages }),
            }
        }
        parts
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &str> + Clone {
        self.rows.iter().map(|(name, _)| name.as_str())
    }

    fn bytes(&self) -> usize {
        self.rows.iter().map(|(_, stored)| stored.len()).sum()
    }

    /// The pages for the next write to a store that has `present`, and whether the rows can go with them.
    pub(super) fn next_pages(&self, present: &Pages) -> (BTreeSet<u128>, bool) {
        let (mut next, mut bytes) = (BTreeSet::new(), 0);
        for (hash, page) in self.pages.iter().filter(|(hash, _)| !present.contains_key(hash)) {
            bytes += page.len();
            if bytes > MOST_BYTES || next.len() == MOST_PAGES {
                return (next, false);
            }
            next.insert(*hash);
        }
        (next, bytes + self.bytes() <= MOST_BYTES || bytes == 0)
    }
}
