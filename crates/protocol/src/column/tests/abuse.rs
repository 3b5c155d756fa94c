//! What a hostile peer must not get out of the rules of repair.

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node, batch, request, sum};
use super::*;
use crate::column::egress::votes;
use crate::column::handover::Lane;
use crate::column::verify::{Entry, Queue, Taken};
use crate::wire::Delivery::{Answer, Urgent, Wave};

const STRANGER: Peer = Peer::Guest(Peer::NAMED_GUESTS);

/// Runs a merger while a peer sends it copies of one new vote for each of its jobs. Returns all that it sent.
fn flooded(node: &mut Node, copies: usize, seats: Range<u16>) -> Vec<(u32, Item)> {
    let mut sent = Vec::new();
    node.check_takes = Duration::from_millis(21);
    for seat in seats {
        node.hear(4, vec![sum(seat..seat + 1, Wave); copies]);
        node.run_for(20);
        sent.extend(node.sent.drain(..).map(|(_, to, item)| (to, item)));
    }
    sent
}

#[test]
fn copies_of_a_few_votes_do_not_stop_a_nodes_repair() {
    for copies in [1, 200] {
        let mut node = Node::without(Large, MERGER, []);
        node.peers_hold = Some(Large.seats());
        node.run_until(1466);
        let sent = flooded(&mut node, copies, 256..316);
        let asks = sent.iter().filter(|(_, item)| matches!(item, Item::Want(_))).count();
        assert!(asks > 0, "it asks nobody by the deadline, with {copies} copies");
    }
}

#[test]
fn copies_of_a_few_votes_do_not_stop_a_mergers_answers() {
    for copies in [1, 200] {
        let mut node = Node::troubled(Large, MERGER, &[]);
        node.run_until(2000);
        flooded(&mut node, copies, 256..258);
        node.hear(FOLLOWER, [request(WantKind::Follow, seats(0..Large.seats()))]);
        let sent = flooded(&mut node, copies, 258..289);
        let is_answer = |(to, item): &(u32, Item)| *to == FOLLOWER && matches!(item, Item::Votes(..));
        assert!(
            sent.iter().any(is_answer),
            "its follower gets nothing by the deadline, with {copies} copies"
        );
    }
}

#[test]
fn a_hostile_supplier_cannot_spoil_every_honest_answer_while_a_fault_is_mended() {
    // The column holds seats 0 to 31. The supplier has 0 to 15 apart, and has kept 32 to 47 to itself.
    let mut node = Node::troubled(Large, FOLLOWER, &[]).with_total();
    let hostile = node.supplier();
    node.peers_hold = Some(Large.seats());
    let (mut answers, mut dose) = (Vec::new(), 0);
    for millis in 1451..2666 {
        node.run_until(millis);
        for (_, to, item) in std::mem::take(&mut node.sent) {
            if let Item::Want(want) = item
                && to != hostile
            {
                answers.push((millis + 40, to, message(want.wanted.intersection(&seats(0..32)))));
            }
        }
        if answers.iter().any(|it| it.0 == millis + 35) && dose < 16 {
            let crossing = Seats::from_iter([Seat(dose), Seat(32 + dose)]);
            node.hear(hostile, [votes(&message(crossing), Answer)]);
            dose += 1;
        }
        for (_, from, answer) in answers.extract_if(.., |it| it.0 <= millis) {
            node.hear(from, (!answer.seats.is_empty()).then(|| votes(&answer, Answer)));
        }
    }
    assert!(seats(16..32).is_subset(&node.counted()), "after {dose} doses");
}

#[test]
fn a_strangers_unchecked_batch_makes_no_signer_split() {
    for (size, me) in [(Large, FOLLOWER), (Small, FOLLOWER)] {
        let mut node = Node::troubled(size, me, &[]);
        node.run_until(1400);
        node.hear(node.supplier(), [sum(1..size.seats(), Answer)]);
        node.run_until(1450);
        let Item::Votes(subject, _, form, delivery) = batch(0..2, Urgent) else { unreachable!() };
        node.hear_from(STRANGER, [Item::Votes(subject, [7; 96], form, delivery)]);
        node.run_until(2666);
        assert_eq!(node.asked(WantKind::Only), [0u32; 0], "{size:?}");
    }
}

#[test]
fn a_request_for_part_of_a_batch_is_passed_on_once_and_never_back() {
    let mut gatherer = Node::troubled(Large, 4, &[]);
    gatherer.run_until(1400);
    gatherer.hear(FOLLOWER, [batch(216..224, Urgent)]);
    gatherer.run_until(1500);
    gatherer.hear(16, [batch(216..224, Wave)]);
    gatherer.run_until(1800);
    gatherer.hear(16, vec![request(WantKind::Only, seats(216..217)); 24]);
    gatherer.run_for(10);
    assert_eq!(gatherer.asked(WantKind::Only), [FOLLOWER]);
}

#[test]
fn a_count_beyond_the_committees_size_shows_nobody_to_be_richer() {
    let mut node = Node::troubled(Large, FOLLOWER, &[]).with_total();
    node.peers_hold = Some(u16::MAX);
    node.run_until(2600);
    assert!(node.asked(WantKind::Rest).into_iter().all(|to| Large.merges(to)));
}

#[test]
fn a_lane_that_is_left_out_while_checks_are_behind_is_not_due() {
    let mut queue = Queue::default();
    for (lane, count, due) in
        [(Lane::Gather, 70, 60), (Lane::Column, 70, 30), (Lane::Totals, 30, 30), (Lane::Late, 1, 0)]
    {
        for seat in 0..count {
            queue.push(lane, Entry::Votes(answer_from(1, seat..seat + 1)), at(due)).unwrap();
        }
    }
    let mut taken = 0;
    queue.fill_job(at(0), false, |_| {
        taken += 1;
        Taken::Costs(1)
    });
    assert!(taken > 0 || queue.next_due() > Some(at(0)), "the driver would spin");
}

#[test]
fn an_item_of_a_later_version_is_passed_over_and_the_rest_of_its_frame_is_taken() {
    let mut node = Node::without(Large, MERGER, []);
    node.run_until(1000);
    node.sent.clear();
    node.hear(4, [Item::Extension(u16::MAX, vec![0xff; 40]), sum(0..1, Urgent)]);
    node.run_for(20);
    assert!(node.sent.iter().any(|(_, to, item)| (*to, item) == (4, &Item::Got(0, Seat(0)))));
}
