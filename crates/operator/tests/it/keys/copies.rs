//! Keystores that are copied over a signer's own, after an earlier release or another signer has had their keys.

use std::process::Command;

use serde_json::json;
use sha2::{Digest, Sha256};

use super::Desk;
use super::retired::STORED;
use crate::support::refuses;

const HISTORY: &str = "keystores/sealcast-history";

impl Desk {
    fn copy(&self, from: &str, to: &str) {
        assert!(Command::new("cp").current_dir(&self.dir).args(["-a", from, to]).status().unwrap().success());
    }

    /// Leaves the keystores as the previous release did, which wrote nothing of them into the data folder.
    fn export_as_before(&self, key: &str) {
        self.copy("data", "scratch");
        self.copy("keystores", "scratch-keys");
        self.run("keys export-history out.json --data-dir scratch --keystores scratch-keys");
        let out = self.json("out.json");
        let keys = format!(
            r#"[{{"genesis_validators_root":{},"pubkey":"{key}","imported":{},"exported":{{"target":{},"from":[{}],"has_moved":false}}}}]"#,
            out["metadata"]["genesis_validators_root"],
            r#"{"vote":null,"block":null,"seal":null}"#,
            out["data"][0]["signed_attestations"][0]["target_epoch"].as_str().unwrap(),
            json!(self.dir.path().join("data").canonicalize().unwrap()),
        );
        let checksum = types::Hash256::new(Sha256::digest(&keys).into());
        self.write(HISTORY, format!(r#"{{"version":1,"checksum":{},"keys":{keys}}}"#, json!(checksum)));
    }
}

/// With one key, whose history is in `data`.
fn started() -> (Desk, String) {
    let (desk, key) = Desk::new();
    desk.age();
    desk.write_history(&key);
    let mut history = desk.json("in.json");
    history["data"][0]["signed_attestations"][0]["target_epoch"] = "4".into();
    desk.write("in.json", history.to_string());
    desk.run("keys import-history in.json");
    (desk, key)
}

#[test]
fn the_next_signers_keystores_do_not_sign_when_they_are_copied_back() {
    let there = "--keystores next --data-dir next-data";
    for (is_imported, has_made_a_backup) in [(true, false), (true, true), (false, true)] {
        let (desk, _) = started();
        desk.copy("keystores", "originals");
        desk.run("keys export-history out.json");
        match is_imported {
            true => drop(desk.run("keys import keystores --keystores next --password-file password")),
            false => desk.copy("originals", "next"),
        }
        desk.run(&format!("keys import-history out.json {there}"));
        if has_made_a_backup {
            desk.age();
            desk.run(&format!("keys export-history backup.json {there}"));
            desk.run(&format!("keys import-history backup.json {there}"));
        }
        desk.copy("next/.", "keystores");
        assert_eq!([desk.signing(STORED), desk.signing(STORED)], [0, 0]);
        assert_eq!(desk.signing(&format!("{there} --password-file password")), 1);
        desk.run("keys import keystores --password-file password");
        assert_eq!(desk.signing(STORED), 1);
    }
}

#[test]
fn a_return_in_another_folder_does_not_count_when_that_is_copied_back_without_its_hidden_files() {
    let (desk, _) = started();
    desk.run("keys export-history out.json");
    desk.copy("keystores", "next");
    desk.run("keys import next --keystores next --password-file password");
    desk.copy("next/sealcast-history", HISTORY);
    assert_eq!(desk.signing(STORED), 0);
}

#[test]
fn a_data_folder_that_is_restored_to_the_middle_of_a_backup_still_has_its_keys() {
    let (desk, _) = started();
    desk.run("keys export-history out.json");
    desk.copy("data", "saved");
    desk.run("keys import-history out.json");
    desk.copy("saved/.", "data");
    assert_eq!(desk.signing(STORED), 1);
}

#[test]
#[should_panic(expected = "the key is silent")]
fn known_issue_902_that_data_folder_has_its_keys_though_the_keystores_have_moved_to_another_disk() {
    let (desk, _) = started();
    desk.run("keys export-history out.json");
    desk.copy("data", "saved");
    desk.run("keys import-history out.json");
    desk.copy("saved/.", "data");
    desk.rename("keystores", "old-disk");
    desk.copy("old-disk", "keystores");
    assert_eq!(desk.signing(STORED), 1, "the key is silent");
}

#[test]
fn keys_that_come_back_with_their_next_signers_folder_and_its_export_sign() {
    let ((desk, _), there) = (started(), "--keystores next --data-dir next-data");
    desk.run("keys export-history out.json");
    desk.run("keys import keystores --keystores next --password-file password");
    desk.run(&format!("keys import-history out.json {there}"));
    desk.age();
    desk.run(&format!("keys export-history back.json {there}"));
    desk.copy("next/.", "keystores");
    desk.run("keys import-history back.json");
    assert_eq!([desk.signing(STORED), desk.signing(STORED)], [1, 1]);
}

#[test]
fn an_export_by_the_previous_release_outlasts_a_restore_once_this_one_has_started() {
    for way_back in ["keys import-history out.json", "keys import keystores --password-file password"] {
        for is_restored in [true, false] {
            let (desk, key) = started();
            desk.copy("keystores", "backup");
            desk.export_as_before(&key);
            assert_eq!(desk.signing(STORED), 0);
            for file in [HISTORY, "data/signer/sealcast-history"] {
                assert_eq!(desk.json(file)["version"], 1, "that release could not start again");
            }
            if is_restored {
                desk.copy("backup/.", "keystores");
            }
            assert_eq!(desk.signing(STORED), 0);
            desk.run(way_back);
            assert_eq!(desk.signing(STORED), 1);
        }
    }
}

#[test]
fn after_a_restore_a_key_that_left_comes_back_by_no_import_that_is_for_others_too() {
    for others_have_left in [false, true] {
        let (desk, _) = started();
        let other = desk.run("keys new --kdf pbkdf2 --keystores later --password-file password");
        desk.copy("keystores", "backup");
        desk.run("keys export-history out.json");
        desk.run("keys import later --password-file password");
        if others_have_left {
            desk.age();
            desk.run("keys export-history again.json");
        }
        desk.copy("backup/.", "keystores");
        desk.run("keys import backup later --password-file password");
        assert_eq!(desk.signing(STORED), u32::from(!others_have_left));
        desk.run(&format!("keys import later/{}.json --password-file password", other.trim()));
        assert_eq!(desk.signing(STORED), 1);
    }
}

#[test]
fn an_export_that_its_data_folder_could_not_note_outlasts_a_restore_once_a_signer_has_started() {
    let (desk, _) = started();
    desk.copy("keystores", "backup");
    desk.write("data/signer/sealcast-history.draft/in-the-way", "");
    desk.run("keys export-history out.json");
    desk.rename("data/signer/sealcast-history.draft", "out-of-the-way");
    assert_eq!(desk.signing(STORED), 0);
    desk.copy("backup/.", "keystores");
    assert_eq!(desk.signing(STORED), 0);
    desk.run("keys import-history out.json");
    assert_eq!(desk.signing(STORED), 1);
}

#[test]
fn a_key_that_left_before_a_move_stays_retired_on_the_new_data_folder_after_a_restore() {
    let (desk, key) = started();
    desk.copy("keystores", "backup");
    desk.run("keys export-history out.json");
    desk.rename(&format!("keystores/{key}.json"), "gone.json");
    desk.run("keys new --kdf pbkdf2 --password-file password");
    desk.age();
    desk.run("keys export-history move.json --new-keystores");
    desk.run("keys import-history move.json --data-dir new");
    desk.copy("backup/.", "keystores");
    assert_eq!(desk.signing(&format!("{STORED} --data-dir new")), 1);
}

#[test]
fn a_deleted_keystore_that_is_a_broken_link_still_marks_its_key() {
    let (desk, keystore) = with_a_deleted_key();
    let aside = format!("{keystore}.deleted");
    assert_eq!(desk.signing(STORED), 1);
    desk.rename(&aside, &keystore);
    std::os::unix::fs::symlink("gone", desk.dir.path().join(aside)).unwrap();
    assert_eq!(desk.signing(STORED), 1);
}

#[test]
fn an_export_covers_a_deleted_key_that_its_record_lacks() {
    let (desk, keystore) = with_a_deleted_key();
    desk.write_history(desk.run("keys list").trim());
    desk.run("keys import-history in.json");
    desk.run("keys export-history out.json");
    let named = desk.json("out.json")["data"].as_array().unwrap().clone();
    assert!(named.iter().any(|it| keystore.contains(it["pubkey"].as_str().unwrap())));
}

/// As the previous release deleted it. Another key is left.
fn with_a_deleted_key() -> (Desk, String) {
    let (desk, key) = Desk::new();
    desk.run("keys new --kdf pbkdf2 --password-file password");
    let keystore = format!("keystores/{key}.json");
    desk.rename(&keystore, &format!("{keystore}.deleted"));
    (desk, keystore)
}

#[test]
fn a_deletion_by_the_previous_release_outlasts_a_restore_once_this_one_has_started() {
    let (desk, keystore) = with_a_deleted_key();
    assert_eq!(desk.signing(STORED), 1);
    desk.copy(&format!("{keystore}.deleted"), &keystore);
    desk.rename(&format!("{keystore}.draft"), "cleaned-up");
    assert_eq!([desk.signing(STORED), desk.signing(STORED)], [1, 1]);
    desk.run(&format!("keys import {keystore}.deleted --password-file password"));
    assert_eq!(desk.signing(STORED), 2);
}

#[test]
fn a_deleted_key_comes_along_from_another_source_only_if_it_went_there_with_its_history() {
    let (desk, keystore) = with_a_deleted_key();
    assert_eq!(desk.signing(STORED), 1);
    desk.run(&format!("keys import {keystore}.deleted --keystores other-keys --password-file password"));
    let both = "keys import other-keys keystores --keystores next --password-file password";
    refuses(&mut desk.command(both), &["deleted", "alone"]);
    desk.write_history(desk.run("keys list --keystores other-keys").trim());
    desk.run("keys import-history in.json --keystores other-keys --data-dir other-data");
    assert_eq!(desk.run(both).lines().count(), 2);
}

#[test]
fn keystores_that_are_restored_to_before_a_partial_return_move_on_without_the_key_that_stayed_away() {
    let (desk, key) = started();
    desk.run("keys new --kdf pbkdf2 --password-file password");
    desk.run("keys export-history out.json");
    desk.copy("keystores", "backup");
    desk.rename(&format!("keystores/{key}.json"), "gone.json");
    desk.run("keys import-history out.json");
    desk.copy("backup/.", "keystores");
    desk.age();
    desk.run("keys export-history move.json");
    desk.run("keys import-history move.json --data-dir new");
    assert_eq!(desk.signing(&format!("{STORED} --data-dir new")), 1);
}

#[test]
fn a_deleted_key_that_was_posted_to_the_previous_release_signs_after_the_upgrade() {
    let (desk, keystore) = with_a_deleted_key();
    assert_eq!(desk.signing(STORED), 1);
    let draft = format!("{keystore}.draft");
    desk.write(&draft, std::fs::read(desk.dir.path().join(format!("{keystore}.deleted"))).unwrap());
    desk.rename(&draft, &keystore);
    assert_eq!(desk.signing(STORED), 2);
}

/// That command leaves just what a restore does.
#[test]
#[should_panic(expected = "the key is silent")]
fn known_issue_830_a_deleted_key_that_the_previous_releases_keys_import_brought_back_signs() {
    let (desk, keystore) = with_a_deleted_key();
    assert_eq!(desk.signing(STORED), 1);
    desk.copy(&format!("{keystore}.deleted"), &keystore);
    assert_eq!(desk.signing(STORED), 2, "the key is silent");
}

/// So did that release leave a key that it had deleted and taken back.
#[test]
#[should_panic(expected = "the key signs")]
fn known_issue_831_a_deleted_key_that_was_restored_before_the_upgrade_does_not_sign() {
    let (desk, keystore) = with_a_deleted_key();
    desk.copy(&format!("{keystore}.deleted"), &keystore);
    assert_eq!(desk.signing(STORED), 1, "the key signs");
}

#[test]
#[should_panic(expected = "the key signs")]
fn known_issue_831_an_exported_key_that_was_restored_before_the_upgrade_does_not_sign() {
    let (desk, key) = started();
    desk.copy("keystores", "backup");
    desk.export_as_before(&key);
    desk.copy("backup/.", "keystores");
    assert_eq!(desk.signing(STORED), 0, "the key signs");
}
