//! Guests that a node makes known to each other.

use super::*;

fn start_fellow(network: &mut Network) -> usize {
    let host = network.hosts.len();
    network.start(host, Config { meets_fellows: true, ..config(host) });
    network.call(host, 0);
    host
}

/// What one guest calls another, if that has called it.
fn name_of(network: &Network, other: usize, at: usize) -> Option<Peer> {
    network.hosts[at].endpoint.peers.find(&identity(other).public())
}

fn assert_fellows(network: &mut Network, one: usize, other: usize) {
    for (from, to) in [(one, other), (other, one)] {
        let (sender, receiver) = (name_of(network, from, to).unwrap(), name_of(network, to, from).unwrap());
        assert_eq!(network.carries(from, receiver, to), Some(sender));
    }
}

#[test]
fn guests_reach_each_other_long_after_the_roster_is_lost() {
    let mut network = Network::new(1);
    let [one, other] = [(); 2].map(|()| start_fellow(&mut network));
    network.run(6 * SECOND);
    network.hosts[0].address = address(99);
    network.run(700 * SECOND);
    assert_fellows(&mut network, one, other);
    assert_eq!(network.dropped(one, Dropped::Unasked), 0);
}

#[test]
fn nobody_is_told_of_a_guest_that_has_not_asked_and_no_stranger_of_a_named_one() {
    let mut network = Network::new(1);
    let named_guests = vec![identity(1).public(), identity(2).public()];
    network.start(0, Config { named_guests, ..config(0) });
    let [named, also_named, stranger, other] = [(); 4].map(|()| start_fellow(&mut network));
    let shy = network.start_guest();
    network.run(10 * SECOND);
    assert_fellows(&mut network, named, also_named);
    assert_fellows(&mut network, stranger, other);
    for (from, to) in [(stranger, named), (named, stranger), (stranger, shy), (shy, stranger)] {
        assert!(!network.log.iter().any(|it| (it.from, it.to) == (address(from), address(to))));
    }
}

#[test]
fn a_false_introduction_draws_a_hello_a_second_and_turns_out_no_true_one() {
    let mut network = Network::new(2);
    let [one, other] = [(); 2].map(|()| start_fellow(&mut network));
    for victim in 100..120 {
        // The first has a true key.
        let key = identity(if victim == 100 { other } else { victim }).public();
        network.hosts[1].endpoint.askers[1].ask(network.steady, (key, address(victim)));
        if victim == 115 {
            network.call(one, 1);
            network.run(SECOND);
        }
    }
    network.run(9 * SECOND);
    assert_fellows(&mut network, one, other);
    let drawn = Vec::from_iter(network.log.iter().filter(|it| it.to.port() >= address(100).port()));
    assert!(drawn.iter().all(|it| it.bytes[0] == Kind::Hello as u8));
    assert!((100..=11 * crate::fellows::FELLOWS).contains(&drawn.len()), "{}", drawn.len());
}

#[test]
fn a_guest_calls_back_one_that_it_has_not_been_told_of_for_as_long_as_that_calls() {
    let mut network = Network::new(1);
    let one = start_fellow(&mut network);
    network.run(SECOND);
    let newcomer = start_fellow(&mut network);
    network.run(SECOND);
    network.hosts[0].address = address(99);
    network.run(60 * SECOND);
    assert_fellows(&mut network, one, newcomer);

    network.start(newcomer, config(newcomer));
    network.run(2 * crate::LEASE);
    network.log.clear();
    network.run(10 * SECOND);
    assert!(!network.log.iter().any(|it| it.to == address(newcomer)));
}

#[test]
fn strangers_keep_no_named_guest_from_being_called_back() {
    let (mut fellows, caller) =
        (crate::fellows::Fellows::default(), |it| (identity(it).public(), address(it)));
    (0..20).for_each(|stranger| fellows.call_back(SECOND, caller(stranger), false));
    fellows.call_back(SECOND, caller(20), true);
    assert_eq!([19, 20].map(|it| fellows.has(&caller(it).0)), [false, true]);
}

