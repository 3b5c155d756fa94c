//! Guests that prove a validator key. Here a credential is good if its signature begins with its holder's key.

use types::{Credential, ValidatorIndex};

use super::*;
use crate::endpoint::outgoing::Outgoing;
use crate::peers::MAX_MEMBERS;

const FULL: [u8; MAX_PAYLOAD] = [0; MAX_PAYLOAD];

fn member(validator: u32) -> Peer {
    Peer::member(ValidatorIndex(validator))
}

/// Node 0, with so many places for strangers.
fn with_places(max_strangers: usize) -> Network {
    let mut network = Network::new(1);
    network.start(0, Config { limits: Limits { max_strangers, ..Limits::default() }, ..config(0) });
    network
}

impl Network {
    fn credential(&self, host: usize, validator: u32) -> Credential {
        let key = identity(host).public();
        let signature = std::array::from_fn::<_, 96, _>(|at| key.0[at % 32]).into();
        Credential { validator_index: validator.into(), issued_ms: self.now(0).unix_micros / 1000, signature }
    }

    fn start_showing(&mut self, credential: Credential) -> usize {
        let host = self.start_guest();
        self.hosts[host].endpoint.set_credential(Some(credential));
        host
    }

    fn start_member(&mut self, validator: u32) -> usize {
        self.start_showing(self.credential(self.hosts.len(), validator))
    }

    /// Runs while node 0 checks credentials, and returns how many it did.
    fn run_checking(&mut self, span: Duration) -> usize {
        let mut checks = 0;
        for _ in 0..span.as_millis() / DELAY.as_millis() {
            self.run(DELAY);
            let (now, Host { endpoint, payloads, .. }) = (self.now(0), &mut self.hosts[0]);
            while let Some(it) = endpoint.next_application() {
                let is_good = it.credential.signature.0.starts_with(&it.identity.0);
                endpoint.judge(now, it, is_good.then_some(()).ok_or(Refusal::BadSignature), payloads);
                checks += 1;
            }
        }
        checks
    }

    /// The different reasons that a host has been given since it was last asked.
    fn refusals(&mut self, host: usize) -> Vec<Refusal> {
        let reason = |event| if let Event::Refused(_, why) = event { Some(why) } else { None };
        Vec::from_iter(std::collections::BTreeSet::from_iter(
            self.events(host).into_iter().filter_map(reason),
        ))
    }

    #[track_caller]
    fn assert_member(&mut self, host: usize, validator: u32) {
        assert_eq!(self.carries(host, node(0), 0), Some(member(validator)));
        assert_eq!(self.carries(0, member(validator), host), Some(node(0)));
    }
}

#[test]
fn a_member_needs_no_stranger_s_place_and_its_first_vote_waits_for_its_check() {
    let mut network = with_places(0);
    let (host, stranger) = (network.start_member(7), network.start_guest());
    network.send(host, node(0), b"vote").unwrap();
    assert_eq!(network.run_checking(3 * DELAY), 1);
    assert_eq!(network.received(0), [(member(7), b"vote".to_vec())]);
    network.assert_member(host, 7);
    assert_eq!([host, stranger].map(|host| network.refusals(host)), [vec![], vec![Refusal::NoRoom]]);
}

#[test]
fn a_credential_is_checked_once_however_often_its_member_leaves_or_moves() {
    let mut network = with_places(0);
    let host = network.start_member(7);
    assert_eq!(network.run_checking(SECOND), 1);
    network.cut = true;
    network.run(60 * SECOND);
    (network.cut, network.hosts[host].address) = (false, address(77));
    let roster = network.roster.clone();
    network.set_roster(0, &roster);
    assert_eq!(network.run_checking(SECOND), 0);
    network.assert_member(host, 7);
}

#[test]
fn a_member_that_moves_is_heard_at_once_and_answered_soon_after_it_next_sends() {
    let mut network = with_places(0);
    let host = network.start_member(7);
    network.run_checking(5 * DELAY);
    network.hosts[host].address = address(77);
    assert_eq!(network.carries(host, node(0), 0), Some(member(7)));
    network.run(SECOND / 4 + 3 * DELAY);
    assert_eq!(network.carries(0, member(7), host), Some(node(0)));
}

