//! Whether to send from the roster's address where the system would take another.
//!
//! A host can keep an address that no longer works, as after a new prefix or a turn to a second line. Nothing tells it so,
//! and its peers go on answering there. So a few roster nodes are asked the time from the roster's address, and from the
//! system's too once one is silent. The system's is used while more of them answer only there than only at the roster's.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use rand::seq::IteratorRandom;
use types::NodeId;

use super::sources::suits;
use super::udp::Udp;
use crate::packet::{Kind, Nonce, Packet};
use crate::{Batch, Endpoint, Now};

const SEATS: usize = 4;
/// More than the longest round trip for which delivery is promised. A later answer counts for the next round.
const ROUND: Duration = Duration::from_millis(500);
/// The system's source is better for a node once the roster's has gone unanswered for so many rounds more.
const MISSES: u8 = 2;
/// A node that has answered at neither for so many rounds is down.
const SILENT_ROUNDS: u8 = 3;

const LISTED: usize = 0;
const SYSTEMS: usize = 1;

#[derive(Default)]
pub(super) struct Panel {
    seats: Vec<Seat>,
    /// None while the roster's address is forced on nothing.
    pub(super) next_round: Option<Duration>,
    prefers_systems: bool,
}

struct Seat {
    node: NodeId,
    address: SocketAddr,
    sources: [Source; 2],
}

struct Source {
    nonce: Nonce,
    is_asked: bool,
    /// In this round, and in any since it took its seat.
    has_answered: bool,
    has_ever_answered: bool,
    misses: u8,
}

impl Seat {
    fn new((node, address): (NodeId, SocketAddr)) -> Self {
        let source = |_| Source {
            nonce: rand::random(),
            is_asked: false,
            has_answered: false,
            has_ever_answered: false,
            misses: 0,
        };
        Self { node, address, sources: std::array::from_fn(source) }
    }

    /// It takes less to stay with the roster's address than to leave it.
    fn answers_only(&self, at: usize) -> bool {
        let (one, other) = (&self.sources[at], &self.sources[1 - at]);
        one.has_ever_answered
            && other.misses >= one.misses.saturating_add(if at == LISTED { 1 } else { MISSES })
    }
}

impl Panel {
    /// Holds a round, if one is due.
    pub(super) fn run(&mut self, now: Now, endpoint: &mut Endpoint, udp: &Udp) {
        let Some(listed) = udp.listed() else { return *self = Self::default() };
        if self.next_round.is_some_and(|due| now.steady < due) {
            return;
        }
        self.next_round = Some(now.steady + ROUND);
        self.judge();
        udp.prefer_systems_source(self.prefers_systems);

        // The system refuses an address that belongs to a NAT, and that needs no trial.
        let is_the_hosts = UdpSocket::bind((listed, 0)).is_ok();
        let others = || endpoint.other_nodes().filter(|(_, address)| is_the_hosts && suits(listed, *address));
        self.seats.retain(|seat| others().any(|it| it == (seat.node, seat.address)));
        let unseated = others().filter(|(node, _)| self.seats.iter().all(|seat| seat.node != *node));
        let drawn = unseated.choose_multiple(&mut rand::rng(), SEATS - self.seats.len());
        self.seats.extend(drawn.into_iter().map(Seat::new));
        self.seats.retain(|seat| systems_source(seat.address).is_some_and(|it| it != listed));

        for (at, node, address, nonce) in self.ask() {
            let mut question = Batch::default();
            endpoint.write_question(now, node, address, nonce, &mut question);
            udp.outlet.try_from(Some(listed).filter(|_| at == LISTED), &question);
        }
    }

    /// Whether the datagram answers one of its questions. Nobody off the path can know a nonce.
    pub(super) fn takes(&mut self, datagram: &[u8]) -> bool {
        if self.seats.is_empty() {
            return false;
        }
        let nonce = Packet::parse(datagram)
            .filter(|it| it.header.kind == Kind::TimeAnswer)
            .and_then(|it| it.cookie());
        let mut sources = self.seats.iter_mut().flat_map(|seat| &mut seat.sources);
        sources.find(|it| Some(it.nonce) == nonce).map(|it| it.has_answered = true).is_some()
    }

