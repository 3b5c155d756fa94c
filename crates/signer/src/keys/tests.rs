//! A folder of keystores and its cache, over several starts.

use std::fs;
use std::path::PathBuf;

use bls::SecretKey;
use serde_json::{Value, json};
use tempfile::TempDir;
use types::PublicKeyBytes;

use super::passwords::Passwords;
use super::*;
use crate::keystore::{Crypto, Keystore, Password, Stretch};

struct Dispatcher {
    dir: TempDir,
    own_passwords: bool,
}

fn public(index: u32) -> PublicKeyBytes {
    SecretKey::interop(index).public_key().into()
}

fn keystore(index: u32, password: &str) -> String {
    json!(Keystore::encrypt(&SecretKey::interop(index), &Password::new(password), Stretch::Pbkdf2))
        .to_string()
}

impl Dispatcher {
    /// With keys 0 to 5.
    fn new(own_passwords: bool) -> Self {
        let dispatcher = Dispatcher { dir: TempDir::new().unwrap(), own_passwords };
        fs::create_dir(dispatcher.path("keystores")).unwrap();
        match own_passwords {
            true => fs::create_dir(dispatcher.path("passwords")).unwrap(),
            false => fs::write(dispatcher.path("passwords"), "ours").unwrap(),
        }
        (0..6).for_each(|index| dispatcher.put(index));
        dispatcher
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn put(&self, index: u32) {
        let password = if self.own_passwords { format!("own {index}") } else { "ours".into() };
        fs::write(self.path(&format!("keystores/{index}.json")), keystore(index, &password)).unwrap();
        if self.own_passwords {
            fs::write(self.path(&format!("passwords/{}", public(index))), password).unwrap();
        }
    }

    fn open(&self, keeps_cache: bool) -> Result<Folder, KeyError> {
        Folder::open(&self.path("keystores"), &self.path("passwords"), self.path(CACHE_FILE), keeps_cache)
    }

    fn cache(&self) -> Value {
        serde_json::from_slice(&fs::read(self.path(CACHE_FILE)).unwrap()).unwrap()
    }

    /// The keys that the cache names.
    fn cached(&self) -> Vec<u32> {
        let text = self.cache()["keystores"].to_string();
        (0..9).filter(|index| text.contains(&public(*index).to_string())).collect()
    }
}

fn held(folder: &Folder) -> Vec<u32> {
    (0..9).filter(|index| folder.opened().iter().any(|it| it.key.name() == public(*index))).collect()
}

#[test]
fn the_keystores_and_not_the_cache_say_which_keys_there_are() {
    let dispatcher = Dispatcher::new(false);
    assert_eq!(dispatcher.open(true).unwrap().from_cache, 0);
    let first = dispatcher.cache();
    assert_eq!(first["crypto"]["kdf"]["params"]["n"], 1 << 18);
    assert_eq!((dispatcher.open(true).unwrap().from_cache, dispatcher.cache()), (6, first));

    // One goes, one comes, and one is encrypted anew.
    fs::remove_file(dispatcher.path("keystores/0.json")).unwrap();
    [6, 1].into_iter().for_each(|index| dispatcher.put(index));
    let folder = dispatcher.open(true).unwrap();
    assert_eq!((held(&folder), folder.from_cache), (vec![1, 2, 3, 4, 5, 6], 4));
    assert_eq!(dispatcher.cached(), held(&folder));

    fs::write(dispatcher.path("passwords"), "a guess").unwrap();
    assert!(dispatcher.open(true).is_err_and(|error| error.to_string().contains("password is wrong")));
    fs::write(dispatcher.path("passwords"), "ours").unwrap();
    assert_eq!(dispatcher.open(false).unwrap().from_cache, 0);
    assert!(!dispatcher.path(CACHE_FILE).exists());
}

#[test]
fn with_a_password_for_each_key_the_cache_needs_them_all_and_forgets_a_removed_key() {
    let dispatcher = Dispatcher::new(true);
    let mut folder = dispatcher.open(true).unwrap();
    let newcomer = folder.opener()(&keystore(6, "theirs"), Password::new("theirs")).unwrap();
    folder.add(newcomer, &mut Additions::default()).unwrap();
    assert!(matches!(folder.remove(&[public(0), public(8)])[..], [Ok(true), Ok(false)]));
    assert_eq!(dispatcher.cached(), [1, 2, 3, 4, 5, 6]);
    assert!(!dispatcher.path(&format!("passwords/{}", public(0))).exists());
    assert_eq!(dispatcher.open(true).unwrap().from_cache, 6);

    fs::write(dispatcher.path(&format!("passwords/{}", public(3))), "a guess").unwrap();
    assert!(
        cache::read(&dispatcher.path(CACHE_FILE), &Passwords::at(&dispatcher.path("passwords")).unwrap())
            .is_none()
    );
}

#[test]
fn the_cache_lets_no_password_open_a_key_that_does_not_open_its_keystore() {
    let dispatcher = Dispatcher::new(true);
    let folder = dispatcher.open(true).unwrap();
    fs::write(dispatcher.path(&format!("passwords/{}", public(2))), "another").unwrap();
    folder.refresh_cache();
    assert!(dispatcher.open(true).is_err(), "a start hides that the keystore no longer opens");
}

#[test]
fn a_damaged_cache_gives_no_wrong_key() {
    let dispatcher = Dispatcher::new(false);
    dispatcher.open(true).unwrap();
    // The standard's checksum does not cover this.
    let mut damaged = dispatcher.cache();
    damaged["crypto"]["cipher"]["params"]["iv"] = json!("00".repeat(16));
    fs::write(dispatcher.path(CACHE_FILE), damaged.to_string()).unwrap();
    let folder = dispatcher.open(true).unwrap();
    assert_eq!((held(&folder), folder.from_cache), (vec![0, 1, 2, 3, 4, 5], 0));
}

#[test]
fn a_cache_with_no_public_keys_or_spoilt_ones_still_opens_and_is_written_anew() {
    let (dispatcher, password) = (Dispatcher::new(false), Password::new("ours"));
    dispatcher.open(true).unwrap();
    let (path, passwords) = (dispatcher.path(CACHE_FILE), Passwords::Shared(password.clone()));
    let is_slow = || cache::read(&path, &passwords).unwrap().was_slow;
    let crypto: Crypto = serde_json::from_value(dispatcher.cache()["crypto"].take()).unwrap();
    let contents = crypto.open(&password).unwrap();
    let flipped = |at: usize| Vec::from_iter((0..).zip(&*contents).map(|(nth, it)| it ^ u8::from(nth == at)));
    // As an earlier release wrote it; with a public key spoilt; and with a secret spoilt.
    for (contents, from_cache) in
        [(contents[..6 * 32].into(), 6), (flipped(6 * 32 + 50), 6), (flipped(31), 0)]
    {
        let mut file = dispatcher.cache();
        file["crypto"] = json!(Crypto::lock(&contents, &password, Stretch::Pbkdf2));
        fs::write(&path, file.to_string()).unwrap();
        let folder = dispatcher.open(true).unwrap();
        assert_eq!(
            (held(&folder), folder.from_cache, is_slow()),
            (vec![0, 1, 2, 3, 4, 5], from_cache, false)
        );
        assert!(folder.opened().iter().all(|it| it.key.secret().public_key() == *it.key.public()));
    }
}

#[test]
fn a_keystore_that_costs_more_than_the_cache_is_left_out_of_it() {
    let mut file: Value = serde_json::from_str(&keystore(0, "ours")).unwrap();
    let takes = |file: &Value| cache::takes(&Keystore::parse(file.to_string().as_bytes()).unwrap());
    let scrypt = |n: u64, p: u32| json!({"function": "scrypt", "params": {"dklen": 32, "n": n, "r": 8, "p": p, "salt": ""}, "message": ""});
    assert!(takes(&file));
    file["crypto"]["kdf"]["params"]["c"] = json!(1 << 19);
    assert!(!takes(&file));
    for (kdf, is_taken) in
        [(scrypt(1 << 18, 1), true), (scrypt(1 << 19, 1), false), (scrypt(1 << 18, 2), false)]
    {
        file["crypto"]["kdf"] = kdf;
        assert_eq!(takes(&file), is_taken);
    }
}

#[test]
fn a_removed_key_is_set_aside_with_its_password_and_never_over_another() {
    let dispatcher = Dispatcher::new(true);
    fs::write(dispatcher.path("keystores/0.json.deleted"), "an earlier one").unwrap();
    assert!(matches!(dispatcher.open(false).unwrap().remove(&[public(0)])[..], [Ok(true)]));
    assert_eq!(keystores_in(&dispatcher.path("keystores")).unwrap().len(), 5);
    assert_eq!(Foreign::find(&[dispatcher.path("keystores")], None).unwrap().found.keystores.len(), 5);
    let password = Password::read(&dispatcher.path(&format!("passwords/{}.deleted", public(0)))).unwrap();
    let kept = read_keystore(&dispatcher.path("keystores/0.json.deleted-2")).unwrap();
    assert_eq!(public(0), kept.decrypt(&password).unwrap().public_key().into());
    assert_eq!(fs::read(dispatcher.path("keystores/0.json.deleted")).unwrap(), b"an earlier one");
}

#[test]
fn a_start_passes_over_what_is_no_keystore_and_stops_at_a_broken_one() {
    let dir = TempDir::new().unwrap();
    let write = |name: &str, content: &str| fs::write(dir.path().join(name), content).unwrap();
    write("deposit-key.json", &keystore(0, "ours"));
    write("deposit_data.json", "[]");
    write("._deposit-key.json", "\0\u{5}Mac OS X");
    write("slashing_protection.json", r#"{"metadata": {}, "data": []}"#);
    fs::create_dir(dir.path().join("old")).unwrap();
    write("old/1.json", &keystore(1, "ours"));
    let found = find_own(dir.path()).unwrap();
    assert_eq!((found.keystores.len(), found.passed_over.len()), (1, 4));
    for broken in ["", "{\"crypto\": {", r#"{"cryptp": {}, "uuid": "", "version": 4}"#] {
        write("2.json", broken);
        assert!(keystores_in(dir.path()).is_err_and(|error| error.to_string().contains("2.json")));
    }
}

#[test]
fn a_key_that_comes_again_under_another_password_leaves_its_first_keystore_readable() {
    let dispatcher = Dispatcher::new(true);
    let mut folder = dispatcher.open(false).unwrap();
    // One was there at the start, and one has been copied in since.
    dispatcher.put(6);
    for index in [0, 6] {
        let newcomer = folder.opener()(&keystore(index, "theirs"), Password::new("theirs")).unwrap();
        folder.add(newcomer, &mut Additions::default()).unwrap();
    }
    assert_eq!(held(&dispatcher.open(false).unwrap()), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_removal_finds_a_keystore_that_states_no_key_and_the_draft_of_a_killed_command() {
    let dispatcher = Dispatcher::new(false);
    let mut folder = dispatcher.open(false).unwrap();
    let mut unnamed: Value = serde_json::from_str(&keystore(6, "ours")).unwrap();
    fs::write(dispatcher.path("keystores/.tmpAb12Cd"), unnamed.to_string()).unwrap();
    unnamed.as_object_mut().unwrap().remove("pubkey");
    fs::write(dispatcher.path("keystores/6.json"), unnamed.to_string()).unwrap();
    assert!(matches!(folder.remove(&[public(6)])[..], [Ok(true)]));
    assert_eq!(held(&dispatcher.open(false).unwrap()), [0, 1, 2, 3, 4, 5]);
    assert!(!dispatcher.path("keystores/.tmpAb12Cd").exists());
}

#[test]
fn keys_that_return_together_have_the_folder_read_once_and_their_copies_set_aside() {
    let dispatcher = Dispatcher::new(false);
    let (mut folder, mut additions) = (dispatcher.open(false).unwrap(), Additions::default());
    assert!(folder.remove(&[public(0), public(1)]).iter().all(Result::is_ok));
    dispatcher.put(1);
    let mut post = |index| {
        let newcomer = folder.opener()(&keystore(index, "ours"), Password::new("ours")).unwrap();
        folder.add(newcomer, &mut additions).unwrap();
    };
    post(0);
    // Only a second reading would find this one.
    fs::copy(dispatcher.path("keystores/1.json"), dispatcher.path("keystores/later.json")).unwrap();
    post(1);
    let is_there = |name: &str| dispatcher.path("keystores").join(name).exists();
    assert_eq!(["1.json", "later.json"].map(is_there), [false, true]);
}

/// Each copy has a salt of its own, and a start, `POST` or `DELETE` waits while its password is stretched.
#[test]
fn many_keys_with_their_own_passwords_are_cached_in_one_copy() {
    let dispatcher = Dispatcher::new(true);
    (6..18).for_each(|index| dispatcher.put(index));
    let copies = || dispatcher.cache().to_string().matches("\"salt\"").count();
    let mut folder = dispatcher.open(true).unwrap();
    assert_eq!(copies(), 1);
    assert!(matches!(folder.remove(&[public(0)])[..], [Ok(true)]));
    assert_eq!(copies(), 1);
    let written = dispatcher.cache();
    assert_eq!((dispatcher.open(true).unwrap().from_cache, dispatcher.cache()), (17, written));
}

#[test]
#[should_panic(expected = "the other keys are opened anew")]
fn known_issue_1353_a_password_that_is_gone_costs_the_cache_only_its_own_key() {
    let dispatcher = Dispatcher::new(true);
    dispatcher.open(true).unwrap();
    fs::remove_file(dispatcher.path("keystores/0.json")).unwrap();
    fs::remove_file(dispatcher.path(&format!("passwords/{}", public(0)))).unwrap();
    let folder = dispatcher.open(true).unwrap();
    assert_eq!(held(&folder), [1, 2, 3, 4, 5]);
    assert_eq!(folder.from_cache, 5, "the other keys are opened anew");
}
