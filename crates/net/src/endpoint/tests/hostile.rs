//! Forgers, replayers, spoofers and floods.

use proptest::prelude::*;

use super::*;
use crate::packet::Header;

const VICTIM: usize = 999;

/// A hello that anyone can make: from this address, in this key's name, with a tag that does not hold.
fn forged_hello(network: &Network, from: SocketAddr, key: PublicKey, cookie: [u8; 16]) -> Datagram {
    let (stamp, fingerprint) =
        (network.now(0).unix_micros + 1, network.hosts[0].endpoint.network.fingerprint(0));
    let header = Header { kind: Kind::Hello, network: fingerprint, sender: key.hint(), stamp };
    Datagram { from, to: address(0), bytes: [&header.encode()[..], &key.0, &cookie, &[0; 16]].concat() }
}

#[test]
fn a_packet_is_taken_once_however_late_it_is_replayed_and_across_restarts_of_both() {
    let mut network = Network::new(2);
    network.assert_joined(0, 1);
    let packet = network.last(Kind::Payload);
    network.deliver(&packet);
    network.start(1, config(1));
    network.assert_joined(0, 1);
    network.deliver(&packet);
    network.start(0, config(0));
    network.deliver(&packet);
    network.run(2 * SECOND);
    network.deliver(&packet);
    assert_eq!(network.received(0), []);
    assert_eq!([Dropped::BeforeStart, Dropped::Untimely].map(|why| network.dropped(0, why)), [1, 1]);
}

#[test]
fn a_split_payload_is_taken_once_in_whatever_order_its_parts_are_replayed() {
    let mut network = Network::new(2);
    network.send(1, node(0), &[7; 3000]).unwrap();
    let parts = network.intercept(1);
    for index in [0, 0, 1, 2, 0, 1, 2, 2, 1, 0] {
        network.deliver(&parts[index]);
    }
    assert_eq!(network.received(0), [(node(1), vec![7; 3000])]);
    assert_eq!(network.dropped(0, Dropped::Replayed), 7);
}

#[test]
fn a_packet_is_no_use_to_anyone_but_its_receiver() {
    let mut network = Network::new(3);
    network.send(0, node(1), b"vote").unwrap();
    let packet = network.intercept(0).remove(0);
    let mut relabelled = packet.bytes.clone();
    relabelled[4..8].copy_from_slice(&identity(1).public().hint());
    for (to, bytes) in [(0, packet.bytes.clone()), (0, relabelled), (2, packet.bytes)] {
        network.deliver(&Datagram { from: address(1), to: address(to), bytes });
        assert_eq!((network.received(to), network.intercept(to).len()), (vec![], 0));
    }
    assert_eq!([0, 2].map(|host| network.dropped(host, Dropped::Forged)), [2, 1]);
}

#[test]
fn forgeries_and_replays_cost_the_peer_that_they_name_nothing() {
    let mut network = Network::new(2);
    network.start(
        0,
        Config { limits: Limits { node_bytes_per_second: 1000, ..Limits::default() }, ..config(0) },
    );
    network.assert_joined(0, 1);
    let genuine = network.last(Kind::Payload);
    for ahead in 1..5000 {
        let mut forged = genuine.clone();
        forged.bytes[8..16].copy_from_slice(&(network.now(0).unix_micros + ahead * 300).to_be_bytes());
        forged.bytes[1] ^= ahead as u8;
        network.deliver(&forged);
        network.deliver(&genuine);
    }
    assert_eq!([Dropped::Forged, Dropped::Replayed].map(|why| network.dropped(0, why)), [4999; 2]);
    assert_eq!((network.intercept(0).len(), network.events(0)), (0, vec![]));
    network.assert_joined(0, 1);
}

#[test]
fn a_quota_follows_an_identity_and_no_other() {
    let mut network = Network::new(3);
    network.start(
        0,
        Config { limits: Limits { node_bytes_per_second: 2560, ..Limits::default() }, ..config(0) },
    );
    for port in 100..200 {
        network.send(1, node(0), b"").unwrap();
        let packet = network.intercept(1).remove(0);
        network.deliver(&Datagram { from: address(port), ..packet });
    }
    assert_eq!((network.received(0).len(), network.dropped(0, Dropped::OverQuota)), (10, 90));
    network.assert_joined(0, 2);
}

