//! Between roster nodes that have inbound ports.

use super::*;

const HOUR: i64 = 3_600_000_000;

#[test]
fn a_payload_is_one_datagram_and_nothing_else_is_ever_sent() {
    let mut network = Network::new(2);
    network.assert_joined(0, 1);
    network.run(30 * SECOND);
    assert_eq!(
        network.log.iter().map(|datagram| datagram.bytes.len()).collect::<Vec<_>>(),
        [4 + OVERHEAD; 2]
    );
    assert_eq!(network.hosts[0].endpoint.next_due(network.now(0)), None);
    assert!(network.log.iter().all(|datagram| !datagram.bytes.windows(4).any(|bytes| bytes == b"vote")));
}

#[test]
fn payloads_of_every_size_fit_the_mtu_and_are_counted_as_foretold() {
    for length in [0, MAX_PAYLOAD, MAX_PAYLOAD + 1, 5000, MAX_SPLIT_PAYLOAD] {
        let (mut network, payload) = (Network::new(2), vec![7; length]);
        network.send(0, node(1), &payload).unwrap();
        network.run(DELAY);
        assert_eq!(network.received(1), [(node(0), payload)]);
        assert!(network.log.iter().all(|datagram| datagram.bytes.len() <= 1232));
        let ([sender, receiver], size) =
            ([0, 1].map(|host| network.hosts[host].endpoint.counters()), Size::of(length));
        let expected = (size.datagrams as u64, size.bytes as u64);
        assert_eq!((sender.datagrams_sent, sender.bytes_sent), expected);
        assert_eq!((receiver.datagrams_received, receiver.bytes_received), expected);
    }
    assert_eq!(Network::new(2).send(0, node(1), &vec![0; MAX_SPLIT_PAYLOAD + 1]), Err(Dropped::TooLarge));
}

#[test]
fn a_lost_part_loses_its_payload_and_holds_up_no_other() {
    let mut network = Network::new(2);
    [&[1; 3000][..], &[2; 3000], &[3]].iter().for_each(|payload| network.send(0, node(1), payload).unwrap());
    network.intercept(0)[1..].iter().rev().for_each(|datagram| network.deliver(datagram));
    assert_eq!(network.received(1), [(node(0), vec![3]), (node(0), vec![2; 3000])]);
    network.run(2 * SECOND);
    network.assert_joined(0, 1);
    assert_eq!(network.dropped(1, Dropped::Incomplete), 1);
}

#[test]
fn the_first_packet_after_a_restart_arrives_both_ways() {
    let mut network = Network::new(2);
    for restarted in [0, 1, 1, 0] {
        network.assert_joined(0, 1);
        network.start(restarted, config(restarted));
    }
    network.assert_joined(0, 1);
}

#[test]
fn the_first_packet_after_a_heal_arrives_and_no_backlog_does() {
    let mut network = Network::new(2);
    network.cut = true;
    (0..3000).for_each(|_| assert_eq!(network.carries(0, node(1), 1), None));
    network.cut = false;
    network.assert_joined(0, 1);
    network.run(SECOND);
    assert_eq!(network.received(1), []);
}

#[test]
fn a_node_that_starts_in_1970_is_told_and_works_once_its_clock_is_set() {
    let mut network = Network::new(2);
    network.assert_joined(1, 0);
    let before_the_restart = network.last(Kind::Payload);
    network.hosts[1].clock = 0;
    network.start(1, config(1));
    assert_eq!((network.carries(0, node(1), 1), network.carries(1, node(0), 0)), (None, None));
    assert_eq!(network.events(1), [Event::ClocksDiffer { peer: node(0), ahead_micros: TODAY - 10_000 }]);
    network.hosts[1].clock = TODAY;
    network.deliver(&before_the_restart);
    assert_eq!((network.received(1), network.dropped(1, Dropped::BeforeStart)), (vec![], 1));
    network.assert_joined(0, 1);
}

#[test]
fn a_clock_that_was_wrong_leaves_no_mark() {
    for (hosts, error) in
        [(&[0][..], HOUR), (&[0], -HOUR), (&[0], 1_500_000), (&[0, 1], HOUR), (&[0, 1], -HOUR)]
    {
        let mut network = Network::new(2);
        network.run(2 * SECOND);
        hosts.iter().for_each(|&host| network.hosts[host].clock += error);
        (0..50).for_each(|_| {
            network.carries(0, node(1), 1);
            network.carries(1, node(0), 0);
            network.run(10 * DELAY);
        });
        hosts.iter().for_each(|&host| network.hosts[host].clock = TODAY);
        network.assert_joined(0, 1);
    }
}

#[test]
fn a_slow_uplink_sends_what_it_can_in_time_and_says_how_far_behind_it_is() {
    let mut network = Network::new(2);
    network.start(0, Config { uplink: Uplink::megabits(10), ..config(0) });
    (0..1500).for_each(|_| network.send(0, node(1), &[0; 1170]).unwrap());
    assert_eq!(network.hosts[0].endpoint.backlog(network.now(0), Priority::Normal).as_millis(), 1480);
    network.run(3 * SECOND);
    assert_eq!((network.received(1).len(), network.dropped(0, Dropped::Expired)), (1020, 480));
}

