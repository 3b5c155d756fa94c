//! A key that was stopped comes back by a command that is for nothing else, and a documented move leaves none behind.

use std::fs;

use serde_json::json;

use super::Desk;
use super::retired::STORED;
use crate::support::{refuses, unix_time, wait_for};
use crate::testnet::free_address;

impl Desk {
    pub(super) fn new_key(&self, folder: &str) -> String {
        self.run(&format!("keys new --kdf pbkdf2 --password-file password --keystores {folder}"))
            .trim()
            .into()
    }

    /// With a key that has run on `data`.
    fn used() -> (Desk, String) {
        let (desk, key) = Desk::new();
        desk.age();
        desk.write_last_votes("first.json", &[(&key, 1)]);
        desk.run("keys import-history first.json");
        (desk, key)
    }

    /// With a key that has left with `out.json`, and a newer one that has not.
    fn split() -> (Desk, String, String) {
        let (desk, gone) = Desk::used();
        desk.run("keys export-history out.json");
        desk.age();
        let live = desk.new_key("keystores");
        (desk, gone, live)
    }

    /// Another client's history, in which each key last voted so many epochs ago.
    pub(super) fn write_last_votes(&self, name: &str, votes: &[(&str, u64)]) {
        let spec = chain::Network::load(&self.dir.path().join("network.toml")).unwrap().spec;
        let now = spec.epoch_of(spec.slot_at(unix_time()).unwrap());
        let data = Vec::from_iter(votes.iter().map(|(key, ago)| {
            let vote = json!({"source_epoch": "0", "target_epoch": (now - ago).to_string()});
            json!({"pubkey": key, "signed_blocks": [], "signed_attestations": [vote]})
        }));
        let root = spec.genesis_validators_root;
        let metadata = json!({"interchange_format_version": "5", "genesis_validators_root": root});
        self.write(name, json!({"metadata": metadata, "data": data}).to_string());
    }

    /// Meanwhile not even root can write the history in `folder`.
    pub(super) fn while_read_only<T>(&self, folder: &str, story: impl FnOnce() -> T) -> T {
        let draft = self.dir.path().join(folder).join("sealcast-history.draft");
        fs::create_dir(&draft).unwrap();
        let outcome = story();
        fs::remove_dir(draft).unwrap();
        outcome
    }
}

fn import(from: &str, to: &str) -> String {
    format!("keys import {from} --keystores {to} --password-file password")
}

#[test]
fn a_key_from_the_keystores_that_an_export_was_wrongly_given_revives_no_other() {
    let (desk, _) = Desk::used();
    let other = desk.new_key("wrong");
    desk.write_last_votes("other.json", &[(&other, 1)]);
    desk.run("keys import-history other.json --data-dir elsewhere --keystores wrong");
    desk.run("keys export-history out.json --keystores wrong --new-keystores");
    desk.run(&import("wrong", "keystores"));
    assert_eq!(desk.signing(STORED), 1);
}

#[test]
fn a_backup_revives_no_key_whose_export_was_given_other_keystores() {
    let (desk, _) = Desk::used();
    desk.new_key("wrong");
    desk.run("keys export-history out.json --keystores wrong --new-keystores");
    desk.new_key("keystores");
    desk.run("keys export-history backup.json");
    desk.run("keys import-history backup.json");
    assert_eq!(desk.signing(STORED), 1);
}

#[test]
fn a_key_that_left_one_folder_is_imported_from_another_that_it_went_to_but_not_from_a_mere_copy() {
    let (desk, gone, _) = Desk::split();
    desk.run(&import(&format!("keystores/{gone}.json"), "second"));
    refuses(&mut desk.command(&import("keystores second", "both")), &[&gone, "alone"]);
    desk.run("keys import-history out.json --keystores second --data-dir second-data");
    desk.run(&import("keystores second", "both"));
    assert_eq!(desk.signing("--keystores both --password-file password --data-dir new"), 2);
}

