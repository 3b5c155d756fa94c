//! The thread that writes what a signer keeps apart from its record: the [notes](LastVote) of its last signatures, the keys
//! that they are about, and the [boot](crate::known_time::LastBoot) in which it signed.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use types::{PublicKeyBytes, Slot};

use crate::known_time::{BootTime, LastBoot};
use crate::record::KeySet;
use crate::{LastVote, NO_PLACE_FIX, NotePlaces};

const LAST_WRITE_WITHIN: Duration = Duration::from_secs(1);

/// What a signer has come to.
pub(crate) struct Entry {
    pub note: LastVote,
    /// The keys that it has got since the last entry.
    pub new_keys: Vec<PublicKeyBytes>,
    /// By its clock. None while it waits for a word on the time, and only repeats a shared record.
    pub booted_at: Option<BootTime>,
}

/// When it is dropped it waits a moment for the last write.
pub(crate) struct Scribe {
    /// Whether there was a place for notes at the start.
    pub has_place: bool,
    pub last_boot: LastBoot,
    /// The keys that the signer has had, as of the slots of the record's last vote and its last block or seal.
    pub keys: ([Option<Slot>; 2], KeySet),
    /// Those of them that have been in an entry.
    pub listed: KeySet,
    entries: Option<Sender<Entry>>,
    has_ended: Receiver<()>,
}

impl Scribe {
    /// `is_unwritable` is 1 while no note would outlive `data_dir`.
    pub(crate) fn start(keystores: &Path, data_dir: PathBuf, is_unwritable: Gauge) -> std::io::Result<Self> {
        let places = NotePlaces::of(keystores);
        let report = move |has_place: bool| {
            if is_unwritable.set((!has_place).into()) == 0 && !has_place {
                tracing::warn!(
                    "the last vote can be noted nowhere outside the data folder, so if that is lost, a wrong clock can \
                     cause a double vote; {NO_PLACE_FIX}"
                );
            }
        };
        let (has_place, last_boot) = (places.can_outlive(&data_dir), LastBoot::of(&data_dir));
        report(has_place);
        let ((entries, to_write), (running, has_ended)) = (channel::<Entry>(), channel());
        std::thread::Builder::new().name("last vote".into()).spawn(move || {
            let (mut boot, mut unlisted, mut are_new) = (last_boot, Vec::new(), [true; 2]);
            while let Ok(first) = to_write.recv() {
                // A slow disk passes over all but the latest of each kind.
                let (mut notes, mut booted_at) = ([None, None], None);
                for Entry { note, new_keys, booted_at: said } in
                    [first].into_iter().chain(to_write.try_iter())
                {
                    let kind = usize::from(note.is_other);
                    (notes[kind], booted_at) = (Some(note), said.or(booted_at));
                    unlisted.extend(new_keys);
                }
                for note in notes.iter().flatten() {
                    report(places.write(&data_dir, |place| note.write(place)));
                }
                if !unlisted.is_empty() && places.list(&unlisted) {
                    unlisted = Vec::new();
                }
                booted_at.inspect(|it| boot.renew(&data_dir, *it));
                // Last, since only a power cut needs it. A place that cannot be written has been reported.
                for note in notes.iter().flatten() {
                    let may_be_new = std::mem::take(&mut are_new[usize::from(note.is_other)]);
                    places.all().for_each(|place| drop(note.sync(place, may_be_new)));
                }
            }
            drop(running);
        })?;
        Ok(Scribe {
            has_place,
            last_boot,
            keys: Default::default(),
            listed: KeySet::new(),
            entries: Some(entries),
            has_ended,
        })
    }

    pub(crate) fn write(&self, entry: Entry) {
        let _ = self.entries.as_ref().map(|entries| entries.send(entry).is_ok());
    }

    /// Waits for all writes, however slow the disk.
    #[cfg(test)]
    pub(crate) fn finish(mut self) {
        self.entries = None;
        let _ = self.has_ended.recv();
    }
}

impl Drop for Scribe {
    fn drop(&mut self) {
        self.entries = None;
        let _ = self.has_ended.recv_timeout(LAST_WRITE_WITHIN);
    }
}
