use super::*;
use crate::Output;
use crate::column::policy::SPLITS_PER_BATCH;
use crate::column::source::Splits;

/// Our one batch has the seats from 10 to 99.
fn with_batch() -> (Splits, Io<Sum>) {
    let mut splits = Splits::default();
    splits.note(&message(seats(10..100)));
    (splits, scene(0).1)
}

/// What the signer has been asked to send as singles.
fn singles(io: &mut Io<Sum>) -> Vec<Seats> {
    io.outputs
        .drain(..)
        .filter_map(|it| if let Output::Split(.., seats) = it { Some(seats) } else { None })
        .collect()
}

#[test]
fn what_lies_inside_around_or_beside_our_batch_splits_nothing() {
    let (mut splits, mut io) = with_batch();
    for other in [20..21, 20..30, 10..100, 0..SEATS, 0..10].map(seats) {
        assert!(!splits.is_crossed_by(&other));
        splits.split_along(&other, &mut io);
    }
    assert_eq!(singles(&mut io), []);
}

#[test]
fn what_cuts_across_it_has_only_the_shared_seats_split_off_and_each_once() {
    let (mut splits, mut io) = with_batch();
    assert!(splits.is_crossed_by(&seats(5..12)));
    [5..12, 5..12, 5..14].into_iter().for_each(|run| splits.split_along(&seats(run), &mut io));
    assert_eq!(singles(&mut io), [seats(10..12), seats(12..14)]);
    assert!(!splits.is_crossed_by(&seats(5..12)));
}

#[test]
fn peers_can_ask_for_only_a_few_parts_and_never_the_whole() {
    let (mut splits, mut io) = with_batch();
    splits.split_out(&seats(0..SEATS), &mut io);
    assert_eq!(singles(&mut io), []);
    (10..100).for_each(|seat| splits.split_out(&seats(seat..seat + 1), &mut io));
    assert_eq!(singles(&mut io).len(), SPLITS_PER_BATCH);
}