#[test]
fn a_repeated_export_moves_the_same_keys_as_the_first() {
    let (desk, _, live) = Desk::split();
    for file in ["1.json", "2.json"] {
        desk.run(&format!("keys export-history {file}"));
        desk.age();
    }
    assert_eq!(desk.run(&import("keystores", "moved")).trim(), live);
    refuses(&mut desk.command("keys import-history 2.json"), &[&live, "sealcast keys import"]);
    assert_eq!(desk.signing(STORED), 0, "that is what a backup does");
    desk.run("keys import-history 2.json --data-dir new");
    assert_eq!(desk.signing(&format!("{STORED} --data-dir new")), 1);
}

#[test]
fn a_service_with_read_only_keystores_needs_its_history_again_when_its_moved_disk_is_lost() {
    let (desk, _) = Desk::used();
    desk.run("keys export-history out.json");
    desk.run("keys import-history out.json --data-dir new");
    desk.rename("new", "service");
    desk.while_read_only("keystores", || {
        assert!(desk.signs_on("service"));
        desk.rename("service", "lost");
        desk.rename("data", "old");
        assert_eq!(["service", "data", "old"].map(|it| desk.signs_on(it)), [false, false, false]);
    });
    desk.run("keys import-history out.json --data-dir service");
    desk.rename("service", "lost-again");
    assert!(desk.while_read_only("keystores", || desk.signs_on("service")), "that path is known by now");
    desk.run("keys import-history first.json --data-dir service");
    desk.run("keys export-history backup.json --data-dir service");
    desk.run("keys import-history backup.json --data-dir service");
    assert!(desk.signs_on("service"));
}

#[test]
fn an_import_tells_read_only_keystores_where_their_folder_was_moved_to() {
    let (desk, _) = Desk::used();
    desk.run("keys export-history out.json");
    desk.run("keys import-history out.json --data-dir new");
    desk.rename("new", "service");
    desk.run("keys import-history out.json --data-dir service");
    desk.rename("service", "lost");
    assert!(desk.while_read_only("keystores", || desk.signs_on("service")));
}

#[test]
fn read_only_keystores_give_moved_keys_to_no_other_folder() {
    let (desk, _) = Desk::used();
    desk.run("keys export-history out.json");
    desk.run("keys import-history out.json --data-dir new");
    let signs = desk.while_read_only("keystores", || desk.signs_on("empty"));
    assert!(!signs, "a folder that never got the history has the keys");
}

#[test]
fn an_empty_disk_gets_no_keys_where_their_former_signer_saw_its_folder() {
    let (desk, _) = Desk::used();
    desk.rename("data", "in-container");
    assert!(desk.signs_on("in-container"));
    desk.rename("in-container", "data");
    desk.run("keys export-history out.json");
    desk.run("keys import-history out.json --data-dir new");
    assert!(!desk.while_read_only("keystores", || desk.signs_on("in-container")));
}

#[test]
fn a_key_that_came_back_signs_from_a_copy_of_its_folder_though_it_has_no_imported_history() {
    let (desk, _) = Desk::used();
    desk.rename("keystores/sealcast-history", "unused");
    desk.new_key("wrong");
    desk.run("keys export-history out.json --keystores wrong --new-keystores");
    assert!(!desk.signs_on("data"));
    desk.run(&import("keystores", "keystores"));
    desk.run(&import("keystores", "copy"));
    assert_eq!(desk.signing("--keystores copy --password-file password"), 1);
}

#[test]
fn read_only_keystores_take_back_a_key_whose_export_they_never_heard_of() {
    let (desk, _) = Desk::used();
    let signs = || desk.while_read_only("keystores", || desk.signs_on("data"));
    desk.new_key("wrong");
    for file in ["1.json", "2.json"] {
        desk.run(&format!("keys export-history {file} --keystores wrong --new-keystores"));
        assert!(!signs());
        desk.run(&import("keystores", "keystores"));
        assert!(signs());
    }
}

