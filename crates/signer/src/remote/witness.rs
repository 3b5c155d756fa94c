//! A node as a witness of the time. Its clock may be the only right one, even if it is of no other use, or another node
//! gives every head first.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::client::Client;
use super::host::Knowledge;
use crate::{Clock, Latest};

/// How soon a node that has given no bounds is asked again.
const RETRY_EVERY: Duration = Duration::from_millis(100);
/// After longer than this, the time is asked again before a head is voted for, or a client's vote or block is signed.
pub(super) const TIME_KEEPS: Duration = Duration::from_millis(100);

/// All of a signer's nodes, for a client's requests, which come at any moment and need no head.
pub(super) struct Witnesses {
    pub nodes: Vec<Client>,
    pub knowledge: Arc<Knowledge>,
    pub monotonic: Clock,
    /// How long to wait for the first answer.
    pub patience: Duration,
    /// When they had last been asked.
    pub asked: Mutex<Option<Instant>>,
}

impl Witnesses {
    /// Asks all, unless that has just been done. Once one has answered, one that hangs holds up a block only briefly.
    pub(super) async fn ask(&self) {
        let mut asked = self.asked.lock().await;
        if asked.is_some_and(|at| at.elapsed() < TIME_KEEPS) {
            return;
        }
        let (knowledge, monotonic) = (&*self.knowledge, &self.monotonic);
        let mut answers = FuturesUnordered::new();
        for (rank, node) in self.nodes.iter().enumerate() {
            answers.push(async move { Witness { node, rank, knowledge, monotonic }.ask().await });
        }
        let mut until = Instant::now() + self.patience;
        while let Ok(Some(answer)) = timeout_at(until, answers.next()).await {
            if let Ok(true) = answer {
                until = until.min(Instant::now() + TIME_KEEPS);
            }
        }
        *asked = Some(Instant::now());
    }
}

pub(super) struct Witness<'a> {
    pub node: &'a Client,
    pub rank: usize,
    pub knowledge: &'a Knowledge,
    pub monotonic: &'a Clock,
}

impl Witness<'_> {
    /// Asks at once, whenever the keys change, and at this interval.
    pub(super) async fn keep_asking(&self, every: Duration) -> Infallible {
        loop {
            // It runs from the question on, so that a slow answer's loose bound is soon replaced.
            let pause = timeout(every, self.knowledge.keys_changed.notified());
            if let Ok(true) = self.ask().await {
                _ = pause.await;
            } else {
                _ = timeout(RETRY_EVERY, pause).await;
            }
        }
    }

    /// False if the node gives no bounds.
    pub(super) async fn ask(&self) -> Result<bool> {
        let (key_changes, asked_at) = (self.knowledge.key_changes(), (self.monotonic)());
        let bounds = self.node.chain_slot().await?.and_then(|(_, bounds)| bounds);
        Ok(bounds.map(|bounds| self.note(&bounds, key_changes, asked_at)).is_some())
    }

    /// Takes an answer that has just come. `key_changes` and `asked_at` are as of its question.
    pub(super) fn note(&self, bounds: &Range<Duration>, key_changes: u64, asked_at: Duration) {
        let latest = Latest { time: bounds.end, asked_at, heard_at: (self.monotonic)() };
        self.knowledge.bound(self.rank, latest, key_changes);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use axum::{Json, Router};
    use serde_json::json;
    use tokio::net::TcpListener;
    use tokio::time::sleep;

    use super::super::client::TIME_BOUNDS;
    use super::*;

    /// The node's later bound goes from one figure to the other, and the signer must learn both.
    async fn hears_both(latest_ms: [u64; 2], every: Duration, in_between: fn(&Knowledge)) {
        let (port, told) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicU64::new(0)));
        let (url, bound) = (format!("http://{}", port.local_addr().unwrap()), told.clone());
        let answer = async move || {
            let status = Json(json!({ "data": { "head_slot": "1" } }));
            ([(TIME_BOUNDS, format!("0-{}", bound.load(Relaxed)))], status)
        };
        tokio::spawn(axum::serve(port, Router::new().fallback(answer)).into_future());
        let node = &Client::new(&url, None, None, Duration::from_secs(600)).unwrap();
        let (knowledge, monotonic): (_, &Clock) = (&Knowledge::new(&[]), &(Arc::new(Duration::default) as _));
        let heard = async {
            for ms in latest_ms {
                told.store(ms, Relaxed);
                in_between(knowledge);
                while knowledge.latest().first().map(|it| it.time) != Some(Duration::from_millis(ms)) {
                    sleep(Duration::from_millis(5)).await;
                }
            }
        };
        let witness = Witness { node, rank: 1, knowledge, monotonic };
        tokio::select! {
            never = witness.keep_asking(every) => match never {},
            heard = timeout(Duration::from_secs(30), heard) => heard.expect("the node was not asked"),
        }
    }

    #[tokio::test]
    #[should_panic(expected = "it waits again")]
    async fn known_issue_313_a_lone_node_that_hangs_is_not_waited_for_again_and_again() {
        let (port, patience) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Duration::from_secs(1));
        let url = format!("http://{}", port.local_addr().unwrap());
        let witnesses = Witnesses {
            nodes: vec![Client::new(&url, None, None, Duration::from_secs(600)).unwrap()],
            knowledge: Arc::new(Knowledge::new(&[])),
            monotonic: Arc::new(Duration::default),
            patience,
            asked: Mutex::default(),
        };
        witnesses.ask().await;
        sleep(2 * TIME_KEEPS).await;
        let began = Instant::now();
        witnesses.ask().await;
        assert!(began.elapsed() < patience, "it waits again");
    }

    #[tokio::test]
    async fn a_spare_is_asked_the_time_as_soon_as_a_key_is_added() {
        hears_both([1000, 2000], Duration::from_secs(600), |knowledge| knowledge.set_keys(Vec::new())).await;
    }

    #[tokio::test]
    async fn a_spares_loose_word_is_replaced_though_no_head_is_wanted() {
        hears_both([9000, 2000], Duration::from_millis(10), |_| ()).await;
    }
}
