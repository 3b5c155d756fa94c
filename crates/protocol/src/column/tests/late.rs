//! Repair goes on after the deadline, since a late vote has only the rest of the slot to reach everyone.

use std::collections::BTreeSet;

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node, Size, request, sum};
use super::*;
use crate::column::policy::WITNESSES;
use crate::wire::Delivery::{Answer, Last, Late, LateAnswer, LateWave, Wave};
use crate::wire::Mark;

/// A seat of row 0, which the follower's total lacks.
const SEAT: u16 = 10;

/// A follower in a network that has had no fault, at this time.
fn follower(size: Size, millis: u64) -> Node {
    let mut node = Node::without(size, FOLLOWER, []).with_total();
    node.run_until(millis);
    node
}

/// A merger that has row 0's cell of these seats, at three quarters of the slot.
fn merger(cell: Range<u16>) -> Node {
    let mut node = Node::without(Small, MERGER, []);
    node.run_until(1400);
    node.hear(0, [sum(cell, Wave)]);
    node.run_until(3000);
    node
}

/// Who is sent a vote that is posted to the follower after the deadline, when its wave leaves.
fn post(node: &mut Node) -> BTreeSet<u32> {
    node.submit(SEAT);
    node.run_until(3050);
    node.given(SEAT)
}

#[test]
fn rounds_keep_their_pace() {
    let mut node = follower(Small, 2700);
    node.peers_hold = Some(Small.seats());
    node.run_until(3300);
    node.run_until(3990);
    let (rounds, times) = (node.rounds(), node.times());
    assert_eq!(rounds[1].since(rounds[0]), times.round());
}

#[test]
fn a_peer_gets_a_reply_to_a_digest_in_each_round_of_the_slot() {
    let mut node = follower(Small, 1500);
    for millis in (1500..3990).step_by(111) {
        node.hear(11, [Item::Digest(0, vec![Mark::default()])]);
        node.run_until(millis + 1);
        assert!(node.who_got(|item| matches!(item, Item::Digest(..))).contains(&11), "at {millis}");
    }
}

#[test]
fn each_round_asks_while_there_is_doubt() {
    let mut node = follower(Small, 2700);
    node.peers_hold = Some(Small.seats());
    node.run_until_it_asks(WantKind::Rest);
    node.run_until(3990);
    let asks = |round: &Time| node.sent.iter().any(|(at, _, it)| at == round && matches!(it, Item::Want(_)));
    assert!(node.rounds().len() > 2 && node.rounds().iter().all(asks));
}

#[test]
fn a_sum_waits_no_longer_for_its_check() {
    let mut node = follower(Small, 3000);
    node.hear(node.supplier(), [sum(0..64, LateAnswer)]);
    node.run_for(40);
    assert_eq!(node.counted(), seats(0..Small.seats()));
}

#[test]
fn a_supplier_whose_sum_does_not_fit_is_still_told_at_once() {
    let mut node = follower(Small, 3000);
    node.hear(node.supplier(), [sum(0..70, LateAnswer)]);
    node.run_for(1);
    assert_eq!(node.asked(WantKind::Follow), [node.supplier()]);
}

#[test]
fn far_mergers_are_still_asked_several_at_once() {
    let mut node = Node::without(Large, FOLLOWER, (0..24).filter(|node| *node != MERGER)).with_total();
    node.run_until(2700);
    node.peers_hold = Some(Large.seats());
    node.run_until_it_asks(WantKind::Fine);
    assert!(node.asked(WantKind::Fine).iter().filter(|to| Large.merges(**to)).count() >= WITNESSES / 2);
}

#[test]
fn in_a_small_network_a_late_vote_goes_to_four_gatherers_at_once() {
    let gatherers = |size| {
        let mut node = follower(size, 1450);
        node.hear(node.supplier(), [sum(SEAT + 2..64, Answer)]);
        node.run_until(3000);
        post(&mut node).len()
    };
    assert_eq!([Small, Large].map(gatherers), [WITNESSES / 2, 2]);
}

#[test]
fn but_only_to_its_mergers_if_many_more_are_to_come() {
    assert_eq!(post(&mut follower(Small, 3000)).len(), 2);
}

#[test]
fn under_attack_a_late_vote_goes_to_all_witnesses_at_once() {
    let mut node = follower(Large, 3000);
    node.alarm();
    assert_eq!(post(&mut node).len(), WITNESSES);
}

#[test]
fn doubt_sends_a_late_vote_further_although_a_sum_has_shown_it() {
    let goes_further = |peers_hold| {
        let mut node = follower(Large, 3000);
        post(&mut node);
        node.hear(node.supplier(), [sum(SEAT..SEAT + 2, LateAnswer)]);
        node.peers_hold = peers_hold;
        node.run_until(3990);
        node.given(SEAT).len() >= 2
    };
    assert!(goes_further(Some(Large.seats())) && !goes_further(None));
}

#[test]
fn a_merger_asks_for_the_votes_of_a_late_cell_that_cuts_across_the_twins() {
    let mut node = merger(0..32);
    node.hear(4, [sum(16..48, LateWave)]);
    node.run_for(300);
    assert!(node.asked(WantKind::Only).contains(&4));
}

#[test]
fn an_answer_that_is_stuck_is_still_cut_and_finished() {
    let mut node = merger(0..32);
    node.hear(FOLLOWER, [request(WantKind::Rest, seats(8..100))]);
    let gatherer = node.run_until_it_asks(WantKind::Only);
    node.hear(gatherer, [sum(8..32, LateAnswer)]);
    node.run_for(250);
    assert!(node.given(8).contains(&FOLLOWER));
}

