//! A damaged signing record is refused or read, and never ends the process.
#![no_main]

use std::sync::LazyLock;

use chain::Hash256;
use sealcast_fuzz::{Damage, scratch};
use signer::{RECORD_FILE, Record};

static GOOD: LazyLock<Vec<u8>> = LazyLock::new(|| {
    // The record catches its database's panics, which libFuzzer's hook would turn into aborts first. One that
    // escapes is still a finding.
    std::panic::set_hook(Box::new(|_| {}));
    let (votes, seals) = include_str!("../seeds/interchange/both").split_once('\0').unwrap();
    let mut record = Record::open(scratch(), Hash256::ZERO).unwrap();
    record
        .import(&serde_json::from_str(votes).unwrap(), Some(&serde_json::from_str(seals).unwrap()))
        .unwrap();
    drop(record);
    std::fs::read(scratch().join(RECORD_FILE)).unwrap()
});

libfuzzer_sys::fuzz_target!(|damage: Damage| {
    std::fs::write(scratch().join(RECORD_FILE), damage.done_to(&GOOD)).unwrap();
    if let Ok(record) = Record::open(scratch(), Hash256::ZERO) {
        let _ = (record.export(), record.export_seals());
    }
});
