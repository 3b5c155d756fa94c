//! A second copy of a folder's keys, which opens at the cost of one keystore.
//!
//! It is no easier to break than the weakest keystore in it. It has EIP-2335's cipher and its scrypt at the standard's
//! cost, and holds no key whose own keystore costs more. Its password is all of theirs, joined. The keystores
//! stay the authority: a key is taken from here only for a keystore that is in the folder, unchanged.
//!
//! Where each key has its own password, one that is gone or changed locks that copy. So the keys are also laid out in a grid,
//! and each row and column is a *spare* copy, under its own keys' passwords. A key is then lost to the cache only if both
//! its row and its column are locked, and a change to one key costs only two spares.

use std::path::Path;

use anyhow::Context;
use bls::{KeySum, PublicKey, SecretKey};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use types::{Hash256, PublicKeyBytes};
use zeroize::Zeroizing;

use super::files;
use super::passwords::Passwords;
use super::unlock::{Key, stretch_each};
use crate::keystore::{Crypto, Keystore, Stretch};

/// The cache's name inside the signer's folder.
pub const CACHE_FILE: &str = "key-cache.json";

/// The grid's rows, and its columns. Each spare costs as much to open as a keystore, so a few keys get none.
const SIDE: usize = 8;
const SPARES: usize = 2 * SIDE;

type Entry<'a> = (&'a Keystore, &'a Key);

#[derive(Serialize, Deserialize)]
struct File {
    #[serde(flatten)]
    whole: Part,
    /// The rows and then the columns. Earlier releases pass over them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    spares: Vec<Option<Part>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Part {
    /// Each secret's public key, and the fingerprint of its keystore.
    keystores: Vec<(PublicKeyBytes, Hash256)>,
    /// The secrets, in that order, and then their public keys as they lie in memory. Earlier releases wrote only the first.
    crypto: Crypto,
}

#[derive(Default)]
pub(super) struct Cached {
    /// By their keystores' fingerprints.
    pub(super) keys: FxHashMap<Hash256, Key>,
    /// Whether a new file would open faster, now or once a password has gone. To work out thousands of public keys takes
    /// longer than all the rest.
    pub(super) was_slow: bool,
}

fn file_at(path: &Path) -> Option<File> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

fn needs_spares(passwords: &Passwords, keys: usize) -> bool {
    matches!(passwords, Passwords::Folder(_)) && keys > SPARES
}

/// None if the file is missing, damaged or under other passwords.
pub(super) fn read(path: &Path, passwords: &Passwords) -> Option<Cached> {
    let File { whole, spares } = file_at(path)?;
    if let Some(mut cached) = open(&whole, passwords) {
        cached.was_slow |= spares.is_empty() && needs_spares(passwords, cached.keys.len());
        return Some(cached);
    }
    let mut keys = FxHashMap::default();
    for rows_or_columns in spares.chunks(SIDE) {
        let has_more = |part: &&Part| part.keystores.iter().any(|(_, it)| !keys.contains_key(it));
        let wanted = Vec::from_iter(rows_or_columns.iter().flatten().filter(has_more));
        keys.extend(stretch_each(&wanted, |part| open(part, passwords)).flatten().flat_map(|it| it.keys));
    }
    (!keys.is_empty()).then_some(Cached { keys, was_slow: true })
}

fn open(part: &Part, passwords: &Passwords) -> Option<Cached> {
    let password = passwords.joined(part.keystores.iter().map(|(public, _)| public)).ok()?;
    let contents = part.crypto.open(&password).ok()?;
    let (secrets, publics) = contents.split_at_checked(32 * part.keystores.len())?;
    let secrets = secrets.as_chunks().0.iter().map(|it| SecretKey::from_bytes(it).ok());
    let secrets: Vec<_> = secrets.collect::<Option<_>>()?;
    let kept = Vec::from_iter(publics.chunks_exact(size_of::<PublicKey>()).map(bytemuck::pod_read_unaligned));
    let was_slow = !belong_together(&secrets, &kept);
    let publics = if was_slow { secrets.iter().map(SecretKey::public_key).collect() } else { kept };
    let keys = secrets.iter().zip(publics).map(|(secret, public)| Key::new(secret.clone(), public));
    let entry = |(&(name, fingerprint), key): (_, Key)| (key.name() == name).then_some((fingerprint, key));
    Some(Cached { keys: part.keystores.iter().zip(keys).map(entry).collect::<Option<_>>()?, was_slow })
}

