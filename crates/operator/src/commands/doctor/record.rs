//! Whether a start would take the signing record. A copy is opened, since a signer may have the record itself.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use signer::{RECORD_FILE, Record, RecordError, damaged_records, record_dir};
use types::Hash256;

use super::finding::Finding;

/// `chain` is the network's `genesis_validators_root`. None if there is no record.
pub(super) fn check(data_dir: &Path, chain: Hash256) -> Option<Finding> {
    let dir = record_dir(data_dir);
    let file = dir.join(RECORD_FILE);
    for (path, opened) in
        [(&dir, tempfile::tempfile_in(&dir)), (&file, File::options().read(true).write(true).open(&file))]
    {
        if let Some(error) = opened.err().filter(|error| error.kind() != ErrorKind::NotFound) {
            let fix = "run this as the node's user, and give that user all that is in data_dir";
            return Some(Finding::fail(format!("cannot write {}: {error}", path.display()), fix));
        }
    }
    let file = Some(file).filter(|file| file.exists())?;
    let name = file.display();
    let opened = tempfile::tempdir().and_then(|copy| {
        std::fs::copy(&file, copy.path().join(RECORD_FILE))?;
        Ok(Record::open(copy.path(), chain).map(drop))
    });
    Some(match (opened, damaged_records(&dir).next()) {
        (Ok(Err(RecordError::OtherChain(_))), _) => {
            Finding::fail(format!("{name} is of another network"), "use one data_dir for each network")
        }
        (Ok(Err(RecordError::Newer(..))), _) => {
            Finding::fail(format!("a newer Sealcast has written {name}"), "run that release")
        }
        (_, Some(sign)) => Finding::warn(
            format!("{} shows that the signing record may have lost votes", sign.display()),
            "check the disk; to allow a vouch again, move that file away once every key has voted since",
        ),
        (Ok(Ok(())), None) => Finding::ok(format!("{name} opens")),
        _ => Finding::skipped(format!(
            "no whole copy of {name} could be read; it may be in the middle of a write"
        )),
    })
}
