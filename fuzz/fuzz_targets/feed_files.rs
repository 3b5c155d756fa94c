//! The chain feed's folder: the first line is `recent.json`, and each later one a change's file. The whole is the log.
//! A node takes from them only what the chain could have posted.
#![no_main]

use std::fs;
use std::sync::LazyLock;

use chain::external::{ExternalFeed, SlotUpdate};
use chain::{Committees, Feed, Network};
use sealcast_fuzz::live::{SLOT, network};
use types::{Slot, ValidatorIndex};

static NETWORK: LazyLock<Network> = LazyLock::new(|| network(([127, 0, 0, 1], 9000).into()));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (folder, now) = (tempfile::tempdir().unwrap(), NETWORK.spec.slot_start(Slot(SLOT)));
    let empty = ExternalFeed::open(&NETWORK, folder.path(), now).unwrap();
    let own = folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let names =
        ["recent.json".into()].into_iter().chain((0..).map(|number| format!("change-{number:06}.json")));
    names
        .zip(bytes.split(|byte| *byte == b'\n'))
        .for_each(|(name, line)| fs::write(own.join(name), line).unwrap());
    fs::write(empty.log_file(), bytes).unwrap();

    let feed = ExternalFeed::open(&NETWORK, folder.path(), now).unwrap();
    assert_eq!(feed.current_slot(now), None, "the disk is no sign of having caught up");
    for slot in 0..SLOT + 10 {
        if let Some(info) = feed.epoch(slot) {
            Committees::draw(&NETWORK.spec, slot, &info.seed, info.registry.validators())
                .assignment(ValidatorIndex(0));
        }
        let values = feed.values(Slot(slot));
        assert!(
            values.is_empty()
                || empty.give_slot(SlotUpdate { slot: Slot(slot), values }, Default::default(), now).is_ok()
        );
    }
    feed.save_recent().unwrap();
});
