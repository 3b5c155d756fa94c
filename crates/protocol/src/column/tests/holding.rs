use super::*;
use crate::column::tally::Holding;

#[test]
fn a_piece_is_owed_as_a_whole() {
    let (pool, mut holding) = (pool_of([0..8, 8..16]), Holding::default());
    holding.owe(&seats(6..7), &pool);
    assert_eq!(*holding.owed(), seats(0..8));
}

#[test]
fn late_votes_show_only_in_a_digest_that_covers_them() {
    let (pool, mut holding) = (pool_of([0..8, 8..16]), Holding::default());
    holding.owe(&seats(0..8), &pool);
    holding.note(pool.seen(), &Own::default());
    assert_eq!([false, true].map(|it| holding.history(it).now().clone()), [seats(0..8), seats(0..16)]);
}

#[test]
fn a_sum_shows_while_it_waits_for_its_check_and_no_longer_once_it_has_failed() {
    let (pool, own, mut holding) = (pool_of(Some(0..8)), Own::default(), Holding::default());
    holding.note(pool.seen(), &own);
    assert_eq!(holding.expect(&seats(0..32), pool.seen(), &own), 24);
    holding.expect_no_more(&seats(0..32), pool.seen(), &own);
    assert_eq!(*holding.history(true).now(), seats(0..8));
}
