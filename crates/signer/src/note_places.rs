//! Where the [notes of a last vote](crate::LastVote) are kept for a folder of keystores.
//!
//! They are of use only where they outlive the record. Keystores may be read-only, or be restored from a backup, so the notes go
//! both beside them and into a folder of their own. The keystores' path names that, so every command finds it without a flag.
//! Keystores that have moved find it among the [others](NotePlaces::others), by a list of all keys that have signed at its path.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use chain::disk::write_atomically;
use rustix::fs::{Access, access};
use types::PublicKeyBytes;
use xxhash_rust::xxh3::xxh3_128;

pub(crate) const LAST_VOTE_FILE: &str = ".sealcast-last-vote";
/// The last bytes of each key that has signed at a path, in order. A chance match only bars more.
const KEYS_FILE: &str = "keys";
type Tail = [u8; 8];
/// The systemd units make it. It is used only if it exists.
const OF_THE_SERVICE: &str = "/var/lib/sealcast-notes";

/// What to do if no place [will do](NotePlaces::can_outlive).
pub const NO_PLACE_FIX: &str =
    "install this release's systemd unit, or set XDG_STATE_HOME to a writable folder outside the data folder";

/// The folders for one signer's notes.
#[derive(Clone, Debug)]
pub struct NotePlaces {
    keystores: PathBuf,
    roots: Vec<PathBuf>,
    own: Vec<PathBuf>,
}

impl NotePlaces {
    /// On this machine, for this user.
    pub fn of(keystores: &Path) -> Self {
        let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        let service = Some(PathBuf::from(OF_THE_SERVICE)).filter(|it| it.is_dir());
        Self::under(keystores, service.into_iter().chain(state.map(|it| it.join("sealcast"))))
    }

    fn under(keystores: &Path, roots: impl IntoIterator<Item = PathBuf>) -> Self {
        // A link may come to lead to a new copy, and another command may name the same folder without the link.
        let given = std::path::absolute(keystores).map(|it| PathBuf::from_iter(it.components()));
        let keystores = resolved(keystores);
        let paths = BTreeSet::from_iter(given.iter().chain([&keystores]));
        let name = |path: &&PathBuf| format!("{:032x}", xxh3_128(path.as_os_str().as_encoded_bytes()));
        let roots = Vec::from_iter(roots.into_iter().map(|it| resolved(&it)));
        let own = roots.iter().flat_map(|root| paths.iter().map(|it| root.join(name(it)))).collect();
        Self { keystores, roots, own }
    }

    /// The keystores' folder first.
    pub fn all(&self) -> impl Iterator<Item = &Path> {
        [&self.keystores].into_iter().chain(&self.own).map(PathBuf::as_path)
    }

    /// The folders for all other paths of keystores.
    pub(crate) fn others(&self) -> impl Iterator<Item = PathBuf> {
        let entries = self.roots.iter().flat_map(std::fs::read_dir).flatten().flatten();
        entries.map(|it| it.path()).filter(|it| !self.own.contains(it))
    }

    /// Whether one of those has the notes of a signer that has had any of these keys.
    pub(crate) fn lists_any(place: &Path, keys: &[PublicKeyBytes]) -> bool {
        let listed = listed_at(place);
        keys.iter().any(|key| listed.contains(&tail_of(key)))
    }

    /// Durably adds keys to the lists, and says whether all that could be written have them.
    pub(crate) fn list(&self, keys: &[PublicKeyBytes]) -> bool {
        let fails = |place: &&PathBuf| {
            let (mut listed, file) = (listed_at(place), place.join(KEYS_FILE));
            let new = keys.iter().filter(|key| listed.insert(tail_of(key))).count();
            new > 0
                && can_write(&file)
                && write_atomically(&file, Vec::from_iter(listed).as_flattened()).is_err()
        };
        self.own.iter().filter(fails).count() == 0
    }

