//! The tally with real signatures: in any order of nested, disjoint and overlapping pieces, it verifies,
//! never shrinks, and counts nobody twice.

use std::sync::{Arc, LazyLock};

use bls::{KeySum, PublicKey, SecretKey, Signature};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use protocol::{Form, Known, Message, Misfit, Source, Value};
use sealcast_baselines::{Count, Tally};
use types::{AttestationData, Seat, Seats};

/// Few enough that random pieces often meet.
const SIZE: u16 = 12;

struct Ballots {
    value: Arc<Value>,
    message: bls::Message,
    votes: Vec<(PublicKey, Signature)>,
}

/// Everyone's vote for each of two values.
static BALLOTS: LazyLock<[Ballots; 2]> = LazyLock::new(|| {
    [0, 1].map(|index| {
        let value = Value::new(AttestationData { index, ..AttestationData::default() });
        let message = bls::Message::hash(value.root);
        let keys = (0..SIZE.into()).map(SecretKey::interop);
        Ballots { votes: keys.map(|key| (key.public_key(), key.sign(&message))).collect(), value, message }
    })
});

impl Ballots {
    fn sum(&self, seats: &Seats) -> Signature {
        seats.iter().fold(Signature::identity(), |sum, seat| sum.plus(&self.votes[seat.index()].1))
    }

    fn piece(&self, seats: &Seats) -> (Arc<Message>, Signature) {
        let (point, value, seats) = (self.sum(seats), self.value.clone(), seats.clone());
        (
            Arc::new(Message { committee: 0, value, seats, signature: point.to_bytes(), form: Form::Merge }),
            point,
        )
    }

    /// The total holds against exactly its keys, each once, and is the sum of disjoint, correct pieces.
    fn assert_sound(&self, tally: &Tally<Signature>) {
        let total = tally.total();
        let keys = KeySum::of(total.seats.iter().map(|seat| &self.votes[seat.index()].0));
        assert!(total.point.verify(&self.message, keys));
        assert_eq!(tally.pieces().iter().map(|piece| piece.seats.len()).sum::<usize>(), total.seats.len());
        assert_eq!(Known::sum(tally.pieces()).seats, total.seats);
        for piece in tally.pieces() {
            assert!(!piece.seats.is_empty());
            assert_eq!(piece.point.to_bytes(), self.sum(&piece.seats).to_bytes());
        }
    }
}

/// Singles, runs (which often nest), and scattered sets (which often overlap).
fn seats() -> impl Strategy<Value = Seats> {
    prop_oneof![
        (0..SIZE).prop_map(|seat| Seats::one(Seat(seat))),
        (0..SIZE, 0..SIZE)
            .prop_map(|(one, other)| Seats::from(Seat(one.min(other))..Seat(one.max(other) + 1))),
        btree_set(0..SIZE, 2..6).prop_map(|seats| seats.into_iter().map(Seat).collect()),
    ]
}

fn counted(count: &Count<Signature>, ballots: &Ballots) -> Seats {
    count.tally(&ballots.value).map_or_else(Seats::new, |tally| tally.total().seats.clone())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn any_order_of_pieces_verifies_never_shrinks_and_counts_nobody_twice(
        steps in vec((seats(), prop::bool::weighted(0.2), any::<bool>()), 1..24),
    ) {
        let mut count = Count::default();
        for (seats, second_value, refine) in steps {
            let ballots = &BALLOTS[usize::from(second_value)];
            let (message, point) = ballots.piece(&seats);
            let (before, seen) = (counted(&count, ballots), count.seen().clone());
            let expected = match count.admit(&message, point, Source::Api) {
                Ok(gained) => {
                    prop_assert!(!seats.is_subset(&seen));
                    prop_assert_eq!(gained, seats.difference(&before));
                    before.union(&seats)
                }
                Err(misfit) => {
                    prop_assert_eq!(misfit == Misfit::NothingNew, seats.is_subset(&seen));
                    // What is disjoint from the total, or contains it, always fits.
                    prop_assert!(seats.is_subset(&seen) || !(seats.is_disjoint(&before) || before.is_subset(&seats)));
                    if refine {
                        count.refine(&message, point, Source::Api);
                    }
                    before
                }
            };
            prop_assert_eq!(counted(&count, ballots), expected);
            prop_assert_eq!(count.seen(), &counted(&count, &BALLOTS[0]).union(&counted(&count, &BALLOTS[1])));
            count.tally(&ballots.value).into_iter().for_each(|tally| ballots.assert_sound(tally));
        }
    }

    #[test]
    fn the_shared_votes_as_one_sum_free_any_overlap(held in vec(seats(), 1..8), stuck in seats()) {
        let (ballots, mut count) = (&BALLOTS[0], Count::default());
        for seats in &held {
            let (message, point) = ballots.piece(seats);
            let _ = count.admit(&message, point, Source::Api);
        }
        let (message, point) = ballots.piece(&stuck);
        if count.screen(&message).err() == Some(Misfit::Overlap) {
            let (shared, shared_point) = ballots.piece(&stuck.intersection(count.seen()));
            prop_assert!(count.refine(&shared, shared_point, Source::Api));
        }
        prop_assert_ne!(count.admit(&message, point, Source::Api), Err(Misfit::Overlap));
        prop_assert!(stuck.is_subset(count.seen()));
        ballots.assert_sound(&count.tallies()[0]);
    }
}
