//! Whether a validator can vote through this node now. Clients fail over by the answer, so it must not flatter.

use std::sync::atomic::Ordering;

use serde::Serialize;
use signer::Refusal;
use types::Slot;

use crate::Handle;
use crate::inquiry::WIDEST_GAP;
use crate::upgrade::outdated;

/// A chain that has given no value for this many slots has stopped, as far as this node can tell.
const SILENT_SLOTS: u32 = 3;

/// Why no vote can be cast here, for people. Its last part, after a semicolon, is the fix.
pub(crate) type Trouble = String;

/// One beacon node, as a reader may see it.
#[derive(Serialize)]
pub(crate) struct BeaconNodeHealth {
    /// Its address without any secret; for a stranger, only its place in the list.
    name: String,
    usable: bool,
    problem: Option<String>,
}

pub(crate) fn beacon_nodes(node: &Handle, is_trusted: bool) -> Vec<BeaconNodeHealth> {
    let Some(pool) = node.beacon_nodes() else { return Vec::new() };
    let describe = |(rank, (beacon_node, usable)): (usize, (&beacon::BeaconNode, bool))| {
        let (name, problem) = match is_trusted {
            true => (beacon_node.to_string(), pool.problem(rank)),
            false => (format!("number {}", rank + 1), "the node's log says why".into()),
        };
        BeaconNodeHealth { name, usable, problem: (!usable).then_some(problem) }
    };
    pool.states().into_iter().enumerate().map(describe).collect()
}

pub(crate) fn hands_over(node: &Handle) -> bool {
    node.beacon_chain().is_some_and(|chain| chain.hands_over)
}

/// Whether a vote that is cast here gets anywhere: to the beacon nodes, or to a peer. That needs no catching up.
pub(crate) fn takes_votes(node: &Handle) -> bool {
    node.pulse().is_some_and(|pulse| hands_over(node) || pulse.is_in_touch) && stoppage(node, false).is_none()
}

/// Why no key of its own signer can vote, if that lasts until the chain or the operator does something.
/// Other signers can vote here all the same.
pub(crate) fn signer_stopped(node: &Handle) -> Option<Refusal> {
    node.0.ledger.signer_stopped.lock().clone()
}

/// Whether it has keys, and no signer yet.
pub(crate) fn is_opening_keystores(node: &Handle) -> bool {
    node.0.has_keys.load(Ordering::Relaxed) && node.0.signer.get().is_none()
}

/// How many seconds its clock is ahead of its peers', if that puts it in another part of the slot. All by which it is
/// ahead is cut off the slot's end, so less of that is allowed. Two clocks that are both right enough are never out of step.
/// Packets that wait in a queue cut as much off the slot's end, so that counts as being ahead.
pub(crate) fn out_of_step(node: &Handle) -> Option<f64> {
    let slot = node.chain().spec().slot_duration();
    let [behind, ahead] = [slot / 4, slot / 8].map(|it| it.max(WIDEST_GAP));
    Some(node.metrics().clock_ahead() + node.metrics().traffic.delay.get())
        .filter(|it| !(-behind.as_secs_f64()..=ahead.as_secs_f64()).contains(it))
}

/// None while the node has a chain to vote on, or is only catching up with its peers.
pub(crate) fn trouble(node: &Handle, is_trusted: bool) -> Option<Trouble> {
    stoppage(node, is_trusted).or_else(|| counts_nothing(node))
}

fn counts_nothing(node: &Handle) -> Option<Trouble> {
    outdated(node)
        .filter(|it| it.has_begun)
        .map(|it| it.message)
        .or_else(|| unread_committees(node))
        .or_else(|| no_committees(node))
}

fn no_committees(node: &Handle) -> Option<Trouble> {
    let slot = slot_once_fed(node)?;
    node.chain().feed().epoch(node.chain().spec().epoch_of(slot)).is_none().then(|| {
        format!(
            "the chain has given no committees for slot {slot}, so this node counts no vote; check its feed"
        )
    })
}

/// The running slot, once the node has run for long enough to have heard from its chain.
fn slot_once_fed(node: &Handle) -> Option<Slot> {
    let has_run_long = node.0.started.elapsed() > node.chain().spec().slot_duration() * (SILENT_SLOTS + 1);
    node.current_slot().filter(|_| has_run_long)
}

/// After an ordinary reorg they are read well within a slot.
fn unread_committees(node: &Handle) -> Option<Trouble> {
    let waited = node.beacon_chain()?.feed.has_awaited_committees(node.current_slot()?);
    (waited > node.chain().spec().slot_duration()).then(|| {
        "the committees have not been read since a reorg, so this node may count no vote and its own signer signs none; \
         its log has the beacon node's answer"
            .into()
    })
}

/// Trouble in which not even a client's vote gets anywhere. One that is handed over needs no committees here.
pub(crate) fn stoppage(node: &Handle, is_trusted: bool) -> Option<Trouble> {
    if node.0.is_leaving.load(Ordering::SeqCst) {
        return Some(
            "this node is stopping, so no validator can vote here; use another, or wait until it is back"
                .into(),
        );
    }
    let beacon_nodes = beacon_nodes(node, is_trusted);
    if !beacon_nodes.is_empty() && beacon_nodes.iter().all(|it| !it.usable) {
        let names: Vec<_> = beacon_nodes.into_iter().map(|it| it.name).collect();
        return Some(format!(
            "no beacon node is usable ({}), so no validator can vote here; mend one, or add another with --beacon-node",
            names.join(", ")
        ));
    }
    if let Some(trouble) = counts_nothing(node).filter(|_| !hands_over(node)) {
        return Some(trouble);
    }
    let slot = slot_once_fed(node)?;
    let mut recent = slot.checked_sub(SILENT_SLOTS.into())?.through(slot);
    recent.all(|slot| node.chain().feed().values(slot).is_empty()).then(|| {
        format!("the chain has given no head for slot {slot}, so no validator can vote here; check its feed")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_is_out_of_step_if_it_cuts_over_an_eighth_off_the_slot() {
        let (_folder, node) = Handle::idle();
        for (ahead, is_out) in [(-1.1, true), (-0.9, false), (0.52, false), (0.6, true)] {
            node.metrics().traffic.clock_skew.set(ahead);
            assert_eq!(out_of_step(&node).is_some(), is_out, "{ahead} s ahead");
        }
    }

    #[tokio::test]
    async fn a_node_that_is_stopping_does_not_say_that_it_is_well() {
        let (_folder, node) = Handle::idle();
        assert_eq!(trouble(&node, false), None);
        crate::leave::hand_on_votes(&node).await;
        assert!(trouble(&node, false).is_some_and(|it| it.contains("stopping")));
    }
}
