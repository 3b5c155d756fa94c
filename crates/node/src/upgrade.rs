//! Whether this release speaks the versions of the wire that its chain has named.
//!
//! The calendar prepares no slot of a version that it does not. The node then counts, sends and serves no vote of that
//! slot, as if the chain had not given its committees, and its health says why.

use std::time::{Duration, Instant};

use chain::Upgrade;
use signer::beat::next_beat;
use tracing::{error, warn};
use types::Epoch;

use crate::Handle;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const REPEAT_AFTER: Duration = Duration::from_secs(600);

/// Those of its network file or of its feed, in order of epoch. Only one of the two can have any.
fn upgrades(node: &Handle) -> Vec<Upgrade> {
    [node.schedule().network().upgrades.clone(), node.chain().feed().upgrades()].concat()
}

/// Whether the node can take part in `epoch`.
pub(crate) fn can_follow(node: &Handle, epoch: Epoch) -> bool {
    Upgrade::wire_in(&upgrades(node), epoch) <= node.newest_wire()
}

/// The version that the node tells its peers in `epoch`. They do not hear a node that cannot follow, and say why.
pub(crate) fn spoken_in(node: &Handle, epoch: Epoch) -> u8 {
    Upgrade::wire_in(&upgrades(node), epoch).min(node.newest_wire())
}

/// An upgrade that this release cannot follow.
pub(crate) struct Outdated {
    upgrade: Upgrade,
    /// Since the Unix epoch.
    pub(crate) deadline: Duration,
    pub(crate) has_begun: bool,
    /// For people. Its last part, after a semicolon, is the fix.
    pub(crate) message: String,
}

/// The one in force, or else the first to come.
pub(crate) fn outdated(node: &Handle) -> Option<Outdated> {
    let (upgrades, spec, ours) = (upgrades(node), node.chain().spec(), node.newest_wire());
    let current = spec.epoch_of(node.current_slot().unwrap_or_default());
    let in_force = upgrades.iter().rposition(|it| it.epoch <= current).unwrap_or(0);
    let upgrade @ Upgrade { epoch, wire } = *upgrades[in_force..].iter().find(|it| it.wire > ours)?;
    let (deadline, has_begun) = (spec.slot_start(spec.first_slot(epoch)), epoch <= current);
    let fix = format!("install a release whose `--version` says wire {wire} or more");
    let message = if has_begun {
        format!(
            "the network has used wire {wire} since epoch {epoch} and this release speaks up to {ours}, so this node \
             counts no vote and its own signer signs none; {fix}"
        )
    } else {
        let minutes = deadline.saturating_sub(node.clock().unix_time()).as_secs() / 60;
        format!(
            "the network moves to wire {wire} at epoch {epoch}, in {} h {} min, and this release speaks up to {ours}, so \
             this node will then count no vote; before then, {fix}",
            minutes / 60,
            minutes % 60
        )
    };
    Some(Outdated { upgrade, deadline, has_begun, message })
}

/// Says so in the log at once, again when the upgrade begins, and every ten minutes. Runs until it is dropped.
pub(crate) async fn warn_operator(node: Handle) {
    let (mut said, mut said_at) = (None, Instant::now());
    loop {
        if let Some(Outdated { upgrade, has_begun, message, .. }) = outdated(&node)
            && (said != Some((upgrade, has_begun)) || said_at.elapsed() > REPEAT_AFTER)
        {
            (said, said_at) = (Some((upgrade, has_begun)), Instant::now());
            match has_begun {
                true => error!("this release is out of date: {message}"),
                false => warn!("an upgrade is due: {message}"),
            }
        }
        next_beat(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use chain::FIRST_WIRE;
    use protocol::wire::VERSION;

    use super::*;

    const NEXT: u8 = VERSION + 1;
    const FAR_AHEAD: Epoch = Epoch::MAX / 2;

    fn with_upgrades(upgrades: &[(Epoch, u8)]) -> (tempfile::TempDir, Handle) {
        let upgrade = |&(epoch, wire)| Upgrade { epoch, wire };
        Handle::idle_with(|network| network.upgrades = upgrades.iter().map(upgrade).collect())
    }

    #[test]
    fn only_an_unknown_version_that_is_in_force_or_to_come_outdates_a_release() {
        for (upgrades, has_begun) in [
            (&[][..], None),
            (&[(1, VERSION)], None),
            (&[(1, NEXT), (2, VERSION)], None),
            (&[(1, VERSION), (FAR_AHEAD, NEXT)], Some(false)),
            (&[(1, NEXT), (FAR_AHEAD, VERSION)], Some(true)),
        ] {
            let (_folder, node) = with_upgrades(upgrades);
            assert_eq!(outdated(&node).map(|it| it.has_begun), has_begun, "{upgrades:?}");
        }
    }

    #[test]
    fn a_node_follows_until_the_epoch_and_never_claims_a_version_that_it_lacks() {
        let (_folder, node) = with_upgrades(&[(7, NEXT)]);
        assert_eq!([6, 7].map(|epoch| can_follow(&node, epoch)), [true, false]);
        assert_eq!([6, 7].map(|epoch| spoken_in(&node, epoch)), [FIRST_WIRE, VERSION]);
    }
}
