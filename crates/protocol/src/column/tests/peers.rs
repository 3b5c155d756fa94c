use super::*;
use crate::column::watch::Peers;

/// Probes these nodes at `start`, and lets those answer for which `answers` holds.
fn call(peers: &mut Peers, nodes: Range<u32>, start: u64, answers: impl Fn(u32) -> bool) {
    nodes.clone().for_each(|node| peers.probed(NodeId(node), 0, at(start)));
    for node in nodes.filter(|node| answers(*node)) {
        peers.acked(NodeId(node), stamp(at(start)), at(start) + TRIP);
    }
    peers.advance(at(start) + peers.patience(0));
}

fn pick(count: usize, scene: &Scene, io: &mut Io<Sum>) -> Vec<u32> {
    io.pick(NodeId::all(NODES - 1), 0, (count, 2), scene).into_iter().map(|node| node.0).collect()
}

#[test]
fn the_silent_are_passed_over_until_they_answer() {
    let (scene, mut io) = scene(79);
    call(&mut io.peers, 0..3, 0, |node| node > 0);
    assert_eq!(pick(1, &scene, &mut io), [1]);
    call(&mut io.peers, 0..1, 1000, |_| true);
    assert_eq!(pick(1, &scene, &mut io), [0]);
}

#[test]
fn a_few_dead_nodes_are_no_trouble_but_a_lost_half_is() {
    let is_troubled = |answers: fn(u32) -> bool| {
        let mut peers = scene(79).1.peers;
        call(&mut peers, 0..70, 0, answers);
        peers.is_troubled()
    };
    assert!(!is_troubled(|node| node > 2) && is_troubled(|node| node % 2 == 0));
}

#[test]
fn the_fewer_answer_the_more_are_tried() {
    let tried = |one_in: u32| {
        let (scene, mut io) = scene(79);
        call(&mut io.peers, 100..228, 0, |node| node % one_in == 0);
        assert!(pick(1, &scene, &mut io).is_empty() && !io.peers.is_scarce());
        std::iter::from_fn(|| io.outbox.next(&mut io.limiter, at(1000)))
            .filter(|(.., has_probe)| *has_probe)
            .count()
    };
    assert!(1 < tried(2) && tried(2) < tried(4));
}

#[test]
fn where_few_answer_only_those_are_chosen_until_the_network_heals() {
    let (scene, mut io) = scene(79);
    call(&mut io.peers, 10..300, 0, |node| node == 50);
    assert_eq!(pick(2, &scene, &mut io), [50]);
    (10..30).for_each(|node| call(&mut io.peers, node..node + 1, 1000, |_| true));
    assert_eq!(pick(1, &scene, &mut io), [0]);
    assert!(!io.peers.is_troubled() && io.peers.has_been_troubled());
}

#[test]
fn when_many_who_were_live_fall_silent_the_others_are_no_longer_known_to_be() {
    let mut peers = scene(79).1.peers;
    call(&mut peers, 0..40, 0, |_| true);
    assert!(peers.is_live(NodeId(30)));
    call(&mut peers, 0..20, 1000, |_| false);
    assert!(peers.is_unknown(NodeId(30)));
}

#[test]
fn a_new_slot_forgets_silence_but_a_ban_lasts_its_time() {
    let mut peers = scene(79).1.peers;
    call(&mut peers, 0..40, 0, |_| false);
    assert!(peers.ban(peer(1), at(8000)) && !peers.ban(peer(1), at(8000)));
    peers.begin_slot(NODES as usize, at(4000));
    assert!(peers.is_unknown(NodeId(0)) && !peers.has_been_troubled() && peers.is_silent(NodeId(1)));
    peers.begin_slot(NODES as usize, at(8000));
    assert!(!peers.is_banned(peer(1)));
}

#[test]
fn an_ack_from_one_who_was_never_probed_proves_nothing() {
    let mut peers = Peers::default();
    assert!(!peers.acked(NodeId(1), 0, at(40)) && !peers.is_live(NodeId(1)) && peers.measured(0).is_none());
}

#[test]
fn a_few_who_overstate_their_distance_do_not_move_their_region_however_often() {
    let mut peers = Peers::default();
    for node in NodeId::all(16) {
        let (trip, acks) = if node.0 % 4 == 3 { (at(400), 50) } else { (at(0) + TRIP, 1) };
        for _ in 0..acks {
            peers.probed(node, 0, at(0));
            peers.acked(node, stamp(at(0)), trip);
        }
    }
    assert_eq!(peers.distance(0), TRIP);
}

#[test]
fn a_guest_allows_its_first_frame_to_a_peer_a_round_trip_for_the_cookie() {
    let mut peers = scene(79).1.peers;
    peers.is_guest = true;
    call(&mut peers, 0..2, 0, |node| node == 0);
    assert!(!peers.is_silent(NodeId(1)));
    call(&mut peers, 0..3, 100, |_| false);
    assert_eq!([0, 1, 2].map(|node| peers.is_silent(NodeId(node))), [true, true, false]);
}

#[test]
fn one_that_is_given_another_chance_is_not_live_by_an_older_answer() {
    let mut peers = scene(79).1.peers;
    call(&mut peers, 0..1, 0, |_| true);
    call(&mut peers, 0..1, 1000, |_| false);
    peers.give_another_chance(NodeId(0));
    assert!(peers.is_unknown(NodeId(0)));
}

#[test]
fn the_ack_of_an_older_probe_is_not_timed_from_a_newer_one() {
    let (mut peers, node) = (Peers::default(), NodeId(1));
    [0, 20].into_iter().for_each(|millis| peers.probed(node, 0, at(millis)));
    peers.acked(node, stamp(at(0)), at(200));
    peers.probed(node, 0, at(210));
    peers.acked(node, stamp(at(20)), at(220));
    assert_eq!(peers.health(node).round_trip, Some(Duration::from_millis(200)));
}
