//! Packets that a guest passes on between two peers whose own link is cut.

use super::*;
use crate::detour::{address_behind, name_of};

const GUEST: usize = 2;

/// Nodes 0 and 1, and a stranger that so far calls only the first.
fn parted() -> Network {
    let mut network = Network::new(2);
    network.start_guest();
    network.run(SECOND);
    network.parted = vec![[0, 1]];
    network.set_detour(0, 1, GUEST);
    network
}

fn body(to: usize, from: usize, sealed_by: usize, kind: Kind) -> Vec<u8> {
    let mut inner = [kind as u8; OVERHEAD];
    inner[4..8].copy_from_slice(&identity(sealed_by).public().hint());
    [&name_of(&identity(to).public())[..], &name_of(&identity(from).public()), &inner].concat()
}

#[test]
fn a_payload_of_any_size_passes_a_guest_as_its_senders_and_moves_no_address() {
    let mut network = parted();
    for size in [1, MAX_PAYLOAD, 5000] {
        network.send(0, node(1), &vec![7; size]).unwrap();
        network.run(6 * DELAY);
        assert!(network.hosts[1].payloads.iter().all(|(origin, _)| origin.through == Some(STRANGER)));
        assert_eq!(network.received(1), [(node(0), vec![7; size])]);
        assert_eq!(network.hosts[GUEST].endpoint.take_passed_on(), Size::of_detour(size));
    }
    network.set_detour(1, 0, GUEST);
    network.send(1, node(0), b"reply").unwrap();
    network.run(SECOND);
    assert_eq!(network.received(0), [(node(1), b"reply".to_vec())]);
    assert_eq!(network.received(GUEST), []);
    assert!(network.log.iter().all(|it| it.bytes[0] != Kind::Moved as u8));
}

#[test]
fn after_a_heal_a_payload_comes_once_and_directly() {
    let mut network = parted();
    network.parted.clear();
    network.send(0, node(1), b"vote").unwrap();
    network.run(SECOND);
    assert_eq!(Vec::from_iter(network.hosts[1].payloads.iter().map(|it| it.0.through)), [None]);
    assert_eq!(network.dropped(1, Dropped::Replayed), 1);
}

#[test]
fn a_guest_opens_a_return_path_through_a_fellow_and_a_direct_one_after_the_heal() {
    let mut network = Network::new(1);
    for host in [1, 2] {
        network.start(host, Config { meets_fellows: true, ..config(host) });
        network.call(host, 0);
    }
    network.run(6 * SECOND);
    network.parted = vec![[0, 1]];
    network.set_detour(1, 0, GUEST);
    let behind = network.hosts[0].endpoint.peers.find(&identity(1).public()).unwrap();
    for _ in 0..20 {
        network.send(1, node(0), b"want").unwrap();
        network.run(10 * DELAY);
        assert_eq!(network.received(0), [(behind, b"want".to_vec())]);
        network.send(0, behind, b"total").unwrap();
        network.run(SECOND);
        assert_eq!(network.received(1), [(node(0), b"total".to_vec())]);
    }
    network.parted.clear();
    network.run(2 * SECOND);
    assert_eq!(network.carries(0, behind, 1), Some(node(0)));
    assert!(network.log.iter().all(|it| (0..3).any(|host| it.to == address(host))));
}

#[test]
fn nothing_is_passed_on_in_anothers_name_or_twice_or_to_an_unknown_key_or_by_a_roster_node() {
    let mut network = Network::new(2);
    network.start_guest();
    let other = network.start_guest();
    network.run(SECOND);
    let mut is_taken = |at: usize, from: usize, body| {
        let (now, endpoint) = (network.now(at), &mut network.hosts[at].endpoint);
        let from = endpoint.peers.find(&identity(from).public()).unwrap();
        endpoint.on_detour(now, from, body, &mut Batch::default()).is_ok()
    };
    assert!(is_taken(GUEST, 0, body(1, 0, 0, Kind::Payload)));
    assert!(!is_taken(GUEST, 0, body(1, 0, other, Kind::Payload)));
    assert!(!is_taken(GUEST, 0, body(1, other, other, Kind::Payload)));
    assert!(!is_taken(GUEST, 0, body(1, 0, 0, Kind::Detour)));
    assert!(!is_taken(GUEST, 0, body(0, 0, 0, Kind::Payload)));
    assert!(!is_taken(GUEST, 0, body(other, 0, 0, Kind::Payload)));
    assert!(!is_taken(0, GUEST, body(1, GUEST, GUEST, Kind::Payload)));
}

#[test]
fn a_guest_gives_a_quarter_of_its_uplink_and_two_thirds_of_its_ceiling_at_most() {
    let sent_in_a_slot = |megabits, size| {
        let mut network = parted();
        network.start(GUEST, Config { uplink: Uplink::megabits(megabits), ..config(GUEST) });
        [0, 1].into_iter().for_each(|host| network.call(GUEST, host));
        network.run(SECOND);
        for _ in 0..400 {
            (0..40).for_each(|_| _ = network.send(0, node(1), &vec![0; size]));
            network.run(DELAY);
        }
        let counters = network.hosts[GUEST].endpoint.counters();
        (counters.datagrams_sent, counters.bytes_sent)
    };
    let (share, bytes, datagrams) =
        (10_000_000 / 8 / 4, sent_in_a_slot(10, 1000).1, sent_in_a_slot(1000, 1).0);
    assert!((2 * share..6 * share).contains(&bytes), "{bytes} bytes");
    assert!((4096..8300).contains(&datagrams), "{datagrams} datagrams");
}

#[test]
fn a_flood_through_a_stranger_leaves_it_its_own_part() {
    let mut network = parted();
    for _ in 0..200 {
        (0..10).for_each(|_| _ = network.send(0, node(1), &[0; 1000]));
        network.run(DELAY);
    }
    assert!(network.dropped(1, Dropped::OverShare) > 0);
    (0..6).for_each(|_| network.send(GUEST, node(1), &[1; 1000]).unwrap());
    network.run(DELAY);
    assert_eq!(network.received(1).iter().filter(|(from, _)| *from == STRANGER).count(), 6);
}

#[test]
fn a_source_that_poses_as_a_detour_gets_no_reply() {
    let mut network = parted();
    let from = address_behind(FIRST_STRANGER, name_of(&identity(1).public()));
    let newcomer = network.start_guest();
    let hello = network.intercept(newcomer).remove(0);
    network.deliver(&Datagram { from, ..hello });
    assert!(network.intercept(0).is_empty());
}

impl Network {
    fn set_detour(&mut self, at: usize, to: u32, through: usize) {
        let (now, endpoint) = (self.now(at), &mut self.hosts[at].endpoint);
        endpoint.set_detour(now, NodeId(to), endpoint.peers.find(&identity(through).public()));
    }
}

#[test]
fn a_detour_that_brings_no_cookie_holds_back_no_payload() {
    let mut network = parted();
    let now = network.now(GUEST);
    network.hosts[GUEST].endpoint.set_detour(now, NodeId(0), Some(STRANGER));
    assert_eq!(network.carries(GUEST, node(0), 0), Some(STRANGER));
}
