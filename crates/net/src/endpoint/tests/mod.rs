//! Endpoints on a virtual network and clock, where a test sees every datagram and may send any from anywhere.

mod clocks;
mod detours;
mod fellows;
mod guests;
mod hostile;
mod later;
mod members;
mod moves;
mod paths;
mod relays;
mod roster;
mod shares;
mod vectors;

use std::net::SocketAddr;
use std::time::Duration;

use types::NodeId;

use crate::packet::Kind;
use crate::*;

const TODAY: i64 = 1_800_000_000_000_000;
const SECOND: Duration = Duration::from_secs(1);
const STRANGER: Peer = Peer::Guest(FIRST_STRANGER);
/// Each way.
const DELAY: Duration = Duration::from_millis(10);

fn identity(host: usize) -> Identity {
    Identity::from_secret(&std::array::from_fn(|index| host.to_be_bytes()[index % 8]))
}

fn config(host: usize) -> Config {
    Config::new(identity(host), Constants::new([("rows", "39"), ("slot_ms", "4000")]).unwrap())
}

fn address(host: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], 1000 + host as u16))
}

fn node(host: usize) -> Peer {
    Peer::Node(NodeId(host as u32))
}

fn listed(host: usize) -> Listed {
    Listed { node: NodeId(host as u32), key: identity(host).public(), address: Some(address(host)) }
}

struct Host {
    endpoint: Endpoint,
    address: SocketAddr,
    /// What its clock said when the network began.
    clock: i64,
    payloads: Batch<Origin>,
}

#[derive(Clone)]
struct Datagram {
    from: SocketAddr,
    to: SocketAddr,
    bytes: Vec<u8>,
}

struct Network {
    steady: Duration,
    hosts: Vec<Host>,
    roster: Vec<Listed>,
    /// All that was sent, whether it arrived or not.
    log: Vec<Datagram>,
    cut: bool,
    /// Pairs of hosts between which nothing passes.
    parted: Vec<[usize; 2]>,
}

impl Network {
    /// Its first hosts are the roster.
    fn new(nodes: usize) -> Self {
        let roster = (0..nodes).map(listed).collect();
        let mut network = Self {
            steady: SECOND,
            hosts: Vec::new(),
            roster,
            log: Vec::new(),
            cut: false,
            parted: Vec::new(),
        };
        (0..nodes).for_each(|host| network.start(host, config(host)));
        network
    }

    fn now(&self, host: usize) -> Now {
        let clock = self.hosts.get(host).map_or(TODAY, |host| host.clock);
        Now { steady: self.steady, unix_micros: (clock + self.steady.as_micros() as i64) as u64 }
    }

    /// Starts the next host, or one again with nothing kept but its address and clock.
    fn start(&mut self, host: usize, config: Config) {
        let mut endpoint = Endpoint::new(self.now(host), config, &[self.log.len() as u8; 32]);
        endpoint.set_roster(self.now(host), &self.roster);
        match self.hosts.get_mut(host) {
            Some(host) => host.endpoint = endpoint,
            None => self.hosts.push(Host {
                endpoint,
                address: address(host),
                clock: TODAY,
                payloads: Batch::default(),
            }),
        }
    }

    /// Starts the next host as a guest of node 0.
    fn start_guest(&mut self) -> usize {
        let host = self.hosts.len();
        self.start(host, config(host));
        self.call(host, 0);
        host
    }

    fn call(&mut self, caller: usize, host: u32) {
        let now = self.now(caller);
        self.hosts[caller].endpoint.keep_open(now, NodeId(host), Duration::MAX);
    }

    fn set_roster(&mut self, host: usize, roster: &[Listed]) {
        let now = self.now(host);
        self.hosts[host].endpoint.set_roster(now, roster);
    }

    fn send(&mut self, from: usize, to: Peer, payload: &[u8]) -> Result<(), Dropped> {
        let now = self.now(from);
        self.hosts[from].endpoint.send(now, to, payload, Priority::Normal, SECOND)
    }

    /// Takes what a host has to send, and does not deliver it.
    fn intercept(&mut self, host: usize) -> Vec<Datagram> {
        let (now, from, mut batch) = (self.now(host), self.hosts[host].address, Batch::default());
        self.hosts[host].endpoint.transmit(now, &mut batch);
        let sent: Vec<_> =
            batch.iter().map(|(to, bytes)| Datagram { from, to, bytes: bytes.into() }).collect();
        self.log.extend(sent.clone());
        sent
    }

    fn deliver(&mut self, datagram: &Datagram) {
        let ends = [datagram.from, datagram.to];
        if self.parted.iter().any(|pair| pair.iter().all(|host| ends.contains(&self.hosts[*host].address))) {
            return;
        }
        if let Some(host) = self.hosts.iter().position(|host| host.address == datagram.to) {
            let (now, host) = (self.now(host), &mut self.hosts[host]);
            host.endpoint.receive(now, datagram.from, &datagram.bytes, &mut host.payloads);
        }
    }

    /// A host is run only when it says that something is due.
    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / DELAY.as_millis() {
            let due = |host: &usize| {
                self.hosts[*host].endpoint.next_due(self.now(*host)).is_some_and(|due| due <= self.steady)
            };
            let due: Vec<usize> = (0..self.hosts.len()).filter(due).collect();
            let sent: Vec<Datagram> = due.into_iter().flat_map(|host| self.intercept(host)).collect();
            self.steady += DELAY;
            if !self.cut {
                sent.iter().for_each(|datagram| self.deliver(datagram));
            }
        }
    }

    /// Who a payload seems to come from, if it arrives after one delay.
    fn carries(&mut self, from: usize, to: Peer, receiver: usize) -> Option<Peer> {
        self.send(from, to, b"vote").ok()?;
        self.run(DELAY);
        let received = self.received(receiver);
        assert!(received.len() <= 1 && received.iter().all(|(_, payload)| payload == b"vote"));
        received.first().map(|&(peer, _)| peer)
    }

    fn assert_joined(&mut self, one: usize, other: usize) {
        assert_eq!(self.carries(one, node(other), other), Some(node(one)));
        assert_eq!(self.carries(other, node(one), one), Some(node(other)));
    }

    fn received(&mut self, host: usize) -> Vec<(Peer, Vec<u8>)> {
        let payloads = std::mem::take(&mut self.hosts[host].payloads);
        payloads.iter().map(|(origin, payload)| (origin.peer, payload.into())).collect()
    }

    fn events(&mut self, host: usize) -> Vec<Event> {
        std::iter::from_fn(|| self.hosts[host].endpoint.poll_event()).collect()
    }

    fn dropped(&self, host: usize, why: Dropped) -> u64 {
        self.hosts[host].endpoint.counters().dropped(why)
    }

    fn last(&self, kind: Kind) -> Datagram {
        self.log.iter().rfind(|datagram| datagram.bytes[0] == kind as u8).unwrap().clone()
    }
}
