//! Rule 11, part by part, at one node. `tests/safety/bridges.rs` has whole networks.

use std::collections::BTreeSet;

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node, batch, request, sum};
use super::*;
use crate::column::server::Server;
use crate::wire::Delivery::{Answer, Urgent, Wave};
use crate::wire::WantKind::{Cover, Gather, Only};
use crate::{Event, Refusal};

/// Neither merges, and neither is a bystander.
const ONE: u32 = 9;
const OTHER: u32 = 10;

fn all() -> Seats {
    seats(0..Small.seats())
}

fn unreached(node: u32) -> Item {
    Item::Unreached(vec![NodeId(node)])
}

fn between(named: &[u32]) -> Item {
    Item::Between(named.iter().copied().map(NodeId).collect())
}

fn told_of_a_go_between(node: &Node) -> usize {
    node.who_got(|item| matches!(item, Item::Between(_))).len()
}

/// The seats of each answer that this peer has been sent.
fn answers(node: &Node, to: u32) -> Vec<Seats> {
    let seats = |(_, peer, item): &(_, u32, Item)| match item {
        Item::Votes(it, .., how) if *peer == to && how.is_answer() => Some(it.seats.clone()),
        _ => None,
    };
    node.sent.iter().filter_map(seats).collect()
}

/// What this peer has been asked for in this way.
fn wanted(node: &Node, of: u32, kind: WantKind) -> Vec<Seats> {
    let seats = |(_, peer, item): &(_, u32, Item)| match item {
        Item::Want(want) if *peer == of && want.kind == kind => Some(want.wanted.clone()),
        _ => None,
    };
    node.sent.iter().filter_map(seats).collect()
}

/// A follower that has become a go-between, just before one-third slot.
fn go_between() -> Node {
    let mut node = Node::without(Small, FOLLOWER, []);
    node.hear(ONE, [unreached(OTHER)]);
    node.run_until(1300);
    node
}

/// A merger in trouble that has heard these call themselves go-betweens, just before one-third slot.
fn cut_off(go_betweens: &[u32]) -> Node {
    let mut node = Node::troubled(Small, MERGER, &[]);
    go_betweens.iter().for_each(|it| node.hear(*it, [between(&[])]));
    node.run_until(1300);
    node
}

#[test]
fn a_troubled_node_tells_those_that_answer_of_those_that_do_not() {
    let node = Node::troubled(Small, FOLLOWER, &[9, 13, 17, 21, 25]);
    let mut told = BTreeSet::new();
    for (_, to, item) in &node.sent {
        if let Item::Unreached(named) = item {
            assert!(!named.is_empty() && named.iter().all(|it| node.lost.contains(&it.0)));
            told.insert(*to);
        }
    }
    assert!((0..32).all(|it| it == FOLLOWER || node.lost.contains(&it) || told.contains(&it)));
}

#[test]
fn a_healthy_node_probes_beyond_its_row_before_one_third_slot() {
    let mut node = Node::new(Small, FOLLOWER);
    node.run_until(100);
    node.run_until(1333);
    assert!(node.who_got(|item| matches!(item, Item::Probe(_))).iter().any(|it| it % 4 != 3));
}

#[test]
fn a_batch_of_which_a_go_between_lacks_a_part_is_asked_of_whoever_gave_it() {
    let mut node = Node::troubled(Small, MERGER, &[]);
    node.hear(OTHER, [batch(216..224, Urgent)]);
    node.run_until(1400);
    node.hear(ONE, [request(Gather, seats(216..220))]);
    node.run_for(50);
    assert_eq!(wanted(&node, OTHER, Only), [seats(216..220)]);
}

#[test]
fn a_gatherer_that_has_had_its_share_has_nothing_cut() {
    let mut node = Node::troubled(Small, MERGER, &[]);
    node.hear(OTHER, [batch(216..224, Urgent)]);
    node.run_until(1400);
    node.hear(ONE, vec![request(Gather, seats(216..220)); 300]);
    node.run_for(50);
    assert_eq!(node.asked(Only), [0u32; 0]);
}

#[test]
fn a_healthy_node_does_not_complain_and_neither_does_one_that_has_lost_under_a_quarter() {
    for node in [Node::without(Small, FOLLOWER, []), Node::troubled(Large, FOLLOWER, &[])] {
        assert_eq!(node.who_got(|item| matches!(item, Item::Unreached(_))), [0u32; 0]);
    }
}

#[test]
fn only_a_node_that_reaches_both_ends_of_a_complaint_is_a_go_between() {
    for (lost, told) in [(None, 2 * 31), (Some(ONE), 0), (Some(OTHER), 0)] {
        let mut node = Node::without(Small, FOLLOWER, []);
        node.lost.extend(lost);
        node.hear(ONE, [unreached(OTHER)]);
        node.run_until(1300);
        assert_eq!(told_of_a_go_between(&node), told, "without {lost:?}");
    }
}