#[test]
fn a_clients_repeat_costs_no_check_although_an_answer_is_stuck_on_it() {
    let mut node = merger(0..32);
    node.hear(FOLLOWER, [request(WantKind::Rest, seats(8..100))]);
    node.run_until_it_asks(WantKind::Only);
    node.submit(9);
    node.run_for(1000);
    assert!(!node.checked().contains(&seats(9..10)));
}

#[test]
fn the_singles_of_a_timely_batch_that_overlapped_are_owed_however_late_they_come() {
    for is_refused in [true, false] {
        let mut node = Node::without(Large, FOLLOWER, []);
        node.run_until(1100);
        node.submit_batch(0..4);
        node.run_until(1200);
        if is_refused {
            node.submit_batch(3..6);
        }
        node.run_until(2000);
        node.submit(5);
        node.run_for(50);
        let as_owed = node.who_got(
            |it| matches!(it, Item::Votes(of, .., how) if of.seats == seats(5..6) && !how.is_late()),
        );
        assert_eq!((node.given(5).is_empty(), as_owed.is_empty()), (false, !is_refused));
    }
}

#[test]
fn a_late_cell_that_has_missed_its_wave_does_not_wait_for_the_last() {
    let mut node = merger(0..32);
    node.run_until(3400);
    node.hear(0, [sum(0..40, LateWave)]);
    node.run_for(50);
    assert_eq!(node.counted(), seats(0..40));
}

#[test]
fn a_sum_waits_for_another_mergers_answer_only_while_it_can_still_be_counted() {
    let mut node = Node::without(Large, FOLLOWER, (0..24).filter(|node| *node != MERGER)).with_total();
    node.run_until(3600);
    node.peers_hold = Some(Large.seats());
    node.run_until_it_asks(WantKind::Fine);
    node.run_until(3900);
    node.hear(MERGER, [sum(0..64, LateAnswer)]);
    node.run_for(20);
    assert_eq!(node.counted(), seats(0..Large.seats()));
}

/// A merger of row 0's cell, whom the follower and builder 500 follow, at this time.
fn followed(size: Size, millis: u64) -> Node {
    let mut node = Node::without(size, MERGER, []);
    node.meet(500);
    for from in [peer(FOLLOWER), Peer::Guest(500)] {
        node.hear_from(from, [request(WantKind::Follow, seats(0..size.seats()))]);
    }
    node.run_until(1400);
    node.hear(0, [sum(0..60, Wave)]);
    node.run_until(millis);
    node
}

#[test]
fn a_vote_after_three_quarters_slot_goes_to_the_column_and_to_builders_and_its_source_is_told() {
    for (size, millis, is_for_all) in [(Large, 3050, true), (Large, 3610, false), (Small, 3610, true)] {
        let mut node = followed(size, millis);
        node.hear(15, [sum(200..201, Last)]);
        node.run_until(3990);
        let given = node.given(200);
        assert!(given.contains(&0) && given.contains(&500));
        assert_eq!(given.contains(&FOLLOWER), is_for_all, "{size:?} at {millis}");
        assert!(is_for_all || node.who_got(|item| matches!(item, Item::Offer(_))).contains(&15));
    }
}

#[test]
fn what_anyone_sends_unmarked_as_late_as_that_still_goes_to_everyone() {
    for (first, then) in [(Late, None), (Last, Some(sum(200..201, LateWave)))] {
        let mut node = followed(Large, 3610);
        node.hear(15, [sum(200..201, first)]);
        if let Some(cell) = then {
            node.run_until(3750);
            node.hear(15, [cell]);
        }
        node.run_until(3990);
        assert!(node.given(200).contains(&FOLLOWER), "{first:?}");
    }
}

#[test]
fn a_total_holds_only_what_is_new_until_its_follower_has_asked_again() {
    for (has_asked, total) in [(false, 64..70), (true, 0..70)] {
        let mut node = followed(Large, 1900);
        node.hear(FOLLOWER, has_asked.then(|| request(WantKind::Follow, seats(0..Large.seats()))));
        node.hear(0, [sum(0..64, Wave)]);
        node.run_until(2100);
        node.hear(1, [sum(64..70, Wave)]);
        node.run_until(2300);
        let is_it = |item: &Item| matches!(item, Item::Votes(it, ..) if it.seats == seats(total.clone()));
        assert!(node.who_got(is_it).contains(&FOLLOWER));
    }
}

#[test]
fn a_vote_that_comes_by_three_quarters_slot_is_pushed_as_due_to_everyone_whatever_its_mark() {
    let mut node = followed(Large, 3000);
    node.hear(15, [sum(200..201, Last)]);
    node.run_until(3300);
    assert!(node.who_got(|item| *item == sum(200..201, LateWave)).contains(&0));
}

#[test]
fn after_the_deadline_a_guest_follows_its_supplier_again_when_that_gives_it_a_new_link() {
    for (me, millis, follows) in [(100_000, 2900, true), (100_000, 2000, false), (FOLLOWER, 2900, false)] {
        let mut node = Node::without(Small, me, []).with_total();
        node.run_until(millis);
        let supplier = node.supplier();
        node.tell(crate::Input::LinkUp(peer(supplier)));
        node.run_for(20);
        assert_eq!(node.asked(WantKind::Follow).contains(&supplier), follows, "node {me} at {millis} ms");
    }
}