#[test]
fn a_credential_is_hidden_on_the_way_and_of_no_use_to_another_identity() {
    let mut network = with_places(1);
    let credential = network.credential(2, 7);
    let thief = network.start_showing(credential);
    assert_eq!(network.run_checking(3 * SECOND), 1);
    assert_eq!(network.refusals(thief), [Refusal::BadSignature]);
    assert_eq!(network.carries(thief, node(0), 0), Some(STRANGER));
    let owner = network.start_showing(credential);
    network.run_checking(SECOND);
    network.assert_member(owner, 7);
    let shows_it = |it: &Datagram| it.bytes.windows(8).any(|it| it == credential.issued_ms.to_le_bytes());
    assert!(!network.log.iter().any(shows_it));
}

#[test]
fn one_key_has_one_place_which_goes_to_its_latest_credential_that_calls() {
    let mut network = with_places(0);
    let hosts = [(); 3].map(|()| (network.start_member(7), network.run_checking(SECOND)).0);
    network.run_checking(2 * SECOND);
    for host in [hosts[0], hosts[1]] {
        assert_eq!(network.refusals(host), [Refusal::NoRoom, Refusal::KeyInUse]);
        assert_eq!(network.carries(host, node(0), 0), None);
    }
    network.assert_member(hosts[2], 7);
    network.start(hosts[2], config(hosts[2]));
    network.run_checking(3 * SECOND);
    network.assert_member(hosts[1], 7);
}

#[test]
fn a_new_identity_renews_no_quota_and_ends_no_ban() {
    let mut network = with_places(0);
    for validator in [7, 8] {
        network.start_member(validator);
    }
    network.run_checking(SECOND);
    let now = network.now(0);
    network.hosts[0].endpoint.charge(now, member(7), SECOND);
    network.hosts[0].endpoint.ban(now, member(8), 60 * SECOND);
    let [in_debt, banned] = [7, 8].map(|validator| network.start_member(validator));
    assert_eq!(network.run_checking(SECOND), 1);
    assert_eq!(network.hosts[0].endpoint.key_of(member(7)), Some(identity(in_debt).public()));
    assert_eq!([in_debt, banned].map(|host| network.carries(host, node(0), 0)), [None; 2]);
    assert!(network.refusals(banned).contains(&Refusal::Banned));
}

#[test]
fn a_member_is_a_stranger_again_once_its_credential_expires_or_its_validator_exits() {
    let mut network = with_places(2);
    let mut old = network.credential(1, 7);
    old.issued_ms -= (Credential::LIFETIME - 2 * SECOND).as_millis() as u64;
    let (expiring, exiting, staying) =
        (network.start_showing(old), network.start_member(8), network.start_member(9));
    network.run_checking(SECOND);
    network.assert_member(expiring, 7);
    let now = network.now(0);
    network.hosts[0].endpoint.retain_members(now, |validator| validator.0 != 8);
    network.run(3 * SECOND);
    let is_member = |host| network.carries(host, node(0), 0).map(Peer::is_member);
    assert_eq!([expiring, exiting, staying].map(is_member), [false, false, true].map(Some));
    assert_eq!(network.refusals(expiring), [Refusal::Untimely]);
}

#[test]
fn a_renewal_interrupts_nothing() {
    let mut network = with_places(0);
    let host = network.start_member(7);
    network.run_checking(SECOND);
    let renewed = network.credential(host, 7);
    network.hosts[host].endpoint.set_credential(Some(renewed));
    assert_eq!((network.run_checking(3 * SECOND), network.events(0)), (1, vec![Event::Arrived(member(7))]));
}

#[test]
fn a_modest_member_loses_nothing_to_floods_of_strangers_and_members_which_have_a_share_each() {
    let mut network = with_places(4);
    let modest = network.start_member(0);
    (1..5).for_each(|validator| _ = (network.start_member(validator), network.start_guest()));
    network.run_checking(5 * DELAY);
    let (mut votes, mut bytes) = (0, [0; 2]);
    for nth in 0..400 {
        (2..10).flat_map(|host| [host; 10]).for_each(|host| _ = network.send(host, node(0), &FULL));
        if nth % 10 == 0 {
            network.send(modest, node(0), &FULL).unwrap();
        }
        network.run(DELAY);
        network.log.clear();
        for (peer, payload) in network.received(0) {
            votes += usize::from(peer == member(0));
            bytes[usize::from(peer.is_member())] += payload.len();
        }
    }
    assert!(votes == 40 && bytes[0] < 6 * (256 << 10) && bytes[1] < 6 * (2 << 20), "{votes}, {bytes:?}");
}

