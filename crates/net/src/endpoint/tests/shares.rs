//! Peers that send and ask for all they can. Each class has its share, and nothing that a peer does renews one.

use std::ops::Range;

use super::*;

const FULL: [u8; MAX_PAYLOAD] = [0; MAX_PAYLOAD];
const LONG: Duration = Duration::from_secs(10);

/// Node 0 on the slowest uplink, and strangers that have places there.
fn with_strangers(nodes: usize, strangers: usize) -> Network {
    let mut network = Network::new(nodes);
    let limits = Limits { max_strangers: strangers, ..Limits::default() };
    network.start(0, Config { limits, uplink: Uplink::megabits(10), ..config(0) });
    for _ in 0..strangers {
        network.start_guest();
        network.run(4 * DELAY);
    }
    assert_eq!(network.events(0).len(), strangers);
    network
}

fn stranger(nth: usize) -> Peer {
    Peer::Guest(FIRST_STRANGER + nth as u32)
}

/// Does something each hundredth of a second, and gives what node 0 took meanwhile.
fn keep_on(
    network: &mut Network,
    span: Duration,
    mut step: impl FnMut(&mut Network, u128),
) -> Vec<(Peer, usize)> {
    let mut taken = Vec::new();
    for nth in 0..span.as_millis() / DELAY.as_millis() {
        step(network, nth);
        network.run(DELAY);
        network.log.clear();
        taken.extend(network.received(0).into_iter().map(|(peer, payload)| (peer, payload.len())));
    }
    taken
}

fn flood(network: &mut Network, hosts: Range<usize>, each: usize) {
    for host in hosts.flat_map(|host| std::iter::repeat_n(host, each)) {
        let _ = network.send(host, node(0), &FULL);
    }
}

/// Asserts that about this many bytes a second were taken, with bursts of at most `ahead` seconds' worth.
#[track_caller]
fn assert_rate(taken: &[(Peer, usize)], per_second: usize, span: Duration, ahead: usize) {
    let (bytes, seconds) = (taken.iter().map(|(_, bytes)| bytes).sum::<usize>(), span.as_secs() as usize);
    assert!((per_second * seconds / 2..per_second * (seconds + ahead)).contains(&bytes), "{bytes} bytes");
}

#[test]
fn strangers_together_get_one_share_however_many_they_are_and_a_modest_one_loses_nothing() {
    for strangers in [4, 32] {
        let mut network = with_strangers(1, strangers);
        let taken = keep_on(&mut network, LONG, |network, nth| {
            flood(network, 2..strangers + 1, 4);
            flood(network, 1..2, usize::from(nth % 50 == 0));
        });
        assert_rate(&taken, 256 << 10, LONG, 2);
        assert_eq!(taken.iter().filter(|(peer, _)| *peer == stranger(0)).count(), 20);
    }
}

#[test]
fn a_stranger_whose_votes_are_counted_is_not_rationed_and_earns_nothing_for_a_flooder() {
    const SINGLES_IN_FULL: usize = 10;
    let (mut network, mut taken) = (with_strangers(1, 2), Vec::new());
    for _ in 0..1000 {
        let step = keep_on(&mut network, DELAY, |network, _| flood(network, 1..3, 8));
        let votes = SINGLES_IN_FULL * step.iter().filter(|(peer, _)| *peer == stranger(0)).count();
        (0..votes).for_each(|_| network.hosts[0].endpoint.reward(stranger(0)));
        taken.extend(step);
    }
    let (votes, junk): (Vec<_>, Vec<_>) = taken.into_iter().partition(|(peer, _)| *peer == stranger(0));
    assert_eq!(votes.len(), 8000);
    assert_rate(&junk, 256 << 10, LONG, 2);
}

#[test]
fn strangers_with_no_place_are_heard_within_the_one_share_and_leave_nothing_behind() {
    let mut network = with_strangers(1, 2);
    (0..20).for_each(|_| _ = network.start_guest());
    network.run(SECOND);
    let span = 2 * LONG;
    let taken = keep_on(&mut network, span, |network, nth| {
        flood(network, 3..23, 1);
        flood(network, 1..2, usize::from(nth % 50 == 0));
    });
    assert_rate(&taken, 256 << 10, span, 2);
    assert_eq!(taken.iter().filter(|(peer, _)| *peer == stranger(0)).count(), 40);
    assert_eq!((network.events(0), network.send(0, stranger(2), b"total")), (vec![], Err(Dropped::NoRoute)));
    network.cut = true;
    network.run(LEASE + 2 * CLOCK_TOLERANCE + 2 * SECOND);
    assert!(!network.hosts[0].endpoint.peers.needs_sweeping());
}

#[test]
fn a_counted_vote_earns_one_of_as_many_places_again() {
    let mut network = with_strangers(1, 1);
    (0..2).for_each(|_| _ = network.start_guest());
    network.run(SECOND);
    for (voter, events) in [(2, vec![Event::Arrived(stranger(2))]), (1, vec![])] {
        network.hosts[0].endpoint.reward(stranger(voter));
        network.run(SECOND);
        assert_eq!(network.events(0), events);
    }
}

#[test]
fn hostile_roster_nodes_share_one_pool_and_a_modest_one_loses_nothing() {
    let (mut network, span) = (Network::new(100), 4 * SECOND);
    let taken = keep_on(&mut network, span, |network, nth| {
        flood(network, 2..12, 10);
        flood(network, 1..2, usize::from(nth % 5 == 0));
    });
    assert_rate(&taken, (2 << 20) + 11 * (32 << 10), span, 2);
    assert_eq!(taken.iter().filter(|(peer, _)| *peer == node(1)).count(), 80);
}