#[test]
fn a_complaint_counts_only_from_the_roster_and_of_a_third_node_on_it() {
    for (from, of) in
        [(Peer::Guest(0), OTHER), (peer(99), OTHER), (peer(ONE), ONE), (peer(ONE), FOLLOWER), (peer(ONE), 99)]
    {
        let mut node = Node::without(Small, FOLLOWER, []);
        node.hear_from(from, [unreached(of)]);
        node.run_until(1300);
        assert_eq!(told_of_a_go_between(&node), 0, "{from:?} of {of}");
    }
}

#[test]
fn four_of_a_peers_complaints_are_tested() {
    let mut node = Node::without(Small, FOLLOWER, []);
    node.hear(ONE, (10..20).map(unreached));
    node.run_for(1);
    assert_eq!(node.who_got(|item| matches!(item, Item::Probe(_))).len(), 1 + 4);
}

#[test]
fn a_go_between_gathers_from_the_column_and_from_whoever_follows_it() {
    let mut node = go_between();
    assert_eq!(BTreeSet::from_iter(node.asked(Gather)), (0..8).collect());
    node.hear(ONE, [request(Cover, all())]);
    node.run_for(1);
    assert_eq!(node.asked(Gather), [ONE]);
}

#[test]
fn a_go_between_counts_what_it_gathers_without_waiting_for_a_total() {
    let mut node = go_between();
    node.run_until(1400);
    node.hear(0, [sum(0..64, Answer)]);
    node.run_until(1480);
    assert_eq!(node.counted(), seats(0..64));
}

#[test]
fn a_go_between_asks_again_for_what_has_cut_across_its_pieces() {
    let mut node = go_between();
    node.run_until(1400);
    node.hear(0, [sum(0..16, Answer)]);
    node.run_until(1480);
    node.hear(4, [sum(8..24, Answer)]);
    node.run_for(60);
    assert_eq!(wanted(&node, 4, Gather), [seats(16..256)]);
}

#[test]
fn a_merger_gives_a_go_between_the_first_hand_votes_that_it_lacks_as_they_come() {
    let mut node = Node::without(Small, MERGER, []);
    node.hear(FOLLOWER, [batch(192..200, Urgent), batch(200..208, Urgent), batch(208..216, Urgent)]);
    node.hear(0, [sum(0..64, Wave)]);
    node.hear(ONE, [request(Gather, all().difference(&seats(200..208)))]);
    node.run_until(1333);
    assert_eq!(answers(&node, ONE), [], "ahead of its cell");
    node.run_until(1500);
    assert_eq!(answers(&node, ONE), [seats(192..200).union(&seats(208..216))]);
    node.hear(FOLLOWER, [batch(216..224, Urgent)]);
    node.run_until(1800);
    assert_eq!(answers(&node, ONE), [seats(216..224)]);
}

#[test]
fn a_builder_gathers_only_from_its_followers_and_so_does_anyone_in_a_large_network() {
    for (size, from) in [(Small, Peer::Guest(0)), (Large, peer(ONE))] {
        let mut node = Node::without(size, MERGER, []);
        node.hear_from(from, [request(Gather, all())]);
        node.run_for(1);
        let is_refusal = |it: &Event| matches!(it, Event::Refused { reason: Refusal::OutOfTurn, .. });
        assert!(node.events.iter().any(is_refusal), "{size:?}");
    }
}

#[test]
fn in_a_large_network_only_the_first_merger_in_reach_of_each_region_asks_for_cover() {
    // Rows 0 to 2 come before ours.
    let ahead = [0, 12, 1, 13, 2, 14];
    for (lost, asked) in [(&ahead[1..], 0), (&ahead[..], 1)] {
        let mut node = Node::new(Large, MERGER);
        node.run_until(100);
        node.lost.extend(lost.iter().chain(&[OTHER]));
        node.hear(29, [between(&[OTHER])]);
        node.run_until(1600);
        assert_eq!(BTreeSet::from_iter(node.asked(Cover)).len(), asked, "without {lost:?}");
    }
}

#[test]
fn a_go_between_that_has_fallen_silent_is_tried_again() {
    let mut node = Node::troubled(Small, MERGER, &[ONE]);
    node.hear(ONE, [between(&[])]);
    node.run_until(1000);
    node.lost.remove(&ONE);
    node.run_until(1300);
    assert_eq!(node.asked(Cover), [ONE]);
}

#[test]
fn a_merger_asks_for_cover_only_if_it_has_itself_failed_to_reach_a_peer() {
    assert_eq!(cut_off(&[ONE]).asked(Cover), [ONE]);
    for (lost, asked) in [(None, 0), (Some(OTHER), 1)] {
        let mut node = Node::new(Small, MERGER);
        node.run_until(100);
        node.lost.extend(lost);
        node.hear(ONE, [between(&[OTHER])]);
        node.run_until(1300);
        assert_eq!(node.asked(Cover).len(), asked, "without {lost:?}");
    }
}

#[test]
fn a_follower_asks_for_cover_only_if_it_reaches_few_mergers() {
    for (lost, asked) in [(&[0, 1, 2, 3, 4][..], 0), (&[0, 1, 2, 3, 4, 5], 1)] {
        let mut node = Node::troubled(Small, FOLLOWER, lost);
        node.hear(ONE, [between(&[])]);
        node.run_until(1300);
        assert_eq!(node.asked(Cover).len(), asked, "without {lost:?}");
    }
}

