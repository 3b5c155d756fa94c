//! Whether a start would take the kind of record that the settings name, and which members of a shared one answer.

use std::path::Path;

use signer::{RecordKind, Settings};
use types::Hash256;

use super::finding::Finding;

/// `chain` is the network's `genesis_validators_root`. It finds nothing to say of a local record.
pub(super) fn check(settings: &Settings, data_dir: &Path, chain: Hash256) -> Vec<Finding> {
    let (shared, keystores) = (&settings.shared_record, settings.keystores.as_deref());
    let kind = RecordKind::of(data_dir, keystores).check(!shared.urls.is_empty());
    let store = match kind.and_then(|()| shared.examine(chain, data_dir, keystores)) {
        Ok(Some(store)) => store,
        Ok(None) => return Vec::new(),
        Err(error) => return vec![Finding::fail(format!("{error:#}"), "mend that before the next start")],
    };
    let fault = |what: String| match store.has_majority {
        true => Finding::warn(what, "mend that before anything else fails"),
        false => Finding::fail(what, "nothing is signed until most members can take a write"),
    };
    let members = store.members.into_iter().map(|(member, failure)| match failure {
        None => Finding::ok(format!("{member} of the shared record's store answers")),
        Some(why) => fault(format!("{member}: {why}")),
    });
    members.chain(store.warnings.into_iter().map(fault)).collect()
}