#[test]
fn neither_a_hello_nor_a_new_address_nor_a_new_roster_renews_a_quota() {
    const RATE: u32 = 20_000;
    // As a stranger, as a named guest, and as a roster node.
    for (nodes, named) in [(1, 0), (1, 1), (2, 0)] {
        let mut network = Network::new(nodes);
        let limits = Limits {
            max_strangers: 1,
            node_bytes_per_second: RATE,
            guest_bytes_per_second: RATE,
            stranger_bytes_per_second: RATE,
        };
        network.start(0, Config { limits, named_guests: vec![identity(1).public(); named], ..config(0) });
        network.start(1, config(1));
        network.call(1, 0);
        let (roster, span) = (network.roster.clone(), 3 * LONG);
        let taken = keep_on(&mut network, span, |network, nth| {
            // It rests around each hello, so that the hello finds something left.
            flood(network, 1..2, if (20..70).contains(&(nth % 100)) { 2 } else { 0 });
            if nth % 300 == 50 {
                network.hosts[1].address = address(100 + nth as usize);
                network.set_roster(0, &roster);
            }
        });
        assert_rate(&taken, RATE as usize, span, 2);
    }
}

#[test]
fn a_hello_in_the_middle_of_a_burst_buys_no_second_burst() {
    for (nodes, named) in [(1, 0), (1, 1), (2, 0)] {
        let burst = |with_hellos: bool| {
            let mut network = Network::new(nodes);
            let limits =
                Limits { node_bytes_per_second: 50_000, guest_bytes_per_second: 50_000, ..Limits::default() };
            network.start(0, Config { limits, named_guests: vec![identity(1).public(); named], ..config(0) });
            network.start(1, config(1));
            network.call(1, 0);
            network.run(SECOND / 2);
            let (hello, keys) =
                (network.last(Kind::Hello), identity(1).agree(&identity(0).public()).unwrap());
            for (nth, stamp) in (network.now(1).unix_micros..).take(400).enumerate() {
                let (mut clear, mut bytes) = (hello.bytes[..64].to_vec(), Vec::new());
                clear[8..16].copy_from_slice(&stamp.to_be_bytes());
                if nth % 30 != 29 {
                    clear[0] = Kind::Payload as u8;
                    keys.seal(&clear[..16], &[&FULL], &mut bytes);
                } else if with_hellos {
                    keys.seal(&clear, &[], &mut bytes);
                }
                network.deliver(&Datagram { bytes, ..hello.clone() });
            }
            network.received(0).len()
        };
        let (without, with) = (burst(false), burst(true));
        assert!((30..200).contains(&without) && with <= without, "{without}, and {with} with hellos");
    }
}

#[test]
fn work_for_a_stranger_counts_as_bytes_and_its_debt_ends_within_seconds() {
    let mut network = with_strangers(1, 32);
    let mut served = 0;
    keep_on(&mut network, LONG, |network, _| {
        flood(network, 2..33, 1);
        for datagram in (2..33).flat_map(|host| network.intercept(host)).collect::<Vec<_>>() {
            network.deliver(&datagram);
            for (peer, _) in network.received(0) {
                let now = network.now(0);
                network.hosts[0].endpoint.charge(now, peer, DELAY);
                served += 1;
            }
        }
    });
    // One for each before its price is known, and then a fiftieth of the time.
    assert!((31..=31 + 20).contains(&served), "{served}");

    network.run(3 * SECOND);
    flood(&mut network, 1..2, 100);
    assert_eq!(keep_on(&mut network, SECOND, |_, _| ()).len(), 100);
}

#[test]
fn strangers_are_sent_an_eighth_of_the_uplink_at_most_and_a_modest_one_all_of_its_own() {
    let mut network = with_strangers(1, 32);
    let before = network.hosts[0].endpoint.counters().bytes_sent;
    keep_on(&mut network, LONG, |network, nth| {
        (1..32).for_each(|other| _ = network.send(0, stranger(other), &FULL));
        if nth % 100 == 0 {
            network.send(0, stranger(0), &FULL).unwrap();
        }
    });
    let sent = network.hosts[0].endpoint.counters().bytes_sent - before;
    assert_rate(&[(STRANGER, sent as usize)], 10_000_000 / 8 / 8, LONG, 2);
    assert_eq!(network.received(1).len(), 10);
}

#[test]
fn a_stranger_that_has_caused_more_answers_than_may_leave_is_not_heard() {
    let mut network = with_strangers(1, 32);
    (0..1000).for_each(|_| _ = network.send(0, stranger(0), &FULL));
    assert_eq!([1, 2].map(|host| network.carries(host, node(0), 0)), [None, Some(stranger(1))]);
}

#[test]
fn nothing_for_a_stranger_leaves_ahead_of_a_vote() {
    let mut network = with_strangers(2, 1);
    let now = network.now(0);
    for _ in 0..50 {
        network.hosts[0].endpoint.send(now, STRANGER, &FULL, Priority::High, SECOND).unwrap();
    }
    network.send(0, node(1), b"vote").unwrap();
    assert_eq!(network.intercept(0)[0].to, address(1));
}

#[test]
fn strangers_beyond_the_parts_get_what_is_left_and_take_nothing_from_the_first() {
    let (mut network, span) = (with_strangers(1, 128), 4 * SECOND);
    let taken = keep_on(&mut network, span, |network, nth| {
        flood(network, 33..129, usize::from(nth % 5 == 0));
        flood(network, 1..2, usize::from(nth % 50 == 0));
    });
    assert_rate(&taken, 256 << 10, span, 2);
    assert_eq!(taken.iter().filter(|(peer, _)| *peer == stranger(0)).count(), 8);
}
