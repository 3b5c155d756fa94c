//! Paths that lose large datagrams, bursts, or all that goes to one of a name's addresses.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::endpoint::outgoing::Outgoing;

const NODES: usize = 6;
const TICK: Duration = Duration::from_millis(1);
const NOWHERE: Extent = Extent::Nodes(Vec::new());

/// All try their paths. The last host is a guest that calls every node.
fn trying() -> Network {
    let mut network = Network::new(NODES);
    for host in 0..=NODES {
        network.start(host, Config { tries_paths: true, uplink: Uplink::megabits(10), ..config(host) });
    }
    (0..NODES).for_each(|host| network.call(NODES, host as u32));
    network
}

/// Runs in fine steps, on paths that carry what `passes` lets through, as it leaves it.
fn run(network: &mut Network, span: Duration, passes: &mut impl FnMut(Duration, &mut Datagram) -> bool) {
    for _ in 0..span.as_millis() {
        let is_due = |host: &usize| {
            network.hosts[*host]
                .endpoint
                .next_due(network.now(*host))
                .is_some_and(|due| due <= network.steady)
        };
        let due = Vec::from_iter((0..network.hosts.len()).filter(is_due));
        let sent = Vec::from_iter(due.into_iter().flat_map(|host| network.intercept(host)));
        network.steady += TICK;
        for mut datagram in sent {
            if passes(network.steady, &mut datagram) {
                network.deliver(&datagram);
            }
        }
    }
}

/// The roster's nodes send each other something small in each second.
fn chat(network: &mut Network, seconds: u32, passes: &mut impl FnMut(Duration, &mut Datagram) -> bool) {
    for _ in 0..seconds {
        for (from, to) in (0..NODES).flat_map(|from| (0..NODES).map(move |to| (from, to))) {
            let _ = network.send(from, node(to), b"vote");
        }
        run(network, SECOND, passes);
    }
    (0..network.hosts.len()).for_each(|host| drop(network.received(host)));
}

/// How many of these payloads, sent at once, arrive whole.
fn arrivals(
    network: &mut Network,
    (from, to): (usize, usize),
    sizes: &[usize],
    passes: &mut impl FnMut(Duration, &mut Datagram) -> bool,
) -> usize {
    let payloads = Vec::from_iter(sizes.iter().map(|&size| Vec::from_iter((0..size).map(|at| at as u8))));
    let peer = if to < NODES { node(to) } else { STRANGER };
    payloads.iter().for_each(|payload| network.send(from, peer, payload).unwrap());
    run(network, SECOND / 4, passes);
    network.received(to).iter().filter(|(_, payload)| payloads.contains(payload)).count()
}

fn extent(network: &Network, host: usize, fault: PathFault) -> Extent {
    network.hosts[host].endpoint.extent_of(fault)
}

#[test]
fn large_payloads_pass_a_small_mtu_in_either_direction_and_only_its_owner_blames_its_line() {
    for (host, mtu, [is_in, is_out]) in
        [(0, 1200, [true, true]), (0, 536, [true, false]), (NODES, 900, [false, true])]
    {
        let mut network = trying();
        let passes = &mut |_, it: &mut Datagram| {
            it.bytes.len() + 28 <= mtu
                || !(is_in && it.to == address(host) || is_out && it.from == address(host))
        };
        chat(&mut network, 10, passes);
        for other in 1..NODES {
            for ends in [(host, other), (other, host)] {
                assert_eq!(
                    arrivals(&mut network, ends, &[475, MAX_PAYLOAD, 3000], passes),
                    3,
                    "{mtu}, {ends:?}"
                );
            }
            assert_ne!(extent(&network, other, PathFault::Narrow), Extent::OwnLine);
        }
        assert_eq!(extent(&network, host, PathFault::Narrow), Extent::OwnLine);
        assert_eq!(extent(&network, host, PathFault::Policed), NOWHERE);
    }
}

#[test]
fn a_small_mtu_between_two_nodes_is_found_when_it_comes_and_forgotten_when_it_goes() {
    let mut network = trying();
    chat(&mut network, 10, &mut |_, _| true);
    let narrow =
        &mut |_, it: &mut Datagram| it.bytes.len() < 1000 || [it.from, it.to] != [address(0), address(1)];
    chat(&mut network, 30, narrow);
    assert_eq!(extent(&network, 0, PathFault::Narrow), Extent::Nodes(vec![NodeId(1)]));
    assert_eq!(arrivals(&mut network, (0, 1), &[MAX_SPLIT_PAYLOAD], narrow), 1);
    chat(&mut network, 100, &mut |_, _| true);
    network.log.clear();
    assert_eq!(arrivals(&mut network, (0, 1), &[MAX_PAYLOAD], &mut |_, _| true), 1);
    assert_eq!(
        (network.last(Kind::Payload).bytes.len(), extent(&network, 0, PathFault::Narrow)),
        (MAX_DATAGRAM, NOWHERE)
    );
}

