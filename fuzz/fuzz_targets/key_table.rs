//! A damaged key table is refused, or has the keys that were written.
#![no_main]

use std::sync::LazyLock;

use chain::KeyTable;
use sealcast_fuzz::{Damage, file_of, scratch};

static GOOD: LazyLock<(KeyTable, Vec<u8>)> = LazyLock::new(|| {
    let path = scratch().join("good");
    (KeyTable::interop_at(&path, 4).unwrap(), std::fs::read(path).unwrap())
});

libfuzzer_sys::fuzz_target!(|damage: Damage| {
    let (good, bytes) = &*GOOD;
    if let Ok(table) = KeyTable::open(&file_of(&damage.done_to(bytes))) {
        assert_eq!(
            (table.keys(), table.index_of(&good.keys()[2])),
            (good.keys(), Some(types::ValidatorIndex(2)))
        );
    }
});
