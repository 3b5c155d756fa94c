//! What an outside chain posts, one update a line. The changes that a feed took are still there after a restart.
#![no_main]

use std::sync::LazyLock;

use chain::external::{EpochUpdate, ExternalFeed, SlotUpdate};
use chain::{Committees, Feed, Network};
use sealcast_fuzz::live::{SLOT, network};
use types::{Slot, ValidatorIndex};

static NETWORK: LazyLock<Network> = LazyLock::new(|| network(([127, 0, 0, 1], 9000).into()));

libfuzzer_sys::fuzz_target!(|text: &str| {
    let (folder, now) = (tempfile::tempdir().unwrap(), NETWORK.spec.slot_start(Slot(SLOT)));
    let feed = ExternalFeed::open(&NETWORK, folder.path(), now).unwrap();
    for line in text.lines() {
        if let Ok(update) = serde_json::from_str::<EpochUpdate>(line) {
            let epoch = update.epoch;
            if let Some(info) = feed.give_epoch(update, now).ok().and_then(|()| feed.epoch(epoch)) {
                Committees::draw(&NETWORK.spec, epoch, &info.seed, info.registry.validators())
                    .assignment(ValidatorIndex(0));
            }
        } else if let Ok(update) = serde_json::from_str::<SlotUpdate>(line) {
            let _ = feed.give_slot(update, Default::default(), now);
        }
    }
    feed.save_recent().unwrap();
    let restarted = ExternalFeed::open(&NETWORK, folder.path(), now).unwrap();
    assert_eq!(restarted.status().changes, feed.status().changes);
});
