//! Roster nodes whose payloads come from an address that is neither the roster's nor proved.
//!
//! Until one has proved it, copies of what it is sent are kept. They are sealed already, so if the first did arrive,
//! the copy is dropped as a replay.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use types::NodeId;

use crate::calls::RETRY;

/// How long copies wait for the hello after the last payload: a retry, and the longest round trip twice.
const KEPT_FOR: Duration = Duration::from_millis(1050);
/// Together these bound the copies to 2.5 MB, and the notices to 512 a second.
const MOST_STRAYS: usize = 128;
const MOST_COPIES: usize = 16;

#[derive(Default)]
pub(crate) struct Strays(BTreeMap<NodeId, Stray>);

struct Stray {
    address: SocketAddr,
    until: Duration,
    tell_from: Duration,
    copies: Vec<Vec<u8>>,
}

impl Strays {
    pub(crate) fn heard(&mut self, now: Duration, node: NodeId, address: SocketAddr) {
        let until = now + KEPT_FOR;
        if let Some(stray) = self.0.get_mut(&node) {
            (stray.address, stray.until) = (address, until);
        } else if self.0.len() < MOST_STRAYS {
            self.0.insert(node, Stray { address, until, tell_from: now, copies: Vec::new() });
        }
    }

    /// One that is calling needs no notice: its next hello is challenged.
    pub(crate) fn called(&mut self, now: Duration, node: NodeId) {
        if let Some(stray) = self.0.get_mut(&node) {
            stray.tell_from = now + KEPT_FOR;
        }
    }

    /// This datagram is leaving for a node. Returns where to tell it that it has moved, if that is due.
    pub(crate) fn sent(&mut self, now: Duration, node: NodeId, datagram: &[u8]) -> Option<SocketAddr> {
        let stray = self.0.get_mut(&node)?;
        if stray.copies.len() < MOST_COPIES {
            stray.copies.push(datagram.to_vec());
        }
        (stray.tell_from <= now).then(|| {
            stray.tell_from = now + RETRY;
            stray.address
        })
    }

    /// A node has proved an address. Returns what to send there.
    pub(crate) fn proved(&mut self, node: NodeId) -> Vec<Vec<u8>> {
        self.0.remove(&node).map(|stray| stray.copies).unwrap_or_default()
    }

    pub(crate) fn sweep(&mut self, now: Duration) {
        self.0.retain(|_, stray| now < stray.until);
    }
}
