use std::sync::LazyLock;

use bls::{KeySum, PublicKey, SecretKey, Signature};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;

use super::*;
use crate::Misfit;
use crate::column::tally::{Fit, Tally};

fn under_another_value(run: Range<u16>) -> Arc<Message> {
    let value = Value::new(AttestationData { index: 1, ..AttestationData::default() });
    Arc::new(Message { value, ..(*message(seats(run))).clone() })
}

#[test]
fn a_sum_that_crosses_a_piece_fits_once_that_is_cut() {
    let mut pool = pool_of([0..6, 20..22]);
    let fits = |pool: &Pool<Sum>| [4..6, 4..10].map(|run| pool.fit(&message(seats(run))));
    assert_eq!(fits(&pool), [Fit::Cuts, Fit::Crosses]);
    cut(&mut pool, 4..6);
    assert_eq!(fits(&pool), [Fit::Nothing, Fit::Adds]);
    assert_eq!(count(&mut pool, 4..10), seats(6..10));
}

#[test]
fn a_second_value_adds_nothing_for_a_seat_that_is_seen() {
    assert_eq!(pool_of([0..1, 1..2]).fit(&under_another_value(1..2)), Fit::Nothing);
}

#[test]
fn an_equivocator_does_not_block_a_sum_for_another_value() {
    assert_eq!(pool_of([0..6, 20..22]).fit(&under_another_value(5..9)), Fit::Adds);
}

#[test]
fn neither_a_message_nor_a_total_may_be_the_identity() {
    let mut pool = pool_of([0..2, 2..4]);
    for point in [Sum(0), Sum(0).minus(&Sum::of(&seats(0..4)))] {
        assert_eq!(pool.add(&message(seats(4..6)), point, (Source::Api, true)), Err(Misfit::Identity));
    }
    assert_eq!(pool.seen(), &seats(0..4));
}

#[test]
fn both_parts_of_a_cut_are_new_pieces_and_the_whole_is_gone() {
    let mut pool = pool_of([0..6, 20..22]);
    let serial = pool.next_serial();
    cut(&mut pool, 4..6);
    let since = |serial| pool.since(serial).map(|(_, piece)| piece.seats.clone()).collect::<Vec<_>>();
    assert_eq!(since(serial), [seats(4..6), seats(0..4)]);
    assert_eq!(since(0), [seats(20..22), seats(4..6), seats(0..4)]);
}

/// Few enough that random pieces often meet, and enough that a tally comes to index its pieces.
const SIZE: u16 = 24;

struct Ballots {
    value: Arc<Value>,
    signed: bls::Message,
    votes: Vec<(PublicKey, Signature)>,
}

/// Everyone's real vote for each of two values.
static BALLOTS: LazyLock<[Ballots; 2]> = LazyLock::new(|| {
    [0, 1].map(|index| {
        let value = Value::new(AttestationData { index, ..AttestationData::default() });
        let signed = bls::Message::hash(value.root);
        let keys = (0..SIZE.into()).map(SecretKey::interop);
        Ballots { votes: keys.map(|key| (key.public_key(), key.sign(&signed))).collect(), value, signed }
    })
});

impl Ballots {
    fn sum(&self, seats: &Seats) -> Signature {
        seats.iter().fold(Signature::identity(), |sum, seat| sum.plus(&self.votes[seat.index()].1))
    }

    fn counted(&self, pool: &Pool<Signature>) -> Seats {
        pool.tally(&self.value).map_or_else(Seats::new, |tally| tally.total().seats.clone())
    }

    /// The total holds against exactly its keys, and is made of disjoint pieces that are each right.
    fn assert_sound(&self, tally: &Tally<Signature>) {
        let total = tally.total();
        assert!(
            total
                .point
                .verify(&self.signed, KeySum::of(total.seats.iter().map(|it| &self.votes[it.index()].0)))
        );
        let mut all = Seats::new();
        for piece in tally.touching(&seats(0..SIZE)) {
            assert!(
                piece.seats.is_disjoint(&all) && piece.point.to_bytes() == self.sum(&piece.seats).to_bytes()
            );
            all.add(&piece.seats);
        }
        assert_eq!(all, total.seats);
    }
}

/// Singles, runs (which often nest), and scattered sets (which often overlap).
fn any_seats() -> impl Strategy<Value = Seats> {
    prop_oneof![
        3 => (0..SIZE).prop_map(|seat| seats(seat..seat + 1)),
        1 => (0..SIZE, 0..SIZE).prop_map(|(one, other)| seats(one.min(other)..one.max(other) + 1)),
        1 => btree_set(0..SIZE, 2..6).prop_map(|seats| seats.into_iter().map(Seat).collect()),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn real_signatures_in_any_order_verify_never_shrink_and_count_nobody_twice(
        steps in vec((any_seats(), prop::bool::weighted(0.2)), 1..64),
    ) {
        let mut pool = Pool::new();
        for (seats, is_second) in steps {
            let ballots = &BALLOTS[usize::from(is_second)];
            let (point, value, mut expected) = (ballots.sum(&seats), ballots.value.clone(), ballots.counted(&pool));
            let sum = Arc::new(Message { committee: 0, value, seats, signature: point.to_bytes(), form: Form::Merge });
            let (fit, known) = (pool.fit(&sum), pool.known(&sum));
            prop_assert_eq!(matches!(fit, Fit::Cuts | Fit::Nothing), sum.seats.is_subset(pool.seen()));
            prop_assert_eq!(known.point.to_bytes(), ballots.sum(&known.seats).to_bytes());
            match fit {
                Fit::Adds => {
                    prop_assert_eq!(pool.add(&sum, point, (Source::Api, true)), Ok(sum.seats.difference(&expected)));
                    expected.add(&sum.seats);
                }
                Fit::Cuts => pool.cut(&sum, point, (Source::Api, true)),
                // What is disjoint from the total, or contains it, always fits.
                Fit::Crosses => prop_assert!(!sum.seats.is_disjoint(&expected) && !expected.is_subset(&sum.seats)),
                Fit::Nothing => {}
            }
            prop_assert_eq!(ballots.counted(&pool), expected);
            prop_assert_eq!(pool.seen(), &BALLOTS[0].counted(&pool).union(&BALLOTS[1].counted(&pool)));
        }
        for ballots in &*BALLOTS {
            pool.tally(&ballots.value).into_iter().for_each(|tally| ballots.assert_sound(tally));
        }
    }

    #[test]
    fn pieces_stay_disjoint_and_true_and_add_up_to_the_total(sums in vec(any_seats(), 1..80)) {
        let mut pool = Pool::new();
        for sum in sums.into_iter().map(message) {
            let (before, point) = (pool.seen().clone(), Sum::of(&sum.seats));
            match pool.fit(&sum) {
                Fit::Adds => drop(pool.add(&sum, point, (Source::Api, true)).unwrap()),
                Fit::Cuts => pool.cut(&sum, point, (Source::Api, true)),
                Fit::Crosses | Fit::Nothing => {}
            }
            let pieces = || pool.since(0).map(|(_, piece)| piece);
            prop_assert!(before.is_subset(pool.seen()) && pool.tallies()[0].total().point == Sum::of(pool.seen()));
            prop_assert!(pieces().all(|piece| piece.point == Sum::of(&piece.seats)));
            prop_assert_eq!(pieces().map(|piece| piece.seats.len()).sum::<usize>(), pool.seen().len());
        }
    }
}