#[test]
fn four_hundred_members_are_back_within_two_seconds_of_a_restart() {
    let mut network = with_places(0);
    let hosts = Vec::from_iter((0..400).map(|validator| network.start_member(validator)));
    network.run_checking(2 * SECOND);
    network.start(0, Config { limits: Limits { max_strangers: 0, ..Limits::default() }, ..config(0) });
    assert_eq!(network.run_checking(2 * SECOND), 400);
    (0..).zip(hosts).for_each(|(validator, host)| network.assert_member(host, validator));
}

#[test]
fn false_credentials_buy_few_checks_and_do_not_hold_up_a_member_from_another_subnet() {
    let (mut network, mut checks) = (with_places(0), 0);
    for validator in 1..=600 {
        network.start_showing(network.credential(0, validator));
        checks += network.run_checking(DELAY * u32::from(validator % 3 == 0));
    }
    assert!(checks < 32 + 3 * 16 + 3, "{checks} checks in two seconds");
    let host = network.start_member(0);
    network.hosts[host].address = ([198, 51, 100, 1], 9).into();
    network.run_checking(4 * DELAY);
    network.assert_member(host, 0);
}

#[test]
fn one_address_s_false_credentials_do_not_hold_up_a_member_in_its_subnet() {
    let mut network = with_places(0);
    let forge = |network: &mut Network| {
        network.start_showing(network.credential(0, 1));
        network.run_checking(DELAY);
    };
    (0..300).for_each(|_| forge(&mut network));
    let hosts = Vec::from_iter((2..10).map(|validator| {
        let host = network.start_member(validator);
        network.hosts[host].address = ([192, 0, 2, validator as u8], 9).into();
        host
    }));
    (0..4).for_each(|_| forge(&mut network));
    (2..).zip(hosts).for_each(|(validator, host)| network.assert_member(host, validator));
}

#[test]
fn many_subnets_that_go_on_sending_false_credentials_do_not_hold_up_a_member() {
    let mut admission = crate::admission::Admission::new(&[0; 32], Uplink::megabits(100));
    let (mut checks, mut refused) = (0, 0);
    for second in 0..600 {
        let now = SECOND * second;
        for subnet in 0..1500_u16 {
            let from = ([10, (subnet >> 8) as u8, subnet as u8, second as u8], 9).into();
            if admission.may_check(now, from) {
                admission.failed(now, from);
                checks += 1;
            }
        }
        // By then each has had its first check.
        refused += u32::from(second > 6 && !admission.may_check(now, address(0)));
    }
    assert_eq!(refused, 0);
    assert!(checks <= 1024 + 116 * 600, "{checks} checks");
}

#[test]
fn a_check_that_is_refused_costs_its_subnet_nothing() {
    let mut admission = crate::admission::Admission::new(&[0; 32], Uplink::megabits(100));
    let mut granted = |now, from| (0..2000).filter(|_| admission.may_check(now, from)).count();
    granted(SECOND, ([10, 0, 0, 1], 9).into());
    granted(SECOND, address(0));
    assert!(granted(5 * SECOND, address(0)) >= 400);
}

#[test]
#[should_panic(expected = "the member's vote is lost")]
fn known_issue_641_false_credentials_from_many_subnets_do_not_hold_up_a_member() {
    let mut network = with_places(0);
    for validator in 1..=1500 {
        let host = network.start_showing(network.credential(0, validator));
        network.hosts[host].address = ([10, (host >> 8) as u8, host as u8, 1], 9).into();
    }
    network.run_checking(2 * SECOND);
    let host = network.start_member(0);
    network.run_checking(SECOND);
    assert_eq!(network.carries(host, node(0), 0), Some(member(0)), "the member's vote is lost");
}

#[test]
fn idle_strangers_do_not_keep_out_a_newcomers_vote() {
    let mut network = Network::new(1);
    (0..Limits::default().max_strangers).for_each(|_| _ = network.start_guest());
    network.run(20 * SECOND);
    let host = network.start_guest();
    network.run(2 * SECOND);
    assert!(network.carries(host, node(0), 0).is_some(), "the newcomer's vote is lost");
}

