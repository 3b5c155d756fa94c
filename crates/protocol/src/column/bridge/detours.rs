//! Rule 11: finding a guest that reaches the nodes which we have lost. Its transport then passes sealed frames on.
//!
//! It can neither read nor change them, so a merge that comes this way is still a roster peer's. A guest could not carry
//! all that two large sides send each other. So it makes its offer to a few nodes, and those become go-betweens.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use types::NodeId;

use super::ways::{Client, Ways};
use crate::column::egress::{Io, Turn};
use crate::column::policy::{NEVER, Scene, spend};
use crate::column::tally::Duty;
use crate::wire::{Item, Subject};
use crate::{Peer, Point, Time};

/// How often in a slot guests are asked, how many each time, and how many lost nodes each is told of.
const ASKS_PER_SLOT: u32 = 16;
const ASKED_AT_ONCE: usize = 4;
const NAMED: usize = 8;
/// A guest serves as many roster nodes as have so many peers between them, but no fewer than two.
const PAIRS: usize = 256;
/// With more nodes, a go-between behind a guest is so slow that it holds up those that need no guest.
const LARGE_ROSTER: usize = 2 * PAIRS;
/// As many other guests as the transport introduces.
const GUEST_CLIENTS: usize = 16;
/// The requests that a guest tests in one slot, beyond each peer's first while it has tested fewer peers than this.
const TESTS_PER_SLOT: usize = 32;
/// Lost frames do not explain so many unanswered probes in a row.
const DEAF_AFTER: u8 = 3;

/// One slot's requests for a detour.
#[derive(Debug, Default)]
pub(crate) struct Detours {
    ask_at: Time,
    /// How often we have asked each guest.
    asked: FxHashMap<Peer, usize>,
    /// As a guest: whom each peer has last named, and when. None are left once it has had its offer.
    requests: BTreeMap<Peer, (Vec<NodeId>, Time, Client)>,
    tests: usize,
}

impl Detours {
    /// A peer cannot reach these nodes, and probes show whether we can. If it names none, it makes an offer.
    /// A node that names itself hears some of them.
    pub(crate) fn take<P>(
        &mut self,
        peer: Peer,
        nodes: &[NodeId],
        ways: &mut Ways,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        if nodes.is_empty() {
            if self.asked.contains_key(&peer) {
                ways.offers.insert(peer, scene.slot());
                io.peers.expect_news();
            }
            return;
        }
        let client = match peer {
            Peer::Node(node) if nodes.contains(&node) => Client::UnheardNode,
            Peer::Node(_) => Client::Node,
            Peer::Guest(_) => Client::Guest,
        };
        if !has_place_for(peer, client, ways, scene, io) {
            return check_on_clients(ways, scene, io);
        }
        let is_first = !self.requests.contains_key(&peer) && self.requests.len() < TESTS_PER_SLOT;
        if scene.place.me.is_some() || !(is_first || spend(&mut self.tests, TESTS_PER_SLOT)) {
            return;
        }
        let is_listed = |node: &NodeId| scene.place.topology.row_of(*node).is_some();
        let others = nodes.iter().copied().filter(|node| Peer::Node(*node) != peer);
        let named = Vec::from_iter(others.take(NAMED).filter(is_listed));
        for node in named.iter().copied().chain(node_of(peer).filter(is_listed)) {
            io.probe(node, scene.slot(), Turn::Request);
        }
        self.requests.insert(peer, (named, io.now, client));
    }

    /// Returns when it is next due.
    pub(crate) fn tend<P: Point>(
        &mut self,
        peers_changed: bool,
        knows_go_between: bool,
        ways: &mut Ways,
        duties: &[Duty<P>],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        if io.now < scene.view.start {
            return NEVER;
        }
        self.offer(ways, scene, io);
        for node in std::mem::take(&mut ways.opened) {
            show_votes(Peer::Node(node), duties, scene, io);
        }
        if peers_changed && !ways.offers.is_empty() {
            for node in lost(io) {
                if ways.try_next(node) {
                    // One slow node among those that we named is enough for an offer, which must not end the plan.
                    if !scene.plan.is_on() {
                        io.peers.give_another_chance(node);
                    }
                    io.probe(node, scene.slot(), Turn::Request);
                }
            }
        }
        if !io.peers.is_troubled()
            && !are_some_deaf(ways, scene, io)
            && ways.offers.values().all(|renewed| *renewed == scene.slot())
        {
            return NEVER;
        }
        if self.ask_at <= io.now {
            // On a large roster it is the last resort, and serves a split from its second slot on.
            let is_last_resort = !knows_go_between && io.now >= scene.times.deadline;
            let has_asked =
                self.ask(scene.place.roster.len() <= LARGE_ROSTER || is_last_resort, ways, scene, io);
            self.ask_at =
                io.now + if has_asked { scene.view.length / ASKS_PER_SLOT } else { scene.times.round() };
        }
        self.ask_at
    }

