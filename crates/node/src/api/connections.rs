//! The API's open connections, and who must leave when there are too many.
//!
//! A connection is *trusted* once it has shown the right to write, and is then never evicted. When all places
//! are taken, a newcomer takes the place of the oldest untrusted connection of the address that has the most. So
//! strangers cannot lock out a signer, and those at one address cannot evict a reader at another.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tokio::task::{AbortHandle, JoinSet};

/// Only if all of them are trusted do further clients wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 512;

/// Whether a connection has shown the right to write. Each of its requests carries this.
#[derive(Clone, Default)]
pub(super) struct Trust(Arc<AtomicBool>);

impl Trust {
    pub(super) fn grant(&self) {
        self.0.store(true, Relaxed);
    }

    pub(super) fn is_granted(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// Dropping this closes them all.
#[derive(Default)]
pub(super) struct Connections {
    tasks: JoinSet<()>,
    /// Oldest first.
    open: Vec<(IpAddr, Trust, AbortHandle)>,
}

impl Connections {
    /// Waits until a newcomer can be given a place.
    pub(super) async fn room(&mut self) {
        while self.tasks.try_join_next().is_some() {}
        while self.is_full() && self.open.iter().all(|(_, trust, _)| trust.is_granted()) {
            self.tasks.join_next().await;
        }
    }

    /// Runs `serve`, unless it is evicted first.
    pub(super) async fn admit(&mut self, from: IpAddr, trust: Trust, serve: impl Future + Send + 'static) {
        if self.is_full() {
            self.evict_one();
        }
        self.open.push((from, trust, self.tasks.spawn(async { drop(serve.await) })));
        // Lets it read its request, and its predecessor close, before the next of a flood is taken.
        tokio::task::yield_now().await;
    }

    fn is_full(&mut self) -> bool {
        self.open.retain(|(.., task)| !task.is_finished());
        self.open.len() >= MAX_CONNECTIONS
    }

    fn evict_one(&mut self) {
        let strangers = || self.open.iter().enumerate().filter(|(_, (_, trust, _))| !trust.is_granted());
        let mut held = HashMap::<IpAddr, usize>::new();
        strangers().for_each(|(_, (from, ..))| *held.entry(*from).or_default() += 1);
        // Of equals this gives the last, which is the oldest.
        if let Some((index, _)) = strangers().rev().max_by_key(|(_, (from, ..))| held[from]) {
            self.open.remove(index).2.abort();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot::{Sender, channel};

    use super::*;

    /// A connection that lasts until it is turned out or the sender is dropped.
    async fn connect(connections: &mut Connections, address: u8, trusted: bool) -> Sender<()> {
        let ((sender, receiver), trust) = (channel(), Trust(Arc::new(trusted.into())));
        connections.room().await;
        connections.admit([192, 0, 2, address].into(), trust, receiver).await;
        sender
    }

    #[tokio::test]
    async fn a_flood_turns_out_only_its_own_oldest() {
        let mut connections = Connections::default();
        let (signer, builder) =
            (connect(&mut connections, 1, true).await, connect(&mut connections, 2, false).await);
        let mut flood = Vec::new();
        for _ in 0..2 * MAX_CONNECTIONS {
            flood.push(connect(&mut connections, 1, false).await);
        }
        assert!(!signer.is_closed() && !builder.is_closed());
        let (gone, left) = flood.split_at(MAX_CONNECTIONS + 2);
        assert!(gone.iter().all(Sender::is_closed) && !left.iter().any(Sender::is_closed));
    }

    #[tokio::test]
    async fn when_all_are_trusted_a_newcomer_waits() {
        let (mut connections, mut writers) = (Connections::default(), Vec::new());
        for _ in 0..MAX_CONNECTIONS {
            writers.push(connect(&mut connections, 1, true).await);
        }
        assert!(connections.room().now_or_never().is_none());
        writers.pop();
        connections.room().await;
    }
}
