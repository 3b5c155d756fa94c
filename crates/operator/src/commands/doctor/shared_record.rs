//! Whether a start would take the kind of record that the settings name, and which members of a shared one answer.

use node::Config;
use signer::RecordKind;
use types::Hash256;

use super::finding::Finding;

/// `chain` is the network's `genesis_validators_root`. It finds nothing to say of a local record.
pub(super) fn check(config: &Config, chain: Hash256) -> Vec<Finding> {
    let shared = &config.signer.shared_record;
    let kind = RecordKind::of(&config.data_dir, config.signer.keystores.as_deref());
    let members = match kind.check(!shared.urls.is_empty()).and_then(|()| shared.connect(chain)) {
        Ok(store) => store.map(|it| it.survey()).unwrap_or_default(),
        Err(error) => {
            return vec![Finding::fail(format!("{error:#}"), "mend that before the node's next start")];
        }
    };
    let is_any_up = members.iter().any(|(_, failure)| failure.is_none());
    let finding = |(member, failure): (String, Option<String>)| match failure {
        None => Finding::ok(format!("{member} of the shared record's store answers")),
        Some(why) if is_any_up => {
            Finding::warn(format!("{member}: {why}"), "bring it back before another member fails")
        }
        Some(why) => Finding::fail(
            format!("{member}: {why}"),
            "nothing is signed until most members run, and can be reached",
        ),
    };
    members.into_iter().map(finding).collect()
}