#[test]
fn a_pattern_of_the_shell_takes_no_stopped_key_along() {
    let (desk, gone, live) = Desk::split();
    let off = desk.new_key("off");
    let keystore = desk.json(&format!("off/{off}.json")).to_string();
    let files = ["off/a.json.deleted", "nimbus/a/keystore.json", "lighthouse/a/keystore.json"];
    files.iter().for_each(|name| desk.write(name, &keystore));
    desk.write("nimbus/a/.disable", "");
    desk.write(
        "lighthouse/validator_definitions.yml",
        format!("- enabled: false\n  voting_public_key: {off}\n"),
    );
    let retired = format!("keystores/{gone}.json");
    let others = files.into_iter().chain(["nimbus/a", "lighthouse/a"]).map(|name| (name, &off));
    for (at, (name, key)) in [(&*retired, &gone)].into_iter().chain(others).enumerate() {
        let to = format!("new-{at}");
        refuses(&mut desk.command(&import(&format!("keystores/{live}.json {name}"), &to)), &[key, "alone"]);
        assert!(!desk.dir.path().join(&to).exists());
        assert_eq!(desk.run(&import(name, &to)).trim(), key);
    }
}

#[test]
fn importing_the_first_keystores_again_for_a_new_key_revives_none_that_left_or_was_deleted() {
    for is_deleted in [false, true] {
        let (desk, gone) = Desk::used();
        desk.run(&import("keystores", "originals"));
        match is_deleted {
            true => desk.rename(&format!("keystores/{gone}.json"), &format!("keystores/{gone}.json.deleted")),
            false => drop(desk.run("keys export-history out.json")),
        }
        let new = desk.new_key("originals");
        refuses(&mut desk.command(&import("originals", "keystores")), &[&gone, "alone"]);
        for (key, signing) in [(new, 1), (gone, 2)] {
            desk.run(&import(&format!("originals/{key}.json"), "keystores"));
            assert_eq!(desk.signing(STORED), signing);
        }
    }
}

#[test]
fn a_history_that_may_be_for_another_key_binds_both_and_revives_none() {
    let (desk, gone, live) = Desk::split();
    desk.write_last_votes("both.json", &[(&gone, 0), (&live, 0)]);
    let said = refuses(&mut desk.command("keys import-history both.json"), &[&gone, "sealcast keys import"]);
    assert!(!said.contains(&live) && desk.json("keystores/sealcast-history").to_string().contains(&live));
    assert_eq!(desk.signing(STORED), 1);
    desk.run(&import(&format!("keystores/{gone}.json"), "keystores"));
    desk.run("keys import-history both.json");
    assert_eq!(desk.signing(STORED), 2);
}

#[test]
fn another_clients_history_brings_back_only_keys_that_all_stopped_together() {
    let (desk, stopped) = Desk::used();
    let running = desk.new_key("keystores");
    desk.run("keys export-history out.json");
    desk.age();
    desk.write_last_votes("theirs.json", &[(&stopped, 9), (&running, 0)]);
    refuses(&mut desk.command("keys import-history theirs.json"), &[&stopped, &running]);
    assert_eq!(desk.signing(STORED), 0);
    desk.write_last_votes("theirs.json", &[(&stopped, 1), (&running, 0)]);
    desk.run("keys import-history theirs.json");
    assert_eq!(desk.signing(STORED), 2);
}

/// Earlier releases' seals say nothing of that, and a file can lie beside the seals of another.
#[test]
fn an_export_brings_a_key_back_only_if_its_own_seals_say_that_it_stopped_the_key() {
    let ((desk, key), there) = (Desk::used(), "--data-dir b --keystores b-keys");
    desk.run("keys export-history out.json");
    desk.run(&import("keystores", "b-keys"));
    desk.run(&format!("keys import-history out.json {there}"));
    for file in ["last.json", "passing.json"] {
        desk.age();
        desk.run(&format!("keys export-history {file} {there}"));
    }
    desk.rename("passing.json", "last.json");
    refuses(&mut desk.command("keys import-history last.json"), &[&key]);
    desk.rename("last.seals.json", "lost");
    refuses(&mut desk.command("keys import-history last.json"), &[&key]);
    assert!(!desk.signs_on("data"));
}