#[test]
fn members_that_have_stopped_calling_give_way_to_a_new_one() {
    let mut network = with_places(0);
    let (credential, keys) = (network.credential(0, 0), identity(0).agree(&identity(1).public()).unwrap());
    let peers = &mut network.hosts[0].endpoint.peers;
    for validator in 100..100 + MAX_MEMBERS as u32 {
        let key = PublicKey(std::array::from_fn(|at| validator.to_be_bytes()[at % 4]));
        let peer = peers.meet(Duration::ZERO, key, keys.clone());
        peers.seat(Duration::ZERO, peer, member(validator), credential);
    }
    let hosts = [0, 1].map(|validator| network.start_member(validator));
    network.run_checking(SECOND);
    (0..).zip(hosts).for_each(|(validator, host)| network.assert_member(host, validator));
    assert_eq!(network.hosts[0].endpoint.peers.members().count(), MAX_MEMBERS);
}

#[test]
fn a_member_is_named_to_no_guest_that_asks_for_fellows() {
    let mut network = with_places(2);
    network.start_member(7);
    network.start(2, Config { meets_fellows: true, ..config(2) });
    network.call(2, 0);
    network.run_checking(10 * SECOND);
    let senders = network.log.iter().filter(|it| it.bytes[0] == Kind::Fellows as u8).map(|it| it.from);
    assert_eq!(Vec::from_iter(senders), [address(2); 3]);
}

#[test]
fn a_reason_of_a_later_release_is_still_told_as_a_refusal() {
    let mut network = with_places(0);
    let stranger = network.start_guest();
    network.run(4 * DELAY);
    assert_eq!(network.refusals(stranger), [Refusal::NoRoom]);
    let mut refusal = network.last(Kind::Refusal);
    refusal.bytes[16] = 200;
    network.deliver(&refusal);
    assert_eq!(network.refusals(stranger), [Refusal::Other]);
}

#[test]
fn a_caller_that_joins_the_roster_during_its_check_stays_a_roster_node_and_its_vote_is_taken() {
    for verdict in [Ok(()), Err(Refusal::NotActive)] {
        let mut network = with_places(0);
        let host = network.start_member(7);
        network.send(host, node(0), b"vote").unwrap();
        network.run(3 * DELAY);
        let application = network.hosts[0].endpoint.next_application().unwrap();
        [0, host].into_iter().for_each(|it| network.set_roster(it, &[listed(0), listed(host)]));
        let (now, Host { endpoint, payloads, .. }) = (network.now(0), &mut network.hosts[0]);
        endpoint.judge(now, application, verdict, payloads);
        while endpoint.prepare_keys(1) {}
        assert_eq!(network.received(0), [(node(host), b"vote".to_vec())]);
        network.assert_joined(0, host);
    }
}

#[test]
fn by_default_a_members_address_is_told_to_nobody() {
    let mut network = with_places(2);
    for host in [1, 2] {
        network.start(host, Config { meets_known_fellows: true, ..config(host) });
        let credential = network.credential(host, host as u32);
        network.hosts[host].endpoint.set_credential(Some(credential));
    }
    network.start(3, Config { meets_fellows: true, ..config(3) });
    (1..=3).for_each(|host| network.call(host, 0));
    network.run_checking(10 * SECOND);
    let called = |host: usize| Vec::from_iter(network.hosts[host].endpoint.fellows().map(|it| it.1));
    assert_eq!([1, 2, 3].map(called), [[]; 3].map(Vec::<SocketAddr>::from));
}

#[test]
fn strangers_cannot_use_up_a_member_s_echoes() {
    let mut network = with_places(32);
    let (host, strangers) = (network.start_member(7), [(); 8].map(|()| network.start_guest()));
    network.run_checking(SECOND);
    // Each stranger may overdraw the quota by all of its own.
    for (hosts, count) in [(&strangers[..], 47), (&[host], 1)] {
        for from in hosts.iter().flat_map(|it| std::iter::repeat_n(*it, count)) {
            let probe = Outgoing::Probes { to: node(0), flags: 0, first: 0xfe, count: 1, bytes: 2 };
            let now = network.now(from);
            network.hosts[from].endpoint.queue_own(now, probe, Priority::Normal);
        }
        network.run(3 * DELAY);
    }
    assert!(network.dropped(0, Dropped::OverQuota) > 0);
    assert!(network.log.iter().any(|it| it.to == address(host) && it.bytes[0] == Kind::Probe as u8));
}
