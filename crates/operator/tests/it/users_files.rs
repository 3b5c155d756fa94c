//! Files as people, Windows and other tools save them.

use std::fs;

use bls::SecretKey;
use serde_json::json;
use signer::keystore::{Keystore, Password, Stretch};
use types::PublicKeyBytes;

use crate::keys::Desk;
use crate::support::refuses;

const SAVED_AS: [fn(&str) -> Vec<u8>; 3] = [
    |text| format!("\u{feff}{text}").into(),
    |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_be_bytes).collect(),
];

#[test]
fn every_file_reads_the_same_with_a_byte_order_mark_and_in_utf_16() {
    let (desk, key) = Desk::new();
    let path = |name: &str| desk.dir.path().join(name);
    let root = chain::Network::load(&path("network.toml")).unwrap().spec.genesis_validators_root;
    let metadata = json!({"interchange_format_version": "5", "genesis_validators_root": root});
    desk.write("in.json", json!({"metadata": metadata, "data": []}).to_string());
    desk.write("node.toml", "region = \"north\"\n");
    desk.write("token", "sesame\n");
    desk.run("identity new node.key");
    desk.run("keys import-history in.json");
    let results = || {
        ["again.json", "again.toml", "again.keys"].iter().for_each(|name| drop(fs::remove_file(path(name))));
        desk.run("network new again.toml --deposits deposits.json");
        desk.run("keys deposits again.json --password-file password");
        let lines = [
            "identity show node.key",
            "keys list --network network.toml",
            "keys import-history in.json",
            "node --config node.toml --print-config",
        ];
        let written = ["again.json", "again.keys"].map(|name| fs::read(path(name)).unwrap());
        (lines.map(|line| desk.run(line)), written, signer::read_token(&path("token")).unwrap())
    };
    let keystore = format!("keystores/{key}.json");
    let names =
        ["password", "deposits.json", "network.toml", "in.json", "node.toml", "node.key", "token", &keystore];
    let (clean, texts) = (results(), names.map(|name| fs::read_to_string(path(name)).unwrap()));
    for save in SAVED_AS {
        names.iter().zip(&texts).for_each(|(name, text)| desk.write(name, save(&text.replace('\n', "\r\n"))));
        assert_eq!(results(), clean);
    }
}

#[test]
fn each_clients_folders_are_imported_and_all_else_in_them_is_named() {
    let (desk, _) = Desk::new();
    let layouts = [
        ("old/KEY/voting-keystore.json", "secrets/KEY"),
        ("old/keystore-m_1.json", "secrets/keystore-m_1.txt"),
        ("old/lot/keystore-m_1.json", "secrets/lot/keystore-m_1.txt"),
        ("old/deposit-key", "secrets/KEY"),
    ];
    let mut keys = Vec::new();
    for (index, (keystore, password)) in (0..).zip(layouts) {
        let (secret, own) = (SecretKey::interop(index), format!("own {index}"));
        let key = PublicKeyBytes::from(secret.public_key()).to_string();
        let json = json!(Keystore::encrypt(&secret, &Password::new(&own), Stretch::Pbkdf2)).to_string();
        desk.write(&keystore.replace("KEY", &key), json);
        desk.write(&password.replace("KEY", &key), own);
        keys.push(key);
    }
    let strays = [
        ("._keystore-m_1.json", "\0\u{5}Mac OS X"),
        ("slashing_protection.json", r#"{"metadata": {}, "data": []}"#),
        ("deposit_data.json", "[]"),
        ("lot/withdrawal-keystore.json", r#"{"crypto": {}}"#),
        ("lot/keystore.json.disabled", r#"{"crypto": {}}"#),
    ];
    strays.iter().for_each(|(name, content)| desk.write(&format!("old/{name}"), content));
    let line = "keys import old --keystores new --password-file password --old-password-file secrets";
    let said = String::from_utf8(desk.command(line).output().unwrap().stderr).unwrap();
    assert!(strays.iter().all(|(name, _)| said.contains(&format!("Passed over old/{name}"))), "{said}");
    keys.sort();
    assert_eq!(Vec::from_iter(desk.run("keys list --keystores new").lines()), keys);
}

#[test]
fn a_space_that_ends_a_password_is_told_of() {
    let (desk, _) = Desk::new();
    desk.write("echoed", "open sesame \r\n");
    refuses(&mut desk.command("keys new --password-file echoed"), &["ends with a space", "spaces count"]);
}

#[test]
fn an_unknown_setting_and_an_address_that_is_not_udp_are_refused_by_name() {
    let (desk, _) = Desk::new();
    let peer = desk.run("identity new node.key");
    desk.run(format!("network add-node network.toml --address /ip4/127.0.0.1/udp/9 --peer-id {peer}").trim());
    let good = fs::read_to_string(desk.dir.path().join("network.toml")).unwrap();
    for (text, words) in [
        (good.replace("/udp/", "/tcp/"), ["bad.toml", "/tcp/9", "UDP port"]),
        (format!("{good}[protocol]\nhold_back = false\n"), ["bad.toml", "`hold_back`", "`row_size`"]),
    ] {
        desk.write("bad.toml", text);
        refuses(&mut desk.command("network show bad.toml"), &words);
    }
    desk.write("node.toml", "[guests]\nhandshakes = 8\n");
    refuses(&mut desk.command("node --config node.toml"), &["node.toml", "`handshakes`"]);
}

#[test]
fn the_keymanager_api_is_refused_off_loopback() {
    let (desk, _) = Desk::new();
    desk.write("token", "sesame");
    let line = "signer --keystores keystores --password-file password --keymanager-token-file token";
    refuses(&mut desk.command(&format!("{line} --keymanager-api 0.0.0.0:0")), &["plain HTTP", "127.0.0.1"]);
}

#[test]
fn records_are_admitted_from_marked_files_that_were_joined() {
    let (desk, _) = Desk::new();
    let record = |at: u16| {
        desk.run(&format!("identity new {at}.key"));
        desk.run(&format!(
            "network record network.toml --identity {at}.key --address /ip4/127.0.0.1/udp/{at}"
        ))
    };
    let [first, second, third] = [9000, 9001, 9002].map(record);
    desk.write("records", [&first, second.trim(), &third].map(SAVED_AS[0]).concat());
    assert!(desk.run("network admit network.toml records").contains("3 of 3"));
}

#[test]
fn a_keystore_opens_that_was_locked_with_both_marks_of_its_password_file() {
    let (desk, _) = Desk::new();
    let as_text = Password::new("\u{feff}\u{feff}\u{feff}hush");
    desk.write(
        "old/a.json",
        json!(Keystore::encrypt(&SecretKey::interop(0), &as_text, Stretch::Pbkdf2)).to_string(),
    );
    desk.write("marked", "\u{feff}\u{feff}hush");
    desk.run("keys deposits old.json --keystores old --password-file marked");
}
