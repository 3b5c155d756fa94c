//! Connections that have yet to send anything, from where writers come.
//!
//! A client may open a whole pool of connections before it writes to any. Until then nobody can tell that they are not a
//! stranger's, and they would turn each other out. Here they hold no place and no buffer, only a file.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use hyper::rt::Timer;
use tokio::net::TcpStream;
use tokio::task::{AbortHandle, JoinSet};

use crate::idle::IdleTimer;

/// Dropping this closes them all.
pub(crate) struct Lobby {
    places: usize,
    patience: Duration,
    waiting: JoinSet<Option<(TcpStream, IpAddr)>>,
    /// Oldest first.
    order: VecDeque<AbortHandle>,
}

impl Lobby {
    /// One that stays silent for longer than `patience` is closed, as is the oldest when all `places` are taken.
    pub(crate) fn new(places: usize, patience: Duration) -> Self {
        Self { places, patience, waiting: JoinSet::new(), order: VecDeque::new() }
    }

    pub(crate) fn seat(&mut self, socket: TcpStream, from: IpAddr) {
        if self.order.len() >= self.places {
            self.order.retain(|it| !it.is_finished());
        }
        if self.order.len() >= self.places {
            self.order.pop_front().inspect(AbortHandle::abort);
        }
        let patience = self.patience;
        self.order.push_back(self.waiting.spawn(async move {
            let first = &mut [0];
            tokio::select! {
                biased;
                peeked = socket.peek(first) => peeked.ok()?,
                () = IdleTimer.sleep(patience) => return None,
            };
            Some((socket, from))
        }));
    }

    /// The next that has sent something.
    pub(crate) async fn next(&mut self) -> (TcpStream, IpAddr) {
        while let Some(ended) = self.waiting.join_next().await {
            if let Ok(Some(caller)) = ended {
                return caller;
            }
        }
        std::future::pending().await
    }
}