#[test]
fn only_a_go_between_covers_and_it_does_so_whenever_its_total_grows() {
    for (mut node, totals) in [(go_between(), 1), (Node::without(Small, FOLLOWER, []), 0)] {
        node = node.with_total();
        node.hear(ONE, [request(Cover, all())]);
        node.run_until(1500);
        assert_eq!(answers(&node, ONE), vec![seats(64..256); totals]);
        node.hear(node.supplier(), [sum(0..64, Answer)]);
        node.run_until(1700);
        assert_eq!(answers(&node, ONE), vec![all(); totals]);
    }
}

#[test]
fn a_go_between_that_is_asked_again_sends_a_sum_that_fits() {
    let mut node = go_between().with_total();
    node.hear(0, [sum(0..64, Answer)]);
    node.run_until(1600);
    for is_again in [false, true] {
        node.hear(ONE, [request(Cover, seats(0..64))]);
        node.run_for(100);
        assert_eq!(answers(&node, ONE).contains(&seats(0..64)), is_again);
    }
}

#[test]
fn a_merger_asks_again_when_a_go_betweens_total_has_not_fitted() {
    let mut node = cut_off(&[ONE]);
    node.hear(0, [sum(0..64, Wave)]);
    node.run_until(1400);
    node.hear(ONE, [sum(32..128, Answer)]);
    node.run_until(1650);
    assert_eq!(wanted(&node, ONE, Cover).first(), Some(&seats(64..256)));
}

#[test]
fn while_doubt_lasts_both_ends_ask_again() {
    for (mut node, kind, of) in [(go_between(), Gather, 0), (cut_off(&[ONE]), Cover, ONE)] {
        node.peers_hold = Some(Small.seats());
        node.run_until(2666);
        assert!(wanted(&node, of, kind).len() >= 2, "{kind:?}");
    }
}

#[test]
fn a_merger_in_doubt_asks_three_go_betweens_and_then_more() {
    let claimants = [9, 10, 11, 13, 14, 15, 17];
    let mut node = cut_off(&claimants);
    assert_eq!(node.asked(Cover).len(), 3);
    node.peers_hold = Some(Small.seats());
    node.run_until(2666);
    assert_eq!(BTreeSet::from_iter(node.asked(Cover)), claimants.into());
}

#[test]
fn the_sum_of_a_lost_peer_has_the_piece_in_its_way_cut_by_whoever_gave_that() {
    for (lost, asked) in [(None, vec![]), (Some(OTHER), vec![seats(32..64)])] {
        let mut node = cut_off(&[ONE, OTHER]);
        node.hear(ONE, [sum(0..64, Answer)]);
        node.run_until(1400);
        node.hear(OTHER, [sum(32..128, Answer)]);
        node.lost.extend(lost);
        node.probe(OTHER);
        node.run_until(2000);
        assert_eq!(wanted(&node, ONE, Only), asked, "without {lost:?}");
    }
}

#[test]
fn requests_for_cover_do_not_drain_what_others_are_answered_from() {
    let (scene, _) = scene(0);
    let mut server = Server::default();
    let mut ask = |from: u32, committee: u16, kind, now| {
        server.take(peer(from), Want { committee, ..want(kind, Seats::new()) }, &scene, now)
    };
    for (from, nth) in (71..77).flat_map(|from| (0..64 * 24).map(move |nth| (from, nth))) {
        let _ = ask(from, nth % 64, Cover, at(0));
    }
    // More than its own allowance, and far less than the fund holds by the deadline.
    assert!((0..400).all(|nth| ask(1, nth % 64, WantKind::Rest, at(2600)).is_ok()));
}

#[test]
fn one_of_many_go_betweens_asks_the_column_only_for_a_merger() {
    let mut node = Node::without(Small, FOLLOWER, []);
    node.hear(ONE, [unreached(OTHER)]);
    (12..24).for_each(|it| node.hear(it, [between(&[])]));
    node.run_until(1300);
    assert_eq!(node.asked(Gather), [0u32; 0]);
    node.hear(ONE, [request(Cover, all())]);
    node.run_for(50);
    assert_eq!(node.asked(Gather), [ONE]);
    node.hear(MERGER, [request(Cover, all())]);
    node.run_for(50);
    assert_eq!(BTreeSet::from_iter(node.asked(Gather)), (0..8).collect());
}

#[test]
fn a_merger_keeps_to_three_go_betweens_if_they_are_more_than_attackers_could_be() {
    let followed = |go_betweens: Vec<u32>| {
        let mut node = cut_off(&go_betweens);
        node.run_until(2600);
        BTreeSet::from_iter(node.asked(Cover)).len()
    };
    let all = (8..32).filter(|it| it % 4 != 0);
    assert_eq!([6, 18].map(|count| followed(all.clone().take(count).collect())), [6, 3]);
}