#[test]
fn a_guest_calls_no_private_address_on_the_word_of_a_public_node() {
    let mut network = Network::new(1);
    let one = start_fellow(&mut network);
    let named = ["10.0.0.1:9", "127.0.0.1:9", "[fd00::1]:9", "224.0.0.1:9", "198.51.100.1:9"];
    let named = named.map(|it| it.parse::<SocketAddr>().unwrap());
    let told =
        (100..).zip(named).flat_map(|(host, it)| crate::fellows::encode((identity(host).public(), it)));
    network.run(SECOND);
    let (node, guest) = (&mut network.hosts[0], identity(one).public());
    let (to, body) = (node.endpoint.peers.find(&guest).unwrap(), told.collect());
    let now = network.now(0);
    let lie = super::super::outgoing::Outgoing::Sealed { to, kind: Kind::Fellows, body };
    network.hosts[0].endpoint.queue_own(now, lie, Priority::Low);
    network.run(2 * SECOND);
    assert_eq!(
        named.map(|it| network.log.iter().any(|sent| sent.to == it)),
        [false, false, false, false, true]
    );
}

#[test]
fn a_node_tells_a_private_address_only_to_a_guest_that_has_one() {
    let mut askers = crate::fellows::Askers::default();
    let mut told = |host, address: &str| {
        let reply = askers.ask(SECOND, (identity(host).public(), address.parse().unwrap()));
        crate::fellows::decode(&reply.unwrap_or_default()).unwrap().len()
    };
    assert_eq!([told(1, "10.0.0.1:9"), told(2, "198.51.100.1:9"), told(3, "192.168.0.1:9")], [0, 0, 2]);
}

#[test]
fn those_who_meet_only_known_guests_meet_if_they_are_named_and_are_never_shown_to_a_stranger() {
    let mut network = Network::new(1);
    network.start(0, Config { named_guests: vec![identity(1).public(), identity(2).public()], ..config(0) });
    for host in 1..=4 {
        network.start(host, Config { meets_known_fellows: true, ..config(host) });
        network.call(host, 0);
    }
    let curious = start_fellow(&mut network);
    network.run(10 * SECOND);
    assert_fellows(&mut network, 1, 2);
    let count = |host: usize| network.hosts[host].endpoint.fellows().count();
    assert_eq!([1, 2, 3, 4, curious].map(count), [1, 1, 0, 0, 0]);
}

#[test]
fn a_guest_that_restarts_elsewhere_behind_a_cut_meets_the_fellows_that_it_remembers() {
    let mut network = Network::new(1);
    let [one, other] = [(); 2].map(|()| start_fellow(&mut network));
    network.run(6 * SECOND);
    (network.hosts[0].address, network.hosts[one].address) = (address(99), address(98));
    let fellows = network.hosts[one].endpoint.fellows().collect();
    network.start(one, Config { meets_fellows: true, fellows, ..config(one) });
    network.run(3 * SECOND / 2);
    assert_fellows(&mut network, one, other);
}

#[test]
fn a_guest_that_reaches_the_roster_calls_no_stranger_that_it_remembers_or_that_calls_it() {
    let mut network = Network::new(1);
    let [one, stranger] = [(); 2].map(|()| start_fellow(&mut network));
    network.run(6 * SECOND);
    let fellows = network.hosts[one].endpoint.fellows().collect();
    network.start(one, Config { meets_known_fellows: true, fellows, ..config(one) });
    network.call(one, 0);
    network.log.clear();
    network.run(10 * SECOND);
    let mut hellos = network.log.iter().filter(|it| it.bytes[0] == Kind::Hello as u8);
    assert!(!hellos.any(|it| (it.from, it.to) == (address(one), address(stranger))));
    assert_eq!(network.hosts[one].endpoint.fellows().count(), 0);
}