    /// Ends a round. Only nodes that tell the two sources apart, or may yet, keep their seats.
    fn judge(&mut self) {
        for source in self.seats.iter_mut().flat_map(|seat| &mut seat.sources) {
            source.has_ever_answered |= source.has_answered;
            source.misses =
                if source.has_answered { 0 } else { source.misses.saturating_add(source.is_asked.into()) };
        }
        self.seats.retain(|seat| seat.sources.iter().any(|it| it.misses < SILENT_ROUNDS));
        let votes =
            [LISTED, SYSTEMS].map(|at| self.seats.iter().filter(|seat| seat.answers_only(at)).count());
        if votes[SYSTEMS] > votes[LISTED] {
            self.prefers_systems = true;
        } else if self.seats.iter().any(|seat| seat.sources[LISTED].has_answered) {
            self.prefers_systems = false;
        }
        self.seats.retain(|seat| seat.sources.iter().any(|it| it.misses > 0));
    }

    /// Begins the next, and gives its questions by source.
    fn ask(&mut self) -> Vec<(usize, NodeId, SocketAddr, Nonce)> {
        let asks_both = self.prefers_systems || self.seats.iter().any(|it| it.sources[LISTED].misses > 0);
        let mut questions = Vec::new();
        for seat in &mut self.seats {
            for (at, source) in seat.sources.iter_mut().enumerate() {
                (source.is_asked, source.has_answered) = (at == LISTED || asks_both, false);
                if source.is_asked {
                    questions.push((at, seat.node, seat.address, source.nonce));
                } else {
                    source.misses = 0;
                }
            }
        }
        questions
    }
}

/// It only looks up the route, and sends nothing.
fn systems_source(to: SocketAddr) -> Option<IpAddr> {
    let any: IpAddr = if to.is_ipv4() { [0; 4].into() } else { [0_u16; 8].into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(to).and_then(|()| socket.local_addr()).ok().map(|it| it.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays rounds among nodes that answer at these sources, and says after each whether the system's is preferred.
    fn play(panel: &mut Panel, nodes: &[[bool; 2]], rounds: usize) -> Vec<bool> {
        let round = |_| {
            for node in (0..nodes.len() as u32).map(NodeId) {
                if panel.seats.iter().all(|it| it.node != node) {
                    panel.seats.push(Seat::new((node, ([192, 0, 2, 1], 9).into())));
                }
            }
            for (at, node, ..) in panel.ask() {
                let seat = panel.seats.iter_mut().find(|it| it.node == node).unwrap();
                seat.sources[at].has_answered = nodes[node.0 as usize][at];
            }
            panel.judge();
            panel.prefers_systems
        };
        (0..rounds).map(round).collect()
    }

    const BOTH: [bool; 2] = [true, true];
    const DOWN: [bool; 2] = [false, false];
    const ONLY_LISTED: [bool; 2] = [true, false];
    const ONLY_SYSTEMS: [bool; 2] = [false, true];

    #[test]
    fn a_dead_address_is_left_in_two_rounds_though_neighbours_still_reach_it_and_taken_again_when_it_works() {
        let mut panel = Panel::default();
        assert_eq!(play(&mut panel, &[BOTH; 4], 3), [false; 3]);
        assert_eq!(play(&mut panel, &[BOTH, BOTH, DOWN, ONLY_SYSTEMS], 9)[1..], [true; 8]);
        assert_eq!(play(&mut panel, &[DOWN; 4], 9), [true; 9]);
        assert_eq!(play(&mut panel, &[BOTH; 4], 1), [false]);
    }

    #[test]
    fn neither_dead_nodes_nor_one_liar_move_a_node_that_only_the_rosters_address_works_for() {
        for nodes in [[DOWN; 4], [DOWN, DOWN, DOWN, ONLY_LISTED]] {
            assert_eq!(play(&mut Panel::default(), &nodes, 9), [false; 9]);
        }
        let with_a_liar = [ONLY_SYSTEMS, ONLY_LISTED, ONLY_LISTED, ONLY_LISTED];
        assert_eq!(play(&mut Panel::default(), &with_a_liar, 9), [false; 9]);
    }
}
