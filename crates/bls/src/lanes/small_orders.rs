//! The sieve and the subgroup test against every direction in which a point of order 13 or 23 can lie.
//!
//! A random one would not do. `ω` only scales the points of two of the 14 directions of order 13, so those vanish under some
//! `a + bω` of norm 13, which is the case that the choice of digits must rule out.

use super::against_blst::subgroup_tests_agree;
use super::dense::{DIGITS, Digit, PLACES};
use super::{IS_ON, sifted_under};
use crate::sifted::Sifted;
use crate::strays::strays;
use crate::{Message, SecretKey, Signature, Statement, Verdict, check_jointly, signature};

fn multiples(point: Signature, count: usize) -> Vec<Signature> {
    std::iter::successors(Some(Signature::identity()), |sum| Some(sum.plus(&point))).take(count).collect()
}

/// One point of each subgroup of this prime order.
fn directions(order: usize) -> Vec<Signature> {
    let mut points = strays(4).into_iter().filter(|it| multiples(*it, order + 1)[order].is_identity());
    let first = points.next().unwrap();
    let line = multiples(first, order);
    let second = points.find(|it| !line.contains(it)).unwrap();
    line.iter().map(|it| it.plus(&second)).chain([first]).collect()
}

fn signed(count: u32, message: &Message) -> Vec<Statement<'_>> {
    let statement = |at| {
        let secret = SecretKey::interop(at);
        Statement {
            key: (&secret.public_key()).into(),
            message,
            signature: secret.sign(message),
            sender: at.into(),
        }
    };
    (0..count).map(statement).collect()
}

#[test]
fn strays_of_small_order_are_invalid_alone_and_however_they_cancel() {
    let message = Message::hash("a");
    let honest = signed(27, &message);
    for order in [13, 23] {
        let directions = directions(order);
        for (at, &stray) in directions.iter().enumerate() {
            let (other, minus) =
                (directions[(at + 1) % directions.len()], |it| Signature::identity().minus(it));
            let both = stray.plus(&other);
            for parts in [
                vec![stray],
                vec![stray, minus(&stray)],
                vec![stray, other, minus(&both)],
                vec![stray; order],
            ] {
                // Neighbours, and then those that share a lane.
                for step in [1, 8] {
                    let (mut statements, mut expected) = (honest.clone(), vec![Verdict::Valid; honest.len()]);
                    for (nth, part) in parts.iter().enumerate() {
                        let place = (at + nth * step) % honest.len();
                        statements[place].signature = honest[place].signature.plus(part);
                        expected[place] = Verdict::Invalid;
                    }
                    assert_eq!(check_jointly(&statements), expected);
                }
            }
        }
    }
}

#[test]
fn in_each_direction_just_one_digit_of_a_place_hides_a_stray_whatever_its_partners_digit_is() {
    let message = Message::hash("a");
    let honest = signed(17, &message);
    for (at, stray) in [13, 23].into_iter().flat_map(directions).enumerate() {
        let mut points = Vec::from_iter(honest.iter().map(|it| it.signature));
        (points[3], points[16]) = (points[3].plus(&stray), points[16].minus(&stray));
        let terms = honest.iter().zip(signature::to_affine(points.iter()));
        let terms =
            Vec::from_iter(terms.map(|(it, signature)| Sifted { key: &it.key, signature, message: 0 }));
        let mut weights = vec![[Digit(0); PLACES]; honest.len()];
        for (partners, own) in (0..DIGITS).flat_map(|partners| (0..DIGITS).map(move |own| (partners, own))) {
            (weights[3][at % PLACES], weights[16][at % PLACES]) = (Digit(partners), Digit(own));
            assert_eq!(sifted_under(&terms, &weights).is_some(), *IS_ON && own == partners);
        }
    }
}

/// Their powers of two meet, so the test's additions get equal points, opposite ones and the identity.
#[test]
fn every_point_of_order_13_or_23_fails_the_subgroup_test_alone_and_as_a_part() {
    let honest = SecretKey::interop(1).sign(&Message::hash("a"));
    for order in [13, 23] {
        let strays = directions(order).into_iter().flat_map(|it| multiples(it, order).split_off(1));
        subgroup_tests_agree(&Vec::from_iter(strays.flat_map(|it| [it, it.plus(&honest), honest])));
    }
}