#[test]
fn an_export_that_fails_retires_no_key_and_a_full_data_disk_fails_none_that_has_the_keystores() {
    let (desk, _) = Desk::used();
    desk.write_history(&desk.new_key("wrong"));
    desk.run("keys import-history in.json");
    refuses(&mut desk.command("keys export-history backup/"), &["no key is retired", "backup/"]);
    assert!(desk.signs_on("data"));
    fs::create_dir(desk.dir.path().join("empty")).unwrap();
    desk.while_read_only("data/signer", || {
        refuses(
            &mut desk.command("keys export-history out.json --keystores empty --new-keystores"),
            &["no key is retired"],
        );
        desk.run("keys export-history out.json");
    });
    assert!(!desk.signs_on("data"));
    desk.run("keys import-history out.json");
    assert!(desk.signs_on("data"));
}

#[test]
fn a_backup_brings_back_the_keys_of_an_export_that_was_killed_unless_its_file_had_appeared() {
    for had_appeared in [false, true] {
        let (desk, ..) = Desk::split();
        let path = |name: &str| desk.dir.path().join(name);
        // It stops at this pipe, between the retirement and the file's name, for the sake of a key with no keystore.
        desk.write_history(&desk.new_key("elsewhere"));
        desk.run("keys import-history in.json");
        let (pipe, kept) = (path("data/signer/sealcast-history.draft"), path("keystores/sealcast-history"));
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let before = fs::read(&kept).unwrap();
        let mut export = desk.command("keys export-history killed.json").spawn().unwrap();
        wait_for("the retirement", || fs::read(&kept).ok().filter(|it| *it != before));
        export.kill().and_then(|()| export.wait()).unwrap();
        fs::remove_file(pipe).unwrap();
        assert!(!path("killed.json").exists() && !desk.signs_on("data"));
        if had_appeared {
            desk.rename(
                desk.json("keystores/.sealcast-export")["draft"].as_str().unwrap(),
                "taken-away.json",
            );
        }
        desk.age();
        desk.run("keys export-history again.json");
        let is_imported = desk.command("keys import-history again.json").status().unwrap().success();
        assert_eq!((is_imported, desk.signing(STORED)), (!had_appeared, u32::from(!had_appeared)));
    }
}

/// Before genesis, all exports are alike.
#[test]
fn a_killed_export_brings_back_no_key_that_a_whole_one_has_taken() {
    let (desk, _) = Desk::used();
    let path = |name: &str| desk.dir.path().join(name);
    let mut network = chain::Network::load(&path("network.toml")).unwrap();
    network.spec.genesis_time += 86_400;
    network.save(&path("network.toml")).unwrap();
    desk.run("keys export-history out.json");
    let pipe = path("keystores/sealcast-history.draft");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut export = desk.command("keys export-history killed.json").spawn().unwrap();
    wait_for("its note", || path("keystores/.sealcast-export").exists().then_some(()));
    export.kill().and_then(|()| export.wait()).unwrap();
    fs::remove_file(pipe).unwrap();
    desk.run("keys export-history again.json");
    desk.command("keys import-history again.json").status().unwrap();
    assert!(!desk.signs_on("data"));
}

#[test]
fn an_import_into_a_copy_of_a_folder_gives_the_original_no_key() {
    let (desk, _) = Desk::used();
    desk.run("keys export-history out.json");
    desk.run("keys import-history out.json --data-dir new");
    assert!(desk.signs_on("new"));
    let folders = ["new", "copy"].map(|it| desk.dir.path().join(it));
    assert!(std::process::Command::new("cp").arg("-R").args(folders).status().unwrap().success());
    desk.run("keys export-history again.json --data-dir copy");
    desk.run("keys import-history again.json --data-dir copy");
    assert_eq!(["copy", "new"].map(|it| desk.signs_on(it)), [true, false]);
}

