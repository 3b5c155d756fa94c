//! Which keys a real node takes up, and what binds them, after exports and imports of history.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use super::Desk;
use crate::support::{forget_genesis, http, refuses, wait_for};
use crate::testnet::free_address;

pub(super) const STORED: &str = "--keystores keystores --password-file password";

impl Desk {
    /// Starts a node with these flags, and counts the keys that it signs with.
    pub(super) fn signing(&self, flags: &str) -> u32 {
        let api = free_address();
        let line = format!("node --api {api} --listen {} {flags}", free_address());
        let log = tempfile::NamedTempFile::new().unwrap();
        let mut node = self.command(&line).stderr(log.reopen().unwrap()).spawn().unwrap();
        let count = wait_for("the keys", || {
            assert_eq!(node.try_wait().unwrap(), None, "it does not start: {line}");
            // By then the record knows the keys.
            fs::read_to_string(&log).ok().filter(|it| it.contains("signer started"))?;
            let page = http().get(format!("http://{api}/metrics")).send().ok()?.text().ok()?;
            page.lines()
                .find_map(|it| it.strip_prefix("sealcast_signer_keys{state=\"signing\"} ")?.parse().ok())
        });
        node.kill().and_then(|()| node.wait()).unwrap();
        // Time passes here by edits of the genesis.
        forget_genesis(self.dir.path());
        count
    }

    pub(super) fn rename(&self, from: &str, to: &str) {
        fs::rename(self.dir.path().join(from), self.dir.path().join(to)).unwrap();
    }

    pub(super) fn json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.dir.path().join(name)).unwrap()).unwrap()
    }

    /// Writes `in.json`, with a vote of `key` for epoch 9000.
    pub(super) fn write_history(&self, key: &str) {
        let root =
            chain::Network::load(&self.dir.path().join("network.toml")).unwrap().spec.genesis_validators_root;
        let votes = json!([{"source_epoch": "3", "target_epoch": "9000"}]);
        let history = json!({
            "metadata": {"interchange_format_version": "5", "genesis_validators_root": root},
            "data": [{"pubkey": key, "signed_blocks": [], "signed_attestations": votes}],
        });
        self.write("in.json", history.to_string());
    }

    pub(super) fn signs_on(&self, data_dir: &str) -> bool {
        self.signing(&format!("{STORED} --data-dir {data_dir}")) > 0
    }

    /// As if 100 s had passed.
    pub(super) fn age(&self) {
        let file = self.dir.path().join("network.toml");
        let mut network = chain::Network::load(&file).unwrap();
        network.spec.genesis_time -= 100;
        network.save(&file).unwrap();
    }

    /// With a key that came with `in.json`, and has left `data` with `out.json`.
    fn exported() -> Desk {
        let (desk, key) = Desk::new();
        (0..10).for_each(|_| desk.age());
        desk.write_history(&key);
        desk.run("keys import-history in.json");
        desk.run("keys export-history out.json");
        desk
    }
}

#[test]
fn moved_keys_sign_only_on_the_folder_that_got_their_history_whatever_its_path() {
    let desk = Desk::exported();
    let mut copy = Command::new("cp");
    assert!(copy.current_dir(&desk.dir).args(["-R", "data", "new"]).status().unwrap().success());
    desk.run("keys import-history out.json --data-dir new");
    desk.rename("data", "old");
    desk.rename("new", "mounted");
    assert_eq!(["old", "unnamed", "mounted"].map(|it| desk.signs_on(it)), [false, false, true]);
    desk.rename("mounted", "lost");
    assert!(desk.signs_on("new") && desk.signs_on("mounted"), "an empty disk in its place needs no operator");
    desk.rename("new", "empty");
    desk.rename("old", "new");
    assert!(!desk.signs_on("new"), "the folder that they left passes for the one whose path it has");
}

#[test]
fn a_backup_brings_back_only_the_keys_that_it_retired() {
    let desk = Desk::exported();
    desk.run("keys new --kdf pbkdf2 --password-file password");
    for night in ["first", "second"] {
        desk.age();
        desk.run(&format!("keys export-history {night}.json"));
        desk.run(&format!("keys import-history {night}.json"));
        assert_eq!(desk.signing(STORED), 1);
    }
    desk.run("keys import-history first.json");
    assert_eq!(desk.signing(STORED), 1);
    desk.run("keys import-history out.json");
    assert_eq!(desk.signing(STORED), 2);
}

#[test]
fn a_key_that_left_earlier_does_not_move_on_with_the_others() {
    let desk = Desk::exported();
    desk.run("keys new --kdf pbkdf2 --password-file password");
    let copied_to = |to| {
        desk.run(&format!("keys import keystores --keystores {to} --password-file password")).lines().count()
    };
    assert_eq!(copied_to("before"), 1);
    desk.age();
    desk.run("keys export-history again.json");
    desk.run("keys import-history again.json --data-dir new");
    assert_eq!((desk.signing(&format!("{STORED} --data-dir new")), copied_to("after")), (1, 1));
}

