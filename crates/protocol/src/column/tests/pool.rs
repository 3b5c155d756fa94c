use proptest::collection::vec;
use proptest::prelude::*;

use super::super::first_sum::FirstSum;
use super::super::pool::Fit;
use super::super::queue::Waiting;
use super::*;
use crate::wire::Delivery;

#[test]
fn a_sum_that_crosses_a_piece_fits_once_that_is_cut() {
    let (mut pool, other) = (pool_of([0..6, 20..22]), message(seats(4..10)));
    assert_eq!(pool.fit(&other), Fit::Crosses);
    let part = message(seats(4..6));
    assert_eq!(pool.fit(&part), Fit::Cuts);
    pool.cut(&part, Sum::of(&part.seats), Source::Api);
    assert_eq!((pool.fit(&part), pool.fit(&other)), (Fit::Nothing, Fit::Adds));
    assert_eq!(pool.add(&other, Sum::of(&other.seats), Source::Api).unwrap().seats, seats(6..10));
}

#[test]
fn a_second_value_adds_nothing_for_a_seat_that_is_seen() {
    let value = Value::new(AttestationData { index: 1, ..AttestationData::default() });
    let vote = Message { value, ..(*message(seats(1..2))).clone() };
    assert_eq!(pool_of([0..1, 1..2]).fit(&vote), Fit::Nothing);
}

#[test]
fn a_thin_sum_waits_and_is_dropped_for_a_full_one() {
    let offer = |node, run| {
        let from = Source::Peer(Peer::Node(NodeId(node)));
        Waiting { from, message: message(seats(run)), delivery: Delivery::Answer, ticket: None }
    };
    let mut first = FirstSum::default();
    first.offer(offer(1, 0..50));
    assert!(first.release(72).is_empty() && !first.has_come());
    first.offer(offer(2, 10..100));
    let released: Vec<_> = first.release(72).into_iter().map(|it| it.message.seats.clone()).collect();
    assert_eq!(released, [seats(10..100)]);
}

proptest! {
    #[test]
    fn pieces_stay_disjoint_and_true_and_add_up_to_the_total(sums in vec(vec(0..24u16, 1..8), 1..40)) {
        let mut pool = Pool::new();
        for sum in sums {
            let sum = message(sum.into_iter().map(Seat).collect());
            let (before, point) = (pool.seen().clone(), Sum::of(&sum.seats));
            match pool.fit(&sum) {
                Fit::Adds => drop(pool.add(&sum, point, Source::Api).unwrap()),
                Fit::Cuts => pool.cut(&sum, point, Source::Api),
                Fit::Crosses | Fit::Nothing => {}
            }
            let tally = &pool.tallies()[0];
            prop_assert!(before.is_subset(pool.seen()) && tally.total().point == Sum::of(pool.seen()));
            prop_assert!(tally.pieces().all(|piece| piece.point == Sum::of(&piece.seats)));
            prop_assert_eq!(tally.pieces().map(|piece| piece.seats.len()).sum::<usize>(), pool.seen().len());
        }
    }
}
