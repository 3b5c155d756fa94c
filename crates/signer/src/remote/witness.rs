//! A node as a witness of the time. Its clock may be the only right one, even if it is of no other use, or another node
//! gives every head first.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use chain::Monotonic;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::client::Client;
use super::host::Knowledge;
use super::status::Status;
use crate::known_time::{BootTime, LOOK_EVERY};
use crate::{Clock, Latest};

/// How soon a node that has given no bounds is asked again.
const RETRY_EVERY: Duration = Duration::from_millis(100);
/// After longer than this, the time is asked again before a head is voted for, or a request that has waited is signed.
pub(super) const TIME_KEEPS: Duration = Duration::from_millis(100);

/// All of a signer's nodes, for a client's requests, which come at any moment and need no head.
pub(super) struct Witnesses {
    pub nodes: Vec<Client>,
    pub knowledge: Arc<Knowledge>,
    pub monotonic: Clock<Monotonic>,
    pub slot_length: Duration,
    pub last: Mutex<Option<Round>>,
}

/// One question to all nodes.
pub(super) struct Round {
    began: Instant,
    ended: Instant,
    /// The places in the list of the nodes that gave bounds.
    answered: Vec<usize>,
    has_answer: bool,
    /// When a round last waited for the others too.
    waited_for_all: Instant,
}

impl Witnesses {
    /// Asks all, unless that has just been done, and after the request `arrived`. So whatever a node that answers had learnt
    /// by then counts. Once one has answered, one that hangs holds up a block only briefly.
    /// False if none answers while a signature is of use: they may have learnt of a later time since they last did.
    pub(super) async fn ask(&self, arrived: Instant) -> bool {
        let mut last = self.last.lock().await;
        match &*last {
            Some(round) if !round.has_answer && arrived < round.ended + TIME_KEEPS => return false,
            Some(round) if round.began > arrived && round.ended.elapsed() < TIME_KEEPS => return true,
            _ => {}
        }
        let (knowledge, monotonic) = (&*self.knowledge, &self.monotonic);
        let mut answers = FuturesUnordered::new();
        for (rank, node) in self.nodes.iter().enumerate() {
            answers.push(async move { (rank, Witness { node, rank, knowledge, monotonic }.ask().await) });
        }
        // A client that asks for one signature after another must not wait for a hung spare each time.
        let brief =
            last.take().filter(|it| it.waited_for_all.elapsed() < TIME_KEEPS && !it.answered.is_empty());
        let (began, mut answered) = (Instant::now(), Vec::new());
        let (mut until, mut has_answer) = (began + self.slot_length * 2 / 3, self.nodes.is_empty());
        while !brief.as_ref().is_some_and(|last| last.answered.iter().all(|rank| answered.contains(rank)))
            && let Ok(Some((rank, answer))) = timeout_at(until, answers.next()).await
        {
            has_answer |= answer.is_ok();
            match answer {
                Ok(true) => {
                    answered.push(rank);
                    until = until.min(Instant::now() + TIME_KEEPS);
                }
                Ok(false) => until = until.min(began + self.slot_length / 4),
                Err(_) => {}
            }
        }
        let ended = Instant::now();
        let waited_for_all = brief.map_or(ended, |last| last.waited_for_all);
        *last = Some(Round { began, ended, answered, has_answer, waited_for_all });
        has_answer
    }
}

/// Keeps a [note](crate::known_time) of the peers' time in `folder`, for an export once the signer has stopped.
pub(super) async fn keep_note(
    knowledge: Arc<Knowledge>,
    monotonic: Clock<Monotonic>,
    folder: PathBuf,
) -> Infallible {
    let mut written = None;
    loop {
        sleep(LOOK_EVERY).await;
        let words = knowledge.peers_time().unwrap_or_default();
        let told = words.iter().map(|it| it.latest.at(monotonic())).max().map(BootTime::if_it_is);
        if let Some(told) = told.filter(|it| it.differs_from(written)) {
            let folder = folder.clone();
            // A disk that fails is reported with the next vote.
            written = matches!(spawn_blocking(move || told.write(&folder)).await, Ok(Ok(()))).then_some(told);
        }
    }
}

