use super::super::io::votes;
use super::super::ledger::Ledger;
use super::super::outbox::{Outbox, Turn};
use super::super::queue::{Entry, Lane, Queue, Taken, Waiting};
use super::*;
use crate::wire::Delivery;

fn put(outbox: &mut Outbox, to: u32, turn: Turn) {
    outbox.put(Peer::Node(NodeId(to)), Slot(0), &votes(&message(seats(0..9)), Delivery::Answer), turn);
}

#[test]
fn frames_fit_a_datagram_and_leave_no_faster_than_the_uplink() {
    let mut outbox = Outbox::new(10.0);
    (0..1000).for_each(|_| put(&mut outbox, 1, Turn::Repair));
    let (mut now, mut bytes) = (at(0), 0);
    while let Some(due) = outbox.next_wakeup() {
        now = now.max(due);
        let (_, frame, _) = outbox.next(now).unwrap();
        assert!(frame.len() <= 1200);
        bytes += frame.len() as u64;
    }
    assert!(bytes > 100_000 && (bytes * 8 / 10).abs_diff(now.0) < 20_000);
}

#[test]
fn an_ack_overtakes_a_backlog() {
    let mut outbox = Outbox::new(10.0);
    (1..100).for_each(|to| put(&mut outbox, to, Turn::Repair));
    outbox.put(Peer::Guest(7), Slot(0), &Item::Ack(1), Turn::Reply);
    assert_eq!(outbox.next(at(0)).unwrap().0, Peer::Guest(7));
}

#[test]
fn a_forward_must_hold_a_validator_that_no_earlier_one_did() {
    let (mut io, mut ledger) = (scene(0).1, Ledger::default());
    let mut push =
        |run| ledger.push(&message(seats(run)), &[NodeId(1)], (Delivery::Wave, Turn::Wave), &mut io);
    assert_eq!([push(0..4), push(0..4), push(1..3), push(0..5)], [true, true, false, true]);
}

#[test]
fn a_flood_of_totals_neither_delays_originals_nor_is_checked_with_strangers() {
    let (mut queue, mut job) = (Queue::default(), Vec::new());
    let mut push = |lane, peer, seat| {
        let (from, message) = (Source::Peer(peer), message(seats(seat..seat + 1)));
        let waiting = Waiting { from, message, delivery: Delivery::Urgent, ticket: None };
        queue.push(lane, Entry::Votes(waiting), at(0)).unwrap();
    };
    (0..150).for_each(|seat| push(Lane::Totals, Peer::Node(NodeId(1)), seat));
    push(Lane::Unexpected, Peer::Guest(2), 0);
    push(Lane::Gather, Peer::Node(NodeId(3)), 0);
    queue.fill_job(at(0), |entry| {
        job.push(entry.sender());
        Taken::Costs(1)
    });
    assert_eq!(job[0], Source::Peer(Peer::Node(NodeId(3))));
    assert!(job.len() < 150 && !job.contains(&Source::Peer(Peer::Guest(2))));
}