#[test]
fn an_older_history_with_the_same_target_brings_no_key_back_and_a_later_one_needs_no_block() {
    let desk = Desk::exported();
    desk.run("keys import-history in.json");
    assert!(!desk.signs_on("data"));
    desk.write("later.json", desk.json("in.json").to_string().replace("\"9000\"", "\"9001\""));
    desk.run("keys import-history later.json");
    assert!(desk.signs_on("data"));
}

/// That release parses each `.json` file but the deposit tool's, and stops at the first that is no keystore.
#[test]
fn release_0_1_0_cannot_open_a_folder_with_retired_keys() {
    let desk = Desk::exported();
    let files = desk.dir.path().join("keystores").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut read = files.filter(|path| path.extension().is_some_and(|it| it == "json"));
    assert!(read.any(|path| signer::keys::read_keystore(&path).is_err()));
}

#[test]
fn history_that_is_imported_a_second_time_enters_the_new_record() {
    let (desk, key) = Desk::new();
    desk.write_history(&key);
    desk.run("keys import-history in.json");
    desk.run("keys import-history in.json --data-dir new");
    desk.rename("keystores/sealcast-history", "lost");
    desk.run("keys export-history out.json --data-dir new");
    assert_eq!(desk.json("out.json")["data"][0]["signed_attestations"][0]["target_epoch"], "9000");
}

#[test]
fn development_keys_stay_retired_when_their_data_folder_is_lost() {
    for (folder, flags) in [("keystores", "--interop-keys 0"), ("kept", "--interop-keys 0 --keystores kept")]
    {
        let (desk, _) = Desk::new();
        desk.rename("keystores", "unused");
        fs::create_dir(desk.dir.path().join(folder)).unwrap();
        desk.write_history(&types::PublicKeyBytes::from(bls::SecretKey::interop(0).public_key()).to_string());
        desk.run(&format!("keys import-history in.json --data-dir data --keystores {folder}"));
        desk.run(&format!("keys export-history out.json --keystores {folder}"));
        desk.rename("data", "lost");
        assert_eq!(desk.signing(flags), 0);
        desk.run(&format!("keys import-history out.json --data-dir data --keystores {folder}"));
        assert_eq!(desk.signing(flags), 1);
    }
}

#[test]
fn the_export_of_a_signer_that_no_longer_has_a_key_does_not_bring_it_back() {
    let desk = Desk::exported();
    let there = "--data-dir b --keystores b-keys";
    desk.run("keys new --kdf pbkdf2 --password-file password --keystores b-keys");
    desk.run(&format!("keys import-history out.json {there}"));
    desk.age();
    desk.run(&format!("keys export-history passing.json {there} --new-keystores"));
    refuses(&mut desk.command("keys import-history passing.json"), &["do not sign here"]);
    assert!(!desk.signs_on("data"));

    desk.run("keys import keystores --password-file password --keystores b-keys");
    desk.run(&format!("keys export-history last.json {there}"));
    desk.age();
    desk.run(&format!("keys export-history after.json {there}"));
    refuses(&mut desk.command("keys import-history after.json"), &["do not sign here"]);
    assert!(!desk.signs_on("data"));
    desk.run("keys import-history last.json");
    assert!(desk.signs_on("data"));
}

#[test]
fn another_clients_history_does_not_bring_back_a_key_that_stopped_there_long_before_the_others() {
    let (desk, key) = Desk::new();
    desk.age();
    assert!(desk.signs_on("data"));
    desk.write_history(&types::PublicKeyBytes([7; 48]).to_string());
    desk.run("keys import-history in.json");
    desk.run("keys export-history out.json");
    (0..10).for_each(|_| desk.age());
    let spec = chain::Network::load(&desk.dir.path().join("network.toml")).unwrap().spec;
    let now = spec.epoch_of(spec.slot_at(crate::support::unix_time()).unwrap());
    // It has the name of our own export, whose seals are still there.
    for (last, is_back) in [(now - 9, false), (now - 1, true)] {
        let mut history = desk.json("in.json");
        history["data"][0]["signed_attestations"][0]["target_epoch"] = json!(now.to_string());
        let votes = json!([{"source_epoch": "3", "target_epoch": last.to_string()}]);
        let entry = json!({"pubkey": key, "signed_blocks": [], "signed_attestations": votes});
        history["data"].as_array_mut().unwrap().push(entry);
        desk.write("out.json", history.to_string());
        let is_confirmed = desk.command("keys import-history out.json").output().unwrap().status.success();
        assert_eq!([is_confirmed, desk.signs_on("data")], [is_back; 2]);
    }
}

