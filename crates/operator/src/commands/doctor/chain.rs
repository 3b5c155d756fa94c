//! Whether the node has a chain to vote on, and whether its validators' votes get there.

use super::api::{Failure, Keys, Survey};
use super::finding::Finding;

pub(super) fn check(own: &Survey) -> Vec<Finding> {
    let trouble = own.about.trouble.as_deref().map(|trouble| {
        let (what, fix) = cause_and_fix(trouble);
        Finding::fail(what, fix)
    });
    let upgrade =
        own.about.upgrade_due.as_deref().map(cause_and_fix).map(|(what, fix)| Finding::warn(what, fix));
    let beacon_nodes = own.about.beacon_nodes.iter().map(|it| match &it.problem {
        None => Finding::ok(format!("beacon node {} is usable", it.name)),
        Some(problem) => Finding::warn(
            format!("beacon node {} is not usable: {problem}", it.name),
            "see that node's own log; it is used again as soon as it is well",
        ),
    });
    let blocks = own.about.cannot_read_blocks.then(|| {
        Finding::warn(
            "it cannot read the chain's blocks, so cannot tell whether its votes reach them",
            "the node's log has the beacon node's answer",
        )
    });
    let opening = own.about.opening_keystores.then(|| {
        Finding::fail(
            "its signer is still opening the keystores, so none of its keys signs",
            "wait up to a second for each; if the password file is a pipe, write the password to it",
        )
    });
    trouble
        .into_iter()
        .chain(upgrade)
        .chain(beacon_nodes)
        .chain(blocks)
        .chain(opening)
        .chain(held_back(own))
        .chain(validators(own))
        .collect()
}

/// These keys have no duties here, so they fail none.
fn held_back(own: &Survey) -> impl Iterator<Item = Finding> {
    let Keys { watching, withheld, .. } = own.keys;
    let watched = (watching > 0).then(|| {
        Finding::warn(
            format!("{watching} keys are being watched for elsewhere, and do not sign yet"),
            "wait for --watch-epochs whole epochs; the node's log says if one could not be watched",
        )
    });
    let withheld = (withheld > 0).then(|| {
        Finding::fail(
            format!("{withheld} keys are withheld, and do not sign"),
            "if the node's log says RISK OF SLASHING, stop the other signer and then restart this one; \
             if they have left with an export, delete them, or bring their history back; else import or delete them again",
        )
    });
    watched.into_iter().chain(withheld)
}

/// By each one's latest duty, since with long epochs that is seldom among the last few slots.
fn validators(own: &Survey) -> Option<Finding> {
    let (total, failing) = (own.validators.total, own.validators.failing);
    let Some(Failure { message, .. }) = &own.validators.failure else {
        return (total > 0).then(|| match own.validators.unknown {
            0 => Finding::ok(format!("none of its {total} validators has failed its latest duty")),
            unknown => Finding::skipped(format!(
                "it did not see all of the latest duty of {unknown} of its {total} validators; no other has failed"
            )),
        });
    };
    let (cause, fix) = cause_and_fix(message);
    Some(Finding::fail(format!("{failing} of its {total} validators failed their latest duty: {cause}"), fix))
}

/// The node's messages end with the fix.
pub(super) fn cause_and_fix(message: &str) -> (&str, &str) {
    message.rsplit_once("; ").unwrap_or((message, "see the node's log"))
}
