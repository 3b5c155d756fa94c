//! Network files and key tables, good and bad.
#![cfg(test)]

use std::path::Path;

use bls::SecretKey;
use sealcast_chain::{KeyTable, KeyTableError, Network};
use types::ValidatorIndex;

fn text(table: &KeyTable) -> String {
    format!(
        r#"
        name = "test"
        [chain]
        genesis_time = 1700000000
        genesis_validators_root = "0x{root}"
        fork_version = "0x05000000"
        slot_ms = 4000
        slots_per_epoch = 1
        committees_per_slot = 4
        max_validators_per_committee = 16384
        homes = "operator"
        [registry]
        validators = 40
        keys = "test.keys"
        keys_digest = "{digest}"
        operators = [[0, 10, 0], [10, 30, 0]]
        [[node]]
        peer_id = "12D3KooWDpJ7As7BWAwRMfu1VU2WCqNjvq387JEYKDBj4kx6nXTN"
        address = "/dns4/alpha.example/udp/9000"
        id = 0
        "#,
        root = "11".repeat(32),
        digest = table.digest(),
    )
}

fn write_network(folder: &Path) -> Network {
    let table = KeyTable::interop_at(&folder.join("test.keys"), 40).unwrap();
    std::fs::write(folder.join("test.toml"), text(&table)).unwrap();
    Network::load(&folder.join("test.toml")).unwrap()
}

#[test]
fn a_saved_network_still_works_after_its_folder_is_moved() {
    let folder = tempfile::tempdir().unwrap();
    let (old, new) = (folder.path().join("old"), folder.path().join("new"));
    write_network(&old).save(&old.join("copy.toml")).unwrap();
    std::fs::rename(&old, &new).unwrap();

    let registry = Network::load(&new.join("copy.toml")).unwrap().open_registry().unwrap();
    for validator in 0..=40 {
        let known = Some(validator).filter(|validator| *validator < 40);
        assert_eq!(registry.index_of(&SecretKey::interop(validator).public_key()), known.map(ValidatorIndex));
    }
}

#[test]
fn each_mistake_in_a_network_file_is_named() {
    let good = text(&KeyTable::interop(40).unwrap());
    let node = &good[good.find("[[node]]").unwrap()..];
    for (right, wrong, expected) in [
        ("slot_ms", "slot_time", "unknown field `slot_time`, expected one of"),
        ("slots_per_epoch = 1", "slots_per_epoch = 0", "chain.slots_per_epoch is 0; set it from 1"),
        ("16384", "8", "committees would have 10 members"),
        ("[10, 30, 0]", "[9, 30, 0]", "[9, 30, 0] overlaps"),
        ("[10, 30, 0]", "[10, 4294967295, 0]", "goes past the 40 validators"),
        ("[10, 30, 0]", "[10, 30, 1]", "names node 1"),
        (r#""operator""#, r#""index""#, "remove one of the two"),
        ("/dns4/alpha.example/udp/9000", "alpha:9000", "line 19"),
        (node, &format!("{node}{}", node.replace("id = 0", "id = 1")), "nodes 0 and 1 are both"),
        (node, &node.repeat(2), "two [[node]] entries have id = 0; give the new one id = 1"),
        ("id = 0", "id = 1", "no [[node]] has id = 0"),
        ("id = 0", "", "give each [[node]] its `id`"),
        ("/udp/9000", "", "node 0: /dns4/alpha.example is not a host and"),
    ] {
        let error = Network::parse(&good.replace(right, wrong)).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_damaged_or_foreign_key_table_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let network = write_network(folder.path());
    let (path, error) = (&network.registry.keys, || network.open_registry().unwrap_err().to_string());
    let mut bytes = std::fs::read(path).unwrap();

    bytes[1000] ^= 1;
    std::fs::write(path, &bytes).unwrap();
    assert!(error().contains("does not match its own digest"));
    std::fs::write(path, &bytes[..2000]).unwrap();
    assert!(error().contains("not as long as its header says"));
    KeyTable::interop(41).unwrap().save(path).unwrap();
    assert!(error().contains("not the one that the network file names"));
}

#[test]
fn a_key_enters_a_table_only_once() {
    let keys = [4, 5, 6, 5].map(|index| SecretKey::interop(index).proven_key());
    assert!(matches!(
        KeyTable::build(&keys),
        Err(KeyTableError::Duplicate(ValidatorIndex(1), ValidatorIndex(3)))
    ));
}

#[test]
fn a_committee_that_no_node_can_seat_is_refused_whatever_the_files_own_limit() {
    let roomy = text(&KeyTable::interop(40).unwrap()).replace("16384", "131072");
    let with =
        |count: u32| Network::parse(&roomy.replace("validators = 40", &format!("validators = {count}")));
    with(4 * 65_534).unwrap();
    assert!(with(4 * 65_534 + 1).unwrap_err().contains("can seat 65534; raise chain.committees_per_slot"));
}