#[test]
fn a_node_of_the_last_release_is_sent_neither_slices_nor_trains() {
    let (mut network, old) = (trying(), address(1));
    let passes = &mut |_, it: &mut Datagram| {
        let ends = [it.from, it.to];
        !(ends.contains(&old) && it.bytes[0] >= Kind::Probe as u8)
            && (it.bytes.len() < 1100 || !ends.contains(&address(0)))
    };
    chat(&mut network, 30, passes);
    assert_eq!(extent(&network, 0, PathFault::Narrow), Extent::OwnLine);
    assert_eq!(arrivals(&mut network, (0, 1), &[1000], passes), 1);
    let large =
        network.log.iter().filter(|it| [it.from, it.to] == [address(2), old] && it.bytes.len() > 1000);
    assert!(large.count() <= 2);
}

#[test]
fn a_burst_passes_a_policer_in_either_direction() {
    for (host, burst, [is_in, is_out]) in
        [(0, 3000, [true, true]), (0, 6000, [true, false]), (NODES, 2600, [false, true])]
    {
        let (mut network, mut buckets) = (trying(), [Quota::default(); 2]);
        let rate = Rate { per_second: 1_250_000, burst: burst - MAX_DATAGRAM as u64 };
        let passes = &mut |now, it: &mut Datagram| {
            let mut ways = [is_in && it.to == address(host), is_out && it.from == address(host)]
                .into_iter()
                .zip(&mut buckets);
            ways.all(|(is_policed, bucket)| !is_policed || bucket.spend(rate, it.bytes.len() as u64, now))
        };
        chat(&mut network, 16, passes);
        assert_eq!(extent(&network, host, PathFault::Policed), Extent::OwnLine, "{burst}");
        assert_eq!(extent(&network, host, PathFault::Narrow), NOWHERE);
        for ends in [(host, 1), (1, host)] {
            assert_eq!(arrivals(&mut network, ends, &[1000; 30], passes), 30, "{burst}, {ends:?}");
        }
        // To several peers at once, only the pacer can spread them out.
        (1..NODES).for_each(|to| network.send(host, node(to), &[0; MAX_PAYLOAD]).unwrap());
        run(&mut network, SECOND / 4, passes);
        assert!((1..NODES).all(|to| network.received(to).len() == 1));
    }
}

/// Host 0's line lets bursts of so many bytes pass each way, and only datagrams that fit this MTU.
fn policed(burst: u64, mtu: usize) -> impl FnMut(Duration, &mut Datagram) -> bool {
    let (rate, mut buckets) =
        (Rate { per_second: 1_250_000, burst: burst - MAX_DATAGRAM as u64 }, [Quota::default(); 2]);
    move |now, it| {
        let way = [it.from, it.to].iter().position(|end| *end == address(0));
        way.is_none_or(|way| {
            it.bytes.len() + 28 <= mtu && buckets[way].spend(rate, it.bytes.len() as u64, now)
        })
    }
}

#[test]
fn a_policer_is_found_behind_a_small_mtu() {
    let (mut network, passes) = (trying(), &mut policed(3000, 1000));
    chat(&mut network, 24, passes);
    assert!(
        [PathFault::Narrow, PathFault::Policed].iter().all(|it| extent(&network, 0, *it) == Extent::OwnLine)
    );
    for ends in [(0, 1), (1, 0)] {
        assert_eq!(arrivals(&mut network, ends, &[1000; 30], passes), 30, "{ends:?}");
    }
}

#[test]
#[should_panic(expected = "the policer is not found")]
fn known_issue_1361_so_is_one_that_lets_larger_bursts_pass() {
    let mut network = trying();
    chat(&mut network, 24, &mut policed(9000, 1000));
    assert_eq!(extent(&network, 0, PathFault::Policed), Extent::OwnLine, "the policer is not found");
}

#[test]
fn a_policer_that_begins_later_is_found_as_soon_as_it_is_suspected() {
    let (mut network, passes) = (trying(), &mut policed(3000, 1500));
    chat(&mut network, 12, &mut |_, _| true);
    chat(&mut network, 2, passes);
    let now = network.now(0);
    network.hosts[0].endpoint.suspect_paths(now);
    chat(&mut network, 7, passes);
    assert_eq!(extent(&network, 0, PathFault::Policed), Extent::OwnLine);
}

#[test]
fn random_loss_is_taken_for_neither_fault_and_trials_cost_little() {
    let (mut network, mut rng) = (trying(), StdRng::seed_from_u64(1));
    for _ in 0..130 {
        chat(&mut network, 1, &mut |_, _| rng.random_bool(0.9));
        let faults =
            (0..=NODES).flat_map(|host| [PathFault::Narrow, PathFault::Policed].map(|it| (host, it)));
        assert!(faults.into_iter().all(|(host, fault)| extent(&network, host, fault) == NOWHERE));
    }
    let mut network = trying();
    chat(&mut network, 130, &mut |_, _| true);
    let probes = network.log.iter().filter(|it| it.bytes[0] == Kind::Probe as u8);
    let each_second = probes.map(|it| it.bytes.len()).sum::<usize>() / (NODES + 1) / 130;
    assert!((500..1500).contains(&each_second), "{each_second} bytes");
}

