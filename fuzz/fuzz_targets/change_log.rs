//! The log of a chain's changes, with right checksums. Each part is a change's JSON, a line break, and its keys.
//! What a node takes from it can be used, and is the same after a restart.
#![no_main]

use std::sync::LazyLock;

use chain::external::{EpochUpdate, ExternalFeed};
use chain::{Committees, Feed, Network};
use sealcast_fuzz::live::{SLOT, network};
use sealcast_fuzz::{parts, split};
use sha2::{Digest, Sha256};
use types::{Hash256, Slot, ValidatorIndex};

static NETWORK: LazyLock<Network> = LazyLock::new(|| network(([127, 0, 0, 1], 9000).into()));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut log = Vec::new();
    for part in parts(bytes) {
        let (json, keys) = split(part, b"\n").unwrap_or((part, b""));
        let keys = keys.as_chunks::<{ size_of::<bls::PublicKey>() }>().0;
        let lengths = [json.len(), keys.len()].map(|it| (it as u32).to_le_bytes());
        log.extend([lengths.as_flattened(), json, keys.as_flattened()].concat());
        log.extend(Sha256::digest(&log));
    }
    let (folder, now) = (tempfile::tempdir().unwrap(), NETWORK.spec.slot_start(Slot(SLOT)));
    let path = ExternalFeed::log_path(&NETWORK, folder.path());
    std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(&path, log)).unwrap();

    let Ok(feed) = ExternalFeed::open(&NETWORK, folder.path(), now) else { return };
    let changes = feed.status().changes.to_string();
    let next =
        serde_json::json!({ "epoch": SLOT.to_string(), "seed": Hash256::ZERO, "changes_before": changes });
    let _ = feed.give_epoch(serde_json::from_value::<EpochUpdate>(next).unwrap(), now);
    for (epoch, info) in (0..SLOT + 3).filter_map(|epoch| Some((epoch, feed.epoch(epoch)?))) {
        let committees = Committees::draw(&NETWORK.spec, epoch, &info.seed, info.registry.validators());
        for validator in ValidatorIndex::all(info.registry.count()) {
            committees.assignment(validator);
            assert!(info.registry.index_of(info.registry.key(validator).unwrap()).is_some());
        }
    }
    let restarted = ExternalFeed::open(&NETWORK, folder.path(), now).unwrap();
    assert_eq!(restarted.status().changes, feed.status().changes);
});
