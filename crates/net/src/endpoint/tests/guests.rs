//! Builders, voters off the roster, and nodes with no inbound port.

use super::*;

const GUEST: Peer = STRANGER;
const TWO_ROUND_TRIPS: Duration = DELAY.saturating_mul(4);

#[test]
fn a_guest_is_in_after_two_round_trips_and_stays_until_it_falls_silent() {
    let mut network = Network::new(1);
    let guest = network.start_guest();
    network.run(TWO_ROUND_TRIPS);
    assert_eq!(
        (network.events(0), network.events(guest)),
        (vec![Event::Arrived(GUEST)], vec![Event::Welcomed(NodeId(0))])
    );
    assert_eq!(network.hosts[0].endpoint.key_of(GUEST), Some(identity(guest).public()));
    // Through two changes of cookie.
    for _ in 0..300 {
        assert_eq!(
            (network.carries(guest, node(0), 0), network.carries(0, GUEST, guest)),
            (Some(GUEST), Some(node(0)))
        );
        network.run(SECOND);
    }
    assert_eq!((network.events(0), network.events(guest)), (vec![], vec![]));
    network.cut = true;
    network.run(9 * SECOND);
    assert_eq!(
        (network.events(0), network.send(0, GUEST, b"")),
        (vec![Event::Left(GUEST)], Err(Dropped::NoRoute))
    );
    network.cut = false;
    network.run(SECOND / 2);
    assert_eq!(
        (network.events(0), network.events(guest)),
        (vec![Event::Arrived(GUEST)], vec![Event::Welcomed(NodeId(0))])
    );
}

#[test]
fn a_guest_that_only_listens_finds_a_restarted_node_in_little_over_a_second() {
    let mut network = Network::new(1);
    let guest = network.start_guest();
    network.run(TWO_ROUND_TRIPS);
    network.start(0, config(0));
    network.run(SECOND + DELAY);
    assert_eq!(network.carries(0, GUEST, guest), Some(node(0)));
    assert_eq!(network.events(guest), [Event::Welcomed(NodeId(0)), Event::Welcomed(NodeId(0))]);
}

#[test]
fn a_guest_that_moves_keeps_its_number() {
    let mut network = Network::new(1);
    let guest = network.start_guest();
    network.run(TWO_ROUND_TRIPS);
    network.hosts[guest].address = address(77);
    assert_eq!(network.carries(guest, node(0), 0), Some(GUEST));
    network.run(SECOND + DELAY);
    assert_eq!(network.carries(0, GUEST, guest), Some(node(0)));
    assert_eq!(network.events(0), [Event::Arrived(GUEST)]);
}

#[test]
fn a_node_with_no_inbound_port_is_heard_at_once_and_answered_after_its_hello() {
    let mut network = Network::new(2);
    network.start(1, Config { inbound_port: false, ..config(1) });
    network.hosts[1].address = address(77);
    assert_eq!(network.carries(0, node(1), 1), None);
    assert_eq!(network.carries(1, node(0), 0), Some(node(1)));
    network.run(2 * DELAY);
    network.assert_joined(0, 1);
    assert_eq!(network.events(0), [Event::Arrived(node(1))]);
    network.run(15 * SECOND);
    assert_eq!(network.events(0), [Event::Left(node(1))]);
    assert_eq!(network.hosts[0].endpoint.address_of(node(1)), Some(address(1)));
}

#[test]
fn a_guest_with_other_constants_is_told_which_and_not_welcomed() {
    let mut network = Network::new(1);
    network.start(1, Config { constants: Constants::new([("rows", "39")]).unwrap(), ..config(1) });
    network.call(1, 0);
    network.run(SECOND);
    for host in [0, 1] {
        let events = network.events(host);
        assert!(
            matches!(&events[..], [Event::ConstantsDiffer(_, which)] if which[0].name == "slot_ms"),
            "{events:?}"
        );
    }
    assert_eq!(network.carries(1, node(0), 0), None);
}

#[test]
fn a_guest_that_was_never_welcomed_is_said_to_have_left_since_it_may_have_been_heard() {
    let mut network = Network::new(1);
    network.start(1, Config { constants: Constants::new([("rows", "39")]).unwrap(), ..config(1) });
    network.call(1, 0);
    network.run(SECOND);
    assert!(network.hosts[0].endpoint.address_of(GUEST).is_some());
    network.cut = true;
    network.run(9 * SECOND);
    assert_eq!(network.events(0).last(), Some(&Event::Left(GUEST)));
}

#[test]
fn a_guest_with_a_wrong_clock_is_told_and_gets_in_once_it_is_set() {
    let mut network = Network::new(1);
    let guest = network.start_guest();
    network.hosts[guest].clock -= 60_000_000;
    network.run(SECOND);
    assert_eq!(network.events(guest)[0], Event::ClocksDiffer { peer: node(0), ahead_micros: 59_990_000 });
    assert_eq!(network.events(0), []);
    network.hosts[guest].clock = TODAY;
    network.run(SECOND / 2);
    assert_eq!(network.events(0), [Event::Arrived(GUEST)]);
}

#[test]
fn a_stranger_that_sends_without_calling_is_heard_after_one_round_trip_and_answered() {
    let mut network = Network::new(1);
    network.start(1, config(1));
    assert_eq!(network.carries(1, node(0), 0), None);
    network.run(2 * DELAY);
    assert_eq!(network.received(0), [(GUEST, b"vote".to_vec())]);
    assert_eq!(network.carries(0, GUEST, 1), Some(node(0)));
    assert_eq!(network.dropped(0, Dropped::UnknownSender), 0);
}

#[test]
fn what_a_stranger_holds_for_a_silent_node_is_bounded_and_never_sent_late() {
    let mut network = Network::new(1);
    network.start(1, config(1));
    network.cut = true;
    let held = (0..100).filter(|_| network.send(1, node(0), b"vote").is_ok()).count();
    network.run(SECOND + DELAY);
    network.cut = false;
    network.run(SECOND);
    assert_eq!(network.events(0), [Event::Arrived(GUEST)]);
    assert_eq!((held, network.dropped(1, Dropped::Expired), network.received(0)), (64, 64, vec![]));
}

#[test]
fn a_call_lapses_unless_it_is_renewed_and_the_stranger_returns_under_its_number() {
    let mut network = Network::new(1);
    network.start(1, config(1));
    for _ in 0..2 {
        for _ in 0..5 {
            let now = network.now(1);
            network.hosts[1].endpoint.keep_open(now, NodeId(0), 6 * SECOND);
            network.run(4 * SECOND);
        }
        assert_eq!(network.events(0), [Event::Arrived(GUEST)]);
        network.run(20 * SECOND);
        assert_eq!(
            (network.events(0), network.hosts[0].endpoint.key_of(GUEST)),
            (vec![Event::Left(GUEST)], None)
        );
    }
}

#[test]
fn a_strangers_ban_outlasts_its_place() {
    let mut network = Network::new(1);
    network.start_guest();
    network.run(TWO_ROUND_TRIPS);
    let now = network.now(0);
    network.hosts[0].endpoint.ban(now, GUEST, 30 * SECOND);
    network.run(29 * SECOND);
    assert_eq!(network.events(0), [Event::Arrived(GUEST), Event::Left(GUEST)]);
    network.run(2 * SECOND);
    assert_eq!(network.events(0), [Event::Arrived(GUEST)]);
}
