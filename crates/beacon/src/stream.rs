//! Keeps one beacon node's stream of heads open. Its loss does not make the node unusable: a client would then vote by
//! its timer, and so do we.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::TryStreamExt;
use tokio::sync::{Notify, watch};
use tracing::warn;

use crate::BeaconNode;
use crate::client::Head;

const REOPEN_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Stream {
    /// The last head that it told of. It also counts as changed when one may have been missed.
    pub head: watch::Sender<Option<Head>>,
    /// It is first opened when the beacon node has been found synced, since one that is not is tried again and again.
    pub may_open: Notify,
    /// How often it has been opened again.
    pub openings: AtomicU64,
    /// Has the stream opened anew.
    pub is_silent: Notify,
}

impl Stream {
    /// Ends only if `on_break` fails. A stream that is refused is asked for less and less often, down to every `longest`.
    pub(crate) async fn run<F: Future<Output = Result<()>>>(
        &self,
        node: &BeaconNode,
        longest: Duration,
        on_head: impl Fn(Head),
        on_break: impl Fn() -> F,
    ) -> Result<Infallible> {
        self.may_open.notified().await;
        let mut pause = None;
        loop {
            let mut heads = pin!(node.heads());
            let error = loop {
                tokio::select! {
                    next = heads.try_next() => match next {
                        Ok(Some(head)) => {
                            on_head(head);
                            self.head.send_replace(Some(head));
                            pause = None;
                        }
                        Ok(None) => break anyhow!("it has ended"),
                        Err(error) => break error,
                    },
                    () = self.is_silent.notified() => break anyhow!("a block has come, and it has not told of it"),
                }
            };
            self.head.send_modify(|_| ());
            on_break().await?;
            if pause.is_none() {
                let error = format!("{error:#}");
                warn!(beacon_node = %node, error, "no events, so votes wait for the deadline; will keep trying");
            }
            let pause = pause.insert(pause.map_or(REOPEN_AFTER, |pause: Duration| longest.min(2 * pause)));
            tokio::time::sleep(*pause).await;
            self.openings.fetch_add(1, Relaxed);
            self.head.send_modify(|_| ());
        }
    }
}
