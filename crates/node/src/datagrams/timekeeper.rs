//! Runs a node's [`TimePoll`] on its socket, and publishes the result for its signers.

use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, Instant};

use net::Socket;
use tokio::time::{Sleep, sleep};
use types::{FeedKind, NodeId};

use super::time_poll::{TimePoll, bears_out, steady_time};
use crate::report::TOLERATED_SKEW;
use crate::{Contact, Handle};

/// Several of the rounds of a peer that waits for the time.
const CALL_FOR: Duration = Duration::from_secs(4);

pub(super) struct Timekeeper {
    node: Handle,
    poll: TimePoll,
    is_on_roster: bool,
    /// None until there is a roster.
    timer: Option<Pin<Box<Sleep>>>,
}

impl Timekeeper {
    /// From now on, signers wait for it.
    pub(super) fn new(node: Handle) -> Self {
        let mut poll = TimePoll::new(node.chain().spec().slot_duration(), steady_time());
        // The roster comes with the first slot's committees, and a lone node's signer need not wait for those.
        let network = node.network();
        let may_grow = network.spec.feed == FeedKind::External || !network.changes.is_empty();
        if !may_grow && network.roster.active().all(|(_, entry)| entry.peer_id == node.peer_id()) {
            poll.set_peers(Vec::new());
        }
        let timekeeper = Self { node, poll, is_on_roster: false, timer: None };
        timekeeper.publish();
        timekeeper
    }

    pub(super) fn node(&self) -> &Handle {
        &self.node
    }

    pub(super) fn roster_changed(&mut self, contacts: &[Contact]) {
        let others = contacts.iter().filter(|contact| contact.identity != self.node.peer_id());
        self.poll.set_peers(others.map(|contact| contact.node).collect());
        self.is_on_roster = contacts.iter().any(|contact| contact.identity == self.node.peer_id());
        self.timer.get_or_insert_with(|| Box::pin(sleep(Duration::ZERO)));
        self.publish();
    }

    pub(super) fn answered(
        &mut self,
        socket: &mut Socket,
        node: NodeId,
        time: Duration,
        round_trip: Duration,
        is_confirmed: Option<bool>,
    ) {
        self.poll.answered(steady_time(), node, time, round_trip, is_confirmed);
        // It may need our answer, and can ask only while we call it.
        if is_confirmed == Some(false) && self.is_on_roster && !socket.endpoint().is_reachable() {
            socket.keep_open(node, CALL_FOR);
        }
        self.publish();
        self.tell_askers(socket);
    }

    /// Asks what is due, and sees to it that the task is woken when more is.
    pub(super) fn poll(&mut self, socket: &mut Socket, seems_ahead_s: f64, cx: &mut Context<'_>) {
        while self.timer.as_mut().is_some_and(|timer| timer.as_mut().poll(cx).is_ready()) {
            self.note_ports();
            self.stand_in_for_beacon_nodes();
            let due = self.poll.take_due(steady_time(), self.node.clock().unix_time(), seems_ahead_s);
            due.into_iter().for_each(|node| socket.ask_time(node));
            let next = Instant::now() + self.poll.next_due().since(steady_time());
            self.timer.iter_mut().for_each(|timer| timer.as_mut().reset(next.into()));
            self.publish();
            self.tell_askers(socket);
        }
    }

    /// By how many seconds our clock is ahead, and by how many more peers' packets are old, if they seem so many old.
    pub(super) fn clock_ahead_and_delay(&self, by_stamps: f64) -> (f64, f64) {
        let (now, clock) = (steady_time(), self.node.clock().unix_time());
        let ahead = match by_stamps {
            // A node whose clock is far out is sent too few packets to tell by, and its questions are still answered.
            0.0 => return (self.poll.far_ahead(now, clock).unwrap_or(0.0), 0.0),
            // They may have waited in a queue, which only the answers can tell from a clock that is ahead.
            old if old > TOLERATED_SKEW.as_secs_f64() => {
                self.poll.ahead(now, clock).map_or(old, |it| it.clamp(0.0, old))
            }
            _ => by_stamps,
        };
        (ahead, by_stamps - ahead)
    }

    fn note_ports(&mut self) {
        let (chain, slot) = (self.node.chain(), self.node.current_slot().unwrap_or_default());
        if let Some(epoch) = chain.feed().epoch(chain.spec().epoch_of(slot)) {
            self.poll.set_portless(
                epoch.roster.active().filter(|(_, it)| !it.reachable).map(|(id, _)| id).collect(),
            );
        }
    }

    /// While none is usable, only the peers can show that the time which the last one told has not drifted since.
    fn stand_in_for_beacon_nodes(&mut self) {
        let Some(chain) = self.node.beacon_chain() else { return };
        self.poll.renews = chain.pool.states().iter().all(|(_, is_usable)| !is_usable);
        if let Some(peers) = self.node.peers_clocks().told().filter(|_| self.poll.renews)
            && let Some(age) = peers.age
        {
            chain.feed.confirm_time(peers.earliest, age);
        }
    }

    fn tell_askers(&self, socket: &mut Socket) {
        socket.confirm_clock(|clock| bears_out(self.node.peers_clocks(), clock));
    }

    fn publish(&self) {
        *self.node.0.peers_time.lock() = self.poll.tally(steady_time());
    }
}
