//! `sealcast keys`.

mod copies;
mod model;
mod retired;
mod returns;
mod stored;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::MutexGuard;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{exclusive, refuses, sealcast, unix_time, wait_for};

/// Holds the tests' lock, since deriving a key from a password would take a core from a running network.
pub(crate) struct Desk {
    pub(crate) dir: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Desk {
    /// With one key in `keystores`, and a network of that key alone.
    pub(crate) fn new() -> (Self, String) {
        let desk = Desk { _turn: exclusive(), dir: TempDir::new().unwrap() };
        desk.write("password", "open sesame\n");
        desk.write("other", "open barley\n");
        let key = desk.run("keys new --kdf pbkdf2 --password-file password");
        desk.run("keys deposits deposits.json --password-file password");
        desk.run("network new network.toml --deposits deposits.json");
        (desk, key.trim().into())
    }

    pub(crate) fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.dir.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = sealcast();
        command.current_dir(self.dir.path()).args(line.split(' '));
        command
    }

    pub(crate) fn run(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

#[test]
fn keys_are_made_private_and_imported_under_another_password() {
    let (desk, key) = Desk::new();
    let file = desk.dir.path().join(format!("keystores/{key}.json"));
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(desk.run("keys list --network network.toml"), format!("{key} validator 0\n"));

    desk.run("keys import keystores --keystores moved --password-file other --old-password-file password");
    desk.run("keys deposits again.json --keystores moved --password-file other");
    let read = |name| fs::read(desk.dir.path().join(name)).unwrap();
    assert_eq!(read("again.json"), read("deposits.json"));
    assert!(desk.run("keys import keystores --password-file password").contains("already"));
}

#[test]
fn bad_keystores_and_passwords_are_named_and_never_quoted() {
    let (desk, key) = Desk::new();
    desk.write("empty", "\n");
    for (line, words) in [
        ("keys new --password-file other", ["other", "password is wrong"]),
        ("keys new --password-file empty", ["empty", "is empty"]),
        ("keys new --password-file missing", ["missing", "password file"]),
        ("keys import password --password-file password", ["password", "not an EIP-2335 keystore"]),
        ("keys import keystores --keystores moved --password-file other", [&key, "password is wrong"]),
        ("keys deposits deposits.json --password-file password", ["deposits.json", "exists already"]),
        ("signer --keystores keystores --password-file other", [&key, "password is wrong"]),
        ("node --api 127.0.0.1:0 --keystores keystores", ["keystores", "--password-file"]),
    ] {
        let message = refuses(&mut desk.command(line), &words);
        assert!(!message.contains("sesame") && !message.contains("barley"), "{message}");
    }
    assert_eq!(desk.run("keys list"), format!("{key}\n"));
    assert!(!desk.dir.path().join("moved").exists());
}

#[test]
fn history_goes_in_and_comes_out_as_its_highest_marks() {
    let (desk, key) = Desk::new();
    let root =
        chain::Network::load(&desk.dir.path().join("network.toml")).unwrap().spec.genesis_validators_root;
    let history = |root: types::Hash256, votes: Value| {
        json!({
            "metadata": {"interchange_format_version": "5", "genesis_validators_root": root},
            "data": [{"pubkey": key, "signed_blocks": [{"slot": "9"}], "signed_attestations": votes}],
        })
    };
    let vote = |source: &str, target: &str| json!({"source_epoch": source, "target_epoch": target});
    refuses(&mut desk.command("keys export-history out.json"), &["no signing record"]);
    desk.write("in.json", history(root, json!([vote("3", "4"), vote("1", "2")])).to_string());
    desk.run("keys import-history in.json");
    desk.write("in.json", history(!root, json!([vote("7", "8")])).to_string());
    refuses(&mut desk.command("keys import-history in.json"), &["in.json", "genesis_validators_root"]);
    refuses(&mut desk.command("keys import-history deposits.json"), &["deposits.json", "EIP-3076"]);

    desk.run("keys export-history out.json");
    let exported: Value =
        serde_json::from_slice(&fs::read(desk.dir.path().join("out.json")).unwrap()).unwrap();
    assert_eq!(exported, history(root, json!([vote("3", "4")])));
    assert!(desk.run("keys import-history out.json --data-dir elsewhere").contains("with seals"));
}

#[test]
fn an_export_covers_until_now_even_a_key_that_the_record_has_never_known() {
    let (desk, key) = Desk::new();
    let file = desk.dir.path().join("network.toml");
    let mut network = chain::Network::load(&file).unwrap();
    network.spec.genesis_time -= 4000;
    network.save(&file).unwrap();
    let folder = signer::record_dir(&desk.dir.path().join("data"));
    drop(signer::Record::open(&folder, network.spec.genesis_validators_root).unwrap());
    let epoch = network.spec.epoch_of(network.spec.slot_at(unix_time()).unwrap());

    refuses(&mut desk.command("keys export-history out.json --vouch"), &["holds no vote"]);
    desk.run("keys export-history out.json");
    let exported: Value =
        serde_json::from_slice(&fs::read(desk.dir.path().join("out.json")).unwrap()).unwrap();
    let target = exported["data"][0]["signed_attestations"][0]["target_epoch"].as_str().unwrap();
    assert!(exported["data"][0]["pubkey"] == key && target.parse::<u64>().unwrap() >= epoch, "{exported}");
}

#[test]
fn exported_keys_sign_in_no_data_folder_until_a_history_as_late_is_imported_into_it() {
    let (desk, key) = Desk::new();
    let path = |name: &str| desk.dir.path().join(name);
    let root = chain::Network::load(&path("network.toml")).unwrap().spec.genesis_validators_root;
    let kept = |folder| signer::keys::KeptHistory::read(&path(folder)).unwrap();
    let folder = |name| signer::keys::DataFolder::at(&path(name)).unwrap();
    let may_sign =
        || ["data", "new"].map(|data_dir| kept("keystores").retired(root, &folder(data_dir)).is_empty());
    for (name, target) in [("old.json", "4"), ("in.json", "9000")] {
        let metadata = json!({"interchange_format_version": "5", "genesis_validators_root": root});
        let votes = json!([{"source_epoch": "3", "target_epoch": target}]);
        let entry = json!({"pubkey": key, "signed_blocks": [], "signed_attestations": votes});
        desk.write(name, json!({"metadata": metadata, "data": [entry]}).to_string());
    }
    desk.run("keys import-history in.json");
    refuses(&mut desk.command("keys export-history out.json --vouch"), &["imported ones"]);
    refuses(&mut desk.command("keys export-history missing/out.json"), &["missing/out.json"]);
    assert_eq!(may_sign(), [true, true]);
    for (line, expected) in [
        ("keys export-history out.json", [false, false]),
        ("keys import-history old.json", [false, false]),
        ("keys import-history out.json --data-dir new", [false, true]),
        ("keys import-history out.json --data-dir ./data/", [true, true]),
        ("keys export-history again.json", [false, false]),
        ("keys import keystores --password-file password --keystores moved", [false, false]),
        ("keys import moved --password-file password", [true, true]),
        ("keys export-history first.json", [false, false]),
        ("keys import-history first.json --data-dir new", [false, true]),
        ("keys export-history second.json --data-dir new", [false, false]),
        ("keys import-history second.json --data-dir third", [false, false]),
        ("keys import-history second.json --data-dir data", [true, false]),
    ] {
        desk.run(line);
        assert_eq!(may_sign(), expected, "{line}");
    }
    assert!(kept("moved").floors(root) != signer::Floors::default(), "history did not go with the keys");
}

#[test]
fn an_export_that_could_leave_a_key_out_fails() {
    let (desk, key) = Desk::new();
    let path = |name: &str| desk.dir.path().join(name);
    let root = chain::Network::load(&path("network.toml")).unwrap().spec.genesis_validators_root;
    drop(signer::Record::open(&signer::record_dir(&path("data")), root).unwrap());
    refuses(&mut desk.command("keys export-history out.json --keystores mistyped"), &["mistyped"]);

    let file = format!("keystores/{key}.json");
    let mut keystore: Value = serde_json::from_slice(&fs::read(path(&file)).unwrap()).unwrap();
    keystore.as_object_mut().unwrap().remove("pubkey");
    desk.write(&file, keystore.to_string());
    refuses(&mut desk.command("keys export-history out.json"), &[&key, "states no public key"]);
    desk.run("keys import keystores --keystores named --password-file password");
    fs::remove_dir_all(path("keystores")).unwrap();
    refuses(&mut desk.command("keys export-history out.json"), &["knows no key", "--keystores"]);
    assert!(desk.run("keys export-history out.json --keystores named").contains("of 1 keys"));
}

#[test]
fn an_import_restores_keystores_that_are_damaged() {
    let (desk, _) = Desk::new();
    desk.run("keys new --kdf pbkdf2 --password-file password");
    desk.run("keys import keystores --keystores backup --password-file password");
    for (at, key) in desk.run("keys list").lines().enumerate() {
        let name = format!("keystores/{key}.json");
        let mut keystore: Value =
            serde_json::from_slice(&fs::read(desk.dir.path().join(&name)).unwrap()).unwrap();
        keystore["crypto"]["cipher"]["message"] = json!("00".repeat(32));
        desk.write(&name, keystore.to_string());
        desk.run("keys import backup --password-file password");
        assert!(
            desk.run(&format!("keys deposits {at}.json --password-file password")).contains("2 deposits")
        );
        assert!(desk.dir.path().join(name + ".unopened").exists());
    }
}

#[test]
fn an_export_fails_without_the_usual_folder_although_the_record_knows_some_keys() {
    let (desk, _) = Desk::new();
    let path = |name: &str| desk.dir.path().join(name);
    let root = chain::Network::load(&path("network.toml")).unwrap().spec.genesis_validators_root;
    drop(signer::Record::open(&signer::record_dir(&path("data")), root).unwrap());
    desk.run("keys export-history first.json");
    desk.run("keys import-history first.json");
    desk.run("keys new --kdf pbkdf2 --password-file password");
    fs::rename(path("keystores"), path("elsewhere")).unwrap();
    refuses(&mut desk.command("keys export-history out.json"), &["no folder keystores", "--keystores"]);
    assert!(desk.run("keys export-history out.json --keystores elsewhere").contains("of 2 keys"));
}

#[test]
fn an_import_names_its_record_and_begins_none_where_no_signer_is_set_up() {
    let (desk, _) = Desk::new();
    let path = |name: &str| desk.dir.path().canonicalize().unwrap().join(name);
    let root = chain::Network::load(&path("network.toml")).unwrap().spec.genesis_validators_root;
    let metadata = json!({"interchange_format_version": "5", "genesis_validators_root": root});
    desk.write("in.json", json!({"metadata": metadata, "data": []}).to_string());
    fs::rename(path("keystores"), path("moved")).unwrap();
    refuses(&mut desk.command("keys import-history in.json"), &["no signing record", "--data-dir"]);
    assert!(!path("data").exists());
    let said = desk.run("keys import-history in.json --data-dir data");
    assert!(said.contains(&format!("into a new record in {}", path("data").display())), "{said}");
    assert!(desk.run("keys import-history in.json").contains("into the record in"));
}

#[test]
fn a_network_file_can_be_edited_while_a_signer_uses_the_keystores_beside_it() {
    let (desk, _) = Desk::new();
    let _signers = signer::keys::KeystoresLock::take(desk.dir.path(), "data".as_ref()).unwrap();
    let peer = desk.run("identity new node.key");
    let line = format!("network add-node network.toml --address /ip4/127.0.0.1/udp/9 --peer-id {peer}");
    let mut edit = desk.command(line.trim()).spawn().unwrap();
    assert!(wait_for("the edit", || edit.try_wait().unwrap()).success());
}

#[test]
fn edits_of_a_network_file_that_come_at_once_are_all_kept() {
    let (desk, _) = Desk::new();
    let line = |at: u16| {
        let peer = desk.run(&format!("identity new {at}.key"));
        format!(
            "network add-node network.toml --before-start --address /ip4/127.0.0.1/udp/{at} --peer-id {peer}"
        )
    };
    let lines = Vec::from_iter((9000..9016).map(line));
    let edits = Vec::from_iter(lines.iter().map(|line| desk.command(line.trim()).spawn().unwrap()));
    edits.into_iter().for_each(|mut edit| assert!(edit.wait().unwrap().success()));
    let network = chain::Network::load(&desk.dir.path().join("network.toml")).unwrap();
    assert_eq!(network.roster.active().count(), lines.len());
}

#[test]
fn a_network_file_or_table_that_is_made_while_another_command_reads_its_deposits_is_not_replaced() {
    let (desk, _) = Desk::new();
    let path = |name: &str| desk.dir.path().join(name);
    assert!(Command::new("mkfifo").arg(path("pipe")).status().unwrap().success());
    for (line, table) in [("network new a.toml", "a.keys"), ("network table b.keys", "b.keys")] {
        let mut slow = desk.command(&format!("{line} --deposits pipe")).spawn().unwrap();
        let mut pipe = fs::File::create(path("pipe")).unwrap();
        desk.run(&format!("{line} --interop 4"));
        std::io::copy(&mut fs::File::open(path("deposits.json")).unwrap(), &mut pipe).unwrap();
        drop(pipe);
        assert_eq!(slow.wait().unwrap().code(), Some(2));
        assert_eq!(chain::KeyTable::open(&path(table)).unwrap().keys().len(), 4);
    }
    desk.run("network show a.toml");
}

#[test]
fn an_export_with_another_signers_keystores_is_refused_and_retires_nothing() {
    let (desk, _) = Desk::new();
    desk.run("keys new --kdf pbkdf2 --password-file password --keystores theirs");
    let spec = chain::Network::load(&desk.dir.path().join("network.toml")).unwrap().spec;
    let ours = signer::keys::keystores_in(&desk.dir.path().join("keystores")).unwrap()[0].1.public_key();
    let record = signer::Record::open(&desk.dir.path().join("data/signer"), spec.genesis_validators_root);
    record.unwrap().begin(ours.as_slice()).unwrap();

    refuses(&mut desk.command("keys export-history out.json --keystores theirs"), &["theirs has none"]);
    assert!(["out.json", "theirs/sealcast-history"].iter().all(|it| !desk.dir.path().join(it).exists()));
    desk.run("keys export-history out.json");
}