#[test]
fn a_ban_ends() {
    let mut network = Network::new(2);
    let now = network.now(0);
    network.hosts[0].endpoint.ban(now, node(1), SECOND);
    assert_eq!((network.carries(1, node(0), 0), network.dropped(0, Dropped::Banned)), (None, 1));
    network.run(SECOND);
    network.assert_joined(0, 1);
}

#[test]
fn a_caller_that_gives_another_s_address_has_less_sent_there_than_it_sent_and_no_payload() {
    // As a stranger, as a named guest, and as a roster node; each has a cookie for its true address.
    for (nodes, named, peer) in [(1, 0, STRANGER), (1, 1, Peer::Guest(0)), (2, 0, node(1))] {
        let mut network = Network::new(nodes);
        network.start(0, Config { named_guests: vec![identity(1).public(); named], ..config(0) });
        network.start(1, config(1));
        network.call(1, 0);
        network.run(SECOND / 2);
        let mut spoofed = 0;
        for _ in 0..1500 {
            let _ = (network.send(1, node(0), b"give me more"), network.send(0, peer, &[0; 1000]));
            for datagram in network.intercept(1) {
                spoofed += usize::from(datagram.bytes[0] == Kind::Hello as u8);
                network.deliver(&Datagram { from: address(VICTIM), ..datagram });
            }
            network.intercept(0);
            network.steady += DELAY;
        }
        let reflected: Vec<_> =
            network.log.iter().filter(|datagram| datagram.to == address(VICTIM)).collect();
        assert!((1..=spoofed).contains(&reflected.len()));
        assert!(reflected.iter().all(|datagram| datagram.bytes.len() == 48));
    }
}

#[test]
fn a_replayed_hello_does_not_move_a_guest_or_bring_it_back() {
    let mut network = Network::new(1);
    let guest = network.start_guest();
    network.run(SECOND / 2);
    let hello = network.last(Kind::Hello);
    network.deliver(&Datagram { from: address(VICTIM), ..hello.clone() });
    assert_eq!(network.carries(0, STRANGER, guest), Some(node(0)));
    network.cut = true;
    for _ in 0..200 {
        network.deliver(&hello);
        network.run(10 * DELAY);
    }
    assert_eq!(network.events(0), [Event::Arrived(STRANGER), Event::Left(STRANGER)]);
}

#[test]
fn an_address_is_not_enough_to_pass_for_a_key() {
    let mut network = Network::new(2);
    for key in [identity(0).public(), identity(1).public(), identity(2).public()] {
        let cookie = network.hosts[0].endpoint.cookies.make(network.steady, &key, address(VICTIM));
        network.deliver(&forged_hello(&network, address(VICTIM), key, cookie));
    }
    assert_eq!((network.dropped(0, Dropped::Forged), network.events(0)), (3, vec![]));
    assert!(!network.hosts[0].endpoint.peers.needs_sweeping());
}

#[test]
fn strangers_are_bounded_and_cannot_keep_out_a_named_builder() {
    let (mut network, builder) = (Network::new(1), 201);
    network.start(
        0,
        Config { named_guests: vec![identity(builder).public()], uplink: Uplink::megabits(10), ..config(0) },
    );
    while network.start_guest() < builder - 1 {}
    network.run(4 * SECOND);
    assert_eq!(network.events(0).len(), Limits::default().max_strangers);
    assert!(network.dropped(0, Dropped::NoRoom) > 0);

    let (sent_before, named) =
        (network.hosts[0].endpoint.counters().datagrams_sent, identity(builder).public());
    for step in 0..100u8 {
        for port in 0..200u8 {
            let key =
                if port % 2 == 0 { named } else { PublicKey(std::array::from_fn(|at| [step, port][at % 2])) };
            network.deliver(&forged_hello(&network, address(VICTIM + usize::from(port)), key, [0; 16]));
        }
        if step == 50 {
            // In the same instant as the flood, when nothing is left of the strangers' quotas.
            network.start_guest();
            for host in [builder, 0, builder] {
                network.intercept(host).iter().for_each(|datagram| network.deliver(datagram));
            }
            assert_eq!(network.events(0), [Event::Arrived(Peer::Guest(0))]);
        }
        network.run(DELAY);
    }
    assert_eq!(network.carries(0, Peer::Guest(0), builder), Some(node(0)));
    let answers = network.hosts[0].endpoint.counters().datagrams_sent - sent_before;
    assert!(answers < 2 * 256 + 100, "{answers} answers to 20,000 hellos in a second");
}