pub(super) struct Witness<'a> {
    pub node: &'a Client,
    pub rank: usize,
    pub knowledge: &'a Knowledge,
    pub monotonic: &'a Clock<Monotonic>,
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

    /// False if the node gives no bounds yet, or still waits for its peers.
    pub(super) async fn ask(&self) -> Result<bool> {
        let asked_at = (self.monotonic)();
        let status = self.node.status().await?.context("it is busy")?;
        self.note(&status, asked_at);
        Ok(status.bounds.is_some() && !status.peers.holds_up(self.knowledge.has_keystores))
    }

    /// Takes an answer that has just come. Its question left at `asked_at`.
    pub(super) fn note(&self, status: &Status, asked_at: Monotonic) {
        let heard_at = (self.monotonic)();
        self.knowledge.hear_peers(self.rank, status.peers, asked_at..heard_at);
        if let Some(bounds) = &status.bounds {
            let latest = Latest { time: bounds.end, asked_at, heard_at };
            self.knowledge.bound(self.rank, latest);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use axum::response::IntoResponse;
    use axum::{Json, Router};
    use serde_json::json;
    use tokio::net::TcpListener;
    use tokio::sync::watch;

    use super::super::status::time_headers;
    use super::*;

    fn reply(latest_ms: u64) -> impl IntoResponse {
        let headers =
            time_headers(Some(Duration::ZERO..Duration::from_millis(latest_ms)), crate::PeersTime::Silent);
        (headers, Json(json!({ "data": { "head_slot": "1" } })))
    }

    /// The node's later bound goes from one figure to the other, and the signer must learn both.
    async fn hears_both(latest_ms: [u64; 2], every: Duration, in_between: fn(&Knowledge)) {
        let (port, told) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicU64::new(0)));
        let (url, bound) = (format!("http://{}", port.local_addr().unwrap()), told.clone());
        let answer = async move || reply(bound.load(Relaxed));
        tokio::spawn(axum::serve(port, Router::new().fallback(answer)).into_future());
        let node = &Client::new(&url, None, None, Duration::from_secs(600)).unwrap();
        let (knowledge, monotonic) =
            (&Knowledge::new(&[]), &Monotonic::simulated(Arc::new(Duration::default)));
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

    const PATIENCE: Duration = Duration::from_secs(1);

    /// A lone node, which holds every question for as long as it has no later bound to tell.
    async fn lone_node() -> (watch::Sender<Option<u64>>, Witnesses) {
        let (port, (node, latest_ms)) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::channel(None));
        let url = format!("http://{}", port.local_addr().unwrap());
        let answer = async move || {
            let ms = latest_ms.clone().wait_for(Option::is_some).await.ok().and_then(|ms| *ms).unwrap_or(0);
            reply(ms)
        };
        tokio::spawn(axum::serve(port, Router::new().fallback(answer)).into_future());
        let began = Instant::now();
        let witnesses = Witnesses {
            nodes: vec![Client::new(&url, None, None, Duration::from_secs(600)).unwrap()],
            knowledge: Arc::new(Knowledge::new(&[])),
            monotonic: Arc::new(move || Monotonic(began.elapsed())),
            slot_length: PATIENCE * 3 / 2,
            last: Mutex::default(),
        };
        (node, witnesses)
    }

    /// The same, after a client's request has waited for it in vain. From then on no load can use up the patience.
    async fn lone_node_that_hung() -> (watch::Sender<Option<u64>>, Witnesses) {
        let (node, witnesses) = lone_node().await;
        witnesses.ask(Instant::now()).await;
        sleep(2 * TIME_KEEPS).await;
        (node, Witnesses { slot_length: 90 * PATIENCE, ..witnesses })
    }

    fn own_witness(witnesses: &Witnesses) -> Witness<'_> {
        let Witnesses { nodes, knowledge, monotonic, .. } = witnesses;
        Witness { node: &nodes[0], rank: 0, knowledge, monotonic }
    }

    fn assert_has_heard(witnesses: &Witnesses, ms: u64) {
        let latest = witnesses.knowledge.latest().first().map(|it| it.time);
        assert_eq!(latest, Some(Duration::from_millis(ms)), "it would sign by an old time");
    }

    #[tokio::test]
    async fn a_node_that_hung_and_is_back_is_asked_the_time_before_the_next_signature() {
        let (node, witnesses) = lone_node_that_hung().await;
        node.send_replace(Some(1000));
        own_witness(&witnesses).ask().await.unwrap();
        node.send_replace(Some(9000));
        witnesses.ask(Instant::now()).await;
        assert_has_heard(&witnesses, 9000);
    }

    #[tokio::test]
    async fn a_node_that_takes_over_a_quarter_of_a_slot_is_not_taken_for_silent() {
        let (node, witnesses) = lone_node().await;
        let witnesses = Witnesses { slot_length: 8 * PATIENCE, ..witnesses };
        let late = async {
            sleep(4 * PATIENCE).await;
            sleep(PATIENCE / 2).await;
            node.send_replace(Some(9000));
        };
        assert!(tokio::join!(witnesses.ask(Instant::now()), late).0, "it is taken for silent");
    }

    /// No rule passes both this and the next. Not to wait is to sign by an old time, or to refuse.
    #[tokio::test]
    async fn a_node_that_still_hangs_is_waited_for_since_it_may_come_back_with_the_true_time() {
        let (node, witnesses) = lone_node_that_hung().await;
        tokio::spawn(async move {
            sleep(PATIENCE * 3 / 4).await;
            node.send_replace(Some(9000));
        });
        witnesses.ask(Instant::now()).await;
        assert_has_heard(&witnesses, 9000);
    }

    #[tokio::test]
    #[should_panic(expected = "it waits again")]
    async fn known_issue_313_a_lone_node_that_hangs_is_not_waited_for_again_and_again() {
        let (_node, witnesses) = lone_node().await;
        witnesses.ask(Instant::now()).await;
        sleep(2 * TIME_KEEPS).await;
        // Not `timeout`, which a stalled machine would let an overdue wait pass.
        let began = Instant::now();
        witnesses.ask(Instant::now()).await;
        assert!(began.elapsed() < PATIENCE / 2, "it waits again");
    }

    #[tokio::test]
    async fn what_a_node_has_only_just_learnt_of_the_time_counts() {
        let (node, witnesses) = lone_node_that_hung().await;
        for ms in 1..100 {
            node.send_replace(Some(ms));
            witnesses.ask(Instant::now()).await;
            assert_has_heard(&witnesses, ms);
        }
    }

    #[tokio::test]
    #[should_panic(expected = "it would sign by an old time")]
    async fn known_issue_313_what_a_node_has_learnt_counts_though_only_another_answers() {
        let ((_silent, first), (slow, second)) = (lone_node().await, lone_node_that_hung().await);
        slow.send_replace(Some(1000));
        let witnesses = Witnesses { nodes: [first.nodes, second.nodes].concat(), ..second };
        assert!(!witnesses.ask(Instant::now()).await, "it would sign by an old time");
    }

    #[tokio::test]
    async fn requests_that_have_waited_in_vain_together_are_refused_together() {
        let ((node, witnesses), arrived) = (lone_node().await, Instant::now());
        assert!(!witnesses.ask(arrived).await);
        sleep(2 * TIME_KEEPS).await;
        node.send_replace(Some(9000));
        assert_eq!([witnesses.ask(arrived).await, witnesses.ask(Instant::now()).await], [false, true]);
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
