use super::*;
use crate::column::egress::{Limiter, Outbox, Turn, votes};
use crate::wire::Delivery;

fn put(outbox: &mut Outbox, to: u32, slot: u64, turn: Turn) {
    outbox.put(peer(to), Slot(slot), &votes(&message(seats(0..9)), Delivery::Answer), turn);
}

/// Each frame, with when it left and for whom.
fn drain(outbox: &mut Outbox, mut now: Time) -> Vec<(Time, Peer, Frame)> {
    let mut frames = Vec::new();
    while let Some(due) = outbox.next_wakeup() {
        now = now.max(due);
        let (to, bytes, _) = outbox.next(&mut Limiter::default(), now).unwrap();
        assert!(bytes.len() <= 1200);
        frames.push((now, to, Frame::decode(&bytes).unwrap()));
    }
    assert_eq!(outbox.backlog(), Duration::ZERO);
    frames
}

#[test]
fn frames_fit_a_datagram_and_leave_no_faster_than_the_uplink() {
    let mut outbox = Outbox::new(10.0);
    (0..1000).for_each(|_| put(&mut outbox, 1, 0, Turn::Repair));
    let frames = drain(&mut outbox, at(0));
    let bytes: u64 = frames.iter().map(|(.., frame)| frame.encode().len() as u64).sum();
    assert!(bytes > 100_000 && (bytes * 8 / 10).abs_diff(frames.last().unwrap().0.0) < 20_000);
    assert_eq!(frames.iter().map(|(.., frame)| frame.items.len()).sum::<usize>(), 1000);

    (0..1000).for_each(|_| put(&mut outbox, 1, 0, Turn::Repair));
    assert!(std::iter::from_fn(|| outbox.next(&mut Limiter::default(), at(1000))).count() < frames.len() / 2);
}

#[test]
fn a_frame_leaves_in_the_turn_of_its_most_urgent_item() {
    let mut outbox = Outbox::new(10.0);
    for (to, turn) in
        [(1, Turn::Bulk), (2, Turn::Repair), (3, Turn::Bulk), (4, Turn::Request), (3, Turn::Wave)]
    {
        put(&mut outbox, to, 0, turn);
    }
    assert!(drain(&mut outbox, at(0)).into_iter().map(|(_, to, _)| to).eq([3, 4, 2, 1].map(peer)));
}

#[test]
fn one_ack_answers_a_flood_of_probes_and_overtakes_a_backlog() {
    let mut outbox = Outbox::new(10.0);
    (1..100).for_each(|to| put(&mut outbox, to, 0, Turn::Wave));
    (0..=500).for_each(|number| outbox.ack(Peer::Guest(7), Slot(0), number));
    let frames = drain(&mut outbox, at(9));
    assert_eq!((frames.len(), frames[0].1), (100, Peer::Guest(7)));
    assert_eq!(frames[0].2.items, [Item::Ack(500), Item::Clock(9)]);
}

#[test]
fn a_probe_is_stamped_as_it_leaves() {
    let mut outbox = Outbox::new(10.0);
    (0..1000).for_each(|_| put(&mut outbox, 1, 0, Turn::Wave));
    outbox.put(peer(2), Slot(0), &Item::Probe(0), Turn::Repair);
    let (left_at, _, frame) = drain(&mut outbox, at(0)).pop().unwrap();
    assert!(left_at > at(50) && frame.items == [Item::Probe(stamp(left_at))]);
}

#[test]
fn a_slots_backlog_ends_with_it() {
    let mut outbox = Outbox::new(10.0);
    [0, 1, 0].into_iter().for_each(|slot| put(&mut outbox, 1, slot, Turn::Wave));
    outbox.end_slot(Slot(0));
    assert!(drain(&mut outbox, at(0)).into_iter().map(|(.., frame)| frame.slot).eq([Slot(1)]));
}

#[test]
fn a_clock_that_is_put_back_does_not_close_the_uplink() {
    let mut outbox = Outbox::new(10.0);
    (1..3).for_each(|to| put(&mut outbox, to, 0, Turn::Wave));
    outbox.next(&mut Limiter::default(), at(3_600_000));
    outbox.next(&mut Limiter::default(), at(0));
    assert!(outbox.next_wakeup().is_none_or(|due| due < at(1000)));
}