#[test]
fn strangers_with_true_addresses_buy_few_key_agreements() {
    let mut network = Network::new(1);
    for host in 1..=500 {
        let key = identity(host).public();
        let cookie = network.hosts[0].endpoint.cookies.make(network.steady, &key, address(host));
        network.deliver(&forged_hello(&network, address(host), key, cookie));
    }
    assert_eq!([Dropped::Forged, Dropped::OverQuota].map(|why| network.dropped(0, why)), [32, 468]);
}

#[test]
fn a_builder_s_old_hellos_cannot_use_up_its_quota_after_a_restart() {
    let mut network = Network::new(1);
    let naming = || Config { named_guests: vec![identity(1).public()], ..config(0) };
    network.start(0, naming());
    let builder = network.start_guest();
    network.run(20 * SECOND);
    network.start(0, naming());
    network.start(builder, config(builder));
    network.call(builder, 0);
    network.log.clone().iter().for_each(|datagram| network.deliver(datagram));
    network.run(3 * DELAY);
    assert_eq!(network.events(0), [Event::Arrived(Peer::Guest(0))]);
}

/// Has node 1 seal whatever it likes for node 0, a hundred times in one instant.
fn shout(network: &mut Network, kind: Kind, clear: &[u8], secret: &[u8]) {
    let keys = identity(1).agree(&identity(0).public()).unwrap();
    for stamp in (network.now(1).unix_micros..).take(100) {
        let header = Header { kind, network: [0; 3], sender: identity(1).public().hint(), stamp };
        let mut bytes = Vec::new();
        keys.seal(&[&header.encode(), clear].concat(), &[secret], &mut bytes);
        network.deliver(&Datagram { from: address(1), to: address(0), bytes });
    }
}

#[test]
fn a_member_s_hellos_buy_few_answers() {
    let mut network = Network::new(2);
    shout(&mut network, Kind::Hello, &[&identity(1).public().0[..], &[0; 16]].concat(), &[]);
    assert_eq!((network.intercept(0).len(), network.dropped(0, Dropped::OverQuota)), (8, 92));
}

#[test]
fn a_member_cannot_fill_the_log_with_differences() {
    let mut network = Network::new(2);
    shout(&mut network, Kind::Constants, &[], b"\x00\x01rows=1\n");
    assert_eq!((network.events(0).len(), network.intercept(0).len()), (1, 1));
}

#[test]
fn a_node_that_differs_from_everyone_tells_only_some_at_a_time() {
    let mut network = Network::new(100);
    let many = (0..150).map(|index| (format!("protocol.setting_{index}"), "1"));
    network.start(0, Config { constants: Constants::new(many).unwrap(), ..config(0) });
    (1..100).for_each(|host| network.send(host, node(0), b"vote").unwrap());
    network.run(SECOND);
    assert!((60_000..75_000).contains(&network.hosts[0].endpoint.counters().bytes_sent));
}

proptest! {
    #[test]
    fn a_damaged_copy_of_any_packet_is_never_taken(which: prop::sample::Index, at: prop::sample::Index, flip in 1..=255u8, cut: bool) {
        let mut network = Network::new(2);
        network.start_guest();
        network.run(5 * DELAY);
        network.send(1, node(0), &[1; 1300]).unwrap();
        network.send(1, node(0), b"vote").unwrap();
        network.intercept(1);
        let _ = (network.events(0), network.events(2));

        let mut damaged = which.get(&network.log).clone();
        let at = at.index(damaged.bytes.len());
        if cut { damaged.bytes.truncate(at) } else { damaged.bytes[at] ^= flip }
        network.deliver(&damaged);
        for host in [0, 2] {
            prop_assert_eq!((network.received(host), network.events(host)), (vec![], vec![]));
        }
    }
}
