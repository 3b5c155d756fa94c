//! What a later release may send to this one.

use super::*;
use crate::endpoint::outgoing::Outgoing;

#[test]
fn a_packet_of_an_unknown_kind_gets_no_reply_and_is_held_against_nobody() {
    let mut network = Network::new(2);
    network.assert_joined(0, 1);
    let mut datagram = network.last(Kind::Payload);
    network.events(0);
    for kind in (0..=u8::MAX).filter(|kind| Kind::from_repr(*kind).is_none()) {
        datagram.bytes[0] = kind;
        network.deliver(&datagram);
    }
    assert!(network.intercept(0).is_empty() && network.events(0).is_empty());
    network.assert_joined(0, 1);
}

#[test]
fn a_longer_welcome_is_a_welcome() {
    let mut network = Network::new(1);
    let guest = network.start_guest();
    network.run(SECOND / 2);
    network.events(guest);
    let welcome = Outgoing::Sealed { to: STRANGER, kind: Kind::Welcome, body: vec![7; 100] };
    let now = network.now(0);
    network.hosts[0].endpoint.queue_own(now, welcome, Priority::Normal);
    network.run(DELAY);
    assert!(matches!(network.events(guest)[..], [Event::Welcomed(NodeId(0))]));
}
