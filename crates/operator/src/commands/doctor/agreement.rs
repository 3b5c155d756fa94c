//! Whether the node's votes get out, and whether it and its peers have the same network file and hold the same votes.

use anyhow::Result;

use super::api::Survey;
use super::chain::cause_and_fix;
use super::finding::Finding;

/// Votes that come near a slot's end reach only some nodes. More than this share is another matter.
const LATE_SHARE: f64 = 0.02;
const SAME_FILE: &str =
    "get network.toml from whoever keeps it; `sealcast network show` prints a digest to compare";

pub(super) async fn check(own: &Survey, others: &[Survey]) -> Vec<Finding> {
    let mut findings = recent_slots(own);
    for peer in &own.about.disagreements {
        if peer.differences.starts_with("its chain ") {
            let fix = "compare each node's `boot_hash` with the chain's; stop the one that differs, remove the folder \
                       `chain` from its data folder, and have the chain send its epochs again";
            findings.push(Finding::warn(format!("node {} differs: {}", peer.node, peer.differences), fix));
            continue;
        }
        let what = format!("node {} has another network file: {}", peer.node, peer.differences);
        let is_release = peer.differences.split("; ").any(|it| it.starts_with("version "));
        let fix = if is_release {
            "run the same release on all nodes; these two cannot hear each other"
        } else {
            SAME_FILE
        };
        findings.push(Finding::warn(what, fix));
    }
    for other in others {
        let url = &other.api.url;
        findings.push(match other.about.network_digest == own.about.network_digest {
            true => Finding::ok(format!("{url} has the same network file")),
            false => Finding::fail(format!("{url} has another network file"), SAME_FILE),
        });
        let unanswered = |error| Finding::skipped(format!("aggregates not compared: {error:#}"));
        findings.push(aggregates(own, other).await.unwrap_or_else(unanswered));
    }
    findings
}

fn recent_slots(own: &Survey) -> Vec<Finding> {
    let Some(last) = own.slots.first() else {
        return vec![Finding::skipped("no slot has ended at this node yet")];
    };
    let held = format!("it holds {} of {} votes of slot {}", last.votes, last.voters, last.slot);
    let coverage = match last.votes * 3 < last.voters * 2 {
        true => {
            Finding::warn(held, "this node is cut off, or many validators are offline; --peer tells which")
        }
        false => Finding::ok(held),
    };
    // A signer sits out a slot or two after every start.
    let failed =
        own.slots.iter().find_map(|it| Some((it, it.failure.as_ref().filter(|why| why.reason != "barred")?)));
    let arrived: usize = own.slots.iter().map(|slot| slot.own_votes_arrived).sum();
    let unknown = own.slots.iter().find(|it| it.own_votes > it.own_votes_arrived + it.own_votes_failed);
    let own_votes = match failed {
        Some((slot, why)) => {
            let (cause, fix) = cause_and_fix(&why.message);
            let (failed, all) = (slot.own_votes_failed, slot.own_votes);
            Finding::fail(
                format!("{failed} of its own {all} votes of slot {} did not arrive: {cause}", slot.slot),
                fix,
            )
        }
        None if arrived == 0 => {
            Finding::skipped("no validator has voted through this node in the last slots")
        }
        None => match unknown {
            Some(it) => Finding::skipped(format!(
                "it cannot tell what became of all its own votes of slot {}",
                it.slot
            )),
            None => Finding::ok(format!(
                "none of its own votes was lost from slot {} on",
                own.slots[own.slots.len() - 1].slot
            )),
        },
    };
    let refused = own.slots.iter().find(|slot| slot.votes_refused > 0).map(|slot| {
        let what =
            format!("it refused {} votes that API clients sent for slot {}", slot.votes_refused, slot.slot);
        Finding::warn(
            what,
            format!("the client's log says why, and so does /sealcast/v1/votes/{}?id=VALIDATOR", slot.slot),
        )
    });
    [coverage, own_votes].into_iter().chain(late_votes(own)).chain(refused).collect()
}

/// One late slot may be a late block, which is not the operator's to mend.
fn late_votes(own: &Survey) -> Option<Finding> {
    let mut late = own.slots.iter().filter_map(|slot| Some((slot, slot.lateness.as_ref()?)));
    let (slot, why) = late.next()?;
    let (cause, fix) = cause_and_fix(&why.message);
    let what = format!(
        "{} of its own {} votes of slot {} were late: {cause}",
        slot.own_votes_late, slot.own_votes, slot.slot
    );
    Some(if late.next().is_some() { Finding::fail(what, fix) } else { Finding::warn(what, fix) })
}

async fn aggregates(own: &Survey, other: &Survey) -> Result<Finding> {
    let url = &other.api.url;
    let common =
        own.slots.iter().find_map(|ours| Some((ours, other.slots.iter().find(|it| it.slot == ours.slot)?)));
    let Some((ours, theirs)) = common else {
        return Ok(Finding::skipped(format!("no recent slot has ended both here and at {url}")));
    };
    let (slot, ours, theirs) = (ours.slot, own.api.votes(ours).await?, other.api.votes(theirs).await?);
    let (only_ours, only_theirs) = (ours.difference(&theirs).count(), theirs.difference(&ours).count());
    let what = format!(
        "of slot {slot}, {url} holds {only_theirs} votes that this node lacks, and lacks {only_ours} that it holds"
    );
    Ok(match only_ours + only_theirs {
        0 => Finding::ok(format!("{url} holds the same {} votes of slot {slot}", ours.len())),
        few if few as f64 <= ours.len() as f64 * LATE_SHARE => {
            Finding::warn(what, "these may be late votes; ask again")
        }
        _ => Finding::fail(
            what,
            "mend what failed above, on both nodes; else check that both follow the same chain",
        ),
    })
}
