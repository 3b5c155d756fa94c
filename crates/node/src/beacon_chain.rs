//! Starts following the beacon nodes of a network whose feed is `beacon`.

use std::sync::Arc;

use anyhow::{Result, ensure};
use beacon::{BeaconFeed, BeaconNode, Pool};
use chain::{Network, Registry, Roster};
use types::FeedKind;

use crate::{Clock, Config};

/// The part of a slot that a beacon node has for an answer. One that hangs is then left before the votes are due.
const TIMEOUT_DIVISOR: u32 = 4;

#[derive(Clone)]
pub(crate) struct BeaconChain {
    pub(crate) pool: Arc<Pool>,
    pub(crate) feed: Arc<BeaconFeed>,
    registry: Arc<Registry>,
    roster: Arc<Roster>,
}

impl BeaconChain {
    /// None under any other feed. It calls no beacon node yet, so a node can start while they are down.
    pub(crate) fn open(config: &Config, network: &Network, clock: &Clock) -> Result<Option<Self>> {
        if network.spec.feed != FeedKind::Beacon {
            ensure!(
                config.beacon_nodes.is_empty(),
                "--beacon-node is set, but the network file does not have `feed = \"beacon\"`; \
                 make one with `sealcast network new --beacon-node URL`"
            );
            return Ok(None);
        }
        ensure!(
            !config.beacon_nodes.is_empty(),
            "this network follows a beacon chain: give --beacon-node, such as http://127.0.0.1:9596"
        );
        let timeout = network.spec.slot_duration() / TIMEOUT_DIVISOR;
        let nodes = config.beacon_nodes.iter().map(|url| BeaconNode::new(url, timeout));
        let clock = clock.clone();
        Ok(Some(Self {
            pool: Arc::new(Pool::new(nodes.collect::<Result<_>>()?, &network.spec)),
            feed: Arc::new(BeaconFeed::new(&network.spec, Arc::new(move || clock.unix_time()))),
            registry: Arc::new(network.open_registry()?),
            roster: Arc::new(network.roster.clone()),
        }))
    }

    /// Ends only if every beacon node is on another chain.
    pub(crate) async fn follow(self, on_news: impl Fn() + Sync) -> anyhow::Error {
        beacon::follow(&self.pool, &self.feed, self.registry, self.roster, on_news).await
    }
}