#[test]
fn a_changed_roster_admits_moves_and_shuts_out_and_lets_no_replay_through() {
    let mut network = Network::new(3);
    network.assert_joined(0, 1);
    let taken = network.last(Kind::Payload);
    network.set_roster(0, &[listed(0), listed(2)]);
    assert_eq!((network.carries(1, node(0), 0), network.dropped(0, Dropped::UnknownSender)), (None, 1));
    assert_eq!(network.send(0, node(1), b""), Err(Dropped::NoRoute));
    network.assert_joined(0, 2);

    network.hosts[1].address = address(9);
    network.set_roster(0, &[listed(0), Listed { node: NodeId(5), address: Some(address(9)), ..listed(1) }]);
    network.deliver(&taken);
    assert_eq!(network.dropped(0, Dropped::Replayed), 1);
    assert_eq!(network.carries(1, node(0), 0), Some(node(5)));
    assert_eq!(network.carries(0, node(5), 1), Some(node(0)));
}

#[test]
fn two_members_whose_keys_start_alike_are_told_apart() {
    let mut network = Network::new(3);
    let mut lookalike = identity(2).public();
    lookalike.0[20] ^= 1;
    network.set_roster(0, &[listed(0), Listed { key: lookalike, ..listed(1) }, listed(2)]);
    network.assert_joined(0, 2);
}

#[test]
fn both_nodes_name_the_constant_that_differs_and_go_on_once_it_is_mended() {
    let mut network = Network::new(2);
    let more = (0..150).map(|index| (format!("protocol.setting_{index}"), "1"));
    let with_slot = |host, slot_ms| Config {
        constants: Constants::new(more.clone().chain([("slot_ms".into(), slot_ms)])).unwrap(),
        ..config(host)
    };
    network.start(0, with_slot(0, "4000"));
    network.start(1, with_slot(1, "2000"));
    (0..100).for_each(|_| assert_eq!(network.carries(0, node(1), 1), None));
    for (host, ours, theirs) in [(0, "4000", "2000"), (1, "2000", "4000")] {
        let difference =
            Difference { name: "slot_ms".into(), ours: Some(ours.into()), theirs: Some(theirs.into()) };
        assert_eq!(network.events(host), [Event::ConstantsDiffer(node(1 - host), vec![difference])]);
    }
    assert_eq!((network.dropped(1, Dropped::OtherNetwork), network.log.len()), (100, 100 + 2 * 3));
    network.start(1, with_slot(1, "4000"));
    network.assert_joined(0, 1);
}

#[test]
fn a_change_of_constants_loses_nothing_between_two_that_make_it_and_is_named_to_one_that_does_not() {
    let mut network = Network::new(3);
    network.run(SECOND);
    network.hosts[1].clock += 250_000;
    let from = network.now(0).unix_micros + 500_000;
    for host in [0, 1] {
        let forked = Constants::new([("rows", "40"), ("slot_ms", "4000")]).unwrap();
        network.hosts[host].endpoint.change_constants(from, forked);
    }
    network.assert_joined(0, 2);
    (0..50).for_each(|_| network.assert_joined(0, 1));
    assert_eq!(network.carries(2, node(0), 0), None);
    network.run(3 * DELAY);
    for (host, message) in [(0, "rows is 40 here and 39 there"), (2, "rows is 39 here and 40 there")] {
        let events = network.events(host);
        assert!(
            matches!(&events[..], [Event::ConstantsDiffer(_, which)] if which[0].to_string() == message),
            "{events:?}"
        );
    }
}

/// Node 1 calls node 0 from behind a NAT.
fn with_a_caller() -> Network {
    let mut network = Network::new(2);
    network.hosts[1].address = address(50);
    network.start(1, Config { inbound_port: false, ..config(1) });
    network.call(1, 0);
    network.run(3 * SECOND + 10 * DELAY);
    network
}

#[test]
fn a_caller_that_restarts_with_an_open_port_is_reached_there_within_two_seconds() {
    let mut network = with_a_caller();
    network.hosts[1].address = address(1);
    network.start(1, config(1));
    network.run(2 * SECOND - DELAY);
    assert_eq!(network.carries(0, node(1), 1), Some(node(0)));
}

#[test]
fn a_caller_whose_roster_address_changes_is_reached_at_once_whether_it_has_moved_or_not() {
    for now_at in [50, 60] {
        let mut network = with_a_caller();
        network.hosts[1].address = address(now_at);
        network.set_roster(0, &[listed(0), Listed { address: Some(address(60)), ..listed(1) }]);
        assert_eq!(network.carries(0, node(1), 1), Some(node(0)));
    }
}

#[test]
fn a_node_that_has_left_greets_a_former_caller_at_its_new_address() {
    let mut network = with_a_caller();
    network.roster = vec![Listed { address: Some(address(60)), ..listed(1) }];
    network.hosts[1].address = address(60);
    network.start(1, config(1));
    network.set_roster(0, &network.roster.clone());
    network.call(0, 1);
    network.run(SECOND);
    assert!(network.carries(0, node(1), 1).is_some());
}

#[test]
fn a_caller_that_keeps_its_path_is_sent_nothing_at_its_roster_address() {
    let mut network = with_a_caller();
    for _ in 0..300 {
        assert_eq!(network.carries(0, node(1), 1), Some(node(0)));
    }
    assert!(network.log.iter().all(|datagram| datagram.to != address(1)));
}

#[test]
fn a_node_that_was_calling_and_has_just_left_the_roster_gets_a_new_path_at_once() {
    let mut network = Network::new(2);
    network.start(1, Config { inbound_port: false, ..config(1) });
    network.call(1, 0);
    network.run(10 * DELAY);
    assert!(network.events(1).contains(&Event::Welcomed(NodeId(0))));
    (0..2).for_each(|host| network.set_roster(host, &[listed(0)]));
    network.call(1, 0);
    network.run(10 * DELAY);
    assert!(network.events(1).contains(&Event::Welcomed(NodeId(0))));
}
