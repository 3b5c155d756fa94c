//! One process's handle on the chain.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use types::{Epoch, Spec};

use crate::{Committees, DevFeed, EpochInfo, Feed, Network, NetworkError};

/// The previous epoch, the current one, two ahead, and one for a stray question.
const CACHED_EPOCHS: usize = 5;

type Drawn = Arc<OnceLock<Arc<Committees>>>;

/// Constants, a feed and the committees drawn from it. Node, API and signer share one, and so each shuffle.
pub struct Chain {
    spec: Spec,
    feed: Arc<dyn Feed>,
    /// The least recently used first. Each has what it is drawn from, since a chain may replace an epoch.
    drawn: Mutex<VecDeque<(Epoch, EpochInfo, Drawn)>>,
}

impl Chain {
    /// A chain that follows `feed`.
    pub fn new(spec: Spec, feed: Arc<dyn Feed>) -> Self {
        Self { spec, feed, drawn: Mutex::default() }
    }

    /// The development chain of `network`. This maps its key table.
    pub fn development(network: &Network) -> Result<Self, NetworkError> {
        let feed = DevFeed {
            spec: network.spec.clone(),
            chain: network.development,
            registry: Arc::new(network.open_registry()?),
            roster: Arc::new(network.roster.clone()),
        };
        Ok(Self::new(network.spec.clone(), Arc::new(feed)))
    }

    /// The network's constants.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// What the chain has decided.
    pub fn feed(&self) -> &Arc<dyn Feed> {
        &self.feed
    }

    /// The committees of `epoch`; `None` until the feed knows it.
    ///
    /// The first call for an epoch shuffles, which takes milliseconds, so keep it off the network's thread.
    pub fn committees(&self, epoch: Epoch) -> Option<Arc<Committees>> {
        self.feed.epoch(epoch).map(|info| self.committees_of(epoch, &info))
    }

    /// The same, for an epoch that the feed has given as `info`.
    pub fn committees_of(&self, epoch: Epoch, info: &EpochInfo) -> Arc<Committees> {
        let draw = || Arc::new(Committees::draw(&self.spec, epoch, &info.seed, info.registry.validators()));
        info.committees.clone().unwrap_or_else(|| self.cache_entry(epoch, info).get_or_init(draw).clone())
    }

    /// Frees the shuffles of earlier epochs, 8 bytes a validator each. One that is asked for after all is drawn again.
    pub fn forget_before(&self, epoch: Epoch) {
        self.drawn.lock().unwrap_or_else(PoisonError::into_inner).retain(|(held, ..)| *held >= epoch);
    }

    fn cache_entry(&self, epoch: Epoch, info: &EpochInfo) -> Drawn {
        let mut drawn = self.drawn.lock().unwrap_or_else(PoisonError::into_inner);
        let held = drawn.iter().position(|(held, ..)| *held == epoch).and_then(|at| drawn.remove(at));
        let entry =
            held.filter(|(_, from, _)| from.shuffles_as(info)).map(|(.., entry)| entry).unwrap_or_default();
        if drawn.len() == CACHED_EPOCHS {
            drawn.pop_front();
        }
        drawn.push_back((epoch, info.clone(), entry.clone()));
        entry
    }
}
