//! Where a key may sign after an export: only on the data folders that its history has since been imported into.
//!
//! A path does not identify a data folder, which can be moved, copied, or mounted elsewhere in a container. So each export
//! and each return leaves a random stamp in the folder. The path stands in for a stamp that went with a lost or restored disk.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use types::{Epoch, Hash256, Slot};

use super::error::{KeyError, blame};
use super::files;
use super::returning::{Shown, Stop};
use crate::interchange::Ending;
use crate::record::Floor;
use crate::record_dir;

/// Beside the signing record, with one stamp on each line.
const STAMPS_FILE: &str = "stamps";

/// A signer's data folder, as exports and imports of history know it.
pub struct DataFolder {
    /// The same for each way to spell it.
    path: String,
    stamps_file: PathBuf,
    stamps: Vec<String>,
    /// The one that this process has added.
    new_stamp: Option<String>,
}

impl DataFolder {
    /// It need not exist.
    pub fn at(data_dir: &Path) -> Result<Self, KeyError> {
        let stamps_file = record_dir(data_dir).join(STAMPS_FILE);
        let text = match std::fs::read(&stamps_file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.map_err(blame(&stamps_file))?,
        };
        Ok(DataFolder {
            path: data_dir.canonicalize().as_deref().unwrap_or(data_dir).to_string_lossy().into(),
            stamps_file,
            stamps: String::from_utf8_lossy(&text).split_whitespace().map(Into::into).collect(),
            new_stamp: None,
        })
    }

    /// Durably sets it apart from all copies that were made until now. Call it with its record locked.
    pub fn stamp(&mut self) -> Result<(), KeyError> {
        let stamp = hex::encode(rand::random::<[u8; 8]>());
        self.add_stamps([stamp.clone()])?;
        self.new_stamp = Some(stamp);
        Ok(())
    }

    /// They count in this process even if that fails.
    pub(super) fn add_stamps(&mut self, stamps: impl IntoIterator<Item = String>) -> Result<(), KeyError> {
        self.stamps.extend(stamps);
        files::replace_readable(&self.stamps_file, (self.stamps.join("\n") + "\n").as_bytes())
            .map_err(blame(&self.stamps_file))
    }

    /// That of its last export or import.
    pub fn last_stamp(&self) -> Option<&String> {
        self.stamps.last()
    }

    fn visit(&self) -> Option<Visit> {
        Some(Visit { path: self.path.clone(), stamp: self.new_stamp.clone()?, signers_path: None })
    }

    fn has_had(&self, visit: &Visit) -> bool {
        self.stamps.contains(&visit.stamp)
    }
}

/// An export from a data folder, or an import into one.
#[derive(Clone, Serialize, Deserialize)]
struct Visit {
    path: String,
    stamp: String,
    /// Unused, but under the checksum of some files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signers_path: Option<String>,
}

/// How lately a key was in use with its keystores. An export, or a copy of those, is of the keys that stand highest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    LeftEarlier,
    /// Version 1 of the file has only the export's target.
    LeftAt(Option<Epoch>),
    LeftLast,
    OnAnotherFolder,
    InUse,
}

/// That a key has left with an export. It is stored under a checksum, so the fields keep their names and order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Retirement {
    /// The highest target that the export gave the key.
    target: Option<Epoch>,
    /// The paths of the data folders that the key has left, and not come back to.
    from: BTreeSet<String>,
    /// Whether it has since been imported for these keystores and another data folder.
    has_moved: bool,
    /// Version 1 of the file lacks them. A key that it says has moved may sign on any path that it has not left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    details: Option<Details>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Details {
    /// The rest of what the export gave the key.
    source: Option<Epoch>,
    block: Option<Slot>,
    /// The digest of the export that stopped the key. None if one that found it retired has the same.
    export: Option<Hash256>,
    departures: Vec<Visit>,
    /// Since the last export.
    arrivals: Vec<Visit>,
    /// Whether a later export has stopped other keys.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    left_earlier: bool,
    /// Whether it is known to be no development key, though its keystore may since have been removed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    had_keystore: bool,
}

