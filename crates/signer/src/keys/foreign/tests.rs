//! Each client's folder, laid out as its source lays it out.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use bls::SecretKey;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::*;
use crate::keystore::{Crypto, Stretch};

struct Disk(TempDir);

fn public(index: u32) -> PublicKeyBytes {
    SecretKey::interop(index).public_key().into()
}

fn locked(secret: &[u8], password: &str) -> Value {
    json!({"crypto": Crypto::lock(secret, &Password::new(password), Stretch::Pbkdf2), "uuid": "", "version": 4})
}

impl Disk {
    fn new() -> Self {
        Disk(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, name: &str, content: impl ToString) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), content.to_string()).unwrap();
    }

    /// A key's keystore under the password `00INDEX`, and that in a file if one is named. `KEY` is its public key.
    fn put(&self, index: u32, keystore: &str, password_file: Option<&str>) {
        let (key, password) = (public(index).to_string(), format!("00{index}"));
        let file = Keystore::encrypt(&SecretKey::interop(index), &Password::new(&password), Stretch::Pbkdf2);
        self.write(&keystore.replace("KEY", &key), json!(file));
        password_file.inspect(|name| self.write(&name.replace("KEY", &key), password));
    }

    /// The keys, and what is said of all else.
    fn import(&self, from: &str, passwords: Option<&str>) -> Result<(Vec<u32>, String), KeyError> {
        let foreign = Foreign::find(&[self.path(from)], passwords.map(|it| self.path(it)).as_deref())?;
        let (keys, _) = foreign.open("ours.txt".as_ref(), &Passwords::Shared(Password::new("ours")))?;
        assert!(keys.iter().all(|it| it.keystore.is_none()), "one would be kept under another's password");
        let indices = (0..9).filter(|index| keys.iter().any(|it| it.key.name() == public(*index)));
        let said = foreign.found.passed_over.iter().map(|(path, why)| format!("{}: {why}\n", path.display()));
        Ok((indices.collect(), said.collect()))
    }
}

#[test]
fn passwords_are_found_where_each_client_keeps_them() {
    let disk = Disk::new();
    let layouts = [
        ("nimbus/validators/KEY/keystore.json", "nimbus/secrets/KEY"),
        ("lodestar/keystores/KEY/voting-keystore.json", "lodestar/secrets/KEY"),
        ("teku/key-manager/local/a.json", "teku/key-manager/local-passwords/a.txt"),
        ("teku/keys/lot/a.json", "teku/passwords/lot/a.txt"),
        ("charon/validator_keys/keystore-0.json", "charon/validator_keys/keystore-0.txt"),
        ("web3signer/KEY.json", "web3signer/KEY.password"),
        ("eth-docker/KEY/keystore-m_1.json", "eth-docker/secrets/KEY"),
        ("deposit-tool/keystore-m_1.json", "deposit-tool/password.txt"),
    ];
    (0..).zip(layouts).for_each(|(index, (keystore, password))| disk.put(index, keystore, Some(password)));
    assert_eq!(disk.import("", None).unwrap(), (Vec::from_iter(0..8), String::new()));
    assert_eq!(disk.import("nimbus/validators", None).unwrap().0, [0]);

    disk.write("charon/validator_keys/keystore-0.txt", "a guess");
    let error = disk.import("charon", None).unwrap_err().to_string();
    assert!(error.contains("keystore-0.txt, ours.txt") && !error.contains("a guess"), "{error}");
}

