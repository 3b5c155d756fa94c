//! A damaged signing record is refused, or reads as it was before or after its one write. It never ends the process.
#![no_main]

use std::sync::LazyLock;

use sealcast_fuzz::{Damage, scratch};
use signer::interchange::{Interchange, SealInterchange};
use signer::{RECORD_FILE, Record};
use types::Hash256;

static GOOD: LazyLock<(Vec<u8>, (Interchange, SealInterchange))> = LazyLock::new(|| {
    // The record catches its database's panics, which libFuzzer's hook would turn into aborts first. One that
    // escapes is still a finding.
    std::panic::set_hook(Box::new(|_| {}));
    let (votes, seals) = include_str!("../seeds/interchange/both").split_once('\0').unwrap();
    let mut record = Record::open(scratch(), Hash256::ZERO).unwrap();
    record
        .import(&serde_json::from_str(votes).unwrap(), Some(&serde_json::from_str(seals).unwrap()))
        .unwrap();
    let history = (record.export(), record.export_seals());
    drop(record);
    (std::fs::read(scratch().join(RECORD_FILE)).unwrap(), history)
});

libfuzzer_sys::fuzz_target!(|damage: Damage| {
    std::fs::write(scratch().join(RECORD_FILE), damage.done_to(&GOOD.0)).unwrap();
    if let Ok(record) = Record::open(scratch(), Hash256::ZERO) {
        let (votes, seals) = (record.export(), record.export_seals());
        assert!(votes.data.is_empty() && seals.data.is_empty() || (votes, seals) == GOOD.1);
    }
});