/// The checksum shows that both lists are as they were written. Their sums show that no key was spoilt before that.
fn belong_together(secrets: &[SecretKey], publics: &[PublicKey]) -> bool {
    secrets.len() == publics.len()
        && SecretKey::sum(secrets).is_some_and(|sum| KeySum::from(&sum.public_key()) == KeySum::of(publics))
}

/// Whether this keystore's key may be cached.
pub(super) fn takes(keystore: &Keystore) -> bool {
    keystore.public_key().is_some() && !keystore.is_stronger_than_standard()
}

/// Replaces the cache with one of exactly these keys.
pub(super) fn write(path: &Path, passwords: &Passwords, keys: &[Entry<'_>]) -> anyhow::Result<()> {
    let (mut lists, mut old) = (vec![keys.to_vec()], Vec::new());
    if needs_spares(passwords, keys.len()) {
        old = file_at(path).map(|it| it.spares).unwrap_or_default();
        lists.extend(rows_and_columns(keys, &old));
    }
    let part_for = |list: &Vec<Entry<'_>>| {
        let keystores =
            Vec::from_iter(list.iter().map(|(keystore, key)| (key.name(), keystore.fingerprint())));
        match old.iter().flatten().find(|it| it.keystores == keystores) {
            Some(unchanged) => Ok(Some(unchanged.clone())),
            None if list.is_empty() => Ok(None),
            None => lock(list, passwords).map(|crypto| Some(Part { keystores, crypto })),
        }
    };
    let mut spares = stretch_each(&lists, part_for).collect::<anyhow::Result<Vec<_>>>()?;
    let whole = spares.remove(0).context("there are no keys")?;
    Ok(files::replace(path, &serde_json::to_vec(&File { whole, spares })?)?)
}

fn lock(keys: &[Entry<'_>], passwords: &Passwords) -> anyhow::Result<Crypto> {
    let password = passwords.joined(Vec::from_iter(keys.iter().map(|(_, key)| key.name())).iter())?;
    let mut contents = Zeroizing::new(Vec::with_capacity((32 + size_of::<PublicKey>()) * keys.len()));
    keys.iter().for_each(|(_, key)| contents.extend_from_slice(&key.secret().to_bytes()[..]));
    keys.iter().for_each(|(_, key)| contents.extend_from_slice(bytemuck::bytes_of(key.public())));
    Ok(Crypto::lock(&contents, &password, Stretch::Scrypt))
}

/// A key keeps its cell from the `old` spares. A new one gets the emptiest, as near to the first corner as can be.
fn rows_and_columns<'a>(keys: &[Entry<'a>], old: &[Option<Part>]) -> Vec<Vec<Entry<'a>>> {
    let mut cells = FxHashMap::<PublicKeyBytes, [usize; 2]>::default();
    for (line, part) in (0..SPARES).zip(old) {
        for (key, _) in part.iter().flat_map(|it| &it.keystores) {
            cells.entry(*key).or_default()[line / SIDE] = line % SIDE;
        }
    }
    let mut keys = keys.to_vec();
    keys.sort_by_cached_key(|(_, key)| key.name().0);
    let mut counts = [[0; SIDE]; SIDE];
    keys.iter()
        .filter_map(|(_, key)| cells.get(&key.name()))
        .for_each(|&[row, column]| counts[row][column] += 1);
    let mut lines = vec![Vec::new(); SPARES];
    for entry in keys {
        let [row, column] = *cells.entry(entry.1.name()).or_insert_with(|| {
            let all = (0..SIDE * SIDE).map(|cell| [cell / SIDE, cell % SIDE]);
            let [row, column] =
                all.min_by_key(|&[row, column]| (counts[row][column], row.max(column))).unwrap_or_default();
            counts[row][column] += 1;
            [row, column]
        });
        lines[row].push(entry);
        lines[SIDE + column].push(entry);
    }
    lines
}
