//! One packed copy of each message and set of seats, for all the diaries that mention it.

use std::hash::Hash;
use std::sync::{RwLock, RwLockReadGuard};

use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

const SHELVES: u64 = 4096;
const UNPOISONED: &str = "nothing that holds a shelf can panic";

/// Where something is in the library. It depends on how threads ran, and so must show in no result.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Place {
    shelf: u16,
    offset: u32,
}

pub(super) struct Library(Vec<RwLock<Shelf>>);

#[derive(Default)]
struct Shelf {
    /// By a 128-bit hash, so that nothing needs unpacking to be compared.
    offsets: FxHashMap<[u8; 16], u32>,
    bytes: Vec<u8>,
}

impl Library {
    pub(super) fn new() -> Self {
        Library((0..SHELVES).map(|_| RwLock::default()).collect())
    }

    /// The place of the item that `key` stands for. It is made only if it is new.
    pub(super) fn put<T: Serialize>(&self, key: impl Hash, make: impl FnOnce() -> T) -> Place {
        let mut hasher = Xxh3Default::new();
        (std::any::type_name::<T>(), key).hash(&mut hasher);
        let hash = hasher.digest128();
        let (shelf, key) = (((hash >> 64) as u64 % SHELVES) as u16, hash.to_le_bytes());
        let known = self.shelf(shelf).offsets.get(&key).copied();
        let offset = known.unwrap_or_else(|| {
            let packed = postcard::to_stdvec(&make()).expect("records are plain data");
            let Shelf { offsets, bytes } = &mut *self.0[usize::from(shelf)].write().expect(UNPOISONED);
            *offsets.entry(key).or_insert_with(|| {
                // Doubling would leave a quarter of all memory unused.
                if bytes.capacity() - bytes.len() < packed.len() {
                    bytes.reserve_exact(packed.len() + bytes.len() / 4);
                }
                bytes.extend_from_slice(&packed);
                u32::try_from(bytes.len() - packed.len()).expect("a shelf holds less than 4 GB")
            })
        });
        Place { shelf, offset }
    }

    pub(super) fn get<T: DeserializeOwned>(&self, Place { shelf, offset }: Place) -> T {
        postcard::from_bytes(&self.shelf(shelf).bytes[offset as usize..])
            .expect("it was put there as this type")
    }

    fn shelf(&self, shelf: u16) -> RwLockReadGuard<'_, Shelf> {
        self.0[usize::from(shelf)].read().expect(UNPOISONED)
    }
}