#[test]
fn an_export_that_was_given_other_keystores_retires_the_signers_own_too() {
    let (desk, key) = Desk::new();
    desk.write_history(&key);
    desk.run("keys import-history in.json");
    fs::create_dir(desk.dir.path().join("empty")).unwrap();
    for (file, back) in
        [("1.json", "import-history 1.json"), ("2.json", "import keystores --password-file password")]
    {
        desk.age();
        desk.run(&format!("keys export-history {file} --keystores empty --new-keystores"));
        assert!(!desk.signs_on("data"));
        desk.run(&format!("keys {back}"));
        assert!(desk.signs_on("data"), "{back}");
    }
    desk.run("keys import keystores --keystores copy --password-file password");
    assert_eq!(desk.signing("--keystores copy --password-file password"), 1, "an ended retirement is back");

    desk.run("keys export-history 3.json");
    desk.run("keys import-history 3.json --data-dir new");
    desk.age();
    desk.run("keys export-history 4.json --data-dir new --keystores empty --new-keystores");
    assert!(!desk.signs_on("new"));
}

#[test]
fn no_export_is_vouched_for_from_a_record_that_was_only_begun() {
    let (desk, key) = Desk::new();
    let root =
        chain::Network::load(&desk.dir.path().join("network.toml")).unwrap().spec.genesis_validators_root;
    let key = serde_json::from_value(json!(key)).unwrap();
    signer::Record::open(&desk.dir.path().join("data/signer"), root).unwrap().begin(&[key]).unwrap();
    refuses(&mut desk.command("keys export-history out.json --vouch"), &["holds no vote"]);
}

#[test]
fn no_export_is_vouched_for_from_a_record_that_0_1_0_only_imported_into() {
    let copy = crate::released::copy_of("0.1.0-import");
    fs::create_dir(copy.path().join("keystores")).unwrap();
    let mut export = crate::support::sealcast();
    refuses(
        export.current_dir(&copy).args(["keys", "export-history", "out.json", "--vouch", "--new-keystores"]),
        &["imported ones"],
    );
}

#[test]
fn the_time_is_confirmed_only_on_a_nodes_folder() {
    let desk = Desk::exported();
    refuses(&mut desk.command("keys confirm-time"), &["a signer's folder", "--data-dir"]);
    desk.signs_on("data");
    desk.run("keys confirm-time");
}

#[test]
fn the_time_is_confirmed_on_a_folder_that_a_signer_has_taken_over_only_while_a_node_shares_it() {
    let desk = Desk::exported();
    let start = |line: String| {
        let port = free_address();
        let process = desk.command(&format!("{line} {port}")).stderr(Stdio::null()).spawn().unwrap();
        wait_for("its start", || http().get(format!("http://{port}/metrics")).send().ok());
        process
    };
    let confirms = || desk.command("keys confirm-time").output().unwrap().status.success();
    let node = start(format!("node --listen {} --api", free_address()));
    wait_for("the node's files", || confirms().then_some(()));
    let signer = start(format!("signer {STORED} --node http://{} --metrics", free_address()));
    let before_each_stop = [node, signer].map(|mut process| {
        let is_confirmed = confirms();
        process.kill().and_then(|()| process.wait()).unwrap();
        is_confirmed
    });
    assert_eq!((before_each_stop, confirms()), ([true, false], false));
    desk.signs_on("data");
    assert!(confirms());
}

#[test]
fn an_export_under_a_slow_clock_covers_the_time_that_the_signer_was_told() {
    let desk = Desk::exported();
    let ahead = |seconds| crate::support::unix_time() + std::time::Duration::from_secs(seconds);
    node::known_time::confirm(&desk.dir.path().join("data"), ahead(3600)).unwrap();
    let mut export = crate::support::sealcast();
    export.current_dir(desk.dir.path()).args(["keys", "export-history", "late.json"]);
    crate::support::refuses(&mut export, &["behind", "known-time"]);

    let told = ahead(59);
    node::known_time::confirm(&desk.dir.path().join("data"), told).unwrap();
    desk.run("keys export-history late.json");
    let slot = chain::Network::load(&desk.dir.path().join("network.toml")).unwrap().spec.slot_at(told);
    let block = desk.json("late.json")["data"][0]["signed_blocks"][0]["slot"].as_str().unwrap().parse();
    assert!(Some(types::Slot(block.unwrap())) >= slot);
}

/// EIP-3076 has no place to say which keys its exporter still had.
#[test]
fn a_passing_history_brings_no_key_back_without_its_seals() {
    let (desk, there) = (Desk::exported(), "--data-dir b --keystores empty");
    fs::create_dir(desk.dir.path().join("empty")).unwrap();
    desk.run(&format!("keys import-history out.json {there}"));
    desk.age();
    desk.run(&format!("keys export-history passing.json {there} --new-keystores"));
    desk.rename("passing.json", "alone.json");
    refuses(&mut desk.command("keys import-history alone.json"), &["do not sign here"]);
    assert!(!desk.signs_on("data"), "the key is back");
}