impl Retirement {
    /// What follows `earlier` once the key is exported from `folder` with this `floor`, in a file with this digest.
    pub(super) fn after(earlier: Option<Self>, folder: &DataFolder, floor: Floor, digest: Hash256) -> Self {
        let could_sign_here = earlier.as_ref().is_none_or(|it| !it.bars(folder));
        let could_sign = earlier.as_ref().is_none_or(|it| it.has_moved);
        let mut this = earlier.unwrap_or_default();
        this.forget_departure(folder);
        let details = this.details.get_or_insert_default();
        // Otherwise it has signed nothing since an earlier export, so that one is as good.
        if could_sign {
            (this.target, details.source, details.block) = (floor.target(), floor.source(), floor.block);
        }
        details.export =
            if could_sign_here { Some(digest) } else { details.export.filter(|it| *it != digest) };
        details.departures.extend(folder.visit());
        details.arrivals.clear();
        details.left_earlier &= !could_sign_here;
        this.from.insert(folder.path.clone());
        Retirement { has_moved: false, ..this }
    }

    /// What follows `earlier` if the key has left a shared record in this slot and epoch, by no export that it tells of.
    pub(super) fn elsewhere(
        earlier: Option<Self>,
        folder: &DataFolder,
        left_in: Option<(Slot, Epoch)>,
    ) -> Self {
        let (block, target) = left_in.unzip();
        let mut this = match earlier {
            Some(it) if !it.has_moved && it.end().1 >= block => return it,
            earlier => earlier.unwrap_or_default(),
        };
        this.from.insert(folder.path.clone());
        let details = this.details.take().unwrap_or_default();
        let details = Details { block, export: None, arrivals: Vec::new(), left_earlier: true, ..details };
        Retirement { target, has_moved: false, details: Some(details), ..this }
    }

    pub(super) fn bars(&self, folder: &DataFolder) -> bool {
        let Some(Details { arrivals, .. }) = &self.details else {
            return !self.has_moved || self.from.contains(&folder.path);
        };
        let is_in_its_place = |it: &Visit| it.path == folder.path && !self.has_stamped(folder);
        !arrivals.iter().any(|it| folder.has_had(it) || is_in_its_place(it))
    }

    /// What a history with this `floor` and `ending` shows to `folder`. `own_export` is the file's digest, if it was
    /// exported from these very keystores.
    pub(super) fn shown_by(
        &self,
        (floor, ending): (Floor, Ending),
        own_export: Option<Hash256>,
        folder: &DataFolder,
    ) -> Shown {
        let Details { source, block, export, left_earlier, .. } = self.details.clone().unwrap_or_default();
        let is_later = floor.target() > self.target;
        let is_as_late =
            is_later || floor.target() == self.target && floor.source() >= source && floor.block >= block;
        // An export that is repeated stands for the first. But a backup's goes straight back, whatever has left.
        let is_a_move = !left_earlier && !self.has_left(folder);
        let had_left = match own_export {
            Some(_) => ending != Ending::Stopped && own_export != export && !is_a_move,
            None => ending == Ending::Former,
        };
        match ending {
            _ if had_left => Shown::Left,
            _ if !is_as_late => Shown::Older,
            _ if own_export.is_some() => Shown::Stopped,
            Ending::Stopped => Shown::Stopped,
            Ending::Voted if is_later => Shown::Stopped,
            Ending::Early => Shown::Early,
            _ => Shown::Unclear,
        }
    }

    /// Whether this is just what the export gave the key.
    pub(super) fn gave(&self, floor: Floor) -> bool {
        let (target, block) = self.end();
        floor.target() == target && block.is_none_or(|it| floor.block == Some(it))
    }

    pub(super) fn is_of_version_1(&self) -> bool {
        self.details.is_none()
    }

    /// The digest of the export that stopped the key, if that is known.
    pub(super) fn export(&self) -> Option<Hash256> {
        self.details.as_ref()?.export
    }

    /// Version 1 of the file beside the keystores has no other keys.
    pub(super) fn had_keystore(&self) -> bool {
        self.details.as_ref().is_none_or(|it| it.had_keystore)
    }

