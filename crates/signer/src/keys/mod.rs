//! Where keys come from: keystores, their passwords and their cache, or the development keys.

mod cache;
mod deletion;
mod error;
mod files;
mod finding;
mod folder;
mod foreign;
mod history;
mod interop;
mod lock;
pub(crate) mod marker;
mod marks;
pub(crate) mod moves;
mod passwords;
mod retirement;
mod returning;
mod shared;
mod survey;
#[cfg(test)]
mod tests;
mod unlock;

pub use cache::CACHE_FILE;
pub use deletion::{Additions, deleted_in};
pub use error::KeyError;
pub(crate) use error::blame;
#[cfg(test)]
pub(crate) use files::FAILING_SYNCS;
#[cfg(feature = "faulty-disk")]
pub use files::on_folder_sync;
pub use finding::{Found, find_own, keystores_in, read_keystore};
pub(crate) use folder::{Folder, Newcomer, NotAdded};
pub use foreign::{Foreign, Incoming, set_aside_in};
pub(crate) use history::MARKER_FILE;
pub use history::{HISTORY_FILE, KeptHistory};
pub use interop::InteropKeys;
pub use lock::{KeystoresLock, lock_notes};
pub use moves::MoveNotes;
pub use passwords::Passwords;
pub use retirement::DataFolder;
pub(crate) use returning::Shown;
pub use returning::{Returns, Stop, carried_along};
pub use shared::SharedKeystores;
pub use survey::{Surveyed, retired_at_a_start, survey};
pub(crate) use survey::{digest, keeps_only_history};
pub(crate) use unlock::OPENED_AT_ONCE;
pub use unlock::{Key, stretch_each, unlock};
