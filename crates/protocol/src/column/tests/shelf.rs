use super::*;
use crate::column::policy::{CROSSING_PER_SENDER, SHELVED_PER_DUTY};
use crate::column::tally::Shelf;

#[test]
fn a_sum_that_crosses_a_piece_comes_off_the_shelf_when_that_is_cut() {
    let (mut shelf, mut pool) = (Shelf::default(), pool_of([0..6, 20..22]));
    assert!(shelf.put_crossing(answer_from(1, 4..10)) && !shelf.put_crossing(answer_from(1, 4..10)));
    assert!(shelf.take_useful(&pool, &Seats::new()).is_empty());
    cut(&mut pool, 4..6);
    assert_eq!(seats_of(shelf.take_useful(&pool, &Seats::new())), [seats(4..10)]);
}

#[test]
fn one_whose_votes_have_come_another_way_is_never_checked() {
    let (mut shelf, mut pool) = (Shelf::default(), pool_of([0..6, 20..22]));
    shelf.put_crossing(answer_from(1, 4..10));
    count(&mut pool, 6..10);
    assert!(shelf.take_useful(&pool, &Seats::new()).is_empty());
}

#[test]
fn a_flood_of_crossing_sums_pushes_out_only_its_senders_oldest() {
    let mut shelf = Shelf::default();
    shelf.put_crossing(answer_from(1, 4..9));
    (10..SEATS).for_each(|end| assert!(shelf.put_crossing(answer_from(2, 4..end))));
    let kept = seats_of(shelf.take_useful(&pool_of([0..4, 4..6]), &Seats::new()));
    assert_eq!(kept.len(), 1 + CROSSING_PER_SENDER);
    assert!(kept.contains(&seats(4..9)) && kept.contains(&seats(4..SEATS - 1)));
}

#[test]
fn an_original_inside_a_sum_stays_unchecked_until_its_piece_is_sought() {
    let (mut shelf, pool) = (Shelf::default(), pool_of([0..6, 20..22]));
    [1..2, 20..21].into_iter().for_each(|run| shelf.put_finer(answer_from(1, run)));
    let taken = [0..0, 0..4, 0..4].map(|sought| seats_of(shelf.take_useful(&pool, &seats(sought))));
    assert_eq!(taken, [vec![], vec![seats(1..2)], vec![]]);
}

#[test]
fn one_senders_originals_leave_room_for_anothers() {
    let (mut shelf, pool) = (Shelf::default(), pool_of([0..6, 20..22]));
    (0..SHELVED_PER_DUTY).for_each(|_| shelf.put_finer(answer_from(1, 1..2)));
    shelf.put_finer(answer_from(2, 2..3));
    assert_eq!(seats_of(shelf.take_useful(&pool, &seats(2..3))), [seats(2..3)]);
}
