//! Rules 7 and 8: a censor's padding keeps every node in doubt, and that must not make each deal with everyone.

use super::scripted::Size::{Short, Small};
use super::scripted::{FOLLOWER, MERGER, Node, request, sum};
use super::*;
use crate::wire::{Delivery, Mark};

/// The nth gatherer of a short column. The first six are its mergers.
fn gatherer(nth: usize) -> u32 {
    Node::new(Short, 0).scene().place.gatherers(0, 0).nth(nth).unwrap().0
}

#[test]
fn a_follower_asks_outside_the_column_unless_many_committees_are_in_doubt() {
    let asks_outside = |committees, is_widespread| {
        let ((scene, mut io), mut duty) = (scene_of(23, |_| None, committees), Lone::new(false));
        duty.admit(answer_from(3, 0..150), SEATS.into(), at(1400));
        (1700..2600).step_by(200).any(|millis| {
            io.now = at(millis);
            let more = Mark { count: SEATS, hash: 0 };
            duty.lacking.doubt.hear(0, [(peer(50), 0, more)].into_iter(), &duty.tally.holding, SEATS.into());
            duty.lacking.doubt.is_raised = true;
            round(&mut duty, is_widespread, &scene, &mut io).iter().any(|(to, _)| *to == 50)
        })
    };
    assert!(asks_outside(64, false) && asks_outside(4, true) && !asks_outside(64, true));
}

#[test]
fn only_a_spare_that_makes_up_for_a_short_column_has_its_total_cut_for_an_asker() {
    let seeks_cuts = |me| {
        let mut node = Node::without(Short, me, []).with_total();
        node.run_until(2000);
        node.hear(gatherer(20), [request(WantKind::Fine, seats(64..72))]);
        node.run_for(100);
        !node.asked(WantKind::Only).is_empty()
    };
    assert!(seeks_cuts(gatherer(7)) && !seeks_cuts(gatherer(8)));
}

#[test]
fn doubt_sends_an_original_to_no_spare_before_the_deadline_if_the_column_has_six_mergers() {
    let mut node = Node::without(Short, gatherer(20), []);
    node.submit(64);
    let mut node = node.with_total();
    node.peers_hold = Some(Short.seats());
    node.run_until(2660);
    assert!(node.given(64).into_iter().eq([0, 2, 3, 5]));
}

#[test]
fn a_digest_shows_our_own_votes_once_a_sum_has_even_if_that_added_nothing() {
    let mut node = Node::without(Small, FOLLOWER, []);
    node.submit(200);
    node.run_until(1400);
    node.hear(node.supplier(), [sum(200..201, Delivery::Answer)]);
    node.hear(11, [Item::Digest(0, vec![Mark::default()])]);
    node.run_for(1);
    let counts = |item: &Item| matches!(item, Item::Digest(_, marks) if marks.iter().any(|it| it.count == 1));
    assert_eq!(node.who_got(counts), [11]);
}

#[test]
fn a_vote_that_no_sum_shows_goes_to_its_mergers_again_although_doubt_has_spread_it() {
    for me in [FOLLOWER, 1000] {
        let mut node = Node::without(Small, me, []);
        node.alarm();
        node.submit(200);
        node.run_until(1500);
        assert!(node.given(200).contains(&MERGER));
        // With no total at all, it would give the column up.
        node.hear(node.supplier(), [sum(0..200, Delivery::Answer)]);
        node.run_until(2600);
        let is_it = |item: &Item| matches!(item, Item::Votes(it, ..) if it.seats.contains(Seat(200)));
        assert_eq!(node.who_got(is_it).iter().filter(|to| **to == MERGER).count(), 2, "from {me}");
    }
}

#[test]
fn with_no_total_at_all_it_goes_to_the_next_columns_mergers_instead() {
    for me in [FOLLOWER, 1000] {
        let mut node = Node::without(Small, me, []);
        node.alarm();
        node.submit(200);
        node.run_until(1500);
        assert!(node.given(200).contains(&MERGER));
        node.run_until(2100);
        let given = node.given(200);
        assert_eq!(node.scene().place.takeovers(0), 1, "from {me}");
        assert!([11, 15].iter().all(|next| given.contains(next)), "from {me}: {given:?}");
    }
}

#[test]
fn a_clients_vote_leaves_its_only_merger_at_once() {
    for is_twin_lost in [false, true] {
        let mut node = Node::without(Small, MERGER, is_twin_lost.then_some(7));
        node.submit(200);
        node.run_for(50);
        let others = Vec::from_iter(node.given(200).into_iter().filter(|to| *to != 7));
        assert_eq!(others.len(), usize::from(is_twin_lost));
    }
}

#[test]
fn a_guest_does_not_trust_the_acknowledgement_of_a_mergers_earlier_life() {
    let mut node = Node::without(Small, 1000, []);
    node.submit(200);
    node.run_until(1500);
    assert!(node.given(200).contains(&MERGER));
    node.lost.extend(0..128);
    node.run_until(2600);
    let is_it = |item: &Item| matches!(item, Item::Votes(it, ..) if it.seats.contains(Seat(200)));
    let tries = node.who_got(is_it).iter().filter(|to| **to == MERGER).count();
    assert!(tries > 1, "one try, which a node that has just started often drops");
}
