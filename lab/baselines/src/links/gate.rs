//! Who may start a handshake, and who may keep a connection.
//!
//! Each roster node has an allowance of its own. Strangers share one, and a fixed number of places, so any
//! number of them cannot keep a roster node out. A guest that behaved for a while becomes a *regular*: it gets
//! its own allowance and a place too, so a builder can restart while strangers fill the house.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use libp2p::PeerId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::budget::Budget;
use super::limits::Limits;
use super::ticket::Ticket;

/// Handshakes a second, and at once, for one known identity: ample for redialling, too few to do harm.
const KNOWN_HANDSHAKES: (u32, u32) = (4, 12);
/// One link, one from dialling each other at once, and some that are closing.
const CONNECTIONS_PER_MEMBER: usize = 6;
const CONNECTIONS_PER_GUEST: usize = 3;
/// Strangers can make identities for free, so remembering more of them would buy nothing.
const MAX_BANNED_GUESTS: usize = 4096;

/// Why a connection was turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Denied {
    #[error("the peer is banned")]
    Banned,
    #[error("too many handshakes")]
    TooManyHandshakes,
    #[error("too many connections with one peer")]
    TooManyConnections,
    #[error("no room for another guest")]
    NoRoom,
}

#[derive(Clone)]
pub(super) struct Gate(Arc<Mutex<State>>);

struct State {
    own: PeerId,
    max_guests: usize,
    members: HashSet<PeerId>,
    /// Oldest first.
    regulars: VecDeque<PeerId>,
    bans: HashMap<PeerId, Instant>,
    allowances: HashMap<PeerId, Budget>,
    strangers: Budget,
    connections: HashMap<PeerId, usize>,
    stranger_connections: usize,
}

/// One connection's place. Dropping it frees the place.
pub(super) struct Place {
    gate: Gate,
    peer: PeerId,
    stranger: bool,
    pub(super) on_roster: bool,
}

impl Gate {
    pub(super) fn new(own: PeerId, limits: &Limits) -> Self {
        let rate = limits.stranger_handshakes_per_second;
        Self(Arc::new(Mutex::new(State {
            own,
            max_guests: limits.max_guests,
            members: HashSet::new(),
            regulars: VecDeque::new(),
            bans: HashMap::new(),
            allowances: HashMap::new(),
            strangers: Budget::new(rate, rate.saturating_mul(4)),
            connections: HashMap::new(),
            stranger_connections: 0,
        })))
    }

    pub(super) fn set_members(&self, members: HashSet<PeerId>) {
        let state = &mut *self.0.lock();
        state.allowances.retain(|peer, _| members.contains(peer));
        state.members = members;
    }

    /// Charges an inbound handshake to the ticket's holder if we know it, else to the strangers.
    pub(super) fn allow_handshake(&self, ticket: Option<&Ticket>) -> Result<(), Denied> {
        let state = &mut *self.0.lock();
        if let Some(ticket) = ticket {
            let peer = ticket.claims();
            if state.is_banned(&peer) {
                return Err(Denied::Banned);
            }
            if state.knows(&peer) && ticket.is_for(&state.own) {
                let (rate, burst) = KNOWN_HANDSHAKES;
                let allowance = state.allowances.entry(peer).or_insert_with(|| Budget::new(rate, burst));
                return allowance.take().then_some(()).ok_or(Denied::TooManyHandshakes);
            }
        }
        if state.stranger_connections >= state.max_guests {
            return Err(Denied::NoRoom);
        }
        state.strangers.take().then_some(()).ok_or(Denied::TooManyHandshakes)
    }

    /// Gives an authenticated peer a place.
    pub(super) fn admit(&self, peer: PeerId) -> Result<Place, Denied> {
        let state = &mut *self.0.lock();
        let (on_roster, stranger) = (state.members.contains(&peer), !state.knows(&peer));
        let most = if on_roster { CONNECTIONS_PER_MEMBER } else { CONNECTIONS_PER_GUEST };
        if state.is_banned(&peer) {
            return Err(Denied::Banned);
        }
        if state.connections.get(&peer).is_some_and(|&open| open >= most) {
            return Err(Denied::TooManyConnections);
        }
        if stranger && state.stranger_connections >= state.max_guests {
            return Err(Denied::NoRoom);
        }
        *state.connections.entry(peer).or_default() += 1;
        state.stranger_connections += usize::from(stranger);
        Ok(Place { gate: self.clone(), peer, stranger, on_roster })
    }

    /// Makes a guest a regular, in place of the oldest one that is not connected. With none such, it stays a stranger.
    pub(super) fn make_regular(&self, peer: PeerId) {
        let state = &mut *self.0.lock();
        if state.knows(&peer) {
            return;
        }
        if state.regulars.len() >= state.max_guests {
            let absent = state.regulars.iter().find(|regular| !state.connections.contains_key(regular));
            let Some(&absent) = absent else { return };
            state.forget_regular(&absent);
        }
        state.regulars.push_back(peer);
    }

    pub(super) fn ban(&self, peer: PeerId, duration: Duration) {
        let state = &mut *self.0.lock();
        let now = Instant::now();
        state.forget_regular(&peer);
        state.bans.retain(|_, until| *until > now);
        if state.members.contains(&peer) || state.bans.len() < MAX_BANNED_GUESTS {
            state.bans.insert(peer, now + duration);
        }
    }

    pub(super) fn is_banned(&self, peer: &PeerId) -> bool {
        self.0.lock().is_banned(peer)
    }
}

impl State {
    fn knows(&self, peer: &PeerId) -> bool {
        self.members.contains(peer) || self.regulars.contains(peer)
    }

    fn is_banned(&self, peer: &PeerId) -> bool {
        self.bans.get(peer).is_some_and(|until| *until > Instant::now())
    }

    fn forget_regular(&mut self, peer: &PeerId) {
        self.regulars.retain(|regular| regular != peer);
        self.allowances.remove(peer);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.gate.0.lock();
        state.stranger_connections -= usize::from(self.stranger);
        if let Some(open) = state.connections.get_mut(&self.peer) {
            *open -= 1;
            if *open == 0 {
                state.connections.remove(&self.peer);
            }
        }
    }
}