    /// Makes an offer to each peer that has answered since its request, if a node that it named has too.
    /// Only a direct answer counts, since no packet passes two guests.
    fn offer<P>(&mut self, ways: &mut Ways, scene: &Scene, io: &mut Io<P>) {
        for (peer, (named, at, client)) in &mut self.requests {
            let has_answered =
                |node: NodeId| io.peers.has_answered_since(node, *at) && !ways.is_behind_any(node);
            if named.iter().copied().any(has_answered)
                && node_of(*peer).is_none_or(has_answered)
                && has_place_for(*peer, *client, ways, scene, io)
            {
                named.clear();
                ways.clients.insert(*peer, (*client, scene.slot()));
                io.outbox.put(*peer, scene.slot(), &Item::Detour(Vec::new()), Turn::Request);
            }
        }
    }

    /// Asks the next guests if a side is lost and we `may_seek` a way, and else those that we still need for their offers again.
    fn ask<P>(&mut self, may_seek: bool, ways: &Ways, scene: &Scene, io: &mut Io<P>) -> bool {
        let (peers, lost) = (&io.peers, lost(io));
        let has_lost_a_side = !peers.are_busy()
            && ((peers.is_troubled() && 4 * lost.len() >= peers.tried().count())
                || are_some_deaf(ways, scene, io));
        let lost = if has_lost_a_side && may_seek { lost } else { Vec::new() };
        let mut guests = match scene.place.me {
            Some(_) => io.guests(),
            None => Vec::from_iter(io.linked_guests.iter().copied().take(GUEST_CLIENTS)),
        };
        guests.retain(|guest| !ways.offers.contains_key(guest));
        guests.sort_by_key(|guest| (self.asked.get(guest).copied(), guest.is_stranger()));
        guests.truncate(ASKED_AT_ONCE);
        guests.extend(ways.offers.iter().filter(|it| *it.1 != scene.slot()).map(|it| *it.0));
        let unheard = scene.place.me.filter(|_| lost.iter().any(|node| ways.deaf.contains(node)));
        let mut has_asked = false;
        for guest in guests {
            let unreached = Vec::from_iter(ways.behind(guest).chain(lost.iter().copied()));
            if !unreached.is_empty() {
                let times = self.asked.entry(guest).or_default();
                let named = unreached.iter().cycle().skip(*times * NAMED).take(NAMED.min(unreached.len()));
                io.outbox.put(
                    guest,
                    scene.slot(),
                    &Item::Detour(named.copied().chain(unheard).collect()),
                    Turn::Bulk,
                );
                (*times, has_asked) = (*times + 1, true);
            }
        }
        has_asked
    }
}

/// A cell is pushed only once, so a merger that is reached only now must be told what it can ask for.
fn show_votes<P: Point>(peer: Peer, duties: &[Duty<P>], scene: &Scene, io: &mut Io<P>) {
    for duty in duties.iter().filter(|it| it.i_merge && scene.place.merger_for(peer, it.committee).is_some())
    {
        for tally in duty.pool.tallies() {
            let seats = tally.total().seats.difference(&duty.own.held_back);
            if !seats.is_empty() {
                let subject = Subject { committee: duty.committee, value: tally.value.name(), seats };
                io.outbox.put(peer, scene.slot(), &Item::Offer(subject), Turn::Repair);
            }
        }
    }
}

fn lost<P>(io: &Io<P>) -> Vec<NodeId> {
    let mut lost = Vec::from_iter(io.peers.tried().filter(|node| io.peers.is_lost(*node)));
    lost.sort_unstable();
    lost
}

/// A node that is heard and leaves probe after probe unanswered is not down, however few such there are.
fn are_some_deaf<P>(ways: &Ways, scene: &Scene, io: &Io<P>) -> bool {
    let has_guests = !io.memory.guests().is_empty() || !io.linked_guests.is_empty();
    let is_deaf = |node: &NodeId| io.peers.is_lost(*node) && io.peers.probes_in_vain(*node) >= DEAF_AFTER;
    has_guests && scene.place.roster.len() <= LARGE_ROSTER && ways.deaf.iter().any(is_deaf)
}

fn node_of(peer: Peer) -> Option<NodeId> {
    if let Peer::Node(node) = peer { Some(node) } else { None }
}

fn has_place_for<P>(peer: Peer, client: Client, ways: &Ways, scene: &Scene, io: &Io<P>) -> bool {
    let places = if client == Client::Guest {
        GUEST_CLIENTS
    } else {
        (PAIRS / scene.place.roster.len().max(1)).max(2)
    };
    let alike = ways.clients.iter().filter(|(other, (its, _))| **other != peer && *its == client);
    alike.filter(|(other, _)| node_of(**other).is_none_or(|node| !io.peers.is_silent(node))).count() < places
}

/// One that has died must not keep its place from those who ask.
fn check_on_clients<P>(ways: &Ways, scene: &Scene, io: &mut Io<P>) {
    let lately = io.now - scene.view.length / ASKS_PER_SLOT;
    for node in Vec::from_iter(ways.clients.keys().copied().filter_map(node_of)) {
        if !io.peers.is_probed(node) && !io.peers.has_answered_since(node, lately) {
            io.probe(node, scene.slot(), Turn::Request);
        }
    }
}