    /// Whether this process could write a note that is not lost together with `data_dir`. It changes nothing.
    pub fn can_outlive(&self, data_dir: &Path) -> bool {
        let data_dir = resolved(data_dir);
        self.all().any(|place| !place.starts_with(&data_dir) && can_write(&place.join(LAST_VOTE_FILE)))
    }

    /// Has `write` try each place, and says whether it worked in one outside `data_dir`.
    pub(crate) fn write(&self, data_dir: &Path, write: impl Fn(&Path) -> io::Result<()>) -> bool {
        self.own.iter().for_each(|place| drop(chain::disk::make_unsynced(place, 0o700)));
        let data_dir = resolved(data_dir);
        self.all().filter(|place| write(place).is_ok() && !place.starts_with(&data_dir)).count() > 0
    }
}

fn tail_of(key: &PublicKeyBytes) -> Tail {
    key.0.last_chunk().copied().unwrap_or_default()
}

fn listed_at(place: &Path) -> BTreeSet<Tail> {
    std::fs::read(place.join(KEYS_FILE)).unwrap_or_default().as_chunks().0.iter().copied().collect()
}

fn resolved(path: &Path) -> PathBuf {
    path.canonicalize().or_else(|_| std::path::absolute(path)).unwrap_or_else(|_| path.into())
}

/// After making the folders above it, if they are missing.
fn can_write(file: &Path) -> bool {
    let nearest = file.ancestors().find(|it| it.exists());
    nearest.is_some_and(|it| it.is_dir() != (it == file) && access(it, Access::WRITE_OK).is_ok())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn both_units_make_the_services_folder() {
        let name = OF_THE_SERVICE.strip_prefix("/var/lib/").unwrap();
        for unit in ["node", "signer"] {
            let file = format!("{}/../../etc/systemd/sealcast-{unit}.service", env!("CARGO_MANIFEST_DIR"));
            let unit = fs::read_to_string(file).unwrap();
            let made = unit.lines().find_map(|line| line.strip_prefix("StateDirectory=")).unwrap();
            assert!(made.split(' ').any(|it| it == name), "{made}");
        }
    }

    #[test]
    fn a_note_is_found_when_a_link_leads_to_a_new_copy_of_the_keystores_and_without_the_link() {
        let dir = tempfile::tempdir().unwrap();
        let at = |name: &str| dir.path().join(name);
        let places = |name: &str| NotePlaces::under(&at(name), [at("state")]);
        let link_to = |copy: &str| {
            fs::create_dir(at(copy)).unwrap();
            std::os::unix::fs::symlink(copy, at("link")).unwrap();
            fs::rename(at("link"), at("current")).unwrap();
        };
        link_to("first");
        assert!(places("current").write(&at("data"), |it| fs::write(it.join(LAST_VOTE_FILE), "")));
        fs::remove_file(at("first").join(LAST_VOTE_FILE)).unwrap();
        link_to("second");
        for name in ["current", "current/", "first"] {
            assert!(places(name).all().any(|it| it.join(LAST_VOTE_FILE).exists()), "{name}");
        }
    }

    #[test]
    fn a_place_counts_only_if_it_can_be_written_and_is_outside_the_data_folder() {
        let dir = tempfile::tempdir().unwrap();
        let [keystores, data_dir] = ["keystores", "data"].map(|name| dir.path().join(name));
        // Permissions would not stop root.
        fs::create_dir_all(keystores.join(LAST_VOTE_FILE)).unwrap();
        fs::write(dir.path().join("file"), "").unwrap();
        for (root, counts) in [("state", true), ("data/state", false), ("file/state", false)] {
            let places = NotePlaces::under(&keystores, [dir.path().join(root)]);
            assert_eq!(places.can_outlive(&data_dir), counts, "{root}");
            assert_eq!(
                places.write(&data_dir, |it| fs::write(it.join(LAST_VOTE_FILE), "")),
                counts,
                "{root}"
            );
        }
    }
}
