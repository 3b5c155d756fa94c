//! The snapshot and the index of a long log of changes. Damage to either changes no answer, and a snapshot that has a
//! right checksum can be used, whatever it says.
#![no_main]

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use chain::external::{EpochUpdate, ExternalFeed};
use chain::{Committees, Deposit, Feed, Network, PeerId};
use sealcast_fuzz::live::network;
use sealcast_fuzz::{Damage, scratch, split};
use serde_json::json;
use sha2::{Digest, Sha256};
use types::{Epoch, Hash256, Slot, ValidatorIndex};

/// Enough for one snapshot.
const CHANGES: Epoch = 4300;

static NETWORK: LazyLock<Network> = LazyLock::new(|| network(([127, 0, 0, 1], 9000).into()));
/// The snapshot's content, the index, and the boot hashes of the first change and the last.
static GOOD: LazyLock<(Vec<u8>, Vec<u8>, [Hash256; 2])> = LazyLock::new(|| {
    let feed = open();
    feed.take_epoch(&change(0), now()).unwrap();
    feed.save_changes().unwrap();
    let first = feed.status().boot_hash;
    (1..CHANGES).for_each(|epoch| _ = feed.take_epoch(&change(epoch), now()).unwrap());
    feed.save_changes().and_then(|()| feed.save_recent()).unwrap();
    let [snapshot, index] = NAMES.map(|name| fs::read(feed.log_file().with_file_name(name)).unwrap());
    let data = split(&snapshot, br#""data":"#).unwrap().1.strip_suffix(b"}").unwrap();
    (data.into(), index, [first, feed.status().boot_hash])
});
const NAMES: [&str; 2] = ["snapshot.json", "changes-1.index"];

fn now() -> Duration {
    NETWORK.spec.slot_start(Slot(CHANGES))
}

fn open() -> ExternalFeed {
    ExternalFeed::open(&NETWORK, scratch(), now()).unwrap()
}

fn change(epoch: Epoch) -> EpochUpdate {
    let (number, node) = (epoch.to_string(), PeerId::from_bytes(&[0, 1, 7]).unwrap());
    let mut body = json!({ "epoch": number, "seed": Hash256::ZERO, "changes_before": number });
    body["stakes"] = json!([{ "validator": (epoch % 3).to_string(), "stake": number }]);
    match epoch {
        1 => body["nodes"] = json!([{ "peer_id": node, "address": "/ip4/192.0.2.1/udp/1" }]),
        2 | CHANGES => body["deposits"] = json!([Deposit::new(&bls::SecretKey::interop(32 + epoch as u32))]),
        3 => body["exits"] = json!(["9"]),
        4 => body["moves"] = json!([{ "validator": "1", "operator": node }]),
        5 => body["upgrade"] = json!({ "epoch": "9000", "wire": "5" }),
        _ => {}
    }
    serde_json::from_value(body).unwrap()
}

/// The last is done while the node runs.
#[derive(Debug, arbitrary::Arbitrary)]
struct Input {
    has_right_checksum: bool,
    snapshot: Option<Damage>,
    index: [Option<Damage>; 2],
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let ((snapshot, index, hashes), log) = (&*GOOD, ExternalFeed::log_path(&NETWORK, scratch()));
    let damaged =
        |damage: &Option<Damage>, good: &[u8]| damage.as_ref().map_or(good.into(), |it| it.done_to(good));
    let [snapshot_path, index_path] = NAMES.map(|name| log.with_file_name(name));
    let data = damaged(&input.snapshot, snapshot);
    let checksum = Sha256::digest(if input.has_right_checksum { &data } else { snapshot });
    let heading = format!(r#"{{"sha256":"{checksum:x}","data":"#);
    fs::write(snapshot_path, [heading.as_bytes(), &data, b"}"].concat()).unwrap();
    fs::write(&index_path, damaged(&input.index[0], index)).unwrap();

    let (feed, is_forged) = (open(), input.has_right_checksum && data != *snapshot);
    assert!(is_forged || feed.status().boot_hash == hashes[1]);
    if input.index[1].is_some() {
        fs::write(&index_path, damaged(&input.index[1], index)).unwrap();
    }
    for hash in hashes {
        assert!(feed.manifest(*hash).map_or(input.index[1].is_some(), |it| is_forged || it.is_some()));
    }
    for epoch in [0, 4, 2048] {
        assert!(feed.take_epoch(&change(epoch), now()).is_ok() || is_forged || input.index[1].is_some());
    }
    assert!(feed.take_epoch(&change(CHANGES), now()).is_ok() || is_forged);
    for (epoch, info) in (CHANGES - 1..=CHANGES).filter_map(|epoch| Some((epoch, feed.epoch(epoch)?))) {
        let committees = Committees::draw(&NETWORK.spec, epoch, &info.seed, info.registry.validators());
        for validator in ValidatorIndex::all(info.registry.count()) {
            committees.assignment(validator);
            assert!(info.registry.key(validator).is_some());
        }
    }
});
