//! What `keys import` and `keys new` put in a folder of keystores, and whether a node then starts on it.

use std::fs;

use super::Desk;
use crate::support::refuses;

#[test]
fn a_keystore_that_was_renamed_is_imported_only_by_its_name() {
    let (desk, key) = Desk::new();
    let keystore = desk.json(&format!("keystores/{key}.json")).to_string();
    let names = ["a.bak", "b.disabled", "c.json~", "d.json_old", ".e.json", ".tmpAb12Cd", "f~", "g_old"];
    names.iter().for_each(|name| desk.write(&format!("teku/{name}"), &keystore));
    desk.write("teku/h.disabled/keystore.json", &keystore);
    let import = |from| format!("keys import {from} --keystores new --password-file password");
    refuses(&mut desk.command(&import("teku")), &[&names[..], &["h.disabled", "found no keystore"]].concat());
    assert_eq!(desk.run(&import("teku/a.bak")).trim(), key);
}

#[test]
fn a_key_that_lighthouse_has_switched_off_is_left_out_though_its_list_only_gives_passwords() {
    let (desk, key) = Desk::new();
    let list = format!("- enabled: false\n  voting_public_key: {key}\n  voting_keystore_path: /far/a.json\n");
    desk.write("validator_definitions.yml", list);
    let line = "keys import keystores --keystores new --password-file password \
                --old-password-file validator_definitions.yml";
    refuses(&mut desk.command(line), &["switched off", "found no keystore"]);

    let mut keystore = desk.json(&format!("keystores/{key}.json"));
    keystore.as_object_mut().unwrap().remove("pubkey");
    desk.write(&format!("keystores/{key}.json"), keystore.to_string());
    refuses(&mut desk.command(line), &["switched off", "found no keystore"]);
}

#[test]
fn history_follows_a_keystore_that_is_imported_through_a_link() {
    let (desk, key) = Desk::new();
    desk.write_history(&key);
    desk.run("keys import-history in.json");
    std::os::unix::fs::symlink(format!("keystores/{key}.json"), desk.dir.path().join("link.json")).unwrap();
    desk.run("keys import link.json --keystores new --password-file password");
    assert_eq!(desk.json("new/sealcast-history"), desk.json("keystores/sealcast-history"));
}

#[test]
fn keys_that_are_added_or_taken_back_get_their_file_in_a_folder_of_passwords() {
    let (desk, key) = Desk::new();
    let (keystore, own) = (format!("keystores/{key}.json"), format!("own/{key}"));
    let signing = || desk.signing("--keystores keystores --password-file own");
    fs::create_dir(desk.dir.path().join("own")).unwrap();
    refuses(&mut desk.command("keys new --password-file own"), &["own", "holds no password"]);
    desk.rename("password", &own);
    for given in ["own".into(), format!("{own}.deleted")] {
        // As the Keymanager API deletes a key.
        [&keystore, &own].into_iter().for_each(|name| desk.rename(name, &format!("{name}.deleted")));
        desk.run(&format!("keys import {keystore}.deleted --password-file {given}"));
        assert_eq!(signing(), 1);
    }
    desk.run("keys new --kdf pbkdf2 --password-file own");
    assert_eq!(signing(), 2);
    desk.run(&format!("keys new --kdf pbkdf2 --password-file {own}"));
    assert_eq!(signing(), 3);
}

#[test]
fn two_commands_at_once_do_not_begin_a_folder_with_two_passwords() {
    let (desk, _) = Desk::new();
    let start =
        |password| desk.command(&format!("keys new --keystores new --password-file {password}")).spawn();
    let ended = ["password", "other"].map(start).map(|command| command.unwrap().wait().unwrap());
    let confirmed = ended.iter().filter(|status| status.success()).count();
    assert!(confirmed < 2 && desk.run("keys list --keystores new").lines().count() == confirmed);
}
