//! This node's peers, and what it is to them: all that `sealcast doctor` compares between nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{Extension, State};
use chain::{Multiaddr, PeerId, Roster};
use https::Trust;
use protocol::{Peer, PeerHealth, PeerState, Strain};
use serde::Serialize;
use types::{Hash256, NodeId};

use super::error::ApiResult;
use super::format::data;
use super::state::Api;
use crate::admission::Refused;
use crate::health::{self, BeaconNodeHealth, Trouble};
use crate::metrics::NetworkFault;

#[derive(Serialize)]
struct ListedPeer {
    /// None for a guest, as are the three that follow.
    node: Option<NodeId>,
    peer_id: Option<PeerId>,
    address: Option<Multiaddr>,
    region: Option<String>,
    state: &'static str,
    round_trip_ms: Option<f64>,
    shunned: bool,
}

#[derive(Serialize)]
struct Identity {
    peer_id: PeerId,
    node: Option<NodeId>,
    address: Option<Multiaddr>,
    roster_size: usize,
    network_digest: Hash256,
    running_ms: u64,
    clock_ahead_ms: i64,
    disagreements: Vec<Disagreement>,
    /// Whether it is off the roster and has a credential to show.
    is_member: bool,
    refusals: Vec<Refused>,
    network_faults: Vec<NetworkFault>,
    trouble: Option<Trouble>,
    /// Once that upgrade has begun, it is `trouble`.
    upgrade_due: Option<String>,
    beacon_nodes: Vec<BeaconNodeHealth>,
    cannot_read_blocks: bool,
    opening_keystores: bool,
    own_lag_ms: u128,
    network_lag_ms: u128,
    shunned: Vec<NodeId>,
    unix_time_ms: u64,
}

#[derive(Serialize)]
struct Disagreement {
    node: NodeId,
    differences: String,
}

pub(super) async fn all(State(api): State<Api>) -> ApiResult {
    let mut peers = api.node.peer_health().await?;
    if peers.is_empty() {
        // A core that keeps no account of its peers still has the transport's.
        let open = api.node.peers().await?.into_iter();
        peers.extend(open.map(|it| PeerHealth {
            peer: it.peer,
            round_trip: None,
            state: PeerState::Answering,
        }));
    }
    peers.sort_unstable_by_key(|it| it.peer);
    api.slow_read(move |api| {
        let (roster, shunned) = (roster(api), api.node.0.strain.lock().shunned.clone());
        let listed = |PeerHealth { peer, round_trip, state }| {
            let node = if let Peer::Node(node) = peer { Some(node) } else { None };
            let entry = node.and_then(|node| roster.get(node));
            ListedPeer {
                node,
                peer_id: entry.map(|it| it.peer_id),
                address: entry.map(|it| it.address.clone()),
                region: entry.and_then(|it| it.region.clone()),
                state: state.into(),
                round_trip_ms: round_trip.map(|it| it.as_micros() as f64 / 1000.0),
                shunned: node.is_some_and(|node| shunned.binary_search(&node).is_ok()),
            }
        };
        Ok(data(peers.into_iter().map(listed).collect::<Vec<_>>()))
    })
    .await
}

pub(super) async fn own(State(api): State<Api>, Extension(trust): Extension<Trust>) -> ApiResult {
    api.slow_read(move |api| {
        let (node, roster) = (&api.node, roster(api));
        let disagreements = node.0.disagreements.lock().clone().into_iter();
        let disagreements = disagreements.map(|(node, (_, differences))| Disagreement { node, differences });
        let Strain { own_lag, network_lag, shunned } = node.0.strain.lock().clone();
        Ok(data(Identity {
            peer_id: node.peer_id(),
            node: node.node_id(),
            address: node.node_id().and_then(|id| roster.get(id)).map(|entry| entry.address.clone()),
            roster_size: roster.active().count(),
            network_digest: node.schedule().network().digest(),
            running_ms: node.0.started.elapsed().as_millis() as u64,
            clock_ahead_ms: (node.metrics().clock_ahead() * 1000.0) as i64,
            disagreements: disagreements.collect(),
            is_member: node.node_id().is_none()
                && node.0.admission.credential(node.clock().unix_time()).is_some(),
            refusals: node.0.admission.refusals(),
            network_faults: node.metrics().traffic.faults.lock().clone(),
            trouble: health::trouble(node, trust.is_granted()),
            upgrade_due: crate::upgrade::outdated(node).filter(|it| !it.has_begun).map(|it| it.message),
            beacon_nodes: health::beacon_nodes(node, trust.is_granted()),
            cannot_read_blocks: api.node.beacon_chain().is_some_and(|it| it.cannot_read_blocks.load(Relaxed)),
            opening_keystores: health::is_opening_keystores(node),
            own_lag_ms: own_lag.as_millis(),
            network_lag_ms: network_lag.as_millis(),
            shunned,
            unix_time_ms: api.now().as_millis() as u64,
        }))
    })
    .await
}

/// This epoch's roster, or the file's while the chain has not given the epoch.
pub(super) fn roster(api: &Api) -> Arc<Roster> {
    let (schedule, epoch) = (api.node.schedule(), api.epoch());
    match api.epoch_info(epoch) {
        Ok(info) => schedule.apply(epoch, info).roster,
        Err(_) => schedule.network().roster_at(epoch).into(),
    }
}
