//! Two roster nodes behind NATs, and the nodes through which they reach each other.

use super::*;

/// Nodes 0 and 1 are not at their roster addresses. Of nodes 2 to 4, only the last is called by both.
fn behind_nats() -> Network {
    let mut network = Network::new(5);
    for host in [0, 1] {
        network.start(host, Config { inbound_port: false, ..config(host) });
        network.hosts[host].address = address(70 + host);
    }
    network.start(4, Config { uplink: Uplink::megabits(10), ..config(4) });
    for (caller, called) in [(0, 1), (1, 0), (0, 2), (1, 3), (0, 4), (1, 4)] {
        network.call(caller, called);
    }
    network.run(SECOND);
    network
}

#[test]
fn two_nodes_with_no_inbound_port_find_a_relay_that_both_call_and_another_once_it_has_gone() {
    let mut network = behind_nats();
    assert!((0..2).any(|_| network.is_relayed(0, 1)));
    assert!((0..5).all(|_| network.is_relayed(1, 0) && network.is_relayed(0, 1)));

    network.hosts[4].address = address(99);
    network.call(1, 2);
    network.run(2 * SECOND);
    assert!(network.is_relayed(0, 1) && network.is_relayed(1, 0));
}

#[test]
fn a_relay_gives_a_quarter_of_its_uplink_at_most() {
    let mut network = behind_nats();
    for _ in 0..400 {
        (0..20).for_each(|_| _ = network.send(0, node(1), &[0; 1000]));
        network.run(DELAY);
    }
    let (sent, share) = (network.hosts[4].endpoint.counters().bytes_sent, 10_000_000 / 8 / 4);
    assert!((2 * share..5 * share).contains(&sent), "{sent} bytes");
}

#[test]
fn nothing_is_relayed_for_a_guest_in_another_s_name_or_to_a_node_that_does_not_call() {
    let mut network = behind_nats();
    network.start(5, config(5));
    network.call(5, 4);
    network.run(SECOND);
    for (from, named, to, is_relayed) in
        [(0, 0, 1u32, true), (5, 5, 1, false), (0, 2, 1, false), (0, 0, 2, false)]
    {
        let mut inner = [Kind::Payload as u8; OVERHEAD];
        inner[4..8].copy_from_slice(&identity(named).public().hint());
        let (now, relay) = (network.now(4), &mut network.hosts[4].endpoint);
        let from = relay.peers.find(&identity(from).public()).unwrap();
        assert_eq!(relay.on_relay(now, from, &[&to.to_be_bytes()[..], &inner].concat()).is_ok(), is_relayed);
    }
}

#[test]
fn a_relay_passes_on_a_kind_that_it_does_not_know() {
    let mut network = behind_nats();
    let mut inner = [0xff; OVERHEAD];
    inner[4..8].copy_from_slice(&identity(0).public().hint());
    let now = network.now(4);
    network.hosts[4].endpoint.on_relay(now, node(0), &[&1u32.to_be_bytes()[..], &inner].concat()).unwrap();
    assert!(network.intercept(4).iter().any(|it| it.to == address(71) && it.bytes == inner));
}

impl Network {
    /// Whether a payload of the largest size arrives, as its sender's, after two delays.
    fn is_relayed(&mut self, from: usize, to: usize) -> bool {
        self.send(from, node(to), &[7; MAX_PAYLOAD]).unwrap();
        self.run(2 * DELAY);
        self.received(to) == [(node(from), vec![7; MAX_PAYLOAD])]
    }
}
