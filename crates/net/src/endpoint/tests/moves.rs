//! A roster node that is no longer at its roster address.

use super::*;

#[test]
fn a_node_that_has_moved_gets_the_first_answer_and_all_later_ones() {
    let mut network = Network::new(2);
    for (new, within) in [(70, 3 * DELAY), (71, calls::RETRY + 4 * DELAY)] {
        network.hosts[0].address = address(new);
        assert_eq!(network.carries(0, node(1), 1), Some(node(0)));
        network.send(1, node(0), b"total").unwrap();
        network.run(within);
        assert_eq!(network.received(0), [(node(1), b"total".to_vec())]);
        for _ in 0..40 {
            network.run(4 * SECOND);
            network.assert_joined(0, 1);
        }
        network.run(SECOND / 2);
    }
}

#[test]
fn a_node_that_sends_from_a_second_address_gets_each_answer_once() {
    let mut network = Network::new(2);
    network.send(0, node(1), b"vote").unwrap();
    network.send(1, node(0), b"total").unwrap();
    for _ in 0..3 {
        network
            .intercept(0)
            .into_iter()
            .for_each(|it| network.deliver(&Datagram { from: address(70), ..it }));
        network.intercept(1).into_iter().for_each(|it| network.deliver(&Datagram { to: address(0), ..it }));
    }
    assert_eq!((network.received(0).len(), network.dropped(0, Dropped::Replayed)), (1, 1));
}

#[test]
fn a_false_source_address_gets_a_few_notices_and_draws_nothing_away() {
    let (mut network, victim) = (Network::new(2), address(70));
    for _ in 0..100 {
        network.send(0, node(1), b"vote").unwrap();
        network.intercept(0).into_iter().for_each(|it| network.deliver(&Datagram { from: victim, ..it }));
        assert_eq!(network.carries(1, node(0), 0), Some(node(1)));
    }
    let sent = network.log.iter().filter(|it| it.to == victim).map(|it| it.bytes.len());
    assert_eq!(Vec::from_iter(sent), [48; 4]);
}