#[test]
fn what_only_looks_like_a_keystore_is_named_and_fails_nothing() {
    let disk = Disk::new();
    disk.put(0, "validators/KEY/keystore.json", Some("secrets/KEY"));
    disk.put(1, "cache/local_keystores.cache", Some("secrets/KEY"));
    disk.put(2, "validators/off/keystore.json", Some("secrets/KEY"));
    disk.write("validators/off/.disable", "");
    let seed = json!({"cipher": {"message": "00".repeat(64)}});
    let others = [
        ("validator_key_cache.json", json!({"crypto": {}, "uuids": []}), "it is a signer's key cache"),
        ("wallets/a/a", json!({"crypto": {}, "uuid": "a", "type": "hd", "version": 1}), "it is a wallet"),
        ("wallet", json!({"crypto": seed, "uuid": "a", "next_account": 1, "version": 4}), "it is a wallet"),
        ("UTC--2027", json!({"crypto": {}, "address": "", "version": 3}), "it is an account's"),
        ("network.json", json!({"crypto": {}, "pubkey": "0802122103", "version": 1}), "it is a node's"),
        ("cluster-definition.json", json!({"uuid": "a", "version": "v1.8.0"}), "it is not a keystore"),
        ("remote_keystore.json", json!({"pubkey": public(3), "remote": "", "version": 1}), "a remote signer"),
        ("keystore.json.lock", json!(1234), "it is a client's lock"),
    ];
    others.iter().for_each(|(name, content, _)| disk.write(name, content));
    let (keys, said) = disk.import("", None).unwrap();
    assert_eq!(keys, [0]);
    assert!(others.iter().all(|(name, _, why)| said.contains(&format!("{name}: {why}"))), "{said}");
    assert!(said.contains("off: Nimbus has it switched off") && said.contains(".cache: it is a"), "{said}");
}

#[test]
fn lighthouses_definitions_give_passwords_and_far_keystores_and_keep_out_what_is_switched_off() {
    let (disk, list) = (Disk::new(), "lighthouse/validators/validator_definitions.yml");
    disk.put(0, "lighthouse/validators/0/keystore-m_0.json", None);
    disk.put(1, "lighthouse/validators/1/voting-keystore.json", Some("lighthouse/hidden/one"));
    disk.put(2, "far/keystore.json", Some("far/two"));
    disk.put(3, "lighthouse/validators/3/voting-keystore.json", Some("lighthouse/secrets/KEY"));
    let far = disk.path("far").display().to_string();
    let local = |path: &str, password: &str| {
        format!("type: local_keystore\n  voting_keystore_path: {path}\n  voting_keystore_password{password}")
    };
    let entries = [
        local(r"C:\lighthouse\validators\0\keystore-m_0.json", ": 000"),
        local("/in/a/container/validators/1/voting-keystore.json", "_path: /in/a/container/hidden/one"),
        local(&format!("{far}/keystore.json"), &format!("_path: {far}/two")),
        local("3/voting-keystore.json", ": '003'"),
        local("/gone/voting-keystore.json", ": \"004\""),
        "type: web3signer\n  url: https://signer.example".into(),
    ];
    let entry =
        |(at, rest)| format!("- enabled: {}\n  voting_public_key: {}\n  {rest}\n", at != 3, public(at));
    disk.write(list, format!("---\n{}", String::from_iter((0..).zip(entries).map(entry))));
    for from in ["lighthouse", "lighthouse/validators", list] {
        let (keys, said) = disk.import(from, None).unwrap();
        assert_eq!(keys, [0, 1, 2], "{from}");
        for (index, why) in
            [(3, "Lighthouse has it switched off"), (4, "its keystore is not"), (5, "a remote")]
        {
            assert!(said.contains(&format!("{}: {why}", public(index))), "{said}");
        }
    }
    assert_eq!(disk.import("lighthouse/validators/3/voting-keystore.json", Some(list)).unwrap().0, [3]);

    disk.write(list, "- enabled: true\n  voting_public_key: hush\n");
    let error = disk.import("lighthouse", None).unwrap_err().to_string();
    assert!(error.contains("as Lighthouse writes it, at line") && !error.contains("hush"), "{error}");
}

#[test]
fn prysms_wallet_gives_all_its_keys() {
    let disk = Disk::new();
    let secrets = [0, 1, 2].map(|index| BASE64_STANDARD.encode(&SecretKey::interop(index).to_bytes()[..]));
    let wallet = locked(json!({"private_keys": secrets, "public_keys": []}).to_string().as_bytes(), "theirs");
    disk.write("wallet/direct/accounts/all-accounts.keystore.json", &wallet);
    disk.write("wallet/direct/keymanageropts.json", json!({"direct_eip_version": "EIP-2335"}));
    disk.write("theirs", "theirs\n");
    assert_eq!(disk.import("wallet", Some("theirs")).unwrap().0, [0, 1, 2]);
    let as_one = Keystore::parse(wallet.to_string().as_bytes()).unwrap().decrypt(&Password::new("theirs"));
    assert!(as_one.is_err_and(|error| error.to_string().contains("sealcast keys import")));
}