    pub(super) fn note_keystore(&mut self) {
        self.details.iter_mut().for_each(|it| it.had_keystore = true);
    }

    /// What follows once it has been exported again, as the `later` one says, which knew nothing of this one.
    pub(super) fn followed_by(self, mut later: Self) -> Self {
        if !self.has_moved {
            return self;
        }
        later.from.extend(self.from);
        later
            .details
            .get_or_insert_default()
            .departures
            .extend(self.details.into_iter().flat_map(|it| it.departures));
        later
    }

    /// Notes the path to which a folder that has the key was moved. Says whether that is news.
    pub(super) fn follow(&mut self, folder: &DataFolder) -> bool {
        let Some(Details { arrivals, .. }) = &mut self.details else { return false };
        let is_new = arrivals.iter().all(|it| it.path != folder.path);
        let Some(moved) = arrivals.iter().find(|it| is_new && folder.has_had(it)) else { return false };
        arrivals.push(Visit { path: folder.path.clone(), ..moved.clone() });
        true
    }

    /// Whether nothing has followed the export that left this stamp.
    pub(super) fn ends_with(&self, stamp: &str) -> bool {
        let last = self.details.as_ref().and_then(|it| it.departures.last());
        !self.has_moved && last.is_some_and(|it| it.stamp == stamp)
    }

    /// The stamp that gave the key to another folder, if `folder` has none that does.
    pub(super) fn stamp_missing_in(&self, folder: &DataFolder) -> Option<&String> {
        let arrivals = &self.details.as_ref()?.arrivals;
        let likeliest = arrivals.iter().rfind(|it| it.path == folder.path).or(arrivals.last())?;
        arrivals.iter().all(|it| !folder.has_had(it)).then_some(&likeliest.stamp)
    }

    /// For a signer on `folder`, or else for any.
    pub(super) fn standing(&self, folder: Option<&DataFolder>) -> Standing {
        match &self.details {
            _ if self.has_moved && folder.is_some_and(|it| self.bars(it)) => Standing::OnAnotherFolder,
            _ if self.has_moved => Standing::InUse,
            None => Standing::LeftAt(self.target),
            Some(details) if details.left_earlier => Standing::LeftEarlier,
            Some(_) => Standing::LeftLast,
        }
    }

    pub(super) fn note_left_earlier(&mut self) {
        self.details.get_or_insert_default().left_earlier = true;
    }

    /// None if a signer on these keystores has the key.
    pub(super) fn stop(&self) -> Option<Stop> {
        (!self.has_moved).then(|| self.export().map_or(Stop::ExportUntil(self.target), Stop::Export))
    }

    /// The target and the block that the export gave the key.
    pub(super) fn end(&self) -> (Option<Epoch>, Option<Slot>) {
        (self.target, self.details.as_ref().and_then(|it| it.block))
    }

    /// What remains once the key has come to `folder`. Nothing, if it is back in all that it has left.
    pub(super) fn arrive(mut self, folder: &DataFolder) -> Option<Self> {
        self.forget_departure(folder);
        let arrivals = &mut self.details.get_or_insert_default().arrivals;
        // A start script may import at every boot.
        if !arrivals.iter().any(|it| it.path == folder.path && folder.has_had(it)) {
            arrivals.extend(folder.visit());
        }
        (!self.from.is_empty()).then_some(Retirement { has_moved: true, ..self })
    }

    pub(super) fn has_left(&self, folder: &DataFolder) -> bool {
        self.from.contains(&folder.path) || self.has_stamped(folder)
    }

    /// Whether the key has left `folder`, or the one that it is a copy of.
    fn has_stamped(&self, folder: &DataFolder) -> bool {
        self.details.iter().flat_map(|it| &it.departures).any(|it| folder.has_had(it))
    }

    fn forget_departure(&mut self, folder: &DataFolder) {
        let departures = &mut self.details.get_or_insert_default().departures;
        departures.retain(|it| !(it.path == folder.path && folder.has_had(it)));
        if departures.iter().all(|it| it.path != folder.path) {
            self.from.remove(&folder.path);
        }
    }
}
