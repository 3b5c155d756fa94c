//! Signing history from another signer: EIP-3076's file, a zero byte, and the file of seals.
//! Whatever is imported is still there after a restart.
#![no_main]

use signer::Record;
use types::Hash256;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let (votes, seals) = text.split_once('\0').unwrap_or((text, ""));
    let Ok(votes) = serde_json::from_str(votes) else { return };
    let folder = tempfile::tempdir().unwrap();
    let mut record = Record::open(folder.path(), Hash256::ZERO).unwrap();
    if record.import(&votes, serde_json::from_str(seals).ok().as_ref()).is_ok() {
        let exported = (record.export(), record.export_seals());
        drop(record);
        let record = Record::open(folder.path(), Hash256::ZERO).unwrap();
        assert_eq!((record.export(), record.export_seals()), exported);
    }
});
