//! The one rule by which a question goes from one beacon node to the next.
//!
//! Those of the best standing are asked in order. The next is asked as soon as one fails, or *beside* it once it has taken
//! too long, and the first answer counts. One that is no longer among the best is left, and asked anew if it is again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use chain::ranking::Standing::{self, Slow, Unusable};
use chain::ranking::is_asked;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use types::{Attestation, Epoch, Hash256, Slot};

use super::{NONE_USABLE, Pool};
use crate::{BeaconFeed, BeaconNode};

/// The part of a slot that a node has to itself for one of our own questions.
const PATIENCE_DIVISOR: u32 = 4;
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// For one question whose answer depends on the fork, keeps a spare from overriding a followed node that is only slow.
pub(crate) struct Precedence<'a> {
    pool: &'a Pool,
    feed: &'a BeaconFeed,
    failed: Mutex<BTreeSet<usize>>,
}

impl<'a> Precedence<'a> {
    pub(crate) fn new(pool: &'a Pool, feed: &'a BeaconFeed) -> Self {
        Self { pool, feed, failed: Mutex::default() }
    }

    /// Holds a spare's answer back until the followed node has failed, unless it `is_good` and the spare is on that one's fork.
    pub(crate) async fn admit<T>(&self, node: &BeaconNode, answer: Result<T>, is_good: bool) -> Result<T> {
        let Some(rank) = self.pool.rank_of(node) else { return answer };
        self.failed.lock().extend(answer.is_err().then_some(rank));
        let comes_first = |followed: usize| {
            let has_failed = self.failed.lock().contains(&followed) || self.pool.nodes[followed].leads_back();
            followed != rank && !has_failed && !(is_good && self.feed.keeps_up_with(rank, followed))
        };
        while answer.is_ok() && self.pool.preferred().is_some_and(comes_first) {
            sleep(LOOK_EVERY).await;
        }
        answer
    }
}

impl Pool {
    /// Asks the usable nodes, until one answers. One request can be lost while its node is well. So once all have had
    /// their turn, a second round runs beside the first, and begins anew after twice as long each time.
    pub async fn ask<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        self.ask_again_after(Duration::ZERO, question).await
    }

    /// The same for a costly question, whose repeats could swamp a node. The first round has at least `wait` to itself.
    pub(crate) async fn ask_again_after<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        wait: Duration,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let patience = self.slot / PATIENCE_DIVISOR;
        let again = async {
            let mut round = wait.max(patience * self.nodes.len() as u32);
            sleep(round).await;
            loop {
                round *= 2;
                let until = Instant::now() + round;
                if let Ok(Ok(answer)) = timeout_at(until, self.in_turn(Slow, patience, &question)).await {
                    return answer;
                }
                sleep_until(until).await;
            }
        };
        tokio::select! {
            biased;
            answer = self.in_turn(Slow, patience, &question) => answer,
            answer = again => Ok(answer),
        }
    }

    /// Asks only the followed node, for an answer that means something only on its fork.
    pub async fn ask_followed<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let question = &question;
        let asking = self.ask(|node| async move {
            ensure!(self.is_preferred(node), "it is not the one that is followed");
            question(node).await
        });
        asking.await
    }

    /// The aggregate of the first usable node that has one; after a failover the followed one may not. If that takes
    /// longer than `patience`, a spare's will do.
    pub async fn aggregate(
        &self,
        slot: Slot,
        committee: u32,
        root: Hash256,
        patience: Duration,
    ) -> Option<Attestation> {
        self.in_turn(Slow, patience, |node| node.aggregate(slot, committee, root)).await.ok()
    }

    /// The block that decides the committees of `epoch` at this node. If it is slow to say, its next event will do.
    pub(crate) async fn dependent_root(&self, node: &BeaconNode, epoch: Epoch) -> Result<Hash256> {
        let told = async {
            let mut events = self.deciders[self.rank_of(node)?].subscribe();
            sleep(node.timeout).await;
            loop {
                events.changed().await.ok()?;
                if let Some((_, root)) = events.borrow().iter().find(|(of, _)| *of == epoch) {
                    return Some(*root);
                }
            }
        };
        tokio::select! {
            biased;
            answer = node.dependent_root(epoch) => answer,
            Some(root) = told => Ok(root),
        }
    }

    /// One round, of nodes whose standing is at least `lowest`. If all fail, the error is that of the first in the list.
    pub(super) async fn in_turn<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        lowest: Standing,
        patience: Duration,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let (mut untried, mut failures) = (BTreeSet::from_iter(self.onward()), BTreeMap::new());
        let mut open = FuturesUnordered::new();
        loop {
            let next = untried.iter().copied().find(|rank| is_asked(&self.standings.borrow(), *rank, lowest));
            if let Some(rank) = next {
                untried.remove(&rank);
                open.push(self.while_among_the_best(rank, question(&self.nodes[rank])));
            }
            match tokio::time::timeout(patience, open.next()).await {
                Ok(Some((_, Some(Ok(answer))))) => return Ok(answer),
                Ok(Some((rank, Some(Err(error))))) => {
                    failures.insert(rank, error.context(self.nodes[rank].to_string()));
                }
                Ok(Some((rank, None))) => _ = untried.insert(rank),
                Ok(None) => {
                    return Err(failures.into_values().next().unwrap_or_else(|| anyhow!(NONE_USABLE)));
                }
                Err(_) => {}
            }
        }
    }

    async fn while_among_the_best<T>(
        &self,
        rank: usize,
        answer: impl Future<Output = T>,
    ) -> (usize, Option<T>) {
        let mut standings = self.standings.subscribe();
        tokio::select! {
            biased;
            () = async { _ = standings.wait_for(|all| !is_asked(all, rank, Unusable)).await } => (rank, None),
            answer = answer => (rank, Some(answer)),
        }
    }
}

#[cfg(test)]
mod tests {
    use chain::ranking::Standing::Usable;
    use futures::poll;
    use types::Spec;

    use super::*;

    #[tokio::test]
    async fn a_node_that_was_left_for_a_better_one_is_asked_again_when_it_is_the_best() {
        let node = || BeaconNode::new("http://127.0.0.1:1", Duration::from_secs(1)).unwrap();
        let (pool, asked) = (Pool::new(vec![node(), node()], &Spec::ethereum(1)), &Mutex::new(Vec::new()));
        let stand = |all: [Standing; 2]| _ = pool.standings.send_replace(all.into());
        let mut asking = std::pin::pin!(pool.ask(|node| {
            asked.lock().extend(pool.rank_of(node));
            async move { if asked.lock().len() < 3 { std::future::pending().await } else { Ok(()) } }
        }));
        for standings in [[Usable, Usable], [Slow, Usable]] {
            stand(standings);
            assert!(poll!(&mut asking).is_pending());
        }
        stand([Usable, Slow]);
        asking.await.unwrap();
        assert_eq!(*asked.lock(), [0, 1, 0]);
    }
}