#[test]
#[should_panic(expected = "an empty disk in its place needs no operator")]
fn known_issue_732_read_only_keystores_give_moved_keys_to_a_containers_empty_disk() {
    let (desk, _) = Desk::used();
    let signs = || desk.while_read_only("keystores", || desk.signs_on("in-container"));
    desk.run("keys export-history out.json");
    desk.run("keys import-history out.json --data-dir new");
    desk.rename("new", "in-container");
    assert!(signs());
    desk.rename("in-container", "new");
    desk.run("keys import-history out.json --data-dir new");
    assert!(signs(), "an empty disk in its place needs no operator");
}

#[test]
fn a_moved_service_with_read_only_keystores_does_not_warn_that_its_history_is_at_risk() {
    let (desk, _) = Desk::used();
    desk.run("keys export-history out.json");
    desk.run("keys import-history out.json --data-dir new");
    desk.rename("new", "service");
    let (log, api, listen) = (desk.dir.path().join("log"), free_address(), free_address());
    let said = desk.while_read_only("keystores", || {
        let mut node =
            desk.command(&format!("node {STORED} --data-dir service --api {api} --listen {listen}"));
        let mut node = node.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
        let has_run = |it: &String| {
            it.split_once("opened the keystores")
                .is_some_and(|(_, rest)| rest.matches("slot ended").count() > 1)
        };
        let said = wait_for("a whole slot", || fs::read_to_string(&log).ok().filter(has_run));
        node.kill().and_then(|()| node.wait()).unwrap();
        said
    });
    assert!(!said.contains("imported history may be only"), "{said}");
}

#[test]
fn another_clients_history_brings_back_no_key_of_which_it_only_repeats_our_entry() {
    let (desk, elsewhere) = Desk::used();
    let theirs = desk.new_key("keystores");
    desk.run("keys export-history out.json");
    for epochs in [1, 9] {
        let mut history = desk.json("out.json");
        let entry = history["data"].as_array_mut().unwrap().iter_mut().find(|it| it["pubkey"] == theirs);
        let target = &mut entry.unwrap()["signed_attestations"][0]["target_epoch"];
        *target = json!((target.as_str().unwrap().parse::<u64>().unwrap() + epochs).to_string());
        desk.write("theirs.json", history.to_string());
        desk.age();
        refuses(&mut desk.command("keys import-history theirs.json"), &[&elsewhere]);
    }
    assert_eq!(desk.signing(STORED), 0);
    let mut part = desk.json("out.json");
    part["data"].as_array_mut().unwrap().retain(|it| it["pubkey"] == theirs);
    desk.write("part.json", part.to_string());
    desk.run("keys import-history part.json");
    assert_eq!(desk.signing(STORED), 1);
}

#[test]
fn a_stopped_key_does_not_come_along_from_the_signer_that_it_first_came_from() {
    for is_deleted in [true, false] {
        let ((desk, key), there) = (Desk::used(), "--keystores new --data-dir new-data");
        desk.run("keys export-history out.json");
        desk.run(&import("keystores", "new"));
        desk.run(&format!("keys import-history out.json {there}"));
        desk.age();
        match is_deleted {
            true => desk.rename(&format!("new/{key}.json"), &format!("new/{key}.json.deleted")),
            false => drop(desk.run(&format!("keys export-history on.json {there}"))),
        }
        desk.age();
        desk.run("keys export-history backup.json");
        refuses(&mut desk.command("keys import-history backup.json"), &[&key]);
        desk.new_key("fresh");
        refuses(&mut desk.command(&import("keystores fresh", "new")), &[&key, "alone"]);
    }
}

