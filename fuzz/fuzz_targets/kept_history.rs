//! `sealcast-history`. The first part is its `keys`, and the second the digests of its exports. Its checksum is right
//! if the JSON is as a signer writes it. What is read can be used, and loses nothing by being saved.
//! A third part is a history that is imported.
#![no_main]

use sealcast_fuzz::parts;
use sha2::{Digest, Sha256};
use signer::keys::{DataFolder, HISTORY_FILE, KeptHistory};
use types::{Hash256, Spec};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let file = match parts(bytes)[..] {
        [keys, exports, ..] => {
            let exports =
                std::collections::BTreeSet::from_iter(exports.as_chunks().0.iter().map(Hash256::from));
            let checksum =
                exports.iter().fold(Sha256::new_with_prefix(keys), Sha256::chain_update).finalize();
            let (checksum, exports) = (Hash256::new(checksum.into()), serde_json::json!(exports));
            let head = format!(r#"{{"version":2,"checksum":"{checksum}","exports":{exports},"keys":"#);
            [head.as_bytes(), keys, b"}"].concat()
        }
        _ => bytes.to_vec(),
    };
    let (keystores, network) = (tempfile::tempdir().unwrap(), Hash256::ZERO);
    std::fs::write(keystores.path().join(HISTORY_FILE), file).unwrap();
    let read = || KeptHistory::read(keystores.path());
    let Ok(mut history) = read() else { return };

    std::fs::create_dir_all(signer::record_dir(keystores.path())).unwrap();
    let mut folder = DataFolder::at(keystores.path()).unwrap();
    folder.stamp().unwrap();
    let floors = history.floors(network);
    let keys = [0x81, 0x82, 0x83].map(|byte| types::PublicKeyBytes([byte; 48]));
    history.take_along(&read().unwrap(), |_| true);
    if let Some(Ok(imported)) = parts(bytes).get(2).map(|json| serde_json::from_slice(json)) {
        let spec = Spec { genesis_validators_root: network, ..Spec::larchmont() };
        history.take_back((&imported, None), (&spec, 12), &folder, (&keys[1..], &keys));
    }
    history.retire(network, &keys, &floors, &folder);
    history.save().unwrap();
    let saved = read().unwrap();
    assert!(saved.floors(network) == history.floors(network));
    assert!(keys.iter().all(|key| saved.retired(network, &folder).contains(key)));
});
