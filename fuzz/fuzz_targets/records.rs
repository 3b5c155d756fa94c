//! What `sealcast check` decodes: a run's description, a node's records and its summaries.
#![no_main]

use check::Summary;
use check::record::{Record, Run, SlotPlan};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(record) = serde_json::from_slice::<Record>(bytes) {
        assert_eq!(serde_json::from_slice::<Record>(&serde_json::to_vec(&record).unwrap()).unwrap(), record);
    }
    let _ = (serde_json::from_slice::<Run>(bytes), serde_json::from_slice::<SlotPlan>(bytes));
    let _ = postcard::from_bytes::<Summary>(bytes);
});