#[test]
fn a_node_that_has_too_many_probes_to_echo_does_not_seem_policed() {
    let mut network = Network::new(1);
    for guest in 1..=60 {
        network.start(guest, Config { tries_paths: true, ..config(guest) });
        network.call(guest, 0);
    }
    for _ in 0..12 {
        network.run(SECOND);
        assert!((1..=60).all(|guest| extent(&network, guest, PathFault::Policed) == NOWHERE));
        assert!((1..=60).all(|guest| extent(&network, guest, PathFault::Narrow) == NOWHERE));
    }
    assert!(network.dropped(0, Dropped::OverQuota) > 0);
}

#[test]
fn a_new_caller_of_a_node_behind_a_small_mtu_need_not_wait_for_a_round_of_notices() {
    let (mut network, newcomer) = (trying(), NODES + 1);
    let passes = &mut |_, it: &mut Datagram| it.bytes.len() < 600 || ![it.from, it.to].contains(&address(0));
    chat(&mut network, 10, passes);
    network.start_guest();
    run(&mut network, 10 * TICK, passes);
    network.send(newcomer, node(0), &[0; MAX_PAYLOAD]).unwrap();
    run(&mut network, 10 * TICK, passes);
    assert_eq!(network.received(0).len(), 1);
}

#[test]
fn probes_bring_back_no_more_than_they_took_and_only_within_a_quota() {
    let mut network = Network::new(2);
    let now = network.now(0);
    for (first, bytes) in [(0, 2), (0, MAX_PAYLOAD)] {
        let probes = Outgoing::Probes { to: node(1), flags: 0, first, count: 100, bytes };
        network.hosts[0].endpoint.queue_own(now, probes, Priority::Normal);
    }
    network.run(SECOND);
    let echoes = network.log.iter().filter(|it| it.from == address(1)).count();
    assert_eq!((echoes, network.dropped(1, Dropped::Malformed)), (48, 100));
}

/// Node 0 has all of these addresses, and the last is the one by which the virtual network knows it.
fn several_addresses() -> [SocketAddr; 3] {
    ["[2001:db8::1]:1000".parse().unwrap(), "192.0.2.9:1000".parse().unwrap(), address(0)]
}

/// Of node 0's addresses, only the `working` can be sent to. It sends from the first, whether that works or not.
fn only(working: &[SocketAddr]) -> impl FnMut(Duration, &mut Datagram) -> bool {
    move |_, datagram| {
        if datagram.from == address(0) {
            datagram.from = several_addresses()[0];
            return true;
        }
        working.contains(&std::mem::replace(&mut datagram.to, address(0)))
    }
}

fn by_name(is_guest: bool) -> Network {
    let mut network = Network::new(if is_guest { 1 } else { 2 });
    network.roster[0].address = None;
    network.start(1, config(1));
    network.hosts[1].endpoint.set_addresses(&identity(0).public(), &several_addresses());
    network
}

#[test]
fn the_first_payload_arrives_whichever_of_a_names_addresses_works_and_later_ones_go_only_there() {
    for (working, is_guest) in several_addresses().into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut network, working) = (by_name(is_guest), [working]);
        for _ in 0..8 {
            network.log.clear();
            assert_eq!(arrivals(&mut network, (1, 0), &[9], &mut only(&working)), 1);
        }
        let sent = network.log.iter().filter(|it| it.from == address(1));
        assert!(sent.into_iter().all(|it| [it.to] == working), "{working:?}");
    }
}

#[test]
fn an_address_that_breaks_is_given_up_though_the_node_is_still_heard_from_it() {
    for (is_heard, most_lost) in [(false, 10), (true, 36)] {
        let (mut network, all) = (by_name(false), several_addresses());
        assert_eq!(arrivals(&mut network, (1, 0), &[9], &mut only(&all)), 1);
        assert_eq!(network.hosts[1].endpoint.address_of(node(0)), Some(all[0]));
        let mut arrived = Vec::new();
        for _ in 0..48 {
            is_heard.then(|| network.send(0, node(1), b"vote"));
            arrived.push(arrivals(&mut network, (1, 0), &[9], &mut only(&all[1..2])));
        }
        assert!(arrived[most_lost..].iter().all(|it| *it == 1), "{arrived:?}");
        assert_eq!(network.hosts[1].endpoint.address_of(node(0)), Some(all[1]));
    }
}

#[test]
fn a_proved_address_outlasts_a_new_lookup_and_a_new_roster_but_not_its_removal() {
    let (mut network, [a, b, c]) = (by_name(false), several_addresses());
    (0..4).for_each(|_| _ = arrivals(&mut network, (1, 0), &[9], &mut only(&[b])));
    network.set_roster(1, &[Listed { address: Some(b), ..listed(0) }, listed(1)]);
    let endpoint = &mut network.hosts[1].endpoint;
    for (addresses, in_use) in [(&[c, b, a][..], b), (&[c, a], c)] {
        endpoint.set_addresses(&identity(0).public(), addresses);
        assert_eq!(endpoint.address_of(node(0)), Some(in_use));
    }
}
