use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::column::server::rest;

/// The sums of the answer, and the seats that it is stuck on.
fn answer(pool: &Pool<Sum>, want: &Want, held_back: Seats) -> (Vec<Seats>, Seats) {
    let answer = rest(want, pool, &held_back, SEATS.into(), false);
    assert!(answer.messages.iter().all(|it| it.signature == Sum::of(&it.seats).to_bytes()));
    (answer.messages.iter().map(|it| it.seats.clone()).collect(), answer.stuck)
}

#[test]
fn the_pieces_that_the_asker_wholly_lacks_go_as_one_sum() {
    let found = answer(&pool_of([0..16, 16..32, 32..48]), &want(WantKind::Rest, seats(0..16)), Seats::new());
    assert_eq!(found, (vec![seats(16..48)], Seats::new()));
}

#[test]
fn an_asker_that_partly_holds_a_piece_gets_the_total_first_if_that_contains_nearly_all_it_holds() {
    let nearly = want(WantKind::Rest, seats(4..8).union(&seats(100..101)));
    assert_eq!(answer(&pool_of([0..16, 16..32]), &nearly, Seats::new()).0[0], seats(0..32));
    let (sums, _) = answer(&pool_of([0..16, 16..32]), &want(WantKind::Rest, seats(4..8)), Seats::new());
    assert_eq!(sums[0], seats(0..32));
}

#[test]
fn otherwise_the_answer_is_stuck_on_the_rest_of_that_piece() {
    let asked = want(WantKind::Rest, seats(4..8).union(&seats(100..120)));
    let found = answer(&pool_of([0..16, 16..32]), &asked, Seats::new());
    assert_eq!(found, (vec![seats(16..32)], seats(0..4).union(&seats(8..16))));
}

#[test]
fn the_askers_own_originals_are_in_no_sums_way() {
    let asked = Want { loose: seats(4..8), ..want(WantKind::Rest, seats(4..8).union(&seats(100..101))) };
    assert_eq!(answer(&pool_of([0..16, 16..32]), &asked, Seats::new()), (vec![seats(0..32)], Seats::new()));
}

#[test]
fn a_vote_that_waits_for_its_wave_is_in_no_answer() {
    let found = answer(&pool_of([0..16, 16..17]), &want(WantKind::Rest, seats(4..8)), seats(16..17));
    assert_eq!(found.0, [seats(0..16)]);
}

#[test]
fn a_request_for_fine_pieces_gets_them_only_if_they_are_few() {
    let asked = want(WantKind::Fine, Seats::new());
    assert_eq!(answer(&pool_of([0..16, 16..32]), &asked, Seats::new()).0, [seats(0..16), seats(16..32)]);
    let singles = pool_of((0..SEATS).map(|seat| seat..seat + 1));
    assert_eq!(answer(&singles, &asked, Seats::new()).0, [seats(0..SEATS)]);
}

proptest! {
    #[test]
    fn each_wanted_vote_is_answered_or_stuck_and_each_sum_holds_one(
        sizes in vec(1..5u16, 1..30),
        held in vec(0..60u16, 0..30),
        kind in prop::sample::select(&[WantKind::Follow, WantKind::Rest, WantKind::Fine][..]),
    ) {
        let pool = pool_of(sizes.iter().scan(0, |end, size| Some(std::mem::replace(end, *end + size)..*end)));
        let asked = want(kind, held.into_iter().map(Seat).collect());
        let (sums, stuck) = answer(&pool, &asked, Seats::new());
        prop_assert!(sums.iter().all(|sum| !sum.is_disjoint(&asked.wanted)));
        let covered = sums.iter().fold(stuck, |all, sum| all.union(sum));
        prop_assert!(asked.wanted.intersection(pool.seen()).is_subset(&covered));
    }
}

#[test]
fn nothing_is_cut_for_an_asker_whose_votes_a_total_covers() {
    let answer =
        rest(&want(WantKind::Rest, seats(0..4)), &pool_of([0..8, 8..16]), &Seats::new(), SEATS.into(), true);
    assert_eq!(answer.messages.iter().map(|it| it.seats.clone()).collect::<Vec<_>>(), [seats(0..16)]);
    assert!(answer.stuck.is_empty());
}
