//! The one rule by which a stopped key signs again: **the command must be for nothing else.**
//!
//! A key that was retired, deleted or switched off may be signing elsewhere, and its keystore and its history still lie
//! among those of other keys. So an import that may be meant for those others brings no such key back. It fails, and names it.

use std::collections::BTreeMap;

use types::{Epoch, Hash256, PublicKeyBytes};

/// Why a key does not sign in some folder. It is the same for keys that were stopped together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum Stop {
    /// By the export with this digest.
    #[strum(to_string = "it has left with an export")]
    Export(Hash256),
    /// By an export that an earlier release has noted only by this target.
    #[strum(to_string = "it has left with an export")]
    ExportUntil(Option<Epoch>),
    /// At some signer of its shared record, at this Unix time in milliseconds.
    #[strum(to_string = "it has left the shared record")]
    Left(u64),
    /// By its keystore's name.
    #[strum(to_string = "its keystore was deleted or set aside")]
    SetAside,
    /// In another client's settings.
    #[strum(to_string = "its client has it switched off")]
    SwitchedOff,
}

/// The stopped keys among those of one import of keystores, unless it is for nothing else.
pub fn carried_along(
    keys: impl IntoIterator<Item = (PublicKeyBytes, Option<Stop>)>,
) -> Vec<(PublicKeyBytes, Stop)> {
    let mut stops = BTreeMap::<_, Option<Stop>>::new();
    for (key, stop) in keys {
        // It may have left one of two folders for the other.
        stops.entry(key.0).and_modify(|it| *it = it.and(stop)).or_insert(stop);
    }
    if stops.values().all(|stop| Some(stop) == stops.values().next()) {
        return Vec::new();
    }
    stops.into_iter().filter_map(|(key, stop)| Some((PublicKeyBytes(key), stop?))).collect()
}

/// What a history file shows of one of the importing signer's keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shown {
    /// The key is not retired here, so the file may have been brought for it.
    InUse,
    /// The key is not retired here, and had left the file's signer.
    InUseAndLeft,
    /// The file ends before the export that retired the key.
    Older,
    /// The key had left the file's signer before the export.
    Left,
    /// The key stopped voting there before the others. Either it had left, or they were never stopped.
    Early,
    /// The file does not show whether the key had left.
    Unclear,
    /// The file's signer had the key until the export.
    Stopped,
}

/// What an import of history does to the retired keys that it names.
#[derive(Default)]
pub struct Returns {
    /// They may sign again.
    pub back: Vec<PublicKeyBytes>,
    /// They stay retired.
    pub retired: Vec<PublicKeyBytes>,
    /// Whether the import may have been meant to bring those back too.
    pub is_in_doubt: bool,
}

impl Returns {
    pub(crate) fn of(keys: &[(PublicKeyBytes, Shown)]) -> Self {
        use Shown::{Early, InUse, InUseAndLeft, Left, Older, Stopped, Unclear};
        let those =
            |kinds: &[Shown]| Vec::from_iter(keys.iter().filter(|it| kinds.contains(&it.1)).map(|it| it.0));
        let has = |kinds: &[Shown]| !those(kinds).is_empty();
        if has(&[Stopped]) && !has(&[InUse, Older, Early, Unclear]) {
            return Returns { back: those(&[Stopped]), retired: those(&[Left]), is_in_doubt: false };
        }
        Returns {
            back: Vec::new(),
            retired: those(&[Older, Left, Early, Unclear, Stopped]),
            is_in_doubt: has(&[Stopped, Unclear]) || has(&[Left, Early]) && !has(&[InUse, InUseAndLeft]),
        }
    }
}