#[test]
fn a_key_whose_keystore_was_removed_stays_retired_when_the_others_come_back() {
    let (desk, gone) = Desk::used();
    desk.new_key("keystores");
    desk.run(&import("keystores", "originals"));
    desk.run("keys export-history out.json");
    desk.rename(&format!("keystores/{gone}.json"), "removed.json");
    desk.run("keys import-history out.json");
    desk.age();
    desk.run("keys export-history backup.json");
    desk.run("keys import-history backup.json");
    refuses(&mut desk.command(&import("originals", "keystores")), &[&gone, "alone"]);
    assert_eq!(desk.signing(STORED), 1);
    desk.run(&import("removed.json", "keystores"));
    assert_eq!(desk.signing(STORED), 2);
}

#[test]
fn keystores_that_are_restored_to_before_their_export_stay_retired_on_its_data_folder() {
    for way_back in ["keys import-history out.json".into(), import("keystores", "keystores")] {
        let (desk, _) = Desk::used();
        let backup = fs::read(desk.dir.path().join("keystores/sealcast-history")).unwrap();
        desk.run("keys export-history out.json");
        desk.write("keystores/sealcast-history", backup);
        assert_eq!(desk.signing(STORED), 0);
        desk.run(&way_back);
        assert_eq!(desk.signing(STORED), 1);
    }
}

#[test]
fn a_deleted_keys_restored_keystore_neither_moves_on_nor_comes_back_with_the_others() {
    let (desk, deleted) = Desk::used();
    let (live, keystore) = (desk.new_key("keystores"), format!("keystores/{deleted}.json"));
    desk.write(&format!("{keystore}.deleted"), fs::read(desk.dir.path().join(&keystore)).unwrap());
    assert_eq!(desk.signing(STORED), 2, "so an earlier release left a key that it had taken back");
    desk.write(&format!("keystores/sealcast-gone-{deleted}"), format!("{deleted}.json.deleted"));
    assert_eq!(desk.run(&import("keystores", "next")).trim(), live);
    let both = import(&format!("{keystore} keystores/{live}.json"), "keystores");
    refuses(&mut desk.command(&both), &[&deleted, "alone"]);
    assert_eq!(desk.signing(STORED), 1);
    desk.run(&import(&keystore, "keystores"));
    assert_eq!(desk.signing(STORED), 2);
}

#[test]
fn exported_keys_that_are_imported_into_a_wiped_folder_come_back_unless_others_come_too() {
    for (from, signing) in [("originals", 2), ("originals fresh", 1)] {
        let (desk, _) = Desk::used();
        ["keystores", "fresh"].into_iter().for_each(|folder| drop(desk.new_key(folder)));
        desk.run(&import("keystores", "originals"));
        desk.run("keys export-history out.json");
        desk.rename("keystores", "wiped");
        desk.run(&import(from, "keystores"));
        assert_eq!(desk.signing(STORED), signing);
    }
}

#[test]
fn a_start_on_the_folder_that_restored_keystores_have_left_does_not_bar_them_from_the_next() {
    let (desk, _) = Desk::used();
    let backup = fs::read(desk.dir.path().join("keystores/sealcast-history")).unwrap();
    desk.run("keys export-history out.json");
    desk.run("keys import-history out.json --data-dir new");
    desk.write("keystores/sealcast-history", backup);
    assert_eq!([desk.signing(STORED), desk.signing(STORED)], [0, 0]);
    assert_eq!(desk.signing(&format!("{STORED} --data-dir new")), 1);
}

#[test]
fn a_history_that_is_imported_without_the_keystores_leaves_their_keys_retired_on_the_data_folder() {
    let (desk, _) = Desk::used();
    let backup = fs::read(desk.dir.path().join("keystores/sealcast-history")).unwrap();
    desk.run("keys export-history out.json");
    desk.rename("keystores", "away");
    desk.run("keys import-history out.json");
    desk.rename("away", "keystores");
    desk.write("keystores/sealcast-history", backup);
    assert_eq!(desk.signing(STORED), 0);
}
