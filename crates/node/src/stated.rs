//! The homes that operators have stated, as far as this node has found them truly signed.
//!
//! Statements are checked as soon as they are known, so that no slot's preparation waits for that. The verdicts are kept in
//! the data folder, since thousands take seconds. If that file is lost, they are only checked again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use chain::stated::{Checked, latest};
use chain::{EpochInfo, Network};
use protocol::Stated;
use roaring::RoaringBitmap;
use signer::beat::{BEAT, next_beat};
use tracing::warn;
use types::{Epoch, NodeId, ValidatorIndex};

use crate::Handle;

/// Some feeds know every epoch.
const EPOCHS_AHEAD: usize = 10;

/// The verdicts of earlier lives.
pub(crate) fn open(network: &Network, data_dir: &Path) -> (Arc<Checked>, PathBuf) {
    let (checked, file) = (Checked::new(network), data_dir.join("checked-homes"));
    checked.load(&file);
    (Arc::new(checked), file)
}

/// Those that are in force in an epoch.
pub(crate) fn of_epoch<'a>(
    checked: &Checked,
    EpochInfo { registry, roster, .. }: &'a EpochInfo,
) -> Vec<Stated<'a>> {
    let homes = latest(&checked.true_among(roster.statements(), registry)).into_iter();
    let stated = homes.map(|(home, validators)| {
        let node = home.and_then(|it| it.peer_id()).and_then(|it| roster.id_of(&it));
        // A node that has left still tells where they are.
        let region =
            home.and_then(|it| it.region.as_deref()).or_else(|| roster.get(node?)?.region.as_deref());
        Stated { node, region, is_withdrawal: home.is_none(), validators }
    });
    stated.collect()
}

/// Each of these validators with each node that a true statement names for it, has named or will. Keys are moved by hand,
/// so they may be running at any of them. It may check signatures.
pub(crate) fn nodes_of(
    node: &Handle,
    epoch: Epoch,
    validators: &RoaringBitmap,
) -> BTreeSet<(ValidatorIndex, NodeId)> {
    let (feed, network) = (node.chain().feed(), node.schedule().network());
    let running = network.spec.epoch_of(node.current_slot().unwrap_or_default());
    let latest = (running..).take(EPOCHS_AHEAD).map_while(|it| feed.epoch(it)).last();
    let Some(EpochInfo { registry, roster, .. }) = latest.or_else(|| feed.epoch(epoch)) else {
        return BTreeSet::new();
    };
    let all = network.changes.iter().flat_map(|it| &it.homes).chain(roster.statements());
    let mut theirs = Vec::from_iter(all.filter(|it| !it.validators().is_disjoint(validators)));
    if let Some(checked) = node.0.checked_homes.get() {
        theirs = checked.true_among(theirs, &registry);
    }
    let named = theirs.into_iter().filter_map(|it| Some((it, roster.id_of(&it.home()?.peer_id()?)?)));
    named
        .flat_map(|(it, id)| {
            (it.validators() & validators).into_iter().map(move |it| (ValidatorIndex(it), id))
        })
        .collect()
}

/// Checks those of the network file and of the feed's later epochs. Runs until it is dropped.
pub(crate) async fn check_ahead(node: Handle, checked: Arc<Checked>, file: PathBuf) {
    let (mut seen, mut has_warned) = (None, false);
    loop {
        next_beat(2 * BEAT).await;
        // Until then the calendar is checking those that are in force.
        let Some(slot) = node.current_slot().filter(|slot| node.view(*slot).is_some()) else { continue };
        let (feed, network) = (node.chain().feed(), node.schedule().network());
        let Some(latest) =
            (network.spec.epoch_of(slot)..).take(EPOCHS_AHEAD).map_while(|it| feed.epoch(it)).last()
        else {
            continue;
        };
        let all = || network.changes.iter().flat_map(|it| &it.homes).chain(latest.roster.statements());
        let state = Some((all().count(), all().last().cloned(), latest.registry.count()));
        if all().next().is_none() || seen == state {
            continue;
        }
        let (all, checked, file) = (Vec::from_iter(all().cloned()), checked.clone(), file.clone());
        let work = move || {
            checked.true_among(&all, &latest.registry);
            checked.save(&file)
        };
        seen = state;
        if let Ok(Err(error)) = tokio::task::spawn_blocking(work).await
            && !std::mem::replace(&mut has_warned, true)
        {
            warn!(%error, "cannot note which stated homes are checked, so the next start will be slower");
        }
    }
}
